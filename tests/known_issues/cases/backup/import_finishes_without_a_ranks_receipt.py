"""`Import.finish` without one rank's receipt succeeds if that rank has not flushed, and a part of the table replaces the live one.

Two ranks join an import, and each adds its share of a folder with `part=(rank, 2)`. The second has not flushed yet, so its rows
are still in its own memory. `finish` gets only the first receipt. It takes a mistake of the caller's, but one that is said to raise.

Cause: `Import::settle` in crates/admin/src/import/mod.rs compares only the shards' count of rows with the receipts' sum. Nothing
records who has joined, or which parts a receipt covers.
Right: `finish` raises, and the live table keeps its rows.
"""

from pathlib import Path

import numpy as np
from _rig import CONTROL, add, counters, run
from harness import NO_CACHE, Cluster

import embank

ROWS = 1000


def check(folder: Path) -> tuple[bool, str]:
    with Cluster(folder / "cluster", servers=2, shards=2) as cluster:
        with embank.connect(cluster.address, cache=NO_CACHE) as client:
            add(counters(client, "ads"), np.arange(ROWS))
            client.export_parts("ads", str(folder / "parts"), progress=False)
            importing = client.begin_import(client.tables(), overwrite=True)
            ranks = [client.join_import(importing.ticket) for _ in range(2)]
            for number, rank in enumerate(ranks):
                rank.add("ads", str(folder / "parts"), part=(number, 2))
            try:
                said: object = importing.finish([rank.flush() for rank in ranks[: 2 if CONTROL else 1]])
            except ValueError as error:
                said = error
            rows = client.table_stats("ads")[0]
            return rows == ROWS, f"finish gave {said!r}, and the live table has {rows} of its {ROWS} rows"


run(check)
