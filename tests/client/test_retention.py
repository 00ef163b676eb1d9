"""Tables that stay bounded: admission, expiry, eviction and deletion."""

import time
import warnings
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import embank
from harness import wait_until

IDS = np.arange(40)


def ones(ids):
    return np.ones((len(ids), 2), np.float32)


def train(table, ids):
    table.lookup(ids)
    table.update(ids, ones(ids))


def on_shards(table):
    table.flush()
    return table.stats(shards=True).shards


@pytest.mark.parametrize("cache_bytes", [0, "16MiB"])
def test_a_worker_sees_just_what_the_shards_have_admitted(connect, new_table, cache_bytes):
    table = new_table(connect(bytes=cache_bytes), retention=embank.Retention(min_count=3))
    seen = []
    for _ in range(6):
        table.prefetch(IDS)
        values, versions = table.lookup(IDS, versions=True)
        table.prefetch(IDS)
        seen.append(set(values.flat))
        assert (versions <= -values[:, 0]).all()
        table.update(IDS, ones(IDS))
    assert seen == [{-steps} for steps in (0, 0, 0, 1, 2, 3)]
    train(table, [100, 101, 101, 101])
    shards = on_shards(table)
    assert (shards.rows, shards.rows_admitted, shards.candidates) == (41, 41, 1)
    assert (shards.updates, shards.updates_not_admitted) == (table.stats().updates_acknowledged, 81)
    assert table.stats().foreign_writes == 0


def test_rows_that_are_overwritten_need_no_admission(new_table):
    table = new_table(retention=embank.Retention(min_count=100))
    table.overwrite(IDS, 7 * ones(IDS))
    np.testing.assert_array_equal(table.read(IDS)[0], 7 * ones(IDS))


def test_a_deleted_row_starts_anew_above_its_old_version_for_every_worker(connect, new_table):
    table, other = new_table(), new_table(connect(max_read_delay=0.05))
    for _ in range(5):
        train(table, IDS)
    table.flush()
    for _ in range(3):
        other.lookup(IDS)
    train(table, IDS)
    table.delete([*IDS[:30], 0, 999])
    time.sleep(0.05)
    for worker in table, other:
        values, versions = worker.lookup(IDS, versions=True)
        assert values[:, 0].tolist() == [0] * 30 + [-6] * 10
        assert versions[:30].min() > 6
    train(table, IDS)
    shards = on_shards(table)
    assert (shards.rows, shards.rows_deleted, shards.updates) == (40, 30, 7 * 40)
    again, later = table.read(IDS)
    assert again[:, 0].tolist() == [-1] * 30 + [-7] * 10
    assert (later == versions + 1).all()
    assert table.stats().foreign_writes == 0


def test_more_ids_can_be_deleted_than_fit_in_one_call(new_table):
    table, ids = new_table(), np.arange(300_000)
    table.update(ids, ones(ids))
    table.delete(ids[1:])
    assert (on_shards(table).rows, on_shards(table).rows_deleted) == (1, len(ids) - 1)


def test_idle_rows_expire_and_rows_in_use_do_not_though_a_cache_holds_their_updates(new_table):
    began, steps = time.monotonic(), 0
    table = new_table(retention=embank.Retention(ttl=4), staleness=embank.Staleness(write_bound=10_000))
    train(table, IDS)

    def have_expired():
        nonlocal steps
        train(table, IDS[:10])
        steps += 1
        return table.stats(shards=True).shards.rows_expired >= 30

    wait_until(have_expired, "the idle rows expire")
    assert time.monotonic() - began > 4
    assert (on_shards(table).rows, on_shards(table).rows_expired) == (10, 30)
    assert table.read(IDS)[0][:, 0].tolist() == [-1 - steps] * 10 + [0] * 30


def test_a_limit_that_is_set_while_training_evicts_rare_rows_and_raises_no_alarm(connect, new_table):
    table = new_table()
    with warnings.catch_warnings():
        warnings.simplefilter("error")
        for step in range(300):
            if step == 50:
                new_table(connect(), retention=embank.Retention(max_rows=5000))
            train(table, np.concatenate([IDS, 1000 + 100 * step + np.arange(100)]))
            time.sleep(0.002)
    wait_until(lambda: on_shards(table).rows <= 5000, "the table is within its limit")
    shards = on_shards(table)
    assert shards.rows > 4000
    assert shards.rows + shards.rows_evicted == 40 + 300 * 100
    np.testing.assert_array_equal(table.read(IDS)[0], -300 * ones(IDS))
    assert new_table().info.retention == embank.Retention(max_rows=5000)
    assert new_table(retention=embank.Retention()).info.retention == embank.Retention()


