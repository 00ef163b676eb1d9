"""From a tensor of ids to their distinct rows, in host memory."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from embank import Batch, Client, Table, _native
from embank._batch import Values
from embank.torch._job import flush_before_read

Ids = NDArray[np.int64]
Key = tuple[bytes, ...]
"""A call is recognised by its flat ids for each table. They are copied: a loader may reuse its buffer."""
ID_TYPES = torch.int32, torch.int64, torch.uint64


@dataclass(eq=False, slots=True)
class Lookup:
    """What one call of a module needs from one table.

    Only ``forward`` copies anything to a GPU, and it keeps no copy here. So a prefetch cannot race with the
    model's kernels, and a remembered call takes no GPU memory.
    """

    table: Table
    batch: Batch
    """The ids without padding, deduplicated."""
    size: int
    """How many rows that batch has."""
    indices: Ids
    """For each id, its index in ``rows``."""
    has_padding: bool
    rows: Values = field(init=False)
    """Set by :func:`fetch`. The padding's row comes after the batch's, and is zero."""
    uploaded: Sequence[Tensor] | None = None
    """``rows`` and ``indices`` on a GPU, if they went there with other tables' and are yet to be used."""

    def allocate(self) -> Values:
        """Makes ``rows``, and returns the part that is to be fetched."""
        self.rows = np.empty((self.size + self.has_padding, self.table.dim), np.float32)
        if not self.has_padding:
            return self.rows
        self.rows[-1] = 0
        return self.rows[:-1]


class Call:
    """One call of a module: a lookup in each of its tables."""

    __slots__ = (
        "__weakref__",
        "fetched_by",
        "is_for_training",
        "key",
        "lookups",
        "output",
        "place",
        "wait",
        "was_prefetched",
    )

    def __init__(self, key: Key, lookups: list[Lookup]) -> None:
        self.key, self.lookups = key, lookups
        self.was_prefetched = False
        self.fetched_by, self.is_for_training = 0, False
        """If its rows were fetched before its module was called: the ``id`` of who did that, and for what."""
        self.wait: Callable[[], None] | None = None
        """Fills in the rows, if they have only been asked for."""
        self.output: Tensor | None = None
        """What the module is expected to return, if that has been worked out together with other modules'."""
        self.place: object = None
        """The stream that has that output, or the lookups' uploaded rows."""

    def forget_prepared(self) -> None:
        """Drops what was made ready for the module's ``forward``."""
        self.output = self.wait = self.place = None
        for lookup in self.lookups:
            lookup.uploaded = None


def key_of(ids_by_table: Sequence[Ids]) -> Key:
    return tuple(map(np.ndarray.tobytes, ids_by_table))


def ids_of(key: Key) -> list[Ids]:
    return [np.frombuffer(ids, np.int64) for ids in key]


def deduplicate(wanted: Sequence[tuple[Sequence[Table], Key, int | None]]) -> list[Call]:
    """Makes a call of each module's tables, its ids for them, and the id that it takes for padding."""
    ids: list[Ids] = []
    masks: list[NDArray[np.bool_] | None] = []
    for _, key, padding in wanted:
        for flat in ids_of(key):
            masks.append(real := None if padding is None else flat.view(np.uint64) != padding % 2**64)
            ids.append(flat if real is None else flat[real])
    found = zip(masks, _native.deduplicate(ids, torch.get_num_threads()), strict=True)
    return [Call(key, [_lookup_in(it, *next(found)) for it in tables]) for tables, key, _ in wanted]


def _lookup_in(table: Table, real: NDArray[np.bool_] | None, found: tuple[_native.Batch, Ids]) -> Lookup:
    """``real`` says which ids are not padding, and the batch that was ``found`` has only those."""
    batch, inverse = found
    indices = inverse
    if real is not None:
        indices = np.full(len(real), len(batch), dtype=np.int64)
        indices[real] = inverse
    return Lookup(table, Batch._of(batch, inverse.shape), len(batch), indices, real is not None)


def fetch(client: Client, lookups: Sequence[Lookup], *, for_training: bool) -> None:
    """Fills in the rows of all the lookups, in one exchange with each server."""
    wanted, out = [(it.table, it.batch) for it in lookups], [it.allocate() for it in lookups]
    if for_training:
        client.lookup_many(wanted, out=out)
    else:
        flush_before_read([it.table for it in lookups])
        client.read_many(wanted, out=out)


def host_ids(input: Tensor) -> Ids:
    """``input`` as flat 64-bit ids in host memory. Ids on a GPU cost a synchronisation."""
    if not isinstance(input, Tensor) or input.dtype not in ID_TYPES:
        given = input.dtype if isinstance(input, Tensor) else type(input).__name__
        raise TypeError(f"ids must be a tensor of int32, int64 or uint64, not {given}")
    return input.numpy(force=True).reshape(-1).astype(np.int64, copy=False)
