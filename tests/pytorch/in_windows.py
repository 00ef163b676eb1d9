"""A small click model that runs a loop either in windows or in plain PyTorch.

Its Adagrad starts with so large an accumulator that it is linear, and its rows stay so near to zero that
their lag changes no gradient. So both runs must end with the same rows, unless a gradient was lost, counted
twice or scaled wrongly.
"""

import uuid
from contextlib import ExitStack, contextmanager
from unittest import mock

import numpy as np
import torch
import torch.distributed as dist
from ranks import own_device
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard

import embank
import embank.torch

ROWS, STRIDE = 200, 4
WIDTHS = {"users": 4, "items": 2}
LINEAR = embank.Adagrad(0.1, initial_accumulator=2.0**40)
UNDAMPED = embank.Staleness(stride=STRIDE, adaptive=False)
HOST_OF_RANK = "a", "b", "a", "b"


class Clicks(nn.Module):
    def __init__(self, make_rows):
        super().__init__()
        self.users, self.items = (make_rows(*it) for it in WIDTHS.items())
        torch.manual_seed(0)
        self.top = nn.Linear(sum(WIDTHS.values()), 1)

    def forward(self, batch):
        ids, targets = (it.to(self.top.bias.device) for it in batch)
        rows = torch.cat([self.users(ids[:, 0]), self.items(ids[:, 1])], 1)
        return (self.top(rows).squeeze(1) - targets).square().mean()


def batch(rank, step):
    """A few ids are in every batch many times, and so are hot."""
    drawn = torch.rand(128, 3, generator=torch.Generator().manual_seed(1000 * step + rank))
    return (drawn[:, :2] ** 6 * ROWS).long(), drawn[:, 2] + 2


def on_all_ranks(value):
    dist.broadcast_object_list(values := [value])
    return values[0]


@contextmanager
def connect(address, *, as_gpu=False, wire="f32", **options):
    cache = embank.CacheConfig(shared=HOST_OF_RANK[dist.get_rank()], wire=wire)
    with ExitStack() as stack:
        if as_gpu:
            stack.enter_context(mock.patch("embank.torch._device.is_host", lambda _: False))
        yield stack.enter_context(embank.connect(address, cache=cache, **options))
        dist.barrier()


class Run:
    """One rank's. Without a `client` it is plain PyTorch."""

    def __init__(self, client, *, rule=LINEAR, staleness=UNDAMPED, name=None, fsdp=False, **options):
        def make_rows(table, dim):
            if not client:
                return nn.Embedding.from_pretrained(torch.zeros(ROWS, dim), freeze=False)
            init = embank.Zeros() if rule is LINEAR else embank.Normal(0, 0.1, seed=0)
            settings = {"optimizer": rule, "init": init, "staleness": staleness}
            return embank.torch.Embedding(client.table(f"{self.name}-{table}", dim, **settings))

        self.client, self.rank, self.name = client, dist.get_rank(), name or on_all_ranks(uuid.uuid4().hex)
        self.model, self.options = Clicks(make_rows).to(own_device()), {"skip_ramp": True} | options
        if fsdp and client:
            mesh = init_device_mesh(own_device().type, (dist.get_world_size(),))
            self.parallel = fully_shard(self.model, mesh=mesh)
        else:
            self.parallel = nn.parallel.DistributedDataParallel(self.model)
        self.dense = torch.optim.SGD(self.model.top.parameters(), 0.002)
        self.sparse = self.new_optimizer(self.model)
        self.strides = []
        """The job's, after each step."""

    def new_optimizer(self, module):
        if self.client:
            return embank.torch.Optimizer(module, **self.options)
        rows = [it.weight for it in module.modules() if isinstance(it, nn.Embedding)]
        return torch.optim.Adagrad(rows, LINEAR.lr, initial_accumulator_value=LINEAR.initial_accumulator)

    def batches(self, *steps, **options):
        return self.prefetch([batch(self.rank, it) for it in range(*steps)], **options)

    def prefetch(self, loader, **options):
        return embank.torch.prefetch(loader, self.model, **options) if self.client else loader

    def step(self):
        self.sparse.step()
        self.dense.step()
        self.end_step()

    def end_step(self):
        self.model.zero_grad()
        self.strides.append(self.sparse.job.stats().stride if self.client else None)

    def train(self, batches):
        for it in batches:
            self.parallel(it).backward()
            self.step()

    def drain(self):
        if self.client:
            self.sparse.drain()

    def rows(self):
        """Both tables' side by side, after a drain."""
        self.drain()
        dist.barrier()
        ids = torch.arange(ROWS, device=own_device())
        with torch.no_grad():
            return torch.cat([it(ids) for it in (self.model.users, self.model.items)], 1).cpu()

    def spans(self):
        """The strides without repeats, such as `[0, 4, 0]` for a job that has entered and left."""
        return [it for at, it in enumerate(self.strides) if self.strides[at - 1 : at] != [it]]


def assert_same_rows(ours, plain, rtol=1e-4):
    assert plain.abs().max() > 0
    np.testing.assert_allclose(ours, plain, rtol=rtol, atol=0)
