"""PyTorch jobs in windows, on one machine: a whole step, and the hot rows' all-reduce alone."""

import json
import statistics
import tempfile
import time
from dataclasses import replace
from pathlib import Path

import ddp_job
import torch
import torch.distributed as dist
from ddp_job import PHASES, Contender, Job
from delays import Trial, cluster_for
from runner import Options, print_table, save, spread

from embank.torch.ranks._all_reduce import Grid, Layout


def far():
    """The scoreboard's DeepFM under DDP, with a relay in front of each of four servers.

    A sleep makes the dense layers take --model-ms, and DDP's all-reduce overlaps that. The ranks reach each
    other over loopback, with no delay. The table is new, and the timed steps come after the ramp has reached
    stride 4. Each run fails unless every update was applied once. Use 32 cores that do nothing else.
    """
    parser = Options(far)
    parser.add("--strides", [0, 4], "0 has a round in every step")
    parser.add("--no-ramp", False, "enter windows at once, and take only 100 steps before the timed ones")
    parser.add("--ranks", 1, "on each host")
    parser.add("--timed-steps", 200)
    for name, default in {"--hosts": 8, "--model-ms": 43.0, "--round-trip-ms": 5.0, "--repeats": 3}.items():
        parser.add(name, default)
    options = parser.parse()
    ours = [Contender("embank", "compact", stride=it, skip_ramp=options.no_ramp) for it in options.strides]
    runs = {it: [] for it in (Contender("free"), *ours)}
    with tempfile.TemporaryDirectory() as folder:
        steps = options.timed_steps + (100 if options.no_ramp else 1100)
        shape = options.hosts, options.ranks, steps, 1, 512, 64
        job = Job(Path(folder), "clicks", "deepfm", *shape, 0.02, 0, "direct")
        job = replace(job, timed_steps=options.timed_steps, model_ms=options.model_ms)
        ddp_job.prepare_without_weights(job, range(job.all_ranks))
        for contender in [*runs] * options.repeats:
            with cluster_for(Trial("far", round_trip_ms=options.round_trip_ms)) as cluster:
                figures = on_ranks(job.all_ranks, time_steps, job, contender, cluster.address)
            runs[contender].append(figures)
            setting = {it: vars(options)[it] for it in ("hosts", "ranks", "model_ms", "round_trip_ms")}
            save("far", setting | {"rows": str(contender)} | figures)
    free, table = runs[Contender("free")], []
    for contender, own in runs.items():
        shares = [theirs["ms"] / it["ms"] for it, theirs in zip(own, free, strict=True)]
        table.append({"Rows": str(contender), "Over free": spread(shares, "{:.3f}")})
        table[-1] |= {key: spread([it[key] for it in own], "{:.4g}") for key in own[0]}
    print_table(table)


def time_steps(job, contender, address):
    readings = ddp_job.train(job, contender, address)[2]
    first, last = readings["halfway"], readings["end"]
    names = {"ms": "seconds"} | {f"{it}_ms": it for it in PHASES}
    figures = {name: 1e3 * (last[it] - first[it]) / job.timed_steps for name, it in names.items()}
    in_windows = (last["steps_in_windows"] - first["steps_in_windows"]) / job.timed_steps
    return figures | {"in_windows": in_windows, "hot_rows": last["hot_rows"]}


def sums():
    """One all-reduce of so many rows of 64 floats, as bfloat16, over loopback.

    ring     Gloo's own, which adds in 16 bits
    halving  Ours on a grid whose axes all have two ranks, which is halving and doubling
    hosts    Ours with one axis within a host, and one across all hosts
    grid     Ours as it is

    With fewer cores than ranks, the time is mostly the CPU of all ranks together, which is shown too.
    """
    parser = Options(sums)
    parser.add("--hosts", 8, "a power of two")
    parser.add("--ranks", 4, "on each host, likewise")
    parser.add("--rows", [0, 256, 1024])
    parser.add("--repeats", 20)
    options = parser.parse()
    print_table(on_ranks(options.hosts * options.ranks, time_sums, options))


def time_sums(options):
    def ring(floats, _key, _timeout):
        dist.all_reduce(rounded := floats.bfloat16())
        floats.copy_(rounded)

    def ours(name, axes=None):
        kind = type("Shaped", (Layout,), {"axes": lambda _: axes}) if axes else Layout
        hosts = tuple(it // options.ranks for it in range(size))
        return Grid(name, kind(hosts, False, False), dist.get_rank(), torch.device("cpu")).sum

    size, table = dist.get_world_size(), []
    torch.manual_seed(dist.get_rank())
    axes = {
        "halving": [2] * (size.bit_length() - 1),
        "hosts": [options.ranks, options.hosts][options.ranks == 1 :],
        "grid": None,
    }
    ways = {"ring": ring} | {name: ours(name, it) for name, it in axes.items()}
    for rows in options.rows:
        given, times = torch.rand(64 * rows + 32), {name: [] for name in ways}
        dist.all_reduce(exact := given.clone())
        for repeat in range(options.repeats):
            for name, way in ways.items():
                floats = given.clone()
                dist.barrier()
                began = time.monotonic(), time.process_time()
                way(floats, (rows, repeat), 600)
                spent = time.monotonic() - began[0], time.process_time() - began[1]
                times[name].append([*spent, (floats / exact - 1).square().mean().sqrt()])
        for name, its in times.items():
            dist.all_reduce(means := torch.tensor(its) / size)
            seconds, cpu_seconds, error = (statistics.median(it) for it in means.T.tolist())
            row = {"Rows": str(rows), "Way": name, "ms": f"{1e3 * seconds:.2f}"}
            table.append(row | {"A rank's CPU, ms": f"{1e3 * cpu_seconds:.2f}", "Error": f"{error:.2%}"})
    return table


def on_ranks(count, work, *arguments):
    """Returns what `work` does on the first."""

    def run(rank):
        torch.set_num_threads(1)
        dist.init_process_group("gloo", f"file://{folder}/ranks", rank=rank, world_size=count)
        result = work(*arguments)
        if rank == 0:
            Path(folder, "result").write_text(json.dumps(result))
        dist.barrier()

    with tempfile.TemporaryDirectory() as folder:
        torch.multiprocessing.start_processes(run, nprocs=count, start_method="fork")
        return json.loads(Path(folder, "result").read_text())
