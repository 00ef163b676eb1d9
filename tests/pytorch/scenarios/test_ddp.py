"""Several ranks, under DDP or with collectives of their own. `test_wrappers.py` has what FSDP2 shares."""

import copy
from contextlib import nullcontext
from functools import partial

import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed._composable import replicate
from torch.distributed.algorithms.ddp_comm_hooks.default_hooks import allreduce_hook, fp16_compress_wrapper
from torch.distributed.algorithms.ddp_comm_hooks.powerSGD_hook import PowerSGDState, powerSGD_hook
from torch.distributed.algorithms.join import Join
from torch.distributed.optim import ZeroRedundancyOptimizer
from torch.distributed.utils import _sync_module_states
from torch.nn.parallel import DistributedDataParallel as DDP

from embank.torch import WeightError
from scenarios.actions import (
    ACTIONS,
    READS,
    READS_OF_ALL_ROWS,
    clip,
    each_gradient,
    embanks_clip,
    halve,
    multiplying_the_gradient,
    save_train_and_roll_back,
    train_with,
    train_with_an_overflow,
)
from scenarios.outcomes import each_of, needs_rows_in_the_state_dict, needs_small_tables, refused
from scenarios.run import LR, Model, only_tables

pytestmark = pytest.mark.several_ranks


def test_a_model_of_only_tables(run):
    run.start(wrap=DDP, model=only_tables()).train()


def test_in_backward(run):
    run.start(order="dense first", wrap=DDP, in_backward=True).train()


def test_compiled(run):
    run.start(wrap=lambda model: torch.compile(DDP(model), backend="aot_eager")).train(embanks_clip)


def test_a_static_graph(run):
    return run.start(wrap=partial(DDP, static_graph=True)).train(clip)


@pytest.mark.parametrize("has_views", [False, True])
def test_composable_replicate(run, has_views):
    run.start(wrap=partial(replicate, gradient_as_bucket_view=has_views))
    return run.train(embanks_clip), run.train(clip)


def test_broadcast_a_model_as_lightning_does_before_an_evaluation(run):
    run.start().model.top.bias.data += run.rank
    _sync_module_states(run.model, dist.group.WORLD, 1 << 20, 0, set())


def test_unfreeze_a_table_after_wrapping(run):
    model = Model()
    model.users.requires_grad_(False)
    run.data.manual_seed(0)  # DDP does not average such a weight's gradient, so the ranks get equal data.
    run.start(wrap=DDP, model=model).train()
    model.users.requires_grad_(True)
    return run.train(embanks_clip)


def test_accumulate_under_no_sync(run):
    run.start(rule="adagrad", wrap=DDP)
    for _ in range(2):
        run.dense.zero_grad()
        with run.call.no_sync():
            run.loss().backward()
        run.loss().backward()
        embanks_clip(run)
        run.step()


@needs_rows_in_the_state_dict
def test_save_roll_back_and_load(run):
    run.start(rule="adagrad", wrap=DDP).train()
    save_train_and_roll_back(run)
    best = copy.deepcopy(run.model.state_dict())
    run.train()
    run.all_is_well()
    run.model.load_state_dict(best)
    run.train()


def test_a_new_optimizer(run):
    run.start(rule="adagrad", wrap=DDP).train()
    run.optimize(rows_state="reset")
    run.train()


@each_of("parameters", ["all", "dense"])
def test_zero_redundancy_optimizer(run, parameters):
    def make(all):
        chosen = all if parameters == "all" else run.without_tables(all)
        return ZeroRedundancyOptimizer(chosen, torch.optim.SGD, lr=LR)

    run.start(make, wrap=DDP).train()


# Clipping, and other uses of a gradient of which each rank has a part.


def test_clip_in_the_dense_step(run):
    return train_with(run, clip, "step()", wrap=DDP)


@each_of("order", [1, torch.inf])
def test_clip_by_another_norm(run, order):
    return run.start(wrap=DDP).train(partial(clip, order=order))


def test_clip_beside_a_rank_that_uses_no_table(run):
    run.start(wrap=partial(DDP, find_unused_parameters=True)).loss(tables=2 * (run.rank > 0)).backward()
    return clip(run)


def test_clip_while_the_ranks_use_other_tables_in_each_step(run):
    run.start(rule="adagrad", wrap=partial(DDP, find_unused_parameters=True))
    for step in range(6):
        run.dense.zero_grad(set_to_none=step % 2 == 0)
        run.loss(tables=(step + run.rank) % 3).backward()
        clip(run)
        run.step()


@refused
def test_clip_under_no_sync(run):
    with run.start(wrap=DDP).call.no_sync():
        run.loss().backward()
    return clip(run)


