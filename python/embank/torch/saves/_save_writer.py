"""The first rank's part in a save: all that touches a file."""

from __future__ import annotations

import logging
import os
import pickle
import threading
import time
import uuid
from collections.abc import Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from contextvars import ContextVar
from typing import Any

import torch

import embank
from embank import Checkpoint, Client, Save
from embank._save_files import listed_values, own_tables
from embank._save_order import Entry, Listing, is_colleagues
from embank._saves import describe
from embank.torch._errors import setting
from embank.torch.ranks import _progress
from embank.torch.saves import _save_lock
from embank.torch.saves._cut import SnapshotPoint
from embank.torch.saves._save_folder import SaveFolder, load_dense, with_checksums
from embank.torch.saves._saver import Saver, refuse_earlier_epoch
from embank.torch.saves._table_checkpoint import end_saving, reference_to, write_rows
from embank.torch.state._ownership import Notes
from embank.torch.state._runs import run_at

_IN_BACKGROUND: dict[tuple[str, bool], SaveWriter] = {}
"""By URL, and by whether they have rows."""
os.register_at_fork(after_in_child=_IN_BACKGROUND.clear)
_SPARES_LAST = ContextVar("spares_last", default=False)


def sparing_the_last_save() -> AbstractContextManager[bool]:
    """Keeps the previous save from the prune, for a script that writes its own checkpoint afterwards."""
    return setting(_SPARES_LAST, True)


class SaveWriter:
    def __init__(
        self,
        url: str,
        client: Client,
        cut: SnapshotPoint,
        *,
        step: int | None,
        overwrite: bool,
        has_rows: bool,
        tables_url: str | None,
        keep: int,
    ) -> None:
        self._saver, self._overwrite, self._is_counted = Saver.of(client, url), overwrite, step is None
        self._step = self._saver.count(cut.step) if step is None else step
        self._history = self._saver.history(client, self._step)
        self._url, self._client, self._cut, self._keep = url, client, cut, keep
        self._has_rows, self._tables_url = has_rows, tables_url
        self._rows_url = tables_url or own_tables(url)
        self._token, self._created = uuid.uuid4().hex, time.time()
        self._spares_last = _SPARES_LAST.get() and keep > 1
        self._checkpoint: Checkpoint | None = None
        self._has_number, self._is_over, self._advances = threading.Event(), threading.Event(), 0

    @contextmanager
    def begun(self) -> Iterator[None]:
        """Takes the save's number, and writes its rows."""
        with ExitStack() as stack:
            self._folder, timeout = SaveFolder(self._url), self._client._options["timeout"]
            has_lock = self._has_rows and stack.enter_context(_save_lock.locked(self._url, timeout))
            listing = self._listing()
            self._history["seats"] = self._saver.seats_to_note(self._history["seats"], listing)
            self._about: dict[str, Any] = {"token": self._token, "has_rows": self._has_rows}
            self._about |= {"cluster": self._cut.cluster, "coordinators": self._cut.transfers.coordinators()}
            self._about |= self._saver.admit(
                listing,
                self._step,
                self._history["seats"],
                overwrite=self._overwrite,
                is_counted=self._is_counted,
            )
            self._number = self._folder.begin(self._about, listing.names)
            if has_lock:
                self._folder.clear_unfinished(self._number, listing)
                stack.push(self._clear_after_failure)
            self._has_number.set()
            if self._has_rows:
                tag = None if self._tables_url else self._folder.new_tag(self._number)
                self._checkpoint = write_rows(self._cut, self._client, self._rows_url, tag)
                if tag is not None:
                    self._folder.note_rows(self._number, self._checkpoint.id)
                    self._folder.forget_tag(self._number, tag)
            else:
                self._cut.transfers.check_tables(self._cut.needed)
            self._marks = self._cut.transfers.marks([])
            yield

    def finish(self, saved: dict[str, Any], notes: Notes) -> Save:
        """Writes the dense state, puts the save in force, and removes what it replaces."""
        reference = reference_to(self._checkpoint, self._tables_url, notes, self._cut)
        dense = _serialize(saved | {"tables": reference, "token": self._token, "marks": self._marks})
        manifest = {
            **self._about,
            **self._history,
            "created": self._created,
            "values": listed_values(saved["plain"]),
            "tables_url": self._tables_url,
            "checkpoint": reference["checkpoint"],
            "run": None if notes.moments.keys() <= set(notes.trained) else notes.run,  # Whose notes it needs.
        }
        is_in_force = self._put_in_force(dense, manifest)
        if self._checkpoint:
            end_saving(
                self._rows_url, self._checkpoint.id, "saved" if is_in_force and self._tables_url else None
            )
        if is_in_force:
            self._tidy_up()
        for has_rows in False, self._has_rows:
            self._client._background.make_good(name_of_save(self._url, has_rows))
        return describe(self._url, self._number, manifest)

    def go_to_background(self) -> None:
        _IN_BACKGROUND[self._url, self._has_rows] = self
        run_at(self._client, self._url).is_being_saved = True

    def run_in_background(self, saved: dict[str, Any], notes: Notes) -> Save:
        def count() -> None:
            self._advances += 1

        try:
            with _progress.reporting(count), self.begun():
                return self.finish(saved, notes)
        finally:
            run_at(self._client, self._url).is_being_saved = False
            self._cut.transfers.end_cut()
            del self._cut  # It has a connection for each shard.
            self._has_number.set()
            self._is_over.set()

    def _clear_after_failure(self, _kind: object, error: BaseException | None, _trace: object) -> None:
        if isinstance(error, embank.FileError):
            self._folder.clear_own(self._number)

    def _listing(self) -> Listing:
        """A save with rows reads every manifest anew, so that no damaged one counts towards ``keep``."""
        return self._folder.listing(manifests=None if self._has_rows else self._saver.manifests)

    def _put_in_force(self, dense: bytes, manifest: dict[str, Any]) -> bool:
        """Returns false if a later save has replaced this one before it was complete, which is no error."""
        try:
            if self._checkpoint and not self._tables_url:  # The earlier rows are about to go.
                self._cut.transfers.verify_added(self._rows_url, self._checkpoint.id)
            # This comes first, or a kill could part a save of the new epoch from the rows before it.
            self._folder.move_to_epoch(self._saver, self._cut.cluster)
            if self._folder.finish(self._number, dense, manifest):
                return True
        except (embank.CheckpointNotFound, embank.FileMissing):
            if not self._folder.is_cancelled(self._number, self._token):
                raise
        refuse_earlier_epoch(self._about["epoch"], listing := self._listing(), self._url)
        rank = self._about["epoch"], self._about["step"], self._number
        higher = [it for it in listing.complete if it.rank > rank and (it.has_rows or not self._has_rows)]
        if len(higher) < (self._keep if self._has_rows else 1):
            raise embank.Conflict(
                f"another save to {self._url} has taken this one for failed, and removed it"
            )
        return False

    def _tidy_up(self) -> None:
        """Withdraws the save if it is undone or in another's folder. If not, removes those it replaces."""
        try:
            listing = self._listing()
        except embank.FileError as error:
            logging.getLogger("embank").warning("old saves stay in %s for now: %s", self._url, error)
            return
        run = run_at(self._client, self._url)
        for own in (it for it in listing.complete if it.token == self._token and not it.damage):
            try:
                self._saver.refuse_other_namespace(listing)  # Both may have found the folder without a save.
                refuse_earlier_epoch(own.rank.epoch, listing, self._url)
            except embank.Conflict:
                self._folder.withdraw(self._number, self._token)
                raise
            self._warn_of_rivals(own, listing)
            self._folder.prune(
                own, listing, self._keep, run.last_save if self._spares_last else None, self._saver
            )
        run.last_save = self._number

    def _warn_of_rivals(self, own: Entry, listing: Listing) -> None:
        latest, warn = listing.complete[-1], logging.getLogger("embank").warning
        if not (self._saver.has_made(latest) or is_colleagues(latest, self._history["seats"])):
            if latest.rank[:2] > own.rank[:2]:
                warn("%s in %s is not the latest, since another program has made %s", own, self._url, latest)
        elif rivals := listing.rivals(own):
            warn(
                "another program has resumed from %s and trained: %s. A restart must choose whether to take "
                "%s, unless the job that should go on saves once with overwrite=True",
                self._url,
                rivals[-1].description,
                own,
            )


