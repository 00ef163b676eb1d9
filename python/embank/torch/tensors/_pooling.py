"""Bags: their lengths, and the pooling that embank's own kernels do not do."""

from __future__ import annotations

from collections.abc import Sequence
from typing import Any

import torch
from torch import Tensor
from torch.nn import functional

from embank._native import bag_lengths
from embank.torch._device import to_device
from embank.torch.tensors._kernels import Form, regular_form
from embank.torch.tensors._lookup import Ids, host_ids


def form_of_bags(module: Any, shape: Sequence[int], offsets: Tensor | None) -> Form:
    """The form for an ``EmbeddingBag``'s input of this ``shape``.

    If a prefetched call has an equal form, that very object is returned.
    """
    if len(shape) == 2 and offsets is None:
        return regular_form((shape[0],), module._width, shape[1], module.mode == "mean")
    if len(shape) != 1 or offsets is None or offsets.dim() != 1:
        raise ValueError("the input must be 2-D without offsets, or 1-D with 1-D offsets")
    starts = host_ids(offsets)
    wanted = starts.tobytes(), shape[0], len(starts) - module.include_last_offset, module.mode == "mean"
    for call in module._calls.ready:
        if (form := call.form) and (form.offsets, form.ids, form.shape[0], form.mean) == wanted:
            return form  # type: ignore[no-any-return]
    return form_of_offsets(module, shape[0], starts)


def form_of_offsets(module: Any, size: int, starts: Ids) -> Form:
    """The form for bags with these offsets, which are checked on the host.

    PyTorch's CUDA kernels do not check them.
    """
    if (lengths := bag_lengths(starts, size, bool(module.include_last_offset))) is None:
        return regular_form((size,), module._width)  # Most fields of a click model have one id in every bag.
    return Form(
        (len(lengths), module._width), size, lengths, module.mode == "mean", None, None, starts.tobytes()
    )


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
            None if offsets is None else to_device(offsets, rows.device).long(),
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
