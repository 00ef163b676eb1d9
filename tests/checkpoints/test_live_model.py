"""Synchronous jobs train tables with a retention, and readers follow their deltas, while nodes fail.

It was written from the documents alone. Clients record what they get, and the record is judged at the end.
In the table `live` only a deletion may remove a row, so here a row that vanishes is a violation too. Each
host has a column that counts its updates and one that sums their tags. The deleter writes the number of its
turn into a last column of the doomed rows, and then deletes them.
"""

import hashlib
import os
import pickle
import random
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
import pytest

import embank
from embank.serving import Reader
from harness import NO_CACHE, Cluster, embank_command, expire_all_rows, wait_until
from harness.process import PATIENCE_S

SEED = int(os.environ.get("LIVE_SEED", 0))
ROUNDS = int(os.environ.get("LIVE_ROUNDS", 1))
"""How often each kind of fault strikes."""

HOSTS, SHARDS, DIM, MAX_ROWS, READ_DELAY_S = 3, 4, 7, 2000, 0.3
IDS, DOOMED, KEPT = np.arange(512), slice(0, 16), slice(16, None)
COUNTS, TAGS, TURN = slice(0, HOSTS), slice(HOSTS, 2 * HOSTS), 2 * HOSTS
TAG_SUMS = np.append(0, np.cumsum(np.random.default_rng(0).integers(1, 16, 1_000_000)))
COUNTER = {"dim": DIM, "optimizer": embank.Sgd(lr=1.0), "init": embank.Zeros()}
FAULTS = ["kill", "wipe", "pause", "kill all", "kill coordinator and server", "kill exporters and server"]


@dataclass
class View:
    """Rows of `live`, which must show all that was saved by `since`, and nothing begun after `until`."""

    since: float
    until: float
    rows: np.ndarray


@dataclass
class Record:
    reads: list[View] = field(default_factory=list)
    served: list[View] = field(default_factory=list)
    lookups: list[View] = field(default_factory=list)
    """Of the doomed rows only."""
    drains: list[tuple[float, int, np.ndarray]] = field(default_factory=list)
    """When it returned, the host, and how many updates that had made to each row."""
    turns: list[tuple[float, float, float, float]] = field(default_factory=list)
    """When the deleter began to write, had flushed, began to delete, and had deleted."""


class Run:
    """What the clients do. They are threads, each with a client of its own."""

    def __init__(self, address: str, last_step: float = np.inf) -> None:
        self.address, self.record, self.is_over = address, Record(), threading.Event()
        self.last_step = {"counting": last_step, "admitting": last_step}
        self.step = dict.fromkeys(self.last_step, 0)

    def finish(self) -> None:
        self.is_over.set()
        self.last_step = {job: step + 20 for job, step in self.step.items()}

    def connect(self, cache: embank.CacheConfig = NO_CACHE) -> embank.Client:
        return embank.connect(self.address, timeout=PATIENCE_S, cache=cache)

    def count(self, host: int) -> int:
        """Trains `live` and `churn` in one job, and returns the number of its updates to `churn`."""
        made, churned, step = np.zeros(len(IDS), np.int64), 0, 0
        with self.connect(embank.CacheConfig(wire="f32", max_read_delay=READ_DELAY_S)) as client:
            live, churn = client.table("live"), client.table("churn")
            with client.job("counting", [live, churn], host=host, hosts=HOSTS) as job:
                while step < self.last_step["counting"]:
                    ids, began = np.union1d(IDS[DOOMED], batch(host, step, len(IDS))), time.time()
                    rows = live.lookup(ids)[DOOMED]
                    self.record.lookups.append(View(began - 1.01 * READ_DELAY_S, time.time(), rows))
                    live.prefetch(np.union1d(IDS[DOOMED], batch(host, step + 2, len(IDS))), steps_ahead=2)
                    made[ids] += 1
                    gradients = np.zeros((len(ids), DIM), np.float32)
                    gradients[:, host] = -1
                    gradients[:, HOSTS + host] = TAG_SUMS[made[ids] - 1] - TAG_SUMS[made[ids]]
                    drifting = batch(host, step, 2000) + 10 * step
                    churn.lookup(drifting)
                    ones = np.ones((len(drifting), DIM), np.float32)
                    job.step([(live, ids, gradients), (churn, drifting, ones)])
                    churned += len(drifting)
                    self.step["counting"] = step = step + 1
                    if step % 200 == 0:
                        job.drain()
                        self.record.drains.append((time.time(), host, made.copy()))
                job.drain()
                self.record.drains.append((time.time(), host, made))
        return churned

    def admit(self, host: int) -> list[bytes]:
        """Trains with `min_count` and every default, and returns a digest of each lookup and of the end."""
        digests: list[bytes] = []
        with self.connect(embank.CacheConfig()) as client:
            settings = {"optimizer": embank.Adagrad(lr=0.05), "retention": embank.Retention(min_count=2)}
            table = client.table("admitted", dim=16, **settings)
            with client.job("admitting", [table], host=host, hosts=HOSTS) as job:
                while (step := len(digests)) < self.last_step["admitting"]:
                    rows = table.lookup(ids := batch(host, step, 50_000))
                    digests.append(hashlib.sha256(rows).digest())
                    table.prefetch(batch(host, step + 2, 50_000), steps_ahead=2)
                    job.step([(table, ids, rows - np.float32(np.sin(step)))])
                    self.step["admitting"] = step
                job.drain()
                return [*digests, hashlib.sha256(table.read(np.arange(50_000))[0]).digest()]

    def delete(self) -> None:
        with self.connect() as client:
            live, gradients = client.table("live"), np.zeros((len(IDS[DOOMED]), DIM), np.float32)
            while not self.is_over.wait(0.1):
                gradients[:, TURN], began = -len(self.record.turns) - 1, time.time()
                live.update(IDS[DOOMED], gradients)
                live.flush()
                flushed = time.time()
                time.sleep(0.4)
                deleting = time.time()
                live.delete(IDS[DOOMED])
                self.record.turns.append((began, flushed, deleting, time.time()))

    def observe(self) -> None:
        with self.connect() as client:
            live = client.table("live")
            while not self.is_over.wait(0.02):
                began, rows = time.time(), live.read(IDS)[0]
                self.record.reads.append(View(began, time.time(), rows))

    def serve(self, reader: Reader) -> None:
        while not self.is_over.wait(0.02):
            if reader.refresh():
                self.record.served.append(View(reader.as_of.timestamp(), time.time(), reader.lookup(IDS)))


