"""What ``prefetch`` has taken from a loader and not yet yielded, and where the loader would be without that.

This belongs to the loader and not to its wrapper, since programs call ``prefetch`` anew for each epoch, and
pass the loader itself to ``save``.
"""

from __future__ import annotations

import io
import pickle
import sys
from collections import deque
from collections.abc import Callable, Sequence
from copy import deepcopy
from dataclasses import dataclass, field
from typing import Any, Literal
from weakref import WeakSet, WeakValueDictionary, finalize

import numpy as np
import torch
from torch.utils.data import DataLoader, IterableDataset

from embank.torch._batch_copy import copy_of

AfterStop = Literal["restart", "continue"]

_SEQUENCES: tuple[Any, ...] = list, tuple, range, deque, Sequence, torch.Tensor, np.ndarray


def default_after_stop(loader: Any) -> AfterStop | None:
    """It is ``None`` unless the loader's type says that each loop begins a new pass."""
    if isinstance(loader, DataLoader):
        has_stream = isinstance(loader.dataset, IterableDataset)
        has_iterator = any(hasattr(it, "__next__") for it in (loader, loader.sampler, loader.batch_sampler))
        return None if has_iterator or (has_stream and not loader.num_workers) else "restart"
    iterate = getattr(type(loader), "__iter__", None)  # Without one, Python indexes it from 0.
    return "restart" if iterate is None or any(iterate is it.__iter__ for it in _SEQUENCES) else None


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

    def is_same_as(self, other: Position) -> bool:
        return _ByValue.dumps(self._state) == _ByValue.dumps(other._state)


class _ByValue(pickle.Pickler):
    """Gives equal states equal bytes. A tensor's usual pickle holds its address."""

    @classmethod
    def dumps(cls, state: Any) -> bytes:
        pickler = cls(file := io.BytesIO())
        pickler.fast = True  # Or the bytes would depend on which strings are one object.
        pickler.dump(state)
        return file.getvalue()

    def reducer_override(self, part: Any) -> Any:
        return (list, (part.flatten().tolist(),)) if isinstance(part, torch.Tensor) else NotImplemented


@dataclass(eq=False)
class Held:
    """What a loader has given, and no loop has had yet."""

    batches: deque[Any] = field(default_factory=deque)
    raised: list[Exception] = field(default_factory=list)
    """What the loader has raised after those batches, be it only ``StopIteration``."""

    def has_data(self) -> bool:
        return bool(self.batches) or any(not isinstance(it, StopIteration) for it in self.raised)


class ReadAhead:
    """All that is known of one loader."""

    def __init__(self) -> None:
        self.loops: WeakSet[Any] = WeakSet()
        """Those that may still ask for a batch."""
        self.yielded: Position | None = None
        """The position after the last batch that a loop has had, if the loader is beyond that."""
        self.taken: Position | None = None
        """The position in which ``prefetch`` has left the loader."""
        self.is_missing = False
        """Whether the loader is a copy of one that was ahead."""
        self._held = Held()
        self._loader: object = None

    @staticmethod
    def of(loader: object) -> ReadAhead:
        if (found := _BY_LOADER.get(id(loader))) is None:
            found = _BY_LOADER[id(loader)] = ReadAhead()
            try:
                finalize(loader, _forget, id(loader), found)
            except TypeError:  # It takes no weak reference, so its wrappers and `_KEPT` keep this.
                found._loader = loader
        return found

    def is_ahead(self) -> bool:
        return self.is_missing or self._held.has_data()

    def begin(self, after_stop: AfterStop | None, state_dict: Callable[[], Any] | None) -> Held:
        """Returns what a new loop yields before it reads from the loader."""
        if after_stop != "restart" and self.is_ahead():
            self._check_continuing(after_stop, state_dict)
        _release_unused()
        if after_stop != "restart" and self._loader is not None:
            _KEPT.add(self)
        if after_stop == "continue":
            return self._held
        self._held, self.yielded, self.is_missing = Held(), None, False
        return Held() if after_stop == "restart" else self._held

    def _check_continuing(self, after_stop: AfterStop | None, state_dict: Callable[[], Any] | None) -> None:
        if self.is_missing:
            raise RuntimeError(
                "this prefetch was copied or pickled while it held batches of its loader, which the copy "
                'lacks. Pass after_stop="restart" if each loop begins a new pass, or save its state_dict().'
            )
        if after_stop is None:
            raise RuntimeError(
                "an earlier loop over this loader stopped after prefetch had taken more batches from it. "
                'Pass after_stop="restart" to prefetch() if a new loop begins a new pass or you have rewound '
                'the loader, and after_stop="continue" if it goes on where the last loop stopped.'
            )
        if state_dict and self._has_moved(state_dict):
            raise RuntimeError(
                "the loader's state_dict() has changed since prefetch read ahead in it, so the batches that "
                "it holds may not come next. To load a position, call load_state_dict() on the result of "
                "prefetch(). To go on regardless, keep one iter() of that result."
            )

    def end(self) -> None:
        """A loop has met the loader's end."""
        _KEPT.discard(self)

    def state(self, state_dict: Callable[[], Any]) -> Any:
        """After a loop has been left, the program may have gone on with the loader itself."""
        if self.yielded and (self.loops or not self._has_moved(state_dict)):
            return self.yielded.state()
        return state_dict()

    def _has_moved(self, state_dict: Callable[[], Any]) -> bool:
        return self.taken is not None and not self.taken.is_same_as(Position(state_dict))

    def drop(self) -> None:
        """The loader has been given another position."""
        for held in self._held, *(it.held for it in self.loops):
            held.batches.clear()
            held.raised.clear()
        self.yielded, self.is_missing = None, False


_BY_LOADER: WeakValueDictionary[int, ReadAhead] = WeakValueDictionary()
_KEPT: set[ReadAhead] = set()
"""Keeps the batches of built-in iterators, such as a ``map``, for a wrapper that is yet to be made."""


def _release_unused() -> None:
    """Such an iterator takes no weak reference, so only its count shows that the program has dropped it."""
    alone = ReadAhead()
    alone._loader = object()
    _KEPT.difference_update(
        [it for it in _KEPT.copy() if sys.getrefcount(it._loader) <= sys.getrefcount(alone._loader)]
    )


def _forget(key: int, _kept_until_now: ReadAhead) -> None:
    _BY_LOADER.pop(key, None)


def state_dict_of(stateful: Any) -> Any:
    """Its ``state_dict()``, as of the last batch that a loop has had if it is a loader that is ahead."""
    found = _BY_LOADER.get(id(stateful))
    return found.state(stateful.state_dict) if found else stateful.state_dict()


def drop_read_ahead(stateful: object) -> None:
    """To be called when a state has been loaded into something that may be a loader."""
    if found := _BY_LOADER.get(id(stateful)):
        found.drop()
