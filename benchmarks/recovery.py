"""What failures cost: stalls, rebuilds and restarts."""

import argparse
import contextlib
import ctypes
import json
import mmap
import multiprocessing
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from runner import ROOT, Options, save

import embank

sys.path += [str(ROOT), str(ROOT / "tests")]
from harness import Cluster, Etcd, embank_command, frozen_threads, process, run_embank, wait_until
from testing.audit.hosts import Network, Process, sandboxed

DIM = 64
# A row's header, its values and row-wise Adagrad's one sum.
ROW_BYTES = 36 + 4 * DIM + 4
# A prime that scatters the hot rows over the table.
SCATTER = 1_000_000_007

FAILOVER_LOAD = (
    "--workload standin --rows 2000000 --fill --no-labels --no-cache --wire f32"
    " --workers 4 --seconds 16 --warmup 20%"
)
FAULT_AFTER_S = 6
MARK_MS = 3000

FAILURES = ["killed", "terminated", "paused", "silent", "hung"]
BAD_LINKS = ["saturated", "lossy"]
FAILURE_SECONDS = 12
BAD_LINK = "tbf rate 100mbit burst 16k limit 16k"

REBUILD_WORKERS, REBUILD_BATCH, BASELINE_SECONDS, POLL_SECONDS = 4, 8192, 6, 0.2
RESTART_WORKERS, RESTART_BATCH, COPIES_PER_SERVER = 8, 16_384, 8


def failover():
    """The longest that any worker waits when a primary fails under full load.

    Each run trains `standin` on a filled table with no cache, so that every step needs every shard. It needs
    8 cores, 16 GB, and etcd. The exit status is 1 if a stall reaches 3 s.
    """
    parser = Options(failover)
    parser.add("--rounds", 3)
    parser.add("--data", None, "where the servers keep their files")
    args, longest = parser.parse(FAULTS), 0
    for fault in args.names * args.rounds:
        with tempfile.TemporaryDirectory(dir=args.data) as folder:
            row = time_failover(fault, Path(folder))
        save("failover", row)
        longest = max(longest, row["longest_wait_ms"])
    return longest >= MARK_MS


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


def time_failover(fault, folder):
    with contextlib.ExitStack() as stack:
        etcd = stack.enter_context(Etcd(folder / "etcd")) if fault == "killed-with-coordinator" else None
        cluster = Cluster(folder, servers=4, shards=8, etcd=etcd, coordinators=2 if etcd else 1)
        for coordinator in cluster.coordinators:
            stack.callback(coordinator.start().kill)
        for server in cluster.servers:
            stack.callback(server.start().kill)
        cluster.wait_until_redundant()
        primary = cluster.holders()[0]

        command = [*embank_command(), "bench", "--json", "--cluster", cluster.address, *FAILOVER_LOAD.split()]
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


def detection():
    """How long each kind of failure stalls training, and whether a bad link is taken for one.

    Five servers and a coordinator each get a network namespace, and six workers train with no cache, so that
    every step needs every shard. For a bad link, all of them share one namespace and one short queue of
    100 Mbit/s, which is `saturated`, or also `lossy`: it drops a fifth of its packets at random.
    It needs 8 cores, nftables and etcd.
    """
    parser = Options(detection)
    parser.add("--rounds", 3, "of each failure")
    parser.add("--seconds", 600, "of each bad link")
    args = parser.parse(FAILURES + BAD_LINKS)
    if os.getpid() == 1:
        [fault] = args.names
        # The sandbox's /run is in memory, and ends with it, as do all its processes.
        row = time_detection(fault, args.seconds if fault in BAD_LINKS else FAILURE_SECONDS, Path("/run"))
        return save("failure_detection", row)
    for fault in args.names:
        for _ in range(1 if fault in BAD_LINKS else args.rounds):
            command = [sys.executable, *sys.argv[:2], fault, "--seconds", str(args.seconds)]
            subprocess.run(sandboxed(command), check=True)


def time_steps(address, host, stop, steps, longest_step):
    if host:
        assert ctypes.CDLL(None).setns(os.open(f"/run/netns/{host.name}", os.O_RDONLY), 0) == 0
    rng, gradients = np.random.default_rng(), np.ones((2048, DIM), np.float32)
    client = embank.connect(address, timeout=600, cache=embank.CacheConfig(bytes=0))
    table = client.table("t", dim=DIM, optimizer=embank.Sgd(lr=0.01))
    while not stop.is_set():
        began, ids = time.monotonic(), rng.integers(200_000, size=len(gradients))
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
            for command in [
                "ip link set lo mtu 1500 gso_max_size 1500",
                f"tc qdisc add dev lo root {BAD_LINK}",
            ]:
                subprocess.run(victim.host.command(command.split()), check=True)
            if fault == "lossy":
                victim.host.filter([victim.host], "numgen random mod 5 0 drop")


