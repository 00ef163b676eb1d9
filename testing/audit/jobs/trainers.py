"""The recording members of a job, and the onlooker that watches its table from outside.

A trainer's calls follow from its `Attempt` and the rows that it is served. A call that times out is made
again, so timing changes nothing, except that on a counter table a trainer then steps on without lookups.
No barrier joins the trainers, so only embank keeps them in step, unless their job has an all-reduce.

SIGUSR1 makes a trainer name a last batch, after which all drain and leave. SIGTERM makes it leave at once.
SIGUSR2 makes it linger between two steps, with the next two batches prefetched, until the next SIGUSR2.
While its `gate_file` exists, it waits before the drain that leaves windows, or the step that enters them.
"""

import hashlib
import signal
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import asdict
from functools import partial
from pathlib import Path
from typing import Any, Literal, TypeVar

import numpy as np
from numpy.typing import NDArray

import embank
from testing.audit import oracle, workers
from testing.audit.jobs.kinds import ADAGRAD_LR, ADAGRAD_START, Attempt
from testing.audit.jobs.windows import FileAllReduce, TrainerMissing
from testing.audit.record import Recorder
from testing.audit.workers import Rows

T = TypeVar("T")
Passage = Literal["entering", "leaving"]

COUNTERS = ("unrepeatable_events", "host_rows", "rows_pushed", "rows_peeked", "evictions", "retries")
"""Those of `stats()` that a trainer records at its end. Most only show which paths a run has taken."""

_FLUSH_INTERVAL_S = 1.0
_NAP_S = 4.0
"""Longer than `flush_interval` and the lateness that the rules allow."""
_PAUSE_S = 0.03
_BATCHES_BETWEEN_DRAINS = 300
_NOTICE = 12
"""Batches from the naming of the last one to the end. No synchronous trainer is that far ahead."""
_ENDINGS = (embank.UpdatesLost, embank.Refused, embank.HistoryChanged)


class _ToldToLeave(Exception):
    pass


def last_batch_file(out: Path, attempt: Attempt) -> Path:
    return out / "logs" / f"{attempt.job}-{attempt.number}.last-batch"


def gate_file(out: Path, attempt: Attempt, passage: Passage) -> Path:
    return out / "logs" / f"{attempt.name}.before-{passage}"


def open_table(client: embank.Client, attempt: Attempt) -> embank.Table:
    name, retention = attempt.table, attempt.kind.retention
    if attempt.kind.oracle == "counts":
        return workers.open_counter(client, attempt.bounds, name, retention)
    if attempt.kind.oracle == "calm run":
        adagrad = embank.Adagrad(lr=ADAGRAD_LR)
        staleness = embank.Staleness(stride=attempt.stride)
        return client.table(
            name, dim=16, optimizer=adagrad, staleness=staleness, retention=retention, storage=attempt.storage
        )
    if attempt.kind.oracle == "tally":
        leases = embank.Staleness(slack=2.0)
        return client.table(name, dim=16, optimizer=embank.Sgd(lr=1.0), init=embank.Zeros(), staleness=leases)
    return client.table(
        name,
        dim=4,
        optimizer=embank.Adagrad(lr=ADAGRAD_LR, initial_accumulator=ADAGRAD_START),
        init=embank.Zeros(),
        staleness=embank.Staleness(slack=None if attempt.kind.is_solo else 0.0),
    )


