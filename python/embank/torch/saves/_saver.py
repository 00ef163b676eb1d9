"""What one program knows about a folder of saves: its epoch, its step, and which saves it may delete.

A folder belongs to the namespace of its finished saves, but to no one program. A program deletes only its own
saves and those that it found when it resumed, so no order of pauses and restarts lets it destroy work that it
has not seen. Here a program is a client.
"""

from __future__ import annotations

import operator
import os
import time
import uuid
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any
from weakref import WeakKeyDictionary

from embank import Client, Conflict
from embank._save_order import Entry, Listing, is_colleagues
from embank.torch.ranks._job import is_optimizers

_SEATS_IN_A_SAVE = 100
_ROOT = "/"
_OVERWRITE = "To replace the folder's saves, pass overwrite=True."


@dataclass
class _Program:
    steps: int = 0
    """How many steps all of the program's optimizers have taken."""
    earlier_steps: int = 0
    """What its last resume, from any folder, adds to that count."""
    savers: dict[str, Saver] = field(default_factory=dict)


_PROGRAMS: WeakKeyDictionary[Client, _Program] = WeakKeyDictionary()


def count_step(client: Client) -> None:
    _program(client).steps += 1


def step_named(step: object, state: Mapping[str, Any]) -> int | None:
    """The step that the caller gives, either as an argument or in the state."""
    given: Any = state.get("step") if step is None else step
    if not isinstance(given, bool):
        with suppress(TypeError):
            return operator.index(given)
    if step is not None:
        raise TypeError(f"step must be an integer, not {step!r}")
    return None


