"""Trains DeepFM in PyTorch on a trace, under DDP through real servers or in one process with no embank.

It takes the flags of `embank bench` that matter for model quality, and prints the same figures as JSON.
Each rank has a cache of its own, and so counts as a host.
"""

import argparse
import itertools
import json
import tempfile
from collections import Counter
from pathlib import Path

import numpy as np
import torch
import torch.distributed as dist
from torch import nn

import embank
import embank.torch
from embank.workloads import Stream

OPTIMIZERS = {
    "sgd": embank.Sgd,
    "adagrad": embank.Adagrad,
    "rowwise-adagrad": embank.RowwiseAdagrad,
    "adam": embank.Adam,
}
COUNTERS = "host_rows", "rows_pulled", "rows_pushed", "rows_peeked"
HELDOUT = 400_000


class DeepFM(nn.Module):
    """A factorisation machine and a tower over the same rows. A row's first float is its linear weight."""

    def __init__(self, embedding, fields, dim):
        super().__init__()
        self.embedding = embedding
        layers = nn.Linear(fields * (dim - 1), 64), nn.ReLU(), nn.Linear(64, 32), nn.ReLU(), nn.Linear(32, 1)
        self.tower = nn.Sequential(*layers)

    def forward(self, ids, labels):
        rows = self.embedding(ids)
        linear, vectors = rows[..., 0], rows[..., 1:].contiguous()
        pairs = vectors.sum(1).square().sum(1) - vectors.square().sum((1, 2))
        logits = linear.sum(1) + pairs / 2 + self.tower(vectors.flatten(1)).squeeze(1)
        return nn.functional.binary_cross_entropy_with_logits(logits, labels)


class PlainTable(nn.Module):
    """The reference's rows and their optimizer. PyTorch has neither row-wise Adagrad nor Adam by row."""

    def __init__(self, values, optimizer):
        super().__init__()
        self.values, self.optimizer = values, optimizer
        self.means, self.squares = torch.zeros_like(values), torch.zeros_like(values)
        self.steps = torch.zeros(len(values), 1)

    def forward(self, ids):
        self.used, inverse = ids.unique(return_inverse=True)
        self.rows = self.values[self.used].requires_grad_()
        return nn.functional.embedding(inverse, self.rows)

    def step(self, lr):
        used, move, rule = self.used, self.rows.grad, self.optimizer
        if isinstance(rule, embank.Adam):
            self.steps[used] += 1
            self.means[used] = self.means[used].lerp(move, 1 - rule.betas[0])
            self.squares[used] = self.squares[used].lerp(move.square(), 1 - rule.betas[1])
            first, second = (1 - beta ** self.steps[used] for beta in rule.betas)
            move = second.sqrt() / first * self.means[used] / (self.squares[used].sqrt() + rule.eps)
        elif not isinstance(rule, embank.Sgd):
            is_rowwise = isinstance(rule, embank.RowwiseAdagrad)
            self.squares[used] += move.square().mean(1, keepdim=True) if is_rowwise else move.square()
            move = move / (self.squares[used].sqrt() + rule.eps)
        self.values[used] -= lr * move


def load(options, rank):
    """A rank's samples, or with None the held-out ones."""
    if options.workload:
        count = HELDOUT if rank is None else options.steps * options.batch
        ids, labels = Stream(options.workload, seed=options.seed, worker=rank).take(count)
    else:
        name = "heldout" if rank is None else f"worker-{rank:05}"
        ids, labels = (np.load(options.trace / f"{name}.{part}.npy") for part in ("ids", "labels"))
    return torch.from_numpy(ids.view(np.int64)), torch.from_numpy(labels)


def batches(options, rank):
    ids, labels = load(options, rank)
    whole = len(labels) // options.batch * options.batch
    return list(zip(ids[:whole].split(options.batch), labels[:whole].split(options.batch), strict=True))


def open_table(client, options):
    staleness = embank.Staleness(slack=options.slack, stride=options.stride)
    optimizer, init = OPTIMIZERS[options.optimizer](lr=options.lr), embank.Normal(0, 0.01, options.seed)
    return client.table("rows", dim=options.dim, optimizer=optimizer, init=init, staleness=staleness)


def new_model(embedding, fields, options):
    torch.manual_seed(options.seed)
    model = DeepFM(embedding, fields, options.dim)
    return model, torch.optim.Adam(model.tower.parameters(), lr=1e-3, fused=True)


def schedule(options, step, steps):
    """What the rows' rate is multiplied by in this step, counted from 0."""
    return min(1, (step + 1) / max(options.lr_warmup, 1)) * (1 - step / steps * options.lr_decay)


