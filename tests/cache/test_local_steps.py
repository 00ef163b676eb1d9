"""What a cache holds back is applied as it was made, and its copies follow rows that turn hot."""

from collections.abc import Iterator
from contextlib import ExitStack

import numpy as np
import pytest

import embank
from harness import NO_CACHE

OPTIMIZERS = [embank.RowwiseAdagrad(0.05), embank.Adagrad(0.02), embank.Adam(1e-3)]


@pytest.fixture(scope="module")
def client() -> Iterator[embank.Client]:
    with embank.local() as client:
        yield client


@pytest.fixture
def name(request) -> str:
    return request.node.name.replace("[", "-").replace("]", "")[-60:]


@pytest.mark.parametrize("optimizer", OPTIMIZERS, ids=lambda it: type(it).__name__)
def test_a_cached_row_moves_as_far_as_an_uncached_one(client, name, optimizer):
    with embank.connect(client.address, cache=NO_CACHE) as uncached:
        tables = [
            it.table(f"{name}.{i}", 16, optimizer=optimizer, init=embank.Zeros())
            for i, it in enumerate([client, uncached])
        ]
        for table in tables:
            for _ in range(200):
                table.lookup([1])
                table.update([1], np.ones((1, 16), np.float32))
            table.flush()
        cached, plain = (table.read([1])[0] for table in tables)
    assert tables[0].stats().rows_pushed < 50
    np.testing.assert_allclose(cached, plain, rtol=1e-5)


@pytest.mark.parametrize(("first", "then"), [(0.05, 0.0), (0.0, 0.05)])
def test_more_buffered_rows_than_fit_in_flight_keep_their_rate(client, name, first, then):
    staleness = embank.Staleness(adaptive=False)
    table = client.table(name, 4, optimizer=OPTIMIZERS[0], init=embank.Zeros(), staleness=staleness)
    ids, ones = np.arange(100_000), np.ones((1000, 4), np.float32)
    for batch in ids.reshape(-1, 1000):
        table.lookup(batch)
        table.update(batch, ones, lr=first)
    assert table.stats().dirty_rows > 50_000
    table.update([10**9], ones[:1], lr=then)
    table.flush()
    np.testing.assert_allclose(table.read(ids)[0], -first, rtol=1e-5)


@pytest.mark.filterwarnings("ignore::embank.StalenessWarning")
@pytest.mark.parametrize(("workers", "rare_rounds"), [(1, 0), (4, 3)])
def test_copies_of_imported_rows_follow_them_when_they_turn_hot(client, name, workers, rare_rounds):
    client.import_table(name, np.zeros((4, 16), np.float32), optimizer=OPTIMIZERS[0])
    random, ids = np.random.default_rng(0), np.tile(np.arange(4), 512)
    with ExitStack() as stack:
        # So that each lookup hears the table's clock, and the lag does not depend on this machine's speed.
        cache = embank.CacheConfig(max_read_delay=0)
        clients = [stack.enter_context(embank.connect(client.address, cache=cache)) for _ in range(workers)]
        tables = [it.table(name) for it in clients]
        # An imported row counts as rare too, until it fills every batch.
        version = 1
        for batch in [ids[:4]] * rare_rounds + [ids] * 300:
            for table in tables:
                _, versions = table.lookup(batch, versions=True)
                assert version - versions.min() <= 20
                table.update(batch, random.normal(size=(len(batch), 16)) / 2048)
                table.flush()
                version += 1


@pytest.mark.parametrize("wire", ["compact", "int8"])
@pytest.mark.parametrize("optimizer", OPTIMIZERS, ids=lambda it: type(it).__name__)
def test_held_steps_on_a_lossy_wire_end_near_exact_ones_though_some_columns_get_little_or_nothing(
    client, name, optimizer, wire
):
    ids, sizes = np.arange(50), np.append(np.logspace(0, -6, 56), np.zeros(8))
    gradients = np.random.default_rng(0).normal(0.5, 1, (40, 50, 64)) * sizes

    def train(wire: str) -> np.ndarray:
        cache = embank.CacheConfig(wire=wire, flush_interval=3600)
        with embank.connect(client.address, cache=cache) as worker:
            table = worker.table(f"{name}.{wire}", 64, optimizer=optimizer, init=embank.Zeros())
            for step, gradient in enumerate(gradients):
                table.lookup(ids)
                table.update(ids, gradient, lr=optimizer.lr * (1 + step % 3))
                if step % 10 == 9:
                    table.flush()
            assert table.stats().rows_pushed <= 5 * len(ids)
            np.testing.assert_allclose(table.lookup(ids), rows := table.read(ids)[0], atol=optimizer.lr / 10)
            return rows

    lossy, exact = train(wire), train("f32")
    assert np.abs(lossy - exact).max() < 0.1 * np.abs(exact).max()


@pytest.mark.parametrize("wire", ["f32", "compact"])
@pytest.mark.parametrize(("id", "steps_of_new_row"), [(7, 0), (7, 50), (7, 60), (8, 0)])
def test_adams_moments_go_with_a_deleted_row_and_with_no_other(name, wire, id, steps_of_new_row):
    cache, ones = embank.CacheConfig(wire=wire, flush_interval=3600), np.ones((1, 4), np.float32)
    with embank.local(shards=1) as operator, embank.connect(operator.address, cache=cache) as worker:
        table = worker.table(name, 4, optimizer=embank.Adam(0.1), init=embank.Zeros())

        def train(id: int, gradient: np.ndarray, steps: int) -> None:
            for _ in range(steps):
                table.lookup([id])
                table.update([id], gradient)

        train(7, ones, 50)
        table.flush()
        train(7, 0 * ones, 3)
        # This row is made after the deletion, from a copy that is older.
        train(8, ones, 5)
        operator.table(name).delete([7])
        for _ in range(steps_of_new_row):
            operator.table(name).update([7], 0 * ones)
            operator.flush()
        table.flush()

        before = operator.table(name).read([id])[0]
        operator.table(name).update([id], 0 * ones)
        operator.flush()
        has_momentum = (operator.table(name).read([id])[0] != before).any()
        assert has_momentum == (id == 8)
