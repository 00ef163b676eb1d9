"""No number of connections, of workers or of strangers, stops a node or keeps the others out."""

import contextlib
import os
import re
import resource
import socket
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest

import embank
from harness import NO_CACHE, Cluster, Node, wait_until
from harness.process import PATIENCE_S
from harness.wire import RawWorker
from known_issues import OWN_NETWORK, in_own_process

OPEN_FILES = 256
WORKER, OPERATOR, COUNTER = 0, 1, 3
WATCH = 0
STEADY = ("--failure-timeout", 10)
IDS = np.arange(4096)

# Keeps so many connections open, says `first` on each, and replaces those that are dropped.
STRANGER = """
import contextlib, resource, selectors, socket, sys
host, port = sys.argv[1].split(":")
idle, first = int(sys.argv[2]), sys.argv[3].encode()
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
connections, has_told = selectors.DefaultSelector(), False
connections.register(sys.stdin, selectors.EVENT_READ)
while True:
    while len(connections.get_map()) <= idle:
        connection = socket.socket()
        connection.setblocking(False)
        connection.connect_ex((host, int(port)))
        connections.register(connection, selectors.EVENT_READ)
    has_told = has_told or not print("open", flush=True)
    for key, _ in connections.select():
        if key.fileobj is sys.stdin:
            sys.exit()
        with contextlib.suppress(OSError):
            if key.fileobj.recv(4096):
                key.fileobj.send(first)
                continue
        connections.unregister(key.fileobj).fileobj.close()
"""


def limit_open_files(node: Node, limit: int = OPEN_FILES) -> None:
    node.launcher = ["prlimit", f"--nofile={limit}:{limit}"]


@contextlib.contextmanager
def crowd(node: Node, role: int, first_call: object = None, limit: int = OPEN_FILES) -> Iterator[None]:
    """More callers than `node` may have open files, who stay for as long as they are let."""
    with contextlib.ExitStack() as callers:
        for _ in range(limit + 50):
            assert len(os.listdir(f"/proc/{node.pid}/fd")) < limit, "it has no file left for itself"
            caller = callers.enter_context(RawWorker(node.address, role=role))
            if first_call is not None:
                caller.send(first_call)
                assert caller.receive()
        yield


def write(table: embank.Table, times: int = 1) -> None:
    for _ in range(times):
        table.update(IDS, np.ones((len(IDS), table.dim), np.float32))
        table.flush()


@pytest.mark.parametrize("role", [WORKER, COUNTER, OPERATOR], ids=["workers", "counters", "operators"])
def test_a_server_keeps_descriptors_for_its_own_files(tmp_path: Path, role: int) -> None:
    cluster = Cluster(tmp_path, servers=1, shards=1, coordinator_flags=STEADY)
    (server,) = cluster.servers
    limit_open_files(server)
    with cluster, embank.connect(cluster.address, cache=NO_CACHE, timeout=PATIENCE_S) as client:
        table = client.table("ads", dim=256)
        write(table)
        with crowd(server, role), contextlib.ExitStack() as strangers:
            metrics = cluster.status()["servers"][0]["metrics"].split("/")[2]
            for host, port in [server.address.split(":"), metrics.split(":")] * 100:
                strangers.enter_context(socket.create_connection((host, int(port)), PATIENCE_S))
            write(table, 100)  # Several log files.
            assert client.checkpoint(tmp_path / "saved", progress=False)
            if role == WORKER:
                wait_until(lambda: "turns workers away" in cluster.run("status"), "the status says so")
        assert server.running
        assert ("limit on open files" in server.log.read_text()) == (role == WORKER)


def test_a_small_server_takes_a_connection_from_every_thread_of_a_thousand_workers(tmp_path: Path) -> None:
    """Once shards have moved, each of a cache's four threads needs most servers."""
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))
    cluster = Cluster(tmp_path, 1, 1, coordinator_flags=STEADY, server_flags=["--memory", "1GiB"])
    limit_open_files(cluster.servers[0], 1000 + 14 + 10 * 1000)  # As the sizing guide has it.
    with cluster, contextlib.ExitStack() as workers:
        for _ in range(4 * 1000):
            workers.enter_context(RawWorker(cluster.servers[0].address))
        with embank.connect(cluster.address, cache=NO_CACHE, timeout=30) as client:
            for dim in 1, 2, 256:  # The frames of the first two would be small, but for the crowd.
                write(table := client.table(f"ads-{dim}", dim=dim))
                assert (table.read(IDS)[1] == 1).all()
        assert "turns workers away" not in cluster.run("status")


def test_a_crowded_server_makes_room_for_the_files_of_new_shards(tmp_path: Path) -> None:
    limit, shards = 768, 72
    cluster = Cluster(tmp_path, servers=2, shards=shards, coordinator_flags=STEADY)
    (coordinator,), (crowded, late) = cluster.coordinators, cluster.servers
    limit_open_files(crowded, limit)
    with coordinator, crowded:
        cluster.id_of(crowded)
        with crowd(crowded, WORKER, limit=limit), late:
            cluster.run("init")
            cluster.wait_until_redundant()
            assert crowded.running and "Too many open files" not in crowded.log.read_text()


