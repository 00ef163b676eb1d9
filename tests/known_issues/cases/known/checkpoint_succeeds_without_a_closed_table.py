"""After a killed restore, `embank checkpoint` exits with status 0 though the backup lacks a table.

Symptom: a restore of `ads` is killed. A timer's `embank checkpoint` then succeeds, with a warning in its log alone. A
restore of that backup into a new cluster succeeds too, says nothing of `ads`, and the new cluster has no such table.

Cause: the save (crates/admin/src/save.rs) leaves out each table whose restore makes no progress, still marks the
checkpoint as one of the whole cluster, and reports success.

Right: the checkpoint has every table, or the command's status tells a timer that it has not.
"""

from _rig import *


def check(folder):
    with Cluster(folder / "a", servers=2, shards=2) as cluster:
        disturbed_restore(cluster, lambda command, s3: command.kill())
        done = run_embank("checkpoint", cluster.address, folder / "backups", "--keep", 1)
    print(done.stderr, done.stdout)
    if done.returncode:
        return not CONTROL, f"the checkpoint failed: {last_line(done.stderr)}"
    with Cluster(folder / "b", servers=1, shards=1) as other:
        restored = run_embank("restore", other.address, folder / "backups")
        print(restored.stderr, restored.stdout)
        found = values_of(other.address, "ads", ROWS, patience_s=0)
    return found in ([1.0], [2.0]), (
        f"the checkpoint had status 0, and its restore elsewhere {restored.returncode}; `ads` there gives {found}"
    )


run(check)
