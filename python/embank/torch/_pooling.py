"""From a batch's distinct rows to one vector for each bag."""

from __future__ import annotations

from typing import Any

import numpy as np
import torch
from torch import Tensor
from torch.nn import functional

from embank import _native
from embank.torch import _device
from embank.torch._autograd import Fetched
from embank.torch._lookup import Ids, Lookup, host_ids


def bag_lengths(input: Tensor, offsets: Tensor | None, include_last_offset: bool) -> Ids | None:
    """How many ids each bag has, or ``None`` if each has one.

    The offsets are checked on the host, as PyTorch's CUDA kernels do not.
    """
    shape = input.shape
    if len(shape) == 2 and offsets is None:
        return None if shape[1] == 1 else np.full(shape[0], shape[1])
    if len(shape) != 1 or offsets is None or offsets.dim() != 1:
        raise ValueError("the input must be 2-D without offsets, or 1-D with 1-D offsets")
    starts = host_ids(offsets)
    if starts.tobytes() == np.arange(shape[0] + include_last_offset).tobytes():
        return None  # Most fields of a click model have one id in every bag.
    lengths = np.diff(starts, append=shape[0])
    if lengths.sum() != shape[0] or lengths.min(initial=0) < 0:
        raise ValueError(f"the offsets must rise from 0 to at most the input's length, {shape[0]}")
    # PyTorch lets this pass, and its kernels then disagree on what the last bag holds.
    if include_last_offset and lengths[-1:].tolist() != [0]:
        raise ValueError(f"the last offset must be the input's length, {shape[0]}")
    return lengths[:-1] if include_last_offset else lengths


def pool(fetched: Fetched, lookup: Lookup, lengths: Ids, *, mode: str, weights: Tensor | None) -> Tensor:
    """``functional.embedding_bag`` of the lookup's ids and their flat ``weights``, in bags of ``lengths``."""
    rows, indices = fetched
    assert indices is not None
    weights = None if weights is None else weights.float()
    padding = lookup.size if lookup.has_padding else None
    offsets = _device.to_device(torch.from_numpy(np.cumsum(lengths) - lengths), rows.device)

    def bags(rows: Tensor) -> Tensor:
        return functional.embedding_bag(
            indices, rows, offsets, mode=mode, per_sample_weights=weights, padding_idx=padding
        )

    if (
        not _device.is_in_host_memory(rows)
        or mode == "max"
        or (weights is not None and weights.requires_grad)
    ):
        return bags(rows)
    scales = weights
    if mode == "mean":
        bag_of_id = np.repeat(np.arange(len(lengths)), lengths)
        real = bag_of_id if padding is None else bag_of_id[lookup.indices != padding]
        sizes = np.bincount(real, minlength=len(lengths))
        scales = torch.from_numpy((1 / np.maximum(sizes, 1)).astype(np.float32)[bag_of_id])
    output: Tensor = _Sums.apply(rows, (bags(rows.detach()), lookup, lengths), scales)
    return output


class _Sums(torch.autograd.Function):
    """Gives bags a native backward pass. On the CPU, PyTorch's own would sort the ids first."""

    @staticmethod
    def forward(ctx: Any, _rows: Tensor, given: tuple[Tensor, Lookup, Ids], scales: Tensor | None) -> Tensor:
        pooled, ctx.lookup, ctx.lengths = given
        ctx.save_for_backward(scales)
        return pooled

    @staticmethod
    @torch.compiler.disable  # type: ignore[untyped-decorator]
    @torch.autograd.function.once_differentiable
    def backward(ctx: Any, gradient: Tensor) -> tuple[Tensor, None, None]:
        [scales], lookup = ctx.saved_tensors, ctx.lookup
        scales = None if scales is None else scales.contiguous().numpy()
        work = len(lookup.rows), gradient.numpy(force=True), lookup.indices, ctx.lengths, scales
        [(sums, _)] = _native.sum_by_row([work], torch.get_num_threads())
        return torch.from_numpy(sums), None, None
