"""A lookup in an exact table gives the version of the value that it serves, even if it has peeked at that."""

import numpy as np
import pytest

import embank


@pytest.mark.parametrize("trainers", [1, 2])
def test_a_version_counts_the_steps_in_its_value_across_a_regroup(connect, name, trainers):
    settings = {"optimizer": embank.Sgd(1), "init": embank.Zeros(), "staleness": embank.Staleness(slack=0)}
    tables = [connect().table(name, 1, **settings) for _ in range(1 + trainers)]
    jobs = [tables[0].client.job(name, tables[:1], host=0, hosts=2)]
    jobs += [
        it.client.job(name, [it], host=1, hosts=2, trainer=i, trainers=trainers)
        for i, it in enumerate(tables[1:])
    ]
    ids, steps = np.arange(12), np.zeros(12)

    def check(table):
        values, versions = table.lookup(ids, versions=True)
        assert values[:, 0].tolist() == versions.tolist() == steps.tolist()

    for step in range(9):
        for table in tables:
            check(table)
            table.prefetch(ids, 2)
        trained = ids[: 1 + step * 5 % 12]
        for number, job in enumerate(jobs):
            is_its_turn = number == step % len(jobs)
            job.step([(job.tables[0], trained, -np.ones((len(trained), 1)))] if is_its_turn else [])
        steps[trained] += 1
    check(tables[0])
    jobs[0].regroup(term=1, host=0, hosts=1, first_step=9)
    check(tables[0])
