"""The first rank's part in a save: all that touches a file."""

from __future__ import annotations

import io
import os
import pickle
import threading
import time
import uuid
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from contextvars import ContextVar
from typing import Any

import torch

import embank
from embank import Checkpoint, Client, Save, _saves
from embank.torch import _gaps, _progress, _save_lock
from embank.torch._attempts import Saver
from embank.torch._cut import Cut
from embank.torch._ownership import Notes
from embank.torch._runs import run_at
from embank.torch._save_folder import SaveFolder, with_checksums
from embank.torch._table_checkpoint import reference_to, write_rows

_IN_BACKGROUND: dict[tuple[str, bool], SaveWriter] = {}
"""By URL, and by whether they have rows."""
os.register_at_fork(after_in_child=_IN_BACKGROUND.clear)
_SPARES_LAST = ContextVar("spares_last", default=False)


@contextmanager
def sparing_the_last_save() -> Iterator[None]:
    """For a save that counts only with a file that its caller writes afterwards."""
    token = _SPARES_LAST.set(True)
    try:
        yield
    finally:
        _SPARES_LAST.reset(token)


class SaveWriter:
    def __init__(
        self, saver: Saver, client: Client, cut: Cut, *, has_rows: bool, tables_url: str | None, keep: int
    ) -> None:
        self._saver, url = saver, saver.url
        self._url, self._client, self._cut, self._keep = url, client, cut, keep
        self._has_rows, self._tables_url = has_rows, tables_url
        self._rows_url = tables_url or _saves.own_tables(url)
        self._token, self._created = uuid.uuid4().hex, time.time()
        self._spares_last = _SPARES_LAST.get() and keep > 1
        self._checkpoint: Checkpoint | None = None
        self._has_number, self._is_over, self._advances = threading.Event(), threading.Event(), 0

    @contextmanager
    def begun(self) -> Iterator[None]:
        """Takes the save's number, and writes its rows."""
        with ExitStack() as stack:
            self._folder, timeout = SaveFolder(self._url), self._client._options["timeout"]
            if self._has_rows and stack.enter_context(_save_lock.locked(self._url, timeout)):
                self._folder.clear_unfinished()
                stack.push(self._clear_after_failure)
            self._number = self._folder.begin(
                self._token, self._has_rows, self._cut.cluster, self._cut.moments, self._saver
            )
            self._is_replaced = self._folder.refuse_if_succeeded(self._number, self._saver)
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
            "created": self._created,
            "token": self._token,
            "values": _saves.listed_values(saved["plain"]),
            "has_rows": self._has_rows,
            "tables_url": self._tables_url,
            "checkpoint": reference["checkpoint"],
            "run": None if notes.moments.keys() <= set(notes.trained) else notes.run,  # Whose notes it needs.
        }
        save = _saves.describe(self._url, self._number, manifest)
        if self._is_replaced:
            return save
        if self._has_rows:  # After a pause they may be a successor's.
            self._folder.refuse_if_succeeded(self._number, self._saver)
        try:
            if self._checkpoint and not self._tables_url:  # The earlier rows are about to go.
                self._cut.transfers.verify_added(self._rows_url, self._checkpoint.id)
            is_in_force = self._folder.finish(self._number, dense, manifest)
        except (embank.Conflict, embank.CheckpointNotFound, embank.FileMissing):
            would_be_replaced = self._keep == 1 or not self._has_rows
            if not (would_be_replaced and self._folder.is_overtaken(self._number) and self._has_successor()):
                raise
        else:
            if not is_in_force:
                raise embank.Conflict(f"a roll-back has undone the step that was being saved to {self._url}")
            with suppress(embank.FileError):  # It is in force, as if its prune had failed.
                if self._folder.refuse_if_succeeded(self._number, self._saver, is_finished=True):
                    return save
                self._folder.take_over(self._number, self._saver)
            run = run_at(self._client, self._url)
            self._folder.prune(
                self._number, manifest, self._keep, run.last_save if self._spares_last else None, self._saver
            )
            run.last_save = self._number
        if _IN_BACKGROUND.get((self._url, self._has_rows)) is not self:
            _gaps.watch_gaps(self._client, notes.moments, self._url, self._token)
        _gaps.forget_earlier_saves(self._client, self._url, self._token)
        for has_rows in False, self._has_rows:
            self._client._background.make_good(name_of_save(self._url, has_rows))
        return save

    def go_to_background(self, notes: Notes) -> None:
        _IN_BACKGROUND[self._url, self._has_rows] = self
        run_at(self._client, self._url).is_being_saved = True
        _gaps.watch_gaps(self._client, notes.moments, self._url, self._token)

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
            self._folder.clear_unfinished()

    def _has_successor(self) -> bool:
        later = (it for it in embank.saves(self._url) if it.id > self._number)
        later = (it for it in later if not self._folder.is_predecessors(it.id, self._saver))
        return any(it.checkpoint or not self._has_rows for it in later)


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
    """A quick check before a save goes to the background, where a NumPy number would fail every one."""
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
        torch.load(io.BytesIO(contents), map_location="cpu", weights_only=True)
    except pickle.UnpicklingError:
        return False
    return True
