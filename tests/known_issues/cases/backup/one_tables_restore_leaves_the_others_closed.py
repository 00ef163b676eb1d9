"""Restoring one table while the whole cluster is being restored makes that restore fail, and leaves all other tables closed.

No process fails. This is what a restore of the cluster provokes: its jobs get `HistoryChanged` as soon as the tables are closed,
and one that restarts with `resume(tables="roll back")` restores its own table. That succeeds. The operator's restore gives
up all its tables for the sake of that one, so the others stay closed until it is repeated. A repeat ends the job again.

Cause: `Restore::close` in crates/admin/src/restore.rs takes over any closed table, and `Restore::fill` and `open` of the first
restore treat the loss of one table as the failure of all.
Right: the other table ends open, with the checkpoint's rows. The second restore may be refused, wait or succeed.
"""

import os
import threading
from collections import Counter
from pathlib import Path

import numpy as np
from _rig import CONTROL, add, counters, must, run, spawn
from harness import NO_CACHE, Cluster
from harness.faulty_s3 import FaultyS3

import embank

IDS, URL = np.arange(1000), "s3://models/cluster"


def check(folder: Path) -> tuple[bool, str]:
    s3 = FaultyS3()
    os.environ.update(s3.env)
    with Cluster(folder / "cluster", servers=2, shards=1) as cluster:
        with embank.connect(cluster.address, cache=NO_CACHE) as client:
            for url in URL, folder / "job":
                for name in "ads", "users":
                    add(counters(client, name), IDS)
                must("checkpoint", cluster.address, url)
        is_loading, reads = threading.Event(), Counter()

        def take_five_seconds(method: str, key: str, stage: str) -> None:
            if (method, stage) == ("GET", "before") and key.endswith(".rows"):
                reads[key] += 1
                if reads[key] == 2:
                    is_loading.set()
                    threading.Event().wait(5)

        s3.fault = take_five_seconds
        whole = spawn("restore", cluster.address, URL, "--overwrite")
        assert is_loading.wait(60)
        if not CONTROL:
            spawn("restore", cluster.address, folder / "job", "--table", "ads", "--overwrite").communicate(
                timeout=60
            )
        said = whole.communicate(timeout=60)[1]
        with embank.connect(cluster.address, cache=NO_CACHE, timeout=5) as client:
            try:
                values = np.unique(client.read_rows("users", IDS)[0]).tolist()
            except embank.Unavailable:
                return (
                    False,
                    f"users is closed, with {client.table_stats('users')[0]} rows. The restore said {said}",
                )
        return values == [1], f"the rows of users are {values}"


run(check)
