"""Closing a connection, whether the program asks for it, drops its client, or just ends."""

import atexit
import math
import multiprocessing.util
import os
import sys
import threading
import traceback
import weakref
from collections.abc import Callable
from contextlib import ExitStack, suppress
from typing import Any, TextIO

from embank import _native
from embank._background import Background
from embank._errors import Unavailable
from embank._harms import Harms
from embank._special_ids import SpecialIds
from embank._step import OpenStep, close_and_report

# Someone who pressed Ctrl-C because the cluster is down does not want to sit out the timeout.
_SECONDS_AFTER_CTRL_C = 2.0
# What Python itself exits with when it cannot flush its output at the end.
_STATUS_OF_A_FAILED_FLUSH = 120

# The processes in which a flush failed with no caller to tell. A forked child inherits this set.
_failed_pids: set[int] = set()
_open_connections: "set[Connection]" = set()
# The connections that threads have made in a child of `multiprocessing` after its target had returned.
_late_connections: "weakref.WeakSet[Connection]" = weakref.WeakSet()
_LAST_THREAD = "embank-last"


class Connection:
    """A native client that is closed at the latest when `owner` is collected, or when the program ends.

    It holds no reference to `owner`, which could otherwise never be collected. Nothing is unregistered until
    the flush is over, so a close that a signal has kept from beginning is still made in the end.
    """

    def __init__(
        self,
        native: _native.Client,
        owner: object,
        harms: Harms,
        background: Background,
        on_close: Callable[[], None] | None,
        timeout: float,
    ) -> None:
        self.special_ids, self._timeout = SpecialIds(native), timeout
        self.native, self.harms, self._background = native, harms, background
        self.open_steps: list[OpenStep] = []
        self._on_close = on_close
        self._is_released = self._is_closing = False
        # Whoever closes waits for any thread that is at it already, or the program could end in mid-flush.
        self._closing = threading.RLock()
        self._finalizer = weakref.finalize(owner, self._close_unasked, None)
        self._finalizer.atexit = False
        atexit.register(self._close_at_exit)
        _open_connections.add(self)
        self._child_finalizer: multiprocessing.util.Finalize[None] | None = None
        if multiprocessing.parent_process():
            self._close_with_child()
        # A child imports its modules before it knows that it is one, and then forgets all finalizers.
        multiprocessing.util.register_after_fork(self, Connection._close_with_child)

    @property
    def is_closed(self) -> bool:
        """Whether there is nothing left to close in this process."""
        return self._is_released or self.native.is_forked()

    def close(self, cause: BaseException | None) -> None:
        """Flush and disconnect. `cause` is the exception, if any, that ends the client's use."""
        if self.native.is_forked():
            return
        try:
            self._close(cause)
        except SystemExit:  # From a signal's handler.
            self._background.raise_failure()
            raise
        self._background.raise_failure()

    def _close(self, cause: BaseException | None) -> None:
        timeout = _SECONDS_AFTER_CTRL_C if isinstance(cause, KeyboardInterrupt) else math.inf
        try:
            self.await_background(cause)
        finally:
            try:
                close_and_report(
                    lambda: self._close_native(cause is not None, timeout), self.open_steps, cause
                )
                with suppress(*((Unavailable,) if cause else ())):  # That job has failed as it is.
                    self.special_ids.finish(0 if cause else self._timeout)
            finally:
                with self._closing:
                    if self.native.is_closed() and not (self._is_closing or self._is_released):
                        self._release()

    def await_background(self, cause: BaseException | None) -> None:
        """Let the saves that are under way end, unless the `cause` of the close is Ctrl-C."""
        if self.is_closed or isinstance(cause, KeyboardInterrupt) or not self._background.is_busy():
            return
        with ExitStack() as stack:
            stack.callback(self._background.wait)
            stack.callback(self.deliver_before_background)
            for step in list(self.open_steps) if cause else ():
                stack.callback(self.close_job, step, cause)

    def deliver_before_background(self) -> None:
        """After a notice of pre-emption there may be time to deliver the updates, but not for a save."""
        if not self.is_closed and self._background.is_busy():
            self.native.deliver()

    def close_job(self, step: OpenStep, cause: BaseException | None) -> None:
        """Leave the job that `step` is of, and flush."""

        def close_native() -> None:
            with self._closing:
                step.job.close(cause is not None)

        if self.native.is_forked():
            return
        try:
            close_and_report(close_native, [step], cause)
        finally:
            if step.is_closed:
                with suppress(ValueError):
                    self.open_steps.remove(step)

    def _close_native(self, at_once: bool, timeout: float) -> None:
        with self._closing:
            was_closing = self._is_closing  # Then this is a signal handler, in the middle of the flush.
            try:
                self._is_closing = True
                self.native.close(at_once, timeout)
            finally:
                self._is_closing = was_closing

    def _release(self) -> None:
        self._is_released = True
        self._finalizer.detach()
        atexit.unregister(self._close_at_exit)
        _open_connections.discard(self)
        if self._child_finalizer:
            self._child_finalizer.cancel()
        if self._on_close:
            self._on_close()

    def _close_with_child(self) -> None:
        """The forked children of `multiprocessing` end without running atexit's functions."""
        if self.is_closed:
            return
        if multiprocessing.util.is_exiting() and threading.current_thread() is not threading.main_thread():
            # It is too late for a finalizer, but the child still waits for its threads.
            _late_connections.add(self)
            _start_last_thread()
        else:
            self._child_finalizer = multiprocessing.util.Finalize(None, self._close_at_exit, exitpriority=0)

    def _close_at_exit(self) -> None:
        self._close_unasked(getattr(sys, "last_value", None))

    def _close_unasked(self, cause: BaseException | None) -> None:
        try:
            self.close(cause)
        except BaseException:
            _failed_pids.add(os.getpid())
            if multiprocessing.parent_process():
                _set_childs_exit_status()
            raise  # Python prints it and carries on.
        if not self.native.is_forked():
            self.harms.check_after_close(may_raise=True)


