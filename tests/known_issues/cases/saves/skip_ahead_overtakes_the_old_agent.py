"""After an outage, "skip ahead" counts the steps before the old job's agent has delivered them, so they count twice.

Two ranks on one host share an agent. The servers go down, and the launcher kills the ranks and starts new ones,
which wait in `resume`. The old agent waits too, to deliver its steps. When the servers are back, `resume` may ask
first. It does not count those steps, the agent then delivers them, and the new job trains their batches again.
Left alone it won that race once in eleven tries, so here the agent is paused until 5 s after the servers' return.

Cause: python/embank/torch/_resume.py, `_Resuming._steps_ahead`, goes by the steps that the shards have been told
of, plus two. A job of one host tells them only when it pushes. `keep_going` neither waits for the old job's
updates, as a load does in `await_other_jobs`, nor shuts them out, nor allows for a write bound of them.

Right: the old agent's steps are counted, or are refused.

With --control the new ranks start only once the agent has delivered.
"""

import ctypes
import os
import signal
import time
from pathlib import Path

import _rig

STEPS = 130
PR_SET_CHILD_SUBREAPER = 36


def job(address, run):
    import torch
    import torch.distributed as dist

    import embank

    with embank.connect(address, timeout=60) as client:
        model = embank.torch.Embedding(client.table(Path(run).name, dim=8))
        optimizer = embank.torch.Optimizer(model)
        state = {"model": model, "optimizer": optimizer}
        Path(f"{run}.resumes").touch()
        if saved := embank.torch.resume(run, state, tables="skip ahead"):
            return saved["step"] + saved.steps_ahead
        for step in range(STEPS):
            if step == 100:
                embank.torch.save(run, state | {"step": step})
            optimizer.zero_grad()
            model(torch.tensor([step])).sum().backward()  # Each batch has a row of its own.
            optimizer.step()
        dist.barrier()
        Path(f"{run}.trained").touch()
        time.sleep(100)


def own_agents():
    children = (
        pid for it in Path("/proc/self/task").iterdir() for pid in (it / "children").read_text().split()
    )
    return [int(it) for it in children if b"\0agent\0" in Path(f"/proc/{it}/cmdline").read_bytes()]


def check(folder, is_control):
    import numpy as np

    import embank

    ctypes.CDLL(None).prctl(
        PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0
    )  # The ranks' agent then becomes this process's child.
    with _rig.cluster(folder / "cluster") as cluster:
        given = {"address": cluster.address, "run": folder / "ads"}
        old = _rig.Job(folder, job, 2, **given)
        _rig.wait_for((folder / "ads.trained").exists)
        [agent] = own_agents()
        for server in cluster.servers:
            server.kill()
        old.kill()
        (folder / "ads.resumes").unlink()
        os.kill(agent, signal.SIGSTOP)
        try:
            if not is_control:
                new, deadline = _rig.Job(folder, job, 2, **given), time.monotonic() + 30
                _rig.wait_for(lambda: (folder / "ads.resumes").exists() or time.monotonic() > deadline)
            for server in [it.spawn() for it in cluster.servers]:
                server.wait_until_ready()
            cluster.wait_until_redundant()
            time.sleep(5)
        finally:
            os.kill(agent, signal.SIGCONT)
        _rig.wait_for(lambda: os.waitpid(agent, os.WNOHANG)[0], 30)
        first = (_rig.Job(folder, job, 2, **given) if is_control else new).results()[0]
        with embank.connect(cluster.address) as client:
            again = np.count_nonzero(client.table("ads").read(np.arange(STEPS))[1][first:])
    return (
        not again,
        f"the job went on at batch {first}, and {again} batches from there on are in the rows already",
    )


_rig.main(check)
