"""The process behind `embank.local()`: it runs `embank up` for as long as any client needs it.

    _local_supervisor.py OWNER_PID SHARDS {keep,exit} [FOLDER]

Its standard input is a listening Unix socket. Each client connects, is sent one line ("ready ADDRESS" or
"error WHY"), and stays connected. The kernel ends the connection of a client that dies. A client sends
the process id of each agent that it uses, and "bye" when it leaves. Without that, its agents may have steps
to deliver, and the cluster waits for them to end.

The cluster stops when the last client has left, and only then is that client's connection closed, so that the
folder is free by the time its `close()` returns. The supervisor then exits, unless it must "keep" a temporary
folder for ranks that come later. It outlives its owner only for such an agent.

This file runs as a script, and imports only the standard library.
"""

import os
import selectors
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from typing import IO, cast

_SECONDS_BETWEEN_OWNER_CHECKS = 0.1
_SECONDS_FOR_AGENTS = 60
_SIGNS_OF_A_CLUSTER = ("coordinator/cluster-map", "server-0/map")


class Supervisor:
    """Starts the cluster for the first client, and stops it after the last."""

    def __init__(self, listener: socket.socket, folder: str, shards: str) -> None:
        self.clients: dict[socket.socket, list[int]] = {}
        """Each with the process ids of its agents."""
        self._orphans: list[int] = []
        """Those of the clients that have died."""
        self.departed: list[socket.socket] = []
        """Clients that have left and have not been let go yet."""
        self._listener = listener
        self._folder, self._shards = folder, shards
        self._cluster: subprocess.Popen[bytes] | None = None
        self._greeting = b""
        self._selector = selectors.DefaultSelector()
        self._selector.register(listener, selectors.EVENT_READ, self._accept)

    def poll(self) -> bool:
        """Handles one event, or returns False after a short wait."""
        for key, _ in (events := self._selector.select(_SECONDS_BETWEEN_OWNER_CHECKS)[:1]):
            key.data(key.fileobj)
        return bool(events)

    def stop_cluster(self) -> None:
        deadline = time.monotonic() + _SECONDS_FOR_AGENTS
        while self._cluster and any(map(_is_delivering, self._orphans)) and time.monotonic() < deadline:
            time.sleep(_SECONDS_BETWEEN_OWNER_CHECKS / 10)
        self._orphans.clear()
        if self._cluster:
            with suppress(KeyError):
                self._selector.unregister(cast(IO[bytes], self._cluster.stdout))
            self._cluster.terminate()
            self._cluster.communicate()
            self._log.close()
        self._cluster, self._greeting = None, b""

    def _accept(self, listener: socket.socket) -> None:
        client, _ = listener.accept()
        self.clients[client] = []
        self._selector.register(client, selectors.EVENT_READ, self._hear)
        if self._greeting and self._cluster and self._cluster.poll() is not None:
            self.stop_cluster()  # It crashed, or failed to start.
        if self._cluster is None:
            self._start_cluster()
        self._greet([client])

    def _hear(self, client: socket.socket) -> None:
        said = b""
        with suppress(ConnectionResetError):
            said = client.recv(1 << 16)
        for word in said.split():
            if word == b"bye":
                self.clients[client].clear()
            else:
                self.clients[client].append(int(word))
        if not said:
            self._depart(client)

    def _depart(self, client: socket.socket) -> None:
        self._selector.unregister(client)
        self._orphans += self.clients.pop(client)
        self.departed.append(client)
        if not self.clients:
            self.stop_cluster()

    def _start_cluster(self) -> None:
        command = os.path.join(os.path.dirname(__file__), "__main__.py")
        arguments = ["up", "--servers", "1", "--data", self._folder, "--local"]
        if not any(os.path.exists(os.path.join(self._folder, it)) for it in _SIGNS_OF_A_CLUSTER):
            arguments += ["--shards", self._shards]
        self._log = tempfile.TemporaryFile()  # noqa: SIM115 (closed by `stop_cluster`)
        self._cluster = subprocess.Popen(
            [sys.executable, "-S", command, *arguments, "--until-stdin-closes"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=self._log,
        )
        self._selector.register(cast(IO[bytes], self._cluster.stdout), selectors.EVENT_READ, self._announce)

    def _announce(self, output: IO[bytes]) -> None:
        self._selector.unregister(output)
        self._greeting = output.readline()
        if not self._greeting and self._cluster:
            self._cluster.wait()
            self._log.seek(0)
            self._greeting = b"error " + b" ".join(self._log.read()[-2000:].split()) + b"\n"
        self._greet([*self.clients])

    def _greet(self, clients: list[socket.socket]) -> None:
        for client in clients:
            with suppress(OSError):  # It has died, and its departure is the next event.
                client.sendall(self._greeting)


def main(owner: str, shards: str, when_idle: str, folder: str | None = None) -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    listener = socket.socket(fileno=sys.stdin.fileno())
    temporary = None if folder else tempfile.mkdtemp(prefix="embank-")
    supervisor = Supervisor(listener, folder or str(temporary), shards)
    try:
        while True:
            # In this order, so that it has heard of the clients that ended before their owner.
            if not (_is_alive(int(owner)) | supervisor.poll()):
                break
            if supervisor.departed and not supervisor.clients and when_idle != "keep":
                break
            while supervisor.departed:
                supervisor.departed.pop().close()
    finally:
        supervisor.stop_cluster()
        if temporary:
            shutil.rmtree(temporary)
        # While it still listens, since a client that is refused puts a new socket at this path.
        os.unlink(listener.getsockname())


def _is_delivering(agent: int) -> bool:
    """A process that has ended has no command line, even if nobody has reaped it. Agents need Linux."""
    with suppress(OSError), open(f"/proc/{agent}/cmdline", "rb") as command:
        return b"embank" in command.read()
    return False


def _is_alive(pid: int) -> bool:
    try:
        os.kill(pid, 0)
    except ProcessLookupError:
        return False
    except PermissionError:
        pass
    return True


if __name__ == "__main__":
    main(*sys.argv[1:])
