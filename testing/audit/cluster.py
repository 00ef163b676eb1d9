"""A production-shaped cluster on private hosts: etcd, coordinators, servers and their workers."""

import json
import signal
import sys
from collections.abc import Sequence
from dataclasses import asdict
from pathlib import Path

from testing.audit import fleeting, oracle, workers
from testing.audit.hosts import OPERATOR, Disk, Host, Network, Process, await_ready
from testing.audit.jobs.crew import Crew, Site
from testing.audit.jobs.kinds import Attempt
from testing.audit.operations import EMBANK, Operator
from testing.audit.record import Recorder

SERVERS = 4
SHARDS = 8
BEACON = (OPERATOR, 7100)

_PORT = 7000


class Cluster:
    """Owns every process of a run. Nothing is started until `start`."""

    def __init__(
        self,
        out: Path,
        network: Network,
        recorder: Recorder,
        bounds: oracle.Bounds,
        seed: int,
        load_factor: float,
        jobs: Sequence[str],
        retention: bool,
    ) -> None:
        self._out, self._logs, self._network = out, out / "logs", network
        self._logs.mkdir()
        self._workload = ["--bounds", json.dumps(asdict(bounds)), "--load-factor", str(load_factor)]
        self._seed, self._bounds = seed, bounds
        self.retention = retention
        """Whether the table of `fleeting.py` is trained too."""
        self._writers = 0
        self._fleeting_writers = iter(range(oracle.WRITERS))
        self._lives = 0
        self.recorder = recorder
        self.scratch = Disk(out / "disks" / "scratch").data
        """Memory for checkpoints and copies of disks."""
        self.scratch.mkdir()
        self.disks: dict[str, Disk] = {}
        self.etcd = self._add_etcd(self._hosts("etcd", 3))
        self.coordinators = [self._coordinator(host) for host in self._hosts("coordinator", 2)]
        address = ",".join(f"{each.host.address}:{_PORT}" for each in self.coordinators)
        checkpoints = f"file://{self.scratch}/checkpoints"
        # Servers with a root write checkpoints themselves; others relay them through the caller.
        self._checkpoint_flags = ["--checkpoint-root", checkpoints] if seed % 3 else []
        self.operator = Operator(recorder, address, SERVERS, checkpoints)
        self.servers = [self._server(host) for host in self._hosts("server", SERVERS)]
        self.workers: dict[str, Process] = {}
        """The living worker in each role."""
        self._roles = [*workers.ROLES, *(fleeting.ROLES if retention else [])]
        self._worker_hosts = {role: self._network.add_host(role) for role in self._roles}
        site = Site(out, recorder, address, f"{BEACON[0]}:{BEACON[1]}")
        self.crews = {job: Crew(site, network, Attempt(job, 0, seed, load_factor)) for job in jobs}

    @property
    def nodes(self) -> list[Process]:
        return [*self.etcd, *self.coordinators, *self.servers]

    @property
    def processes(self) -> list[Process]:
        return [*self.nodes, *self.clients]

    @property
    def clients(self) -> list[Process]:
        members = [process for crew in self.crews.values() for process in crew.team.processes]
        return [*self.workers.values(), *members]

    @property
    def spare_writers(self) -> int:
        return oracle.WRITERS - self._writers

    def start(self) -> None:
        for node in self.nodes:
            node.start()
        self.operator.await_redundancy()
        if self.retention:
            fleeting.set_retention(self.recorder, self.operator.address, self._bounds, fleeting.RETENTION)
        self.start_workers(*self._roles)
        for crew in self.crews.values():
            crew.start()
            crew.team.await_ready()

    def start_background_workers(self, size: int) -> None:
        """Adds workers that no fault touches, on a host of their own."""
        command = [sys.executable, "-m", "testing.audit", "background", self.operator.address, str(size)]
        background = Process("background", self._network.add_host("background"), command, self._logs)
        background.start()
        await_ready([background])

    def start_workers(self, *roles: str) -> None:
        """Starts a new worker in each role, and waits until they have opened their tables."""
        for role in roles:
            self._lives += 1
            name = f"{role}-{self._lives}"
            command = [sys.executable, "-m", "testing.audit", "work", str(self._out), role, *self._workload]
            command += ["--name", name, "--seed", str(1000 * self._seed + self._lives)]
            command += ["--address", self.operator.address, "--beacon", f"{BEACON[0]}:{BEACON[1]}"]
            if role in workers.TRAINERS:
                assert self.spare_writers, "the counter table has no columns left for another trainer"
                command += ["--writer", str(self._writers)]
                self._writers += 1
            elif role in fleeting.TRAINERS:
                command += ["--writer", str(next(self._fleeting_writers))]
            self.workers[role] = Process(name, self._worker_hosts[role], command, self._logs)
            self.workers[role].start()
        await_ready([self.workers[role] for role in roles])

    def stop_workers(self, *roles: str) -> None:
        """Lets workers flush and leave."""
        leaving = [self.workers.pop(role) for role in roles]
        for worker in leaving:
            worker.send(signal.SIGTERM)
        for worker in leaving:
            if status := worker.stop(number=0):
                self._note_exit(worker, status, excused=False)

    def replace_leavers(self) -> None:
        """A worker leaves once it has reported lost updates. The load must not leave with it."""
        left = [role for role, worker in self.workers.items() if "leaving" in worker.log.read_text()]
        self.stop_workers(*left)
        self.start_workers(*left)
        for crew in self.crews.values():
            if crew.team.has_leavers():
                crew.restart()

    def supervise(self, excused: Process | None = None) -> None:
        """Restarts nodes that have stopped by themselves, as any service manager would."""
        for node in self.nodes:
            if node.exit_status() is not None:
                self._note_exit(node, node.stop(), excused=node is excused)
                node.start()

    def server_id(self, server: Process) -> object:
        listed = self.operator.status()["servers"]
        address = f"{server.host.address}:{_PORT}"
        return next(s["id"] for s in listed if s["address"] == address and s["state"] == "up")

    def holders(self) -> dict[int, list[Process]]:
        """The servers that hold each shard."""
        status = self.operator.status()
        at = {f"{server.host.address}:{_PORT}": server for server in self.servers}
        by_id = {listed["id"]: at[listed["address"]] for listed in status["servers"]}
        return {shard["id"]: [by_id[each] for each in shard["in_sync"]] for shard in status["shards"]}

    def _note_exit(self, process: Process, status: int | None, excused: bool) -> None:
        self.recorder.note("exit", name=process.obituary(status), excused=excused)

    def _hosts(self, kind: str, count: int) -> list[Host]:
        return [self._network.add_host(f"{kind}-{index}") for index in range(count)]

    def _add_disk(self, host: Host) -> Path:
        self.disks[host.name] = Disk(self._out / "disks" / host.name)
        return self.disks[host.name].data

    def _add_etcd(self, hosts: list[Host]) -> list[Process]:
        members = ",".join(f"{host.name}=http://{host.address}:2380" for host in hosts)
        processes = []
        for host in hosts:
            peer, client = f"http://{host.address}:2380", f"http://{host.address}:2379"
            command = ["etcd", "--name", host.name, "--data-dir", str(self._add_disk(host))]
            command += ["--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer]
            command += ["--listen-client-urls", client, "--advertise-client-urls", client]
            command += ["--initial-cluster", members]
            processes.append(Process(host.name, host, command, self._logs))
        return processes

    def _coordinator(self, host: Host) -> Process:
        urls = ",".join(f"http://{member.host.address}:2379" for member in self.etcd)
        shape = ["--shards", str(SHARDS), "--servers", str(SERVERS)]
        return self._node(host, "coordinator", "--etcd", urls, *shape)

    def _server(self, host: Host) -> Process:
        return self._node(
            host,
            "server",
            *("--data", str(self._add_disk(host)), "--coordinator", self.operator.address),
            *("--machine", host.name, "--threads", "2", "--memory", "1GiB"),
            *("--disk-reserve", "16MiB", *self._checkpoint_flags),
        )

    def _node(self, host: Host, verb: str, *flags: str) -> Process:
        command = [*EMBANK, verb, "--listen", f"{host.address}:{_PORT}", "--insecure", *flags]
        return Process(host.name, host, command, self._logs)
