"""Keeps a signal's handler from taking the place of a loss, which is reported only once.

Python may run a handler in any `finally` or `__exit__` that an exception passes, even before its first line.
Only the handler itself can see that, so the handlers are wrapped for as long as a loss's exception lives.
"""

import signal
import sys
import threading
import traceback
import weakref
from collections.abc import Callable

from embank._step import is_failure

_alive: "weakref.WeakSet[BaseException]" = weakref.WeakSet()


def protect(loss: BaseException) -> None:
    """Hear from the native module that it is about to raise `loss`. If a handler raises, it calls again."""
    _alive.add(loss)
    weakref.finalize(loss, _unwrap).atexit = False
    for number in _signals():
        if callable(handler := signal.getsignal(number)) and not isinstance(handler, _Wrapped):
            signal.signal(number, _Wrapped(handler))


def raise_loss_before(interruption: BaseException, under_way: BaseException | None) -> None:
    """Raise `under_way` again if it is a loss that `interruption` would hide.

    Once it has left embank's call, the program may be dealing with it. Only an exit with 0 then gives way.
    """
    if under_way is not None and any(under_way is it for it in _alive) and under_way.__traceback__:
        frames = traceback.walk_stack(under_way.__traceback__.tb_frame)
        packages = (frame.f_globals.get("__name__", "").partition(".")[0] for frame, _ in frames)
        if "embank" in packages or not is_failure(interruption):
            raise under_way from interruption


class _Wrapped:
    def __init__(self, handler: Callable[..., object]) -> None:
        self.handler = handler

    def __call__(self, *arguments: object) -> None:
        under_way = sys.exc_info()[1]
        try:
            self.handler(*arguments)
        except BaseException as interruption:
            raise_loss_before(interruption, under_way)
            raise


def _unwrap() -> None:
    for number in () if list(_alive) else _signals():
        if isinstance(wrapped := signal.getsignal(number), _Wrapped):
            signal.signal(number, wrapped.handler)


def _signals() -> set[signal.Signals]:
    """Those whose handlers this thread can set."""
    return signal.valid_signals() if threading.current_thread() is threading.main_thread() else set()
