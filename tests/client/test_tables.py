"""What the calls on a table return."""

import doctest
import os
import threading
from dataclasses import replace

import numpy as np
import pytest

import embank
from harness import NO_CACHE, wait_until

cached_or_not = pytest.mark.parametrize("cache_bytes", [0, 1 << 24])


def refusal(table):
    try:
        table.lookup([1])
    except embank.Refused as error:
        return str(error)


@cached_or_not
def test_duplicates_are_summed_into_one_update(connect, new_table, cache_bytes):
    table = new_table(connect(bytes=cache_bytes))
    table.update([7, 9, 7], [[1, 2], [3, 4], [5, 6]])
    assert table.lookup([9, 7, 9]).tolist() == [[-3, -4], [-6, -8], [-3, -4]]
    table.flush()
    values, versions = table.read([7, 8, 7])
    assert values.tolist() == [[-6, -8], [0, 0], [-6, -8]]
    assert versions.tolist() == [1, 0, 1]
    stats = table.stats()
    assert (stats.lookups, stats.updates_acknowledged, stats.updates_pending) == (3, 2, 0)
    assert "3 ids" in str(stats)


@pytest.mark.parametrize("shape", [(), (0,), (5,), (2, 3), (2, 0, 3), (2, 3, 4)])
def test_results_take_the_shape_of_the_ids(new_table, shape):
    table = new_table()
    ids = np.arange(np.prod(shape, dtype=int)).reshape(shape)
    table.update(ids, np.stack([ids, 2 * ids], axis=-1).astype(np.float32))
    table.flush()
    for values, versions in table.lookup(ids, versions=True), table.read(ids):
        assert (values.shape, values.dtype) == ((*shape, 2), np.float32)
        assert (versions.shape, versions.dtype) == (shape, np.uint64)
        assert (values[..., 1] == -2 * ids).all()


def test_every_64_bit_id_is_a_row_and_a_negative_one_is_its_unsigned_twin(new_table):
    table = new_table(dim=1)
    table.update([0, 2**63, 2**64 - 1], [[-1], [-2], [-3]])
    assert table.lookup(np.array([0, -(2**63), -1])).tolist() == [[1], [2], [3]]
    assert table.lookup(np.array([-1, 0], np.int8)).tolist() == [[3], [1]]
    assert table.lookup([-1, 2**64 - 1, 2**63 - 1]).tolist() == [[3], [3], [0]]


def test_arrays_may_be_strided_read_only_or_float64(new_table):
    table = new_table()
    ids = np.arange(8)[::2]
    gradients = np.arange(8.0).reshape(2, 4).T
    ids.flags.writeable = False
    table.update(ids, gradients)
    assert (table.lookup(ids.astype(">i8")) == -gradients).all()


def test_a_batch_has_one_vector_for_each_distinct_id(new_table):
    table = new_table(dim=1)
    batch = embank.Batch([[7, 9], [7, 3]])
    assert (batch.distinct.tolist(), batch.counts.tolist()) == ([7, 9, 3], [2, 1, 1])
    table.prefetch(batch)
    table.update(batch, [[-1], [-2], [-3]])
    assert table.lookup(batch)[batch.inverse].tolist() == [[[1], [2]], [[1], [3]]]


@pytest.fixture
def one_core():
    """Each of a cache's threads sends its own frames. A cache that is made on one core has one thread."""
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {min(cores)})
    yield
    os.sched_setaffinity(0, cores)


@pytest.mark.usefixtures("one_core")
def test_several_tables_are_looked_up_with_one_frame_and_into_the_callers_memory(client, name):
    tables = [client.table(f"{name}.{n}", dim=2, init=embank.Uniform(n, n)) for n in range(3)]
    ids, out = np.arange(100), np.zeros((3, 100, 2), np.float32)
    with embank.connect(client.address, cache=NO_CACHE) as alone:
        wanted = [(alone.table(table.name), ids) for table in tables]
        alone.lookup_many(wanted)
        before = wanted[0][0].stats().frames_sent
        alone.lookup_many(wanted, out=list(out))
        assert wanted[0][0].stats().frames_sent == before + 1
    assert (out == np.arange(3)[:, None, None]).all()


