"""When gradients were made. Expiry waits for each that can still reach a step, until its rows are pushed.

A push renews its rows for a whole ``ttl``, and the cache waits no longer than that for any date. So a row
that has been pushed needs no earlier date, whatever its values were.
"""

from __future__ import annotations

import time
from collections.abc import Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from itertools import count
from typing import TYPE_CHECKING, Any
from weakref import ref

import numpy as np
from numpy.typing import NDArray

from embank import Error, Table, _native

if TYPE_CHECKING:
    from embank.torch._gradient import Sparse

_NUMBERS = count()
# Among more dates than this, neighbours are merged if they span at most that share of their age.
_MOST_UNMERGED, _MERGED_SPAN = 16, 0.25


@dataclass(eq=False)
class Date:
    """That of one backward pass, or of several neighbours. A gradient that has it has all their rows."""

    unpushed: set[ref[Date]]
    """The dates of its bank that expiry waits for. It leaves them with its last holder, or its first push."""
    number: int
    """The cache's name for it, which the passes before one step share."""
    first_at: float
    last_at: float
    copied_rows: int = 0
    """If it stands for ordinary tensors, a bit for each of their rows that has not been pushed since."""

    def __post_init__(self) -> None:
        self.unpushed.add(ref(self, self.unpushed.discard))


def joined(dates: Iterable[Date]) -> tuple[Date, ...]:
    """The dates of a sum. Their number grows only with the logarithm of its age."""
    found = [it for it in dict.fromkeys(dates) if ref(it) in it.unpushed]
    if len(found) <= _MOST_UNMERGED:
        return tuple(found)
    found.sort(key=lambda it: (id(it.unpushed), it.number, it.first_at))
    merged, now = found[:1], time.monotonic()
    for date in found[1:]:
        earlier = merged[-1]
        last_at = max(earlier.last_at, date.last_at)
        is_near = last_at - earlier.first_at <= (now - last_at) * _MERGED_SPAN
        if date.number == earlier.number or (is_near and date.unpushed is earlier.unpushed):
            merged[-1] = replace(earlier, last_at=last_at, copied_rows=earlier.copied_rows | date.copied_rows)
        else:
            merged.append(date)
    return tuple(merged)


class Dates:
    """Those of one bank's gradients. The cache hears only of the ones that miss their step."""

    def __init__(self, tables: Sequence[Table], height: int) -> None:
        self._tables, self._height = tables, height
        self._unpushed: set[ref[Date]] = set()
        self._next_number = next(_NUMBERS)
        self._aside: set[int] = set()
        self._of_copies: tuple[Date, ...] = ()
        self._number_at_matrix = -1

    def new(self) -> Date:
        now = time.monotonic()
        return Date(self._unpushed, self._next_number, now, now)

    def note_copy(self, dates: Sequence[Date], ids: NDArray[Any]) -> None:
        """Ordinary tensors cannot be followed, so any later step with one of these rows may have the copy."""
        rows = self._bits([ids])
        copies = [replace(it, copied_rows=rows) for it in dates if ref(it) in self._unpushed]
        self._of_copies = joined([*self._of_copies, *copies])

    def note_matrix(self) -> None:
        """Hears that an ordinary tensor becomes a gradient. It may hold any copy so far, however old."""
        self._number_at_matrix = self._next_number

    def settle(self, sources: Sequence[Sparse] = (), pushed: frozenset[Date] = frozenset()) -> None:
        """For when the cache is about to drop the next step's date, or to use it for ``sources``.

        Those are the gradients of all the step's banks, and ``pushed`` has their dates.
        """
        rows, used, waiting = self._rows_in(sources), set(), set()
        for date in filter(None, map(ref.__call__, self._unpushed.copy())):
            if date in pushed or date.copied_rows & rows:
                used.add(date.number)
            if date.copied_rows & ~rows if date.copied_rows else date not in pushed:
                waiting.add(date.number)
        with suppress(Error):  # The step raises it, where the loop can ride it out.
            for number in self._aside.copy():
                if number in used:
                    is_sure = number <= self._number_at_matrix or any(it.number == number for it in pushed)
                    _native.put_date_back(self._opened(), number, is_sure)
                elif number not in waiting:
                    _native.drop_date(self._opened(), number)
                    self._aside.discard(number)
            if self._next_number in waiting:
                _native.set_date_aside(self._opened(), self._next_number)
                self._aside.add(self._next_number)
            self._next_number = next(_NUMBERS)

    def note_push(self, source: Sparse) -> None:
        """Hears that a step has taken this gradient of the bank's."""
        self._unpushed.difference_update(map(ref, source.dates))
        if rows := self._rows_in([source]):
            for date in self._of_copies:
                date.copied_rows &= ~rows
            self._of_copies = tuple(it for it in self._of_copies if it.copied_rows)

    def _rows_in(self, sources: Sequence[Sparse]) -> int:
        """Only copies need to know."""
        if not self._of_copies:
            return 0
        terms = (term for it in sources if it.bank.dates is self for term in it.terms)
        return self._bits(packed.batches()[0].distinct for packed, _ in terms)

    def _bits(self, arrays: Iterable[NDArray[Any]]) -> int:
        mask = np.zeros(self._height, np.bool_)
        for ids in arrays:
            mask[ids[ids < self._height]] = True
        return int.from_bytes(np.packbits(mask).tobytes(), "little")

    def _opened(self) -> list[_native.Table]:
        return [it._open() for it in self._tables]
