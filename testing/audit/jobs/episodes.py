"""The scenarios in which a job's own members fail. `pause_host:free` pauses a host of the job `free`."""

import os
import random
import signal
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager

import numpy as np

import embank
from testing.audit import oracle
from testing.audit.cluster import Cluster
from testing.audit.faults import Faults
from testing.audit.hosts import Process
from testing.audit.jobs.trainers import Passage, gate_file
from testing.audit.liveness import SLACK_S

_TROUBLES = ["pause_trainer", "pause_host", "isolate_host", "kill_trainer", "kill_agent", "kill_host"]
_TROUBLES += ["kill_amid_failover", "kill_beside_pause"]

SCENARIOS = [
    *(f"{trouble}:{job}" for job in ("leased", "free") for trouble in _TROUBLES),
    *("pause_host:exact", "pause_trainer:repeatable", "isolate_host:repeatable", "pause_trainer:solo"),
    *("isolate_host:joint", "kill_trainer:joint", "kill_agent:joint"),
    *("kill_amid_failover:fading", "pause_host:fading", "kill_agent:fading_free", "isolate_host:fading_free"),
    *("pause_trainer:admitting", "isolate_host:rough", "kill_trainer:rough"),
    *("linger:free", "kill_beside_lingerer:leased", "kill_after_a_peek:leased"),
    *("pause_trainer:windowed", "isolate_host:windowed", "pause_host:windowed_counts"),
    *("kill_trainer:windowed_counts", "kill_host:windowed_counts", "kill_amid_failover:windowed_counts"),
    *("fail_over_amid_entering:windowed", "fail_over_amid_leaving:windowed"),
    *("kill_amid_entering:windowed_counts", "kill_amid_leaving:windowed_counts"),
]

_PATIENCE_S = 30.0


