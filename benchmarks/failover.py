"""The longest that any worker waits when a primary fails under full load.

    python benchmarks/failover.py [FAULT...] [--rounds 3] [--data /dev/shm]

Each run trains `standin` on a filled table with no cache, so that every step needs every shard. Figures
are added to results/failover.csv. It needs 8 cores, 16 GB, and etcd. The exit status is 1 if a stall
reaches 3 s.
"""

import argparse
import contextlib
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from runner import ROOT, save

sys.path.append(str(ROOT / "tests"))
from harness import Cluster, Etcd, embank_command, wait_until

LOAD = "--workload standin --rows 2000000 --fill --no-labels --no-cache --workers 4 --seconds 16 --warmup 20%"
FAULT_AFTER_S = 6
MARK_MS = 3000


def with_a_coordinator(cluster, primary):
    """The first coordinator to start is the one that leads."""
    for node in cluster.coordinators[0], primary:
        node.process.kill()
    primary.wait()


FAULTS = {
    "none": lambda cluster, primary: None,
    "killed": lambda cluster, primary: primary.kill(),
    "paused": lambda cluster, primary: primary.pause(),
    "terminated": lambda cluster, primary: primary.stop(),
    "killed-with-coordinator": with_a_coordinator,
}


def run(fault, folder):
    with contextlib.ExitStack() as stack:
        etcd = stack.enter_context(Etcd(folder / "etcd")) if fault == "killed-with-coordinator" else None
        cluster = Cluster(folder, servers=4, shards=8, etcd=etcd, coordinators=2 if etcd else 1)
        for coordinator in cluster.coordinators:
            stack.callback(coordinator.start().kill)
        for server in cluster.servers:
            stack.callback(server.start().kill)
        cluster.wait_until_redundant()
        primary = cluster.holders()[0]

        command = [*embank_command(), "bench", "--json", "--cluster", cluster.address, *LOAD.split()]
        load = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
        wait_until(lambda: rows_read(cluster, primary), "training has begun")
        time.sleep(FAULT_AFTER_S)
        began = time.monotonic()
        FAULTS[fault](cluster, primary)
        cluster.wait_until_redundant(without=[primary] if fault != "none" else [])
        rebuilt_s = time.monotonic() - began
        report = json.loads(load.communicate()[0])
        assert report["verified"]
    return {
        "fault": fault,
        "k_samples_per_s": round(report["samples_per_s"] / 1e3),
        "wait_p99_ms": round(report["wait_ms"]["p99"]),
        "longest_wait_ms": round(report["wait_ms"]["max"]),
        "redundant_after_s": round(rebuilt_s, 1),
    }


def rows_read(cluster, server):
    lines = cluster.get(server, "/metrics")[1].splitlines()
    return sum(float(line.split()[1]) for line in lines if line.startswith("embank_rows_read_total"))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("faults", nargs="*", metavar="FAULT", help=", ".join(FAULTS))
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--data", help="where the servers keep their files")
    args = parser.parse_args()
    longest = 0
    for fault in (args.faults or list(FAULTS)) * args.rounds:
        with tempfile.TemporaryDirectory(dir=args.data) as folder:
            row = run(fault, Path(folder))
        save("failover", row)
        longest = max(longest, row["longest_wait_ms"])
    return longest >= MARK_MS


if __name__ == "__main__":
    sys.exit(main())
