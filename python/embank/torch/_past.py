"""What this process has done to each table, which a state dict cannot say and its loader needs to know."""

from __future__ import annotations

from collections import Counter
from dataclasses import dataclass, field
from typing import TYPE_CHECKING
from weakref import WeakKeyDictionary

from embank import Client, Table

if TYPE_CHECKING:
    from embank.torch._fingerprint import Fingerprint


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
    last_loaded: tuple[Fingerprint, bool] | None = None
    """The same for the optimizer's state that was loaded since the last step, even if it was found."""
    described: set[str] = field(default_factory=set)
    """The moments that the optimizer's state dicts have named since the last step."""
    restored: set[str] | None = None
    """Those moments at the save that was last restored. Saves of earlier versions do not say."""
    restored_id: int | None = None
    """The id that the table got in that restore."""
    resumed: str | None = None
    """The id of the save that ``resume`` has loaded, until the next step or restore."""
    owes_shut_out: bool = False
    """Whether a load has spared the table's other trainers, since it changed no row and came to only read."""
    may_have_missed_load: bool = False
    """Whether the next step must ask. The cache of the job after a save does not know of the one before."""
    last_move: tuple[int, tuple[int, int]] | None = None
    """After the last step or load of rows, which moves dense weights too: ``changes``, and which table."""
    stepped: tuple[int, int] | None = None
    """Which table the ranks have stepped since the last restore, and so given a state of its rule."""
    is_own: bool = False
    """Whether this job has trained the table, in this process or before the save that it has resumed."""
    has_old_state: bool = False
    """Whether a load has replaced rows since that step. Their state stays."""

    def note_move(self, table: Table) -> None:
        self.last_move = self.changes, table._open().identity()

    def note_step(self, table: Table) -> None:
        self.changes += 1
        self.note_move(table)
        self.is_just_restored, self.last_loaded, self.resumed = False, None, None
        self.described.clear()
        self.is_own = True
        self.stepped, self.has_old_state = table._open().identity(), False

    def note_load(self, table: Table, rows: int) -> None:
        if rows:
            self.changes += 1
            self.has_old_state, self.is_own = self.stepped is not None, True
            self.loaded[tuple(origins(table.client)[table.name])] += rows

    def overwritten(self, rows: Fingerprint) -> int:
        """How many of the updates to these ``rows`` were a load's, and so no optimizer's step."""
        return self.loaded[tuple(rows.origin or ())]

    def note_restore(self, moments: set[str] | None) -> None:
        self.changes += 1
        self.is_just_restored, self.restored, self.described = True, moments, set()
        self.resumed, self.stepped, self.has_old_state = None, None, False
        self.await_loaded()

    def await_loaded(self) -> None:
        """Has the optimizer's state that was loaded checked, unless it is of the save that was restored."""
        loaded, moments = self.last_loaded, self.restored
        is_of_save = loaded and (moments is None or loaded[0].is_blank or loaded[0].moment in moments)
        self.awaited = None if is_of_save and self.is_just_restored else loaded


_PASTS: WeakKeyDictionary[Client, dict[str, Past]] = WeakKeyDictionary()


def past_of(table: Table) -> Past:
    pasts = _PASTS.setdefault(table.client, {})
    return pasts.get(table.name) or pasts.setdefault(table.name, Past())


def origins(client: Client) -> dict[str, list[int]]:
    """The fingerprint's ``origin`` of each of the cluster's tables."""
    status = client.status()
    return {it["name"]: [status["cluster"], it["id"], status["history"]] for it in status["tables"]}


def forget_past(table: Table) -> None:
    """For a table that has taken another's name."""
    _PASTS.get(table.client, {}).pop(table.name, None)
