"""Batches that a loop skips, and optimizers that each know only a part of the model."""

import pytest
import torch
from torch import nn
from torch.optim import lr_scheduler

import embank.torch
from scenarios.outcomes import each_of, raises, refused
from scenarios.run import LR

SKIPS = "none", "zeros", "forward first", "empty step", "overflow"


def skip_some(run, how, clears="dense", **options):
    run.start(lambda all: torch.optim.SGD(run.without_tables(all), LR), **options)
    scaler = torch.amp.GradScaler("cpu", enabled=how == "overflow")
    for step in range(6):
        loss = run.loss() if how == "forward first" else None
        getattr(run, clears).zero_grad(set_to_none=how != "zeros")
        loss = run.loss() if loss is None else loss
        scaler.scale(loss * (1e38 if how == "overflow" and step == 2 else 1)).backward()
        if how == "empty step" and step == 2:
            getattr(run, clears).zero_grad()
        elif how != "overflow" and step in (0, 2, 3):
            continue
        for optimizer in run.optimizers:
            scaler.step(optimizer)
        scaler.update()
        run.all_is_well()


@refused
@each_of("order", ["one optimizer", "dense first", "rows first"])
@each_of("how", SKIPS)
def test_clearing_only_the_dense_optimizer_raises_after_the_first_step(run, how, order):
    skip_some(run, how, order=order)


@each_of("how", SKIPS)
def test_clearing_the_model_skips_a_batch(run, how):
    skip_some(run, how, "model")


@pytest.mark.several_ranks
@each_of("how", SKIPS)
@each_of("clears", ["model", "dense"], {"dense": refused})
def test_all_ranks_skip_or_refuse_alike(run, how, clears):
    skip_some(run, how, clears, wrap=nn.parallel.DistributedDataParallel)


@each_of("order", [1, -1])
def test_a_wrapped_optimizer_also_holds_anothers_table(run, order):
    run.start(order=None)
    optimizers = [dense := torch.optim.SGD(run.model.parameters(), LR)]
    if run.is_converted:
        make = embank.torch.Optimizer
        optimizers = [make(run.model.users, dense=dense), make(run.model.items)][::order]
    for _ in range(3):
        run.loss().backward()
        for optimizer in optimizers:
            optimizer.step()
            if order == 1:
                optimizer.zero_grad()
        dense.zero_grad()


@refused
@each_of("beside", ["own rate", "warm-up", "own rate and a plateau", "warm-up and a plateau"])
def test_a_scheduler_on_the_dense_optimizer_alone(run, beside):
    [optimizer] = run.start().optimizers
    schedulers = [lr_scheduler.LinearLR(optimizer)] if "warm-up" in beside else []
    if not schedulers:
        for group in optimizer.param_groups[1:]:
            group["lr"] = 0.5
    plateau = lr_scheduler.ReduceLROnPlateau(run.dense, patience=0)
    schedulers += [] if "plateau" in beside else [lr_scheduler.StepLR(run.dense, 2)]
    for step in range(4):
        run.train(steps=1)
        run.all_is_well()
        plateau.step(1 if "plateau" in beside else -step)
        for scheduler in schedulers:
            scheduler.step()


@raises(RuntimeError)
@each_of("steps_before", [0, 2])
def test_a_scaler_is_refused_before_the_backward_pass_pushes(run, steps_before):
    run.start(in_backward=True).train(steps=steps_before)
    run.all_is_well()
    run.dense.zero_grad()
    scaler = torch.amp.GradScaler("cpu")
    scaler.scale(run.loss()).backward()
    scaler.step(run.optimizers[0])


def test_the_step_after_one_that_raised_is_unscaled_once(run):
    def fail(*_):
        raise embank.Unavailable("on purpose")

    run.start(lambda all: torch.optim.SGD(run.without_tables(all), LR), order="rows first")
    scaler, hook = torch.amp.GradScaler("cpu"), run.optimizers[0].register_step_pre_hook(fail)
    for _ in range(3):
        run.model.zero_grad()
        scaler.scale(run.loss()).backward()
        try:
            for optimizer in run.optimizers:
                scaler.step(optimizer)
        except embank.Unavailable:
            hook.remove()
        scaler.update()


@pytest.mark.parametrize(("clears_all", "expected"), [(False, -111), (True, -100)])
def test_rows_that_step_less_often_lose_only_what_was_cleared(make_table, clears_all, expected):
    rows = embank.torch.Embedding(make_table(dim=1, optimizer=embank.Sgd(1.0), init=embank.Zeros()))
    model = nn.ModuleList([rows, top := nn.Linear(1, 1)])
    dense, optimizer = torch.optim.SGD(top.parameters(), LR), embank.torch.Optimizer(model)
    for size in 1, 10, 100:
        (size * rows(torch.tensor([0])) + top.bias).sum().backward()
        if size != 10 or not clears_all:
            dense.step()
        (model if size == 10 and clears_all else dense).zero_grad(set_to_none=False)
    optimizer.step()
    assert rows.eval()(torch.tensor([0])).item() == expected


@each_of("every", [1, 2])
def test_dense_weights_that_are_stepped_by_hand(run, every):
    model = run.start(order=None).model
    tables = [model.users.weight, model.items.weight]
    rows = embank.torch.Optimizer(model) if run.is_converted else torch.optim.SGD(tables, LR)
    rows.zero_grad()
    for step in range(1, 5):
        run.loss().backward()
        for weight in model.top.parameters():
            weight.data -= LR * weight.grad
            weight.grad = None
        if step % every == 0:
            rows.step()
            rows.zero_grad()


@each_of("rows_are", ["cleared", "left"], {"left": refused})
def test_surgery_on_the_dense_gradients(run, rows_are):
    model = run.start(order=None).model
    tables = [model.users.weight, model.items.weight]
    rows = embank.torch.Optimizer(model) if run.is_converted else torch.optim.SGD(tables, LR)
    for _ in range(2):
        if rows_are == "cleared":
            rows.zero_grad()
        found = []
        for _ in range(2):
            model.top.zero_grad()
            run.loss().backward()
            found.append([it.grad for it in model.top.parameters()])
        for weight, one, other in zip(model.top.parameters(), *found, strict=True):
            weight.grad = one + other
        rows.step()
        run.all_is_well()


@each_of("to_none", [True, False])
def test_a_loop_that_clears_the_model_and_then_only_its_critic(run, to_none):
    model = run.start(order=None).model
    tables = [model.users.weight, model.items.weight]
    rows = embank.torch.Optimizer(model) if run.is_converted else torch.optim.SGD(tables, LR)
    critic = torch.optim.SGD(model.top.parameters(), LR)
    for _ in range(3):
        model.zero_grad(to_none)
        run.loss().backward()
        critic.zero_grad(to_none)
        run.loss().backward()
        critic.step()
        rows.step()


@each_of("order", ["one optimizer", "dense first"])
@each_of("clears", ["model", "dense"], {"dense": refused})
def test_weights_that_are_perturbed_between_two_passes(run, clears, order):
    run.start(lambda all: torch.optim.SGD(run.without_tables(all), LR), order=order)
    for _ in range(2):
        for shift in 0.01, -0.01:
            getattr(run, clears).zero_grad()
            run.loss().backward()
            for weight in run.model.top.parameters():
                weight.data += shift
        run.step()
        run.all_is_well()
