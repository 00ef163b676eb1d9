"""The faults. Each is a block: it strikes on entry, is healed on exit, and is recorded as one call."""

import random
import shutil
import signal
import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

from testing.audit.cluster import Cluster
from testing.audit.hosts import Process

Group = Sequence[Process]


class Faults:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster

    @contextmanager
    def kill(self, *nodes: Process) -> Iterator[None]:
        with self._down("kill", nodes, signal.SIGKILL):
            yield

    @contextmanager
    def terminate(self, node: Process) -> Iterator[None]:
        with self._down("terminate", [node], signal.SIGTERM):
            yield

    @contextmanager
    def kill_worker(self, role: str) -> Iterator[None]:
        worker = self._cluster.workers[role]
        with self._recorded("kill", [worker]):
            self._cluster.recorder.note("death", name=worker.name)
            worker.stop()
            yield
            self._cluster.start_workers(role)

    @contextmanager
    def pause(self, process: Process) -> Iterator[None]:
        with self._recorded("pause", [process], paused=process.name):
            process.send(signal.SIGSTOP)
            yield
            process.send(signal.SIGCONT)

    @contextmanager
    def starve(self, server: Process, freeze_s: float) -> Iterator[None]:
        """It runs for a quarter of the time, as under a tight limit on its CPU."""
        is_over = threading.Event()

        def stutter() -> None:
            while not is_over.wait(freeze_s / 3):
                server.send(signal.SIGSTOP)
                time.sleep(freeze_s)
                server.send(signal.SIGCONT)

        with self._recorded("starve", [server]), ThreadPoolExecutor(1) as background:
            background.submit(stutter)
            try:
                yield
            finally:
                is_over.set()

    @contextmanager
    def partition(self, side: Group, other: Group | None = None) -> Iterator[None]:
        """Nothing passes between `side` and `other`, which by default is everyone else."""
        other = self._others(side) if other is None else other
        with (
            self._recorded("partition", side, other),
            self._filtered(side, other, "drop"),
            self._filtered(other, side, "drop"),
        ):
            yield

    @contextmanager
    def one_way(self, senders: Group, receivers: Group) -> Iterator[None]:
        with self._recorded("one-way", senders, receivers), self._filtered(senders, receivers, "drop"):
            yield

    @contextmanager
    def lose_replies(self, senders: Group, receivers: Group) -> Iterator[None]:
        """Requests arrive, but any packet that carries an answer resets its connection instead."""
        with self._recorded("lose replies", senders, receivers):
            reset = "tcp flags & psh == psh numgen random mod 8 == 0 reject with tcp reset"
            with self._filtered(senders, receivers, reset):
                yield

    @contextmanager
    def lose_packets(self, group: Group, percent: int) -> Iterator[None]:
        others, drop = self._others(group), f"numgen random mod 100 < {percent} drop"
        with (
            self._recorded("lose packets", group),
            self._filtered(group, others, drop),
            self._filtered(self._cluster.processes, group, drop),
        ):
            yield

    @contextmanager
    def wipe(self, *nodes: Process) -> Iterator[None]:
        with self._down("wipe", nodes, signal.SIGKILL):
            for node in nodes:
                shutil.rmtree(self._data(node))
            yield

    def copy_disks(self, *nodes: Process) -> None:
        """Keeps for `roll_back` what snapshots of the running nodes' volumes would hold."""
        for node in nodes:
            node.send(signal.SIGSTOP)
            node.await_pause()
        for node in nodes:
            shutil.copytree(self._data(node), self._cluster.scratch / node.name)
        for node in nodes:
            node.send(signal.SIGCONT)

    @contextmanager
    def roll_back(self, *nodes: Process) -> Iterator[None]:
        with self._down("roll back", nodes, signal.SIGKILL):
            for node in nodes:
                shutil.rmtree(self._data(node))
                shutil.move(self._cluster.scratch / node.name, self._data(node))
            yield

    @contextmanager
    def corrupt(self, server: Process, draw: random.Random) -> Iterator[None]:
        """Damages any few of a stopped server's files, but for a harmless note and the held room."""
        with self._down("corrupt", [server], signal.SIGKILL):
            files = sorted(path for path in self._data(server).rglob("*") if path.is_file())
            files = [path for path in files if path.stat().st_size and path.name not in ("unsynced", "room")]
            for path in draw.sample(files, min(len(files), draw.randint(1, 4))):
                self._cluster.recorder.note("damage", name=f"{_damage(path, draw)} {path}")
            yield

    @contextmanager
    def fill_disk(self, server: Process) -> Iterator[None]:
        disk = self._cluster.disks[server.name]
        with self._recorded("fill disk", [server]):
            disk.fill()
            yield
            disk.free_space()

    @contextmanager
    def limit_memory(self, servers: Group, budget: int, min_in_memory: float = 1) -> Iterator[None]:
        """A budget is a flag, so setting it and lifting it each take a restart."""

        def restart(*flags: str) -> None:
            with self.kill(*servers):
                for server in servers:
                    server.more_flags = list(flags)

        with self._recorded("limit memory", servers):
            restart("--memory", f"{budget >> 20}MiB", "--min-in-memory", str(min_in_memory))
            yield
            restart()

    @contextmanager
    def congest(self, servers: Group, mbit_s: int) -> Iterator[None]:
        with self._recorded("congest", servers), ExitStack() as throttles:
            for server in servers:
                throttles.enter_context(server.host.throttled(mbit_s))
            yield

    def _data(self, server: Process) -> Path:
        return self._cluster.disks[server.name].data

    def _others(self, group: Group) -> Group:
        return [process for process in self._cluster.processes if process not in group]

    @contextmanager
    def _down(self, kind: str, nodes: Group, number: int) -> Iterator[None]:
        self._cluster.supervise()  # Or this fault would hide a crash that came before it.
        with self._recorded(kind, nodes):
            for node in nodes:
                node.send(number)
            for node in nodes:
                node.stop(number=0)
            yield
            for node in nodes:
                node.start()

    @contextmanager
    def _filtered(self, senders: Group, receivers: Group, action: str) -> Iterator[None]:
        with ExitStack() as heal:
            for host in dict.fromkeys(receiver.host for receiver in receivers):
                heal.callback(host.unfilter, host.filter(dict.fromkeys(s.host for s in senders), action))
            yield

    @contextmanager
    def _recorded(self, kind: str, *groups: Group, **facts: str) -> Iterator[None]:
        sides = (", ".join(p.name for p in g) if len(g) < 5 else f"{len(g)} hosts" for g in groups)
        name = f"{kind} {' | '.join(sides)}"
        with self._cluster.recorder.call("fault", name=name, fault=kind, **facts):
            yield


def _damage(path: Path, draw: random.Random) -> str:
    content = bytearray(path.read_bytes())
    # Files may be padded with zeros ahead of use, and damage there would test nothing.
    offset = int(draw.random() * len(content.rstrip(b"\0")))
    how = draw.choice(["flip", "flip", "zero", "cut", "delete"])
    match how:
        case "flip":
            content[offset] ^= 1 << draw.randrange(8)
        case "zero":
            content[offset : offset + 4096] = bytes(len(content[offset : offset + 4096]))
        case "cut":
            del content[offset:]
        case "delete":
            path.unlink()
            return how
    path.write_bytes(content)
    return f"{how} at {offset} of"
