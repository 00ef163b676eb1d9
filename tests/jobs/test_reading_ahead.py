"""Announcing a batch changes when its rows travel, but no bit of an exact job. Any job still repeats."""

import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import embank

HOSTS, STEPS = 3, 24
EXACT = {"staleness": embank.Staleness(slack=0)}
TABLES = {
    "sgd": {"optimizer": embank.Sgd(0.01)},
    "adam": {"optimizer": embank.Adam(0.01)},
    "decay": {"optimizer": embank.Adagrad(0.05, weight_decay=0.1), **EXACT},
    "admission": {
        "optimizer": embank.RowwiseAdagrad(0.05),
        "retention": embank.Retention(min_count=3),
        **EXACT,
    },
    "limit": {
        "optimizer": embank.RowwiseAdagrad(0.05),
        "retention": embank.Retention(max_rows=10_000),
        **EXACT,
    },
}


def ids_of(host, step):
    return (400 * np.random.default_rng([host, step]).random(40) ** 3).astype(int)


# What a host announces for a step, if anything.
LOADERS = {
    "none": lambda host, step: None,
    "right": ids_of,
    "one host is silent": lambda host, step: ids_of(host, step) if host else None,
    "some are wrong": lambda host, step: ids_of(host, step + 100 * ((host + step) % 5 == 0)),
    "some are partial": lambda host, step: ids_of(host, step)[: 20 if (host + step) % 5 == 0 else None],
}


def train(connect, name, settings, loader, **cache):
    """Returns all rows that were served and the final ones, and how many were peeked at."""

    def run(host):
        client, served = connect(**cache), []
        table = client.table(name, 8, init=embank.Normal(seed=1), **settings)
        with client.job(name, [table], host=host, hosts=HOSTS) as job:
            for step in range(STEPS):
                rows = table.lookup(ids_of(host, step))
                served.append(rows.tobytes())
                if (later := loader(host, step + 2)) is not None:
                    table.prefetch(later, 2)
                job.step([(table, ids_of(host, step), rows - 1)], lr=[table.optimizer.lr / (1 + step % 4)])
            job.drain()
            assert not table.stats().unrepeatable_events
            return b"".join(served) + table.read(np.arange(400))[0].tobytes(), table.stats().rows_peeked

    with ThreadPoolExecutor(HOSTS) as pool:
        rows, peeked = zip(*pool.map(run, range(HOSTS)), strict=True)
    connect().drop_table(name)
    return b"".join(rows), sum(peeked)


@pytest.mark.parametrize("kind", TABLES)
def test_an_exact_job_gives_the_same_bits_whatever_it_announces(connect, name, kind):
    runs = {it: train(connect, name, TABLES[kind], loader, wire="f32") for it, loader in LOADERS.items()}
    assert [it for it, (rows, _) in runs.items() if rows != runs["none"][0]] == []
    # With forecasts, only the rows that two steps share lie between them.
    assert 0 == runs["none"][1] < runs["right"][1] < runs["one host is silent"][1] * HOSTS / (HOSTS - 1)


@pytest.mark.parametrize("loader", ["right", "some are wrong"])
@pytest.mark.parametrize("settings", [TABLES["sgd"], {}], ids=["exact", "leased"])
def test_a_compact_job_repeats_with_any_number_of_threads(connect, name, settings, loader):
    runs = [
        train(connect, name, settings, LOADERS[loader], wire="compact", threads=it) for it in (1, 2, 3, 8)
    ]
    assert len({rows for rows, _ in runs}) == 1


def test_an_exact_job_lacks_no_step_once_its_table_has_looser_bounds(connect, name):
    settings, ids = {"optimizer": embank.Sgd(1), "init": embank.Zeros()}, np.arange(40)
    looser, meeting = embank.Staleness(slack=1, adaptive=False), threading.Barrier(HOSTS)

    def run(host):
        client, served = connect(), []
        table = client.table(name, 1, **settings, **EXACT)
        with client.job(name, [table], host=host, hosts=HOSTS) as job:
            for step in range(STEPS):
                if step == 4:
                    meeting.wait(60)
                    table = client.table(name, 1, **settings, staleness=looser)
                served.append(set(table.lookup(ids)[:, 0]))
                table.prefetch(ids, 2)
                job.step([(table, ids, np.full((len(ids), 1), -1, np.float32))])
            job.drain()
        return served

    with ThreadPoolExecutor(HOSTS) as pool:
        assert list(pool.map(run, range(HOSTS))) == [[{HOSTS * step} for step in range(STEPS)]] * HOSTS
