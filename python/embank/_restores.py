"""Lets workers restore one checkpoint without shutting each other out.

A restore replaces its tables, so that handles of the old ones raise. But a client that has restored the same
checkpoint itself, and has not trained since, loses nothing by moving to the new tables. So it does.
"""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING, TypeVar

from embank._errors import Conflict, HistoryChanged, TableDropped, TableNotFound

if TYPE_CHECKING:
    from embank._table import Table

T = TypeVar("T")


@dataclass(frozen=True, eq=False)
class Restore:
    """One call of `Client.restore`."""

    checkpoint_identity: int


class Restores:
    """The restores that one client has made, for as long as it has not trained their tables."""

    def __init__(self) -> None:
        self._by_table: dict[str, Restore] = {}

    def note(self, names: Iterable[str], checkpoint_identity: int) -> None:
        self._by_table |= dict.fromkeys(names, Restore(checkpoint_identity))

    def forget(self, names: Iterable[str]) -> None:
        """Have any later restore of these tables shut this client out."""
        for name in names:
            self._by_table.pop(name, None)

    def latest(self, name: str) -> Restore | None:
        return self._by_table.get(name)

    def are_any(self) -> bool:
        return bool(self._by_table)

    def note_training(self, table: "Table") -> None:
        """Call it before the update is accepted."""
        if table.name in self._by_table:
            self.catch_up([table])
            self._by_table.pop(table.name, None)

    def catch_up(self, tables: Iterable["Table"]) -> None:
        """Before a call that asks no shard, and so would not notice that its tables have been replaced."""
        if probes := [(table, [0]) for table in tables if self.may_follow(table)]:
            probes[0][0].client.read_many(probes)

    def following(self, wanted: Iterable[tuple["Table", object]], call: Callable[[], T]) -> T:
        """Make a `call` on these tables, and make it again whenever they have had to be reopened."""
        while True:
            try:
                return call()
            except (HistoryChanged, TableDropped, Conflict):
                wanted = list(wanted)
                if not self._reopen([table for table, _ in wanted if self.may_follow(table)]):
                    raise

    def may_follow(self, table: "Table") -> bool:
        """A handle from before this client's own restore may have updates, whose loss must be reported."""
        restore = self.latest(table.name)
        return restore is not None and table._opened_after is restore and table.job is None

    def _reopen(self, tables: Sequence["Table"]) -> bool:
        """Move those whose successors are from the same checkpoint, and return whether any has moved."""
        if not tables:
            return False
        try:
            origins = tables[0].client._connect().origins([table.name for table in tables])
        except TableNotFound:
            return False
        before = [table._open().identity() for table in tables]
        for table, origin in zip(tables, origins, strict=True):
            if table._opened_after and origin == table._opened_after.checkpoint_identity:
                table.reopen()
        return before != [table._open().identity() for table in tables]
