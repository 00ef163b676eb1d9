"""A loader's position: its ``state_dict()`` as it would be if ``prefetch`` had not read ahead.

Only the entries that taking a batch changes are ahead. The program may change the others at any time, such as
an epoch's number or the state of the global random generator.
"""

from __future__ import annotations

import io
import pickle
from collections.abc import Callable, Iterator
from copy import deepcopy
from functools import cached_property
from typing import Any

import torch

from embank.torch.prefetching._batch_copy import copy_of

Path = tuple[Any, ...]
"""The keys that lead to an entry of nested dictionaries."""


class Position:
    """A copy of a loader's ``state_dict()``. If that raised, only a program that asks for it is told."""

    def __init__(self, state_dict: Callable[[], Any]) -> None:
        self._state, self._error = None, None
        try:
            self._state = copy_of(state_dict(), deepcopy)
        except Exception as error:
            self._error = repr(error)

    def state(self) -> Any:
        if self._error:
            raise RuntimeError(f"prefetch could not copy the loader's state_dict(): {self._error}")
        return copy_of(self._state, deepcopy)

    def state_with(self, later: Position, but_for: set[Path]) -> Any:
        """The copied state, with ``later``'s values for all entries except those in ``but_for``."""
        state = {"all": self.state()}
        if not later._error:
            for path, value in _entries(later.state()):
                if path in self._bytes and path not in but_for:
                    *outer, last = "all", *path
                    holder = state
                    for key in outer:
                        holder = holder[key]
                    holder[last] = value
        return state["all"]

    def differences(self, other: Position) -> set[Path]:
        return {path for path, _ in self._bytes.items() ^ other._bytes.items()}

    def as_bytes(self) -> bytes:
        return b"".join(self._bytes.values()) if self._state else b""

    @cached_property
    def _bytes(self) -> dict[Path, bytes]:
        return {path: _ByValue.dumps(it) for path, it in _entries(self._state)}


def bytes_of(value: Any) -> bytes:
    return _ByValue.dumps(value)


def _entries(state: Any, path: Path = ()) -> Iterator[tuple[Path, Any]]:
    if isinstance(state, dict) and state:
        for key, it in state.items():
            yield from _entries(it, (*path, key))
    else:
        yield path, state


class _ByValue(pickle.Pickler):
    """Gives equal values equal bytes. A tensor's usual pickle holds its address."""

    @classmethod
    def dumps(cls, value: Any) -> bytes:
        pickler = cls(file := io.BytesIO())
        pickler.fast = True  # Or the bytes would depend on which strings are one object.
        try:
            pickler.dump(value)
        except Exception:  # No save could hold it either, and a program that makes none must go on.
            return b""
        return file.getvalue()

    def reducer_override(self, part: Any) -> Any:
        if not isinstance(part, torch.Tensor):
            return NotImplemented
        return bytes, (part.detach().cpu().flatten().contiguous().view(torch.uint8).numpy().tobytes(),)
