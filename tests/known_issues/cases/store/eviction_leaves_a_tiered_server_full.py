"""A server with rows on disk is full again, and stays so, although a `max_rows` has removed 38% of its rows.

Symptom: with the default `--min-in-memory`, a table grows until writes are refused for lack of memory. The operator gives
it a `max_rows` of 65% of its size, which leaves the "room for half as many rows again" that the guide asks for. The rows
go, but the server counts as much memory as before. As new ids keep coming, trainers get `UpdatesLost` (`Full`) again,
with 38% fewer rows than the same server has just held. `--control` has that limit from the start, and is never refused.

Cause: the index is nearly all that a cold row costs, and `Index` (crates/store/src/memory/index.rs) only ever splits.
So removing a cold row frees none of its bytes, while `RemovedIds::add` (crates/shard/src/retention/removed.rs) keeps 8
more for it, for as many ids as the table has rows, cold ones included. Neither can be left on disk, so
`AppliedState::least_memory_bytes` does not fall.

Right: removed rows give their memory back, and a table well below the size that fitted is not refused.
"""

import sys

sys.dont_write_bytecode = True
from _rig import (
    CONTROL,
    MIB,
    NO_CACHE,
    Cluster,
    counting_table,
    embank,
    np,
    rows_of,
    run,
    takes_a_write,
    time,
    within,
)

BATCH, SHARE, USUAL_ROWS = 5000, 0.65, 3_080_000


def check(folder):
    with Cluster(folder, servers=2, shards=1, server_flags=["--memory", "64MiB"]) as cluster:
        with embank.connect(cluster.address, cache=NO_CACHE, timeout=20) as client:
            table = counting_table(client, "ads", 16)
            batches = (np.arange(first, first + BATCH) for first in range(0, 10**9, BATCH))

            def memory():
                return max(cluster.describe(it)["usage"]["memory_bytes"] for it in cluster.servers) / MIB

            fitted = USUAL_ROWS
            if not CONTROL:
                is_full = any(not takes_a_write(table, next(batches)) for _ in range(2 * USUAL_ROWS // BATCH))
                fitted = rows_of(table)
                assert is_full and fitted > USUAL_ROWS / 2, f"the memory did not fill as usual: {fitted} rows"
            limit = int(fitted * SHARE)
            client.table("ads", retention=embank.Retention(max_rows=limit))
            assert within(40, lambda: rows_of(table) <= limit), "no rows were evicted"

            for taken in range(0, (2 if CONTROL else 1) * fitted, BATCH):
                if not takes_a_write(table, next(batches)):
                    break
                # Eviction is given all the time that it needs.
                within(10, lambda: rows_of(table) <= limit)
            else:
                return True, f"all of {taken + BATCH:,} new ids were taken under max_rows={limit:,}"
            time.sleep(10)
            later = "taken again" if takes_a_write(table, next(batches)) else "still refused"
            return False, (
                f"the servers held {fitted:,} rows, but under max_rows={limit:,} they are full again after {taken:,} new ids, "
                f"with {rows_of(table):,} rows in {memory():.1f} of 64 MiB; 20 s later writes are {later}"
            )


run(check)
