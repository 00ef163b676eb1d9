"""Bags: their lengths, and the pooling that embank's own kernels do not do."""

from __future__ import annotations

from functools import lru_cache

import numpy as np
import torch
from torch import Tensor
from torch.nn import functional

from embank.torch._lookup import Ids, host_ids


def bag_lengths(input: Tensor, offsets: Tensor | None, include_last_offset: bool) -> Ids | int:
    """How many ids each bag has: one number if the input's shape says it, or if each has one.

    The offsets are checked on the host, as PyTorch's CUDA kernels do not.
    """
    shape = input.shape
    if len(shape) == 2 and offsets is None:
        return shape[1]
    if len(shape) != 1 or offsets is None or offsets.dim() != 1:
        raise ValueError("the input must be 2-D without offsets, or 1-D with 1-D offsets")
    starts, size = host_ids(offsets), shape[0]
    if len(starts) == size + include_last_offset and starts.tobytes() == _counting(len(starts)):
        return 1  # Most fields of a click model have one id in every bag.
    lengths = -starts
    lengths[:-1] += starts[1:]
    lengths[-1:] += size
    if (starts[0] or lengths.min() < 0) if len(starts) else size:
        raise ValueError(f"the offsets must rise from 0 to at most the input's length, {size}")
    # PyTorch lets this pass, and its kernels then disagree on what the last bag holds.
    if include_last_offset and lengths[-1:].tolist() != [0]:
        raise ValueError(f"the last offset must be the input's length, {size}")
    return lengths[:-1] if include_last_offset else lengths


@lru_cache(16)
def _counting(count: int) -> bytes:
    return np.arange(count).tobytes()


def pool(
    rows: Tensor,
    is_padding: Tensor | None,
    shape: tuple[int, ...],
    offsets: Tensor | None,
    include_last_offset: bool,
    mode: str,
    weights: Tensor | None,
) -> Tensor:
    """``functional.embedding_bag`` of ids of this ``shape``, given a row for each. It can be compiled."""

    def bags(indices: Tensor, vectors: Tensor, mode: str, weights: Tensor | None = None) -> Tensor:
        return functional.embedding_bag(
            indices.view(shape),
            vectors,
            None if offsets is None else offsets.to(rows.device, torch.int64),
            mode=mode,
            per_sample_weights=None if weights is None else weights.float().view(shape),
            include_last_offset=include_last_offset,
        )

    positions = torch.arange(len(rows), device=rows.device)
    if is_padding is None:
        return bags(positions, rows, mode, weights)
    # Given a `padding_idx`, PyTorch would compile anew for each number of ids. So padding gets a row that
    # changes no sum or maximum, and the other ids are counted.
    pooled = bags(
        (positions + 1).masked_fill(is_padding, 0),
        functional.pad(rows, (0, 0, 1, 0), value=-torch.inf if mode == "max" else 0.0),
        "sum" if mode == "mean" and weights is None else mode,
        None if weights is None else weights.masked_fill(is_padding, 0),
    )
    if mode == "sum":
        return pooled
    counts = bags(
        (~is_padding).long(), torch.arange(2, dtype=rows.dtype, device=rows.device).view(2, 1), "sum"
    )
    return pooled / counts.clamp(min=1) if mode == "mean" else pooled.masked_fill(counts == 0, 0)
