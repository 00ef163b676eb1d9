"""Keeps a job that was given up for dead from replacing its successor's saves.

A resume that leaves the rows alone shuts nobody out, since it may be an evaluator's. So the folder decides.
Each resume begins an attempt, numbered after all that have saved there, and each save names its attempt.
Once a later attempt has saved, an earlier one cannot. Of two with the same number, the first to save wins.

The trainers of one job each resume and save by themselves, and are no rivals. But a successor may have the
job's name. So a trainer also stops once another has saved from its seat, or in a term that it has missed.
"""

from __future__ import annotations

import hashlib
import os
import re
import uuid
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import TYPE_CHECKING, Any

from embank._job import Seat
from embank.torch._job import OPTIMIZERS_PREFIX
from embank.torch._members import TORCHFT_PREFIX, terms_trained
from embank.torch._runs import has_been_updated
from embank.torch._trainer import Trainer

if TYPE_CHECKING:
    from embank.torch._bank import Bank

Note = Mapping[str, Any]
"""The contents of a save's first file."""

_SEAT_FILE = re.compile(r"seat-[0-9a-f]{16}-\d+\.\d+-[0-9a-f]{32}")


@dataclass(frozen=True)
class Attempt:
    id: tuple[int, str]
    process: str
    seats: frozenset[str]
    """The files of seats that the folder had when it began."""
    terms: frozenset[int | None]
    """Those of the saves that it had then."""
    trained: Note | None
    """Of the last save there that came after training."""
    steps_before: int = 0
    """Those of all this process's optimizers."""

    @staticmethod
    def latest(notes: Sequence[Note], names: Collection[str]) -> Attempt:
        found = max(map(_id_of, notes), key=lambda it: it[0], default=_id_of({}))
        trained = [it for note in notes if (it := note.get("copy_of", note))]
        seats, terms = filter(_SEAT_FILE.fullmatch, names), (it.get("term") for it in trained)
        return Attempt(found, uuid.uuid4().hex, frozenset(seats), frozenset(terms), next(iter(trained), None))

    def successor(self) -> Attempt:
        return replace(self, id=(self.id[0] + 1, uuid.uuid4().hex))


_ATTEMPTS: dict[str, Attempt] = {}
"""This process's in each folder."""


def begin_attempt(url: str, attempt: Attempt) -> None:
    process = _ATTEMPTS.get(_place(url), attempt).process
    _ATTEMPTS[_place(url)] = replace(attempt, process=process, steps_before=Trainer.steps)


