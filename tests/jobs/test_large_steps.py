"""Steps that fill a whole answer, a whole push, or the memory that other jobs need."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import numpy as np
import pytest

import embank
from harness import Cluster, wait_until
from harness.process import PATIENCE_S

pytestmark = pytest.mark.usefixtures("no_rows_on_disk")

ROWS, DIM, STEPS = 70_000, 64, 4


def test_a_synchronous_job_may_prefetch_more_rows_than_one_answer_holds():
    def train(host):
        random = np.random.default_rng(host)
        batches = random.integers(2**40, size=(STEPS + 2, ROWS))
        with embank.connect(local.address) as client:
            table = client.table("t")
            with client.job("large", [table], host=host, hosts=2) as job:
                for step in range(STEPS):
                    table.lookup(batches[step])
                    table.prefetch(batches[step + 2], steps_ahead=2)
                    job.step([(table, batches[step], random.standard_normal((ROWS, DIM), np.float32))])
                job.drain()

    with embank.local(shards=1) as local, ThreadPoolExecutor(2) as pool:
        table = local.table("t", DIM, optimizer=embank.Adagrad(0.05))
        list(pool.map(train, range(2)))
        assert table.stats(shards=True).shards.updates == 2 * STEPS * ROWS


def test_a_free_running_step_of_several_pushes_is_applied_once(connect, name):
    rows, client = 20_000, connect(wire="f32")  # 20 MB for each shard.
    table = client.table(name, 1024, optimizer=embank.Sgd(1), init=embank.Zeros())
    with client.job(name, [table], host=0, hosts=64, synchronous=False) as job:
        job.step([(table, np.arange(rows), -np.ones((rows, table.dim), np.float32))])
        job.drain()
    values, versions = table.read(np.arange(rows))
    assert (values == 1).all() and (versions == 1).all()
    client.drop_table(name)


@pytest.mark.parametrize(
    ("memory", "shards", "stalled_jobs"), [("700MiB", 4, 1), ("128MiB", 1, 3)], ids=["kept", "set aside"]
)
def test_a_job_steps_beside_large_rounds_that_stay_open(tmp_path, memory, shards, stalled_jobs):
    rows = 55_000 * shards  # Within one push.
    flags = ["--memory", memory]
    with Cluster(tmp_path, servers=1, shards=shards, server_flags=flags) as cluster, ExitStack() as stack:

        def join(job, name, host):
            client = stack.enter_context(embank.connect(cluster.address, timeout=PATIENCE_S))
            staleness = embank.Staleness(slack=0, write_bound=2)
            table = client.table(name, DIM, optimizer=embank.Sgd(1), init=embank.Zeros(), staleness=staleness)
            client.job(job, [table], host=host, hosts=2)
            return table

        def add_one(table, rows):
            table.job.step([(table, np.arange(rows), -np.ones((rows, DIM), np.float32))])

        stalled = [join(f"stalled-{it}", "stalled", 0) for it in range(stalled_jobs)]
        for table in stalled:
            add_one(table, rows)
        wait_until(
            lambda: all(it.stats().bytes_sent > rows * DIM * 4 for it in stalled), "the steps are sent"
        )
        healthy = [join("healthy", "healthy", host) for host in range(2)]
        for _ in range(5):
            for table in healthy:
                add_one(table, 8000)
        with ThreadPoolExecutor(2) as pool:
            list(pool.map(lambda it: it.job.drain(), healthy))
            for number, table in enumerate(stalled):
                late = join(f"stalled-{number}", "stalled", 1)
                late.job.step()
                list(pool.map(lambda it: it.job.drain(), [table, late]))
        assert (healthy[0].read(np.arange(8000))[0] == 10).all()
        assert (stalled[0].read(np.arange(rows))[0] == stalled_jobs).all()
