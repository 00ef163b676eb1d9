"""Speed with the native workers of `embank bench`, which reach sizes that PyTorch cannot on one machine.

A comparison runs each of its arms on each of its jobs. Every run goes into results/speed.csv.
"""

import subprocess
import sys
import tempfile
from collections import defaultdict

from runner import ROOT, Options, bench, median, print_table, save, spread, unknown_flags

# The arm that losses are given over. Its speed means nothing.
SYNCHRONOUS = "synchronous"
# The logs are on a RAM disk, because several servers on one machine would otherwise share a single disk.
IN_MEMORY = "--data /dev/shm"


def native():
    """64 workers on 8 hosts meet in every step, against 4 servers. Every link has 250 Mbit/s.

    That is slow enough for the links, and not 32 cores, to be the limit. It needs 80 GB, and all arms take
    about an hour. The RPC peer fetches four batches ahead to fill its links, as nobody would in training,
    so its loss is not shown.
    """
    common = f"--workers 64 --hosts 8 --servers 4 --link-mbit 250 {IN_MEMORY} --warmup 50%"
    # As many steps as fit in memory and in a few minutes.
    steps = {"clicks": 400, "shop": 300, "standin": 120, "longtail": 16}
    jobs = {name: f"{common} --workload {name} --steps {count}" for name, count in steps.items()}
    arms = {
        "embank": "--barrier --wire compact",
        SYNCHRONOUS: "--peer synchronous",
        "rpc": "--barrier --wire int8 --peer torch-rpc",
        "no-slack": "--barrier --wire compact --slack 0",
        "separate-caches": "--barrier --wire compact --separate-caches",
        "int8": "--barrier --wire int8",
        "f32": "--barrier --wire f32",
        "no-cache": "--barrier --wire int8 --no-cache",
        "no-barrier": "--wire compact",
        # A lone server keeps one copy. It gets the shards and the links of all four.
        "one-copy": "--barrier --wire compact --servers 1 --shards 16 --link-mbit 1000 --host-link-mbit 250",
    }
    compare(native, jobs, arms, seeds=1)


def host():
    """What a step costs a host of four workers, a lone worker and the servers, with no cap on the network.

    A sleep stands for a model on a GPU. Rows are `compact`, and the logs are in the temporary folder.
    """
    common = "--wire compact --threads 2 --shards 8 --warmup 50%"
    one_host = f"{common} --hosts 1 --workers 4 --barrier --heldout 20k"
    pushes = f"{common} --workload standin --rows 3M --barrier --step-ms 60 --steps 110 --no-labels"
    jobs = {
        "standin-512": f"{one_host} --workload standin --step-ms 15 --steps 400",
        "clicks-512": f"{one_host} --workload clicks --step-ms 15 --steps 400",
        "standin-2048": f"{one_host} --workload standin --batch 2048 --step-ms 30 --steps 120",
        "clicks-2048": f"{one_host} --workload clicks --batch 2048 --step-ms 30 --steps 160",
        "longtail-512": f"{one_host} --workload longtail --step-ms 60 --steps 50",
        "lone": f"{common} --workers 1 --workload clicks --batch 128 --steps 3000 --heldout 20k",
        "small-pushes": f"{pushes} --cache-bytes 32MiB --workers 64 --batch 32",
        "large-pushes": f"{pushes} --cache-bytes 32MiB --workers 4",
    }
    compare(host, jobs, {"embank": ""}, seeds=1, cores=defaultdict(lambda: 12, lone=2))


