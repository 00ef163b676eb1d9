"""What removing rows and tables asks of the servers."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import embank
from harness import NO_CACHE, Cluster, wait_until
from harness.disk import FaultyDisk
from harness.process import PATIENCE_S

COUNTING = {"dim": 1, "optimizer": embank.Sgd(lr=1.0), "init": embank.Zeros()}


def ones(count: int, dim: int = 1) -> np.ndarray:
    return np.ones((count, dim), np.float32)


def test_eviction_keeps_up_with_clients_that_push_flat_out(tmp_path: Path) -> None:
    limit, batch, most, end = 100_000, 20_000, 0, time.monotonic() + 90
    cluster = Cluster(tmp_path, servers=1, shards=1)
    disk = FaultyDisk(cluster.servers[0], slow_sync_ms=100)

    def push(seed: int) -> None:
        with embank.connect(cluster.address, cache=NO_CACHE) as client:
            table, random = client.table("counts"), np.random.default_rng(seed)
            pushed = 0
            while pushed < 4 * limit or time.monotonic() < end:
                table.update(random.integers(1 << 62, size=batch), ones(batch))
                pushed += batch

    with cluster, embank.connect(cluster.address) as client, ThreadPoolExecutor() as pool:
        client.table("counts", **COUNTING, retention=embank.Retention(max_rows=limit))
        disk.slow_down()
        pushers = [pool.submit(push, seed) for seed in range(4)]
        while not all(pusher.done() for pusher in pushers):
            most = max(most, client.table_stats("counts")[0])
            time.sleep(0.02)
        for pusher in pushers:
            pusher.result()
    assert most < 2 * limit


def test_dropped_tables_do_not_use_up_the_kernels_mappings(tmp_path: Path) -> None:
    """A server dies at `vm.max_map_count`, usually 65,530. That takes forty times as many copies."""
    shards = 16
    with (
        Cluster(tmp_path, servers=1, shards=shards) as cluster,
        embank.connect(cluster.address, cache=NO_CACHE) as client,
        ThreadPoolExecutor(128) as pool,
    ):

        def mappings() -> int:
            return Path(f"/proc/{cluster.servers[0].pid}/maps").read_text().count("\n")

        list(pool.map(lambda number: client.table(f"t{number}", **COUNTING), range(256)))
        tables, ids = [client.table(it.name) for it in client.tables()], np.arange(10 * shards)
        client.update_many([(table, ids, ones(len(ids))) for table in tables])
        client.flush()
        before = mappings()
        list(pool.map(client.drop_table, [table.name for table in tables[::2]]))
        assert mappings() <= before + 400
        # Every shard has dropped them by now. This table gets their memory, and must find it cleared.
        table = client.table("later", **COUNTING)
        table.update(ids[::2], ones(len(ids) // 2))
        table.flush()
        assert table.read(ids)[0][:, 0].tolist() == [-1, 0] * (len(ids) // 2)
        end = time.monotonic() + 40
        while time.monotonic() < end:
            assert mappings() <= before + 400
            time.sleep(0.05)


def test_counting_rows_puts_nothing_in_the_log(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=2, shards=1) as cluster, embank.connect(cluster.address) as client:

        def log_bytes() -> int:
            return max(it.stat().st_size for server in cluster.servers for it in server.data.rglob("log-*"))

        client.table("counts", **COUNTING).read([1])
        before = log_bytes()
        for _ in range(200):
            client.table_stats("counts")
        assert log_bytes() < before + 2000


def test_other_tables_take_updates_while_a_deletion_meets_a_long_eviction(tmp_path: Path) -> None:
    """Time is told by the eviction, which takes 32 commits."""
    rows, dim = 32_000, 1024
    cluster = Cluster(tmp_path, servers=1, shards=1, coordinator_flags=["--failure-timeout", 10])
    disk = FaultyDisk(cluster.servers[0], slow_sync_ms=100)

    def connect() -> embank.Client:
        return embank.connect(cluster.address, timeout=PATIENCE_S, cache=NO_CACHE)

    with cluster, connect() as owner, connect() as stranger, ThreadPoolExecutor() as pool:
        large, users = owner.table("large", **COUNTING | {"dim": dim}), owner.table("users", **COUNTING)
        other = stranger.table("other", **COUNTING)
        for ids in np.split(np.arange(rows), 8):
            large.update(ids, -ones(len(ids), dim))
        large.flush()
        disk.slow_down()
        owner.table("large", retention=embank.Retention(max_rows=10))
        wait_until(lambda: owner.table_stats("large")[0] < rows, "the eviction has begun")
        left = [owner.table_stats("large")[0]]
        deleting = pool.submit(users.delete, [7])
        while len(left) == 1 or not deleting.done():
            other.update([7], -ones(1))
            other.flush()
            left.append(stranger.table_stats("large")[0])
        deleting.result()
    longest = max(before - after for before, after in itertools.pairwise(left))
    assert longest < left[0] / 2, f"one update waited while {longest} of {left[0]} rows were evicted"
