"""`embank export` writes into a folder that holds an older `export --state`, and `embank import` then gives the older rows.

Nothing is refused and nothing is said. A reader of the same folder gives the newer rows.

Cause: `check_vacant` in crates/admin/src/export.rs and `export_part` in crates/admin/src/parts.rs each look only for files of
their own kind, and `list_folder` in crates/admin/src/import/files.rs takes the parts if it finds both.
Right: the second export or the import is refused, or the import has the rows of the second export.
"""

from pathlib import Path

import numpy as np
from _rig import CONTROL, add, counters, run
from harness import NO_CACHE, Cluster, run_embank

import embank

IDS = np.arange(1000)


def check(folder: Path) -> tuple[bool, str]:
    with Cluster(folder / "cluster", servers=2, shards=2) as cluster:
        with embank.connect(cluster.address, cache=NO_CACHE) as client:
            add(counters(client, "ads"), IDS)
            if not CONTROL:
                cluster.run("export", "ads", folder / "ads", "--state")
            add(counters(client, "ads"), IDS)
            for command, name in ("export", "ads"), ("import", "copy"):
                done = run_embank(command, cluster.address, name, folder / "ads")
                if done.returncode:
                    return True, f"the {command} said {done.stderr}"
            values = np.unique(client.read_rows("copy", IDS)[0]).tolist()
            return values == [2], f"the rows were exported as 2, and imported as {values}"


run(check)
