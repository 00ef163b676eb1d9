"""The autograd node that leads from weights to the rows that were fetched. Its gradients are ``Rows``.

All tables of one width that are fetched together share a node. A model may have hundreds of tables, and each
operation on each of them would cost more than their arithmetic (see `journal/design/pytorch-step.md`). On the
CPU the node runs native code, and on a GPU a few kernels for all its tables. All is computed in float32,
since a popular row's gradient has thousands of terms.
"""

from __future__ import annotations

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import accumulate
from typing import Any

import numpy as np
import torch
from torch import Tensor

from embank import Batch, _native
from embank.torch import _device
from embank.torch._ddp import SIGNAL_SCALE
from embank.torch._gradient import Rows, Sparse, largest_of, not_differentiable
from embank.torch._lookup import Call, Lookup
from embank.torch._tracing import refuse_compiled_autograd
from embank.torch._trainer import note_gradient
from embank.torch._weight import Weight


@dataclass(eq=False, slots=True)
class Wanted:
    """One lookup's rows, in the form in which a module wants them."""

    weight: Weight
    call: Call
    """It lives as long as any autograd graph that is made from its rows."""
    lookup: Lookup
    shape: tuple[int, ...] | None
    """That of the ids, for a row for each of them. ``None`` for the distinct rows, which are to be pooled."""


Fetched = tuple[Tensor, Tensor | None]
"""The rows on the weight's device. Distinct ones come with each id's index in them."""


def attach(wanted: Sequence[Wanted]) -> list[Fetched]:
    """Takes rows to their devices, in one copy for each, and into the autograd graph."""
    by_device: dict[torch.device, dict[int, list[Wanted]]] = {}
    for it in wanted:
        by_device.setdefault(it.weight.device, {}).setdefault(it.lookup.rows.shape[1], []).append(it)
    found: dict[Wanted, Fetched] = {}
    for device, by_width in by_device.items():
        groups = list(by_width.values())
        kind = _OnHost if _device.is_in_host_memory(groups[0][0].weight) else _OnDevice
        for node in kind.for_groups(groups, device):
            weights = [it.weight for it in node.wanted]
            signals = [it.source.bank.signal if it.requires_grad else None for it in weights]
            outputs = _Lookup.apply(node, *weights, *signals)
            found.update(zip(node.wanted, zip(outputs, node.take_indices(), strict=True), strict=True))
    return [found[it] for it in wanted]


def new_gradient(weight: Weight, batches: Sequence[Batch], values: Tensor) -> Rows:
    note_gradient(bank := weight.source.bank)
    return Rows.of(Sparse(bank, batches, values), bank.shape, weight.dtype, values.device)


class _OnHost:
    """The two passes for tables of one width, in native code."""

    def __init__(self, wanted: list[Wanted]) -> None:
        self.wanted = wanted

    @classmethod
    def for_groups(cls, groups: list[list[Wanted]], _device: torch.device) -> list[_OnHost]:
        return [cls(it) for it in groups]

    def forward(self) -> list[Tensor]:
        copies, arrays = [], []
        for it in self.wanted:
            rows = it.lookup.rows
            if it.shape is not None:
                copies.append(
                    (rows, it.lookup.indices, rows := np.empty((*it.shape, rows.shape[1]), np.float32))
                )
            arrays.append(rows)
        _native.gather(copies, torch.get_num_threads())
        return [torch.from_numpy(it) for it in arrays]

    def take_indices(self) -> list[Tensor | None]:
        return [torch.from_numpy(it.lookup.indices) if it.shape is None else None for it in self.wanted]

    def sum_by_row(self, given: dict[Wanted, Tensor]) -> tuple[list[Tensor], list[float] | None]:
        """From a gradient for each id. Also gives the largest number in each sum, if that costs nothing."""
        arrays = [it.numpy(force=True).reshape(-1, it.shape[-1]) for it in given.values()]
        work = [
            (it.lookup.size, of_ids, it.lookup.indices, None, None)
            for it, of_ids in zip(given, arrays, strict=True)
        ]
        sums = _native.sum_by_row(work, torch.get_num_threads())
        return [torch.from_numpy(it) for it, _ in sums], [largest for _, largest in sums]


