"""The recording workers: real clients that use the `oracle` tables and judge nothing themselves.

SIGUSR1 makes a worker fall idle without flushing, which puts `flush_interval` to the test. SIGTERM makes
it flush and leave. SIGUSR2 makes a trainer flush after every step, until the next SIGUSR2.
"""

import signal
import time
from contextlib import suppress
from dataclasses import asdict, dataclass, replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

import embank
from testing.audit import oracle
from testing.audit.record import Recorder

Rows = NDArray[np.int64]

_BATCH = 24
_BULK_BATCH = 512
_LONGER_THAN_ANY_WRITE_BOUND = 20
_TIMEOUT_S = 90.0


@dataclass(frozen=True)
class Role:
    """What a worker does (a method of `Worker`), and the settings that are its own."""

    job: str
    pause_s: float = 0.02
    timeout: float = 1.5
    max_read_delay: float = 0.3
    flush_interval: float = 1.0
    cache_bytes: int = 1 << 24


ROLES = {
    "cached": Role("train"),
    "cramped": Role("train", cache_bytes=1 << 14, max_read_delay=1.0, timeout=20.0),
    "strict": Role("train", max_read_delay=0.0),
    "uncached": Role("train", cache_bytes=0),
    "reader": Role("read_cached", timeout=1.0),
    "observer": Role("observe", pause_s=0.04),
    "sentry": Role("probe_shards", timeout=0.2, max_read_delay=0.0),
    "bulk": Role("train_bulk", pause_s=0.05, cache_bytes=0),
}
TRAINERS = [name for name, role in ROLES.items() if role.job == "train"]


def open_counter(
    client: embank.Client,
    bounds: oracle.Bounds,
    name: str = "counter",
    retention: embank.Retention | None = None,
) -> embank.Table:
    linear = embank.Adagrad(lr=oracle.LINEAR_RATE, initial_accumulator=oracle.LINEAR_ACCUMULATOR)
    optimizer, dim = linear if bounds.stride else embank.Sgd(lr=1.0), 2 * oracle.WRITERS
    staleness = embank.Staleness(**asdict(bounds))
    return client.table(
        name, dim=dim, optimizer=optimizer, init=embank.Zeros(), staleness=staleness, retention=retention
    )


def open_bulk(client: embank.Client) -> embank.Table:
    optimizer = embank.Adagrad(lr=1.0, eps=1e-10, initial_accumulator=0.0)
    return client.table("bulk", dim=oracle.BULK_DIM, optimizer=optimizer, init=embank.Zeros())


def read_everything(recorder: Recorder, address: str, bounds: oracle.Bounds, **facts: Any) -> None:
    """Records both tables whole, as a new client finds them."""
    with embank.connect(address, timeout=_TIMEOUT_S) as client:
        fetch(recorder, "read", open_counter(client, bounds), np.arange(oracle.COUNTER_ROWS), **facts)
        fetch(recorder, "bulk read", open_bulk(client), np.arange(oracle.BULK_ROWS), **facts)


