"""Plays a launcher: it starts a job, takes hosts from it, adds others, and names the members of each term."""

import json
import os
import random
import signal
import sys
import time
from collections.abc import Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager, nullcontext
from dataclasses import asdict, dataclass, field

import embank
from testing.audit.cluster import BEACON, Cluster
from testing.audit.faults import Faults
from testing.audit.hosts import Host, Process, await_ready
from testing.audit.jobs.members import COLUMNS, IDS, WRITE_BOUND, MemberSeat, terms_file

HELD = embank.Staleness(read_bound=64, write_bound=WRITE_BOUND, adaptive=False)
EXACT = embank.Staleness(write_bound=WRITE_BOUND, slack=0.0)

_HOSTS = 3
_PATIENCE_S = 60.0


@dataclass
class _Life:
    """A host, from its start to its end."""

    number: int
    machine: Host
    trainers: list[Process] = field(default_factory=list)

    def send(self, number: int) -> None:
        """To its shared cache too."""
        agent = self.trainers[0].log.read_text().partition("ready")[2].partition("\n")[0].strip()
        if agent:
            os.kill(int(agent), number)
        for trainer in self.trainers:
            trainer.send(number)


class Launcher:
    def __init__(self, cluster: Cluster, draw: random.Random, *, synchronous: bool) -> None:
        self._cluster, self._draw, self._faults = cluster, draw, Faults(cluster)
        self._job, self._synchronous = f"changing-{draw.getrandbits(24)}", synchronous
        self._free = list(cluster.spare_hosts)
        self._members: list[_Life] = []
        self._log_starts: dict[Process, int] = {}
        self._term = self._lives = self._columns = 0

    def play(self, staleness: embank.Staleness) -> None:
        """Each way to lose a host once, half of them amid a fault of the servers."""
        with embank.connect(self._cluster.operator.address, timeout=_PATIENCE_S) as client:
            table = client.table(
                self._job, COLUMNS, optimizer=embank.Sgd(1.0), init=embank.Zeros(), staleness=staleness
            )
            self._fill_up()
            losses = [self._kill, self._pause, self._isolate, self._give_notice]
            for index, lose in enumerate(self._draw.sample(losses, len(losses))):
                time.sleep(self._draw.uniform(0, 0.3))
                victim = self._members.pop(self._draw.randrange(_HOSTS))
                self._forget_alarms()
                with lose(victim):
                    self._go_on_without_one(self._server_fault() if index % 2 else None)
                self._fill_up()
            self._close(self._members)
            with self._cluster.recorder.call("last rows", name=self._job) as got:
                got["values"] = table.read(IDS)[0]

    def _go_on_without_one(self, fault: AbstractContextManager[None] | None) -> None:
        """A fault strikes before the survivors regroup, so they cannot know the fate of their last round."""
        if self._synchronous:
            self._await("alarm", "misses a host")
        with fault or nullcontext():
            self._announce()
            time.sleep(self._draw.uniform(0.5, 3) if fault else 0)
        self._await("new term", "trains")
        self._cluster.operator.await_redundancy(self._cluster.supervise)

    def _server_fault(self) -> AbstractContextManager[None]:
        servers, trainers = self._cluster.servers, [it for life in self._members for it in life.trainers]
        if self._term % 8 < 4:
            return self._faults.lose_replies(servers, trainers)
        return self._faults.kill(self._draw.choice(servers))

    @contextmanager
    def _kill(self, life: _Life) -> Iterator[None]:
        with self._cluster.recorder.call("fault", name=f"kill {self._name(life)}", fault="kill"):
            life.send(signal.SIGKILL)
            for trainer in life.trainers:
                self._cluster.recorder.note("death", name=trainer.name)
                trainer.stop()
            yield
        self._free.append(life.machine)

    @contextmanager
    def _pause(self, life: _Life) -> Iterator[None]:
        with self._cluster.recorder.call("fault", name=f"pause {self._name(life)}", fault="pause"):
            life.send(signal.SIGSTOP)
            yield
            life.send(signal.SIGCONT)
        self._readmit(life)

    @contextmanager
    def _isolate(self, life: _Life) -> Iterator[None]:
        with self._faults.partition(life.trainers):
            yield
        self._readmit(life)

    @contextmanager
    def _give_notice(self, life: _Life) -> Iterator[None]:
        self._close([life])
        yield
        self._free.append(life.machine)

    def _readmit(self, life: _Life) -> None:
        """First it goes on in its old term for a while."""
        time.sleep(self._draw.uniform(0, 1.5))
        self._members.insert(self._draw.randrange(_HOSTS), life)

    def _fill_up(self) -> None:
        joining = []
        while len(self._members) < _HOSTS:
            self._lives += 1
            joining.append(_Life(self._lives, self._free.pop()))
            self._members.insert(self._draw.randint(0, len(self._members)), joining[-1])
        self._announce()
        for life in joining:
            trainers = 1 + life.number % 2
            life.trainers = [self._start(life, it, trainers) for it in range(trainers)]
        await_ready([it for life in joining for it in life.trainers])
        self._await("new term", "trains")

    def _start(self, life: _Life, trainer: int, trainers: int) -> Process:
        seat = MemberSeat(self._job, self._synchronous, life.number, trainer, trainers, self._columns)
        self._columns += 1
        out, name = self._cluster.plan.out, f"{self._name(life)}.trainer{trainer}"
        command = [sys.executable, "-m", "testing.audit", "member", str(out), "--name", name]
        command += ["--seat", json.dumps(asdict(seat)), "--address", self._cluster.operator.address]
        process = Process(name, life.machine, [*command, "--beacon", "{}:{}".format(*BEACON)], out / "logs")
        process.start()
        return process

    def _close(self, lives: Sequence[_Life]) -> None:
        trainers = [it for life in lives for it in life.trainers]
        for trainer in trainers:
            trainer.send(signal.SIGTERM)
        for trainer in trainers:
            if status := trainer.stop(number=0):
                self._cluster.recorder.note("exit", name=trainer.obituary(status), excused=False)

    def _forget_alarms(self) -> None:
        """The others may have missed a host of this term while it was starting."""
        self._log_starts = {it: len(it.log.read_text()) for life in self._members for it in life.trainers}

    def _announce(self) -> None:
        self._term += 1
        path = terms_file(self._cluster.plan.out, self._job)
        path.with_suffix(".new").write_text(json.dumps([self._term, [it.number for it in self._members]]))
        path.with_suffix(".new").replace(path)

    def _await(self, kind: str, words: str) -> None:
        """Until every member has said so of this term."""
        deadline, line = time.monotonic() + _PATIENCE_S, f"{words} in term {self._term}."
        with self._cluster.recorder.call(kind, name=f"{self._term} of {self._job}"):
            for trainer in [it for life in self._members for it in life.trainers]:
                while line not in trainer.log.read_text()[self._log_starts.get(trainer, 0) :]:
                    if time.monotonic() > deadline or trainer.exit_status() is not None:
                        raise RuntimeError(f"it never {words}: {trainer.obituary(trainer.exit_status())}")
                    time.sleep(0.02)

    def _name(self, life: _Life) -> str:
        return f"{self._job}.life{life.number}"
