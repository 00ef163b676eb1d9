"""What ``prefetch`` has taken from a loader and not yet yielded, and where the loader would be without that.

This belongs to the loader and not to its wrapper, since programs call ``prefetch`` anew for each epoch, and
pass the loader itself to ``save``.
"""

from __future__ import annotations

import gc
import sys
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from itertools import islice
from types import FunctionType, MethodType, ModuleType
from typing import Any, Literal
from weakref import WeakSet, WeakValueDictionary, finalize

import numpy as np
import torch
from torch.utils.data import DataLoader, IterableDataset

from embank.torch.prefetching._position import Path, Position
from embank.torch.prefetching._tally import Source

AfterStop = Literal["restart", "continue"]

_SEQUENCES: tuple[Any, ...] = list, tuple, range, deque, Sequence, torch.Tensor, np.ndarray
_LIBRARIES = "torch", "torchdata", "accelerate", "embank"
"""Their subclasses of ``DataLoader`` begin a new pass in each loop, as others need not."""
_NOT_USERS = {*_LIBRARIES, *sys.stdlib_module_names, "numpy", "pandas", "pyarrow"} - {"__main__"}
_MOST_PARTS, _LONGEST_LIST = 20_000, 100


def default_after_stop(loader: Any) -> AfterStop | None:
    """It is ``None`` unless the loader's type says that each loop begins a new pass."""
    if isinstance(loader, DataLoader):
        has_stream = isinstance(loader.dataset, IterableDataset)
        has_iterator = any(hasattr(it, "__next__") for it in (loader, loader.sampler, loader.batch_sampler))
        loops = (it for it in type(loader).__mro__ if "__iter__" in vars(it))
        has_own_loop = any(it.__module__.partition(".")[0] not in _LIBRARIES for it in loops)
        return None if has_iterator or has_own_loop or (has_stream and not loader.num_workers) else "restart"
    return "restart" if _is_sequence(loader) else None


def _is_sequence(loader: object) -> bool:
    iterate = getattr(type(loader), "__iter__", None)  # Without one, Python indexes it from 0.
    return iterate is None or any(iterate is it.__iter__ for it in _SEQUENCES)


def _sources_of(loader: Any) -> set[int] | None:
    """The ids of the stateful objects that the loader can reach. It is ``None`` if they may be any."""
    if _is_sequence(loader) and not isinstance(loader, DataLoader):
        return set()
    if isinstance(loader, Iterator) or not (isinstance(loader, DataLoader) or hasattr(loader, "state_dict")):
        return None
    roots = (
        [loader.dataset, loader.sampler, loader.batch_sampler] if isinstance(loader, DataLoader) else [loader]
    )
    seen, queue = {id(it): it for it in roots}, deque(roots)
    while queue and len(seen) < _MOST_PARTS:
        parts = _parts_of(whole := queue.popleft())
        if any(isinstance(it, torch.optim.Optimizer) for it in parts):  # A trainer has all loaders.
            continue
        seen |= (new := {id(it): it for it in parts if id(it) not in seen})
        # So may the owner of a transform.
        queue += () if isinstance(whole, MethodType) else new.values()
    return {key for key, it in seen.items() if hasattr(type(it), "state_dict")}


