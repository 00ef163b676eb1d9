"""The files of ``embank.torch.save``, in a folder or on S3.

A save takes its number by creating ``save-N.begun``. It then writes its rows and ``save-N.pt``, and last the
manifest ``save-N.json``, which makes it exist. Only then are earlier saves removed, so a kill at any moment
leaves the last one in force.

None of that needs a lock. A save spares all rows while one with a higher number is under way. It removes the
``.begun`` of a lower one before anything else of it, and a writer looks for its own after its manifest.

A roll-back calls off the unfinished saves of its tables, by taking their manifests' names. A writer makes
sure that its tables are still there once it has its number, so none is missed. Of the finished saves
that it goes behind, it removes those without rows, and marks the others as abandoned.

Others may keep checkpoints under ``tables/`` too. So one goes only if a file ``save-N.rows-ID`` says that a
save of this folder has made it, and that save has gone. Until its checkpoint has a number, a save has a file
``save-N.tag-TAG`` instead, and that tag is in the names of its row files.
"""

from __future__ import annotations

import errno
import io
import json
import logging
import math
import re
import secrets
import zipfile
from collections.abc import Callable, Collection
from contextlib import suppress
from typing import Any

import torch

import embank
from embank import _native
from embank._saves import (
    OLD_FILE,
    OLD_NUMBER,
    complete,
    describe,
    encode_manifest,
    file_name,
    numbers,
    old_manifest,
    own_tables,
    read_manifest,
)
from embank.torch._attempts import Attempt, Saver
from embank.torch._runs import run_of_note

_OLD_FILE_WITHOUT_ROWS = "dense-alone.pt"
_FOLDER_FLAG = 0x10
_DRAFT = re.compile(r"save-(\d{6,})\.[\w-]+\.[0-9a-f]{16}\.draft")  # What a kill leaves of a small file.
_ROWS_NOTE = re.compile(r"save-(\d{6,})\.(rows|tag)-(\d+)")
_MAY_NOT_WRITE = re.compile(
    rf"os error ({errno.EACCES}|{errno.EPERM}|{errno.EROFS})\)|S3 refused the credentials"
)


