"""A new optimizer starts with no state in PyTorch, but the rows keep theirs."""

from contextlib import nullcontext
from copy import deepcopy
from functools import partial

import pytest
import torch
from ranks import on_ranks
from torch import nn

import embank
from embank.torch import Optimizer, RowsMismatch, accept_current_rows, convert, resume, revert, save
from known_issues import expect, known_issue

IDS = torch.arange(8)


def make(client=None, rule=embank.Adagrad(0.1), **options):  # noqa: B008
    torch.manual_seed(0)
    model = nn.Sequential(nn.Embedding(8, 4), nn.Linear(4, 1))
    return convert(model, client, optimizer=rule, **options) if client else model


def new_optimizer(model):
    dense = torch.optim.Adagrad(model.parameters(), 0.1)
    return dense if type(model[0]) is nn.Embedding else Optimizer(model, dense=dense)


def train(model, optimizer):
    for _ in range(3):
        optimizer.zero_grad()
        model(IDS).square().mean().backward()
        optimizer.step()
    return model(IDS).detach()


def train_and_go_back(model, optimizer):
    first = deepcopy(model.state_dict())
    train(model, optimizer)
    model.load_state_dict(first)
    return first


@pytest.mark.parametrize("is_made_first", [False, True])
def test_a_new_optimizer_after_a_load_is_refused_before_any_weight_moves(client, is_made_first):
    first = deepcopy((model := make(client)).state_dict())
    train(model, new_optimizer(model))
    early = new_optimizer(model) if is_made_first else None
    model.load_state_dict(first)
    optimizer = early or new_optimizer(model)
    for _ in range(2):
        with pytest.raises(RowsMismatch, match="keep the Adagrad state"):
            train(model, optimizer)
    torch.testing.assert_close(dict(model.state_dict()), dict(first), rtol=0, atol=0)


def test_a_frozen_table_is_refused_only_once_it_is_trained(client):
    train_and_go_back(model := make(client), new_optimizer(model))
    model[0].requires_grad_(False)
    train(model, optimizer := new_optimizer(model))
    model[0].requires_grad_(True)
    with pytest.raises(RowsMismatch, match="keep the Adagrad state"):
        train(model, optimizer)


@pytest.mark.parametrize("way", ["replace", "revert", "resume"])
def test_the_ways_to_start_afresh_train_as_pytorch_does(client, tmp_path, way):
    save(tmp_path, {"model": (model := make(client))})
    train_and_go_back(model, new_optimizer(model))
    if way == "resume":
        resume(tmp_path, {"model": model}, tables="roll back")
    else:
        plain = revert(model) if way == "revert" else make()
        model = convert(plain, client, optimizer=embank.Adagrad(0.1), if_exists="replace")
    expected = train(plain := make(), new_optimizer(plain))
    torch.testing.assert_close(train(model, new_optimizer(model)), expected)


@pytest.mark.parametrize("way", ["same optimizer", "same dense", "accepted"])
def test_the_ways_to_go_on_train_as_pytorchs_old_optimizer_does(client, way):
    train_and_go_back(plain := make(), theirs := new_optimizer(plain))
    train_and_go_back(model := make(client), ours := new_optimizer(model))
    if way == "same dense":
        ours = Optimizer(model, dense=ours.dense)
    elif way == "accepted":
        state = ours.dense.state_dict()
        with accept_current_rows():
            ours = new_optimizer(model)
        ours.dense.load_state_dict(state)
    torch.testing.assert_close(train(model, ours), train(plain, theirs))


@pytest.mark.parametrize("case", ["no state", "no step", "same rows"])
def test_a_new_optimizer_is_not_refused_after_every_load(client, case):
    model = make(client, embank.Sgd(0.1) if case == "no state" else embank.Adagrad(0.1))
    if case != "no step":
        train(model, new_optimizer(model))
    model.load_state_dict(
        {key: it * (1 if case == "same rows" else 2) for key, it in model.state_dict().items()}
    )
    train(model, new_optimizer(model))


def step_on_one_rank_and_go_back(is_accepted, table, rank):
    first = deepcopy((model := make(table.client)).state_dict())
    optimizer = Optimizer(model)
    if rank == 0:
        model(IDS).sum().backward()
    optimizer.step()
    model.load_state_dict(first)
    with accept_current_rows() if is_accepted else nullcontext():
        optimizer = Optimizer(model)
    with nullcontext() if is_accepted else pytest.raises(RowsMismatch, match="keep the Adagrad state"):
        optimizer.step()
    optimizer.drain()


@pytest.mark.parametrize("is_accepted", [False, True])
def test_all_ranks_refuse_the_step_or_none(client, tmp_path, is_accepted):
    on_ranks(2, partial(step_on_one_rank_and_go_back, is_accepted), client.table("unused", 1), tmp_path)


@known_issue("A new optimizer does not reset the rows' Adagrad or Adam state")
def test_a_second_stage_starts_with_no_state(client):
    results = []
    for model in make(), make(client):
        train(model, new_optimizer(model))
        results.append(train(model, new_optimizer(model)))
    expect(torch.allclose(*results, atol=1e-5), results)
