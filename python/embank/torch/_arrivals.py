"""Says which of two programs came first, by how far the cluster's logs had got. Their clocks may differ.

A program looks at the logs when it resumes, when its tables get their first job or optimizer, and when it
enters a term or saves in one. Training must not depend on that, so a cluster that is slow to answer leaves
the time unknown.
"""

from __future__ import annotations

import math
from collections import deque
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import count
from weakref import WeakKeyDictionary

from embank import Client, Error, Job, Table
from embank.torch._job import is_optimizers
from embank.torch._members import is_torchfts

LogTime = tuple[int, list[int]]
"""A cluster's id, and the position of each shard's log."""

_PATIENCE_S = 3.0
_TERMS_KEPT = 1000
_NUMBERS = count()


@dataclass(frozen=True)
class Arrival:
    number: int
    """It orders those of one process."""
    time: LogTime | None

    @staticmethod
    def now(client: Client, limit_s: float = math.inf) -> Arrival:
        return Arrival(next_number(), log_time(client, limit_s))


@dataclass
class _Terms:
    entered: deque[tuple[int, str, int]] = field(default_factory=lambda: deque(maxlen=_TERMS_KEPT))
    """The number of each arrival, its job and its term."""
    latest_began: LogTime | None = None
    declared: int = 0
    """The number of the arrival in the latest job's first term."""


_FIRST_JOBS: WeakKeyDictionary[Table, Arrival] = WeakKeyDictionary()
_TERMS: WeakKeyDictionary[Client, _Terms] = WeakKeyDictionary()
_LAST_TERMS: WeakKeyDictionary[Job, int] = WeakKeyDictionary()


def next_number() -> int:
    return next(_NUMBERS)


def log_time(client: Client, limit_s: float = math.inf) -> LogTime | None:
    with suppress(Error):
        return client._connect().log_positions(min(_PATIENCE_S, limit_s))
    return None


def patience_in(job: Job) -> float:
    """For a look at anything on entering a term. The other hosts may already be waiting for this one."""
    return min(_PATIENCE_S, (job.host_timeout or math.inf) / 4)


def is_later(one: LogTime | None, other: LogTime | None) -> bool:
    """False unless the logs prove it."""
    if one is None or other is None or one[0] != other[0] or one[1] == other[1]:
        return False
    return all(its >= others for its, others in zip(one[1], other[1], strict=True))


def note_optimizer(tables: Sequence[Table]) -> None:
    """That of a lone trainer declares no job."""
    new = [it for it in tables if it not in _FIRST_JOBS]
    arrivals = {client: Arrival.now(client) for client in dict.fromkeys(it.client for it in new)}
    _FIRST_JOBS.update({it: arrivals[it.client] for it in new})


def first_arrival(tables: Sequence[Table]) -> LogTime | None:
    """When the last of these tables got its first job or optimizer."""
    arrivals = [_FIRST_JOBS[it] for it in tables if it in _FIRST_JOBS]
    return max(arrivals, key=lambda it: it.number).time if arrivals else None


def term_began(client: Client) -> LogTime | None:
    return _TERMS.get(client, _Terms()).latest_began


def terms_since(client: Client, start: int | None) -> set[int]:
    """Those of the client's latest job. One that is still open after a resume has left its terms for good."""
    terms = _TERMS.get(client, _Terms())
    entered, first = terms.entered, min(start or 0, terms.declared)
    return {term for number, job, term in entered if number >= first and job == entered[-1][1]}


def _hear_of_seat(job: Job) -> None:
    term = job.term
    if is_optimizers(job.name) or is_torchfts(job.name):
        if job.host or job.trainer:  # Only the first rank writes saves.
            return
        term = None  # Healing tells a torchft replica which terms came before its own.
    if term == _LAST_TERMS.get(job):  # A call that is repeated enters no term.
        term = None
    new = [it for it in job.tables if it not in _FIRST_JOBS]
    if not job.tables or (term is None and not new):
        return
    client = job.tables[0].client
    arrival = Arrival.now(client, patience_in(job))
    _FIRST_JOBS.update(dict.fromkeys(new, arrival))
    if term is not None:
        terms = _TERMS.setdefault(client, _Terms())
        terms.entered.append((arrival.number, job.name, int(term)))
        terms.latest_began = arrival.time
        if job not in _LAST_TERMS:
            terms.declared = arrival.number
        _LAST_TERMS[job] = term


Job._on_seat.append(_hear_of_seat)