class _Member:
    """What a trainer and an onlooker have in common. The onlooker has no `place`."""

    def __init__(self, recorder: Recorder, attempt: Attempt, place: tuple[int, int] | None) -> None:
        self._recorder, self._attempt, self._place = recorder, attempt, place
        self._column = attempt.column(place)
        self._counts = attempt.kind.oracle == "counts"
        self._key = attempt.key(place)
        self._timing = np.random.default_rng()
        self._leaving = False
        signal.signal(signal.SIGTERM, lambda *_: setattr(self, "_leaving", True))

    def _connect(self, address: str) -> None:
        attempt, cache = self._attempt, embank.CacheConfig(wire=self._attempt.kind.wire)
        if self._counts:
            cramped = self._place and self._place[0] == 1
            size = 1 << 24 if not cramped else 1 << 18 if attempt.kind.in_windows else 1 << 14
            cache = embank.CacheConfig(size, "f32", max_read_delay=0.3, flush_interval=_FLUSH_INTERVAL_S)
        self._client = self._again(lambda: embank.connect(address, timeout=attempt.timeout, cache=cache))
        self._table = self._again(lambda: open_table(self._client, attempt))
        self._recorder.note(
            "start",
            attempt=attempt,
            place=self._place,
            table=attempt.table,
            writer=self._column,
            job="train" if self._place else "look on",
            timeout=attempt.timeout,
            max_read_delay=cache.max_read_delay,
            flush_interval=cache.flush_interval,
            **(asdict(attempt.bounds) if self._counts else {}),
        )

    def _again(self, call: Callable[[], T]) -> T:
        while not self._leaving:
            with suppress(embank.Unavailable, TrainerMissing):
                return call()
            time.sleep(0.1)  # `HostMissing` may come at once.
        raise _ToldToLeave

    def _rows(self, batch: int) -> Rows:
        return self._attempt.batch(self._place, batch)

    def _fetch(self, kind: str, rows: Rows, **facts: Any) -> NDArray[np.float32]:
        brief = self._attempt.kind.is_brief
        with self._recorder.call(kind, **facts, **({} if brief else {"rows": rows})) as got:
            fetch = partial(self._table.lookup, versions=True) if kind == "lookup" else self._table.read
            values, versions = fetch(oracle.ids(rows))
            got["digest"] = _digest(values), _digest(versions)
            if not brief:
                got.update(values=values / np.float32(self._attempt.unit), versions=versions.astype(np.int64))
        return values

    def _count(self, rows: Rows, draw: np.random.Generator) -> tuple[NDArray[np.float32], dict[str, Any]]:
        """Gradients for a counter table, and what the record needs to know of them."""
        assert self._column is not None
        tags = draw.integers(1, 16, len(rows))
        distinct, inverse = np.unique(rows, return_inverse=True)
        facts = {"rows": distinct, "tags": np.bincount(inverse, tags).astype(np.int64), "spoiled": False}
        return oracle.counter_gradients(rows, tags, self._column), facts

    def _pause(self) -> None:
        if not self._attempt.calm:
            time.sleep(self._timing.uniform(0, 2 * _PAUSE_S / self._attempt.load_factor))

    def _leave(self, close: Callable[[], None]) -> None:
        signal.signal(signal.SIGTERM, signal.SIG_IGN)  # Python drops its handlers as it exits.
        signal.signal(signal.SIGUSR2, signal.SIG_IGN)
        print("leaving", flush=True)
        with suppress(embank.Error), self._recorder.call("close"):
            close()
        with suppress(embank.Error), self._recorder.call("disconnect"):
            self._client.close()


