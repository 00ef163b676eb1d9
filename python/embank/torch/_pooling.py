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

from embank.torch._lookup import Ids, host_ids, to_device


def expand(rows: Tensor, indices: Tensor) -> Tensor:
    """``functional.embedding``, whose backward pass is slower than ``index_select``'s."""
    return rows.index_select(0, indices.view(-1)).view(*indices.shape, rows.shape[1])


def bag_lengths(input: Tensor, offsets: Tensor | None, include_last_offset: bool) -> Ids:
    """How many ids each bag has. The offsets are checked on the host, as PyTorch's CUDA kernels do not."""
    if input.dim() == 2 and offsets is None:
        return np.full(len(input), input.shape[1])
    if input.dim() != 1 or offsets is None or offsets.dim() != 1:
        raise ValueError("the input must be 2-D without offsets, or 1-D with 1-D offsets")
    starts = host_ids(offsets)
    lengths = np.diff(starts, append=len(input))
    if lengths.sum() != len(input) or lengths.min(initial=0) < 0:
        raise ValueError(f"the offsets must rise from 0 to at most the input's length, {len(input)}")
    # PyTorch lets this pass, and its kernels then disagree on what the last bag holds.
    if include_last_offset and lengths[-1:].tolist() != [0]:
        raise ValueError(f"the last offset must be the input's length, {len(input)}")
    return lengths[:-1] if include_last_offset else lengths


def pool(
    rows: Tensor,
    indices: Tensor,
    lengths: Ids,
    *,
    mode: str,
    weights: Tensor | None,
    padding: int | None = None,
) -> Tensor:
    """``functional.embedding_bag`` of flat ``indices`` and ``weights``, in bags of ``lengths``."""
    if weights is None and len(lengths) == len(indices) and lengths.all():
        return expand(rows, indices)  # Most fields of a click model have one id in every bag.
    weights = None if weights is None else weights.float()
    transpose = rows.is_cpu and mode != "max" and not (weights is not None and weights.requires_grad)
    pooled = functional.embedding_bag(
        indices,
        rows.detach() if transpose else rows,
        to_device(torch.from_numpy(np.cumsum(lengths) - lengths), rows.device),
        mode=mode,
        per_sample_weights=weights,
        padding_idx=padding,
    )
    if not (transpose and rows.requires_grad):
        return pooled
    bags = np.repeat(np.arange(len(lengths)), lengths)
    flat = indices.numpy()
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
            per_sample_weights=None if weights is None else weights[order],
        )
        return of_rows, None, None, None, None