@pytest.mark.parametrize("first_call", [None, WATCH], ids=["idle", "watching"])
def test_a_crowded_coordinator_stores_a_failover_and_tells_late_workers(
    tmp_path: Path, first_call: object
) -> None:
    cluster = Cluster(tmp_path, servers=3, shards=1)
    (coordinator,) = cluster.coordinators
    limit_open_files(coordinator)
    with (
        cluster,
        crowd(coordinator, WORKER, first_call),
        embank.connect(cluster.address, cache=NO_CACHE, timeout=PATIENCE_S) as client,
    ):
        table = client.table("ads", dim=1)
        write(table)
        cluster.wait_until_redundant()
        primary = cluster.holders()[0]
        primary.kill()
        write(table)
        cluster.id_of(primary.start())
        assert (table.read(IDS)[1] == 2).all()
        assert ("must poll" in coordinator.log.read_text()) == (first_call == WATCH)


def test_a_server_without_the_files_for_its_shards_says_so_before_it_takes_any(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path, servers=3, shards=81, coordinator_flags=STEADY)
    (coordinator,), (short, *others) = cluster.coordinators, cluster.servers
    limit_open_files(short)
    with coordinator, others[0], others[1], short:
        wait_until(lambda: not short.running or cluster.describe(short), "it stops or joins")
        assert not short.running and short.wait() == 1
        assert not list(short.data.glob("shard-*"))
        (advised,) = re.findall(r"raise the hard limit on open files to (\d+)", short.log.read_text())
        limit_open_files(short, int(advised))
        short.start()
        cluster.run("init")
        cluster.wait_until_redundant()


@pytest.mark.parametrize(("servers", "shards"), [(3, 39), (1, 64)])
def test_a_server_keeps_fewer_files_open_if_its_shards_need_that(
    tmp_path: Path, servers: int, shards: int
) -> None:
    cluster = Cluster(tmp_path, servers=servers, shards=shards, coordinator_flags=STEADY)
    short, *others = cluster.servers
    limit_open_files(short)
    with cluster, embank.connect(cluster.address, timeout=PATIENCE_S, cache=NO_CACHE) as client:
        table = client.table("ads", dim=1, optimizer=embank.Sgd(lr=1.0), init=embank.Zeros())
        for stopped in others[:1]:
            stopped.stop()
        for _ in range(2):
            table.update(IDS, np.ones((len(IDS), 1), np.float32))
            table.flush()
            cluster.wait_until_redundant()
            assert len(list(short.data.glob("shard-*"))) == shards
            held = [os.path.dirname(os.path.realpath(it)) for it in Path(f"/proc/{short.pid}/fd").iterdir()]
            assert sum("/shard-" in folder for folder in held) <= 3 * shards
            assert "open files" not in short.log.read_text()
            short.stop()
            short.start()
        assert (table.read(IDS)[0] == -2).all()


def test_a_server_that_could_not_take_a_dead_ones_share_starts_and_warns(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path, servers=3, shards=60, coordinator_flags=STEADY)
    limit_open_files(cluster.servers[0])
    with cluster:
        assert "if another server dies, some shards may wait" in cluster.servers[0].log.read_text()


def test_and_declines_more_than_it_has_files_for_after_several_deaths(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path, servers=4, shards=39, coordinator_flags=STEADY)
    short, _, first, second = cluster.servers
    limit_open_files(short)
    with cluster:
        first.stop()
        cluster.wait_until_redundant()
        assert "open files" not in cluster.run("status")
        second.kill()
        wait_until(lambda: "too few open files" in cluster.run("status"), "the status says why shards wait")
        assert len(list(short.data.glob("shard-*"))) <= (OPEN_FILES - 48) // 6
        second.start()
        cluster.wait_until_redundant()
        assert short.running and "open files" not in short.log.read_text() + cluster.run("status")


def assert_a_server_joins_among_idle_connections(folder: Path, first: str) -> None:
    idle = 4200  # The kernel queues 4,096.
    with Cluster(folder, servers=1, shards=1) as cluster:
        (server,) = cluster.servers
        command = [sys.executable, "-c", STRANGER, cluster.address, str(idle), first]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as stranger:
            assert stranger.stdout and stranger.stdout.readline()
            # A server might slip in by luck, if the stranger is kept from running for a second.
            for joins in range(2, 12):
                server.kill()
                server.spawn()
                wait_until(lambda n=joins: server.log.read_text().count(" serving ") == n, "it joins", 9)
            assert stranger.poll() is None


@in_own_process(*OWN_NETWORK)
def test_a_server_joins_among_a_strangers_idle_connections(tmp_path: Path) -> None:
    assert_a_server_joins_among_idle_connections(tmp_path, first="")


@in_own_process(*OWN_NETWORK)
def test_and_among_those_that_stall_after_a_byte(tmp_path: Path) -> None:
    assert_a_server_joins_among_idle_connections(tmp_path, first="e")
