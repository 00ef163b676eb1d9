"""Three failures that only show at scale, each with a control in which it does show."""

import sys

import numpy as np
from runner import Options, bench, save

SERVERS = 8
CLUSTER = f"--servers {SERVERS} --shards {SERVERS} --data /dev/shm"
HOT_ROWS = 10_000


def mark(name, value, *, at_most=None, above=None):
    """Records one figure, and returns whether it is where it should be."""
    held = value <= at_most if above is None else value > above
    limit = f"<= {at_most}" if above is None else f"> {above}"
    save("scale_failures", {"figure": name, "value": f"{value:.3g}", "mark": limit, "held": held})
    return held


def storm(workers):
    """10,000 rows are in every batch of every worker. Do they stay off the wire?"""

    def run(workload, workers, flags):
        return bench(f"--workload {workload} {CLUSTER} --workers {workers} --dim 4 --no-labels {flags}")

    def moved(report):
        return (report["rows_pulled"] + report["rows_pushed"]) / report["counters"]["steps"]

    def hot_share(report, flags):
        # The rest of storm is standin, id for id. With no cache each hot row moves twice a step.
        return (moved(report) - moved(run("standin", workers, flags))) / (2 * HOT_ROWS)

    def frames(report):
        return report["counters"]["frames_sent"] / report["counters"]["steps"] / SERVERS

    cached, uncached = "--steps 360 --warmup 300 --cache-bytes 16MiB", "--steps 10 --no-cache"
    many, few = run("storm", workers, cached), run("storm", workers // 10, cached)
    control = run("storm", workers, uncached)
    return [
        mark("storm: hot rows moved against no cache", hot_share(many, cached), at_most=0.25),
        mark("storm control: the same with no cache", hot_share(control, uncached), above=0.25),
        mark(f"storm: frames a server a step at {workers // 10} workers", frames(few), above=0),
        mark("storm: the same at all workers over that", frames(many) / frames(few), at_most=1.1),
    ]


def flushes(workers):
    """All workers start together, with equal bounds. Does their traffic come in waves?

    A synchronous job sends rows as their leases end. Only free-running hosts also have a timer.
    """
    common = f"--workload clicks {CLUSTER} --workers {workers} --batch 128 --dim 4 --heldout 1k"
    common += " --per-step --cache-bytes 2MiB"
    common += " --steps 220 --warmup 70 --step-ms 110"

    flush_interval = 36.0

    def run(flags, planted):
        """A run in which flush_interval first runs out after step 70, by when the caches are full."""
        nonlocal flush_interval
        for _ in range(3):
            report = bench(f"{common} --flush-interval {flush_interval:.1f} {flags}", planted=planted)
            warmup, measured = report["warmup_s"], report["seconds"]
            if warmup < flush_interval * 0.85 < warmup + measured:
                return report
            # The run shows nothing, whatever its figures are. Fit the interval to this machine's speed.
            flush_interval = (warmup + measured / 3) / 0.85
            print(f"the warm-up took {warmup:.0f} s: trying a flush interval of {flush_interval:.0f} s")
        sys.exit("this machine's speed varies too much from run to run")

    def peak(figure, flags="", planted=None):
        report = run(flags, planted)
        rows = np.array([step[figure] for step in report["rows_by_step"][70:]])
        return (rows.max(axis=0) / np.median(rows, axis=0)).max()

    one_timer = peak("by_shard", planted="flushes-in-lockstep")
    forgetful = peak("pulled", "--barrier --kill-server", planted="failover-forgets-copies")
    return [
        mark("leases: a shard's busiest step over its median", peak("by_shard", "--barrier"), at_most=1.25),
        mark("flushes: a shard's busiest step over its median", peak("by_shard"), at_most=1.25),
        mark("flushes control: one timer for all rows", one_timer, above=1.25),
        mark(
            "failover: the step with most pulls over the median",
            peak("pulled", "--barrier --kill-server"),
            at_most=1.25,
        ),
        mark("failover control: copies are forgotten", forgetful, above=1.25),
    ]


def stragglers(workers):
    """A tenth of the workers are paused and a tenth are killed. Do the others notice?"""
    common = f"--workload clicks {CLUSTER} --workers {workers} --batch 128 --dim 4 --heldout 1k"
    # The sleep leaves cores free, so that waits are for servers and not for the scheduler.
    common += " --step-ms 200 --steps 150 --warmup 75"
    pauses = "--pause-workers 0.1 --pause-seconds 12 --faults-at 0.5"

    def p99(flags):
        return bench(f"{common} {flags}")["wait_ms"]["p99"]

    def rise(flags, faults):
        calm, disturbed = p99(flags), p99(f"{flags} {faults}")
        print(f"p99 {calm} ms undisturbed, {disturbed} ms with faults")
        return disturbed / calm

    free = rise("", f"{pauses} --kill-workers 0.1")
    # A synchronous job does not outlive a host.
    synchronous = rise("--barrier --steps 60 --warmup 30", pauses)
    return [
        mark("stragglers: the others' p99 wait over an undisturbed run's", free, at_most=1.2),
        mark("stragglers control: the same with a barrier", synchronous, above=1.2),
    ]


def scale():
    """Provokes hot-row storms, waves of flushes and dead workers.

    Each runs 500 worker processes with narrow rows, and needs `make planted-bench`, 32 cores and 60 GB. The
    exit status is 1 if a mark is missed or a control fails to fail.
    """
    benchmarks = {benchmark.__name__: benchmark for benchmark in (storm, flushes, stragglers)}
    parser = Options(scale)
    parser.add("--workers", 500)
    options = parser.parse(benchmarks)
    held = [held for name in options.names for held in benchmarks[name](options.workers)]
    return not all(held)
