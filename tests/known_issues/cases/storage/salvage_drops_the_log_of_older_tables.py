"""If a server died in a flush and its log is damaged, `embank salvage` uses none of the log for an older table.

Cause: a removal in the lost records may have taken a row's latest copy from the extents without a trace, and a replay
would then invent its value. So only tables that were made since the last whole flush are replayed.
Right: each row has at least the updates from before the damage.
"""

import sys
import tempfile
import time
import warnings
from pathlib import Path

import numpy as np
from safetensors.numpy import load_file

import embank

from harness import NO_CACHE, Cluster, run_embank

warnings.simplefilter("ignore")
N, DIM = 2000, 256
IDS, MARK = np.arange(N), np.random.default_rng(0).random((1, DIM), dtype="f")


def attempt(folder):
    with Cluster(folder / "c", 1, 1) as cluster, embank.connect(cluster.address, cache=NO_CACHE) as client:
        table = client.table("t", DIM, optimizer=embank.Sgd(1.0), init=embank.Zeros())
        shard, steps = cluster.servers[0].data / "shard-0", iter(range(400))

        def add(ids, value):
            table.update(ids, np.full((N, DIM), -value, "f"))
            table.flush()

        def manifest():
            return (shard / "manifest").exists() and (shard / "manifest").read_bytes()

        def train_others_until_a_flush():
            before = manifest()
            while manifest() == before:
                add(IDS + N * (1 + next(steps) % 20), 1)

        add(IDS, 100)
        train_others_until_a_flush()
        for _ in range(25):  # It ends.
            add(IDS + N, 1)
        time.sleep(3)
        add(IDS + 100 * N, 1)
        table.overwrite([10**9], MARK)  # The record that will be damaged.
        table.flush()
        train_others_until_a_flush()
        cluster.kill_all()
    orphan = shard.rename(folder / "orphan-0")
    for log in orphan.glob("log-*"):
        if (at := log.read_bytes().find(MARK.tobytes()[:32])) >= 0:
            with log.open("r+b") as file:
                file.seek(at)
                file.write(b"junk")
    print(run_embank("salvage", orphan, folder / "out").stdout, end="")
    parts = map(load_file, folder.glob("out/t/*.safetensors"))
    values = np.concatenate([[], *(it["weights"][it["ids"] // N == 100, 0] for it in parts)])
    print(f"rows from before the damage: {len(values)} salvaged, with the values {np.unique(values)}")
    return len(values) < N


for _ in range(4):  # The kill may come after the flush has ended.
    with tempfile.TemporaryDirectory() as scratch:
        if attempt(Path(scratch)):
            sys.exit(1)
