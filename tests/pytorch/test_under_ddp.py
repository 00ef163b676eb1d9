"""Scripts for several ranks, each run on a plain model and on a converted one.

They share one launch, because starting the ranks takes far longer than the scripts do.
"""

import copy
import inspect
import itertools
import traceback
import warnings
from contextlib import nullcontext
from functools import partial
from importlib.util import find_spec
from unittest.mock import patch

import pytest
import torch
import torch.distributed as dist
from ranks import on_ranks
from torch import nn
from torch.distributed.algorithms.ddp_comm_hooks.default_hooks import fp16_compress_hook
from torch.distributed.algorithms.join import Join
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import FSDPModule, MixedPrecisionPolicy, fully_shard
from torch.distributed.optim import ZeroRedundancyOptimizer
from torch.nn.parallel import DistributedDataParallel

import embank
import embank.torch

RANKS, ROWS, LR = 3, 6, 0.1
PREFIXES = itertools.count()


class Model(nn.Module):
    """The ranks all use the same few rows. Two tables have one width, and the third another."""

    def __init__(self, **options):
        super().__init__()
        torch.manual_seed(0)
        self.users, self.items = nn.Embedding(ROWS, 4, **options), nn.Embedding(ROWS, 4, **options)
        self.biases, self.top = nn.EmbeddingBag(2, 1, **options), nn.Linear(4, 1)

    def forward(self, ids, has_items=True):
        hidden = self.users(ids[:, 0]) * (self.items(ids[:, 1]) if has_items else 1)
        return (self.top(hidden.tanh()) + self.biases(ids % 2)).squeeze(1)


class Job:
    """Without a client it is plain PyTorch."""

    def __init__(self, client, wrap=DistributedDataParallel, sparse=False, wraps_last=False, **options):
        self.client, self.model, self.rank = client, Model(sparse=sparse), dist.get_rank()
        if client:
            settings = {"optimizer": embank.Sgd(LR), "staleness": embank.Staleness(slack=0)}
            embank.torch.convert(self.model, client, prefix=f"{next(PREFIXES)}.", **settings)
        self.parallel = None if wraps_last else wrap(self.model)
        self.optimizer = torch.optim.SGD(self.model.parameters(), LR)
        if client:
            self.optimizer = embank.torch.Optimizer(self.model, dense=self.optimizer, **options)
        self.parallel = self.parallel or wrap(self.model)
        self.data = torch.Generator().manual_seed(self.rank)

    def loss(self, **options):
        return (
            (self.parallel(torch.randint(ROWS, (16, 2), generator=self.data), **options) - 2).square().mean()
        )

    def train(self, steps=2, passes=1, max_norm=None):
        """Returns the norms."""
        norms = []
        for _ in range(steps):
            self.optimizer.zero_grad()
            for passes_left in reversed(range(passes)):
                with self.parallel.no_sync() if passes_left else nullcontext():
                    self.loss().backward()
            if max_norm and self.client:
                norms.append(embank.torch.clip_grad_norm_(self.parallel, self.optimizer, max_norm))
            elif max_norm:
                norms.append(whole(nn.utils.clip_grad_norm_(self.model.parameters(), max_norm)))
            self.optimizer.step()
        return norms

    def join(self, **options):
        return Join([self.parallel, self.optimizer] if self.client else [self.parallel], **options)

    def weights(self):
        if self.client:
            self.optimizer.drain()
        return {key: whole(it).clone() for key, it in self.model.state_dict().items()}


def whole(tensor):
    return tensor.full_tensor() if hasattr(tensor, "full_tensor") else tensor


def sharded(model, **options):
    return fully_shard(model, mesh=init_device_mesh("cpu", (RANKS,)), **options)


def clip(client, wrap=DistributedDataParallel):
    job = Job(client, wrap)
    return job.train(max_norm=0.1), job.weights()


def clip_under_fsdp(client):
    return clip(client, sharded)


def look_a_table_up_outside_the_loss_of_a_static_graph(client):
    job = Job(client, partial(DistributedDataParallel, static_graph=True))
    job.model.items.register_forward_hook(lambda _module, _args, output: output.detach())
    return job.train(steps=4), job.weights()