class SaveFolder:
    def __init__(self, url: str) -> None:
        self.url, self._files = url, _native.Files(url)

    def begin(self, token: str, has_rows: bool, cluster: int, tables: Collection[str], saver: Saver) -> int:
        """Returns the number of a new save."""
        number = max(numbers(self._files.names(), "begun|pt|json"), default=0) + 1
        about = {"token": token, "has_rows": has_rows, "cluster": cluster, "tables": list(tables)}
        note = json.dumps({**about, **saver.note(self.latest_attempt)})
        while not self._files.publish(file_name(number, "begun"), note.encode()):
            number += 1
        return number

    def latest_attempt(self, back_to: int | None = None) -> Attempt:
        """A roll-back to the save ``back_to`` has found all from there on, since they count again."""
        return Attempt.latest(self._notes(back_to=back_to), self._files.names())

    def notes_so_far(self) -> list[dict[str, Any]]:
        """Those of the saves that are under way too."""
        names = self._files.names()
        return [*map(self._first_file, numbers(names, "begun").difference(complete(names))), *self._notes()]

    def refuse_if_succeeded(self, number: int, saver: Saver, *, is_finished: bool = False) -> bool:
        """Whoever begins a save after this gets a higher ``number``, which this one cannot replace.

        A joining replica's save holds nothing new, so it counts as made and replaced. Returns whether it was.
        """
        notes, names = self._notes(number if is_finished else math.inf), self._files.names()
        is_newest = not is_finished or complete(names)[-1:] == [number]
        if any(map(saver.yields_to, notes)) or (is_newest and saver.has_lost_seat(names)):
            self.remove(number)
            if saver.is_joining:
                return True
            raise embank.Conflict(
                f"another program has taken this job's place and saved to {self.url}, and this save would "
                "replace its work. End this job, resume it from that folder, or save to another."
            )
        return False

    def take_over(self, number: int, saver: Saver) -> None:
        """Once this save has finished, none that a predecessor has begun meanwhile may be the latest."""
        if (seat := saver.seat_file()) and seat not in self._files.names():
            self._files.publish(seat, b"")
        for it in (it for it in numbers(self._files.names(), "begun") if it > number):
            if saver.succeeds(note := self._first_file(it)):
                self._files.publish(_abandoned(note["token"], None), b"")

    def is_predecessors(self, number: int, saver: Saver) -> bool:
        return saver.succeeds(self._first_file(number))

    def _notes(self, below: float = math.inf, back_to: int | None = None) -> list[dict[str, Any]]:
        """The first files of the finished saves, latest first. Any other takes nobody's place."""
        notes, names = [], self._files.names()
        for number in (it for it in reversed(complete(names)) if it < below):
            about, note = self._about(number), self._first_file(number)
            if "checkpoint" in about and note:
                has_rows, stands = note.get("has_rows", True), _abandoned(note["token"], None) not in names
                if has_rows or stands:
                    notes.append(note)
                if has_rows and stands and (back_to is None or number <= back_to):  # It replaced the rest.
                    break
            elif file_name(number, "json") not in self._files.names():
                return self._notes(below, back_to)  # A save that the listing lacks has replaced it.
        return notes

    def new_tag(self, number: int) -> int:
        self._files.publish(file_name(number, f"tag-{(tag := secrets.randbits(64))}"), b"")
        return tag

    def forget_tag(self, number: int, tag: int) -> None:
        self._files.remove(file_name(number, f"tag-{tag}"))

    def note_rows(self, number: int, checkpoint: int) -> None:
        """Records that the save of this ``number`` has made a checkpoint under ``tables/``."""
        self._files.publish(file_name(number, f"rows-{checkpoint}"), b"")

    def finish(self, number: int, dense: bytes, manifest: dict[str, Any]) -> bool:
        """Returns whether the save is in force, or else has been called off."""
        self._files.write(file_name(number, "pt"), dense)
        is_published = self._files.publish(file_name(number, "json"), encode_manifest(manifest))
        if not is_published or self.is_overtaken(number):
            self.remove(number)
            if is_published:
                raise embank.Conflict(f"a later save to {self.url} has overtaken this one, and is in force")
        return is_published

    def note_roll_back(self, number: int, cluster: int, tables: Collection[str]) -> None:
        """Gives up the saves after the one of this ``number``, to which these tables have gone back."""
        try:
            self._give_up_saves_after(number, cluster, set(tables))
            self._keep_rows_elsewhere(number)
        except embank.FileError as error:
            # A roll-back needs no right to write, nor any room if it is to the latest save.
            if (
                not _MAY_NOT_WRITE.search(str(error))
                and (self.read(None, False, cluster) or [0])[0] != number
            ):
                raise embank.FileError(
                    f"the tables are rolled back, but a restart would take a later save in {self.url}: "
                    f"{error}. Repeat this call once that can be written.",
                    path=error.path,
                ) from None
            logging.getLogger("embank").warning("the later saves in %s stay in force: %s", self.url, error)

    def _keep_rows_elsewhere(self, number: int) -> None:
        """Has a prune of this save's ``tables_url`` keep its rows as long as the latest save's there."""
        if url := (about := self._about(number)).get("tables_url"):
            files, own = _native.Files(url), about["checkpoint"]
            notes = filter(None, (re.fullmatch(r"saved-(?:\d+-)?(\d+)", it) for it in files.names()))
            if (latest := max((int(it[1]) for it in notes), default=0)) != own:
                files.publish(f"saved-{own}-{max(own, latest)}", b"")

    def depends_on_cluster(self) -> bool:
        """Whether a cluster has gone behind a save that another one had made."""
        return any(re.fullmatch(r"abandoned-\w+-\d+", it) for it in self._files.names())

    def check_is_not_replaced(self, save: embank.Save) -> None:
        """A roll-back, or emptying the folder, frees numbers for other saves."""
        if (
            "created" in (about := self._about(save.id))
            and describe(self.url, save.id, about).created != save.created
        ):
            path = f"{self.url}/{file_name(save.id, 'json')}"
            raise embank.FileMissing(f"that save has gone, and {path} is a later one's", path=path)

    def is_overtaken(self, number: int) -> bool:
        return file_name(number, "begun") not in self._files.names()

    def prune(
        self, number: int, manifest: dict[str, Any], keep: int, spared: int | None, saver: Saver
    ) -> None:
        """Removes what the save of this ``number`` replaces. It is in force even if that fails."""
        try:
            if manifest["tables_url"]:  # A prune there cannot see this folder's manifests.
                _native.Files(manifest["tables_url"]).publish(f"saved-{manifest['checkpoint']}", b"")
            if manifest["has_rows"]:
                self._prune_all(number, manifest, keep, spared, saver)
            else:
                self._remove_saves_without_rows(number, spared, saver)
            for name in saver.outdated_seats(self._files.names()) if saver.seat_file() else ():
                self._files.remove(name)
        except embank.Error as error:
            logging.getLogger("embank").warning("old saves stay in %s for now: %s", self.url, error)

    def clear_unfinished(self) -> None:
        """Frees the room of failed saves with rows. The caller has the lock, so none should be under way."""
        with suppress(embank.Error):  # The next save tries again.
            names, gone = self._files.names(), []
            for it in numbers(names, "begun"):
                if (note := self._first_file(it)).get("has_rows") and self._call_off(
                    it, note["token"], names
                ):
                    self._files.remove(file_name(it, "pt"))
                    gone.append(it)
            if gone:
                self._remove_rows(gone.__contains__)

    def _give_up_saves_after(self, number: int, cluster: int, tables: set[str]) -> None:
        """The latest comes last, so that a kill leaves no save in force that was not before."""
        names = self._files.names()
        begun, has_marks = sorted(numbers(names, "begun")), any(it.startswith("abandoned-") for it in names)
        for it in (it for it in begun if has_marks or it >= number):
            note = self._first_file(it)
            if tables.isdisjoint(note.get("tables", ())):
                continue
            is_undone = note["cluster"] == cluster
            mark = _abandoned(note["token"], None if is_undone else cluster)
            if it < number:
                # A mark holds the latest number of its time. Until then, that save had led to the later ones.
                if mark in names and int(self._files.read(mark) or 0) >= number:
                    self._files.remove(mark)
            elif it == number:
                if mark in names:
                    self._files.remove(mark)
                for name in self._gaps(note["token"], None if is_undone else cluster).values():
                    self._files.remove(name)
            elif is_undone and self._call_off(it, note["token"], names):
                continue
            elif is_undone and not note["has_rows"]:
                self.remove(it)
            elif mark not in names:
                self._files.publish(mark, str(begun[-1]).encode())
        if tables and _OLD_FILE_WITHOUT_ROWS in names:  # It does not say whose it is.
            self._files.publish(_abandoned("old", cluster), b"")

    def _call_off(self, number: int, token: str, names: list[str]) -> bool:
        """Returns false if the save has finished."""
        if (name := file_name(number, "json")) not in names:
            self._files.publish(
                name, encode_manifest({"token": token, "has_rows": False, "is_called_off": True})
            )
        return bool(self._about(number).get("is_called_off"))

    def _remove_saves_without_rows(self, before: int, spared: int | None, saver: Saver) -> None:
        """Those that have followed the last save with rows, which has removed any before it."""
        names = self._files.names()
        for number in sorted((it for it in numbers(names, "begun|json") if it < before), reverse=True):
            about, is_complete = self._about(number), file_name(number, "json") in names
            if about.get("has_rows", True):
                if is_complete:
                    break
            elif number == spared or saver.yields_to(self._first_file(number)):
                continue
            # A number that a writer may still use must stay taken, unless a higher one is.
            elif (is_complete or before in numbers(names, "json")) and not about.get("is_called_off"):
                self.remove(number)
        if _OLD_FILE_WITHOUT_ROWS in names:  # A folder that has none may be read-only.
            self._files.remove(_OLD_FILE_WITHOUT_ROWS)

    def remove(self, number: int) -> None:
        about, names = self._about(number), self._files.names()
        checkpoint = None if about.get("tables_url") else about.get("checkpoint")
        if checkpoint and file_name(number, f"rows-{checkpoint}") not in names:  # Version 0.3 wrote none.
            self.note_rows(number, checkpoint)
        marks = [it for it in names if re.fullmatch(rf"(gaps|abandoned)-{about.get('token')}(-\d+)*", it)]
        for name in file_name(number, "json"), file_name(number, "pt"), *marks, file_name(number, "begun"):
            self._files.remove(name)

    def read(self, number: int | None, needs_rows: bool, cluster: int | None) -> tuple[int, bytes] | None:
        """The number and dense state of a save, by default of the latest one that will do on ``cluster``."""
        names = self._files.names()

        def is_abandoned(token: str) -> bool:
            return _abandoned(token, None) in names or _abandoned(token, cluster) in names

        if number == OLD_NUMBER:
            return number, self._read_checked(OLD_FILE)
        if number is not None and number not in complete(names):
            path = f"{self.url}/{file_name(number, 'json')}"
            raise embank.FileMissing(f"{path} is missing. A later save may have replaced it.", path=path)
        abandoned = []
        for it in reversed(complete(names)) if number is None else [number]:
            manifest = read_manifest(self._files, self.url, it)
            if manifest["has_rows"] or not (needs_rows or manifest.get("is_called_off")):
                if it == number or not is_abandoned(manifest["token"]):
                    return it, self._read_checked(file_name(it, "pt"))
                abandoned.append(it)
        old = [OLD_FILE] if needs_rows or is_abandoned("old") else [_OLD_FILE_WITHOUT_ROWS, OLD_FILE]
        left = [(OLD_NUMBER, it) for it in old if it in names and number is None]
        # One that has ended during a roll-back may have replaced the save that the job went back to.
        left += [(it, file_name(it, "pt")) for it in abandoned]
        return (left[0][0], self._read_checked(left[0][1])) if left else None

    def read_gaps(self, token: str, elsewhere: int | None) -> int:
        """See ``_gaps``. Steps on another cluster than the save's count only there."""
        bounds = [it for cluster in {None, elsewhere} for it in self._gaps(token, cluster)]
        with suppress(embank.FileMissing):
            bounds.append(json.loads(self._files.read("gaps.json")).get(token, 0))  # Of format 7.
        return max(bounds, default=0)

    def write_gaps(self, token: str, elsewhere: int | None, bound: int) -> None:
        if self._files.names():  # Or the saves have been deleted.
            earlier = self._gaps(token, elsewhere)
            self._files.publish(f"{_gaps_of(token, elsewhere)}{bound}", b"")
            for name in (name for it, name in earlier.items() if it < bound):
                self._files.remove(name)

    def _gaps(self, token: str, elsewhere: int | None) -> dict[int, str]:
        names, start = self._files.names(), _gaps_of(token, elsewhere)
        return {int(found[1]): it for it in names if (found := re.fullmatch(rf"{start}(\d+)", it))}

    def _about(self, number: int) -> dict[str, Any]:
        """A save's manifest, or else what little its first file says."""
        with suppress(embank.FileMissing, embank.FileDamaged):
            return read_manifest(self._files, self.url, number)
        return self._first_file(number)

    def _first_file(self, number: int) -> dict[str, Any]:
        with suppress(embank.FileMissing, ValueError):
            return dict(json.loads(self._files.read(file_name(number, "begun"))))
        return {}

    def _prune_all(
        self, number: int, manifest: dict[str, Any], keep: int, spared: int | None, saver: Saver
    ) -> None:
        names = self._files.names()
        notes = {it: self._first_file(it) for it in numbers(names, "begun") if it < number}
        successors = set[int]()  # They may have finished since this save last looked, or be about to.
        for it in sorted(notes, reverse=True):
            if saver.yields_to(notes[it]):
                successors.add(it)
            elif self._about(it).get("checkpoint"):
                break
        for it in notes.keys() - complete(names):
            if it not in successors or notes[it]["has_rows"]:
                self._files.remove(file_name(it, "begun"))
        for draft in filter(None, map(_DRAFT.fullmatch, names)):
            if int(draft[1]) < number:
                self._files.remove(draft[0])
        names = self._files.names()
        others = {it: self._about(it) for it in sorted(numbers(names, "begun|pt|json") - {number})}
        kept, wanted = {it: about for it, about in others.items() if it > number}, keep - 1
        for it in successors & numbers(names, "begun|json"):
            if not others[it].get("is_called_off"):
                kept[it] = others[it]
        standing = {
            it for it, about in others.items() if _abandoned(about.get("token", ""), None) not in names
        }
        for it in sorted(others.keys() - kept.keys(), key=lambda it: (it in standing, it), reverse=True):
            if wanted and file_name(it, "json") in names and others[it].get("has_rows", True):
                kept[it] = others[it]
                wanted -= "checkpoint" in others[it]  # One whose manifest was not read takes nobody's place.
            elif it == spared:
                kept[it] = others[it]
            else:
                self.remove(it)
        if OLD_FILE in names and not wanted:
            self._remove_old_save()
        if _OLD_FILE_WITHOUT_ROWS in names:
            self._files.remove(_OLD_FILE_WITHOUT_ROWS)
        kept[number] = manifest
        unread = [about for about in kept.values() if not ("checkpoint" in about or "is_called_off" in about)]
        runs = {None, *(about.get("run") for about in kept.values())}
        for name in (it for it in names if not (unread or run_of_note(it) in runs)):
            self._files.remove(name)
        if not (manifest["tables_url"] or any(about.get("has_rows", True) for about in unread)):
            self._remove_rows(lambda it: it < number and it not in kept)

    def _remove_old_save(self) -> None:
        with suppress(embank.FileMissing, embank.FileDamaged):
            if not (about := old_manifest(self._files, self.url))["tables_url"]:
                self.note_rows(OLD_NUMBER, about["checkpoint"])
        for name in OLD_FILE, "gaps.json":
            self._files.remove(name)

    def _remove_rows(self, has_gone: Callable[[int], bool]) -> None:
        """Of the saves with such numbers. A failed one's checkpoint may have passed its number on."""
        url, needless, needed, tags = own_tables(self.url), dict[str, list[int]](), set[int](), []
        for note in filter(None, map(_ROWS_NOTE.fullmatch, self._files.names())):
            is_tag, value = note[2] == "tag", int(note[3])
            its = _native.tagged_checkpoints(url, value) if is_tag else [value]
            if has_gone(int(note[1])):
                needless[note[0]] = its
                tags += [value] * is_tag
            else:
                needed.update(its)
        ids = set[int]().union(*needless.values()) - needed
        end = max(ids, default=0) + 1
        _native.remove_checkpoints(url, end, list(set(range(end)) - ids), tags)
        left = (
            {it.id for it in embank.list_checkpoints(url)} if needless else set()
        )  # A restore may hold one.
        for name in (name for name, its in needless.items() if left.isdisjoint(its)):
            self._files.remove(name)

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


def _gaps_of(token: str, elsewhere: int | None) -> str:
    return f"gaps-{token}-" if elsewhere is None else f"gaps-{token}-{elsewhere}-"


def _abandoned(token: str, cluster: int | None) -> str:
    """The name of the file that keeps a save from being the latest, on one ``cluster`` or on all."""
    return f"abandoned-{token}" if cluster is None else f"abandoned-{token}-{cluster}"


def with_checksums(contents: Any) -> bytes:
    """What ``torch.save`` writes."""
    before, file = torch.serialization.get_crc32_options(), io.BytesIO()
    torch.serialization.set_crc32_options(True)
    try:
        torch.save(contents, file)
    finally:
        torch.serialization.set_crc32_options(before)
    return file.getvalue()
