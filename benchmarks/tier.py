"""Training a table of which memory holds only a part."""

import contextlib
import json
import mmap
import multiprocessing
import os
import random
import shutil
import signal
import socket
import subprocess
import tempfile
import time
import urllib.request
from collections import Counter
from pathlib import Path

import runner

import embank

SHARDS = 4
PARTS = "paced", "unpaced", "walks"


def tier():
    """Two servers train a filled table with --memory each, and again with ample memory.

    paced    A job whose model takes 85 ms: its speed, and what a miss and a row on disk cost.
    unpaced  A job with no model, beside the most random reads that the disk gives.
    walks    A checkpoint, a rebuild and a sweep under the paced job, and then a restart.
    """
    options = runner.Options(tier)
    options.add("--rows", 40_000_000)
    options.add("--memory", "2GiB", "of each server")
    options.add("--table", "--storage int16", "more flags of `embank bench`")
    options.add("--batch", 64, "of the paced job, which sets its misses a second")
    options.add("--seconds", 20.0)
    options.add("--no-ample", False, "leave out the runs with ample memory")
    options = options.parse(PARTS)
    table = f"--workload standin --rows {options.rows} --fill {options.table} --barrier --heldout 1k"
    jobs = {
        "paced": f"{table} --workers 2 --hosts 2 --batch {options.batch} --step-ms 85",
        "unpaced": f"{table} --workers 4 --hosts 4 --batch 512",
    }
    for part in options.names:
        if part == "walks":
            with Pair(options.memory) as pair:
                print(part, walks(pair, jobs["paced"], options.rows), flush=True)
            continue
        for memory in [options.memory] + ["1TiB"] * (not options.no_ample):
            with Pair(memory) as pair:
                figures = train(pair, jobs[part], options)
                if part == "unpaced" and memory == options.memory:
                    figures["disk's reads/s"] = random_reads_per_s(list(pair.folder.glob("kept-*")))
                print(part, memory, figures, flush=True)


class Pair(contextlib.ExitStack):
    """A coordinator and two servers."""

    def __init__(self, memory):
        super().__init__()
        self.memory, self.folder = memory, Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.address, *self.pages = (free_address() for _ in range(3))

    def __enter__(self):
        shape = f"--servers 2 --shards {SHARDS} --failure-timeout 5"
        self.spawn(f"coordinator --data {self.folder}/map --listen {self.address} {shape}")
        self.servers = [self.start_server(number) for number in range(2)]
        self.run("init")
        self.wait_until_healthy()
        return self

    def spawn(self, command, stdout=subprocess.DEVNULL):
        log = self.enter_context((self.folder / "log").open("a"))
        process = subprocess.Popen(
            [*runner.EMBANK, *command.split()], stdout=stdout, stderr=log, start_new_session=True
        )
        self.callback(kill, process)
        return process

    def start_server(self, number):
        flags = f"--coordinator {self.address} --metrics-listen {self.pages[number]} --threads 4"
        return self.spawn(f"server --data {self.folder}/{number} {flags} --memory {self.memory}")

    def start_job(self, flags):
        """Returns once the table is filled."""
        job = self.spawn(f"bench --json --no-memory-check --cluster {self.address} {flags}", subprocess.PIPE)
        while self.metrics()["embank_rounds_total"] < SHARDS:
            assert job.poll() is None, (self.folder / "log").read_text()[-1500:]
            time.sleep(0.1)
        return job

    def run(self, command, *args):
        words = [*runner.EMBANK, *command.split(), self.address, *map(str, args)]
        return subprocess.run(words, check=True, capture_output=True).stdout

    def wait_until_healthy(self):
        while True:
            status = json.loads(self.run("status --json"))
            are_ours = {it["pid"] for it in status["servers"]} == {it.pid for it in self.servers}
            if are_ours and [shard["state"] for shard in status["shards"]] == ["healthy"] * SHARDS:
                return
            time.sleep(0.1)

    def metrics(self):
        """The sums over both servers and all shards."""
        sums = Counter(seconds=time.monotonic())
        for page, server in zip(self.pages, self.servers, strict=True):
            for line in urllib.request.urlopen(f"http://{page}/metrics").read().decode().splitlines():
                if not line.startswith("#"):
                    sums[line.split()[0].split("{shard=")[0]] += float(line.split()[-1])
            ticks = Path(f"/proc/{server.pid}/stat").read_text().split()[13:15]
            sums["cpu"] += sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")
        return sums

    def peak_gib(self):
        statuses = (Path(f"/proc/{server.pid}/status").read_text() for server in self.servers)
        return round(max(int(it.split("VmHWM:")[1].split()[0]) for it in statuses) / 2**20, 2)


