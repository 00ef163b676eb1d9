"""How far are a new table's default rate and first values from the best? Trains on labelled traces.

    python benchmarks/default_rate.py TRACE... [--dims 16 64] [--rates 0.5 1 2] [--stds 0.01]

A trace is a folder as for `embank bench --trace`. Each run is one pass over its first worker's part, in
batches of 512 and with no cache. Each line gives the rise in held-out log loss over the line's best run.
"""

import argparse
import itertools
import multiprocessing
from pathlib import Path

import numpy as np
import torch
from torch import nn

import embank

BATCH = 512
HELDOUT_SAMPLES = 100_000


class Model(nn.Module):
    """A factorisation machine ("fm"), a tower ("mlp"), both ("deepfm"), or two rows' product ("mf")."""

    def __init__(self, kind, table, fields):
        super().__init__()
        self.kind, self.rows, self.bias = kind, embank.torch.Embedding(table), nn.Parameter(torch.zeros(1))
        self.tower = nn.Sequential(
            nn.Linear(fields * table.dim, 64), nn.ReLU(), nn.Linear(64, 32), nn.ReLU(), nn.Linear(32, 1)
        )

    def forward(self, ids):
        rows, logits = self.rows(ids), self.bias
        if self.kind == "mf":
            logits = logits + (rows[:, 0] * rows[:, 1]).sum(1)
        if self.kind in ("fm", "deepfm"):
            total = rows.sum(1)
            logits = logits + total[:, 0] + (total.square() - rows.square().sum(1))[:, 1:].sum(1) / 2
        if self.kind in ("mlp", "deepfm"):
            logits = logits + self.tower(rows.flatten(1)).squeeze(1)
        return logits


def read(trace, part):
    ids, labels = (np.load(trace / f"{part}.{column}.npy") for column in ("ids", "labels"))
    return torch.from_numpy(ids.view(np.int64)), torch.from_numpy(labels)


def heldout_log_loss(trace, kind, dim, rate, std):
    torch.set_num_threads(1)
    torch.manual_seed(0)
    (ids, labels), heldout = read(trace, "worker-00000"), read(trace, "heldout")
    with embank.local(shards=1, cache=embank.CacheConfig(bytes=0)) as client:
        table = client.table("rows", dim, init=std and embank.Normal(std=std))
        model, loss = Model(kind, table, ids.shape[1]), nn.BCEWithLogitsLoss()
        dense = torch.optim.Adam(model.parameters(), fused=True)
        sparse = embank.torch.Optimizer(model, lr=rate * table.optimizer.lr)
        for batch, clicks in zip(ids.split(BATCH), labels.split(BATCH), strict=True):
            dense.zero_grad()
            loss(model(batch), clicks).backward()
            dense.step()
            sparse.step()
        ids, labels = (column[:HELDOUT_SAMPLES] for column in heldout)
        with torch.no_grad():
            return loss(torch.cat([model(batch) for batch in ids.split(8 * BATCH)]), labels).item()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("traces", type=Path, nargs="+")
    parser.add_argument(
        "--models", nargs="+", default=["fm", "deepfm"], choices=["fm", "deepfm", "mlp", "mf"]
    )
    parser.add_argument("--dims", type=int, nargs="+", default=[16, 64])
    parser.add_argument(
        "--rates", type=float, nargs="+", default=[0.5, 0.7, 1, 1.4, 2], help="times the default"
    )
    parser.add_argument("--stds", type=float, nargs="+", default=[None], help="of the first values")
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    columns = list(itertools.product(options.rates, options.stds))
    print("trace,model,dim,best", *(f"rate x{rate} std {std or 'default'}" for rate, std in columns), sep=",")
    with multiprocessing.get_context("spawn").Pool(options.jobs) as pool:
        for line in itertools.product(options.traces, options.models, options.dims):
            losses = pool.starmap(heldout_log_loss, [(*line, *column) for column in columns])
            rises = [f"{loss / min(losses) - 1:+.2%}" for loss in losses]
            print(*line, f"{min(losses):.4f}", *rises, sep=",", flush=True)


if __name__ == "__main__":
    main()
