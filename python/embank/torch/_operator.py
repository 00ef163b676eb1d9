"""The lookup as a ``torch.library`` operator, so that ``torch.compile`` needs no graph break for it.

The number of distinct rows depends on the ids, and a compiled graph wants shapes that follow from its
inputs' shapes. So the operator returns a vector for every id, and the graph pools those.
"""

from __future__ import annotations

from itertools import count
from typing import Any

import torch
from torch import Tensor

from embank.torch._anchor import WIDTH, anchor_gradient
from embank.torch._device import to_device
from embank.torch._gradients import BackwardPass, will_accumulate
from embank.torch._lookup import host_ids, key_of
from embank.torch._pooling import bag_lengths, on_device
from embank.torch._table_module import MODULES, TableModule, new_calls
from embank.torch._tracing import refuse_export

# A CUDA graph would replay the kernels without asking the cluster. Older versions lack the tag.
_OPTIONS: dict[str, Any] = (
    {"tags": [torch.Tag.cudagraph_unsafe]} if hasattr(torch.Tag, "cudagraph_unsafe") else {}
)

_BACKWARD_CALLS = count()


def traceable_lookup(
    module: TableModule, ids: Tensor, bags: tuple[Tensor | None, bool] | None = None
) -> tuple[Tensor, Tensor]:
    """Returns float32 of shape ``(ids.numel(), dim)``, and which of those ids are padding.

    ``bags`` are the offsets and ``include_last_offset``, if they are to be checked.
    """
    refuse_export(*module._gradients.names)
    offsets, include_last_offset = bags or (None, None)
    training, dim, with_grad = module._is_training_call(), module.tables[0].dim, torch.is_grad_enabled()
    rows, is_padding, _ = _lookup(
        module.anchor, ids, offsets, include_last_offset, module._key, dim, training, with_grad
    )
    return rows, is_padding


@torch.library.custom_op("embank::lookup", mutates_args=(), **_OPTIONS)
def _lookup(
    anchor: Tensor,
    ids: Tensor,
    offsets: Tensor | None,
    include_last_offset: bool | None,
    key: int,
    dim: int,
    training: bool,
    with_grad: bool,
) -> tuple[Tensor, Tensor, Tensor]:
    if include_last_offset is not None:
        bag_lengths(ids, offsets, include_last_offset)
    flat = host_ids(ids)
    call = MODULES[key]._call_for(key_of([flat]), training, with_grad, has_graph=False)
    [lookup] = call.lookups
    rows, indices = on_device(call, lookup, anchor)
    # The backward pass gets a copy of the ids, since a loader may fill the same buffer again.
    return rows.index_select(0, indices), indices == len(lookup.batch), torch.from_numpy(flat.copy())


@_lookup.register_fake
def _(anchor: Tensor, ids: Tensor, _offsets: Any, _last: Any, _key: int, dim: int, *_modes: bool) -> Any:
    size = ids.numel()
    rows, is_padding = (
        anchor.new_empty(size, dim, dtype=torch.float32),
        anchor.new_empty(size, dtype=torch.bool),
    )
    return rows, is_padding, torch.empty(size, dtype=torch.int64, device="cpu")


@torch.library.custom_op("embank::lookup_gradient", mutates_args=(), **_OPTIONS)
def _lookup_backward(
    gradient: Tensor, ids: Tensor, key: int, dtype: torch.dtype, height: int, number: int
) -> Tensor:
    """Returns the anchor's gradient, which is also what keeps the compiler from dropping the call.

    The compiler takes the operator for a pure function, and would merge two calls with equal arguments,
    though each adds to the rows' gradient. So every call has a ``number`` of its own.
    """
    module, flat, backward = MODULES[key], key_of([host_ids(ids)]), BackwardPass.current()
    inputs = (node for node, _ in torch._C._current_autograd_node().next_functions)
    anchors = (node for node in inputs if getattr(node, "variable", None) is module.anchor)
    if all(will_accumulate(module, node) for node in anchors):
        [lookup] = (module._calls.find_earlier(flat) or new_calls([(module, flat)])[0]).lookups
        indices = to_device(torch.from_numpy(lookup.indices), gradient.device)
        of_rows = gradient.new_zeros(len(lookup.batch) + 1, gradient.shape[1]).index_add_(
            0, indices, gradient
        )
        gradient = of_rows[:-1]
        backward.accumulate(module, 0, lookup.batch, gradient)
    return anchor_gradient(gradient, dtype, height).to(dtype)


@_lookup_backward.register_fake
def _(gradient: Tensor, _ids: Tensor, _key: int, dtype: torch.dtype, height: int, _number: int) -> Tensor:
    return gradient.new_empty(height, WIDTH, dtype=dtype)


def _save_for_backward(ctx: Any, inputs: tuple[Any, ...], output: tuple[Tensor, ...]) -> None:
    ctx.key, ctx.dtype, ctx.height = inputs[4], inputs[0].dtype, inputs[0].shape[0]
    ctx.save_for_backward(output[2])


def _backward(ctx: Any, gradient: Tensor, *_unused: Any) -> tuple[Tensor | None, ...]:
    ids, number = ctx.saved_tensors[0], next(_BACKWARD_CALLS)
    return _lookup_backward(gradient, ids, ctx.key, ctx.dtype, ctx.height, number), *[None] * 7


_lookup.register_autograd(_backward, setup_context=_save_for_backward)
