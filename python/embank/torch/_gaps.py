"""The steps since a save that had no gradient for its tables, as after an overflow.

Skipping ahead counts steps by the tables' moments, which those have not moved. So the first rank keeps a
bound on them beside the save, and raises it before it hands over a step that would exceed it.
"""

from __future__ import annotations

import json
from collections.abc import Collection, Iterable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any
from weakref import WeakKeyDictionary

import numpy as np

from embank import Client, Table
from embank.torch import _save_folder

_FILE = "gaps.json"
_WATCHED: WeakKeyDictionary[Client, dict[Path, _Gaps]] = WeakKeyDictionary()


def gaps_since(folder: Path, save: str | None) -> int:
    """At least as many steps as the most often trained table has missed since the ``save`` of this token."""
    with suppress(FileNotFoundError):
        return int(json.loads((folder / _FILE).read_text()).get(save, 0))
    return 0


def watch_gaps(client: Client, names: Collection[str], folder: Path, save: str) -> None:
    _WATCHED.setdefault(client, {})[folder.resolve()] = _Gaps(names, folder.resolve(), save)


def note_step(optimizer: object, client: Client, tables: Sequence[Table], stepped: Iterable[Any]) -> None:
    """``stepped`` has the places in ``tables`` of those that have gradients, as arrays."""
    if watched := _WATCHED.get(client):
        places = list(stepped)
        for gaps in watched.values():
            gaps.note_step(optimizer, tables, places)


class _Gaps:
    def __init__(self, names: Collection[str], folder: Path, save: str) -> None:
        self._names, self._folder, self._save = set(names), folder, save
        self._earlier = self._bound = gaps_since(folder, save)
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
            text = json.dumps({self._save: self._bound}).encode()
            with suppress(FileNotFoundError):  # The save has been deleted.
                _save_folder.replace_file(self._folder / _FILE, lambda file: file.write(text), lambda _: None)
