"""From a batch's distinct rows to a module's output, and from its gradient back to the rows.

On the CPU that is one autograd node in native code, which modules that are fetched together share. A model
may have hundreds of tables, and each operation on each of them would cost more than their arithmetic (see
`journal/pytorch-step.md`). All is computed in float32, since a popular row's gradient has thousands of terms.
"""

from __future__ import annotations

import math
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor
from torch.nn import functional

from embank import _native
from embank.torch._anchor import anchor_gradient, finite_anchor_gradient
from embank.torch._gradients import will_accumulate
from embank.torch._lookup import Call, Ids, Lookup, host_ids, to_device


class Rows(NamedTuple):
    """The rows that a ``call`` of a module has from one of its tables, by that table's ``number``.

    The call lives as long as any autograd graph that is made from them.
    """

    module: Any
    anchor: Tensor
    call: Call
    number: int

    @property
    def lookup(self) -> Lookup:
        return self.call.lookups[self.number]


def expand(rows: Rows, shape: tuple[int, ...]) -> Tensor:
    """``functional.embedding`` of the call's ids, which have this ``shape``."""
    if not rows.anchor.is_cpu:
        values, indices = _on_device(rows)
        return values.index_select(0, indices).view(*shape, values.shape[1])
    output, rows.call.output = rows.call.output, None
    if len(rows.call.lookups) == 1:
        rows.module._calls.expanded_to = shape
    needs_graph = rows.anchor.requires_grad and torch.is_grad_enabled()
    if output is None or output.shape[:-1] != shape or output.requires_grad != needs_graph:
        [output] = _expand_on_cpu([(rows, shape)])
    return output


def expand_ahead(calls: Sequence[tuple[Any, Call]]) -> None:
    """Works out together what these modules' calls will return, if that is a row for each id again."""
    wanted = []
    for module, call in calls:
        shape, module._calls.expanded_to = module._calls.expanded_to, None
        if shape and math.prod(shape) == len(call.lookups[0].indices):
            anchor = module.anchor
            # FSDP replaces a sharded anchor when its module is called.
            if type(anchor) is torch.nn.Parameter and anchor.requires_grad and anchor.is_cpu:
                wanted.append((Rows(module, anchor, call, 0), shape))
    if len(wanted) > 1:
        for (rows, _), output in zip(wanted, _expand_on_cpu(wanted), strict=True):
            rows.call.output = output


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


def pool(rows: Rows, lengths: Ids | None, *, mode: str, weights: Tensor | None) -> Tensor:
    """``functional.embedding_bag`` of the call's ids and their flat ``weights``, in bags of ``lengths``."""
    lookup = rows.lookup
    count = len(lookup.indices)
    if weights is None and (lengths is None or (len(lengths) == count and lengths.all())):
        return expand(rows, (count,))
    lengths = np.ones(count, np.int64) if lengths is None else lengths
    weights = None if weights is None else weights.float()
    padding = lookup.size if lookup.has_padding else None
    offsets = to_device(torch.from_numpy(np.cumsum(lengths) - lengths), rows.anchor.device)

    def bags(values: Tensor, indices: Tensor) -> Tensor:
        return functional.embedding_bag(
            indices, values, offsets, mode=mode, per_sample_weights=weights, padding_idx=padding
        )

    if not rows.anchor.is_cpu or mode == "max" or (weights is not None and weights.requires_grad):
        return bags(*_on_device(rows))
    scales = weights
    if mode == "mean":
        bag_of_id = np.repeat(np.arange(len(lengths)), lengths)
        real = bag_of_id if padding is None else bag_of_id[lookup.indices != padding]
        sizes = np.bincount(real, minlength=len(lengths))
        scales = torch.from_numpy((1 / np.maximum(sizes, 1)).astype(np.float32)[bag_of_id])
    with torch.no_grad():
        pooled = bags(lookup.tensor(), torch.from_numpy(lookup.indices))
    output: Tensor = _Sums.apply(_Parts([rows], [pooled], lengths, scales), rows.anchor)[0]
    return output


