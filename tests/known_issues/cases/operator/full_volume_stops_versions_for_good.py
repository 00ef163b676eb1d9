"""Once versions have filled their volume, no publish succeeds again, even with `keep=1`.

Symptom: with the default `keep=10`, versions of 10 MB fill a volume of 60 MB. The job is given `keep=1`, for which the
volume is ample. Every publish still fails with "No space left", and readers stay at the old version. No command prunes
versions, and no page says which of the shared files may be deleted.
Cause: `Transfers::publish` (admin/src/publish.rs) prunes only after a success. `embank checkpoint --keep` prunes after
a failure too, for just this reason. The files of killed publishers also go only after a success.
Right: a publish that finds no room prunes to `keep`.
Control: `keep=1` from the start.
It mounts a tmpfs in a mount namespace of its own.
"""

import os
import sys

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-rm", sys.executable, *sys.argv, "--inside"])

from _rig import *

import embank.serving


def check(folder):
    url = small_disk(folder, 60) / "served"

    def publish(keep):
        add(table, range(40_000))
        try:
            return bool(embank.serving.publish(url, [table], dtype="f32", keep=keep))
        except embank.FileError as error:
            assert "No space" in str(error), error
            return False

    with (
        Cluster(folder / "cluster", servers=1, shards=1) as cluster,
        embank.connect(cluster.address) as client,
    ):
        table = counters(client, "ads", 64)
        assert all([publish(1 if CONTROL else 10) for _ in range(7)]) == CONTROL
        later = [publish(1) for _ in range(4)]
    return later[
        -1
    ], f"with keep=1, {sum(later)} of 4 versions succeed, and {len(list(url.glob('version-*')))} stay"


run(check)
