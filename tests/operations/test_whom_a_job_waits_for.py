"""`embank top` and the metrics name the host or the server that holds a synchronous job up."""

import re
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import numpy as np
import pytest

import embank
from harness import Cluster, wait_until
from harness.disk import FaultyDisk

HOSTS = 3
DELAY_MS = 400


@contextmanager
def training(cluster: Cluster, compute: Callable[[int], object] = lambda host: None) -> Iterator[None]:
    """Runs a synchronous job, whose hosts call `compute` between each lookup and its gradients."""
    ids, is_over, goes_on = np.arange(1000), threading.Event(), []
    has_stepped = threading.Event()
    # The hosts agree on the last step, and meet nowhere else, so all their waiting is in embank's calls.
    lock = threading.Lock()

    def takes_step(number: int) -> bool:
        with lock:
            if number == len(goes_on):
                goes_on.append(not is_over.is_set())
            return bool(goes_on[number])

    def train(host: int) -> None:
        with embank.connect(cluster.address) as client:
            table = client.table("t", dim=4, optimizer=embank.Sgd(lr=0.1), init=embank.Zeros())
            job, number = client.job("job", [table], host=host, hosts=HOSTS), 0
            while takes_step(number):
                rows = table.lookup(ids)
                compute(host)
                job.step([(table, ids, np.ones_like(rows))])
                number += 1
                if number == 3:
                    has_stepped.set()

    with ThreadPoolExecutor(HOSTS) as pool:
        hosts = [pool.submit(train, host) for host in range(HOSTS)]
        try:
            wait_until(lambda: has_stepped.is_set() or any(host.done() for host in hosts), "the job runs")
            yield
        finally:
            is_over.set()
        for host in hosts:
            host.result()


def top(cluster: Cluster, seconds: int = 5) -> tuple[float, str, float]:
    """A step's wait, who is slowest, and by how much."""
    screen = cluster.run("top", "--once", "--interval", seconds)
    found = re.search(r"^wait +([\d.]+) ms a step.*^slowest +(\w+ \d+) \(([\d.]+) ms", screen, re.M | re.S)
    assert found, screen
    return float(found[1]), found[2], float(found[3])


def largest(cluster: Cluster, metric: str) -> int:
    """The label under which all servers together have counted most."""
    pages = "".join(cluster.get(server, "/metrics")[1] for server in cluster.servers)
    labels, values = zip(*re.findall(rf'^{metric}_total{{\w+="(\d+)"}} (\S+)', pages, re.M), strict=True)
    return int(np.bincount(list(map(int, labels)), list(map(float, values))).argmax())


@pytest.mark.parametrize("slow", [0, 2])
def test_a_slow_host_is_named(tmp_path, slow):
    with (
        Cluster(tmp_path) as cluster,
        training(cluster, lambda host: time.sleep((host == slow) * DELAY_MS / 1e3)),
    ):
        step_wait_ms, slowest, its_ms = top(cluster)
        assert largest(cluster, "embank_round_late_host_seconds") == slow
    assert slowest == f"host {slow}" and its_ms > DELAY_MS / 2
    assert step_wait_ms > DELAY_MS / 3, "two of the three hosts wait for it"


def test_a_host_that_hangs_is_named_though_no_round_ends(tmp_path):
    may_run = threading.Event()
    may_run.set()
    with Cluster(tmp_path) as cluster, training(cluster, lambda host: host != 1 or may_run.wait()):
        may_run.clear()
        try:
            cluster.run("top", "--once", "--interval", 2)
            _, slowest, its_ms = top(cluster)
        finally:
            may_run.set()
    assert slowest == "host 1" and its_ms > 2000


def test_a_server_with_a_slow_disk_is_named_and_not_its_partners(tmp_path):
    cluster = Cluster(tmp_path)
    disk = FaultyDisk(cluster.servers[1], slow_sync_ms=DELAY_MS)
    with cluster, training(cluster):
        slow = cluster.id_of(cluster.servers[1])
        disk.slow_down()
        _, slowest, its_ms = top(cluster)
        assert largest(cluster, "embank_round_save_seconds") == slow
        # Workers report once a second, so their reports in that screen still counted quick steps from before.
        step_wait_ms = top(cluster, seconds=2)[0]
    assert slowest == f"server {slow}" and its_ms > DELAY_MS / 2
    assert step_wait_ms > DELAY_MS / 2
