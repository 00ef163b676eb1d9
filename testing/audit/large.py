"""A counter table of millions of rows, whose workers never pause, so that they saturate the cluster.

Only under such a load do logs get trimmed, rows get saved in extents, and copies take time. To keep the
record small, each row of `oracle.py` stands for thousands of *twins*, which lie on all shards and get the
same updates. A call records each different state in which it found a row's twins, so all are judged.
"""

from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

import embank
from testing.audit import oracle, workers
from testing.audit.record import Recorder
from testing.audit.workers import Rows

TABLE = "large"

_TIMEOUT_S = 90.0
_ROWS_A_READ = 16
_HASH = (
    np.random.default_rng(0).integers(1 << 62, size=2 * oracle.WRITERS, dtype=np.uint64) * np.uint64(2) + 1
)


@dataclass(frozen=True)
class Role(workers.Role):
    table: str = TABLE


ROLES = {
    "large-cached": Role("train", pause_s=0.0, timeout=20.0, cache_bytes=1 << 26),
    "large-uncached": Role("train", pause_s=0.0, timeout=20.0, cache_bytes=0),
}


class Twins:
    """The table, with about `size` ids in all."""

    def __init__(self, table: embank.Table, size: int) -> None:
        self._table, self._twins = table, size // oracle.COUNTER_ROWS

    def update(self, rows: Rows, gradients: NDArray[np.float32]) -> None:
        self._table.update(self._ids(rows), np.repeat(gradients, self._twins, axis=0))

    def fetch(self, recorder: Recorder, kind: str, rows: Rows, **facts: object) -> None:
        with recorder.call(kind, **facts) as got:
            ids = self._ids(rows)
            values, versions = (
                self._table.read(ids) if kind == "read" else self._table.lookup(ids, versions=True)
            )
            rows = np.repeat(rows, self._twins)
            states = values.view(np.uint32) @ _HASH + oracle.ids(versions.astype(np.int64) << 10 | rows)
            first = np.unique(states, return_index=True)[1]
            got.update(rows=rows[first], values=values[first], versions=versions[first].astype(np.int64))

    def _ids(self, rows: Rows) -> NDArray[np.uint64]:
        return oracle.ids((rows[:, None] + oracle.COUNTER_ROWS * np.arange(self._twins)).ravel())


class Worker(workers.Worker):
    def __init__(self, size: int, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._size = size

    def train(self) -> None:
        """Trains one hot row and all others in turn."""
        assert self._writer is not None
        twins, random = self._twins(), self._random
        turn = (self._steps + self._writer * oracle.COUNTER_ROWS // 2) % oracle.COUNTER_ROWS
        rows = np.unique([random.integers(oracle.HOT_ROWS), turn])
        twins.fetch(self._recorder, "lookup", rows)
        tags = random.integers(1, 16, len(rows))
        with self._recorder.call("update", rows=rows, tags=tags, spoiled=False):
            twins.update(rows, oracle.counter_gradients(rows, tags, self._writer))
        if random.random() < 0.05:
            self._flush()
        if random.random() < 0.2:
            twins.fetch(self._recorder, "read", np.unique([rows[0], random.integers(oracle.COUNTER_ROWS)]))

    def read_cached(self) -> None:
        self._twins().fetch(self._recorder, "lookup", self._draw()[:1])

    def _twins(self) -> Twins:
        return Twins(self._table, self._size)

    def _open_table(self, bounds: oracle.Bounds) -> embank.Table:
        return workers.open_counter(self._client, bounds, TABLE)


def read_everything(recorder: Recorder, address: str, size: int, **facts: object) -> None:
    with recorder.call("final read"), embank.connect(address, timeout=_TIMEOUT_S) as client:
        twins = Twins(client.table(TABLE), size)
        for rows in np.arange(oracle.COUNTER_ROWS).reshape(-1, _ROWS_A_READ):
            twins.fetch(recorder, "read", rows, table=TABLE, **facts)
