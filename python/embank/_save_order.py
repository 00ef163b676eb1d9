"""The order of a folder's saves. Every resume, reader and prune takes it from here.

The latest save has the highest epoch, then the highest step, and then the highest number. So it does not
matter which program wrote last: a job that wakes from a pause and saves an old step stays behind.

A roll-back makes its target the latest by adding the file `save-N.epoch-E`, which moves that save to epoch E.

Before a program that has resumed takes its first step, it adds the file `save-N.trainer-ID`, where N is the
highest number of a save at that time. Any later save of an earlier program has this one's steps in its rows.

Saves of version 0.4 and earlier have neither an epoch nor a step. They come before all others of epoch 0, by
their numbers, and those with an `abandoned-*` file come first of all.
"""

import json
import math
import re
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import Any, NamedTuple

from embank import _native
from embank._errors import Conflict, FileDamaged, FileMissing
from embank._save_files import OLD_FILE, OLD_FILE_WITHOUT_ROWS, OLD_NUMBER, file_name, numbers, read_manifest

EPOCH_FILE = re.compile(r"save-(\d{6,})\.epoch-(\d+)")
_TRAINER_FILE = re.compile(r"save-\d{6,}\.trainer-[0-9a-f]{32}")


class Rank(NamedTuple):
    """A save's place in the order."""

    epoch: int
    step: float
    number: float


@dataclass(frozen=True)
class Entry:
    """A save in a listing, whether it is complete or not."""

    number: int
    rank: Rank
    about: dict[str, Any]
    """Its manifest, or else what its `.begun` file says."""
    dense_file: str
    is_complete: bool
    damage: FileDamaged | None = None

    @property
    def token(self) -> str:
        """Its random id."""
        return str(self.about.get("token", self.number))

    @property
    def has_rows(self) -> bool:
        """Whether it was made with its tables."""
        return bool(self.about.get("has_rows", True))

    def __str__(self) -> str:
        return f"save {self.number}" + (f" (step {self.about['step']})" if "step" in self.about else "")


class Trainer(NamedTuple):
    """A program that has resumed from the folder, and has trained since."""

    program: str
    epoch: int
    seen: int
    """The highest number of a save when it resumed."""
    began: list[float]
    """The highest number of a save, and the time, at a moment before its first step."""
    seats: list[list[Any]]
    description: str
    untouched: Sequence[int] = ()
    """The numbers of later saves than `seen` that were complete before its first step."""
    cluster: int | None = None
    """The cluster whose rows the program trains. `None` stands for any."""
    families: Sequence[str] = ()
    stride: int = 0
    """Only the files of 0.5 have these two."""

    def may_have_replaced(self, save: Entry) -> bool:
        """Whether it began after the program of that save had resumed or connected, and is no colleague.

        A job that wakes from a pause looks just like a live job beside a stray launch. So this changes no
        rank, and only makes the user choose.
        """
        if "came_after" not in save.about:
            return False
        # The numbers of the saves order two programs even if their machines' clocks differ.
        number, time = save.about["came_after"]
        return (
            self.epoch == save.rank.epoch
            and self.cluster in (None, save.about["cluster"])
            and self.program != save.about["program"]
            and self.began > [self.began[0] if number is None else number, time]
            and not _share_a_term(self.seats, save.about.get("seats", []))
        )

    def is_rival_of(self, save: Entry) -> bool:
        """Whether this program may have replaced that save's, and its steps may be in the save's rows."""
        return self.may_have_replaced(save) and save.number > self.seen and save.number not in self.untouched


