"""After a table's roll-back that undoes every row of a shard, the next delta raises `CursorExpired`, however fresh its cursor.

It takes over 65,536 rows on a shard, all of which have changed since the checkpoint. A `reset_state` since then, or
`--min-updates`, also has all rows undone. Only `--follow` goes on. Others need a full export and new readers.

Cause: `ShardTable::remove` in crates/shard/src/table/stored.rs raises the bound of `RemovedIds` by the undone rows so that they
fit. But `RemovedIds::add` also counts six ids for each batch, and so drops the undo's own first batch.
Right: the delta succeeds, and gives the reader the checkpoint's rows.
"""

from pathlib import Path

import numpy as np
from _rig import CONTROL, add, counters, run
from harness import NO_CACHE, Cluster, run_embank

import embank
import embank.serving

IDS = np.arange(200_000)


def check(folder: Path) -> tuple[bool, str]:
    served = folder / "served"
    with Cluster(folder / "cluster", servers=2, shards=2) as cluster:
        with embank.connect(cluster.address, cache=NO_CACHE) as client:
            add(counters(client, "ads"), IDS)
            cluster.run("checkpoint", folder / "saved")
            add(counters(client, "ads"), IDS[1000:] if CONTROL else IDS)
        cluster.run("export", "ads", served)
        reader = embank.serving.Reader(str(served))
        cluster.run("restore", folder / "saved", "--table", "ads", "--overwrite")
        done = run_embank("export", cluster.address, "ads", served, "--since", served)
        reader.refresh()
        values = np.unique(reader.lookup(IDS)).tolist()
        return values == [
            1
        ], f"the table's rows are 1 and the reader's {values}. The delta said {done.stderr!r}"


run(check)
