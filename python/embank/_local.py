"""A cluster of one server that lives as long as its clients: for laptops, notebooks and tests.

Calls that must share a cluster work out the same name for a Unix socket. The first to find nobody listening
there starts `_local_supervisor`, and each holds a connection to it until its client is closed.
"""

import fcntl
import gc
import hashlib
import os
import socket
import subprocess
import sys
import tempfile
import threading
import uuid
import warnings
import weakref
from contextlib import suppress
from typing import NamedTuple

from embank import _launcher
from embank._client import Client
from embank._config import DEFAULTS, CacheConfig
from embank._errors import Error, Unavailable

# A shell that is set up for production must not lead a local cluster there.
_FOR_REAL_CLUSTERS = (
    "EMBANK_ETCD",
    "EMBANK_TLS_",
    "EMBANK_LISTEN",
    "EMBANK_WORKER_TOKEN",
    "EMBANK_READER_TOKEN",
    "EMBANK_SHARDS",
    "EMBANK_TOLERATE",
    "EMBANK_FULL_COPIES",
)

_PID_NAMESPACE = "/proc/self/ns/pid"

_clients: weakref.WeakSet[Client] = weakref.WeakSet()


def local(
    # Off by default, so that a trial leaves no files. Give a path to keep the tables for the next run. Gain
    # not measured. No journal entry.
    path: str | os.PathLike[str] | None = None,
    *,
    shards: int = 4,
    timeout: float = DEFAULTS["timeout"],
    cache: CacheConfig | None = None,
) -> Client:
    """Start a cluster on this machine and connect to it. The cluster stops when its last client is closed.

    It is the real thing with one server, so it keeps one copy of each row. It listens on loopback,
    where your other processes can reach it at `client.address` for as long as you keep the client.

    Under `torchrun`, the job has one cluster for each `path`, and one for the calls without a path. Its
    ranks may come and go in any order. As on a real cluster, the tables stay when `torchrun` restarts
    them. Otherwise each call makes a new cluster, unless this process already has one at `path`.

    If a shard of `path` is damaged, it warns and returns. The other shards serve, and `client.address` is
    good for `embank status` and `embank accept-loss`.

    Args:
        path: The folder that keeps the tables from one run to the next. Without one they are kept in a
            temporary folder, which is deleted when the client is closed, or when `torchrun` ends.
        shards: How many shards a new cluster has. One that `path` holds keeps its own number.
        timeout, cache: As for `connect`.

    Raises:
        Error: The job's ranks could not share the cluster, because they are on several hosts or were
            not started by `torchrun`. Or another program is using `path`.
    """
    cluster = _choose_cluster(None if path is None else os.path.realpath(path))
    if any(not client._closed for client in _clients):
        gc.collect()  # Stops the clusters that earlier runs of a notebook's cell left behind.
    ticket = _Ticket(cluster, shards)
    try:
        client = Client(ticket.address, timeout=timeout, cache=cache, tls_ca="", on_close=ticket.give_back)
        client._on_agent = ticket.note_agent
        client._connect()
        if path is not None:
            _warn_of_stuck_shards(client)
    except BaseException:
        ticket.give_back()
        raise
    _clients.add(client)
    return client


def _warn_of_stuck_shards(client: Client) -> None:
    with suppress(Unavailable):
        if stuck := [it["id"] for it in client.status()["shards"] if it["state"] in ("lost", "waiting")]:
            warnings.warn(
                f"the shards {stuck} of the local cluster cannot serve, so calls on their rows will raise "
                f"Unavailable. `embank status {client.address}` says why. If the folder is damaged, put back "
                "a copy of it, or give those rows up with `embank accept-loss` while this client is open.",
                RuntimeWarning,
                stacklevel=3,
            )


def check_that_ranks_share(client: Client) -> None:
    """Raises what `local` would have, if it made `client` before this process had joined its group."""
    if client in _clients and not _launcher.find_torchrun():
        _refuse_all_ranks_but_the_first()


class _Cluster(NamedTuple):
    """Calls of `local` that come up with equal values share a cluster."""

    owner_pid: int
    """The process that the cluster must not outlive."""
    job: str
    folder: str | None
    outlasts_clients: bool = False


def _choose_cluster(folder: str | None) -> _Cluster:
    if torchrun := _launcher.find_torchrun():
        if not torchrun.is_on_one_host:
            raise Error(
                "embank.local() cannot serve a job on several hosts, since each host would train rows of its "
                "own. Start a cluster that all hosts reach (`embank up --listen HOST:PORT` is the quickest "
                "way), and call embank.connect(address)."
            )
        return _Cluster(torchrun.pid, torchrun.run_id, folder, outlasts_clients=folder is None)
    _refuse_all_ranks_but_the_first()
    return _Cluster(os.getpid(), "" if folder else uuid.uuid4().hex, folder)


