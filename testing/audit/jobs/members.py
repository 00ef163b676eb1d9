"""The trainers of a job whose members change. `launcher.py` arranges them, and `terms.py` judges them."""

import json
import signal
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

import numpy as np

import embank
from testing.audit import oracle
from testing.audit.record import Recorder

COLUMNS = 32
"""Each trainer counts its steps in a column of its own, in every row."""
IDS = oracle.ids(np.arange(64))
WRITE_BOUND = 6
HOST_TIMEOUT_S = 1.0

T = TypeVar("T")


@dataclass(frozen=True)
class MemberSeat:
    """A trainer's place for as long as it lives."""

    job: str
    """Also the name of its table."""
    synchronous: bool
    life: int
    """Names its host, whose number changes with the term."""
    trainer: int
    trainers: int
    column: int


def terms_file(out: Path, job: str) -> Path:
    """It holds a term, and the lives that are its hosts."""
    return out / "logs" / f"{job}.term"


class Member:
    """Takes steps, and regroups whenever a new term includes its host. On SIGTERM it closes the job."""

    def __init__(self, recorder: Recorder, seat: MemberSeat, out: Path) -> None:
        self._recorder, self._seat, self._terms = recorder, seat, terms_file(out, seat.job)
        self._steps, self._first_step, self._leaving = 0, 0, False
        signal.signal(signal.SIGTERM, lambda *_: setattr(self, "_leaving", True))

    def run(self, address: str) -> None:
        seat, cache = self._seat, embank.CacheConfig(wire="f32", max_read_delay=60)
        client = _again(lambda: embank.connect(address, timeout=5, cache=cache))
        options: dict[str, Any] = {"trainer": seat.trainer, "trainers": seat.trainers} | self._place()
        options |= {"synchronous": seat.synchronous, "host_timeout": HOST_TIMEOUT_S}
        self._table = _again(lambda: client.table(seat.job))
        # The job's own reads would wait for its pushes, and so hide a flush that has not.
        onlooker = _again(lambda: embank.connect(address, timeout=5))
        self._as_others_see_it = _again(lambda: onlooker.table(seat.job))
        self._job = _again(lambda: client.job(seat.job, [self._table], **options))
        agent = self._table.stats().agent
        print("ready", agent.pid if agent else "", flush=True)
        while not self._leaving:
            if (place := self._place()) and place["term"] != self._job.term:
                self._regroup(place)
            self._step()
        with self._recorder.call("leave", seat=seat):
            self._job.close()
        _again(self._read)
        client.close()
        onlooker.close()

    def _place(self) -> dict[str, int]:
        """Empty for a host that has been left out, which goes on trying in its old term."""
        term, lives = json.loads(self._terms.read_text())
        if self._seat.life not in lives:
            return {}
        return {"term": term, "host": lives.index(self._seat.life), "hosts": len(lives), "first_step": term}

    def _regroup(self, place: dict[str, int]) -> None:
        with self._recorder.call("regroup", seat=self._seat, term=place["term"]):
            _again(lambda: self._job.regroup(**place))
        self._first_step = self._steps
        _again(self._read)

    def _read(self) -> None:
        with self._recorder.call("flushed rows", seat=self._seat, steps=self._steps) as got:
            got["values"] = self._as_others_see_it.read(IDS)[0]

    def _step(self) -> None:
        gradients = np.zeros((len(IDS), COLUMNS), np.float32)
        gradients[:, self._seat.column] = -1
        facts = {"seat": self._seat, "steps": self._steps, "in_term": self._steps - self._first_step}
        try:
            with self._recorder.call("served rows", **facts) as got:
                got["values"] = self._table.lookup(IDS)
            self._table.prefetch(IDS, steps_ahead=2)
            time.sleep(0.01)
            with self._recorder.call("counted step", **facts):
                self._job.step([(self._table, IDS, gradients)])
            self._steps += 1
            if self._steps - self._first_step == 3:
                print(f"trains in term {self._job.term}.", flush=True)
        except embank.HostMissing:
            print(f"misses a host in term {self._job.term}.", flush=True)
            time.sleep(0.1)
        except embank.Unavailable:
            pass
        except embank.JobEnded:  # Another trainer of this host has had its notice sooner.
            self._leaving = True


def _again(call: Callable[[], T]) -> T:
    while True:
        with suppress(embank.Unavailable):
            return call()
