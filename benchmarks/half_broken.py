"""What a server costs a job when it is not dead but ailing, and that a busy one is not taken for such."""

import contextlib
import ctypes
import multiprocessing
import os
import signal
import subprocess
import sys
import threading
import time
import types
from pathlib import Path

import numpy as np
from runner import ROOT, Options, save

import embank

sys.path += [str(ROOT), str(ROOT / "tests")]
from harness import embank_command, run_embank, wait_until
from harness.disk import FaultyDisk
from testing.audit.hosts import Network, Process, sandboxed

DIM, ROW_BYTES, FILL_BATCH = 64, 320, 100_000
COUNTED_ROWS, COUNTED_BATCH = 4096, 64
MOST_STEPS = 1 << 22
PATIENCE_S = 900
WINDOW_S, SHARE_OF_SPEED, MARK_S = 5, 0.8, 30


def ailing():
    """How soon a synchronous job is back at 80% of its speed when one server is half broken.

    Every process has a network namespace, and the disks are in memory. The faults strike one server after
    another: 5% or 35% of its packets are lost each way, its link has 50 Mbit/s, its syncs take 100 ms, it
    runs for a quarter of every 100 ms, or it stands still for 2 s in every 6. The job counts as back at the
    start of the first 5 s with that speed, and `share_afterwards` covers the rest of the time. `calm` is no
    fault: the job takes its steps with no pause, on links of `--full-mbit`, and no shard may move.

    The exit status is 1 if a mark is missed. It needs 8 cores, nftables, a C compiler, and memory of three
    times the servers' rows.
    """
    parser = Options(ailing)
    parser.add("--servers", 6)
    parser.add("--server-mb", 3000, "the rows on each")
    parser.add("--hosts", 3)
    parser.add("--ids", 13_312, "in each host's step")
    parser.add("--model-ms", 30)
    parser.add("--link-mbit", 10_000, "of sound servers")
    parser.add("--seconds", 75, "of each fault, which spans its first trial")
    parser.add("--calm-seconds", 3600)
    parser.add("--full-mbit", 100)
    args = parser.parse([*AILMENTS, "calm"])
    if os.getpid() != 1:
        return subprocess.run(sandboxed([sys.executable, *sys.argv], ["ip", "nft"])).returncode
    rig = Rig(args)
    rows = [rig.stay_calm() if it == "calm" else rig.afflict(it, n) for n, it in enumerate(args.names)]
    rig.check_counts()
    for name, row in zip(args.names, rows, strict=True):
        save("ailing_calm" if name == "calm" else "ailing", row)
    # A server that keeps freezing costs too little of the time to have a mark.
    late = [it for it in rows if it.get("fault", "freezes") != "freezes" and not it["back_after_s"] <= MARK_S]
    return bool(late or any(it.get("changes_of_pair") for it in rows))


def lossy(percent):
    @contextlib.contextmanager
    def lose(rig, server):
        others = [it for it in rig.machines if it is not server.host]
        drop = f"numgen random mod 100 < {percent} drop"
        rules = [(server.host, server.host.filter(others, drop))]
        rules += [(it, it.filter([server.host], drop)) for it in others]
        yield
        for machine, rule in rules:
            machine.unfilter(rule)

    return lose


@contextlib.contextmanager
def slow_link(rig, server):
    server.host.cap(50)
    yield
    server.host.cap(rig.args.link_mbit)


@contextlib.contextmanager
def slow_syncs(rig, server):
    server.disk.slow_down()
    yield
    server.disk.speed_up()


def pausing(still_s, running_s):
    @contextlib.contextmanager
    def pause(rig, server):
        def keep_pausing():
            while not is_over.wait(running_s):
                server.send(signal.SIGSTOP)
                time.sleep(still_s)
                server.send(signal.SIGCONT)

        is_over, thread = threading.Event(), threading.Thread(target=keep_pausing)
        thread.start()
        yield
        is_over.set()
        thread.join()

    return pause


AILMENTS = {
    "loss-5": lossy(5),
    "loss-35": lossy(35),
    "link-50": slow_link,
    "syncs-100": slow_syncs,
    "quarter-cpu": pausing(0.075, 0.025),
    "freezes": pausing(2, 4),
}


