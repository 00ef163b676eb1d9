"""An outage of 20 s during `embank restore --overwrite` destroys the live rows and leaves the table closed for ever.

Symptom: the servers are paused for 20 s while the command, with its default timeout, loads the rows. It fails. All shards
become healthy again, but the table serves neither its old rows nor the checkpoint's until somebody repeats the restore.

Cause: `Restore::run` (crates/admin/src/restore.rs) commits by `close`, and `undo` removes the newer rows, before any row
is loaded. Only the calling process knows the plan, so nobody else can finish it or take it back.

Right: once the outage is over, the table serves all its old rows or exactly the checkpoint's, with nobody's help.
"""

from _rig import *


def check(folder):
    with Cluster(folder, servers=2, shards=2) as cluster:
        end = threading.Timer(20, lambda: [it.resume() for it in cluster.servers])

        def outage(command, s3):
            for server in cluster.servers:
                server.pause()
            end.start()

        status, said = disturbed_restore(cluster, outage)
        print(said)
        if not CONTROL:
            end.join()
        cluster.wait_until_redundant()
        return judge_restore(cluster, status, "in an outage of 20 s")


run(check)
