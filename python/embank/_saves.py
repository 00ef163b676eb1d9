"""The saves in a folder or on S3. `embank.torch.save` makes one; nothing here needs a cluster or PyTorch."""

import os
from contextlib import suppress
from dataclasses import dataclass, field
from datetime import datetime, timezone
from typing import Any

from embank import _native
from embank._checkpoints import Url
from embank._errors import FileMissing
from embank._save_files import OLD_FILE, OLD_FILE_WITHOUT_ROWS, old_manifest, own_tables
from embank._save_order import Entry, Listing


@dataclass(frozen=True)
class Save:
    """One call of `embank.torch.save`. Give it to `embank.torch.resume`, `Client.restore` or a reader.

    Attributes:
        url: The folder or S3 prefix that it is in.
        id: Its number there. Saves that begin later have higher ones, and one of version 0.2 has 0.
        created: When it began.
        values: The numbers and strings in rank 0's `state`, such as the step.
        tables_url: Where its rows are, or `None` if it was made with `tables=False`.
        checkpoint: The number of their checkpoint there.
        step: The step by which it is ordered, or `None` if version 0.4 or an earlier one made it.
    """

    url: str
    id: int
    created: datetime
    values: dict[str, Any] = field(compare=False)
    tables_url: str | None
    checkpoint: int | None
    step: int | None = None

    def _rows(self) -> tuple[str, int]:
        if self.tables_url is None or self.checkpoint is None:
            raise ValueError(f"save {self.id} in {self.url} was made with tables=False, and has no rows")
        return self.tables_url, self.checkpoint


def saves(url: Url) -> list[Save]:
    """Return the complete saves under `url`, the latest last. There are none if it does not exist.

    They are in the order of their steps. A save that a job has rolled back to, or made with `overwrite=True`,
    comes after all that were there before. Those of version 0.4 and earlier keep the order of their numbers.
    """
    files, found = _native.Files(url := _native.absolute_url(os.fspath(url))), []
    for entry in sorted(Listing(files, url).complete, key=lambda it: (max(it.rank.epoch, 0), it.rank[1:])):
        # Earlier versions did not list the saves without rows that a roll-back had undone.
        if entry.dense_file != OLD_FILE_WITHOUT_ROWS and (entry.has_rows or entry.rank.epoch >= 0):
            with suppress(FileMissing):  # A later save has just removed that of version 0.2.
                found.append(_describe_entry(files, url, entry))
    return found


def latest_with_rows(url: Url) -> Save | None:
    """Return the save that a roll-back takes."""
    files = _native.Files(url := _native.absolute_url(os.fspath(url)))
    entry = Listing(files, url).latest(needs_rows=True)
    return _describe_entry(files, url, entry) if entry else None


def describe(url: str, number: int, manifest: dict[str, Any]) -> Save:
    """Return what users see of a manifest."""
    created, checkpoint = datetime.fromtimestamp(manifest["created"], timezone.utc), manifest["checkpoint"]
    tables_url = None if checkpoint is None else manifest["tables_url"] or own_tables(url)
    return Save(url, number, created, manifest["values"], tables_url, checkpoint, manifest.get("step"))


def _describe_entry(files: _native.Files, url: str, entry: Entry) -> Save:
    if entry.damage:
        raise entry.damage
    manifest = old_manifest(files, url) if entry.dense_file == OLD_FILE else entry.about
    return describe(url, entry.number, manifest)
