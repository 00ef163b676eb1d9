"""From a tensor of ids to their distinct rows, and the copies between host and device."""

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

    All of it is in host memory. Only ``forward`` copies anything to the device, on the stream that
    will use it, so a prefetch cannot race with it and a remembered call takes no GPU memory.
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
    _pinned: Tensor | None = None

    def tensor(self) -> Tensor:
        """``rows`` as a tensor."""
        return torch.from_numpy(self.rows) if self._pinned is None else self._pinned

    def allocate(self, pinned: bool) -> Values:
        """Makes ``rows``, and returns the part that is to be fetched."""
        shape = self.size + self.has_padding, self.table.dim
        if pinned:
            self._pinned = torch.empty(shape, dtype=torch.float32, device="cpu", pin_memory=True)
        self.rows = np.empty(shape, np.float32) if self._pinned is None else self._pinned.numpy()
        if not self.has_padding:
            return self.rows
        self.rows[-1] = 0
        return self.rows[:-1]


class Call:
    """One call of a module: a lookup in each of its tables."""

    __slots__ = ("__weakref__", "key", "lookups", "output", "wait", "was_prefetched")

    def __init__(self, key: Key, lookups: list[Lookup]) -> None:
        self.key, self.lookups = key, lookups
        self.was_prefetched = False
        self.wait: Callable[[], None] | None = None
        """Fills in the rows, if they have only been asked for."""
        self.output: Tensor | None = None
        """What the module is expected to return, if that has been worked out together with other modules'."""


def key_of(ids_by_table: Sequence[Ids]) -> Key:
    return tuple(map(np.ndarray.tobytes, ids_by_table))


def ids_of(key: Key) -> list[Ids]:
    return [np.frombuffer(ids, np.int64) for ids in key]


def deduplicate(wanted: Sequence[tuple[Sequence[Table], Key, int | None]]) -> list[Call]:
    """Makes a call of each module's tables, its ids for them, and the id that it takes for padding."""
    calls, parts = [], []
    for tables, key, padding in wanted:
        calls.append(call := Call(key, []))
        for table, as_bytes in zip(tables, key, strict=True):
            ids = np.frombuffer(as_bytes, np.int64)
            real = None if padding is None else ids.view(np.uint64) != padding % 2**64
            parts.append((ids if real is None else ids[real], call, table, real))
    batches = _native.deduplicate([it[0] for it in parts], torch.get_num_threads())
    for (ids, call, table, real), (batch, inverse) in zip(parts, batches, strict=True):
        indices = inverse
        if real is not None:
            indices = np.full(len(real), len(batch), dtype=np.int64)
            indices[real] = inverse
        call.lookups.append(Lookup(table, Batch._of(batch, ids.shape), len(batch), indices, real is not None))
    return calls


def fetch(client: Client, lookups: Sequence[Lookup], *, for_training: bool, pinned: bool) -> None:
    """Fills in the rows of all the lookups, in one exchange with each server."""
    wanted, out = [(it.table, it.batch) for it in lookups], [it.allocate(pinned) for it in lookups]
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


def to_device(tensor: Tensor, device: torch.device) -> Tensor:
    """Copies without waiting for the GPU. The caller may overwrite ``tensor`` as soon as this returns."""
    if device.type == "cuda" and tensor.is_cpu and not torch.compiler.is_compiling():
        # A copy from pageable memory would wait for all that the GPU has queued. One straight from the
        # caller's pinned memory would read it later, when it may hold the next batch.
        staged = torch.empty(tensor.shape, dtype=tensor.dtype, device="cpu", pin_memory=True)
        return staged.copy_(tensor).to(device, non_blocking=True)
    return tensor.to(device)


def to_host(tensors: Sequence[Tensor]) -> list[Tensor]:
    """Copies all the tensors, and then waits once for each GPU."""
    copies = [it.to("cpu", non_blocking=it.is_cuda) for it in tensors]  # Into pinned memory.
    for device in {it.device for it in tensors if it.is_cuda}:
        torch.cuda.current_stream(device).synchronize()
    return copies
