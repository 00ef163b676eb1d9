"""The steps since a save that had no gradient for its tables, as after an overflow.

The batches that a restart has passed over beyond the tables' own count are among them.

A resume with ``"skip ahead"`` counts the steps since the save by the tables' moments, which such steps have
not changed. So the first rank keeps an upper bound on their number in a file beside the save, and raises it
before it hands over a step that would exceed it. Training does not depend on that file: while it cannot be
written, the shards add those steps to the tables' own counts.
"""

from __future__ import annotations

import time
from collections.abc import Callable, Collection, Iterable, Sequence
from contextlib import suppress
from typing import Any
from weakref import WeakKeyDictionary

import numpy as np

from embank import Client, Error, FileError, Table
from embank.torch.saves._announcement import announce_step
from embank.torch.saves._save_folder import SaveFolder
from embank.torch.saves._saver import count_step
from embank.torch.state._ownership import Notes
from embank.torch.state._runs import current_run, run_at
from embank.torch.tensors._moments import TableRecord, record_by_name

UNCOUNTED_STEPS = 2
"""A host that leaves its rounds may flush a step whose round is open, and one that was queued behind it.

In windows it is as many windows.
"""

# The bound runs ahead, or a model whose tables take turns would write at every step.
_MOST_IN_ADVANCE = 32
# A failed write is tried again after so many times as long as it took.
_RETRY_AFTER = 50

# By URL and token, oldest first.
_WATCHED: WeakKeyDictionary[Client, dict[tuple[str, str], _Gaps]] = WeakKeyDictionary()


def watch_gaps(client: Client, names: Collection[str], url: str, token: str, earlier: int = 0) -> None:
    (watched := _WATCHED.setdefault(client, {})).pop((url, token), None)
    watched[url, token] = _Gaps(names, url, token, earlier)


def forget_earlier_saves(client: Client, url: str, token: str) -> None:
    """Stops counting for the saves before that of this ``token``. Call it once that save is complete."""
    keys = list(watched := _WATCHED[client])
    for key in keys[: keys.index((url, token))] if (url, token) in keys else ():
        if key[0] == url:
            watched.pop(key, None)


def take_over_gaps(client: Client, notes: Notes, url: str, token: str, skipped: int) -> int:
    """Returns at least as many steps as the most often trained table has missed since a save.

    The ``skipped`` ones that no table has counted are added to those once this program trains.
    """
    watch_gaps(client, notes.moments, url, token, gaps := SaveFolder(url).read_gaps(token, notes.elsewhere))
    watched = _WATCHED[client][url, token]
    watched.elsewhere, watched.unclaimed = (
        notes.elsewhere,
        [record_by_name(client, it) for it in notes.moments],
    )
    watched.note_skipped(skipped)
    forget_earlier_saves(client, url, token)
    return gaps


def claim_gaps(client: Client, names: Callable[[], Iterable[str]]) -> None:
    """Starts counting for these tables at once, since the job's other ranks may train them before this rank
    knows.
    """
    for gaps in list(_WATCHED.get(client, {}).values()):
        if gaps.unclaimed and not gaps.numbers.keys().isdisjoint(names()):
            gaps.unclaimed.clear()


def note_step(optimizer: object, client: Client, tables: Sequence[Table], stepped: Iterable[Any]) -> None:
    """``stepped`` has the places in ``tables`` of those that have gradients, as arrays."""
    count_step(client)
    announce_step(client, tables)
    if watched := list(_WATCHED.get(client, {}).values()):
        places = list(stepped)
        counted = [it for it in watched if it.note_step(optimizer, tables, places)]
        for gaps in sorted(counted, key=lambda it: not it.has_failed):
            if (excess := gaps.raise_bound(client)) and (told := _tell_shards(client, gaps, excess)):
                for it in watched:
                    it.note_told(told, excess)


def _tell_shards(client: Client, gaps: _Gaps, steps: int) -> list[str]:
    """Returns the tables whose moments now count so many more steps. If none, the next step tries again."""
    run = run_at(client, gaps.url)
    own = [it for it in gaps.numbers if it in run.trained or record_by_name(client, it).is_own]
    if own := [it for it in own if it not in run.unnoted] or own:
        with suppress(Error):  # The step meets that itself.
            client._connect().count_steps(own, steps)
            return own
    return []


class _Gaps:
    """Counts the steps that each table of one save has missed.

    Optimizers with different tables share a step, so a new step begins when a table comes up again.
    """

    def __init__(self, names: Collection[str], url: str, token: str, earlier: int) -> None:
        self.url, self._token = url, token
        self.numbers = {name: number for number, name in enumerate(names)}
        self._places: WeakKeyDictionary[object, tuple[Any, Any]] = WeakKeyDictionary()
        # The last place is for the tables that the save lacks.
        self._missed, self._is_in_step = np.full(len(names) + 1, earlier), np.ones(len(names), bool)
        self._bound, self._retry_at, self.has_failed = earlier, 0.0, False
        self.elsewhere: int | None = None
        self.unclaimed: list[TableRecord] = []
        """The records of a resumed save's tables.

        Until this program trains one of them, it may only be reading another job's tables, and so writes no
        bound.
        """

    def note_step(self, optimizer: object, tables: Sequence[Table], stepped: list[Any]) -> bool:
        """Returns whether the save has any of these tables."""
        if optimizer not in self._places:
            numbers = np.array([self.numbers.get(it.name, -1) for it in tables])
            self._places[optimizer] = numbers, numbers[numbers >= 0]
        numbers, saved = self._places[optimizer]
        if self._is_in_step[saved].any():
            self._missed += 1
            self._is_in_step.fill(False)
        self._is_in_step[saved] = True
        for places in stepped:
            self._missed[numbers[places]] -= 1
        return bool(len(saved))

    def note_skipped(self, steps: int) -> None:
        self._missed += steps

    def note_told(self, names: Iterable[str], steps: int) -> None:
        self._missed[[self.numbers.get(it, -1) for it in names]] -= steps

    def raise_bound(self, client: Client) -> int:
        """Writes a higher bound if one is needed.

        Returns how many missed steps the stored bound still leaves out, because the store fails or is
        read-only.
        """
        if self.unclaimed and not any(it.is_own for it in self.unclaimed):
            return 0
        self.unclaimed.clear()
        run, missed = current_run(client, self.url), self._missed[:-1]
        if run and run.unnoted and (known := (run.trained - run.unnoted) & self.numbers.keys()):
            missed = missed[[self.numbers[it] for it in known]]  # A resume would count only their steps.
        if (least := int(missed.min())) > self._bound and (began := time.monotonic()) >= self._retry_at:
            try:
                if run and run.unnoted:
                    run.write_note()
                    return self.raise_bound(client)
                bound = least + min(least // 4, _MOST_IN_ADVANCE)
                SaveFolder(self.url).write_gaps(self._token, self.elsewhere, bound)
                self._bound = bound
            except FileError:
                self._retry_at, self.has_failed = began + _RETRY_AFTER * (time.monotonic() - began), True
        return max(least - self._bound, 0)
