"""Hooks on the tensors that converted modules return."""

import copy

import pytest
import torch
from torch import nn
from twins import assert_same_weights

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


def hook_for_all(model, outputs, note):
    return torch.autograd.graph.register_multi_grad_hook([model.second.weight], note)


def hook_for_outputs(model, outputs, note):
    return torch.autograd.graph.register_multi_grad_hook(outputs[1:], note)


def hook_for_any(model, outputs, note):
    weights = [model.second.weight]
    return torch.autograd.graph.register_multi_grad_hook(weights, lambda it: note([it]), mode="any")


def hook_for_any_without_a_module(model, outputs, note):
    """PyTorch's wrapper then passes for a function of its own."""
    weights, function = [model.second.weight], (lambda it: note([it])).__call__
    return torch.autograd.graph.register_multi_grad_hook(weights, function, mode="any")


def accumulator(module):
    return torch.autograd.graph.get_gradient_edge(module.weight).node


def hook_before_the_node(model, outputs, note):
    return accumulator(model.second).register_prehook(note)


def hook_after_the_node(model, outputs, note):
    return accumulator(model.second).register_hook(lambda _, given: note(given))


@without_steps
@pytest.mark.parametrize("used", [[[0]], [[0], [1]], [[1], [0]], [[0, 1]]], ids=str)
@pytest.mark.parametrize(
    "register",
    [
        hook_for_all,
        hook_for_outputs,
        hook_for_any,
        hook_for_any_without_a_module,
        hook_before_the_node,
        hook_after_the_node,
    ],
)
def test_no_hook_of_a_table_runs_in_a_pass_that_does_not_use_it(client, register, used):
    for model in Pair(), convert(Pair(), client, optimizer=embank.Sgd(0.1)):
        calls = []
        for _ in range(3):
            outputs = model(torch.arange(8).view(2, 4))
            with register(model, outputs, calls.append):
                for places in used:
                    sum(outputs[it].sum() for it in places).backward()
        assert [[it is not None for it in call] for call in calls] == [[True]] * 3 * (used != [[0]])


@pytest.mark.parametrize("in_backward", [False, True])
def test_a_lasting_hook_on_a_weights_node_acts_as_in_pytorch(client, in_backward):
    plain = Pair()
    ours = convert(copy.deepcopy(plain), client, optimizer=embank.Sgd(0.1))
    optimizers = torch.optim.SGD(plain.parameters(), 0.1), Optimizer(ours, in_backward=in_backward)
    for model, optimizer in zip((plain, ours), optimizers, strict=True):
        node, calls = accumulator(model.second), []
        node.register_prehook(lambda it: (3 * it[0],))
        handle = node.register_hook(lambda *_, calls=calls: calls.append(None))
        for step in range(9):
            optimizer.zero_grad()
            sum(map(torch.sum, model(torch.arange(8).view(2, 4))[: 1 + step % 2])).backward()
            optimizer.step()
            if step == 6:
                handle.remove()
        assert len(calls) == 3
    assert_same_weights(ours, plain)
