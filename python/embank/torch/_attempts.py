"""Keeps a job that was given up for dead from replacing its successor's saves.

A resume that leaves the rows alone shuts nobody out, since it may be an evaluator's. So the folder decides.
Each resume begins an attempt, numbered after all that have saved there, and each save names its attempt.
Once a later attempt has saved, an earlier one cannot. Of two with the same number, the first to save wins.
"""

from __future__ import annotations

import os
import uuid
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

import embank
from embank.torch._job import OPTIMIZERS_PREFIX
from embank.torch._runs import has_been_updated

if TYPE_CHECKING:
    from embank.torch._bank import Bank

Note = Mapping[str, Any]
"""The contents of a save's first file."""

_FIRST = 0, ""
_ATTEMPTS: dict[str, tuple[int, str]] = {}
"""This process's number and name in each folder."""


def next_attempt(latest: Note) -> tuple[int, str]:
    return attempt_of(latest)[0] + 1, uuid.uuid4().hex


def begin_attempt(url: str, attempt: tuple[int, str]) -> None:
    _ATTEMPTS[_place(url)] = attempt


@dataclass(frozen=True)
class Saver:
    """The trainers of a declared job each resume and save by themselves, and are no rivals."""

    url: str
    has_trained: bool
    jobs: Sequence[str]
    """Those of several trainers that this one has been in, oldest first."""

    @staticmethod
    def of(banks: Sequence[Bank], url: str) -> Saver:
        has_trained = any(it.saved.has_had_gradient or any(map(has_been_updated, it.tables)) for it in banks)
        jobs = [it for it in banks[0].client._shared_jobs if not it.startswith(OPTIMIZERS_PREFIX)]
        return Saver(url, has_trained, jobs)

    def note(self, latest: Callable[[], Note]) -> Note:
        """One that has never resumed here takes nobody's place, and joins the latest attempt."""
        place = _place(self.url)
        attempt = _ATTEMPTS.get(place) or _ATTEMPTS.setdefault(place, attempt_of(latest()))
        return {"attempt": attempt, "has_trained": self.has_trained, "jobs": self.jobs[-1:]}

    def refuse_if_succeeded(self, latest: Note) -> None:
        own, theirs = _ATTEMPTS[_place(self.url)], attempt_of(latest)
        if theirs[0] >= own[0] and theirs != own and not self._may_be_colleague(latest):
            raise embank.Conflict(
                f"another program has resumed from {self.url} and saved there, so it has taken this job's "
                "place, and this save would replace its work. End this job, resume it from that folder, or "
                "save to another."
            )

    def _may_be_colleague(self, note: Note) -> bool:
        if note["has_trained"]:
            return any(it in self.jobs for it in note["jobs"])
        return bool(self.jobs) or not self.has_trained  # They may save before they declare their job.


def attempt_of(note: Note) -> tuple[int, str]:
    number, name = note.get("attempt", _FIRST)
    return number, name


def _place(url: str) -> str:
    return url.rstrip("/") if url.startswith("s3://") else os.path.realpath(url)
