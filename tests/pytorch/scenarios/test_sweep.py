"""None of over a thousand of PyTorch's functions is silently wrong on a table's weight or gradient."""

from types import SimpleNamespace

import pytest
import torch
from torch import nn

from embank.torch import convert
from scenarios.sweep import SIZE, all_functions, sweep, value_of

pytestmark = pytest.mark.filterwarnings("ignore")

FIRST_ROWS = torch.randn(SIZE, SIZE, generator=torch.Generator().manual_seed(0))


@pytest.fixture
def module(shared_client, name, size):
    module = nn.Embedding.from_pretrained(FIRST_ROWS.clone(), freeze=False)
    return convert(module, shared_client, prefix=name, small_table_bytes=1024 * (size == "small"))


def gradients_of(module, ranks=1):
    def gradient(*ids):
        return torch.autograd.grad(module(torch.tensor(ids)), module.weight, torch.randn(len(ids), SIZE))[0]

    torch.manual_seed(0)
    made = [[gradient(0, 1 + rank), gradient(1, 2 - rank, 2)] for rank in range(ranks)]
    if ranks > 1:
        module.weight.source.bank.trainer = SimpleNamespace(other_parts=lambda _: "other ranks")
    return lambda: [[it.clone() for it in pair] for pair in made]


@pytest.mark.parametrize(
    ("size", "ranks", "matches"), [("small", 1, 3000), ("large", 1, 1800), ("small", 2, 600)]
)
def test_every_function_on_a_gradient(module, ranks, matches):
    calls = sweep(all_functions(), gradients_of(module, ranks))
    assert len(calls.pop("matches")) > matches
    for allowed in "raises", "unused rows stay zero", *["each part is rounded"] * (ranks > 1):
        calls.pop(allowed, None)
    assert not calls


@pytest.mark.parametrize(("size", "matches"), [("small", 2500), ("large", 500)])
def test_every_function_on_a_weight(module, matches):
    def make():
        if not torch.equal(value_of(module.weight.detach()), FIRST_ROWS):
            module.table.overwrite(range(SIZE), FIRST_ROWS.numpy())
        return [[module.weight.detach(), FIRST_ROWS.flip(0)]]

    calls = sweep(all_functions(), make)
    assert len(calls.pop("matches")) > matches and calls.pop("raises")
    # It sets the whole weight, which is a load, and then scales it, which is refused.
    assert not calls.pop("raises late", ())
    assert not calls


@pytest.mark.parametrize("size", ["small"])
def test_the_sweep_catches_a_planted_fault(module):
    def is_ours(tensor):
        return type(tensor) is not torch.Tensor

    planted = {
        "result": lambda it: it * (2 if is_ours(it) else 1),
        "argument": lambda it: is_ours(it) and it.zero_() is None,
        "late": lambda it: is_ours(it) and it.zero_().no_such_method(),
    }
    for name, fault in planted.items():
        calls = sweep({name: fault}, gradients_of(module))
        assert calls["raises late" if name == "late" else "differs"] == [f"{name}(x)"]
