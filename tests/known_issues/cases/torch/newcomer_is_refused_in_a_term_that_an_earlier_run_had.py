"""After a restart that counts its terms anew, a sound newcomer's save raises Conflict, though the terms only rise (1, 2, 3).

Promise: only a program whose place was taken is refused.
Cause: the restart lists the first run's last term (3) in `earlier_terms` for good. A newcomer that resumed after that
run's save was replaced does not know that, so in the new term 3 it yields to the save of term 2.
Right: step 4 is saved. With `--control` the first run ends in term 9.
"""

import multiprocessing
import sys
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
    elif action == "regroup":
        table.job.regroup(term=argument, host=0, hosts=1, first_step=table.job.next_step)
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


if __name__ == "__main__":
    turns = [("first", "resume"), ("first", "train", {"term": 9 if "--control" in sys.argv else 3})]
    turns += [("first", "save", 1), ("first", "leave")]
    turns += [("a", "resume"), ("a", "train", {"term": 1}), ("a", "save", 2), ("b", "resume")]
    turns += [("a", "regroup", 2), ("a", "train", {}), ("a", "save", 3)]
    turns += [("b", "train", {"term": 3}), ("b", "save", 4)]
    print("latest:", latest := last_step_after(turns))
    sys.exit(int(latest != 4))
