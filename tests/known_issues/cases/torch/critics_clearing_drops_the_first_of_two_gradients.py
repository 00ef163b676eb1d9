"""A loop that clears its critic between two passes, both of which reach the rows, silently loses the first's gradient.

Promise: each gradient is applied once; a loop trains as in PyTorch, or raises. It is exact on 0b440a62.
Cause: `p.grad = None` on a weight without a gradient does not set `Clearing.told`, and a zero_grad() after the step
tells nothing in the first. b214091a raises only if the rows get no new gradient.
Right: the rows equal PyTorch's, or the step raises. `--control` begins each step with the rows' zero_grad().
"""

import copy
import sys
import torch
import embank
import embank.torch
from torch import nn

bad = False
for how in "grad = None first", "zero_grad() last":
    torch.manual_seed(0)
    plain = nn.Sequential(nn.Embedding(8, 4), nn.Linear(4, 1))
    model, ids = copy.deepcopy(plain), torch.arange(8)
    with embank.local() as client:
        embank.torch.convert(model, client, optimizer=embank.Sgd(lr=0.5))
        ours = embank.torch.Optimizer(model)
        try:
            for m, rows in (plain, torch.optim.SGD(plain[0].parameters(), lr=0.5)), (model, ours):
                critic = torch.optim.SGD(m[1].parameters(), lr=0.1)
                for _ in range(6):
                    for it in m.parameters() if how.endswith("first") else ():
                        it.grad = None
                    if "--control" in sys.argv:
                        rows.zero_grad()
                    (m(ids) - 1).square().mean().backward()
                    critic.zero_grad()
                    m(ids).square().mean().backward()
                    critic.step(), rows.step()
                    if how.endswith("last"):
                        critic.zero_grad(), rows.zero_grad()
        except embank.Error as error:
            print(how, "is refused:", error)
            continue
        ours.drain()
        off = (model.eval()[0](ids) - plain[0].weight).abs().max().item()
        print(f"{how}: the rows are off by {off:.4f}")
        bad |= off > 1e-4
sys.exit(int(bad))
