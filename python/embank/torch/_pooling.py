"""From a batch's distinct rows to a module's output, with cheap backward passes.

PyTorch's own are made for a whole table. Here every row is in use and there are only thousands,
and that allows faster ones (`journal/pytorch-step.md` has the figures). Everything is computed in
float32, because a popular row's gradient is a sum of thousands of terms.
"""

from __future__ import annotations

from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.nn import functional


def expand(rows: Tensor, indices: Tensor) -> Tensor:
    """``functional.embedding``, whose backward pass is slower than ``index_select``'s."""
    return rows.index_select(0, indices.view(-1)).view(*indices.shape, rows.shape[1])


def pool(
    rows: Tensor,
    indices: Tensor,
    offsets: Tensor | None,
    *,
    mode: str,
    weights: Tensor | None,
    include_last_offset: bool = False,
    padding: int | None = None,
) -> Tensor:
    """``functional.embedding_bag``, which also checks the arguments."""
    weights = None if weights is None else weights.float()
    transpose = rows.is_cpu and mode != "max" and not (weights is not None and weights.requires_grad)
    pooled = functional.embedding_bag(
        indices,
        rows.detach() if transpose else rows,
        offsets,
        mode=mode,
        per_sample_weights=weights,
        include_last_offset=include_last_offset,
        padding_idx=padding,
    )
    if not (transpose and rows.requires_grad):
        return pooled
    if offsets is None:
        lengths = np.full(len(indices), indices.shape[1])
    else:
        lengths = np.diff(offsets.numpy(), append=len(indices))
        # PyTorch lets this pass, and its kernels then disagree on what the last bag holds.
        if include_last_offset and lengths[-1]:
            raise ValueError(f"the last offset must be the input's length, {len(indices)}")
    bags = np.repeat(np.arange(len(lengths)), lengths)
    flat = indices.numpy().reshape(-1)
    if mode == "mean":
        sizes = lengths if padding is None else np.bincount(bags[flat != padding], minlength=len(lengths))
        weights = torch.from_numpy((1 / np.maximum(sizes, 1)).astype(np.float32)[bags])
    result: Tensor = _Transposed.apply(rows, pooled, flat, bags, weights)
    return result


class _Transposed(torch.autograd.Function):
    """A row's gradient is itself a bag: of the gradients of the bags that the row is in."""

    @staticmethod
    def forward(ctx: Any, rows: Tensor, pooled: Tensor, indices: Any, bags: Any, weights: Any) -> Tensor:
        ctx.rows, ctx.indices, ctx.bags = len(rows), indices, bags
        ctx.save_for_backward(weights)
        return pooled.detach()

    @staticmethod
    def backward(ctx: Any, gradient: Tensor) -> tuple[Tensor | None, ...]:
        [weights] = ctx.saved_tensors
        # NumPy sorts 16-bit keys by radix, ten times faster than PyTorch sorts these.
        order = np.argsort(ctx.indices.astype(np.min_scalar_type(ctx.rows)), kind="stable")
        counts = np.bincount(ctx.indices, minlength=ctx.rows)
        of_rows = functional.embedding_bag(
            torch.from_numpy(ctx.bags[order]),
            gradient.contiguous(),
            torch.from_numpy(np.cumsum(counts) - counts),
            mode="sum",
            per_sample_weights=None if weights is None else weights.reshape(-1)[order],
        )
        return of_rows, None, None, None, None
