"""Dense optimizers of every kind, schedulers, and whose state the rows have."""

import copy
import io
from contextlib import nullcontext
from functools import partial
from unittest import mock

import pytest
import torch
from torch.distributed.optim import _apply_optimizer_in_backward
from torch.optim import lr_scheduler

import embank
from embank.torch import RowsMismatch
from scenarios.actions import clip, halve
from scenarios.outcomes import (
    differs_and_warns,
    each_of,
    needs_rows_in_the_state_dict,
    raises,
    raises_late,
    refused,
)
from scenarios.run import DENSE_RULES, LR, ORDERS, Model, only_tables

pytestmark = pytest.mark.on_device

KINDS = "Adam", "AdamW", "RMSprop", "Adadelta", "Adamax", "NAdam", "RAdam", "ASGD", "Rprop", "Adafactor"


@each_of("kind", KINDS)
def test_the_rows_keep_their_rule_beside_any_dense_one(run, kind):
    make = partial(getattr(torch.optim, kind), foreach=True)
    if run.is_converted:
        run.start(make)
    else:
        run.start(lambda all: make(all[2:]))
        run.optimizers.append(torch.optim.SGD(list(run.model.parameters())[:2], LR))
    for _ in range(3):
        run.model.zero_grad()
        run.train(steps=1)


@each_of("order", ORDERS)
def test_sparse_adam(run, order):
    run.start(order=order, rule="adam", model=only_tables(sparse=True)).train(steps=1)


def test_an_optimizer_from_before_convert(run):
    model = Model().to(run.place.device)
    dense = DENSE_RULES["adagrad"](model.parameters())
    run.start(lambda _: dense, rule="adagrad", model=model).train()


def test_step_and_clear_one_optimizer_after_the_other(run):
    run.start(order="dense first")
    for _ in range(3):
        run.loss().backward()
        for optimizer in run.optimizers:
            optimizer.step()
            optimizer.zero_grad(set_to_none=False)


def test_dense_parameters_and_a_zero_grad_for_each_optimizer(run):
    run.start(lambda all: torch.optim.SGD(run.without_tables(all), LR), "dense first").train()


def apart_from_the_tables(run):
    return lambda all: torch.optim.SGD(run.without_tables(all), LR)


@each_of("order", ORDERS, {"one optimizer": refused, "dense first": raises_late(), "rows first": refused})
def test_two_steps_on_one_gradient_that_no_dense_optimizer_holds(run, order):
    run.start(apart_from_the_tables(run), order).train(lambda run: (run.step(), run.all_is_well())[0])


@each_of("way", ["nothing", "zero_grad", "a clone"], {"nothing": refused})
def test_two_steps_of_a_model_of_only_tables(run, way):
    run.start(model=only_tables(), order=None)
    parameters = list(run.model.parameters())
    run.sparse = embank.torch.Optimizer(run.model) if run.is_converted else None
    optimizer = run.sparse or torch.optim.SGD(parameters, LR)
    run.loss().backward()
    optimizer.step()
    run.all_is_well()
    for it in parameters if way != "nothing" else ():
        it.grad = it.grad.clone() if way == "a clone" else None
    optimizer.step()


@refused
@each_of("order", ORDERS)
@each_of("set_to_none", [False, True])
def test_a_step_without_a_pass_after_only_the_dense_optimizer_was_cleared(run, order, set_to_none):
    run.start(apart_from_the_tables(run), order).train()
    run.all_is_well()
    run.dense.zero_grad(set_to_none)
    run.step()


@each_of("cleared", ["model", "dense"])
@each_of("set_to_none", [False, True])
def test_zero_grad_between_the_dense_step_and_the_rows(run, cleared, set_to_none):
    """The optimizer that holds the tables has stepped, so in PyTorch they have moved by then."""
    run.start(order="dense first", rule="adagrad")
    for _ in range(3):
        run.loss().backward()
        run.dense.step()
        getattr(run, cleared).zero_grad(set_to_none)
        if run.is_converted:
            run.sparse.step()


@refused
def test_zero_grad_in_place_of_the_rows_step(run):
    run.start(order="dense first", rule="adagrad").loss().backward()
    run.dense.step()
    run.all_is_well()
    run.model.zero_grad()
    run.loss().backward()
    run.step()


def test_a_closure(run):
    def closure():
        run.dense.zero_grad()
        run.loss().backward()
        clip(run)

    run.start()
    for _ in range(3):
        run.optimizers[0].step(closure)


def test_in_backward(run):
    run.start(order="dense first", in_backward=True).train()


def test_a_dense_optimizer_that_was_copied_or_pickled(run):
    run.start(order="dense first").train()
    with embank.torch.accept_current_rows() if run.is_converted else nullcontext():
        copy.deepcopy(run.dense)
        torch.save(run.dense, io.BytesIO())
        torch.save(run.optimizers, io.BytesIO())
    run.train()


# Steps that fail.


def test_a_push_that_fails_and_is_repeated(run):
    run.start().loss().backward()
    if run.is_converted:
        run.gradients()[0].mul_(2.0**60)
        with pytest.raises(ValueError):
            run.step()
        assert torch.equal(run.weights(), run.sound_weights)
        run.gradients()[0].div_(2.0**60)
    run.step()


def test_a_hook_that_scales_and_a_step_that_is_repeated(run):
    run.start().dense.register_step_pre_hook(lambda *_: halve(run))
    run.loss().backward()
    if run.is_converted:
        outage = mock.patch("embank._packed.push", side_effect=embank.Unavailable("no answer"))
        with outage, pytest.raises(embank.Unavailable):
            run.step()
    run.step()