class Listing:
    """What a folder holds at one time.

    Args:
        files: The folder.
        url: Its name, for errors.
        cluster: The one to resume on. Only the `abandoned-*` files of versions 0.3 and 0.4 depend on it.
        manifests: Those that have been read before, by number. It is brought up to date.
    """

    def __init__(
        self,
        files: _native.Files,
        url: str,
        cluster: int | None = None,
        manifests: dict[int, dict[str, Any]] | None = None,
    ) -> None:
        self._files, self._url, self._cluster = files, url, cluster
        self._manifests = {} if manifests is None else manifests
        missing: set[str] = set()
        while True:
            self.names = set(files.names()) - missing
            try:
                self.entries = sorted(self._read(), key=lambda it: it.rank)
                self.trainers = self._read_trainers()
                break
            except FileMissing as error:  # A save that this listing may lack has just replaced that one.
                if (name := error.path.rpartition("/")[2]) not in self.names:
                    raise
                missing.add(name)
        self.complete = [it for it in self.entries if it.is_complete]
        self.epoch = max([0, *self._moved.values(), *(it.rank.epoch for it in self.complete)])

    def find(self, number: int) -> Entry:
        """Return the complete save with this number."""
        for entry in self.complete:
            if entry.number == number and entry.dense_file != OLD_FILE_WITHOUT_ROWS:
                return _undamaged(entry)
        path = f"{self._url}/{OLD_FILE if number == OLD_NUMBER else file_name(number, 'json')}"
        raise FileMissing(f"{path} is missing. A later save may have replaced it.", path=path)

    def latest(self, *, needs_rows: bool) -> Entry | None:
        """Return the save to take if the caller names none. Raise if the folder cannot say which that is."""
        eligible = [it for it in self.complete if it.has_rows or not needs_rows]
        if not eligible:
            return None
        latest = _undamaged(eligible[-1])
        for entry in reversed(eligible):
            if not entry.about and entry.number > latest.number:  # Nothing says where it ranks.
                _undamaged(entry)
        if self.complete[-1].rank.epoch > max(latest.rank.epoch, 0):
            raise Conflict(
                f"the last save with rows in {self._url} is {latest}, but a roll-back or an overwrite has "
                f"replaced that, and {self.complete[-1]} has no rows. To take those rows anyway, pass their "
                "save from embank.saves() in place of the folder."
            )
        if rivals := self.rivals(latest):
            raise Conflict(
                f"two programs have trained on from the saves in {self._url}. The one that made {latest} may "
                f"have been given up for dead, since {rivals[-1].description} began later. Choose a save "
                "from embank.saves(), and pass it in place of the folder. Then save with overwrite=True. If "
                "the two train together, declare one job for them."
            )
        return latest

    def is_undone(self, save: Entry) -> bool:
        """Whether a job has rolled back to a save from before this one."""
        moved = (it for it in self.complete if it.number in self._moved and it.rank.epoch > save.rank.epoch)
        return any(_first_rank(it) < _first_rank(save) for it in moved)

    def rivals(self, save: Entry) -> list[Trainer]:
        """Return the programs that may have taken the place of this save's, and trained the rows it holds.

        A program that steps without a PyTorch optimizer, or could not write its file, is known by its saves.
        """
        savers = [_maker_of(it) for it in self.complete if it.about.get("has_trained_since_resume")]
        return [it for it in [*self.trainers.values(), *savers] if it.is_rival_of(save)]

    def _read_trainers(self) -> dict[str, Trainer]:
        """The folder's trainers, by their files' names. A damaged file counts as never written."""
        trainers = {}
        for name in sorted(filter(_TRAINER_FILE.fullmatch, self.names)):
            with suppress(ValueError, TypeError):
                trainers[name] = Trainer(**json.loads(self._files.read(name)))
        return trainers

    def _read(self) -> list[Entry]:
        self._moved: dict[int, int] = {}
        for found in filter(None, map(EPOCH_FILE.fullmatch, self.names)):
            self._moved[int(found[1])] = max(int(found[2]), self._moved.get(int(found[1]), 0))
        # A manifest alone is that of a save which was cancelled just before it finished.
        finished = numbers(self.names, "json") & numbers(self.names, "begun|pt")
        for number in self._manifests.keys() - finished:
            del self._manifests[number]
        entries = [self._entry(it, it in finished) for it in finished | numbers(self.names, "begun")]
        if OLD_FILE in self.names:
            about = {"token": "old-with-rows"}
            entries.append(Entry(OLD_NUMBER, self._rank(OLD_NUMBER, about), about, OLD_FILE, True))
        if OLD_FILE_WITHOUT_ROWS in self.names:  # It is always the later of the two.
            rank, alone = self._rank(0.5, {"token": "old"}), {"token": "old", "has_rows": False}
            entries.append(Entry(OLD_NUMBER, rank, alone, OLD_FILE_WITHOUT_ROWS, True))
        return entries

    def _entry(self, number: int, has_manifest: bool) -> Entry:
        about, damage = self._manifests.get(number, {}), None
        if has_manifest and not about:
            try:
                about = self._manifests[number] = read_manifest(self._files, self._url, number)
            except FileDamaged as error:
                damage = error
        if not about and (name := file_name(number, "begun")) in self.names:
            with suppress(ValueError, TypeError):
                about = dict(json.loads(self._files.read(name)))
        is_complete = has_manifest and not about.get("is_called_off")  # Versions 0.3 and 0.4 wrote those.
        return Entry(number, self._rank(number, about), about, file_name(number, "pt"), is_complete, damage)

    def _rank(self, number: float, about: dict[str, Any]) -> Rank:
        mark = f"abandoned-{about.get('token')}"
        is_abandoned = mark in self.names or f"{mark}-{self._cluster}" in self.names
        epoch = about.get("epoch", -1 if is_abandoned else 0)
        if about.get("token") != "old":
            epoch = max(epoch, self._moved.get(int(number), epoch))
        return Rank(epoch, about.get("step", -math.inf), number)


def is_colleagues(save: Entry, seats: list[list[Any]]) -> bool:
    """Whether a program with these seats has been another trainer in the job and term of that save."""
    return _share_a_term(save.about.get("seats", [])[-1:], seats)


def _first_rank(save: Entry) -> Rank:
    """Its rank before any roll-back moved it."""
    return save.rank._replace(epoch=save.about.get("epoch", 0))


def _share_a_term(seats: list[list[Any]], others: list[list[Any]]) -> bool:
    return any(own[:2] == its[:2] and own[2:] != its[2:] for own in seats for its in others)


def _maker_of(save: Entry) -> Trainer:
    program, began, seats = save.about["program"], save.about["came_after"], save.about["seats"][-1:]
    return Trainer(program, save.rank.epoch, began[0], began, seats, f"the one that made {save}")


def _undamaged(entry: Entry) -> Entry:
    if entry.damage:
        raise entry.damage
    return entry
