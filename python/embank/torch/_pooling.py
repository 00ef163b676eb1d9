"""From a batch's distinct rows to a module's output, and from its gradient back to the rows.

That is one autograd node, which modules that are fetched together share. A model may have hundreds of tables,
and each operation on each of them would cost more than their arithmetic (see `journal/design/pytorch-step.md`). On
the CPU the node runs native code, and on a GPU a few kernels for all the tables of one width. All is computed
in float32, since a popular row's gradient has thousands of terms.
"""

from __future__ import annotations

import math
from collections.abc import Sequence
from itertools import accumulate
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import Tensor
from torch.nn import functional

from embank import _native
from embank.torch import _device
from embank.torch._anchor import anchor_gradient, anchor_gradients, finite_anchor_gradient
from embank.torch._device import to_device
from embank.torch._gradients import BackwardPass, will_accumulate
from embank.torch._lookup import Call, Ids, Lookup, host_ids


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


_Expansion = tuple[Rows, tuple[int, ...]]
"""Rows that are wanted once for each id, and the shape of those ids."""


def expand(rows: Rows, shape: tuple[int, ...]) -> Tensor:
    """``functional.embedding`` of the call's ids, which have this ``shape``."""
    module, anchor, call, _ = rows
    is_native = _device.is_in_host_memory(anchor)
    output = call.output if is_native or call.place == _device.place_of(anchor) else None
    call.output = None
    if len(call.lookups) == 1:
        module._calls.expanded_to = shape
    needs_graph = anchor.requires_grad and torch.is_grad_enabled()
    if output is not None and output.shape[:-1] == shape and output.requires_grad == needs_graph:
        return output
    if is_native:
        return _expand_on_cpu([(rows, shape)])[0]
    return _expand_on_device([(rows, shape)], *on_device(call, rows.lookup, anchor))[0]


def prepare(modules: Sequence[Any], calls: Sequence[Call]) -> None:
    """Does together what these modules, whose rows have been fetched, would each do in its ``forward``.

    That is to copy the rows to a GPU, and to work out the output if it will be a row for each id again.
    """
    native: list[_Expansion] = []
    by_device: dict[torch.device, _Shipment] = {}
    for module, call in zip(modules, calls, strict=True):
        shape, anchor, module._calls.expanded_to = module._calls.expanded_to, module.anchor, None
        # FSDP replaces a sharded anchor when its module is called.
        is_trained = type(anchor) is torch.nn.Parameter and anchor.requires_grad
        expansion = None
        if shape and is_trained and math.prod(shape) == len(call.lookups[0].indices):
            expansion = Rows(module, anchor, call, 0), shape
        if not _device.is_in_host_memory(anchor):
            if anchor.device not in by_device:
                by_device[anchor.device] = _Shipment(anchor)
            by_device[anchor.device].add(call, expansion)
        elif expansion:
            native.append(expansion)
    if len(native) > 1:
        _keep(native, _expand_on_cpu(native))
    for shipment in by_device.values():
        shipment.send()


def on_device(call: Call, lookup: Lookup, anchor: Tensor) -> Sequence[Tensor]:
    """The rows of one of the call's lookups, and each id's index in them, on the anchor's device."""
    if _device.is_in_host_memory(anchor):
        return torch.from_numpy(lookup.rows), torch.from_numpy(lookup.indices)
    uploaded, lookup.uploaded = lookup.uploaded, None
    if uploaded is None or call.place != _device.place_of(anchor):
        return _device.upload([[lookup.rows], [lookup.indices]], anchor.device)
    return uploaded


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

    values, indices = on_device(rows.call, lookup, rows.anchor)
    is_native = _device.is_in_host_memory(rows.anchor)
    if not is_native or mode == "max" or (weights is not None and weights.requires_grad):
        return bags(_Values.apply(rows.anchor, (rows, values)), indices)
    scales = weights
    if mode == "mean":
        bag_of_id = np.repeat(np.arange(len(lengths)), lengths)
        real = bag_of_id if padding is None else bag_of_id[lookup.indices != padding]
        sizes = np.bincount(real, minlength=len(lengths))
        scales = torch.from_numpy((1 / np.maximum(sizes, 1)).astype(np.float32)[bag_of_id])
    with torch.no_grad():
        pooled = bags(values, indices)
    output: Tensor = _Sums.apply(_Parts([rows], [pooled], lengths, scales), rows.anchor)[0]
    return output


def _expand_on_cpu(wanted: Sequence[_Expansion]) -> Sequence[Tensor]:
    lookups = [rows.lookup for rows, _ in wanted]
    copies = [
        (it.rows, it.indices, np.empty((*shape, it.rows.shape[1]), np.float32))
        for it, (_, shape) in zip(lookups, wanted, strict=True)
    ]
    _native.gather(copies, torch.get_num_threads())
    parts = _Parts([rows for rows, _ in wanted], [torch.from_numpy(it[2]) for it in copies])
    outputs: Sequence[Tensor] = _Sums.apply(parts, *[rows.anchor for rows in parts.rows])
    return outputs


def _expand_on_device(wanted: Sequence[_Expansion], values: Tensor, indices: Tensor) -> Sequence[Tensor]:
    """``values`` has all the tables' rows in turn, and ``indices`` has each id's place there."""
    outputs: Sequence[Tensor] = _Gather.apply((wanted, values, indices), *[it.anchor for it, _ in wanted])
    return outputs


