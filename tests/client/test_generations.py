"""Loads and resets of the optimizer's state, each of which shuts out those who trained the table before."""

import contextlib
import os
import signal
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import pytest

import embank
from harness import Cluster

IDS = np.arange(50)
ONES = np.ones((len(IDS), 2), np.float32)

Worker = Callable[[], embank.Table]


@pytest.fixture
def worker(cluster: Cluster, name: str) -> Iterator[Worker]:
    """Opens the test's table through a new client, whose cache holds its updates until it is flushed."""
    with ExitStack() as stack:

        def open_table() -> embank.Table:
            client = embank.connect(cluster.address, cache=embank.CacheConfig(flush_interval=3600))
            return stack.enter_context(client).table(
                name, 2, optimizer=embank.Adagrad(1.0), init=embank.Zeros()
            )

        yield open_table


def load(
    table: embank.Table, value: float, *, trains: bool = True, before_writing: Callable[[], object] = int
) -> int:
    looks = []

    def differences() -> tuple[np.ndarray, np.ndarray]:
        looks.append(ids := IDS[(table.read(IDS)[0] != value).any(axis=1)])
        if len(looks) == 2:
            before_writing()
        return ids, value * ONES[ids]

    return table._load(differences, trains=trains)


def hold_an_update(table: embank.Table) -> None:
    table.lookup(IDS)
    table.update(IDS, ONES)


def step(table: embank.Table) -> np.ndarray:
    hold_an_update(table)
    table.flush()
    return table.read(IDS)[0]


def assert_is_shut_out(table: embank.Table) -> None:
    with pytest.raises(embank.UpdatesLost) as lost:
        table.flush()
    assert isinstance(lost.value.reason, embank.Conflict)
    assert embank._generations._is_shut_out(table)


def test_a_load_shuts_out_who_trained_before_it_until_they_reopen(worker: Worker) -> None:
    survivor, reader, loader = worker(), worker(), worker()
    reader.read(IDS)
    hold_an_update(survivor)
    assert load(loader, 5) == len(IDS)
    assert_is_shut_out(survivor)
    assert step(reader) == pytest.approx(4)
    survivor.reopen()
    assert step(survivor) == pytest.approx(4 - 2**-0.5)


def test_an_evaluator_shuts_others_out_only_once_it_trains(worker: Worker) -> None:
    trainer, evaluator = worker(), worker()
    hold_an_update(trainer)
    assert load(evaluator, 0, trains=False) == 0
    trainer.flush()
    assert not evaluator._enforce_load(), "the rows have moved since"

    hold_an_update(trainer)
    assert not embank._generations._is_shut_out(trainer)
    assert load(evaluator, evaluator.read([0])[0][0, 0], trains=False) == 0
    assert evaluator._enforce_load()
    assert_is_shut_out(trainer)


def test_a_paused_load_joins_a_later_one_of_the_same_rows(worker: Worker) -> None:
    paused, later = worker(), worker()
    load(paused, 5, before_writing=lambda: (load(later, 5), hold_an_update(later)))
    later.flush()
    assert step(paused) == pytest.approx(4 - 2**-0.5)


def test_a_paused_load_writes_over_no_later_one(worker: Worker) -> None:
    paused, later = worker(), worker()
    with pytest.raises(embank.Conflict, match="at the same time"):
        load(paused, 5, before_writing=lambda: (load(later, 7), step(later)))
    assert step(later) == pytest.approx(6 - 2**-0.5)


def test_many_loads_of_the_same_rows_at_once_all_succeed(worker: Worker) -> None:
    tables = [worker() for _ in range(6)]
    with ThreadPoolExecutor(len(tables)) as pool:
        for value in range(1, 6):
            list(pool.map(load, tables, [value] * len(tables)))
            assert all((table.lookup(IDS) == value).all() for table in tables)


