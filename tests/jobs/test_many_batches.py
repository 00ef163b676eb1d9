"""Trainers that have many batches of one table in hand, as when fields share it or gradients accumulate."""

import itertools
from contextlib import ExitStack

import numpy as np
import pytest

import embank

PLACES = [(0, 0, 2), (0, 1, 2), (1, 0, 1)]  # Host, trainer, and the trainers of that host.
STEPS = 12


def run(cluster, name, lookups, order, **cache):
    """One thread plays every trainer, in this order within each step. Returns all rows, and the events."""
    random = np.random.default_rng(0)
    batches = np.minimum(random.zipf(1.2, (len(PLACES), STEPS + 2, lookups, 20)), 3000) - 1
    targets = random.standard_normal((*batches.shape, 8), np.float32)
    served, config = np.zeros_like(targets), embank.CacheConfig(**cache)
    with ExitStack() as stack:
        clients = [stack.enter_context(embank.connect(cluster.address, cache=config)) for _ in PLACES]
        tables = [client.table(name, 8, init=embank.Normal(seed=0)) for client in clients]
        jobs = [
            table.client.job(f"{name}-{order}", [table], host=host, hosts=2, trainer=it, trainers=of)
            for table, (host, it, of) in zip(tables, PLACES, strict=True)
        ]
        for step in range(STEPS):
            for who in order:
                for ids in batches[who, step + 2]:
                    tables[who].prefetch(ids, steps_ahead=2)
                for number, ids in enumerate(batches[who, step]):
                    served[who, step, number] = rows = tables[who].lookup(ids)
                    tables[who].update(ids, rows - targets[who, step, number])
            for job in jobs:
                job.step()
        for _, job in itertools.product(range(64), jobs):  # `drain` would wait for the other trainers.
            job.step()
        final = tables[0].read(np.arange(3000))[0]
        events = sum(table.stats().unrepeatable_events for table in tables)
    cluster.run("tables drop", name)
    return served.tobytes() + final.tobytes(), events


@pytest.mark.parametrize("lookups", [12, 24])
def test_a_job_with_many_lookups_in_a_step_repeats(cluster, name, lookups):
    first, again = (run(cluster, name, lookups, order) for order in [(0, 1, 2), (1, 0, 2)])
    assert first[1] == again[1] == 0
    assert first[0] == again[0]


def test_batches_that_the_cache_has_no_room_for_are_counted(cluster, name):
    assert run(cluster, name, 24, (0, 1, 2), bytes="64KiB")[1] > 0
