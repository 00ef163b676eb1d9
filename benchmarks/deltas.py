"""What deltas for serving cost, and whether a reader of them ends with the cluster's rows."""

import contextlib
import itertools
import json
import multiprocessing
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from runner import ROOT, Options, print_table, save

import embank
import embank.serving
from embank.workloads import Stream

sys.path.append(str(ROOT / "tests"))
from harness import NO_CACHE, Cluster, embank_command, wait_until

BATCH, STEPS_AHEAD = 512, 2
DELTAS_A_WINDOW = 3
MARK = 0.95
MAX_STEPS = 1 << 20


def serving():
    """Trains `standin` as a synchronous job on a filled table, while a reader follows its deltas.

    First it times deltas of a few sizes, on that table and on one of a tenth of its rows. Then windows
    without the exporter alternate with windows of three deltas. Last, a primary is killed while a delta
    should be under way, some rows are deleted, and every row of the reader is compared with the cluster's.
    The exporter and the reader have cores of their own, in place of other machines, so servers and trainers
    have the same cores in every window. It needs 8 cores, and for each million rows of 64 floats 2 GB of
    memory and 1.5 GB of disk. The exit status is 1 if training keeps under 95% of its speed, or if the
    exporter or the reader cannot keep up.
    """
    parser = Options(serving)
    parser.add("--rows", 20_000_000)
    parser.add("--dim", 64)
    parser.add("--hosts", 4)
    parser.add("--cores-apart", 1, "how many cores the exporter has, and the reader too")
    parser.add("--step-ms", 0.0, "how long the model computes; with 0, the rows alone set the pace")
    parser.add("--every", 10.0, "seconds from one delta to the next")
    parser.add("--rounds", 3, "windows with the exporter")
    parser.add("--data", None, "where the servers keep their files")
    parser.add("--exports", None, "where the exporter writes, such as /dev/shm in place of another machine")
    args = parser.parse()
    cores, apart = sorted(os.sched_getaffinity(0)), args.cores_apart
    args.training_cores, args.exporter_cores = cores[: -2 * apart] or cores, cores[-2 * apart : -apart]
    args.reader_cores = cores[-apart:]
    os.sched_setaffinity(0, args.training_cores)
    with (
        tempfile.TemporaryDirectory(dir=args.data) as folder,
        tempfile.TemporaryDirectory(dir=args.exports) as exports,
        Cluster(Path(folder), servers=4, shards=8) as cluster,
        embank.connect(cluster.address, cache=NO_CACHE) as client,
    ):
        sizes = {"small": args.rows // 10, "ads": args.rows}
        print_table(
            [time_deltas(client, name, rows, args.dim, Path(exports, name)) for name, rows in sizes.items()]
        )
        client.drop_table("small")
        row = train_and_serve(args, cluster, client, Path(exports, "ads"))
    save("serving", row)
    return row["speed_kept"] < MARK or max(row["delta_s"], row["refresh_s"]) > args.every


def time_deltas(client, name, rows, dim, url):
    """Fills and exports a table, and times deltas of rows at random places while nothing else runs."""
    rng = np.random.default_rng(0)
    weights = rng.standard_normal((rows, 1), np.float32) * rng.standard_normal(dim, np.float32)
    client.import_table(name, weights, optimizer=embank.RowwiseAdagrad(lr=0.05))
    table = client.table(name)
    times = {"Rows in the table": f"{rows:,}", "Full export": f"{timed(client.export, name, url):.1f} s"}
    for changed in 0, 1000, 10_000, 100_000:
        seconds = []
        for _ in range(5):
            ids = rng.choice(rows, min(changed, rows), replace=False)
            table.update(ids, weights[: len(ids)])
            table.flush()
            seconds.append(timed(client.export, name, url, since=url))
        times[f"{changed:,} changed"] = f"{statistics.median(seconds) * 1e3:.0f} ms"
    return times


def train_and_serve(args, cluster, client, url):
    began = time.monotonic()
    os.sched_setaffinity(0, args.reader_cores)
    reader = embank.serving.Reader(url)
    open_s, deltas, calm, followed = time.monotonic() - began, [], [], []
    with contextlib.ExitStack() as stack:
        served = stack.enter_context(serving_from(reader, args.rows))
        with training(args, cluster.address) as speed_in:
            window_s = DELTAS_A_WINDOW * args.every
            time.sleep(2 * window_s)  # Training speeds up at first, as leases grow.
            calm.append(speed_in(span_of(time.sleep, window_s)))
            for _ in range(args.rounds):
                with following(args, cluster, url) as reports:
                    next(reports), next(reports)  # The first catches up, and may delay the second.
                    window = span_of(deltas.extend, itertools.islice(reports, DELTAS_A_WINDOW))
                followed.append(speed_in(window))
                calm.append(speed_in(span_of(time.sleep, window_s)))
            lost_s = [time_lost(delta, speed_in) for delta in deltas]

            primary, reports = cluster.holders()[0], stack.enter_context(following(args, cluster, url))
            next(reports)
            took = next(reports)["seconds"]
            time.sleep(max(0, args.every - took) + took / 3)
            primary.kill()
            shutil.rmtree(primary.data)
            next(reports), next(reports)
        client.table("ads").delete(np.arange(0, args.rows, 1000))
        ended = time.time()
        wait_until(lambda: reader.as_of.timestamp() > ended, "the reader has caught up")

    assert reader.rows == client.table_stats("ads")[0] < args.rows
    for ids in np.array_split(np.arange(args.rows), 1 + args.rows // 200_000):
        assert reader.lookup(ids).tobytes() == client.table("ads").read(ids)[0].tobytes()
    print("k samples/s without:", *(f"{it / 1e3:.1f}" for it in calm), end="; ")
    print("with:", *(f"{it / 1e3:.1f}" for it in followed))
    print("seconds of training that each delta cost:", *(f"{it:.2f}" for it in lost_s))
    return {
        "rows": args.rows,
        "dim": args.dim,
        "hosts": args.hosts,
        "cores": len(args.training_cores),
        "cores_apart": args.cores_apart,
        "step_ms": args.step_ms,
        "exports": args.exports,
        "every_s": args.every,
        "k_samples_per_s": round(statistics.mean(calm) / 1e3, 1),
        "speed_kept": round(statistics.mean(followed) / statistics.mean(calm), 3),
        "lost_s": round(statistics.mean(lost_s), 2),
        "delta_rows": statistics.median_low(it["rows"] for it in deltas),
        "delta_s": round(statistics.median(it["seconds"] for it in deltas), 2),
        "open_s": round(open_s, 1),
        "refresh_s": round(statistics.median(served["refresh"]), 2),
        **{f"lookup_p{p}_ms": round(np.percentile(served["lookup"], p) * 1e3, 1) for p in (50, 99, 100)},
    }


def time_lost(delta, speed_in):
    """Compares training during a delta with as long before and after it, so slow changes in speed cancel.

    That means little unless deltas take under half of the time.
    """
    seconds, ended = delta["seconds"], delta["ended"]
    before, during, after = (speed_in((ended + (i - 1) * seconds, ended + i * seconds)) for i in (-1, 0, 1))
    return seconds * (1 - 2 * during / (before + after))


def batches(rows, worker):
    stream = Stream("standin", worker=worker)
    while True:
        yield stream.take(BATCH)[0] % np.uint64(rows)


@contextlib.contextmanager
def training(args, address):
    """Gives a function that returns the samples a second between two past times."""
    context = multiprocessing.get_context("spawn")
    steps, last_step = context.RawValue("q"), context.RawValue("q", MAX_STEPS)
    step_times = context.RawArray("d", MAX_STEPS)
    jobs = [(args, address, host, steps, step_times, last_step) for host in range(args.hosts)]
    hosts = [context.Process(target=train, args=job, daemon=True) for job in jobs]
    for host in hosts:
        host.start()
    wait_until(lambda: steps.value, "training has begun")

    def speed_in(span):
        # Parts of steps count, since a span may be shorter than one.
        times = step_times[: steps.value]
        first, last = np.interp(span, times, np.arange(len(times))).tolist()
        return (last - first) * args.hosts * BATCH / (span[1] - span[0])

    yield speed_in
    last_step.value = steps.value + 100  # No host is that far ahead.
    for host in hosts:
        host.join()
        assert host.exitcode == 0


def train(args, address, host, steps, step_times, last_step):
    os.sched_setaffinity(0, args.training_cores)
    stream = batches(args.rows, host)
    ahead = list(itertools.islice(stream, STEPS_AHEAD))
    gradients = np.random.default_rng(host).standard_normal((*ahead[0].shape, args.dim), np.float32)
    with embank.connect(address) as client:
        table = client.table("ads")
        with client.job("serving", [table], host=host, hosts=args.hosts) as job:
            for step in itertools.takewhile(lambda step: step < last_step.value, itertools.count()):
                ids, *ahead = *ahead, next(stream)
                table.lookup(ids)
                table.prefetch(ahead[-1], steps_ahead=STEPS_AHEAD)
                time.sleep(args.step_ms / 1e3)
                table.update(ids, gradients)
                job.step()
                if host == 0:
                    step_times[step], steps.value = time.monotonic(), step
            job.drain()


@contextlib.contextmanager
def following(args, cluster, url):
    """Runs the exporter, and gives what it reports of each delta."""
    flags = ["--follow", "--every", str(args.every), "--json"]
    cores = ",".join(map(str, args.exporter_cores))
    command = [*embank_command(), "export", cluster.address, "ads", url, *flags]
    with subprocess.Popen(["taskset", "--cpu-list", cores, *command], stdout=subprocess.PIPE) as exporter:
        try:
            yield (json.loads(line) | {"ended": time.monotonic()} for line in exporter.stdout)
        finally:
            exporter.terminate()


@contextlib.contextmanager
def serving_from(reader, rows):
    """Looks up a batch every 10 ms while deltas are applied, and gives how long each of those took."""
    seconds, is_serving = {"lookup": [], "refresh": []}, True

    def look_up():
        for ids in itertools.takewhile(lambda _: is_serving, batches(rows, None)):
            seconds["lookup"].append(timed(reader.lookup, ids))
            time.sleep(0.01)

    def refresh():
        while is_serving:
            began = time.monotonic()
            if deltas := reader.refresh():
                seconds["refresh"].append((time.monotonic() - began) / deltas)
                latest = Path(reader.cursor)
                for parts in latest.parent.glob("delta-*/"):
                    if parts.is_dir() and parts.name <= latest.stem:
                        shutil.rmtree(parts)
            time.sleep(0.2)

    with ThreadPoolExecutor() as pool:
        threads = [pool.submit(look_up), pool.submit(refresh)]
        try:
            yield seconds
        finally:
            is_serving = False
            for thread in threads:
                thread.result()


def span_of(call, *arguments, **keywords):
    began = time.monotonic()
    call(*arguments, **keywords)
    return began, time.monotonic()


def timed(call, *arguments, **keywords):
    began, ended = span_of(call, *arguments, **keywords)
    return ended - began