def waits():
    """A host's CPU and its wait between two steps, in synchronous jobs with no cap on the network.

    480-shards-3, -16    Two hosts of 8 workers on 120 servers, with so many threads in a cache
    clicks, standin, longtail  The same hosts on 2 servers
    mature               `clicks` with a slack that leaves as few urgent rows as an hour-old table has
    100-billion          `standin`, with its ids drawn from so many keys
    quick-clicks, ...    Two hosts of 4 workers with a model of 10 ms, mostly at batch 2,048
    threads-3, -16       As fast as caches of so many threads can go, at batch 2,048 on 16 servers
    solo-3, -16          The same with one host, which leaves its cache more cores
    lone                 One worker at batch 128
    failover             A server is killed: see the longest wait
    """
    common = f"--barrier --warmup 50% --seed 12 --no-memory-check {IN_MEMORY}"
    hosts = f"{common} --workers 16 --hosts 2 --threads 2"
    base = f"{hosts} --heldout 2k --cache-threads 3 --servers 2 --shards 8"
    wide = f"{base} --workload clicks --servers 120 --shards 480 --steps 40 --step-ms 400 --write-bound 4"
    quick = f"{common} --servers 4 --workers 8 --hosts 2 --no-labels --step-ms 10"
    flat_out = (
        f"{hosts} --workload clicks --no-labels --batch 2048 --servers 16 --shards 64 --steps 80 --slack 0.75"
    )
    threads = 3, 16
    jobs = {
        **{f"480-shards-{it}": f"{wide} --cache-threads {it}" for it in threads},
        "clicks": f"{base} --workload clicks --steps 300 --step-ms 40",
        "standin": f"{base} --workload standin --steps 160 --step-ms 60",
        "longtail": f"{base} --workload longtail --steps 18 --step-ms 500",
        "mature": f"{base} --workload clicks --steps 200 --step-ms 70 --slack 0.75",
        "100-billion": f"{base} --workload standin --rows 100000000000 --steps 100 --step-ms 60",
        "quick-clicks": f"{quick} --workload clicks --batch 2048 --steps 120",
        "quick-standin": f"{quick} --workload standin --batch 2048 --steps 80",
        "quick-longtail": f"{quick} --workload longtail --steps 30",
        **{f"threads-{it}": f"{flat_out} --cache-threads {it}" for it in threads},
        **{f"solo-{it}": f"{flat_out} --workers 8 --hosts 1 --cache-threads {it}" for it in threads},
        "lone": f"{common} --workers 1 --threads 2 --workload clicks --batch 128 --steps 3000 --heldout 2k",
        "failover": f"{quick} --workload clicks --steps 200 --kill-server --faults-at 0.7",
    }
    parser = Options(waits)
    parser.add("--flags", "", "more for every run, as in --flags='--steps 20'")
    options, rows = parser.parse(jobs), []
    for job in options.names:
        report = bench(f"{jobs[job]} {options.flags}")
        run, setting = figures(report), report["setting"]
        row = {
            "step_ms": setting["workers"] * setting["batch"] / run["k_samples_per_s"],
            "wait_p50_ms": run["handover_p50_ms"],
            "wait_p99_ms": run["handover_p99_ms"],
            "longest_ms": report["handover_ms"]["max"],
            **{it: run[it] for it in ("host_ns_per_id", "server_ns_per_row")},
        }
        save("waits", {"job": job, **row, "log_loss": run["log_loss"], "digest": report["digest"]})
        rows.append(
            {"Job": job}
            | {key: f"{it:.{2 if it < 10 else 1 if it < 100 else 0}f}" for key, it in row.items()}
        )
    print_table(rows)


def uncapped():
    """The data path alone, with no model and so no loss, on 10 cores and with no cap on the network."""
    job = "--workload standin --no-labels --servers 2 --workers 4 --warmup 50% --steps 2000"
    arms = {
        # The peer's speed does not change as it runs, so it needs few steps.
        "rpc": "--peer torch-rpc --wire f32 --steps 600",
        "f32": f"{IN_MEMORY} --wire f32",
        "f32-no-cache": f"{IN_MEMORY} --wire f32 --no-cache",
        "int8": f"{IN_MEMORY} --wire int8",
        "int8-no-cache": f"{IN_MEMORY} --wire int8 --no-cache",
        "int8-disk": "--wire int8",
        "int8-memory": "--wire int8 --durability memory",
        # About as long as an uncached fetch. The waits show how much of that prefetching hides.
        "int8-10ms-model": f"{IN_MEMORY} --wire int8 --step-ms 10",
    }
    compare(uncapped, {"standin": job}, arms, seeds=3, cores={"standin": 10})


