"""A table can never be loaded while a synchronous job that once trained it goes on with other tables.

A job of two hosts trains two tables, drains, and then trains only one of them for several times `write_bound` steps.
It holds no gradient for the other. Yet another process's `load_state_dict()` of that table waits out its timeout and
raises `Conflict`, and no repeat helps while the job runs.

Cause: `Holders::note` (crates/replica/src/rounds/holders.rs) only ever adds to a host's tables, and keeps one
`drained_at` for all of them.
Right: the load succeeds, and the job goes on.
"""

from _rig import CONTROL, cluster, job_and_loader, judge, need


def check() -> tuple[bool, str]:
    import embank

    with cluster() as running, job_and_loader(running) as scene:
        scene.train(10, "ads", "users")
        scene.drain()
        need((scene.rows() == -20).all(), "all of the table's gradients are delivered")
        scene.train(0 if CONTROL else 300, "users")
        try:
            scene.load()
        except embank.Conflict as error:
            return (
                False,
                f"300 steps after the table's last gradient was delivered: Conflict: {str(error)[:60]}",
            )
        scene.train(10, "users")
        scene.drain()
        return not scene.rows().any(), "the load returned, and the job went on"


judge(check)
