"""Keeps a job that was given up for dead from replacing its successor's saves.

A resume that leaves the rows alone shuts nobody out, since it may be an evaluator's. So the folder decides.
Each resume begins an attempt, numbered after all that have saved there, and each save names its attempt.
Once a later attempt has saved, an earlier one cannot. Of two with the same number, the first to save wins.

The trainers of one job each resume and save by themselves, and are no rivals. But a successor may have the
job's name, and the folder cannot show who came first. The cluster's logs do: see ``_arrivals``. So the first
of these that applies says whether a program may replace a save:

1. A colleague's, from another seat in a term that both have had: yes.
2. Its job's, from a lower term: yes, unless that save shows this program's term to be over.
3. Its job's, from any other term: no, if this program has missed that term. A slow starter has missed a
   higher one, if that save was not there when it resumed or joined.
4. That of a program which resumed after this one had set out without a resume: no.
5. Any other: only if it is of this attempt or an earlier one.

Nor may it save from a seat that another has saved from since its resume.
"""

from __future__ import annotations

import hashlib
import os
import re
import threading
import uuid
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace
from typing import TYPE_CHECKING, Any
from weakref import WeakSet

from embank import Client, Error, Job
from embank._job import Seat
from embank.torch._arrivals import (
    LogTime,
    first_arrival,
    is_later,
    log_time,
    next_number,
    patience_in,
    term_began,
    terms_since,
)
from embank.torch._job import is_optimizers
from embank.torch._members import is_torchfts, terms_trained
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
    terms: frozenset[tuple[str | None, int | None]]
    """The jobs and terms of the saves that it had then."""
    tokens: frozenset[str | None]
    """Of those saves, and of any that it has found on joining a job since."""
    trained: Note | None
    """Of the last save there that came after training."""
    steps_before: int = 0
    """Those of all this process's optimizers."""
    resume: int | None = None
    """Its number among this process's arrivals. ``None`` if this process has only saved there."""
    resumed_at: Mapping[str, LogTime | None] = field(default_factory=dict)
    """By the address of each cluster that its model may be on."""
    reads: bool = True
    """Whether this process reads the folder. Only the first of the ranks does."""

    @staticmethod
    def latest(notes: Sequence[Note], names: Collection[str]) -> Attempt:
        found = max(map(_id_of, notes), key=lambda it: it[0], default=_id_of({}))
        trained, seats = _trained(notes), frozenset(filter(_SEAT_FILE.fullmatch, names))
        terms = frozenset((it.get("job"), it.get("term")) for it in trained)
        return Attempt(found, uuid.uuid4().hex, seats, terms, _tokens(notes), next(iter(trained), None))

    def successor(self) -> Attempt:
        return replace(self, id=(self.id[0] + 1, uuid.uuid4().hex))


_ATTEMPTS: dict[str, Attempt] = {}
"""This process's in each folder."""
_JOINED: WeakSet[Job] = WeakSet()


def begin_attempt(url: str, attempt: Attempt, clients: Iterable[Client], *, reads: bool) -> None:
    times = {address: log_time(it) for address, it in {it.address: it for it in clients}.items()}
    process = _ATTEMPTS.get(_place(url), attempt).process
    _ATTEMPTS[_place(url)] = replace(
        attempt,
        process=process,
        steps_before=Trainer.steps,
        resume=next_number(),
        resumed_at=times,
        reads=reads,
    )


def look_on_joining(job: Job, notes_in: Callable[[str], Sequence[Note]]) -> None:
    """Only a term below one that was found needs this. If the folder is slow or fails, the resume counts."""
    if job.term is None or job in _JOINED or is_torchfts(job.name):
        return
    _JOINED.add(job)
    places = [
        place
        for place, attempt in list(_ATTEMPTS.items())
        if attempt.reads and any(name == job.name and (term or 0) > job.term for name, term in attempt.terms)
    ]
    if not places:
        return
    found: dict[str, frozenset[str | None]] = {}

    def look() -> None:
        for place in places:
            with suppress(Error):
                found[place] = _tokens(notes_in(place))

    (thread := threading.Thread(target=look, name="embank-look", daemon=True)).start()
    thread.join(patience_in(job))
    for place, tokens in found.copy().items():  # A later answer may have saves from after the join.
        _ATTEMPTS[place] = replace(_ATTEMPTS[place], tokens=_ATTEMPTS[place].tokens | tokens)


