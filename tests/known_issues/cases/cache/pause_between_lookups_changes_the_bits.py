"""A synchronous job of two hosts gives other bits if one host pauses between two lookups. No event is counted.

The job has weight decay, the default `compact` wire and irregular steps: several batches of a table, of which some are
not announced. One unannounced lookup returns otherwise rounded rows after a pause. This is rare: it was one of about 70
random jobs of this kind, and no job with regular steps has shown it. So the script replays that one job.

Cause, as far as it has been traced: after a lookup, `Group::look_up` in crates/cache/src/group/reading.rs has the step's
next announced batch gathered early. If that lacks a row, `serve` in crates/cache/src/lane/lookups.rs puts it in one read
with those of any other lookup that has come by then. Compact rounding depends on a row's neighbours, and
`must_round_alone` in lane/asking.rs allows for that only on hosts of several trainers.

Right: all runs give the same rows, or count an event.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from _rig import CONTROL, cluster, judge

import embank

SHAPES, INITS = [(300, 64), (50, 16)], [embank.Uniform(low=-1, high=1), embank.Zeros()]
STEPS, PAUSE_AT = 77, (75, 1, 2)


def make_job() -> tuple[list, list]:
    """Each step's rates, and each host's calls. The job depends on every draw, also on those that are not used."""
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


def check() -> tuple[bool, str]:
    with cluster(shards=1) as running:
        first, counted = run(running.address, "first", pauses=True)
        for attempt in range(8):
            seen, events = run(running.address, f"run{attempt}", pauses=CONTROL)
            if (
                differing := sorted(it for it in seen if (seen[it] != first[it]).any())
            ) and not counted + events:
                step, host, number = place = differing[0]
                gap = abs(seen[place] - first[place]).max()
                return (
                    False,
                    f"host {host}'s lookup {number} of step {step} differs by {gap:.2g}, with no event counted",
                )
    return True, "nine runs gave the same rows"


judge(check)
