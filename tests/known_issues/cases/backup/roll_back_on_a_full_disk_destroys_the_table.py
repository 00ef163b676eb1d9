"""A restore in place on servers that are already refusing writes for lack of disk is not refused: it empties the table.

The status says that the servers are full, and the table can still be read, checkpointed and exported. The restore passes its
check of room, closes the table, and removes every row that has changed since the checkpoint. Its first load is then
refused with `Full`. The acknowledged rows are gone, the table is closed to readers too, and every repeat fails alike.

Cause: `shortage` in crates/admin/src/room.rs compares only the rows' net growth with `disk_free_bytes`. It ignores
`usage.full`, `--disk-reserve`, and that every row which is put back has to go through the log.
Right: the restore succeeds, or is refused while the table is still open and has its rows.
"""

import os
import shutil
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import numpy as np
from _rig import CONTROL, add, counters, must, run
from harness import NO_CACHE, Cluster, run_embank, wait_until

import embank

IDS = np.arange(20_000)


def check(folder: Path) -> tuple[bool, str]:
    cluster = Cluster(folder / "cluster", servers=2, shards=2, server_flags=["--disk-reserve", "64MiB"])
    with ExitStack() as stack:
        for server in cluster.servers:
            server.data.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=160m", "none", server.data], check=True)
            stack.callback(subprocess.run, ["umount", server.data])
        stack.enter_context(cluster)
        with embank.connect(cluster.address, cache=NO_CACHE) as client:
            add(counters(client, "ads"), IDS)
            must("checkpoint", cluster.address, folder / "saved")
            add(counters(client, "ads"), IDS)
        if not CONTROL:  # Something else leaves each disk with half of its reserve.
            for server in cluster.servers:
                left = shutil.disk_usage(server.data).free
                assert left <= 160 << 20, "this is not the small disk"
                (server.data / "other-file").write_bytes(bytes(left - (32 << 20)))
            wait_until(
                lambda: all(it["usage"]["full"] for it in cluster.status()["servers"]), "both are full"
            )
        with embank.connect(cluster.address, cache=NO_CACHE) as client:
            assert (client.read_rows("ads", IDS)[0] == 2).all(), "the rows can be read before the restore"

        done = run_embank("restore", cluster.address, folder / "saved", "--table", "ads", "--overwrite")
        said = done.stderr.strip().splitlines()[-1:]
        with embank.connect(cluster.address, cache=NO_CACHE, timeout=5) as client:
            try:
                values = client.read_rows("ads", IDS)[0]
            except embank.Unavailable:
                left = client.table_stats("ads")[0]
                return (
                    False,
                    f"the restore ended with {said}. The table is closed, with {left} of {len(IDS)} rows",
                )
        wanted = 2 if done.returncode else 1
        return bool(
            (values == wanted).all()
        ), f"the restore said {said}, and the rows are {np.unique(values)}"


if "--inside" not in sys.argv:  # The small disks are mounted in a namespace of this script's own.
    own_mounts = ["unshare", "--map-root-user", "--mount"]
    if not shutil.which("unshare") or subprocess.run([*own_mounts, "true"]).returncode:
        print("SET-UP FAILED: cannot make a mount namespace")
        sys.exit(2)
    os.execvp("unshare", [*own_mounts, sys.executable, *sys.argv, "--inside"])
run(check)
