"""Bags: their lengths, and the pooling that embank's own kernels do not do."""

from __future__ import annotations

from collections.abc import Sequence
from functools import lru_cache
from typing import Any
from weakref import WeakValueDictionary

import numpy as np
import torch
from torch import Tensor
from torch.nn import functional

from embank.torch._kernels import Form, regular_form
from embank.torch._lookup import Ids, host_ids

_RAGGED: WeakValueDictionary[object, Form] = WeakValueDictionary()


def form_of_bags(module: Any, shape: Sequence[int], offsets: Tensor | None) -> Form:
    """For an ``EmbeddingBag``'s input of this ``shape``. Equal forms are the same object."""
    if len(shape) == 2 and offsets is None:
        return regular_form((shape[0],), module._width, shape[1], module.mode == "mean")
    if len(shape) != 1 or offsets is None or offsets.dim() != 1:
        raise ValueError("the input must be 2-D without offsets, or 1-D with 1-D offsets")
    return form_of_offsets(module, shape[0], host_ids(offsets))


def form_of_offsets(module: Any, size: int, starts: Ids) -> Form:
    """They are checked on the host, as PyTorch's CUDA kernels do not."""
    has_last, as_bytes = module.include_last_offset, starts.tobytes()
    if len(starts) == size + has_last and as_bytes == _counting(len(starts)):
        return regular_form((size,), module._width)  # Most fields of a click model have one id in every bag.
    if form := _RAGGED.get(key := (as_bytes, size, has_last, module._width, module.mode)):
        return form
    lengths = -starts
    lengths[:-1] += starts[1:]
    lengths[-1:] += size
    if (starts[0] or lengths.min() < 0) if len(starts) else size:
        raise ValueError(f"the offsets must rise from 0 to at most the input's length, {size}")
    # PyTorch lets this pass, and its kernels then disagree on what the last bag holds.
    if has_last and lengths[-1:].tolist() != [0]:
        raise ValueError(f"the last offset must be the input's length, {size}")
    lengths = lengths[:-1] if has_last else lengths
    form = _RAGGED[key] = Form((len(lengths), module._width), size, lengths, module.mode == "mean")
    form.offsets = as_bytes
    return form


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