class _OnDevice:
    """The same with PyTorch's kernels. The tables that give a row for each id are joined in one matrix."""

    def __init__(self, wanted: list[Wanted], sent: Iterator[Tensor]) -> None:
        self.wanted, self._joined = wanted, [it for it in wanted if it.shape is not None]
        if self._joined:
            self._values, self._indices = next(sent), next(sent)
        self._distinct = {it: (next(sent), next(sent)) for it in wanted if it.shape is None}

    @classmethod
    def for_groups(cls, groups: list[list[Wanted]], device: torch.device) -> list[_OnDevice]:
        arrays: list[list[Any]] = []
        for group in groups:
            if joined := [it.lookup for it in group if it.shape is not None]:
                firsts = accumulate((len(it.rows) for it in joined), initial=0)
                arrays.append([it.rows for it in joined])
                arrays.append([it.indices + first for it, first in zip(joined, firsts, strict=False)])
            distinct = (it.lookup for it in group if it.shape is None)
            arrays += [[array] for it in distinct for array in (it.rows, it.indices)]
        sent = iter(_device.upload(arrays, device))
        return [cls(it, sent) for it in groups]

    def forward(self) -> list[Tensor]:
        found = {it: rows for it, (rows, _) in self._distinct.items()}
        if self._joined:
            values = vars(self).pop("_values")
            parts = self._split(values.index_select(0, self._indices))
            found |= {it: part.view(*it.shape or (), values.shape[1]) for it, part in parts.items()}
        # `data` makes each a tensor of its own, which its model may change in place.
        return [found[it].data for it in self.wanted]

    def take_indices(self) -> list[Tensor | None]:
        return [self._distinct.pop(it)[1] if it.shape is None else None for it in self.wanted]

    def sum_by_row(self, given: dict[Wanted, Tensor]) -> tuple[list[Tensor], list[float] | None]:
        indices, lookups = self._indices, [it.lookup for it in self._joined]
        if len(given) < len(lookups):
            indices = torch.cat([part for it, part in self._split(indices).items() if it in given])
        flat = [it.detach().reshape(-1, it.shape[-1]) for it in given.values()]
        of_ids = flat[0] if len(flat) == 1 else torch.cat(flat)
        # Each table's rows are followed by its padding's, if it has any.
        sizes = [size for it in lookups for size in (it.size, int(it.has_padding))]
        sums = of_ids.new_zeros(sum(sizes), of_ids.shape[1]).index_add_(0, indices, of_ids)
        by_table = dict(zip(self._joined, sums.split_with_sizes(sizes)[::2], strict=True))
        return [by_table[it] for it in given], None

    def _split(self, by_id: Tensor) -> dict[Wanted, Tensor]:
        parts = by_id.split_with_sizes([len(it.lookup.indices) for it in self._joined])
        return dict(zip(self._joined, parts, strict=True))


class _Lookup(torch.autograd.Function):
    """Its inputs are the weights, and then their signals for DDP."""

    @staticmethod
    def forward(ctx: Any, node: _OnHost | _OnDevice, *_inputs: Tensor | None) -> tuple[Tensor, ...]:
        # It saves no tensor, since each module that shares it may have a backward pass of its own.
        ctx.node, outputs = node, node.forward()
        ctx.set_materialize_grads(False)
        frozen = (rows for it, rows in zip(node.wanted, outputs, strict=True) if not it.weight.requires_grad)
        ctx.mark_non_differentiable(*frozen)
        return tuple(outputs)

    @staticmethod
    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def backward(ctx: Any, *gradients: Tensor | None) -> tuple[Tensor | None, ...]:
        refuse_compiled_autograd()
        wanted = ctx.node.wanted
        given = {it: found for it, found in zip(wanted, gradients, strict=True) if found is not None}
        by_id = {it: found for it, found in given.items() if it.shape is not None}
        sums, largest = ctx.node.sum_by_row(by_id) if by_id else ([], None)
        values = dict(zip(by_id, sums, strict=True))
        for it, found in given.items():
            if it.shape is None:
                values[it], largest = found.detach()[: it.lookup.size].contiguous(), None

        rows = {it: new_gradient(it.weight, it.lookup.batches, found) for it, found in values.items()}
        if torch.is_grad_enabled():
            rows = {it: _Final.apply([found], given[it]) for it, found in rows.items()}
        signals, has_signal = {}, ctx.needs_input_grad[1 + len(wanted) :]
        if values and any(has_signal):
            sizes = (
                torch.tensor(largest, device="cpu")
                if largest
                else torch.stack(largest_of([*values.values()]))
            )
            # Views would share the version by which `_ddp.py` knows that DDP has averaged one.
            copies = torch.ops.aten.unbind_copy(sizes.mul_(SIGNAL_SCALE).view(-1, 1))
            signals = dict(zip(values, copies, strict=True))
        of_signals = [signals.get(it) if has else None for it, has in zip(wanted, has_signal, strict=True)]
        return None, *map(rows.get, wanted), *of_signals


class _Final(torch.autograd.Function):
    """Under ``create_graph``, makes a gradient raise if it is differentiated again."""

    @staticmethod
    def forward(_ctx: Any, rows: list[Rows], _cause: Tensor) -> Rows:
        return rows[0]

    @staticmethod
    def backward(_ctx: Any, *_gradients: Tensor) -> None:
        raise not_differentiable()
