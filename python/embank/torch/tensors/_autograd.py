"""The autograd node that leads from weights to their modules' outputs. Its gradients are ``Rows``.

All tables that are fetched together share a node, and those of one width a gradient. A model may have
hundreds of tables, and each operation on each of them would cost more than their arithmetic (see
`journal/design/stacked-modules.md`).
"""

from __future__ import annotations

from collections import OrderedDict
from collections.abc import Collection, Sequence
from functools import partial
from typing import Any

import torch
from torch import Tensor

from embank.torch._tracing import after_backward, profiled, refuse_compiled_autograd
from embank.torch.tensors._ddp import SIGNAL_SCALE
from embank.torch.tensors._gradient import Joint, Rows, Sparse, largest_of, not_differentiable
from embank.torch.tensors._kernels import Wanted, kernels_for, rows_by_part
from embank.torch.tensors._trainer import note_gradient
from embank.torch.tensors._unused import spare_hooks_of, unless_unused


def attach(wanted: Sequence[Wanted], calls: Sequence[object], device: Any) -> Sequence[Tensor]:
    """The outputs on ``device``, in the autograd graph. That keeps each lookup's call until backward."""
    with profiled("embank::lookup"):
        if not torch.is_grad_enabled():
            return kernels_for(wanted, device).forward()
        banks = [bank for it in wanted for bank in it.banks]
        inputs = [it.weight() for it in banks]
        if any([it.signal is not None for it in banks]):
            inputs += [it.signal if it.weight().requires_grad else None for it in banks]
        return _Lookup.apply(_Node(wanted, calls, device), *inputs)  # type: ignore[no-any-return]


def new_gradient(source: Sparse) -> Rows:
    weight = note_gradient(source.bank)
    return Rows.of(source, source.bank.shape, weight.dtype, weight.device)


class _Node:
    """What the backward passes need. Each module that shares it may have one of its own."""

    def __init__(self, wanted: Sequence[Wanted], calls: Sequence[object], device: Any) -> None:
        self._wanted, self.calls, self._device = wanted, calls, device
        self.kernels = kernels_for(wanted, device)

    def release(self, passed: Collection[int], needs: Sequence[bool]) -> _Node | None:
        """After a pass that frees the graph, which a kept loss outlives. Returns what is still needed."""
        if len(passed) == len(self.calls):
            return None
        self.calls = [None if at in passed or not needs[at] else it for at, it in enumerate(self.calls)]
        if not any(self.calls):
            return None
        self._wanted = [it._replace(rows=it.rows[:0].copy()) for it in self._wanted]
        self.kernels = kernels_for(self._wanted, self._device)
        return self


class _Lookup(torch.autograd.Function):
    """Its inputs are the weights, and then their signals for DDP, if they have any."""

    @staticmethod
    def forward(ctx: Any, node: _Node, *_inputs: Any) -> tuple[Tensor, ...]:
        # It saves no tensor, since each module that shares it may have a backward pass of its own.
        ctx.node, outputs = node, node.kernels.forward()
        ctx.set_materialize_grads(False)
        if len(outputs) > 1 and not all(is_trained := ctx.needs_input_grad[1 : 1 + len(outputs)]):
            ctx.mark_non_differentiable(*(it for it, has in zip(outputs, is_trained, strict=True) if not has))
        return tuple(outputs)

    @staticmethod
    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def backward(ctx: Any, *gradients: Tensor | None) -> tuple[Tensor | None, ...]:
        refuse_compiled_autograd()
        if len(gradients) > 1 and (unused := [at for at, it in enumerate(gradients) if it is None]):
            edges = ctx.next_functions
            for accumulator in filter(None, (edges[at][0] for at in unused)):
                spare_hooks_of(accumulator)
        if (node := ctx.node) is None:
            if all(it is None for it in gradients):
                return (None,) * len(ctx.needs_input_grad)
            raise RuntimeError(
                "Trying to backward through the graph a second time. Give the first retain_graph=True."
            )
        lookups, needs = len(node.calls), ctx.needs_input_grad[1:]
        each = gradients * (lookups // len(gradients))  # A collection has one output.
        given = [it if is_needed else None for it, is_needed in zip(each, needs, strict=False)]
        results: list[Tensor | None] = [None] * len(needs)
        if not (places := [at for at, it in enumerate(given) if it is not None]):
            return None, *results
        with profiled("embank::lookup_backward"):
            wanted, sums, largest = node.kernels.backward(given)
            for place, source in zip(places, _sources(wanted, sums, largest), strict=True):
                results[place] = new_gradient(source)
            for place in places if torch.is_grad_enabled() else ():
                results[place] = _Final.apply([results[place]], given[place])
            if len(needs) > lookups:
                for place, signal in zip(places, _signals(wanted, sums, largest), strict=True):
                    results[lookups + place] = signal if needs[lookups + place] else None
        if not torch._C._autograd._get_current_graph_task_keep_graph():
            # A checkpoint may yet repeat the calls in this pass.
            after_backward(partial(id, node.calls))
            ctx.node = node.release(set(places), needs)
        return None, *results


def _sources(wanted: Sequence[Wanted], sums: Sequence[Any], largest: Any) -> list[Sparse]:
    """A gradient for each lookup."""
    sources: list[Sparse] = []
    sizes = None if largest is None else largest.tolist()
    for it, values in zip(wanted, sums, strict=True):
        own = sizes and sizes[len(sources) : len(sources) + len(it.banks)]
        if len(it.banks) > 1:
            sources += Joint(it, values, own).parts()
        else:
            sources.append(Sparse(it.banks[0], it.packed, values, own_largest=own and own[0]))
    return sources


class _Hooks(OrderedDict[int, Any]):
    def __setitem__(self, key: int, hook: Any) -> None:
        super().__setitem__(key, unless_unused(hook))


def _register_hook_dict(node: Any, output: Tensor) -> None:
    """PyTorch calls this for an output's first hook. A node for each output would cost every step time."""
    output._backward_hooks = _Hooks()
    torch._C._FunctionBase._register_hook_dict(node, output)


_Lookup._backward_cls._register_hook_dict = _register_hook_dict  # type: ignore[attr-defined]


def _signals(wanted: Sequence[Wanted], sums: Sequence[Any], largest: Any) -> Sequence[Tensor]:
    """Not views of one tensor, which would share the version by which `_ddp.py` knows an average."""
    if largest is not None:
        return torch.from_numpy(largest * SIGNAL_SCALE).unsafe_split(1)
    parts: list[Tensor] = []
    for it, values in zip(wanted, sums, strict=True):
        parts += rows_by_part(it.packed, values) if len(it.banks) > 1 else [values]
    return torch.stack(largest_of(parts)).mul_(SIGNAL_SCALE).unsafe_split(1)


class _Final(torch.autograd.Function):
    """Under ``create_graph``, makes a gradient raise if it is differentiated again."""

    @staticmethod
    def forward(_ctx: Any, rows: list[Rows], _cause: Tensor) -> Rows:
        return rows[0]

    @staticmethod
    def backward(_ctx: Any, *_gradients: Tensor) -> None:
        raise not_differentiable()
