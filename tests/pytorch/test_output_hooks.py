"""Hooks on the tensors that converted modules return."""

import torch
from torch import nn

import embank
from embank.torch import Optimizer, convert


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
