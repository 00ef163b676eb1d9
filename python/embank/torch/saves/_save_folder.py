"""The files of ``embank.torch.save``, in a folder or on S3. ``embank._save_order`` says which is the latest.

A save takes its number by creating ``save-N.begun``. It then writes its rows and ``save-N.pt``, and last the
manifest ``save-N.json``, which makes it exist. Only then are other saves removed, so a kill at any moment
leaves the last one in force. ``_saver`` says which a program may remove.

None of that needs a lock. A save removes only lower numbers than its own, so no number comes again. It
cancels an unfinished save by removing its ``.begun``, and then spares it if its manifest has appeared. A
writer looks for its ``.begun`` before and after its manifest, so one of the two always notices the other.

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
from embank._save_files import (
    OLD_FILE,
    OLD_NUMBER,
    encode_manifest,
    file_name,
    numbers,
    old_manifest,
    own_tables,
    read_manifest,
)
from embank._save_order import EPOCH_FILE, Entry, Listing
from embank._saves import describe
from embank.torch.saves._saver import Saver, next_epoch
from embank.torch.state._runs import run_of_note

_FOLDER_FLAG = 0x10
_LEFTOVER = re.compile(r"save-(\d{6,})\.(pt|json|[\w-]+\.[0-9a-f]{16}\.draft)")  # A kill leaves drafts.
_ROWS_NOTE = re.compile(r"save-(\d{6,})\.(rows|tag)-(\d+)")
_OLD_SEAT_FILE = re.compile(r"seat-[0-9a-f]{16}-\d+\.\d+-[0-9a-f]{32}")  # Version 0.4 wrote those.
_MAY_NOT_WRITE = re.compile(
    rf"os error ({errno.EACCES}|{errno.EPERM}|{errno.EROFS})\)|S3 refused the credentials"
)


class SaveFolder:
    def __init__(self, url: str) -> None:
        self.url, self._files = url, _native.Files(url)

    def listing(
        self, cluster: int | None = None, manifests: dict[int, dict[str, Any]] | None = None
    ) -> Listing:
        """Lists the folder's saves.

        ``manifests`` are those that an earlier listing has read, and are reused unless the folder was emptied
        since.
        """
        if manifests and self._manifest(last := max(manifests)).get("token") != manifests[last].get("token"):
            manifests.clear()
        return Listing(self._files, self.url, cluster, manifests)

    def begin(self, about: dict[str, Any], names: Collection[str]) -> int:
        """Returns the number of a new save."""
        while True:
            number = max(numbers(names, "begun|pt|json"), default=0) + 1
            while not self._files.publish(file_name(number, "begun"), json.dumps(about).encode()):
                number += 1
            if max(numbers(names := self._files.names(), "json"), default=0) < number:
                return number
            # A higher number has finished meanwhile, and may have freed this one from an earlier save.
            self._files.remove(file_name(number, "begun"))

    def new_tag(self, number: int) -> int:
        self._files.publish(file_name(number, f"tag-{(tag := secrets.randbits(64))}"), b"")
        return tag

    def forget_tag(self, number: int, tag: int) -> None:
        self._files.remove(file_name(number, f"tag-{tag}"))

    def note_rows(self, number: int, checkpoint: int) -> None:
        """Records that the save of this ``number`` has made a checkpoint under ``tables/``."""
        self._files.publish(file_name(number, f"rows-{checkpoint}"), b"")

    def finish(self, number: int, dense: bytes, manifest: dict[str, Any]) -> bool:
        """Writes the dense state and the manifest. Returns false if another save has cancelled this one."""
        if self.is_cancelled(number, manifest["token"]):
            return False
        self._files.write(file_name(number, "pt"), dense)
        is_published = not self.is_cancelled(number, manifest["token"]) and self._files.publish(
            file_name(number, "json"), encode_manifest(manifest)
        )
        if is_published and not self.is_cancelled(number, manifest["token"]):
            return True
        self.withdraw(number, manifest["token"])
        return False

    def is_cancelled(self, number: int, token: str) -> bool:
        with suppress(embank.FileMissing):
            return token.encode() not in self._files.read(file_name(number, "begun"))
        return True

    def withdraw(self, number: int, token: str) -> None:
        """Removes the files of the caller's failed save.

        Its number stays taken until a later save removes it.
        """
        if self._manifest(number).get("token", token) == token:  # The folder may have been emptied.
            for ending in "json", "pt":
                self._files.remove(file_name(number, ending))

    def note_move(self, listing: Listing, save: Entry, cluster: int, saver: Saver) -> None:
        """Has a job that has moved to another ``cluster`` begin a new epoch with its first save.

        All its trainers choose the same epoch, whichever of them has rolled the tables back. The ``save``
        that they have resumed from moves to that epoch too, and so does the last save with rows up to it.
        """
        if self._cluster_of(listing.complete[-1], listing) not in (cluster, None):
            earlier = [
                it for it in listing.complete if it.rank.epoch == save.rank.epoch and it.rank < save.rank
            ]
            rows = [] if save.has_rows else [it for it in earlier if it.has_rows][-1:]
            saver.epoch, saver.unmoved = listing.epoch + 1, [save, *rows]

    def note_roll_back(
        self, target: Entry, cluster: int, saver: Saver, *, has_tables: bool, elsewhere: int | None
    ) -> None:
        """Begins a new epoch, unless the ``target`` is the latest save anyway, and of this very ``cluster``.

        The tables are back already. So no save of theirs that begins after this listing can finish.

        On another cluster the job that made the saves may be alive, and this program a mere experiment. So
        it moves no save until it makes one. The same goes for one that has rolled back no table.

        ``elsewhere`` is as for :meth:`read_gaps`.
        """
        later: list[Entry] | None = None
        try:
            listing = self.listing(cluster)
            target = next((it for it in listing.complete if it.token == target.token), target)
            later = [it for it in listing.entries if it.rank > target.rank]
            later = [it for it in later if "is_called_off" not in it.about]
            is_own_cluster = self._cluster_of([target, *later][-1], listing) in (cluster, None)
            saver.epoch = listing.epoch
            if later or not is_own_cluster or target.rank.epoch < listing.epoch:
                saver.epoch, saver.unmoved = listing.epoch + 1, [target]
                if is_own_cluster and has_tables:
                    saver.epoch = next_epoch(listing)
                    self.move_to_epoch(saver, cluster)
            self.keep_rows_elsewhere(target)
            for name in self._gaps(target.token, elsewhere).values() if has_tables else ():
                self._files.remove(name)
        except embank.FileError as error:
            # A roll-back needs no right to write, nor any room if it is to the latest save.
            if not _MAY_NOT_WRITE.search(str(error)) and (
                later is None or any(it.is_complete for it in later)
            ):
                raise embank.FileError(
                    f"the tables are rolled back, but a restart would take a later save in {self.url}: "
                    f"{error}. Repeat this call once that can be written.",
                    path=error.path,
                ) from None
            logging.getLogger("embank").warning("the later saves in %s stay in force: %s", self.url, error)

    def move_to_epoch(self, saver: Saver, cluster: int) -> None:
        """Makes the save that this program goes on from the latest, if that has yet to be done."""
        for save in saver.unmoved:
            self._files.publish(file_name(save.number, f"epoch-{saver.epoch}"), str(cluster).encode())
        saver.unmoved = []

    def keep_rows_elsewhere(self, *saves: Entry) -> None:
        """Has a prune of their ``tables_url`` keep these saves' rows as long as the newest so many there."""
        for place, save in enumerate(saves):
            if url := save.about.get("tables_url"):
                files, own = _native.Files(url), save.about["checkpoint"]
                notes = filter(None, (re.fullmatch(r"saved-(?:\d+-)?(\d+)", it) for it in files.names()))
                newest = sorted({int(it[1]) for it in notes}, reverse=True)[place:] or [0]
                if newest[0] != own:
                    files.publish(f"saved-{own}-{max(own, newest[0])}", b"")

    def depends_on_cluster(self) -> bool:
        """Whether, in version 0.3 or 0.4, a cluster has gone behind a save that another one had made."""
        return any(re.fullmatch(r"abandoned-\w+-\d+", it) for it in self._files.names())

    def check_is_not_replaced(self, save: embank.Save) -> None:
        """Emptying the folder frees numbers for other saves."""
        if (
            "created" in (about := self._manifest(save.id))
            and describe(self.url, save.id, about).created != save.created
        ):
            path = f"{self.url}/{file_name(save.id, 'json')}"
            raise embank.FileMissing(f"that save has gone, and {path} is a later one's", path=path)

    def prune(self, own: Entry, listing: Listing, keep: int, spared: int | None, saver: Saver) -> None:
        """Removes what the program's ``own`` new save makes needless.

        The new save stands even if this fails.
        """
        try:
            needless = [it for it in _needless(own, listing, keep, saver) if it.number != spared]
            if own.about["tables_url"]:
                best = [it for it in reversed(listing.complete) if it.has_rows and it not in needless]
                has_gone_back = any(map(listing.is_undone, best + needless))
                self.keep_rows_elsewhere(*sorted(best, key=listing.is_undone)[: None if has_gone_back else 1])
            for save in needless:
                self._remove(save, listing.names)
            kept = [it for it in listing.entries if it not in needless]
            for name in _needless_trainers(own, listing, kept):
                self._files.remove(name)
            if own.has_rows:
                self._sweep(own, kept, listing.names)
        except embank.Error as error:
            logging.getLogger("embank").warning("old saves stay in %s for now: %s", self.url, error)

    def clear_unfinished(self, number: int, listing: Listing) -> None:
        """Frees the room of failed saves with rows, for the save of this ``number``.

        The caller has the lock, so none should be under way.
        """
        with suppress(embank.Error):  # The next save tries again.
            failed = (it for it in listing.entries if it.about.get("has_rows") and not it.is_complete)
            if gone := [it.number for it in failed if it.number < number and self._remove(it, listing.names)]:
                self._remove_rows(gone.__contains__)

    def clear_own(self, number: int) -> None:
        """Frees the room of the caller's save, which has failed, unless its manifest got through."""
        with suppress(embank.Error):
            if file_name(number, "json") not in self._files.names():
                self._files.remove(file_name(number, "pt"))
                self._remove_rows(lambda it: it == number)

    def read(
        self, number: int | None, needs_rows: bool, cluster: int | None
    ) -> tuple[Listing, Entry | None, bytes]:
        """The folder's saves, the one of this ``number`` or else the latest, and that one's dense state."""
        vanished = None
        while True:
            listing = self.listing(cluster)
            save = listing.latest(needs_rows=needs_rows) if number is None else listing.find(number)
            if save is None or (needs_rows and not save.has_rows):
                return listing, None, b""
            try:
                return listing, save, self.read_dense(save.dense_file)
            except embank.FileMissing:  # A later save may have just replaced it.
                if vanished == (vanished := save.token):
                    raise

    def read_gaps(self, token: str, elsewhere: int | None) -> int:
        """The steps without a gradient that 0.5 has noted. Those on another cluster count only there."""
        bounds = [it for cluster in {None, elsewhere} for it in self._gaps(token, cluster)]
        with suppress(embank.FileMissing):
            bounds.append(json.loads(self._files.read("gaps.json")).get(token, 0))  # Of format 7.
        return max(bounds, default=0)

    def _gaps(self, token: str, elsewhere: int | None) -> dict[int, str]:
        names, start = self._files.names(), _gaps_of(token, elsewhere)
        return {int(found[1]): it for it in names if (found := re.fullmatch(rf"{start}(\d+)", it))}

    def _manifest(self, number: int) -> dict[str, Any]:
        with suppress(embank.FileMissing, embank.FileDamaged):
            return read_manifest(self._files, self.url, number)
        return {}

    def _cluster_of(self, save: Entry, listing: Listing) -> int | None:
        """The cluster that has last rolled back to this save, or else made it.

        Early releases did not note that.
        """
        with suppress(embank.FileMissing, ValueError):
            if (name := file_name(save.number, f"epoch-{save.rank.epoch}")) in listing.names:
                return int(self._files.read(name))
            about = save.about
            if "cluster" not in about:
                about = json.loads(self._files.read(file_name(save.number, "begun")))
            return int(about["cluster"]) if "cluster" in about else None
        return None

    def _remove(self, save: Entry, names: Collection[str]) -> bool:
        """Returns false if the save has finished since it was listed, and so stays."""
        number, about = save.number, save.about
        if number == OLD_NUMBER:
            self._remove_old_save(save)
            return True
        begun, manifest = file_name(number, "begun"), file_name(number, "json")
        if manifest not in names:
            self._files.remove(begun)
            if manifest in self._files.names():
                return False
        checkpoint = None if about.get("tables_url") else about.get("checkpoint")
        if checkpoint and file_name(number, f"rows-{checkpoint}") not in names:  # Version 0.3 wrote none.
            self.note_rows(number, checkpoint)
        marks = [it for it in names if re.fullmatch(rf"(gaps|abandoned)-{save.token}(-\d+)*", it)]
        for name in [manifest] * (manifest in names) + [save.dense_file, *marks, begun]:
            self._files.remove(name)
        return True

    def _remove_old_save(self, save: Entry) -> None:
        if save.has_rows:
            with suppress(embank.FileMissing, embank.FileDamaged):
                if not (about := old_manifest(self._files, self.url))["tables_url"]:
                    self.note_rows(OLD_NUMBER, about["checkpoint"])
            self._files.remove("gaps.json")
        self._files.remove(save.dense_file)

    def _sweep(self, own: Entry, kept: Collection[Entry], names: Collection[str]) -> None:
        """Removes those of the ``names`` that belong to no save any more, and the rows of such saves."""
        now = self._files.names()  # A single listing may have a new save's later files without its first.
        present = numbers(now, "begun") | (numbers(now, "json") & numbers(now, "pt"))
        present |= {OLD_NUMBER} if OLD_FILE in now else set()

        def has_gone(number: int) -> bool:
            return number < own.number and number not in present

        is_all_read = all("checkpoint" in it.about for it in kept if it.number != OLD_NUMBER)
        is_all_read &= present <= {it.number for it in kept}
        runs = {None, *(it.about.get("run") for it in kept)}
        for name in set(names).intersection(now):
            if found := _LEFTOVER.fullmatch(name):
                is_needless = has_gone(int(found[1]))
            elif found := EPOCH_FILE.fullmatch(name):
                is_needless = int(found[2]) <= own.rank.epoch and has_gone(int(found[1]))
            else:
                is_needless = bool(_OLD_SEAT_FILE.fullmatch(name))
                is_needless |= is_all_read and run_of_note(name) not in runs
            if is_needless:
                self._files.remove(name)
        # A later save that is under way holds the checkpoints' lock, and removes these rows when it ends.
        is_followed = any(it.has_rows and it.number > own.number and not it.is_complete for it in kept)
        if not (own.about["tables_url"] or is_followed):
            self._remove_rows(has_gone, below=own.about["checkpoint"])

    def _remove_rows(self, has_gone: Callable[[int], bool], below: float = math.inf) -> None:
        """Removes the checkpoints of the saves whose numbers ``has_gone`` accepts.

        A later checkpoint may have reused the number of a failed save's. So only numbers ``below`` that of an
        existing checkpoint are removed, which no new checkpoint takes.
        """
        url, needless, needed, tags = own_tables(self.url), dict[str, list[int]](), set[int](), []
        for note in filter(None, map(_ROWS_NOTE.fullmatch, self._files.names())):
            is_tag, value = note[2] == "tag", int(note[3])
            its = _native.tagged_checkpoints(url, value) if is_tag else [value]
            if has_gone(int(note[1])) and all(it < below for it in its):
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

    def read_dense(self, name: str) -> bytes:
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


