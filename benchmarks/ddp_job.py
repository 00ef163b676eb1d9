"""The scoreboard's job: a model of `examples/train.py` under DDP, in one loop for every contender.

Contenders differ only in the module that holds the rows. Its `batches` wraps the loader, its `forward` gives
a vector for each sample and field, and its `read` gives the same exactly, once training has ended.
All read the same batches from memory, and start from the same weights.
"""

import gc
import os
import sys
import time
import warnings
from collections import Counter
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

import many_tables
import numpy as np
import sequences
import torch
import torch.distributed as dist
from all_reduce import direct_hook
from all_to_all import EPS, AllToAll
from gpu_pace import GpuPace
from lookups import Pooled, lookup_of
from runner import ROOT
from torch import nn
from torch.distributed.algorithms.ddp_comm_hooks.default_hooks import fp16_compress_hook

import embank
import embank.torch
from embank.workloads import Stream

sys.path.append(str(ROOT / "examples"))
import clicks
import models
from clicks import NUMBERS
from models import Bags

DENSE_LR = 1e-3
MODELS = models.MODELS | {"gpu-pace": GpuPace, "wide-and-deep": many_tables.WideAndDeep}
MODELS["attention"] = sequences.Attention
# The shape of a sample's ids.
WORKLOADS = clicks.WORKLOADS | {
    "ragged": (200,),
    "histories": (sequences.EVENTS * sequences.IDS_OF_AN_EVENT,),
}
# The parts of a rank's step. `backward` ends with the dense all-reduce.
PHASES = "loader", "rows", "forward", "backward", "step"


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
    table: str = "clicks"
    timed_steps: int | None = None  # The last ones. By default they are half of all.
    model_ms: float = 0  # Around the timed steps, a sleep makes the dense layers take so long.

    @property
    def halfway(self):
        return self.steps - self.timed_steps if self.timed_steps else self.steps // 2

    @property
    def all_ranks(self):
        return self.hosts * self.ranks

    @property
    def is_ragged(self):
        return self.workload == "ragged"

    @property
    def widths(self):
        return list(many_tables.TABLES_OF_WIDTH) if self.is_ragged else [self.dim]

    def load(self, name):
        return np.load(self.folder / f"{name}.npy", mmap_mode="r")

    def weights(self):
        """The first values of the rows of each width."""
        return [self.load(f"weights-{it}") for it in self.widths]


@dataclass(frozen=True)
class Contender:
    """Where the rows live: `free`, `all-to-all`, `torchrec`, `embank` or `embank.torchrec`."""

    kind: str
    wire: str = "f32"
    hops: int | None = None
    slack: float | None = None
    stride: int | None = None
    skip_ramp: bool = False

    @property
    def is_ours(self):
        return self.kind.startswith("embank")

    def __str__(self):
        details = f", hops={self.hops}" * bool(self.hops) + f", slack={self.slack}" * (self.slack is not None)
        details += f", stride={self.stride}" * (self.stride is not None) + ", no ramp" * self.skip_ramp
        return self.kind if self.kind == "free" else f"{self.kind}, {self.wire}{details}"


def prepare(job):
    """Writes the batches, by rank and step with the held-out ones last, and the rows' first values.

    `ids` are as the workload has them. `numbers` are the same, renumbered from 0 for each width. Their order
    is random, which spreads the hot rows over their owners.
    """
    workload = job.workload if job.workload in clicks.WORKLOADS else "longtail"
    take = sequences.histories if job.workload == "histories" else Stream.take
    heldout, parts = Stream(workload, seed=job.seed, worker=None), []
    for rank in range(job.all_ranks):
        parts.append(take(Stream(workload, seed=job.seed, worker=rank), job.steps * job.batch))
        parts.append(take(heldout, job.heldout_steps * job.batch))
    ids, labels = map(np.concatenate, zip(*parts, strict=True))
    vocabulary = embank.Batch(ids)
    distinct, numbers = vocabulary.distinct, np.empty(len(vocabulary), np.int32)
    widths = many_tables.WIDTHS[many_tables.table_of(distinct)] if job.is_ragged else None
    with embank.local() as client:  # A table that nobody has trained has the first values.
        for width in job.widths:
            chosen = slice(None) if widths is None else widths == width
            numbers[chosen] = write_weights(
                job, open_table(client, job, f"w{width}", width), distinct[chosen]
            )
    shape = job.all_ranks, -1, job.batch
    np.save(job.folder / "labels.npy", labels.reshape(shape))
    for name, values in {"ids": ids.view(np.int64), "numbers": numbers[vocabulary.inverse]}.items():
        np.save(job.folder / f"{name}.npy", values.reshape(*shape, *WORKLOADS[job.workload]))


