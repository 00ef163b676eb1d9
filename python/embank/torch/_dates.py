"""When a gradient was made. Expiry waits for it as long as it, or a copy of it, can still reach a step."""

from __future__ import annotations

from collections.abc import Collection, Iterable, Sequence
from contextlib import suppress
from itertools import count
from weakref import ref

from embank import Error, Table, _native

_NUMBERS = count()


class Date:
    """Only gradients refer to it, so it goes with the last of them."""

    def __init__(self) -> None:
        self.number, self.is_pushed = next(_NUMBERS), False


def oldest(dates: Iterable[Date | None]) -> Date | None:
    return min((it for it in dates if it and not it.is_pushed), key=lambda it: it.number, default=None)


class Dates:
    """Those of one bank's gradients. The cache hears only of the ones that miss their step."""

    def __init__(self, tables: Sequence[Table]) -> None:
        self._tables = tables
        self._of_next_step: list[ref[Date]] = []
        self._aside: dict[int, ref[Date]] = {}
        self.of_plain_copies: Date | None = None
        """Ordinary tensors cannot be followed, so this stands for them until the next step."""

    def new(self) -> Date:
        self._of_next_step = [*filter(ref.__call__, self._of_next_step), ref(date := Date())]
        return date

    def settle(self, pushed: Collection[Date] = ()) -> None:
        """For when the cache is about to drop the next step's date, or to use it for ``pushed`` gradients."""
        with suppress(Error):  # The step raises it, where the loop can ride it out.
            for number, reference in list(self._aside.items()):
                if (date := reference()) is None or date.is_pushed:
                    _native.drop_date(self._opened(), number)
                    del self._aside[number]
                elif date in pushed:
                    _native.put_date_back(self._opened(), number)
            for reference in self._of_next_step:
                if (date := reference()) and date not in pushed:
                    _native.set_date_aside(self._opened(), date.number)
                    self._aside[date.number] = reference
            self._of_next_step = []

    def _opened(self) -> list[_native.Table]:
        return [it._open() for it in self._tables]
