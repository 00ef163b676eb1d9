"""Trainers that share a cache: what they see of each other, what they are told, and what is left."""

import os
import re
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path

import numpy as np
import pytest
from trainers import IDS, ONES, agent_of, agent_sockets, open_table, shared_memory, step

import embank
from embank._launcher import cache_identity
from harness import wait_until
from harness.process import is_running


def test_a_row_is_pulled_once_for_all_and_every_trainer_sees_the_hosts_counts(join):
    settings = {"staleness": embank.Staleness(adaptive=False)}
    tables = [join(trainer=trainer, trainers=3, settings=settings) for trainer in range(3)]
    for taken in range(20):
        for table, steps in zip(tables, (20, 2, 1), strict=True):
            if taken < steps:
                table.update(IDS, -np.ones_like(table.lookup(IDS)))
        for table in tables:
            table.job.step()
    assert (tables[0].lookup(IDS) == 23).all()
    assert tables[0].stats().rows_pulled == len(IDS)

    tables[0].flush()
    for stats in (table.stats() for table in tables):
        assert (stats.updates_acknowledged, stats.lookups) == (23 * len(IDS), 24 * len(IDS))
        assert (stats.host_rows, stats.agent.trainers) == (20 * len(IDS), 3)
        assert "shared by 3 trainers" in str(stats)
    values, versions = tables[2].read(IDS)
    assert (values == 23).all() and (versions == 20).all()


def test_only_the_trainers_of_one_host_of_one_job_share(join, connect, name):
    places = {}, {"trainer": 1}, {"host": 1}, {"job": "other" + name}
    first, same, *others = (agent_of(join(hosts=2, trainers=2, **place)) for place in places)
    assert first == same
    assert len({first, *others}) == 3
    for alone in join(job="alone" + name), open_table(connect(shared=name), name):
        alone.lookup(IDS)
        assert alone.stats().agent is None


def test_ranks_have_the_same_identity_only_if_their_settings_let_them_share(connect):
    identities = [cache_identity(embank.CacheConfig(shared=it)) for it in [None, "a", "b", False] * 2]
    assert identities[:3] == identities[4:7] and len(set(identities)) == 5
    with pytest.raises(TypeError, match="shared must be"):
        connect(shared=True)


def test_ranks_in_different_containers_of_one_pod_keep_caches_of_their_own():
    """An agent would die with the container that ends first."""
    source = "from embank import CacheConfig, _launcher; print(_launcher.cache_identity(CacheConfig()))"
    alike, apart = (
        subprocess.check_output(["unshare", "--map-current-user", *more, sys.executable, "-c", source])
        for more in ([], ["--pid", "--fork"])
    )
    assert alike.decode().strip() == cache_identity(embank.CacheConfig()) and apart != alike


def test_trainers_that_start_together_find_one_agent(join):
    with ThreadPoolExecutor(8) as pool:
        assert len(set(pool.map(lambda it: agent_of(join(trainer=it, trainers=8)), range(8)))) == 1


def test_nothing_is_left_running_or_mapped_and_the_counts_can_still_be_read(join, connect, name):
    threads = len(os.listdir("/proc/self/task"))
    tables = [join(trainer=trainer, trainers=2) for trainer in range(2)]
    agent = agent_of(tables[0])
    step(*tables)
    assert len(shared_memory()) == 4
    tables[0].client.close()
    assert (tables[1].lookup(IDS) == 2).all()
    tables[1].client.close()
    assert (shared_memory(), agent_sockets()) == ([], [])
    wait_until(lambda: not is_running(agent), "the agent exits")
    wait_until(lambda: len(os.listdir("/proc/self/task")) <= threads, "the clients' threads end")
    assert not (Path(tempfile.gettempdir()) / f"embank-agent-{agent}.log").exists()
    assert tables[0].stats().updates_acknowledged == 2 * len(IDS)
    with pytest.raises(embank.Error, match="closed"):
        tables[0].lookup(IDS)
    assert (open_table(connect(), name).read(IDS)[0] == 2).all()


