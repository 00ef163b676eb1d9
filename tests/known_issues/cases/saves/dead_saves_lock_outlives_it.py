"""After a trainer is killed during a background save, its successor can take no full save in that folder.

The trainer starts a background save at the end of an epoch, and then forks the next epoch's workers, here a
`ProcessPoolExecutor`. They inherit the save's `flock`. The trainer is killed, as for lack of memory, and its idle
workers stay, as such workers do. Every full save of the restarted job then raises `CheckpointLocked` ("another
process is saving", holder "unknown"), until somebody finds and kills them. On S3 the lock is a lease, and ends.

Cause: python/embank/torch/_save_lock.py, `locked`. It allows for a forked child only when it unlocks. Nothing
closes the file in the child, and a holder that has stopped touching it is never passed over, though the module says
that "nothing's safety rests on it".

Right: the successor's save succeeds once the dead one's lease has run out.

With --control the workers are forked before the save begins.
"""

import os
import signal
import time
from pathlib import Path

import _rig


def job(address, saves, forks):
    import multiprocessing
    from concurrent.futures import ProcessPoolExecutor

    from torch import nn

    import embank

    pool = ProcessPoolExecutor(2, multiprocessing.get_context("fork"))
    with embank.connect(address, timeout=25) as client:
        model = embank.torch.convert(nn.Sequential(nn.Embedding(1_000_000, 32)), client, if_exists="keep")
        if not forks:
            try:
                return embank.torch.save(saves, {"model": model}) and "succeeded"
            except embank.CheckpointLocked as error:
                return f"raised CheckpointLocked, held by {error.holder}"
        if forks == "before":
            pool.submit(int).result()
        saving = embank.torch.save(saves, {"model": model}, wait=False)
        _rig.wait_for(lambda: list(Path(saves).glob("save-*")))
        pool.submit(int).result()
        _rig.crash([saving.done(), [it.pid for it in multiprocessing.active_children()]])


def check(folder, is_control):
    with _rig.cluster(folder / "cluster") as cluster:
        given = {"address": cluster.address, "saves": folder / "run"}
        was_done, workers = _rig.run(folder, job, **given, forks="before" if is_control else "during")
        try:
            assert not was_done, "the kill has missed the save"
            time.sleep(16)
            outcome = _rig.run(folder, job, **given, forks=None)
        finally:
            for pid in workers:
                os.kill(pid, signal.SIGKILL)
    return outcome == "succeeded", f"the restarted job's save {outcome}"


_rig.main(check)
