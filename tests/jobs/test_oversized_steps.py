"""A step that is beyond its host's share of a round."""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import numpy as np
import pytest
from trainers import declare_job

import embank

EXACT = embank.Staleness(slack=0)
ONE_STEP = """
import sys
import embank, numpy as np

def most_reserved():
    with open("/proc/self/status") as lines:
        return next(int(it.split()[1]) for it in lines if it.startswith("VmPeak")) << 10

with embank.connect(sys.argv[1], cache=embank.CacheConfig(wire="f32")) as client:
    table = client.table("wide", 64, optimizer=embank.Sgd(1), init=embank.Zeros())
    job = client.job("many", [table], host=0, hosts=4096, synchronous=False)
    ids, before = np.arange(100_000), most_reserved()
    job.step([(table, ids, np.ones((len(ids), 64), np.float32))])
    job.drain()
    print(most_reserved() - before)
    assert table.stats().oversized_rounds == 1 and (table.read(ids)[0] == -1).all()
    job.close()
"""


def test_the_parts_of_an_oversized_step_do_not_each_reserve_room_for_all_its_rows():
    with embank.local(shards=1) as client:
        command = [sys.executable, "-c", ONE_STEP, client.address]
        reserved = int(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)
    assert reserved < 10 << 30, "its gradients have 26 MB"


@pytest.mark.parametrize("end", ["drain", "close", "the client's close"])
def test_an_exact_job_raises_once_if_its_last_step_is_oversized(recwarn, end):
    """Its large table has leases, so the step's size shows only after it was accepted."""
    rows, dim = 4500, 1024  # Each host has 17.6 MiB for a share of 16.

    def train(host):
        with embank.connect(local.address, timeout=120, cache=embank.CacheConfig(wire="f32")) as client:
            table = client.table("ads")
            job = client.job("run", [table, client.table("exact")], host=host, hosts=2)
            job.step([(table, np.arange(rows), np.ones((rows, dim), np.float32))])
            with pytest.raises(embank.JobEnded, match="not exact"):
                getattr(job, end, client.close)()

    with embank.local(shards=1) as local, ThreadPoolExecutor(2) as pool:
        local.table("ads", dim, optimizer=embank.Adagrad(0.05))
        local.table("exact", 1, staleness=EXACT)
        list(pool.map(train, range(2)))


@pytest.fixture
def join_exact():
    """Adds a trainer to an exact job on one shard, and returns its table."""

    def join_exact(dim=1024, wire="f32", **place):
        cache = embank.CacheConfig(wire=wire)
        client = stack.enter_context(embank.connect(local.address, timeout=120, cache=cache))
        return declare_job(client, "ads", settings={"dim": dim, "staleness": EXACT}, **place)

    with embank.local(shards=1) as local, ExitStack() as stack:
        yield join_exact


def add_one(table, ids):
    table.job.step([(table, np.asarray(ids), -np.ones((len(ids), table.dim), np.float32))])


@pytest.mark.parametrize(
    ("hosts", "dim", "wire", "rows"),
    [(2, 1024, "f32", 4500), (64, 1, "f32", 40_000), (64, 64, "int8", 7000), (64, 2048, "compact", 256)],
)
def test_an_exact_job_refuses_an_oversized_step_before_any_row_moves(join_exact, hosts, dim, wire, rows):
    table = join_exact(dim, wire, host=0, hosts=hosts)
    with pytest.raises(embank.JobEnded, match="more shards"):
        add_one(table, range(rows))
    assert table.job.next_step == 0
    table.job.close()
    assert not table.read(np.arange(rows))[1].any()


def test_a_step_that_is_oversized_only_with_all_its_trainers_moves_no_row_either(join_exact):
    first, second = (join_exact(host=0, hosts=2, trainer=it, trainers=2) for it in range(2))
    add_one(first, range(2500))
    with pytest.raises(embank.JobEnded, match="more shards"):
        add_one(second, range(2000, 4500))
    for table in first, second:
        with pytest.raises(embank.UpdatesLost, match="more shards") as lost:
            table.job.close()
        assert (lost.value.refused, lost.value.unknown) == (2500, 0)
    assert not first.read(np.arange(4500))[1].any()


def test_rows_that_trainers_have_in_common_count_once_against_their_hosts_share(join_exact):
    rows = 4080  # 99.9% of a share.
    tables = [join_exact(host=it // 2, hosts=2, trainer=it % 2, trainers=2) for it in range(4)]
    for table in tables:
        add_one(table, range(rows))
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda it: it.job.drain(), tables))
    values, versions = tables[0].read(np.arange(rows))
    assert (values == 4).all() and (versions == 1).all()


@pytest.mark.parametrize("staleness", [embank.Staleness(), EXACT], ids=["default", "exact"])
def test_the_only_host_of_a_term_takes_oversized_steps_exactly(recwarn, staleness):
    ids, dim = np.arange(9000), 1024  # 35 MiB, for a share of 32.
    with embank.local(shards=1) as client:
        table = client.table("wide", dim, optimizer=embank.Sgd(1), init=embank.Zeros(), staleness=staleness)
        with client.job("alone", [table], host=0, hosts=1, term=1) as job:
            for _ in range(3):
                job.step([(table, ids, -1 - table.lookup(ids))])
            job.drain()
        values, versions = table.read(ids)
        assert table.stats().oversized_rounds == 0
    assert (values == 7).all() and (versions == 3).all()