def replicate_by_fsdp_with_the_tables_ignored(client):
    if not find_spec("torch.distributed._composable.replicate_with_fsdp"):  # An older PyTorch.
        return None
    from torch.distributed._composable.replicate_with_fsdp import replicate

    mesh = init_device_mesh("cpu", (RANKS,), mesh_dim_names=("replicate",))
    if client:
        with pytest.raises(embank.torch.WeightError, match="Give replicate ignored_params"):
            Job(client, partial(replicate, mesh=mesh)).train()
        with pytest.raises(embank.torch.WeightError, match="Give replicate ignored_params"):
            replicate(torch.nn.Sequential(embank.torch.EmbeddingBag(client.table("by-name", 4))), mesh=mesh)

    def wrap(model):
        tables = set(model.parameters()) - set(embank.torch.dense_parameters(model)) if client else None
        return replicate(model, mesh=mesh, ignored_params=tables)

    job = Job(client, wrap)
    return job.train(steps=3), job.weights()


def clip_with_uneven_data_and_afterwards(client):
    job, norms = Job(client), []
    for epoch in range(2):
        with job.join():
            norms += job.train(steps=2 * ((job.rank + epoch) % RANKS), passes=2, max_norm=0.1)
    return norms + job.train(max_norm=0.1), job.weights()


def clip_ranks_that_never_meet(client):
    """The rate is zero, so each has the norms that it would have alone."""
    job = Job(client, lambda it: it, synchronous=False)
    for group in job.optimizer.param_groups:
        group["lr"] = 0.0
    return job.train(steps=1 + job.rank, max_norm=0.1)


def clip_in_a_join_of_the_optimizer_alone(client):
    """Only the last rank has data, so the joint gradient is a share of its own."""
    job = Job(client, lambda it: it)
    job.model.top.requires_grad_(False)
    with Join([job.optimizer]) if client else nullcontext():
        norms = job.train(steps=int(job.rank == RANKS - 1), max_norm=100)
    return [it if client else it / RANKS for it in norms]


def sparse_gradients(client):
    job = Job(client, sparse=True)
    job.train()
    weights = job.weights()
    return weights, (embank.torch.revert(job.model) if client else job.model).users.sparse


def skip_a_step_that_one_rank_has_a_nan_in(client, bad=torch.nan, **options):
    job = Job(client, **options)
    job.train()
    job.optimizer.zero_grad()
    (job.loss() * (bad if job.rank == 0 else 1)).backward()
    if client:
        with pytest.raises(ValueError, match="finite"):
            job.optimizer.step()
        job.optimizer.zero_grad()
        job.optimizer.step()
    job.train()
    return job.weights()


def skip_a_nan_under_fsdp(client):
    return skip_a_step_that_one_rank_has_a_nan_in(client, wrap=sharded)


def skip_a_nan_after_pushes_in_the_backward_pass(client):
    skip = partial(skip_a_step_that_one_rank_has_a_nan_in, client, in_backward=True)
    return skip(wraps_last=True), skip(), skip(wrap=sharded), skip(bad=1e15, wraps_last=True)


def skip_a_nan_in_backward_beside_a_rank_that_uses_no_table(client):
    """That rank pushes only in `step()`. It has the NaN, and then another has, and a barrier comes first."""
    job = Job(client, partial(DistributedDataParallel, find_unused_parameters=True), in_backward=True)
    if job.rank == 0:
        job.model.forward = lambda ids: job.model.top(torch.ones(len(ids), 4)).squeeze(1)
    for culprit in range(2):
        job.optimizer.zero_grad()
        (job.loss() * (torch.nan if job.rank == culprit else 1)).backward()
        if culprit:
            dist.barrier()
        if client:
            with pytest.raises(ValueError, match="finite"):
                job.optimizer.step()
            job.optimizer.zero_grad()
            job.optimizer.step()
    job.train()
    return job.weights()


