"""One trainer's objection makes a step void for all, as if all had taken it without gradients."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import embank
from embank import _packed

STEPS, VOID = 14, {0: 0, 5: -1, 6: 1, 11: 0}


def verdicts_of(jobs, is_tentative):
    if not is_tentative:
        return list(map(_packed.verdict, jobs))
    with ThreadPoolExecutor(len(jobs)) as pool:  # The trainers of a host wait for each other.
        return list(pool.map(_packed.verdict, jobs))


def train(connect, name, layout, *, objects, is_tentative=False, **cache):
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
                _packed.push(job._client, job, gradients, objection=is_objector, is_tentative=is_tentative)
            else:
                _packed.push(job._client, job, [] if step in VOID else gradients)
        assert verdicts_of(jobs, is_tentative) == [objects and step in VOID] * len(jobs)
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


@pytest.mark.parametrize("layout", [[1, 1], [2, 1, 2]])
def test_tentative_steps_that_are_confirmed_give_the_bits_of_others(connect, name, layout):
    found = train(connect, name, layout, objects=True, is_tentative=True, threads=3)
    assert found == train(connect, f"{name}-skips", layout, objects=False, threads=1)


def hand_over_tentatively(connect, name, layout):
    """Each trainer's job, after a gradient of 1 for row 7. A reader's table comes first."""
    jobs, rule = (
        [],
        {"optimizer": embank.Sgd(1.0), "init": embank.Zeros(), "staleness": embank.Staleness(slack=0)},
    )
    for host, trainers in enumerate(layout):
        for trainer in range(trainers):
            table = (client := connect()).table(name, 1, **rule)
            jobs.append(
                client.job(name, [table], host=host, hosts=len(layout), trainer=trainer, trainers=trainers)
            )
    for job in jobs:
        [packed] = _packed.pack([(_packed.Tables(job.tables), np.array([7]), np.array([1]), None)])
        gradients = [(packed, np.ones((1, 1), np.float32), 1.0)]
        _packed.push(job._client, job, gradients, objection=False, is_tentative=True)
    return connect().table(name, 1, **rule), jobs


def test_no_row_changes_until_every_host_has_confirmed(connect, name):
    table, jobs = hand_over_tentatively(connect, name, [1, 1])
    assert not _packed.verdict(jobs[0])
    assert table.read([7])[0] == 0
    with pytest.raises(ValueError, match="yet to confirm"):
        jobs[1].step()
    assert not _packed.verdict(jobs[1])
    jobs[0]._client.flush()
    assert table.read([7])[0] == -2


@pytest.mark.parametrize("how", ["withdraws", "closes"])
def test_a_step_that_one_trainer_of_each_host_does_not_want_counts_nowhere(connect, name, how):
    table, (first, colleague, other) = hand_over_tentatively(connect, name, [2, 1])
    for job in first, other:
        if how == "closes":
            job.close()
        else:
            with pytest.raises(embank.JobEnded, match="trainer 0 withdrew step 0"):
                _packed.verdict(job, confirms=False)
        if job is first:
            with pytest.raises(embank.JobEnded):
                _packed.verdict(colleague)
    assert colleague.tables[0].lookup([7]) == 0
    for job in first, colleague, other:
        job.close()
    assert table.read([7])[0] == 0


def test_a_job_of_one_host_has_no_tentative_steps(connect, name):
    with pytest.raises(ValueError, match="several hosts"):
        hand_over_tentatively(connect, name, [1])


def test_a_verdict_that_is_late_names_who_could_still_object(join):
    first, _ = (join(timeout=1, host=host, hosts=2) for host in range(2))
    _packed.push(first.client, first.job, [], objection=False)
    with pytest.raises(embank.Unavailable, match="waits for host 1"):
        _packed.verdict(first.job)


@pytest.mark.parametrize("threads", [0, -1, 10**6])
def test_an_impossible_number_of_threads_is_refused(connect, threads):
    with pytest.raises(ValueError, match="threads"):
        connect(threads=threads)
