"""What older versions of PyTorch do differently, imitated so that every commit meets it.

`make test-old-torch` runs all the tests on a real one.
"""

import pytest
import torch
from torch import nn
from twins import assert_close

import embank
from embank.torch import Optimizer, WeightError, convert

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")

IDS = torch.arange(5)


@pytest.fixture
def model(client):
    """The compiler has run before anything is patched, since it keeps tables of PyTorch's functions."""
    torch.compile(lambda it: it + torch.compiler.is_compiling(), backend="eager")(IDS)
    torch.compiler.reset()
    yield convert(nn.Sequential(nn.Embedding(len(IDS), 4)), client)
    torch.compiler.reset()


def make_false(monkeypatch, name):
    """It stays the same function, which is how the compiler knows it."""
    if function := getattr(torch.compiler, name, None):
        monkeypatch.setattr(function, "__code__", (lambda: False).__code__)


def test_a_model_compiles_where_the_compiler_says_that_it_exports(model, monkeypatch):
    """In 2.11, ``is_exporting()`` is true in all code that is compiled."""
    monkeypatch.setattr(
        torch.compiler, "is_exporting", lambda: torch.compiler.is_dynamo_compiling(), raising=False
    )
    assert_close(torch.compile(model, backend="eager", fullgraph=True)(IDS), model(IDS))


@pytest.mark.parametrize("strict", [False, True])
def test_an_export_is_refused_where_pytorch_does_not_say_that_it_exports(model, monkeypatch, strict):
    """2.6 has no ``is_exporting()``."""
    make_false(monkeypatch, "is_exporting")
    with pytest.raises((WeightError, torch._dynamo.exc.TorchDynamoException), match="revert"):
        torch.export.export(model.eval(), (IDS,), strict=strict)


def test_a_compiled_function_reads_a_weight_where_the_compiler_does_not_say_that_it_runs(model, monkeypatch):
    """In 2.11, ``is_compiling()`` is false in the compiler's own code."""
    make_false(monkeypatch, "is_compiling")
    with torch.no_grad():
        assert_close(torch.compile(lambda: 2 * model[0].weight, backend="eager")(), 2 * model(IDS))


def test_backward_for_a_weight_trains_its_rows_where_it_asks_no_subclass(client, monkeypatch):
    def backward_of_2_6(loss, inputs):
        arguments = (loss,), (torch.ones_like(loss),), False, False, tuple(inputs)
        torch.autograd._engine_run_backward(*arguments, allow_unreachable=True, accumulate_grad=True)

    monkeypatch.setattr(torch.autograd, "backward", backward_of_2_6)
    monkeypatch.setattr(torch.autograd, "_engine_run_backward", torch.autograd.graph._engine_run_backward)
    model = convert(nn.Sequential(nn.Embedding(len(IDS), 4)), client, optimizer=embank.Sgd(1))
    before = model(IDS)
    torch.autograd.backward(before.sum(), inputs=[model[0].weight])
    Optimizer(model).step()
    assert_close(model(IDS), before - 1)


@pytest.mark.parametrize("lend", [lambda it: it, torch.utils.dlpack.to_dlpack], ids=["protocol", "capsule"])
def test_dlpack_cannot_take_memory_that_a_weight_does_not_have(model, lend):
    with pytest.raises((RuntimeError, BufferError)):
        torch.from_dlpack(lend(model.state_dict()["0.weight"]))
