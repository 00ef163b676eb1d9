"""A model that takes as long as dense layers would on a GPU, and mostly sleeps.

It still learns, so that its loss can be judged, and gives each field another gradient, as dense layers do.
"""

import time

import torch
from torch import nn

SECONDS = 0.010


class GpuPace(nn.Module):
    """A factorisation machine, plus a fixed direction for each field. Its one dense weight is a bias."""

    def __init__(self, embedding, dim, fields):
        super().__init__()
        self.embedding, self.bias = embedding, nn.Parameter(torch.zeros(()))
        self.directions = torch.randn(fields, dim) / dim**0.5

    def forward(self, _numbers, ids):
        return Paced.apply(self.embedding(ids), self.directions) + self.bias


class Paced(torch.autograd.Function):
    """Its arithmetic counts toward its time, and is written out so that it takes few passes."""

    @staticmethod
    def forward(context, rows, directions):
        context.deadline = time.monotonic() + SECONDS
        total, flat = rows.sum(1), rows.flatten(1)
        context.save_for_backward(rows, directions, total)
        pairs = (total.square().sum(1) - torch.linalg.vector_norm(flat, dim=1).square()) / 2
        return pairs + flat @ directions.flatten()

    @staticmethod
    def backward(context, errors):
        rows, directions, total = context.saved_tensors
        gradients = (directions - rows).add_(total.unsqueeze(1)).mul_(errors.view(-1, 1, 1))
        time.sleep(max(0, context.deadline - time.monotonic()))
        return gradients, None
