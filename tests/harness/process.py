"""One `embank` process, and the faults that can befall it."""

import contextlib
import ctypes
import fcntl
import functools
import os
import random
import select
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from importlib.machinery import PathFinder
from pathlib import Path
from typing import TypeVar

T = TypeVar("T")

# Only a hang takes this long. Speed is for benchmarks to judge, so a busy machine fails no test.
PATIENCE_S = 120.0


def embank_command(env: Mapping[str, str] = os.environ) -> list[str]:
    """The `embank` command of the package that `env` would import, unless `EMBANK_BINARY` names another.

    It is in the form in which the command starts its own servers, which skips importing NumPy.
    """
    if binary := env.get("EMBANK_BINARY"):
        return [binary]
    package = PathFinder.find_spec("embank", [*env.get("PYTHONPATH", "").split(os.pathsep), *sys.path])
    assert package and package.origin, "run `make setup` first"
    return [sys.executable, "-S", str(Path(package.origin).with_name("__main__.py"))]


def run_embank(
    *args: object, env: Mapping[str, str] | None = None, launcher: Sequence[str] = ()
) -> "subprocess.CompletedProcess[str]":
    """Run a command to its end, whatever its exit code."""
    environment = {**os.environ, **(env or {})}
    command = [*launcher, *embank_command(environment), *map(str, args)]
    return subprocess.run(command, env=environment, capture_output=True, text=True, timeout=PATIENCE_S)


def wait_until(condition: Callable[[], T | None], what: str, patience_s: float = PATIENCE_S) -> T:
    """Return the first true value of `condition`."""
    deadline = time.monotonic() + patience_s
    while not (value := condition()):
        assert time.monotonic() < deadline, f"waited {patience_s:.0f} s in vain until {what}"
        time.sleep(0.05)
    return value


def is_running(pid: int) -> bool:
    """Whether any process, a child of this one or not, has this id and has not ended."""
    state = subprocess.run(["ps", "-o", "stat=", "-p", str(pid)], capture_output=True, text=True).stdout
    return state.strip()[:1] not in ("", "Z")


def pause(pid: int) -> None:
    """Send SIGSTOP, and wait until it holds. On a busy machine a thread may answer a call before that."""

    def is_still(thread: Path) -> bool:
        with contextlib.suppress(OSError):
            return (thread / "stat").read_text().rpartition(")")[2].split()[0] in "TtZX"
        return True

    os.kill(pid, signal.SIGSTOP)
    deadline = time.monotonic() + PATIENCE_S
    while not all(map(is_still, Path(f"/proc/{pid}/task").glob("*"))):
        assert time.monotonic() < deadline, f"process {pid} did not stop"
        time.sleep(0.001)


_ports_given: set[int] = set()


@functools.cache
def _port_locks() -> int:
    """A file in which a process locks one byte for each port that it was given, until it exits."""
    return os.open(Path(tempfile.gettempdir()) / f"embank-test-ports-{os.getuid()}", os.O_RDWR | os.O_CREAT)


def free_port() -> int:
    """A port that neither the kernel nor another test is given, so it stays free while its node is down."""
    locks = _port_locks()
    while True:
        port = random.SystemRandom().randrange(12_000, 32_000)
        with socket.socket() as probe, contextlib.suppress(OSError):
            fcntl.lockf(locks, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, port)
            probe.bind(("127.0.0.1", port))
            if port not in _ports_given:
                _ports_given.add(port)
                return port


class Node:
    """A server, a coordinator or `embank up`, with its log beside its data folder.

    It holds the read end of a pipe from this process, so it cannot outlive a test run that is killed.
    """

    def __init__(self, data: Path, args: Sequence[object], env: Mapping[str, str] | None = None) -> None:
        self.data = data
        self.log = data.with_suffix(".log")
        self.args = list(map(str, args))
        self.env = dict(env or {})
        self.launcher: list[str] = []
        self.address = ""
        self.process: subprocess.Popen[bytes]

    def __enter__(self) -> "Node":
        return self.start()

    def __exit__(self, *_: object) -> None:
        self.stop(signal.SIGINT)

    def start(self) -> "Node":
        """Start the process, again if it has ended, and wait until it listens."""
        return self.spawn().wait_until_ready()

    def spawn(self) -> "Node":
        pipe, environment = subprocess.PIPE, {**os.environ, **self.env}
        command = [*self.launcher, *embank_command(environment), *self.args, "--until-stdin-closes"]
        with self.log.open("ab") as log:
            self.process = subprocess.Popen(
                command, env=environment, stdin=pipe, stdout=pipe, stderr=log, start_new_session=True
            )
        return self

    def wait_until_ready(self) -> "Node":
        assert self.process.stdout
        spoke, _, _ = select.select([self.process.stdout], [], [], PATIENCE_S)
        line = self.process.stdout.readline().decode() if spoke else ""
        assert line.startswith("ready "), f"{self.data.name} did not start:\n{self.log.read_text()[-2000:]}"
        self.address = line.split()[1]
        return self

    @property
    def pid(self) -> int:
        return self.process.pid

    @property
    def running(self) -> bool:
        return self.process.poll() is None

    def kill(self) -> None:
        """SIGKILL."""
        self.stop(signal.SIGKILL)

    def stop(self, how: signal.Signals = signal.SIGTERM) -> int:
        """Send a signal, and return the exit code."""
        self.process.send_signal(how)
        return self.wait()

    def wait(self) -> int:
        code = self.process.wait(PATIENCE_S)
        for pipe in self.process.stdin, self.process.stdout:
            assert pipe
            pipe.close()
        return code

    def pause(self) -> None:
        pause(self.pid)

    def resume(self) -> None:
        self.process.send_signal(signal.SIGCONT)

    def destroy(self) -> None:
        """Lose the machine, disk included. Starting it again gives it an empty disk."""
        self.kill()
        shutil.rmtree(self.data)


@contextlib.contextmanager
def frozen_threads(pid: int, name: str) -> Iterator[None]:
    """Stop only the threads of a child process that have this name, as a deadlock among them would."""
    seize, interrupt, detach, any_thread = 0x4206, 0x4207, 17, 0x40000000
    ptrace = ctypes.CDLL(None).ptrace
    ptrace.argtypes = [ctypes.c_long] * 4
    tasks = Path(f"/proc/{pid}/task").iterdir()
    threads = [int(task.name) for task in tasks if (task / "comm").read_text().strip() == name]
    assert threads
    for thread in threads:
        assert ptrace(seize, thread, 0, 0) == ptrace(interrupt, thread, 0, 0) == 0
        os.waitpid(thread, any_thread)
    try:
        yield
    finally:
        for thread in threads:
            ptrace(detach, thread, 0, 0)
