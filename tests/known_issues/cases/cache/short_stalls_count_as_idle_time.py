"""After stalls of under two seconds, `max_rows` evicts rows that it would have kept without them.

Cause: a shard logs its time once a second, and sees a break in training only once a whole tick has had none
(`Shard::tick` in crates/shard/src/shard.rs). It takes a table that turns over within seconds.
Right: the recurring rows have all their updates. With `--control` the job does not stall.
"""

import sys
import time

import numpy as np

import embank

RECURRING, NEW, STALL_S = np.arange(200), 400, 0 if "--control" in sys.argv else 0.6

with embank.local(shards=1) as client:
    retention = embank.Retention(max_rows=10_000)
    table = client.table("ads", 1, optimizer=embank.Sgd(1.0), init=embank.Zeros(), retention=retention)
    # The table turns over in 25 steps. Rows that have occurred four times may be idle for about 100.
    for step in range(261):
        ids = np.r_[
            RECURRING[: 200 * (step in (197, 198, 199, 200, 260))], 1000 + step * NEW + np.arange(NEW)
        ]
        table.update(ids, -np.ones((len(ids), 1), np.float32))
        table.flush()
        time.sleep(STALL_S if 200 < step <= 220 else 0.01)
    evicted = (table.read(RECURRING)[0][:, 0] < 4.5).sum()
    print(f"{evicted} of 200 recurring rows were evicted")
sys.exit(int(evicted > 0))
