"""Hooks on the tensors that converted modules return."""

import torch
from torch import nn

import embank
from embank.torch import Optimizer, convert
from known_issues import expect, known_issue


class Pair(nn.Module):
    def __init__(self):
        super().__init__()
        self.first, self.second = nn.Embedding(9, 4), nn.Embedding(9, 4)

    def forward(self, ids):
        return self.first(ids[0]), self.second(ids[1])


@known_issue("A hook on one table's output is called with `None` in another's backward pass")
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
    assert sum(it is not None for it in gradients) == 4
    expect(len(gradients) == 4, gradients)
