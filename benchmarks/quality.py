"""What does the cache cost in model quality? Pairs of whole runs, on real servers and workers.

    python benchmarks/quality.py run [PATTERN]   # those with no result yet: about 4 minutes each on 8 cores
    python benchmarks/quality.py report          # the table, and the plot for docs/tuning.md

To spread the runs over many machines, `list` prints one line of `name|flags` for each. Give the flags to
`embank bench --json`, and pipe lines of `name|report` into `record`.

The gate: the upper 95% limit of the mean rise in held-out log loss, against no cache, is under 0.1%.
"""

import argparse
import json
import re
import statistics
import sys
from collections import defaultdict
from dataclasses import dataclass

from runner import RESULTS, ROOT, bench, load, save

GATE_PERCENT = 0.1
SEEDS = 5
# Student's t for a one-sided 95% limit, by the number of pairs.
T_95 = {2: 6.314, 3: 2.920, 4: 2.353, 5: 2.132}
# The best of those tried without a cache: see journal/quality.md.
RATES = {8: 0.025, 64: 0.03, 500: 0.03, "adagrad": 0.035, "adam": 0.002, "sgd": 0.0004, "64 floats": 0.015}


@dataclass(frozen=True)
class Trial:
    """Runs that differ only in their seed, and the trial that they are compared with."""

    name: str
    flags: str
    against: str | None = None
    seeds: int = 1


def job(workers, rate=None, *, dim=16, samples="64M"):
    return (
        f"--workload clicks --workers {workers} --batch 128 --dim {dim} --samples {samples} --warmup 75% "
        f"--lr {rate or RATES[workers]}"
    )


def family(name, flags, variants, *, cache_mib=128, seeds=1):
    """One uncached trial, and cached ones to hold against it. Only `default` and `int8` get all the seeds."""
    uncached = f"{name}: no cache"
    yield Trial(uncached, f"{flags} --no-cache", seeds=seeds)
    for label, more in ({"default": ""} | variants).items():
        count = seeds if label in {"default", "int8"} else 1
        yield Trial(f"{name}: {label}", f"{flags} --cache-bytes {cache_mib}MiB {more}", uncached, count)


def gate_trials():
    scales = {f"staleness_scale {value}": f"--staleness-scale {value}" for value in [1.75, 3.5, 14, 28]}
    ages = {f"flush_interval {value}": f"--flush-interval {value}" for value in [1, 5, 1000]}
    bounds = {f"read_bound {value}": f"--read-bound {value}" for value in [64, 256, 1024]}
    for workers, cache_mib, more in [
        (500, 32, scales),
        (64, 128, scales | ages | bounds),
        (8, 512, scales),
    ]:
        name, variants = f"{workers} workers", {"int8": "--wire int8"} | more
        yield from family(name, job(workers), variants, cache_mib=cache_mib, seeds=SEEDS)
        yield Trial(f"{name}: synchronous", f"{job(workers)} --peer synchronous", f"{name}: no cache")
    for optimizer in "adagrad", "adam", "sgd":
        yield from family(optimizer, f"{job(64, RATES[optimizer])} --optimizer {optimizer}", {}, seeds=SEEDS)
    for name, flags in {
        "drift": "--drift-ids 100M --drift-weights 100M",
        "slow workers": "--slow-workers 0.2",
        "kills": "--servers 3 --kill-server --kill-workers 0.1",
    }.items():
        yield from family(name, f"{job(64)} {flags}", {}, seeds=SEEDS)
    yield from family("barrier", f"{job(64)} --barrier", {})
    yield from family("64 floats", job(64, RATES["64 floats"], dim=64) + " --servers 1", {}, cache_mib=256)
    yield from family("three times as long", job(64, samples="192M"), {})


def trials():
    """The gate's trials, then some counted from their start: swings are mostly over by the last quarter."""
    earlier = list(gate_trials())
    yield from earlier
    controls = {
        "control with no bound": "--no-adaptive --read-bound 1000000000 --write-bound 60000",
        "control with one bound": "--no-adaptive --read-bound 4000 --write-bound 8",
        "control with no windows": "--no-windows",
        "staleness_scale 28": "--staleness-scale 28",
    }
    for trial in [it for it in earlier if it.name.endswith(": default") and it.seeds == SEEDS]:
        name, flags = trial.name.removesuffix(": default"), trial.flags.replace("--warmup 75%", "--warmup 0")
        yield Trial(f"whole run, {name}: default", flags, trial.against)
        for label, more in controls.items() if name == "500 workers" else []:
            yield Trial(f"whole run, {name}: {label}", f"{flags} {more}", trial.against)


def results():
    """The rows of the results file, by trial and seed."""
    found = defaultdict(dict)
    for row in load("quality") if (RESULTS / "quality.csv").exists() else []:
        name = row.pop("trial")
        found[name][int(row["seed"])] = {key: float(value) for key, value in row.items()}
    return found


