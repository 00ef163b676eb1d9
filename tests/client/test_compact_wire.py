"""The `compact` wire on a real cluster: few bytes, and rows that train as they would under `f32`."""

import numpy as np
import pytest

import embank
from harness import Cluster, wait_until

OPTIMIZERS = [embank.Sgd(0.05), embank.Adagrad(0.05), embank.RowwiseAdagrad(0.05), embank.Adam(0.01)]
# So large an accumulator makes the first steps equal to their gradients. SGD itself is never pulled coarsely.
PLAIN_STEPS = embank.RowwiseAdagrad(lr=1000, initial_accumulator=1e6)
IDS = np.arange(500)


def relative_error(found, expected):
    return np.linalg.norm(found - expected) / np.linalg.norm(expected)


def flushed_rows(table):
    table.flush()
    return table.read(IDS)[0]


@pytest.mark.parametrize("dim", [1, 2, 7, 8, 16, 17, 64, 100, 129, 1024])
def test_rows_of_any_width_go_both_ways(connect, new_table, dim):
    table = new_table(connect(wire="compact", bytes=0), dim=dim, optimizer=PLAIN_STEPS)
    gradients = np.random.default_rng(0).normal(size=(len(IDS), dim))
    table.update(IDS, gradients)
    rows, is_narrow = flushed_rows(table), dim < 8
    assert relative_error(rows, -gradients) < (0.01 if is_narrow else 0.35)
    assert 0 < relative_error(table.lookup(IDS), rows) < (0.01 if is_narrow else 0.15)


def test_rows_that_pass_through_take_half_the_bytes_of_int8(connect, new_table):
    stats = {}
    for wire in "int8", "compact":
        table = new_table(connect(wire=wire, bytes=0), dim=64, optimizer=PLAIN_STEPS)
        rng = np.random.default_rng(0)
        for _ in range(10):
            table.update(IDS, rng.normal(size=(len(IDS), 64)))
            table.flush()
            table.lookup(IDS)
        stats[wire] = table.stats()
    assert stats["compact"].bytes_sent < 0.56 * stats["int8"].bytes_sent
    assert stats["compact"].bytes_received < 0.6 * stats["int8"].bytes_received


def test_the_rows_of_a_bag_share_one_gradient_and_a_push_names_them_by_their_place(connect, new_table):
    table, rng = new_table(connect(wire="compact", bytes=0), dim=64), np.random.default_rng(0)
    table.lookup(np.arange(100))  # The first answer on each connection says how many ids are remembered.
    ids = rng.integers(0, 2**63, (20, 500))
    gradients = rng.normal(size=(20, 1, 64)).repeat(500, axis=1)
    table.lookup(ids)
    before = table.stats().bytes_sent
    table.update(ids, gradients)
    table.flush()
    assert table.stats().bytes_sent - before < 4 * ids.size
    assert relative_error(table.read(ids)[0], -gradients) < 0.2


def test_tiny_gradients_are_mostly_skipped_yet_are_counted_and_add_up(connect, new_table):
    table = new_table(connect(wire="compact", bytes=0), dim=16)
    gradients = np.where(IDS[:, None] < 50, 1, 0.0025) * np.random.default_rng(0).choice(
        [-1, 1], (len(IDS), 16)
    )
    table.update(IDS, gradients)
    assert (flushed_rows(table)[50:] == 0).all(axis=1).mean() > 0.7
    for _ in range(199):
        table.update(IDS, gradients)
    assert (flushed_rows(table) / gradients)[50:].mean() == pytest.approx(-200, rel=0.06)
    assert (table.read(IDS)[1] == 200).all()


@pytest.mark.parametrize("optimizer", OPTIMIZERS[1:], ids=repr)
def test_rows_whose_gradients_are_always_small_learn_as_fast_as_under_f32(client, connect, name, optimizer):
    """Such as the rows of a long bag that is averaged. These optimizers scale their steps up again."""
    gradients, moved = np.where(IDS[:, None] < 250, 1, np.full(16, 0.01)), {}
    for wire in "f32", "compact":
        worker = connect(wire=wire, bytes=0)
        table = worker.table(f"{name}.{wire}", 16, optimizer=optimizer, init=embank.Zeros())
        for _ in range(30):
            table.lookup(IDS)
            table.update(IDS, gradients)
        moved[wire] = flushed_rows(table)[250:].mean()
    assert moved["compact"] == pytest.approx(moved["f32"], rel=0.12)


