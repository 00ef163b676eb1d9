"""The files of ``embank.torch.save``: one writer at a time, and each file whole and durable or absent."""

from __future__ import annotations

import errno
import fcntl
import io
import os
import re
import time
import uuid
import zipfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import IO, Any

import torch

import embank
from embank.torch import _progress

_LOCK_FILE = "save.lock"
_QUEUE_FILE = "queue.lock"
_FOLDER_FLAG = 0x10
_UNSUPPORTED = errno.ENOSYS, errno.ENOLCK, errno.EOPNOTSUPP, errno.EINVAL


def local_path(place: str | os.PathLike[str]) -> Path:
    """Refuses a URL, which would pass for a folder called ``s3:``. ``Path`` leaves one of its two slashes."""
    if re.match(r"[A-Za-z][A-Za-z0-9+.-]*:/", text := os.fspath(place)):
        raise ValueError(
            f"{text!r} looks like a URL, where a folder is needed. A save's dense state goes to a folder "
            "that outlives the job, such as a mounted volume. For its rows, give `tables_url` a string."
        )
    return Path(text)


@contextmanager
def locked(folder: Path, timeout: float) -> Iterator[None]:
    """Makes the folder, and keeps other saves out of it if its file system has locks.

    A save touches the lock's file as it gets further, which starts the others' ``timeout`` anew.
    """
    folder.mkdir(parents=True, exist_ok=True)
    for parent in folder.resolve().parents:  # Whoever made these folders, a power cut must not take them.
        with suppress(PermissionError):
            _sync_folder(parent)
    with (folder / _LOCK_FILE).open("ab") as file:
        if not _wait_for_lock(file, fcntl.LOCK_EX, file, timeout):
            raise embank.CheckpointLocked(
                f"another process is saving to {folder}. Try again once it has finished, or give each "
                "job a folder of its own.",
                url=str(folder),
                holder="unknown",
            )
        try:
            with _progress.reporting(lambda: os.utime(file.fileno())):
                yield
        finally:
            _try_to_lock(file, fcntl.LOCK_UN)  # Closing is not enough if a child was forked meanwhile.


@contextmanager
def leaving_together(folder: Path, timeout: float) -> Iterator[None]:
    """After the block, waits for the other saves that are in theirs, for as long as those get further.

    A job's trainers that have no process group save in turn, and the first one's next step would time out.
    """
    folder.mkdir(parents=True, exist_ok=True)
    with (folder / _QUEUE_FILE).open("a+b") as queue, (folder / _LOCK_FILE).open("ab") as lock:
        _wait_for_lock(queue, fcntl.LOCK_SH, lock, timeout)
        try:
            yield
            _try_to_lock(queue, fcntl.LOCK_UN)
            _wait_for_lock(queue, fcntl.LOCK_EX, lock, timeout)
        finally:
            _try_to_lock(queue, fcntl.LOCK_UN)


def replace_file(path: Path, write: Callable[[IO[bytes]], object], check: Callable[[Path], object]) -> None:
    """Puts what ``write`` writes in the place of ``path``, unless ``check`` raises for it."""
    for abandoned in path.parent.glob(f"{path.stem}*.partial"):
        abandoned.unlink(missing_ok=True)
    unfinished = path.with_suffix(f".{uuid.uuid4().hex}.partial")
    try:
        with unfinished.open("wb") as file:
            write(file)
            file.flush()
            os.fsync(file.fileno())
        check(unfinished)
        unfinished.replace(path)
    finally:
        unfinished.unlink(missing_ok=True)
    _sync_folder(path.parent)


def remove_file(path: Path) -> None:
    if path.exists():  # A folder that has none may be read-only.
        path.unlink(missing_ok=True)
        _sync_folder(path.parent)


def write_with_checksums(contents: dict[str, Any], file: IO[bytes]) -> None:
    before = torch.serialization.get_crc32_options()
    torch.serialization.set_crc32_options(True)
    try:
        torch.save(contents, file)
    finally:
        torch.serialization.set_crc32_options(before)


def read_checked(path: Path) -> bytes | None:
    """The bytes of a file of ``torch.save``, whose checksums ``torch.load`` ignores, or ``None``."""
    try:
        contents = path.read_bytes()
    except FileNotFoundError:
        return None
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
        raise embank.FileDamaged(f"{path} is damaged: {problem}. Resume from another save.", path=str(path))
    return contents


def _wait_for_lock(file: IO[bytes], kind: int, touched_file: IO[bytes], timeout: float) -> bool:
    touched, deadline = os.fstat(touched_file.fileno()).st_mtime_ns, time.monotonic() + timeout
    while not _try_to_lock(file, kind | fcntl.LOCK_NB):
        if (now := os.fstat(touched_file.fileno()).st_mtime_ns) != touched:
            touched, deadline = now, time.monotonic() + timeout
            _progress.note_another_save_advanced()
        elif time.monotonic() > deadline:
            return False
        time.sleep(0.02)
    return True


def _try_to_lock(file: IO[bytes], operation: int) -> bool:
    try:
        fcntl.flock(file, operation)
    except BlockingIOError:
        return False
    except OSError as error:
        if error.errno not in _UNSUPPORTED:
            raise
    return True


def _sync_folder(folder: Path) -> None:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    except OSError as error:
        if error.errno not in (*_UNSUPPORTED, errno.EROFS):
            raise
    finally:
        os.close(descriptor)
