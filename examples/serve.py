"""Trains a click model and serves it side by side, on a cluster that loses a server halfway.

    trainer --gradients--> cluster --embank export --follow--> folder --embank.serving--> scorer

The scorer is a process of its own, which never connects to the cluster or imports PyTorch. The model is a
factorisation machine, so the table is all of it. Dense weights would have to be sent to the scorer as well.
"""

import argparse
import math
import multiprocessing
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import launch
import numpy as np

import embank
import embank.serving
from embank.workloads import Stream

TABLE, BATCH, HELDOUT = "ads", 512, 20_000


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--every", type=float, default=5, help="seconds from one delta to the next")
    options = parser.parse_args()

    # A delta has only what the cluster has, so the cache must not hold gradients back for long.
    cache = embank.CacheConfig(flush_interval=options.every)
    context = multiprocessing.get_context("spawn")
    with (
        launch.cluster(servers=3, shards=6) as address,
        embank.connect(address, cache=cache) as client,
        tempfile.TemporaryDirectory(prefix="embank-") as folder,
    ):
        table = client.table(TABLE, dim=16, optimizer=embank.RowwiseAdagrad(lr=0.02))
        client.export(TABLE, folder)
        with following(address, folder, options.every):
            ended_at, results = context.Value("d", math.inf), context.Queue()
            context.Process(target=serve, args=(folder, ended_at, results), daemon=True).start()
            evaluated = train(table, options.seconds)
            ended_at.value = time.time()
            served = results.get(timeout=60 + options.every)
    is_exact = served.tobytes() == evaluated.tobytes()
    print(f"The scorer's rows are exactly those of evaluation: {'yes' if is_exact else 'NO'}")
    sys.exit(0 if is_exact else 1)


def logits_of(rows: Any) -> Any:
    """The model, on a tensor or array of (samples, fields, dim). A row's first float is its linear weight."""
    total = rows.sum(1)
    return total[:, 0] + (total * total - (rows * rows).sum(1))[:, 1:].sum(1) / 2


def train(table: embank.Table, seconds: float) -> np.ndarray:
    """Returns the held-out samples' rows, as evaluation sees them at the end."""
    import torch
    from demo import kill_a_server

    embedding, stream = embank.torch.Embedding(table), Stream("clicks")
    optimizer = embank.torch.Optimizer(embedding)

    def train_for(seconds: float) -> None:
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            ids, labels = stream.take(BATCH)
            logits = logits_of(embedding(torch.from_numpy(ids.view(np.int64))))
            torch.nn.functional.binary_cross_entropy_with_logits(logits, torch.from_numpy(labels)).backward()
            optimizer.step()
            optimizer.zero_grad()

    train_for(seconds / 2)
    kill_a_server(table.client.address)
    train_for(seconds / 2)
    optimizer.drain()
    ids, _ = Stream("clicks", worker=None).take(HELDOUT)
    return np.asarray(embedding.eval()(torch.from_numpy(ids.view(np.int64))).detach())


@contextmanager
def following(address: str, folder: str, every: float) -> Iterator[None]:
    command = [*launch.EMBANK, "export", address, TABLE, folder, "--follow", "--every", str(every)]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as exporter:
        try:
            yield
        finally:
            exporter.terminate()


def serve(folder: str, ended_at: Any, results: Any) -> None:
    """Scores the held-out samples after each delta. Hands back their rows once it has caught up."""
    reader = embank.serving.Reader(folder)
    ids, labels = Stream("clicks", worker=None).take(HELDOUT)
    while True:
        rows = reader.lookup(ids)
        logits = logits_of(rows)
        print(
            f"{Path(reader.cursor).name:18} {reader.rows:10,} rows, "
            f"{1 - reader.contains(ids).mean():6.1%} of ids unknown, "
            f"log loss {np.mean(np.logaddexp(0, logits) - labels * logits):.4f}",
            flush=True,
        )
        if reader.as_of.timestamp() > ended_at.value:
            assert "torch" not in sys.modules
            results.put(rows)
            return
        while not reader.refresh():
            time.sleep(0.1)


if __name__ == "__main__":
    main()