def name_a_rank_that_has_not_voted(client):
    job, store = Job(client, sharded), dist.distributed_c10d._get_default_store()
    job.train()  # The first vote also makes the process group for them.
    job.optimizer.zero_grad()
    if client and job.rank == 1:
        store.wait([f"named by {rank}" for rank in (0, 2)])
    elif client:
        with (
            patch.dict(client._options, timeout=0.1),
            pytest.raises(embank.Unavailable, match=r"ranks \[.*1"),
        ):
            job.optimizer.step()
        store.set(f"named by {job.rank}", "")
    job.optimizer.step()
    return job.weights()


def name_a_rank_that_could_still_object(client):
    """The step that is repeated after the timeout counts once."""
    store = dist.distributed_c10d._get_default_store()
    with embank.connect(client.address, timeout=5) if client else nullcontext() as impatient:
        job = Job(impatient, in_backward=True, wraps_last=True)
        job.train(steps=1)  # The first push waits for step().
        job.optimizer.zero_grad()
        if client and job.rank == 1:
            with patch("embank._packed.push", side_effect=embank.Unavailable("not yet")):
                job.loss().backward()
                with pytest.raises(embank.Unavailable):
                    job.optimizer.step()
            store.wait([f"waited for by {rank}" for rank in (0, 2)])
        else:
            job.loss().backward()
            if client:
                with pytest.raises(embank.Unavailable, match=r"trainers? \W?1"):
                    job.optimizer.step()
                store.set(f"waited for by {job.rank}", "")
        job.optimizer.step()
        job.train()
        return job.weights()


def skip_a_gradient_that_is_too_large_for_a_table(client):
    skip = partial(skip_a_step_that_one_rank_has_a_nan_in, client, bad=1e15)
    return skip(), skip(wrap=sharded), skip(wrap=compiled)


def compiled(model):
    return DistributedDataParallel(torch.compile(model, backend="aot_eager"))


def bring_a_large_gradient_down(client):
    """By clipping, by hand and by a scaler, which each make it one that a table accepts."""
    results = []
    for wrap in DistributedDataParallel, sharded:
        job = Job(client, wrap)
        (job.loss() * 1e15).backward()
        for parameter in job.model.parameters():
            parameter.grad.div_(1e15)
        job.optimizer.step()
        loss, job.loss = job.loss, lambda: loss() * 1e15  # noqa: B023
        job.train(max_norm=0.1)
        results.append(job.weights())
    for is_apart in False, True:
        job, scaler = Job(client), torch.amp.GradScaler("cpu", init_scale=2.0**60)
        optimizers = [job.optimizer]
        if client and is_apart:
            dense = torch.optim.SGD(job.model.parameters(), LR, fused=True)
            job.optimizer = embank.torch.Optimizer(job.model)
            optimizers = [dense, job.optimizer]
        scaler.scale(job.loss()).backward()
        for optimizer in optimizers:
            scaler.step(optimizer)
        results.append(job.weights())
    return results


def keep_the_dense_weights_alike_if_only_one_ranks_rows_have_a_nan(client):
    """DDP tells the others nothing of it."""
    for wraps_last in (True, False) if client else ():
        job = Job(client, in_backward=True, wraps_last=wraps_last)
        job.optimizer.param_groups[0]["momentum"] = 0.9
        if job.rank == 0:
            job.model.users.register_forward_hook(lambda _, __, rows: rows + (rows * 0).sqrt())
        job.loss().backward()
        with pytest.raises(ValueError, match="finite"):
            job.optimizer.step()
        job.optimizer.zero_grad(set_to_none=False)
        job.optimizer.step()
        job.optimizer.drain()
        assert client.table_stats(job.model.users.table.name)[1] == 0
        mean = job.model.top.weight.detach() / RANKS
        dist.all_reduce(mean)
        torch.testing.assert_close(job.model.top.weight, mean)


def accumulate_a_table_that_the_last_pass_leaves_out_in_half_precision(client):
    job = Job(client, partial(DistributedDataParallel, find_unused_parameters=True))
    job.parallel.register_comm_hook(None, fp16_compress_hook)
    first = job.weights()["items.weight"].clone()
    with job.parallel.no_sync():
        job.loss(has_items=job.rank == 0).backward()
    job.loss(has_items=False).backward()
    job.optimizer.step()
    return job.weights()["items.weight"] - first


