"""Counts how far a program has come in its data. Every push tells the shards, and a restart asks them.

A *run* is a job together with all of its restarts. A save records its counts, so the highest that the tables
have heard of, less those, is what a restart has to pass over. See ``crates/wire/src/position.rs``.
"""

from __future__ import annotations

import zlib
from collections.abc import Callable, Collection, Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple
from weakref import WeakKeyDictionary, ref

from embank import Client, Job

_RUNS_IN_A_PUSH = 4
_HASH_BITS = 20


class Counts(NamedTuple):
    """None of them ever falls, so the shards keep the highest of each."""

    steps: int = 0
    """The calls of ``optimizer.step()``. Optimizers with different tables share a step."""
    rank_steps: int = 0
    """The same, added up over the ranks, for a restart with another number of them."""
    batches: int = 0
    """What the training loops over ``prefetch`` have had."""
    loaders: int = 0
    """How often another loader has followed the last."""
    loops_at_break: int = 0
    batches_at_break: int = 0
    """These two are as of the end of the last loop that stopped before its loader did."""
    mark: int = 0
    """Tells the first batch after that. Its highest bits are ``loops_at_break``, so that it rises too."""


@dataclass
class Skip:
    """What a loader has yet to pass over."""

    batches: int = 0
    """They may be of later passes."""
    loops: int = 0
    """How many loops come first that yield nothing, since the last of them was left early."""
    in_loops: int = 0
    """The batches that those have had together."""
    may_move: bool = False
    """Whether some of all these were of a later loader."""
    spent: int = 0
    """Those of them that are passed over. A loop cannot know where it was left, and may take too many."""
    is_in_loop: bool = False
    """Whether the first of the ``loops`` has begun."""
    mark: int = 0
    """That of the batch after the ``loops``."""

    def __bool__(self) -> bool:
        return bool(self.batches or self.loops)

    def pass_over(
        self, batches: Iterator[Any], loop: Loop, mark_of: Callable[[Any], int], depth: int
    ) -> None:
        """Raises ``StopIteration`` if that ends the loop.

        The old job may have left a loop for a reason that does not recur, such as an error, or just after its
        save. Then the batch that it went on with comes next in this very loop, which therefore goes on.
        The ``depth`` of batches that it had read ahead and dropped may lie in between.
        """
        if self.loops:
            reach = depth + 1 + (self.spent if self.loops == 1 else 0)
            try:
                while self.in_loops:
                    next(batches)
                    self.in_loops, self.spent, self.is_in_loop = self.in_loops - 1, self.spent + 1, True
                # After its first batch, a loader may have the same state in every epoch.
                marks = [self.mark if self.is_in_loop else self.mark >> _HASH_BITS << _HASH_BITS]
                self.is_in_loop, marks = True, marks + [self.mark] * (reach - 1)
                found = (_is_same(mark_of(it), mark) for mark, it in zip(marks, batches, strict=False))
                if not (self.batches and any(found)):
                    raise StopIteration
                self.loops, self.batches = 0, self.batches - 1
            except StopIteration:
                loop.is_counted, self.loops = self.is_in_loop, self.loops - self.is_in_loop
                self.is_in_loop, self.in_loops = False, self.in_loops if self.loops else 0
                raise
        loop.is_counted, self.is_in_loop = loop.is_counted or self.is_in_loop, False
        while self.batches:
            next(batches)
            self.batches, loop.is_counted = self.batches - 1, True


class Claim(NamedTuple):
    """The tables that a restart has yet to shut the old job out of."""

    names: list[str]
    slots: Sequence[Sequence[int]]
    """The counts that the resume has found."""


class Source:
    """What the counting needs to know of a loader."""

    def __init__(self) -> None:
        self.skip, self.is_saved = Skip(), False
        self.loads = 0
        """How often the program has given it a position."""


