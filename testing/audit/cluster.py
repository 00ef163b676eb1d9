"""A production-shaped cluster on private hosts: etcd, coordinators, servers and their workers."""

import os
import signal
import subprocess
import sys
from collections import Counter
from functools import cached_property
from pathlib import Path

from testing.audit import deltas, fleeting, large, oracle, workers
from testing.audit.hosts import OPERATOR, Disk, Host, Network, Process, await_ready
from testing.audit.jobs.crew import Crew, Site
from testing.audit.jobs.kinds import Attempt
from testing.audit.operations import EMBANK, Operator
from testing.audit.plan import Plan
from testing.audit.record import Recorder

SHARDS = 8
BEACON = (OPERATOR, 7100)

ROLES = workers.ROLES | fleeting.ROLES | deltas.ROLES | large.ROLES

_PORT = 7000


def roles_in(plan: Plan) -> list[str]:
    roles = [*workers.ROLES, *([*fleeting.ROLES, *deltas.ROLES] if plan.retention else [])]
    return roles + list(large.ROLES if plan.large_rows else [])


def start_worker(site: Site, plan: Plan, host: Host, role: str, life: int, writer: int | None) -> Process:
    """`life` is unique in the run, and `writer` among the trainers of its table."""
    name = f"{role}-{life}"
    command = [sys.executable, "-m", "testing.audit", "work", str(site.out), role, "--name", name]
    command += ["--seed", str(plan.seed), "--life", str(life), "--load-factor", str(plan.load_factor)]
    command += ["--large-rows", str(plan.large_rows), "--address", site.address, "--beacon", site.beacon]
    command += [] if writer is None else ["--writer", str(writer)]
    worker = Process(name, host, command, site.out / "logs")
    worker.start()
    return worker


class Cluster:
    """Owns every process of a run. Nothing is started until `start`."""

    def __init__(self, plan: Plan, network: Network, recorder: Recorder) -> None:
        self.plan, out, seed, load_factor = plan, plan.out, plan.seed, plan.load_factor
        self._out, self._logs, self._network = out, out / "logs", network
        self._logs.mkdir()
        self.scale = 1 + plan.large_rows // 200_000
        """By how much a link that is slow for this cluster is faster than one for a small cluster."""
        self._disk_bytes = (2 << 30) + 1024 * plan.large_rows
        memory_mib = plan.memory_mib or 1024 + plan.large_rows // 2048
        os.environ["EMBANK_MEMORY"] = f"{memory_mib}MiB"  # A flag can override this.
        self._writers: Counter[str] = Counter()
        """How many columns of each table have been given out."""
        self._lives = 0
        self.recorder = recorder
        self.scratch = Disk(out / "disks" / "scratch", self._disk_bytes).data
        """Memory for checkpoints and copies of disks."""
        self.scratch.mkdir()
        self.disks: dict[str, Disk] = {}
        self.etcd = self._add_etcd(self._hosts("etcd", 3))
        self.coordinators = [self._coordinator(host) for host in self._hosts("coordinator", 2)]
        address = ",".join(f"{each.host.address}:{_PORT}" for each in self.coordinators)
        checkpoints = f"file://{self.scratch}/checkpoints"
        self.models = self.scratch / "models"
        """For saves and versions."""
        # Servers with a root write checkpoints themselves; others relay them through the caller.
        roots = [checkpoints, self.models] if seed % 3 else []
        self._checkpoint_flags = [f"--checkpoint-root={root}" for root in roots]
        self.operator = Operator(recorder, address, plan.servers, checkpoints)
        self.servers = [self._server(host) for host in self._hosts("server", plan.servers)]
        self.workers: dict[str, Process] = {}
        """The living worker in each role."""
        self._roles = roles_in(plan)
        self._worker_hosts = {role: self._network.add_host(role) for role in self._roles}
        self._site = site = Site(out, recorder, address, f"{BEACON[0]}:{BEACON[1]}")
        self.crews = {job: Crew(site, network, Attempt(job, 0, seed, load_factor)) for job in plan.jobs}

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

    @cached_property
    def spare_hosts(self) -> list[Host]:
        """For a scenario that starts trainers of its own."""
        return self._hosts("spare", 3)

    @property
    def spare_writers(self) -> int:
        return oracle.WRITERS - self._writers["counter"]

    def start(self) -> None:
        if self.plan.is_secured:
            self._make_credentials()
        for node in self.nodes:
            node.start()
        self.operator.init(self.plan.tolerate, self.plan.full_copies)
        self.operator.await_redundancy()
        if self.plan.retention:
            fleeting.create(self.operator.address, self.plan.bounds)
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

    def start_workers(self, *roles: str, columns_kept: int = 1) -> None:
        """Starts a new worker in each role, and waits until they have opened their tables.

        A trainer that finds no column left only reads. The last column is kept for the restore.
        """
        for role in roles:
            self._lives += 1
            table, writer = getattr(ROLES[role], "table", "counter"), None
            if ROLES[role].job == "train" and self._writers[table] < oracle.WRITERS - columns_kept:
                writer = self._writers[table]
                self._writers[table] += 1
            elif ROLES[role].job == "train":
                self.recorder.note("no column", name=role)
            host = self._worker_hosts[role]
            self.workers[role] = start_worker(self._site, self.plan, host, role, self._lives, writer)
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

    def _make_credentials(self) -> None:
        """Every process finds them in its environment."""
        folder, script = (
            self.scratch / "credentials",
            Path(__file__).parents[2] / "deploy" / "make-credentials",
        )
        hosts = [OPERATOR, *(node.host.address for node in self.nodes)]
        subprocess.run([script, folder, *hosts], check=True, capture_output=True)
        files = {
            "TLS_CA": "ca.pem",
            "TLS_CERT": "node.pem",
            "TLS_KEY": "node.key",
            "TOKEN_FILE": "operator-token",
        }
        os.environ.update({f"EMBANK_{name}": str(folder / file) for name, file in files.items()})

    def _note_exit(self, process: Process, status: int | None, excused: bool) -> None:
        self.recorder.note("exit", name=process.obituary(status), excused=excused)

    def _hosts(self, kind: str, count: int) -> list[Host]:
        return [self._network.add_host(f"{kind}-{index}") for index in range(count)]

    def _add_disk(self, host: Host) -> Path:
        self.disks[host.name] = Disk(self._out / "disks" / host.name, self._disk_bytes)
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
        shape = ["--shards", str(SHARDS), "--servers", str(self.plan.servers)]
        return self._node(host, "coordinator", "--etcd", urls, *shape)

    def _server(self, host: Host) -> Process:
        return self._node(
            host,
            "server",
            *("--data", str(self._add_disk(host)), "--coordinator", self.operator.address),
            *("--machine", host.name, "--threads", "2"),
            *("--disk-reserve", "16MiB", *self._checkpoint_flags),
        )

    def _node(self, host: Host, verb: str, *flags: str) -> Process:
        command = [*EMBANK, verb, "--listen", f"{host.address}:{_PORT}", *flags]
        command += [] if self.plan.is_secured else ["--insecure"]
        return Process(host.name, host, command, self._logs)
