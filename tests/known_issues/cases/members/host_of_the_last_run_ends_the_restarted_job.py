"""A frozen host of a torchft job that has since been restarted ends every host of the new run when it thaws.

One of two hosts freezes. The operator starts the whole job again, lighthouse included, on two sound hosts. The new run
has the old one's name and term. When the old host thaws and sends its part, the shards open a round for its step, and
refuse the parts of the live hosts. Those raise `UpdatesLost`, and the job is over.

Cause: python/embank/torch/_members.py. `Members._declare` names the job by its tables alone, and `_join_term` numbers the
term by the quorum's id, which each lighthouse counts from 1. The refusal itself says "each attempt needs a new name",
but with `members` no name can be given.

Right: the new run trains on.
"""

import signal

from _rig import CONTROL, happens, judge, stage, steps_together, train_as_in_the_guide, wait_for


def check():
    with stage() as running:
        running.start_lighthouse(least=2)
        for host in 0, 1:
            running.start(train_as_in_the_guide, host)
        wait_for(lambda: len(steps_together(running, 0, 2)) > 100, "the first run trains")
        running.set("pause-1")
        wait_for(lambda: running.is_set("paused-1"), "a host freezes")
        running.signal(0, signal.SIGKILL)
        running.lighthouses[0].kill()
        running.start_lighthouse(least=2)
        for host in 2, 3:
            running.start(train_as_in_the_guide, host)
        wait_for(lambda: len(steps_together(running, 2, 2)) > 20, "the second run trains")
        running.signal(1, signal.SIGKILL if CONTROL else signal.SIGCONT)
        happens(lambda: {2, 3} <= running.errors().keys(), 15)
        if errors := {host: error for host, error in running.errors().items() if host > 1}:
            return False, f"{len(errors)} of the new run's 2 hosts have ended: {errors}"
        step = running.last(2, "step")
        return bool(
            happens(lambda: running.last(2, "step") > step + 20, 20)
        ), f"no error, and step {running.last(2, 'step')}"


if __name__ == "__main__":
    judge(check)
