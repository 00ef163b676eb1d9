"""Open bugs in servers, coordinators and the commands that start them."""

import contextlib
import json
import os
import select
import shutil
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import embank
from harness import NO_CACHE, Cluster, Node, free_port, run_embank, wait_until
from harness.disk import FaultyDisk
from known_issues import (
    IDS,
    STEADY,
    add_one,
    begin,
    counting_table,
    ends_within,
    exits_within,
    expect,
    in_own_process,
    known_issue,
    many_tables,
    ones,
    running,
    tried_thrice,
    within,
)

STALE_RESOLVER = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

/* Gives one wrong answer, and removes the flag to say so. */
int getaddrinfo(const char *name, const char *service, const void *hints, void **found) {
    int (*real)(const char *, const char *, const void *, void **) = dlsym(RTLD_NEXT, "getaddrinfo");
    int is_stale = name && !strcmp(name, "localhost") && !unlink(getenv("STALE_FLAG"));
    return real(is_stale ? "127.0.0.2" : name, service, hints, found);
}
"""


def states(cluster: Cluster) -> set[str]:
    return {shard["state"] for shard in cluster.status()["shards"]}


def counts(cluster: Cluster, name: str = "counts") -> set[float]:
    with embank.connect(cluster.address) as client:
        return set(client.table(name).read(IDS)[0].flat)


@known_issue("A trainer that stale DNS sends to the wrong server stays there")
def test_a_trainer_looks_a_name_up_again_if_another_server_answers(tmp_path: Path) -> None:
    cluster, port = Cluster(tmp_path, servers=2, shards=2, coordinator_flags=STEADY), free_port()
    named, other = cluster.servers
    named.args += ["--listen", f"127.0.0.1:{port}", "--advertise", "localhost"]
    other.args += ["--listen", f"127.0.0.2:{port}"]
    resolver, stale = tmp_path / "resolver.so", tmp_path / "stale"
    compiler = ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", resolver]
    subprocess.run(compiler, input=STALE_RESOLVER, text=True, check=True)
    env = os.environ | {"LD_PRELOAD": str(resolver), "STALE_FLAG": str(stale)}
    source = "import embank, sys; embank.connect(sys.argv[1]).table('counts').read(range(1000))"
    with cluster:
        add_one(cluster.address)

        def trains() -> bool:
            wait_until(lambda: (cluster.describe(named) or {}).get("primaries"), "both servers lead")
            stale.touch()
            with running(sys.executable, "-c", source, cluster.address, env=env) as trainer:
                wait_until(lambda: not stale.exists() or trainer.poll() is not None, "it is misled")
                return exits_within(8, trainer) and trainer.returncode == 0

        # A failover would set the trainer free.
        expect(all(trains() for _ in range(3)), "the read waits, long after the name was right again")


@known_issue("`embank.local(path)` hangs on a damaged folder")
@in_own_process()
def test_local_returns_or_raises_on_a_damaged_folder(tmp_path: Path) -> None:
    with embank.local(tmp_path / "tables") as client:
        for _ in range(5):
            add_one(client.address)
    (log,) = (tmp_path / "tables/server-0/shard-0").glob("log-*")
    damaged = bytearray(log.read_bytes())
    damaged[len(damaged) // 3] ^= 1
    log.write_bytes(damaged)
    expect(ends_within(8, begin(lambda: embank.local(tmp_path / "tables", timeout=2))), "it hangs")


@known_issue("`embank.local(path)` cannot reopen a folder with another number of shards")
def test_local_reopens_a_folder_without_being_told_its_shards(tmp_path: Path) -> None:
    with embank.local(tmp_path, shards=8) as client:
        add_one(client.address)
    try:
        client = embank.local(tmp_path)
    except embank.Error as error:
        expect("--shards" not in str(error), error)
        raise
    with client:
        assert (client.table("counts").read(IDS)[0] == 1).all()


@known_issue('`embank up` never prints "ready" again once a server from outside has joined')
def test_up_is_ready_after_a_restart_of_a_cluster_that_has_grown(tmp_path: Path) -> None:
    def shards() -> list[dict]:
        return json.loads(run_embank("status", up.address, "--json").stdout or "{}").get("shards", [])

    def serves_with_the_third_server() -> bool:
        found = shards()
        return any(3 in it["in_sync"] for it in found) and all(it["state"] == "healthy" for it in found)

    def is_ready_after_a_restart() -> bool:
        up.stop(signal.SIGINT)
        up.spawn()
        wait_until(serves_with_the_third_server, "every shard is healthy again")
        return bool(select.select([up.process.stdout], [], [], 4)[0])

    with (
        Node(tmp_path / "up", ["up", "--data", tmp_path / "up", "--servers", 2]) as up,
        Node(tmp_path / "more", ["server", "--data", tmp_path / "more", "--coordinator", up.address]),
    ):
        wait_until(serves_with_the_third_server, "the cluster has grown")
        # If the third server is late, the others take its shards and are ready by themselves.
        expect(all(is_ready_after_a_restart() for _ in range(5)), "every shard is healthy, and it is silent")


@known_issue("`--copy-rate 0` never rebuilds a shard")
def test_a_copy_rate_of_zero_is_refused_or_copies(tmp_path: Path) -> None:
    flags = ["--data", tmp_path / "probe", "--coordinator", "127.0.0.1:1", "--copy-rate", 0]
    with contextlib.suppress(AssertionError), Node(tmp_path / "probe", ["server", *flags]):
        pass
    if "--copy-rate" in (tmp_path / "probe.log").read_text():
        return
    with Cluster(tmp_path, 2, 1, coordinator_flags=STEADY, server_flags=["--copy-rate", 0]) as cluster:
        add_one(cluster.address)
        backup = cluster.holders()[1]
        cluster.id_of(cluster.new_server().start())
        backup.kill()
        wait_until(lambda: backup not in cluster.holders(), "the backup is replaced")
        expect(within(5, lambda: states(cluster) == {"healthy"}), states(cluster))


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
