"""A host that waits for another holds up expiry, so the rows of its step stay, even the unsent ones."""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import embank
from harness import Cluster, keep_training, wait_until

LATE_STEP = 20
OLD_IDS = 10**9 + np.arange(20)
UNUSED_IDS = 2 * 10**9 + np.arange(200)


def ones(ids):
    return np.ones((len(ids), 1), np.float32)


def batch(host, step):
    """The young rows that come in two steps running are peeked at, and a step's last part waits for that."""
    young = np.arange(100 + 20 * step, 140 + 20 * step)
    return np.concatenate([young, OLD_IDS]) if (host, step) == (0, LATE_STEP) else young


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path, servers=3, shards=3) as cluster:
        yield cluster


@pytest.mark.parametrize("fails_over", [False, True])
@pytest.mark.filterwarnings("ignore:.*someone else is writing:embank.StalenessWarning")
def test_a_row_does_not_expire_while_its_step_waits_for_a_late_host(cluster, connect, name, fails_over):
    retention = embank.Retention(ttl=8)
    table = connect(bytes=0).table(name, dim=1, optimizer=embank.Adagrad(0.05), retention=retention)
    clients = [connect(), connect()]
    tables = [client.table(name) for client in clients]
    jobs = [clients[host].job(name, [tables[host]], host=host, hosts=2) for host in (0, 1)]

    def train(host, steps):
        for step in steps:
            ids = batch(host, step)
            tables[host].lookup(ids)
            tables[host].prefetch(batch(host, step + 2), 2)
            jobs[host].step([(tables[host], ids, ones(ids))])

    def finish(host):
        train(host, [LATE_STEP])
        jobs[host].drain()

    def ages(ids):
        return set(table.read(ids)[1] % 2**36)

    with ThreadPoolExecutor(2) as pool, keep_training(cluster.address, name):
        list(pool.map(train, (0, 1), [range(LATE_STEP)] * 2))
        for ids in (OLD_IDS, UNUSED_IDS):
            table.update(ids, ones(ids))
            table.flush()
        time.sleep(6)
        punctual = pool.submit(finish, 0)
        time.sleep(1)
        if fails_over:
            cluster.servers[0].kill()
        time.sleep(4)  # Without the job, the rows would have gone by now.
        finish(1)
        punctual.result()
        wait_until(lambda: ages(UNUSED_IDS) == {0}, "the rows that the job does not use have expired")
    assert ages(OLD_IDS) == {2}
    assert [it.stats().updates_overtaken for it in tables] == [0, 0]
