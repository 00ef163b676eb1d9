"""Some loops look as if they cleared the state or rewrote a gradient. They must not reset or move a row."""

from collections import defaultdict

import pytest
import torch
from torch import nn

import embank
from embank.torch import Embedding, Optimizer, clip_grad_norm_, resume, save

ROW = torch.tensor([1])


class Wrapper(torch.optim.Optimizer):
    """Shares its state, as TorchRec's KeyedOptimizerWrapper does, but can load before its first step."""

    def __init__(self, inner):
        super().__init__(inner.param_groups, inner.defaults)
        self.inner, self.state = inner, inner.state

    def step(self, closure=None):
        return self.inner.step(closure)

    def load_state_dict(self, state):
        self.inner.load_state_dict(state)
        self.state, self.param_groups = self.inner.state, self.inner.param_groups


def test_a_wrapper_whose_first_step_made_no_state_saves_its_later_one(client, tmp_path):
    def start(client):
        torch.manual_seed(0)
        table = client.table("ads", 4, optimizer=embank.Adagrad(0.1))
        model = nn.Sequential(Embedding(table), nn.Linear(4, 1))
        dense = Wrapper(torch.optim.Adam(model[1].parameters(), 0.1))
        return {"model": model, "optimizer": Optimizer(model, dense=dense)}

    def train(steps, model, optimizer):
        for step in steps:
            model[1].requires_grad_(step > 0)
            optimizer.zero_grad()
            (model(torch.arange(8)) - 1).square().mean().backward()
            optimizer.step()
        optimizer.drain()
        return model[1].weight.detach().clone()

    train(range(5), **(state := start(client)))
    assert len(state["optimizer"].state_dict()["state"]) == 2
    save(tmp_path, state)
    expected = train(range(5, 8), **state)
    with embank.connect(client.address) as restarted:
        resume(tmp_path, state := start(restarted), tables="roll back")
        torch.testing.assert_close(train(range(5, 8), **state), expected)


def value(optimizer):
    optimizer.drain()
    return float(optimizer.tables[0].read([1])[0][0, 0])


def move(optimizer):
    moved = {weight: {key: it.cpu() for key, it in its.items()} for weight, its in optimizer.state.items()}
    optimizer.state = defaultdict(dict, moved)


def swap(optimizer):
    kept, optimizer.state = optimizer.state, defaultdict(dict)
    optimizer.state = kept


def offload(optimizer):
    kept = dict(optimizer.state)
    optimizer.state.clear()
    optimizer.state.update(kept)


def offload_around_a_state_dict(optimizer):
    kept = dict(optimizer.state)
    optimizer.state.clear()
    optimizer.state_dict()
    optimizer.state.update(kept)


@pytest.mark.parametrize("rule", [None, "SGD", "Adam"])
@pytest.mark.parametrize("action", [move, swap, offload, offload_around_a_state_dict])
def test_moving_the_state_keeps_that_of_the_rows(client, action, rule):
    model = Embedding(client.table("ads", 1, optimizer=embank.Adagrad(1.0), init=embank.Zeros()))
    bias, values = nn.Parameter(torch.zeros(1)), []
    optimizer = Optimizer(model, dense=rule and getattr(torch.optim, rule)([bias]))
    for step in range(4):
        if step == 3:
            action(optimizer)
        optimizer.zero_grad()
        (bias - model(ROW)).sum().backward()
        optimizer.step()
        values.append(value(optimizer))
    assert values[3] - values[2] == pytest.approx(0.5, abs=0.005)


def counting_model(client):
    table = client.table("ads", 1, optimizer=embank.Sgd(1.0), init=embank.Zeros())
    nn.init.ones_((head := nn.Linear(1, 1)).weight)
    return nn.Sequential(Embedding(table), head)


def test_clipping_a_second_loss_that_reaches_no_table_moves_no_row(client):
    rows, probe = model = counting_model(client)
    optimizer = Optimizer(model, dense=torch.optim.SGD(probe.parameters(), 0.1))
    found = rows(ROW)
    for loss in [(probe(torch.ones(1)) - found).sum(), probe(found.detach()).sum() + probe.weight.sum()]:
        optimizer.zero_grad()
        loss.backward()
        clip_grad_norm_(model, optimizer, 100.0)
        optimizer.step()
    assert value(optimizer) == pytest.approx(1, abs=0.01)


def test_a_jobs_step_without_a_batch_is_empty(client):
    rows, head = model = counting_model(client)
    client.job("run", [client.table("ads")])
    optimizer = Optimizer(model, dense=torch.optim.SGD(head.parameters(), 0.1))
    (-head(rows(ROW) + 1).sum()).backward()
    for _ in range(4):
        optimizer.step()
    assert value(optimizer) == pytest.approx(1, abs=0.01)
