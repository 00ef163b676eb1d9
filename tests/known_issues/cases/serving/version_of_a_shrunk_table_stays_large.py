"""After a table has shrunk, its versions go on needing its old size, here twenty times the rows.

Of 200,000 rows, 190,000 are removed. Every later version still names the files with all of them, which each new reader
downloads and holds for a moment. A shard is written whole only once its changes outweigh its *first* file, and a
removal weighs 8 bytes, so the smaller the table has become, the longer that takes.

Cause: `worth_keeping` in crates/checkpoint/src/export/version.rs does not look at how many rows the shard has now.
Right: a version's files take at most three times its rows.
"""

import json

from _rig import CONTROL, Model, run

import embank
from harness import Cluster

ROWS, LEFT, ROW_BYTES = 200_000, 10_000, 264


def check(folder):
    with (
        Cluster(folder / "cluster", servers=2, shards=4) as cluster,
        embank.connect(cluster.address) as client,
    ):
        model = Model(client, folder / "served", ROWS, 64)
        model.publish()
        if not CONTROL:
            model.table.delete(model.ids[LEFT:])
        for _ in range(50):
            model.publish(changed=LEFT // 20)
        rows = client.table_stats("ads")[0]
    manifest = json.loads((model.url / f"version-{model.latest:08}.json").read_text())
    times = sum(it["file"]["bytes"] for chain in manifest["shards"] for it in chain) / (rows * ROW_BYTES)
    return (
        times <= 3,
        f"version {model.latest} has {rows} rows, and needs files of {times:.1f} times their size",
    )


run(check)