def batch(host: int, step: int, ids: int) -> np.ndarray:
    """Distinct ids, as skewed as Zipf's."""
    return np.unique((ids ** np.random.default_rng([SEED, host, step]).random(128)).astype(np.int64))


def violations(record: Record) -> Counter[str]:
    broken: Counter[str] = Counter()
    turns = np.array([(0, 0, 0, np.inf), *record.turns])  # Turn 0 stands for a row that has none.
    began, flushed, deleting, deleted = turns.T
    read_ends = [read.until for read in record.reads]
    for name, views in ("read", record.reads), ("reader", record.served), ("lookup", record.lookups):
        last = np.zeros(1)
        for view in views:
            turn = view.rows[DOOMED, TURN].astype(int)
            is_known = (turn >= 0) & (turn < len(turns))
            turn = np.where(is_known, turn, 0)
            broken[f"{name}: a turn before its time"] += (~is_known | (began[turn] > view.until)).any()
            broken[f"{name}: a deleted row"] += (deleted[turn] < view.since).any()
            if name == "lookup":
                continue
            for alive in np.flatnonzero((flushed < view.since) & (view.until < deleting)):
                broken[f"{name}: a row is gone before its deletion"] += (turn != alive).any()
            counts = view.rows[KEPT, COUNTS].astype(int)
            broken[f"{name}: wrong tags"] += (view.rows[KEPT, TAGS] != TAG_SUMS[counts]).any()
            broken[f"{name}: a row went back"] += (counts < last).any()
            last = counts
            if earlier := np.searchsorted(read_ends, view.since):
                shown = record.reads[earlier - 1].rows[KEPT, COUNTS]
                broken[f"{name}: lacks what a read had shown"] += (counts < shown).any()
            drained = {host: made for returned, host, made in record.drains if returned < view.since}
            for host, made in drained.items():
                broken[f"{name}: lacks what was drained"] += (counts[:, host] < made[KEPT]).any()
    return +broken


