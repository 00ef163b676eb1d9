"""A row is evicted between its lookup and its update. The update starts a new row, and its host is not told.

Cause: eviction waits for nobody. A host hears of each eviction but not of its ids, so it reports only those that
fell into a pause of its own.
Right: the row keeps its updates, or `updates_overtaken` counts this one.
"""

import sys
import time

import numpy as np

import embank

with embank.local(shards=1) as client, embank.connect(client.address) as other:
    settings = {"optimizer": embank.Sgd(1.0), "init": embank.Zeros()}
    table = client.table("ads", 1, **settings, retention=embank.Retention(max_rows=100))
    busy = client.table("busy", 1, **settings)
    table.update([0], -np.ones((1, 1), np.float32))
    table.flush()
    table.lookup([0])
    other.table("ads").update(np.arange(1, 1000), np.ones((999, 1), np.float32))
    other.flush()
    for _ in range(1000):
        busy.update([0], np.ones((1, 1), np.float32))
        if other.table("ads").read([0])[0][0, 0] == 0:
            break
        time.sleep(0.01)
    table.update([0], -np.ones((1, 1), np.float32))
    table.flush()
    is_wrong = table.read([0])[0][0, 0] != 2 and not table.stats().updates_overtaken
sys.exit(int(is_wrong))