def missing(pattern):
    done = results()
    for trial in trials():
        for seed in range(trial.seeds):
            if re.search(pattern, trial.name) and seed not in done[trial.name]:
                yield trial.name, f"{trial.flags} --seed {seed}"


def record(name, report):
    counts, moved = report["counters"], report["rows_pulled"] + report["rows_pushed"]
    figures = {
        "log_loss": report["heldout_log_loss"],
        "auc": report["heldout_auc"],
        "calibration": report["heldout_calibration"],
        "saving": 2 * report["distinct_rows"] / moved if moved else 1,
        "oscillation": counts.get("oscillation_hundredths", 0)
        / 100
        / max(counts.get("oscillation_steps", 0), 1),
        "oscillating": counts.get("oscillating_steps", 0) / max(counts.get("steps", 0), 1),
    }
    rounded = {key: f"{value:.6g}" for key, value in figures.items()}
    save("quality", {"trial": name, "seed": report["setting"]["seed"], **rounded})


def rises(trial, found):
    """The rise in log loss at each seed that both sides have run, in percent."""
    own, other = found[trial.name], found[trial.against]
    seeds = [seed for seed in own if seed in other]
    return {seed: 100 * (own[seed]["log_loss"] / other[seed]["log_loss"] - 1) for seed in seeds}


def report():
    found = results()
    print("| Trial | Pairs | Rise in log loss | Upper limit | AUC | Calibration | Fewer rows | Oscillation |")
    print("|---|--:|--:|--:|--:|--:|--:|--:|")
    for trial in trials():
        if not (paired := rises(trial, found)):
            continue
        own, other = ([found[name][seed] for seed in paired] for name in (trial.name, trial.against))
        mean, limit = statistics.mean(paired.values()), ""
        if len(paired) > 1:
            upper = mean + T_95[len(paired)] * statistics.stdev(paired.values()) / len(paired) ** 0.5
            limit = f"{upper:+.3f}%" + ("" if upper < GATE_PERCENT else " (missed)")
        calibrations = [row["calibration"] for row in own]
        print(
            f"| {trial.name} | {len(paired)} | {mean:+.3f}% | {limit} "
            f"| {average(own, 'auc') - average(other, 'auc'):+.4f} "
            f"| {min(calibrations):.3f} to {max(calibrations):.3f} | {average(own, 'saving'):.1f}x "
            f"| {average(own, 'oscillation'):.1f}{' (warned)' if average(own, 'oscillating') else ''} |"
        )
    plot(found)


def average(rows, figure):
    return statistics.mean(row[figure] for row in rows)


def plot(found):
    import matplotlib.pyplot as plt

    figure, axes = plt.subplots(1, 3, figsize=(12, 4.4), sharey=True, layout="constrained")
    for workers, axis in zip([8, 64, 500], axes, strict=True):
        for knob, default in ("staleness_scale", 7), ("read_bound", 32000), ("flush_interval", 30):
            points = {}
            for trial in trials():
                match = re.fullmatch(rf"{workers} workers: (?:default|{knob} (\S+))", trial.name)
                if match and (paired := rises(trial, found)):
                    saving = average(found[trial.name].values(), "saving")
                    points[float(match[1] or default)] = saving, statistics.mean(paired.values())
            if len(points) > 1 and default in points:
                (line,) = axis.plot(*zip(*map(points.get, sorted(points)), strict=True), "o-", label=knob)
                axis.plot(*points.pop(default), "k*", markersize=13)
                for value, point in points.items():
                    style = {"textcoords": "offset points", "color": line.get_color(), "fontsize": 8}
                    axis.annotate(f"{value:g}", point, (-4, 6), **style)
        axis.axhline(GATE_PERCENT, color="grey", linestyle=":")
        axis.yaxis.set_major_formatter("{x:g}%")
        axis.set(title=f"{workers} workers", xlabel="times fewer rows moved than with no cache")
        axis.legend(loc="upper left")
    axes[0].set_ylabel("rise in held-out log loss")
    figure.savefig(ROOT / "docs/plots/quality.png", dpi=90)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("action", choices=["run", "report", "list", "record"])
    parser.add_argument("pattern", nargs="?", default="", help="only trials whose names match this")
    arguments = parser.parse_args()
    if arguments.action == "list":
        print(*map("|".join, missing(arguments.pattern)), sep="\n")
    elif arguments.action == "record":
        for name, text in (line.split("|", 1) for line in sys.stdin):
            record(name, json.loads(text))
    else:
        for name, flags in missing(arguments.pattern) if arguments.action == "run" else []:
            record(name, bench(flags))
        report()


if __name__ == "__main__":
    main()
