"""After a failover, a load no longer waits for a live synchronous job: it overwrites its rows and ends it.

A job of two hosts holds gradients, and takes no step for a while, as during an evaluation. Another process calls
`load_state_dict()` on its table. That should wait, and raise `Conflict` with nothing changed, and so it does. But if
the shards have had new primaries since the job's last step, as after a rolling restart, or one crash in a small
cluster, the load goes through at once. The job's acknowledged training is overwritten, its held updates are refused,
and it ends.

Cause: `Holders` (crates/replica/src/rounds/holders.rs) is the primary's memory of the parts that it has seen. A new
primary knows of no holder, although the log says what each open writer holds, and the hosts keep reporting to it.
Right: the load raises `Conflict`, and the job then delivers all its updates.
"""

import time

from _rig import CONTROL, cluster, job_and_loader, judge, need


def check() -> tuple[bool, str]:
    import embank

    with cluster(servers=3, shards=1) as running, job_and_loader(running) as scene:
        scene.train(100, "ads")
        time.sleep(1)
        need((scene.rows() != -200).any(), "the job holds gradients")
        if not CONTROL:
            running.holders(0)[0].process.kill()
        time.sleep(5)
        try:
            scene.load()
            outcome = "the load returned"
        except embank.Conflict:
            outcome = "the load raised Conflict"
        try:
            scene.drain()
        except (embank.UpdatesLost, embank.JobEnded) as error:
            outcome += f", and the job's drain {type(error).__name__}"
        rows = scene.rows()
    return bool((rows == -200).all()), f"{outcome}; rows have {-rows.mean() + 0:.0f} of the job's 200 updates"


judge(check)
