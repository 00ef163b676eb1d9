"""Models that are converted with `storage="int16"`."""

from copy import deepcopy

import pytest
import torch
from torch import nn
from torch.testing import assert_close

import embank
import embank.torch

IDS = torch.arange(30)


def original():
    torch.manual_seed(0)
    return nn.Sequential(nn.Embedding(len(IDS), 8))


def converted(client, **options):
    return embank.torch.convert(original(), client, optimizer=embank.Adagrad(0.1), **options)


def train(model, optimizer):
    for step in range(10):
        optimizer.zero_grad()
        (model(IDS[step:]) - 1).square().sum().backward()
        optimizer.step()
    optimizer.zero_grad()


def test_it_trains_as_pytorch_does_to_rounding(client):
    plain, model = original(), converted(client, storage="int16")
    train(plain, torch.optim.Adagrad(plain.parameters(), 0.1))
    train(model, embank.torch.Optimizer(model))
    assert client.table("0").storage == "int16"
    assert_close(model(IDS), plain(IDS), atol=5e-4, rtol=0)


@pytest.mark.filterwarnings("error:the table .* exists", "ignore:another model")
def test_rounding_is_not_taken_for_other_rows(client):
    converted(client, storage="int16")
    model, before = (
        converted(client, storage="int16"),
        client.moments(["0"]),
    )
    for state in original().state_dict(), deepcopy(model.state_dict()):
        model.load_state_dict(state)
    assert client.moments(["0"]) == before
    with pytest.raises(ValueError, match="storage='int16'"):
        converted(client, storage="f32")


def test_a_state_dict_of_a_trained_model_has_the_stored_rows(client):
    model = converted(client, storage="int16")
    train(model, optimizer := embank.torch.Optimizer(model))
    best = deepcopy(model.state_dict())
    train(model, optimizer)
    model.load_state_dict(best)
    assert torch.equal(model(IDS), best["0.weight"])


@pytest.mark.parametrize(("saved", "named"), [("f32", "int16"), ("int16", "f32"), ("int16", None)])
def test_a_roll_back_keeps_the_storage_that_the_script_names_or_else_the_saves(
    client, tmp_path, saved, named
):
    with embank.local() as first:
        model = converted(first, storage=saved)
        train(model, embank.torch.Optimizer(model))
        embank.torch.save(tmp_path, {"model": model})
        expected = model(IDS).detach()
    model = converted(client, storage=named)
    embank.torch.resume(tmp_path, {"model": model}, tables="roll back")
    assert client.table("0").storage == (named or saved)
    assert_close(model(IDS), expected, atol=2e-4, rtol=0)
    train(model, embank.torch.Optimizer(model))


@pytest.mark.parametrize("is_frozen", [False, True])
def test_a_saved_model_loads_onto_its_rounded_rows_and_no_others(client, tmp_path, is_frozen):
    def opened(client):
        return embank.torch.Embedding(client.table("ads")).requires_grad_(not is_frozen)

    client.import_table("ads", torch.randn(30, 8).numpy(), optimizer=embank.Adagrad(0.1))
    model = opened(client)
    if not is_frozen:
        train(model, embank.torch.Optimizer(model))
    embank.torch.save(tmp_path / "save", {"model": model})
    state = deepcopy(model.state_dict())
    client.checkpoint(tmp_path / "rows")
    client.restore(tmp_path / "rows", overwrite=True, storage="int16")
    with embank.connect(client.address) as later:
        (model := opened(later)).load_state_dict(state)
        for tables in "keep going", "roll back":
            embank.torch.resume(tmp_path / "save", {"model": model}, tables=tables)
        later.table("ads").delete([3])
        with pytest.raises(embank.torch.RowsMismatch):
            model.load_state_dict(state)
