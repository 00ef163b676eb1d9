"""`optimizer.state.clear()` leaves the rows' Adagrad sums if the dense rule keeps no state.

Cause: a step knows a clearing by a dense state that had entries and now has none. Plain SGD never has any.
Right: the step after the clearing moves the row by 1, as a first one does. `--control` gives SGD momentum.
"""

import sys

import torch

import embank
import embank.torch

with embank.local() as client:
    table = client.table("ads", 1, optimizer=embank.Adagrad(1.0), init=embank.Zeros())
    model, bias = embank.torch.Embedding(table), torch.nn.Parameter(torch.zeros(1))
    dense = torch.optim.SGD([bias], momentum=0.9 * ("--control" in sys.argv))
    optimizer = embank.torch.Optimizer(model, dense=dense)
    for _ in range(2):
        (bias - model(torch.tensor([1]))).sum().backward()
        optimizer.step()
        optimizer.drain()
        optimizer.state.clear()
    print("row 1 is", found := table.read([1])[0][0, 0])
sys.exit(int(abs(found - 2) > 0.01))
