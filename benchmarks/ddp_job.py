"""The scoreboard's job: a model of `examples/train.py` under DDP, in one loop for every contender.

Contenders differ only in the module that holds the rows. Its `batches` wraps the loader, its `forward` gives
a vector for each sample and field, and its `read` gives the same exactly, once training has ended.
All read the same batches from memory, and start from the same weights.
"""

import os
import sys
import time
import warnings
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

import compat
import numpy as np
import torch
import torch.distributed as dist
from all_reduce import direct_hook
from all_to_all import EPS, AllToAll, expand, unique
from runner import ROOT
from torch import nn
from torch.distributed.algorithms.ddp_comm_hooks.default_hooks import fp16_compress_hook

import embank
import embank.torch
from embank.workloads import Stream

sys.path.append(str(ROOT / "examples"))
from clicks import NUMBERS, WORKLOADS
from models import MODELS, Bags

DENSE_LR = 1e-3


@dataclass(frozen=True)
class Job:
    """What is trained. `prepare` writes its data into `folder`."""

    folder: Path
    workload: str
    model: str
    hosts: int
    ranks: int  # On each host.
    steps: int
    heldout_steps: int
    batch: int
    dim: int
    lr: float
    seed: int
    all_reduce: str  # "direct" or "ring" in 16 bits, or "direct-f32".

    @property
    def all_ranks(self):
        return self.hosts * self.ranks

    def load(self, name):
        return np.load(self.folder / f"{name}.npy", mmap_mode="r")


@dataclass(frozen=True)
class Contender:
    """Where the rows live: `free`, `all-to-all`, `torchrec` or `embank`."""

    kind: str
    wire: str = "f32"
    hops: int | None = None
    slack: float | None = None

    def __str__(self):
        details = f", hops={self.hops}" * bool(self.hops) + f", slack={self.slack}" * (self.slack is not None)
        return self.kind if self.kind == "free" else f"{self.kind}, {self.wire}{details}"


