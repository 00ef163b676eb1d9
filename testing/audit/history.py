"""The records of a run, laid out as arrays so that millions of served rows can be judged at once.

Nearly every promise has the form "what was certain by then must show now". `Staircase` answers the
first half, and names the call that made it certain: that call and the one that failed to show it
are the whole counter-example.
"""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, replace
from functools import cached_property
from typing import Any

import numpy as np
from numpy.typing import NDArray

from testing.audit import oracle
from testing.audit.clocks import DRIFT
from testing.audit.jobs.kinds import Attempt
from testing.audit.record import NEVER, OPEN, Call, is_part_of

Array = NDArray[Any]


class Staircase:
    """For each key, the highest value reached as time goes on. Values are never negative."""

    _TICKS_A_SECOND = 1e6

    def __init__(self, keys: Array, times: Array, values: Array, calls: Array) -> None:
        positions = self._position(keys, times)
        order = np.argsort(positions, kind="stable")
        keys, values = keys[order], values[order].astype(np.int64)
        lifted = values + (keys << 40)  # So that one running maximum starts anew at each key.
        rises = np.diff(np.maximum.accumulate(lifted), prepend=-1) > 0
        # The leading step of key -1 answers questions that come before all others.
        self._positions = np.append(-1, positions[order][rises])
        self._keys = np.append(-1, keys[rises])
        self._values = np.append(0, values[rises])
        self._calls = np.append(-1, calls[order][rises])

    def before(self, keys: Array, times: Array) -> tuple[Array, Array]:
        """The highest values strictly before `times` and the calls that set them, or 0 and -1."""
        step = np.searchsorted(self._positions, self._position(keys, times)) - 1
        found = self._keys[step] == keys
        return np.where(found, self._values[step], 0), np.where(found, self._calls[step], -1)

    @classmethod
    def _position(cls, keys: Array, times: Array) -> Array:
        ticks = (np.clip(times, 0, NEVER) * cls._TICKS_A_SECOND).astype(np.int64)
        return np.asarray((keys.astype(np.int64) << 41) + ticks)


@dataclass
class Served:
    """Rows of the counter table that calls returned, one entry each."""

    call: Array
    who: Array
    row: Array
    version: Array
    counts: Array
    tags: Array
    earliest: Array
    latest: Array

    def where(self, mask: Array) -> "Served":
        return Served(*(column[mask] for column in vars(self).values()))


@dataclass
class Updates:
    """One writer's updates that did not raise, one entry for each row of each call."""

    who: str
    column: int
    call: Array
    row: Array
    count: Array
    """This update's position among the writer's updates to its row, from 1."""
    tag: Array
    """The sum of their tags so far."""
    begun: Array
    accepted: Array
    """When `update` had returned. Never, if the writer may since have reported it lost."""
    flush: Array
    """The first successful flush after it, or -1."""
    flushed: Array

    def counts_by(self, times: Array, calls: Array | None = None) -> Staircase:
        return Staircase(self.row, times, self.count, self.call if calls is None else calls)


def by_table(calls: list[Call]) -> dict[str | None, "History"]:
    """A history for each job's table, and under None one for the workers that declare nothing."""
    tables = {call.who: call.data.get("table") for call in calls if call.kind == "start"}
    parts: dict[str | None, list[Call]] = {table: [] for table in [None, *tables.values()]}
    for call in calls:
        if call.kind == "exit":
            parts[None].append(call)
        elif call.who in tables or "table" in call.data or call.kind in ("read", "bulk read"):
            parts[call.data.get("table", tables.get(call.who))].append(call)
        else:  # What the operator did concerns them all.
            for part in parts.values():
                part.append(call)
    return {table: History(part) for table, part in parts.items()}