def divide_by_fsdps_own_factor(client, wrap=sharded):
    job = Job(client, wrap)
    if hasattr(job.model, "set_gradient_divide_factor"):
        job.model.set_gradient_divide_factor(8.0)
        job.model.set_force_sum_reduction_for_comms(True)
    else:
        job.model.set_reduce_scatter_divide_factor(8.0)
    return job.train(max_norm=100), job.weights()


def divide_by_that_factor_among_replicas(client):
    """Only the older call averages over them too. And with a single shard, 2.11 itself divides twice."""
    if hasattr(FSDPModule, "set_gradient_divide_factor"):
        return None
    mesh = init_device_mesh("cpu", (RANKS, 1), mesh_dim_names=("copy", "shard"))
    return divide_by_fsdps_own_factor(client, partial(fully_shard, mesh=mesh))


def divide_by_that_factor_in_another_dtype(client):
    policy = MixedPrecisionPolicy(reduce_dtype=torch.float64)
    return divide_by_fsdps_own_factor(client, partial(sharded, mp_policy=policy))


def step_while_fsdp_has_the_weights_gathered(client):
    job = Job(client, sharded)
    for stays_gathered in True, False, True, False:
        job.model.set_reshard_after_backward(not stays_gathered)
        job.optimizer.zero_grad()
        job.loss().backward()
        with torch.no_grad():
            job.loss()
        job.optimizer.step()
        job.model.reshard()
    return job.weights()


def divide_by_the_ranks_that_are_left(client):
    with pytest.raises(ValueError, match="divide_by_initial") if client else nullcontext():
        Job(client).join(divide_by_initial_world_size=False)


def copy_earlier_parameters_back(client):
    weights = []
    for wrap in DistributedDataParallel, sharded:
        job = Job(client, wrap)
        best = [it.detach().clone() for it in job.model.parameters()]
        job.train()
        with torch.no_grad():
            for parameter, saved in zip(job.model.parameters(), best, strict=True):
                parameter.copy_(saved)
        job.train()
        weights.append(job.weights())
    return weights


def wrap_a_trained_model_again(client):
    job = Job(client)
    with job.join():
        job.train(steps=job.rank)
    job.parallel = None
    job.parallel = DistributedDataParallel(job.model)
    job.train()
    return job.weights()


def load_on_one_rank_and_broadcast(client):
    results = []
    for by_hand in False, True:
        model = Model()
        if client:
            embank.torch.convert(model, client, prefix=f"{next(PREFIXES)}.")
        dist.barrier()
        if dist.get_rank() == 0:
            model.load_state_dict({key: it + 1 for key, it in model.state_dict().items()})
        for parameter in model.parameters() if by_hand else ():
            dist.broadcast(parameter.data, 0)
        results.append((model if by_hand else DistributedDataParallel(model))(torch.arange(6).view(3, 2)))
    return results


def load_on_one_rank_and_never_broadcast_the_tables(client):
    results = []
    for loader, is_sharded in itertools.product((0, 1), (True, False)):
        if not is_sharded and "init_sync" not in inspect.signature(DistributedDataParallel).parameters:
            continue  # PyTorch 2.6 always broadcasts.
        model, rank = Model(), dist.get_rank()
        loaded = {key: it + 0.1 for key, it in model.state_dict().items()}
        if client:
            settings = {"optimizer": embank.Sgd(LR), "staleness": embank.Staleness(slack=0)}
            embank.torch.convert(model, client, prefix=f"{next(PREFIXES)}.", **settings)
        dist.barrier()
        if rank == loader or not client:
            model.load_state_dict(loaded)
        for parameter in model.top.parameters():
            dist.broadcast(parameter.data, loader)
        dist.barrier()
        parallel = sharded(model) if is_sharded else DistributedDataParallel(model, init_sync=False)
        ids = torch.arange(6).view(3, 2).roll(rank)
        if is_sharded:  # A pass before there is an optimizer.
            parallel(ids).sum().backward()
        optimizer = torch.optim.SGD(model.parameters(), LR)
        if client:
            optimizer = embank.torch.Optimizer(model, dense=optimizer)
        for _ in range(2):
            optimizer.zero_grad()
            parallel(ids).square().mean().backward()
            optimizer.step()
            for parameter in () if is_sharded else model.top.parameters():  # As local SGD does.
                dist.all_reduce(parameter.data)
                parameter.data /= RANKS
        if client:
            optimizer.drain()
        results.append(parallel(ids).detach())
    return results


