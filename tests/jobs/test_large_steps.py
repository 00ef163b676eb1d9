"""Steps whose reads fill a whole answer."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np

import embank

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
