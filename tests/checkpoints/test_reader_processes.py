"""A reader's process forks, or has its files on another machine."""

import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import embank
from harness.process import PATIENCE_S

ROWS = 100_000


@pytest.fixture
def exported(tmp_path: Path) -> Path:
    """`full` has ones, and `deltas` has a delta that makes them zeros."""
    with embank.local(shards=1) as client:
        client.import_table("ads", np.ones((ROWS, 8), np.float32), optimizer=embank.Sgd(1.0))
        client.export("ads", tmp_path / "full")
        client.table("ads").update(np.arange(ROWS), np.ones((ROWS, 8), np.float32))
        client.export("ads", tmp_path / "deltas", since=tmp_path / "full")
    return tmp_path


def run(source: str, folder: Path, *arguments: str, **env: str) -> None:
    start = f"import os, signal, sys, threading, time, numpy as np, embank.serving; ids = np.arange({ROWS})"
    command = [sys.executable, "-W", "ignore", "-c", f"{start}\n{source}", *arguments]
    subprocess.run(command, cwd=folder, env=os.environ | env, timeout=PATIENCE_S, check=True)


FORK = """
def work():
    while True:
        has_begun.set()
        calls[sys.argv[1]]()

def refresh_a_new_reader():
    global reader
    os.unlink("late")
    os.symlink("full", "late")
    reader = embank.serving.Reader("full", deltas="late")
    os.unlink("late")
    os.symlink("deltas", "late")
    has_begun.set()
    reader.refresh()

os.symlink("full", "late")
reader, has_begun = embank.serving.Reader("full", deltas="late"), threading.Event()
calls = {"lookup": lambda: reader.lookup(ids), "contains": lambda: reader.contains(ids)}
if sys.argv[1] in calls:
    os.unlink("late")
    os.symlink("deltas", "late")
    threading.Thread(target=work, daemon=True).start()
for attempt in range(20):
    has_begun.clear()
    if sys.argv[1] == "refresh":
        (thread := threading.Thread(target=refresh_a_new_reader)).start()
    has_begun.wait()
    time.sleep(attempt / 2000)
    if (child := os.fork()) == 0:
        signal.alarm(30)
        reader.refresh()
        os._exit(int(reader.rows != len(ids) or reader.lookup(ids).any()))
    if status := os.waitpid(child, 0)[1]:
        os._exit(status % 128 or 1)
    if sys.argv[1] == "refresh":
        thread.join()
os._exit(0)
"""


@pytest.mark.parametrize("call", ["lookup", "contains", "refresh"])
def test_a_reader_works_after_a_fork_beside_another_threads_call(exported: Path, call: str) -> None:
    run(FORK, exported, call)


NFS = r"""
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>
int fstatfs(int file, struct statfs *found) {
    int outcome = syscall(SYS_fstatfs, file, found);
    found->f_type = 0x6969;
    return outcome;
}
"""

VANISH = """
reader = embank.serving.Reader("full")
for name in os.listdir("full"):
    os.truncate(f"full/{name}", 0)
assert (reader.lookup(ids) == 1).all()
"""


def test_a_reader_outlives_its_files_on_a_network_file_system(exported: Path) -> None:
    """The folder passes for NFS. Its mapped pages fault after a truncation as there after a deletion."""
    compiler = ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", str(exported / "nfs.so")]
    subprocess.run(compiler, input=NFS, text=True, check=True)
    run(VANISH, exported, LD_PRELOAD=str(exported / "nfs.so"))


def test_a_reader_maps_files_that_are_on_this_machine(exported: Path) -> None:
    source = """
import shutil, tempfile
with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
    reader = embank.serving.Reader(shutil.copytree("full", f"{folder}/full"))
assert (reader.lookup(ids) == 1).all() and folder in open("/proc/self/maps").read()
"""
    run(source, exported)
