"""What a table of counters must hold at least, and may hold at most."""

import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager

import numpy as np

import embank


def counters(client: embank.Client, name: str, dim: int = 4, **settings) -> embank.Table:
    return client.table(name, dim=dim, optimizer=embank.Sgd(lr=1.0), init=embank.Zeros(), **settings)


def add_one(table: embank.Table, ids: np.ndarray) -> None:
    table.update(ids, np.full((len(ids), table.dim), -1, np.float32))


def require_between(least: np.ndarray, values: np.ndarray, most: np.ndarray, what: str) -> None:
    assert (values == values[:, :1]).all(), f"{what} has a row with part of an update"
    lost, repeated = np.maximum(least - values[:, 0], 0), np.maximum(values[:, 0] - most, 0)
    assert not lost.any() and not repeated.any(), (
        f"{what} lacks {lost.sum()}, and has {repeated.sum()} too many"
    )


class Books:
    """The updates of each row that have been begun, and those that are acknowledged. Threads may share it."""

    def __init__(self, rows: int) -> None:
        self.ids = np.arange(rows)
        self.begun = np.zeros(rows, np.int64)
        self._acknowledged = [(0.0, self.begun.copy())]
        self._lock = threading.Lock()

    @contextmanager
    def adding_one(self, ids: np.ndarray) -> Iterator[None]:
        with self._lock:
            self.begun[ids] += 1
        yield
        with self._lock:
            counts = self._acknowledged[-1][1].copy()
            counts[ids] += 1
            self._acknowledged.append((time.time(), counts))

    def acknowledged(self, before: float = float("inf")) -> np.ndarray:
        with self._lock:
            return next(counts for at, counts in reversed(self._acknowledged) if at < before)