@pytest.mark.parametrize("flush_interval", [0, 30])
@pytest.mark.parametrize("optimizer", OPTIMIZERS, ids=repr)
def test_a_lone_caches_copies_do_not_drift_from_the_shards_rows(
    connect, new_table, optimizer, flush_interval
):
    """It never reads them again, so nothing else would keep the pushes' rounding errors from adding up."""
    worker = connect(wire="compact", flush_interval=flush_interval)
    table = new_table(worker, dim=16, optimizer=optimizer)
    rng = np.random.default_rng(0)
    targets = rng.normal(0, 0.1, (len(IDS), 16))
    for _ in range(400):
        table.update(IDS, table.lookup(IDS) - targets + rng.normal(0, 0.3, targets.shape))
    rows = flushed_rows(table)
    # The limit adds the error of the one pull to that of the pushes.
    assert relative_error(table.lookup(IDS), rows) < 0.045
    assert relative_error(rows, targets) < 0.9


def test_a_backup_and_a_replayed_log_decode_to_the_same_bits(tmp_path):
    cache, rng = embank.CacheConfig(wire="compact"), np.random.default_rng(0)
    with (
        Cluster(tmp_path, servers=3, shards=2) as cluster,
        embank.connect(cluster.address, cache=cache) as client,
    ):
        table = client.table("ads", dim=24)
        for _ in range(20):
            table.update(IDS, rng.normal(size=(len(IDS), 24)) * rng.lognormal(0, 2, (len(IDS), 1)))
            rows = flushed_rows(table)
        cluster.holders()[0].kill()
        assert (table.read(IDS)[0] == rows).all()
        cluster.kill_all()
        cluster.start_all()
        assert (table.read(IDS)[0] == rows).all()


def test_pushes_that_name_rows_by_their_place_are_applied_once_through_a_failover(tmp_path):
    """The new primary never saw the reads that those names refer to."""
    cache, rng = embank.CacheConfig(wire="compact", bytes=0), np.random.default_rng(0)
    ids, gradients = rng.integers(0, 2**63, (12, 500)), rng.normal(size=(12, 500, 16))
    with (
        Cluster(tmp_path, servers=3, shards=2) as cluster,
        embank.connect(cluster.address, cache=cache) as client,
    ):
        table = client.table("ads", dim=16, optimizer=embank.Sgd(1.0), init=embank.Zeros())
        for step in range(12):
            table.lookup(ids[step])
            if step == 6:
                primary = cluster.holders()[0]
                primary.pause()
                requests = table.stats().requests
            table.update(ids[step], gradients[step])
            if step == 6:
                # Another thread sends them, and one that is first sent to the new primary is no retry.
                wait_until(lambda n=requests: table.stats().requests >= n + 2, "both shards' pushes are sent")
                primary.kill()
        table.flush()
        values, versions = table.read(ids)
        assert (versions == 1).all() and relative_error(values, -gradients) < 0.2
        assert table.stats().retries > 0


@pytest.mark.parametrize(("dim", "error"), [(16, 0.025), (32, 0.05), (64, 0.1), (128, 0.1)])
def test_a_narrow_rows_gradient_has_a_smaller_error_in_proportion(connect, new_table, dim, error):
    table = new_table(connect(wire="compact", bytes=0), dim=dim)
    gradients = np.random.default_rng(0).normal(size=(len(IDS), dim))
    table.update(IDS, gradients)
    assert (flushed_rows(table) + gradients).std() == pytest.approx(error, rel=0.15)


@pytest.mark.parametrize(
    "optimizer",
    [embank.Sgd(0.05), embank.Adagrad(0.3), embank.RowwiseAdagrad(0.3), embank.Adam(0.03)],
    ids=repr,
)
@pytest.mark.parametrize("room", [{}, {"bytes": 0}], ids=["kept", "announced"])
@pytest.mark.parametrize(("wire", "bound"), [("int8", 0.015), ("compact", 0.045)])
def test_a_solo_copy_stays_near_a_row_that_shrinks(connect, name, optimizer, room, wire, bound):
    """From N(0, 1), as `nn.Embedding` starts. A row that is always announced is never read again either."""
    rng, ids, client = np.random.default_rng(0), IDS[:100], connect(wire=wire, **room)
    client.import_table(name, rng.normal(size=(len(ids), 64)), optimizer=optimizer)
    table, target = client.table(name), rng.normal(size=(len(ids), 64)) * 0.05
    table.prefetch(ids)
    for _ in range(300):
        table.prefetch(ids)
        table.update(ids, table.lookup(ids) - target)
    table.flush()
    served, saved = table.lookup(ids), table.read(ids)[0]
    assert np.linalg.norm(saved) < 0.2 * np.sqrt(saved.size)
    assert table.stats().rows_pulled <= 2 * len(ids) or room
    assert relative_error(served, saved) < (0.11 if room and wire == "compact" else bound)
