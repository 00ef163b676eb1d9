"""What a seed decides: the tables, the features that use them, the cache, and every batch."""

from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np
import torch
from numpy.random import Generator
from torch import Tensor

import embank

# With the usual 1e-10, a gradient near zero takes a full step in whichever direction it was rounded.
EPS = 1e-3

OPTIMIZERS = {
    "sgd": embank.Sgd(lr=0.2),
    "adagrad": embank.Adagrad(lr=0.05, eps=EPS, initial_accumulator=1e-4),
    "rowwise": embank.RowwiseAdagrad(lr=0.05, eps=EPS),
    "adam": embank.Adam(lr=0.01, betas=(0.8, 0.99), eps=EPS),
}


@dataclass(frozen=True)
class TablePlan:
    """Plain PyTorch numbers the rows from 0. The number `rows`, one past the last, is padding."""

    name: str
    rows: int
    dim: int
    optimizer: embank.Sgd | embank.Adagrad | embank.RowwiseAdagrad | embank.Adam
    staleness: embank.Staleness

    def ids(self, numbers: Tensor) -> Tensor:
        """The ids that embank knows these rows by: scattered over all 64 bits, and -1 for padding."""
        return torch.where(numbers == self.rows, -1, numbers * 0x1E37_79B9_7F4A_7C15)

    def all_ids(self) -> np.ndarray:
        return self.ids(torch.arange(self.rows)).numpy()


@dataclass(frozen=True)
class FeaturePlan:
    """One input of the model. Several may use one table.

    `module` is "embedding", "bag" or "collection". Bags are never pooled by "max", because rounding can
    change which of two nearly equal values is the larger.
    """

    name: str
    table: TablePlan
    module: str
    mode: str
    is_padded: bool
    is_weighted: bool

    def __str__(self) -> str:
        options = ", padded" * self.is_padded + ", weighted" * self.is_weighted
        return f"{self.name}: {self.module} over {self.table.name}, {self.mode}{options}"


class Bags(NamedTuple):
    """One feature of one batch, as `nn.EmbeddingBag` takes it. An "embedding" has one row in each bag."""

    numbers: Tensor
    offsets: Tensor
    weights: Tensor | None


class Batch(NamedTuple):
    features: dict[str, Bags]
    targets: Tensor


def pick(rng: Generator, *choices):
    """One of `choices`, which `Generator.choice` would turn into NumPy's types."""
    return choices[rng.integers(len(choices))]


def draw_features(
    rng: Generator, optimizers: list[str], staleness: embank.Staleness | None = None
) -> list[FeaturePlan]:
    """A model with a table for each of `optimizers`, and up to three more features that share them."""
    tables = [_draw_table(rng, f"{rule}-{index}", rule) for index, rule in enumerate(optimizers)]
    tables = [replace(it, staleness=staleness or it.staleness) for it in tables]
    features = []
    for index, table in enumerate([*tables, *(pick(rng, *tables) for _ in range(rng.integers(4)))]):
        module = pick(rng, "embedding", "bag", "collection")
        mode = "sum" if module == "embedding" else pick(rng, "sum", "mean")
        is_padded = module != "collection" and pick(rng, False, True)
        is_weighted = (module, mode) == ("bag", "sum") and pick(rng, False, True)
        features.append(FeaturePlan(f"feature{index}", table, module, mode, is_padded, is_weighted))
    return features


def draw_cache(rng: Generator) -> embank.CacheConfig:
    """From a cache that holds a fraction of one batch to one that holds every row."""
    return embank.CacheConfig(
        bytes=pick(rng, 16 << 10, 256 << 10, 1 << 30, 1 << 30),
        max_read_delay=pick(rng, 0.0, 0.02, 1.0, 1.0),
        flush_interval=pick(rng, 0.0, 0.02, 30.0, 30.0),
    )


def _draw_table(rng: Generator, name: str, rule: str) -> TablePlan:
    staleness = pick(
        rng,
        embank.Staleness(),
        embank.Staleness(),
        embank.Staleness(adaptive=False),
        embank.Staleness(read_bound=4, write_bound=3),
    )
    return TablePlan(name, pick(rng, 20, 1000, 30_000), pick(rng, 1, 3, 8, 17), OPTIMIZERS[rule], staleness)


class Traffic:
    """Draws batches. A few rows are far more popular than the rest, and `drift` changes which."""

    def __init__(self, rng: Generator, features: list[FeaturePlan]) -> None:
        self._rng, self._features = rng, features
        self._hottest = 0

    def drift(self) -> None:
        self._hottest += pick(self._rng, 3, 500)

    def batch(self, samples: int, *, is_skewed: bool = True) -> Batch:
        """Now and then it lacks a feature, so that a step leaves a table without a gradient."""
        present = [it for it in self._features if it is self._features[0] or self._rng.random() < 0.9]
        present += [it for it in self._features if it.module == "collection" and it not in present]
        features = {it.name: self._bags(it, samples, is_skewed) for it in present}
        return Batch(features, torch.from_numpy(self._rng.normal(size=samples)).float())

    def _bags(self, feature: FeaturePlan, samples: int, is_skewed: bool) -> Bags:
        rng, rows = self._rng, feature.table.rows
        lengths = np.ones(samples, int) if feature.module == "embedding" else rng.integers(5, size=samples)
        uniform = rng.random(lengths.sum())
        ranks = (rows**uniform if is_skewed else rows * uniform).astype(int)
        numbers = (self._hottest + ranks) % rows
        if feature.is_padded:
            numbers[rng.random(len(numbers)) < 0.2] = rows
        weights = torch.from_numpy(rng.random(len(numbers))).float() if feature.is_weighted else None
        return Bags(torch.from_numpy(numbers), torch.from_numpy(np.cumsum(lengths) - lengths), weights)
