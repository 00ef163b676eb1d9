"""Synchronous jobs on many unlike tables, for test_pinned_digests.py. Any release can run them:

    path/to/release/.venv/bin/python tests/jobs/pinned.py > digests.json

The gradients depend on the rows that were served, and use only arithmetic that every processor rounds alike.
"""

import hashlib
import itertools
import json
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import numpy as np

import embank

SERVERS, SHARDS, STEPS = 3, 6, 40
# Leases are long enough to begin within these few steps, and short enough for a quick drain.
LEASED = embank.Staleness(slack=0.5, write_bound=10)
KINDS = {
    "rowwise": (embank.RowwiseAdagrad(0.05), LEASED),
    "rowwise-default": (embank.RowwiseAdagrad(0.05), embank.Staleness()),
    "rowwise-exact": (embank.RowwiseAdagrad(0.05), embank.Staleness(slack=0)),
    "rowwise-fixed": (embank.RowwiseAdagrad(0.05), embank.Staleness(write_bound=6, adaptive=False)),
    "adagrad": (embank.Adagrad(0.05, weight_decay=0.01), LEASED),
    "sgd": (embank.Sgd(0.01), embank.Staleness()),
    "adam": (embank.Adam(0.01), embank.Staleness()),
    "ftrl": (embank.Ftrl(0.05, l1=0.001), LEASED),
}
# Each kind has a table of each shape: its width, its keys, and its ids in a batch.
SHAPES = (1, 4, 8), (16, 300, 40), (16, 50, 3), (37, 2000, 20), (64, 20_000, 500)
# The trainers on each host.
LAYOUTS = {"3": [3], "1+1": [1, 1], "2+3+1": [2, 3, 1]}


class Case(NamedTuple):
    wire: str
    layout: str
    steps_ahead: int

    def __str__(self):
        return f"{self.wire}-{self.layout}-ahead{self.steps_ahead}"


CASES = [
    Case(*it)
    for it in itertools.product(("f32", "int8", "compact"), LAYOUTS, (0, 2))
    if it[0] == "f32" or len(LAYOUTS[it[1]]) > 1  # One host on a lossy wire repeats only to rounding.
]


def spread(keys):
    """Ids all over the 64 bits."""
    return keys.astype(np.uint64) * np.uint64(0x9E3779B97F4A7C15)


def batches(tables, host, trainer, step):
    """Skewed ids for most tables. The others sit this step out."""
    random = np.random.RandomState([host, trainer, step])
    for table, (_, keys, count) in zip(tables, itertools.cycle(SHAPES), strict=False):
        share = random.random_sample(count)
        if random.random_sample() < 0.85:
            yield table, spread(keys * share * share * share * share)


def open_tables(client, case):
    prefix = str(case).replace("+", "_")
    return [
        client.table(f"{prefix}.{kind}.{number}", shape[0], optimizer=optimizer, staleness=staleness)
        for kind, (optimizer, staleness) in KINDS.items()
        for number, shape in enumerate(SHAPES)
    ]


def kind_of(table):
    return table.name.split(".")[1]


def train(address, case, host, trainer):
    """Returns for each kind of table a digest of the rows that this trainer was served."""
    sizes, served = LAYOUTS[case.layout], {kind: hashlib.sha256() for kind in KINDS}
    with embank.connect(address, cache=embank.CacheConfig(wire=case.wire), timeout=120) as client:
        tables = open_tables(client, case)
        place = {"host": host, "hosts": len(sizes), "trainer": trainer, "trainers": sizes[host]}
        with client.job(str(case).replace("+", "_"), tables, **place) as job:
            for step in range(STEPS):
                wanted, updates = list(batches(tables, host, trainer, step)), []
                for (table, ids), rows in zip(wanted, client.lookup_many(wanted), strict=True):
                    served[kind_of(table)].update(rows.tobytes())
                    target = (ids % np.uint64(7)).astype(np.float32)[:, None] - np.float32(3)
                    slope = np.arange(1, 1 + table.dim, dtype=np.float32) / np.float32(64)
                    updates.append((table, ids, rows - target * slope))
                if case.steps_ahead and step + case.steps_ahead < STEPS:
                    ahead = batches(tables, host, trainer, step + case.steps_ahead)
                    client.prefetch_many(list(ahead), case.steps_ahead)
                job.step(updates, lr=[table.optimizer.lr / (1 + step // 10) for table, _, _ in updates])
            job.drain()
            assert not any(table.stats().unrepeatable_events for table in tables)
    return {kind: it.digest() for kind, it in served.items()}


def digests(address, case):
    """For each kind of table, a digest of every row that was served, and of the final rows and versions."""
    places = [(host, it) for host, size in enumerate(LAYOUTS[case.layout]) for it in range(size)]
    with embank.connect(address, cache=embank.CacheConfig(bytes=0, wire="f32")) as client:
        tables = open_tables(client, case)
        with ThreadPoolExecutor(len(places)) as pool:
            served = list(pool.map(lambda place: train(address, case, *place), places))
        hashes = {kind: hashlib.sha256(b"".join(it[kind] for it in served)) for kind in KINDS}
        for table, (_, keys, _) in zip(tables, itertools.cycle(SHAPES), strict=False):
            values, versions = table.read(spread(np.arange(keys)))
            hashes[kind_of(table)].update(values.tobytes())
            if len(LAYOUTS[case.layout]) > 1:  # A timer decides how many of one host's steps share a push.
                hashes[kind_of(table)].update(versions.tobytes())
    return {kind: it.hexdigest()[:12] for kind, it in hashes.items()}


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        flags = f"--data={folder}", f"--servers={SERVERS}", f"--shards={SHARDS}", "--listen=127.0.0.1:0"
        with subprocess.Popen([sys.executable, "-m", "embank", "up", *flags], stdout=subprocess.PIPE) as up:
            try:
                address = next(it for it in up.stdout if it.startswith(b"ready")).split()[1].decode()
                print(json.dumps({str(it): digests(address, it) for it in CASES}, indent=1))
            finally:
                up.terminate()
