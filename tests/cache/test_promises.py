"""The read bound, the write bound and rising versions, at every call, while servers fail.

The table counts: SGD at rate 1 from zeros, and each worker pushes -1 in a column of its own. What the
shards have saved is learnt from exact reads by other clients, never from the cache under test.
"""

import bisect
import contextlib
import itertools
import os
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt
import pytest

import embank
from harness import Cluster, wait_until
from harness.process import PATIENCE_S

WORKERS = 4
IDS = np.random.default_rng(0).integers(2**64, size=64, dtype=np.uint64)
# The table's bounds, and the workers' `max_read_delay`.
TIGHT = embank.Staleness(read_bound=0, write_bound=1), 0.0
WATCHED = embank.Staleness(read_bound=24, write_bound=4, adaptive=False), 0.02
LOOSE = embank.Staleness(read_bound=500, write_bound=64, adaptive=False), 0.5
# Under these the workers stop holding gradients back whenever they notice each other.
ADAPTIVE = embank.Staleness(read_bound=500, write_bound=64), 0.5
PLANTED = Path(__file__).parents[2] / "target" / "planted"

# These workers share their table without a job on purpose: the bounds hold all the same.
pytestmark = pytest.mark.filterwarnings("ignore::embank.StalenessWarning")


def open_table(client: embank.Client, staleness: embank.Staleness) -> embank.Table:
    optimizer = embank.Sgd(lr=1.0)
    return client.table("tally", dim=WORKERS, optimizer=optimizer, init=embank.Zeros(), staleness=staleness)


class Job:
    """Workers that check their own calls against what a witness has seen on the shards."""

    def __init__(self, address: str, staleness: embank.Staleness, max_read_delay: float) -> None:
        self.address, self.staleness, self.max_read_delay = address, staleness, max_read_delay
        self.steps = [0] * WORKERS
        self.accepted = np.zeros((len(IDS), WORKERS), np.int64)
        self.stopping = threading.Event()
        # They are judged last, so that the worker whose fault they are can first say what that is.
        self.wrong_rows: list[Any] = []
        # The versions that the shards had by each time.
        self.saved: list[tuple[float, npt.NDArray[np.uint64]]] = [(0.0, np.zeros(len(IDS), np.uint64))]

    def connect(self, **cache: Any) -> embank.Client:
        config = embank.CacheConfig(max_read_delay=self.max_read_delay, **cache)
        return embank.connect(self.address, timeout=PATIENCE_S, cache=config)

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        with self.connect() as client, ThreadPoolExecutor(8) as pool:
            table = open_table(client, self.staleness)
            self.tasks = [pool.submit(self.train, worker) for worker in range(WORKERS)]
            self.tasks.append(pool.submit(self.witness, table))
            try:
                yield
            finally:
                self.stopping.set()
            for task in self.tasks:
                task.result()
            assert not self.wrong_rows, "a wrong row"
            assert (table.read(IDS)[0] == self.accepted).all(), "updates were lost or repeated"

    def advance(self) -> None:
        goals = [steps + 150 for steps in self.steps]

        def there() -> bool:
            for task in self.tasks:
                if task.done():
                    task.result()
            return all(steps >= goal for steps, goal in zip(self.steps, goals, strict=True))

        wait_until(there, "training goes on")

    def witness(self, table: embank.Table) -> None:
        while not self.stopping.wait(0.002):
            versions = table.read(IDS)[1]
            self.saved.append((time.monotonic(), versions))

    def train(self, worker: int) -> None:
        random = np.random.default_rng(worker)
        batches = (np.unique((len(IDS) * random.random(12) ** 3).astype(int)) for _ in itertools.count())
        shown = np.zeros(len(IDS), np.uint64)
        # One worker has no cache and one a cache that keeps evicting. The odd ones prefetch.
        with self.connect(bytes=[0, 4096, 1 << 20, 1 << 20][worker]) as client, self.connect() as bystander:
            table = open_table(client, self.staleness)
            shards = open_table(bystander, self.staleness)
            for rows, next_rows in itertools.pairwise(batches):
                if self.stopping.is_set():
                    return
                if random.random() < 0.03:
                    # Long enough for the others to move the rows on, and for the news to get old.
                    time.sleep(0.1)
                began = time.monotonic()
                values, versions = table.lookup(IDS[rows], versions=True)
                assert (versions >= shown[rows]).all(), "a version fell"
                shown[rows] = versions
                self.check_lookup(worker, rows, began, values, versions)
                if worker % 2:
                    table.prefetch(IDS[next_rows])
                table.update(IDS[rows], -np.eye(WORKERS, dtype=np.float32)[[worker] * len(rows)])
                self.accepted[rows, worker] += 1
                unsaved = self.accepted[rows, worker] - shards.read(IDS[rows])[0][:, worker]
                assert (unsaved <= self.staleness.write_bound).all(), "the write bound is broken"
                self.steps[worker] += 1

    def check_lookup(self, worker: int, rows: Any, began: float, values: Any, versions: Any) -> None:
        horizon = began - self.max_read_delay
        _, saved = self.saved[bisect.bisect(self.saved, horizon, key=lambda seen: seen[0]) - 1]
        assert (versions + self.staleness.read_bound >= saved[rows]).all(), "the read bound is broken"
        assert (values[:, worker] == self.accepted[rows, worker]).all(), "own updates are not read once"
        everyone = values.sum(axis=1)
        if not ((everyone - values[:, worker] <= versions) & (versions <= everyone)).all():
            self.wrong_rows.append((worker, values, versions))


