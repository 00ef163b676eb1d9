"""Training loops in their everyday variants, with one optimizer and with two in either order."""

import copy
from contextlib import nullcontext
from functools import partial

import pytest
import torch
from torch.distributed.algorithms.ddp_comm_hooks.default_hooks import fp16_compress_hook
from torch.nn.parallel import DistributedDataParallel as DDP

from scenarios.actions import clip, embanks_clip, multiplying_the_gradient
from scenarios.outcomes import each_of, needs_small_tables, raises, refused
from scenarios.run import ALL_IDS, LR, ORDERS, fsdp

each_order = each_of("order", ORDERS)


def clear_after_the_step(run):
    for _ in range(3):
        run.loss().backward()
        run.step()
        run.model.zero_grad()


def clear_between_forward_and_backward(run):
    for _ in range(3):
        loss = run.loss()
        run.dense.zero_grad(set_to_none=False)
        loss.backward()
        run.step()


def never_clear(run):
    for _ in range(3):
        run.loss().backward()
        run.step()
        run.all_is_well()


def drop_a_batch_with_nan(run):
    for factor in 1, torch.nan, 1:
        (run.loss() * factor).backward()
        if factor == 1:
            run.step()
        run.dense.zero_grad(set_to_none=False)


def two_calls_and_one_backward_pass(run):
    for _ in range(3):
        run.dense.zero_grad()
        (run.loss() + run.loss()).backward()
        embanks_clip(run)
        embanks_clip(run)
        run.step()


def evaluate_before_the_step(run):
    def evaluate(run):
        with torch.no_grad():
            run.model.eval()
            loss = run.loss()
        run.model.train()
        getattr(run.model, "reshard", int)()
        return loss

    return run.train(evaluate)


def train_in_evaluation_mode(run):
    run.model.eval()
    run.train()


def accumulate_and_clip_under_a_scaler(run):
    scaler = torch.amp.GradScaler("cpu", init_scale=1024, enabled=not hasattr(run.model, "reshard"))
    for step in range(4):
        for part in range(2):
            overflows = (step, part, run.rank) == (1, 0, 0) and scaler.is_enabled()
            with multiplying_the_gradient(run.model.items, torch.inf) if overflows else nullcontext():
                scaler.scale(run.loss()).backward()
        for optimizer in run.optimizers:
            scaler.unscale_(optimizer)
        embanks_clip(run)
        for optimizer in run.optimizers:
            scaler.step(optimizer)
        scaler.update()
        run.model.zero_grad(set_to_none=False)
    return scaler.get_scale()


def warm_up_by_hand(run):
    for step in range(3):
        for optimizer in run.optimizers:
            for group in optimizer.param_groups:
                group["lr"] = LR * step / 2
        run.train(steps=1)


LOOPS = [
    clear_after_the_step,
    clear_between_forward_and_backward,
    pytest.param(never_clear, marks=refused),
    drop_a_batch_with_nan,
    two_calls_and_one_backward_pass,
    evaluate_before_the_step,
    train_in_evaluation_mode,
    accumulate_and_clip_under_a_scaler,
    warm_up_by_hand,
]
each_loop = pytest.mark.parametrize("loop", LOOPS)
WRAPPERS = {"DDP": partial(DDP, gradient_as_bucket_view=True), "FSDP2": fsdp}


@each_order
@each_loop
def test_a_loop(run, loop, order):
    return loop(run.start(order=order, rule="adagrad"))


@pytest.mark.several_ranks
@pytest.mark.parametrize(("wrapper", "order"), [("DDP", ORDERS[0]), ("DDP", ORDERS[1]), ("FSDP2", ORDERS[0])])
@each_loop
def test_a_loop_on_several_ranks(run, loop, wrapper, order):
    return loop(run.start(order=order, wrap=WRAPPERS[wrapper]))


@each_order
def test_a_table_that_is_used_in_some_steps(run, order):
    run.start(order=order, rule="adagrad")
    for tables in 2, 1, 0, 2, 1:
        run.dense.zero_grad(set_to_none=False)
        run.loss(tables=tables).backward()
        clip(run)
        run.step()


@each_of("order", ORDERS, {"rows first": refused})
def test_two_steps_on_one_gradient(run, order):
    def step_once_more(run):
        run.step()
        run.all_is_well()

    run.start(order=order, rule="adagrad").train(step_once_more)


@refused
@each_order
def test_gradients_that_are_views_of_one_buffer(run, order):
    parameters = list(run.start(order=order).model.parameters())
    sizes = [it.numel() for it in parameters]
    buffer = torch.zeros(sum(sizes))
    for parameter, part in zip(parameters, buffer.split(sizes), strict=True):
        parameter.grad = part.view(parameter.shape)
    for _ in range(3):
        buffer.zero_()
        run.loss().backward()
        buffer.mul_(0.5)
        run.step()


@each_of("order", ORDERS[:2])
@each_of("term", ["a backward pass", "noise"], {"noise": needs_small_tables})
def test_add_to_the_gradient_after_unscaling(run, order, term):
    scaler = torch.amp.GradScaler("cpu")
    scaler.scale(run.start(order=order).loss()).backward()
    scaler.unscale_(run.optimizers[0])
    if term == "noise":
        for parameter in run.model.parameters():
            parameter.grad = parameter.grad + torch.randn(parameter.shape, generator=run.data)
    else:
        run.loss().backward()
    for optimizer in run.optimizers:
        scaler.step(optimizer)


@refused
@each_order
def test_a_table_that_is_used_in_some_steps_and_never_cleared(run, order):
    run.start(order=order)
    for tables in 2, 1, 0, 2:
        run.loss(tables=tables).backward()
        run.step()
        run.all_is_well()


@needs_small_tables
@each_of("way", ["parameters", "state dicts", "_foreach_lerp_"])
def test_a_moving_average_by_hand(run, way):
    @torch.no_grad()
    def update(run):
        if way == "_foreach_lerp_":
            torch._foreach_lerp_([*average.parameters()], [*run.model.parameters()], 0.1)
            return
        ours, theirs = (
            it.parameters() if way == "parameters" else it.state_dict().values()
            for it in (average, run.model)
        )
        for mean, weight in zip(ours, theirs, strict=True):
            mean.copy_(0.9 * mean + 0.1 * weight)

    average = copy.deepcopy(run.start().model)
    run.train(update)
    return average(ALL_IDS).detach()


@needs_small_tables
def test_weight_decay_by_hand(run):
    def decay(run):
        for parameter in run.model.parameters():
            parameter.grad.add_(parameter.data, alpha=0.1)

    run.start().train(decay)


@needs_small_tables
@each_of("way", ["an index", "F.embedding", "sparse"], {"sparse": raises(RuntimeError)})
def test_look_up_through_the_weight(run, way):
    def add_a_loss(run):
        weight, embedding = run.model.users.weight, torch.nn.functional.embedding
        rows = weight[ALL_IDS] if way == "an index" else embedding(ALL_IDS, weight, sparse=way == "sparse")
        (rows - 1).square().mean().backward()

    run.start().train(add_a_loss)


@pytest.mark.several_ranks
def test_ddp_with_an_all_reduce_in_half_precision(run):
    run.tolerance = 2e-3
    run.start(wrap=DDP).call.register_comm_hook(None, fp16_compress_hook)
    return run.train(clip)


@pytest.mark.several_ranks
def test_ddp_around_a_model_for_the_second_time(run):
    run.start(wrap=DDP).train()
    run.call = DDP(run.model)
    return run.train(clip)
