"""A small table's rows, kept through an evaluation that uses its ``weight`` again for every few users."""

from __future__ import annotations

import time

import numpy as np

from embank import Table
from embank._batch import Values
from embank.torch._job import flush_before_read
from embank.torch._lookup import Lookup


class Snapshot:
    """The rows from 0 to ``size``, for as long as a cache could serve them.

    That is until this client writes or steps, and for ``max_read_delay`` at most, after which a stranger's
    writes count. Nothing is kept in a job of several hosts, whose rows change between its steps too.
    """

    def __init__(self, table: Table, size: int) -> None:
        self._table, self._size = table, size
        self._kept: tuple[Values, object, float] | None = None
        """The rows, the client's state before they were read, and the time at which they expire."""

    def read(self) -> Values:
        """Reads the rows afresh."""
        flush_before_read([self._table])
        return self._table.read(np.arange(self._size))[0]

    def take(self) -> Values:
        """The rows that are kept, or else new ones. They must not be changed."""
        if (rows := self._current()) is None:
            state, rows, job = self._state(), self.read(), self._table.job
            if job is None or job.hosts == 1:
                self._kept = rows, state, time.monotonic() + self._table.client.cache.max_read_delay
        return rows

    def serve(self, lookup: Lookup) -> bool:
        """Fills in the lookup's rows if all of them are kept, and says whether they were."""
        if (rows := self._current()) is None or (ids := lookup.batch.distinct).max(initial=0) >= self._size:
            return False
        lookup.allocate()[:] = rows[ids]
        return True

    def drop(self) -> None:
        self._kept = None

    def _current(self) -> Values | None:
        kept = self._kept
        return kept[0] if kept and kept[1] == self._state() and time.monotonic() < kept[2] else None

    def _state(self) -> object:
        table, job = self._table, self._table.job
        return table._opened, table.client._last_write, table.client.closed, job, job and job.next_step
