"""A folder that keeps through a power cut only what was synced, and whose syncs can fail.

A library that is preloaded into the folder's users stands in for `fsync`. It copies the file's bytes, or the
folder's entries, to a shadow that is named after the inode. The shadows are all that POSIX promises.
"""

import os
import random
import shutil
import subprocess
from pathlib import Path

_SECTOR_BYTES = 512
_SOURCE = r"""
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

/* A link keeps the file's inode from being given to another. */
static int pin(int folder, const char *name, int shadows, ino_t inode) {
    char link[40];
    snprintf(link, sizeof link, "%lu.pin", inode);
    return !linkat(folder, name, shadows, link, AT_SYMLINK_FOLLOW) || errno == EEXIST;
}

/* A folder that is removed stays open, to the same end. */
int unlinkat(int folder, const char *name, int flags) {
    int kept = flags & AT_REMOVEDIR ? openat(folder, name, O_RDONLY | O_DIRECTORY | O_CLOEXEC) : -1;
    int failed = syscall(SYS_unlinkat, folder, name, flags), error = errno;
    if (failed && kept >= 0) close(kept);
    return errno = error, failed;
}
int rmdir(const char *name) { return unlinkat(AT_FDCWD, name, AT_REMOVEDIR); }

/* Writes only what differs, since a log is synced whole for each of its entries. */
static void copy(int from, int to) {
    static __thread char new[1 << 16], old[1 << 16];
    off_t at = 0;
    for (ssize_t bytes; (bytes = pread(from, new, sizeof new, at)) > 0; at += bytes)
        if (pread(to, old, bytes, at) != bytes || memcmp(new, old, bytes))
            if (pwrite(to, new, bytes, at) != bytes) abort();
    if (ftruncate(to, at)) abort();
}

static void list(int from, int to, int shadows) {
    char entries[1 << 16];
    long bytes = syscall(SYS_getdents64, from, entries, sizeof entries);
    struct dirent64 *it;
    for (long at = 0; at < bytes; at += it->d_reclen) {
        it = (void *)(entries + at);
        if (!strcmp(it->d_name, ".") || !strcmp(it->d_name, "..")) continue;
        if (it->d_type != DT_DIR) pin(from, it->d_name, shadows, it->d_ino);
        dprintf(to, "%c %lu %s\n", it->d_type == DT_DIR ? 'd' : 'f', it->d_ino, it->d_name);
    }
}

/* A process is slow to end after a failed sync, so that a test sees what its other threads do. */
static void linger(void) {
    char path[4096];
    struct stat rule;
    snprintf(path, sizeof path, "%s/failing", getenv("POWER_SHADOWS"));
    while (!stat(path, &rule) && rule.st_size) usleep(1000);
}

static int play(long call, int fd) {
    char self[40], path[4096] = "", failing[256] = "", shadow[40];
    const char *root = getenv("POWER_ROOT");
    struct stat file;
    snprintf(self, sizeof self, "/proc/self/fd/%d", fd);
    if (readlink(self, path, sizeof path - 1) < 0 || strncmp(path, root, strlen(root)) || fstat(fd, &file))
        return syscall(call, fd);
    int shadows = open(getenv("POWER_SHADOWS"), O_RDONLY | O_CLOEXEC);
    int rule = openat(shadows, "failing", O_RDONLY | O_CLOEXEC);
    int fails = rule >= 0 && read(rule, failing, sizeof failing - 1) > 0 && !fnmatch(failing, path, 0);
    if (fails) atexit(linger);
    else {
        int from = open(self, O_RDONLY | O_CLOEXEC), to = -1;
        if (from < 0) abort();
        snprintf(shadow, sizeof shadow, "%lu", file.st_ino);
        if (S_ISDIR(file.st_mode)) {
            flock(shadows, LOCK_EX);
            to = openat(shadows, "draft", O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600);
            list(from, to, shadows);
            if (renameat(shadows, "draft", shadows, shadow)) abort();
            flock(shadows, LOCK_UN);
        } else if (pin(AT_FDCWD, self, shadows, file.st_ino)) {
            flock(to = openat(shadows, shadow, O_RDWR | O_CREAT | O_CLOEXEC, 0600), LOCK_EX);
            copy(from, to);
        }
        close(from), close(to);
    }
    close(rule), close(shadows);
    return fails ? (errno = EIO, -1) : 0;
}
int fsync(int fd) { return play(SYS_fsync, fd); }
int fdatasync(int fd) { return play(SYS_fdatasync, fd); }
"""


class PowerDisk:
    """An empty disk at `path`, for the processes that are started with `env`."""

    def __init__(self, path: Path) -> None:
        self.path = path.resolve()
        self._shadows, library = self.path.with_name("shadows"), self.path.with_name("power.so")
        self.path.mkdir()
        self._shadows.mkdir()
        compiler = ["cc", "-O1", "-shared", "-fPIC", "-x", "c", "-", "-o", str(library)]
        subprocess.run(compiler, input=_SOURCE, text=True, check=True)
        self.env = {"LD_PRELOAD": str(library), "POWER_ROOT": str(self.path)}
        self.env |= {"POWER_SHADOWS": str(self._shadows)}

    def fail_syncs_of(self, pattern: str) -> None:
        """Fail the syncs of all paths that match. A process that sees that cannot exit until `mend`."""
        (self._shadows / "failing").write_text(pattern)

    def mend(self) -> None:
        (self._shadows / "failing").unlink()

    def write_out(self, folder: Path) -> None:
        """Make one folder's entries durable, as the kernel may at any time."""
        subprocess.run(["sync", str(folder)], env=os.environ | self.env, check=True)

    def after_a_power_cut(self) -> Path:
        """A new folder with what would be left if the power went now. The disk's users must have ended."""
        left = self.path.with_name("after-the-cut")
        shutil.rmtree(left, ignore_errors=True)
        self._rebuild(left, "d", str(self.path.stat().st_ino))
        return left

    def cut_power(self, draw: random.Random, luck: float) -> None:
        """Once its users have ended, leave what was synced, and each other sector with the chance `luck`."""
        for pin in self._shadows.glob("*.pin") if luck else ():
            _write_out_some(pin, pin.with_suffix(""), draw, luck)
        left = self.after_a_power_cut()
        for folder in self.path, self._shadows:
            shutil.rmtree(folder)
        self._shadows.mkdir()
        left.rename(self.path)
        subprocess.run(["sync", self.path, *self.path.rglob("*")], env=os.environ | self.env, check=True)

    def _rebuild(self, path: Path, kind: str, inode: str) -> None:
        shadow = self._shadows / inode
        contents = shadow.read_bytes() if shadow.exists() else b""
        if kind == "f":
            path.write_bytes(contents)
            return
        path.mkdir()
        for entry in contents.decode().splitlines():
            kind, inode, name = entry.split(" ", 2)
            self._rebuild(path / name, kind, inode)


def _write_out_some(file: Path, shadow: Path, draw: random.Random, luck: float) -> None:
    new, old = file.read_bytes(), shadow.read_bytes() if shadow.exists() else b""
    if new != old:
        mixed = bytearray(old.ljust(draw.choice([len(old), len(new)]), b"\0"))
        for at in range(0, min(len(new), len(mixed)), _SECTOR_BYTES):
            if draw.random() < luck:
                sector = new[at : min(at + _SECTOR_BYTES, len(mixed))]
                mixed[at : at + len(sector)] = sector
        shadow.write_bytes(mixed)