class Rig:
    """A filled cluster and its job. Both end with the sandbox."""

    def __init__(self, args):
        self.args, self.network, self.machines, self.folder = args, Network(), [], Path("/run/disks")
        self.folder.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=90%", "none", self.folder], check=True)
        coordinator = self.start("coordinator", "coordinator", "--servers", args.servers)
        self.address = f"{coordinator.host.address}:7400"
        flags = ["--coordinator", self.address, "--threads", 2, "--memory", f"{2 * args.server_mb + 2000}MB"]
        self.servers = [self.start(f"s{n}", "server", "--machine", n, *flags) for n in range(args.servers)]
        run_embank("init", self.address)  # A build without this command needs none.
        self.rows = args.servers * args.server_mb * 10**6 // (2 * ROW_BYTES)
        self.job = Job(self)
        for server in self.servers:
            server.host.cap(args.link_mbit)
        self.client = embank.connect(self.address)

    def add_machine(self, name):
        self.machines.append(self.network.add_host(name))
        return self.machines[-1]

    def start(self, name, *flags):
        host, node = self.add_machine(name), types.SimpleNamespace(data=self.folder / name, env={})
        disk = FaultyDisk(node, slow_sync_ms=100)
        flags = [*flags, "--data", node.data, "--listen", f"{host.address}:7400", "--insecure"]
        env = [f"{key}={value}" for key, value in node.env.items()]
        process = Process(name, host, ["env", *env, *embank_command(), *map(str, flags)], self.folder)
        process.disk = disk
        process.start()
        return process

    def wait_until_even(self):
        def is_even():
            status = self.client.status()
            led = [it["primaries"] for it in status["servers"]]
            is_healthy = all(it["state"] == "healthy" for it in status["shards"])
            return is_healthy and max(led) - min(led) <= 1 and not status["warnings"]

        wait_until(is_even, "the cluster is whole and even", PATIENCE_S)

    def afflict(self, fault, number):
        self.wait_until_even()
        time.sleep(WINDOW_S)
        calm, machine = self.job.watch(2 * WINDOW_S), number % len(self.servers)
        relieved_s = whole_s = None
        others = set()
        with AILMENTS[fault](self, self.servers[machine]):
            began = time.monotonic()
            while (passed := time.monotonic() - began) < self.args.seconds:
                status = self.client.status()
                servers = {int(it["machine"]): it for it in status["servers"]}
                others |= {key for key, it in servers.items() if it.get("slow")} - {machine}
                if servers[machine].get("slow") and not servers[machine]["replicas"]:
                    relieved_s = relieved_s or round(passed, 1)
                whole_s = whole_s or (relieved_s and status["redundant"] and round(passed, 1)) or None
                time.sleep(0.5)
        # The repair, after which it is trusted at once.
        self.servers[machine].stop()
        self.servers[machine].start()
        time.sleep(WINDOW_S)  # Until the status shows the restart, the cluster may still look even.
        speeds = self.job.speeds(began, self.args.seconds) / calm
        print(fault, "by the second, in percent:", *(round(100 * it) for it in speeds), flush=True)
        windows = np.convolve(speeds, np.ones(WINDOW_S) / WINDOW_S, "valid")
        # The second that starts a window must count too, or a slow one could borrow from those after it.
        is_back = (windows >= SHARE_OF_SPEED) & (speeds[: len(windows)] >= SHARE_OF_SPEED)
        back = int(is_back.argmax()) if is_back.any() else None
        return {
            "fault": fault,
            "server_mb": self.args.server_mb,
            "calm_steps_per_s": round(calm, 1),
            "worst_share": round(windows.min(), 2),
            "relieved_after_s": relieved_s,
            "back_after_s": float("inf") if back is None else back,
            "share_afterwards": round(speeds[back or 0 :].mean(), 2),
            "redundant_after_s": whole_s,
            "others_blamed": len(others),
        }

    def stay_calm(self):
        def epochs():
            return sum(it["epoch"] for it in self.client.status()["shards"])

        self.wait_until_even()
        before, received = epochs(), [it.host.bytes_received() for it in self.servers]
        self.job.model_ms.value = 0
        for server in self.servers:
            server.host.cap(self.args.full_mbit)
        speed = self.job.watch(self.args.calm_seconds)
        bytes_in = np.mean([it.host.bytes_received() for it in self.servers]) - np.mean(received)
        changes = epochs() - before
        self.job.model_ms.value = self.args.model_ms
        for server in self.servers:
            server.host.cap(self.args.link_mbit)
        return {
            "seconds": self.args.calm_seconds,
            "link_mbit": self.args.full_mbit,
            "share_of_links_in": round(bytes_in * 8 / self.args.calm_seconds / self.args.full_mbit / 1e6, 2),
            "steps_per_s": round(speed, 1),
            "changes_of_pair": changes,
        }

    def check_counts(self):
        sent = self.job.finish()
        counted = -self.client.table("counts").read(np.arange(COUNTED_ROWS))[0]
        assert (counted == sent).all(), f"of {sent.sum()} updates, {counted.sum()} were applied"


