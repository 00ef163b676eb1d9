"""Makes a server's real disk fail or dawdle, by standing between the server and the C library."""

import subprocess
from pathlib import Path

from harness.process import Node

_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t read(int fd, void *to, size_t bytes) {
    struct stat file, bad;
    if (!stat(getenv("UNREADABLE_FILE"), &bad) && !fstat(fd, &file)
        && file.st_ino == bad.st_ino && file.st_dev == bad.st_dev) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_read, fd, to, bytes);
}

static int dawdle(long call, int fd) {
    if (!access(getenv("SLOW_FLAG"), F_OK)) usleep(atoi(getenv("SLOW_SYNC_MS")) * 1000);
    return syscall(call, fd);
}
int fsync(int fd) { return dawdle(SYS_fsync, fd); }
int fdatasync(int fd) { return dawdle(SYS_fdatasync, fd); }
"""


class FaultyDisk:
    """The disk of `server` from its next start on. It is sound until it is told otherwise."""

    def __init__(self, server: Node, slow_sync_ms: int = 2000) -> None:
        library, self._unreadable, self._slow = map(server.data.with_suffix, [".so", ".unreadable", ".slow"])
        compiler = ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", str(library)]
        subprocess.run(compiler, input=_SOURCE, text=True, check=True)
        server.env |= {"LD_PRELOAD": str(library), "SLOW_SYNC_MS": str(slow_sync_ms)}
        server.env |= {"UNREADABLE_FILE": str(self._unreadable), "SLOW_FLAG": str(self._slow)}

    def lose_sectors_of(self, file: Path) -> None:
        """Fail every read of `file` with EIO. A new file of the same name is sound."""
        self._unreadable.hardlink_to(file)

    def slow_down(self) -> None:
        """Make every sync take `slow_sync_ms`."""
        self._slow.touch()
