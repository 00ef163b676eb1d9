"""The gradients that a trainer has given to `update` in a job, and has not yet handed over with `step`."""

import threading
from collections.abc import Callable, Sequence

from embank import _native
from embank._errors import Error, HistoryChanged, UpdatesLost, warn

# A job's name, and how many updates its close has left refused, and how many of unknown outcome.
Unstepped = tuple[str, tuple[int, int]]


class OpenStep:
    """One job's buffered updates. It refers to no client, so that a dropped client can still be collected.

    Each update is either handed over once or reported once, whichever threads call and wherever a signal
    handler raises. So only the native job says whether the buffer has been handed over: it counts its
    handovers, and a buffer that was begun before the latest one is void.
    """

    def __init__(self, name: str, job: _native.Job) -> None:
        self.name, self.job = name, job
        self.is_closed = False
        self.is_undone_on_purpose = False  # By a restore of its own client.
        self._buffer: tuple[int, list[_native.Updates]] = 0, []
        self._discarded = 0
        self._lock = threading.RLock()
        # Whoever gets the lock and finds one of these true is a signal handler, in the middle of that call.
        self._is_adding = self._is_stepping = False

    def entries(self) -> list[_native.Updates]:
        """Return the updates that are waiting for a step."""
        handovers, entries = self._buffer
        return entries if handovers == self.job.handovers() else []

    def add(self, updates: _native.Updates) -> None:
        """Keep a copy of all of these or, if this raises, of none."""
        copies = [updates.kept()] if len(updates) else []
        with self._lock:
            self._check_idle()
            try:
                self._is_adding = True
                buffer = self.job.handovers(), self.entries() + copies
                _native.check_step(buffer[1])
                if self.is_closed:
                    raise Error(f"the job {self.name!r} is closed")
                if copies:
                    self.job.date_step(updates)
                self._buffer = buffer
            finally:
                self._is_adding = False

    def hand_over(
        self, more: _native.Updates, objects: bool | None = None, is_tentative: bool = False
    ) -> None:
        """Take the job's step with what is buffered and `more`. The buffer stays if that is refused."""
        self.job.handovers()  # This raises in a forked child, where the lock may be held for ever.
        with self._lock:
            self._check_idle()
            try:
                self._is_stepping = True
                updates = [*self.entries(), more]
                if self.is_closed:
                    raise Error(f"the job {self.name!r} is closed")
                self.job.step(updates, objects, is_tentative)
                self._buffer = 0, []
            finally:
                self._is_stepping = False

    def discard(self, table: str) -> None:
        """Let the step go on without the updates of a table that has been replaced. `close` reports them."""
        with self._lock:
            self._check_idle()
            handovers, entries = self.job.handovers(), self.entries()
            rest = [others for it in entries if len(others := it.without(table))]
            count = _native.count_updates(entries) - _native.count_updates(rest)
            self._buffer, self._discarded = (handovers, rest), self._discarded + count

    def close(self, lost: list[Unstepped]) -> None:
        """Take no more updates. Those that waited go to `lost`, with no call in between for a signal."""
        with self._lock:
            count, refused = _native.count_updates(self.entries()), self._discarded
            self._buffer, self._discarded, self.is_closed = (0, []), 0, True
            if count or refused:
                lost += [(self.name, (refused, count) if self._is_stepping else (refused + count, 0))]

    def _check_idle(self) -> None:
        if self._is_adding or self._is_stepping:
            raise Error(
                f"a signal handler cannot update or step the job {self.name!r} in the middle of another such "
                "call: have it set a flag, and act on that between steps"
            )


def close_and_report(
    close: Callable[[], None], steps: Sequence[OpenStep], cause: BaseException | None
) -> None:
    """Call `close`, and report the updates of `steps` as lost. `cause` is any exception on its way up.

    They are counted only afterwards, since `close` ends any step that another thread is waiting in.
    """
    unstepped: list[Unstepped] = []
    report: UpdatesLost | None = None
    try:
        try:
            close()
        except UpdatesLost as lost:
            report = lost
        except HistoryChanged:
            if not (isinstance(cause, HistoryChanged) or all(it.is_undone_on_purpose for it in steps)):
                raise
        if more := _close_steps(steps, unstepped):
            if report:
                report.args, unstepped = (f"{report}; and {more}",), []
                report.refused += more.refused
                report.unknown += more.unknown
            elif not is_failure(cause):
                report, unstepped = more, []
            else:  # That exception is the likely reason why there was no step, so it must not be replaced.
                warn(str(more), RuntimeWarning)
                unstepped = []
        if report:
            raise report
    except BaseException as error:
        failure = report or (cause if isinstance(cause, Error) else None)
        if failure and not is_failure(error):  # A signal's handler would have the program end well.
            raise failure from error
        if report and error is not report:  # A handler's exception has taken its place.
            warn(str(report), RuntimeWarning)
        raise
    finally:
        if more := _close_steps(steps, unstepped):
            warn(str(more), RuntimeWarning)
        report = failure = None  # Its traceback holds this frame.


def is_failure(cause: BaseException | None) -> bool:
    """Whether this exception on its way up keeps the program from ending with status 0."""
    return cause.code not in (None, 0) if isinstance(cause, SystemExit) else cause is not None


def _close_steps(steps: Sequence[OpenStep], lost: list[Unstepped]) -> UpdatesLost | None:
    for step in list(steps):
        step.close(lost)
    if not lost:
        return None
    names = " or ".join(repr(name) for name, _ in lost)
    refused, unknown = (sum(counts[i] for _, counts in lost) for i in range(2))
    why = f"they were given to `update`, but the job {names} was closed before its `step` had taken them"
    what = f"{refused} updates were refused" + (f" and {unknown} may have been" if unknown else "")
    return UpdatesLost(f"{what}: {why}", refused=refused, unknown=unknown, reason=Error(why))
