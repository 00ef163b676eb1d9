"""The files of ``embank.torch.save``, in a folder or on S3.

A save takes its number by creating ``save-N.begun``. It then writes its rows and ``save-N.pt``, and last the
manifest ``save-N.json``, which makes it exist. Only then are earlier saves removed, so a kill at any moment
leaves the last one in force.

None of that needs a lock. A save spares all rows while one with a higher number is under way. It removes the
``.begun`` of a lower one before anything else of it, and a writer looks for its own after its manifest.

A roll-back calls off the unfinished saves of its tables, by taking their manifests' names. A writer makes
sure that its tables are still there once it has its number, so none is missed.
"""

from __future__ import annotations

import io
import json
import logging
import re
import zipfile
from collections.abc import Collection
from contextlib import suppress
from typing import Any

import torch

import embank
from embank import _native
from embank._saves import (
    OLD_FILE,
    OLD_NUMBER,
    complete,
    encode_manifest,
    file_name,
    numbers,
    own_tables,
    read_manifest,
)

_OLD_FILE_WITHOUT_ROWS = "dense-alone.pt"
_FOLDER_FLAG = 0x10


class SaveFolder:
    def __init__(self, url: str) -> None:
        self.url, self._files = url, _native.Files(url)

    def begin(self, token: str, has_rows: bool, cluster: int, tables: Collection[str]) -> int:
        """Returns the number of a new save."""
        number = max(numbers(self._files.names(), "begun|pt|json"), default=0) + 1
        note = json.dumps({"token": token, "has_rows": has_rows, "cluster": cluster, "tables": list(tables)})
        while not self._files.publish(file_name(number, "begun"), note.encode()):
            number += 1
        return number

    def finish(self, number: int, dense: bytes, manifest: dict[str, Any]) -> bool:
        """Returns whether the save is in force, or else has been called off."""
        self._files.write(file_name(number, "pt"), dense)
        is_published = self._files.publish(file_name(number, "json"), encode_manifest(manifest))
        if not is_published or self.is_overtaken(number):
            self.remove(number)
            if is_published:
                raise embank.Conflict(f"a later save to {self.url} has overtaken this one, and is in force")
        return is_published

    def note_roll_back(self, cluster: int, tables: Collection[str]) -> None:
        """Ends the saves that are unfinished or have no rows, since their steps have been undone."""
        names = self._files.names()
        for number in numbers(names, "begun").difference(complete(names)):
            note = self._about(number)
            if note.get("cluster") == cluster and not set(note["tables"]).isdisjoint(tables):
                manifest = {"token": note["token"], "has_rows": False, "is_called_off": True}
                try:
                    self._files.publish(file_name(number, "json"), encode_manifest(manifest))
                except embank.FileError as error:  # A roll-back needs no right to write.
                    logging.getLogger("embank").warning("save %d cannot be called off: %s", number, error)
        self._remove_saves_without_rows()

    def is_overtaken(self, number: int) -> bool:
        return file_name(number, "begun") not in self._files.names()

    def prune(self, number: int, manifest: dict[str, Any], keep: int) -> None:
        """Removes what the save of this ``number`` replaces. It is in force even if that fails."""
        try:
            if manifest["has_rows"]:
                self._prune_all(number, manifest, keep)
            else:
                self._remove_saves_without_rows(before=number)
        except embank.Error as error:
            logging.getLogger("embank").warning("old saves stay in %s for now: %s", self.url, error)

    def _remove_saves_without_rows(self, before: float = float("inf")) -> None:
        """Those that have followed the last save with rows, which has removed any before it."""
        names = self._files.names()
        for number in sorted((it for it in numbers(names, "begun|json") if it < before), reverse=True):
            about, is_complete = self._about(number), file_name(number, "json") in names
            if about.get("has_rows", True):
                if is_complete:
                    break
            # A number that a writer may still use must stay taken, unless a higher one is.
            elif (is_complete or before in numbers(names, "json")) and not about.get("is_called_off"):
                self.remove(number)
        if _OLD_FILE_WITHOUT_ROWS in names:  # A folder that has none may be read-only.
            self._files.remove(_OLD_FILE_WITHOUT_ROWS)

    def remove(self, number: int) -> None:
        gaps = self._gaps(self._about(number).get("token", "")).values()
        for name in file_name(number, "json"), file_name(number, "pt"), *gaps, file_name(number, "begun"):
            self._files.remove(name)

    def read(self, number: int | None, needs_rows: bool) -> bytes | None:
        """The dense state of a save, by default of the latest one that will do."""
        names = self._files.names()
        if number == OLD_NUMBER:
            return self._read_checked(OLD_FILE)
        if number is not None and number not in complete(names):
            path = f"{self.url}/{file_name(number, 'json')}"
            raise embank.FileMissing(f"{path} is missing. A later save may have replaced it.", path=path)
        for it in reversed(complete(names)) if number is None else [number]:
            manifest = read_manifest(self._files, self.url, it)
            if manifest["has_rows"] or not (needs_rows or manifest.get("is_called_off")):
                return self._read_checked(file_name(it, "pt"))
        old = [OLD_FILE] if needs_rows else [_OLD_FILE_WITHOUT_ROWS, OLD_FILE]
        return next((self._read_checked(it) for it in old if it in names and number is None), None)

    def read_gaps(self, token: str) -> int:
        """See ``_gaps``."""
        bounds = list(self._gaps(token))
        with suppress(embank.FileMissing):
            bounds.append(json.loads(self._files.read("gaps.json")).get(token, 0))  # Of format 7.
        return max(bounds, default=0)

    def write_gaps(self, token: str, bound: int) -> None:
        if self._files.names():  # Or the saves have been deleted.
            earlier = self._gaps(token)
            self._files.publish(f"gaps-{token}-{bound}", b"")
            for name in (name for it, name in earlier.items() if it < bound):
                self._files.remove(name)

    def _gaps(self, token: str) -> dict[int, str]:
        names = self._files.names()
        return {int(found[1]): it for it in names if (found := re.fullmatch(rf"gaps-{token}-(\d+)", it))}

    def _about(self, number: int) -> dict[str, Any]:
        """A save's manifest, or else what little its first file says."""
        with suppress(embank.FileMissing, embank.FileDamaged):
            return read_manifest(self._files, self.url, number)
        with suppress(embank.FileMissing, ValueError):
            return dict(json.loads(self._files.read(file_name(number, "begun"))))
        return {}

    def _prune_all(self, number: int, manifest: dict[str, Any], keep: int) -> None:
        names = self._files.names()
        for it in numbers(names, "begun").difference(complete(names)):
            if it < number:
                self._files.remove(file_name(it, "begun"))
        names = self._files.names()
        others = {it: self._about(it) for it in sorted(numbers(names, "begun|pt|json") - {number})}
        earlier = [it for it in complete(names) if it < number and others[it].get("has_rows", True)]
        kept = earlier[::-1][: keep - 1]
        for it in others.keys() - kept:
            if it < number:
                self.remove(it)
        keeps_old = OLD_FILE in names and len(kept) < keep - 1
        for name in {_OLD_FILE_WITHOUT_ROWS, *([] if keeps_old else [OLD_FILE, "gaps.json"])} & set(names):
            self._files.remove(name)
        later = [it for it in others if it > number and others[it].get("has_rows", True)]
        needed = [others[it] for it in kept + later]
        if not (manifest["tables_url"] or keeps_old) and all("checkpoint" in it for it in needed):
            checkpoints = [it["checkpoint"] for it in needed if not it["tables_url"]]
            _native.remove_checkpoints(own_tables(self.url), manifest["checkpoint"], checkpoints)

    def _read_checked(self, name: str) -> bytes:
        """The bytes of a file of ``torch.save``, whose checksums ``torch.load`` ignores."""
        contents, path = self._files.read(name), f"{self.url}/{name}"
        try:
            with zipfile.ZipFile(io.BytesIO(contents)) as archive:
                # Earlier versions wrote none after `set_crc32_options(False)`.
                has_checksums = any(it.CRC for it in archive.infolist())
                problem = has_checksums and (part := archive.testzip()) and f"{part} fails its checksum"
                # PyTorch would leave such a tensor's memory as it found it.
                if any(it.external_attr & _FOLDER_FLAG for it in archive.infolist()):
                    problem = "a part is marked as a folder"
        except MemoryError:
            raise
        except Exception as error:  # A damaged header can raise nearly anything.
            problem = str(error)
        if problem:
            raise embank.FileDamaged(f"{path} is damaged: {problem}. Resume from another save.", path=path)
        return contents


def with_checksums(contents: Any) -> bytes:
    """What ``torch.save`` writes."""
    before, file = torch.serialization.get_crc32_options(), io.BytesIO()
    torch.serialization.set_crc32_options(True)
    try:
        torch.save(contents, file)
    finally:
        torch.serialization.set_crc32_options(before)
    return file.getvalue()
