"""A row under a lease decays once for each step in which any host used it."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import embank

HOSTS, STEPS, ROWS, LR, DECAY = 3, 200, 100, 0.01, 0.001
USED = np.random.default_rng(0).random((HOSTS, STEPS + 2, ROWS)) < np.linspace(0.01, 1, ROWS)


@pytest.mark.parametrize("slack", [0.05, 0.5])
@pytest.mark.parametrize("prefetches", [False, True])
def test_a_row_decays_once_in_a_step_that_several_hosts_use_it_in(connect, name, slack, prefetches):
    """Every gradient is zero, so a row's value counts its decays."""
    rule, staleness = embank.Sgd(LR, DECAY), embank.Staleness(slack=slack)
    saved = connect().table(name, 1, optimizer=rule, init=embank.Uniform(1, 1.001), staleness=staleness)
    first = saved.read(range(ROWS))[0]

    def train(host, client):
        table = client.table(name)
        with client.job(name, [table], host=host, hosts=HOSTS) as job:
            for step in range(STEPS):
                ids = np.flatnonzero(USED[host, step])
                table.lookup(ids)
                if prefetches:
                    table.prefetch(np.flatnonzero(USED[host, step + 2]), 2)
                job.step([(table, ids, np.zeros((len(ids), 1), np.float32))])
            job.drain()
            return table.stats().pushed_early

    with ThreadPoolExecutor(HOSTS) as pool:
        assert not any(pool.map(train, range(HOSTS), [connect() for _ in range(HOSTS)]))
    decays = np.log(first / saved.read(range(ROWS))[0])[:, 0] / (LR * DECAY)
    excess = np.rint(decays) - USED[:, :STEPS].any(axis=0).sum(axis=0)
    assert not excess.any()


def test_it_does_so_if_one_host_does_not_prefetch(connect, name):
    steps, rows = 300, 400
    used = np.random.default_rng(0).random((HOSTS, steps + 2, rows)) < np.linspace(0.01, 1, rows) ** 2
    rule, staleness = embank.Sgd(LR, DECAY), embank.Staleness(slack=0.05)
    saved = connect().table(name, 1, optimizer=rule, init=embank.Uniform(1, 1.001), staleness=staleness)
    first = saved.read(range(rows))[0]

    def train(host, client):
        table = client.table(name)
        with client.job(name, [table], host=host, hosts=HOSTS) as job:
            for step in range(steps):
                ids = np.flatnonzero(used[host, step])
                table.lookup(ids)
                if host > 0:
                    table.prefetch(np.flatnonzero(used[host, step + 2]), 2)
                job.step([(table, ids, np.zeros((len(ids), 1), np.float32))])
            job.drain()
            return table.stats().pushed_early

    with ThreadPoolExecutor(HOSTS) as pool:
        assert not any(pool.map(train, range(HOSTS), [connect() for _ in range(HOSTS)]))
    decays = np.log(first / saved.read(range(rows))[0])[:, 0] / (LR * DECAY)
    excess = np.rint(decays) - used[:, :steps].any(axis=0).sum(axis=0)
    assert not excess.any(), excess[excess != 0]


@pytest.mark.parametrize("why", ["no room", "flush"])
def test_a_step_decays_a_row_once_though_one_host_sends_it_early(connect, name, why):
    rule, ids = embank.Sgd(LR, DECAY), np.arange(ROWS)
    saved = connect().table(
        name, 1, optimizer=rule, init=embank.Uniform(1, 1.001), staleness=embank.Staleness(adaptive=False)
    )
    first = saved.read(ids)[0]

    def train(host, client):
        table = client.table(name)
        with client.job(name, [table], host=host, hosts=2) as job:
            for _ in range(20):
                job.step([(table, ids, 0 * table.lookup(ids))])
                if why == "flush" and host == 1:
                    table.flush()
            job.drain()

    with ThreadPoolExecutor(2) as pool:
        list(pool.map(train, range(2), [connect(), connect(bytes=0) if why == "no room" else connect()]))
    np.testing.assert_allclose((1 - saved.read(ids)[0] / first) / (LR * DECAY), 20, atol=0.5)


def test_a_step_that_takes_several_pushes_decays_each_row_once():
    steps, rows, dim = 3, 6000, 1024  # Each host has 17 MB, and a push holds 16 MiB.
    used = np.random.default_rng(0).random((HOSTS, steps, rows)) < 0.7

    def train(host):
        with embank.connect(local.address, timeout=120, cache=embank.CacheConfig(wire="f32")) as client:
            table = client.table("ads")
            with client.job("run", [table], host=host, hosts=HOSTS) as job:
                for step in range(steps):
                    ids = np.random.default_rng(host).permutation(np.flatnonzero(used[host, step]))
                    job.step([(table, ids, np.zeros((len(ids), dim), np.float32))])
                job.drain()

    with embank.local(shards=1) as local:
        rule, staleness = embank.Sgd(LR, 0.1), embank.Staleness(slack=0.05)
        saved = local.table("ads", dim, optimizer=rule, init=embank.Uniform(1, 1.001), staleness=staleness)
        first = saved.read(range(rows))[0]
        with ThreadPoolExecutor(HOSTS) as pool:
            list(pool.map(train, range(HOSTS)))
        decays = np.log(first / saved.read(range(rows))[0])[:, 0] / (LR * 0.1)
    np.testing.assert_array_equal(np.rint(decays), used.any(axis=0).sum(axis=0))
