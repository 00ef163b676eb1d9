"""Saves that fail while a disk is short of room fill it with their own rows, and no save ever succeeds again.

Symptom: a save takes 22 MB (10 of rows, 12 of dense state), and its disk of 60 MB is enough for any number of them at
`keep=1`. Another program takes 24 MB for a while, and gives it back bit by bit. Meanwhile saves fail at their dense
state, as they may, but each leaves its checkpoint of rows. Once the other program's files are all gone, every save
still fails with "No space left", also after a restart and a roll-back. No page says what may be deleted, and the
obvious `checkpoints prune` destroys the save in force (prune_after_a_failed_save_takes_the_only_save.py).
Cause: `SaveWriter` takes nothing back on failure, and `SaveFolder.prune` runs only after a success. So it is too with a
killed save's part of `save-N.pt` and its row files.
Right: a failed save removes its checkpoint, and a save clears what dead ones have left before it writes.
Control: no other program.
It mounts a tmpfs in a mount namespace of its own.
"""

import os
import sys

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-rm", sys.executable, *sys.argv, "--inside"])

import torch
from _rig import *

IDS = torch.arange(36_000)


def job(client):
    model = torch.nn.ModuleList(
        [embank.torch.Embedding(counters(client, "ads", 64)), torch.nn.Linear(3000, 1000)]
    )
    return {"model": model, "optimizer": embank.torch.Optimizer(model)}


def step_and_save(state, url):
    state["optimizer"].zero_grad()
    state["model"][0](IDS).sum().backward()
    state["optimizer"].step()
    try:
        return bool(embank.torch.save(url, state))
    except embank.FileError as error:
        assert "No space" in str(error), error
        return False


def check(folder):
    url, other = (disk := small_disk(folder, 60)) / "run", disk / "logs"
    with Cluster(folder / "cluster", servers=1, shards=1) as cluster:
        with embank.connect(cluster.address) as client:
            assert step_and_save(state := job(client), url)
            for megabytes in 24, 14, 4:
                other.write_bytes(bytes(0 if CONTROL else megabytes << 20))
                print(
                    "saved" if step_and_save(state, url) else "failed",
                    f"beside {other.stat().st_size >> 20} MB",
                )
        other.unlink()
        with embank.connect(cluster.address) as client:
            embank.torch.resume(url, state := job(client), tables="roll back")
            saved = sum(step_and_save(state, url) for _ in range(5))
    used = shutil.disk_usage(disk).used >> 20
    return (
        saved == 5,
        f"with the disk to itself the job makes {saved} of 5 saves; {len(embank.saves(url))} save takes {used} of 60 MB",
    )


run(check)
