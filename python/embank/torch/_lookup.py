"""From a tensor of ids to their distinct rows, in host memory."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import partial
from itertools import accumulate, islice, pairwise
from typing import TYPE_CHECKING, Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from embank import Batch, Table, _native
from embank._batch import Values
from embank.torch._job import flush_before_read
from embank.torch._tracing import refuse_capture

if TYPE_CHECKING:
    from embank.torch._bank import Bank

Ids = NDArray[np.int64]
Key = tuple[bytes, ...]
"""A call is recognised by its flat ids for each table. They are copied: a loader may reuse its buffer."""

ID_TYPES = torch.int32, torch.int64, torch.uint64


@dataclass(eq=False, slots=True)
class Lookup:
    """What one call of a module needs from one bank.

    Only ``forward`` copies anything to a GPU, and it keeps no copy here. So a prefetch cannot race with the
    model's kernels, and a remembered call takes no GPU memory.
    """

    bank: Bank
    batches: Sequence[Batch]
    """Each table's ids without padding, deduplicated."""
    size: int
    """How many rows those batches have."""
    indices: Ids
    """For each id, its index in ``rows``."""
    has_padding: bool
    rows: Values = field(init=False)
    """Set by :func:`fetch`: one table's after the other's. The padding's row comes last, and is zero."""

    def allocate(self) -> list[Values]:
        """Makes ``rows``, and returns each table's part of it."""
        self.rows = np.empty((self.size + self.has_padding, self.bank.shape[1]), np.float32)
        if len(self.batches) == 1 and not self.has_padding:
            return [self.rows]
        self.rows[self.size :] = 0
        return [
            self.rows[start:end] for start, end in pairwise(accumulate(map(len, self.batches), initial=0))
        ]


class Call:
    """One call of a module: a lookup in each of its banks."""

    was_prefetched = False
    fetched_by, is_for_training = 0, False
    """If its rows were fetched before its module was called: the ``id`` of who did that, and for what."""
    wait: Callable[[], None] | None = None
    """Fills in the rows, if they have only been asked for."""
    prepared: Any = None
    """The rows as the module is expected to want them, if they were made ready with other modules'."""

    def __init__(self, key: Key, lookups: list[Lookup]) -> None:
        self.key, self.lookups = key, lookups

    def forget_prepared(self) -> None:
        self.prepared = self.wait = None


def key_of(ids_by_table: Sequence[Ids]) -> Key:
    # A tuple that is made from an iterator counts towards Python's next garbage collection even once it has
    # been freed, and all ranks wait for one that collects (see `journal/design/speed-of-the-new-rules.md`).
    return tuple([it.tobytes() for it in ids_by_table])


def ids_of(key: Key) -> list[Ids]:
    return [np.frombuffer(ids, np.int64) for ids in key]


def deduplicate(wanted: Sequence[tuple[Sequence[Bank], Key, int | None]]) -> list[Call]:
    """Makes a call of each module's banks, its ids for their tables, and the id that it takes for padding."""
    ids: list[Ids] = []
    masks: list[NDArray[np.bool_] | None] = []
    for _, key, padding in wanted:
        for flat in ids_of(key):
            masks.append(real := None if padding is None else flat.view(np.uint64) != padding % 2**64)
            ids.append(flat if real is None else flat[real])
    found = zip(masks, _native.deduplicate(ids, torch.get_num_threads()), strict=True)
    return [
        Call(key, [_lookup_in(it, list(islice(found, len(it.tables)))) for it in banks])
        for banks, key, _ in wanted
    ]


def _lookup_in(bank: Bank, found: list[tuple[Any, tuple[_native.Batch, Ids]]]) -> Lookup:
    """Each table comes with a mask of the ids that are not padding, and its batch has only those."""
    size, start, batches, indices = sum(len(batch) for _, (batch, _) in found), 0, [], []
    for real, (batch, inverse) in found:
        places = inverse + start if start else inverse
        if real is not None:
            places, real_places = np.full(len(real), size, dtype=np.int64), places
            places[real] = real_places
        batches.append(Batch._of(batch, inverse.shape))
        indices.append(places)
        start += len(batch)
    joined = indices[0] if len(indices) == 1 else np.concatenate(indices)
    return Lookup(bank, batches, size, joined, found[0][0] is not None)


def batches_of(lookups: Sequence[Lookup]) -> list[tuple[Table, Batch]]:
    return [pair for it in lookups for pair in zip(it.bank.tables, it.batches, strict=True)]


def fetch(lookups: Sequence[Lookup], *, for_training: bool) -> None:
    """Fills in the rows of all the lookups, in one native call and one exchange with each server."""
    if (trainer := lookups[0].bank.trainer) and trainer.members:
        return trainer.members.look_up(partial(_fetch, lookups), for_training)
    return _fetch(lookups, for_training)


def _fetch(lookups: Sequence[Lookup], for_training: bool) -> None:
    wanted, out = batches_of(lookups), [part for it in lookups for part in it.allocate()]
    client = lookups[0].bank.client
    if for_training:
        client.lookup_many(wanted, out=out)
    else:
        flush_before_read([table for table, _ in wanted])
        client.read_many(wanted, out=out)


def host_ids(input: Tensor) -> Ids:
    """``input`` as flat 64-bit ids in host memory. Ids on a GPU cost a synchronisation."""
    refuse_capture()
    if not isinstance(input, Tensor) or input.dtype not in ID_TYPES:
        given = input.dtype if isinstance(input, Tensor) else type(input).__name__
        raise TypeError(f"ids must be a tensor of int32, int64 or uint64, not {given}")
    return input.numpy(force=True).reshape(-1).astype(np.int64, copy=False)
