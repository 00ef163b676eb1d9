"""Another optimizer's `zero_grad` need not mean that a batch is skipped."""

import pytest
import torch
from torch import nn

import embank.torch


def test_a_step_that_would_lack_only_the_rows_gradient_is_refused(client):
    model = embank.torch.convert(
        nn.Sequential(nn.Embedding(8, 4), nn.Linear(4, 1)), client, optimizer=embank.Sgd(0.5)
    )
    rows, critic = embank.torch.Optimizer(model), torch.optim.SGD(model[1].parameters(), 0.1)
    model(ids := torch.arange(8)).square().mean().backward()
    critic.zero_grad()
    model[1](model[0](ids).detach()).square().mean().backward()
    critic.step()
    with pytest.raises(embank.torch.WeightError, match="Begin each step with zero_grad"):
        rows.step()
