"""How long each kind of failure stalls training, and whether a bad link is taken for one.

    python benchmarks/failure_detection.py [FAULT...] [--rounds 3] [--seconds 600]

Five servers and a coordinator each get a network namespace, and six workers train with no cache, so that
every step needs every shard. For a bad link, all of them share one namespace and one short queue of
100 Mbit/s, which is `saturated`, or also `lossy`: it drops a fifth of its packets at random.
Figures are added to results/failure_detection.csv. It needs 8 cores, nftables and etcd.
"""

import argparse
import contextlib
import ctypes
import json
import multiprocessing
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
from runner import ROOT, save

import embank

sys.path += [str(ROOT), str(ROOT / "tests")]
from harness import embank_command, frozen_threads, run_embank, wait_until
from testing.audit.hosts import Network, Process, sandboxed

SERVERS, WORKERS, ROWS, BATCH, DIM = 5, 6, 200_000, 2048, 64
FAILURES = ["killed", "terminated", "paused", "silent", "hung"]
BAD_LINKS = ["saturated", "lossy"]
FAILURE_SECONDS = 12
LINK = "tbf rate 100mbit burst 16k limit 16k"


def train(address, host, stop, steps, longest_step):
    if host:
        assert ctypes.CDLL(None).setns(os.open(f"/run/netns/{host.name}", os.O_RDONLY), 0) == 0
    rng, gradients = np.random.default_rng(), np.ones((BATCH, DIM), np.float32)
    client = embank.connect(address, timeout=600, cache=embank.CacheConfig(bytes=0))
    table = client.table("t", dim=DIM, optimizer=embank.Sgd(lr=0.01))
    while not stop.is_set():
        began, ids = time.monotonic(), rng.integers(ROWS, size=BATCH)
        table.lookup(ids)
        table.update(ids, gradients)
        table.flush()
        with steps.get_lock():
            steps.value += 1
            longest_step.value = max(longest_step.value, time.monotonic() - began)
        time.sleep(0.02)


def inject(fault, victim, pid, stack):
    """Makes `fault` happen until `stack` is closed."""
    match fault:
        case "killed" | "terminated" | "paused":
            how = {"killed": signal.SIGKILL, "terminated": signal.SIGTERM, "paused": signal.SIGSTOP}
            victim.send(how[fault])
        case "silent":
            subprocess.run(["ip", "-netns", victim.host.name, "link", "set", "eth0", "down"], check=True)
        case "hung":
            stack.enter_context(frozen_threads(pid, "data"))
        case "saturated" | "lossy":
            for command in ["ip link set lo mtu 1500 gso_max_size 1500", f"tc qdisc add dev lo root {LINK}"]:
                subprocess.run(victim.host.command(command.split()), check=True)
            if fault == "lossy":
                victim.host.filter([victim.host], "numgen random mod 5 0 drop")


def run(fault, seconds, folder):
    network = Network()
    shared = network.add_host("shared") if fault in BAD_LINKS else None

    def start(number, *args):
        host = shared or network.add_host(f"host-{number}")
        listen = f"{host.address}:{7400 + number}"
        args = [*args, "--data", folder / str(number), "--listen", listen, "--insecure"]
        process = Process(str(number), host, [*embank_command(), *map(str, args)], folder)
        process.start()
        return process

    def status():
        return json.loads(run_embank("status", address, "--json", "--timeout", 100).stdout)

    address = start(0, "coordinator", "--servers", SERVERS).host.address + ":7400"
    flags = ["--coordinator", address, "--threads", 2, "--memory", "2GiB"]
    servers = {str(n): start(n, "server", "--machine", n, *flags) for n in range(1, SERVERS + 1)}
    wait_until(lambda: status()["redundant"], "the cluster is up")
    stop, steps, longest_step = (
        multiprocessing.Event(),
        multiprocessing.Value("q"),
        multiprocessing.Value("d"),
    )
    for _ in range(WORKERS):
        multiprocessing.Process(
            target=train, args=(address, shared, stop, steps, longest_step), daemon=True
        ).start()
    wait_until(lambda: steps.value > 50 * WORKERS, "training is under way")

    before = status()
    victim = next(server for server in before["servers"] if server["id"] == before["shards"][0]["primary"])
    longest_step.value = 0
    time.sleep(2)
    usual_step, steps.value = longest_step.value, 0
    with contextlib.ExitStack() as stack:
        inject(fault, servers[victim["machine"]], victim["pid"], stack)
        time.sleep(seconds)
        taken, after = steps.value, status()
    time.sleep(1)  # For a step that was stalled all along.
    epochs = [sum(shard["epoch"] for shard in it["shards"]) for it in (before, after)]
    return {
        "fault": fault,
        "seconds": seconds,
        "longest_step_before_ms": round(usual_step * 1e3),
        "longest_step_ms": round(longest_step.value * 1e3),
        "steps": taken,
        "changes_of_pair": epochs[1] - epochs[0],
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("faults", nargs="*", metavar="FAULT", help=", ".join(FAILURES + BAD_LINKS))
    parser.add_argument("--rounds", type=int, default=3, help="of each failure")
    parser.add_argument("--seconds", type=int, default=600, help="of each bad link")
    args = parser.parse_args()
    if os.getpid() == 1:
        [fault] = args.faults
        # The sandbox's /run is in memory, and ends with it, as do all its processes.
        row = run(fault, args.seconds if fault in BAD_LINKS else FAILURE_SECONDS, Path("/run"))
        return save("failure_detection", row)
    for fault in args.faults or FAILURES + BAD_LINKS:
        for _ in range(1 if fault in BAD_LINKS else args.rounds):
            command = [sys.executable, __file__, fault, "--seconds", str(args.seconds)]
            subprocess.run(sandboxed(command), check=True)


if __name__ == "__main__":
    main()
