"""A trainer may group its tables in any way in each call, and no row depends on that."""

import numpy as np
import pytest

import embank

TABLES, STEPS, BATCHES_IN_A_STEP = 5, 20, 2


def train(connect, name, hosts, seed):
    """With no `seed`, each call has all tables. Returns every row that was looked up, and the last ones."""
    clients = [connect() for _ in range(max(hosts, 1))]
    optimizers = [embank.RowwiseAdagrad(lr=0.1), embank.Sgd(lr=0.1)]
    tables = [
        [
            it.table(
                f"{name}-{i}",
                4 + i % 3,
                optimizer=optimizers[i % 2],
                init=embank.Normal(seed=i),
                staleness=embank.Staleness(slack=0),
            )
            for i in range(TABLES)
        ]
        for it in clients
    ]
    jobs = [it.job(name, tables[host], host=host, hosts=hosts) for host, it in enumerate(clients) if hosts]
    ids = np.random.default_rng(0).zipf(1.3, (STEPS + 2, len(clients), BATCHES_IN_A_STEP, TABLES, 30))
    draw, seen = np.random.default_rng(seed), {}

    def groups():
        cuts = np.sort(draw.integers(0, TABLES, draw.integers(3)))
        return [range(TABLES)] if seed is None else np.split(draw.permutation(TABLES), cuts)

    for step in range(STEPS):
        for host, (client, own) in enumerate(zip(clients, tables, strict=True)):
            for batch in range(BATCHES_IN_A_STEP):
                for group in groups():
                    client.prefetch_many([(own[i], ids[step + 2, host, batch, i]) for i in group], 2)
                for group in groups():
                    found = client.lookup_many([(own[i], ids[step, host, batch, i]) for i in group])
                    seen |= {(step, host, batch, i): rows for i, rows in zip(group, found, strict=True)}
        for host, (client, own) in enumerate(zip(clients, tables, strict=True)):
            for batch in range(BATCHES_IN_A_STEP if step % 3 else 1):
                for group in groups():
                    trained = [i for i in group if (step + i) % 7]
                    client.update_many(
                        [(own[i], ids[step, host, batch, i], seen[step, host, batch, i] + 1) for i in trained]
                    )
        for job in jobs:
            job.step()
    for client in clients:
        client.flush()
    return {key: rows.tobytes() for key, rows in seen.items()}, [
        it.read(np.arange(99))[0].tobytes() for it in tables[0]
    ]


@pytest.mark.parametrize("hosts", [0, 1, 2], ids=["no job", "one host", "two hosts"])
def test_any_grouping_of_tables_in_calls_gives_the_same_bits(connect, name, hosts):
    expected = train(connect, name, hosts, None)
    for seed in range(3):
        assert train(connect, f"{name}-{seed}", hosts, seed) == expected


def test_a_dropped_table_holds_up_no_other_that_was_announced_with_it(connect, name):
    client = connect(timeout=5)
    kept, dropped = (
        client.table(f"{name}-{i}", 2, optimizer=embank.Sgd(lr=1), init=embank.Zeros()) for i in range(2)
    )
    with client.job(name, [kept, dropped]) as job:
        for step in range(6):
            client.prefetch_many([(it, [step + 2, 99]) for it in [kept, dropped][: 2 if step < 3 else 1]], 2)
            assert kept.lookup([step, 99])[1].tolist() == [-step] * 2
            job.step([(kept, [step, 99], np.ones((2, 2)))])
            if step == 2:
                connect().drop_table(dropped.name)
