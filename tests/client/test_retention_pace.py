"""Rows go on time and in the stated order, whatever else the cluster has to do."""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import embank
from harness import Cluster, wait_until


@pytest.fixture
def one_shard(tmp_path):
    with Cluster(tmp_path, servers=1, shards=1) as cluster, embank.connect(cluster.address) as client:
        yield client


def train(table, ids):
    table.update(ids, np.ones((len(ids), 4), np.float32))
    table.flush()


def test_a_small_write_bound_leaves_popular_rows_their_advantage(one_shard):
    limit, bounds = embank.Retention(max_rows=1200), embank.Staleness(write_bound=1)
    table = one_shard.table("ads", 4, staleness=bounds, retention=limit)
    for _ in range(200):
        train(table, np.repeat(np.arange(100), 10))
    popular = table.read(np.arange(100))[0]
    for ids in np.arange(1000, 2000), np.arange(2000, 2200):
        time.sleep(2)
        train(table, ids)
    wait_until(lambda: one_shard.table_stats("ads")[0] <= 1200, "rows are evicted")
    np.testing.assert_array_equal(table.read(np.arange(100))[0], popular)


def test_another_jobs_straggler_does_not_hold_up_an_eviction(one_shard):
    with embank.connect(one_shard.address) as early, embank.connect(one_shard.address) as late:
        tables = [it.table("other", 4) for it in (early, late)]
        jobs = [it.client.job("run", [it], host=host, hosts=2) for host, it in enumerate(tables)]
        jobs[0].step([(tables[0], [1], np.ones((1, 4), np.float32))])
        time.sleep(1)
        train(one_shard.table("ads", 4, staleness=embank.Staleness(adaptive=False)), np.arange(5000))
        one_shard.table("ads", retention=embank.Retention(max_rows=1000))
        try:
            wait_until(lambda: one_shard.table_stats("ads")[0] <= 1000, "rows are evicted", 45)
        finally:
            jobs[1].step([])
            with ThreadPoolExecutor() as pool:
                list(pool.map(embank.Job.close, jobs))
