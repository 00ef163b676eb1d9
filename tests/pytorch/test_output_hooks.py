"""Hooks on the tensors that converted modules return."""

import pytest
import torch
from torch import nn

import embank
from embank.torch import Optimizer, convert

without_steps = pytest.mark.filterwarnings("ignore:.*are not being trained")


class Pair(nn.Module):
    def __init__(self):
        super().__init__()
        self.first, self.second = nn.Embedding(9, 4), nn.Embedding(9, 4)

    def forward(self, ids):
        return self.first(ids[0]), self.second(ids[1])


def test_a_hook_is_called_only_in_its_own_backward_pass(client):
    model = convert(Pair(), client, optimizer=embank.Sgd(0.1))
    optimizer, gradients = Optimizer(model), []
    for _ in range(4):
        optimizer.zero_grad()
        first, second = model(torch.randint(9, (2, 5)))
        second.register_hook(gradients.append)
        first.sum().backward()
        second.sum().backward()
        optimizer.step()
    assert sum(it is not None for it in gradients) == len(gradients) == 4


def test_so_is_one_on_a_weight_and_either_can_be_removed(client):
    model = convert(Pair(), client, optimizer=embank.Sgd(0.1))
    optimizer, gradients = Optimizer(model), []
    model.second.weight.register_hook(gradients.append)
    for _ in range(4):
        first, second = model(ids := torch.randint(9, (2, 5)))
        second.register_hook(lambda it: 3 * it)
        second.register_hook(lambda it: 5 * it).remove()
        optimizer.zero_grad()
        first.sum().backward()
        second.sum().backward()
        assert torch.equal(model.second.weight.grad[:, 0].clone(), 3.0 * ids[1].bincount(minlength=9))
        optimizer.step()
    assert sum(it is not None for it in gradients) == len(gradients) == 4


def in_two_passes(model):
    """From the second call on, a converted model has fetched its tables together."""
    for _ in range(3):
        model.zero_grad()
        for output in model(torch.arange(8).view(2, 4)):
            output.sum().backward()


@without_steps
def test_so_is_one_after_accumulation(client):
    def halve(weight):
        weight.grad.mul_(0.5)

    for model in Pair(), convert(Pair(), client, optimizer=embank.Sgd(0.1)):
        with model.first.weight.register_post_accumulate_grad_hook(halve):
            in_two_passes(model)
        assert model.first.weight.grad.sum() == 8
        assert not model.first.weight._backward_hooks
        in_two_passes(model)
        assert model.first.weight.grad.sum() == 16


@without_steps
def test_a_hook_for_several_gradients_does_not_wait_for_an_unused_table(client):
    for model in Pair(), convert(Pair(), client, optimizer=embank.Sgd(0.1)):
        calls = []
        with torch.autograd.graph.register_multi_grad_hook(list(model.parameters()), calls.append):
            in_two_passes(model)
        assert [[it is not None for it in call] for call in calls] == [[True, False], [False, True]] * 3
