"""A real etcd, of one member or of several."""

import json
import os
import subprocess
from collections.abc import Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path

from harness.process import PATIENCE_S, free_port, wait_until


class Etcd:
    """Serves on loopback. `flags` go to etcd and `client_flags` to etcdctl, as TLS needs.

    `peers` has the address of each member, by the name of its data folder. By default it is the only one.
    """

    def __init__(
        self,
        data: Path,
        flags: Sequence[str] = (),
        client_flags: Sequence[str] = (),
        peers: Mapping[str, str] | None = None,
    ) -> None:
        self.data = data
        self.url = f"{'https' if flags else 'http'}://127.0.0.1:{free_port()}"
        self._client_flags = list(client_flags)
        self._log = data.with_suffix(".log")
        peers = peers or {data.name: f"http://127.0.0.1:{free_port()}"}
        peer, members = peers[data.name], ",".join(f"{name}={url}" for name, url in peers.items())
        self._command = [
            *("etcd", f"--name={data.name}", f"--data-dir={data}", f"--initial-cluster={members}"),
            *(f"--listen-client-urls={self.url}", f"--advertise-client-urls={self.url}"),
            *(f"--listen-peer-urls={peer}", f"--initial-advertise-peer-urls={peer}", *flags),
        ]

    def start(self) -> "Etcd":
        return self.spawn().wait_until_ready()

    def spawn(self) -> "Etcd":
        with self._log.open("ab") as log:
            self.process = subprocess.Popen(self._command, stdout=log, stderr=log)
        return self

    def wait_until_ready(self) -> "Etcd":
        try:
            wait_until(self._answers, "etcd answers")
        except BaseException:
            self.kill()
            print(f"The end of etcd's log:\n{self._log.read_text()[-4000:]}")
            raise
        return self

    def is_leader(self) -> bool:
        [endpoint] = json.loads(self.ctl("endpoint", "status", "--write-out=json").stdout)
        return bool(endpoint["Status"].get("leader") == endpoint["Status"]["header"]["member_id"])

    def get(self, key: str) -> bytes:
        return self.ctl("get", key, "--print-value-only").stdout.removesuffix(b"\n")

    def put(self, key: str, value: bytes) -> None:
        self.ctl("put", key, stdin=value)

    def ctl(self, *args: str, check: bool = True, stdin: bytes = b"") -> "subprocess.CompletedProcess[bytes]":
        """Run etcdctl."""
        command = ["etcdctl", f"--endpoints={self.url}", *self._client_flags, *args]
        environment = {**os.environ, "ETCDCTL_API": "3"}
        return subprocess.run(
            command, input=stdin, env=environment, capture_output=True, check=check, timeout=PATIENCE_S
        )

    def _answers(self) -> bool:
        assert self.process.poll() is None, f"etcd exited with {self.process.returncode}"
        reply = self.ctl("get", "any", "--dial-timeout=200ms", check=False)
        return reply.returncode == 0 or b"user name is empty" in reply.stderr

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def __enter__(self) -> "Etcd":
        return self.start()

    def __exit__(self, *_: object) -> None:
        self.kill()


@contextmanager
def etcd_members(folder: Path, count: int) -> Iterator[list[Etcd]]:
    """The members of one etcd, with its leader first."""
    peers = {f"etcd-{number}": f"http://127.0.0.1:{free_port()}" for number in range(count)}
    with ExitStack() as stack:
        members = [Etcd(folder / name, peers=peers) for name in peers]
        for member in members:
            stack.callback(member.spawn().kill)
        yield sorted(members, key=lambda member: not member.wait_until_ready().is_leader())