def test_a_young_row_is_not_evicted_while_a_cache_holds_its_updates(new_table):
    table = new_table(retention=embank.Retention(max_rows=10_000))
    train(table, IDS)
    table.flush()
    for step in range(40):
        train(table, np.concatenate([IDS, 1000 + 1000 * step + np.arange(1000)]))
        time.sleep(0.005)
    wait_until(lambda: on_shards(table).rows <= 10_000, "the table is within its limit")
    np.testing.assert_array_equal(table.read(IDS)[0], -41 * ones(IDS))


@pytest.mark.parametrize("synchronous", [True, False])
def test_a_job_counts_every_update_once_while_rows_come_and_go(connect, new_table, synchronous):
    retention = embank.Retention(min_count=2, max_rows=2000)
    table = new_table(retention=retention, optimizer=embank.Adagrad(0.1), staleness=embank.Staleness(slack=1))

    def run(host, client):
        table, rng = client.table(name), np.random.default_rng(host)
        batches = [np.concatenate([IDS, 50 * step + rng.integers(100, 600, 100)]) for step in range(302)]
        with client.job(name, [table], host=host, hosts=3, synchronous=synchronous) as job:
            for ids, later in zip(batches, batches[2:], strict=False):
                table.lookup(ids)
                table.prefetch(later, steps_ahead=2)
                job.step([(table, ids, ones(ids))])
            job.drain()
            return table.stats()

    name = table.name
    with ThreadPoolExecutor(3) as pool:
        hosts = list(pool.map(run, range(3), [connect() for _ in range(3)]))
    shards = on_shards(table)
    assert shards.updates == sum(host.updates_acknowledged for host in hosts)
    assert min(shards.updates_not_admitted, shards.rows_evicted) > 1000
    assert table.read(IDS)[1].max() <= 3 * 300, "a row in steady use was evicted"
    assert all(host.foreign_writes == 0 and bool(host.unrepeatable_events) == synchronous for host in hosts)


@pytest.mark.parametrize(
    "settings",
    [
        {"min_count": 0},
        {"min_count": 10**7},
        {"ttl": 0},
        {"ttl": float("nan")},
        {"max_rows": 0},
        {"max_rows": -1},
    ],
)
def test_impossible_settings_change_nothing(client, new_table, name, settings):
    with pytest.raises(ValueError, match=next(iter(settings))):
        new_table(retention=embank.Retention(**settings))
    assert name not in [table.name for table in client.tables()]
    new_table(retention=embank.Retention(ttl=60))
    with pytest.raises(ValueError, match=next(iter(settings))):
        new_table(retention=embank.Retention(**settings))
    assert new_table().info.retention == embank.Retention(ttl=60)


def test_arguments_of_the_wrong_type_are_refused(new_table):
    for retention in 60, embank.Retention(min_count=1.5), embank.Retention(ttl="1d"):
        with pytest.raises(TypeError, match=r"retention|min_count|ttl"):
            new_table(retention=retention)
    with pytest.raises(TypeError):
        new_table().delete([1.5])


@pytest.mark.parametrize("has_heard", [False, True])
@pytest.mark.parametrize("optimizer", [embank.Sgd(0.1, weight_decay=0.1), embank.Adam(0.1)])
def test_nothing_of_a_deleted_row_comes_back_through_a_copy(connect, new_table, optimizer, has_heard):
    table = new_table(connect(max_read_delay=0.3), optimizer=optimizer)
    for _ in range(5):
        table.update([7], np.ones_like(table.lookup([7])))
    table.flush()
    new_table(optimizer=optimizer).delete([7])
    time.sleep(0.4)
    if has_heard:
        table.lookup(np.arange(100, 300))
    table.update([7, 8], np.full((2, 2), -0.5, np.float32))
    table.flush()
    np.testing.assert_array_equal(*table.read([7, 8])[0])


def test_a_lookup_of_another_row_does_not_prolong_a_deleted_rows_copy(connect, new_table):
    optimizer = embank.Sgd(0.1, weight_decay=0.1)
    table, others = new_table(connect(max_read_delay=2), optimizer=optimizer), np.arange(100, 140)
    for _ in range(5):
        table.update([7], np.ones_like(table.lookup([7])))
        table.lookup(others)
    table.flush()
    table.lookup([7])
    new_table(optimizer=optimizer).delete([7])
    time.sleep(0.7)
    table.lookup(others)
    time.sleep(1.4)
    table.update([7, 8], np.full((2, 2), -0.5, np.float32))
    table.flush()
    np.testing.assert_array_equal(*table.read([7, 8])[0])
