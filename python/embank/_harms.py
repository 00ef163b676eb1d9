"""Warning, once for each table of a client, that it is trained in a way that may hurt the model."""

from collections.abc import Iterable, Mapping
from contextlib import suppress

from embank import _native
from embank._errors import StalenessWarning, warn
from embank._stats import parse_stats


class Harms:
    """It refers to no `Client` or `Table`, so that it can outlive them until their connection is closed."""

    def __init__(self) -> None:
        self._warned: set[tuple[str, str]] = set()
        self._updates: dict[str, int] = {}
        self._trained: dict[str, _native.Table] = {}
        self._harmless: dict[object, int] = {}
        self._foreign_writes_at_leaving: dict[str, int] = {}

    def excuse_earlier_writes(self, name: str, table: _native.Table) -> None:
        """Others' writes so far harm nobody if this client has only read, as when each rank loads in turn."""
        if name not in self._trained and _native.harmed([table])[0]:
            self._harmless[table.identity()] = parse_stats(table.stats(recent=True)).foreign_writes

    def note_left(self, names: Iterable[str]) -> None:
        """Until this client trains these tables of a closed job again, others' writes harm nobody."""
        for name in names:
            self._updates.pop(name, None)
            self._foreign_writes_at_leaving[name] = 0
            if (table := self._trained.get(name)) and _native.harmed([table])[0]:
                self._foreign_writes_at_leaving[name] = parse_stats(table.stats(recent=True)).foreign_writes

    def note_updates(self, updates: _native.Updates) -> None:
        """Every so often this checks their tables."""
        if due := updates.count(self._updates, self._trained):
            self.check_all(due)

    def check_after_close(self, *, may_raise: bool) -> None:
        """Cover the updates since the last check. Only if it `may_raise` can a filter make that an error."""
        trained, self._trained = self._trained, {}
        for name, table in _harmed(trained):
            with suppress(*(() if may_raise else (StalenessWarning,))):
                self.check(name, table, "may have hurt")

    def check_all(self, tables: Mapping[str, _native.Table]) -> None:
        for name, table in _harmed(tables):
            self.check(name, table)

    def check(self, name: str, table: _native.Table, verb: str = "may hurt") -> None:
        stats = parse_stats(table.stats(recent=True))  # A paused agent must not cost a second timeout.
        if stats.updates_overtaken:
            harm = (
                f"{stats.updates_overtaken} updates reached their shards so late that their rows may have "
                "expired or been evicted first, and started anew. Keep no gradient for a later step, "
                "flush or drain before a long pause, or raise ttl or max_rows"
            )
            self.warn(name, harm, verb, guide="retention")
        foreign_writes = stats.foreign_writes
        if name not in self._updates:
            foreign_writes = self._foreign_writes_at_leaving.get(name, foreign_writes)
        if foreign_writes > self._harmless.get(table.identity(), 0):
            harm = (
                "someone else is writing it too, and neither sees the other's latest steps. All workers that "
                "train one model should declare one job, with `Client.job` or `embank.torch.Optimizer`"
            )
            self.warn(name, harm, verb)

    def warn(self, name: str, harm: str, verb: str = "may hurt", *, guide: str = "jobs") -> None:
        """Once for each table and page of the `guide`, so that no other warning hides an expiry."""
        if (name, guide) not in self._warned:
            self._warned.add((name, guide))
            warn(f"staleness {verb} table {name!r}: {harm}. See docs/guide/{guide}.md.", StalenessWarning)


def _harmed(tables: Mapping[str, _native.Table]) -> list[tuple[str, _native.Table]]:
    named = list(tables.items())
    return [
        it for it, is_harmed in zip(named, _native.harmed([it[1] for it in named]), strict=True) if is_harmed
    ]
