"""With hundreds of tables, rows outlive their `ttl` many times over, and the status names nobody.

A shard sweeps one table at a time, and then sleeps until something wakes it. So it gets through about 13 tables a
second when idle, and at most 50 when busy, however small they are. With 800 tables of ten rows and a `ttl` of 10 s,
the last rows go after more than a minute. A `min_count` adds a hidden table to each. No host holds an update.

Cause: `Sweeper::plan` and `Sweeper::advance` (crates/replica/src/retention/sweeper.rs) begin one table's sweep in each
`CHECK_INTERVAL`, wait for a tick of its own to be committed, and ask for no wake-up while other tables are due.
Right: all rows are gone within a few times `ttl`.
"""

import time

from _rig import CONTROL, cluster, judge

TTL, TABLES = 10, 8 if CONTROL else 800


def check() -> tuple[bool, str]:
    import numpy as np

    import embank

    ids = np.arange(8000 // TABLES)
    with cluster(shards=1) as running, embank.connect(running.address) as reader:
        with embank.connect(running.address) as client:
            tables = [
                client.table(f"field{it}", 4, retention=embank.Retention(ttl=TTL)) for it in range(TABLES)
            ]
            client.update_many([(it, ids, np.ones((len(ids), 4), np.float32)) for it in tables])
        time.sleep(3 * TTL)
        tables = reader.table_many({it.name: {} for it in tables})
        left = sum(
            bool((versions % 2**36).any()) for _, versions in reader.read_many([(it, ids) for it in tables])
        )
    return (
        not left,
        f"{left} of {TABLES} tables still have rows {3 * TTL} s after their last update, with ttl={TTL}",
    )


judge(check)
