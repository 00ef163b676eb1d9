"""After a long pause, a fresh gradient is reported as late if it is assigned from an ordinary tensor.

Cause: a skipped batch's gradient was read as a matrix, and any ordinary tensor may hold that copy.
Right: `updates_overtaken` is 0. `--control` skips the batch without reading its gradient.
"""

import sys
import time

import numpy as np
import torch

import embank
from embank.torch import Optimizer, convert

with embank.local() as client, embank.connect(client.address) as other:
    model = convert(torch.nn.ModuleDict({"ads": torch.nn.Embedding(16, 1)}), client)
    client.job("run", [table := client.table("ads", retention=embank.Retention(ttl=4))])
    optimizer = Optimizer(model)

    def train(row, is_skipped=False):
        model.ads(torch.tensor([row])).sum().backward()
        if not is_skipped:
            model.ads.weight.grad = torch.zeros(16, 1).copy_(model.ads.weight.grad)
            optimizer.step()
        elif "--control" not in sys.argv:
            torch.cat([model.ads.weight.grad.flatten(), torch.ones(1)]).norm()
        optimizer.zero_grad()

    train(8), train(9, is_skipped=True), train(8), optimizer.drain()
    theirs = other.table("ads")
    for _ in range(160):
        theirs.update([15], np.zeros((1, 1), np.float32))
        time.sleep(0.05)
    train(9), optimizer.drain()
    print("overtaken", overtaken := table.stats().updates_overtaken)
sys.exit(int(overtaken > 0))
