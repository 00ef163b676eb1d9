"""Reading and changing `.grad`, wherever in a step that happens."""

import io
from functools import partial

import pytest
import torch

from scenarios.actions import (
    ACTIONS,
    READS,
    READS_OF_ALL_ROWS,
    clip,
    each_gradient,
    halve,
    train_with,
    train_with_an_overflow,
)
from scenarios.outcomes import each_of, needs_small_tables, raises_late, refused
from scenarios.run import LR, ORDERS

pytestmark = pytest.mark.on_device

each_action = each_of("action", ACTIONS, {"norm of cat": needs_small_tables})


@each_action
@each_of("place", ["the loop", "step()", "a pre-hook", "a global hook", "a callback"])
def test_an_action_on_the_gradients(run, action, place):
    return train_with(run, ACTIONS[action], place)


@each_action
def test_an_action_in_a_dense_step_that_comes_first(run, action):
    return train_with(run, ACTIONS[action], "step()", order="dense first")


@raises_late()
@each_of("action", ["clip_grad_norm_", "zero_grad"])
def test_an_action_after_the_rows_have_stepped(run, action):
    return train_with(run, ACTIONS[action], "a pre-hook", order="rows first")


@refused
@each_of("first", ["rows", "dense"])
def test_clipping_between_two_optimizers_raises_at_once(run, first):
    run.start(order=f"{first} first").loss().backward()
    run.optimizers[0].step()
    run.all_is_well()
    clip(run)


@raises_late()
def test_clipping_in_a_post_hook(run):
    return train_with(run, clip, "a post-hook")


def test_the_norm_after_both_steps(run):
    return train_with(run, lambda run: torch.nn.utils.get_total_norm(run.gradients()), "the last post-hook")


@needs_small_tables
def test_pickle_gradients_in_a_post_hook(run):
    def reload(*_):
        run.all_is_well()
        torch.save(run.gradients(), file := io.BytesIO())
        return torch.load(io.BytesIO(file.getvalue()))

    return train_with(run, reload, "a post-hook")


@each_of("read", READS)
def test_read_the_gradient(run, read):
    return run.start().train(lambda run: [*map(READS[read], run.gradients())])


@needs_small_tables
@each_of("read", READS_OF_ALL_ROWS)
def test_read_all_rows_of_the_gradient(run, read):
    return run.start().train(lambda run: [*map(READS_OF_ALL_ROWS[read], run.gradients())])


CHANGES = {
    "sign_": lambda it: it.sign_(),
    "nan_to_num_": lambda it: it.nan_to_num_(),
    "normalise": lambda it: it.div_(it.norm() + 1e-8),
    "add one and take it away": lambda it: it.add_(1).sub_(1),
    "a threshold": lambda it: it.masked_fill_(it.abs() < 0.01, 0),
    "a boolean index": lambda it: it.__setitem__(it > 0, 0),
    "where": lambda it: it.copy_(torch.where(it > 0, it, torch.zeros_like(it))),
    "assign .grad.data": lambda it: setattr(it, "data", it.data / 2),
    "out=": lambda it: torch.clamp(it, -0.01, 0.01, out=it),
    "fill_(0)": lambda it: it.fill_(0),
    "round to bfloat16": lambda it: it.copy_(it.bfloat16()),
    "_foreach_add_": lambda it: torch._foreach_add_([it], [it.clone()], alpha=2),
    "a tensor with one number": lambda it: it.mul_(torch.tensor([0.5], device=it.device)),
}
CHANGES_OF_ALL_ROWS = {
    "centre each row": lambda it: it.sub_(it.mean(-1, keepdim=True)),
    "add a constant": lambda it: it.add_(0.01),
    "a transpose": lambda it: it.t()[:1].zero_(),
}


@each_of("change", CHANGES)
def test_change_the_gradient(run, change):
    run.start().train(each_gradient(CHANGES[change]))


@needs_small_tables
@each_of("change", CHANGES_OF_ALL_ROWS)
def test_change_all_rows_of_the_gradient(run, change):
    run.start().train(each_gradient(CHANGES_OF_ALL_ROWS[change]))


@needs_small_tables
def test_noise_on_the_gradient(run):
    run.start().train(
        each_gradient(lambda it: it.add_(torch.randn(it.shape, generator=run.data).to(it.device), alpha=0.01))
    )


@needs_small_tables
def test_mask_the_gradient(run):
    def mask(run):
        run.model.users.weight.grad[:15] = 0

    run.start().train(mask)


def test_accumulate_and_zero_in_place(run):
    def add_a_pass(run):
        run.loss().backward()
        halve(run)

    def begin_again(run):
        run.model.zero_grad(set_to_none=False)
        run.loss().backward()

    run.start(rule="adagrad").loss().backward()
    run.train(add_a_pass)
    run.train(begin_again)


@refused
def test_no_zero_grad_at_all(run):
    run.start()
    for _ in range(3):
        run.loss().backward()
        run.step()
        run.all_is_well()


@each_of("order", ORDERS)
def test_a_scaler_with_an_overflow(run, order):
    return train_with_an_overflow(run.start(order=order))


@each_of("order", ORDERS)
def test_a_scaler_and_a_fused_optimizer(run, order):
    run.start(partial(torch.optim.SGD, lr=LR, fused=True), order)
    return train_with_an_overflow(run, unscales=False)


def test_autograd_grad(run):
    parameters = list(run.start().model.parameters())
    for parameter, gradient in zip(parameters, torch.autograd.grad(run.loss(), parameters), strict=True):
        parameter.grad = gradient
    run.step()


def test_a_gradient_hook(run):
    for parameter in run.start().model.parameters():
        parameter.register_hook(lambda gradient: gradient.clamp(-0.01, 0.01))
    run.train()


def test_gradients_that_are_set_aside_and_put_back(run):
    run.start().loss().backward()
    first = run.gradients()
    run.train(steps=1)
    for parameter, gradient in zip(run.model.parameters(), first, strict=True):
        parameter.grad = gradient
    run.step()


def test_a_running_mean_of_gradients(run):
    means = [torch.zeros_like(it) for it in run.start().model.parameters()]

    def smooth(run):
        for mean, gradient in zip(means, run.gradients(), strict=True):
            gradient.copy_(mean.mul_(0.9).add_(gradient, alpha=0.1))

    run.train(smooth)


def test_project_one_tasks_gradient_off_anothers(run):
    parameters = list(run.start().model.parameters())
    pairs = list(zip(*(torch.autograd.grad(run.loss(), parameters) for _ in range(2)), strict=True))
    overlap = sum((a * b).sum() for a, b in pairs) / sum((b * b).sum() for _, b in pairs)
    for parameter, (a, b) in zip(parameters, pairs, strict=True):
        parameter.grad = a - overlap * b
    run.step()


def test_one_tables_gradient_is_given_to_another(run):
    def give(run):
        run.model.users.weight.grad = run.model.items.weight.grad * 2

    run.start().train(give)


@refused
def test_a_gradient_penalty_on_a_table(run):
    gradients = torch.autograd.grad(run.start().loss(tables=1), [run.model.users.weight], create_graph=True)
    sum(it.square().sum() for it in gradients).backward()
    run.step()


def test_a_gradient_penalty_on_the_dense_weights(run):
    gradients = torch.autograd.grad(run.start().loss(), list(run.model.top.parameters()), create_graph=True)
    sum(it.square().sum() for it in gradients).backward()
    run.step()
