"""Others' writes are worth a warning only to a host that still trains the table."""

import numpy as np
import pytest

import embank

IDS, ONES = np.arange(16), np.ones((16, 4), np.float32)


@pytest.fixture
def client():
    with embank.local() as client:
        yield client


@pytest.mark.parametrize("trains_on", [False, True])
def test_a_host_that_has_left_is_warned_of_its_colleague_only_if_it_trains_on(client, recwarn, trains_on):
    def join(client, host):
        table = client.table("ads", 4, optimizer=embank.Adagrad(0.1))
        return table, client.job("run", [table], host=host, hosts=2, synchronous=False)

    def train(table, job):
        job.step([(table, IDS, ONES)])
        job.drain()

    slow = join(client, 1)
    with embank.connect(client.address, cache=embank.CacheConfig(max_read_delay=0)) as own:
        table, job = join(own, 0)
        train(table, job)
        job.close()
        for _ in range(2):
            table.lookup(IDS)
            train(*slow)
        table.lookup(IDS)
        if trains_on:
            table.update(IDS, ONES)
    assert any(it.category is embank.StalenessWarning for it in recwarn) == trains_on