class Saver:
    """One program's view of one folder.

    Only the first rank's is used, since it reads and writes the folder.
    """

    def __init__(self, client: Client, url: str) -> None:
        self.url, self.id, self._program = url, uuid.uuid4().hex, _program(client)
        self._namespace = client.namespace or _ROOT
        self.epoch: int | None = None
        """The epoch in which the program saves. It is ``None`` until the program has seen the folder."""
        self.unmoved: list[Entry] = []
        """The saves that the program has resumed from, until its first save has moved them to the new epoch.
        """
        self.manifests: dict[int, dict[str, Any]] = {}
        """The manifests that have been read, so that frequent saves without rows need not read them again."""
        self._found: dict[str, bool] = {}
        """The ids of the saves that it found when it resumed, and whether each was complete then."""
        self._came_after: list[float | None] = [None, client._connected_at]
        """The highest number that the folder had when this program resumed, if it has, and the time."""
        self._has_resumed = False
        self._shared: list[list[Any]] = []
        self._steps_at_resume, self._first_steps = 0, {0}

    @staticmethod
    def of(client: Client, url: str) -> Saver:
        savers = _program(client).savers
        return savers.get(place := place_of(url)) or savers.setdefault(place, Saver(client, url))

    @staticmethod
    def after_resume(client: Client, url: str, listing: Listing, save: Entry | None, ahead: int) -> Saver:
        """The program chose the ``save`` in this ``listing``, and the rows are so many steps ``ahead``."""
        program = _program(client)
        saver = program.savers[place_of(url)] = Saver(client, url)
        saver._take_over(listing, listing.epoch)
        saver._steps_at_resume = program.steps
        if save:
            step = save.about.get("step", step_named(None, save.about.get("values", {})) or 0)
            saver._first_steps = {step, step + ahead}
            program.earlier_steps = step + ahead - program.steps
        return saver

    def count(self, jobs_step: int) -> int:
        """The step of a save whose caller names none. ``admit`` keeps it from falling."""
        return max(self._program.earlier_steps + self._program.steps, jobs_step)

    def history(self, client: Client, step: int) -> dict[str, Any]:
        """What a manifest says about its program, for ``Listing.rivals``."""
        has_trained = self._program.steps > self._steps_at_resume or step not in self._first_steps
        return {"has_trained_since_resume": self._has_resumed and has_trained, "seats": seats_of(client)}

    def admit(
        self, listing: Listing, step: int, seats: list[list[Any]], *, overwrite: bool, is_counted: bool
    ) -> dict[str, Any]:
        """Returns a new save's place in the order, or raises if the caller has probably made a mistake."""
        self.refuse_other_namespace(listing)
        if overwrite:
            self._take_over(listing, next_epoch(listing))
            self.unmoved = []
        epoch = listing.epoch if self.epoch is None else self.epoch
        refuse_earlier_epoch(epoch, listing, self.url)
        known = [it for it in listing.complete if it.rank.epoch == epoch and self.may_delete(it)]
        known += self.unmoved
        if is_counted:
            step = max([step, *(it.about.get("step", step) for it in known)])
        if behind := [it for it in known if it.rank.step > step]:
            raise Conflict(
                f"step {step} comes before {behind[-1]} in {self.url}, which this program has made or found "
                "on resuming, so a restart would not take it. If the step starts anew in each epoch of the "
                f"data, pass a count of all steps as step=. {_OVERWRITE}"
            )
        higher = [it for it in listing.complete if it.rank[:2] > (epoch, step)]
        if higher and not self._has_resumed and not is_colleagues(higher[-1], seats):
            raise Conflict(
                f"{self.url} holds another program's {higher[-1]}, so a restart would not take this one of "
                f"step {step}. Resume from that folder, or save to another. {_OVERWRITE}"
            )
        self.epoch = epoch
        maker = {"program": self.id, "namespace": self._namespace, "came_after": self._came_after}
        return {"epoch": epoch, "step": step, **maker}

    def seats_to_note(self, seats: list[list[Any]], listing: Listing) -> list[list[Any]]:
        """The latest ``seats``, after all earlier ones that show who in the folder has been a colleague."""
        theirs = [it.about.get("seats", [])[-1:] for it in listing.complete if not self.has_made(it)]
        theirs += [it.seats for it in listing.trainers.values() if it.program != self.id]
        terms, latest = {tuple(it[:2]) for its in theirs for it in its}, seats[-_SEATS_IN_A_SAVE:]
        shared = dict.fromkeys(tuple(it) for it in [*self._shared, *seats] if tuple(it[:2]) in terms)
        self._shared = [list(it) for it in shared]
        return [it for it in self._shared if it not in latest] + latest

    def has_made(self, save: Entry) -> bool:
        return save.about.get("program") == self.id

    def may_delete(self, save: Entry) -> bool:
        """Whether this program has made the save, or found it as it is now.

        A save that was finished after the resume is the work of another program that is still alive.
        """
        is_as_found = save.token in self._found and (self._found[save.token] or not save.is_complete)
        return is_as_found or self.has_made(save)

    def refuse_other_namespace(self, listing: Listing) -> None:
        for save in (it for it in reversed(listing.complete) if it.about):  # Damage may have left nothing.
            if (owner := save.about.get("namespace", _ROOT)) != self._namespace:
                raise Conflict(
                    f"{self.url} holds {save} of the namespace {owner!r}, and this client is in "
                    f"{self._namespace!r}. Save this run to a folder of its own. To fork that model, begin "
                    "with embank.torch.warm_start. To move its run here, resume from that folder once."
                )

    def _take_over(self, listing: Listing, epoch: int) -> None:
        self.epoch, self._has_resumed = epoch, True
        self._found = {it.token: it.is_complete for it in listing.entries}
        self._came_after = [max((it.number for it in listing.complete), default=0), time.time()]


def seats_of(client: Client) -> list[list[Any]]:
    """The client's latest seats in declared jobs. They show other programs that it trains in the same job."""
    return [list(it) for it in dict.fromkeys(client._seats) if not is_optimizers(it.job)]


def next_epoch(listing: Listing) -> int:
    return max([listing.epoch, *(it.rank.epoch for it in listing.entries)]) + 1


def refuse_earlier_epoch(epoch: int, listing: Listing, url: str) -> None:
    if epoch < listing.epoch:
        raise Conflict(
            f"another program has taken this job's place: it has rolled back or overwritten the saves in "
            f"{url}. End this job, resume it from that folder, or save to another."
        )


def _program(client: Client) -> _Program:
    return _PROGRAMS.get(client) or _PROGRAMS.setdefault(client, _Program())


def place_of(url: str) -> str:
    return url.rstrip("/") if url.startswith("s3://") else os.path.realpath(url)
