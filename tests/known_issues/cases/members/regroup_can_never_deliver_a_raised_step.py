"""A trainer that follows the guide after `HostMissing` can never regroup, nor can its host, and `close` loses the step.

A host has two trainers. The first hears of the change and calls `regroup`. The second, which looks its rows up one step
ahead, has one more step accepted, and its next raises `HostMissing`. As the guide says, it gives that step's gradients
to `update`, and calls `regroup`. That raises `HostMissing` ("regroup the job, or close it"), however often it is
repeated. No call takes the gradients back, so the first trainer times out too.

Cause: python/embank/_job.py, `Job.regroup`, delivers them by `_step_alone`, an ordinary step. `Group::check_term` in
crates/cache/src/group/terms.rs allows each trainer only one step after its host has left the rounds, and this trainer
has used that up without knowing.

Right: `regroup` returns on both trainers, and each of their gradients is in the rows once.
"""

import time

import numpy as np
from _rig import CONTROL, judge, stage, wait_for

import embank

IDS = np.arange(20)


def train(place, is_ahead):
    gradients = np.zeros((len(IDS), 2), np.float32)
    gradients[:, place.rank] = -1
    with embank.connect(place.address, timeout=15, cache=embank.CacheConfig(wire="f32")) as client:
        table, steps = client.table("counts"), 0
        job = client.job("run", [table], term=1, trainer=place.rank, trainers=2)
        try:
            while steps < 5 or place.rank == 1:
                if steps == 5:
                    wait_for(lambda: place.is_set("regrouping"), "the first trainer regroups")
                    time.sleep(2)
                if steps < 5 or not is_ahead:
                    table.lookup(IDS)
                try:
                    steps += 1
                    job.step([(table, IDS, gradients)])
                except embank.HostMissing:
                    table.update(IDS, gradients)
                    raise
        except embank.HostMissing:
            pass
        place.tell(steps=steps)
        time.sleep(1)
        place.set("regrouping")
        for _ in range(5 if place.rank else 1):
            try:
                job.regroup(term=2, host=0, hosts=1, first_step=10)
                return place.tell(outcome="regrouped")
            except embank.Unavailable as error:
                place.tell(outcome=repr(error))
                time.sleep(1)
        time.sleep(12 * place.rank)


def check():
    with stage(preload=["embank"]) as running, embank.connect(running.address) as client:
        table = client.table("counts", 2, optimizer=embank.Sgd(1.0), init=embank.Zeros())
        running.start(train, 0, not CONTROL, ranks=2)
        wait_for(lambda: all(running.told(0, "ended", rank) for rank in range(2)), "both trainers end")
        outcomes, steps = (
            [running.last(0, key, rank=rank) for rank in range(2)] for key in ("outcome", "steps")
        )
        found = table.read(IDS)[0].min(axis=0).tolist()
        is_right = outcomes == ["regrouped"] * 2 and found == steps
        return (
            is_right,
            f"the rows have {found} of the trainers' {steps} steps, and their regroups gave {outcomes}",
        )


if __name__ == "__main__":
    judge(check)
