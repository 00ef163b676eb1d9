"""What a training loop relies on also works in windows, and on the way into them and out of them."""

from contextlib import nullcontext
from functools import partial

import pytest
import torch
import torch.distributed as dist
from in_windows import ROWS, STRIDE, Run, assert_same_rows, batch, connect
from ranks import on_ranks, own_device
from torch import nn
from torch.distributed.algorithms.ddp_comm_hooks.default_hooks import allreduce_hook
from torch.distributed.algorithms.join import Join

import embank
import embank.torch

IN, OUT = STRIDE, 0
LOOPS = {}


def loop(*spans, why="", rtol=1e-4, **options):
    """The job must go through these strides, and last have been out for this reason."""
    return lambda function: LOOPS.setdefault(function.__name__, (function, list(spans), why, rtol, options))


def two_epochs(run, step, **options):
    """The second epoch's first batch comes unannounced, so the job leaves windows and enters again."""
    for first in 0, 100:
        for number, it in enumerate(run.batches(first, first + 24, **options)):
            step(number, it)


@loop(OUT, IN, OUT, IN)
def epochs_and_a_break(run):
    for number, it in enumerate(run.batches(100)):
        run.train([it])
        if number == 20:
            break
    run.train(run.batches(100, 120))


def clip(run):
    def step(_, it):
        run.parallel(it).backward()
        if run.client:
            norm = embank.torch.clip_grad_norm_(run.model, run.sparse, 0.5)
        else:
            norm = nn.utils.clip_grad_norm_(run.model.parameters(), 0.5)
        assert norm > 0.5
        run.step()

    two_epochs(run, step)


loop(OUT, IN, OUT, IN)(clip)


@loop(OUT, IN, OUT, IN, fsdp=True)
def clip_under_fsdp(run):
    clip(run)


@loop(OUT, IN, OUT, IN)
def change_the_gradient_after_a_hook(run):
    def step(number, it):
        run.parallel(it).backward()
        run.model.users.weight.grad.mul_(number % 3)
        run.step()

    run.parallel.register_comm_hook(None, allreduce_hook)
    two_epochs(run, step)


def accumulate(run, batches):
    for number, it in enumerate(batches, 1):
        with run.parallel.no_sync() if number % 5 else nullcontext():
            run.parallel(it).backward()
        if number % 5 == 0:
            run.step()


@loop(IN, OUT, IN)
def accumulate_five_batches(run):
    for first in 0, 100:
        accumulate(run, run.batches(first, first + 80, batches_per_step=5))


# Only a job that skips the ramp tries again at once.
@loop(*[IN, OUT] * 5, why="has not announced")
def accumulate_without_saying_so(run):
    accumulate(run, run.batches(50))


@loop(OUT, IN)
def overflow_under_a_scaler(run):
    scaler = torch.amp.GradScaler(own_device().type)
    for number, it in enumerate(run.batches(30)):
        scaler.scale(run.parallel(it) * (torch.inf if (number, run.rank) == (14, 1) else 1)).backward()
        scaler.step(run.sparse)
        scaler.step(run.dense)
        scaler.update()
        run.end_step()
    assert scaler.get_scale() == 2**15


@loop(OUT, IN, OUT, IN, why="has not announced")
def skip_a_batch_without_a_step(run):
    run.train(it for number, it in enumerate(run.batches(40)) if number != 14)


def refuse_a_nan(run):
    def step(number, it):
        run.parallel(it).mul(torch.nan if (number, run.rank) == (14, 1) else 1).backward()
        if number == 14:
            with pytest.raises(ValueError, match="must be finite") if run.client else nullcontext():
                run.client and run.sparse.step()
            run.model.zero_grad()
        run.step()

    two_epochs(run, step)


loop(OUT, IN, OUT, IN)(refuse_a_nan)


# The void step and its repeat are two steps, which shifts the announcements by one.
@loop(*[OUT, IN, OUT, 2] * 2, in_backward=True)
def refuse_a_nan_in_backward(run):
    refuse_a_nan(run)


@loop(OUT, IN, OUT, IN, fsdp=True)
def refuse_a_nan_under_fsdp(run):
    refuse_a_nan(run)


@loop(OUT, IN, OUT, IN)
def evaluate_on_one_rank_while_the_others_wait(run):
    def step(number, it):
        run.train([it])
        if run.rank == number % 3:
            with torch.no_grad():
                assert run.model(batch(0, 999)).isfinite()
        dist.barrier()

    two_epochs(run, step)


@loop(OUT, IN, OUT, IN)
def drain_amid_an_epoch(run):
    for number, it in enumerate(run.batches(40)):
        run.train([it])
        if number == 17:
            run.drain()
            run.end_step()


# A cold row takes its window's mean rate, which is within 3% of each step's.
@loop(OUT, IN, OUT, IN, rtol=0.035)
def follow_a_schedule(run):
    scheduler = torch.optim.lr_scheduler.ExponentialLR(run.sparse, 0.98)
    two_epochs(run, lambda _, it: (run.train([it]), scheduler.step()))


@loop(OUT, IN, OUT, IN)
def use_an_optimizer_for_each_table(run):
    def step(_, it):
        run.parallel(it).backward()
        items.step()
        run.step()
        assert not run.client or items.job.stats().stride == run.strides[-1]

    run.sparse, items = run.new_optimizer(run.model.users), run.new_optimizer(run.model.items)
    two_epochs(run, step)
    run.client and items.drain()


@loop(OUT, 2)
def look_only_four_steps_ahead(run):
    run.train(run.batches(30, depth=4))


@loop(OUT, why="has not announced")
def do_without_prefetch(run):
    run.train(batch(run.rank, it) for it in range(20))


@loop(OUT, why="has not announced")
def hash_in_the_model(run):
    run.model.register_forward_pre_hook(lambda _, args: (((args[0][0] ** 2 + 3) % ROWS, args[0][1]),))
    run.train(run.batches(20))


@loop(OUT, IN, OUT, why="Join")
def run_out_of_data_under_join(run):
    run.train(run.batches(20))
    with Join([run.parallel, *[run.sparse] * bool(run.client)]):
        run.train(run.batches(100, 110 + 6 * (run.rank == 0)))


def check_loop(name, table, _rank):
    (function, spans, why, rtol, options), plain = LOOPS[name], Run(None)
    function(plain)
    for as_gpu in (False, True) if own_device().type == "cpu" else (False,):
        with connect(table.client.address, as_gpu=as_gpu) as client:
            function(run := Run(client, **options))
            stats = run.sparse.job.stats()
            assert run.spans() == spans and why in stats.why_out, (run.strides, stats)
            assert (stats.hot_rows > 0) == (spans[-1] != OUT)
            assert_same_rows(run.rows(), plain.rows(), rtol)


@pytest.mark.on_nccl
@pytest.mark.parametrize("name", LOOPS)
def test_a_loop_gives_the_rows_the_gradients_that_pytorch_does(shared_client, tmp_path, name):
    on_ranks(3, partial(check_loop, name), shared_client.table("unused", 1), tmp_path, may_use_nccl=True)
