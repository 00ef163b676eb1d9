"""A program that has resumed says so in the folder before its first step reaches the saved tables.

The job that it replaces may only be paused. If that wakes and saves, its rows have this program's steps and
its dense state does not. The announcement makes a restart ask, even if this program never gets to save.
"""

from __future__ import annotations

import json
import time
import uuid
from collections.abc import Collection, Sequence
from weakref import WeakKeyDictionary

from embank import Client, FileError, Table, _native
from embank._save_files import file_name
from embank._save_order import Listing, Trainer
from embank.torch.saves._saver import Saver, seats_of
from embank.torch.tensors._moments import record_of

_OPEN: WeakKeyDictionary[Client, dict[str, _Announcement]] = WeakKeyDictionary()
"""By URL."""
# A failed write is tried again after so many times as long as it took.
_RETRY_AFTER = 50


def announce_at_first_step(
    client: Client, saver: Saver, cluster: int | None, listing: Listing, tables: Collection[str] | None
) -> None:
    """``tables`` are those of the save that the program has resumed from, if the ``listing`` had one."""
    _OPEN.setdefault(client, {})[saver.url] = _Announcement(saver, cluster, listing, frozenset(tables or ()))


def announce_step(client: Client, tables: Sequence[Table]) -> None:
    """Call it before each step of an optimizer of these tables. A failed write is tried again later."""
    announcements = _OPEN.get(client, {})
    for url, announcement in list(announcements.items()):
        if (began := time.monotonic()) >= announcement.retry_at:
            try:
                if not announcement.update(client, tables):
                    del announcements[url]
            except FileError:
                announcement.retry_at = began + _RETRY_AFTER * (time.monotonic() - began)


class _Announcement:
    def __init__(self, saver: Saver, cluster: int | None, listing: Listing, saved: frozenset[str]) -> None:
        self._saver, self._cluster, self._saved = saver, cluster, saved
        self._seen = max((it.number for it in listing.complete), default=0)
        self._began: list[float] = []
        self._untouched: list[int] = []
        self._last_seat: object = None
        self._file: str | None = None
        self.retry_at = 0.0

    def update(self, client: Client, tables: Sequence[Table]) -> bool:
        """Writes the file, and again in each new term, where the trainer that saves may first meet this one.

        Returns false once the file has been removed, as a colleague's save does.
        """
        if self._file and self._last_seat == client._seats[-1:]:
            return True
        if self._saved and not any(it.name in self._saved and record_of(it).is_own for it in tables):
            return True  # It only reads the saved tables.
        files, saver = _native.Files(self._saver.url), self._saver
        listing = Listing(files, saver.url)
        last = max((it.number for it in listing.complete), default=0)
        if last < self._seen or (self._file and self._file not in listing.names):  # It may have been emptied.
            return False
        assert saver.epoch is not None
        if not self._began:
            self._began = [last, time.time()]
            self._untouched = [it.number for it in listing.complete if it.number > self._seen]
        description = f"one that took its first step at {time.ctime(self._began[1])}"
        trainer = Trainer(
            saver.id,
            saver.epoch,
            self._seen,
            self._began,
            saver.seats_to_note(seats_of(client), listing),
            description,
            self._untouched,
            self._cluster,
        )
        name = file_name(last, f"trainer-{uuid.uuid4().hex}")
        files.publish(name, json.dumps(trainer._asdict()).encode())
        earlier, self._file, self._last_seat = self._file, name, client._seats[-1:]
        if earlier:
            files.remove(earlier)
        return True
