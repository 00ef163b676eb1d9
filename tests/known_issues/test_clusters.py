"""Open bugs in servers, coordinators and the commands that start them."""

import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import embank
from harness import NO_CACHE, Cluster
from harness.disk import FaultyDisk
from known_issues import (
    IDS,
    counting_table,
    expect,
    known_issue,
    many_tables,
    ones,
    tried_thrice,
    within,
)


def states(cluster: Cluster) -> set[str]:
    return {shard["state"] for shard in cluster.status()["shards"]}


def counts(cluster: Cluster, name: str = "counts") -> set[float]:
    with embank.connect(cluster.address) as client:
        return set(client.table(name).read(IDS)[0].flat)


@known_issue("Under a flood of new ids a table grows far beyond `max_rows`")
def test_eviction_keeps_up_with_clients_that_push_flat_out(tmp_path: Path) -> None:
    limit, batch, is_over = 100_000, 20_000, threading.Event()
    cluster = Cluster(tmp_path, servers=1, shards=1)
    disk = FaultyDisk(cluster.servers[0], slow_sync_ms=100)

    def push(seed: int) -> None:
        with embank.connect(cluster.address, cache=NO_CACHE) as client:
            table, random = client.table("counts"), np.random.default_rng(seed)
            while not is_over.is_set():
                table.update(random.integers(1 << 62, size=batch), ones(batch, 1))

    with cluster, embank.connect(cluster.address) as client, ThreadPoolExecutor() as pool:
        counting_table(client, retention=embank.Retention(max_rows=limit))
        disk.slow_down()
        pushers = [pool.submit(push, seed) for seed in range(4)]
        try:
            has_burst = within(90, lambda: client.table_stats("counts")[0] > 10 * limit)
        finally:
            is_over.set()
        for pusher in pushers:
            pusher.result()
    expect(not has_burst, "the table has ten times its limit")


@known_issue("Dropping many small tables can kill both holders of a shard")
@tried_thrice
def test_dropped_tables_do_not_use_up_the_kernels_mappings(tmp_path: Path) -> None:
    """A server dies at `vm.max_map_count`, usually 65,530. That takes forty times as many copies."""
    shards = 16
    with (
        Cluster(tmp_path, servers=1, shards=shards) as cluster,
        embank.connect(cluster.address, cache=NO_CACHE) as client,
    ):

        def mappings() -> int:
            return Path(f"/proc/{cluster.servers[0].pid}/maps").read_text().count("\n")

        many_tables(client, 256)
        tables, ids = [client.table(it.name) for it in client.tables()], np.arange(10 * shards)
        client.update_many([(table, ids, ones(len(ids), 1)) for table in tables])
        client.flush()
        before = mappings()
        with ThreadPoolExecutor(64) as pool:
            list(pool.map(client.drop_table, [table.name for table in tables[::2]]))
        has_grown = within(40, lambda: mappings() > before + 400)
        expect(not has_grown, f"{before} mappings became {mappings()}")


@known_issue("A full disk can stay full after a table is dropped")
def test_dropping_a_table_makes_room_on_a_disk_with_no_byte_free(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path, servers=1, shards=1, server_flags=["--disk-reserve", "1MiB"])
    [server] = cluster.servers
    server.data.mkdir()
    mount = 'mount -t tmpfs -o size=96m small "$0" && exec "$@"'
    server.launcher = ["unshare", "--map-root-user", "--mount", "sh", "-c", mount, str(server.data)]
    with cluster, embank.connect(cluster.address) as client:
        client.import_table("t", ones(20_000, 64), optimizer=embank.Sgd(lr=1.0))
        disk = Path(f"/proc/{server.pid}/root{server.data}")
        with pytest.raises(OSError, match="No space"):
            (disk / "clutter").write_bytes(bytes(96 << 20))
        with ThreadPoolExecutor() as pool:
            dropped = pool.submit(client.drop_table, "t")
            has_room = within(3, lambda: shutil.disk_usage(disk).free > 1 << 20)
            (disk / "clutter").unlink()
            dropped.result()
    expect(has_room, "the table's 5 MB are still on the disk")
