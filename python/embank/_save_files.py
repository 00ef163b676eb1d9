"""The names and formats of the files that make up a save."""

import io
import json
import pickle
import re
import zipfile
import zlib
from collections.abc import Iterable
from contextlib import suppress
from datetime import datetime
from typing import Any

from embank import _native
from embank._errors import FileDamaged

# Format 1 has no epoch or step. The releases that wrote it would take later saves in the wrong order.
_FORMAT = 2
_LONGEST_LISTED_TEXT = 200
# In version 0.2 a folder had one save with rows and one without. Neither had a number or a manifest.
OLD_FILE, OLD_FILE_WITHOUT_ROWS, OLD_NUMBER = "dense.pt", "dense-alone.pt", 0


def file_name(number: int, ending: str) -> str:
    """Return the name of one of a save's files."""
    return f"save-{number:06}.{ending}"


def numbers(names: Iterable[str], ending: str) -> set[int]:
    """Return the numbers of the saves that have a file whose ending matches this pattern."""
    return {int(found[1]) for it in names if (found := re.fullmatch(rf"save-(\d{{6,}})\.(?:{ending})", it))}


def own_tables(url: str) -> str:
    """Never stored, since a folder may be moved and another run may take its place."""
    return f"{url.rstrip('/')}/tables"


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
        if envelope["format"] not in (1, _FORMAT):
            problem = f"it has format {envelope['format']}, and this release reads up to {_FORMAT}"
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
