"""What has happened to the tables around a save decides whether its state dicts still fit them."""

from copy import deepcopy

import pytest
from counters import IDS, Counting

import embank
from embank.torch import RowsMismatch, restore_tables, resume, save, save_tables
from embank.torch.tensors._moments import UNKNOWN, moments_of

pytestmark = pytest.mark.filterwarnings("ignore:staleness may have hurt")


def test_a_save_resumes_after_any_number_of_roundings(client, tmp_path):
    client.table("a", 1).update([3], [[1.0]])
    save(tmp_path / "run", {"model": embank.torch.Embedding(client.table("a"))})
    for storage in ["int16", "f32"] * 10:
        client.checkpoint(tmp_path / "backup")
        client.restore(tmp_path / "backup", storage=storage, overwrite=True)
    model = embank.torch.Embedding(client.table("a"))
    assert resume(tmp_path / "run", {"model": model}, tables="skip ahead").steps_ahead == 0


@pytest.mark.parametrize("is_written", [False, True])
def test_a_checkpoint_does_not_vouch_for_a_state_dict_from_before_an_outside_write(
    client, tmp_path, is_written
):
    optimizer = embank.torch.Optimizer(model := embank.torch.Embedding(client.table("a", 1)))
    model(IDS).sum().backward()
    optimizer.step()
    state = deepcopy(model.state_dict())
    with embank.connect(client.address) as other:
        other.table("a").update([3], [[1.0]]) if is_written else None
    saved = save_tables(model, tmp_path)
    with embank.connect(client.address) as restarted:
        restore_tables(model := embank.torch.Embedding(restarted.table("a")), saved)
        if is_written:
            with pytest.raises(RowsMismatch):
                model.load_state_dict(state)
                model(IDS)
        else:
            model.load_state_dict(state)
            model(IDS)


def test_a_table_that_has_gone_leaves_the_others_their_moments(client):
    model = Counting(client, "a", "b").model
    client.drop_table("a")
    assert moments_of([model[it].table for it in "ab"]) == [UNKNOWN, str(*client.moments(["b"]))]
