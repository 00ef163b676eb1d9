"""Clients that share a cache: what they see of each other, what they are told, and what is left."""

import os
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path

import numpy as np
import pytest
from trainers import IDS, ONES, agent_of, agent_sockets, open_table, shared_memory

import embank
from harness import wait_until
from harness.process import is_running


def test_a_row_is_pulled_once_for_all_and_each_trainer_has_its_own_counts(connect, name):
    open_table(connect(shared=False), name)
    tables = [connect().table(name, staleness=embank.Staleness(adaptive=False)) for _ in range(3)]
    for table, steps in zip(tables, (20, 2, 1), strict=True):
        for _ in range(steps):
            table.lookup(IDS)
            table.update(IDS, -ONES)
    assert (tables[0].lookup(IDS) == 23).all()
    assert tables[0].stats().host.rows_pulled == len(IDS)

    for table in tables:
        table.flush()
    stats = [table.stats() for table in tables]
    assert [it.updates_acknowledged / len(IDS) for it in stats] == [20, 2, 1]
    assert [it.lookups / len(IDS) for it in stats] == [21, 2, 1]
    assert sum(it.rows_pushed for it in stats) == stats[0].host.rows_pushed
    assert stats[0].host.trainers == 3
    assert (tables[2].read(IDS)[1] == 23).all()


def test_only_the_same_name_and_settings_share(connect, name):
    clients = connect(), connect(), connect(shared="other" + name), connect(wire="int8")
    first, same, *others = (agent_of(open_table(client, name)) for client in clients)
    assert first == same
    assert len({first, *others}) == 3
    for alone in connect(shared=False), connect(shared=None):
        assert not alone.is_shared
        assert open_table(alone, name).stats().host is None
    with pytest.raises(TypeError, match="shared must be"):
        connect(shared=True)


def test_trainers_that_start_together_find_one_agent(connect, name):
    with ThreadPoolExecutor(8) as pool:
        assert len(set(pool.map(lambda _: agent_of(open_table(connect(), name)), range(8)))) == 1


def test_nothing_is_left_running_or_mapped_and_the_counts_can_still_be_read(connect, name):
    tables = [open_table(connect(), name) for _ in range(2)]
    agent = agent_of(tables[0])
    for table in tables:
        table.update(IDS, -ONES)
    assert len(shared_memory()) == 2
    tables[0].client.close()
    assert (tables[1].lookup(IDS) == 2).all()
    tables[1].client.close()
    assert (shared_memory(), agent_sockets()) == ([], [])
    wait_until(lambda: not is_running(agent), "the agent exits")
    assert tables[0].stats().updates_acknowledged == len(IDS)
    with pytest.raises(embank.Error, match="closed"):
        tables[0].lookup(IDS)
    assert (open_table(connect(), name).read(IDS)[1] == 2).all()


def test_an_idle_agent_sleeps(connect, name):
    table = open_table(connect(), name)
    table.update(IDS, -np.ones_like(table.lookup(IDS)))
    table.flush()
    threads = list(Path(f"/proc/{agent_of(table)}/task").iterdir())

    def wakeups() -> int:
        lines = (line for thread in threads for line in (thread / "status").read_text().splitlines())
        return sum(int(line.split()[1]) for line in lines if "ctxt_switches" in line)

    before, began = wakeups(), time.monotonic()
    time.sleep(3)
    # It answers the coordinator's heartbeats.
    assert wakeups() - before < 15 * (time.monotonic() - began)


def test_a_trainer_s_threads_make_calls_at_the_same_time(connect, name):
    table = open_table(connect(), name)

    def train(thread: int) -> None:
        ids = np.arange(3000 * thread, 3000 * thread + 100 * 3**thread)
        for step in range(30):
            assert (table.lookup(ids) == step).all()
            table.update(ids, -np.ones((len(ids), 2), np.float32))

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(train, range(4)))
    assert table.stats().host.trainers == 1


def test_a_bad_update_changes_nothing(connect, name):
    client = connect()
    good, bad = open_table(client, name), open_table(client, name + "b")
    with pytest.raises(ValueError, match="finite"):
        client.update_many([(good, IDS, ONES), (bad, IDS, ONES * np.nan)])
    assert not good.lookup(IDS).any()
    assert good.stats().updates_accepted == 0


@pytest.mark.parametrize("shared", [False, "name"])
def test_large_batches_are_spread_over_partitions_and_give_the_same_rows(connect, name, shared):
    table = open_table(connect(shared=shared and name), name)
    random, expected = np.random.default_rng(0), np.zeros((200_000, 2), np.float32)
    batches = [random.integers(len(expected), size=60_000) for _ in range(7)]
    for ids, later in pairwise(batches):
        table.prefetch(later)
        assert (table.lookup(ids) == expected[ids]).all()
        gradients = random.integers(-3, 4, (len(ids), 2)).astype(np.float32)
        table.update(ids, gradients)
        np.subtract.at(expected, ids, gradients)
    table.flush()
    assert (table.read(np.arange(len(expected)))[0] == expected).all()
    process = Path(f"/proc/{agent_of(table) if shared else os.getpid()}/task")
    assert any((it / "comm").read_text().startswith("embank-cache") for it in process.iterdir())


@pytest.mark.parametrize("tables", [1, 200])
def test_all_tables_and_trainers_together_stay_within_the_bytes(connect, name, tables):
    budget = 16 << 20
    clients = [connect(bytes=budget) for _ in range(2)]
    opened = [[client.table(f"{name}-{i}", dim=32) for i in range(tables)] for client in clients]
    random, peak = np.random.default_rng(0), 0
    for step in range(400):
        ids, theirs = random.integers(400_000 // tables, size=1000 // tables), opened[step % 2]
        rows = theirs[0].client.lookup_many([(table, ids) for table in theirs])
        theirs[0].client.update_many([(table, ids, it) for table, it in zip(theirs, rows, strict=True)])
        if step % 50 == 49:
            peak = max(peak, sum(table.stats().bytes for table in theirs))
    assert budget / 4 < peak <= budget


def test_a_stranger_on_the_socket_is_turned_away(connect, name):
    table = open_table(connect(), name)
    [own] = agent_sockets()
    with own, socket.socket(socket.AF_UNIX) as stranger:
        stranger.connect(own.getpeername())
        stranger.sendall(b"\x08\0\0\0" + bytes(8))
        assert stranger.recv(1) == b""
        if os.geteuid() == 0:
            # Another user is hung up on before it has said anything.
            other_user = f"""if True:
                import os, socket
                stranger = socket.socket(socket.AF_UNIX)
                os.setuid(65534)
                stranger.connect({own.getpeername()!r})
                stranger.settimeout(5)
                assert stranger.recv(1) == b""
            """
            subprocess.run([sys.executable, "-c", other_user], check=True)
    assert table.stats().host.trainers == 1


def test_without_an_agent_each_client_keeps_its_own_cache_and_says_so_once(connect, name, monkeypatch):
    monkeypatch.setattr(sys, "executable", "/no/such/python")
    embank._client._has_warned.clear()
    with pytest.warns(RuntimeWarning, match="keeps its own: cannot run") as warnings:
        tables = [open_table(connect(), name) for _ in range(2)]
    assert len(warnings) == 1
    for table in tables:
        assert not table.client.is_shared
        table.update(IDS, -ONES)
        table.flush()
    assert (tables[0].read(IDS)[1] == 2).all()
