"""Under `in_backward`, a loop that first clips in a later step raises after the rows have taken that step.

Cause: only the first push waits for `step()` (python/embank/torch/training/_in_backward.py). Later ones leave during
the backward pass, and cannot be taken back.
Right: an error with no row changed, or a clipped step.
"""

import sys
import traceback

import torch

import embank
import embank.torch


def is_right():
    with embank.local() as client:
        table = client.table("ads", 1, optimizer=embank.Sgd(1.0), init=embank.Zeros())
        optimizer = embank.torch.Optimizer(model := embank.torch.Embedding(table), in_backward=True)
        for row in 0, 1:
            optimizer.zero_grad()
            (100 * model(torch.tensor([row]))).sum().backward()
            try:
                if row:
                    torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
                optimizer.step()
            except RuntimeError as error:
                print(error)
        table.flush()
        return abs(table.read([1])[0].item()) <= 1


try:
    sys.exit(0 if is_right() else 1)
except Exception:
    traceback.print_exc()
    sys.exit(2)
