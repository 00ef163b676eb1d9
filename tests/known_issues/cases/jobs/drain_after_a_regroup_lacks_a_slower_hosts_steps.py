"""A drain right after a regroup returns while a slower host's accepted steps are not saved, so a checkpoint lacks them for good.

No fault: both hosts take 4 steps, regroup and drain; one is 4 s late to its regroup. Host 0 then checkpoints, as jobs.md says.
Promise: J2 (drain returns once all steps so far are saved), J3 (drain, checkpoint, restore: no step missing).
Cause (inferred): regroup waits for no other host, and the drain of an exact job takes no empty step. In a term without a step it
so meets nobody, while the slow host's part still sits in the old term's round, from which the quick one has withdrawn.
Right: a term's first drain takes at least one round. `--control`: the same delay, without the regroup.
"""

import multiprocessing as mp
import sys
import tempfile
import time
import traceback
import numpy as np
import embank

IDS = np.arange(200)


def host(address, folder, number):
    with embank.connect(address, timeout=20, cache=embank.CacheConfig(wire="f32")) as client:
        table = client.table(
            "t", 1, optimizer=embank.Sgd(1.0), init=embank.Zeros(), staleness=embank.Staleness(slack=0)
        )
        job = client.job("j", [table], host=number, hosts=2, term=1)
        for step in range(4):
            table.lookup(IDS)
            time.sleep(0.3 * number)
            job.step([(table, IDS, -np.ones((200, 1), np.float32))])
        time.sleep(4 * number)
        if "--control" not in sys.argv:
            job.regroup(term=2, host=number, hosts=2, first_step=4)
        time.sleep(1)  # By now both hosts' last step() has long returned.
        job.drain()
        if number == 0:
            client.checkpoint(folder)
            print("saved with next_step", job.next_step)


if __name__ == "__main__":
    try:
        with embank.local() as client, tempfile.TemporaryDirectory() as folder:
            with mp.get_context("spawn").Pool(2) as pool:
                pool.starmap(host, [(client.address, folder, it) for it in (0, 1)], 1)
            client.restore(folder, overwrite=True)
            found = set(client.table("t").read(IDS)[0].ravel().tolist())
        print("updates in the checkpoint:", found, "of 8")
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    sys.exit(int(found != {8}))