def replace_a_table_that_one_rank_has_converted_alone(client):
    prefix, alone, model = f"{next(PREFIXES)}.", dist.new_group([0]), Model()
    if client:
        if dist.get_rank() == 0:
            embank.torch.convert(Model(), client, prefix=prefix, group=alone)
        embank.torch.convert(model, client, prefix=prefix, if_exists="replace")
    for parameter in model.parameters():
        dist.broadcast(parameter.data, 0)
    return model(torch.arange(6).view(3, 2))


def wrap_ranks_that_have_tables_of_their_own(client):
    results = []
    for wrap in DistributedDataParallel, sharded:
        model = Model()
        if client:
            embank.torch.convert(model, client, prefix=f"{next(PREFIXES)}.{dist.get_rank()}.")
        results.append(wrap(model)(torch.arange(6).view(3, 2)))
    return results


def zero_a_bucket_view_that_ddp_replaces(client):
    """It does so in its second forward pass. The first batch takes no step."""
    results = []
    for zeroes_first in True, False:
        job = Job(client, partial(DistributedDataParallel, gradient_as_bucket_view=True))
        job.loss().backward()
        loss = None if zeroes_first else job.loss()
        job.model.zero_grad(set_to_none=False)
        (job.loss() if loss is None else loss).backward()
        job.optimizer.step()
        job.train()
        results.append(job.weights())
    return results


class ByHand(torch.optim.Optimizer):
    """Is not one of PyTorch's."""

    def step(self):
        for parameter in self.param_groups[0]["params"]:
            parameter.data.sub_(parameter.grad.mul_(LR))


def step_an_optimizer_of_ones_own(client):
    results = []
    for wrap in DistributedDataParallel, sharded:
        job = Job(client, wrap)
        job.optimizer = ByHand(embank.torch.dense_parameters(job.model), {"lr": LR})
        if client:
            job.optimizer = embank.torch.Optimizer(job.model, dense=job.optimizer)
        results.append((job.train(steps=3, max_norm=0.1), job.weights()))
    return results


def scale_clip_and_log_in_a_hook(client):
    """Without a wrapper the hook averages the gradients, which embank has done for the rows."""

    def hook(*_):
        gradients = [it.grad for it in job.model.parameters()]
        [(it.grad.norm(), it.grad.abs().sum()) for it in job.model.top.parameters()]
        for gradient in gradients:
            if job.parallel is job.model and wrap is not sharded:
                dist.all_reduce(gradient)
            gradient.div_(RANKS)
        if client:
            embank.torch.clip_grad_norm_(job.model, job.optimizer, 0.1)
        else:
            nn.utils.clip_grad_norm_(job.model.parameters(), 0.1)

    results = []
    for wrap in DistributedDataParallel, sharded, lambda it: it:
        job = Job(client, wrap)
        (job.optimizer.dense if client else job.optimizer).register_step_pre_hook(hook)
        job.train()
        results.append(job.weights())
    return results


def clip_by_each_ranks_own_norm_in_a_hook(client):
    for wrap in (sharded, lambda it: it) if client else ():
        job = Job(client, wrap)
        job.optimizer.dense.register_step_pre_hook(
            lambda it, *_: nn.utils.clip_grad_norm_(it.param_groups[0]["params"], 0.1)
        )
        with pytest.raises(embank.torch.WeightError, match="other ranks"):
            job.train()
        job.optimizer.drain()
        assert client.table_stats(job.model.users.table.name)[1] == 0