def _needless(own: Entry, listing: Listing, keep: int, saver: Saver) -> list[Entry]:
    """The saves to prune once the program's ``own`` new save is complete.

    A save with rows goes when ``keep`` saves with rows outrank it, and one without rows when any save does.
    Here the saves that a roll-back has undone rank below all others.
    Only the saves that the program may delete count, so that another program's cannot push out its own. If
    another program may have replaced this one, the saves from before that program's first step stay, since
    the rows of this program's later saves include the other's steps.
    """
    needless, higher, higher_with_rows = [], 0, 0
    sound = max((it.began[0] for it in listing.rivals(own)), default=-1)
    for save in filter(saver.may_delete, sorted(reversed(listing.entries), key=listing.is_undone)):
        is_outranked = save.number > sound and (higher_with_rows >= keep if save.has_rows else higher > 0)
        has_failed = not save.is_complete and (saver.has_made(save) or "is_called_off" in save.about)
        if (is_outranked or has_failed) and save.number < own.number and (own.has_rows or not save.has_rows):
            needless.append(save)
        if save.is_complete and not save.damage:
            higher += 1
            higher_with_rows += save.has_rows
    return needless


def _needless_trainers(own: Entry, listing: Listing, kept: Collection[Entry]) -> list[str]:
    """The other programs' ``trainer`` files that may go.

    Such a file makes a restart ask which job should go on. Once this program has trained, its own saves raise
    that question about every job that an earlier program has replaced.
    """
    if not own.about["has_trained_since_resume"]:
        return []
    return [
        name
        for name, it in listing.trainers.items()
        if it.program != own.about["program"]
        and it.epoch <= own.rank.epoch
        and not (it.may_have_replaced(own) or any(map(it.is_rival_of, kept)))
    ]


def _gaps_of(token: str, elsewhere: int | None) -> str:
    return f"gaps-{token}-" if elsewhere is None else f"gaps-{token}-{elsewhere}-"


def load_dense(contents: bytes) -> Any:
    """Unpickles a save's dense state onto the CPU, without running any code that the file names."""
    return torch.load(io.BytesIO(contents), map_location="cpu", weights_only=True)


def with_checksums(contents: Any) -> bytes:
    """What ``torch.save`` writes."""
    before, file = torch.serialization.get_crc32_options(), io.BytesIO()
    torch.serialization.set_crc32_options(True)
    try:
        torch.save(contents, file)
    finally:
        torch.serialization.set_crc32_options(before)
    return file.getvalue()
