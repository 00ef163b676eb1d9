"""`regroup` accepts the number of an earlier term, and a round then mixes the two terms of that number.

Two hosts train in term 1. One is paused, and the other goes on alone in term 2. The launcher restarts, counts from 1
again, and names a new second host. `regroup(term=1)` should raise, but returns. When the paused host thaws, it takes the
new host's seat, and trains on as if it had never been dropped.

Cause: crates/cache/src/config.rs, `JobSpec::next`, compares the number only with the present term's.

Right: `ValueError`, or else the thawed host gets `HostMissing`.
"""

import signal

import numpy as np
from _rig import CONTROL, judge, stage, wait_for

import embank

IDS, GRADIENTS, PAUSED_AT = np.arange(20), np.ones((20, 2), np.float32), 10


def take_steps(job, steps):
    """Returns how many were accepted before a host was missed."""
    for taken in range(steps):
        try:
            job.tables[0].lookup(IDS)
            job.step([(job.tables[0], IDS, GRADIENTS)])
        except embank.HostMissing:
            return taken
    return steps


def doomed(place):
    with embank.connect(place.address) as client:
        job = client.job("run", [client.table("ads")], term=1, host=1, hosts=2, host_timeout=5)
        take_steps(job, PAUSED_AT)
        job.tables[0].read(IDS)
        place.set("at rest")
        wait_for(lambda: place.is_set("thawed"), "it is thawed")
        place.tell(later=take_steps(job, 30))


def check():
    with stage(preload=["embank"]) as running, embank.connect(running.address) as client:
        job = client.job("run", [client.table("ads", 2)], term=1, host=0, hosts=2, host_timeout=5)
        running.start(doomed, 1)
        while job.next_step < PAUSED_AT:
            take_steps(job, 1)
        wait_for(lambda: running.is_set("at rest"), "both hosts train")
        running.signal(1, signal.SIGSTOP)
        job.regroup(term=2, host=0, hosts=1, first_step=PAUSED_AT)
        take_steps(job, 5)
        try:
            job.regroup(term=3 if CONTROL else 1, host=0, hosts=2, first_step=PAUSED_AT)
        except ValueError as error:
            return True, f"the old term is refused: {error}"
        running.set("thawed")
        running.signal(1, signal.SIGCONT)
        taken = take_steps(job, 30)
        return (
            taken < 30,
            f"term {job.term} was accepted after term 2, and took {taken} of 30 steps though its host 1 never came",
        )


if __name__ == "__main__":
    judge(check)
