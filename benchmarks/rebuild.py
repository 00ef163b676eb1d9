"""How long a shard takes to be healthy again, under load, when its backup crashes and comes back.

    python benchmarks/rebuild.py [kept] [wiped] [--rows 4000000] [--away 2]

The backup comes back after `--away` seconds, with its disk `kept` or `wiped`. Once the status says
healthy, the primary is asked to stop, which shows whether that was true. Figures go to results/rebuild.csv.
With 4 million rows of 64 floats it needs 8 cores, 6 GB of memory and 15 GB of disk.
"""

import argparse
import multiprocessing
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from runner import ROOT, save

import embank

sys.path.append(str(ROOT / "tests"))
from harness import NO_CACHE, Cluster

WORKERS, BATCH, DIM = 3, 4096, 64
TRAINING_SECONDS = 10


def train(address, rows, number, filled, steps, longest_step):
    rng, gradients = np.random.default_rng(number), np.ones((BATCH, DIM), np.float32)
    client = embank.connect(address, timeout=600, cache=NO_CACHE)
    table = client.table("t", dim=DIM, optimizer=embank.RowwiseAdagrad(lr=0.01))
    for first in range(number * BATCH, rows, WORKERS * BATCH):
        table.update(np.arange(first, first + BATCH), gradients)
    table.flush()
    filled.wait()
    while True:
        began, ids = time.monotonic(), rng.integers(rows, size=BATCH)
        table.lookup(ids)
        table.update(ids, gradients)
        table.flush()
        with steps.get_lock():
            steps.value += 1
            longest_step.value = max(longest_step.value, time.monotonic() - began)


def run(disk, args, cluster):
    context = multiprocessing.get_context("spawn")
    filled, steps, longest_step = context.Barrier(WORKERS + 1), context.Value("q"), context.Value("d")
    arguments = [(cluster.address, args.rows, n, filled, steps, longest_step) for n in range(WORKERS)]
    workers = [context.Process(target=train, args=each, daemon=True) for each in arguments]
    for worker in workers:
        worker.start()
    filled.wait()
    time.sleep(TRAINING_SECONDS)
    primary, backup = cluster.holders()
    usual_rate, steps.value = steps.value / TRAINING_SECONDS, 0

    began = time.monotonic()
    backup.kill() if disk == "kept" else backup.destroy()
    time.sleep(args.away)
    backup.start()
    while (shard := cluster.status()["shards"][0])["state"] not in ("healthy", "moving"):
        if args.verbose:
            print(f"{time.monotonic() - began:5.1f} s, {steps.value} steps: {shard}")
        time.sleep(0.25)
    seconds, taken, longest_step.value = time.monotonic() - began, steps.value, 0
    primary.stop()
    stopped_at = steps.value
    while steps.value < stopped_at + 2 * WORKERS:
        time.sleep(0.1)
    for worker in workers:
        worker.kill()
    return {
        "disk": disk,
        "rows": args.rows,
        "healthy_after_s": round(seconds, 1),
        "share_of_training": round(taken / seconds / usual_rate, 2),
        "longest_step_in_handover_ms": round(longest_step.value * 1e3),
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("disks", nargs="*", default=["kept", "wiped"])
    parser.add_argument("--rows", type=int, default=4_000_000)
    parser.add_argument("--away", type=float, default=2, help="seconds until the backup comes back")
    parser.add_argument("--data", help="where the servers keep their files")
    parser.add_argument("--verbose", action="store_true", help="print the shard's status meanwhile")
    args = parser.parse_args()
    for disk in args.disks:
        with tempfile.TemporaryDirectory(dir=args.data) as folder, Cluster(Path(folder), 3, 1) as cluster:
            save("rebuild", run(disk, args, cluster))
