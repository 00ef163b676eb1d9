"""Replacing the values of rows while their table is in use."""

import time
from concurrent.futures import ThreadPoolExecutor
from threading import Barrier

import numpy as np
import pytest

import embank

IDS = np.arange(40)
ONES = np.ones((len(IDS), 2), np.float32)


@pytest.mark.parametrize("wire", ["f32", "compact"])
def test_it_comes_after_the_workers_held_updates_and_before_its_later_ones(connect, new_table, wire):
    table = new_table(connect(wire=wire))
    for _ in range(5):
        table.lookup(IDS)
        table.update(IDS, ONES)
    table.prefetch(IDS)
    table.overwrite(IDS[:30], ONES[:30] / 3)
    values, versions = table.read(IDS)
    np.testing.assert_array_equal(values[:30], ONES[:30] / 3)
    assert versions.tolist() == [6] * 30 + [5] * 10
    np.testing.assert_allclose(table.lookup(IDS), values, atol=0.1)
    table.update(IDS, ONES)
    table.flush()
    np.testing.assert_allclose(table.read(IDS)[0], values - 1, atol=0.02)
    stats = table.stats()
    assert stats.updates_acknowledged == table.client.table_stats(table.name)[1] == 6 * 40 + 30
    assert stats.foreign_writes == 0


def test_another_worker_sees_it_within_the_read_delay(connect, new_table):
    table, other = new_table(), new_table(connect(max_read_delay=0.05))
    for _ in range(3):
        other.lookup(IDS)
    table.overwrite(IDS, 7 * ONES)
    time.sleep(0.05)
    np.testing.assert_array_equal(other.lookup(IDS), 7 * ONES)


def test_it_takes_more_rows_than_fit_in_one_push(connect, new_table):
    table = new_table(connect(), dim=1024)
    values = np.random.default_rng(0).random((20_000, 1024), np.float32)
    table.overwrite(np.arange(len(values)), values)
    np.testing.assert_array_equal(table.read(np.arange(len(values)))[0], values)


@pytest.mark.parametrize(
    ("ids", "values"), [([1, 1], ONES[:2]), ([1], ONES[:2]), ([1], [[0, np.nan]]), ([1], [[0, 1e30]])]
)
def test_bad_rows_change_nothing(new_table, ids, values):
    table = new_table()
    with pytest.raises(ValueError, match=r"distinct|shape|finite"):
        table.overwrite(ids, values)
    assert table.read([1])[1] == 0


@pytest.mark.parametrize(("hosts", "trainers"), [(2, 1), (1, 2), (2, 2)])
def test_a_job_goes_on_from_the_new_values_and_stays_repeatable(connect, new_table, hosts, trainers):
    name, ranks = new_table(staleness=embank.Staleness(adaptive=False)).name, hosts * trainers
    barrier = Barrier(ranks, timeout=60)

    def run(rank, client):
        table, (host, trainer) = client.table(name), divmod(rank, trainers)
        with client.job(name, [table], host=host, hosts=hosts, trainer=trainer, trainers=trainers) as job:
            for first in 0, 100, 200:
                np.testing.assert_array_equal(table.lookup(IDS), first * ONES)
                for _ in range(10):
                    table.lookup(IDS)
                    table.prefetch(IDS, steps_ahead=2)
                    job.step([(table, IDS, ONES)])
                job.drain()
                np.testing.assert_array_equal(table.read(IDS)[0], (first - 10 * ranks) * ONES)
                barrier.wait()
                rows = len(IDS) if rank == 0 else 0
                table.overwrite(IDS[:rows], (first + 100) * ONES[:rows])
                barrier.wait()
            return table.stats()

    with ThreadPoolExecutor(ranks) as pool:
        for stats in pool.map(run, range(ranks), [connect(wire="f32") for _ in range(ranks)]):
            assert (stats.foreign_writes, stats.unrepeatable_events) == (0, 0)
