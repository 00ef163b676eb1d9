"""Starts the job, two parts of `embank serve` and the scorer, and strikes amid saves and roll-backs."""

import os
import random
import shutil
import signal
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from functools import partial
from pathlib import Path

import embank
from testing.audit.cluster import BEACON, Cluster
from testing.audit.faults import Faults
from testing.audit.hosts import OPERATOR, Host, Process, ThisMachine, await_ready
from testing.audit.operations import EMBANK
from testing.audit.saves import ledger

READERS = [f"{OPERATOR}:8001", f"{OPERATOR}:8002"]

_PATIENCE_S = 60.0


class SavingJob:
    def __init__(self, cluster: Cluster, draw: random.Random) -> None:
        self._cluster, self._draw, self._faults = cluster, draw, Faults(cluster)
        name = f"model-{draw.getrandbits(24)}"
        self._model = ledger.Model(cluster.models / name)
        self._call = partial(cluster.recorder.call, model=name)
        self._attempt = 0

    def fail_amid_saves(self) -> None:
        moments = ["save in the background", "save that waits", "publish in the background"]
        troubles: list[Callable[[], None]] = [partial(self._strike_a_write, it) for it in moments]
        self._play([*troubles, self._kill_a_reader, self._restart_amid_a_write])

    def fail_amid_roll_backs(self) -> None:
        self._play([self._kill_a_roll_back, self._strike_a_roll_back, self._roll_back_under_survivors])

    def _play(self, troubles: list[Callable[[], None]]) -> None:
        self._model.versions.mkdir(parents=True)
        self._readers = [self._start_reader(part) for part in range(len(READERS))]
        await_ready(self._readers)
        self._scorer = self._start("scorer", self._cluster.spare_hosts[1], "score")
        self._start_ranks()
        self._await_progress()
        for trouble in self._draw.sample(troubles, len(troubles)):
            trouble()
            self._await_progress()
        self._ranks[0].send(signal.SIGTERM)
        for rank in self._ranks:
            self._expect_exit(rank, 0, signal_number=0)
        for process in [self._scorer, *self._readers]:
            self._expect_exit(process, -signal.SIGKILL, signal.SIGKILL)
        with embank.connect(self._cluster.operator.address, timeout=_PATIENCE_S) as client:
            for table in self._model.tables:
                client.drop_table(table)
        shutil.rmtree(self._model.folder)

    def _strike_a_write(self, moment: str) -> None:
        self._await(self._ranks[0], moment)
        self._strike_a_server()

    def _strike_a_server(self) -> None:
        time.sleep(self._draw.uniform(0, 0.03))
        with self._server_fault():
            time.sleep(self._draw.uniform(0, 3))
        self._cluster.operator.await_redundancy(self._cluster.supervise)

    def _kill_a_reader(self) -> None:
        reader = self._draw.choice(self._readers)
        with self._call("reader's absence"):
            with self._faults.kill(reader):
                time.sleep(self._draw.uniform(0, 3))
            await_ready([reader])

    def _restart_amid_a_write(self) -> None:
        self._await(self._ranks[0], "in the background")
        time.sleep(self._draw.uniform(0, 0.05))
        with self._ranks_killed():
            self._start_ranks()

    def _kill_a_roll_back(self) -> None:
        with self._ranks_killed():
            self._look_at_tables("rows before")
            self._start_ranks("--far-back")
        self._await_loading()
        time.sleep(self._draw.uniform(0, 0.03))
        with self._ranks_killed():
            self._look_at_tables("rows after")
            self._start_ranks()

    def _strike_a_roll_back(self) -> None:
        with self._ranks_killed():
            self._start_ranks("--far-back")
        self._await_loading()
        self._strike_a_server()

    def _roll_back_under_survivors(self) -> None:
        """They stop saving first, since only one job may write to a place."""
        survivors = self._ranks
        self._await(survivors[0], "only training", after=partial(survivors[0].send, signal.SIGUSR1))
        with self._call("end of attempt", attempt=self._attempt):
            self._start_ranks()
            for rank in survivors:
                self._expect_exit(rank, 1, signal_number=0)

    def _server_fault(self) -> AbstractContextManager[None]:
        faults, servers = self._faults, self._cluster.servers
        one = self._draw.choice(servers)
        losses = [faults.kill(one), faults.wipe(one), faults.kill(*servers), faults.terminate(one)]
        silences = [faults.pause(one), faults.partition([one]), faults.lose_replies(servers, self._ranks)]
        return self._draw.choice(losses + silences)

    @contextmanager
    def _ranks_killed(self) -> Iterator[None]:
        name = f"kill the ranks of {self._model.name}"
        with (
            self._call("end of attempt", attempt=self._attempt),
            self._call("fault", name=name, fault="kill"),
        ):
            for rank in self._ranks:
                rank.stop()
            yield

    def _look_at_tables(self, kind: str) -> None:
        for table in self._model.tables:
            with (
                self._call(kind, name=table) as got,
                embank.connect(self._cluster.operator.address, timeout=_PATIENCE_S) as client,
            ):
                got["found"] = ledger.read_all(client, table)

    def _await_loading(self) -> None:
        """The ranks are still importing PyTorch, so this opens a table before they roll it back."""
        deadline = time.monotonic() + _PATIENCE_S
        with (
            suppress(embank.TableDropped),
            embank.connect(self._cluster.operator.address, timeout=_PATIENCE_S) as client,
        ):
            table = client.table(self._model.tables[0])
            last = max(it["id"] for it in client.status()["tables"])
            while time.monotonic() < deadline:
                if any(it["loading"] and it["id"] > last for it in client.status()["tables"]):
                    return
                table.read([0])  # It raises if the roll-back is over already.
                time.sleep(0.002)
            raise RuntimeError("no roll-back has begun")

    def _await_progress(self) -> None:
        """The three waits run side by side, once PyTorch is loaded."""
        await_ready(self._ranks)
        saved = partial(self._await, self._ranks[0], "save has ended")
        published = partial(self._await, self._ranks[0], "publish has ended", after=saved)
        self._await(self._scorer, "a new version is served", after=published)

    def _await(self, process: Process, words: str, after: Callable[[], None] = lambda: None) -> None:
        """Until it says so once more."""
        times = process.log.read_text().count(words)
        after()
        deadline = time.monotonic() + _PATIENCE_S
        while process.log.read_text().count(words) == times:
            if time.monotonic() > deadline or process.exit_status() is not None:
                raise RuntimeError(f"it never said '{words}': {process.obituary(process.exit_status())}")
            time.sleep(0.005)

    def _expect_exit(self, process: Process, expected: int, signal_number: int) -> None:
        if (status := process.stop(signal_number)) != expected:
            self._cluster.recorder.note("exit", name=process.obituary(status), excused=False)

    def _start_ranks(self, *flags: str) -> None:
        self._attempt += 1
        host, attempt = self._cluster.spare_hosts[0], str(self._attempt)
        self._ranks = [
            self._start(f"attempt{attempt}.rank{rank}", host, "rank", attempt, str(rank), *flags)
            for rank in range(ledger.RANKS)
        ]

    def _start_reader(self, part: int) -> Process:
        command = [*EMBANK, "serve", str(self._model.versions), "--part", f"{part}/{len(READERS)}"]
        command += ["--peers", ",".join(READERS), "--threads", "2"]
        if self._cluster.plan.is_secured:
            command += ["--token-file", str(Path(os.environ["EMBANK_TLS_CA"]).with_name("reader-token"))]
        else:
            command += ["--insecure"]
        return self._spawn(f"reader{part}", ThisMachine(), command)

    def _start(self, name: str, host: Host, verb: str, *arguments: str) -> Process:
        command = [sys.executable, "-m", "testing.audit", verb, str(self._cluster.plan.out), *arguments]
        command += ["--name", f"{self._model.name}.{name}", "--folder", str(self._model.folder)]
        command += ["--address", self._cluster.operator.address, "--beacon", "{}:{}".format(*BEACON)]
        return self._spawn(name, host, command)

    def _spawn(self, name: str, host: Host, command: list[str]) -> Process:
        process = Process(f"{self._model.name}.{name}", host, command, self._cluster.plan.out / "logs")
        process.start()
        return process