def train_synchronously(options):
    ranks = [batches(options, rank) for rank in range(options.workers)]
    joint = [[torch.cat(part) for part in zip(*step, strict=True)] for step in zip(*ranks, strict=True)]
    ids, labels = zip(*joint, load(options, None), strict=True)
    vocabulary, indices = torch.cat(ids).unique(return_inverse=True)
    *steps, heldout = zip(indices.split([len(it) for it in ids]), labels, strict=True)
    with embank.local() as client:  # A table that nobody has trained has the first values.
        table = open_table(client, options)
        rows = PlainTable(torch.from_numpy(table.read(vocabulary.numpy())[0]), table.optimizer)
    model, dense = new_model(rows, indices.shape[1], options)
    for step, batch in enumerate(steps):
        dense.zero_grad()
        model(*batch).backward()
        dense.step()
        rows.step(options.lr * schedule(options, step, len(steps)))
    return {"heldout_log_loss": model(*heldout).item()}


def train_rank(options, rank, meeting_place, report):
    dist.init_process_group("gloo", f"file://{meeting_place}", rank=rank, world_size=options.workers)
    cache = embank.CacheConfig(shared=False, **({"wire": options.wire} if options.wire else {}))
    cluster = embank.local(cache=cache) if rank == 0 else None
    address = [cluster and cluster.address]
    dist.broadcast_object_list(address)
    with cluster or embank.connect(address[0], cache=cache) as client:
        table = open_table(client, options)
        own, strides, hot_rows = batches(options, rank), [], []
        model, dense = new_model(embank.torch.Embedding(table), own[0][0].shape[1], options)
        parallel = nn.parallel.DistributedDataParallel(model)
        sparse = embank.torch.Optimizer(model, skip_ramp=options.no_ramp)
        inputs, length = {model.embedding: lambda batch: batch[0]}, options.epoch_steps or len(own)
        epochs = (embank.torch.prefetch(own[at : at + length], inputs) for at in range(0, len(own), length))
        scheduler = torch.optim.lr_scheduler.LambdaLR(sparse, lambda step: schedule(options, step, len(own)))
        for batch in itertools.chain.from_iterable(epochs):
            strides.append((windows := sparse.job.stats()).stride)
            hot_rows.append(windows.hot_rows)
            loss = parallel(*batch)
            dense.zero_grad()
            sparse.zero_grad()
            loss.backward()
            dense.step()
            sparse.step()
            scheduler.step()
        sparse.drain()
        stats, distinct = table.stats(), sum(len(ids.unique()) for ids, _ in own)
        dist.all_reduce(counts := torch.tensor([distinct, *(getattr(stats, name) for name in COUNTERS)]))
        if rank == 0:
            updates, *totals = counts.tolist()
            assert client.table_stats(table.name)[1] == updates, "not exactly once"
            figures = dict(zip(COUNTERS, totals, strict=True))
            # As in `embank bench --warmup 50%`, these two are of the second half.
            late = strides[len(own) // 2 :]
            figures["counters"] = Counter(f"steps_at_stride_{it}" for it in late) | Counter(steps=len(late))
            figures["hot_rows"] = np.mean(hot_rows[len(own) // 2 :])
            figures["steps_in_windows"] = sparse.job.stats().steps_in_windows
            ids, labels = load(options, None)
            del model.embedding
            model.embedding = nn.Identity()
            loss = model(torch.from_numpy(table.read(ids)[0]), labels).item()
            report.put({"heldout_log_loss": loss, **figures})
        dist.barrier()  # Rank 0's cluster must outlive the others' calls.
    dist.destroy_process_group()


def train_under_ddp(options):
    report = torch.multiprocessing.get_context("fork").SimpleQueue()
    with tempfile.TemporaryDirectory() as folder:
        torch.multiprocessing.start_processes(
            lambda rank: train_rank(options, rank, f"{folder}/ranks", report),
            nprocs=options.workers,
            start_method="fork",
        )
    return report.get()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    samples = parser.add_mutually_exclusive_group(required=True)
    samples.add_argument("--trace", type=Path)
    samples.add_argument("--workload", choices=["clicks", "shop"])
    add("--steps", type=int, default=3000, help="of a workload")
    add("--epoch-steps", type=int, help="begin a new loop over prefetch after so many steps")
    add("--workers", type=int, default=8)
    add("--batch", type=int, default=128)
    add("--dim", type=int, default=16)
    add("--seed", type=int, default=0)
    add("--optimizer", choices=OPTIMIZERS, default="rowwise-adagrad")
    add("--lr", type=float, default=0.05, help="on a loss that is the mean over all workers' samples")
    add("--peer", choices=["synchronous"])
    # For the modes that are off by default, see `wire` in crates/cache/src/config.rs and `slack` in
    # crates/wire/src/staleness.rs.
    add("--wire", choices=["f32", "int8", "compact"])
    add("--slack", type=float)
    add("--stride", type=int, help="the table's; 0 keeps the job out of windows")
    add("--no-ramp", action="store_true", help="enter windows at once, which is only for timing")
    add("--lr-warmup", type=int, default=0, help="steps over which the rows' rate rises evenly")
    add("--lr-decay", action="store_true", help="let the rows' rate fall evenly to zero")
    options = parser.parse_args()
    torch.set_num_threads(1)
    print(json.dumps(train_synchronously(options) if options.peer else train_under_ddp(options)))


if __name__ == "__main__":
    main()