@dataclass
class Saver:
    url: str
    has_trained: bool
    seats: Sequence[Seat]
    """Those that it has had in jobs of several trainers, oldest first."""

    @staticmethod
    def of(banks: Sequence[Bank], url: str) -> Saver:
        has_trained = any(it.saved.has_had_gradient or any(map(has_been_updated, it.tables)) for it in banks)
        attempt = _ATTEMPTS.get(_place(url))
        has_trained |= Trainer.steps > (attempt.steps_before if attempt else 0)  # Its tables may be frozen.
        seats = [it for it in banks[0].client._seats if not it.job.startswith(OPTIMIZERS_PREFIX)]
        if seats and seats[-1].job.startswith(TORCHFT_PREFIX):
            terms = terms_trained(banks[0].client)
            seats, has_trained = [seats[-1]._replace(term=it) for it in terms] or seats, bool(terms)
        return Saver(url, has_trained, seats)

    @property
    def is_joining(self) -> bool:
        """A torchft replica learns only by its first step whether the others who save are of its job."""
        return not self.has_trained and any(it.job.startswith(TORCHFT_PREFIX) for it in self.seats[-1:])

    def note(self, latest: Callable[[], Attempt]) -> Note:
        """One that has never resumed here joins the latest attempt. An untrained one lets that stand."""
        place = _place(self.url)
        self._attempt = _ATTEMPTS.get(place) or _ATTEMPTS.setdefault(place, latest())
        named = self._attempt if self.has_trained else max(latest(), self._attempt, key=lambda it: it.id[0])
        seat = self.seats[-1]._asdict() if self.seats else {}
        if seat and not seat["job"].startswith(TORCHFT_PREFIX):
            seat["earlier_terms"] = list(self._known_terms() - {seat["term"]})
        copied = {} if self.has_trained else {"copy_of": self._attempt.trained}
        return {"attempt": named.id, "has_trained": self.has_trained, **seat, **copied}

    def yields_to(self, note: Note) -> bool:
        """Whether that save's program, or the one whose training it holds, has taken this one's place."""
        if note.get("copy_of") and self.yields_to(note["copy_of"]):
            return True
        if self._may_be_colleague(note):
            return False
        if self._is_of_another_term(note) and note["term"] not in self._known_terms():
            return True
        return _id_of(note)[0] >= self._attempt.id[0] and _id_of(note) != self._attempt.id

    def succeeds(self, note: Note) -> bool:
        """Whether this program has taken the place of that save's, which began after this one's."""
        if self.is_joining:
            return False
        if self._may_be_colleague(note):
            return self._is_of_another_term(note)
        return "attempt" in note and _id_of(note)[0] < self._attempt.id[0]

    def seat_file(self) -> str | None:
        """Says who has saved from a seat, also once a colleague's save has replaced that one."""
        if not (self.seats and self.has_trained) or self.seats[-1].job.startswith(TORCHFT_PREFIX):
            return None
        job, term, host, trainer = self.seats[-1]
        digest = hashlib.sha256(f"{job} {term}".encode()).hexdigest()[:16]
        return f"seat-{digest}-{host}.{trainer}-{self._attempt.process}"

    def has_lost_seat(self, names: Collection[str]) -> bool:
        if not (own := self.seat_file()):
            return False
        return any(_share(3, it, own) for it in set(names) - {own, *self._attempt.seats})

    def outdated_seats(self, names: Collection[str]) -> list[str]:
        """Those of other jobs, and of this seat's earlier holders."""
        own, earlier = self.seat_file() or "", self._attempt.seats
        others = (it for it in names if _SEAT_FILE.fullmatch(it) and it != own)
        return [it for it in others if not _share(2, it, own) or (_share(3, it, own) and it in earlier)]

    def _known_terms(self) -> frozenset[int | None]:
        return self._attempt.terms.union(it.term for it in self.seats)

    def _is_of_another_term(self, note: Note) -> bool:
        if not (self.seats and note.get("has_trained") and note.get("job") == self.seats[-1].job):
            return False
        return note["term"] not in (None, self.seats[-1].term)

    def _may_be_colleague(self, note: Note) -> bool:
        if not note.get("has_trained", True):  # They may save before they declare their job.
            return not self.has_trained or any(note.get("job", it.job) == it.job for it in self.seats)
        if not (seats := [it for it in self.seats if it.job == note.get("job")]):
            return False
        is_torchfts = note["job"].startswith(TORCHFT_PREFIX)  # Its terms have no order, and heal too.
        for own in seats:
            if own.term == note["term"]:
                return is_torchfts or (own.host, own.trainer) != (note["host"], note["trainer"])
        term = seats[-1].term  # Terms need not rise, so the numbers decide only if the save does not say.
        over = set(note.get("earlier_terms", ())) - self._attempt.terms  # A restart may count anew.
        return not (is_torchfts or None in (term, note["term"]) or term in over) and term > note["term"]


def _share(parts: int, one: str, other: str) -> bool:
    return one.split("-")[:parts] == other.split("-")[:parts]


def _id_of(note: Note) -> tuple[int, str]:
    number, name = note.get("attempt", (0, ""))
    return number, name


def _place(url: str) -> str:
    return url.rstrip("/") if url.startswith("s3://") else os.path.realpath(url)
