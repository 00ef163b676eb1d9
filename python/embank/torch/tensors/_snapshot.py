"""A small table's rows, kept through an evaluation that asks for them again for every few users."""

from __future__ import annotations

import time
from dataclasses import dataclass

import numpy as np

from embank import Table
from embank._batch import Values, Versions
from embank._packed import Packed
from embank.torch.ranks._job import flush_before_read
from embank.torch.tensors._lookup import Ids, seconds_to_keep

# A request costs about as much as so many more rows in it would.
_ROWS_A_REQUEST = 1000


class Snapshot:
    """The rows from 0 to ``size``, for as long as a cache could serve them.

    That is until this client writes or steps, and for ``max_read_delay`` at most from when they were asked
    for, after which a stranger's writes count. Nothing is kept in a job of several hosts, whose rows change
    between its steps too.
    """

    def __init__(self, table: Table, size: int) -> None:
        self._table, self._size = table, size
        self._period = _Period(None, 0.0)

    def read(self, ids: Ids | None = None) -> tuple[Values, Versions]:
        """Reads the rows, or some of them, afresh."""
        flush_before_read([self._table])
        return self._table.read(np.arange(self._size) if ids is None else ids)

    def take(self) -> Values:
        """The rows that are kept, or else new ones. They must not be changed."""
        if (rows := (period := self._current()).rows) is None:
            expiry = self._expiry()
            rows = self.read()[0]
            if self._may_keep():
                self._period = _Period(period.state, expiry, rows)
        return rows

    def serve(self, packed: Packed) -> Values | None:
        """The rows of a lookup, unless that had better read them itself.

        All rows are read once the lookups before this one have cost as much as that does.
        """
        period, ids = self._current(), packed.batches()[0].distinct
        if ids.max(initial=0) >= self._size or not self._may_keep():
            return None
        if period.rows is None and period.rows_spent < self._size + _ROWS_A_REQUEST:
            period.rows_spent += len(ids) + _ROWS_A_REQUEST
            return None
        return self.take()[ids]

    def drop(self) -> None:
        self._period.rows = None

    def _current(self) -> _Period:
        period, state = self._period, self._state()
        if period.state != state or time.monotonic() >= period.expiry:
            period = self._period = _Period(state, self._expiry())
        return period

    def _may_keep(self) -> bool:
        job = self._table.job
        return (job is None or job.hosts == 1) and self._table.client.cache.max_read_delay > 0

    def _expiry(self) -> float:
        return time.monotonic() + seconds_to_keep(self._table.client)

    def _state(self) -> object:
        table, job = self._table, self._table.job
        return table._opened, table.client._last_write, table.client.closed, job, job and job.next_step


@dataclass
class _Period:
    """The rows count as unchanged while the client is in this ``state``, until ``expiry``."""

    state: object
    expiry: float
    rows: Values | None = None
    rows_spent: int = 0
    """What the lookups so far have cost, in rows."""
