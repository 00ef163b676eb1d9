"""A cluster with one large table, whose servers can be destroyed, and a synchronous job that trains on it."""

import multiprocessing
import os
import shutil
import sys
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
from recovery import DIM, ROW_BYTES, zipf_ids
from runner import ROOT

import embank

sys.path += [str(ROOT), str(ROOT / "tests")]
from harness import NO_CACHE, Node, run_embank, wait_until
from testing.audit.hosts import OPERATOR, Network

Status = dict[str, Any]
SPAWN = multiprocessing.get_context("spawn")
ADDRESS, PATIENCE_S = f"{OPERATOR}:7400", 400
FILLERS, FILL_BATCH = 8, 32_768
HOSTS, JOB_BATCH, MODEL_S = 2, 512 * 26, 0.05


class FilledCluster:
    """Each server has a network namespace. It is built inside a sandbox, whose end stops every process."""

    def __init__(self, folder: Path, servers: int, shards: int, gigabytes: float) -> None:
        self.folder, self.network, self.mbit, self.made = folder, Network(), 0, 0
        self.rows = self.updates = int(gigabytes * 1e9 / ROW_BYTES)
        self.servers: list[Node] = []
        self.wiper = ThreadPoolExecutor(2)
        layout = ["--servers", servers, "--shards", shards, "--listen", ADDRESS, "--insecure"]
        self.coordinator = Node(folder / "map", ["coordinator", "--data", folder / "map", *layout]).start()
        for _ in range(servers):
            self.add()
        run_embank("init", ADDRESS).check_returncode()
        self.client = embank.connect(ADDRESS, timeout=PATIENCE_S, cache=NO_CACHE)
        self.client.table("t", DIM, optimizer=embank.RowwiseAdagrad(lr=0.01))
        with ProcessPoolExecutor(FILLERS, SPAWN) as pool:
            list(pool.map(fill, [self.rows] * FILLERS, range(FILLERS)))
        self.settle()

    def add(self) -> None:
        name, self.made = f"server-{self.made}", self.made + 1
        host, data = self.network.add_host(name), self.folder / name
        flags = [
            "--coordinator",
            ADDRESS,
            "--machine",
            name,
            "--listen",
            f"{host.address}:7401",
            "--insecure",
        ]
        server = Node(data, ["server", "--data", data, *flags, "--threads", 4, "--memory", "12GiB"])
        server.launcher, server.host = host.command([]), host
        if self.mbit:
            host.cap(self.mbit)
        self.servers.append(server.start())

    def cap(self, mbit: int) -> None:
        self.mbit = mbit
        for server in self.servers:
            server.host.cap(mbit)

    def destroy(self, *servers: Node) -> None:
        for server in servers:
            server.process.kill()
        for server in servers:
            self.servers.remove(server)
            self.wiper.submit(lambda it=server: (it.wait(), shutil.rmtree(it.data)))

    def running(self, status: Status) -> dict[int, Node]:
        by_pid = {it.pid: it for it in self.servers}
        return {it["id"]: by_pid[it["pid"]] for it in status["servers"] if it["pid"] in by_pid}

    def holders(self) -> list[Node]:
        """Those of the first shard: its primary, its backup, and then any archive."""
        status = self.client.status()
        shard, running = status["shards"][0], self.running(status)
        order = sorted(shard["in_sync"], key=lambda it: (it != shard["primary"], it == shard.get("archive")))
        return [running[it] for it in order]

    def is_whole(self, status: Status) -> bool:
        running, wanted = set(self.running(status)), status.get("tolerate", 1) + 1
        return all(
            it["state"] in ("healthy", "moving") and len(running.intersection(it["in_sync"])) >= wanted
            for it in status["shards"]
        )

    def seconds_until(self, condition: Callable[[Status], object]) -> float:
        began = time.monotonic()
        wait_until(lambda: condition(self.client.status()), "the cluster has recovered", PATIENCE_S)
        return time.monotonic() - began

    def settle(self, quiet_s: float = 4) -> None:
        """Waits until nothing has moved for `quiet_s`."""
        moved = time.monotonic()

        def is_quiet(status: Status) -> bool:
            nonlocal moved
            if not self.is_whole(status) or any(it["state"] != "healthy" for it in status["shards"]):
                moved = time.monotonic()
            return time.monotonic() > moved + quiet_s

        self.seconds_until(is_quiet)

    def forget_pages(self) -> None:
        """So that loading reads the disk."""
        os.sync()
        for path in self.folder.glob("server-*/shard-*/*"):
            try:
                with path.open("rb") as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            except FileNotFoundError:
                continue

    def check(self) -> None:
        counted = self.client.table_stats("t")
        assert counted == (self.rows, self.updates), (counted, self.rows, self.updates)


