"""Timing decides which rows could share a read or a push. That must not show in any bit."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import embank
from harness import Cluster

SHAPES, INITS = [(300, 64), (50, 16)], [embank.Uniform(low=-1, high=1), embank.Zeros()]
STEPS, PAUSE_AT = 77, (75, 1, 2)


def make_job() -> tuple[list, list]:
    """Each step's rates, and each host's calls. The job depends on every draw, even unused ones."""
    dice, rng, steps = random.Random(22026), np.random.default_rng(22025), 250

    def batch(rows: int) -> np.ndarray:
        return (rows * rng.random(dice.choice([40] * 6 + [0, 1])) ** 3).astype(int)

    def is_odd(chance: float = 0.3) -> bool:
        return dice.random() < chance

    rates = [[0.05 * dice.choice([1, 0.5, 0.25, 0, 2]) for _ in SHAPES] for _ in range(steps)]
    _ = [is_odd() for _ in range(steps)]
    hosts = [[{"prefetch": [], "lookup": [], "update": []} for _ in range(steps)] for _ in range(2)]
    for calls in hosts:
        for step in range(steps):
            _ = [is_odd() for _ in range(4)]
            for table, (rows, dim) in enumerate(SHAPES):
                if is_odd(0.1):
                    batch(rows)
                is_odd()
                for _ in range(1 + is_odd() * dice.choice([1, 2])):
                    ids = batch(rows)
                    ahead = dice.choice([None, 1, 2]) if is_odd() else 2
                    if ahead is not None and step >= ahead:
                        calls[step - ahead]["prefetch"].append(
                            (table, batch(rows) if is_odd() else ids, ahead)
                        )
                    calls[step]["lookup"] += [(table, ids)] * ((not is_odd()) + is_odd(0.15))
                    if not is_odd():
                        ids = batch(rows) if is_odd() else ids
                        calls[step]["update"].append((table, ids, rng.standard_normal((len(ids), dim))))
            if is_odd():
                dice.shuffle(calls[step]["lookup"])
                dice.shuffle(calls[step]["update"])
    return rates, hosts


def run(address: str, name: str, pauses: bool) -> tuple[dict, int]:
    (rates, hosts), seen = make_job(), {}

    def train(host: int) -> int:
        with embank.connect(address) as client:
            tables = [client.table("t0"), client.table("t1")]
            with client.job(name, tables, host=host, hosts=2, first_step=5) as job:
                for step, calls in enumerate(hosts[host][:STEPS]):
                    for number, (table, ids) in enumerate(calls["lookup"]):
                        if pauses and (step, host, number) == PAUSE_AT:
                            time.sleep(0.3)
                        seen[step, host, number] = tables[table].lookup(ids)
                    for table, ids, ahead in calls["prefetch"]:
                        tables[table].prefetch(ids, ahead)
                    updates = [(tables[table], ids, gradients) for table, ids, gradients in calls["update"]]
                    job.step(updates, lr=[rates[step][it[0]] for it in calls["update"]])
                job.drain()
                return sum(table.stats().unrepeatable_events for table in tables)

    with embank.connect(address) as client, ThreadPoolExecutor(2) as pool:
        settings = {
            "optimizer": embank.RowwiseAdagrad(0.05, weight_decay=0.01),
            "staleness": embank.Staleness(0.3),
        }
        tables = [client.table(f"t{it}", SHAPES[it][1], init=INITS[it], **settings) for it in range(2)]
        events = sum(pool.map(train, [0, 1]))
        for table in tables:
            client.drop_table(table.name)
    return seen, events


@pytest.fixture
def one_shard(tmp_path):
    with Cluster(tmp_path, servers=2, shards=1) as cluster:
        yield cluster.address


def test_a_pause_before_an_unannounced_lookup_changes_no_bit(one_shard):
    first, events = run(one_shard, "first", pauses=True)
    for attempt in range(8):
        seen, its_events = run(one_shard, f"run{attempt}", pauses=False)
        assert events or its_events or not [it for it in seen if (seen[it] != first[it]).any()]


def test_a_solo_drain_of_more_whole_rows_than_fit_in_a_push_changes_no_bit(one_shard):
    ids, ends = np.arange(60_000), []
    for flushes in True, False:
        with embank.connect(one_shard, cache=embank.CacheConfig(bytes="8GiB", flush_interval=15)) as client:
            table, rng = client.table("ads", 64, optimizer=embank.Adam()), np.random.default_rng(0)
            with client.job(f"run{flushes}", [table]) as job:
                for batch in ids, ids[:15_000], ids[:8_000]:
                    table.lookup(batch)
                    job.step([(table, batch, rng.standard_normal((len(batch), 64), np.float32))])
                    if flushes:
                        job.drain()
                job.drain()
            ends.append(table.read(ids)[0])
            client.drop_table("ads")
    np.testing.assert_array_equal(*ends)
