"""If `embank restore --overwrite` is killed while it loads, the live rows are gone and the table is closed for ever.

Symptom: the cluster has no fault at all. Only the command dies, as with the operator's machine or terminal. From then on
every use of the table times out, until somebody repeats the restore.

Cause: `Restore::run` (crates/admin/src/restore.rs) commits by `close`, and `undo` removes the newer rows, before any row
is loaded. Only the calling process knows the plan, so nobody else can finish it or take it back.

Right: the table serves again with nobody's help, with all its old rows or exactly the checkpoint's.
"""

from _rig import *


def check(folder):
    with Cluster(folder, servers=2, shards=2) as cluster:
        status, _ = disturbed_restore(cluster, lambda command, s3: command.kill())
        return judge_restore(cluster, status, "killed while it loaded,")


run(check)
