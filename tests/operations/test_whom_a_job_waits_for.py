"""`embank top` and the metrics name the host or the server that holds a synchronous job up."""

import os
import re
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import numpy as np
import pytest

import embank
from harness import Cluster, free_port, wait_until
from harness.cluster import http_get
from harness.disk import FaultyDisk

HOSTS = 3
DELAY_MS = 400


@contextmanager
def training(
    cluster: Cluster,
    compute: Callable[[int], object] = lambda host: None,
    load: Callable[[int], object] = lambda host: None,
    regroups: bool = False,
) -> Iterator[None]:
    """Runs a synchronous job, whose hosts call `load` before each lookup, and `compute` after it."""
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
            place, number = {"host": host, "hosts": HOSTS}, 0
            job = client.job("job", [table], **{"term": 1, "host": 0, "hosts": 1} if regroups else place)
            if regroups:
                time.sleep(2)  # So that it reports from its first place too.
                job.regroup(term=2, first_step=0, **place)
            while takes_step(number):
                load(host)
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


def top(cluster: Cluster) -> tuple[float, str, float]:
    """A step's wait, who is slowest, and by how much."""
    screen = cluster.run("top", "--once", "--interval", 5)
    found = re.search(r"^wait +([\d.]+) ms a step.*^slowest +(\w+ \d+) \(([\d.]+) ms", screen, re.M | re.S)
    assert found, screen
    return float(found[1]), found[2], float(found[3])


def largest(cluster: Cluster, metric: str) -> int:
    """The label under which all servers together have counted most."""
    pages = "".join(cluster.get(server, "/metrics")[1] for server in cluster.servers)
    labels, values = zip(*re.findall(rf'^{metric}_total{{\w+="(\d+)"}} (\S+)', pages, re.M), strict=True)
    return int(np.bincount(list(map(int, labels)), list(map(float, values))).argmax())


def test_hosts_are_counted_by_their_places_in_the_present_term(tmp_path):
    with Cluster(tmp_path) as cluster, training(cluster, regroups=True):
        screen = cluster.run("top", "--once", "--interval", 3)
    assert re.search(rf"^job +{HOSTS} ", screen, re.M), screen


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


def test_a_slow_loader_is_named_though_an_all_reduce_makes_all_hosts_equally_late(tmp_path):
    all_reduce, metrics = threading.Barrier(HOSTS), f"127.0.0.1:{free_port()}"
    with (
        Cluster(tmp_path, coordinator_flags=["--metrics-listen", metrics]) as cluster,
        training(cluster, lambda _: all_reduce.wait(), lambda host: time.sleep((host == 1) * DELAY_MS / 1e3)),
    ):
        screen = cluster.run("top", "--once", "--interval", 5)
        page = http_get(f"http://{metrics}/metrics")[1]
    step_ms, its_ms = re.search(r"^job +3 +([\d.]+) .* host 1's loader \((\d+)\)$", screen, re.M).groups()
    assert float(step_ms) > DELAY_MS * 0.8 and int(its_ms) > DELAY_MS / 2
    assert re.search(r"^slowest +host 1 ", screen, re.M)
    loading = dict(re.findall(r'^embank_job_loading_seconds_total{name="job",host="(\d)"} (\S+)', page, re.M))
    assert len(loading) == HOSTS and max(loading, key=lambda host: float(loading[host])) == "1"


def test_traffic_is_shown_by_table(tmp_path):
    ids, metrics = np.arange(1000), f"127.0.0.1:{free_port()}"
    with (
        Cluster(tmp_path, coordinator_flags=["--metrics-listen", metrics]) as cluster,
        embank.connect(cluster.address, cache=embank.CacheConfig(bytes=0)) as client,
        ThreadPoolExecutor(1) as background,
    ):
        tables = [client.table(name, dim=dim) for name, dim in [("narrow", 4), ("wide", 12), ("idle", 4)]]
        screen, steps = background.submit(cluster.run, "top", "--once", "--interval", 5), 0
        while not screen.done():
            for table in tables[:2]:
                table.update(ids, np.ones_like(table.lookup(ids)))
            client.flush()
            steps += 1

        def pushed() -> list[float]:
            page = http_get(f"http://{metrics}/metrics")[1]
            return list(map(float, re.findall(r"^embank_table_rows_pushed_total\S+ (\S+)", page, re.M)))

        wait_until(lambda: pushed() == [steps * len(ids)] * 2, "every row is counted, once")
    shares = re.findall(r"^(\w+) +(\d+)% +\d", screen.result().partition("TABLE")[2], re.M)
    assert [(name, round(int(share) / 25)) for name, share in shares] == [("wide", 3), ("narrow", 1)]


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
    # With a third server, its shards would move away before the last screen.
    cluster = Cluster(tmp_path, servers=2)
    disk = FaultyDisk(cluster.servers[1], slow_sync_ms=DELAY_MS)
    is_slow, steps = threading.Event(), [0] * HOSTS

    def load(host: int) -> None:
        # A screen shows means, and its first figures can be a second old. So the quick steps in it are fixed.
        steps[host] += 1
        assert steps[host] <= 3 or is_slow.wait(60)

    with cluster, training(cluster, load=load), ThreadPoolExecutor(1) as background:
        disk.slow_down()
        is_slow.set()
        first_screen = background.submit(top, cluster)
        slow = cluster.id_of(cluster.servers[1])
        # Workers report once a second, so their next reports still count quick steps from before.
        cluster.run("top", "--once", "--interval", 2)
        step_wait_ms = top(cluster)[0]
        _, slowest, its_ms = first_screen.result()
        assert largest(cluster, "embank_round_save_seconds") == slow
    assert slowest == f"server {slow}" and its_ms > DELAY_MS / 2
    assert step_wait_ms > DELAY_MS / 2


def test_a_solo_trainer_is_listed_and_a_client_that_only_reads_is_not(tmp_path):
    metrics = f"127.0.0.1:{free_port()}"

    def found(pattern: str) -> list[str]:
        return re.findall(pattern, http_get(f"http://{metrics}/metrics")[1], re.M)

    with (
        Cluster(tmp_path, coordinator_flags=["--metrics-listen", metrics]) as cluster,
        embank.connect(cluster.address) as trainer,
        embank.connect(cluster.address) as reader,
    ):
        table = trainer.table("t", dim=4)
        reader.table("t").lookup([2])
        wait_until(lambda: found("^embank_workers 1"), "the reader reports")
        assert not found("^embank_job_steps_total{")
        for _ in range(3):
            table.update([1], table.lookup([1]))
        own_steps = rf'^embank_job_steps_total{{name="{os.getpid()}@.*}} (\S+)'
        wait_until(lambda: list(map(float, found(own_steps))) == [3], "the trainer's steps are counted")
