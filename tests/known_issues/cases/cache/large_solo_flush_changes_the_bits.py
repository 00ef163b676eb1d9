"""Two runs of one solo `f32` job with no retention end with other last bits, if one pauses before its drain.

It takes a push of over 16 MiB of whole rows, so a cache of several GiB on few shards. The error is only one of rounding.

Cause: `encode` in crates/cache/src/lane/encoding.rs fills a push up to the limit by the size of its merged updates, of
which single steps have no optimizer state. The same rows as whole ones are larger, so `whole_rows` fails its check, and
the merged updates go instead. Which rows share a push depends on the flush timer.

Right: the same bits in both runs.
"""

import time

import numpy as np
from _rig import CONTROL, cluster, judge

import embank

IDS = np.arange(60_000)


def run(address: str, pause: float) -> np.ndarray:
    cache = embank.CacheConfig(bytes="1GiB" if CONTROL else "8GiB", flush_interval=15)
    with embank.connect(address, cache=cache) as client:
        table, rng = client.table("ads", 64, optimizer=embank.Adam()), np.random.default_rng(0)
        with client.job(f"run{pause}", [table]) as job:
            for ids in IDS, IDS[:15_000], IDS[:8_000]:
                table.lookup(ids)
                job.step([(table, ids, rng.standard_normal((len(ids), 64), np.float32))])
            time.sleep(pause)
            job.drain()
        rows = table.read(IDS)[0]
        client.drop_table("ads")
    return rows


def check() -> tuple[bool, str]:
    with cluster(shards=1) as running:
        first, second = run(running.address, 0), run(running.address, 16)
    differing = int((first != second).any(axis=1).sum())
    return (
        differing == 0,
        f"{differing} of {len(IDS)} rows differ, by at most {abs(first - second).max():.1g}",
    )


judge(check)
