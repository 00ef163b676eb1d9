"""A second counter table, whose rows are admitted, expire, are evicted and deleted, and return.

Its workers are those of `workers.py`, and one that also deletes. A cold row gets an update about once in a
`ttl`, so it has many lives in a run.
"""

from dataclasses import asdict, dataclass

import numpy as np

import embank
from testing.audit import oracle, workers
from testing.audit.record import Recorder

TABLE = "fleeting"
_RETENTION = embank.Retention(min_count=2, ttl=1.5, max_rows=oracle.COUNTER_ROWS // 2)
_SETTLED = embank.Retention(min_count=2)
"""Set before the last checkpoint, so that its rows stay as they are once it is restored."""

_TIMEOUT_S = 90.0


@dataclass(frozen=True)
class Role(workers.Role):
    table: str = TABLE


ROLES = {
    "fleeting-cached": Role("train"),
    "fleeting-uncached": Role("train", cache_bytes=0),
    "fleeting-reader": Role("read_cached", timeout=1.0),
    "fleeting-deleter": Role("observe_and_delete", pause_s=0.04),
}


class Worker(workers.Worker):
    def observe_and_delete(self) -> None:
        self.observe()
        if self._random.random() < 0.1:
            rows = np.unique(self._draw())
            with self._recorder.call("delete", rows=rows):
                self._table.delete(oracle.ids(rows))

    def _open_table(self, bounds: oracle.Bounds) -> embank.Table:
        return self._client.table(TABLE)


def create(address: str, bounds: oracle.Bounds) -> None:
    with embank.connect(address, timeout=_TIMEOUT_S) as client:
        workers.open_counter(client, bounds, TABLE, _RETENTION)


def settle(recorder: Recorder, address: str, tables: list[str]) -> None:
    with embank.connect(address, timeout=_TIMEOUT_S) as client, recorder.call("retain", **asdict(_SETTLED)):
        for table in tables:
            client.table(table, retention=_SETTLED)


def read_everything(recorder: Recorder, address: str, **facts: object) -> None:
    with recorder.call("final read"), embank.connect(address, timeout=_TIMEOUT_S) as client:
        table = client.table(TABLE)
        workers.fetch(recorder, "read", table, np.arange(oracle.COUNTER_ROWS), table=TABLE, **facts)
        with recorder.call("count", table=TABLE, **facts) as got:
            shards = table.stats(shards=True).shards
            assert shards
            got |= asdict(shards)