def _refuse_all_ranks_but_the_first() -> None:
    if rank := _launcher.rank():
        raise Error(
            f"embank.local() would give rank {rank} a cluster of its own, and so rows of its own. Launch the "
            "job with torchrun, whose ranks share one. Or call embank.local() once, in rank 0 or before the "
            "ranks start, and pass client.address to the others for embank.connect(address)."
        )


class _Ticket:
    """A connection to a cluster's supervisor, which keeps the cluster running while any is open."""

    def __init__(self, cluster: _Cluster, shards: int) -> None:
        greeting, is_first = "", False
        # A supervisor that was about to exit says nothing, and then the next attempt starts a new one.
        while not greeting and not is_first:
            self._socket = socket.socket(socket.AF_UNIX)
            self._socket.settimeout(None)  # Whatever `socket.setdefaulttimeout` says.
            try:
                is_first = _connect_or_start(self._socket, cluster, shards)
                with suppress(ConnectionResetError), self._socket.makefile(errors="replace") as lines:
                    greeting = lines.readline()
            finally:
                if not greeting:
                    self._socket.close()
        outcome, _, self.address = greeting.strip().partition(" ")
        if outcome != "ready":
            self.give_back()
            raise Error(f"the local cluster did not start: {self.address or 'its supervisor ended'}")

    def note_agent(self, pid: int) -> None:
        with suppress(OSError):  # The supervisor is gone, and its cluster with it.
            self._socket.sendall(b"%d\n" % pid, socket.MSG_NOSIGNAL)

    def give_back(self) -> None:
        """If this was the last ticket, it returns once the cluster has stopped."""
        with self._socket, suppress(OSError):
            self._socket.sendall(b"bye\n", getattr(socket, "MSG_NOSIGNAL", 0))
            # Closing would not be enough: a forked child may hold the socket open too.
            self._socket.shutdown(socket.SHUT_WR)
            while self._socket.recv(4096):
                pass


def _connect_or_start(client: socket.socket, cluster: _Cluster, shards: int) -> bool:
    """Connects `client` to the cluster's supervisor, and returns whether it had to start one."""
    folder = _socket_folder()
    # Containers that share that folder may have equal process ids.
    container = os.readlink(_PID_NAMESPACE) if os.path.islink(_PID_NAMESPACE) else None
    path = os.path.join(folder, hashlib.sha256(repr((cluster, container)).encode()).hexdigest()[:24])
    lock = os.open(folder, os.O_RDONLY)
    try:
        fcntl.flock(lock, fcntl.LOCK_EX)
        with suppress(FileNotFoundError, ConnectionRefusedError):
            client.connect(path)
            return False
        with suppress(FileNotFoundError):
            os.unlink(path)  # Left by a supervisor that was killed.
        with socket.socket(socket.AF_UNIX) as listener:
            listener.bind(path)
            listener.listen(socket.SOMAXCONN)
            client.connect(path)
            _start_supervisor(listener, cluster, shards)
        return True
    finally:
        fcntl.flock(lock, fcntl.LOCK_UN)
        os.close(lock)


def _start_supervisor(listener: socket.socket, cluster: _Cluster, shards: int) -> None:
    script = os.path.join(os.path.dirname(__file__), "_local_supervisor.py")
    arguments = [str(cluster.owner_pid), str(shards), "keep" if cluster.outlasts_clients else "exit"]
    supervisor = subprocess.Popen(
        [sys.executable, "-S", script, *arguments, *filter(None, [cluster.folder])],
        env={name: it for name, it in os.environ.items() if not name.startswith(_FOR_REAL_CLUSTERS)},
        stdin=listener.fileno(),
        # Whoever reads this program's output must not have to wait for the supervisor's end too.
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        # Ctrl-C is for the trainer, which will still need the cluster in order to flush.
        start_new_session=True,
    )
    threading.Thread(target=supervisor.wait, name="embank-local", daemon=True).start()


def _socket_folder() -> str:
    # Not TMPDIR if that can be helped: it may differ between ranks, or be too long for a socket's path.
    parent = "/tmp" if os.access("/tmp", os.W_OK) else tempfile.gettempdir()
    folder = os.path.join(parent, f".embank-{os.getuid()}")
    os.makedirs(folder, mode=0o700, exist_ok=True)
    found = os.lstat(folder)
    if found.st_uid != os.getuid() or found.st_mode & 0o077:
        raise Error(f"{folder} must be a folder that only its user can enter; remove it and try again")
    return folder