def _keep(wanted: Sequence[_Expansion], outputs: Sequence[Tensor]) -> None:
    for (rows, _), output in zip(wanted, outputs, strict=True):
        rows.call.output = output


class _Shipment:
    """The rows and indices that go in one copy to the device of an ``anchor``."""

    def __init__(self, anchor: Tensor) -> None:
        self._device, self._place = anchor.device, _device.place_of(anchor)
        self._joint: dict[tuple[int, torch.dtype], list[_Expansion]] = {}
        self._others: list[Lookup] = []

    def add(self, call: Call, expansion: _Expansion | None) -> None:
        call.place = self._place
        if expansion:
            kind = call.lookups[0].rows.shape[1], expansion[0].anchor.dtype
            self._joint.setdefault(kind, []).append(expansion)
        else:
            self._others += call.lookups

    def send(self) -> None:
        arrays: list[list[Any]] = []
        for group in self._joint.values():
            lookups = [rows.lookup for rows, _ in group]
            firsts = accumulate((len(it.rows) for it in lookups), initial=0)
            arrays.append([it.rows for it in lookups])
            arrays.append([it.indices + first for it, first in zip(lookups, firsts, strict=False)])
        arrays += [[array] for it in self._others for array in (it.rows, it.indices)]
        sent = iter(_device.upload(arrays, self._device))
        for group in self._joint.values():
            _keep(group, _expand_on_device(group, next(sent), next(sent)))
        for lookup in self._others:
            lookup.uploaded = next(sent), next(sent)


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
        backward = BackwardPass.current()
        for position, (array, largest) in zip(used, sums, strict=True):
            rows, of_rows = ctx.rows[position], torch.from_numpy(array)
            _hand_in(backward, rows, nodes[position][0], of_rows)
            anchor = rows.anchor
            results[position] = (
                finite_anchor_gradient(anchor, largest)
                if math.isfinite(largest)
                else anchor_gradient(of_rows, anchor.dtype, len(anchor))
            )
        return None, *results


class _Gather(torch.autograd.Function):
    """A row for each id of some tables that are alike in width and dtype, with PyTorch's own kernels."""

    @staticmethod
    def forward(
        ctx: Any, given: tuple[Sequence[_Expansion], Tensor, Tensor], *_anchors: Tensor
    ) -> tuple[Tensor, ...]:
        # A saved tensor would be freed by the first of the modules' backward passes.
        wanted, values, ctx.indices = given
        ctx.rows, ctx.shape = [rows for rows, _ in wanted], values.shape
        ctx.set_materialize_grads(False)
        parts = values.index_select(0, ctx.indices).split_with_sizes(
            [len(it.lookup.indices) for it in ctx.rows]
        )
        # `data` makes each a tensor of its own, which its model may change in place.
        return tuple(
            it.view(*shape, values.shape[1]).data for it, (_, shape) in zip(parts, wanted, strict=True)
        )

    @staticmethod
    def backward(ctx: Any, *gradients: Tensor | None) -> tuple[Tensor | None, ...]:
        lookups, dim = [it.lookup for it in ctx.rows], ctx.shape[1]
        given = {position: it.detach() for position, it in enumerate(gradients) if it is not None}
        results: list[Tensor | None] = [None] * len(gradients)
        if not given:
            return None, *results
        indices = ctx.indices
        if len(given) < len(lookups):
            by_table = indices.split_with_sizes([len(it.indices) for it in lookups])
            indices = torch.cat([by_table[position] for position in given])
        flat = [it if it.dim() == 2 else it.reshape(-1, dim) for it in given.values()]
        of_ids = flat[0] if len(flat) == 1 else torch.cat(flat)
        sums = of_ids.new_zeros(ctx.shape).index_add_(0, indices, of_ids)
        # Each table's rows are followed by its padding's, if it has any.
        parts = sums.split_with_sizes([size for it in lookups for size in (it.size, int(it.has_padding))])
        of_rows = [parts[2 * position] for position in given]
        of_anchors = anchor_gradients(of_rows, [ctx.rows[position].anchor for position in given])
        nodes, backward = ctx.next_functions, BackwardPass.current()
        for position, gradient, of_anchor in zip(given, of_rows, of_anchors, strict=True):
            _hand_in(backward, ctx.rows[position], nodes[position][0], gradient)
            results[position] = of_anchor
        return None, *results


class _Values(torch.autograd.Function):
    """One table's distinct rows, for PyTorch to pool."""

    @staticmethod
    def forward(ctx: Any, _anchor: Tensor, given: tuple[Rows, Tensor]) -> Tensor:
        ctx.rows, values = given
        return values.detach()

    @staticmethod
    def backward(ctx: Any, gradient: Tensor) -> tuple[Tensor, None]:
        of_rows = gradient.detach()[: ctx.rows.lookup.size].contiguous()
        _hand_in(BackwardPass.current(), ctx.rows, ctx.next_functions[0][0], of_rows)
        return anchor_gradient(of_rows, ctx.rows.anchor.dtype, len(ctx.rows.anchor)), None


def _hand_in(backward: BackwardPass, rows: Rows, anchor_node: Any, gradient: Tensor) -> None:
    module, _, call, number = rows
    if will_accumulate(module, anchor_node):
        backward.accumulate(module, number, call.lookups[number].batch, gradient)
