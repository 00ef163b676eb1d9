"""Finds out how a model wants a table's rows to start, when the table has no weights to import."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

import torch
from torch import Tensor, nn
from torch.overrides import TorchFunctionMode
from torch.utils._python_dispatch import TorchDispatchMode

from embank._config import Init, Normal, Uniform, Zeros

aten = torch.ops.aten


def traced_init(fill: Callable[[Tensor], object], module: nn.Embedding | nn.EmbeddingBag) -> Init | None:
    """The distribution that ``fill`` gives the module's weight, or None if a table has none like it.

    It runs on a tensor without memory, so lambdas and ``xavier_uniform_`` are understood at any size.
    """
    weight = module.weight if module.weight.is_meta else torch.empty(module.weight.shape, device="meta")
    trace = _Trace(weight, module.padding_idx)
    try:
        with torch.no_grad(), _AsIfReal(), trace:
            fill(weight)
    except Exception:  # Also if it needs the tensor's memory, as to assign pretrained vectors.
        return None
    return trace.init


class _Unknown(Exception):
    """Raised in place of an operation, which might otherwise allocate the whole table."""


class _AsIfReal(TorchFunctionMode):
    """Initialisers such as ``trunc_normal_`` return at once for a tensor that admits to having no memory."""

    def __torch_function__(self, call: Any, _types: Any, args: Any = (), kwargs: Any = None) -> Any:
        asked = getattr(call, "__self__", None)
        if asked is Tensor.is_meta:
            return False
        return torch.device("cpu") if asked is Tensor.device else call(*args, **(kwargs or {}))


class _Trace(TorchDispatchMode):
    def __init__(self, weight: Tensor, padding_idx: int | None) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self.init: Init | None = None
        self._whole = _place_of(weight)
        self._padding = None if padding_idx is None else _place_of(weight[padding_idx])

    def __torch_dispatch__(self, op: Any, _types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if op.is_view:
            return op(*args, **(kwargs or {}))
        init = _init_of(op, args[1:])
        if _place_of(args[0]) == self._whole:
            self.init = init
        elif (_place_of(args[0]), init) != (self._padding, Zeros()):  # A table pads with zeros anyway.
            raise _Unknown
        return args[0]


def _init_of(op: Any, given: tuple[Any, ...]) -> Init:
    if op in (aten.normal_.default, aten.uniform_.default):
        first, second = given + (0.0, 1.0)[len(given) :]  # The dispatcher leaves out default arguments.
        return (Normal if op is aten.normal_.default else Uniform)(first, second)
    if op in (aten.zero_.default, aten.fill_.Scalar):
        return Uniform(given[0], given[0]) if any(given) else Zeros()
    raise _Unknown


def _place_of(tensor: Tensor) -> tuple[object, ...]:
    return tensor.untyped_storage(), tensor.storage_offset(), tensor.numel(), tensor.is_contiguous()
