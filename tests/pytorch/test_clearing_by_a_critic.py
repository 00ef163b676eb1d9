"""Another optimizer's `zero_grad` need not mean that a batch is skipped."""

import copy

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
    for optimizer in critic, rows:
        with pytest.raises(embank.torch.WeightError, match="Begin each step with zero_grad"):
            optimizer.step()


def train(model, rows, how, where, body, first):
    critic, ids = torch.optim.SGD(model[1].parameters(), 0.1), torch.arange(8)

    def clear():
        critic.zero_grad()
        if how == "by hand":
            model[0].weight.grad = None
        else:
            (rows if how == "optimizer" else model).zero_grad(how != "zeros")

    for step in range(4):
        if where == "first":
            clear()
        (model(ids) - 1).square().mean().backward()
        if step >= first:
            if body == "perturbed":
                model[1].bias.data += 0.01
            critic.zero_grad()
            if body == "skipped" and step % 2 == 0:
                continue
            if body == "assigned":
                found = torch.autograd.grad(model(ids).square().mean(), weights := [*model.parameters()])
                for weight, gradient in zip(weights, found, strict=True):
                    weight.grad = gradient
            elif body != "empty":
                model(ids).square().mean().backward()
            if body == "scaled":
                for weight in model.parameters():
                    weight.grad = weight.grad / 2
        critic.step()
        rows.step()
        critic.zero_grad()
        if where == "last":
            clear()


@pytest.mark.parametrize("first", [0, 2])
@pytest.mark.parametrize("body", ["second pass", "perturbed", "skipped", "empty", "assigned", "scaled"])
@pytest.mark.parametrize("where", ["first", "last", "never"])
def test_a_loop_trains_as_in_pytorch_unless_it_has_not_said_who_clears_the_rows(
    shared_client, name, where, body, first
):
    for how in "optimizer", "model", "zeros", "by hand":
        plain = nn.Sequential(nn.Embedding(8, 4), nn.Linear(4, 1))
        model = copy.deepcopy(plain)
        embank.torch.convert(model, shared_client, optimizer=embank.Sgd(0.5), prefix=f"{name}.{how[0]}")
        rows = embank.torch.Optimizer(model)
        if body != "assigned" and (where == "never" or (where, first) == ("last", 0)):
            with pytest.raises(embank.torch.WeightError, match="Begin each step with zero_grad"):
                train(model, rows, how, where, body, first)
            continue
        train(model, rows, how, where, body, first)
        train(
            plain,
            torch.optim.SGD(plain[0].parameters(), 0.5),
            how,
            where.replace("never", "last"),
            body,
            first,
        )
        torch.testing.assert_close(model.eval()[0](torch.arange(8)), plain[0].weight)
