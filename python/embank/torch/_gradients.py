"""Where a table's gradient waits between ``backward()`` and ``Optimizer.step()``.

However many modules and micro-batches use a table, it has one pending gradient with one vector per
distinct row. Duplicates must be summed before the optimizer sees them, because Adagrad and Adam
are not linear, and before clipping, because a norm is not either.
"""

from __future__ import annotations

from typing import Any
from weakref import WeakKeyDictionary

import numpy as np
import torch
from torch import Tensor

from embank import Batch, Table


class PendingGradient:
    """One table's gradient since the last step.

    It is kept as ``holder.grad``, on a tensor that is listed in the optimizer's parameter groups,
    so that ``GradScaler`` and clipping treat it as they treat any other gradient.
    """

    def __init__(self) -> None:
        self.holder = torch.empty(0, requires_grad=True)
        self.batch: Batch | None = None

    def add(self, batch: Batch, gradient: Tensor) -> None:
        """Adds ``gradient``, which has a vector for each of ``batch.distinct``."""
        if self.batch is not None and self.holder.grad is not None:
            batch, gradient = _merge([(self.batch, self.holder.grad), (batch, gradient)])
        self.holder.grad = None
        # Only the holder's shape and device matter, so it borrows the gradient's memory.
        self.holder.data = gradient
        self.holder.grad = gradient
        self.batch = batch

    def clear(self) -> None:
        self.holder.grad = None
        self.holder.data = torch.empty(0)
        self.batch = None


# Beside the tables, not in the modules: modules that share a table share its gradient, and a
# module that is copied or pickled takes none along.
_PENDING: WeakKeyDictionary[Table, PendingGradient] = WeakKeyDictionary()


def pending_gradient(table: Table) -> PendingGradient:
    if table not in _PENDING:
        _PENDING[table] = PendingGradient()
    return _PENDING[table]


def track(rows: Tensor, anchor: Tensor, table: Table, batch: Batch) -> Tensor:
    """Returns ``rows`` such that their gradient will be added to the table's pending one."""
    tracked: Tensor = _Track.apply(anchor, rows, table, batch)
    return tracked


class _Track(torch.autograd.Function):
    @staticmethod
    def forward(ctx: Any, anchor: Tensor, rows: Tensor, table: Table, batch: Batch) -> Tensor:
        ctx.table, ctx.batch = table, batch
        return rows.detach()

    @staticmethod
    def backward(ctx: Any, gradient: Tensor) -> tuple[Tensor, None, None, None]:
        pending_gradient(ctx.table).add(ctx.batch, gradient.detach().contiguous())
        # Zero, or NaN after an overflow. DDP averages the anchor's gradient with the dense ones,
        # so every rank's GradScaler sees an overflow that only this rank's rows had. Otherwise
        # the ranks' scales would part, and their dense weights with them.
        return gradient.sum().mul(0).reshape(1), None, None, None


def _merge(parts: list[tuple[Batch, Tensor]]) -> tuple[Batch, Tensor]:
    # Ids are repeated as they occurred, because a row's staleness budget grows with its samples.
    merged = Batch(np.concatenate([np.repeat(batch.distinct, batch.counts) for batch, _ in parts]))
    counts = np.concatenate([batch.counts for batch, _ in parts])
    indices = torch.from_numpy(merged.inverse[np.cumsum(counts) - counts])
    gradients = torch.cat([gradient for _, gradient in parts])
    total = gradients.new_zeros(len(merged), gradients.shape[1])
    return merged, total.index_add_(0, indices.to(total.device), gradients)