def test_one_rank_alone_asks_for_the_total_norm(run):
    """It gets an error at the client's timeout, and does not hang."""
    run.timeout = 5
    run.start(wrap=DDP).loss().backward()
    if run.rank == 0 and run.is_converted:
        with pytest.raises(WeightError):
            nn.utils.get_total_norm(run.gradients())
    dist.barrier()


@refused
@each_of("read", ["isfinite and isnan", "a dot product", "NumPy"])
def test_read_the_gradient(run, read):
    return run.start(wrap=DDP).train(lambda run: [*map((READS | READS_OF_ALL_ROWS)[read], run.gradients())])


def test_halve_bucket_views_in_a_callback(run):
    train_with(run, halve, "a callback", wrap=partial(DDP, gradient_as_bucket_view=True))


@each_of("hook", ["clamps", "scales by rank"], {"clamps": refused})
def test_a_gradient_hook(run, hook):
    for parameter in run.start(wrap=DDP).model.parameters():
        parameter.register_hook(lambda it: it.clamp(-0.01, 0.01) if hook == "clamps" else it * (1 + run.rank))
    run.train()


@refused
def test_a_penalty_over_parameters(run):
    run.start(wrap=DDP)
    (run.loss() + sum(it.square().sum() for it in run.model.parameters())).backward()
    run.step()


def add_up(_state, bucket):
    return dist.all_reduce(bucket.buffer(), async_op=True).get_future().then(lambda it: it.value()[0])


@each_of("average", [False, None], {None: refused})
@each_of("is_wrapped", [False, True])
def test_a_communication_hook_that_sums(run, average, is_wrapped):
    run.tolerance = 5e-3 if is_wrapped else run.tolerance
    run.start(
        lambda all: torch.optim.SGD(run.without_tables(all), LR), "dense first", wrap=DDP, average=average
    )
    run.call.register_comm_hook(None, fp16_compress_wrapper(add_up) if is_wrapped else add_up)
    run.train()


def test_accumulate_under_a_hook_that_sums(run):
    run.start(wrap=DDP, average=False).call.register_comm_hook(None, add_up)
    run.train(lambda run: run.loss().backward(), steps=2)


def test_a_hook_of_ones_own_that_averages(run):
    run.start(wrap=DDP, average=True).call.register_comm_hook(
        None, lambda _, bucket: allreduce_hook(None, bucket)
    )
    run.train()


def test_pytorchs_wrapper_around_its_own_hook(run):
    run.tolerance = 2e-3
    run.start(wrap=DDP).call.register_comm_hook(None, fp16_compress_wrapper(allreduce_hook))
    run.train()


@refused
@each_of("action", ["halve", "assign .grad", "zero_grad"])
@each_of("place", ["a callback", "a later callback", "another parameter's hook"])
def test_change_the_gradients_before_ddp_has_finished(run, action, place):
    def act(*_):
        ACTIONS[action](run)

    def queue(*_):
        torch.autograd.Variable._execution_engine.queue_callback(act)

    model = Model()
    model.first = nn.Parameter(torch.ones(()))  # It is used first, so its gradient comes last.
    model.register_forward_pre_hook(lambda it, _: setattr(it, "zero", it.first * 0))
    model.register_forward_hook(lambda it, _, output: output + it.zero)
    loss = run.start(wrap=DDP, model=model).loss()
    if place == "another parameter's hook":
        model.first.register_post_accumulate_grad_hook(act)
    else:
        (loss if place == "a callback" else model.top.bias).register_hook(queue)
    loss.backward()
    run.step()


def test_change_each_gradient_in_its_own_hook(run):
    for parameter in run.start(wrap=DDP).model.parameters():
        parameter.register_post_accumulate_grad_hook(lambda it: (it.grad.mul_(0.5), None)[1])
    run.train()


@refused
def test_an_optimizer_that_is_fused_into_the_all_reduce(run):
    run.start(wrap=DDP).call._register_fused_optim(torch.optim.SGD, LR)
    run.loss().backward()


def test_power_sgd(run):
    """These gradients are too small for it to compress."""
    state = PowerSGDState(None, matrix_approximation_rank=4, start_powerSGD_iter=2)
    run.start(wrap=DDP).call.register_comm_hook(state, powerSGD_hook)
    run.train(steps=4)


@needs_small_tables
def test_a_deep_copy_of_ddp_averages_its_own_tables(run):
    run.call = copy.deepcopy(run.start(wrap=DDP).call)
    run.loss().backward()
    return [it.grad for it in run.call.parameters()]


@refused
def test_ddp_from_before_revert(run):
    run.start(wrap=partial(DDP, find_unused_parameters=True), order=None).revert()
    run.loss().backward()


def join(run, *more):
    return Join([run.call, *[run.sparse] * run.is_converted, *more])


