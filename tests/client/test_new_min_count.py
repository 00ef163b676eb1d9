"""A new `min_count` is in force for every worker's cache once the change has returned."""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import embank
from harness import Cluster
from harness.process import PATIENCE_S
from known_issues import within

IDS = np.arange(16)


def train(table, ids, looks_up=True):
    seen = set(table.lookup(ids).flat) if looks_up else None
    table.update(ids, np.ones((len(ids), 2), np.float32))
    return seen


def saved(table):
    table.flush()
    return table.read(IDS)[0][:, 0].tolist()


@pytest.mark.parametrize("changed_by", ["itself", "another"])
@pytest.mark.parametrize("delay", [1, 3600])
def test_a_worker_that_has_looked_ids_up_gets_no_row_too_early(connect, new_table, name, changed_by, delay):
    worker = connect(max_read_delay=delay)
    table = new_table(worker)
    table.lookup(IDS)
    (worker if changed_by == "itself" else connect()).table(name, retention=embank.Retention(min_count=3))
    assert [train(table, ids) for ids in (IDS, IDS[:8], IDS[:8])] == [{0}] * 3
    table.flush()
    assert table.lookup(IDS)[:, 0].tolist() == saved(table) == [-1] * 8 + [0] * 8
    assert table.stats(shards=True).shards.updates_not_admitted == 24


def test_later_updates_are_not_merged_with_one_that_was_held(connect, new_table, name):
    table = new_table(connect(flush_interval=3600))
    train(table, IDS)
    connect().table(name, retention=embank.Retention(min_count=3))
    for _ in range(3):
        train(table, IDS, looks_up=False)
    assert saved(table) == [-2] * len(IDS)


def test_the_first_lookups_after_the_change_go_by_it(client, name):
    """The shards' servers are still saving their maps then."""
    for number in range(40):
        table = client.table(f"{name}-{number}", 2, optimizer=embank.Sgd(lr=1.0), init=embank.Zeros())
        client.table_stats(table.name)
        client.table(table.name, retention=embank.Retention(min_count=3))
        assert [train(table, IDS) for _ in range(3)] == [{0}] * 3
        assert saved(table) == [-1] * len(IDS)


def test_it_allows_for_the_answers_of_a_primary_that_has_died(tmp_path):
    with Cluster(tmp_path, servers=1, shards=1) as cluster, embank.connect(cluster.address) as worker:
        table = worker.table("ads", 2, optimizer=embank.Sgd(lr=1.0), init=embank.Zeros())
        table.lookup(IDS)
        cluster.servers[0].kill()
        worker.table("ads", retention=embank.Retention(min_count=3))
        for _ in range(3):
            train(table, IDS, looks_up=False)
        cluster.servers[0].start()
        assert saved(table) == [-1] * len(IDS)


@pytest.mark.parametrize("change", ["ttl", "drop", "the same min_count"])
def test_it_holds_up_no_change_of_another_table(connect, name, change):
    """The other table's change takes until 3 s after its lookup, and the bug held this one as long."""
    rival, client = connect(), connect()

    def has_min_count(table):
        return any(it.name == table.name and it.retention.min_count == 2 for it in client.tables())

    admitting = embank.Retention(min_count=2)
    theirs = rival.table(f"{name}-theirs", 2)
    mine = client.table(name, 2, retention=admitting if "min_count" in change else None)
    # In a primary's first 3 s every new `min_count` waits, since an earlier primary may have answered for it.
    client.table(client.table(f"{name}-first", 2).name, retention=admitting)
    began = time.monotonic()
    theirs.lookup(IDS)
    with ThreadPoolExecutor(1) as pool:
        setting = pool.submit(rival.table, theirs.name, retention=admitting)
        assert within(PATIENCE_S, lambda: has_min_count(theirs))
        if change == "drop":
            client.drop_table(mine.name)
        else:
            client.table(mine.name, retention=embank.Retention(ttl=3600) if change == "ttl" else admitting)
        took = time.monotonic() - began
        setting.result()
    assert took < 2, "it waited for the other table"
