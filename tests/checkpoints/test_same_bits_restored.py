"""A synchronous job gives the same bits after a restore as it does if it just goes on from the checkpoint."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import embank

ROWS, DIM = 300, 16


def train(address, job_name, steps, *, rows=ROWS, synchronous=True):
    def run(host):
        rng = np.random.default_rng([host, steps])
        with embank.connect(address) as client:
            table = client.table("ads")
            with client.job(job_name, [table], host=host, hosts=2, synchronous=synchronous) as job:
                for _ in range(steps):
                    ids = (rows ** rng.random(64)).astype(np.int64)
                    gradients = table.lookup(ids) - rng.normal(size=(len(ids), DIM)).astype(np.float32)
                    job.step([(table, ids, gradients)])
                job.drain()

    with ThreadPoolExecutor(2) as pool:
        list(pool.map(run, range(2)))


@pytest.mark.parametrize("before", ["drains", "a free-running job", "a late min_count"])
def test_a_job_gives_the_same_bits_after_a_restore(tmp_path, before):
    with embank.local(shards=8) as client:
        client.table("ads", dim=DIM, optimizer=embank.Adagrad(0.05), staleness=embank.Staleness(slack=1))
        if before == "drains":
            for number in range(3):
                train(client.address, f"first-{number}", 60, rows=30)
        elif before == "a free-running job":
            train(client.address, "first", 150, synchronous=False)
        else:
            client.table("ads", retention=embank.Retention(min_count=2))
            train(client.address, "first", 5)
        client.checkpoint(tmp_path)

        def go_on(job_name):
            train(client.address, job_name, 100)
            with embank.connect(client.address) as reader:
                return reader.table("ads").read(np.arange(ROWS))[0]

        expected = go_on("second")
        client.restore(tmp_path, overwrite=True)
        np.testing.assert_array_equal(go_on("third"), expected)
