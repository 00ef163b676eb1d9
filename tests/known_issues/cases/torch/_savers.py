"""Programs that take turns in one folder of saves."""

import multiprocessing
import os
import tempfile
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor

import torch

import embank
import embank.torch

STATE = {}


def act(address, folder, action, argument=None):
    if not STATE:
        STATE["model"] = embank.torch.Embedding(embank.connect(address).table("t", 1))
    table = STATE["model"].table
    if action == "resume":
        embank.torch.resume(folder, STATE, tables="keep going")
    elif action == "train":
        job = table.job or table.client.job(tables=[table], **{"name": "j"} | argument)
        job.step([(table, [1], [[1.0]])])
        table.flush()
    elif action == "join":
        table.client.job(tables=[table], **{"name": "j"} | argument)
    elif action == "join without the folder":
        os.rename(folder, f"{folder}.away")
        act(address, folder, "join", argument)
        os.rename(f"{folder}.away", folder)
    elif action == "leave":
        table.job.close()
    else:
        try:
            embank.torch.save(folder, STATE | {"step": argument}, tables=False)
        except embank.Conflict:
            print("Conflict at step", argument, flush=True)


def free(host, name="j"):
    return {"name": name, "host": host, "hosts": 2, "synchronous": False}


def last_step_after(turns):
    """Each turn names a program, an action and its argument."""
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload([torch.__name__, embank.torch.__name__])
    programs = defaultdict(lambda: ProcessPoolExecutor(1, context))
    with embank.local() as client, tempfile.TemporaryDirectory() as folder:
        for name, *turn in turns:
            programs[name].submit(act, client.address, folder, *turn).result()
        for program in programs.values():
            program.shutdown()
        return embank.saves(folder)[-1].values["step"]
