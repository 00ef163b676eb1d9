"""The base of every module: from ids to distinct rows on the model's device."""

from __future__ import annotations

from collections import deque
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn

from embank import Batch, Table
from embank.torch._gradients import track

Ids = NDArray[np.int64]

MAX_PREFETCH_DEPTH = 8
# How many forward calls of one module a backward pass can repeat with the very same rows.
_MAX_REMEMBERED_CALLS = 8


@dataclass
class Pull:
    """What one call wants from one table."""

    table: Table
    ids: Ids
    """As given, flattened; by these a prefetched or repeated call is recognised."""
    batch: Batch
    """The ids without padding, deduplicated."""
    indices: Tensor
    """For each id, its index in ``rows``. Padding points one past the last."""
    rows: Tensor | None = None


class TableModule(nn.Module):
    """A module that looks rows up in tables.

    Its only parameter is ``anchor``, one number that never reaches the output. Through it the
    module follows ``to()`` and ``requires_grad_()``, and DDP has something to synchronise.
    """

    def __init__(
        self,
        tables: Sequence[Table],
        *,
        padding_idx: int | None,
        device: torch.device | str | None,
        dtype: torch.dtype | None,
    ) -> None:
        super().__init__()
        for table in tables:
            if not isinstance(table, Table):
                raise TypeError(
                    f"{type(self).__name__} takes an embank table, not {type(table).__name__}: "
                    "make one with client.table(name, dim=..., optimizer=..., init=...). "
                    "It needs no row count."
                )
        self.tables = tuple(tables)
        self.padding_idx = padding_idx
        self.anchor = nn.Parameter(torch.zeros(1, device=device, dtype=dtype))
        self._prefetched: deque[list[Pull]] = deque(maxlen=MAX_PREFETCH_DEPTH + 1)
        self._remembered: deque[list[Pull]] = deque(maxlen=_MAX_REMEMBERED_CALLS)

    def prefetch(self, input: Any) -> None:
        """Starts to fetch the rows of a later ``forward(input)``, and returns at once.

        Does nothing in evaluation mode, which leaves the cache alone.
        """
        if self.training:
            pulls = self._deduplicate(self._ids_by_table(input))
            self.tables[0].client.prefetch_many([(pull.table, pull.batch) for pull in pulls])
            self._prefetched.append(pulls)

    def __getattr__(self, name: str) -> Any:
        if name == "weight":
            raise AttributeError(
                f"{type(self).__name__} has no weight: its rows are on the cluster. Read them "
                "with table.read(ids), or choose their first values with client.table(init=...)."
            )
        return super().__getattr__(name)

    def __getstate__(self) -> dict[str, Any]:
        state: dict[str, Any] = super().__getstate__()  # type: ignore[no-untyped-call]
        for name in ("_prefetched", "_remembered"):
            state[name] = deque(maxlen=state[name].maxlen)
        return state

    def _ids_by_table(self, input: Any) -> list[Ids]:
        """The flat ids that ``forward(input)`` looks up in each of ``self.tables``."""
        raise NotImplementedError

    def _pull(self, ids: list[Ids]) -> list[tuple[Tensor, Tensor]]:
        """For each table, its distinct rows in float32 and each id's index in them, on the device.

        With a ``padding_idx``, the last row is the padding's and is zero.
        """
        # Activation checkpointing repeats forward during backward. By then other workers may
        # have changed the rows, and the gradient must belong to the values that gave the loss.
        repeated = torch._C._current_graph_task_id() != -1
        pulls = _find(reversed(self._remembered), ids) if repeated else None
        if pulls is None:
            pulls = self._take_prefetched(ids) or self._deduplicate(ids)
            self._fetch(pulls)
            if self.training:
                self._remembered.append(pulls)
        return [(self._differentiable(pull), pull.indices) for pull in pulls]

    def _take_prefetched(self, ids: list[Ids]) -> list[Pull] | None:
        found = _find(self._prefetched, ids)
        if found is not None:
            # Anything older belongs to a batch that the training loop skipped.
            while self._prefetched.popleft() is not found:
                pass
        return found

    def _deduplicate(self, ids_by_table: list[Ids]) -> list[Pull]:
        pulls = []
        for table, ids in zip(self.tables, ids_by_table, strict=True):
            if self.padding_idx is None:
                batch = Batch(ids)
                indices = batch.inverse
            else:
                real = ids.view(np.uint64) != self.padding_idx % 2**64
                batch = Batch(ids[real])
                indices = np.full(len(ids), len(batch), dtype=np.int64)
                indices[real] = batch.inverse
            # A copy, since a loader may fill the same buffer again.
            pulls.append(Pull(table, ids.copy(), batch, self._to_device(torch.from_numpy(indices))))
        return pulls

    def _fetch(self, pulls: list[Pull]) -> None:
        buffers = [
            torch.empty(
                (len(pull.batch), pull.table.dim),
                dtype=torch.float32,
                device="cpu",
                pin_memory=self.anchor.is_cuda,
            )
            for pull in pulls
        ]
        client, out = self.tables[0].client, [buffer.numpy() for buffer in buffers]
        wanted = [(pull.table, pull.batch) for pull in pulls]
        if self.training and torch.is_grad_enabled():
            client.lookup_many(wanted, out=out)
        else:
            # A read goes past the cache, so it would miss the updates that wait there.
            client.flush(self.tables)
            client.read_many(wanted, out=out)
        for pull, buffer in zip(pulls, buffers, strict=True):
            pull.rows = self._to_device(buffer)

    def _differentiable(self, pull: Pull) -> Tensor:
        assert pull.rows is not None
        rows = track(pull.rows, self.anchor, pull.table, pull.batch)
        return rows if self.padding_idx is None else nn.functional.pad(rows, (0, 0, 0, 1))

    def _to_device(self, tensor: Tensor) -> Tensor:
        if self.anchor.is_cuda and tensor.is_cpu:
            # A copy from pageable memory would wait for all that the GPU has queued.
            return tensor.contiguous().pin_memory().to(self.anchor.device, non_blocking=True)
        return tensor.to(self.anchor.device)


def host_ids(input: Tensor) -> Ids:
    """``input`` as flat 64-bit ids in host memory. Ids on a GPU cost a synchronisation."""
    if not isinstance(input, Tensor) or input.dtype not in (torch.int32, torch.int64, torch.uint64):
        given = input.dtype if isinstance(input, Tensor) else type(input).__name__
        raise TypeError(f"ids must be a tensor of int32, int64 or uint64, not {given}")
    return input.cpu().numpy().reshape(-1).astype(np.int64, copy=False)


def table_modules(model: nn.Module) -> list[TableModule]:
    """Every module in ``model`` that uses a table; an error if there is none."""
    if not isinstance(model, nn.Module):
        raise TypeError(f"pass the model itself, not {type(model).__name__}")
    modules = [module for module in model.modules() if isinstance(module, TableModule)]
    if not modules:
        raise ValueError(f"{type(model).__name__} holds no embank.torch module")
    return modules


def _find(calls: Iterable[list[Pull]], ids: list[Ids]) -> list[Pull] | None:
    for pulls in calls:
        if all(np.array_equal(pull.ids, wanted) for pull, wanted in zip(pulls, ids, strict=True)):
            return pulls
    return None
