"""Open bugs in the client, its cache and its jobs."""

import contextlib
import itertools
import subprocess
import sys
import time
from pathlib import Path

import numpy as np

import embank
from harness import Cluster
from harness.disk import FaultyDisk
from harness.process import PATIENCE_S
from known_issues import (
    IDS,
    begin,
    counting_table,
    ends_within,
    expect,
    in_own_process,
    known_issue,
    memory_mib,
    ones,
    patiently,
    within,
)

MIB = 1 << 20


@known_issue("`read` waits out its timeout if the table's bounds change meanwhile")
@in_own_process()
def test_a_read_ends_though_the_bounds_change_while_it_waits(tmp_path: Path) -> None:
    def read_ends(name: str, pause_s: float) -> bool:
        clients = [embank.connect(cluster.address) for _ in range(2)]
        tables = [counting_table(client, name) for client in clients]
        jobs = [it.client.job(name, [it], host=host, hosts=2) for host, it in enumerate(tables)]
        jobs[0].step([(tables[0], [1], ones(1, 1))])
        read = begin(lambda: tables[0].read([1]))
        time.sleep(pause_s)  # Nothing tells when the read has reached its shard, or the shard has the bounds.
        clients[0].table(name, staleness=embank.Staleness(read_bound=100))
        time.sleep(pause_s)
        jobs[1].step()
        return ends_within(4, read)

    with Cluster(tmp_path, servers=1, shards=1) as cluster:
        expect(all(read_ends(f"t{it}", it) for it in (0.5, 2, 8)), "it waits, though the step is over")


@known_issue("Many threads' small updates can starve a wide one")
@in_own_process()
def test_a_wide_update_gets_its_turn_among_narrow_ones(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path, servers=1, shards=16)
    disk = FaultyDisk(cluster.servers[0], slow_sync_ms=20)
    with cluster:
        table = counting_table(embank.connect(cluster.address), staleness=embank.Staleness(write_bound=1))
        disk.slow_down()

        def update_for_ever(row: int) -> None:
            while True:
                table.update([row], ones(1, 1))

        def starves() -> bool:
            accepted = table.stats().updates_accepted
            wide = begin(lambda: table.update(IDS + 1000, ones(len(IDS), 1)))
            return not ends_within(4, wide) and table.stats().updates_accepted > accepted

        for row in range(64):
            begin(lambda row=row: update_for_ever(row))
        expect(not within(60, starves), "it waits while others are accepted")


