"""After a pause, `max_rows` evicts leased rows that every eighth step trains, and keeps rows seen once.

Cause: `uselessness` (crates/shard/src/retention/sweep.rs) discounts a long step only from 64 occurrences on.
A row with fewer can be in mid-lease too.
Right: the steady rows have all their updates. With `--control` the job does not pause.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import embank

HOT, NEW, STEPS, PAUSE_S = np.arange(200), 200, 300, 0 if "--control" in sys.argv else 30


def train(host):
    with embank.connect(owner.address, cache=embank.CacheConfig(wire="f32")) as client:
        table = client.table("ads")
        with client.job("run", [table], host=host, hosts=2) as job:
            for step in range(STEPS):
                ids = np.r_[HOT[: 200 * (step % 8 == 0)], 1000 + (2 * step + host) * NEW + np.arange(NEW)]
                table.lookup(ids)
                job.step([(table, ids, -np.ones((len(ids), 4), np.float32))])
                time.sleep(PAUSE_S if step == 200 else 0.01)
            job.drain()


with embank.local(shards=2) as owner, ThreadPoolExecutor() as pool:
    ads = owner.table(
        "ads",
        4,
        optimizer=embank.Sgd(1.0),
        init=embank.Zeros(),
        staleness=embank.Staleness(slack=2, adaptive=False),
        retention=embank.Retention(max_rows=10_000),
    )
    list(pool.map(train, range(2)))
    counts = ads.read(HOT)[0][:, 0]
    print(f"{(counts != 76).sum()} of 200 hot rows were evicted. One has {counts.min()} updates")
sys.exit(int((counts != 76).any()))
