"""The steps since a save that had no gradient for its tables, as after an overflow.

Skipping ahead counts steps by the tables' moments, which those have not moved. So the first rank keeps a
bound on them beside the save, and raises it before it hands over a step that would exceed it.
"""

from __future__ import annotations

from collections.abc import Collection, Iterable, Sequence
from typing import Any
from weakref import WeakKeyDictionary

import numpy as np

from embank import Client, Table
from embank.torch._save_folder import SaveFolder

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
    def __init__(self, names: Collection[str], url: str, token: str, earlier: int) -> None:
        self._names, self._url, self._token = set(names), url, token
        self._earlier = self._bound = earlier
        self._missed: WeakKeyDictionary[object, Any] = WeakKeyDictionary()

    def note_step(self, optimizer: object, tables: Sequence[Table], stepped: list[Any]) -> None:
        if (missed := self._missed.get(optimizer)) is None:
            missed = np.array([self._earlier if it.name in self._names else np.inf for it in tables])
            self._missed[optimizer] = missed
        missed += 1
        for places in stepped:
            missed[places] -= 1
        if self._bound < (least := missed.min()) < np.inf:
            self._bound = int(least * 1.25)  # Or a model whose tables take turns would write at every step.
            SaveFolder(self._url).write_gaps(self._token, self._bound)