class Trainer(_Member):
    def run(self, address: str, out: Path) -> None:
        attempt, self._batch, self._blind_until = self._attempt, 0, 0
        assert self._place
        self._last_batch, self._gate = last_batch_file(out, attempt), partial(gate_file, out, attempt)
        signal.signal(signal.SIGUSR1, lambda *_: self._name_last_batch())
        self._told_to_linger = self._place == (attempt.late_host, 0)
        signal.signal(signal.SIGUSR2, lambda *_: setattr(self, "_told_to_linger", not self._told_to_linger))
        self._connect(address)
        host, trainer = self._place
        rank, ranks = attempt.places.index(self._place), len(attempt.places)
        sums = out / "logs" / f"{attempt.name}.sums"
        all_reduce = FileAllReduce(sums, rank, ranks, attempt.timeout, lambda: self._batch)
        self._job = self._client.job(
            attempt.name,
            [self._table],
            host=host,
            hosts=len(attempt.kind.layout),
            trainer=trainer,
            trainers=attempt.kind.layout[host],
            synchronous=attempt.kind.synchronous,
            all_reduce=all_reduce if attempt.kind.in_windows else None,
            skip_ramp=attempt.kind.in_windows,
        )
        agent = self._table.stats().agent
        print("ready", agent.pid if agent else "", flush=True)
        try:
            self._train()
        except _ToldToLeave:
            pass
        except _ENDINGS:
            for kind in ("read", "lookup"):  # These go on working after a job's end, but not after a restore.
                time.sleep(1.0)
                with suppress(embank.Error):
                    self._fetch(kind, self._rows(self._batch), **self._position(), ended=True)
        if self._place == (0, 0) and not self._counts and not self._last_batch.exists():
            self._name_last_batch()  # For the calm run.
        self._leave(self._job.close)

    def _train(self) -> None:
        while not (self._last_batch.exists() and self._batch >= int(self._last_batch.read_text())):
            self._take_step()
            self._batch += 1
            if self._batch % _BATCHES_BETWEEN_DRAINS == 0:
                self._wait_before("leaving")
                self._again(partial(self._settle, "drain", self._job.drain))
            self._pause()
        if not self._attempt.kind.hosts_meet:
            time.sleep(_NAP_S)  # What it holds must leave unasked.
        self._again(partial(self._settle, "drain", self._job.drain))
        if self._attempt.kind.oracle != "tally":  # The operator reads that, once all hosts have left.
            everything = np.arange(self._attempt.rows)
            self._again(lambda: self._fetch("read", everything, **self._position(), last=True))
        stats = self._table.stats()
        counters = {name: getattr(stats, name) for name in COUNTERS}
        if self._attempt.kind.in_windows:
            counters |= asdict(self._job.stats()) | {"batches": self._batch}
        self._recorder.note("finish", **counters)

    def _take_step(self) -> None:
        rows, draw = self._rows(self._batch), np.random.default_rng([*self._key, self._batch, 1])
        if self._batch < self._blind_until:
            rows = np.concatenate([np.arange(4), rows])
        else:
            values = self._again(partial(self._look_up, rows))
            if draw.random() < 0.03:  # An evaluation, which one trainer may do alone.
                self._again(lambda: self._fetch("read", rows, **self._position()))
            if self._counts and draw.random() < 0.003:
                self._again(partial(self._settle, "flush", self._table.flush))
        lingers = self._told_to_linger and self._batch >= self._blind_until
        for ahead in self._announcements(draw, lingers):
            with self._recorder.call("prefetch"):
                self._table.prefetch(oracle.ids(self._rows(self._batch + ahead)), steps_ahead=ahead)
        if self._counts:
            gradients, facts = self._count(rows, draw)
        elif self._attempt.kind.oracle == "tally":
            gradients, facts = np.full_like(values, -1), {}
        else:  # They depend on what was served, so that one wrong bit spreads.
            gradients = values - draw.standard_normal(values.shape, np.float32)
            recorded = self._attempt.kind.oracle == "reference"
            facts = {"rows": rows, "gradients": gradients} if recorded else {}
        updates = [(self._table, oracle.ids(rows), gradients)]
        # A job that is never cut short also tries the other way to hand gradients over.
        if not self._counts and draw.random() < 0.5:
            self._client.update_many(updates)
            updates = []

        def step() -> None:
            first = self._job.next_step
            with self._recorder.call("update", **self._position(), **facts) as got:
                self._job.step(updates)
                if self._job.next_step > first + 1:  # It has entered or left windows.
                    got["steps_taken"] = self._job.next_step - first

        if self._batch % _BATCHES_BETWEEN_DRAINS == 0:
            self._wait_before("entering")
        self._again(step)
        if lingers:
            print("lingering", flush=True)
            while self._told_to_linger and not self._leaving:
                time.sleep(0.01)

    def _wait_before(self, passage: Passage) -> None:
        """It leaves the word "here" in the gate's file."""
        gate = self._gate(passage)
        with suppress(FileNotFoundError), gate.open("r+") as file:
            file.write("here")
        while gate.exists() and not self._leaving:
            time.sleep(0.001)

    def _announcements(self, draw: np.random.Generator, lingers: bool) -> list[int]:
        """How many steps ahead the batches are that it announces now. A few are never announced."""
        if not self._attempt.kind.in_windows:
            drawn = int(draw.choice([0, 1, 2], p=[0.1, 0.1, 0.8]))
            return [1, 2] if lingers else [drawn] if drawn else []
        if self._batch % _BATCHES_BETWEEN_DRAINS == 0:
            return list(range(1, self._job.steps_ahead + 1))
        return [self._job.steps_ahead] if draw.random() > 0.001 else []

    def _look_up(self, rows: Rows) -> NDArray[np.float32]:
        try:
            return self._fetch("lookup", rows, **self._position())
        except embank.Unavailable:
            if not self._counts:
                raise
            # Now that nothing is acknowledged, only the write bound can stop a run of steps with no lookup.
            self._blind_until = self._batch + self._attempt.bounds.write_bound + 4
            return np.zeros(0, np.float32)

    def _settle(self, name: str, call: Callable[[], None]) -> None:
        first, is_over = self._job.next_step, threading.Event()
        with (
            self._recorder.call("flush", name=name, **self._position()) as got,
            ThreadPoolExecutor(1) as pool,
        ):
            longest = pool.submit(self._time_longest_step, is_over)
            try:
                call()  # On the main thread, as in a user's script, so that signals reach it.
            finally:
                is_over.set()
                got.update(steps_taken=self._job.next_step - first, longest_step_s=longest.result())

    def _time_longest_step(self, is_over: threading.Event) -> float:
        step, since, longest = self._job.next_step, time.monotonic(), 0.0
        while not is_over.wait(0.02):
            longest = max(longest, time.monotonic() - since)
            if step != self._job.next_step:
                step, since = self._job.next_step, time.monotonic()
        return max(longest, time.monotonic() - since)

    def _position(self) -> dict[str, int]:
        return {"batch": self._batch, "step": self._job.next_step}

    def _name_last_batch(self) -> None:
        draft = self._last_batch.with_suffix(".draft")
        draft.write_text(str(self._batch + _NOTICE))
        draft.rename(self._last_batch)