def prepare(job):
    """Writes the batches, by rank and step with the held-out ones last, and the rows' first values.

    `ids` are as the workload has them. `numbers` are the same, renumbered from 0 in a random order, which
    spreads the hot rows over their owners.
    """
    heldout = Stream(job.workload, seed=job.seed, worker=None)
    parts = []
    for rank in range(job.all_ranks):
        parts.append(Stream(job.workload, seed=job.seed, worker=rank).take(job.steps * job.batch))
        parts.append(heldout.take(job.heldout_steps * job.batch))
    ids, labels = map(np.concatenate, zip(*parts, strict=True))
    vocabulary = embank.Batch(ids)
    rows = -(-len(vocabulary.distinct) // job.all_ranks) * job.all_ranks
    numbers = np.random.default_rng(job.seed).permutation(rows).astype(np.int32)[: len(vocabulary.distinct)]
    weights = np.lib.format.open_memmap(job.folder / "weights.npy", "w+", np.float32, (rows, job.dim))
    with embank.local() as client:  # A table that nobody has trained has the first values.
        table = open_table(client, job)
        for first in range(0, len(numbers), chunk := 1 << 20):
            weights[numbers[first:][:chunk]] = table.read(vocabulary.distinct[first:][:chunk])[0]
    shape = job.all_ranks, -1, job.batch
    np.save(job.folder / "labels.npy", labels.reshape(shape))
    for name, values in {"ids": ids.view(np.int64), "numbers": numbers[vocabulary.inverse]}.items():
        np.save(job.folder / f"{name}.npy", values.reshape(*shape, *WORKLOADS[job.workload]))


def open_table(client, job, slack=None):
    return client.table(
        "clicks",
        dim=job.dim,
        optimizer=embank.RowwiseAdagrad(lr=job.lr, eps=EPS, initial_accumulator=0.0),
        init=embank.Uniform(-0.01, 0.01, seed=job.seed),
        staleness=compat.staleness(slack),
    )


class FreeRows(nn.Module):
    """Rows that cost nothing: they are there already, and their gradient is thrown away."""

    def __init__(self, *shape, device=None):
        super().__init__()
        self.rows = torch.randn(shape, device=device) * 0.01

    def batches(self, batches):
        return batches

    def forward(self, _ids):
        return self.rows.detach().requires_grad_()

    read = forward


class EmbankRows(nn.Module):
    """embank, as `examples/train.py` uses it."""

    def __init__(self, job, table):
        super().__init__()
        self.table = table
        if len(WORKLOADS[job.workload]) > 1:
            self.rows = Bags(embank.torch.EmbeddingBag(table, mode="mean"))
        else:
            self.rows = embank.torch.Embedding(table)

    def batches(self, batches):
        if isinstance(self.rows, Bags):
            return embank.torch.prefetch(batches, {self.rows.bag: lambda ids: ids.flatten(0, 1)})
        return embank.torch.prefetch(batches, {self.rows: lambda ids: ids})

    def forward(self, ids):
        return self.rows(ids)

    def read(self, ids):
        distinct, inverse = unique(ids)
        return expand(torch.from_numpy(self.table.read(distinct.numpy())[0]), inverse)


def check_exactly_once(client, table, batches):
    """Raises unless the servers have applied one update for each distinct id of each rank's batches."""
    made = torch.tensor(sum(len(np.unique(ids.numpy())) for ids in batches))
    dist.all_reduce(made)
    if (applied := compat.updates_applied(client, table)) != made:
        raise AssertionError(f"the ranks made {made:,} updates, but the servers applied {applied:,}")


def train(job, contender, address=None, counters=dict):
    """Runs one rank of an initialised process group. `address` is embank's.

    Returns its held-out logits and labels, and readings of the clock and of `counters()`: at the `start`,
    `halfway`, at the `end` of the last step, and once all gradients are `drained`.
    """
    rank, fields = dist.get_rank(), WORKLOADS[job.workload][0]
    ids = torch.tensor(job.load("ids" if contender.kind == "embank" else "numbers")[rank])
    labels, numbers = torch.tensor(job.load("labels")[rank]), torch.zeros(job.batch, NUMBERS)
    batches, readings = list(ids[: job.steps]), {}

    def note(moment):
        readings[moment] = {"seconds": time.monotonic(), **counters()}

    with ExitStack() as stack:
        rows = make_rows(job, contender, address, stack)
        torch.manual_seed(job.seed)
        model = MODELS[job.model](rows, job.dim, fields)
        towers = [it for name, it in model.named_parameters() if not name.startswith("embedding.")]
        dense = torch.optim.Adam(towers, lr=DENSE_LR, fused=True)
        is_ours = contender.kind == "embank"
        sparse = embank.torch.Optimizer(model, average=True, in_backward=True) if is_ours else None
        parallel = distribute(job, model)

        note("start")
        for step, batch in enumerate(rows.batches(batches)):
            if step == job.steps // 2:
                note("halfway")
            loss = nn.functional.binary_cross_entropy_with_logits(parallel(numbers, batch), labels[step])
            dense.zero_grad()
            loss.backward()
            dense.step()
            if sparse:
                compat.step(sparse, loss)
        note("end")
        if sparse:
            compat.drain(sparse)
        dist.barrier()
        note("drained")

        if sparse:
            check_exactly_once(rows.table.client, rows.table, batches)
        del model.embedding
        model.embedding = nn.Identity()
        with torch.no_grad():
            logits = torch.stack([model(numbers, rows.read(batch)) for batch in ids[job.steps :]])
        dist.barrier()
    return logits, labels[job.steps :], readings


def make_rows(job, contender, address, stack):
    match contender.kind:
        case "free":
            return FreeRows(job.batch, WORKLOADS[job.workload][0], job.dim)
        case "all-to-all":
            return AllToAll(job, job.load("weights"), contender.wire, contender.hops)
        case "torchrec":
            from torchrec_rows import TorchRecRows

            return TorchRecRows(job, contender.wire)
    host = f"scoreboard-{os.getppid()}-{dist.get_rank() // job.ranks}"
    cache = embank.CacheConfig(wire=contender.wire, shared=host)
    client = stack.enter_context(embank.connect(address, cache=cache))
    return EmbankRows(job, open_table(client, job, contender.slack))


def distribute(job, model):
    # Older versions of PyTorch lack what replaces it.
    warnings.filterwarnings("ignore", "`broadcast_buffers` is deprecated")
    parallel = nn.parallel.DistributedDataParallel(
        model, broadcast_buffers=False, gradient_as_bucket_view=True
    )
    dtype = torch.float32 if job.all_reduce == "direct-f32" else torch.float16
    hook = fp16_compress_hook if job.all_reduce == "ring" else direct_hook(job.ranks, dtype)
    parallel.register_comm_hook(None, hook)
    return parallel
