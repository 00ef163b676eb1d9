"""Dropping a table's entry from `optimizer.state` silently leaves the rows' state, unless all entries go.

Cause: only a state with no entry left counts as emptied. Here a separate dense optimizer drops only one
table's entry. With `--wrapped` it is the `dense` of embank's optimizer, and has each entry emptied in place.
Right: PyTorch's rows, or `RowsMismatch`. With `--control` the state stays.
"""

import sys

import torch
from torch import nn

import embank
from embank.torch import Optimizer, RowsMismatch, convert

IDS = torch.arange(8)


def train(client=None):
    torch.manual_seed(0)
    model = nn.ModuleList([nn.Embedding(8, 4), nn.Embedding(8, 4), nn.Linear(4, 1)])
    ads, users, head = convert(model, client, optimizer=embank.Adam(0.1)) if client else model
    optimizers = [dense := torch.optim.Adam(model.parameters(), 0.1)]
    if client:
        optimizers = [Optimizer(model, dense=dense)] if "--wrapped" in sys.argv else [dense, Optimizer(model)]
    for step in range(4):
        if step == 2 and "--control" not in sys.argv:
            if "--wrapped" in sys.argv:
                for entry in dense.state.values():
                    entry.clear()
            else:
                dense.state.pop(ads.weight)
        for optimizer in optimizers:
            optimizer.zero_grad()
        head(ads(IDS) + users(IDS)).square().mean().backward()
        for optimizer in optimizers:
            optimizer.step()
    return ads(IDS).detach()


with embank.local() as client:
    try:
        difference = float((train(client) - train()).abs().max())
    except RowsMismatch as error:
        print("refused:", error)
        difference = 0.0
print(f"the rows differ from PyTorch's by {difference:.4f}")
sys.exit(difference > 1e-3)