def fill(rows: int, number: int) -> None:
    gradients = np.random.default_rng(number).standard_normal((FILL_BATCH, DIM), np.float32)
    cache = embank.CacheConfig(bytes=0, wire="compact")
    with embank.connect(ADDRESS, timeout=PATIENCE_S, cache=cache) as client:
        table = client.table("t")
        for first in range(number * FILL_BATCH, rows, FILLERS * FILL_BATCH):
            ids = np.arange(first, min(first + FILL_BATCH, rows))
            table.update(ids, gradients[: len(ids)])


class Job:
    """Two hosts in step, with default settings, skewed ids and a model that sleeps."""

    def __init__(self, cluster: FilledCluster) -> None:
        self.cluster, self.ends = cluster, SPAWN.RawArray("d", 1 << 20)
        self.steps, self.last_step, self.updates = (SPAWN.Value("q", it) for it in (0, 1 << 20, 0))
        shared = f"job-{time.time_ns()}", cluster.rows, self.ends, self.steps, self.last_step, self.updates
        self.hosts = [SPAWN.Process(target=train, args=(it, *shared), daemon=True) for it in range(HOSTS)]

    def __enter__(self) -> "Job":
        for host in self.hosts:
            host.start()
        self.await_steps(40)
        return self

    def __exit__(self, failure: object, *_: object) -> None:
        self.last_step.value = self.steps.value + 20
        for host in [] if failure else self.hosts:
            host.join()
            assert host.exitcode == 0
        self.cluster.updates += self.updates.value

    def await_steps(self, count: int) -> None:
        target = self.steps.value + count
        wait_until(lambda: self.steps.value >= target, "the job trains", PATIENCE_S)

    def watch(self, action: Callable[[], object]) -> tuple[float, float]:
        """The steps a second while `action` ran, and the seconds of the longest."""
        began, first = time.monotonic(), self.steps.value
        action()
        speed = (self.steps.value - first) / (time.monotonic() - began)
        self.await_steps(1)
        return speed, float(np.diff(self.ends[first - 1 : self.steps.value]).max())

    def calm_speed(self, seconds: float) -> float:
        """It asks for the status as often as is done during a recovery."""
        end = time.monotonic() + seconds
        return self.watch(lambda: self.cluster.seconds_until(lambda _: time.monotonic() > end))[0]


def train(host: int, name: str, rows: int, ends: Any, steps: Any, last_step: Any, updates: Any) -> None:
    random, step = np.random.default_rng(), 0
    gradients = random.standard_normal((JOB_BATCH, DIM), np.float32)
    upcoming = [zipf_ids(random, rows, JOB_BATCH) for _ in range(2)]
    with embank.connect(ADDRESS, timeout=PATIENCE_S) as client:
        table = client.table("t")
        with client.job(name, [table], host=host, hosts=HOSTS) as job:
            while step < last_step.value:
                table.lookup(ids := upcoming.pop(0))
                upcoming.append(zipf_ids(random, rows, JOB_BATCH))
                table.prefetch(upcoming[-1], steps_ahead=2)
                time.sleep(MODEL_S)
                job.step([(table, ids, gradients[: len(ids)])])
                with updates.get_lock():
                    updates.value += len(ids)
                if host == 0:
                    ends[step], steps.value = time.monotonic(), step + 1
                step += 1
            job.drain()
