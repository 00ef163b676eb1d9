"""Peak disk and disk writes under training, and how long a restart takes.

    python benchmarks/storage.py [--rows 20000000] [--servers 3] [--ids zipf] [--wire f32] [--data /mnt/ssd]

The servers hold one table of 64 floats a row, in eight copies of shards each, and share one disk. Workers
without a cache fill it and train on it. Then all servers are killed and restarted with nothing in the page
cache. That time is set against what the disk needs to read the rows' bytes. It needs 16 cores, and for each
million rows 0.8 GB of memory and 1.2 GB of disk, or half of that with one server. Linux only.
"""

import argparse
import contextlib
import json
import mmap
import multiprocessing
import os
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from runner import ROOT

import embank

sys.path.append(str(ROOT / "tests"))
from harness import Cluster, process

COPIES_PER_SERVER, WORKERS, DIM, BATCH = 8, 8, 64, 16_384
# A row's header, its values and row-wise Adagrad's one sum.
ROW_BYTES = 36 + 4 * DIM + 4
# A prime that scatters the hot rows over the table.
SCATTER = 1_000_000_007


def open_table(address, wire):
    optimizer = embank.RowwiseAdagrad(lr=0.01)
    if not hasattr(embank, "CacheConfig"):  # Version 0.1, to compare with.
        return embank.connect(address, timeout=900).table(
            "t", DIM, optimizer=optimizer, cache_bytes=0, wire=wire
        )
    client = embank.connect(address, timeout=900, cache=embank.CacheConfig(bytes=0, wire=wire))
    return client.table("t", DIM, optimizer=optimizer)


def zipf_ids(rng, rows, count):
    return np.unique((rows ** rng.random(count)).astype(np.int64) * SCATTER % rows)


def batches(args, number, fill, stop):
    if fill:
        for first in range(number * BATCH, args.rows, WORKERS * BATCH):
            yield np.arange(first, min(first + BATCH, args.rows))
        return
    rng = np.random.default_rng()
    while not stop.is_set():
        is_even = args.ids == "even"
        yield np.unique(rng.integers(args.rows, size=BATCH)) if is_even else zipf_ids(rng, args.rows, BATCH)


def work(args, address, number, fill, stop, updates):
    table = open_table(address, args.wire)
    gradients = np.random.default_rng(number).standard_normal((BATCH, DIM), np.float32)
    for ids in batches(args, number, fill, stop):
        table.lookup(ids)
        table.update(ids, gradients[: len(ids)])
        with updates.get_lock():
            updates.value += len(ids)
    table.flush()


@contextlib.contextmanager
def training(args, cluster, updates, fill=False):
    stop = multiprocessing.Event()
    jobs = [(args, cluster.address, number, fill, stop, updates) for number in range(WORKERS)]
    workers = [multiprocessing.Process(target=work, args=job, daemon=True) for job in jobs]
    for worker in workers:
        worker.start()
    yield workers
    stop.set()
    for worker in workers:
        worker.join()
        assert worker.exitcode == 0


def files_of(server):
    return list(server.data.glob("shard-*/*"))


def disk_bytes(server):
    total = 0
    for path in files_of(server):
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


def measure(args, cluster, read_speed):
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


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rows", type=int, default=20_000_000)
    parser.add_argument("--servers", type=int, default=3)
    parser.add_argument("--updates", type=float, default=3, help="how many to make, for each row")
    parser.add_argument("--ids", choices=["zipf", "even"], default="zipf")
    parser.add_argument("--wire", choices=["f32", "int8", "compact"], default="f32")
    parser.add_argument("--data", help="where the servers keep their files")
    args = parser.parse_args()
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
            for name, value in measure(args, cluster, read_speed):
                print(name, f"{value:.2f}", flush=True)
    print("every update is accounted for")


if __name__ == "__main__":
    main()