def _parts_of(value: Any) -> list[Any]:
    """What it refers to, with the global variables that a user's code names, but not all of a long list."""
    if isinstance(value, ModuleType | torch.Tensor | torch.nn.Module):
        return []
    if isinstance(value, type | FunctionType) and str(value.__module__).partition(".")[0] in _NOT_USERS:
        return []
    if isinstance(value, FunctionType):
        named = [value.__globals__[it] for it in value.__code__.co_names if it in value.__globals__]
        return [*named, value.__closure__, value.__defaults__]
    if isinstance(value, list | tuple | dict | set | deque) and len(value) > _LONGEST_LIST:
        return list(islice(value.values() if isinstance(value, dict) else value, _LONGEST_LIST))
    return list(filter(gc.is_tracked, gc.get_referents(value)))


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

    has_lost_track = False
    """Whether the program has dropped a loader that was ahead, and whose sources may be any."""

    def __init__(self) -> None:
        self.source = Source()
        self.loops: WeakSet[Any] = WeakSet()
        """The loops over ``prefetch`` that may still ask for a batch."""
        self.yielded: Position | None = None
        """The position after the last batch that a loop has had, if the loader is beyond that."""
        self.taken: Position | None = None
        """The position in which ``prefetch`` has left the loader."""
        self.moving: set[Path] = set()
        """The entries of the loader's state that taking a batch has changed."""
        self.is_beyond_loop = False
        """Whether the loader has given more than the latest loop has had, be it only its end."""
        self.is_missing = False
        """Whether the loader is a copy of one that was ahead."""
        self._held = Held()
        self._loader: object = None
        self._sources: set[int] | None = set()

    def __del__(self) -> None:
        if self.is_beyond_loop and self._sources is None:
            type(self).has_lost_track = True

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

    def begin(
        self, loader: object, after_stop: AfterStop | None, state_dict: Callable[[], Any] | None
    ) -> Held:
        """Returns what a new loop yields before it reads from the loader."""
        if after_stop != "restart" and self.is_ahead():
            self._check_continuing(after_stop, state_dict)
        _release_unused()
        self._sources = _sources_of(loader)
        if after_stop != "restart" and self._loader is not None:
            _KEPT.add(self)
        if after_stop == "continue":
            return self._held
        self.yielded, self.is_missing, self.is_beyond_loop = None, False, False
        if after_stop is None and isinstance(loader, Iterator):  # All loops over it draw on one stream.
            self._held.raised.clear()
            return self._held
        self._held = Held()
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
        if state_dict and self.taken and self.taken.differences(Position(state_dict)):
            raise RuntimeError(
                "the loader's state_dict() has changed since prefetch read ahead in it, so the batches that "
                "it holds may not come next. To load a position, call load_state_dict() on the result of "
                "prefetch(). To go on regardless, keep one iter() of that result."
            )

    def end(self) -> None:
        """A loop has met the loader's end."""
        _KEPT.discard(self)

    def state(self, state_dict: Callable[[], Any]) -> Any:
        """The program may have gone on with the loader itself, or given it another position."""
        if not (self.yielded and self.taken) or self.has_moved(now := Position(state_dict)):
            return state_dict()
        if not self.loops and (changed := self._entries_ahead() & self.taken.differences(now)):
            raise RuntimeError(
                "the loader's position is not known. A loop over prefetch has left it ahead, and the "
                f"entries {[*changed]} of its state have changed since. Save inside the loop. To load a "
                "position, call load_state_dict() on the result of prefetch()."
            )
        return self.yielded.state_with(now, but_for=self.moving)

    def has_moved(self, now: Position) -> bool:
        """Whether something other than ``prefetch`` has changed all the entries that were ahead."""
        ahead = self._entries_ahead()
        return bool(self.taken and ahead and ahead <= self.taken.differences(now))

    def _entries_ahead(self) -> set[Path]:
        return self.moving & self.yielded.differences(self.taken) if self.yielded and self.taken else set()

    def drop(self) -> None:
        """The loader has been given another position."""
        for held in self._held, *(it.held for it in self.loops):
            held.batches.clear()
            held.raised.clear()
        self.yielded, self.is_missing, self.is_beyond_loop = None, False, False
        skip, self.source.loads = self.source.skip, self.source.loads + 1
        skip.batches = skip.loops = skip.in_loops = 0


_BY_LOADER: WeakValueDictionary[int, ReadAhead] = WeakValueDictionary()
_KEPT: set[ReadAhead] = set()
"""Keeps the batches of built-in iterators, such as a ``map``, for a wrapper that is yet to be made."""


def _release_unused() -> None:
    """Drops the batches of built-in iterators that the program no longer has.

    Such an iterator takes no weak reference, so only its reference count shows that.
    """
    alone = ReadAhead()
    alone._loader = object()
    _KEPT.difference_update(
        [it for it in _KEPT.copy() if sys.getrefcount(it._loader) <= sys.getrefcount(alone._loader)]
    )


def _forget(key: int, _kept_until_now: ReadAhead) -> None:
    _BY_LOADER.pop(key, None)


def known(loader: object) -> ReadAhead | None:
    return _BY_LOADER.get(id(loader))


def state_dict_of(stateful: Any) -> Any:
    """Its ``state_dict()``, as of the last batch that a loop has had if it is a loader that is ahead."""
    found = known(stateful)
    return found.state(stateful.state_dict) if found else stateful.state_dict()


def may_be_ahead_unseen(loader: object) -> bool:
    """Whether ``prefetch`` was not given this loader, but is ahead in something that may draw on it."""
    if id(loader) in _BY_LOADER:
        return False
    sources = (it._sources for it in list(_BY_LOADER.values()) if it.is_beyond_loop)
    return ReadAhead.has_lost_track or any(it is None or id(loader) in it for it in sources)


def drop_read_ahead(stateful: object) -> None:
    """To be called when a state has been loaded into something that may be a loader."""
    if found := known(stateful):
        found.drop()
