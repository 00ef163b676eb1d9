"""Keeps what signal handlers raise, as on Ctrl-C, until a rank can leave without the others losing step.

Their next collective would meet another of its own, and gloo aborts the process if the sizes differ.
"""

from __future__ import annotations

import signal
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from typing import Any, TypeVar

from embank._losses import raise_loss_before

T = TypeVar("T")


class _State(threading.local):
    def __init__(self) -> None:
        self.held: list[BaseException] = []
        self.is_holding = False
        self.let_in_from: float | None = None


_state = _State()


def is_holding() -> bool:
    return _state.is_holding


@contextmanager
def holding() -> Iterator[None]:
    """The handlers still run at once. What they have raised is raised after the block, at the latest."""
    _state.held = held = list[BaseException]()
    try:
        with ExitStack() as handlers:
            is_main = threading.current_thread() is threading.main_thread()
            for number in signal.valid_signals() if is_main else ():
                if callable(handler := signal.getsignal(number)):
                    ours = partial(_hold, held, handler)
                    handlers.callback(_put_back, number, ours, handler)
                    signal.signal(number, ours)
            _state.is_holding = True
            yield
    finally:
        _state.is_holding, _state.held = False, []
        if held:
            raise_loss_before(held[0], sys.exc_info()[1])
            raise held[0]


def raise_held() -> None:
    if _state.held:
        raise _state.held[0]


def let_in(action: Callable[[], T], *, after_s: float = 0) -> T:
    """Runs ``action``, which an interrupt ends if it comes so long after its start, or is the second."""
    try:
        _state.let_in_from = time.monotonic() + after_s
        if not after_s:
            raise_held()
        return action()
    finally:
        _state.let_in_from = None


def _hold(held: list[BaseException], handler: Callable[..., object], *arguments: object) -> None:
    try:
        handler(*arguments)
    except BaseException as error:
        since = _state.let_in_from
        # Whoever has replaced this handler may put it back after the block.
        if held is not _state.held or (since is not None and (held or since <= time.monotonic())):
            _state.let_in_from = None  # Another must not cut short the dealing with this one.
            raise
        held.append(error)


def _put_back(number: int, ours: object, handler: Any) -> None:
    if signal.getsignal(number) is ours:  # A handler may have named its successor.
        signal.signal(number, handler)