def scale_in_a_callback(client):
    """Ranks that average by hand there may. It runs after the callbacks of DDP and FSDP."""
    queue = torch.autograd.Variable._execution_engine.queue_callback

    def backward(job, averages):
        def callback():
            for parameter in job.model.parameters():
                if averages:
                    dist.all_reduce(parameter.grad)
                parameter.grad.div_(RANKS)

        loss = job.loss()
        loss.register_hook(lambda _: queue(lambda: queue(callback)))
        loss.backward()

    weights = []
    for wrap, averages in (DistributedDataParallel, False), (sharded, False), (lambda it: it, True):
        job = Job(client, wrap)
        for _ in range(2):
            job.optimizer.zero_grad(set_to_none=False)
            backward(job, averages)
            job.optimizer.step()
        weights.append(job.weights())
    return weights


def backward_with(job, action):
    """The ``action`` gets the job, after the callbacks of DDP and FSDP."""
    queue = torch.autograd.Variable._execution_engine.queue_callback
    loss = job.loss()
    loss.register_hook(lambda _: queue(lambda: queue(lambda: action(job))))
    loss.backward()


def clip_in_a_callback(client):
    for wrap in (DistributedDataParallel, sharded) if client else ():
        with pytest.raises(embank.torch.WeightError, match="after backward"):
            backward_with(
                Job(client, wrap), lambda job: embank.torch.clip_grad_norm_(job.model, job.optimizer, 0.1)
            )
    return []


def on_each_gradient(action):
    return lambda job: [action(it.grad) for it in job.model.parameters()]


def scale_an_alias_in_a_callback(client):
    ways = (
        lambda it: it.data.div_(2),
        lambda it: it.detach().mul_(0.5),
        lambda it: torch.mul(it, 0.5, out=it),
    )
    cases = [*itertools.product((DistributedDataParallel, sharded), ways)]
    cases.append((DistributedDataParallel, lambda it: it.view(-1).mul_(0.5)))
    weights = []
    for wrap, way in cases:
        backward_with(job := Job(client, wrap), on_each_gradient(way))
        job.optimizer.step()
        weights.append(job.weights())
    return weights


def zero_grad_in_a_callback(client):
    weights = []
    for wrap, set_to_none in itertools.product((DistributedDataParallel, sharded), (True, False)):
        job = Job(client, wrap)
        backward_with(job, lambda job, set_to_none=set_to_none: job.model.zero_grad(set_to_none))
        job.optimizer.step()
        job.train(steps=1)
        weights.append(job.weights())
    return weights


def set_gradients_aside_in_a_callback(client):
    def take(job):
        kept.update({it: it.grad for it in job.model.parameters()})
        job.model.zero_grad()

    weights = []
    for has_views in False, True:
        job, kept = Job(client, partial(DistributedDataParallel, gradient_as_bucket_view=has_views)), {}
        for _ in range(3):
            job.optimizer.zero_grad()
            backward_with(job, take)
            for parameter, gradient in kept.items():
                parameter.grad = gradient
            job.optimizer.step()
        weights.append(job.weights())
    return weights


def keep_gradients_in_a_callback(client):
    def keep(gradient):
        kept.append(gradient.detach())
        copy.deepcopy([gradient.data, gradient.detach()])

    weights = []
    for wrap in DistributedDataParallel, sharded:
        job, kept = Job(client, wrap), []
        for _ in range(2):
            job.optimizer.zero_grad()
            backward_with(job, on_each_gradient(keep))
            job.optimizer.step()
        [it * 2 for it in kept]
        weights.append(job.weights())
    return weights


def scale_a_view_in_a_hook(client):
    job = Job(client)
    dense, halve = job.optimizer.dense if client else job.optimizer, lambda it: it.view(-1).mul_(0.5)
    dense.register_step_pre_hook(lambda *_: (on_each_gradient(halve)(job), None)[1])
    job.train()
    return job.weights()


def clip_with_pytorch_and_uneven_data(client):
    job, norms = Job(client), []
    with job.join():
        for _ in range(job.rank + 1):
            job.optimizer.zero_grad()
            job.loss().backward()
            norms.append(nn.utils.clip_grad_norm_(job.model.parameters(), 0.1, norm_type=1))
            job.optimizer.step()
    return norms, job.weights()