class History:
    """All calls of a run, or those that concern one job's table. Arrays refer to calls by their index."""

    def __init__(self, calls: list[Call]) -> None:
        self.calls = calls
        self.earliest = np.array([call.earliest for call in calls])
        self.latest = np.array([call.latest for call in calls])
        self.settings = {call.who: call.data for call in self.of("start")}
        self.names = sorted({call.who for call in calls})
        self.ends = min((call.earliest for call in self.of("accept-loss", "restore")), default=NEVER)
        """When a restore or an accepted loss may have begun another history."""
        # A restore leaves alone the tables that its checkpoint lacks.
        created = min((call.latest for call in self.of("start") if "table" in call.data), default=-1.0)
        saved = [call for call in self.of("checkpoint", "salvage") if call.earliest > created]
        self.checkpoints = {call.data["name"]: call for call in saved if not call.error}
        """What later histories began from. A salvage must hold all that a checkpoint would."""
        attempts = {each["attempt"] for each in self.settings.values() if "attempt" in each}
        self.attempts: list[Attempt] = sorted(attempts, key=lambda attempt: attempt.number)
        """The jobs that trained the table, one after another. Without any, every step is one update."""

    def broken_at(self, attempt: str) -> float:
        """When the operator, or a loss that it reported, may first have cut a job short."""
        causes = [call for call in self.of("abandon") if call.data["name"] == attempt]
        causes += [c for c in self.calls if c.error == "UpdatesLost" and is_part_of(c.who, attempt)]
        return min([self.ends, *(call.earliest for call in causes)])

    def of(self, *kinds: str) -> list[Call]:
        return [call for call in self.calls if call.kind in kinds]

    def setting(self, name: str, who: Array) -> Array:
        """A worker's setting, for each entry of `who`."""
        return np.array([self.settings.get(each, {}).get(name, 0) for each in self.names])[who]

    @cached_property
    def lookups(self) -> Served:
        return self._served(lambda call: call.kind == "lookup" and call.latest < self.ends)

    @cached_property
    def reads(self) -> Served:
        return self._served(lambda call: call.kind == "read" and call.latest < self.ends)

    @cached_property
    def from_deltas(self) -> Served:
        """What readers of deltas held. Each counts as a read that began at the reader's `as_of`."""
        served = self._served(lambda call: call.kind == "serve" and call.latest < self.ends)
        ages = np.array([call.data.get("age_s", 0.0) for call in self.calls])
        return replace(served, earliest=served.earliest - (1 + DRIFT) * ages[served.call])

    @cached_property
    def spells_without_room(self) -> list[Call]:
        return [call for call in self.of("episode") if call.data["name"].startswith("fill_")]

    def restored(self, checkpoint: Call) -> Served:
        """What reads found after `checkpoint` had been restored."""
        name = checkpoint.data["name"]
        return self._served(lambda call: call.kind == "read" and call.data.get("name") == name)

    @cached_property
    def writers(self) -> list[Updates]:
        columns = {who: settings["writer"] for who, settings in self.settings.items()}
        return [self._updates(who, column) for who, column in columns.items() if column is not None]

    def flushed_until(self, who: str) -> float:
        """The index of the last call of `who` whose updates it cannot have reported lost."""
        last_flush = -1
        for index, call in self._made_by(who):
            if call.error == "UpdatesLost":
                return last_flush
            if call.kind == "flush" and call.error is None:
                last_flush = index
        return float("inf")

    def _made_by(self, who: str) -> Iterable[tuple[int, Call]]:
        return ((index, call) for index, call in enumerate(self.calls) if call.who == who)

    def _served(self, wanted: Callable[[Call], bool]) -> Served:
        chosen = [i for i, call in enumerate(self.calls) if call.error is None and wanted(call)]
        call, row, version = self.entries(chosen, "rows", "versions")
        nothing = np.zeros((0, 2 * oracle.WRITERS), np.float32)
        values = np.concatenate([nothing, *(self.calls[i].data["values"] for i in chosen)])
        values = np.nan_to_num(values, nan=-1, posinf=-1, neginf=-1)  # Negative is refuted too.
        who = np.searchsorted(self.names, [each.who for each in self.calls])[call]
        counts, tags = np.hsplit(values, 2)
        served = Served(call, who, row, version, counts, tags, self.earliest[call], self.latest[call])
        return served.where(np.argsort(row, kind="stable"))  # Searches run faster in order.

    def _updates(self, who: str, column: int) -> Updates:
        mine = list(self._made_by(who))
        chosen = [i for i, call in mine if call.kind == "update" and call.error in (None, OPEN)]
        flushes = [i for i, call in mine if call.kind == "flush" and call.error is None]
        call, row, tag = self.entries(chosen, "rows", "tags")
        order = np.argsort(row, kind="stable")
        call, row, tag = call[order], row[order], tag[order]
        first = np.searchsorted(row, row)
        total = np.cumsum(tag)
        flush = np.array([*flushes, -1])[np.searchsorted(flushes, call)]
        vouched = call <= self.flushed_until(who)
        return Updates(
            who,
            column,
            call,
            row,
            count=np.arange(len(row)) - first + 1,
            tag=total - (total - tag)[first],
            begun=self.earliest[call],
            accepted=np.where(vouched, self.latest[call], NEVER),
            flush=flush,
            flushed=np.where(vouched & (flush >= 0), self.latest[flush], NEVER),
        )

    def entries(self, chosen: list[int], *fields: str) -> list[Array]:
        """The calls' indices and `fields`, with one entry for each row of each call."""
        data = [self.calls[index].data for index in chosen]
        call = np.repeat(np.array(chosen, np.int64), [len(each["rows"]) for each in data])
        nothing = np.zeros(0, np.int64)
        return [call, *(np.concatenate([nothing, *(d[name] for d in data)]) for name in fields)]
