"""The lookup as a ``torch.library`` operator, so that ``torch.compile`` needs no graph break for it.

The number of distinct rows depends on the ids, and a compiled graph wants shapes that follow from its
inputs' shapes. So the operator returns a vector for every id, and the graph pools those.

A graph sees neither a weight nor its gradient. It gets the module's *port*, a plain tensor whose autograd
node leads to the weight. The graph's backward pass leaves the rows' gradient for that node to pass on.
"""

from __future__ import annotations

from itertools import count
from typing import Any
from weakref import WeakValueDictionary

import numpy as np
import torch
from torch import Tensor

from embank.torch._tracing import after_backward, profiled, refuse_compiled_autograd, refuse_export
from embank.torch.modules._calls import new_calls
from embank.torch.modules._table_module import MODULES
from embank.torch.tensors._autograd import new_gradient
from embank.torch.tensors._bank import Bank
from embank.torch.tensors._ddp import SIGNAL_SCALE
from embank.torch.tensors._gradient import Sparse, total
from embank.torch.tensors._kernels import Wanted, kernels_for, regular_form
from embank.torch.tensors._lookup import host_ids
from embank.torch.tensors._pooling import form_of_bags

# A CUDA graph would replay the kernels without asking the cluster. Older versions lack the tag.
_OPTIONS: dict[str, Any] = (
    {"tags": [torch.Tag.cudagraph_unsafe]} if hasattr(torch.Tag, "cudagraph_unsafe") else {}
)

_NO_DATE = -1
_BACKWARD_CALLS = count()


class _Parts(list[Sparse]):
    """The gradients that one backward pass has left for one port. Only that pass keeps them alive."""


_ARRIVED: WeakValueDictionary[tuple[int, int], _Parts] = WeakValueDictionary()


def new_port(bank: Bank, key: int) -> Tensor:
    """Makes the port of the module with that ``key``.

    It also leads to a frozen weight, which may be trained later.
    """
    weight = bank.weight()
    is_trained = weight.requires_grad
    with torch.inference_mode(False), torch.enable_grad():
        port: Tensor = _Port.apply(weight.requires_grad_(), bank.signal, key)
    weight.requires_grad_(is_trained)
    return port


class _Port(torch.autograd.Function):
    @staticmethod
    def forward(ctx: Any, weight: Any, _signal: Tensor | None, key: int) -> Tensor:
        ctx.key = key
        ctx.set_materialize_grads(False)
        return torch.zeros(1, dtype=torch.float32, device=weight.device)

    @staticmethod
    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def backward(ctx: Any, _gradient: Tensor | None) -> tuple[Tensor | None, Tensor | None, None]:
        if not (parts := _ARRIVED.pop((torch._C._current_graph_task_id(), ctx.key), None)):
            return None, None, None
        found = total(parts)
        signal = found.largest_here().view(1) * SIGNAL_SCALE if ctx.needs_input_grad[1] else None
        return new_gradient(found), signal, None


def traceable_lookup(
    module: Any, ids: Tensor, offsets: Tensor | None = None, is_bag: bool = False
) -> tuple[Tensor, Tensor]:
    """Returns float32 of shape ``(ids.numel(), dim)``, and which ids are padding. It checks a bag's input."""
    refuse_export()
    training, dim, with_grad = module._is_training_call(), module.embedding_dim, torch.is_grad_enabled()
    rows, is_padding, _, _ = _lookup(
        module._port, ids, offsets, is_bag, module._key_tensor, dim, training, with_grad
    )
    return rows, is_padding


# The compiler caches graphs on disk by this name. Change it whenever either operator's signature changes.
@torch.library.custom_op("embank::dated_lookup", mutates_args=(), **_OPTIONS)
def _lookup(
    port: Tensor,
    ids: Tensor,
    offsets: Tensor | None,
    is_bag: bool,
    key: Tensor,
    dim: int,
    training: bool,
    with_grad: bool,
) -> tuple[Tensor, Tensor, Tensor, Tensor]:
    flat = host_ids(ids)
    module: Any = MODULES[int(key)]
    if is_bag:
        form_of_bags(module, ids.shape, offsets)
    module._weights()
    call = module._call_for([(flat, None)], training, with_grad, has_graph=False)
    call.prepared = module._calls.form = None
    wanted = Wanted.one(module._banks[0], call.packs[0], regular_form(flat.shape, dim), call.rows[0])
    with profiled("embank::lookup"):
        [rows] = kernels_for([wanted], port.device).forward()
    # The backward pass gets a copy of the ids, since a loader may fill the same buffer again.
    kept = torch.from_numpy(flat.copy())
    is_padding = (
        port.new_zeros(len(flat), dtype=torch.bool) if module._padding() is None else module._is_padding(kept)
    )
    date = call.packs[0].date
    return rows, is_padding, kept, torch.tensor(_NO_DATE if date is None else date, device="cpu")


@_lookup.register_fake
def _(port: Tensor, ids: Tensor, _offsets: Any, _is_bag: bool, _key: Tensor, dim: int, *_modes: bool) -> Any:
    size = ids.numel()
    rows, is_padding = (
        port.new_empty(size, dim, dtype=torch.float32),
        port.new_empty(size, dtype=torch.bool),
    )
    kept, date = (torch.empty(shape, dtype=torch.int64, device="cpu") for shape in ((size,), ()))
    return rows, is_padding, kept, date


@torch.library.custom_op("embank::lookup_gradient", mutates_args=(), **_OPTIONS)
def _lookup_backward(gradient: Tensor, ids: Tensor, date: Tensor, key: Tensor, number: int) -> Tensor:
    """Returns a gradient for the port, which only keeps the compiler from dropping the call.

    The compiler takes the operator for a pure function, and would merge two calls with equal arguments,
    though each adds to the rows' gradient. So every call has a ``number`` of its own.
    """
    refuse_compiled_autograd()
    module, asked = MODULES[int(key)], [(host_ids(ids), None)]
    [packed], [bank] = (
        (module._calls.find_earlier(asked) or new_calls([(module, asked, None)])[0]).packs,
        module._banks,
    )
    if int(date) != _NO_DATE:  # The forward pass's own pack may be forgotten, as it is after a step.
        packed.backdate(int(date))
    wanted = Wanted.one(bank, packed, regular_form(ids.shape, bank.shape[1]), np.empty(0, np.float32))
    with profiled("embank::lookup_backward"):
        _, [sums], largest = kernels_for([wanted], gradient.device).backward([gradient])
    parts = _ARRIVED.setdefault((torch._C._current_graph_task_id(), module._key), _Parts())
    parts.append(Sparse(bank, packed, sums, own_largest=None if largest is None else float(largest[0])))
    after_backward(parts.clear)
    return gradient.new_zeros(1)


@_lookup_backward.register_fake
def _(gradient: Tensor, _ids: Tensor, _date: Tensor, _key: Tensor, _number: int) -> Tensor:
    return gradient.new_empty(1)


def _save_for_backward(ctx: Any, inputs: tuple[Any, ...], output: tuple[Tensor, ...]) -> None:
    ctx.save_for_backward(output[2], output[3], inputs[4])


def _backward(ctx: Any, gradient: Tensor, *_unused: Any) -> tuple[Tensor | None, ...]:
    return _lookup_backward(gradient, *ctx.saved_tensors, next(_BACKWARD_CALLS)), *[None] * 7


_lookup.register_autograd(_backward, setup_context=_save_for_backward)
