"""Naming the state that tables are in, and telling later whether they are still in it.

A state dict holds a moment as text. That is the text of an ``embank.Moment``, or ``UNKNOWN``, or something
that only ``_fingerprints`` can read.
"""

from __future__ import annotations

from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from typing import ClassVar
from weakref import WeakKeyDictionary

from embank import Client, HistoryChanged, Moment, StalenessChanged, Table, TableDropped, TableNotFound
from embank.torch.ranks._job import flush_before_read
from embank.torch.tensors import _fingerprints
from embank.torch.tensors._undrained import has_undrained_steps, is_provisional, provisional

UNKNOWN = "unknown"
"""The moment of a table that could not be asked. No table is ever at it."""

REPLACED = HistoryChanged, TableDropped, StalenessChanged
"""What a handle raises once it has to be opened again."""


@dataclass
class TableRecord:
    """What this job has done to a table. All the handles that one client has of it share this."""

    visits: ClassVar[int] = 0
    """Rises whenever any record is asked for, and so may change."""

    is_own: bool | None = None
    """Whether this program has trained it, or has taken it over in a resume. ``None`` if not known."""
    was_made_here: bool = False
    """Whether this program's ``convert`` has made the table."""
    left_at: Moment | None = None
    """The table's moment after the last load of this program that changed its rows."""
    is_spared: bool = False
    """Whether a roll-back was told that the table is another job's. Loads then leave it alone too."""
    is_only_read: bool | None = None
    """Whether it has been frozen under every optimizer of this program. ``None`` if it has had none."""
    named: set[str] = field(default_factory=set)
    """The moments that state dicts have named since the last step. A drain may have come between them."""
    foreign_writes: dict[str, int] = field(default_factory=dict)
    """For the provisional ones of those, how many writes by others this host had heard of by then."""
    resumed: frozenset[str] = frozenset()
    """The moments of the save that was resumed, until the next step."""
    restored_at: Moment | None = None
    """The moment among those that a roll-back has brought back."""

    def note_step(self) -> None:
        self.is_own, self.is_spared = True, False
        self.forget_moments()

    def forget_moments(self) -> None:
        self.resumed = frozenset()
        self.named.clear()

    def has_resumed(self, moment: str) -> bool:
        return not self.resumed.isdisjoint(_fingerprints.aliases(moment))


_RECORDS: WeakKeyDictionary[Client, dict[str, TableRecord]] = WeakKeyDictionary()


def record_of(table: Table) -> TableRecord:
    return record_by_name(table.client, table.name)


def record_by_name(client: Client, name: str) -> TableRecord:
    TableRecord.visits += 1
    records = _RECORDS.setdefault(client, {})
    return records.get(name) or records.setdefault(name, TableRecord())


def moments_of(tables: Sequence[Table]) -> list[str]:
    """As evaluation would find them. It goes by their names, so it works right after a restore too.

    A table that lacks steps of its job gets a provisional one: see ``_undrained``.
    """
    lagging = set(filter(_may_lack_steps, tables))  # Before the moments, which then have all that has landed.
    found: dict[Table, Moment] = {}
    for client in {it.client for it in tables if not it.client.closed}:
        its = [it for it in tables if it.client is client]
        with suppress(*REPLACED):
            flush_before_read(its)
        while its:
            try:
                found.update(zip(its, client.moments([it.name for it in its]), strict=True))
                break
            except TableNotFound:
                present = client._tables_among(it.name for it in its)
                its = rest if (rest := [it for it in its if it.name in present]) != its else []
    texts = {table: provisional(str(it)) if table in lagging else str(it) for table, it in found.items()}
    return [texts.get(it, UNKNOWN) for it in tables]


def _may_lack_steps(table: Table) -> bool:
    if table.client.closed or (record_of(table).is_only_read and not has_been_updated(table)):
        return False
    return has_undrained_steps(table)


def has_been_updated(table: Table) -> bool:
    """Whether any call of this client, or any host of its synchronous job, has updated the table since the
    last load.
    """
    return table._opened is not None and table._opened.generation() is not None


def is_at(table: Table, saved: str, now: str) -> bool:
    """Whether the table, which is at ``now``, has the rows and state of ``saved``, apart from rounding."""
    if UNKNOWN in (saved, now) or is_provisional(now):
        return False
    record, is_old = record_of(table), _fingerprints.is_old(saved)
    fitting = set() if is_old else {Moment.parse(saved)}
    if record.restored_at and record.has_resumed(saved):
        fitting.add(record.restored_at)
    if Moment.parse(now) in fitting or fitting.intersection(table.client.moments([table.name])[0]._unrounded):
        return True
    return is_old and _fingerprints.has_same_rows(table.client, table.name, saved)


def is_trained_on(table: Table, saved: str) -> bool:
    """Whether the table is at ``saved``, or has got to where it is from there by steps alone."""
    if _fingerprints.is_old(saved):
        return _fingerprints.is_trained_on(table.client, table.name, saved)
    return saved != UNKNOWN and table.client.moments([table.name])[0].follows(Moment.parse(saved))


def is_untrained(client: Client, name: str, now: str) -> bool:
    """Whether no row has taken a step. Those from before the table counted its steps count too."""
    if now == UNKNOWN or is_provisional(now) or _fingerprints.is_old(now):
        return False
    if (moment := Moment.parse(now)).steps:
        return False
    return not (moment.updates and client._connect().is_trained(name))


def describe(moment: str, unlike: str | None = None) -> str:
    if unlike is not None and describe(moment) == describe(unlike):
        return "rows that cannot be shown to be those"
    if moment == UNKNOWN:
        return "rows that could not be read"
    if _fingerprints.is_old(moment):
        return "the rows that an earlier release saved"
    if is_provisional(moment):
        return "rows that lack steps which their job had not drained (call drain() on every rank first)"
    return f"the rows after {Moment.parse(moment).updates:,} updates (moment {moment[:8]})"
