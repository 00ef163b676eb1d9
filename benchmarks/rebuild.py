"""How long a server's copies take to be rebuilt under load, and how much of its speed training keeps.

    python benchmarks/rebuild.py [lost] [kept] [wiped] [--servers 6] [--rows 12000000] [--link-mbit 1000]

Each server gets a network namespace with a capped link. One is killed, and is then `lost` for good, or comes
back after `--away` seconds with its disk `kept` or `wiped`. The time until every shard has two whole copies
is set against what the slower of one link and the disk needs for that server's rows. The workers have no
cache, and compute for `--compute-ms` in each step; with 0 they fill the links by themselves. Figures go to
results/rebuild.csv. It needs 8 cores, nftables and etcd, and for each million rows 0.8 GB of memory and
1.2 GB of disk.
"""

import argparse
import json
import multiprocessing
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from runner import ROOT, save
from storage import DIM, ROW_BYTES, disk_speeds, open_table, zipf_ids

sys.path += [str(ROOT), str(ROOT / "tests")]
from harness import embank_command, run_embank, wait_until
from testing.audit.hosts import Network, Process, sandboxed

WORKERS, BATCH = 4, 8192
BASELINE_SECONDS, POLL_SECONDS = 6, 0.2


def train(args, address, number, filled, stop, updates):
    table, rng = open_table(address, "f32"), np.random.default_rng(number)
    gradients = rng.standard_normal((BATCH, DIM), np.float32)

    def update(ids):
        table.update(ids, gradients[: len(ids)])
        with updates.get_lock():
            updates.value += len(ids)

    for first in range(number * BATCH, args.rows, WORKERS * BATCH):
        update(np.arange(first, min(first + BATCH, args.rows)))
    table.flush()
    filled.wait()
    while not stop.is_set():
        ids = zipf_ids(rng, args.rows, BATCH)
        table.lookup(ids)
        time.sleep(args.compute_ms / 1e3)
        update(ids)
    table.flush()


def run(fate, args, folder):
    network = Network()

    def start(name, *flags):
        host = network.add_host(name)
        data = (Path("/run") if args.others_in_memory and name != "server-0" else folder) / name
        flags = [*flags, "--data", data, "--listen", f"{host.address}:7400", "--insecure"]
        process = Process(name, host, [*embank_command(), *map(str, flags)], folder)
        process.start()
        return process

    def ask(command, *more):
        return json.loads(run_embank(*command.split(), address, *more, "--json", "--timeout", 100).stdout)

    def speed():
        began, before = time.monotonic(), updates.value
        while time.monotonic() < began + BASELINE_SECONDS:
            ask("status")  # As during the rebuild, since that takes a core too.
            time.sleep(POLL_SECONDS)
        return (updates.value - before) / (time.monotonic() - began)

    shards = args.shards or 4 * args.servers
    layout = ["--servers", args.servers, "--shards", shards]
    server_bytes = args.rows * ROW_BYTES * 2 / min(args.servers, 2 * shards)
    write_speed, _ = disk_speeds(folder, min(int(server_bytes), 2 << 30))
    address = start("coordinator", "coordinator", *layout).host.address + ":7400"
    flags = ["--coordinator", address, "--threads", args.threads, *args.server_flags.split()]
    servers = [start(f"server-{n}", "server", "--machine", n, *flags) for n in range(args.servers)]
    wait_until(lambda: ask("status")["redundant"], "the cluster is up")

    filled, stop = multiprocessing.Barrier(WORKERS + 1), multiprocessing.Event()
    updates = multiprocessing.Value("q")
    jobs = [(args, address, number, filled, stop, updates) for number in range(WORKERS)]
    workers = [multiprocessing.Process(target=train, args=job, daemon=True) for job in jobs]
    for worker in workers:
        worker.start()
    filled.wait()
    for server in servers if args.link_mbit else []:
        server.host.cap(args.link_mbit)
    time.sleep(2)
    speed_before = speed()

    status = ask("status")
    holders = {server for shard in status["shards"] for server in shard["in_sync"]}
    victim = servers[min(int(it["machine"]) for it in status["servers"] if it["id"] in holders)]
    began, updates_before = time.monotonic(), updates.value
    victim.stop()
    wait_until(lambda: not ask("status")["redundant"], "the loss is noticed")
    if fate == "wiped":
        shutil.rmtree(folder / victim.name)
    if fate != "lost":
        time.sleep(args.away)
        victim.start()
    if args.servers == 2:  # Nothing is written without a second server, so the rebuild begins only now.
        began = time.monotonic()
    while not (status := ask("status"))["redundant"]:
        if args.verbose:
            rebuilds = [list(it["rebuild"].values())[:2] for it in status["shards"] if it["rebuild"]]
            print(f"{time.monotonic() - began:5.1f} s, {updates.value - updates_before}: {rebuilds}")
        time.sleep(POLL_SECONDS)
    seconds = time.monotonic() - began
    speed_during, speed_after = (updates.value - updates_before) / seconds, speed()

    stop.set()
    for worker in workers:
        worker.join()
    table = ask("tables describe", "t")
    assert (table["rows"], table["updates"]) == (args.rows, updates.value), (table, updates.value)
    least_seconds = server_bytes / min(write_speed, args.link_mbit * 1e6 / 8 or write_speed)
    return {
        "fate": fate,
        **{name: vars(args)[name] for name in ["servers", "rows", "link_mbit", "compute_ms"]},
        "shards": shards,
        "k_updates_per_s": round(speed_before / 1e3),
        "redundant_after_s": round(seconds, 1),
        "over_least_time": round(seconds / least_seconds, 2),
        "share_of_speed_before": round(speed_during / speed_before, 2),
        "share_of_speed_after": round(speed_during / speed_after, 2),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("fates", nargs="*", default=["lost", "kept", "wiped"])
    parser.add_argument("--servers", type=int, default=6)
    parser.add_argument("--shards", type=int, help="4 for each server by default")
    parser.add_argument("--rows", type=int, default=12_000_000)
    parser.add_argument("--link-mbit", type=int, default=1000, help="0 for no cap")
    parser.add_argument("--compute-ms", type=int, default=50)
    parser.add_argument("--away", type=float, default=2, help="seconds until the server comes back")
    parser.add_argument("--threads", type=int, default=2, help="of each server")
    parser.add_argument("--server-flags", default="")
    parser.add_argument("--data", help="where the servers keep their files")
    parser.add_argument("--others-in-memory", action="store_true", help="leave the disk to the first server")
    parser.add_argument("--verbose", action="store_true", help="print the rebuilds' progress")
    parser.add_argument("--one", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.one:
        return save("rebuild", run(args.one, args, Path(args.data)))
    for fate in args.fates:
        with tempfile.TemporaryDirectory(dir=args.data) as folder:
            command = [sys.executable, *sys.argv, "--one", fate, "--data", folder]
            subprocess.run(sandboxed(command), check=True)


if __name__ == "__main__":
    main()