@pytest.mark.usefixtures("one_core")
def test_several_tables_are_flushed_and_read_with_one_frame_each(connect, name):
    client, ids = connect(flush_interval=1e9), np.arange(100)
    settings = {
        "optimizer": embank.Sgd(1.0),
        "init": embank.Zeros(),
        "staleness": embank.Staleness(adaptive=False),
    }
    tables = [client.table(f"{name}.{n}", dim=2, **settings) for n in range(3)]
    for _ in range(2):  # The first round makes the writers.
        client.lookup_many([(table, ids) for table in tables])
        client.update_many([(table, ids, -np.ones((100, 2))) for table in tables], lr=[1, 2, None])
        tables[0].read(ids)  # Once this is answered, every earlier frame has been counted.
        before = tables[0].stats().frames_sent
        client.flush(tables)
    read = client.read_many([(table, ids) for table in tables])
    assert tables[0].stats().frames_sent == before + 2
    assert [(np.unique(values).tolist(), set(versions)) for values, versions in read] == [
        ([n], {2}) for n in (2, 4, 2)
    ]


def test_an_update_of_several_tables_accepts_all_or_none(client, connect, name):
    first, second = (client.table(f"{name}.{n}", dim=1) for n in range(2))
    for other, gradient, says in [
        (second, np.nan, "finite"),
        (first, 1, "different tables"),
        (connect().table(second.name), 1, "one client"),
    ]:
        with pytest.raises(ValueError, match=says):
            client.update_many([(first, [1], [[1]]), (other, [1], [[gradient]])])
    assert first.stats().updates_accepted == 0


@pytest.mark.parametrize(
    ("init", "mean", "std"),
    [(embank.Uniform(-1, 3, seed=5), 1, 4 / 12**0.5), (embank.Normal(2, 0.5, seed=5), 2, 0.5)],
)
def test_first_values_follow_the_initialiser_and_are_the_same_on_worker_and_shard(
    client, new_table, init, mean, std
):
    table, ids = new_table(dim=16, init=init), np.arange(4_000)
    first = table.lookup(ids)
    assert (first.mean(), first.std()) == pytest.approx((mean, std), abs=0.02)
    table.read(ids)
    assert client.table_stats(table.name) == (0, 0), "looking created rows"
    table.update(ids, np.zeros_like(first))
    table.flush()
    assert client.table_stats(table.name) == (4_000, 4_000)
    assert (table.read(ids)[0] == first).all()


def test_a_batch_larger_than_a_frame_goes_through(connect, new_table):
    table, ids = new_table(connect(bytes=0), dim=1024), np.arange(20_000)
    gradients = np.broadcast_to(ids[:, None], (len(ids), 1024)).astype(np.float32)
    table.update(ids, gradients)
    table.flush()
    assert (table.read(ids)[0] == -gradients).all()


def test_settings_that_are_left_out_stay_and_bounds_can_change(client, new_table, name):
    init, staleness = embank.Normal(0, 0.01, seed=2**63), embank.Staleness(read_bound=7)
    created = new_table(optimizer=embank.Adam(lr=0.05), init=init, staleness=staleness)
    assert client.table(name).info == created.info in client.tables()
    assert created.optimizer == embank.Adam(lr=0.05)
    changed = client.table(name, staleness=replace(created.info.staleness, write_bound=3)).info
    assert (changed.read_bound, changed.write_bound) == (7, 3)


@pytest.mark.parametrize("in_job", [False, True])
def test_opening_a_table_does_not_undo_a_change_that_is_made_meanwhile(
    connect, new_table, name, in_job, monkeypatch
):
    worker, bounds = connect(), iter(range(1, 10))
    table, read_settings = new_table(worker), embank.Client._existing
    if in_job:
        worker.job(name, [table], trainers=2)

    def read_settings_just_before_a_change(self, name):
        info = read_settings(self, name)
        if self is worker:
            new_table(staleness=embank.Staleness(read_bound=next(bounds)))
        return info

    monkeypatch.setattr(embank.Client, "_existing", read_settings_just_before_a_change)
    assert worker.table(name).info.read_bound == new_table().info.read_bound == 1
    table.reopen()
    assert table.info.read_bound == new_table().info.read_bound == 2


def test_a_mismatch_names_only_the_settings_that_differ_as_python_writes_them(new_table):
    new_table()
    with pytest.raises(embank.TableMismatch) as error:
        new_table(dim=3, optimizer=embank.Adam(lr=0.5))
    stored, given = (
        "dim=2, optimizer=Sgd(lr=1.0)",
        "dim=3, optimizer=Adam(lr=0.5, betas=(0.9, 0.999), eps=1e-8)",
    )
    assert f"was created with {stored} and cannot be opened with {given}:" in str(error.value)


