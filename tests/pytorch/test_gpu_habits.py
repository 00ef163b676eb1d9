"""A converted model trains as its original does under the habits of people who use GPUs.

`make test-cuda` runs these on one, with NCCL. Elsewhere they run the same code on the CPU, with Gloo.
"""

import copy
from contextlib import contextmanager, nullcontext
from functools import partial

import pytest
import torch
import torch.distributed as dist
from fsdp_on_cpu import allow_fsdp_on_cpu
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel

import embank
from embank.torch import Optimizer, convert, prefetch

ROWS, DIM, BATCH = 300, 16, 256


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        torch.manual_seed(0)
        self.one, self.other = nn.Embedding(ROWS, DIM), nn.Embedding(ROWS, DIM, padding_idx=1)
        self.bag = nn.EmbeddingBag(ROWS, DIM, mode="mean", padding_idx=2)
        self.top = nn.Sequential(nn.Linear(3 * DIM, 32), nn.Tanh(), nn.Linear(32, 1))

    def forward(self, ids):
        return self.top(torch.cat([self.one(ids[:, 0]), self.other(ids[:, 1]), self.bag(ids[:, 2:])], 1))


def train(client, device, wrap=lambda it: it, ids_on="cpu", cast=None, **options):
    """Returns how far the rows have moved. Some have hundreds of terms. Without a client it is PyTorch."""
    first = Model().to(device)
    model, data = copy.deepcopy(first), torch.Generator().manual_seed(0)
    ids = (ROWS ** torch.rand(6, BATCH, 8, generator=data)).long() - 1
    targets = torch.randn(6, BATCH, 1, generator=data).to(device)
    batches = list(zip(ids.to(ids_on if client else device), targets, strict=True))
    if client:
        convert(model, client, optimizer=embank.Sgd(0.5), if_exists="replace")
    call = wrap(model) if client else model
    optimizer = torch.optim.SGD(model.parameters(), 0.5)
    if client:
        optimizer, batches = Optimizer(model, dense=optimizer, **options), prefetch(batches, model)
    for its_ids, its_targets in batches:
        optimizer.zero_grad()
        with torch.autocast(device.type, cast) if cast else nullcontext():
            scores = call(its_ids)
        (scores.float() - its_targets).square().mean().backward()
        optimizer.step()
    names = "one.weight", "other.weight", "bag.weight"
    return torch.cat([model.get_parameter(it).detach().clone() - first.get_parameter(it) for it in names])


def assert_trains_alike(client, device, error=1e-3, cast=None, **options):
    ours, theirs = train(client, device, cast=cast, **options), train(None, device, cast=cast)
    assert (ours - theirs).norm() < error * theirs.norm()


@contextmanager
def process_group(device, folder):
    if device.type == "cuda":
        torch.cuda.set_device(0)
    backend = "nccl" if device.type == "cuda" else "gloo"
    dist.init_process_group(backend, f"file://{folder}/store", rank=0, world_size=1)
    try:
        yield
    finally:
        dist.destroy_process_group()


def test_two_runs_give_the_same_bits(client, device):
    assert torch.equal(train(client, device), train(client, device))


@pytest.mark.parametrize("in_backward", [False, True])
def test_ids_on_the_device(client, device, in_backward):
    assert_trains_alike(client, device, ids_on=device, in_backward=in_backward)


def test_autocast(client, device):
    assert_trains_alike(client, device, error=0.02, cast=torch.bfloat16)


@pytest.mark.parametrize("wrapper", ["DDP", "DDP with device_ids", "DDP and in_backward", "FSDP2"])
def test_a_process_group(client, device, tmp_path, wrapper):
    has_ids = wrapper == "DDP with device_ids" and device.type == "cuda"
    wrap = partial(DistributedDataParallel, device_ids=[0] if has_ids else None)
    with process_group(device, tmp_path):
        if wrapper == "FSDP2":
            if device.type == "cpu":
                allow_fsdp_on_cpu()
            wrap = partial(fully_shard, mesh=init_device_mesh(device.type, (1,)))
        assert_trains_alike(client, device, wrap=wrap, in_backward="in_backward" in wrapper)


@pytest.mark.filterwarnings("ignore::DeprecationWarning", "ignore::UserWarning")
@pytest.mark.parametrize("mode", ["default", "reduce-overhead"])
def test_compiled(client, device, mode):
    torch.compiler.reset()
    options = {"mode": mode} if device.type == "cuda" else {"backend": "aot_eager"}
    assert_trains_alike(client, device, wrap=partial(torch.compile, fullgraph=True, **options), ids_on=device)


def test_the_dense_layers_in_a_cuda_graph(client, device):
    if device.type != "cuda":
        pytest.skip("only a GPU has graphs")

    def capture(model):
        sample = torch.randn(BATCH, 3 * DIM, device=device, requires_grad=True)
        torch.cuda.make_graphed_callables(model.top, (sample,))
        return model

    assert_trains_alike(client, device, wrap=capture)


def test_the_profiler_shows_lookups_waits_and_pushes(client, device):
    with torch.profiler.profile(activities=[torch.profiler.ProfilerActivity.CPU]) as profile:
        train(client, device)
    names = [it.name for it in profile.events()]
    assert names.count("embank::push") == 6
    for name in "lookup", "lookup_backward", "wait_for_rows":
        assert names.count(f"embank::{name}") == 3 + 5, "the first step shows where the tables' ids are"
