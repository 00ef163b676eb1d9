"""A row expires under a compiled forward pass that is carried past its table's step. Its host is warned.

Cause: a step has expiry wait for the lookups whose packs of ids are alive. A compiled graph keeps only their date.
Right: the row keeps its updates, as it does with `--control`, which does not compile.
"""

import sys
import time

import torch

import embank
import embank.torch

with embank.local(shards=1) as client:
    settings = {"optimizer": embank.Sgd(1.0), "init": embank.Zeros(), "retention": embank.Retention(ttl=8)}
    module = embank.torch.Embedding(table := client.table("ads", 1, **settings))
    model = module if "--control" in sys.argv else torch.compile(module, backend="aot_eager")
    optimizer = embank.torch.Optimizer(module)

    def step(loss):
        (-loss.sum()).backward()
        optimizer.step()
        optimizer.zero_grad()
        table.flush()

    def train(seconds):
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            step(model(torch.tensor([8])))
            time.sleep(0.1)

    step(model(torch.tensor([7])))
    train(6)
    carried = model(torch.tensor([7]))
    train(6)
    step(carried)
    is_wrong = table.read([7])[0][0, 0] != 2
sys.exit(int(is_wrong))