@pytest.mark.parametrize("hosts", [1, 2])
def test_an_idle_agent_sleeps(join, hosts):
    tables = [
        join(host=host, hosts=hosts, trainer=it, trainers=2) for host in range(hosts) for it in range(2)
    ]
    step(*tables)
    tables[0].flush()
    threads = list(Path(f"/proc/{agent_of(tables[0])}/task").iterdir())

    def switches() -> Counter[str]:
        """The kernel counts wakeups as voluntary switches, and pre-emptions as the other kind."""
        lines = (line for thread in threads for line in (thread / "status").read_text().splitlines())
        pairs = (line.split() for line in lines if "ctxt_switches" in line)
        return sum((Counter({kind: int(count)}) for kind, count in pairs), Counter())

    cpu_us, before, began = tables[0].stats().agent.cpu_us, switches(), time.monotonic()
    time.sleep(3)
    # It answers the coordinator's heartbeats.
    since = switches() - before
    assert since.total() < 15 * (time.monotonic() - began), since
    assert (tables[0].stats().agent.cpu_us - cpu_us) / 1e6 < 0.02 * (time.monotonic() - began)


def test_a_trainer_s_threads_make_calls_at_the_same_time(join):
    table, other = (join(trainer=trainer, trainers=2) for trainer in range(2))

    def train(thread: int, taken: int) -> None:
        ids = np.arange(3000 * thread, 3000 * thread + 100 * 3**thread)
        assert (table.lookup(ids) == taken).all()
        table.update(ids, -np.ones((len(ids), 2), np.float32))

    with ThreadPoolExecutor(4) as pool:
        for taken in range(30):
            list(pool.map(train, range(4), [taken] * 4))
            table.job.step()
            other.job.step()


def test_a_bad_step_changes_nothing(connect, name):
    client = connect()
    good, bad = open_table(client, name), open_table(client, name + "b")
    job = client.job(name, [good, bad], trainers=2)
    with pytest.raises(ValueError, match="finite"):
        job.step([(good, IDS, ONES), (bad, IDS, ONES * np.nan)])
    assert not good.lookup(IDS).any()
    assert good.stats().updates_accepted == 0


@pytest.mark.parametrize("trainers", [1, 2])
def test_large_batches_are_spread_over_partitions_and_give_the_same_rows(join, trainers):
    table, *others = (join(trainer=trainer, trainers=trainers) for trainer in range(trainers))
    random, expected = np.random.default_rng(0), np.zeros((200_000, 2), np.float32)
    batches = [random.integers(len(expected), size=60_000) for _ in range(7)]
    for ids, later in pairwise(batches):
        table.prefetch(later)
        assert (table.lookup(ids) == expected[ids]).all()
        gradients = random.integers(-3, 4, (len(ids), 2)).astype(np.float32)
        table.update(ids, gradients)
        for it in table, *others:
            it.job.step()
        np.subtract.at(expected, ids, gradients)
    table.flush()
    assert (table.read(np.arange(len(expected)))[0] == expected).all()
    process = Path(f"/proc/{agent_of(table) if others else os.getpid()}/task")
    assert any((it / "comm").read_text().startswith("embank-cache") for it in process.iterdir())