def time_detection(fault, seconds, folder):
    network, count, workers = Network(), 5, 6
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

    address = start(0, "coordinator", "--servers", count).host.address + ":7400"
    flags = ["--coordinator", address, "--threads", 2, "--memory", "2GiB"]
    servers = {str(n): start(n, "server", "--machine", n, *flags) for n in range(1, count + 1)}
    run_embank("init", address).check_returncode()
    stop, steps, longest_step = (
        multiprocessing.Event(),
        multiprocessing.Value("q"),
        multiprocessing.Value("d"),
    )
    for _ in range(workers):
        multiprocessing.Process(
            target=time_steps, args=(address, shared, stop, steps, longest_step), daemon=True
        ).start()
    wait_until(lambda: steps.value > 50 * workers, "training is under way")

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


def rebuild():
    """How long a server's copies take to be rebuilt under load, and how much of its speed training keeps.

    Each server gets a network namespace with a capped link. One is killed, and is then `lost` for good, or
    comes back after `--away` seconds with its disk `kept` or `wiped`. The time until every shard has two
    whole copies is set against what the slower of one link and the disk needs for that server's rows. The
    workers have no cache, and compute for `--compute-ms` in each step; with 0 they fill the links by
    themselves. It needs 8 cores, nftables and etcd, and for each million rows 0.8 GB of memory and 1.2 GB
    of disk.
    """
    parser = Options(rebuild)
    for name, default in {
        "--servers": 6,
        "--rows": 12_000_000,
        "--compute-ms": 50,
        "--server-flags": "",
    }.items():
        parser.add(name, default)
    parser.add("--shards", None, "4 for each server by default", type=int)
    parser.add("--link-mbit", 1000, "0 for no cap")
    parser.add("--away", 2.0, "seconds until the server comes back")
    parser.add("--threads", 2, "of each server")
    parser.add("--data", None, "where the servers keep their files")
    parser.add("--others-in-memory", False, "leave the disk to the first server")
    parser.add("--verbose", False, "print the rebuilds' progress")
    parser.add("--one", None, argparse.SUPPRESS)
    args = parser.parse(["lost", "kept", "wiped"])
    if args.one:
        return save("rebuild", time_rebuild(args.one, args, Path(args.data)))
    for fate in args.names:
        with tempfile.TemporaryDirectory(dir=args.data) as folder:
            command = [sys.executable, *sys.argv, "--one", fate, "--data", folder]
            subprocess.run(sandboxed(command), check=True)


def fill_and_train(args, address, number, filled, stop, updates):
    table, rng = open_table(address, "f32"), np.random.default_rng(number)
    gradients = rng.standard_normal((REBUILD_BATCH, DIM), np.float32)

    def update(ids):
        table.update(ids, gradients[: len(ids)])
        with updates.get_lock():
            updates.value += len(ids)

    for first in range(number * REBUILD_BATCH, args.rows, REBUILD_WORKERS * REBUILD_BATCH):
        update(np.arange(first, min(first + REBUILD_BATCH, args.rows)))
    table.flush()
    filled.wait()
    while not stop.is_set():
        ids = zipf_ids(rng, args.rows, REBUILD_BATCH)
        table.lookup(ids)
        time.sleep(args.compute_ms / 1e3)
        update(ids)
    table.flush()


def time_rebuild(fate, args, folder):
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
    run_embank("init", address).check_returncode()

    filled, stop = multiprocessing.Barrier(REBUILD_WORKERS + 1), multiprocessing.Event()
    updates = multiprocessing.Value("q")
    jobs = [(args, address, number, filled, stop, updates) for number in range(REBUILD_WORKERS)]
    workers = [multiprocessing.Process(target=fill_and_train, args=job, daemon=True) for job in jobs]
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


def restart():
    """Peak disk and disk writes under training, and how long a restart takes.

    The servers hold one table of 64 floats a row, in eight copies of shards each, and share one disk. Workers
    without a cache fill it and train on it. Then all servers are killed and restarted with nothing in the
    page cache. That time is set against what the disk needs to read the rows' bytes. It needs Linux, 16
    cores, and for each million rows 0.8 GB of memory and 1.2 GB of disk, or half of that with one server.
    """
    parser = Options(restart)
    parser.add("--rows", 20_000_000)
    parser.add("--servers", 3)
    parser.add("--updates", 3.0, "how many to make, for each row")
    parser.add("--ids", "zipf", choices=["zipf", "even"])
    parser.add("--wire", "f32", choices=["f32", "int8", "compact"])
    parser.add("--data", None, "where the servers keep their files")
    args = parser.parse()
    multiprocessing.set_start_method("spawn")
    process.wait_until.__defaults__ = (900,)
    with tempfile.TemporaryDirectory(dir=args.data) as folder:
        _, read_speed = disk_speeds(Path(folder), min(args.rows * ROW_BYTES, 8 << 30))
        cluster = Cluster(
            Path(folder), args.servers, COPIES_PER_SERVER * args.servers // min(2, args.servers)
        )
        for server in cluster.servers:
            server.args[server.args.index("--threads") + 1] = "8"
        with cluster:
            for name, value in time_restart(args, cluster, read_speed):
                print(name, f"{value:.2f}", flush=True)
    print("every update is accounted for")


