"""One trainer's objection makes a step void for all, as if all had taken it without gradients."""

import numpy as np
import pytest

import embank
from embank import _packed

STEPS, VOID = 14, {0: 0, 5: -1, 6: 1, 11: 0}


def train(connect, name, layout, *, objects, **cache):
    places = [
        (host, trainer, trainers) for host, trainers in enumerate(layout) for trainer in range(trainers)
    ]
    jobs, steps = [], []
    for host, trainer, trainers in places:
        client = connect(**cache)
        tables = [client.table(f"{name}-{i}", 8, init=embank.Normal(seed=i)) for i in range(2)]
        jobs.append(
            client.job(name, tables, host=host, hosts=len(layout), trainer=trainer, trainers=trainers)
        )
        ids = np.random.default_rng([host, trainer]).zipf(1.3, (STEPS + 2, 60))
        steps.append(_packed.pack([(_packed.Tables(tables), it, np.array([30, 60]), None) for it in ids]))
    for step in range(STEPS):
        for packs in steps:
            _packed.announce([packs[step + 2]], 2)
        found = [_packed.fetch([packs[step]], True)[0] for packs in steps]
        for rank, (job, packs, rows) in enumerate(zip(jobs, steps, found, strict=True)):
            is_objector = step in VOID and VOID[step] % len(jobs) == rank
            gradients = [(packs[step], np.full_like(rows, np.nan) if is_objector else rows + 0.1, 0.1)]
            if objects:
                _packed.push(job._client, job, gradients, objection=is_objector)
            else:
                _packed.push(job._client, job, [] if step in VOID else gradients)
        assert [_packed.verdict(job) for job in jobs] == [objects and step in VOID] * len(jobs)
    for _ in range(64):
        for job in jobs:
            job.step()
    stats = []
    for job in jobs:
        job._client.flush()
        stats += [(it.stats().updates_accepted, it.stats().updates_acknowledged) for it in job.tables]
    return stats, [[array.tobytes() for array in it.read(np.arange(3000))] for it in jobs[0].tables]


@pytest.mark.parametrize("layout", [[1], [3], [1, 1], [2, 1, 2]])
def test_a_void_step_gives_the_bits_and_counts_of_an_empty_one(connect, name, layout):
    stats, rows = train(connect, name, layout, objects=True, threads=3)
    assert (stats, rows) == train(connect, f"{name}-skips", layout, objects=False, threads=1)
    assert all(accepted == acknowledged > 0 for accepted, acknowledged in stats)


def test_a_verdict_that_is_late_names_who_could_still_object(join):
    first, _ = (join(timeout=1, host=host, hosts=2) for host in range(2))
    _packed.push(first.client, first.job, [], objection=False)
    with pytest.raises(embank.Unavailable, match="waits for host 1"):
        _packed.verdict(first.job)


@pytest.mark.parametrize("threads", [0, -1, 10**6])
def test_an_impossible_number_of_threads_is_refused(connect, threads):
    with pytest.raises(ValueError, match="threads"):
        connect(threads=threads)
