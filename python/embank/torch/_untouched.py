"""Tells whether a batch still holds what it held when it was taken from its loader."""

from __future__ import annotations

import operator
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from functools import partial
from typing import Any

import numpy as np
import torch
from torch import Tensor

from embank._native import fingerprint

Check = Callable[[], bool]

# A batch may refer to anything, its whole data set included.
_MOST_PARTS, _DEEPEST = 4096, 6
_CONTAINERS = Tensor, np.ndarray, list, tuple, Mapping
_USUAL = frozenset([Tensor, np.ndarray, list, tuple, dict])
_PLAIN = frozenset([str, int, float])


class Untouched:
    """Is true while every array in the batch has its values, and every container its arrays.

    Equal addresses would prove nothing, since a loader may put one constant tensor in every batch.
    """

    def __init__(self, batch: Any) -> None:
        self._checks: list[Check] = []
        self._tensors: list[Tensor] = []
        self.arrays: dict[int, Any] = {}
        """NumPy's view of each array and tensor in host memory, by the ``id`` of that."""
        self._seen = seen = dict[int, Any]()
        level = [batch]
        for _ in range(_DEEPEST):
            parts, level = level, []
            for part in parts:
                if (key := id(part)) not in seen and len(seen) < _MOST_PARTS:
                    seen[key] = part
                    level += self._watch(part)
        self._first = self._state()

    def __bool__(self) -> bool:
        return self._state() == self._first and all(check() for check in self._checks)

    def shares_a_part_with(self, other: Untouched) -> bool:
        return not self._seen.keys().isdisjoint(other._seen)

    def _state(self) -> object:
        places = list(map(Tensor.data_ptr, self._tensors)), list(map(Tensor.numel, self._tensors))
        return places, fingerprint(list(self.arrays.values()))

    def _watch(self, part: Any) -> Iterable[Any]:
        """Returns what is inside ``part``."""
        if isinstance(part, list | tuple):
            items = tuple(part)
            if isinstance(part, list):
                self._checks.append(partial(_has_items, part, items))
            if (kinds := set(map(type, items := items[:_MOST_PARTS]))) <= _USUAL:
                return items
            return () if kinds <= _PLAIN else filter(_may_hold_arrays, items)
        if isinstance(part, Tensor):
            self._watch_tensor(part)
        elif isinstance(part, np.ndarray):
            self.arrays[id(part)] = part
        elif _may_hold_arrays(part):
            # Other entries may be counters or caches. Another kind of mapping may make its values anew.
            entries = part if isinstance(part, dict) else getattr(part, "__dict__", None)
            if entries is None:
                return [getattr(part, name, None) for name in getattr(type(part), "__slots__", ())]
            inside = dict(dict.items(entries))
            if not _USUAL.issuperset(map(type, inside.values())):
                inside = {key: it for key, it in inside.items() if _may_hold_arrays(it)}
            get = partial(dict.get, entries)
            self._checks.append(lambda: all(map(operator.is_, map(get, inside), inside.values())))
            return inside.values()
        return ()

    def _watch_tensor(self, tensor: Tensor) -> None:
        if type(tensor) is not Tensor and isinstance(tensor, torch.nn.Parameter):
            return  # Training changes it, and a converted one is on the cluster.
        if (array := _array_of(tensor)) is not None:
            self.arrays[id(tensor)] = array
            self._tensors.append(tensor)
        elif not tensor.is_inference():
            version = tensor._version
            self._checks.append(lambda: tensor._version == version)


def _has_items(now: list[Any], items: tuple[Any, ...]) -> bool:
    return len(now) == len(items) and all(map(operator.is_, now, items))


def _may_hold_arrays(part: Any) -> bool:
    if type(part) is Tensor or isinstance(part, _CONTAINERS):
        return True
    return not callable(part) and (hasattr(part, "__dict__") or hasattr(part, "__slots__"))


def _array_of(tensor: Tensor) -> Any:
    """``None`` if reading would wait for a GPU, NumPy has no such type, or it has no memory of its own."""
    if tensor.is_cpu:
        try:
            return tensor.numpy()
        except (TypeError, RuntimeError):
            with suppress(TypeError, RuntimeError):
                plain = tensor.detach()
                return (plain.view(torch.float16) if plain.dtype == torch.bfloat16 else plain).numpy()
    return None
