"""Click data in Criteo's shape: read from its files by criteo.py, or generated.

Batches are dealt to the ranks in turn. Every rank therefore gets the same number of them, which
DDP needs, and a step's batches together do not depend on who reads them. A rank decodes only its own
batches, but has to scan the files that they are in. So `read_streams` reads several files side by side.
"""

from collections.abc import Callable, Iterator, Sequence
from itertools import count, islice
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


_NO_CLICKS = Clicks(torch.zeros(0), torch.zeros(0, NUMBERS), torch.zeros(0, FIELDS, dtype=torch.int64))
_STEPS_AGREED_AT_ONCE = 16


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
    chunks = islice(_chunks_of(paths, size), skip, None)
    step = 0
    while len(of_step := list(islice(chunks, ranks))) == ranks:
        if step >= first_step:
            yield _to_tensors(of_step[rank])
        step += 1
    if of_step and not step and not skip:
        raise BadData(f"{paths[0]}: no step can be taken, with {len(of_step)} batches for {ranks} ranks")


def count_streams(files: int, ranks: int) -> int:
    """The most streams with which each rank reads just one."""
    return max(it for it in range(1, min(files, ranks) + 1) if ranks % it == 0)


def read_streams(
    paths: Sequence[Path],
    size: int,
    *,
    streams: int,
    rank: int,
    ranks: int,
    skip: int,
    most_of_any_rank: Callable[[int], int],
) -> Iterator[Clicks]:
    """As `read`, but the files are dealt to so many streams, which give the batches in turn.

    A rank opens only the streams that its own batches come from. One that has ended gives empty batches until
    all have. The ranks find that out with `most_of_any_rank`, an all-reduce of the maximum.
    """
    places, readers = [0] * streams, [_chunks_of(paths[it::streams], size) for it in range(streams)]

    def take(number: int) -> criteo.Chunk | None:
        place, stream = divmod(number, streams)
        passed, places[stream] = place - places[stream], place + 1
        return next(islice(readers[stream], passed, None), None)

    def take_some() -> tuple[list[criteo.Chunk | None], int]:
        """The next few, and how many steps it takes until the last batch that any rank has among them."""
        chunks = list(islice(own, max(_STEPS_AGREED_AT_ONCE, streams)))
        return chunks, most_of_any_rank(max((at + 1 for at, it in enumerate(chunks) if it), default=0))

    own = map(take, count(skip + rank, ranks))
    chunks, steps = take_some()
    while steps:
        later, more_steps = take_some()
        yield from (
            _to_tensors(it) if it else _NO_CLICKS for it in (chunks if more_steps else chunks[:steps])
        )
        chunks, steps = later, more_steps


def check(paths: Sequence[Path]) -> None:
    """Reads each file's first sample, so that a wrong or empty file is found before hours of training."""
    for path in paths:
        criteo.decode(next(criteo.chunks(path, 1)))


def _chunks_of(paths: Sequence[Path], size: int) -> Iterator[criteo.Chunk]:
    return (chunk for path in paths for chunk in criteo.chunks(path, size))


def _to_tensors(chunk: criteo.Chunk) -> Clicks:
    labels, counts, ids = criteo.decode(chunk)
    numbers = np.log1p(counts.clip(min=0)).astype(np.float32)
    # The field goes in an id's top byte, so one table holds them all, with no vocabulary.
    ids = ids ^ (np.arange(FIELDS, dtype=np.int64) << 56)
    return Clicks(torch.from_numpy(labels), torch.from_numpy(numbers), torch.from_numpy(ids))
