"""`embank restore --table ads=trial.ads` never checks the room, so a copy that cannot fit makes the live job lose updates.

The live table takes two thirds of the servers' memory, so the manifest alone shows that a copy cannot fit. The restore fills
the servers all the same, and keeps them full for 5 s before it gives up. Meanwhile the trainer of the original table stands still.
With a `timeout` under 10 s it gets `UpdatesLost`.

Cause: `Restore::run` in crates/admin/src/restore.rs calls `check_room` only if a live table is replaced.
Right: the restore is refused with `Full` at once, and the trainer loses nothing.
"""

import time
from pathlib import Path

import numpy as np
from _rig import CONTROL, add, counters, must, run, spawn
from harness import NO_CACHE, Cluster

import embank

ROWS = 190_000


def check(folder: Path) -> tuple[bool, str]:
    flags = ["--memory", "100MiB", "--min-in-memory", 1]
    with Cluster(folder / "cluster", servers=2, shards=2, server_flags=flags) as cluster:
        with embank.connect(cluster.address, cache=NO_CACHE) as client:
            add(counters(client, "ads", 64), np.arange(ROWS))
        must("checkpoint", cluster.address, folder / "saved")
        longest, random = 0.0, np.random.default_rng(0)
        with embank.connect(cluster.address, cache=NO_CACHE, timeout=8) as client:
            table = client.table("ads")
            fewer = ["--min-updates", 2] if CONTROL else []
            restore = spawn("restore", cluster.address, folder / "saved", "--table", "ads=trial.ads", *fewer)
            try:
                while restore.poll() is None:
                    began = time.monotonic()
                    add(table, np.unique(random.integers(0, ROWS + 5000, 200)))
                    longest = max(longest, time.monotonic() - began)
            except embank.UpdatesLost as error:
                return False, f"the trainer of the original got UpdatesLost: {error}"
        return True, f"the longest step took {longest:.1f} s, and the restore said {restore.communicate()}"


run(check)