# Rates and other settings.


def test_a_scheduler(run):
    scheduler = lr_scheduler.OneCycleLR(run.start().optimizers[0], 0.3, total_steps=9, cycle_momentum=False)
    run.train(lambda _: scheduler.step())


@refused
def test_a_scheduler_on_the_dense_optimizer_alone(run):
    scheduler = lr_scheduler.StepLR(run.start().dense, 1)
    run.train(steps=1)
    run.all_is_well()
    scheduler.step()
    run.train()


@refused
def test_a_rate_of_its_own_in_the_dense_optimizer(run):
    run.start(lambda all: torch.optim.SGD([{"params": all[:2], "lr": 0.5}, {"params": all[2:]}], LR)).train()


@refused
def test_weight_decay_on_a_tables_group(run):
    for group in run.start().optimizers[0].param_groups:
        group["weight_decay"] = 0.1
    run.train()


@differs_and_warns
def test_weight_decay_in_the_dense_optimizer(run):
    run.start(partial(torch.optim.SGD, lr=LR, weight_decay=0.1)).train()


# Optimizers with a rule of their own.


class Foreign(torch.optim.Optimizer):
    """A rule of another library's, which clips first and then uses the gradient's memory for its own sums."""

    def __init__(self, parameters):
        super().__init__(parameters, {"lr": LR})

    @torch.no_grad()
    def step(self, closure=None):
        for parameter in reversed(self.param_groups[0]["params"]):
            parameter.add_(parameter.grad.clamp_(-0.01, 0.01).mul_(-LR))


@refused
@each_of("order", ["one optimizer", "dense first"])
def test_a_foreign_optimizer_holds_the_tables(run, order):
    run.start(Foreign, order).train()


@refused
def test_an_optimizer_that_is_attached_to_the_backward_pass(run):
    _apply_optimizer_in_backward(torch.optim.SGD, run.start().model.users.parameters(), {"lr": 15.0})
    run.train()


@refused
def test_lbfgs(run):
    def closure():
        run.dense.zero_grad()
        loss = run.loss()
        loss.backward()
        return loss

    run.start(partial(torch.optim.LBFGS, max_iter=2), "dense first").dense.step(closure)


@refused
def test_a_subclass_that_replaces_pytorchs_rule(run):
    class Replacing(torch.optim.SGD):
        step = Foreign.step

    run.start(partial(Replacing, lr=LR)).train()


@refused
def test_a_subclass_whose_rule_passes_the_tables_by(run):
    class Replacing(torch.optim.SGD):
        def step(self, closure=None):
            for parameter in run.without_tables(self.param_groups[0]["params"]):
                parameter.data.add_(parameter.grad, alpha=-LR)

    run.start(partial(Replacing, lr=LR)).train()


@refused
def test_a_subclass_with_a_rule_of_its_own_that_names_step(run):
    class Replacing(torch.optim.SGD):
        def step(self, closure=None):
            assert self.step
            for parameter in run.without_tables(self.param_groups[0]["params"]):
                parameter.data.add_(parameter.grad, alpha=-LR)

    run.start(partial(Replacing, lr=LR)).train()


def test_a_subclass_that_reaches_pytorchs_rule_without_naming_step(run):
    inherited = torch.optim.SGD.step

    class Indirect(torch.optim.SGD):
        def step(self, closure=None):
            return inherited(self, closure)

    run.start(partial(Indirect, lr=LR)).train()


def test_a_subclass_that_skips_every_other_step(run):
    class Skipping(torch.optim.SGD):
        calls = 0

        def step(self, closure=None):
            self.calls += 1
            return super().step(closure) if self.calls % 2 else None

    run.start(partial(Skipping, lr=LR)).train()


# The rows' optimizer state.


def test_a_new_optimizer_starts_with_no_state(run):
    run.start(rule="adagrad").train()
    run.optimize(rows_state="reset")
    run.train()


@needs_rows_in_the_state_dict
def test_a_new_optimizer_for_each_fold(run):
    first = copy.deepcopy(run.start(rule="adagrad").model.state_dict())
    run.train()
    run.all_is_well()
    run.model.load_state_dict(first)
    run.all_is_well()
    run.optimize(rows_state="reset")
    run.train()


@raises(RowsMismatch)
def test_two_optimizers_take_turns(run):
    first = run.start(rule="adagrad").optimizers
    run.train()
    run.optimize(rows_state="reset")
    run.train()
    run.all_is_well()
    run.optimizers = first
    run.train()


def test_a_new_wrapper_around_the_same_dense_optimizer(run):
    run.start(rule="adagrad").train()
    run.optimize(lambda _: run.dense, rows_state="keep")
    run.train()


@raises(RowsMismatch)
def test_a_new_dense_optimizer_beside_the_same_one_for_the_rows(run):
    run.start(rule="adagrad", order="dense first").train()
    run.all_is_well()
    run.optimizers[0] = run.dense = DENSE_RULES["adagrad"](run.model.parameters())
    run.train()


@raises(RowsMismatch)
def test_an_optimizers_earlier_state(run):
    run.start(rule="adagrad").train()
    state = copy.deepcopy(run.optimizers[0].state_dict())
    run.train()
    run.all_is_well()
    run.optimizers[0].load_state_dict(state)
    run.train()
