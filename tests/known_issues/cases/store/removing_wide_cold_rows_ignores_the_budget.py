"""Removing wide rows that are on disk takes a server far past its `--memory`.

Symptom: a server with `--memory 128MiB` holds 16,384 rows of 4,096 floats under Adam, most of them on disk. One
`table.delete` of them takes it to 1.5 GiB, and it logs that it refuses writes. A restore in place does the same on all
of a server's shards at once: 1.4 GiB with eight shards and rows of 1,024 floats. In a container that would be a kill,
and the backup has the same entry to apply. `--control` deletes 500 ids at a time.

Cause: entries of removals are bounded by their ids and not by their rows' bytes (`MAX_DELETED_IDS`, and `SLICE_ROWS` in
crates/shard/src/restore.rs; only sweeps go by bytes). `Shard::fetch_entry` (crates/shard/src/tier/fetching.rs) reads all
those rows into one buffer and then into slots, and `Shard::max_growth_bytes` counts nothing for a removal.

Right: the resident size stays within the documented bound.
"""

import re
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from _rig import CONTROL, NO_CACHE, Cluster, embank, fill, np, rows_of, run

ROWS, BUDGET_MIB = 16_384, 128


def check(folder):
    with Cluster(folder, servers=1, shards=1, server_flags=["--memory", f"{BUDGET_MIB}MiB"]) as cluster:

        def peak_mib():
            return (
                int(
                    re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{cluster.servers[0].pid}/status").read_text())[
                        1
                    ]
                )
                // 1024
            )

        with embank.connect(cluster.address, cache=NO_CACHE) as client:
            table = client.table("tokens", dim=4096, optimizer=embank.Adam())
            fill(table, ROWS, batch=500)
            before = peak_mib()
            for ids in np.array_split(np.arange(ROWS), ROWS // 500 if CONTROL else 1):
                table.delete(ids)
            assert rows_of(table) == 0
        after = peak_mib()
    return (
        after <= BUDGET_MIB + 1024,
        f"with --memory {BUDGET_MIB}MiB the deletion took the peak from {before} to {after} MiB",
    )


run(check)
