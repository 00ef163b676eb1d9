"""A cluster whose every node is a process on a host of its own, and the faults that befall it."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

from testing.audit.faults import _damage
from testing.audit.hosts import Disk, Network, Process, sandboxed

import embank

EMBANK = [sys.executable, "-S", str(Path(embank.__file__).with_name("__main__.py"))]
PORT = 7000  # Each node has a network namespace to itself.
SLOW = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int slowly(long call, int fd) {
    char ms[16] = "";
    if (readlink(getenv("SLOW"), ms, 15) > 0) usleep(atoi(ms) * 1000);
    return syscall(call, fd);
}
int fsync(int fd) { return slowly(SYS_fsync, fd); }
int fdatasync(int fd) { return slowly(SYS_fdatasync, fd); }
"""


def now():
    """Seconds on a clock that all hosts share. Their monotonic clocks differ."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def in_sandbox():
    """Runs this program again in namespaces of its own, which take all its processes and mounts with them."""
    if os.getpid() != 1:
        tools = f"{Path('.tools/bin').resolve()}:{os.environ['PATH']}:/usr/sbin:/sbin"
        os.environ.update(
            PATH=tools, PYTHONDONTWRITEBYTECODE="1", OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1"
        )
        os.environ["PYTHONPATH"] = os.getcwd()
        os.execvp("unshare", sandboxed([sys.executable, *sys.argv], tools=()))


class Stuck(Exception):
    """The cluster did not mend itself."""


class Cluster:
    def __init__(self, out, shards, servers, flags, direct):
        self.out, self.shards, self.size, self.faults, self.exits = out, shards, servers, Counter(), []
        self.logs, self.root, self.disks, self.client_hosts = out / "logs", out / "disks", {}, []
        self.logs.mkdir()
        self.root.mkdir()
        self.network = Network()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4g", "none", self.root], check=True)
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", out / "slow.so"],
            input=SLOW,
            text=True,
            check=True,
        )
        self.files = self.root / "files"
        self.files.mkdir()
        self._flags = [*flags, *(["--checkpoint-root", str(self.files)] if direct else [])]
        host = self.network.add_host("audit-etcd")
        url = f"http://{host.address}:2379"
        flags = [
            "--data-dir",
            f"{self.root}/etcd",
            "--listen-client-urls",
            url,
            "--advertise-client-urls",
            url,
        ]
        self.etcd = Process("etcd", host, ["etcd", *flags], self.logs)
        shape = ["--shards", str(shards), "--servers", str(servers)]
        self.coordinators = [
            self._node(f"coordinator{i}", [], "coordinator", "--etcd", url, *shape) for i in range(2)
        ]
        self.address = ",".join(f"{each.host.address}:{PORT}" for each in self.coordinators)
        self.servers, self._made, self.most_cold = [], 0, 0
        for _ in range(servers):
            self.add_server()
        # The twin has the same shards, all rows in memory, and no faults.
        twin = self._node(
            "twin",
            [],
            "coordinator",
            "--data",
            f"{self.root}/twin-map",
            *shape[:2],
            "--servers",
            "1",
            "--failure-timeout",
            "30",
        )
        self.twin_address = f"{twin.host.address}:{PORT}"
        flags = [
            "--data",
            f"{self.root}/twin",
            "--coordinator",
            self.twin_address,
            "--threads",
            "2",
            "--memory",
            "2GiB",
            "--max-replay",
            "1",
        ]
        self.twins = [twin, self._node("twin-server", [], "server", *flags, "--disk-reserve", "16MiB")]
        for node in self.nodes + self.twins:
            node.start()
        for address in self.address, self.twin_address:
            subprocess.run([*EMBANK, "init", address], capture_output=True, check=True)
        self.await_health()

    @property
    def nodes(self):
        return [self.etcd, *self.coordinators, *self.servers]

    @property
    def hosts(self):
        return [node.host for node in self.nodes] + self.client_hosts

    def say(self, *words):
        with (self.out / "timeline").open("a") as file:
            print(f"{now():.3f}", time.strftime("%T"), *words, file=file)

    def _node(self, name, prefix, verb, *flags):
        host = self.network.add_host(f"audit-{name}")
        return Process(
            name,
            host,
            [*prefix, *EMBANK, verb, "--listen", f"{host.address}:{PORT}", "--insecure", *flags],
            self.logs,
        )

    def add_server(self):
        name, self._made = f"server{self._made}", self._made + 1
        self.disks[name] = Disk(self.root / name, 2 << 30)
        flags = ["--data", str(self.disks[name].data), "--coordinator", self.address, "--machine", name]
        prefix = ["env", f"LD_PRELOAD={self.out}/slow.so", f"SLOW={self.root}/{name}.slow"]
        self.servers.append(
            self._node(
                name, prefix, "server", *flags, "--threads", "2", "--disk-reserve", "32MiB", *self._flags
            )
        )
        return self.servers[-1]

    def client_host(self, name):
        self.client_hosts.append(self.network.add_host(f"audit-{name}"))
        return self.client_hosts[-1]

    def command(self, verb, *args):
        line = [*EMBANK, *verb.split(), self.address, *map(str, args)]
        try:
            done = subprocess.run(line, capture_output=True, text=True, timeout=100)
        except subprocess.TimeoutExpired:
            raise Stuck(f"{verb} {args} hung\n{self.command('status').stdout}") from None
        if verb != "status":
            self.say("command", verb, *args, done.returncode, (done.stdout + done.stderr).strip()[-200:])
        return done

    def status(self):
        done = self.command("status", "--json", "--timeout", 2)
        return json.loads(done.stdout) if done.stdout.startswith("{") else None

    def ids(self, status):
        by_pid = {entry["pid"]: entry["id"] for entry in status["servers"] if entry["state"] != "dead"}
        return {s: by_pid.get(s._child.pid) for s in self.servers if s._child}

    def await_health(self, patience=90.0, may_forget=False):
        deadline = now() + patience
        while now() < deadline:
            for node in self.nodes + self.twins:
                if node.exit_status() is not None:
                    self.exits.append(node.obituary(node.stop()))
                    self.say("EXIT", self.exits[-1])
                    node.start()
            status = self.status()
            if status and status["shards"]:
                self.most_cold = max(self.most_cold, sum(_cold(entry) for entry in status["servers"]))
                ids = set(self.ids(status).values())
                if None not in ids and all(
                    s["state"] == "healthy" and len(ids & set(s["in_sync"])) == 2 for s in status["shards"]
                ):
                    return status
                if may_forget and None not in ids and any(s["state"] == "lost" for s in status["shards"]):
                    for dead in [entry for entry in status["servers"] if entry["state"] == "dead"]:
                        self.command("forget", dead["id"])
            time.sleep(0.3)
        raise Stuck(self.command("status").stdout)

    @contextlib.contextmanager
    def fault(self, name, *victims):
        self.faults[name] += 1
        self.say("FAULT", name, *(each.name for each in victims))
        yield
        self.say("healed", name, *(each.name for each in victims))

    @contextlib.contextmanager
    def killed(self, *nodes, how=signal.SIGKILL, name="kill"):
        self.exits += [node.obituary(node.exit_status()) for node in nodes if node.exit_status() is not None]
        with self.fault(name, *nodes):
            for node in nodes:
                node.send(how)
            for node in nodes:
                node.stop(0)
            yield
            for node in nodes:
                node.start()

    @contextlib.contextmanager
    def paused(self, process):
        with self.fault("pause", process):
            process.send(signal.SIGSTOP)
            yield
            process.send(signal.SIGCONT)

    @contextlib.contextmanager
    def cut(self, hosts, others=None, one_way=False, name="cut", action="drop"):
        """Drops what `others` send to `hosts`, and unless `one_way`, the reverse too."""
        others = [each for each in others or self.hosts if each not in hosts]
        with self.fault(f"one-way {name}" if one_way else name, *hosts):
            rules = [(host, host.filter(others, action)) for host in hosts]
            rules += [] if one_way else [(other, other.filter(hosts, action)) for other in others]
            yield
            for host, rule in rules:
                host.unfilter(rule)

    def copy_disk(self, server):
        old = self.root / f"{server.name}.old"
        shutil.rmtree(old, ignore_errors=True)
        server.send(signal.SIGSTOP)
        server.await_pause()
        subprocess.run(["cp", "-a", "--sparse=always", self.disks[server.name].data, old], check=True)
        server.send(signal.SIGCONT)

    def swap_disk(self, server, old):
        shutil.rmtree(self.disks[server.name].data)
        if old:
            shutil.move(self.root / f"{server.name}.old", self.disks[server.name].data)
        shutil.rmtree(self.root / f"{server.name}.old", ignore_errors=True)

    KINDS = "kill kill kill pause cut part one-way pair clients resets wipe old damage term resize power two-kills kill-pause slow full control control".split()

    @contextlib.contextmanager
    def one_fault(self, random, kinds=None):
        """One fault that the promises cover. The cluster must be healthy."""
        server, other = random.sample(self.servers, 2)
        kind = random.choice(kinds or self.KINDS)
        if kind == "old":
            if with_old := [each for each in self.servers if (self.root / f"{each.name}.old").exists()]:
                server = random.choice(with_old)
            else:
                self.copy_disk(server)
                time.sleep(2)
                self.await_health()
        with contextlib.ExitStack() as stack:
            enter = stack.enter_context
            if kind == "kill":
                enter(self.killed(server))
            elif kind == "term":
                enter(self.killed(server, how=signal.SIGTERM, name="SIGTERM"))
            elif kind == "pause":
                enter(self.paused(server))
            elif kind == "cut":
                enter(self.cut([server.host]))
            elif kind in ("part", "one-way"):
                enter(
                    self.cut(
                        [server.host],
                        random.sample(self.hosts, len(self.hosts) // 2),
                        one_way=kind == "one-way",
                    )
                )
            elif kind == "pair":
                enter(
                    self.cut([server.host], [other.host], one_way=random.random() < 0.5, name="cut of a pair")
                )
            elif kind == "clients":
                enter(
                    self.cut(
                        random.sample(self.client_hosts, len(self.client_hosts) // 3),
                        one_way=random.random() < 0.5,
                        name="cut of trainers",
                    )
                )
            elif kind == "resets":
                reset = "tcp flags & psh == psh numgen random mod 8 == 0 reject with tcp reset"
                hosts = [
                    each for each in random.choice([self.client_hosts, self.hosts]) if each is not server.host
                ]
                enter(
                    self.cut(
                        hosts,
                        [server.host, *(c.host for c in self.coordinators)],
                        True,
                        "lost replies",
                        reset,
                    )
                )
            elif kind in ("wipe", "old"):
                enter(self.killed(server, name="old disk" if kind == "old" else "empty disk"))
                self.swap_disk(server, kind == "old")
            elif kind == "damage":
                enter(self.killed(server, name="damaged disk"))
                files = sorted(
                    it
                    for it in self.disks[server.name].data.rglob("*")
                    if it.name.startswith(("log-", "extent-", "manifest"))
                )
                for path in random.sample(files, min(len(files), 2)):
                    if path.stat().st_size:
                        self.say(_damage(path, random), path)
            elif kind == "power":
                enter(self.killed(*random.choice([self.nodes, self.servers]), name="all at once"))
            elif kind == "two-kills":
                enter(self.killed(server))
                time.sleep(random.choice([0, 0.05, 0.3, 0.8]))
                enter(self.killed(other))
            elif kind == "kill-pause":
                enter(self.paused(other))
                enter(self.killed(server))
            elif kind == "slow":
                enter(self.fault("slow disk", server))
                (self.root / f"{server.name}.slow").symlink_to(str(random.choice([50, 300, 2000])))
                stack.callback((self.root / f"{server.name}.slow").unlink)
                time.sleep(3)
            elif kind == "full":
                enter(self.fault("full disk", server))
                self.disks[server.name].fill()
                stack.callback(self.disks[server.name].free_space)
            elif kind == "resize" and len(self.servers) <= self.size and len(self.servers) < 6:
                enter(self.fault("grow", self.add_server()))
                self.servers[-1].start()
            elif kind == "resize":
                enter(self.fault("drain", server))
                if self.command("drain", self.ids(self.await_health())[server]).returncode == 0:
                    server.stop()
                    self.servers.remove(server)
                    self.swap_disk(server, False)
            elif kind == "control":
                node, how = (
                    random.choice([self.etcd, *self.coordinators, *self.coordinators]),
                    random.randrange(4),
                )
                if how == 3 and node is not self.etcd:
                    enter(self.cut([node.host], [self.etcd.host], name="cut from etcd"))
                else:
                    enter(
                        self.killed(node, name="kill control")
                        if how == 0
                        else self.paused(node)
                        if how == 1
                        else self.cut([node.host])
                    )
            yield kind

    def storm(self, random, seconds):
        """Faults that overlap and wait for no repair. All disks stay sound, so nothing may be lost."""
        active, end = {}, now() + seconds
        while now() < end:
            node = random.choice([*self.nodes, *self.servers])
            if node in active:
                active.pop(node).close()
            elif len(active) < 2 or random.random() < 0.2:
                stack, kind = (
                    active.setdefault(node, contextlib.ExitStack()),
                    random.choice(["kill", "kill", "pause", "cut"]),
                )
                if kind == "cut":
                    stack.enter_context(
                        self.cut(
                            [node.host],
                            random.sample(self.hosts, len(self.hosts) // 2),
                            random.random() < 0.3,
                        )
                    )
                else:
                    stack.enter_context(self.killed(node) if kind == "kill" else self.paused(node))
            time.sleep(random.choice([0.02, 0.1, 0.3, 0.6]))
        for stack in active.values():
            stack.close()


def _cold(entry):
    """The rows on disk in a server's part of the status."""
    return sum(
        _cold(v) if isinstance(v, dict) else v or 0
        for k, v in entry.items()
        if isinstance(v, dict) or k in ("rows_on_disk", "cold_rows")
    )
