"""The gradients that a trainer has given to `update` in a job, and has not yet handed over with `step`."""

import threading
from collections.abc import Callable, Sequence

import numpy as np

from embank import _native
from embank._config import TableInfo
from embank._errors import Error, UpdatesLost, warn

# A table's settings, and one update of it.
Entry = tuple[TableInfo, "_native._Update"]


class OpenStep:
    """One job's buffered updates. It refers to no client, so that a dropped client can still be collected."""

    def __init__(self, job: str) -> None:
        self._job = job
        self._entries: list[Entry] = []
        self._lock = threading.RLock()

    def __bool__(self) -> bool:
        return bool(self._entries)

    def add(self, entries: Sequence[Entry]) -> None:
        """Keep a copy of all of these or, if this raises, of none."""
        for _, update in entries:
            _native.check_update(update)
        copies = [(info, (it[0], it[1], it[2].copy(), it[3], it[4])) for info, it in entries]
        with self._lock:
            _by_table(self._entries + copies)
            self._entries += copies

    def hand_over(self, job: _native.Job, more: Sequence[Entry]) -> None:
        """Take the job's step with what is buffered and `more`. The buffer stays if that is refused."""
        with self._lock:
            updates, step = [_merge(it) for it in _by_table([*self._entries, *more])], job.next_step()
            try:
                job.step(updates)
            finally:
                # A signal handler may raise even though the step was accepted.
                if job.next_step() != step:
                    self._entries = []

    def discard(self) -> int:
        """Forget what is buffered, and return how many updates that was."""
        entries, self._entries = self._entries, []
        return sum(len(_merge(updates)[1]) for updates in _by_table(entries))


def close_and_report(
    close: Callable[[], None], steps: Sequence[OpenStep], cause: BaseException | None
) -> None:
    """Call `close`, and report the updates of `steps` as lost. `cause` is any exception on its way up."""
    names = " or ".join(repr(step._job) for step in steps if step)
    count = sum(step.discard() for step in steps)
    why = f"they were given to `update`, but the job {names} was closed before its `step` had taken them"
    try:
        close()
    except UpdatesLost as lost:
        if count:
            lost.refused += count
            lost.args = (f"{lost}; {count} more were refused: {why}",)
        raise
    except BaseException:
        if count:
            warn(f"{count} updates were refused: {why}", RuntimeWarning)
        raise
    if count and cause is not None:
        # That exception is the likely reason why there was no step, so another must not take its place.
        warn(f"{count} updates were refused: {why}", RuntimeWarning)
    elif count:
        raise UpdatesLost(f"{count} updates were refused: {why}", refused=count, unknown=0, reason=Error(why))


def _by_table(entries: Sequence[Entry]) -> list[list["_native._Update"]]:
    """Group a step's updates by their table, which can have only one rate in it."""
    tables: dict[str, tuple[float, list[_native._Update]]] = {}
    for info, update in entries:
        rate = info.optimizer.lr if update[4] is None else update[4]
        _native.check_lr(rate)
        first_rate, updates = tables.setdefault(info.name, (rate, []))
        if updates and np.float32(rate) != np.float32(first_rate):
            raise ValueError(
                f"table {info.name!r} has the rate {first_rate} in this step, so it cannot have {rate}"
            )
        updates.append(update)
    return [updates for _, updates in tables.values()]


def _merge(updates: Sequence["_native._Update"]) -> "_native._Update":
    """Make one update of several to the same table. The native module sums the gradients of equal ids."""
    if len(updates) == 1:
        return updates[0]
    ids = [
        batch.distinct()[batch.inverse()] if per_id else batch.distinct()
        for _, batch, _, per_id, _ in updates
    ]
    table, _, _, _, rate = updates[0]
    return table, _native.Batch(np.concatenate(ids)), np.concatenate([it[2] for it in updates]), True, rate