class JobEpisode:
    """Every public method but `play` is a scenario. `draw` makes all its choices."""

    def __init__(self, cluster: Cluster, draw: random.Random, job: str) -> None:
        self._cluster, self._draw, self._faults = cluster, draw, Faults(cluster)
        self._crew = cluster.crews[job]
        self._team, self._attempt = self._crew.team, self._crew.team.attempt
        self._any_host = draw.randrange(len(self._attempt.kind.layout))
        self._shared_host = draw.choice(sorted(self._team.agents))
        self._trainer = draw.choice(self._team.on_host(self._shared_host))

    def play(self, name: str) -> None:
        getattr(self, name)()
        if name.startswith("kill"):
            self._crew.restart()

    def pause_trainer(self) -> None:
        self._hold("pause_trainer", self._shared_host, self._faults.pause(self._trainer), self._trainer)

    def pause_host(self) -> None:
        self._hold("pause_host", self._any_host, self._paused(self._any_host))

    def isolate_host(self) -> None:
        fault = self._faults.partition(self._team.on_host(self._any_host))
        self._hold("isolate_host", self._any_host, fault)

    def kill_trainer(self) -> None:
        fault = self._killed(self._shared_host, [self._trainer], cache=False)
        self._hold("kill_trainer", self._shared_host, fault, self._trainer)

    def kill_agent(self) -> None:
        self._hold("kill_agent", self._shared_host, self._killed(self._shared_host, [], cache=True))

    def kill_host(self) -> None:
        fault = self._killed(self._any_host, self._team.on_host(self._any_host), cache=True)
        self._hold("kill_host", self._any_host, fault)

    def kill_amid_failover(self) -> None:
        """A host leaves while it cannot know whether its last round was logged, and the primary dies."""
        cluster, faults = self._cluster, self._faults
        server = self._draw.choice(cluster.servers)
        with cluster.recorder.call("episode", name=f"kill_amid_failover:{self._attempt.job}"):
            with faults.one_way([server], list(self._team.trainers.values())):
                time.sleep(self._draw.uniform(0.1, 0.5))
                with self._killed(self._shared_host, [self._trainer], cache=False):
                    time.sleep(self._draw.uniform(0, 2))
                with faults.kill(server):
                    time.sleep(self._draw.uniform(0, 3))
            cluster.operator.await_redundancy(cluster.supervise)

    def kill_after_a_peek(self) -> None:
        """A cut-off primary answers peeks at a round that it cannot commit. Its heir never gets one part."""
        cluster, host = self._cluster, self._any_host
        server = self._draw.choice(cluster.servers)
        with cluster.recorder.call("episode", name=f"kill_after_a_peek:{self._attempt.job}"):
            with self._faults.partition([server], [node for node in cluster.nodes if node is not server]):
                time.sleep(0.3)
                with self._killed(host, self._team.on_host(host), cache=True):
                    time.sleep(SLACK_S)
            cluster.operator.await_redundancy(cluster.supervise)

    def kill_beside_pause(self) -> None:
        """A host gives up on a round and leaves. Then the host that it waited for wakes."""
        sleeper = (self._shared_host + 1) % len(self._attempt.kind.layout)
        facts = {"name": f"kill_beside_pause:{self._attempt.job}", "worker": self._attempt.name}
        with self._cluster.recorder.call("episode", **facts):
            with self._paused(sleeper):
                time.sleep(0.5)
                with self._killed(self._shared_host, [self._trainer], cache=False):
                    time.sleep(self._attempt.timeout + 0.5)
            time.sleep(1.0)

    def linger(self) -> None:
        """The rows that were gathered for a trainer's next lookup fall more than R behind before it asks."""
        cluster, attempt = self._cluster, self._attempt
        facts = {"name": f"linger:{attempt.job}", "worker": self._name(self._any_host)}
        with (
            embank.connect(cluster.operator.address, timeout=_PATIENCE_S) as client,
            cluster.recorder.call("episode", **facts),
            self._lingering(self._any_host),
        ):
            table, hot = client.table(attempt.table), oracle.ids(np.arange(oracle.HOT_ROWS))
            bound = table.read(hot)[1] + attempt.bounds.read_bound
            _wait_until(lambda: bool((table.read(hot)[1] > bound).all()))
            time.sleep(SLACK_S)  # For the onlooker to see it, and for `max_read_delay` to pass.

    def kill_beside_lingerer(self) -> None:
        """As `kill_beside_pause`, but the late host peeks at the leaver's rows while its writer is open.

        A trainer that lingers is in no call, so no timeout makes it skip its lookups. And the leaver's other
        trainer is paused, so that it cannot close their cache.
        """
        late = self._attempt.kind.layout.index(1)
        self._crew.restart_with_late_host(late)
        self._team, self._attempt = self._crew.team, self._crew.team.attempt
        victim, survivor = self._team.on_host(self._shared_host)
        facts = {"name": f"kill_beside_lingerer:{self._attempt.job}", "worker": self._attempt.name}
        with self._cluster.recorder.call("episode", **facts):
            time.sleep(SLACK_S)
            with self._faults.pause(survivor):
                with self._killed(self._shared_host, [victim], cache=False):
                    time.sleep(self._attempt.timeout + SLACK_S)
                self._team.on_host(late)[0].send(signal.SIGUSR2)
                time.sleep(SLACK_S)

    def fail_over_amid_entering(self) -> None:
        self._strike_amid("entering", kills_host=False)

    def fail_over_amid_leaving(self) -> None:
        self._strike_amid("leaving", kills_host=False)

    def kill_amid_entering(self) -> None:
        self._strike_amid("entering", kills_host=True)

    def kill_amid_leaving(self) -> None:
        self._strike_amid("leaving", kills_host=True)

    def _strike_amid(self, passage: Passage, kills_host: bool) -> None:
        """Entering and leaving windows take milliseconds, so a paused server holds the job in the middle."""
        cluster, host = self._cluster, self._any_host
        server = self._draw.choice([each for holders in cluster.holders().values() for each in holders])
        gate = gate_file(cluster.plan.out, self._attempt, passage)
        name = f"{'kill' if kills_host else 'fail_over'}_amid_{passage}:{self._attempt.job}"
        with cluster.recorder.call("episode", name=name):
            gate.touch()
            _wait_until(lambda: bool(gate.read_text()))
            time.sleep(0.2)  # For the other trainers.
            if gate.read_text():
                cluster.recorder.note("copying", name=f"{passage} windows")
            gate.unlink()
            time.sleep(self._draw.uniform(0, 0.01))
            with self._faults.pause(server):
                time.sleep(0.2)
                if kills_host:
                    with self._killed(host, self._team.on_host(host), cache=True):
                        time.sleep(self._draw.uniform(0, 0.3))
                with self._faults.kill(server):
                    time.sleep(self._draw.uniform(0, 3))
            cluster.operator.await_redundancy(cluster.supervise)

    def _hold(
        self, name: str, host: int, fault: AbstractContextManager[object], trainer: Process | None = None
    ) -> None:
        """A synchronous job may wait for its troubled host. Nobody else may."""
        cluster, attempt = self._cluster, self._attempt
        facts = {
            "worker": attempt.name if attempt.kind.synchronous else self._name(host),
            "place": next((at for at, each in self._team.trainers.items() if each is trainer), (host, None)),
            "trouble": name,
        }
        with cluster.recorder.call("episode", name=f"{name}:{attempt.job}", **facts):
            with fault, cluster.recorder.call("absence", **facts):
                time.sleep(SLACK_S + 2)
            cluster.operator.await_redundancy(cluster.supervise)

    @contextmanager
    def _paused(self, host: int) -> Iterator[None]:
        name = self._name(host)
        with self._cluster.recorder.call("fault", name=f"pause {name}", fault="pause", paused=name):
            self._signal(host, signal.SIGSTOP)
            yield
            self._signal(host, signal.SIGCONT)

    @contextmanager
    def _lingering(self, host: int) -> Iterator[None]:
        trainer = self._team.on_host(host)[0]
        times = trainer.log.read_text().count("lingering")
        trainer.send(signal.SIGUSR2)
        _wait_until(lambda: trainer.log.read_text().count("lingering") > times)
        yield
        trainer.send(signal.SIGUSR2)

    def _signal(self, host: int, number: int) -> None:
        for process in self._team.on_host(host):
            process.send(number)
        self._signal_agent(host, number)

    def _signal_agent(self, host: int, number: int) -> None:
        if host in self._team.agents:
            os.kill(self._team.agents[host], number)

    @contextmanager
    def _killed(self, host: int, trainers: Sequence[Process], cache: bool) -> Iterator[None]:
        recorder, name = self._cluster.recorder, self._name(host)
        victims = [*(each.name for each in trainers), *[f"the cache of {name}"] * cache]
        with recorder.call("fault", name=f"kill {', '.join(victims)}", fault="kill"):
            recorder.note("abandon", name=self._attempt.name)
            for process in trainers:
                recorder.note("death", name=process.name)
            if cache:
                recorder.note("cache death", name=name)
                self._signal_agent(host, signal.SIGKILL)
            for process in trainers:
                process.stop()
            yield

    def _name(self, host: int) -> str:
        return f"{self._attempt.name}.host{host}"


def _wait_until(condition: Callable[[], bool]) -> None:
    """Gives up in the end, since a job may have ended. The rules judge what did happen."""
    deadline = time.monotonic() + _PATIENCE_S
    while not condition() and time.monotonic() < deadline:
        time.sleep(0.05)