def write_weights(job, table, ids):
    """Returns the number of each id's row."""
    rows, path = -(-len(ids) // job.all_ranks) * job.all_ranks, job.folder / f"weights-{table.dim}.npy"
    numbers = np.random.default_rng(job.seed).permutation(rows).astype(np.int32)[: len(ids)]
    weights = np.lib.format.open_memmap(path, "w+", np.float32, (rows, table.dim))
    for first in range(0, len(numbers), chunk := 1 << 20):
        weights[numbers[first:][:chunk]] = table.read(ids[first:][:chunk])[0]
    return numbers


def prepare_without_weights(job, ranks):
    """Enough for embank and for free rows, and much quicker for a long run. Other ranks' parts are holes."""
    steps = job.steps + job.heldout_steps
    ids, labels = (
        np.lib.format.open_memmap(job.folder / f"{name}.npy", "w+", kind, (job.all_ranks, steps, *shape))
        for name, kind, shape in [
            ("ids", np.int64, (job.batch, *WORKLOADS[job.workload])),
            ("labels", np.float32, (job.batch,)),
        ]
    )
    for rank in ranks:
        own = Stream(job.workload, seed=job.seed, worker=rank).take(job.steps * job.batch)
        stream = Stream(job.workload, seed=job.seed, worker=None)
        heldout = [stream.take(job.heldout_steps * job.batch) for _ in range(rank + 1)][-1]
        for array, parts in zip((ids, labels), zip(own, heldout, strict=True), strict=True):
            array[rank] = np.concatenate(parts).view(array.dtype).reshape(array.shape[1:])
    (job.folder / "numbers.npy").symlink_to("ids.npy")


def load_batches(job, rank, is_renumbered):
    ids = job.load("numbers" if is_renumbered else "ids")[rank]
    if not job.is_ragged:
        return list(torch.tensor(ids))
    lay_out = many_tables.by_width if is_renumbered else many_tables.by_table
    return list(map(lay_out, ids, many_tables.table_of(job.load("ids")[rank])))


def open_table(client, job, name, width, slack=None, stride=None):
    windows = {} if stride is None else {"stride": stride}  # Release 0.5 has none.
    return client.table(
        name,
        dim=int(width),
        optimizer=embank.RowwiseAdagrad(lr=job.lr, eps=EPS, initial_accumulator=0.0),
        init=embank.Uniform(-0.01, 0.01, seed=job.seed),
        staleness=embank.Staleness(slack=slack, **windows),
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
        self.tables = [table]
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
        return read_exactly(self.tables[0], lookup_of(ids)).view(*ids.shape[:2], -1)


class EmbankCollection(nn.Module):
    """embank with many tables, as a user of TorchRec has them."""

    def __init__(self, tables):
        super().__init__()
        self.tables = tables
        self.rows = embank.torch.EmbeddingBagCollection(dict(zip(many_tables.NAMES, tables, strict=True)))

    def batches(self, batches):
        return embank.torch.prefetch(batches, {self.rows: lambda batch: batch})

    def forward(self, batch):
        return self.rows(batch).values()

    def read(self, batch):
        lengths = batch.lengths().view(len(self.tables), -1)
        lookups = map(Pooled, batch.values().split(lengths.sum(1).tolist()), lengths)
        return torch.cat(list(map(read_exactly, self.tables, lookups)), dim=1)


def read_exactly(table, lookup):
    return lookup.expand(torch.from_numpy(table.read(lookup.distinct.numpy())[0]))


def check_exactly_once(client, tables, batches):
    """Raises unless the servers have applied one update for each distinct id of each rank's batches."""
    made = torch.tensor(sum(len(np.unique(ids)) for ids in batches))
    dist.all_reduce(made)
    if dist.get_rank() == 0 and (applied := sum(client.table_stats(it.name)[1] for it in tables)) != made:
        raise AssertionError(f"the ranks made {made:,} updates, but the servers applied {applied:,}")


class Laps:
    """Charges the time since the last lap to a phase, on the clock and on this thread's processor."""

    def __init__(self):
        self.totals, self.last = Counter(), (time.monotonic(), time.thread_time())

    def end(self, phase):
        now = time.monotonic(), time.thread_time()
        self.totals.update({phase: now[0] - self.last[0], f"{phase}_cpu": now[1] - self.last[1]})
        self.last = now


def train(job, contender, address=None, counters=dict):
    """Runs one rank of an initialised process group. `address` is embank's.

    Returns its held-out logits and labels, and readings of the clock, of the `PHASES` and of `counters()`: at
    the `start`, `halfway`, at the `end` of the last step, and once all gradients are `drained`.
    """
    rank, fields = dist.get_rank(), WORKLOADS[job.workload][0]
    batches = load_batches(job, rank, is_renumbered=not contender.is_ours)
    labels, numbers = torch.tensor(job.load("labels")[rank]), torch.zeros(job.batch, NUMBERS)
    readings, laps = {}, Laps()

    def note(moment):
        readings[moment] = {"seconds": time.monotonic(), **laps.totals, **counters()}
        stats = sparse.job.stats() if hasattr(getattr(sparse, "job", None), "stats") else None
        readings[moment] |= {it: getattr(stats, it, 0) for it in ("steps_in_windows", "stride", "hot_rows")}

    def take_the_models_time(_rows, _ids, output):
        """The sleep comes after the dense layers' backward pass, so DDP's all-reduce overlaps it."""
        deadline = time.monotonic() + job.model_ms / 1e3
        if step >= job.halfway - 32:
            output.register_hook(lambda _: time.sleep(max(0, deadline - time.monotonic())))

    with ExitStack() as stack:
        rows = make_rows(job, contender, address, stack, batches)
        rows.register_forward_pre_hook(lambda *_: laps.end("forward"))
        rows.register_forward_hook(lambda *_: laps.end("rows"))
        if job.model_ms:
            rows.register_forward_hook(take_the_models_time)
        torch.manual_seed(job.seed)
        model = MODELS[job.model](rows, job.dim, fields)
        towers = [it for name, it in model.named_parameters() if not name.startswith("embedding.")]
        dense = torch.optim.Adam(towers, lr=DENSE_LR, fused=True)
        sparse = rows if contender.kind == "embank.torchrec" else None
        if contender.kind == "embank":
            ramp = {"skip_ramp": True} if contender.skip_ramp else {}
            sparse = embank.torch.Optimizer(model, average=True, in_backward=True, **ramp)
        parallel = distribute(job, model)

        # Importing PyTorch leaves a full collection nearly due, which would stop one rank in one early step.
        gc.collect()
        np.empty(31 << 20, np.uint8)  # Every contender's heap then keeps its pages, as embank's does.
        dist.barrier()
        note("start")
        for step, batch in enumerate(rows.batches(batches[: job.steps])):
            laps.end("loader")
            if step == job.halfway:
                note("halfway")
            loss = nn.functional.binary_cross_entropy_with_logits(parallel(numbers, batch), labels[step])
            dense.zero_grad()
            if contender.kind == "embank":
                sparse.zero_grad()
            laps.end("forward")
            loss.backward()
            laps.end("backward")
            dense.step()
            if sparse:
                sparse.step()
            laps.end("step")
        note("end")
        if sparse:
            sparse.drain()
        dist.barrier()
        note("drained")

        if sparse:
            check_exactly_once(rows.tables[0].client, rows.tables, job.load("ids")[rank, : job.steps])
        del model.embedding
        model.embedding = nn.Identity()
        with torch.no_grad():
            logits = torch.stack([model(numbers, rows.read(batch)) for batch in batches[job.steps :]])
        dist.barrier()
    return logits, labels[job.steps :], readings


def make_rows(job, contender, address, stack, batches):
    match contender.kind:
        case "free" if job.is_ragged:
            return FreeRows(job.batch, many_tables.WIDTHS.sum())
        case "free":
            return FreeRows(job.batch, WORKLOADS[job.workload][0], job.dim)
        case "all-to-all":
            return AllToAll(job, job.weights(), contender.wire, contender.hops)
        case "torchrec":
            from torchrec_rows import Tuned, usual

            return Tuned(job, contender.wire) if contender.hops else usual(job, contender.wire, batches)
    host = f"scoreboard-{os.getppid()}-{dist.get_rank() // job.ranks}"
    cache = embank.CacheConfig(wire=contender.wire, shared=host)
    client = stack.enter_context(embank.connect(address, cache=cache, timeout=300))
    named = (
        zip(many_tables.NAMES, many_tables.WIDTHS, strict=True) if job.is_ragged else [(job.table, job.dim)]
    )
    tables = [
        open_table(client, job, f"embedding_bags.{name}", dim, contender.slack, contender.stride)
        for name, dim in named
    ]
    direct = EmbankCollection(tables) if job.is_ragged else EmbankRows(job, *tables)
    if contender.kind == "embank":
        return direct
    from torchrec_rows import OnEmbank

    return OnEmbank(job, direct, batches)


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
