"""What an operator does and sees, with every act recorded."""

import subprocess
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Any

import numpy as np

import embank
from testing.audit import oracle, workers
from testing.audit.record import Recorder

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
    """Operates the cluster at `address`, which is whole with exactly `servers` servers, if that is given."""

    def __init__(self, recorder: Recorder, address: str, servers: int | None, checkpoints: str) -> None:
        self.recorder, self.address = recorder, address
        self._servers, self._checkpoints = servers, checkpoints
        self.saved: list[int] = []
        """The checkpoints that were taken."""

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

    def await_copying(self) -> None:
        """Returns as soon as some shard is being copied, and notes it; or after a few seconds."""
        deadline = time.monotonic() + _PROBE_S / 2
        with embank.connect(self.address, timeout=_PROBE_S) as client:
            while time.monotonic() < deadline:
                states = {shard["state"] for shard in client.status()["shards"]}
                if copying := states & {"rebuilding", "moving"}:
                    return self.recorder.note("copying", name=min(copying))
                time.sleep(0.02)

    def command(self, verb: str, *arguments: object) -> None:
        words = [str(argument) for argument in arguments]
        with self.recorder.call(verb, name=" ".join(words)):
            command = [*EMBANK, verb, self.address, *words]
            done = subprocess.run(command, capture_output=True, text=True, timeout=_COMMAND_S, check=False)
            if done.returncode:
                raise CommandFailed(done.stderr.strip()[-500:])

    def checkpoint(self) -> bool:
        """Tries to save one, on top of the last. A fault may make it fail, but not be wrong."""
        with (
            suppress(embank.Unavailable),
            embank.connect(self.address, timeout=_RECOVERY_S) as client,
            self.recorder.call("checkpoint") as got,
        ):
            got["name"] = client.checkpoint(self._checkpoints, progress=False).id
            self.saved.append(got["name"])
            return True
        return False

    def restore(self, checkpoint: int) -> None:
        with (
            embank.connect(self.address, timeout=_RECOVERY_S) as client,
            self.recorder.call("restore", name=checkpoint),
        ):
            client.restore(self._checkpoints, checkpoint=checkpoint, overwrite=True, progress=False)

    def read_everything(self, bounds: oracle.Bounds, restored: int | str | None = None) -> None:
        facts = {} if restored is None else {"name": restored}
        with self.recorder.call("final read"):
            workers.read_everything(self.recorder, self.address, bounds, **facts)

    def _probe(self) -> bool:
        with embank.connect(self.address, timeout=_PROBE_S) as client:
            table = client.table("probe", dim=1, optimizer=embank.Sgd(lr=1.0), init=embank.Zeros())
            table.update(_PROBE_IDS, np.ones((len(_PROBE_IDS), 1), np.float32))
            table.flush()
        return True

    def _shortfall(self, status: dict[str, Any]) -> str:
        up = {server["id"] for server in status["servers"] if server["state"] == "up"}
        if self._servers not in (None, len(up)):
            states = {server["id"]: server["state"] for server in status["servers"]}
            return f"{len(up)} of {self._servers} servers are up: {states}"
        short = [
            shard
            for shard in status["shards"]
            if shard["state"] != "healthy" or len(up & {shard["primary"], *shard["in_sync"]}) < 2
        ]
        return f"shards without two copies: {short}" if short else ""