def step_zero_and_then_the_rows(client):
    """Each rank's own rule has only some of the tables."""
    job = Job(client)
    optimizers = [ZeroRedundancyOptimizer(job.model.parameters(), torch.optim.SGD, lr=LR)]
    if client:
        job.optimizer = embank.torch.Optimizer(job.model)
        optimizers.append(job.optimizer)
    for _ in range(3):
        job.loss().backward()
        for optimizer in optimizers:
            optimizer.step()
            optimizer.zero_grad()
    return job.weights()


def count_the_collectives_of_a_push_in_the_backward_pass(client):
    return count_the_collectives_of_a_plain_step(client, in_backward=True, wraps_last=True)


def count_the_collectives_of_a_plain_step(client, **options):
    job = Job(client, **options)
    job.train()  # DDP agrees on its buckets in the second pass.
    with torch.profiler.profile(activities=[torch.profiler.ProfilerActivity.CPU]) as profile:
        job.train(steps=1)
    names = [it.name for it in profile.events()]
    assert names.count("c10d::allreduce_") == 1
    # Gloo's thread may record DDP's all-reduce only after the profile has ended.
    assert sum(it.startswith("gloo:") for it in names) <= 1
    return names.count("aten::_local_scalar_dense")


SCRIPTS = [
    clip_with_pytorch_and_uneven_data,
    step_zero_and_then_the_rows,
    count_the_collectives_of_a_plain_step,
    scale_an_alias_in_a_callback,
    zero_grad_in_a_callback,
    set_gradients_aside_in_a_callback,
    keep_gradients_in_a_callback,
    scale_a_view_in_a_hook,
    clip_in_a_callback,
    clip,
    clip_under_fsdp,
    sparse_gradients,
    skip_a_step_that_one_rank_has_a_nan_in,
    skip_a_nan_under_fsdp,
    skip_a_nan_after_pushes_in_the_backward_pass,
    skip_a_nan_in_backward_beside_a_rank_that_uses_no_table,
    name_a_rank_that_has_not_voted,
    name_a_rank_that_could_still_object,
    count_the_collectives_of_a_push_in_the_backward_pass,
    skip_a_gradient_that_is_too_large_for_a_table,
    bring_a_large_gradient_down,
    keep_the_dense_weights_alike_if_only_one_ranks_rows_have_a_nan,
    accumulate_a_table_that_the_last_pass_leaves_out_in_half_precision,
    divide_by_fsdps_own_factor,
    divide_by_that_factor_among_replicas,
    divide_by_that_factor_in_another_dtype,
    step_while_fsdp_has_the_weights_gathered,
    divide_by_the_ranks_that_are_left,
    copy_earlier_parameters_back,
    load_on_one_rank_and_broadcast,
    load_on_one_rank_and_never_broadcast_the_tables,
    replace_a_table_that_one_rank_has_converted_alone,
    wrap_ranks_that_have_tables_of_their_own,
    zero_a_bucket_view_that_ddp_replaces,
    step_an_optimizer_of_ones_own,
    scale_clip_and_log_in_a_hook,
    clip_by_each_ranks_own_norm_in_a_hook,
    scale_in_a_callback,
    wrap_a_trained_model_again,
    look_a_table_up_outside_the_loss_of_a_static_graph,
    replicate_by_fsdp_with_the_tables_ignored,
    clip_with_uneven_data_and_afterwards,
    clip_in_a_join_of_the_optimizer_alone,
    clip_ranks_that_never_meet,
]


def run_scripts(table, _rank):
    """A difference is returned, so that the other scripts run too. An error may leave ranks waiting."""
    warnings.simplefilter("error", RuntimeWarning)
    warnings.filterwarnings("ignore", "staleness may have hurt")
    differences = {}
    for script in SCRIPTS:
        print(script.__name__, flush=True)
        with embank.connect(table.client.address, timeout=60) as client:
            expected, found = script(None), script(client)
            dist.barrier()
        try:
            torch.testing.assert_close(found, expected, rtol=1e-4, atol=1e-4)
        except AssertionError:
            differences[script.__name__] = traceback.format_exc(limit=0)
    return differences


def test_ranks_compute_what_they_do_with_a_plain_model(client, tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONHASHSEED", "random")  # Real ranks each have their own order of sets.
    assert on_ranks(RANKS, run_scripts, client.table("unused", 1), tmp_path) == [{}] * RANKS
