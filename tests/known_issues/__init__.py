"""For the test of each bug in docs/reference/known-issues.md. It asserts the right behaviour, and must fail.

Only `expect` counts as that failure, so a set-up that breaks is a real one. When a bug is fixed its test
passes, which fails the run: take off the mark, and remove that page's entry.

No test may pass by luck. So a wait for something that the bug prevents is short, a wait for something
that it causes is long, and a race is tried until it is lost.
"""

import contextlib
import functools
import os
import signal
import subprocess
import sys
import threading
import time
import traceback
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor, wait
from pathlib import Path
from typing import TypeVar

import numpy as np
import pytest

import embank
from harness import NO_CACHE
from harness.process import PATIENCE_S

T = TypeVar("T")

IDS = np.arange(1000)
OWN_NETWORK = ("unshare", "--map-root-user", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh")
# So that a busy machine causes no failover that the test did not ask for.
STEADY = ("--failure-timeout", 10)
_SHOWED_SYMPTOM = 86


class Symptom(AssertionError):
    """The bug itself has shown."""


def known_issue(title: str) -> pytest.MarkDecorator:
    """`title` is the bug's name among the known issues, word for word."""
    return pytest.mark.xfail(strict=True, raises=Symptom, reason=title)


def expect(is_right: object, otherwise: object) -> None:
    if not is_right:
        raise Symptom(otherwise)


def within(seconds: float, condition: Callable[[], object]) -> bool:
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.05)
    return True


def patiently(call: Callable[[], T]) -> T:
    """Repeat a call of the set-up, for a client whose timeout is too short for a busy machine."""
    deadline = time.monotonic() + PATIENCE_S
    while time.monotonic() < deadline:
        with contextlib.suppress(embank.Unavailable):
            return call()
    return call()


def begin(call: Callable[[], T]) -> Future[T]:
    """Make a call that may never return. It is for tests that run `in_own_process`."""
    future: Future[T] = Future()

    def run() -> None:
        try:
            future.set_result(call())
        except BaseException as error:
            future.set_exception(error)

    threading.Thread(target=run, daemon=True).start()
    return future


def ends_within(seconds: float, call: Future[T]) -> bool:
    return bool(wait([call], seconds).done)


@contextlib.contextmanager
def running(*command: object, **options) -> Iterator[subprocess.Popen[str]]:
    with subprocess.Popen(list(map(str, command)), text=True, **options) as process:
        try:
            yield process
        finally:
            process.kill()


def exits_within(seconds: float, process: subprocess.Popen[str]) -> bool:
    return within(seconds, lambda: process.poll() is not None)


def tried_thrice(test: Callable[[Path], None]) -> Callable[[Path], None]:
    """For a test of `tmp_path` whose bug a stall of the machine can hide. It has to be right every time."""

    @functools.wraps(test)
    def run(tmp_path: Path) -> None:
        for attempt in range(3):
            test(tmp_path / f"attempt-{attempt}")

    return run


def in_own_process(*launcher: str) -> Callable[[Callable[[Path], None]], Callable[[Path], None]]:
    """Run a test of `tmp_path` in a new process, whose stuck threads and unclosed clients end with it."""

    def decorate(test: Callable[[Path], None]) -> Callable[[Path], None]:
        @functools.wraps(test)
        def run(tmp_path: Path) -> None:
            source = f"import {test.__module__} as tests, {__name__} as it; it._run(tests.{test.__name__})"
            env = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
            command = [*launcher, sys.executable, "-u", "-c", source, tmp_path]
            with running(*command, env=env, start_new_session=True) as child:
                try:
                    code = child.wait(3 * PATIENCE_S)
                finally:
                    with contextlib.suppress(ProcessLookupError):
                        os.killpg(child.pid, signal.SIGKILL)
            if code == _SHOWED_SYMPTOM:
                raise Symptom((tmp_path / "symptom").read_text())
            assert code == 0, "the set-up failed: see the captured output"

        return run

    return decorate


def _run(test) -> None:
    """Exits while the error still holds the test's clients, which would wait for their dead servers."""
    folder = Path(sys.argv[1])
    try:
        test.__wrapped__(folder)
    except Symptom as symptom:
        (folder / "symptom").write_text(str(symptom))
        os._exit(_SHOWED_SYMPTOM)
    except BaseException:
        traceback.print_exc()
        os._exit(1)
    os._exit(0)


def counting_table(client: embank.Client, name: str = "counts", dim: int = 1, **settings) -> embank.Table:
    """A gradient of -1 adds one to each value."""
    return client.table(name, dim=dim, optimizer=embank.Sgd(lr=1.0), init=embank.Zeros(), **settings)


def ones(rows: int, dim: int) -> np.ndarray:
    return np.ones((rows, dim), np.float32)


def add_one(address: str, name: str = "counts", dim: int = 1, ids: np.ndarray = IDS) -> None:
    with embank.connect(address, cache=NO_CACHE) as client:
        counting_table(client, name, dim).update(ids, -ones(len(ids), dim))


def many_tables(client: embank.Client, count: int) -> list[embank.Table]:
    """Tables that are asked for together share a change of the map, which saves much time."""
    with ThreadPoolExecutor(128) as pool:
        return list(pool.map(lambda number: counting_table(client, f"t{number}"), range(count)))


def memory_mib(field: str = "VmRSS", pid: int | str = "self") -> float:
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(field)) / 1024
