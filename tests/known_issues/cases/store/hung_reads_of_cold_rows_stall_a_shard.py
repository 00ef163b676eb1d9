"""A server whose reads of rows on disk hang keeps its shards, so one sick drive stops training while that lasts.

Symptom: three servers, and more rows than `--memory`. On one of them the reads of extents stop returning, while its
writes and syncs still work. If it is the primary, calls that need a cold row raise `Unavailable`, later writes queue up
behind them, and the status says that all is healthy. If it is only the backup, the primary throttles all writes of the
shard to nothing. The other holder is sound and the third server idle, but nothing moves.
`--control` lets the reads fail at once with EIO instead, from which the cluster recovers by itself.

Cause: a fetch has no deadline. `Replica::report` (crates/replica/src/lib.rs) works out `disk_stalled` and the waits from
the log's syncs alone, and `Progress::is_stuck` (replication/progress.rs) from acknowledgements alone. So
`Primary::is_throttled` waits for ever for a backup that saves the log and cannot apply it.

Right: the shard goes to the sound servers within seconds, as it does when a sync hangs.
"""

import sys

sys.dont_write_bytecode = True
from _rig import (
    CONTROL,
    NO_CACHE,
    Cluster,
    counting_table,
    embank,
    fill,
    np,
    run,
    takes_a_write,
    time,
    with_sick_drives,
)

ROWS, PATIENCE = 300_000, 35


def try_with(folder, role):
    cluster = Cluster(folder, servers=3, shards=1, server_flags=["--memory", "32MiB"])
    with_sick_drives(cluster, fail=CONTROL)
    with cluster:
        with embank.connect(cluster.address, cache=NO_CACHE) as client:
            fill(counting_table(client, "ads", 64), ROWS)
        with embank.connect(cluster.address, cache=NO_CACHE, timeout=PATIENCE) as client:
            table, draw = client.table("ads"), np.random.default_rng(0)
            cluster.wait_until_redundant()
            flag = cluster.holders()[role == "backup"].data.with_suffix(".sick")
            flag.touch()
            began, goes_on = time.monotonic(), True
            while goes_on and time.monotonic() < began + 12:
                goes_on = takes_a_write(table, draw.choice(ROWS, 200, replace=False))
            status = cluster.status()
            flag.unlink()
    states = (
        f"shard {status['shards'][0]['state']}, servers {'/'.join(it['state'] for it in status['servers'])}"
    )
    return goes_on, f"{role}: " + (
        "training went on" if goes_on else f"no write got through for {PATIENCE} s ({states})"
    )


def check(folder):
    outcomes = [try_with(folder / role, role) for role in ["primary", "backup"]]
    return all(is_right for is_right, _ in outcomes), "; ".join(seen for _, seen in outcomes)


run(check)
