"""Has the saves to one folder take turns, where its file system has locks. Nothing's safety rests on it."""

from __future__ import annotations

import errno
import fcntl
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import IO

import embank
from embank.torch.ranks import _progress

_LOCK_FILE = "save.lock"
_QUEUE_FILE = "queue.lock"
_UNSUPPORTED = errno.ENOSYS, errno.ENOLCK, errno.EOPNOTSUPP, errno.EINVAL
_OPEN: set[IO[bytes]] = set()


@contextmanager
def locked(url: str, timeout: float) -> Iterator[bool]:
    """Makes the folder, keeps other saves out of it if its file system has locks, and says whether it has.

    A save touches the lock's file as it gets further, which starts the others' ``timeout`` anew.
    """
    if url.startswith("s3://"):
        yield False
        return
    (folder := Path(url)).mkdir(parents=True, exist_ok=True)
    with _open(folder / _LOCK_FILE) as file:
        if not _wait_for_lock(file, fcntl.LOCK_EX, file, timeout):
            raise embank.CheckpointLocked(
                f"another process is saving to {folder}. Try again once it has finished, or give each "
                "job a folder of its own.",
                url=str(folder),
                holder="unknown",
            )
        try:
            with _progress.reporting(lambda: os.utime(file.fileno())):
                yield _has_locks(file)
        finally:
            _try_to_lock(file, fcntl.LOCK_UN)  # Closing is not enough if native code has forked meanwhile.


@contextmanager
def leaving_together(url: str, timeout: float) -> Iterator[None]:
    """After the block, waits for the other saves that are in theirs, for as long as those get further.

    A job's trainers that have no process group save in turn, and the first one's next step would time out.
    """
    if url.startswith("s3://"):
        yield
        return
    (folder := Path(url)).mkdir(parents=True, exist_ok=True)
    with _open(folder / _QUEUE_FILE) as queue, _open(folder / _LOCK_FILE) as lock:
        _wait_for_lock(queue, fcntl.LOCK_SH, lock, timeout)
        try:
            yield
            _try_to_lock(queue, fcntl.LOCK_UN)
            _wait_for_lock(queue, fcntl.LOCK_EX, lock, timeout)
        finally:
            _try_to_lock(queue, fcntl.LOCK_UN)


@contextmanager
def _open(path: Path) -> Iterator[IO[bytes]]:
    with path.open("a+b", buffering=0) as file:
        _OPEN.add(file)
        try:
            yield file
        finally:
            _OPEN.discard(file)


def _close_in_child() -> None:
    """Or a loader's worker would keep the lock after this process has been killed."""
    while _OPEN:
        _OPEN.pop().close()


os.register_at_fork(after_in_child=_close_in_child)


def _has_locks(locked_file: IO[bytes]) -> bool:
    try:
        fcntl.flock(locked_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError:
        return False
    return True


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
