"""After a save has failed on a full disk, `checkpoints prune FOLDER/tables --keep 1` deletes the only save's rows.

Symptom: a job saves with the default `keep=1`. The disk fills, and the next save fails at its dense state, after its rows
were written (a kill there does the same). Its checkpoint stays, and `checkpoints list` shows two. To make room the
operator prunes to one, as checkpoints.md says ("These commands find a save's checkpoints in its subfolder `tables`").
That exits 0 with no warning, keeps the rows of the failed save, which nothing names, and deletes those of the one in
force. `embank.saves` still lists that, but `resume(tables="roll back")` raises `CheckpointNotFound`, for good.
Cause: a save's checkpoint is published as an ordinary one before the save commits, and is not taken back on failure.
Nothing in `tables/` says which checkpoints finished saves need, and `maintenance::prune` just keeps the latest N.
For the same reason `embank restore ADDRESS FOLDER/tables` gives rows of a step that has no dense state.
Right: a prune spares the checkpoints of finished saves, or refuses in a save's own folder.
Control: the disk has room, so the second save succeeds before the same prune.
It mounts a tmpfs of 16 MB in a mount namespace of its own.
"""

import os
import sys

if "--inside" not in sys.argv:
    os.execvp("unshare", ["unshare", "-rm", sys.executable, *sys.argv, "--inside"])

import torch
from _rig import *

IDS = torch.arange(3000)


def job(client):
    model = torch.nn.ModuleList(
        [embank.torch.Embedding(counters(client, "ads")), torch.nn.Linear(1000, 1000)]
    )
    return {"model": model, "optimizer": embank.torch.Optimizer(model)}


def train(state, steps):
    for _ in range(steps):
        state["optimizer"].zero_grad()
        (-state["model"][0](IDS)).sum().backward()
        state["optimizer"].step()


def check(folder):
    (disk := folder / "disk").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "small", disk], check=True)
    try:
        with Cluster(folder / "cluster", servers=2, shards=2) as cluster:
            with embank.connect(cluster.address) as client:
                train(state := job(client), 10)
                embank.torch.save(disk / "run", state | {"step": 10})
                train(state, 10)
                (disk / "logs").write_bytes(bytes(0 if CONTROL else 10 << 20))
                try:
                    embank.torch.save(disk / "run", state | {"step": 20})
                    assert CONTROL, "the save has fitted"
                except embank.FileError as error:
                    print(error)
            pruned = run_embank("checkpoints", "prune", disk / "run/tables", "--keep", 1)
            said = f"the prune exited {pruned.returncode} ({pruned.stderr}{pruned.stdout})"
            listed = [it.values["step"] for it in embank.saves(disk / "run")]
            with embank.connect(cluster.address) as client:
                try:
                    step = embank.torch.resume(disk / "run", job(client), tables="roll back")["step"]
                except embank.Error as error:
                    return False, f"{said}; the listed saves are {listed}, and the resume raises {error!r}"
                return (
                    client.table("ads").read(IDS.numpy())[0] == step
                ).all(), f"{said}; resumed step {step}"
    finally:
        subprocess.run(["umount", "-l", disk])


run(check)