@dataclass(eq=False)
class Loop:
    """One loop over ``prefetch``. It outlives its iterator, to tell how that has ended."""

    source: Source
    names: frozenset[str]
    iterator: ref[Any] | None
    """``None`` once it is over."""
    continues: bool
    """Whether the next loop goes on where this one stops."""
    mark: int = 0
    """That of its first batch."""
    loads: int = 0
    """Its source's, when it began."""
    had: int = 0
    repeats: int = 0
    """So many of its batches have been counted before, in the loop that it tries again."""
    uncounted: int = 0
    is_trained_on: bool = False
    is_counted: bool = False
    has_met_end: bool = False

    def is_open(self) -> bool:
        return not self.has_met_end and self.iterator is not None and self.iterator() is not None


@dataclass(eq=False)
class Tally:
    """One rank's place in the run that trains these tables."""

    run: int
    names: set[str]
    attempt: int = 1
    counts: Counts = field(default_factory=Counts)
    loops: int = 0
    """How many training loops have ended."""
    left: Loop | None = None
    """The last of those, if it has stopped early and no other has been counted since."""
    skip: Skip = field(default_factory=Skip)
    skip_key: str | None = None
    """What is left to skip if a later loader may have to, and where in the state it began."""
    claim: Claim | None = None
    resumed_at: str | None = None
    """The folder that it has resumed from, until its first save."""
    is_guest: bool = False
    """Whether the job of that folder may be alive."""
    is_former: bool = False
    """Whether the job has left this run, and goes on counting only for that run's saves."""
    seat: tuple[int, bool] | None = None
    """Its slot at the last step, and whether its colleagues may restart without it."""
    in_step: list[frozenset[str]] | None = None
    """The tables of the optimizers that have taken the present step. ``None`` if the next begins another."""
    source: ref[Source] | None = None


