"""A drain sends its empty steps all at once."""

from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import pytest

import embank

HELD = embank.Staleness(adaptive=False)


def train(address, name, at_once, host):
    with embank.connect(address, cache=embank.CacheConfig(wire="f32")) as client:
        table, random = client.table(name), np.random.default_rng(host)
        with client.job(name, [table], host=host, hosts=2) as job:
            # The first host holds 100 MB, which is several times what it sends ahead.
            for ids in np.arange(25_000 if host == 0 else 50).reshape(10, -1):
                table.lookup(ids)
                job.step([(table, ids, random.standard_normal((len(ids), table.dim), np.float32))])
            for _ in range(0 if at_once else 62):
                job.step()
            job.drain()
            assert table.stats().unrepeatable_events == 0


def test_a_drain_that_is_larger_than_a_round_gives_the_bits_of_its_steps():
    with embank.local(shards=1) as client, ThreadPoolExecutor(2) as pool:
        found = []
        for name, at_once in ("drained", True), ("stepped", False):
            table = client.table(
                name, 1024, optimizer=embank.RowwiseAdagrad(0.1), init=embank.Zeros(), staleness=HELD
            )
            list(pool.map(partial(train, client.address, name, at_once), range(2)))
            assert client.table_stats(name)[1] == 25_050
            found.append(table.read(np.arange(25_000))[0])
        assert np.array_equal(*found)


@pytest.mark.parametrize(("hosts", "error"), [(2, embank.JobEnded), (1, ValueError)])
def test_a_drain_beside_a_step_is_named(hosts, error):
    def act(number):
        place = (
            {"host": number, "hosts": 2}
            if hosts == 2
            else {"host": 0, "hosts": 2, "trainer": number, "trainers": 2}
        )
        try:
            with (
                embank.connect(client.address, timeout=3) as own,
                own.job("run", [own.table("ads")], **place) as job,
            ):
                for _ in range(3):
                    job.drain() if number else job.step()
                    job.step()
        except (embank.Error, ValueError) as raised:
            return raised

    with embank.local(shards=1) as client, ThreadPoolExecutor(2) as pool:
        client.table("ads", 4, optimizer=embank.RowwiseAdagrad(0.1))
        errors = list(pool.map(act, range(2)))
    assert any(isinstance(it, error) and "drains" in str(it) for it in errors), errors
