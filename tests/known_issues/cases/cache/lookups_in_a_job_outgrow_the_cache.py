"""In a job, lookups with no step between them, as in an evaluation, take twenty times the cache's `bytes`.

Fifty lookups of 100,000 rows grow a trainer with a cache of 64 MiB by 1.3 GiB, though it keeps none of the results. With
no job the same loop takes about 0.13 GiB. Batches of a million rows would take 13 GiB for each table.

Cause: `Room::take_recent` in crates/cache/src/group/room.rs lets a trainer keep its last 32 batches of each table pinned
until the next step, whatever their size. Only announcements beyond those are counted in bytes.

Right: memory stays near `bytes`, plus a few batches.
"""

from contextlib import nullcontext

import numpy as np
from _rig import CONTROL, cluster, judge, resident_mib

import embank

ROWS = 100_000


def check() -> tuple[bool, str]:
    with (
        cluster() as running,
        embank.connect(running.address, cache=embank.CacheConfig(bytes="64MiB")) as client,
    ):
        table = client.table("ads", 64)
        with nullcontext() if CONTROL else client.job("run", [table]):
            before = resident_mib()
            for batch in range(50):
                table.lookup(np.arange(ROWS) + batch * ROWS)
            grown = resident_mib() - before
    return grown < 400, f"with a cache of 64 MiB and batches of 24 MiB, the trainer grew by {grown:.0f} MiB"


judge(check)
