"""What one process sent and got back, on disk as it happens.

A call is written before it is made and again when it returns, so a process that is killed leaves
an open call, whose outcome the checker treats as unknown. Records are pickles: read only your own.
"""

import itertools
import os
import pickle
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import numpy as np

from testing.audit import clocks

NEVER = 1e6
"""A beacon time, in seconds, after the end of any run."""

OPEN = "never returned"
GAVE_UP = "Unavailable", "HostMissing"
"""The errors of a call that has stopped waiting."""


@dataclass
class Call:
    """One call. `begin` and `end` are by its maker's clock; the others by the beacon's."""

    who: str
    kind: str
    begin: float
    end: float = float("inf")
    earliest: float = 0.0
    """The call had not begun before this."""
    latest: float = NEVER
    """The call had returned by this."""
    error: str | None = OPEN
    data: dict[str, Any] = field(default_factory=dict)

    @property
    def seconds(self) -> float:
        return self.end - self.begin

    def __str__(self) -> str:
        span = f"{self.earliest:.4f}.." + ("" if self.error == OPEN else f"{self.latest:.4f}")
        name = f" {self.data['name']}" if "name" in self.data else ""
        name += f" of step {self.data['step']}" if "step" in self.data else ""
        error = f" -> {self.error} {self.data.get('message', '')}" if self.error else ""
        return f"[{span}] {self.who}: {self.kind}{name}{error}"


def is_part_of(who: str, whole: str) -> bool:
    """Whether `who` is `whole` or belongs to it, as `free-0.host1.trainer0` does to `free-0.host1`."""
    return f"{who}.".startswith(f"{whole}.")


class Recorder:
    """Writes `directory/who.record`. Threads may share it."""

    def __init__(self, directory: Path, who: str, beacon: clocks.Address) -> None:
        flags = os.O_WRONLY | os.O_CREAT | os.O_EXCL | os.O_APPEND
        self._file = os.open(directory / f"{who}.record", flags, 0o644)
        self._numbers = itertools.count()
        probes = clocks.probes(beacon)
        self._write("probe", next(probes))
        threading.Thread(target=self._keep_probing, args=(probes,), daemon=True).start()

    @contextmanager
    def call(self, kind: str, **sent: Any) -> Iterator[dict[str, Any]]:
        """Records the block as a call: `sent`, what it puts in the dict, and what it raises."""
        number = next(self._numbers)
        got: dict[str, Any] = {}
        self._write("begin", number, kind, time.monotonic(), sent)
        try:
            yield got
        except BaseException as error:
            got["message"] = str(error)
            got |= {name: getattr(error, name) for name in ("refused", "unknown") if hasattr(error, name)}
            self._write("end", number, type(error).__name__, time.monotonic(), got)
            raise
        self._write("end", number, None, time.monotonic(), got)

    def note(self, kind: str, **facts: Any) -> None:
        with self.call(kind, **facts):
            pass

    def _keep_probing(self, probes: Iterator[clocks.ClockProbe]) -> None:
        for probe in probes:
            self._write("probe", probe)

    def _write(self, *entry: Any) -> None:
        entry_bytes = pickle.dumps(entry)
        if os.write(self._file, entry_bytes) != len(entry_bytes):
            raise OSError("the record's disk is full")


def load(directory: Path) -> list[Call]:
    """Every call recorded under `directory`; each process's in the order that it began them."""
    return [call for path in sorted(directory.rglob("*.record")) for call in _load_one(path)]


def _load_one(path: Path) -> list[Call]:
    calls: dict[int, Call] = {}
    probes = []
    for entry in _entries(path):
        match entry:
            case ("probe", probe):
                probes.append(probe)
            case ("begin", number, kind, now, sent):
                calls[number] = Call(path.stem, kind, now, data=sent)
            case ("end", number, error, now, got):
                calls[number].end, calls[number].error = now, error
                calls[number].data.update(got)
    if not calls:
        return []
    earliest, _ = clocks.bracket(probes, np.array([call.begin for call in calls.values()]))
    _, latest = clocks.bracket(probes, np.array([call.end for call in calls.values()]))
    for call, low, high in zip(calls.values(), earliest, latest, strict=True):
        call.earliest, call.latest = float(low), min(float(high), NEVER)
    return list(calls.values())


def _entries(path: Path) -> Iterator[tuple[Any, ...]]:
    with path.open("rb") as file:
        try:
            while True:
                yield pickle.load(file)
        except (EOFError, pickle.UnpicklingError):
            if file.read(1):  # A kill may cut the last entry short, but no other.
                raise
