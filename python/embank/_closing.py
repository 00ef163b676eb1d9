"""Closing a connection, whether the program asks for it, drops its client, or just ends."""

import atexit
import math
import multiprocessing.util
import os
import sys
import weakref
from collections.abc import Callable
from typing import Any, TextIO

from embank import _native
from embank._errors import HistoryChanged, UpdatesLost
from embank._step import OpenStep, close_and_report

# Someone who pressed Ctrl-C because the cluster is down does not want to sit out the timeout.
_SECONDS_AFTER_CTRL_C = 2.0
# What Python itself exits with when it cannot flush its output at the end.
_STATUS_OF_A_FAILED_FLUSH = 120

# The processes in which a flush failed with no caller to tell. A forked child inherits this set.
_failed_pids: set[int] = set()


class Connection:
    """A native client that is closed at the latest when `owner` is collected, or when the program ends.

    It holds no reference to `owner`, which could otherwise never be collected.
    """

    def __init__(self, native: _native.Client, owner: object, on_close: Callable[[], None] | None) -> None:
        self.native = native
        self.open_steps: list[OpenStep] = []
        self._on_close = on_close
        self._is_open = True
        self._finalizer = weakref.finalize(owner, self._close_unasked, None)
        self._finalizer.atexit = False
        atexit.register(self._close_at_exit)
        if multiprocessing.parent_process():
            # Its forked children end without running atexit's functions.
            multiprocessing.util.Finalize(None, self._close_at_exit, exitpriority=0)

    def close(self, cause: BaseException | None) -> None:
        """Flush and disconnect. `cause` is the exception, if any, that ends the client's use."""
        was_open, self._is_open = self._is_open, False
        if not was_open or self.native.is_forked():
            return
        self._finalizer.detach()
        atexit.unregister(self._close_at_exit)
        timeout = _SECONDS_AFTER_CTRL_C if isinstance(cause, KeyboardInterrupt) else math.inf
        try:
            close_and_report(lambda: self.native.close(timeout), self.open_steps, cause)
        finally:
            if self._on_close:
                self._on_close()

    def _close_at_exit(self) -> None:
        self._close_unasked(getattr(sys, "last_value", None))

    def _close_unasked(self, cause: BaseException | None) -> None:
        try:
            self.close(cause)
        except BaseException as error:
            # A restore would have undone these updates even if they had been flushed, so nothing has failed.
            if isinstance(error, UpdatesLost) and isinstance(error.reason, HistoryChanged):
                raise
            _failed_pids.add(os.getpid())
            if multiprocessing.parent_process():
                multiprocessing.util.Finalize(None, _exit_child, exitpriority=-sys.maxsize)
            raise  # Python prints it and carries on.


@atexit.register  # Registered before any connection's function, so it runs after them all.
def _set_exit_status() -> None:
    # Exceptions are ignored this late, and `os._exit` would skip other libraries' clean-up and leave open
    # files unwritten. But Python documents that a standard stream's failed last flush sets the status.
    if os.getpid() in _failed_pids:
        sys.stderr = _FailsItsLastFlush(sys.stderr)


class _FailsItsLastFlush:
    def __init__(self, stream: TextIO) -> None:
        self._stream = stream

    def __getattr__(self, name: str) -> Any:
        return getattr(self._stream, name)

    def flush(self) -> None:
        self._stream.flush()
        if sys.is_finalizing():
            raise OSError("updates to an embank table were lost")


def _exit_child() -> None:
    sys.stdout.flush()
    sys.stderr.flush()
    os._exit(_STATUS_OF_A_FAILED_FLUSH)