@pytest.mark.parametrize(
    "settings", [TIGHT, WATCHED, LOOSE, ADAPTIVE], ids=["tight", "watched", "loose", "adaptive"]
)
def test_every_call_keeps_the_bounds_across_failovers(tmp_path: Path, settings: Any) -> None:
    with Cluster(tmp_path, servers=3) as cluster, (job := Job(cluster.address, *settings)).running():
        job.advance()
        killed = cluster.holders()[0]
        killed.kill()
        job.advance()
        killed.start()
        cluster.wait_until_redundant()
        paused = cluster.holders()[0]
        paused.pause()
        job.advance()
        paused.resume()
        job.advance()


def test_the_bounds_hold_on_a_calm_cluster() -> None:
    with embank.local() as client, (job := Job(client.address, *WATCHED)).running():
        for _ in range(3):
            job.advance()


def close_quietly(client: embank.Client) -> None:
    """A client that a failed test left open would lose its updates later, and change pytest's exit status."""
    with contextlib.suppress(embank.UpdatesLost):
        client.close()


@pytest.mark.parametrize("cache_bytes", [0, 1 << 20])
def test_calls_block_and_fail_at_the_bounds_while_nothing_answers(tmp_path: Path, cache_bytes: int) -> None:
    staleness, max_read_delay = WATCHED
    cache = embank.CacheConfig(bytes=cache_bytes, max_read_delay=max_read_delay)
    with Cluster(tmp_path, servers=1, shards=1) as cluster, contextlib.ExitStack() as on_failure:
        with embank.connect(cluster.address, timeout=PATIENCE_S) as client:
            open_table(client, staleness).read(IDS)
        ones = np.ones((len(IDS), WORKERS), np.float32)
        client = embank.connect(cluster.address, timeout=2.0, cache=cache)
        on_failure.callback(close_quietly, client)
        table = open_table(client, staleness)
        table.read([2**40])  # A first update waits until its host has heard a generation.
        cluster.servers[0].pause()
        for _ in range(4):
            table.update(IDS, ones)
        with pytest.raises(embank.Unavailable):
            table.update(IDS, ones)
            pytest.fail("the write bound is broken")
        with pytest.raises(embank.Unavailable):
            table.lookup(IDS)
            pytest.fail("a default row was served")
        cluster.servers[0].resume()

        def flushed() -> bool:
            with contextlib.suppress(embank.Unavailable):
                table.flush()
                return bool((table.lookup(IDS) == -4).all())
            return False

        wait_until(flushed, "the four accepted updates are saved")
        client.close()


@pytest.mark.parametrize(
    ("bug", "test", "complaint"),
    [
        ("ignores-clock", "calm_cluster", "the read bound is broken"),
        ("stale-after-read-delay", "calm_cluster", "the read bound is broken"),
        ("own-gradient-twice", "calm_cluster", "own updates are not read once"),
        ("in-flight-uncounted", "block_and_fail", "the write bound is broken"),
        ("default-row-on-timeout", "block_and_fail", "a default row was served"),
    ],
)
def test_these_tests_catch_a_planted_bug(bug: str, test: str, complaint: str) -> None:
    assert PLANTED.exists(), "run `make planted` first"
    command = [sys.executable, "-m", "pytest", "-x", "--tb=line", __file__, "-k", f"{test} and not planted"]
    environment = {**os.environ, "PYTHONPATH": str(PLANTED), "EMBANK_PLANTED": bug}
    done = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=2 * PATIENCE_S)
    assert done.returncode == 1 and complaint in done.stdout, done.stdout + done.stderr