@known_issue("`prefetch_many` with over 32 batches of one table leaks memory")
@in_own_process()
def test_many_announced_batches_of_one_table_stay_within_the_caches_bytes(tmp_path: Path) -> None:
    limit_mib, random = 16, np.random.default_rng(0)
    with Cluster(tmp_path, servers=1, shards=2) as cluster:
        client = embank.connect(cluster.address, cache=embank.CacheConfig(bytes=limit_mib * MIB))
        table = counting_table(client, dim=64)

        def step(fields: int) -> None:
            wanted = [(table, ids) for ids in random.integers(2**40, size=(fields, 8000 // fields))]
            client.prefetch_many(wanted)
            client.lookup_many(wanted)

        for _ in range(20):
            step(32)
        before = memory_mib()
        for _ in range(40):
            step(200)
        expect(memory_mib() - before < limit_mib, f"it grew by {memory_mib() - before:.0f} MiB")


@known_issue("A cache takes half of its `bytes` again for each row width")
@in_own_process()
def test_tables_of_many_widths_share_the_caches_bytes(tmp_path: Path) -> None:
    limit_mib, rows, tables = 32, 10_000, []
    with Cluster(tmp_path, servers=1, shards=2) as cluster:
        client = embank.connect(cluster.address, cache=embank.CacheConfig(bytes=limit_mib * MIB))
        before = memory_mib()
        for dim in range(256, 288, 4):
            tables.append(table := client.table(f"t{dim}", dim))
            for ids in np.split(np.arange(rows), 40):
                for _ in range(3):
                    table.update(ids, table.lookup(ids))
                # A few rows of each width stay in use.
                client.lookup_many([(it, np.arange(0, rows, 500)) for it in tables])
        expect(memory_mib() - before < 2 * limit_mib, f"it grew by {memory_mib() - before:.0f} MiB")


@known_issue("With over 32 batches of a table in hand, a job does not repeat, and nothing counts that")
def test_a_job_with_many_lookups_in_a_step_repeats(cluster: Cluster, name: str) -> None:
    places, steps, lookups = [(0, 0, 2), (0, 1, 2), (1, 0, 1)], 12, 12
    random = np.random.default_rng(0)
    batches = np.minimum(random.zipf(1.2, (len(places), steps + 2, lookups, 20)), 3000) - 1
    targets = random.standard_normal((*batches.shape, 8), np.float32)

    def run(attempt: int, order: tuple[int, ...]) -> tuple[bytes, int]:
        """One thread plays every trainer, in this order within each step."""
        served = np.zeros_like(targets)
        with contextlib.ExitStack() as stack:
            clients = [stack.enter_context(embank.connect(cluster.address)) for _ in places]
            tables = [client.table(name, 8, init=embank.Normal(seed=0)) for client in clients]
            jobs = [
                table.client.job(f"{name}-{attempt}", [table], host=host, hosts=2, trainer=it, trainers=of)
                for table, (host, it, of) in zip(tables, places, strict=True)
            ]
            for step in range(steps):
                for who in order:
                    for ids in batches[who, step + 2]:
                        tables[who].prefetch(ids, steps_ahead=2)
                    for number, ids in enumerate(batches[who, step]):
                        served[who, step, number] = rows = tables[who].lookup(ids)
                        tables[who].update(ids, rows - targets[who, step, number])
                for job in jobs:
                    job.step()
            for _, job in itertools.product(range(64), jobs):  # `drain` would wait for the other trainers.
                job.step()
            tables[0].read(np.arange(3000))
            events = sum(table.stats().unrepeatable_events for table in tables)
        cluster.run("tables drop", name)
        return served.tobytes(), events

    first, events = run(0, (0, 1, 2))
    for attempt in range(1, 4):
        again, more_events = run(attempt, (1, 0, 2))
        expect(again == first or events + more_events, "other rows were served, and no event was counted")


@known_issue("`lookup_many` fails on two empty slices of one `out` buffer")
def test_tables_without_ids_may_have_empty_slices_for_outputs(cluster: Cluster, name: str) -> None:
    with embank.connect(cluster.address) as client:
        wanted = [(client.table(f"{name}-{it}", 4), ids) for it, ids in enumerate([[1, 2], [], []])]
        try:
            client.lookup_many(wanted, out=np.split(np.empty((2, 4), np.float32), [2, 2]))
        except TypeError as error:
            expect(False, error)


@known_issue("In an outage `close` waits for `timeout` once for each job")
def test_close_waits_for_one_timeout_in_all(tmp_path: Path) -> None:
    timeout = 2
    with Cluster(tmp_path, servers=1, shards=1) as cluster:
        client = patiently(lambda: embank.connect(cluster.address, timeout=timeout))
        tables = [patiently(lambda name=name: counting_table(client, name)) for name in "abc"]
        for table in tables:
            patiently(lambda table=table: client.job(table.name, [table]))
            patiently(lambda table=table: table.lookup([1]))
        cluster.servers[0].pause()
        for table in tables:
            patiently(lambda table=table: table.job.step([(table, [1], ones(1, 1))]))
        began = time.monotonic()
        with contextlib.suppress(embank.UpdatesLost):
            client.close()
        waited = time.monotonic() - began
    expect(waited < 2 * timeout, f"it took {waited:.1f} s")


@known_issue("Trainers in different PID namespaces cannot share a cache")
def test_a_trainer_in_another_pid_namespace_joins_its_hosts_agent(cluster: Cluster, name: str) -> None:
    source = (
        "import embank, sys; client = embank.connect(sys.argv[1]);"
        "client.job(sys.argv[2], [client.table(sys.argv[2])], trainer=1, trainers=2)"
    )
    unshare = ["unshare", "--map-current-user", "--pid", "--fork"]
    with embank.connect(cluster.address) as client:
        client.job(name, [counting_table(client, name)], trainer=0, trainers=2)
        command = [*unshare, sys.executable, "-c", source, cluster.address, name]
        second = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S)
    expect("CannotShare" not in second.stderr, second.stderr[-300:])
    assert second.returncode == 0, second.stderr
