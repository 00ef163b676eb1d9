"""Jobs that are promised to be exact are so with all other settings at their defaults."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np
import pytest

import embank
from harness import Cluster, wait_until

IDS = np.arange(50)


@pytest.mark.parametrize("bounds", [{"write_bound": 2}, {"read_bound": 0}, {}])
def test_a_bound_that_implies_no_slack_gives_exact_sums(cluster, name, bounds):
    gradients = np.random.default_rng(0).standard_normal((2, 5, len(IDS), 64), np.float32)
    cache = None if bounds else embank.CacheConfig(max_read_delay=0)
    settings = {"optimizer": embank.Sgd(1.0), "init": embank.Zeros(), "staleness": embank.Staleness(**bounds)}

    def train(host):
        with embank.connect(cluster.address, cache=cache, timeout=60) as client:
            table = client.table(name, 64, **settings)
            with client.job(name, [table], host=host, hosts=2) as job:
                for step in gradients[host]:
                    job.step([(table, IDS, step)])
                job.drain()
            return table.read(IDS)[0]

    with ThreadPoolExecutor(2) as pool:
        for rows in pool.map(train, range(2)):
            np.testing.assert_allclose(rows, -gradients.sum((0, 1)), atol=1e-5)


@pytest.mark.parametrize("synchronous", [True, False])
@pytest.mark.parametrize("regroups", [False, True])
@pytest.mark.parametrize(("bounds", "unused"), [({"adaptive": False}, 0), ({"slack": 10}, 0.5)])
def test_one_host_with_a_term_sees_each_of_its_steps(connect, name, synchronous, regroups, bounds, unused):
    client, random = connect(), np.random.default_rng(0)
    table = client.table(name, 16, staleness=embank.Staleness(**bounds))
    weights, sums = table.read(IDS)[0], np.zeros((len(IDS), 1), np.float32)
    with client.job(name, [table], hosts=1 + regroups, term=1, synchronous=synchronous) as job:
        if regroups:
            job.regroup(term=2, host=0, hosts=1, first_step=0)
        for gradients in random.standard_normal((40, len(IDS), 16), np.float32):
            np.testing.assert_allclose(table.lookup(IDS), weights, atol=1e-5)
            table.prefetch(IDS)
            gradients[is_unused := random.random(len(IDS)) < unused] = 0
            job.step([(table, IDS[~is_unused], gradients[~is_unused])])
            sums += (gradients * gradients).mean(axis=1, keepdims=True)
            weights -= table.optimizer.lr * gradients / np.sqrt(sums + 1e-20)
        job.drain()


def test_no_lookup_lacks_a_step_that_a_full_server_has_refused(tmp_path):
    def train(host):
        with embank.connect(cluster.address, timeout=20) as client:
            exact = embank.Staleness(slack=0)
            table = client.table("ads", 64, optimizer=embank.Sgd(1.0), init=embank.Zeros(), staleness=exact)
            job = client.job("run", [table], host=host, hosts=2)
            for step in range(30):
                seen[host].append(table.lookup([0])[0, 0])
                ids = np.r_[0, 1 + np.arange(5000) + 5000 * (2 * step + host)]
                job.step([(table, ids, -np.ones((len(ids), 64), np.float32))])

    seen, flags = [[], []], ["--memory", "40MB", "--min-in-memory", 1]
    with Cluster(tmp_path, 2, 1, server_flags=flags) as cluster, ThreadPoolExecutor(2) as pool:
        ends = [pool.submit(train, host) for host in range(2)]
        assert all(isinstance(it.exception(), embank.UpdatesLost) for it in ends)
    assert all(rows == list(range(0, 2 * len(rows), 2)) for rows in seen)


@pytest.mark.parametrize(("has_job", "bounds"), [(True, {"slack": 0}), (True, {}), (False, {})])
def test_a_solo_lookup_raises_for_each_refused_step_and_leaves_it_to_be_counted(tmp_path, has_job, bounds):
    ids, ones = np.arange(2000), np.ones((2000, 64), np.float32)
    settings = {"dim": 64, "optimizer": embank.Sgd(1.0), "init": embank.Zeros()}
    with Cluster(tmp_path, 2, 1, server_flags=["--memory", "16MiB", "--min-in-memory", 1]) as cluster:
        with suppress(embank.UpdatesLost), embank.connect(cluster.address) as client:
            filler = client.table("filler", **settings)
            for first in range(0, 80_000, len(ids)):
                filler.update(ids + first, ones)
                filler.flush()
        with embank.connect(cluster.address, cache=embank.CacheConfig(flush_interval=1)) as client:
            table = client.table("ads", **settings, staleness=embank.Staleness(**bounds))
            other = client.table("users", **settings)
            step = client.job("run", [table, other]).step if has_job else client.update_many
            for refused in len(ids), 2 * len(ids):
                table.lookup(ids)
                step([(table, ids, -ones)])
                wait_until(lambda refused=refused: table.stats().updates_refused == refused, "it is refused")
                other.lookup(ids)
                with pytest.raises(embank.UpdatesLost) as told:
                    table.lookup(ids)
                assert isinstance(told.value.reason, embank.Full)
                assert (told.value.refused, told.value.unknown) == (0, 0)
                assert not table.lookup(ids).any()
                with pytest.raises(embank.UpdatesLost) as counted:
                    step([(table, ids, -ones)])
                assert counted.value.refused == len(ids)
