"""Tells whether a batch still holds what it held when it was taken from its loader."""

from __future__ import annotations

import operator
from collections.abc import Callable, Iterator, Mapping
from functools import partial
from typing import Any

import numpy as np
import torch
from torch import Tensor

Check = Callable[[], bool]

# Of a large array, such as images or a whole graph. A loader that refills it changes most of it.
_VALUES_COMPARED = 4096
# The golden ratio spreads the places over all rows and columns.
_SPREAD = np.arange(_VALUES_COMPARED) * 0.618_033_988_75 % 1
# A batch may refer to anything, its whole data set included.
_MOST_PARTS, _DEEPEST = 4096, 6
_CONTAINERS = Tensor, np.ndarray, list, tuple, Mapping
_PLAIN = frozenset([str, int, float])


class Untouched:
    """Is true while every array in the batch has its values, and every container its arrays.

    Equal addresses would prove nothing, since a loader may put one constant tensor in every batch.
    """

    def __init__(self, batch: Any) -> None:
        self._checks: list[Check] = []
        self._seen = seen = dict[int, Any]()
        level = [batch]
        for _ in range(_DEEPEST):
            new = [it for key, it in dict(zip(map(id, level), level, strict=True)).items() if key not in seen]
            del new[max(_MOST_PARTS - len(seen), 0) :]
            seen.update(zip(map(id, new), new, strict=True))
            others = new if not self._watch_at_once(new) else [it for it in new if type(it) is not Tensor]
            if not (level := [child for part in others for child in self._watch(part)]):
                break

    def __bool__(self) -> bool:
        return all(check() for check in self._checks)

    def shares_a_part_with(self, other: Untouched) -> bool:
        return not self._seen.keys().isdisjoint(other._seen)

    def _watch_at_once(self, parts: list[Any]) -> bool:
        """A batch may have a small tensor for each of hundreds of features. Says whether they are such."""
        tensors = [it for it in parts if type(it) is Tensor]
        try:
            arrays = list(map(Tensor.numpy, tensors))
        except (TypeError, RuntimeError):
            return False
        sizes = list(map(Tensor.numel, tensors))
        if max(sizes, default=0) > 16 * _VALUES_COMPARED:
            return False
        if sum(sizes) > 16 * _VALUES_COMPARED:
            step = sum(sizes) // _VALUES_COMPARED | 1
            arrays = [it[::step] if len(it.shape) else it for it in arrays]

        def state() -> object:
            places = list(map(Tensor.data_ptr, tensors)), list(map(Tensor.numel, tensors))
            return places, list(map(np.ndarray.tobytes, arrays))

        first = state()
        self._checks.append(lambda: state() == first)
        return True

    def _watch(self, part: Any) -> Iterator[Any]:
        """Yields what is inside ``part``."""
        if isinstance(part, Tensor | np.ndarray):
            values = _values_of(part)
            self._checks.append(lambda: _values_of(part) == values)
        elif isinstance(part, list | tuple):
            items = tuple(part)
            if isinstance(part, list):
                self._checks.append(partial(_has_items, part, items))
            if not _PLAIN.issuperset(map(type, items[:_MOST_PARTS])):
                yield from filter(_may_hold_arrays, items[:_MOST_PARTS])
        elif _may_hold_arrays(part):
            # Other entries may be counters or caches. Another kind of mapping may make its values anew.
            entries = part if isinstance(part, dict) else getattr(part, "__dict__", None)
            if entries is None:
                names = getattr(type(part), "__slots__", ())
                yield from (getattr(part, name, None) for name in names)
                return
            inside = {key: it for key, it in dict.items(entries) if _may_hold_arrays(it)}
            self._checks.append(
                lambda: all(map(operator.is_, map(dict(dict.items(entries)).get, inside), inside.values()))
            )
            yield from inside.values()


def _has_items(now: list[Any], items: tuple[Any, ...]) -> bool:
    return len(now) == len(items) and all(map(operator.is_, now, items))


def _may_hold_arrays(part: Any) -> bool:
    if type(part) is Tensor or isinstance(part, _CONTAINERS):
        return True
    return not callable(part) and (hasattr(part, "__dict__") or hasattr(part, "__slots__"))


def _values_of(array: Any) -> object:
    if isinstance(array, torch.nn.Parameter):  # Training changes it, and a converted one is on the cluster.
        return None
    if isinstance(array, Tensor):
        if not array.is_cpu or array.layout != torch.strided or array.is_nested or array.is_quantized:
            return None if array.is_inference() else array._version  # Reading would wait for a GPU.
        try:
            is_brain_float = array.dtype == torch.bfloat16
            array = (array.detach().view(torch.float16) if is_brain_float else array).numpy(force=True)
        except (TypeError, RuntimeError):  # NumPy has no such type, or the tensor has no memory of its own.
            return None if array.is_inference() else array._version
    if array.size > 16 * _VALUES_COMPARED:
        places = (_SPREAD * array.size).astype(np.int64)
        return array.shape, (
            array.reshape(-1)[places] if array.flags.c_contiguous else array.flat[places]
        ).tobytes()
    return array.shape, array.tobytes()
