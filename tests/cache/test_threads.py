"""Threads that share one client."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import embank
from harness import Cluster, wait_until
from harness.disk import FaultyDisk


def test_a_wide_update_gets_its_turn_among_narrow_ones(tmp_path):
    cluster, stop = Cluster(tmp_path, servers=1, shards=16), threading.Event()
    disk = FaultyDisk(cluster.servers[0], slow_sync_ms=20)
    with cluster, embank.connect(cluster.address, timeout=20) as client, ThreadPoolExecutor(64) as pool:
        table = client.table("t", 1, staleness=embank.Staleness(write_bound=1))
        disk.slow_down()

        def update_for_ever(row):
            while not stop.is_set():
                table.update([row], [[1]])

        narrow = [pool.submit(update_for_ever, row) for row in range(64)]
        try:
            wait_until(lambda: table.stats().updates_accepted > 200, "the threads are under way")
            end = time.monotonic() + 60
            while (began := time.monotonic()) < end:
                table.update(np.arange(1000, 2000), np.ones((1000, 1), np.float32))
                assert time.monotonic() - began < 4
        finally:
            stop.set()
        assert not any(it.exception() for it in narrow)


@pytest.mark.parametrize("pause_s", [0.5, 2, 8])
def test_a_read_ends_though_the_bounds_change_while_it_waits(cluster, name, pause_s):
    with (
        embank.connect(cluster.address, timeout=40) as first,
        embank.connect(cluster.address) as second,
        ThreadPoolExecutor() as pool,
    ):
        tables = [client.table(name, 1) for client in (first, second)]
        jobs = [it.client.job(name, [it], host=host, hosts=2) for host, it in enumerate(tables)]
        jobs[0].step([(tables[0], [1], [[1]])])
        read = pool.submit(tables[0].read, [1])
        time.sleep(pause_s)  # Nothing tells when the read has reached its shard, or the shard has the bounds.
        first.table(name, staleness=embank.Staleness(read_bound=100))
        time.sleep(pause_s)
        jobs[1].step()
        assert read.result(timeout=4)[1] == [1]
