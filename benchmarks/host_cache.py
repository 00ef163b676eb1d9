"""What do partitions on threads and a cache for each host gain? `journal/host-cache.md` has the figures.

To compare with version 0.1, run this with the Python of an environment that has that installed, and `--old`.
"""

import argparse
import multiprocessing
from functools import partial
from itertools import pairwise, product

import numpy as np
from runner import bench

import embank

CLUSTER = "--servers 2 --shards 4 --data /dev/shm --no-memory-check"
MANY = f"{CLUSTER} --batch 128 --barrier --wire int8 --dim 16"


def cpu(old):
    """Processor time for each id that is looked up, and for each row that is moved."""
    flags = f"--workload standin --rows 10000000 {CLUSTER} --workers 4 --wire int8 --steps 1500 --warmup 50%"
    for name, more in [("separate", "")] + ([] if old else [("shared", "--hosts 1 --barrier")]):
        report = bench(f"{flags} {more} {plain(old)}")
        workers = (report["worker_cpu_s"] - report["model_cpu_s"]) / report["lookups"]
        servers = report["server_cpu_s"] / (report["rows_pulled"] + report["rows_pushed"])
        yield f"{name}: {workers * 1e9:.0f} ns an id, {servers * 1e9:.0f} ns a row, {speed(report)}"


def calls(old):
    """Time in the cache's calls on the trainer's thread, while a GPU would take 30 ms for each step."""
    for workers in 1, 2:
        flags = f"--workload criteo {CLUSTER} --workers {workers} --batch 8192 --step-ms 30 --steps 90"
        report = bench(f"{flags} --warmup 50% --heldout 10k")
        yield f"{workers} workers: {report['wait_ms']['mean']:.1f} ms a step, {speed(report)}"


def lone(_old):
    """One trainer with small batches, on two cores with its server."""
    flags = "--workload criteo --servers 1 --shards 1 --data /dev/shm --workers 1 --batch 128 --steps 4000"
    yield speed(bench(f"{flags} --heldout 10k", cores=2))


def peer(old):
    """Speed with no cap on the links, against PyTorch RPC with an f32 wire."""
    for workload, steps in [] if old else [("clicks", 300), ("standin", 300), ("longtail", 50)]:
        flags = f"--workload {workload} --servers 4 --workers 8 --barrier --steps {steps} --heldout 10k"
        flags += " --data /dev/shm --no-memory-check"
        ours, theirs = bench(f"{flags} --hosts 2 --wire int8"), bench(f"{flags} --peer torch-rpc")
        ratio = ours["samples_per_s"] / theirs["samples_per_s"]
        yield f"{workload}: {ratio:.2f} times; {speed(ours)} against {speed(theirs)}"


def rows(_old):
    """Rows moved by 64 workers on 8 hosts, over 64 separate caches."""
    for workload in "clicks", "shop":
        flags = f"--workload {workload} {MANY} --workers 64 --hosts 8 --steps 600 --warmup 50%"
        shared, separate = bench(flags), bench(f"{flags} --separate-caches")
        moved = [report["rows_pulled"] + report["rows_pushed"] for report in (shared, separate)]
        yield f"{workload}: {moved[0] / moved[1]:.2f}; {speed(shared)} against {speed(separate)}"


def frames(_old):
    """Frames to one server, for each host and step."""
    for trainers in 8, 16:
        flags = f"--workload clicks {MANY} --workers {2 * trainers} --hosts 2 --steps 400 --warmup 50%"
        counters = bench(flags)["counters"]
        yield f"{trainers} trainers: {counters['frames_sent'] / 2 / (counters['steps'] / trainers):.2f}"


def tables(_old):
    """The same with 100 tables, which are prefetched and updated together but looked up one by one.

    A send of over 256 KB is cut into frames of 64 KB on purpose, as that of the larger batch is.
    """
    context = multiprocessing.get_context("spawn")
    with embank.local() as cluster, context.Manager() as manager:
        for trainers, ids in product([8, 16], [2, 64]):
            train = partial(train_many_tables, cluster.address, trainers, ids, manager.Barrier(2 * trainers))
            with context.Pool(2 * trainers) as pool:
                count, size = pool.map(train, range(2 * trainers), 1)[0]
            yield f"{trainers} trainers, {ids} ids a table: {count:.2f}, of {size / count / 1e3:.0f} KB each"


def train_many_tables(address, trainers, ids, barrier, rank):
    """Returns the frames and bytes that the trainer's host sent in each step of the second half."""
    random, sent = np.random.default_rng(rank), []
    with embank.connect(address, cache=embank.CacheConfig(shared=f"{address}-{rank // trainers}")) as client:
        client.expect_numbered_steps()
        opened = [client.table(f"t{trainers}-{ids}-{number}", dim=16) for number in range(100)]
        steps = [[(table, embank.Batch(random.zipf(1.2, ids))) for table in opened] for _ in range(81)]
        for step, (now, later) in enumerate(pairwise(steps)):
            client.prefetch_many(later)
            updates = [(table, batch, table.lookup(batch) + 0.01) for table, batch in now]
            host = opened[0].stats().host
            sent.append(np.array([host.frames_sent, host.bytes_sent]))
            barrier.wait()
            client.update_many(updates, loss=1.0, step=step)
    return (sent[79] - sent[39]) / 40


def plain(old):
    """Version 0.1 has no labels for this workload, and so no model to spend time in."""
    return "" if old else "--no-labels"


def speed(report):
    loss = report.get("heldout_log_loss")
    return f"{report['samples_per_s'] / 1e3:.0f}k/s" + (f" at loss {loss:.4f}" if loss else "")


if __name__ == "__main__":
    cases = {case.__name__: case for case in (cpu, calls, lone, peer, rows, frames, tables)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=cases)
    parser.add_argument("--old", action="store_true", help="the installed embank is version 0.1")
    options = parser.parse_args()
    for name in options.cases:
        for line in cases[name](options.old):
            print(name, line, flush=True)