class _AfterExitHandlers:
    """Closes the connections that exit handlers have made.

    Python never runs a handler that another one registers. But once all have run it lets go of their
    arguments, of which this is one.
    """

    is_registered = False

    def __init__(self) -> None:
        self._has_run = False
        _AfterExitHandlers.is_registered = True
        atexit.register(_AfterExitHandlers._run, self)

    def _run(self) -> None:
        self._has_run = True
        _set_exit_status()

    def __del__(self) -> None:
        type(self).is_registered = False
        # A caller that has not run the handlers is only forgetting them, as after a fork.
        if self._has_run or sys._getframe().f_back is None:
            _close_all(list(_open_connections))
            _set_exit_status()
        caller, main = threading.current_thread(), threading.main_thread()
        if caller is not main and not caller.daemon and not main.is_alive():
            _start_last_thread()  # `_before_exit_handlers` has had its turn.


def _before_exit_handlers() -> None:
    """Make up for a program that has run or cleared the handlers early, after which Python has none."""
    if not _AfterExitHandlers.is_registered:
        _AfterExitHandlers()
    if multiprocessing.parent_process() and multiprocessing.util.is_exiting():  # One ran the finalizers.
        _late_connections.update(it for it in list(_open_connections) if not it.is_closed)
        if _late_connections or os.getpid() in _failed_pids:
            _start_last_thread()


def _before_joining_threads() -> None:
    """Python waits for the thread of a background save before it runs any exit handler."""
    for connection in list(_open_connections):
        with suppress(SystemExit):  # The program is ending as it is.
            connection.deliver_before_background()


def _set_exit_status() -> None:
    # Exceptions are ignored this late, and `os._exit` would skip other libraries' clean-up and leave open
    # files unwritten. But Python documents that a standard stream's failed last flush sets the status.
    if os.getpid() in _failed_pids and not isinstance(sys.stderr, _FailsItsLastFlush):
        sys.stderr = _FailsItsLastFlush(sys.stderr)


# Registered before any connection's function, so it runs after them all.
_AfterExitHandlers()
with suppress(RuntimeError):  # The interpreter is shutting down.
    threading._register_atexit(_before_joining_threads)  # type: ignore[attr-defined]
    threading._register_atexit(_before_exit_handlers)  # type: ignore[attr-defined]


class _FailsItsLastFlush:
    def __init__(self, stream: TextIO) -> None:
        self._stream = stream

    def __getattr__(self, name: str) -> Any:
        return getattr(self._stream, name)

    def flush(self) -> None:
        self._stream.flush()
        if sys.is_finalizing():
            raise OSError("updates to an embank table, or a save, were lost")


def _set_childs_exit_status(_: object = None) -> None:
    multiprocessing.util.Finalize(None, _end_child, exitpriority=-sys.maxsize)


def _end_child() -> None:
    # A finalizer that one of the last finalizers has registered is never run.
    _close_all([it for it in list(_open_connections) if it._child_finalizer])
    _exit_child_if_failed()


multiprocessing.util.register_after_fork(_set_childs_exit_status, _set_childs_exit_status)


def _start_last_thread() -> None:
    if not any(thread.name == _LAST_THREAD for thread in threading.enumerate()):
        with suppress(RuntimeError):  # The interpreter is shutting down.
            threading.Thread(target=_close_after_other_threads, name=_LAST_THREAD, daemon=False).start()


def _close_after_other_threads() -> None:
    while others := [
        it for it in threading.enumerate() if it.is_alive() and not it.daemon and it.name != _LAST_THREAD
    ]:
        others[0].join()
    if multiprocessing.parent_process():
        _close_all(list(_late_connections))
        _exit_child_if_failed()
    else:
        _before_exit_handlers()


def _close_all(connections: list[Connection]) -> None:
    for connection in connections:
        try:
            connection._close_at_exit()
        except Exception:
            traceback.print_exc()


def _exit_child_if_failed() -> None:
    if os.getpid() in _failed_pids:
        sys.stdout.flush()
        sys.stderr.flush()
        os._exit(_STATUS_OF_A_FAILED_FLUSH)