def test_a_table_can_be_reopened_with_another_rate(new_table):
    first, second = new_table(), new_table(optimizer=embank.Sgd(lr=0.25))
    second.reopen()
    for table in first, second:
        table.update([1], [[1, 1]])
    assert (first.lookup([1]).tolist(), second.optimizer.lr) == ([[-1.25, -1.25]], 0.25)
    with pytest.raises(ValueError, match="lr"):
        new_table(optimizer=embank.Sgd(lr=-1))


@pytest.mark.parametrize("slack", [None, 0, 0.7])
def test_the_slack_stays_with_the_table(client, new_table, name, slack):
    staleness = embank.Staleness(slack=slack)
    new_table(staleness=staleness)
    assert client.table(name).info.staleness == staleness


def test_opening_a_table_again_gives_the_same_cache(new_table):
    new_table(staleness=embank.Staleness(adaptive=False)).update([1], [[1, 1]])
    assert new_table().lookup([1]).tolist() == [[-1, -1]]
    assert new_table().stats().updates_accepted == 1


def test_a_dropped_table_refuses_its_workers_and_its_name_starts_afresh(client, new_table, name):
    with embank.connect(client.address, cache=NO_CACHE) as other:
        table = new_table(other)
        table.update([1], [[1, 1]])
        table.flush()
        client.drop_table(name)
        assert "dropped" in wait_until(lambda: refusal(table), "the worker hears of it")
        other.flush()  # Or it could never again flush, checkpoint or export its other tables.
    assert new_table(dim=3).lookup([1]).tolist() == [[0, 0, 0]]


def test_a_held_update_is_sent_in_the_background_with_no_further_call(client, new_table):
    with embank.connect(client.address, cache=embank.CacheConfig(flush_interval=0.5)) as worker:
        table = new_table(worker, staleness=embank.Staleness(adaptive=False))
        for _ in range(5):
            table.lookup([1])
            table.update([1], [[1, 1]])
        wait_until(lambda: new_table().read([1])[1][0] == 5, "the update arrives", patience_s=20)


@cached_or_not
def test_threads_can_share_a_table(connect, new_table, cache_bytes):
    table = new_table(connect(bytes=cache_bytes), dim=4, staleness=embank.Staleness(write_bound=2))
    ids = np.arange(50)
    seen = np.zeros((4, 100))

    def train(column):
        for step in range(100):
            seen[column, step] = table.lookup(ids)[:, column].mean()
            table.update(ids, np.tile(-np.eye(4)[column], (len(ids), 1)))

    threads = [threading.Thread(target=train, args=(column,)) for column in range(4)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    table.flush()
    assert (seen == np.arange(100)).all()
    assert (table.read(ids)[0] == 100).all()


def test_a_worker_whose_bounds_were_changed_stops_reading_until_it_reopens(client, new_table):
    with embank.connect(client.address, cache=embank.CacheConfig(max_read_delay=0)) as worker:
        table = new_table(worker)
        table.update([1], [[1, 1]])
        new_table(staleness=embank.Staleness(read_bound=3))
        assert "bounds" in wait_until(lambda: refusal(table), "the worker hears of it")
        worker.flush()
        table.reopen()
        assert (table.info.read_bound, table.lookup([1]).tolist()) == (3, [[-1, -1]])


@pytest.mark.parametrize("module", [embank, embank._batch])
def test_the_docstrings_examples_print_what_they_say(module):
    failed, attempted = doctest.testmod(module)
    assert attempted and not failed


@pytest.mark.parametrize("sizes", [(2, 0, 0), (0, 0, 2), (1, 0, 0, 1), (0, 0)])
def test_tables_without_ids_may_have_empty_slices_for_outputs(client, name, sizes):
    init = embank.Uniform(1.0, 2.0)
    wanted = [(client.table(f"{name}-{it}", 4, init=init), range(size)) for it, size in enumerate(sizes)]
    for fill in client.lookup_many, client.read_many:
        buffer = np.zeros((sum(sizes), 4), np.float32)
        fill(wanted, out=np.split(buffer, np.cumsum(sizes)[:-1]))
        assert (buffer >= 1).all()


def test_a_name_that_is_too_long_is_told_that_the_limit_is_in_bytes(client):
    with pytest.raises(ValueError, match="1 to 128 bytes"):
        client.table("表" * 50, dim=2)
