"""After a trainer was paused in the step that enters windows, its `read` never succeeds, although all trainers are well again.

Symptom: two hosts train a table with a stride, and evaluate with `read` after every 256th step, and then meet at a barrier, as
to add up their scores. In the 512th step, in which the job earns its stride, host 1 is paused for longer than the `timeout`,
just after the all-reduce. Both calls of `step()` return without an error. Host 0 evaluates and waits at the barrier. On host 1 every `read`
raises `Unavailable` ("still waits for host 0. Every trainer must call step() equally often"), however often it is repeated,
although both have called `step()` equally often and nothing is paused any more. The job never goes on. Votes fall on every 128th
step, and so on just the steps after which programs evaluate and save. With `--control` the same pause comes one step later, and the
evaluation after that step passes.

Cause (read, and confirmed by the control): `Windowed::step` in crates/client/src/windowed.rs returns success if the passage times
out after the trainer's own step, and leaves the rest to "the trainer's next call". But only a lookup, step or drain goes on with it:
`Windowed::call` passes reads, flushes and settling straight to the cache. Host 0 stops in `Settling`. Host 1 gets further, hands over
the empty steps of `Opening`, and its reads then wait for rounds that need host 0's empty steps, which host 0 takes only at its next lookup.

Right: the read returns once the pause is over, as it would if every call that can wait for a round finished the passage first, or
if `step()` did not return before that.
"""

import os
import signal
import subprocess
import time

import numpy as np
from _rig import CONTROL, FileSum, cluster, in_processes, run, within

import embank

TIMEOUT, PAUSE, PATIENCE, PAUSED_IN = 2, 3, 25, 513 if CONTROL else 512


def batch(rank, step):
    return np.random.default_rng([rank, step]).zipf(1.3, 256) % 1000


def repeated(call, seconds=PATIENCE):
    deadline = time.monotonic() + seconds
    while True:
        try:
            return call()
        except embank.Unavailable:
            if time.monotonic() > deadline:
                raise


def train(rank, address, folder):
    file_sum = FileSum(folder, rank, 2)

    def all_reduce(floats):
        file_sum(floats)
        if rank == 1 and step == PAUSED_IN and not (folder / "paused").exists():
            (folder / "paused").touch()
            waker = subprocess.Popen(["sh", "-c", f"sleep {PAUSE}; kill -CONT {os.getpid()}"])
            os.kill(os.getpid(), signal.SIGSTOP)
            waker.wait()

    client = embank.connect(address, timeout=TIMEOUT)
    table = repeated(lambda: client.table("ads"))
    job = repeated(lambda: client.job("run", [table], host=rank, hosts=2, all_reduce=all_reduce))
    for step in range(1, 521):
        ids, file_sum.step = batch(rank, step), step
        rows = repeated(lambda: table.lookup(ids))
        table.prefetch(batch(rank, step + job.steps_ahead), job.steps_ahead)
        gradients = (rows - np.random.default_rng([rank, step, 1]).normal(size=rows.shape)).astype(np.float32)
        repeated(lambda: job.step([(table, ids, gradients)]))
        if step % 256 == 0 or step == PAUSED_IN:
            try:
                repeated(lambda: table.read(np.arange(1000)))
            except embank.Unavailable as error:
                (folder / "given-up").touch()
                return f"after step {step}, host {rank} could not read for {PATIENCE} s: {error}"
            (folder / f"scored-{step}-{rank}").touch()
            assert within(
                60, lambda: (folder / f"scored-{step}-{1 - rank}").exists() or (folder / "given-up").exists()
            )
            if (folder / "given-up").exists():
                return None
    assert job.stats().stride and (folder / "paused").exists(), job.stats()
    repeated(job.drain)
    return None


def trial(folder):
    with cluster(folder) as servers, embank.connect(servers.address) as client:
        client.table("ads", 8, optimizer=embank.RowwiseAdagrad(0.05), staleness=embank.Staleness(stride=2))
        stuck = list(filter(None, in_processes(2, train, servers.address, folder)))
    return not stuck, stuck[0] if stuck else "both hosts evaluated after the pause, and trained on in windows"


if __name__ == "__main__":
    run(trial)