def time_restart(args, cluster, read_speed):
    copies = min(2, args.servers)
    updates, server_bytes = multiprocessing.Value("q"), args.rows * ROW_BYTES * copies / args.servers
    with training(args, cluster, updates, fill=True):
        pass

    with training(args, cluster, updates) as workers:
        began, written, peak_bytes = time.monotonic(), written_bytes(cluster), 0
        while updates.value < (1 + args.updates) * args.rows and all(it.is_alive() for it in workers):
            peak_bytes = max(peak_bytes, *map(disk_bytes, cluster.servers))
            time.sleep(0.2)
        trained = updates.value - args.rows
        yield "k_updates_per_s", trained / (time.monotonic() - began) / 1e3
        yield "bytes_written_per_update_and_copy", (written_bytes(cluster) - written) / trained / copies
        yield "peak_disk_over_rows", peak_bytes / server_bytes

    cluster.kill_all()
    forget_pages(cluster)
    yield "disk_at_restart_over_rows", sum(map(disk_bytes, cluster.servers)) / args.servers / server_bytes
    began = time.monotonic()
    cluster.start_all()
    yield "restart_s", time.monotonic() - began
    yield "reading_the_rows_s", args.servers * server_bytes / read_speed

    table = json.loads(cluster.run("tables describe", "t", "--json"))
    assert (table["rows"], table["updates"]) == (args.rows, updates.value), (table, updates.value)


def batches(args, number, fill, stop):
    if fill:
        for first in range(number * RESTART_BATCH, args.rows, RESTART_WORKERS * RESTART_BATCH):
            yield np.arange(first, min(first + RESTART_BATCH, args.rows))
        return
    rng = np.random.default_rng()
    while not stop.is_set():
        is_even = args.ids == "even"
        yield (
            np.unique(rng.integers(args.rows, size=RESTART_BATCH))
            if is_even
            else zipf_ids(rng, args.rows, RESTART_BATCH)
        )


def work(args, address, number, fill, stop, updates):
    table = open_table(address, args.wire)
    gradients = np.random.default_rng(number).standard_normal((RESTART_BATCH, DIM), np.float32)
    for ids in batches(args, number, fill, stop):
        table.lookup(ids)
        table.update(ids, gradients[: len(ids)])
        with updates.get_lock():
            updates.value += len(ids)
    table.flush()


@contextlib.contextmanager
def training(args, cluster, updates, fill=False):
    stop = multiprocessing.Event()
    jobs = [(args, cluster.address, number, fill, stop, updates) for number in range(RESTART_WORKERS)]
    workers = [multiprocessing.Process(target=work, args=job, daemon=True) for job in jobs]
    for worker in workers:
        worker.start()
    yield workers
    stop.set()
    for worker in workers:
        worker.join()
        assert worker.exitcode == 0


def files_of(server, pattern="*"):
    return list(server.data.glob(f"shard-*/{pattern}"))


def disk_bytes(server, pattern="*"):
    total = 0
    for path in files_of(server, pattern):
        with contextlib.suppress(FileNotFoundError):
            total += path.stat().st_size
    return total


def written_bytes(cluster):
    lines = [line for it in cluster.servers for line in Path(f"/proc/{it.pid}/io").read_text().splitlines()]
    return sum(int(line.split()[1]) for line in lines if line.startswith("write_bytes"))


def forget_pages(cluster):
    os.sync()
    for path in (path for server in cluster.servers for path in files_of(server)):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def open_table(address, wire):
    client = embank.connect(address, timeout=900, cache=embank.CacheConfig(bytes=0, wire=wire))
    return client.table("t", DIM, optimizer=embank.RowwiseAdagrad(lr=0.01))


def zipf_ids(rng, rows, count):
    return np.unique((rows ** rng.random(count)).astype(np.int64) * SCATTER % rows)


def disk_speeds(folder, total_bytes, threads=16, block_bytes=4 << 20):
    """The bytes a second that the disk writes and reads, from many threads and past the page cache."""

    def move(number, call):
        file = os.open(folder / f"probe-{number}", os.O_RDWR | os.O_CREAT | os.O_DIRECT)
        aligned = mmap.mmap(-1, block_bytes)
        aligned.write(os.urandom(block_bytes))
        for _ in range(total_bytes // threads // block_bytes):
            call(file, [aligned])
        os.fsync(file)
        os.close(file)

    speeds = []
    for call in os.writev, os.readv:
        began = time.monotonic()
        with ThreadPoolExecutor(threads) as pool:
            list(pool.map(move, range(threads), [call] * threads))
        speeds.append(total_bytes / (time.monotonic() - began))
    for path in folder.glob("probe-*"):
        path.unlink()
    return speeds
