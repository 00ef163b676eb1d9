"""A roll-back to the very same size fails halfway and leaves the table closed, on servers with rows on disk that are 80% full.

Symptom: a table has three quarters of the rows that its servers can hold with the default `--min-in-memory`. It is
checkpointed, and trained for one more epoch over the same ids. `restore(overwrite=True)` passes its check of the room,
removes the live rows, and then raises `Full`. The table stays closed. A repeat has got through, and left the servers at
their limit. `--control` leaves out the last epoch, so that there is nothing to undo.

Cause: `ShardTable::remove` (crates/shard/src/table/stored.rs) has `RemovedIds` keep 8 bytes for every undone row, which
cannot go to disk. That is 2% of a row in memory, but nearly 40% of all that a cold row needs. `check_room`
(crates/admin/src/room.rs) counts only the growth in rows, which is none.

Right: the roll-back succeeds, or is refused before it has touched the table.
"""

import sys

sys.dont_write_bytecode = True
from _rig import CONTROL, NO_CACHE, Cluster, counting_table, embank, fill, metric, np, rows_of, run

ROWS = 2_300_000


def check(folder):
    with Cluster(folder, servers=2, shards=1, server_flags=["--memory", "64MiB"]) as cluster:
        with embank.connect(cluster.address, cache=NO_CACHE, timeout=30) as client:
            table, url = counting_table(client, "ads", 16), str(folder / "checkpoints")
            fill(table, ROWS)
            client.checkpoint(url, progress=False)
            if not CONTROL:
                fill(table, ROWS)
            pages = [cluster.describe(server)["metrics"] for server in cluster.servers]
            used = max(
                metric(it, "embank_least_memory_bytes") / metric(it, "embank_memory_budget_bytes")
                for it in pages
            )

            try:
                client.restore(url, overwrite=True, progress=False)
                outcome, value = "worked", 1
            except embank.Full:
                if "closed" in cluster.run("tables list"):
                    return (
                        False,
                        f"with {used:.0%} of the memory needed, the roll-back raises Full and leaves the table closed",
                    )
                outcome, value = "was refused at once", 1 if CONTROL else 2

            table = client.table("ads")
            is_right = rows_of(table) == ROWS and (table.read(np.arange(0, ROWS, 100))[0] == value).all()
    return (
        is_right,
        f"with {used:.0%} of the memory needed, the roll-back {outcome}; the rows are {'right' if is_right else 'wrong'}",
    )


run(check)
