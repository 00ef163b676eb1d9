"""`Reader(folder)` gives an abandoned save's rows, if the job went behind that save on a new cluster.

Cause: such a roll-back leaves a mark that counts for its own cluster alone, since an experiment beside a live
job leaves the same one. A reader has no cluster. Right: the rows of step 1. `--control` keeps the cluster.
"""

import sys
import tempfile

import torch

import embank
import embank.torch
from embank.serving import Reader


def model_on(client):
    return embank.torch.Embedding(client.table("ads", 1, optimizer=embank.Sgd(1.0), init=embank.Zeros()))


with tempfile.TemporaryDirectory() as folder, embank.local() as old, embank.local() as new:
    optimizer = embank.torch.Optimizer(model := model_on(old))
    for _ in range(2):
        (-model(torch.tensor([7]))).sum().backward()
        optimizer.step()
        embank.torch.save(folder, {"model": model}, keep=2)
    model = model if "--control" in sys.argv else model_on(new)
    embank.torch.resume(embank.saves(folder)[0], {"model": model}, tables="roll back")
    print("the reader has the row of step", step := Reader(folder).lookup([7]).item())
sys.exit(int(step != 1))
