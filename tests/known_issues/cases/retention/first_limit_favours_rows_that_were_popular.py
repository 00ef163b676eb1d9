"""A `max_rows` that is set late evicts rows which were just trained, and keeps popular ones that have long been dead.

Cause: a table without a limit does not count its training. So an earlier row is idle only by the rows that changed
after it, and that is divided by its occurrences.
Right: only dead rows go, as with `--control`, where the table has its limit from the start.
"""

import sys
import time

import numpy as np

import embank

DEAD, STEADY, CAMPAIGN, NEW = (
    np.arange(size) + at * 10**6 for at, size in enumerate([4000, 1000, 4000, 3000])
)
LIMIT = embank.Retention(max_rows=10_000)

with embank.local(shards=1, cache=embank.CacheConfig(bytes=0)) as client:
    retention = LIMIT if "--control" in sys.argv else embank.Retention()
    table = client.table("ads", 1, optimizer=embank.Sgd(1.0), init=embank.Zeros(), retention=retention)

    def train(ids, steps):
        for _ in range(steps):
            table.update(ids, np.ones((len(ids), 1), np.float32))
            table.flush()

    train(DEAD, 130)
    train(STEADY, 1000)
    train(CAMPAIGN, 8)
    client.table("ads", retention=LIMIT)
    train(NEW, 1)
    for _ in range(200):
        if client.table_stats("ads")[0] > 10_000:
            time.sleep(0.1)
    is_wrong = not table.read(np.concatenate([CAMPAIGN, NEW]))[0].all()
sys.exit(is_wrong)