class Job:
    """A synchronous job with skewed ids and prefetch. Beside its main table, each host counts in a column."""

    def __init__(self, rig):
        def shared(kind, *shape):
            return np.ctypeslib.as_array(multiprocessing.RawArray(kind, int(np.prod(shape)))).reshape(shape)

        self.args, self.address, self.rows = rig.args, rig.address, rig.rows
        self.steps, self.last_step = shared("q", rig.args.hosts), multiprocessing.RawValue("q", MOST_STEPS)
        self.ends, self.sent = shared("d", MOST_STEPS), shared("q", COUNTED_ROWS, rig.args.hosts)
        self.model_ms = multiprocessing.RawValue("d", rig.args.model_ms)
        self.filled = multiprocessing.Barrier(rig.args.hosts)
        hosts = [(number, rig.add_machine(f"h{number}")) for number in range(rig.args.hosts)]
        self.hosts = [multiprocessing.Process(target=self.train, args=it, daemon=True) for it in hosts]
        for host in self.hosts:
            host.start()
        wait_until(lambda: self.check_alive() or self.steps.min() > 100, "the job is under way", PATIENCE_S)

    def train(self, host, machine):
        assert ctypes.CDLL(None).setns(os.open(f"/run/netns/{machine.name}", os.O_RDONLY), 0) == 0
        hosts, rng = self.args.hosts, np.random.default_rng(host)
        gradients = rng.normal(0, 0.01, (max(self.args.ids + 64, FILL_BATCH), DIM)).astype(np.float32)
        ones = np.tile(np.eye(hosts, dtype=np.float32)[host], (COUNTED_BATCH, 1))

        def batch():
            return (self.rows ** rng.random(self.args.ids)).astype(np.int64)

        with embank.connect(self.address, timeout=PATIENCE_S) as client:
            table = client.table("ads", dim=DIM, optimizer=embank.RowwiseAdagrad(lr=0.02))
            exact = {"init": embank.Zeros(), "staleness": embank.Staleness(slack=0)}
            counts = client.table("counts", dim=hosts, optimizer=embank.Sgd(lr=1.0), **exact)
            for first in range(host * FILL_BATCH, self.rows, hosts * FILL_BATCH):
                ids = np.arange(first, min(first + FILL_BATCH, self.rows))
                table.overwrite(ids, gradients[: len(ids)])
            self.filled.wait()
            with client.job("job", [table, counts], host=host, hosts=hosts) as job:
                ahead = [batch(), batch()]
                while (step := self.steps[host]) < self.last_step.value:
                    ids, counted = ahead.pop(0), rng.choice(COUNTED_ROWS, COUNTED_BATCH, replace=False)
                    table.lookup(ids)
                    ahead.append(batch())
                    table.prefetch(ahead[1], steps_ahead=2)
                    time.sleep(self.model_ms.value / 1e3)
                    job.step([(table, ids, gradients[step % 64 :][: len(ids)]), (counts, counted, ones)])
                    self.sent[counted, host] += 1
                    if host == 0:
                        self.ends[step] = time.monotonic()
                    self.steps[host] += 1
                job.drain()

    def check_alive(self):
        assert not any(host.exitcode for host in self.hosts), "a host has failed"

    def speeds(self, began, seconds):
        """The steps in each of so many seconds."""
        self.check_alive()
        return np.histogram(self.ends[: self.steps[0]], began + np.arange(seconds + 1))[0]

    def watch(self, seconds):
        began = time.monotonic()
        time.sleep(seconds)
        return self.speeds(began, seconds).mean()

    def finish(self):
        """Returns how many updates each host has made to each counted row."""
        self.last_step.value = self.steps.max() + 50
        for host in self.hosts:
            host.join()
        self.check_alive()
        return self.sent
