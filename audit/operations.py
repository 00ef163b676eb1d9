"""What an operator does and sees, with every act recorded."""

import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Any

import numpy as np

import embank
from audit import oracle, workers
from audit.record import Recorder

EMBANK = [sys.executable, "-m", "embank"]

_RECOVERY_S = 60.0
_PROBE_S = 10.0
_COMMAND_S = 120.0
_PROBE_IDS = np.arange(256, dtype=np.uint64)  # Enough to fall on every shard.


class CommandFailed(Exception):
    pass


class NotRecovered(Exception):
    pass


class Operator:
    """Operates the cluster at `address`, which has `servers` servers when it is whole."""

    def __init__(self, recorder: Recorder, address: str, servers: int, checkpoints: str) -> None:
        self.recorder, self.address = recorder, address
        self._servers, self._checkpoints = servers, checkpoints
        self._attempts = 0
        self._saved: list[str] = []

    def status(self) -> dict[str, Any]:
        with embank.connect(self.address, timeout=_PROBE_S) as client:
            return client.status()

    def await_redundancy(self, meanwhile: Callable[[], None] = lambda: None) -> None:
        """Returns once every shard has taken a new write and, after that, shows two copies.

        The write comes first because a status may be older than the fault.
        """
        with self.recorder.call("recovery"):
            deadline = time.monotonic() + _RECOVERY_S
            written, trouble = False, ""
            while time.monotonic() < deadline:
                meanwhile()
                try:
                    written = written or self._probe()
                    if not (trouble := self._shortfall(self.status())):
                        return
                except (embank.Unavailable, embank.UpdatesLost) as error:
                    trouble = str(error)
                time.sleep(0.3)
            raise NotRecovered(f"after {_RECOVERY_S:g} s: {trouble}")

    def drain(self, server: Any) -> None:
        with suppress(CommandFailed), self.recorder.call("drain", name=server):
            self._command("drain", str(server))

    def undo_drain(self, server: Any) -> None:
        self._command("drain", str(server), "--undo")

    def checkpoint(self) -> bool:
        """Tries to save one. A fault may make it fail, but one that succeeds must be right."""
        self._attempts += 1
        name = f"checkpoint-{self._attempts}"
        with suppress(CommandFailed), self.recorder.call("checkpoint", name=name):
            self._command("checkpoint", f"{self._checkpoints}/{name}")
            self._saved.append(name)
        return name in self._saved

    def read_everything(self, bounds: oracle.Bounds) -> None:
        with self.recorder.call("final read"):
            workers.read_everything(self.recorder, self.address, bounds)

    def restore_each(self, bounds: oracle.Bounds, settle_s: float) -> None:
        """Restores every checkpoint in turn, giving old workers time to spoil the first."""
        for name in self._saved:
            with self.recorder.call("restore", name=name):
                self._command("restore", f"{self._checkpoints}/{name}", "--overwrite")
            time.sleep(settle_s if name == self._saved[0] else 0)
            with self.recorder.call("final read"):
                workers.read_everything(self.recorder, self.address, bounds, name=name)

    def _probe(self) -> bool:
        with embank.connect(self.address, timeout=_PROBE_S) as client:
            table = client.table("probe", dim=1, optimizer=embank.Sgd(lr=1.0), init=embank.Zeros())
            table.update(_PROBE_IDS, np.ones((len(_PROBE_IDS), 1), np.float32))
            table.flush()
        return True

    def _shortfall(self, status: dict[str, Any]) -> str:
        up = {server["id"] for server in status["servers"] if server["state"] == "up"}
        if len(up) != self._servers:
            states = {server["id"]: server["state"] for server in status["servers"]}
            return f"{len(up)} of {self._servers} servers are up: {states}"
        short = [
            shard
            for shard in status["shards"]
            if shard["state"] != "healthy" or len(up & {shard["primary"], *shard["in_sync"]}) < 2
        ]
        return f"shards without two copies: {short}" if short else ""

    def _command(self, verb: str, *arguments: str) -> str:
        command = [*EMBANK, verb, self.address, *arguments]
        try:
            done = subprocess.run(command, capture_output=True, text=True, timeout=_COMMAND_S, check=False)
        except subprocess.TimeoutExpired as error:
            raise CommandFailed(f"embank {verb} took over {_COMMAND_S:g} s") from error
        if done.returncode:
            raise CommandFailed(f"embank {verb}: {done.stderr.strip()[-500:]}")
        return done.stdout
