"""What keeps a crowd of workers from overshooting, and the warning for when it does."""

import os
import signal
import warnings
from collections.abc import Iterator
from contextlib import ExitStack

import numpy as np
import pytest

import embank
from harness.process import pause

ADAGRAD = embank.RowwiseAdagrad(lr=1.0)


@pytest.fixture(scope="module")
def client() -> Iterator[embank.Client]:
    with embank.local() as client:
        yield client


@pytest.fixture
def workers(client, request):
    """Opens this test's table from so many clients, each of which has pushed once."""
    with ExitStack() as stack:

        def open_all(count, optimizer, timeout=60.0, **staleness):
            clients = [
                stack.enter_context(embank.connect(client.address, timeout=timeout)) for _ in range(count)
            ]
            name = request.node.name.replace("[", "-").replace("]", "")[-60:]
            settings = {"optimizer": optimizer, "staleness": embank.Staleness(**staleness)}
            tables = [it.table(name, dim=1, init=embank.Zeros(), **settings) for it in clients]
            for table in tables:
                push(table, np.arange(1000, 1100), 0.0)
            return tables

        yield open_all


def push(table, ids, gradient):
    table.update(ids, np.full((len(ids), 1), gradient, np.float32))
    table.flush()


def test_the_first_round_on_a_new_row_is_one_step(workers):
    tables = workers(3, optimizer=ADAGRAD)
    for table in tables:
        table.lookup([7])
    for table in tables:
        push(table, [7], 1.0)
    assert tables[0].read([7])[0].item() == pytest.approx(-1.0)


@pytest.mark.parametrize(("count", "warmup_rounds", "share"), [(64, 0, 1), (64, 24, 2 / 24), (1, 4, 2 / 4)])
def test_only_a_warm_up_that_was_asked_for_shortens_the_first_steps(workers, count, warmup_rounds, share):
    table, *_ = workers(count, optimizer=ADAGRAD, warmup_rounds=warmup_rounds)
    push(table, [7], 1.0)
    assert table.read([7])[0].item() == pytest.approx(-share)


def test_a_worker_does_not_run_far_ahead_of_a_hot_young_row(client, workers):
    table, _ = workers(2, timeout=2.0, optimizer=ADAGRAD)
    table.lookup([7, 7])
    server, accepted = client.status()["servers"][0]["pid"], table.stats().updates_accepted
    pause(server)
    try:
        with pytest.raises(embank.Unavailable):
            for _ in range(10):
                table.update([7, 7], np.ones((2, 1), np.float32))
    finally:
        os.kill(server, signal.SIGCONT)
    assert table.stats().updates_accepted - accepted == 2


@pytest.mark.parametrize("adaptive", [True, False])
def test_stale_rows_that_swing_bring_a_warning_and_calm_ones_none(workers, adaptive):
    tables = workers(8, optimizer=embank.Sgd(lr=0.05), adaptive=adaptive, read_bound=200, write_bound=16)
    batch, noise = embank.Batch(np.repeat(np.arange(32), 2)), np.random.default_rng(0)
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        for _ in range(640):
            for table in tables:
                error = np.tanh(table.lookup(batch) - 1)
                table.update(batch, (error + noise.normal(0, 0.3, error.shape)).astype(np.float32))
    distance = np.abs(tables[0].read(batch)[0] - 1).mean()
    warned = [it for it in caught if it.category is embank.StalenessWarning]
    assert (distance < 0.3, len(warned)) == ((True, 0) if adaptive else (False, 8))
    assert all("Set `adaptive=True`" in str(it.message) for it in warned)


@pytest.mark.parametrize("staleness_scale", [None, 5.0])
def test_a_cost_far_above_what_is_allowed_brings_a_warning_that_names_the_setting(workers, staleness_scale):
    tables = workers(2, optimizer=embank.Sgd(lr=0.01), max_cost=0.02, staleness_scale=staleness_scale)
    assert "pass loss=" in str(tables[0].stats())
    batch = embank.Batch(np.arange(64))
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        for step in range(640):
            for table in tables:
                error = table.lookup(batch) - (1 + step / 50)
                table.update(batch, error, loss=np.square(error).sum() / 2)
    warned = [str(it.message) for it in caught if it.category is embank.StalenessWarning]
    assert len(warned) == (2 if staleness_scale else 0)
    assert all("`max_cost` is 2.00%" in it and "`staleness_scale`" in it for it in warned)
    stats = tables[0].stats()
    assert stats.staleness_cost > 0 and f"{stats.staleness_cost:.3%} of the loss" in str(stats)


@pytest.mark.parametrize(
    ("steps_of_the_fastest", "warmup_rounds", "warns"), [(2, 0, True), (1, 0, False), (2, 60, False)]
)
def test_a_rough_start_brings_a_warning_unless_in_lockstep_or_with_a_warm_up(
    workers, steps_of_the_fastest, warmup_rounds, warns
):
    slow, fast = workers(2, optimizer=ADAGRAD, warmup_rounds=warmup_rounds)
    batch, noise = embank.Batch(np.repeat(np.arange(32), 2)), np.random.default_rng(0)
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        for step in range(70):
            for table in [slow] + [fast] * steps_of_the_fastest:
                table.lookup(batch)
                table.update(batch, noise.normal(0, 100 if step == 0 else 1, (32, 1)).astype(np.float32))
                table.flush()
    assert ["`warmup_rounds=60`" in str(it.message) for it in caught] == [True] * warns


def test_hot_rows_that_are_never_read_again_bring_a_warning(workers):
    table, _ = workers(2, optimizer=ADAGRAD, adaptive=False, read_bound=10**9)
    with pytest.warns(embank.StalenessWarning):
        for _ in range(256):
            table.update([7, 7], table.lookup([7, 7]) - 1)


@pytest.mark.filterwarnings("error::embank.StalenessWarning")
def test_an_update_whose_warning_is_raised_is_not_accepted(workers):
    table, _ = workers(2, optimizer=ADAGRAD, adaptive=False, read_bound=10**9)
    accepted = table.stats().updates_accepted
    with pytest.raises(embank.StalenessWarning):
        for _ in range(256):
            table.update([7, 7], table.lookup([7, 7]) - 1)
            accepted += 1
    assert table.stats().updates_accepted == accepted
