"""A model that takes as long as dense layers would on a GPU, and mostly sleeps.

It still learns, so that its loss can be judged, and gives each field another gradient, as dense layers do.
"""

import time

import torch
from torch import nn

SECONDS = 0.010


class GpuPace(nn.Module):
    """Half the squared sum of a sample's rows, plus a fixed direction for each field, plus a bias."""

    def __init__(self, embedding, dim, fields):
        super().__init__()
        self.embedding, self.bias = embedding, nn.Parameter(torch.zeros(()))
        self.directions = torch.randn(fields, dim) / dim**0.5
        self.spare = []

    def forward(self, _numbers, ids):
        rows = self.embedding(ids)
        # A GPU's allocator keeps its memory, where new pages would take a CPU longer than the whole model.
        self.spare.append(self.spare.pop(0) if len(self.spare) == 3 else torch.empty_like(rows))
        return Paced.apply(rows, self.directions, self.spare[-1]) + self.bias


class Paced(torch.autograd.Function):
    """Its arithmetic counts toward its time. It reads the rows twice, and writes their gradient once."""

    @staticmethod
    def forward(context, rows, directions, out):
        context.deadline, total = time.monotonic() + SECONDS, rows.sum(1)
        context.kept = directions, total, out
        return total.square().sum(1) / 2 + rows.flatten(1) @ directions.flatten()

    @staticmethod
    def backward(context, errors):
        (directions, total, out), errors = context.kept, errors.view(-1, 1, 1)
        torch.addcmul(errors * total.unsqueeze(1), errors, directions, out=out)
        time.sleep(max(0, context.deadline - time.monotonic()))
        return out.detach(), None, None
