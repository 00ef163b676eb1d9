"""Two click models. Each takes any module that maps ids to rows: embank's, or `nn.Embedding`."""

from itertools import pairwise

import torch
from clicks import FIELDS, NUMBERS
from torch import Tensor, nn


class DeepFM(nn.Module):
    """A factorisation machine and a tower over the same rows (Guo et al., 2017).

    A row's first float is its linear weight, which saves a second table.
    """

    def __init__(self, embedding: nn.Module, dim: int, fields: int = FIELDS) -> None:
        super().__init__()
        self.embedding = embedding
        self.tower = mlp(fields * dim + NUMBERS, 64, 32, 1)

    def forward(self, numbers: Tensor, ids: Tensor) -> Tensor:
        rows = self.embedding(ids)  # (samples, fields, dim)
        total = rows.sum(1)
        pairs = (total.square() - (rows * rows).sum(1))[:, 1:].sum(1) / 2
        deep = self.tower(torch.cat([rows.flatten(1), numbers], dim=1)).squeeze(1)
        logits: Tensor = deep + pairs + total[:, 0]
        return logits


class DLRM(nn.Module):
    """Dot products of every pair of rows, between two towers (Naumov et al., 2019).

    The towers have the sizes of MLPerf's DLRM, so this one wants a GPU.
    """

    pairs: Tensor

    def __init__(self, embedding: nn.Module, dim: int, fields: int = FIELDS) -> None:
        super().__init__()
        self.embedding = embedding
        first, second = torch.triu_indices(fields + 1, fields + 1, offset=1)
        self.register_buffer("pairs", first * (fields + 1) + second, persistent=False)
        self.bottom = nn.Sequential(mlp(NUMBERS, 512, 256, dim), nn.ReLU())
        self.top = mlp(dim + len(first), 1024, 1024, 512, 256, 1)

    def forward(self, numbers: Tensor, ids: Tensor) -> Tensor:
        bottom = self.bottom(numbers)
        vectors = torch.cat([bottom.unsqueeze(1), self.embedding(ids)], dim=1)
        dots = torch.bmm(vectors, vectors.transpose(1, 2)).flatten(1).index_select(1, self.pairs)
        logits: Tensor = self.top(torch.cat([bottom, dots], dim=1)).squeeze(1)
        return logits


class Bags(nn.Module):
    """Gives a model one vector for each field, if each is a bag: `bag` pools the last axis of the ids."""

    def __init__(self, bag: nn.Module) -> None:
        super().__init__()
        self.bag = bag

    def forward(self, ids: Tensor) -> Tensor:
        pooled: Tensor = self.bag(ids.flatten(0, 1))
        return pooled.view(*ids.shape[:2], -1)


MODELS = {"deepfm": DeepFM, "dlrm": DLRM}


def mlp(*widths: int) -> nn.Sequential:
    layers = [layer for a, b in pairwise(widths) for layer in (nn.Linear(a, b), nn.ReLU())]
    return nn.Sequential(*layers[:-1])
