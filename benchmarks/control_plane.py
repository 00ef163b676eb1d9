"""What a large cluster costs its coordinator and its etcd."""

import json
import os
import sys
import tempfile
import time
from pathlib import Path

from runner import ROOT, Options, save

sys.path.append(str(ROOT / "tests"))
from harness import Cluster, Etcd


def control():
    """Measures an idle coordinator's CPU, and how much etcd grows for each server of a rolling upgrade.

    etcd never compacts here, and stops at 2 GiB by default. It must be on the PATH: `make .tools/bin/etcd`.
    """
    parser = Options(control)
    parser.add("--servers", 120)
    parser.add("--shards", 4000)
    parser.add("--restarts", 6)
    parser.add("--idle", 10.0, "seconds")
    parser.add("--data", None, "where the servers keep their files")
    args = parser.parse()
    with tempfile.TemporaryDirectory(dir=args.data) as folder:
        etcd, flags = Etcd(Path(folder, "etcd")).start(), ["--disk-reserve", "16MiB"]
        try:
            with Cluster(Path(folder), args.servers, args.shards, etcd=etcd, server_flags=flags) as cluster:
                time.sleep(args.idle / 2)
                used_s = cpu_seconds(cluster.coordinators[0])
                time.sleep(args.idle)
                cores = (cpu_seconds(cluster.coordinators[0]) - used_s) / args.idle
                stored, began = stored_mib(etcd), time.time()
                for server in cluster.servers[: args.restarts]:
                    server.stop()
                    server.start()
                    cluster.wait_until_redundant()
                row = {
                    "idle_cores": cores,
                    "mib_a_restart": (stored_mib(etcd) - stored) / args.restarts,
                    "seconds_a_restart": (time.time() - began) / args.restarts,
                }
        finally:
            etcd.kill()
    save("control", {"servers": args.servers, "shards": args.shards} | row)


def cpu_seconds(node):
    times = Path(f"/proc/{node.pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    return sum(map(int, times)) / os.sysconf("SC_CLK_TCK")


def stored_mib(etcd):
    return (
        json.loads(etcd.ctl("endpoint", "status", "--write-out=json").stdout)[0]["Status"]["dbSizeInUse"]
        / 2**20
    )
