"""From a batch's ids to its distinct rows, and back, in NumPy and PyTorch alone."""

import numpy as np
import torch
from torch import nn


def unique(ids):
    """NumPy's is several times as quick as PyTorch's on a CPU."""
    distinct, inverse = np.unique(ids.numpy(), return_inverse=True)
    return torch.from_numpy(distinct), torch.from_numpy(inverse).view(ids.shape)


class Singles:
    """Ids that each get a vector."""

    def __init__(self, ids):
        self.distinct, self.inverse = unique(ids.flatten())

    def expand(self, rows):
        return rows.index_select(0, self.inverse)

    def sum_by_row(self, gradients):
        return torch.zeros(len(self.distinct), gradients.shape[1]).index_add_(0, self.inverse, gradients)


class Pooled:
    """Bags of ids, each of which gets the sum of its rows times `scale`.

    The sort that removes duplicates also lists each row's bags. So the backward pass is the same kernel as
    the forward one, where PyTorch's own would sort again.
    """

    def __init__(self, ids, lengths, scale=1.0):
        order = np.argsort(ids.numpy())
        ordered, inverse = ids.numpy()[order], np.empty_like(order)
        is_first = np.append(True, ordered[1:] != ordered[:-1])[: len(ordered)]
        inverse[order] = is_first.cumsum() - 1
        bags = np.repeat(np.arange(len(lengths)), lengths.numpy())
        self.distinct, self.scale = torch.from_numpy(ordered[is_first]), scale
        self.rows_of_bags = torch.from_numpy(inverse), lengths.cumsum(0) - lengths
        self.bags_of_rows = torch.from_numpy(bags[order]), torch.from_numpy(np.flatnonzero(is_first))

    def expand(self, rows):
        return self.scaled(self.pool(rows, *self.rows_of_bags))

    def sum_by_row(self, gradients):
        return self.pool(self.scaled(gradients), *self.bags_of_rows)

    def scaled(self, vectors):
        return vectors if self.scale == 1 else vectors * self.scale

    @staticmethod
    def pool(vectors, indices, offsets):
        return nn.functional.embedding_bag(indices, vectors, offsets, mode="sum")


def lookup_of(ids):
    """For ids by sample and field. A third axis is a bag's, and is averaged."""
    if ids.dim() == 2:
        return Singles(ids)
    return Pooled(ids.flatten(), torch.full([ids.shape[:2].numel()], ids.shape[2]), 1 / ids.shape[2])