def wire():
    """What the `compact` wire saves and costs against `int8`, with the same cache.

    The `bytes` jobs count at the servers' interfaces. The `speed` jobs have no cap, and want 16 quiet cores.
    The `disk` jobs need a temporary folder on a real disk. A seed takes ten minutes, and 25 GB of memory.
    """
    # The links are capped only so that their bytes are counted.
    counted = f"--workers 64 --hosts 8 --servers 4 --shards 16 --link-mbit 5000 {IN_MEMORY} --heldout 100k"
    small = "--workers 16 --hosts 2 --servers 2 --shards 8 --heldout 20k"
    parts = {
        "bytes": (counted, {"clicks": 240, "shop": 200, "standin": 70, "longtail": 8}),
        "speed": (f"{small} {IN_MEMORY}", {"clicks": 600, "shop": 600, "standin": 200}),
        "disk": (small, {"clicks": 300, "standin": 300}),
    }
    jobs = {
        f"{part}-{name}": f"{flags} --workload {name} --steps {count} --barrier --warmup 50%"
        for part, (flags, steps) in parts.items()
        for name, count in steps.items()
    }
    jobs["bytes-rare-clicks"] = f"{jobs['bytes-shop']} --click-rate 0.03"
    compare(wire, jobs, {name: f"--wire {name}" for name in ("int8", "compact")}, seeds=3)


def tls():
    """What TLS costs, where it costs most: over loopback, with the processors as the limit."""
    common = f"--servers 2 --workers 4 {IN_MEMORY} --seconds 10 --warmup 30% --wire f32"
    standin = f"{common} --workload standin --rows 2M --fill --no-labels"
    jobs = {
        "standin": standin,
        "standin-no-cache": f"{standin} --no-cache",
        "clicks": f"{common} --workload clicks --heldout 1k",
    }
    files = {
        "token-file": "operator-token",
        "tls-ca": "ca.pem",
        "tls-cert": "node.pem",
        "tls-key": "node.key",
    }
    with tempfile.TemporaryDirectory() as folder:
        subprocess.run(
            [ROOT / "deploy/make-credentials", folder, "127.0.0.1"], check=True, capture_output=True
        )
        secure = " ".join(f"--{flag} {folder}/{name}" for flag, name in files.items())
        compare(tls, jobs, {"plain": "", "tls": secure}, seeds=6)


def storage():
    """A row's memory, the index against hashbrown, a shard's hot path, the log, and the codecs."""
    Options(storage).parse()
    for crate, name in ("store", "index"), ("shard", "hot_path"), ("shard", "extents"), ("store", "log"):
        subprocess.run(["cargo", "bench", "-p", f"embank-{crate}", "--bench", name], cwd=ROOT, check=True)
    return subprocess.call(["cargo", "bench", "-p", "embank-rows"], cwd=ROOT)


def checkpoint():
    """Checkpoints of 20 million rows, idle and under load. It needs 20 GB of memory, and 60 of disk."""
    command = ["cargo", "bench", "-p", "embank-bench", "--bench", "checkpoint", "--", *sys.argv[2:]]
    return subprocess.call(command, cwd=ROOT)


def compare(case, jobs, arms, seeds, cores=None):
    """Runs what the command line chooses, and prints a table. Speeds are given over the first arm's."""
    parser = Options(case)
    parser.add("--arms", list(arms), choices=arms, metavar="ARM")
    parser.add("--seeds", list(range(seeds)))
    parser.add("--flags", "", "more for every run, as in --flags='--steps 20'")
    options = parser.parse(jobs)
    chosen = []
    for arm in options.arms:
        if unknown := unknown_flags(arms[arm]):
            print(f"leaving out {arm}: this build has no {unknown[0]}")
        else:
            chosen.append(arm)
    runs = defaultdict(lambda: defaultdict(list))
    for turn, seed in enumerate(options.seeds):
        for job in options.names:
            # The arms take turns at going first, since a later one finds its memory warm.
            for arm in chosen[:: -1 if turn % 2 else 1]:
                flags = f"{jobs[job]} {arms[arm]} --seed {seed} {options.flags}"
                run = figures(bench(flags, cores=None if cores is None else cores[job]))
                if "torch-rpc" in arms[arm]:
                    run["log_loss"] = None
                save("speed", {"case": case.__name__, "job": job, "arm": arm, "seed": seed, **run})
                runs[job][arm].append(run)
    shown = [arm for arm in chosen if arm != SYNCHRONOUS]
    print_table([describe(job, arm, shown[0], runs[job]) for job in runs for arm in shown])


