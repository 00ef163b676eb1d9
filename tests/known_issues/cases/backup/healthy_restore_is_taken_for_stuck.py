"""A restore in place that is still reading its files, and finds no changed row, is taken for stuck by all who wait for it.

A job saves, stops and starts again, and its two ranks restore the table at once, as `Client.restore` allows. No row has changed
since the save, and reading the files takes longer than the clients' `timeout`, as it does for any large table. One restore
succeeds. The other raises `Unavailable`, and advises repeating the restore or dropping the table. A timer's checkpoint
meanwhile leaves the table out.

Cause: `Transfers::await_restores` in crates/admin/src/catalog.rs knows of progress only by the table's counts, which stand
still while `Shard::load_entry` finds no row lacking.
Right: both ranks succeed, and the checkpoint has the table.
"""

import json
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from _rig import CONTROL, add, counters, must, run
from harness import NO_CACHE, Cluster, wait_until
from harness.faulty_s3 import FaultyS3

import embank

URL, TIMEOUT_S, FILES = "s3://models/ads", 4, 16


def check(folder: Path) -> tuple[bool, str]:
    s3 = FaultyS3()
    os.environ.update(s3.env)
    with Cluster(folder / "cluster", servers=2, shards=1) as cluster:
        with embank.connect(cluster.address, cache=NO_CACHE) as client:
            add(counters(client, "users"), np.arange(50_000))
            for number in range(FILES):
                add(counters(client, "ads"), np.arange(100) + 100 * number)
                must("checkpoint", cluster.address, URL)
            if CONTROL:
                add(counters(client, "ads"), np.arange(100 * FILES))

        def take_a_while(method: str, key: str, stage: str) -> None:
            if (method, stage) == ("GET", "before") and key.endswith(".rows"):
                time.sleep(0.8)

        def rank() -> None:
            with embank.connect(cluster.address, timeout=TIMEOUT_S) as client:
                client.restore(URL, tables=["ads"], overwrite=True, progress=False)

        s3.fault = take_a_while
        with ThreadPoolExecutor() as pool:
            ranks = [pool.submit(rank) for _ in range(2)]
            wait_until(lambda: "closed" in cluster.run("tables list"), "the table is closed", 60)
            saved = json.loads(cluster.run("checkpoint", folder / "backup", "--timeout", TIMEOUT_S, "--json"))
            errors = [it.exception() for it in ranks if it.exception()]
        assert len(errors) < 2, errors
        return not errors and "ads" in saved[
            "tables"
        ], f"the backup has {list(saved['tables'])}; the ranks raised {errors}"


run(check)
