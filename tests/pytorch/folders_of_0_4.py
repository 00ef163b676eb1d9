"""The job behind `folders-of-0.4.zip`, which the released version 0.4 wrote.

To write it again, run `python folders_of_0_4.py FOLDER` with that release's Python, and zip FOLDER.
Each save's rows and dense weight hold its value `"count"`, and its `"step"` falls, as 0.4 allowed.
"""

import os
import sys
from pathlib import Path

import torch
from counters import program

import embank
from embank.torch import resume, save


def state_of(job):
    return job.state | {"head": torch.nn.Linear(1, 1, bias=False)}


def train_and_save(job, folder, count, steps=1, **options):
    job.train("a", steps=steps)
    (state := state_of(job))["head"].weight.data.fill_(count)
    return save(folder, state | {"count": count, "step": 100 - count}, **{"keep": 9} | options)


def write(cluster, elsewhere):
    for folder in "rolled-back", "saved-since", "rolled-back-elsewhere":
        with program(cluster, "a") as job:
            made = [train_and_save(job, folder, count) for count in (1, 2, 3)]
            train_and_save(job, folder, 4, tables=False)
        with program(elsewhere if folder.endswith("elsewhere") else cluster, "a") as job:
            resume(made[1], state_of(job), tables="roll back")
            if folder == "saved-since":
                train_and_save(job, folder, 7, steps=5)
                train_and_save(job, folder, 8, tables=False)
        cluster.drop_table("a")


if __name__ == "__main__":
    Path(sys.argv[1]).mkdir()
    os.chdir(sys.argv[1])
    with embank.local(shards=1) as first, embank.local(shards=1) as second:
        write(first, second)