def figures(report):
    """Bytes and CPU are for each sample, and rows moved for each id looked up."""
    samples, loss = report["samples"], report.get("heldout_log_loss")
    moved = report["rows_pulled"] + report["rows_pushed"] - report["rows_flushed"]
    return {
        "k_samples_per_s": report["samples_per_s"] / 1e3,
        # JSON has no number for the loss of a run that diverged.
        "log_loss": float("inf") if loss is None and "heldout_log_loss" in report else loss,
        "saving": report.get("saving"),
        "pulled": report["rows_pulled"] / report["lookups"],
        "pushed": report["rows_pushed"] / report["lookups"],
        "bytes": report["bytes_per_sample"],
        "busier_bytes": max((report["server_bytes_per_sample"] or {}).values(), default=None),
        "link_use": max((report["server_link_use"] or {}).values(), default=None),
        "disk_bytes": report["disk_bytes_per_sample"] or None,
        "server_us": report["server_cpu_s"] and report["server_cpu_s"] / samples * 1e6,
        "worker_us": report["worker_cpu_s"] / samples * 1e6,
        "wait_mean_ms": report["wait_ms"]["mean"],
        "wait_p99_ms": report["wait_ms"]["p99"],
        "handover_p50_ms": report.get("handover_ms", {}).get("p50"),
        "handover_p99_ms": report.get("handover_ms", {}).get("p99"),
        "peeked": report["rows_peeked"] / report["host_rows"]
        if report.get("host_rows") and "rows_peeked" in report
        else None,
        "host_ns_per_id": (report["worker_cpu_s"] - report["model_cpu_s"]) / report["lookups"] * 1e9,
        "server_ns_per_row": report["server_cpu_s"] and moved and report["server_cpu_s"] / moved * 1e9,
    }


def describe(job, arm, first, runs):
    """A row of the table: medians over the seeds, each of which is paired with the same of another arm."""

    def values(figure):
        return [run[figure] for run in runs[arm]]

    def ratios(figure, other):
        pairs = zip(values(figure), runs[other], strict=False)
        return [ours / theirs[figure] for ours, theirs in pairs if ours and arm != other]

    loss_over = SYNCHRONOUS if runs[SYNCHRONOUS] else first
    return {
        "Job": job,
        "Arm": arm,
        "k samples/s": spread(values("k_samples_per_s"), "{:.1f}"),
        f"Over {first}": spread(ratios("k_samples_per_s", first), "{:.2f}"),
        f"Loss over {loss_over}": spread([it - 1 for it in ratios("log_loss", loss_over)], "{:+.3%}"),
        "Fewer rows": median(values("saving"), "{:.2f}"),
        "Bytes a sample": median(values("bytes"), "{:.0f}"),
        "On the servers' busier side": median(values("busier_bytes"), "{:.0f}"),
        "To disk": median(values("disk_bytes"), "{:.0f}"),
        "Links used": median(values("link_use"), "{:.0%}"),
        "CPU-us: servers": median(values("server_us")),
        "Workers": median(values("worker_us")),
        "p99 wait, ms": median(values("wait_p99_ms"), "{:.1f}"),
        "Median handover, ms": median(values("handover_p50_ms"), "{:.1f}"),
        "Peeked": median(values("peeked"), "{:.1%}"),
        "Host's ns an id": median(values("host_ns_per_id"), "{:.0f}"),
        "Servers' ns a row": median(values("server_ns_per_row"), "{:.0f}"),
    }
