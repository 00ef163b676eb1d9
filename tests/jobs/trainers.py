"""Trainers in processes of their own, which run what a test tells them and can be killed or paused."""

import contextlib
import ctypes
import mmap
import multiprocessing
import os
import re
import signal
import socket
import threading
import time
from collections.abc import Sequence
from pathlib import Path

import model
import numpy as np

import embank
from harness.process import PATIENCE_S, pause

IDS = np.arange(1000, 1200)
ONES = np.ones((len(IDS), 2), np.float32)
# Several hosts would otherwise round their gradients, and rows could not count updates.
EXACT_WIRE = {"wire": "f32"}


def open_table(client: embank.Client, name: str, **settings) -> embank.Table:
    """By default an update of `-ONES` adds one to each value, so a row counts its updates."""
    return client.table(
        name, **{"dim": 2, "optimizer": embank.Sgd(lr=1.0), "init": embank.Zeros()} | settings
    )


def declare_job(client: embank.Client, name: str, *, job=None, settings=None, **place) -> embank.Table:
    """Opens a table with these `settings`, and takes this `place` in a job that trains it."""
    table = open_table(client, name, **settings or {})
    client.job(job or name, [table], **place)
    return table


def step(*tables: embank.Table, ids: Sequence[int] = IDS) -> None:
    """Has the trainers of these tables look some rows up, and then add one to each."""
    for table in tables:
        table.lookup(ids)
    for table in tables:
        table.job.step([(table, ids, -np.ones((len(ids), 2), np.float32))])


def agent_of(table: embank.Table) -> int:
    return table.stats().agent.pid


class Trainer:
    """Runs Python source in which `client`, `table`, `job` and this module's names are defined."""

    def __init__(self, address: str, name: str, timeout: float = 60, cache=None, **place) -> None:
        context = multiprocessing.get_context("spawn")
        self._pipe, theirs = context.Pipe()
        self._process = context.Process(target=_obey, args=(theirs, address, name, timeout, cache, place))
        self._process.start()
        self.result()

    def __enter__(self) -> "Trainer":
        return self

    def __exit__(self, *_: object) -> None:
        self.kill()

    def begin(self, source: str) -> None:
        self._pipe.send(source)

    def result(self):
        assert self._pipe.poll(PATIENCE_S), "the trainer is stuck"
        if isinstance(result := self._pipe.recv(), BaseException):
            raise result
        return result

    def run(self, source: str):
        self.begin(source)
        return self.result()

    def signal(self, number: signal.Signals) -> None:
        os.kill(self._process.pid, number)

    def pause(self) -> None:
        pause(self._process.pid)

    def kill(self) -> None:
        self._process.kill()
        self._process.join()


def _obey(pipe, address: str, name: str, timeout: float, cache, place) -> None:
    signal.signal(signal.SIGINT, signal.default_int_handler)  # A job in the background inherits "ignore".
    client = embank.connect(address, timeout=timeout, cache=embank.CacheConfig(**EXACT_WIRE | (cache or {})))
    table = declare_job(client, name, **place)
    names = globals() | {"client": client, "table": table, "job": table.job, "model": model}
    pipe.send(None)
    while True:
        try:
            pipe.send(eval(pipe.recv(), names))
        except (embank.Error, embank.StalenessWarning, KeyboardInterrupt) as error:
            pipe.send(error)


def train_for_ever(table: embank.Table, first_id: int) -> None:
    ids = np.arange(first_id, first_id + 20_000)
    while True:
        table.prefetch(ids)
        step(table, ids=ids)


def fork_a_sleeper() -> int:
    """As a data loader does. The child has copies of all the trainer's sockets."""
    if (pid := os.fork()) == 0:
        time.sleep(2 * PATIENCE_S)
        os._exit(0)
    return pid


def agent_sockets() -> list[socket.socket]:
    found = {}  # By socket, since a copy may get a number that the listing has yet to come to.
    for descriptor in map(int, os.listdir("/proc/self/fd")):
        with contextlib.suppress(OSError):
            if (name := os.readlink(f"/proc/self/fd/{descriptor}")).startswith("socket:"):
                copy = socket.socket(fileno=os.dup(descriptor))
                found |= {name: copy} if "embank-agent" in str(copy.getpeername()) else {}
    return list(found.values())


def shared_memory() -> list[tuple[int, int]]:
    """The address and the size of each block that this process shares with an agent."""
    ranges = re.findall(r"^(\w+)-(\w+) .*memfd:embank", Path("/proc/self/maps").read_text(), re.MULTILINE)
    return [(int(start, 16), int(end, 16) - int(start, 16)) for start, end in ranges]


def shared_pages_in_use() -> list[int]:
    """The address of each page of that memory which either side has written. Calls take turns among them."""
    found = []
    for address, size in shared_memory():
        size = min(size, 64 << 20)  # These tests' calls need far less.
        is_there = ctypes.create_string_buffer(size // mmap.PAGESIZE)
        if ctypes.CDLL(None).mincore(ctypes.c_void_p(address), ctypes.c_size_t(size), is_there):
            raise OSError("the shared memory has gone")
        found += (address + mmap.PAGESIZE * np.flatnonzero(np.frombuffer(is_there, np.uint8) & 1)).tolist()
    return found


def scribble_during_calls(table: embank.Table, calls: int) -> int:
    """Overwrites the shared memory while the agent works on it. Returns how many calls were refused."""
    ids, done, refused = np.arange(10**6, 10**6 + 5000), threading.Event(), 0
    gradients = np.ones_like(table.lookup(ids))
    agent, pages = agent_of(table), shared_pages_in_use()

    def scribble() -> None:
        random = np.random.default_rng(0)
        while not done.is_set():
            junk = [random.bytes(512), b"\xff" * 512, b"\x01" * 512][random.integers(3)]
            page = pages[random.integers(len(pages))]
            ctypes.memmove(page + int(random.integers(mmap.PAGESIZE - len(junk))), junk, len(junk))

    scribbler = threading.Thread(target=scribble)
    scribbler.start()
    for _ in range(calls):
        pages = shared_pages_in_use()
        # On a busy machine the scribbler seldom runs, so before each step one lookup is kept waiting for it.
        os.kill(agent, signal.SIGSTOP)
        threading.Timer(0.005, os.kill, (agent, signal.SIGCONT)).start()
        try:
            table.lookup(ids)
        except ValueError:
            refused += 1
        try:
            table.lookup(ids)
            table.job.step([(table, ids, gradients)])
        except ValueError:
            refused += 1
    done.set()
    scribbler.join()
    return refused
