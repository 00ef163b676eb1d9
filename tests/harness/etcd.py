"""A real etcd of one member."""

import os
import subprocess
from collections.abc import Sequence
from pathlib import Path

from harness.process import PATIENCE_S, free_port, wait_until


class Etcd:
    """Serves on loopback. `flags` go to etcd and `client_flags` to etcdctl, as TLS needs."""

    def __init__(self, data: Path, flags: Sequence[str] = (), client_flags: Sequence[str] = ()) -> None:
        self.data = data
        self.url = f"{'https' if flags else 'http'}://127.0.0.1:{free_port()}"
        self._client_flags = list(client_flags)
        peer = f"http://127.0.0.1:{free_port()}"
        self._command = [
            *("etcd", "--name=only", f"--data-dir={data}", f"--initial-cluster=only={peer}"),
            *(f"--listen-client-urls={self.url}", f"--advertise-client-urls={self.url}"),
            *(f"--listen-peer-urls={peer}", f"--initial-advertise-peer-urls={peer}", *flags),
        ]

    def start(self) -> "Etcd":
        path = self.data.with_suffix(".log")
        with path.open("ab") as log:
            self.process = subprocess.Popen(self._command, stdout=log, stderr=log)
        try:
            wait_until(self._answers, "etcd answers")
        except BaseException:
            self.kill()
            print(f"The end of etcd's log:\n{path.read_text()[-4000:]}")
            raise
        return self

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
