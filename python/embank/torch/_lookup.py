"""From a tensor of ids to their distinct rows, and the copies between host and device."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass, field

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from embank import Batch, Client, Table
from embank.torch import _steps

Ids = NDArray[np.int64]
ID_TYPES = torch.int32, torch.int64, torch.uint64


@dataclass(eq=False)
class Lookup:
    """What one call of a module needs from one table.

    All of it is in host memory. Only ``forward`` copies anything to the device, on the stream that
    will use it, so a prefetch cannot race with it and a remembered call takes no GPU memory.
    """

    table: Table
    ids: Ids
    """As given, flattened. A prefetched or repeated call is recognised by these."""
    batch: Batch
    """The ids without padding, deduplicated."""
    indices: Ids
    """For each id, its index in ``rows``. Padding points one past the last."""
    rows: Tensor = field(init=False)
    """Set by :func:`fetch`."""

    @classmethod
    def of(cls, table: Table, ids: Ids, padding_idx: int | None) -> Lookup:
        if padding_idx is None:
            batch = Batch(ids)
            indices = batch.inverse
        else:
            real = ids.view(np.uint64) != padding_idx % 2**64
            batch = Batch(ids[real])
            indices = np.full(len(ids), len(batch), dtype=np.int64)
            indices[real] = batch.inverse
        return cls(table, ids.copy(), batch, indices)  # A loader may fill the same buffer again.


@dataclass(eq=False)
class Call:
    """One call of a module: a lookup in each of its tables."""

    lookups: list[Lookup]

    def is_for(self, ids_by_table: Sequence[Ids]) -> bool:
        return all(np.array_equal(it.ids, ids) for it, ids in zip(self.lookups, ids_by_table, strict=True))


def fetch(client: Client, lookups: Sequence[Lookup], *, for_training: bool, pinned: bool) -> None:
    """Fills in the rows of all the lookups, in one exchange with each server."""
    _steps.before_fetch(client, for_training)
    for it in lookups:
        shape = len(it.batch), it.table.dim
        it.rows = torch.empty(shape, dtype=torch.float32, device="cpu", pin_memory=pinned)
    wanted, out = [(it.table, it.batch) for it in lookups], [it.rows.numpy() for it in lookups]
    if for_training:
        client.lookup_many(wanted, out=out)
    else:
        # A read goes past the cache, so it would miss the updates that wait there.
        client.flush([it.table for it in lookups])
        client.read_many(wanted, out=out)


def host_ids(input: Tensor) -> Ids:
    """``input`` as flat 64-bit ids in host memory. Ids on a GPU cost a synchronisation."""
    if not isinstance(input, Tensor) or input.dtype not in ID_TYPES:
        given = input.dtype if isinstance(input, Tensor) else type(input).__name__
        raise TypeError(f"ids must be a tensor of int32, int64 or uint64, not {given}")
    return input.cpu().numpy().reshape(-1).astype(np.int64, copy=False)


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
