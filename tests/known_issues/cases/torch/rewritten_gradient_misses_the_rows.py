"""A gradient that is written in place after a step moves the dense weights, but silently not the rows.

It takes a dense optimizer made from `dense_parameters(model)`, and two steps with no backward pass between.
Promise: an operation on `.grad` gives PyTorch's result or raises, and so does a second step on a gradient.
Cause: the step leaves the gradient `USED_UP`. `Sparse.store`, `_pointwise`, `_for_each` and `_set_grad` keep
that stage, so `Pusher.pending` passes it by. `LastStep` sees changed dense gradients, and so no repeat.
Right: PyTorch's rows, or WeightError. `--control` gives the dense optimizer `model.parameters()`.
"""

import sys

import torch
from torch import nn

import embank


def two_tasks_from_flat_vectors(model, optimizer):
    """As in gradient surgery: all tasks' gradients come first, and then each takes a step."""
    weights, flats = list(model.parameters()), []
    for ids in [0, 1], [2, 3]:
        optimizer.zero_grad()
        model(torch.tensor(ids)).sum().backward()
        flats.append(torch.cat([it.grad.flatten() for it in weights]))
    for flat in flats:
        for it, part in zip(weights, flat.split([it.numel() for it in weights]), strict=True):
            it.grad.copy_(part.view(it.shape))
        optimizer.step()


def step_again_after(change):
    def loop(model, optimizer):
        model(torch.tensor([0, 1])).sum().backward()
        optimizer.step()
        for it in model.parameters():
            change(it)
        optimizer.step()

    return loop


LOOPS = {
    "copy_": two_tasks_from_flat_vectors,
    "neg_, to undo a step": step_again_after(lambda it: it.grad.neg_()),
    "_foreach_mul_": step_again_after(lambda it: torch._foreach_mul_([it.grad], 0.5)),
    "assigning detach()": step_again_after(lambda it: setattr(it, "grad", it.grad.detach())),
}


def run(loop, client=None):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Embedding(4, 4), nn.Linear(4, 1))
    optimizer = torch.optim.SGD(model.parameters(), 1.0)
    if client:
        embank.torch.convert(model, client, optimizer=embank.Sgd(1.0), if_exists="replace")
        held = model.parameters() if "--control" in sys.argv else embank.torch.dense_parameters(model)
        optimizer = embank.torch.Optimizer(model, dense=torch.optim.SGD(held, 1.0))
    loop(model, optimizer)
    return [it.weight.detach().clone() for it in model]


is_wrong = False
with embank.local() as client:
    for name, loop in LOOPS.items():
        try:
            rows, dense = ((a - b).abs().max() for a, b in zip(run(loop), run(loop, client), strict=True))
        except embank.torch.WeightError as error:
            print(f"{name}: {error}")
            continue
        print(f"{name}: the rows differ from PyTorch's by {rows:.4f}, and the dense weights by {dense:.4f}")
        is_wrong |= bool(rows > 1e-4)
sys.exit(int(is_wrong))
