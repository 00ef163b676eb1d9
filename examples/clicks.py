"""Click data in Criteo's shape: read from its files by criteo.py, or generated.

Batches are dealt to the ranks in turn. Every rank therefore gets the same number of them, which
DDP needs, and a step's batches together do not depend on who reads them. The price is that every
rank scans every file, though it decodes only its own share.
"""

from collections.abc import Iterator, Sequence
from itertools import islice
from pathlib import Path
from typing import NamedTuple

import criteo
import numpy as np
import torch
from criteo import BadData as BadData
from torch import Tensor

from embank.workloads import Stream

NUMBERS, FIELDS = criteo.COUNTS, criteo.IDS
# The shape of a generated sample's ids: fields, and maybe the ids in each field's bag.
WORKLOADS = {"clicks": (FIELDS,), "longtail": (25, 8)}


class Clicks(NamedTuple):
    labels: Tensor  # (samples,), 0 or 1
    numbers: Tensor  # (samples, NUMBERS), log-scaled counts
    ids: Tensor  # (samples, fields), or (samples, fields, ids) for bags; no two fields share an id


def generate(size: int, *, seed: int, rank: int | None, workload: str = "clicks") -> Iterator[Clicks]:
    """Endless batches of a workload, which has no numbers. Rank `None` is held out."""
    stream = Stream(workload, seed=seed, worker=rank)
    numbers = torch.zeros(size, NUMBERS)
    while True:
        ids, labels = stream.take(size)
        yield Clicks(
            torch.from_numpy(labels),
            numbers,
            torch.from_numpy(ids.view(np.int64).reshape(size, *WORKLOADS[workload])),
        )


def read(
    paths: Sequence[Path], size: int, *, rank: int = 0, ranks: int = 1, first_step: int = 0, skip: int = 0
) -> Iterator[Clicks]:
    """One rank's batches from Criteo's files. A file that is unreadable or empty raises `BadData`.

    A file's last batch may be short. The last few batches are left out if they do not go round.
    Step 0 begins after `skip` batches, which count those of all ranks.
    """
    check(paths)
    chunks = islice((chunk for path in paths for chunk in criteo.chunks(path, size)), skip, None)
    step = 0
    while len(of_step := list(islice(chunks, ranks))) == ranks:
        if step >= first_step:
            yield _to_tensors(of_step[rank])
        step += 1
    if of_step and not step and not skip:
        raise BadData(f"{paths[0]}: no step can be taken, with {len(of_step)} batches for {ranks} ranks")


def check(paths: Sequence[Path]) -> None:
    """Reads each file's first sample, so that a wrong or empty file is found before hours of training."""
    for path in paths:
        criteo.decode(next(criteo.chunks(path, 1)))


def _to_tensors(chunk: criteo.Chunk) -> Clicks:
    labels, counts, ids = criteo.decode(chunk)
    numbers = np.log1p(counts.clip(min=0)).astype(np.float32)
    # The field goes in an id's top byte, so one table holds them all, with no vocabulary.
    ids = ids ^ (np.arange(FIELDS, dtype=np.int64) << 56)
    return Clicks(torch.from_numpy(labels), torch.from_numpy(numbers), torch.from_numpy(ids))
