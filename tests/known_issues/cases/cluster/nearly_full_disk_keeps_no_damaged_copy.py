"""A server whose disk is nearly full deletes a copy with a damaged log before its new copy is whole.

Cause: files that are kept must never keep a new copy out, so none are once the free room is under twice
`--disk-reserve`. If the primary is lost or proves damaged meanwhile, `salvage` has nothing to read here.
Right: the sound extents stay until their room is really needed. With `--control` the disk has room.
The case runs on a small mount of its own, and needs unshare.
"""

import os
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

from cluster.test_damaged_copies import add_one, flip, has_begun_anew, outlive_logs
from harness import Cluster, wait_until

DELETED = 86


def check(folder: Path) -> int:
    with Cluster(folder, 2, 1, server_flags=["--copy-rate", "64KiB"]) as cluster:
        add_one(cluster)
        outlive_logs(cluster)
        (backup := cluster.holders()[1]).kill()
        flip(min(backup.data.glob("shard-0/log-*")), 20)
        manifest = (backup.data / "shard-0/manifest").read_bytes()
        backup.args += [] if "--control" in sys.argv else ["--disk-reserve", "1GiB"]
        backup.start()
        wait_until(lambda: has_begun_anew(backup), "the backup has begun anew")
        return 0 if any(it.read_bytes() == manifest for it in backup.data.glob("*/manifest")) else DELETED


if "INSIDE" in os.environ:
    try:
        status = check(Path(os.environ["INSIDE"]))
    except Exception:
        traceback.print_exc()
        status = 2
    sys.exit(status)
with tempfile.TemporaryDirectory() as scratch:
    mount = 'mount -t tmpfs -o size=2g small "$INSIDE" && exec "$@"'
    command = ["unshare", "--map-root-user", "--mount", "sh", "-c", mount, "sh", sys.executable, *sys.argv]
    status = subprocess.run(command, env=os.environ | {"INSIDE": scratch}).returncode
sys.exit({0: 0, DELETED: 1}.get(status, 2))
