"""A job that takes no step for a while loses no row: not to expiry, and not to another's load."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import numpy as np
import pytest
from trainers import Trainer

import embank
from harness import Cluster, keep_training, wait_until

COUNTING = {"dim": 1, "optimizer": embank.Sgd(1.0), "init": embank.Zeros()}
LEASED = embank.Staleness(slack=1, adaptive=False)
IDS = np.arange(100)


@pytest.fixture
def own(tmp_path):
    with Cluster(tmp_path, servers=3, shards=2) as cluster:
        yield cluster


def add(table, ids):
    table.update(ids, -np.ones((len(ids), 1), np.float32))


def counts(table, ids=IDS):
    return set(table.read(ids)[0][:, 0])


def test_only_the_tables_that_are_trained_age_and_those_on_every_shard(own, tmp_path):
    with embank.connect(own.address, timeout=60) as client:
        frozen = client.table("frozen", **COUNTING, retention=embank.Retention(ttl=4))
        busy = client.table("busy", **COUNTING, retention=embank.Retention(ttl=7))
        add(frozen, IDS)
        add(busy, IDS)
        client.flush()
        wait_until(lambda: add(busy, [1000]) or counts(busy) == {0}, "expiry")
        add(frozen, IDS)
        client.flush()
        assert counts(frozen) == {2}


def test_overwrites_of_other_rows_age_none(own):
    with embank.connect(own.address, timeout=60) as client:
        table = client.table("ads", **COUNTING, retention=embank.Retention(ttl=4))
        add(table, IDS)
        table.flush()
        for first in range(1000, 29_000, 1000):
            table.overwrite(IDS + first, np.ones((len(IDS), 1), np.float32))
            time.sleep(0.25)
        assert counts(table) == {1}


@pytest.mark.parametrize("has_job", [False, True])
def test_updates_with_no_ids_age_no_row(own, has_job):
    with embank.connect(own.address, timeout=60) as client:
        table = client.table("ads", **COUNTING, retention=embank.Retention(ttl=4))
        job = client.job("run", [table]) if has_job else None
        for ids in [IDS] + 28 * [IDS[:0]]:
            add(table, ids)
            if job:
                job.step()
            table.flush()
            time.sleep(0.25)
        assert counts(table) == {1}


def test_an_update_in_a_jobs_open_step_finds_its_row_or_is_reported(own, recwarn):
    with embank.connect(own.address, timeout=60) as client:
        table = client.table("ads", **COUNTING, retention=embank.Retention(ttl=6))
        with keep_training(own.address, "ads"), client.job("run", [table]) as job:
            add(table, IDS)
            job.step()
            job.drain()
            time.sleep(3.5)
            alive = counts(table)
            add(table, IDS[:50])
            time.sleep(5.5)
            job.step()
            job.drain()
            assert counts(table, IDS[:50]) == {2} or alive != {1} or table.stats().updates_overtaken
            wait_until(lambda: counts(table, IDS[50:]) == {0}, "the others' expiry")


def test_a_load_waits_for_an_idle_job_after_a_failover_until_it_has_drained(tmp_path):
    with Cluster(tmp_path, servers=3, shards=1) as cluster, ExitStack() as stack:
        loader, *hosts = (stack.enter_context(embank.connect(cluster.address, timeout=60)) for _ in range(3))
        jobs = [
            client.job("run", [client.table("ads", **COUNTING, staleness=LEASED)], host=host, hosts=2)
            for host, client in enumerate(hosts)
        ]

        def train(job):
            for _ in range(5):
                add(job.tables[0], IDS)
                job.step()
            job._native.settle()

        with ThreadPoolExecutor(2) as pool:
            list(pool.map(train, jobs))
            assert loader._connect().is_held("ads", None)
            cluster.holders(0)[0].process.kill()
            for job in jobs:
                counts(job.tables[0])
            assert loader._connect().is_held("ads", None)
            assert not loader._connect().is_held("ads", "run")
            list(pool.map(embank.Job.drain, jobs))
            assert not loader._connect().is_held("ads", None)


def test_after_a_failover_a_dead_host_holds_only_the_tables_that_it_has_stepped(tmp_path):
    with Cluster(tmp_path, servers=3, shards=1) as cluster, embank.connect(cluster.address) as client:
        for name in "idle", "busy":
            place = {"hosts": 2, "settings": {"staleness": LEASED}}
            with ExitStack() as stack:
                hosts = [
                    stack.enter_context(Trainer(cluster.address, name, host=it, **place)) for it in (0, 1)
                ]
                last = "job.drain(), client.close()" if name == "idle" else "job._native.settle()"
                for host in hosts:
                    host.begin(f"[step(table) for _ in range(5)], {last}")
                for host in hosts:
                    host.result()
        cluster.holders(0)[0].kill()
        assert not client._connect().is_held("idle", None)
        assert client._connect().is_held("busy", None)


def test_a_slow_step_changes_no_bit_of_a_solo_jobs_int16_rows(own):
    def train(name, pause):
        cache = embank.CacheConfig(flush_interval=600)
        with embank.connect(own.address, timeout=60, cache=cache) as client:
            rule, draw = embank.Sgd(0.1, weight_decay=0.01), np.random.default_rng(0)
            table = client.table(name, 8, optimizer=rule, init=embank.Zeros(), storage="int16")
            with client.job(name, [table]) as job:
                for step in range(30):
                    if step == 10:
                        table.flush()
                    rows = table.lookup(ids := draw.zipf(1.3, 200) % 500)
                    time.sleep(pause * (step == 10))
                    job.step([(table, ids, draw.normal(size=rows.shape).astype("f"))])
            return table.read(np.arange(500))[0]

    np.testing.assert_array_equal(train("quick", 0), train("slow", 1.3))