class Program:
    """A client's runs and loops."""

    def __init__(self) -> None:
        self.tallies: list[Tally] = []
        """The one that has last stepped is at the end."""
        self.loops: list[Loop] = []

    @staticmethod
    def of(client: Client) -> Program:
        return _PROGRAMS.get(client) or _PROGRAMS.setdefault(client, Program())

    def over(self, names: Collection[str]) -> list[Tally]:
        return [it for it in self.tallies if not it.names.isdisjoint(names)]

    def join(self, job: Job, names: Collection[str]) -> None:
        """The hosts of a job that restart one by one are in one run, though only some may save."""
        if not self.over(names):
            self.tallies.append(Tally(job._native.ids()[0], set(names)))

    def begin_loop(self, loop: Loop, may_train: bool) -> None:
        """One that ``may_train`` takes over what the loops over earlier loaders have left to skip."""
        for earlier in (it for it in self.loops if it.source is loop.source and not loop.continues):
            earlier.iterator = None
        self._count_ended()
        for skip in (
            it.skip for it in self.over(loop.names) if may_train and it.skip and not loop.source.skip
        ):
            if not any(it.source.skip is skip for it in self.loops):
                loop.source.skip = skip
        loop.loads = loop.source.loads
        self.loops.append(loop)

    def count_batches(self, *, is_step: bool) -> None:
        """Of several loops side by side, one counts. One that has seen no step is an evaluation's."""
        self._count_ended()
        fed = [it for it in self.loops if it.uncounted and (is_step or it.is_counted or it.source.is_saved)]
        fed.sort(key=lambda it: (it.is_trained_on, it.source.is_saved), reverse=True)
        for tally in self.tallies:
            if loop := next((it for it in fed if not tally.names.isdisjoint(it.names)), None):
                if is_step and tally.skip and loop.source.skip is not tally.skip:
                    raise RuntimeError(_NOT_SKIPPED.format(tally.skip.batches + tally.skip.in_loops))
                self._count(tally, loop)
                loop.is_counted |= is_step
        for loop in () if is_step else self.loops:
            loop.repeats = 0  # A save's place is the loader's own.
        for loop in fed:
            loop.uncounted, loop.is_counted = 0, loop.is_counted or (is_step and loop is fed[0])

    def count_step(self, names: frozenset[str], ranks: int, seat: tuple[int, bool]) -> None:
        self.count_batches(is_step=True)
        for tally in self.over(names):
            if tally.in_step is None or any(it is names or not it.isdisjoint(names) for it in tally.in_step):
                steps, rank_steps, *rest = tally.counts
                tally.counts, tally.in_step = Counts(steps + 1, rank_steps + ranks, *rest), []
            tally.in_step.append(names)
            tally.seat = seat
            self.tallies.append(self.tallies.pop(self.tallies.index(tally)))

    def tell(self, client: Client) -> None:
        """Has all later updates carry the counts."""
        if stepped := [(it, it.seat) for it in self.tallies if it.seat]:
            # Two models of one run may have been resumed apart, and share their pushes.
            attempts = {it.run: it.attempt for it, _ in sorted(stepped, key=lambda it: it[0].attempt)}
            told = [
                (it.run, 0 if is_unfenced or it.is_former else attempts[it.run], slot, it.counts)
                for it, (slot, is_unfenced) in stepped
            ]
            client._connect().set_positions(sorted(told[-_RUNS_IN_A_PUSH:]))

    def _count(self, tally: Tally, loop: Loop) -> None:
        last = tally.source and tally.source()
        is_beside = any(it.source is last and it.is_open() for it in self.loops)
        is_new = tally.source is not None and last is not loop.source and not is_beside
        steps, rank_steps, batches, loaders, loops, batches_at_break, mark = tally.counts
        left, first = tally.left, loop.mark >> _HASH_BITS
        if (
            left
            and left.source is loop.source
            and left.loads < loop.loads
            and 0 < first == left.mark >> _HASH_BITS
        ):
            tally.loops, loop.repeats = tally.loops - 1, max(left.had, left.repeats)  # It was put back.
        elif left:
            loops, batches_at_break = min(tally.loops, 2 ** (64 - 2 * _HASH_BITS) - 1), batches
            mark = loops << 2 * _HASH_BITS | loop.mark
        tally.left = None
        batches, tally.loops = (
            batches + max(min(loop.uncounted, loop.had - loop.repeats), 0),
            max(tally.loops, loops),
        )
        tally.counts = Counts(steps, rank_steps, batches, loaders + is_new, loops, batches_at_break, mark)
        tally.source, tally.in_step = ref(loop.source), None

    def _count_ended(self) -> None:
        for loop in [it for it in self.loops if not it.is_open()]:
            self.loops.remove(loop)
            is_short = loop.source.is_saved and loop.is_trained_on  # It lay within one accumulation.
            for tally in self.over(loop.names) if loop.is_counted or is_short else ():
                if loop.uncounted:
                    self._count(tally, loop)
                tally.loops += loop.has_met_end or not loop.continues
                # If another loader has been counted since, the place of this break is no longer known.
                is_last = tally.source and tally.source() is loop.source
                tally.left = loop if is_last and not (loop.has_met_end or loop.continues) else None


_PROGRAMS: WeakKeyDictionary[Client, Program] = WeakKeyDictionary()

_NOT_SKIPPED = (
    "the rows have seen {} more batches than the restart has passed over, and this loop over prefetch would "
    "train them again. A new loader takes over what is left to skip only if its loop begins with the model "
    "in train() mode and gradients enabled. Or give resume skips=[], and skip steps_ahead yourself."
)


def mark_of(batch: bytes, position: bytes) -> int:
    """A hash of each. A batch may have random parts and so may a loader's state, so either is enough."""
    own, of_loader = (zlib.crc32(it) % (2**_HASH_BITS - 1) + 1 if it else 0 for it in (batch, position))
    return own << _HASH_BITS | of_loader


def _is_same(mark: int, other: int) -> bool:
    halves = ([it >> shift & 2**_HASH_BITS - 1 for it in (mark, other)] for shift in (0, _HASH_BITS))
    return any(own and own == others for own, others in halves)


def highest(all_counts: Sequence[Sequence[int]]) -> Counts:
    return Counts(*map(max, zip(*all_counts, strict=True)))
