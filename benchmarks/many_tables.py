"""The scoreboard's job with 150 tables of four widths and ragged bags: its batches and its model.

A sample has the 200 ids of `longtail`, and each id belongs to one table. So a bag's length varies from sample
to sample, and its mean goes from 13 in the busiest table to 0.3 in the quietest.
"""

from dataclasses import dataclass

import numpy as np
import torch
from torch import Tensor, nn

# How many tables have each width. They are numbered in this order.
TABLES_OF_WIDTH = {8: 38, 16: 38, 32: 37, 64: 37}
WIDTHS = np.repeat(list(TABLES_OF_WIDTH), list(TABLES_OF_WIDTH.values()))
NAMES = [f"field{it}" for it in range(len(WIDTHS))]


def table_of(ids):
    """Generated ids are spread evenly over 64 bits. Each width has busy tables and quiet ones."""
    places = np.concatenate([4 * np.arange(count) + at for at, count in enumerate(TABLES_OF_WIDTH.values())])
    ends = np.cumsum(1 / (places + 4))
    by_top_bits = np.searchsorted(ends / ends[-1], np.arange(1 << 16) / (1 << 16)).astype(np.uint8)
    return by_top_bits[ids.view(np.uint64) >> np.uint64(48)]


@dataclass
class Jagged:
    """Bags by table and then by sample, with the reading methods of TorchRec's `KeyedJaggedTensor`."""

    names: list[str]
    ids: Tensor
    bag_lengths: Tensor

    def keys(self):
        return self.names

    def values(self):
        return self.ids

    def lengths(self):
        return self.bag_lengths

    def weights_or_none(self):
        return None


def sort_into_bags(ids, bags, count):
    """The ids in the order of their bags, and each bag's length."""
    order = np.argsort(bags.ravel(), kind="stable")
    return torch.tensor(ids.ravel()[order]), torch.tensor(np.bincount(bags.ravel(), minlength=count))


def by_table(ids, tables):
    """A batch as a loader gives it to a collection."""
    samples = np.arange(len(ids))[:, None]
    return Jagged(NAMES, *sort_into_bags(ids, tables.astype(int) * len(ids) + samples, len(NAMES) * len(ids)))


def by_width(numbers, tables):
    """A batch as it suits the rival, whose tables of one width are one: ids and lengths for each width."""
    samples, first, parts = np.arange(len(numbers))[:, None], 0, []
    for count in TABLES_OF_WIDTH.values():
        places = tables.astype(int) - first
        chosen = (places >= 0) & (places < count)
        parts.append(
            sort_into_bags(numbers[chosen], (samples * count + places)[chosen], len(numbers) * count)
        )
        first += count
    return parts


class WideAndDeep(nn.Module):
    """DeepFM's tower over all pooled vectors side by side. A vector's first float is its linear weight."""

    def __init__(self, embedding, _dim, _fields):
        super().__init__()
        self.embedding = embedding
        layers = nn.Linear(WIDTHS.sum(), 64), nn.ReLU(), nn.Linear(64, 32), nn.ReLU(), nn.Linear(32, 1)
        self.tower = nn.Sequential(*layers)
        self.firsts = torch.zeros(WIDTHS.sum()).index_fill_(0, torch.tensor(WIDTHS.cumsum() - WIDTHS), 1)

    def forward(self, _numbers, batch):
        pooled = self.embedding(batch)
        return self.tower(pooled).squeeze(1) + pooled @ self.firsts