@pytest.mark.parametrize(
    "optimizer",
    [embank.Adagrad(0.1), embank.RowwiseAdagrad(0.1), embank.Adam(0.1), embank.Ftrl(0.1)],
    ids=repr,
)
def test_after_a_reset_rows_train_like_imported_ones_also_from_a_checkpoint(
    optimizer: embank.Adam, tmp_path
) -> None:
    with embank.local() as client:
        table = client.table("reset", 2, optimizer=optimizer)
        for _ in range(3):
            table.update(IDS, 9 * table.lookup(IDS) - 3)
        client.checkpoint(tmp_path)
        values = table.read(IDS)[0]
        table.reset_state()
        client.checkpoint(tmp_path)
        assert (table.lookup(IDS) == values).all()

        client.import_table("fresh", values, optimizer=optimizer)
        expected = [step(client.table("fresh")) for _ in range(3)]
        assert np.array_equal([step(table) for _ in range(3)], expected)
        client.restore(tmp_path, overwrite=True)
        table.reopen()
        assert np.array_equal([step(table) for _ in range(3)], expected)


def test_a_reset_shuts_out_whoever_has_the_old_state(worker: Worker) -> None:
    survivor, other = worker(), worker()
    step(survivor)
    hold_an_update(survivor)
    other.reset_state()
    assert_is_shut_out(survivor)
    assert step(other) == pytest.approx(-2)


def test_an_update_after_its_own_reset_counts_though_the_servers_stall_just_then(tmp_path: Path) -> None:
    with Cluster(tmp_path, servers=1, shards=1) as cluster, embank.connect(cluster.address) as client:
        table = client.table("ads", 2, optimizer=embank.Adagrad(1.0), init=embank.Zeros())
        table.update(IDS, ONES)
        table.reset_state()
        cluster.servers[0].pause()
        table.update(IDS, ONES)
        cluster.servers[0].resume()
        table.flush()
        assert (table.read(IDS)[0] == -2).all()


@pytest.mark.parametrize("steps", [1, 5])
@pytest.mark.parametrize("is_loaded", [False, True])
@pytest.mark.filterwarnings("ignore::embank.StalenessWarning")
def test_trainers_keep_their_generation_when_their_agent_dies_early(steps: int, is_loaded: bool) -> None:
    gradients = np.ones((1, 2), np.float32)
    with embank.local() as loader:
        loader.table("t", 2).reset_state()
        tables = [embank.connect(loader.address).table("t") for _ in range(2)]
        jobs = [table.client.job("j", [table], trainer=i, trainers=2) for i, table in enumerate(tables)]
        agent = tables[0].stats().agent
        assert agent
        for _ in range(steps):
            for job, table in zip(jobs, tables, strict=True):
                table.lookup([7])
                job.step([(table, [7], gradients)])
        os.kill(agent.pid, signal.SIGKILL)
        if is_loaded:
            loader.table("t").reset_state()
        for job, table in zip(jobs, tables, strict=True):
            with contextlib.suppress(embank.Error):
                job.close()
            with pytest.raises(embank.UpdatesLost) if is_loaded else contextlib.nullcontext(), table.client:
                table.update([7], gradients)


@pytest.fixture
def own_client():
    with embank.local() as client:
        yield client


@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize("way", ["load", "reset"])
def test_no_candidate_keeps_a_gradient_from_before(own_client, new_table, tmp_path, way, is_restored):
    table, ids = (
        new_table(own_client, optimizer=embank.Adagrad(0.5), retention=embank.Retention(min_count=2)),
        np.arange(50),
    )
    table.overwrite(np.arange(100, 5100), np.ones((5000, 2), np.float32))
    table.update(ids, np.ones((50, 2), np.float32))
    table.flush()
    own_client.checkpoint(tmp_path)
    if way == "load":
        table._load(lambda: (ids[:0], np.ones((0, 2), np.float32)), trains=True)
    else:
        table.reset_state()
    if is_restored:
        own_client.checkpoint(tmp_path)
        own_client.drop_table(table.name)
        own_client.restore(tmp_path)
        table = own_client.table(table.name)
    for _ in range(2):
        table.update(ids, np.zeros((50, 2), np.float32))
        table.flush()
    assert not table.read(ids)[0].any()
