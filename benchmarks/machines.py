"""A cluster and its trainers, each machine in a network namespace, for the cases that take some away."""

import contextlib
import ctypes
import itertools
import os
import subprocess
import sys
import time
import types
from pathlib import Path

import numpy as np
from runner import ROOT

import embank

sys.path += [str(ROOT), str(ROOT / "tests"), str(ROOT / "examples")]
from harness import embank_command, run_embank, wait_until
from testing.audit.hosts import OPERATOR, Network, Process, sandboxed

FOLDER = Path("/run/disks")
PATIENCE_S, FILL_BATCH = 900, 100_000
# A shard counts what a silent host has held after two minutes, and looks for such hosts every 15 s.
ABANDONED_AFTER_S = 140


def rerun_in_sandbox():
    """Everything that the case starts ends with the sandbox."""
    return subprocess.run(sandboxed([sys.executable, *sys.argv], ["ip", "nft"])).returncode


def shared(name, shape, dtype=np.int64):
    """An array that all of the run's processes see."""
    path = FOLDER / f"{name}.array"
    return np.memmap(path, dtype, "r+" if path.exists() else "w+", shape=shape)


def enter(machine):
    """Moves this process to the machine of that name."""
    assert ctypes.CDLL(None).setns(os.open(f"/run/netns/{machine}", os.O_RDONLY), 0) == 0


def processes_on(machine):
    listed = subprocess.check_output(["ip", "netns", "pids", machine.name], text=True)
    return [int(it) for it in listed.split()]


def signal_all(machine, number):
    """All at once, and the host's agent too, as when the machine itself fails."""
    for pid in processes_on(machine):
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


class Cluster:
    """Its disks are in memory."""

    def __init__(self, servers, memory_mb=2000):
        self.network, self.machines, self._memory_mb = Network(), [], memory_mb
        self._numbers = itertools.count()
        FOLDER.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=90%", "none", FOLDER], check=True)
        self.coordinator = self._start(self.add_machine("coordinator"), "coordinator", "--servers", servers)
        self.address = f"{self.coordinator.host.address}:7400"
        self.servers = [self.new_server() for _ in range(servers)]
        run_embank("init", self.address)
        self.client = embank.connect(self.address, timeout=PATIENCE_S)
        self.wait_until_whole()

    def add_machine(self, name):
        self.machines.append(self.network.add_host(name))
        return self.machines[-1]

    def new_server(self):
        machine = self.add_machine(f"s{next(self._numbers)}")
        flags = ["--coordinator", self.address, "--threads", 2, "--memory", f"{self._memory_mb}MB"]
        return self._start(machine, "server", "--machine", machine.name, *flags)

    def is_whole(self):
        return self.client.status()["redundant"]

    def wait_until_whole(self):
        wait_until(self.is_whole, "every shard has two copies", PATIENCE_S)

    def fill(self, table, rows):
        """With rows that nobody trains, but that a rebuild has to copy."""
        values = np.random.default_rng(0).normal(0, 0.01, (FILL_BATCH, table.dim)).astype(np.float32)
        for first in range(0, rows, FILL_BATCH):
            ids = np.arange(first, min(first + FILL_BATCH, rows), dtype=np.uint64) | np.uint64(0xFF << 56)
            table.overwrite(ids, values[: len(ids)])

    def updates_abandoned(self, last_death):
        time.sleep(max(0, last_death + ABANDONED_AFTER_S - time.monotonic()))
        return self.client.status()["updates_abandoned"]

    @contextlib.contextmanager
    def cut(self, machine, others=None):
        """By default from all, and from the run itself too, where a launcher's own server listens."""
        own = [] if others else [types.SimpleNamespace(address=OPERATOR)]
        others = others or [it for it in self.machines if it is not machine]
        rules = [(machine, machine.filter(others + own, "drop"))]
        rules += [(it, it.filter([machine], "drop")) for it in others]
        yield
        for filtered, rule in rules:
            filtered.unfilter(rule)

    def _start(self, machine, *flags):
        flags = [*flags, "--data", FOLDER / machine.name, "--listen", f"{machine.address}:7400", "--insecure"]
        process = Process(machine.name, machine, [*embank_command(), *map(str, flags)], FOLDER)
        process.start()
        return process
