"""What this process has done to each table, which a state dict cannot say and its loader needs to know."""

from __future__ import annotations

from collections import Counter
from dataclasses import dataclass, field
from weakref import WeakKeyDictionary

from embank import Client, Table
from embank.torch._fingerprint import Fingerprint, origins


@dataclass
class Past:
    """It is shared by all the handles that one client has of one table."""

    changes: int = 0
    """Rises with every step, load and roll-back."""
    is_just_restored: bool = False
    """Whether ``restore_tables`` came after the last step."""
    loaded: Counter[tuple[int, ...]] = field(default_factory=Counter)
    """The rows that loads have set, by the table's ``origin``, which a restore changes."""
    awaited: tuple[Fingerprint, bool] | None = None
    """Rows whose optimizer's state was to be loaded, and is not on the cluster yet, and if it is fresh."""

    def note_step(self) -> None:
        self.changes += 1
        self.is_just_restored = False

    def note_load(self, table: Table, rows: int) -> None:
        if rows:
            self.changes += 1
            self.loaded[tuple(origins(table.client)[table.name])] += rows

    def overwritten(self, rows: Fingerprint) -> int:
        """How many of the updates to these ``rows`` were a load's, and so no optimizer's step."""
        return self.loaded[tuple(rows.origin or ())]

    def note_restore(self) -> None:
        self.changes += 1
        self.is_just_restored = True
        self.awaited = None


_PASTS: WeakKeyDictionary[Client, dict[str, Past]] = WeakKeyDictionary()


def past_of(table: Table) -> Past:
    pasts = _PASTS.setdefault(table.client, {})
    return pasts.get(table.name) or pasts.setdefault(table.name, Past())


def forget_past(table: Table) -> None:
    """For a table that has taken another's name."""
    _PASTS.get(table.client, {}).pop(table.name, None)
