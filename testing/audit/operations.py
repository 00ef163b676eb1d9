"""What an operator does and sees, with every act recorded."""

import itertools
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from typing import Any, TypeVar

import numpy as np

import embank
from testing.audit import oracle, workers
from testing.audit.record import Recorder

T = TypeVar("T")

EMBANK = [sys.executable, "-m", "embank"]

_RECOVERY_S = 60.0
_QUIET_S = 3.0
_PROBE_S = 10.0
_COMMAND_S = 120.0
_BURIED = 512
_NO_CACHE = embank.CacheConfig(bytes=0)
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
        self._batches_born = self._markers = 0

    def init(self, tolerate: int, full_copies: int) -> None:
        command = [
            *EMBANK,
            "init",
            self.address,
            "--tolerate",
            str(tolerate),
            "--full-copies",
            str(full_copies),
        ]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL, timeout=_COMMAND_S)

    def status(self) -> dict[str, Any]:
        with embank.connect(self.address, timeout=_PROBE_S) as client:
            return client.status()

    def await_redundancy(self, meanwhile: Callable[[], None] = lambda: None) -> None:
        """Returns once every shard has taken a new write and, after that, shows all its copies.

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

    def await_end_of_moves(self) -> None:
        """Returns once no shard has moved for longer than a server that has come back waits for its first."""
        deadline, last, since = time.monotonic() + _RECOVERY_S, None, 0.0
        while time.monotonic() < deadline:
            shards = [(it["epoch"], it["state"]) for it in self.status()["shards"]]
            if shards != last or any(state == "moving" for _, state in shards):
                last, since = shards, time.monotonic()
            elif time.monotonic() > since + _QUIET_S:
                return
            time.sleep(0.1)

    def await_relief(self, server_id: object) -> None:
        """Returns once no shard's commits wait for that server. If they still do in the end, it notes so."""
        deadline = time.monotonic() + _RECOVERY_S
        with suppress(NotRecovered), self.recorder.call("relief", name=f"of server {server_id}"):
            while any(server_id in it["in_sync"] for it in self.status()["shards"]):
                if time.monotonic() > deadline:
                    raise NotRecovered(f"after {_RECOVERY_S:g} s it still holds a shard")
                time.sleep(0.3)

    def await_copying(self) -> None:
        """Returns as soon as some shard is being copied, and notes it; or after a few seconds."""
        deadline = time.monotonic() + _PROBE_S / 2
        with embank.connect(self.address, timeout=_PROBE_S) as client:
            while time.monotonic() < deadline:
                states = {shard["state"] for shard in client.status()["shards"]}
                if copying := states & {"rebuilding", "moving"}:
                    return self.recorder.note("copying", name=min(copying))
                time.sleep(0.02)

    def await_epochs(self, count: int, after: Callable[[], T]) -> T:
        """Returns what `after` does, as soon as the shards have since begun so many epochs, or in seconds."""
        with embank.connect(self.address, timeout=_RECOVERY_S) as client:

            def epochs() -> int:
                return sum(shard["epoch"] for shard in client.status()["shards"])

            goal, result, deadline = epochs() + count, after(), time.monotonic() + _PROBE_S
            while time.monotonic() < deadline:
                if epochs() >= goal:
                    self.recorder.note("copying", name="a planned move")
                    break
                time.sleep(0.002)
            return result

    def watch_for_alarms(self, seconds: float) -> None:
        """Records each server that is taken for dead meanwhile, and each shard that loses its backup."""
        deadline = time.monotonic() + seconds
        with (
            embank.connect(self.address, timeout=_PROBE_S) as client,
            self.recorder.call("congestion") as got,
        ):
            up = {server["id"] for server in client.status()["servers"] if server["state"] == "up"}
            got["alarms"] = alarms = set()
            while time.monotonic() < deadline:
                status = client.status()
                alarms |= {
                    f"server {s['id']}" for s in status["servers"] if s["id"] in up and s["state"] != "up"
                }
                alarms |= {f"shard {s['id']}" for s in status["shards"] if s["state"] == "rebuilding"}
                time.sleep(0.1)

    def most_memory_used(self) -> int:
        return max(int(it["usage"]["memory_bytes"]) for it in self.status()["servers"] if it["state"] == "up")

    @contextmanager
    def filled_memory(self) -> Iterator[None]:
        """Grows a table until a server refuses it for lack of memory, and drops it after the block."""
        ids, gradients = np.arange(1024), np.ones((1024, 256), np.float32)
        with embank.connect(self.address, timeout=_RECOVERY_S) as client:
            client.table("filler", dim=256, optimizer=embank.Sgd(lr=1.0))
        with self.recorder.call("fill") as got:
            deadline = time.monotonic() + _RECOVERY_S
            while "name" not in got:
                if time.monotonic() > deadline:
                    raise RuntimeError("no server has refused a write for lack of memory")
                try:
                    with embank.connect(self.address, timeout=2.0, cache=_NO_CACHE) as client:
                        for _ in range(16):
                            ids += len(ids)
                            client.table("filler").update(ids, gradients)
                except embank.UpdatesLost as lost:
                    if isinstance(lost.reason, embank.Full):
                        got["name"] = f"until {lost.reason}"
                except embank.Unavailable:
                    continue
        yield
        with embank.connect(self.address, timeout=_RECOVERY_S) as client:
            client.drop_table("filler")

    @contextmanager
    def crowded_memory(self) -> Iterator[None]:
        """Reads a table of 68 MB round and round, which drives other rows out of a small memory."""
        batches, done = np.arange(1 << 16).reshape(-1, 512), threading.Event()

        def read_in_turn(table: embank.Table) -> None:
            for ids in itertools.takewhile(lambda _: not done.wait(0.005), itertools.cycle(batches)):
                if (table.read(ids)[0] != ids[:, None]).any():
                    raise RuntimeError("a row has come back from the disk with other values")

        with embank.connect(self.address, timeout=_RECOVERY_S, cache=_NO_CACHE) as client:
            table = client.table("crowd", dim=256, optimizer=embank.Sgd(lr=1.0))
            for ids in batches:
                table.overwrite(ids, np.repeat(ids[:, None], 256, axis=1).astype(np.float32))
            with ThreadPoolExecutor(1) as background:
                reading = background.submit(read_in_turn, table)
                try:
                    yield
                finally:
                    done.set()
                reading.result()
            up = [it for it in self.status()["servers"] if it["state"] == "up"]
            if sum(it["usage"]["rows_on_disk"] for it in up) < batches.size:
                raise RuntimeError("too few rows have left memory")
            client.drop_table("crowd")

    def lengthen_logs(self, size: float) -> None:
        """Pushes about `size` bytes of gradients to a few wide rows."""
        gradients = np.ones((len(_PROBE_IDS), 4096), np.float32)
        with embank.connect(self.address, timeout=_RECOVERY_S, cache=_NO_CACHE) as client:
            table = client.table("wide", dim=4096, optimizer=embank.Sgd(lr=1.0))
            for _ in range(int(size / gradients.nbytes)):
                table.update(_PROBE_IDS, gradients)
                table.flush()

    def add_marker(self) -> None:
        """Creates a table whose rows hold its number, which would show in another table that got its id."""
        number = self._markers = self._markers + 1
        with embank.connect(self.address, timeout=_RECOVERY_S) as client:
            table = _open_narrow(client, f"marker-{number}")
            table.update(_PROBE_IDS, np.full((len(_PROBE_IDS), 1), -number, np.float32))
            table.flush()

    def ask_for_next_marker(self, timeout: float) -> None:
        """While the map is in doubt this should be refused. If it is not, the marker will show any harm."""
        with suppress(embank.Unavailable), embank.connect(self.address, timeout=timeout) as client:
            _open_narrow(client, f"marker-{self._markers + 1}")

    def read_markers(self) -> None:
        with (
            embank.connect(self.address, timeout=_RECOVERY_S) as client,
            self.recorder.call("markers") as got,
        ):
            tables = {
                number: _open_narrow(client, f"marker-{number}") for number in range(1, self._markers + 1)
            }
            got["found"] = {number: set(table.read(_PROBE_IDS)[0].flat) for number, table in tables.items()}

    def bury_and_dig(self) -> None:
        """Writes a batch of rows, deletes half of each of two older ones, and reads all batches so far.

        A row so lives long enough to be saved in an extent, and nothing but a deletion may remove it.
        """
        born = self._batches_born = self._batches_born + 1
        rows = np.arange(born * _BURIED)
        ids, age, lifetime = oracle.ids(rows), born - 1 - rows // _BURIED, np.where(rows % 2, 2, 5)
        with embank.connect(self.address, timeout=_RECOVERY_S) as client, self.recorder.call("dig") as got:
            table = _open_narrow(client, "buried")
            table.update(ids[age == 0], np.full((_BURIED, 1), -1, np.float32))
            table.delete(ids[age == lifetime])
            values = table.read(ids)[0][:, 0]
            got["returned"] = np.flatnonzero((age >= lifetime) & (values != 0))
            got["vanished"] = np.flatnonzero((age < lifetime) & (values != 1))

    def rewrite_map(self) -> None:
        """The command is refused until every server has started."""
        deadline = time.monotonic() + _RECOVERY_S
        while time.monotonic() < deadline:
            with suppress(CommandFailed):
                return self.command("rewrite-map")
            time.sleep(1.0)
        self.command("rewrite-map")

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
            table = _open_narrow(client, "probe")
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
            if shard["state"] != "healthy"
            or len(up & {shard["primary"], *shard["in_sync"]}) <= status["tolerate"]
        ]
        return f"shards without all their copies: {short}" if short else ""


def _open_narrow(client: embank.Client, name: str) -> embank.Table:
    return client.table(name, dim=1, optimizer=embank.Sgd(lr=1.0), init=embank.Zeros())