class Worker:
    """One client in one role. `writer` picks a trainer's columns; `load_factor` divides its pauses."""

    def __init__(
        self, recorder: Recorder, role: Role, writer: int | None, seed: int, load_factor: float
    ) -> None:
        if role.job == "train" and writer is None:
            role = replace(role, job="read_cached")
        self._recorder, self._role, self._writer, self._load_factor = recorder, role, writer, load_factor
        self._random = np.random.default_rng(seed)
        self._idle = self._leaving = self._eager = False
        self._steps = 0
        self._next_rows = self._draw()

    def run(self, address: str, bounds: oracle.Bounds) -> None:
        signal.signal(signal.SIGUSR1, lambda *_: setattr(self, "_idle", True))
        signal.signal(signal.SIGTERM, lambda *_: setattr(self, "_leaving", True))
        signal.signal(signal.SIGUSR2, lambda *_: setattr(self, "_eager", not self._eager))
        self._table = self._open(address, bounds)
        self._recorder.note("start", writer=self._writer, **asdict(self._role), **asdict(bounds))
        print("ready", flush=True)
        # After a reported loss the worker's columns prove nothing more, so it settles its
        # account and leaves.
        with suppress(embank.UpdatesLost):
            while not self._leaving:
                if not self._idle:
                    self._steps += 1
                    with suppress(embank.Unavailable, embank.HistoryChanged):
                        getattr(self, self._role.job)()
                time.sleep(self._random.uniform(0, 2 * self._role.pause_s / self._load_factor))
        signal.signal(signal.SIGTERM, signal.SIG_IGN)  # Python drops its handlers as it exits.
        signal.signal(signal.SIGUSR2, signal.SIG_IGN)
        print("leaving", flush=True)
        while True:
            try:
                return self._flush_patiently()
            except embank.UpdatesLost:
                continue
            except embank.HistoryChanged:
                return self._close_after_a_restore()

    def _close_after_a_restore(self) -> None:
        """What it held when it was shut out is lost, which would fail it at exit. No other loss may be."""
        try:
            self._client.close()
        except embank.UpdatesLost as lost:
            if not isinstance(lost.reason, embank.HistoryChanged):
                raise

    def train(self) -> None:
        """A training step, often with the next one's rows prefetched."""
        rows, self._next_rows = self._next_rows, self._draw()
        try:
            fetch(self._recorder, "lookup", self._table, rows)
        except embank.Unavailable:
            # Now that nothing is acknowledged, only the write bound can stop a run of updates.
            for _ in range(_LONGER_THAN_ANY_WRITE_BOUND):
                self._update(rows[:4])
        if self._random.random() < 0.5:
            with self._recorder.call("prefetch"):
                self._table.prefetch(oracle.ids(self._next_rows))
        # A run of updates with no lookup between them meets the write bound before the read bound.
        for _ in range(8 if self._random.random() < 0.05 else 1):
            self._update(rows[: self._random.integers(1, len(rows) + 1)])
        chance = self._random.random()
        if chance < 0.05 or self._eager:
            self._flush()
        elif chance < 0.06:
            with suppress(ValueError):
                self._update(rows, spoiled=True)
        elif chance < 0.08:
            fetch(self._recorder, "read", self._table, self._next_rows)

    def read_cached(self) -> None:
        """Never writes, so no acknowledgement refreshes its copies; and naps on a prefetch."""
        rows = self._draw()
        if self._random.random() < 0.01:
            with self._recorder.call("prefetch"):
                self._table.prefetch(oracle.ids(rows))
            time.sleep(self._random.uniform(0, 5 * self._role.max_read_delay))
        elif self._random.random() < 0.05:
            fetch(self._recorder, "read", self._table, rows)
        fetch(self._recorder, "lookup", self._table, rows)

    def observe(self) -> None:
        """Reads the hot rows, and the rest in turn, from the shards."""
        turn = (self._steps * 48 + np.arange(48)) % oracle.COUNTER_ROWS
        fetch(self._recorder, "read", self._table, np.union1d(np.arange(oracle.HOT_ROWS), turn))

    def probe_shards(self) -> None:
        """Asks for one row at a time, so that each call needs just one shard."""
        fetch(self._recorder, "lookup", self._table, np.array([self._steps % oracle.COUNTER_ROWS]))

    def train_bulk(self) -> None:
        """Makes one Adagrad step on many rows of the bulk table, and samples the result."""
        rows = self._random.choice(oracle.BULK_ROWS, _BULK_BATCH, replace=False)
        with self._recorder.call("bulk lookup"):
            self._table.lookup(oracle.ids(rows))
        with self._recorder.call("bulk update", rows=rows.astype(np.int32)):
            gradients = np.full((len(rows), oracle.BULK_DIM), -1, np.float32)
            self._table.update(oracle.ids(rows), gradients)
        self._flush_patiently()
        fetch(self._recorder, "bulk read", self._table, rows[:32])

    def _open(self, address: str, bounds: oracle.Bounds) -> embank.Table:
        role = self._role
        cache = embank.CacheConfig(
            bytes=role.cache_bytes, max_read_delay=role.max_read_delay, flush_interval=role.flush_interval
        )
        deadline = time.monotonic() + _TIMEOUT_S
        while True:
            try:
                self._client = embank.connect(address, timeout=role.timeout, cache=cache)
                return self._open_table(bounds)
            except embank.Unavailable:
                if time.monotonic() > deadline:
                    raise

    def _open_table(self, bounds: oracle.Bounds) -> embank.Table:
        return (
            open_bulk(self._client) if self._role.job == "train_bulk" else open_counter(self._client, bounds)
        )

    def _draw(self) -> Rows:
        return draw_rows(self._random, self._steps)

    def _update(self, rows: Rows, spoiled: bool = False) -> None:
        assert self._writer is not None
        tags = self._random.integers(1, 16, len(rows))
        gradients = oracle.counter_gradients(rows, tags, self._writer)
        if spoiled:  # The call must raise, and accept none of the good rows before this one.
            gradients[-1, -1] = np.nan
        distinct, inverse = np.unique(rows, return_inverse=True)
        sums = np.bincount(inverse, tags).astype(np.int64)
        with self._recorder.call("update", rows=distinct, tags=sums, spoiled=spoiled):
            self._table.update(oracle.ids(rows), gradients)

    def _flush(self) -> None:
        with self._recorder.call("flush") as got:
            self._table.flush()
            got["acknowledged"] = self._table.stats().updates_acknowledged

    def _flush_patiently(self) -> None:
        deadline = time.monotonic() + _TIMEOUT_S
        while time.monotonic() < deadline:
            with suppress(embank.Unavailable):
                return self._flush()
        raise TimeoutError(f"no flush succeeded in {_TIMEOUT_S} s")


def draw_rows(draw: np.random.Generator, step: int) -> Rows:
    """Hot rows that all workers fight over, warm ones that drift, and cold ones."""
    third = _BATCH // 3
    hot = draw.integers(0, oracle.HOT_ROWS, third)
    warm = (step // 16 + draw.integers(0, 64, third)) % oracle.COUNTER_ROWS
    cold = draw.integers(0, oracle.COUNTER_ROWS, third)
    return np.concatenate([hot, warm, cold])


def fetch(
    recorder: Recorder, kind: str, table: embank.Table, rows: Rows, unit: float = 1.0, /, **facts: Any
) -> None:
    with recorder.call(kind, rows=rows, **facts) as got:
        if kind == "lookup":
            values, versions = table.lookup(oracle.ids(rows), versions=True)
        else:
            values, versions = table.read(oracle.ids(rows))
        if kind == "bulk read":  # All columns should be equal, so the extremes tell everything.
            values = np.stack([values.min(axis=1), values.max(axis=1)], axis=1)
        got.update(values=values / np.float32(unit), versions=versions.astype(np.int64))
