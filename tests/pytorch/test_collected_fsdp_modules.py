"""An earlier FSDP2 model may be collected as garbage while a lookup searches for its unit."""

from weakref import WeakKeyDictionary

from torch import nn

from embank.torch.ranks import _fsdp


def test_a_search_finds_no_unit_if_the_last_sharded_module_goes_meanwhile(monkeypatch):
    earlier = [nn.Linear(1, 1)]

    class CollectsWhenListed(WeakKeyDictionary):
        def keyrefs(self):
            earlier.clear()
            return super().keyrefs()

    monkeypatch.setattr(_fsdp, "_module_state_mapping", CollectsWhenListed({earlier[0]: None}))
    assert _fsdp.UnitFinder().find(nn.Embedding(1, 1)) is None
    assert not earlier
