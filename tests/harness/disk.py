"""Makes a server's real disk fail or dawdle, by standing between the server and the C library."""

import subprocess
from pathlib import Path

from harness.process import Node

_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

__attribute__((constructor)) static void forbid_queues(void) {
    struct sock_filter rules[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_io_setup, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | ENOSYS),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    if (!getenv("NO_QUEUES")) return;
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, rules});
}

ssize_t read(int fd, void *to, size_t bytes) {
    struct stat file, bad;
    while (!stat(getenv("STUCK_FILE"), &bad) && !fstat(fd, &file)
        && file.st_ino == bad.st_ino && file.st_dev == bad.st_dev) {
        usleep(10000);
    }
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

static int lacks_room_for(const char *path) {
    char part[64] = "";
    if (readlink(getenv("NO_ROOM_FOR"), part, sizeof part - 1) < 0 || !strstr(path, part)) return 0;
    close(syscall(SYS_openat, AT_FDCWD, getenv("REFUSED_FLAG"), O_CREAT | O_WRONLY, 0600));
    errno = ENOSPC;
    return 1;
}
int mkdir(const char *path, mode_t mode) {
    return access(path, F_OK) && lacks_room_for(path) ? -1 : syscall(SYS_mkdirat, AT_FDCWD, path, mode);
}
int rename(const char *from, const char *to) {
    return lacks_room_for(to) ? -1 : syscall(SYS_renameat2, AT_FDCWD, from, AT_FDCWD, to, 0);
}
int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    int mode = flags & O_CREAT ? va_arg(rest, int) : 0;
    va_end(rest);
    if (flags & O_CREAT && access(path, F_OK) && lacks_room_for(path)) return -1;
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
"""


class FaultyDisk:
    """The disk of `server` from its next start on. It is sound until it is told otherwise."""

    def __init__(self, server: Node, slow_sync_ms: int = 2000, queues_reads: bool = True) -> None:
        library, self._unreadable, self._slow = map(server.data.with_suffix, [".so", ".unreadable", ".slow"])
        compiler = ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", str(library)]
        subprocess.run(compiler, input=_SOURCE, text=True, check=True)
        server.env |= {"LD_PRELOAD": str(library), "SLOW_SYNC_MS": str(slow_sync_ms)}
        server.env |= {"UNREADABLE_FILE": str(self._unreadable), "SLOW_FLAG": str(self._slow)}
        self._no_room, self._refused = map(server.data.with_suffix, [".no-room", ".refused"])
        server.env |= {"NO_ROOM_FOR": str(self._no_room), "REFUSED_FLAG": str(self._refused)}
        self._stuck = server.data.with_suffix(".stuck")
        server.env |= {"STUCK_FILE": str(self._stuck)} | ({} if queues_reads else {"NO_QUEUES": "1"})

    def lose_sectors_of(self, file: Path) -> None:
        """Fail every read of `file` with EIO. A new file of the same name is sound."""
        self._unreadable.hardlink_to(file)

    def hold_reads_of(self, file: Path) -> None:
        """Make every read of `file` wait for `release_reads`."""
        self._stuck.hardlink_to(file)

    def release_reads(self) -> None:
        self._stuck.unlink()

    def slow_down(self) -> None:
        """Make every sync take `slow_sync_ms`."""
        self._slow.touch()

    def speed_up(self) -> None:
        self._slow.unlink()

    def refuse_new_names(self, part: str) -> None:
        """Have no room for a new file or folder with `part` in its path, as when no block is left for it."""
        self._no_room.symlink_to(part)

    def has_refused(self) -> bool:
        return self._refused.exists()

    def make_room(self) -> None:
        self._no_room.unlink()
