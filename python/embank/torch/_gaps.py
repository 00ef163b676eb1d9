"""The steps since a save that had no gradient for its tables, as after an overflow.

Skipping ahead counts steps by the tables' moments, which those have not moved. So the first rank keeps a
bound on them beside the save, and raises it before it hands over a step that would exceed it.
"""

from __future__ import annotations

import logging
import time
from collections.abc import Collection, Iterable, Sequence
from typing import Any
from weakref import WeakKeyDictionary

import numpy as np

from embank import Client, FileError, Table
from embank.torch._save_folder import SaveFolder

UNCOUNTED_STEPS = 2
"""A host that leaves its rounds may flush a step whose round is open, and one that was queued behind it."""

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
    """For the save of this token, once it is in force."""
    keys = list(watched := _WATCHED[client])
    for key in keys[: keys.index((url, token))] if (url, token) in keys else ():
        if key[0] == url:
            watched.pop(key, None)


def take_over_gaps(client: Client, names: Collection[str], url: str, token: str) -> int:
    """Returns at least as many steps as the most often trained table has missed since a save."""
    watch_gaps(client, names, url, token, gaps := SaveFolder(url).read_gaps(token))
    forget_earlier_saves(client, url, token)
    return gaps


def note_step(optimizer: object, client: Client, tables: Sequence[Table], stepped: Iterable[Any]) -> None:
    """``stepped`` has the places in ``tables`` of those that have gradients, as arrays."""
    if watched := _WATCHED.get(client):
        places = list(stepped)
        for gaps in list(watched.values()):
            gaps.note_step(optimizer, tables, places)


class _Gaps:
    """Optimizers with different tables share a step, so the next begins when a table comes up again."""

    def __init__(self, names: Collection[str], url: str, token: str, earlier: int) -> None:
        self._url, self._token = url, token
        self._numbers = {name: number for number, name in enumerate(names)}
        self._places: WeakKeyDictionary[object, tuple[Any, Any]] = WeakKeyDictionary()
        # The last place is for the tables that the save lacks.
        self._missed, self._is_in_step = np.full(len(names) + 1, earlier), np.ones(len(names), bool)
        self._bound, self._retry_at, self._has_warned = earlier, 0.0, False

    def note_step(self, optimizer: object, tables: Sequence[Table], stepped: list[Any]) -> None:
        if optimizer not in self._places:
            numbers = np.array([self._numbers.get(it.name, -1) for it in tables])
            self._places[optimizer] = numbers, numbers[numbers >= 0]
        numbers, saved = self._places[optimizer]
        if self._is_in_step[saved].any():
            self._missed += 1
            self._is_in_step.fill(False)
        self._is_in_step[saved] = True
        for places in stepped:
            self._missed[numbers[places]] -= 1
        if len(saved) and self._bound < (least := int(self._missed[:-1].min())):
            self._write(least + min(least // 4, _MOST_IN_ADVANCE))

    def _write(self, bound: int) -> None:
        """Training does not depend on the store, and the job may have no right to write there."""
        if (began := time.monotonic()) < self._retry_at:
            return
        try:
            SaveFolder(self._url).write_gaps(self._token, bound)
            self._bound = bound
        except FileError as error:
            self._retry_at = began + _RETRY_AFTER * (time.monotonic() - began)
            if not self._has_warned:
                logging.getLogger("embank").warning(
                    "until it can be written, a resume from %s will skip too few batches: %s",
                    self._url,
                    error,
                )
            self._has_warned = True
