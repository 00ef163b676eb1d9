"""Separate modules of one width share a lookup and a gradient, and must still act as separate tables."""

import copy

import pytest
import torch
from torch import nn
from twins import ROWS, assert_same_weights, loss_of, random_ids

import embank
from embank.torch import Optimizer, convert, prefetch

RATE = 0.1


class Fields(nn.Module):
    """Four tables of one width and two of another, with different forms and paddings."""

    def __init__(self):
        super().__init__()
        self.tables = nn.ModuleList(
            [
                nn.Embedding(ROWS, 8),
                nn.EmbeddingBag(ROWS, 3, mode="sum"),
                nn.EmbeddingBag(ROWS, 8, mode="mean", padding_idx=2),
                nn.Embedding(ROWS, 8, padding_idx=1),
                nn.Embedding(ROWS, 3),
                nn.EmbeddingBag(ROWS, 8, mode="sum"),
            ]
        )

    def forward(self, ids):
        return [table(its) for table, its in zip(self.tables, ids, strict=True)]


def backward(model, ids, left_out=None):
    sum(loss_of(it) for place, it in enumerate(model(ids)) if place != left_out).backward()


def with_hook(model, ids):
    with model.tables[3].weight.register_hook(lambda it: it * 3):
        backward(model, ids)


def frozen(model, ids):
    model.tables[2].requires_grad_(False)
    backward(model, ids)
    model.tables[2].requires_grad_(True)


def in_two_passes(model, ids):
    losses = list(map(loss_of, model(ids)))
    sum(losses[:3]).backward()
    sum(losses[3:]).backward()


def edited(change):
    def run(model, ids):
        backward(model, ids)
        change([it.weight for it in model.tables])

    return run


def swap(weights):
    weights[0].grad, weights[5].grad = weights[5].grad.clone(), weights[0].grad.clone()


def scale_before_reading_the_others(weights):
    weights[2].grad.mul_(5)
    weights[3].grad.add_(weights[0].grad)


HABITS = {
    "hook": with_hook,
    "frozen": frozen,
    "two passes": in_two_passes,
    "unused output": lambda model, ids: backward(model, ids, left_out=2),
    "accumulation": lambda model, ids: (backward(model, ids), backward(model, ids.flip(1), left_out=0)),
    "other ids": lambda model, ids: backward(model, [*ids[:3], ids[3, :2], *ids[4:]]),
    "penalty": lambda model, ids: (backward(model, ids), model.tables[0].weight.square().sum().backward()),
    "clipping": edited(lambda weights: nn.utils.clip_grad_norm_(weights, 0.1)),
    "one dropped": edited(lambda weights: setattr(weights[3], "grad", None)),
    "one zeroed": edited(lambda weights: weights[0].grad.zero_()),
    "swapped": edited(swap),
    "scaled": edited(scale_before_reading_the_others),
}


def train(model, optimizers, batches, habit):
    for step, ids in enumerate(batches):
        model.zero_grad()
        (habit if step in (2, 4, 5) else backward)(model, ids)
        for optimizer in optimizers:
            optimizer.step()


@pytest.mark.parametrize("is_held", [False, True], ids=["alone", "in a dense optimizer too"])
@pytest.mark.parametrize("habit", HABITS)
def test_what_is_done_to_one_table_leaves_the_others_alone(client, device, habit, is_held):
    plain, batches = Fields().to(device), [random_ids(6, 5, 3).to(device) for _ in range(7)]
    model = convert(copy.deepcopy(plain), client, optimizer=embank.Adagrad(RATE, initial_accumulator=1.0))
    rule = torch.optim.Adagrad(plain.parameters(), RATE, initial_accumulator_value=1.0)
    train(plain, [rule], batches, HABITS[habit])
    dense = [torch.optim.SGD(model.parameters(), RATE)] * is_held
    train(model, [*dense, Optimizer(model)], prefetch(batches, model), HABITS[habit])
    assert_same_weights(model, plain)


@pytest.mark.parametrize("is_held", [False, True], ids=["alone", "in a dense optimizer too"])
def test_each_width_has_one_lookup_and_one_gradient(client, device, monkeypatch, is_held):
    model, seen = convert(Fields().to(device), client, optimizer=embank.Sgd(RATE)), []
    fetch, push = embank._packed.fetch, embank._packed.push

    def note(packs):
        seen.append([len(it.tables.tables) for it in packs])

    monkeypatch.setattr("embank._packed.fetch", lambda packs, *it: note(packs) or fetch(packs, *it))
    monkeypatch.setattr("embank._packed.push", lambda *a, **b: note(it[0] for it in a[2]) or push(*a, **b))
    optimizers = [*[torch.optim.SGD(model.parameters(), RATE)] * is_held, Optimizer(model)]
    train(model, optimizers, prefetch([random_ids(6, 5, 3) for _ in range(3)], model), backward)
    assert seen[-4:] == [[4, 2]] * 4


def test_each_table_keeps_its_own_rate(client, device):
    plain, batches = Fields().to(device), [random_ids(6, 5, 3).to(device) for _ in range(4)]
    model = convert(copy.deepcopy(plain), client, optimizer=embank.Sgd(RATE))
    rule, ours = torch.optim.SGD([{"params": [it]} for it in plain.parameters()]), Optimizer(model)
    for optimizer in rule, ours:
        for place, group in enumerate(optimizer.param_groups):
            group["lr"] = 0.02 * (1 + place)
    train(plain, [rule], batches, backward)
    train(model, [ours], prefetch(batches, model), backward)
    assert_same_weights(model, plain)


def test_a_nan_in_one_table_moves_none(client, device):
    plain, batches = Fields().to(device), [random_ids(6, 5, 3).to(device) for _ in range(3)]
    model = convert(copy.deepcopy(plain), client, optimizer=embank.Sgd(RATE))
    train(plain, [torch.optim.SGD(plain.parameters(), RATE)], batches, backward)
    train(model, [optimizer := Optimizer(model)], batches, backward)
    model.zero_grad()
    outputs = model(batches[0])
    outputs[3].register_hook(lambda it: it * torch.nan)
    sum(map(loss_of, outputs)).backward()
    with pytest.raises(ValueError, match="finite"):
        optimizer.step()
    assert_same_weights(model, plain)