def _expand_on_cpu(wanted: Sequence[tuple[Rows, tuple[int, ...]]]) -> Sequence[Tensor]:
    lookups = [rows.lookup for rows, _ in wanted]
    copies = [
        (it.rows, it.indices, np.empty((*shape, it.rows.shape[1]), np.float32))
        for it, (_, shape) in zip(lookups, wanted, strict=True)
    ]
    _native.gather(copies, torch.get_num_threads())
    parts = _Parts([rows for rows, _ in wanted], [torch.from_numpy(it[2]) for it in copies])
    outputs: Sequence[Tensor] = _Sums.apply(parts, *[rows.anchor for rows in parts.rows])
    return outputs


def _on_device(rows: Rows) -> tuple[Tensor, Tensor]:
    """The rows as a tensor whose gradient reaches their module, and each id's index in it."""
    return _Values.apply(rows.anchor, rows), to_device(
        torch.from_numpy(rows.lookup.indices), rows.anchor.device
    )


class _Parts(NamedTuple):
    """Each of the ``outputs`` sums some ``rows`` in bags of these ``lengths``, each id's times its scale."""

    rows: list[Rows]
    outputs: list[Tensor]
    lengths: Ids | None = None
    scales: Tensor | None = None


class _Sums(torch.autograd.Function):
    @staticmethod
    def forward(ctx: Any, parts: _Parts, *_anchors: Tensor) -> tuple[Tensor, ...]:
        ctx.rows, ctx.lengths, ctx.has_scales = parts.rows, parts.lengths, parts.scales is not None
        ctx.set_materialize_grads(False)
        if parts.scales is not None:
            ctx.save_for_backward(parts.scales)
        return tuple(parts.outputs)

    @staticmethod
    def backward(ctx: Any, *gradients: Tensor | None) -> tuple[Tensor | None, ...]:
        # Each module that shares the node may have a backward pass, and in a second `saved_tensors` raises.
        scales = ctx.saved_tensors[0].contiguous().numpy() if ctx.has_scales else None
        used, wanted = [], []
        for position, (rows, gradient) in enumerate(zip(ctx.rows, gradients, strict=True)):
            if gradient is not None:
                lookup, of_bags = rows.lookup, gradient.numpy(force=True)
                of_bags = of_bags if of_bags.ndim == 2 else of_bags.reshape(-1, of_bags.shape[-1])
                used.append(position)
                wanted.append((lookup.size, of_bags, lookup.indices, ctx.lengths, scales))
        results: list[Tensor | None] = [None] * len(gradients)
        nodes, sums = ctx.next_functions, _native.sum_by_row(wanted, torch.get_num_threads())
        for position, (array, is_finite) in zip(used, sums, strict=True):
            (module, anchor, call, number), of_rows = ctx.rows[position], torch.from_numpy(array)
            if will_accumulate(module, nodes[position][0]):
                module._gradients.accumulate(module, number, call.lookups[number].batch, of_rows)
            dtype = anchor.dtype
            results[position] = (
                finite_anchor_gradient(dtype) if is_finite else anchor_gradient(of_rows, dtype)
            )
        return None, *results


class _Values(torch.autograd.Function):
    @staticmethod
    def forward(ctx: Any, anchor: Tensor, rows: Rows) -> Tensor:
        ctx.rows = rows
        return rows.lookup.tensor().to(anchor.device, non_blocking=anchor.is_cuda).detach()

    @staticmethod
    def backward(ctx: Any, gradient: Tensor) -> tuple[Tensor, None]:
        module, anchor, call, number = ctx.rows
        batch = call.lookups[number].batch
        of_rows = gradient.detach()[: len(batch)].contiguous()
        if will_accumulate(module, ctx.next_functions[0][0]):
            module._gradients.accumulate(module, number, batch, of_rows)
        return anchor_gradient(of_rows, anchor.dtype), None
