"""A deletion that meets a sweep holds up nobody for long."""

import itertools
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import embank
from harness import NO_CACHE, Cluster, wait_until
from harness.disk import FaultyDisk
from harness.process import PATIENCE_S
from known_issues import STEADY, counting_table, ones


def test_other_tables_take_updates_while_a_deletion_meets_a_long_eviction(tmp_path: Path) -> None:
    """Time is told by the eviction, which takes 32 commits."""
    rows, dim = 32_000, 1024
    cluster = Cluster(tmp_path, servers=1, shards=1, coordinator_flags=STEADY)
    disk = FaultyDisk(cluster.servers[0], slow_sync_ms=100)

    def connect() -> embank.Client:
        return embank.connect(cluster.address, timeout=PATIENCE_S, cache=NO_CACHE)

    with cluster, connect() as owner, connect() as stranger, ThreadPoolExecutor() as pool:
        large, users = counting_table(owner, "large", dim), counting_table(owner, "users")
        other = counting_table(stranger, "other")
        for ids in np.split(np.arange(rows), 8):
            large.update(ids, -ones(len(ids), dim))
        large.flush()
        disk.slow_down()
        owner.table("large", retention=embank.Retention(max_rows=10))
        wait_until(lambda: owner.table_stats("large")[0] < rows, "the eviction has begun")
        left = [owner.table_stats("large")[0]]
        deleting = pool.submit(users.delete, [7])
        while len(left) == 1 or not deleting.done():
            other.update([7], -ones(1, 1))
            other.flush()
            left.append(stranger.table_stats("large")[0])
        deleting.result()
    longest = max(before - after for before, after in itertools.pairwise(left))
    assert longest < left[0] / 2, f"one update waited while {longest} of {left[0]} rows were evicted"
