"""A gradient that is kept aside loses its date if it was computed from one that is then pushed: its row expires unreported.

Promise: a gradient finds the row that its backward pass had, or is counted in `updates_overtaken`.
Cause: a sum keeps only its oldest term's Date, and pushing any holder marks that `is_pushed` for all.
Here task B's gradient is (A + B) - A, and A steps first. Right: row 7 is 2. `--control` clears between A and B.
"""

import sys
import tempfile
import time
from pathlib import Path

import torch

import embank
from embank.torch import Embedding, Optimizer

sys.path.insert(0, "tests")
from harness import Cluster, keep_training

control = "--control" in sys.argv
with (
    tempfile.TemporaryDirectory() as d,
    Cluster(Path(d), 2, 1) as cluster,
    embank.connect(cluster.address) as client,
):
    table = client.table(
        "ads", 1, optimizer=embank.Sgd(1.0), init=embank.Zeros(), retention=embank.Retention(ttl=6)
    )
    if "--job" in sys.argv:
        client.job("run", [table])
    optimizer = Optimizer(model := Embedding(table))

    def backward(row):
        (-model(torch.tensor([row])).sum()).backward()

    def value(row):
        return table.read([row])[0][0, 0]

    with keep_training(cluster.address, "ads"):
        backward(7), optimizer.step(), optimizer.zero_grad(), table.flush()
        time.sleep(3.5)
        backward(8)
        a = model.weight.grad.clone()
        if control:
            optimizer.zero_grad()
        backward(7)
        b = model.weight.grad.clone() if control else model.weight.grad - a
        model.weight.grad = a
        optimizer.step(), optimizer.zero_grad()
        was_alive = value(7) == 1
        time.sleep(4.2)
        backward(8), optimizer.step(), optimizer.zero_grad()
        time.sleep(1.3)
        model.weight.grad = b
        optimizer.step(), table.flush()
        print("row", found := value(7), "overtaken", overtaken := table.stats().updates_overtaken)
sys.exit(int(found != 2 and not overtaken) if was_alive else 2)
