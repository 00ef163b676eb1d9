"""Trainers that have many batches of one table in hand, as when fields share it or gradients accumulate."""

import itertools
from contextlib import ExitStack

import numpy as np
import pytest

import embank

PLACES = [(0, 0, 2), (0, 1, 2), (1, 0, 1)]  # Host, trainer, and the trainers of that host.
STEPS = 12
ATTEMPTS = itertools.count()


def run(cluster, name, lookups, order, announces_last=False, **cache):
    """One thread plays every trainer, in this order within each step. Returns all rows, and the events."""
    random, attempt = np.random.default_rng(0), next(ATTEMPTS)
    batches = np.minimum(random.zipf(1.2, (len(PLACES), STEPS + 2, lookups, 20)), 3000) - 1
    targets = random.standard_normal((*batches.shape, 8), np.float32)
    served, config = np.zeros_like(targets), embank.CacheConfig(**cache)
    with ExitStack() as stack:
        clients = [stack.enter_context(embank.connect(cluster.address, cache=config)) for _ in PLACES]
        tables = [client.table(name, 8, init=embank.Normal(seed=0)) for client in clients]
        jobs = [
            table.client.job(f"{name}-{attempt}", [table], host=host, hosts=2, trainer=it, trainers=of)
            for table, (host, it, of) in zip(tables, PLACES, strict=True)
        ]
        for step in range(STEPS):
            for who in order:
                for ids in [] if announces_last else batches[who, step + 2]:
                    tables[who].prefetch(ids, steps_ahead=2)
                for number, ids in enumerate(batches[who, step]):
                    served[who, step, number] = rows = tables[who].lookup(ids)
                    tables[who].update(ids, rows - targets[who, step, number])
            for who in order if announces_last else range(len(jobs)):
                jobs[who].step()
                for ids in batches[who, (step + 3) % len(batches[who])] if announces_last else []:
                    tables[who].prefetch(ids, steps_ahead=2)
        for _, job in itertools.product(range(64), jobs):  # `drain` would wait for the other trainers.
            job.step()
        final = tables[0].read(np.arange(3000))[0]
        events = sum(table.stats().unrepeatable_events for table in tables)
    cluster.run("tables drop", name)
    return served.tobytes() + final.tobytes(), events


@pytest.mark.parametrize(("lookups", "repeats"), [(12, 3), (24, 1)])
def test_a_job_with_many_lookups_in_a_step_repeats(cluster, name, lookups, repeats):
    first = run(cluster, name, lookups, (0, 1, 2))
    assert first[1] == 0
    assert all(run(cluster, name, lookups, (1, 0, 2)) == first for _ in range(repeats))


@pytest.mark.parametrize(
    ("lookups", "announces_last", "room"), [(30, False, "1MiB"), (17, True, 0), (30, True, "1MiB")]
)
def test_a_job_repeats_though_its_cache_has_no_room_for_its_batches(
    cluster, name, lookups, announces_last, room
):
    orders = (0, 1, 2), (1, 0, 2)
    first, again = (run(cluster, name, lookups, order, announces_last, bytes=room) for order in orders)
    assert (first[0] == again[0], first[1], again[1]) == (True, 0, 0)
