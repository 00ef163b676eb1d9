"""What rows cost a server: memory, disk, writes and a restart, and what storing them in 16 bits changes."""

import contextlib
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from recovery import forget_pages
from runner import EMBANK, ROOT, Options, bench, save, spread

from harness import Cluster, process
from harness.cluster import http_get


def wear():
    """Memory for a row, bytes written for a pushed row, peak disk, and restarts.

    Two servers hold a filled table, which a synchronous job trains on the compact wire. Writes are counted
    from flush to flush. Then all is killed just before a flush ends, when the log is longest, and started
    with nothing in the page cache. Last, the servers get SIGTERM, and start in the same way. The
    difference is the replay. For each million rows it needs 0.7 GB of memory and 2 GB of disk.
    """
    parser = Options(wear)
    parser.add("--rows", 20_000_000)
    parser.add("--shards", 8)
    parser.add("--workers", 12)
    parser.add("--cycles", 1, "how many to count for each copy. With 0 it measures only the memory")
    parser.add("--flags", "", "more flags for `embank bench`, such as --storage int16")
    parser.add("--server-flags", "", "such as --log-share 0.2")
    parser.add("--data", None, "where the servers keep their files")
    args = parser.parse()
    process.wait_until.__defaults__ = (900,)
    with tempfile.TemporaryDirectory(dir=args.data) as folder:
        cluster = Cluster(Path(folder), 2, args.shards, server_flags=args.server_flags.split())
        for server in cluster.servers:
            server.args[server.args.index("--threads") + 1] = str(args.shards)
        with cluster:
            settings = {
                "rows": args.rows,
                "shards": args.shards,
                "flags": f"{args.flags} {args.server_flags}",
            }
            save("wear" if args.cycles else "memory", settings | dict(measure_wear(args, cluster)))


def measure_wear(args, cluster):
    urls = [it["metrics"] for it in cluster.status()["servers"]]

    def total(name):
        lines = (line for it in urls for line in http_get(it)[1].splitlines())
        return sum(float(line.split()[-1]) for line in lines if line.startswith(f"embank_{name}"))

    empty_bytes = resident_bytes(cluster)
    flags = (
        f"bench --cluster {cluster.address} --workload standin --rows {args.rows} --fill --barrier"
        f" --workers {args.workers} --hosts 2 --wire compact --cache-bytes 64MiB --seconds 36000 --heldout 1k"
        f" --batch 2048 --no-memory-check {args.flags}"
    )
    with subprocess.Popen(
        [*EMBANK, *flags.split()], stdout=subprocess.DEVNULL, start_new_session=True
    ) as job:
        try:
            process.wait_until(
                lambda: total("rounds_total") > 100 or job.poll() is not None, "training begins"
            )
            began, first_pushed, first_logged = (
                time.monotonic(),
                total("rows_pushed_total"),
                total("logged_bytes"),
            )
            peak_bytes, copies = 0, [Copy(it) for it in cluster.folder.glob("*/shard-*")]
            while args.cycles and not (
                all(len(it.ends) > args.cycles for it in copies) and copies[0].is_near_peak
            ):
                assert job.poll() is None, "the job has ended"
                pushed = total("rows_pushed_total") / args.shards
                peak_bytes = max(peak_bytes, *(it.look(pushed) for it in copies))
                time.sleep(0.1)
            yield "memory_for_a_copy", (resident_bytes(cluster) - empty_bytes) / args.rows / 2
            pushed, logged = total("rows_pushed_total") - first_pushed, total("logged_bytes") - first_logged
            yield "m_pushed_rows_per_s", pushed / (time.monotonic() - began) / 1e6
            [spec] = (it["spec"] for it in cluster.status()["tables"])
            cluster.kill_all()
        finally:
            os.killpg(job.pid, signal.SIGKILL)
    if not args.cycles:
        return
    rows, written = (sum(it.ends[-1][i] - it.ends[-1 - args.cycles][i] for it in copies) for i in (0, 1))
    yield "log_for_a_pushed_row", logged / pushed / 2
    yield "extents_for_a_pushed_row", written / rows
    row_bytes = 172 if spec.get("storage") == "int16" else 296
    yield "peak_disk_over_rows", peak_bytes / (args.rows / args.shards * row_bytes)

    replayed_rows = max(sum(it.sizes("log-*").values()) for it in copies) / (logged / pushed / 2)
    yield "restart_after_kill_s", (after_kill_s := time_start(cluster))
    began = time.monotonic()
    for server in cluster.servers:
        server.stop()
    yield "stop_s", (time.monotonic() - began) / 2
    cluster.kill_all()
    yield "restart_after_stop_s", (after_stop_s := time_start(cluster))
    yield "m_replayed_rows_per_s", replayed_rows / (after_kill_s - after_stop_s) / 1e6


class Copy:
    """Watches the files of one copy of a shard."""

    def __init__(self, folder):
        self.folder, self.extents, self.oldest_log = folder, {}, None
        self.log_bytes, self.last_peak, self.is_near_peak = 0, 0, False
        self.filled_log = max(self.sizes("log-*"))
        self.ends = []  # The rows pushed and the bytes of extents written, at the end of each flush.

    def sizes(self, pattern):
        found = {}
        for path in self.folder.glob(pattern):
            with contextlib.suppress(FileNotFoundError):
                found[path.name] = path.stat().st_size
        return found

    def look(self, pushed):
        """Returns the size of all its files."""
        self.extents |= self.sizes("extent-*")
        logs = self.sizes("log-*")
        written = sum(self.extents.values())
        # A long log may take more than one look to go.
        is_another = not self.ends or written - self.ends[-1][1] > self.last_peak / 8
        if min(logs) != self.oldest_log and min(logs) > self.filled_log and is_another:
            self.ends.append((pushed, written))
            self.last_peak = self.log_bytes
        self.oldest_log, self.log_bytes = min(logs), sum(logs.values())
        self.is_near_peak = self.log_bytes > 0.9 * self.last_peak
        return sum(self.sizes("*").values())


def resident_bytes(cluster):
    pages = (Path(f"/proc/{it.pid}/statm").read_text().split()[1] for it in cluster.servers)
    return sum(map(int, pages)) * os.sysconf("SC_PAGE_SIZE")


def time_start(cluster):
    forget_pages(cluster)
    began = time.monotonic()
    cluster.start_all()
    return time.monotonic() - began


def int16():
    """The speed of native workers on rows of 16 bits and of 32, in alternating runs on uncapped links."""
    parser = Options(int16)
    parser.add("--runs", 3)
    parser.add("--flags", "--workload standin --rows 5M --fill --workers 12 --hosts 4 --seconds 6")
    args = parser.parse()
    speeds = {"f32": [], "int16": []}
    for _ in range(args.runs):
        for storage, found in speeds.items():
            report = bench(f"--barrier --warmup 20% --heldout 10k --storage {storage} {args.flags}")
            found.append(report["samples_per_s"])
            save("int16", {"flags": args.flags, "storage": storage, "samples_per_s": found[-1]})
    print("int16 over f32:", spread(new / old for old, new in zip(*speeds.values(), strict=True)))


def rounding():
    """The gate for rows of 16 bits: see bench/benches/old_rows.rs."""
    command = ["cargo", "bench", "-p", "embank-bench", "--bench", "old_rows", "--", *sys.argv[2:]]
    return subprocess.run(command, cwd=ROOT, check=False).returncode