@pytest.mark.parametrize(("tables", "hosts"), [(1, 1), (200, 1), (1, 2), (200, 2)])
def test_all_tables_and_trainers_together_stay_within_the_bytes(connect, name, tables, hosts):
    budget, jobs = 16 << 20, []
    # Several hosts keep only rows that have a lease, and this gives every row one.
    staleness = embank.Staleness(adaptive=hosts == 1)
    for number in range(2 * hosts):
        client = connect(bytes=budget)
        opened = [client.table(f"{name}-{i}", dim=32, staleness=staleness) for i in range(tables)]
        jobs.append(client.job(name, opened, host=number // 2, hosts=hosts, trainer=number % 2, trainers=2))
    random, peak = np.random.default_rng(0), 0
    for taken in range(200):
        for job in jobs:
            ids = random.integers(400_000 // tables, size=1000 // tables)
            rows = job.tables[0].client.lookup_many([(table, ids) for table in job.tables])
            job.step([(table, ids, it) for table, it in zip(job.tables, rows, strict=True)])
        if taken % 25 == 24:
            peak = max(peak, sum(table.stats().bytes for table in jobs[0].tables))
    assert budget / 4 < peak <= budget


@pytest.mark.parametrize("hosts", [1, 2])
def test_an_agent_grows_by_less_than_its_bytes_on_endless_new_ids(join, hosts):
    """As the kernel counts it. Each id comes twice, so that a solo host keeps it too."""
    budget, settings = 64 << 20, {"dim": 64, "staleness": embank.Staleness(adaptive=False)}
    job = {"hosts": hosts, "trainers": 2, "cache": {"bytes": budget}, "settings": settings}
    tables = [join(host=number // 2, trainer=number % 2, **job) for number in range(2 * hosts)]

    def resident(field: str) -> int:
        status = Path(f"/proc/{agent_of(tables[0])}/status").read_text()
        return int(re.search(rf"{field}:\s*(\d+)", status)[1]) << 10

    before = resident("VmRSS")
    for taken in range(150):
        for trainer, table in enumerate(tables):
            ids = np.arange(3000) + (taken // 2 * 2 + trainer % 2) * 3000
            table.job.step([(table, ids, table.lookup(ids))])
    stats = tables[0].stats()
    assert stats.evictions + stats.pushed_early > 100_000, "more rows were wanted than fit"
    assert resident("VmHWM") - before < budget


def test_an_agent_and_a_trainer_of_different_builds_refuse_each_other(join):
    table, build = join(trainers=2), b"0.0.0+other"
    agent, [own] = agent_of(table), agent_sockets()
    greeting = (len(build) + 1).to_bytes(4, "little") + bytes([len(build)]) + build
    with own, socket.socket(socket.AF_UNIX) as trainer:
        trainer.connect(address := own.getpeername())
        trainer.sendall(greeting)
        trainer.settimeout(
            5
        )  # It would wait longer than this for the next message of a trainer that it accepts.
        assert embank.__version__.encode() in trainer.recv(100, socket.MSG_WAITALL)
        assert trainer.recv(1) == b""
    table.job.close()
    wait_until(lambda: not is_running(agent), "the agent exits")

    with socket.socket(socket.AF_UNIX) as other_agent, ThreadPoolExecutor() as pool:
        other_agent.bind(address)
        other_agent.listen()
        joining = pool.submit(join, trainers=2)
        with other_agent.accept()[0] as connection:
            connection.sendall(greeting)
            with pytest.raises(embank.Denied, match=r"build 0\.0\.0\+other: install the same package"):
                joining.result()


def test_a_stranger_on_the_socket_is_turned_away(join):
    table = join(trainers=2)
    [own] = agent_sockets()
    with own, socket.socket(socket.AF_UNIX) as stranger:
        stranger.connect(own.getpeername())
        stranger.sendall(b"\x08\0\0\0" + b"\xff" * 8)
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
    step(table, join(trainer=1, trainers=2))
    assert (table.lookup(IDS) == 2).all()


def test_without_an_agent_the_trainers_are_told_why_and_can_be_a_host_each(connect, name, monkeypatch):
    monkeypatch.setattr(sys, "executable", "/no/such/python")
    tables = [open_table(connect(), name) for _ in range(2)]
    for number, table in enumerate(tables):
        with pytest.raises(embank.CannotShare, match="cannot run"):
            table.client.job(name, [table], trainer=number, trainers=2)
        table.client.job(name, [table], host=number, hosts=2)
    step(*tables)
    assert (tables[0].read(IDS)[0] == 2).all()


@pytest.mark.parametrize("trainers", [1, 2])
def test_a_flush_does_not_fail_because_another_thread_closes_a_job(connect, name, trainers):
    clients, is_over, errors = [connect() for _ in range(trainers)], threading.Event(), []
    tables = [open_table(it, name) for it in clients]

    def flush():
        while not is_over.is_set():
            try:
                clients[0].flush()
            except embank.Error as error:
                errors.append(error)

    (thread := threading.Thread(target=flush)).start()
    try:
        for attempt in range(10):
            jobs = [
                it.client.job(f"{name}-{attempt}", [it], trainer=i, trainers=trainers)
                for i, it in enumerate(tables)
            ]
            step(*tables)
            for job in jobs:
                job.close()
    finally:
        is_over.set()
        thread.join()
    assert not errors
    assert (tables[0].read(IDS)[1] == 10).all()