@each_of("passes", ["no_sync, sync", "sync, sync, sync", "sync, no_sync, sync", "sync, users alone"])
def test_accumulate_under_join(run, passes):
    """DDP averages an earlier pass's gradient again with the zeros of the ranks that have run out."""
    with join(run.start(wrap=partial(DDP, find_unused_parameters="alone" in passes))):
        for _ in range(1 + 2 * (run.rank == 0)):
            run.dense.zero_grad(set_to_none=False)
            for kind in passes.split(", "):
                with run.call.no_sync() if kind == "no_sync" else nullcontext():
                    run.loss(tables=1 if kind == "users alone" else 2).backward()
            run.step()


def test_a_rank_runs_out_between_two_synchronised_passes(run):
    """It takes its part of the rows' gradient with it. The first rank raises, and then leaves the Join."""
    with join(run.start(wrap=DDP)):
        run.loss().backward()
        if run.rank == 0 and run.is_converted:
            loss = run.loss()
            with pytest.raises(WeightError, match="no_sync"):
                loss.backward(retain_graph=True)
            run.model.zero_grad()
            loss.backward()


@each_of("parameters", ["all", "dense"], {"all": refused})
def test_zero_redundancy_optimizer_under_join(run, parameters):
    """In PyTorch the shard of a rank that has run out misses the others' gradients. The rows get them."""
    zero = partial(ZeroRedundancyOptimizer, optimizer_class=torch.optim.SGD, lr=LR)
    run.start(wrap=DDP, order=None).optimize(lambda all: zero(all if parameters == "all" else all[2:]))
    if parameters == "dense" and not run.is_converted:
        run.optimizers.append(torch.optim.SGD(list(run.model.parameters())[:2], LR))
    with join(run, run.dense):
        for _ in range(3 + 2 * (run.rank == 0)):
            run.model.zero_grad()
            run.loss().backward()
            run.step()


# Overflows and NaN.


@each_of("order", ["one optimizer", "dense first"])
def test_an_overflow_in_one_ranks_rows(run, order):
    return train_with_an_overflow(run.start(order=order, wrap=DDP))


def test_a_scaler_beside_a_rank_that_uses_no_table(run):
    run.start(order="dense first", wrap=partial(DDP, find_unused_parameters=True))
    return train_with_an_overflow(run, tables=2 * (run.rank == 0))


@pytest.mark.parametrize(("place", "in_backward"), [("top", False), ("top", True), ("items", False)])
def test_skip_a_step_with_nan_on_one_rank(run, place, in_backward):
    run.start(wrap=DDP, in_backward=in_backward)
    with multiplying_the_gradient(run.model.get_submodule(place), torch.nan if run.rank == 0 else 1):
        run.loss().backward()
    if run.is_converted:
        with pytest.raises(ValueError):
            run.step()
        run.sparse.zero_grad()  # The guide's way to go on.
        run.step()
    run.train()


@pytest.mark.parametrize("set_to_none", [True, False])
def test_drop_an_unsynchronised_pass_that_has_a_nan(run, set_to_none):
    with run.start(wrap=DDP).call.no_sync():
        (run.loss() * torch.nan).backward()
    run.model.zero_grad(set_to_none)
    run.loss().backward()
    run.step()


def test_accumulate_twice_and_then_leave_a_table_out(run):
    run.start(wrap=partial(DDP, find_unused_parameters=True)).train()
    run.dense.zero_grad()
    with run.call.no_sync():
        run.loss().backward()
        run.loss().backward()
    run.loss(tables=1).backward()
    norm = clip(run)
    run.step()
    return norm


def test_ddp_around_one_sparse_embedding(run):
    table = DDP(run.start(model=Model(sparse=True)).model.users)
    table(torch.tensor([1, 2 + run.rank])).sum().backward()
    run.step()


# Ranks without DDP.


@each_of("action", ["halve", "add_", "zero_grad"])
def test_an_action_in_a_callback_without_ddp(run, action):
    run.data.manual_seed(0)
    train_with(run, ACTIONS[action], "a callback")


def test_average_gradients_by_hand(run):
    def average(gradient):
        dist.all_reduce(gradient)
        gradient.div_(dist.get_world_size())

    run.start(rule="adagrad").train(each_gradient(average))


def test_sum_gradients_by_hand(run):
    run.start().train(each_gradient(lambda it: dist.all_reduce(it, async_op=True).wait()))


def average_parameters(run):
    run.all_is_well()
    for parameter in run.model.parameters():
        dist.all_reduce(parameter.data)
        parameter.data /= dist.get_world_size()


@refused
def test_local_sgd(run):
    run.data.manual_seed(0)
    run.start().train()
    average_parameters(run)


@refused
@needs_rows_in_the_state_dict
def test_average_parameters_after_unequal_loads(run):
    run.start(order=None)
    # One after the other, since loads of different rows at the same time raise `Conflict`.
    for seed in range(1, dist.get_world_size() + 1):
        if seed <= run.rank + 1:
            run.model.load_state_dict(Model(seed).state_dict())
        dist.barrier()
    average_parameters(run)
