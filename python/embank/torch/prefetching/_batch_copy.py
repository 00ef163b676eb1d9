"""Copies a batch, so that its loader may reuse its buffers while the batch waits for its step."""

from __future__ import annotations

import dataclasses
from array import array
from collections import UserDict, UserList, deque
from collections.abc import Callable
from copy import copy
from datetime import date, time, timedelta
from enum import Enum
from numbers import Number
from pathlib import PurePath
from types import FunctionType, MappingProxyType, MemberDescriptorType, SimpleNamespace
from typing import Any
from uuid import UUID

import numpy as np
import torch
from torch import Tensor
from torch.utils import _pytree

_SCALARS = frozenset([type(None), bool, int, float, str, bytes])
_CONSTANTS = (
    *(Number, str, bytes, range, slice, frozenset, Enum, date, time, timedelta, PurePath, UUID),
    *(type, FunctionType, np.generic, np.dtype, torch.dtype, torch.device, torch.layout),
)


def _refuse(part: Any) -> Any:
    raise RuntimeError(
        f"prefetch copies each batch that it reads ahead, and cannot copy a {type(part).__qualname__}. "
        "Make that class a dataclass, or register it with torch.utils._pytree.register_pytree_node. "
        "If the loader never changes a batch that it has yielded, you can pass copy=False instead."
    )


def copy_of(batch: Any, copy_other: Callable[[Any], Any] = _refuse) -> Any:
    """``copy_other`` gets the objects of unknown classes.

    ``deepcopy`` would copy the whole storage behind a slice, and a data set that a batch refers to.
    """
    return _Copier(copy_other).copy(batch)


class _Copier:
    def __init__(self, copy_other: Callable[[Any], Any]) -> None:
        self._copy_other = copy_other
        self._copies: dict[int, tuple[Any, Any]] = {}
        """Each part with its copy, by its ``id``. A part may occur twice, or contain itself."""

    def copy(self, part: Any) -> Any:
        if type(part) in _SCALARS:
            return part
        if known := self._copies.get(id(part)):
            return known[1]
        return self._note(part, self._make(part))

    def _note(self, part: Any, twin: Any) -> Any:
        self._copies[id(part)] = part, twin
        return twin

    def _make(self, part: Any) -> Any:
        kind = type(part)
        if isinstance(part, Tensor):
            return _clone(part)
        if kind is tuple or kind is torch.Size:
            return kind(map(self.copy, part))
        if isinstance(part, tuple) and hasattr(kind, "_make"):  # A named tuple.
            return kind._make(map(self.copy, part))
        if isinstance(part, np.ndarray | np.void):
            twin: Any = copy(part)
            if isinstance(part, np.ndarray) and part.dtype == object:
                for place in np.ndindex(part.shape):
                    twin[place] = self.copy(part[place])
            return twin
        if isinstance(part, dict | list | deque) or _is_record(part):
            return self._fill(self._note(part, copy(part)))
        if isinstance(part, bytearray | array | set):
            return copy(part)
        if kind is MappingProxyType:
            return MappingProxyType(self.copy(dict(part)))
        if node := _pytree.SUPPORTED_NODES.get(kind):
            children, context = node.flatten_fn(part)
            return node.unflatten_fn([self.copy(it) for it in children], context)
        return part if isinstance(part, _CONSTANTS) else self._copy_other(part)

    def _fill(self, twin: Any) -> Any:
        """Replaces what a shallow copy shares with its original."""
        if isinstance(twin, dict):
            dict.update(twin, {key: self.copy(it) for key, it in dict.items(twin)})
        elif isinstance(twin, list | deque) and not _SCALARS.issuperset(map(type, twin)):
            for place, it in enumerate(list(twin)):
                twin[place] = self.copy(it)
        if type(twin) not in (dict, list):
            for name, it in _attributes(twin).items():
                object.__setattr__(twin, name, self.copy(it))
        return twin


def _clone(tensor: Tensor) -> Tensor:
    if tensor.requires_grad or isinstance(tensor, torch.nn.Parameter):
        return tensor  # The program reads its gradient, or trains it.
    is_pinned = tensor.layout is torch.strided and tensor.is_cpu and tensor.is_pinned()
    twin = torch.empty_like(tensor, pin_memory=True).copy_(tensor) if is_pinned else tensor.clone()
    if type(tensor) is Tensor:
        vars(twin).update(vars(tensor))  # `torch.compile` keeps its marks of dynamic sizes there.
    return twin


def _is_record(part: Any) -> bool:
    """Whether its attributes are its contents. All of TorchRec's batches have a ``record_stream``."""
    kind = type(part)
    is_standard = dataclasses.is_dataclass(kind) or issubclass(kind, SimpleNamespace | UserDict | UserList)
    return is_standard or hasattr(kind, "record_stream")


def _attributes(part: Any) -> dict[str, Any]:
    found = dict(vars(part)) if type(part).__dictoffset__ else {}
    for kind in type(part).__mro__:
        if "__slots__" in vars(kind):
            slots = (name for name, it in vars(kind).items() if isinstance(it, MemberDescriptorType))
            found.update((name, getattr(part, name)) for name in slots if hasattr(part, name))
    return found