@dataclass
class Saver:
    url: str
    has_trained: bool
    seats: Sequence[Seat]
    """Those that it has had in jobs of several trainers, oldest first."""
    began: LogTime | None
    """When it resumed here, or else set out to train these tables."""
    term_began: LogTime | None
    """When it entered its present term."""
    saved_at: LogTime | None
    """When it made this save, if it has a term."""
    terms: Collection[int]
    """Those of its job that it has entered since it declared that, or resumed here."""

    @staticmethod
    def of(banks: Sequence[Bank], url: str, is_first: bool) -> Saver:
        has_trained = any(it.saved.has_had_gradient or any(map(has_been_updated, it.tables)) for it in banks)
        attempt = _ATTEMPTS.get(_place(url))
        has_trained |= Trainer.steps > (attempt.steps_before if attempt else 0)  # Its tables may be frozen.
        seats = [it for it in banks[0].client._seats if not is_optimizers(it.job)]
        if seats and is_torchfts(seats[-1].job):
            terms = terms_trained(banks[0].client)
            seats, has_trained = [seats[-1]._replace(term=it) for it in terms] or seats, bool(terms)
        client, resume = banks[0].client, attempt.resume if attempt else None
        began = attempt.resumed_at.get(client.address) if attempt else None
        began = began or first_arrival([table for it in banks for table in it.tables])
        terms_entered = terms_since(client, resume)
        now = log_time(client) if is_first and terms_entered else None
        return Saver(url, has_trained, seats, began, term_began(client), now, terms_entered)

    @property
    def is_joining(self) -> bool:
        """A torchft replica learns only by its first step whether the others who save are of its job."""
        return not self.has_trained and any(is_torchfts(it.job) for it in self.seats[-1:])

    def note(self, latest: Callable[[], Attempt]) -> Note:
        """One that has never resumed here joins the latest attempt. An untrained one lets that stand."""
        place = _place(self.url)
        self._attempt = _ATTEMPTS.get(place) or _ATTEMPTS.setdefault(place, latest())
        named = self._attempt if self.has_trained else max(latest(), self._attempt, key=lambda it: it.id[0])
        seat = self.seats[-1]._asdict() if self.seats else {}
        if seat and not is_torchfts(seat["job"]):
            seat["earlier_terms"] = [it for it in self.terms if it != seat["term"]]
            seat["found_terms"] = [term for job, term in self._attempt.terms if job == seat["job"]]
            seat["saved_at"] = self.saved_at
        copied = {} if self.has_trained else {"copy_of": self._attempt.trained}
        start = {"began": self.began, "has_resumed": self._attempt.resume is not None}
        return {"attempt": named.id, "has_trained": self.has_trained, **start, **seat, **copied}

    def yields_to(self, note: Note, *, is_found: bool = False) -> bool:
        """Whether that save's program, or the one whose training it holds, has taken this one's place."""
        if note.get("copy_of") and self.yields_to(note["copy_of"], is_found=self._shares_term(note)):
            return True
        if self._may_be_colleague(note):
            return False
        if self._is_of_another_term(note) and self._has_missed_term(note, is_found):
            return True
        if self._attempt.resume is None and note.get("has_resumed") and is_later(note["began"], self.began):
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
        if not (self.seats and self.has_trained) or is_torchfts(self.seats[-1].job):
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

    def _has_missed_term(self, note: Note, is_found: bool) -> bool:
        """One that it has found in the folder counts too if that is higher, and has saved since it came.

        ``is_found`` says that a colleague in its own term has resumed that save, maybe before any
        that this program saw. Then the logs must show that it is later.
        """
        if (term := (note["job"], note["term"])) in {(it.job, it.term) for it in self.seats}:
            return False
        if term not in self._attempt.terms:
            return True
        if (own := self.seats[-1].term) is None or note["term"] < own:
            return False
        is_since = all(is_later(note.get("saved_at"), it) for it in (self.began, self.term_began))
        if self._attempt.resume is None:  # It knew of no folder when it came.
            return is_since
        if is_found and not is_since:
            return False
        return "saved_at" in note and note["token"] not in self._attempt.tokens  # torchft's have no order.

    def _shares_term(self, note: Note) -> bool:
        own = (it for it in self.seats if (it.job, it.term) == (note.get("job"), note.get("term")))
        return any((it.host, it.trainer) != (note["host"], note["trainer"]) for it in own)

    def _is_of_another_term(self, note: Note) -> bool:
        if not (self.seats and note.get("has_trained") and note.get("job") == self.seats[-1].job):
            return False
        return note["term"] not in (None, self.seats[-1].term)

    def _may_be_colleague(self, note: Note) -> bool:
        if not note.get("has_trained", True):  # They may save before they declare their job.
            return not self.has_trained or any(note.get("job", it.job) == it.job for it in self.seats)
        if not (seats := [it for it in self.seats if it.job == note.get("job")]):
            return False
        heals = is_torchfts(note["job"])  # Its terms have no order either.
        for own in seats:
            if own.term == note["term"]:
                return heals or (own.host, own.trainer) != (note["host"], note["trainer"])
        term = seats[-1].term
        if heals or None in (term, note["term"]) or self._shows_term_is_over(note, term):
            return False
        return bool(term > note["term"])

    def _shows_term_is_over(self, note: Note, term: int | None) -> bool:
        """Whether that save's program has left this one's term, began amid it, or has another cluster.

        A save of the term that it found at its start proves the second, unless the number has come again.
        """
        if term in note.get("earlier_terms", ()) or is_later(note.get("began"), self.term_began):
            return True
        if term in note.get("found_terms", ()) and not is_later(self.term_began, note["began"]):
            return True
        return self.term_began is not None and note["cluster"] != self.term_began[0]


def _trained(notes: Sequence[Note]) -> list[Note]:
    return [it for note in notes if (it := note.get("copy_of", note))]


def _tokens(notes: Sequence[Note]) -> frozenset[str | None]:
    return frozenset(it.get("token") for it in _trained(notes))


def _share(parts: int, one: str, other: str) -> bool:
    return one.split("-")[:parts] == other.split("-")[:parts]


def _id_of(note: Note) -> tuple[int, str]:
    number, name = note.get("attempt", (0, ""))
    return number, name


def _place(url: str) -> str:
    return url.rstrip("/") if url.startswith("s3://") else os.path.realpath(url)