def train(pair, flags, options):
    began = time.monotonic()
    job = pair.start_job(f"{flags} --seconds {options.seconds} --warmup 25%")
    fill_s = time.monotonic() - began
    time.sleep(options.seconds / 4)
    first = pair.metrics()
    time.sleep(options.seconds * 0.65)
    last = pair.metrics()
    rise = Counter({name: last[name] - first[name] for name in last})
    # The job drops its table as it ends.
    for number, extent in enumerate(pair.folder.glob("*/shard-*/extent-*")):
        with contextlib.suppress(FileNotFoundError):
            os.link(extent, pair.folder / f"kept-{number}")
    job.communicate()
    assert job.returncode == 0, (pair.folder / "log").read_text()[-1500:]
    steps = rise["embank_rounds_total"] / SHARDS
    figures = {
        "fill s": round(fill_s),
        "steps/s": round(steps / rise["seconds"], 2),
        "CPU ms/step": round(rise["cpu"] / steps * 1e3, 1),
        "peak GiB": pair.peak_gib(),
    }
    if misses := rise["embank_rows_fetched_total"]:
        copies, on_disk = 2 * options.rows, last["embank_shard_rows_on_disk"]
        row_bytes = last["embank_shard_rows_bytes"] / copies
        # A row in memory has 4 bytes that one on disk lacks. Free slots count against the rows on disk.
        rest_bytes = last["embank_memory_bytes"] - (copies - on_disk) * (row_bytes + 4)
        figures |= {
            "in memory": round(1 - on_disk / copies, 3),
            "B/row on disk": round(rest_bytes / copies, 1),
            "misses/s": round(misses / rise["seconds"]),
            "reads/miss": round(rise['embank_disk_reads_total{purpose="use"}'] / misses, 2),
            "rows written/miss": round(rise["embank_saved_bytes_total"] / row_bytes / misses, 2),
            "delayed peeks": round(rise["embank_delayed_peeks_total"]),
        }
    return figures


def walks(pair, flags, rows):
    job, figures = pair.start_job(f"{flags} --seconds 3600"), {}
    client = pair.enter_context(embank.connect(pair.address))

    @contextlib.contextmanager
    def timed(what):
        began = time.monotonic()
        yield
        figures[f"{what} s"] = round(time.monotonic() - began, 1)

    with timed("reading one server's extents"):
        figures["GB"] = round(sum(map(read_in_order, (pair.folder / "0").rglob("extent-*"))) / 1e9, 1)
    with timed("checkpoint"):
        pair.run("checkpoint", pair.folder / "checkpoints")
    shutil.rmtree(pair.folder / "checkpoints")
    kill(pair.servers[1])
    for shard in (pair.folder / "1").glob("shard-*"):
        shutil.rmtree(shard)
    with timed("rebuild"):
        pair.servers[1] = pair.start_server(1)
        pair.wait_until_healthy()
    with timed("evicting a 16th"):
        client.table(client.tables()[0].name, retention=embank.Retention(max_rows=rows * 99 // 100))
        while pair.metrics()["embank_rows_evicted_total"] < rows / 16:
            time.sleep(0.1)
    assert job.poll() is None, "the job has gone on throughout"
    figures["peak GiB"] = pair.peak_gib()
    for process in job, *pair.servers:
        kill(process)
    with timed("restart"):
        pair.servers = [pair.start_server(number) for number in range(2)]
        pair.wait_until_healthy()
    return figures | {"restart's peak GiB": pair.peak_gib()}


def read_in_order(path):
    buffer, total = mmap.mmap(-1, 4 << 20), 0
    with (
        contextlib.suppress(FileNotFoundError),
        open(os.open(path, os.O_RDONLY | os.O_DIRECT), "rb", 0) as file,
    ):
        while (count := file.readinto(buffer)) == len(buffer):
            total += count
        total += count
    return total


def random_reads_per_s(paths, readers=128, seconds=3):
    with multiprocessing.get_context("fork").Pool(readers) as pool:
        began = time.monotonic() + 1
        return (
            sum(pool.starmap(count_random_reads, [(paths, began, began + seconds)] * readers, 1)) // seconds
        )


def count_random_reads(paths, begin, end):
    files = [
        os.open(path, os.O_RDONLY | os.O_DIRECT) for path in random.choices(paths, k=16) if path.exists()
    ]
    pages, page, count = [os.fstat(file).st_size // 4096 for file in files], mmap.mmap(-1, 4096), 0
    while (now := time.monotonic()) < end:
        number = random.randrange(len(files))
        os.preadv(files[number], [page], 4096 * random.randint(0, pages[number]))
        count += now >= begin
    return count


def free_address():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


def kill(process):
    if process.poll() is None:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()
