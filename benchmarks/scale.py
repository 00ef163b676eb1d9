"""Three failures that only show at scale, each with a control in which it does show."""

import functools
import sys

import numpy as np
from runner import Options, bench, save

SERVERS = 8
CLUSTER = f"--servers {SERVERS} --shards {SERVERS} --data /dev/shm"
HOT_ROWS = 10_000
WORKERS_A_HOST = 10


def mark(name, value, *, at_most=None, above=None):
    """Records one figure, and returns whether it is where it should be."""
    held = value <= at_most if above is None else value > above
    limit = f"<= {at_most}" if above is None else f"> {above}"
    save("scale_failures", {"figure": name, "value": f"{value:.3g}", "mark": limit, "held": held})
    return held


def storm(workers):
    """10,000 rows are in every batch of every worker of a synchronous job. Do they stay off the wire?"""

    @functools.cache
    def run(workload, workers, flags):
        common = f"{CLUSTER} --workers {workers} --barrier --dim 4 --no-labels"
        return bench(f"--workload {workload} {common} {flags}")

    def moved(report):
        return (report["rows_pulled"] + report["rows_pushed"]) / report["counters"]["steps"]

    def hot_share(flags):
        # The rest of storm is standin, id for id. With no cache each hot row moves twice a step.
        hot = moved(run("storm", workers, flags)) - moved(run("standin", workers, flags))
        return hot / (2 * HOT_ROWS)

    def frames(workers):
        counters = run("storm", workers, separate)["counters"]
        return counters["frames_sent"] / counters["steps"] / SERVERS

    separate = "--steps 2064 --warmup 2000 --cache-bytes 16MiB"
    shared, few = f"{separate} --hosts {workers // WORKERS_A_HOST}", workers // 10
    young = "--steps 360 --warmup 300 --cache-bytes 16MiB"
    return [
        mark("storm: hot rows moved against no cache, after 300 steps", hot_share(young), at_most=0.25),
        mark("storm: the same after 2,000 steps, with separate caches", hot_share(separate), at_most=0.25),
        mark("storm: the same with shared caches", hot_share(shared), at_most=0.25),
        mark("storm control: the same with no cache", hot_share("--steps 10 --no-cache"), above=0.25),
        mark(f"storm: frames a server a step at {few} workers", frames(few), above=0),
        mark("storm: the same at all workers over that", frames(workers) / frames(few), at_most=1.1),
    ]


def flushes(workers):
    """All hosts start together with empty caches. Do their leases fall due in waves?

    Every row has the longest lease from the first step, as the hot rows of a mature table do on a resume.
    """
    common = f"--workload clicks {CLUSTER} --workers {workers} --barrier --batch 128 --dim 4 --no-labels"
    common += " --per-step --no-adaptive --cache-bytes 2MiB --steps 220 --warmup 70"
    # Rows move while the model computes. Without the sleep some would count towards the next step.
    common += " --step-ms 110"

    def peak(figure, flags="", planted=None):
        report = bench(f"{common} {flags}", planted=planted)
        rows = np.array([step[figure] for step in report["rows_by_step"][70:]])
        return (rows.max(axis=0) / np.median(rows, axis=0)).max()

    in_phase = peak("by_shard", planted="leases-in-phase")
    failover = peak("pulled", "--kill-server")
    forgetful = peak("pulled", "--kill-server", planted="failover-forgets-copies")
    return [
        mark("leases: a shard's busiest step over its median", peak("by_shard"), at_most=1.25),
        mark("leases control: all rows in the same phase", in_phase, above=1.25),
        mark("failover: the step with most pulls over the median", failover, at_most=1.25),
        mark("failover control: copies are forgotten", forgetful, above=1.25),
    ]


def timers(workers):
    """The same with the leases that rows earn by default, and when `flush_interval` first runs out.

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
        mark(
            "earned leases: a shard's busiest step over its median",
            peak("by_shard", "--barrier"),
            at_most=1.25,
        ),
        mark("flushes: a shard's busiest step over its median", peak("by_shard"), at_most=1.25),
        mark("flushes control: one timer for all rows", one_timer, above=1.25),
        mark(
            "earned leases, failover: the step with most pulls over the median",
            peak("pulled", "--barrier --kill-server"),
            at_most=1.25,
        ),
        mark("earned leases, failover control: copies are forgotten", forgetful, above=1.25),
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
    benchmarks = {benchmark.__name__: benchmark for benchmark in (storm, flushes, timers, stragglers)}
    parser = Options(scale)
    parser.add("--workers", 500)
    options = parser.parse(benchmarks)
    held = [held for name in options.names for held in benchmarks[name](options.workers)]
    return not all(held)
