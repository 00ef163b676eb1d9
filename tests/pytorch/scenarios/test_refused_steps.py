"""A step that is refused, or that the loop gives up, must not leave the ranks or the rows astray."""

from contextlib import suppress

import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard

import embank.torch
from scenarios.outcomes import each_of, refused
from scenarios.run import LR, ORDERS


@refused
@each_of("clears", ["model", "dense", "sparse"])
@each_of("to_none", [True, False])
def test_a_gradient_that_the_backward_pass_has_pushed_cannot_be_dropped(run, clears, to_none):
    run.start(in_backward=True).train()
    run.dense.zero_grad()
    run.loss().backward()
    run.all_is_well()
    (getattr(run, clears) or run.dense).zero_grad(to_none)
    run.step()


@each_of("order", ORDERS[:2])
@each_of("to_none", [True, False])
def test_it_can_be_cleared_once_the_dense_optimizer_has_stepped(run, order, to_none):
    run.start(order=order, in_backward=True)
    for _ in range(3):
        run.loss().backward()
        for optimizer in run.optimizers:
            optimizer.step()
            run.dense.zero_grad(to_none)


@pytest.mark.several_ranks
def test_the_batch_after_a_failed_push_has_a_vote_of_its_own(run):
    def fail(_banks):
        raise embank.Unavailable("on purpose")

    run.start(wrap=lambda it: fully_shard(it, mesh=init_device_mesh("cpu", (dist.get_world_size(),)))).train()
    for batch in "fails", "has a NaN":
        run.dense.zero_grad()
        run.loss().backward()
        if run.is_converted and batch == "fails":
            with pytest.MonkeyPatch.context() as patch, pytest.raises(embank.Unavailable):
                patch.setattr(run.sparse._pusher, "before_push", fail)
                run.step()
        elif run.is_converted:
            run.model.items.weight.grad.mul_(1e30 if run.rank else 1)
            with pytest.raises(ValueError, match="finite"):
                run.step()
    run.train()


@pytest.mark.several_ranks
def test_another_ranks_rate_is_not_taken_for_a_nan(run):
    run.start(wrap=nn.parallel.DistributedDataParallel).train()
    run.dense.zero_grad()
    run.loss().backward()
    if run.rank == 0:
        run.step()
    dist.barrier()
    if run.rank and run.is_converted and run.place.shares_cache:
        run.sparse.param_groups[-1]["lr"] = LR / 2
        with pytest.raises(embank.torch.WeightError, match="same rate"), suppress(ValueError):
            run.step()
        run.sparse.param_groups[-1]["lr"] = LR
    if run.rank:
        run.step()


@each_of("rule", ["sgd", "adagrad"], {"sgd": refused})
def test_momentum_is_refused_where_pytorchs_rule_would_use_it(run, rule):
    for group in run.start(rule=rule).optimizers[0].param_groups:
        group["momentum"] = 0.9
    run.train()


@refused
def test_so_is_a_cycle_of_it(run):
    torch.optim.lr_scheduler.OneCycleLR(run.start().optimizers[0], 0.3, total_steps=9)
    run.train()


@refused
def test_an_orthogonal_init_sets_no_row(run):
    nn.init.orthogonal_(run.start().model.items.weight)


def test_a_frozen_tables_momentum_does_not_matter(run):
    run.start().model.items.requires_grad_(False)
    if run.is_converted:
        run.sparse.param_groups[-1]["momentum"] = 0.9
    run.train()


@each_of("why", ["overflow", "dense overflow", "warm-up", "by hand"])
def test_the_rows_own_step_needs_no_dense_step_before_it(run, why):
    model = run.start(order=None).model
    tables = [model.users.weight, model.items.weight]
    rows = embank.torch.Optimizer(model) if run.is_converted else torch.optim.SGD(tables, LR)
    dense = torch.optim.SGD(model.top.parameters(), LR)
    scaler = torch.amp.GradScaler("cpu", enabled="overflow" in why)
    for is_usual in False, True, False, True:
        scaler.scale(run.loss() * (1e38 if why == "overflow" and not is_usual else 1)).backward()
        if why == "dense overflow" and not is_usual:
            model.top.bias.grad.fill_(torch.inf)
        if is_usual or "overflow" in why:
            scaler.step(dense)
        elif why == "by hand":
            model.top.bias.data -= LR * model.top.bias.grad
        dense.zero_grad()
        scaler.step(rows)
        scaler.update()
        rows.zero_grad()
