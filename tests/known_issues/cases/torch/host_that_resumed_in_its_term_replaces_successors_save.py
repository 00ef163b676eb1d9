"""A woken host replaces the save of a lower-term successor that DID resume its save, if it had itself resumed in its term.

Promise: a job that was given up for dead cannot replace its successor's saves.
Cause: `_may_be_colleague` takes `self._attempt.terms` out of the save's `earlier_terms`. A host that resumed a save of its
present term (a late joiner, a retry after NaN) so ignores the very note that says that its term is over.
Right: Conflict, and step 100 stays. With `--control` the old host does not resume in its term.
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
    turns = [("old", "resume"), ("old", "train", {"term": 70}), ("old", "save", 1)]
    turns += [("old", "resume")] * ("--control" not in sys.argv) + [("old", "train", {})]
    turns += [("new", "resume"), ("new", "train", {"term": 30}), ("new", "save", 100), ("old", "save", 2)]
    print("latest:", latest := last_step_after(turns))
    sys.exit(int(latest != 100))