def strike(cluster: Cluster, fault: str, draw: random.Random, restart_exporters: Callable[[], None]) -> None:
    victim = cluster.holders(draw.randrange(SHARDS))[draw.random() < 0.25]
    down = [victim, *cluster.coordinators] if "coordinator" in fault else [victim]
    if fault == "pause":
        victim.pause()
    elif fault == "wipe":
        victim.destroy()
    elif fault == "kill all":
        cluster.kill_all()
        down = cluster.coordinators + cluster.servers
    else:
        for node in down:
            node.kill()
    if "exporters" in fault:
        restart_exporters()
    time.sleep(draw.uniform(0, 3))
    if fault == "pause":
        victim.resume()
    else:
        for node in [node.spawn() for node in down]:
            node.wait_until_ready()
    # A status may be older than the fault, so every shard first has to take a write.
    with embank.connect(cluster.address, timeout=PATIENCE_S) as client:
        client.table("probe", **COUNTER).update(IDS, np.ones((len(IDS), DIM), np.float32))
    cluster.wait_until_redundant()


def catch_up(reader: Reader) -> None:
    now = time.time()
    wait_until(lambda: reader.refresh() and reader.as_of.timestamp() > now, "the reader has caught up")


@pytest.mark.filterwarnings("ignore::embank.StalenessWarning")  # The deleter is outside the job.
def test_jobs_deletions_and_readers_keep_their_promises_while_nodes_fail(tmp_path: Path) -> None:
    draw, exporters = random.Random(SEED), []

    def stop_exporters() -> None:
        while exporters:
            exporter = exporters.pop()
            assert exporter.poll() is None, "an exporter gave up"
            exporter.kill()
            exporter.wait()

    def restart_exporters() -> None:
        stop_exporters()
        for name in "live", "churn":
            command = [*embank_command(), "export", cluster.address, name, tmp_path / name, "--follow"]
            exporters.append(subprocess.Popen([*command, "--every", "0.1"], stdout=subprocess.DEVNULL))

    with (
        ThreadPoolExecutor(2 * HOSTS + 3) as pool,
        Cluster(tmp_path / "cluster", servers=4, shards=SHARDS) as cluster,
        (run := Run(cluster.address)).connect() as client,
    ):
        leased = {"staleness": embank.Staleness(read_bound=32, write_bound=16, slack=4.0), **COUNTER}
        live = client.table("live", retention=embank.Retention(ttl=3600, max_rows=10**6), **leased)
        churn = client.table("churn", retention=embank.Retention(min_count=2, max_rows=MAX_ROWS), **leased)
        for name in "live", "churn":
            client.export(name, tmp_path / name)
        live_reader, churn_reader = Reader(tmp_path / "live"), Reader(tmp_path / "churn")
        try:
            restart_exporters()
            counting, admitting = (pool.map(job, range(HOSTS)) for job in (run.count, run.admit))
            others = [pool.submit(run.delete), pool.submit(run.observe), pool.submit(run.serve, live_reader)]
            for fault in draw.sample(FAULTS * ROUNDS, len(FAULTS) * ROUNDS):
                time.sleep(draw.uniform(0.5, 1.5))
                print(f"{time.time():.3f} {fault}, at steps {run.step}")
                strike(cluster, fault, draw, restart_exporters)
            run.finish()
            churned, digests = sum(counting), list(admitting)
            for other in others:
                other.result()

            assert not violations(run.record)
            rows = live.read(IDS)[0]
            for host, made in {host: made for _, host, made in run.record.drains}.items():
                assert (rows[KEPT, host] == made[KEPT]).all()
            wait_until(lambda: client.table_stats("churn")[0] <= MAX_ROWS, "the table is within its limit")
            shards = churn.stats(shards=True).shards
            assert shards.updates == churned and shards.rows > MAX_ROWS / 2
            drifted = np.arange(10 * run.last_step["counting"] + 2000)
            for reader, table, ids in (live_reader, live, IDS), (churn_reader, churn, drifted):
                catch_up(reader)
                assert (reader.lookup(ids) == table.read(ids)[0]).all()
                assert reader.rows == client.table_stats(table.name)[0]
            client.table("churn", retention=embank.Retention(ttl=1))
            expire_all_rows(client, "churn")
            wait_until(lambda: churn_reader.refresh() and not churn_reader.rows, "all rows have expired")
        finally:
            run.finish()
            (tmp_path / "record.pickle").write_bytes(pickle.dumps(run.record))
            stop_exporters()

    with Cluster(tmp_path / "calm", servers=4, shards=SHARDS) as cluster, ThreadPoolExecutor(HOSTS) as pool:
        assert list(pool.map(Run(cluster.address, len(digests[0]) - 1).admit, range(HOSTS))) == digests
    counts = {name: len(calls) for name, calls in vars(run.record).items()}
    print(counts, f"{sum(map(len, digests))} digests", shards)
    assert all(counts.values())
