"""What the cache saves and what it costs, in a real process."""

import subprocess
import sys
from collections.abc import Iterator

import numpy as np
import pytest

import embank
from harness import wait_until
from harness.process import PATIENCE_S

PREAMBLE = """
import re, sys
import numpy as np, embank

def resident(field):
    return int(re.search(field + r":\\s*(\\d+)", open("/proc/self/status").read())[1]) << 10
"""

MANY_TABLES = """
with embank.connect(sys.argv[1], cache=embank.CacheConfig(bytes="48MiB")) as client:
    before = resident("VmRSS")
    tables = [client.table(f"one-of-many-{number}", dim=32) for number in range(300)]
    gradients = np.ones((10, 32), np.float32)
    for step in range(160):
        batch = embank.Batch(np.arange(10) + step // 2 * 10)
        client.lookup_many([(table, batch) for table in tables])
        client.update_many([(table, batch, gradients) for table in tables])
    client.flush()
    print(resident("VmHWM") - before, sum(table.stats().evictions for table in tables))
"""

ENDLESS_IDS = """
with embank.connect(sys.argv[1], cache=embank.CacheConfig(bytes="64MiB")) as client:
    staleness = embank.Staleness(adaptive=False)
    table = client.table("new", dim=16, optimizer=embank.Sgd(lr=1.0), staleness=staleness)
    gradients = np.ones((2000, 16), np.float32)
    before = resident("VmRSS")
    for step in range(1500):
        ids = np.arange(2000) + step // 2 * 2000
        table.lookup(ids)
        table.update(ids, gradients)
    table.flush()
    print(resident("VmHWM") - before, table.stats().evictions)
"""


@pytest.fixture(scope="module")
def client() -> Iterator[embank.Client]:
    with embank.local() as client:
        yield client


@pytest.fixture
def worker(client: embank.Client, flush_interval: float) -> Iterator[embank.Client]:
    with embank.connect(client.address, cache=embank.CacheConfig(flush_interval=flush_interval)) as worker:
        yield worker


@pytest.mark.parametrize("flush_interval", [1e9])
def test_hits_put_less_than_a_byte_a_row_on_the_wire(worker: embank.Client) -> None:
    table = worker.table(
        "hot", dim=64, optimizer=embank.Sgd(lr=1.0), staleness=embank.Staleness(adaptive=False)
    )
    ids, gradients = np.arange(10_000), np.ones((10_000, 64), np.float32)
    table.lookup(ids)
    before = table.stats()
    for _ in range(10):
        table.lookup(ids)
        table.update(ids, gradients)
    after = table.stats()
    assert (after.distinct_rows - before.distinct_rows, after.rows_requested) == (
        100_000,
        before.rows_requested,
    )
    assert after.bytes_sent + after.bytes_received - before.bytes_sent - before.bytes_received < 10_000


@pytest.mark.parametrize("flush_interval", [0.5])
def test_an_idle_worker_sends_what_it_buffered_with_no_flush(worker: embank.Client) -> None:
    table = worker.table(
        "idle", dim=4, optimizer=embank.Sgd(lr=1.0), staleness=embank.Staleness(adaptive=False)
    )
    ids = np.arange(1000)
    table.lookup(ids)
    table.update(ids, np.ones((1000, 4), np.float32))
    wait_until(lambda: table.stats().updates_acknowledged == 1000, "the gradients age out")
    assert table.stats().rows_pushed == 1000


def growth_and_evictions(script: str, address: str, timeout: float) -> tuple[int, int]:
    """Runs a trainer in a process of its own, so that its memory can be measured."""
    command = [sys.executable, "-c", PREAMBLE + script, address]
    done = subprocess.run(command, capture_output=True, text=True, timeout=timeout)
    assert done.returncode == 0, done.stderr
    grown, evictions = map(int, done.stdout.split())
    return grown, evictions


def test_the_process_grows_by_little_more_than_cache_bytes_on_endless_new_ids(client: embank.Client) -> None:
    grown, evictions = growth_and_evictions(ENDLESS_IDS, client.address, timeout=2 * PATIENCE_S)
    assert evictions > 1_000_000
    # The rest is the sockets' buffers and the allocator's slack.
    assert grown < 80 << 20


def test_hundreds_of_tables_stay_within_the_caches_bytes() -> None:
    with embank.local() as cluster:
        grown, evictions = growth_and_evictions(MANY_TABLES, cluster.address, timeout=4 * PATIENCE_S)
    assert evictions > 50_000
    assert grown < 48 << 20


@pytest.mark.parametrize(("wire", "dim"), [("int8", 64), ("int8", 2000), ("compact", 64), ("compact", 2000)])
def test_a_lookup_is_within_about_a_hundredth_of_a_row_with_one_dominant_column(cluster, name, wire, dim):
    ids, rows = np.arange(1000), np.full((1000, dim), 0.004, np.float32)
    rows[:, 0] = 1
    with embank.connect(cluster.address) as client:
        client.table(name, dim, optimizer=embank.Sgd(1), init=embank.Zeros()).overwrite(ids, rows)
    with embank.connect(cluster.address, cache=embank.CacheConfig(wire=wire)) as client:
        errors = np.linalg.norm(client.table(name).lookup(ids) - rows, axis=1) / np.linalg.norm(rows[0])
    assert errors.max() < 0.016


@pytest.mark.parametrize("init", [embank.Zeros(), embank.Normal(0, 1, seed=1)], ids=["zeros", "normal"])
@pytest.mark.parametrize("bag", [1, 50])
@pytest.mark.parametrize("count", [90, 2000])
def test_every_young_row_of_a_compact_lookup_is_within_about_nine_percent(cluster, init, bag, count):
    """Such a row is near its first values, and near the others of its bag."""
    name = f"young-{type(init).__name__}-{bag}-{count}"  # It picks the shards, and so the rounding.
    ids, gradients = np.arange(count), np.random.default_rng(0).normal(size=(count, 64)).astype(np.float32)
    with embank.connect(cluster.address, cache=embank.CacheConfig(wire="f32")) as client:
        table = client.table(name, 64, optimizer=embank.Adam(0.03), init=init)
        table.update(ids, gradients[ids // bag] + 0.1 * gradients)
        table.flush()
        rows = table.read(ids)[0]
    with embank.connect(cluster.address, cache=embank.CacheConfig(wire="compact", bytes=0)) as client:
        errors = np.linalg.norm(client.table(name).lookup(ids) - rows, axis=1) / np.linalg.norm(rows, axis=1)
    assert np.sqrt(np.mean(errors**2)) < 0.1 and errors.max() < 0.14
