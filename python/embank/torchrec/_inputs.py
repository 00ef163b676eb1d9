"""Gets a ``KeyedJaggedTensor``'s ids into host memory, and finds the batch that a pipeline will use next.

A pipeline moves each batch to its device two steps before its use, and shows it to a module only one step
before. So ``KeyedJaggedTensor.to`` is wrapped: it numbers its results, and keeps the ids on the host.
"""

from __future__ import annotations

import operator
from dataclasses import dataclass
from itertools import count
from typing import Any
from weakref import WeakKeyDictionary, WeakSet, WeakValueDictionary

import numpy as np
import torch
from torchrec import KeyedJaggedTensor

from embank._native import fingerprint
from embank.torch import _device, _patches

READERS: WeakSet[Upcoming] = WeakSet()


@dataclass
class _Move:
    number: int
    copy: Any
    """Of what has left the host, or ``None``."""
    stamp: Stamp | None


_NUMBERS = count()
_MOVES: WeakKeyDictionary[Any, _Move] = WeakKeyDictionary()
_BY_NUMBER: WeakValueDictionary[int, Any] = WeakValueDictionary()


class Upcoming:
    """Guesses a module's next input, since each batch has as many moves. A wrong guess costs only time."""

    def __init__(self) -> None:
        self._latest = self._next = -1
        READERS.add(self)

    def note(self, features: Any) -> None:
        number = move.number if (move := _MOVES.get(features)) else -1
        self._next = 2 * number - self._latest if number > self._latest >= 0 else -1
        self._latest = number

    def take(self) -> Any:
        number, self._next = self._next, -1
        return _BY_NUMBER.get(number)


def on_host(features: Any) -> Any:
    """A copy in host memory, with a bag for each key and sample. It waits for a GPU only if it must."""
    move = _MOVES.get(features)
    copy = move.copy if move and move.stamp and move.stamp.fits(features) else _copy(features)
    return _with_all_samples(copy) if copy.variable_stride_per_key() else copy


class Stamp:
    """Tells whether features still have the ids that they had. In host memory it compares their values."""

    def __init__(self, features: Any) -> None:
        self._keys, self._parts = list(features.keys()), _parts_of(features)
        self._contents = _contents_of(self._parts)
        # Nothing counts the writes to such a tensor.
        self._is_blind = features.values().is_inference() and not features.values().is_cpu

    def fits(self, features: Any) -> bool:
        has_parts = features.keys() == self._keys and all(map(operator.is_, _parts_of(features), self._parts))
        return has_parts and not self._is_blind and _contents_of(self._parts) == self._contents


def _parts_of(features: Any) -> list[Any]:
    inverse = features.inverse_indices_or_none()
    return [features.values(), features.lengths(), features.weights_or_none(), inverse and inverse[1]]


def _contents_of(parts: list[Any]) -> object:
    """Changes when the tensors do. Reading one on a GPU would wait for it, so its writes are counted."""
    tensors = [it for it in parts if it is not None]
    on_cpu = [it.detach() for it in tensors if it.is_cpu]
    arrays = [(it.view(torch.float16) if it.dtype == torch.bfloat16 else it).numpy() for it in on_cpu]
    writes = [it._version for it in tensors if not (it.is_cpu or it.is_inference())]
    contents = fingerprint([np.ascontiguousarray(it).view(np.uint8) for it in arrays])
    return [it.shape for it in tensors], contents, writes


def _copy(features: Any) -> Any:
    def copy(tensor: Any) -> Any:
        return None if tensor is None else tensor.detach().to("cpu", copy=True)

    more = {}
    if features.variable_stride_per_key():
        more["stride_per_key_per_rank"] = features.stride_per_key_per_rank()
        if inverse := features.inverse_indices_or_none():
            more["inverse_indices"] = inverse[0], copy(inverse[1])
    parts = features.values(), features.weights_or_none(), features.lengths()
    return KeyedJaggedTensor(features.keys(), *map(copy, parts), **more)


def _with_all_samples(features: Any) -> Any:
    """A variable batch has each distinct bag once. A lookup removes the duplicates again."""
    if not features.inverse_indices_or_none():
        raise ValueError("features with differing batch sizes need their inverse_indices")
    keys, inverse = features.inverse_indices()
    firsts = dict(zip(features.keys(), features.lengths_offset_per_key(), strict=False))
    bags = (inverse.view(len(keys), -1) + torch.tensor([[firsts[it]] for it in keys])).flatten()
    lengths = features.lengths()[bags].long()
    shifts = (features.offsets()[bags] - (lengths.cumsum(0) - lengths)).repeat_interleave(lengths)
    places, weights = shifts + torch.arange(len(shifts)), features.weights_or_none()
    return KeyedJaggedTensor(
        keys, features.values()[places], None if weights is None else weights[places], lengths
    )


def _move_and_note(to: Any, features: Any, /, *args: Any, **options: Any) -> Any:
    moved = to(features, *args, **options)
    if not torch.compiler.is_compiling() and READERS and type(moved.values()) is torch.Tensor:
        has_left = features.values().is_cpu and not _device.is_host(moved.device())
        kept = (_copy(features), Stamp(moved)) if has_left else (None, None)
        move = _Move(next(_NUMBERS), *kept)
        _MOVES[moved], _BY_NUMBER[move.number] = move, moved
    return moved


_patches.TORCHREC_MOVE_FEATURES.add(_move_and_note)
