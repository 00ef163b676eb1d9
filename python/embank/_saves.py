"""The saves in a folder or on S3. `embank.torch.save` makes one; nothing here needs a cluster or PyTorch."""

import io
import json
import os
import pickle
import re
import zipfile
import zlib
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass, field
from datetime import datetime, timezone
from typing import Any

from embank import _native
from embank._checkpoints import Url
from embank._errors import FileDamaged, FileMissing

_FORMAT = 1
_LONGEST_LISTED_TEXT = 200
# Before format 8 a folder had one save, which had neither a number nor a manifest.
OLD_FILE, OLD_NUMBER = "dense.pt", 0


@dataclass(frozen=True)
class Save:
    """One call of `embank.torch.save`. Give it to `embank.torch.resume`, `Client.restore` or a reader.

    Attributes:
        url: The folder or S3 prefix that it is in.
        id: Its number there. Later saves have higher ones, and one of version 0.2 has 0.
        created: When it began.
        values: The numbers and strings in rank 0's `state`, such as the step.
        tables_url: Where its rows are, or `None` if it was made with `tables=False`.
        checkpoint: The number of their checkpoint there.
    """

    url: str
    id: int
    created: datetime
    values: dict[str, Any] = field(compare=False)
    tables_url: str | None
    checkpoint: int | None

    def _rows(self) -> tuple[str, int]:
        if self.tables_url is None or self.checkpoint is None:
            raise ValueError(f"save {self.id} in {self.url} was made with tables=False, and has no rows")
        return self.tables_url, self.checkpoint


def saves(url: Url) -> list[Save]:
    """Return the saves under `url` that are complete, oldest first. There are none if it does not exist."""
    return [save for save, _ in _listed(url)]


def latest_with_rows(url: Url) -> Save | None:
    """Return the save that a roll-back takes. One that a job has gone behind is the last resort."""
    found = [(not is_abandoned, it.id, it) for it, is_abandoned in _listed(url) if it.checkpoint]
    return max(found)[2] if found else None


def _listed(url: Url) -> list[tuple[Save, bool]]:
    """Return each save, and whether it is abandoned."""
    files = _native.Files(url := _native.absolute_url(os.fspath(url)))
    names, found = files.names(), []
    for number in [OLD_NUMBER] * (OLD_FILE in names) + complete(names):
        with suppress(FileMissing):  # A later save has just removed it.
            manifest = old_manifest(files, url) if number == OLD_NUMBER else read_manifest(files, url, number)
            is_abandoned = f"abandoned-{manifest.get('token')}" in names
            if not (manifest.get("is_called_off") or (is_abandoned and not manifest["has_rows"])):
                found.append((describe(url, number, manifest), is_abandoned))
    return found


def file_name(number: int, ending: str) -> str:
    """Return the name of one of a save's files."""
    return f"save-{number:06}.{ending}"


def numbers(names: Iterable[str], ending: str) -> set[int]:
    """Return the numbers of the saves that have a file whose ending matches this pattern."""
    return {int(found[1]) for it in names if (found := re.fullmatch(rf"save-(\d{{6,}})\.(?:{ending})", it))}


def complete(names: list[str]) -> list[int]:
    """Return, in order, the numbers of the saves that have a manifest."""
    return sorted(numbers(names, "json"))


def own_tables(url: str) -> str:
    """Never stored, since a folder may be moved and another run may take its place."""
    return f"{url.rstrip('/')}/tables"


def describe(url: str, number: int, manifest: dict[str, Any]) -> Save:
    """Return what users see of a manifest."""
    created, checkpoint = datetime.fromtimestamp(manifest["created"], timezone.utc), manifest["checkpoint"]
    tables_url = None if checkpoint is None else manifest["tables_url"] or own_tables(url)
    return Save(url, number, created, manifest["values"], tables_url, checkpoint)


def listed_values(plain: dict[Any, Any]) -> dict[str, Any]:
    """Return those of a save's plain values that its manifest has."""

    def is_short(value: Any) -> bool:
        return len(value) <= _LONGEST_LISTED_TEXT if type(value) is str else type(value) in (bool, int, float)

    return {key: it for key, it in plain.items() if type(key) is str and is_short(it)}


def encode_manifest(manifest: dict[str, Any]) -> bytes:
    """Return the contents of a manifest's file."""
    return json.dumps({"format": _FORMAT, "checksum": _checksum(manifest), "save": manifest}).encode()


def read_manifest(files: _native.Files, url: str, number: int) -> dict[str, Any]:
    """Return what `encode_manifest` was given."""
    text = files.read(name := file_name(number, "json"))
    problem = "it is truncated or corrupt"
    with suppress(ValueError, KeyError, TypeError):
        envelope = json.loads(text)
        if envelope["format"] != _FORMAT:
            problem = f"it has format {envelope['format']}, and this release reads {_FORMAT}"
        elif envelope["checksum"] == _checksum(envelope["save"]):
            return dict(envelope["save"])
    raise FileDamaged(
        f"{url}/{name} is damaged: {problem}. To use the other saves, move it away.", path=f"{url}/{name}"
    )


def old_manifest(files: _native.Files, url: str) -> dict[str, Any]:
    """Return what a manifest would say of a save of version 0.2."""
    contents, path = files.read(OLD_FILE), f"{url}/{OLD_FILE}"
    try:
        with zipfile.ZipFile(io.BytesIO(contents)) as archive:
            [name] = (it for it in archive.namelist() if it.endswith("/data.pkl"))
            saved = _PlainUnpickler(io.BytesIO(archive.read(name))).load()
        return {
            "created": datetime.fromisoformat(saved["tables"]["details"].partition(",")[0]).timestamp(),
            "values": listed_values(saved["plain"]),
            "tables_url": saved["tables"]["url"],
            "checkpoint": saved["tables"]["checkpoint"],
        }
    except Exception as error:  # A damaged header can raise nearly anything.
        raise FileDamaged(
            f"{path} is damaged: {error}. To use the other saves, move it away.", path=path
        ) from None


class _PlainUnpickler(pickle.Unpickler):
    """Reads Python's own values. It imports and calls nothing, so it needs no PyTorch and runs no code."""

    def find_class(self, module: str, name: str) -> type:
        return _Unread

    def persistent_load(self, pid: Any) -> None:
        return None


class _Unread:
    """Stands for any object, and takes whatever a pickle gives it."""

    def __init__(self, *arguments: Any, **options: Any) -> None:
        pass

    __setstate__ = __setitem__ = append = extend = add = __init__


def _checksum(manifest: dict[str, Any]) -> int:
    return zlib.crc32(json.dumps(manifest, sort_keys=True).encode())
