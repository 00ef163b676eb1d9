"""A module's calls: those that are expected, those whose rows are at hand, and those that may be repeated."""

from __future__ import annotations

import threading
from collections import deque
from collections.abc import Sequence
from typing import TYPE_CHECKING
from weakref import ref

from embank.torch._lookup import Call, Key, batches_of, deduplicate

if TYPE_CHECKING:
    from embank.torch._table_module import TableModule

Shapes = list[tuple[int, ...] | None]
"""For each of a module's banks, the form in which it wants the rows: see ``Wanted.shape``."""

MAX_BATCHES_AHEAD = 32
# Reentrant activation checkpointing runs its first pass without a graph that could keep the rows.
_CALLS_KEPT_WITHOUT_GRAPH = 8


class Watch:
    """The calls that one thread makes to some modules, from when this is made until it is stopped."""

    def __init__(self, owner: object, modules: Sequence[TableModule], *, only_training: bool = False) -> None:
        """It takes the place of any that `owner` has on this thread."""
        self._modules, self._only_training = {it._key: it for it in modules}, only_training
        self._watchers, self._owner = WATCHERS.by_id, id(owner)
        self.calls: list[Request] = []
        self.in_train_mode: set[TableModule] = set()
        """The modules that were so at the first of the calls."""
        self._watchers[self._owner] = self

    def note(self, module: TableModule, key: Key, training: bool) -> None:
        if module._key in self._modules and (training or not self._only_training):
            if not self.calls:
                self.in_train_mode = {it for it in self._modules.values() if it.training}
            self.calls.append((module, key))

    def stop(self) -> None:
        self._watchers.pop(self._owner, None)


class _Watchers(threading.local):
    """Those who are learning to guess this thread's calls."""

    def __init__(self) -> None:
        self.by_id: dict[int, Watch] = {}


WATCHERS = _Watchers()


class Calls(threading.local):
    """The calls of one module that have been guessed, and those that a backward pass may repeat.

    Each thread has its own attributes, for the ``forward`` that it is in. All threads share the slots.
    """

    __slots__ = ("_earlier", "_expected", "_lock", "_without_graph")

    def __init__(self) -> None:
        self.ready: list[Call] = []
        """Calls whose rows were asked for at the start of the model's ``forward``."""
        self.shapes: Shapes = []
        """How the latest call wanted its rows."""
        if hasattr(self, "_lock"):  # `threading.local` calls this again in each thread.
            return
        self._lock = threading.Lock()
        self._expected: deque[Call] = deque(maxlen=MAX_BATCHES_AHEAD + 1)
        self._earlier: list[ref[Call]] = []
        self._without_graph: deque[Call] = deque(maxlen=_CALLS_KEPT_WITHOUT_GRAPH)

    def expect(self, call: Call) -> None:
        with self._lock:
            self._expected.append(call)

    def forget_upcoming(self) -> None:
        self.ready.clear()
        with self._lock:
            self._expected.clear()

    def take_expected(self, key: Key) -> Call | None:
        with self._lock:
            for call in self._expected:
                if call.key == key:
                    # Anything older belongs to a batch that the training loop skipped.
                    while self._expected.popleft() is not call:
                        pass
                    return call
        return None

    def take_ready(self, key: Key, for_training: bool) -> Call | None:
        for call in self.ready:
            if call.is_for_training == for_training and call.key == key:
                self.ready.remove(call)
                return call
        return None

    def remember(self, call: Call, is_training: bool, has_graph: bool) -> None:
        """A call is remembered for as long as its autograd graph lives."""
        with self._lock:
            self._earlier[:] = [it for it in self._earlier if it()]
            self._earlier.append(ref(call))
        if is_training and not has_graph:
            self._without_graph.append(call)

    def forget(self) -> None:
        """After a step. Rows that were fetched ahead, or for an earlier pass, would lack it."""
        self.ready.clear()
        with self._lock:
            self._earlier.clear()
            self._without_graph.clear()

    def find_earlier(self, key: Key) -> Call | None:
        with self._lock:
            return next((call for it in reversed(self._earlier) if (call := it()) and call.key == key), None)


Request = tuple["TableModule", Key]
"""A module, and its ids for each of its tables."""


def new_calls(requests: Sequence[Request]) -> list[Call]:
    return deduplicate(
        [(it._banks, key, it.padding_idx if it._pads_with_zeros else None) for it, key in requests]
    )


def begin_calls(requests: Sequence[Request], training: bool) -> list[Call]:
    """The call of each request, which has no rows yet. In training it is the prefetched one, if any."""
    found = [module._calls.take_expected(key) if training else None for module, key in requests]
    missing = [request for request, call in zip(requests, found, strict=True) if call is None]
    made = iter(new_calls(missing) if missing else ())
    return [call or next(made) for call in found]


def expect_calls(requests: Sequence[Request]) -> list[Call]:
    """Makes calls ahead of time. Each module keeps its own until it is given those ids."""
    calls = new_calls(requests)
    for (module, _), call in zip(requests, calls, strict=True):
        module._calls.expect(call)
        call.was_prefetched = True
    return calls


def announce(calls: Sequence[Call], steps_ahead: int) -> None:
    if wanted := batches_of([it for call in calls for it in call.lookups]):
        wanted[0][0].client.prefetch_many(wanted, steps_ahead=steps_ahead)
