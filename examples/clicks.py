"""Click data in Criteo's shape: read from its files by criteo.py, or generated."""

import sys
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import criteo
import numpy as np
import torch
from criteo import BadData as BadData
from torch import Tensor

NUMBERS, FIELDS = criteo.COUNTS, criteo.IDS
# The shape of a generated sample's ids: fields, and maybe the ids in each field's bag.
WORKLOADS = {"clicks": (FIELDS,), "longtail": (25, 8)}


class Clicks(NamedTuple):
    labels: Tensor  # (samples,), 0 or 1
    numbers: Tensor  # (samples, NUMBERS), log-scaled counts
    ids: Tensor  # (samples, fields), or (samples, fields, ids) for bags; no two fields share an id


NO_CLICKS = Clicks(torch.zeros(0), torch.zeros(0, NUMBERS), torch.zeros(0, FIELDS, dtype=torch.int64))


def generate(size: int, *, seed: int, rank: int | None, workload: str = "clicks") -> Iterator[Clicks]:
    """Endless batches of a workload, which has no numbers. Rank `None` is held out."""
    from embank.workloads import Stream  # Only a clone of the repository has it.

    stream = Stream(workload, seed=seed, worker=rank)
    numbers = torch.zeros(size, NUMBERS)
    while True:
        ids, labels = stream.take(size)
        yield Clicks(
            torch.from_numpy(labels),
            numbers,
            torch.from_numpy(ids.view(np.int64).reshape(size, *WORKLOADS[workload])),
        )


def read(paths: Sequence[Path], size: int) -> Iterator[Clicks]:
    """All batches of these files, in order. One that is unreadable or empty raises `BadData`."""
    check(paths)
    return batches((it for path in paths for it in criteo.chunks(criteo.Piece(path), 0, sys.maxsize)), size)


def check(paths: Sequence[Path], with_ends: bool = True) -> None:
    for path in paths:
        criteo.check(path)
        if with_ends:
            criteo.check_end(path)


def batches(chunks: Iterable[criteo.Chunk], size: int) -> Iterator[Clicks]:
    """Only the last may be short."""
    rest = NO_CLICKS
    for chunk in chunks:
        labels, counts, ids = criteo.decode(chunk)
        new = map(torch.from_numpy, (labels, np.log1p(counts.clip(min=0)).astype(np.float32), ids))
        rest = Clicks(*map(torch.cat, zip(rest, new, strict=True)))
        while len(rest.labels) >= size:
            yield Clicks(*(it[:size] for it in rest))
            rest = Clicks(*(it[size:] for it in rest))
    if len(rest.labels):
        yield rest
