"""Starts a job's processes, ends them, and starts the next attempt as a launcher would."""

import json
import signal
import subprocess
import sys
import time
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from dataclasses import asdict, dataclass, replace
from pathlib import Path

import numpy as np

import embank
from testing.audit import oracle, workers
from testing.audit.hosts import OPERATOR, Host, Network, Process, await_ready
from testing.audit.jobs.kinds import Attempt
from testing.audit.operations import EMBANK
from testing.audit.record import Recorder

_PATIENCE_S = 100.0
_CALM_RUN_S = 900.0


@dataclass(frozen=True)
class Site:
    """Where crews work, and where they report."""

    out: Path
    recorder: Recorder
    address: str
    beacon: str


class Team:
    """The processes of one attempt, which start at once.

    `hosts` has those whose members are to start, by their numbers. The onlooker's comes after the job's own.
    """

    def __init__(self, site: Site, attempt: Attempt, hosts: Mapping[int, Host]) -> None:
        self._site, self.attempt = site, attempt
        self.trainers = {
            place: self._start(attempt.who(*place), hosts[place[0]], "--place", *map(str, place))
            for place in attempt.places
            if place[0] in hosts
        }
        watched = not attempt.kind.is_brief and not attempt.calm
        outside = hosts.get(len(attempt.kind.layout))
        self._onlookers = [self._start(f"{attempt.name}-onlooker", outside)] if watched and outside else []
        self.agents: dict[int, int] = {}
        """The process id of each shared cache."""

    @property
    def processes(self) -> list[Process]:
        return [*self.trainers.values(), *self._onlookers]

    def on_host(self, host: int) -> list[Process]:
        return [process for place, process in self.trainers.items() if place[0] == host]

    def await_ready(self) -> None:
        await_ready(self.processes)
        for (host, _), process in self.trainers.items():
            if pid := process.log.read_text().partition("ready")[2].partition("\n")[0].strip():
                self.agents[host] = int(pid)

    def has_leavers(self) -> bool:
        return any("leaving" in process.log.read_text() for process in self.processes)

    def ask_to_finish(self) -> None:
        self.trainers[0, 0].send(signal.SIGUSR1)

    def abandon(self) -> None:
        """Tells everyone to leave at once, with no drain."""
        self._site.recorder.note("abandon", name=self.attempt.name)
        for process in self.trainers.values():
            process.send(signal.SIGTERM)

    def is_training(self) -> bool:
        return any(process.exit_status() is None for process in self.trainers.values())

    def await_end(self) -> None:
        """Returns when the trainers and their agents are gone."""
        note = self._site.recorder.note
        for process in self.processes:
            number = signal.SIGTERM if process in self._onlookers else 0
            if status := process.stop(number, _CALM_RUN_S if self.attempt.calm else _PATIENCE_S):
                note("exit", name=process.obituary(status), excused=False)
        deadline = time.monotonic() + _PATIENCE_S
        for host, pid in self.agents.items():
            while _runs(pid) and time.monotonic() < deadline:
                time.sleep(0.05)
            if _runs(pid):
                note("exit", name=f"the agent of {self.attempt.name}.host{host} never left", excused=False)

    def _start(self, name: str, host: Host, *flags: str) -> Process:
        site = self._site
        command = [sys.executable, "-m", "testing.audit", "train", str(site.out), "--name", name, *flags]
        command += ["--attempt", json.dumps(asdict(self.attempt))]
        command += ["--address", site.address, "--beacon", site.beacon]
        process = Process(name, host, command, site.out / "logs")
        process.start()
        return process


class Crew:
    """One job, through all its attempts."""

    def __init__(self, site: Site, network: Network, first: Attempt) -> None:
        self._site, self._next = site, first
        count = len(first.kind.layout) + 1
        self._hosts = {index: network.add_host(f"{first.job}-{index}") for index in range(count)}
        self._attempts: list[Attempt] = []
        self.team: Team

    def start(self) -> None:
        self.team = Team(self._site, self._next, self._hosts)
        self._attempts.append(self._next)
        self._next = replace(self._next, number=self._next.number + 1, late_host=None)

    def restart(self) -> None:
        """The new attempt does not wait for the old one's caches to leave."""
        old = self.team
        old.abandon()
        self.start()
        self.team.await_ready()
        self.close(old)

    def restart_with_late_host(self, host: int) -> None:
        """The attempt gets a new table with adaptive leases, whose young rows are nearly all peeked at."""
        while self._next.table == self.team.attempt.table or not self._next.bounds.adaptive:
            self._next = replace(self._next, number=self._next.number + 1)
        self._next = replace(self._next, late_host=host)
        self.restart()

    def close(self, team: Team) -> None:
        """Waits for an attempt's end, and records what it has left in the table."""
        team.await_end()
        read_table(self._site, team.attempt)

    def read_restored(self, checkpoint: int | str) -> None:
        for attempt in {each.table: each for each in self._attempts}.values():
            read_table(self._site, attempt, checkpoint)

    def repeat_calmly(self, address: str) -> list[Team]:
        """Starts each attempt that ought to be repeatable again, at full speed, on another cluster."""
        site = replace(self._site, address=address)
        chosen = [each for each in self._attempts if each.kind.is_repeated]
        return [Team(site, replace(attempt, calm=True), self._hosts) for attempt in chosen]


def read_table(site: Site, attempt: Attempt, restored: int | str | None = None) -> None:
    """Records what an attempt has left in its table, or what a restore has put there."""
    recorder, name = site.recorder, attempt.table
    facts = {"after": attempt.name} if restored is None else {"name": restored}

    def count() -> None:
        with recorder.call("count", table=name, **facts) as got:
            got["updates"] = client.table_stats(name)[1]

    with recorder.call("final read"), embank.connect(site.address, timeout=_PATIENCE_S) as client:
        rows = np.arange(attempt.rows)
        if attempt.kind.oracle == "counts":
            count()
            workers.fetch(recorder, "read", client.table(name), rows, attempt.unit, table=name, **facts)
            count()
        elif attempt.kind.oracle == "tally" and restored is None:
            with recorder.call("tally", table=name) as got:
                values = client.table(name).read(oracle.ids(rows))[0]
                got["extremes"] = values.min(axis=1), values.max(axis=1)
                got["updates"] = client.table_stats(name)[1]


@contextmanager
def calm_cluster(data: Path, shards: int, host: str = OPERATOR) -> Iterator[str]:
    """Yields its address. It has as many shards as the other, on fewer servers."""
    command = [*EMBANK, "up", "--servers", "2", "--shards", str(shards), "--data", str(data)]
    command += ["--listen", f"{host}:0", "--insecure"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as up:
        assert up.stdout
        try:
            yield next(line for line in up.stdout if line.startswith("ready")).split()[1]
        finally:
            up.terminate()


def _runs(pid: int) -> bool:
    """An agent that outlives its parent becomes our child, and stays as a zombie."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] != "Z"
    except OSError:
        return False