def name_of_save(url: str, has_rows: bool) -> str:
    return f"the save to {url}" if has_rows else f"the save to {url} without its tables"


def await_background_save(url: str, *, to_end: bool) -> None:
    """Waits for this process's saves there. Unless ``to_end``, one with rows need only begin."""
    for writer in filter(None, (_IN_BACKGROUND.get((url, it)) for it in (True, False))):
        advances = writer._advances
        while not (writer._has_number if writer._has_rows and not to_end else writer._is_over).wait(0.1):
            if advances != (advances := writer._advances):
                _progress.note_another_save_advanced()


def refuse_unreadable(saved: dict[str, Any], leaves: list[Any]) -> None:
    """Raises now if ``resume`` could not unpickle the state, as with a NumPy number in it.

    In the background, every such save would fail unnoticed.
    """
    plain = bool, int, float, str, type(None)
    others = [it for it in leaves if type(it) not in plain and not isinstance(it, torch.Tensor)]
    if others and not _is_loadable(with_checksums(others)):
        _serialize(saved)


def _serialize(saved: dict[str, Any]) -> bytes:
    """A value that resume() would refuse to unpickle must fail now, not after the crash."""
    if _is_loadable(dense := with_checksums(saved)):
        return dense
    whole = saved["stateful"] | saved["plain"]
    keys = [it for it in whole if not _is_loadable(with_checksums((whole[it], saved["by_rank"].get(it))))]
    raise pickle.UnpicklingError(
        f"resume() could not read {keys} back, since it takes only tensors and Python's own values. "
        "Convert them, as with float(), tolist() or vars(), or allow their classes with "
        "torch.serialization.add_safe_globals. The earlier save is still in force."
    )


def _is_loadable(contents: bytes) -> bool:
    try:
        load_dense(contents)
    except pickle.UnpicklingError:
        return False
    return True
