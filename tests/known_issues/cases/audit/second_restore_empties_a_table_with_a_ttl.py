"""Restoring one checkpoint and then an earlier one makes the rows of a table with a `ttl` expire early, in silence.

Checkpoint 1 is taken. A machine with a server and a trainer of any other table crashes. Checkpoint 2 is taken while
the new primary still waits for that trainer, which it does for two minutes or `ttl / 8`. The operator restores 2, and then
goes back to 1. Both restores succeed, and every row is there. As soon as that wait is over, the shard that failed over
removes all of them as expired, though they are a fraction of `ttl` old. The error is the time since the shard last expired
a row, up to a whole `ttl`.

Cause: a new primary takes the watermark of each unheard writer for 0, so `Watermarks::undelivered_time`
(crates/replica/src/retention/watermarks.rs) saves a time up to `ttl` too early. Restoring that time lowers the marks in
`Rewinds::end` (crates/shard/src/retention/ages.rs). The next restore sets the time forward again, and `Ages::idle_ms`
counts that jump as time for which every row that stayed has been idle (`open_for`).
Right: the rows have the ages that they had in the restored checkpoint. `--control` leaves the crash out.
"""

import subprocess
import sys
import time

import numpy as np
from _rig import CONTROL, run
from harness import Cluster

import embank

TTL, IDS = 30, np.arange(1000)
TRAINER = """
import sys, embank, numpy as np
table = embank.connect(sys.argv[1]).table(sys.argv[2], 4)
table.update([-1], np.ones((1, 4), np.float32))
table.flush()
print(flush=True)
sys.stdin.read()
"""


def start_trainer(cluster, table):
    trainer = subprocess.Popen(
        [sys.executable, "-c", TRAINER, cluster.address, table], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )
    assert trainer.stdout.readline()
    return trainer


def restore_in_turn(client, url, checkpoints, written):
    """Judges by the clock since the rows were `written`, which is no less than their age."""
    for checkpoint in checkpoints:
        client.restore(url, checkpoint=checkpoint.id, tables=["ads"], overwrite=True, progress=False)
    table, left, age = client.table("ads"), None, None
    while left != 0:
        found = np.count_nonzero(table.read(IDS)[1] % 2**36)
        if time.monotonic() - written > TTL - 1:
            break
        left, age = found, time.monotonic() - written
        time.sleep(0.5)
    assert age, "the machine is too slow"
    return left == len(
        IDS
    ), f"{left} of {len(IDS)} restored rows are left {age:.0f} s after their update, under a ttl of {TTL} s"


def trial(folder):
    url = str(folder / "checkpoints")
    with Cluster(folder, servers=3, shards=1) as cluster, embank.connect(cluster.address) as client:
        client.table("ads", 4, retention=embank.Retention(ttl=TTL))
        trainer = start_trainer(cluster, "other")
        try:
            time.sleep(TTL)
            written = time.monotonic()
            with embank.connect(cluster.address) as writer:
                writer.table("ads").update(IDS, np.ones((len(IDS), 4), np.float32))
            first = client.checkpoint(url, progress=False)
            age_when_saved = time.monotonic() - written
            if not CONTROL:
                trainer.kill()
                cluster.holders(0)[0].kill()
            second = client.checkpoint(url, progress=False)
            time.sleep(TTL - 5)  # Rows do not age between a checkpoint and its restore.
            return restore_in_turn(client, url, [second, first], time.monotonic() - age_when_saved)
        finally:
            trainer.kill()


if __name__ == "__main__":
    run(trial)
