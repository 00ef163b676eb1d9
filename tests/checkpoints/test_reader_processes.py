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


STUCK = """
from harness.faulty_s3 import FaultyS3

def answer_when_told(method, key, stage):
    if key.endswith(".safetensors") and not is_stuck.is_set():
        is_stuck.set()
        may_answer.wait()

def fork(*_):
    if (child := os.fork()) == 0:
        signal.alarm(30)
        os._exit(int(reader.refresh() != 1 or reader.lookup(ids).any()))
    statuses.append(os.waitpid(child, 0)[1])
    may_answer.set()

def refresh():
    applied.append(reader.refresh())

def signal_beside_a_second_refresh():
    is_stuck.wait()
    s3.fault = lambda *_: has_asked.set() or is_forking.wait() and None
    second.start()
    has_asked.wait(1)  # Unless it waits for the first.
    os.kill(os.getpid(), signal.SIGUSR1)

s3, applied, statuses = FaultyS3(), [], []
is_stuck, may_answer, has_asked, is_forking = (threading.Event() for _ in range(4))
os.environ.update(s3.env)
reader = embank.serving.Reader("full", deltas="s3://models/ads")
for folder, _, names in os.walk("deltas"):
    for path in (f"{folder}/{name}" for name in names):
        s3.objects[path.replace("deltas", "ads", 1)] = open(path, "rb").read()
s3.fault, second = answer_when_told, threading.Thread(target=refresh)
if sys.argv[1] == "thread":
    second.start()
    is_stuck.wait()
    fork()
else:
    signal.signal(signal.SIGUSR1, lambda *_: os.register_at_fork(after_in_parent=is_forking.set) or fork())
    threading.Thread(target=signal_beside_a_second_refresh).start()
    refresh()
second.join()
assert statuses == [0] and sum(applied) == 1 and not reader.lookup(ids).any(), (statuses, applied)
"""


@pytest.mark.parametrize("refresher", ["thread", "the thread whose signal handler forks"])
def test_a_fork_does_not_wait_for_a_refresh_whose_s3_is_silent(exported: Path, refresher: str) -> None:
    run(STUCK, exported, refresher, PYTHONPATH=os.pathsep.join(sys.path), AWS_TIMEOUT="1h")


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