class Onlooker(_Member):
    """Declares nothing. It reads the job's table, and in some attempts writes it or deletes rows."""

    def run(self, address: str) -> None:
        self._connect(address)
        print("ready", flush=True)
        draw, turn = np.random.default_rng(self._key), 0
        with suppress(*_ENDINGS):
            while not self._leaving:
                turn += 1
                with suppress(embank.Unavailable):
                    self._look(turn, draw)
                self._pause()
        self._leave(self._client.close)

    def _look(self, turn: int, draw: np.random.Generator) -> None:
        in_turn = (turn * 48 + np.arange(48)) % oracle.COUNTER_ROWS
        self._fetch("read", np.union1d(np.arange(oracle.HOT_ROWS), in_turn))
        if not self._counts:
            return
        rows = self._rows(turn)
        self._fetch("lookup", rows)
        if self._attempt.kind.forgets and draw.random() < 0.05:
            with self._recorder.call("delete", rows=np.unique(rows)):
                self._table.delete(oracle.ids(rows))
        for _ in range(0 if self._column is None else 8 if draw.random() < 0.1 else 1):
            gradients, facts = self._count(rows, draw)
            with self._recorder.call("update", **facts):
                self._table.update(oracle.ids(rows), gradients)


def _digest(array: NDArray[Any]) -> str:
    return hashlib.sha256(array.tobytes()).hexdigest()[:12]
