"""What does the cache cost in model quality? Whole runs on real servers, each against synchronous training.

    python benchmarks/quality.py run [PATTERN] [--data DIR]   # about ten hours on 8 cores, for all trials
    python benchmarks/quality.py report                       # the table, and the plot for docs/tuning.md

Both fail if a trial misses its limit on the loss or warns wrongly. A saving that falls short is only marked.

The trials on real data are skipped unless DIR has their folder. Each holds a labelled trace as for
`embank bench --trace`, with any number of workers' files:

    movielens        MovieLens-1M with a tenth held out, labelled "4 or 5 stars". The ids are the user,
                     film, gender, age, job, postcode and its first two digits, and the film crossed with
                     each of gender, age and job
    movielens-plain  The same without the crosses
    frappe           Frappe's ten fields, with a fifth of 86,582 samples held out

To spread the runs over many machines, `list` prints `name|flags` for each, and `one` runs such a line from
its input. Pipe what those print into `record`.
"""

import argparse
import json
import math
import re
import statistics
import sys
from collections import defaultdict
from pathlib import Path

import quality_run
from quality_trials import GATE_PERCENT, PLOTTED, trials
from runner import ROOT, load, save

# Student's t for a one-sided 95% limit, by the number of pairs. One in between gets the larger value.
T_95 = {2: 6.314, 3: 2.920, 4: 2.353, 5: 2.132, 8: 1.895, 20: 1.729, 24: 1.714}


def results():
    """The figures of each run, by trial and seed. A later run replaces an earlier one."""
    found = defaultdict(dict)
    for row in load("quality"):
        name, seed = row.pop("trial"), int(row.pop("seed"))
        found[name][seed] = {key: float(value) for key, value in row.items()}
    return found


def runs(pattern):
    """The name and flags of each run that the chosen trials need."""
    chosen = [it for trial in trials() if re.search(pattern, trial.name) for it in (trial.reference, trial)]
    return dict.fromkeys(
        (it.name, f"{it.job.flags} {it.flags} --seed {seed}") for it in chosen for seed in it.seeds
    )


def run(name, flags, data):
    return {"trial": name, "seed": int(flags.split()[-1]), **quality_run.run(flags, data)}


def record(row):
    save("quality", {key: f"{it:.6g}" if isinstance(it, float) else it for key, it in row.items()})


class Outcome:
    """A trial's runs, each paired with the synchronous run from the same seed."""

    def __init__(self, trial, found):
        own, reference = found[trial.name], found[trial.reference.name]
        seeds = [seed for seed in trial.seeds if seed in own and seed in reference]
        self.trial, self.runs = trial, [own[seed] for seed in seeds]
        self.rises = [100 * (own[seed]["log_loss"] / reference[seed]["log_loss"] - 1) for seed in seeds]

    def mean(self, figure):
        return statistics.mean(it[figure] for it in self.runs)

    @property
    def rise(self):
        return statistics.mean(self.rises)

    @property
    def upper_limit(self):
        if (pairs := len(self.rises)) < 2:
            return math.inf
        t = T_95[max(count for count in T_95 if count <= pairs)]
        return self.rise + t * statistics.stdev(self.rises) / pairs**0.5

    @property
    def is_loss_too_high(self):
        limits = (self.upper_limit, self.trial.max_rise), (self.rise, self.trial.max_mean_rise)
        return any(limit is not None and figure >= limit for figure, limit in limits)

    @property
    def warns_wrongly(self):
        return self.trial.must_warn is not None and self.mean("warned") != self.trial.must_warn

    def __str__(self):
        saving, wanted = self.mean("saving"), self.trial.min_saving or 0
        cells = [
            self.trial.name,
            len(self.runs),
            f"{self.rise:+.3f}%",
            f"{self.upper_limit:+.3f}%{' **missed**' * self.is_loss_too_high}" if len(self.runs) > 1 else "",
            f"{self.mean('meter'):.3%}",
            f"{saving:.2f}x" + f" (**not {wanted}**)" * (saving < wanted),
            f"{sum(it['warned'] for it in self.runs):g}{' **wrong**' * self.warns_wrongly}",
        ]
        return f"| {' | '.join(map(str, cells))} |"


def report():
    """Returns whether every trial that has been run kept its limits."""
    found = results()
    outcomes = [outcome for trial in trials() if (outcome := Outcome(trial, found)).runs]
    print("| Trial | Pairs | Rise in log loss | Upper limit | Meter | Fewer rows | Runs that warned |")
    print("|---|--:|--:|--:|--:|--:|--:|", *outcomes, sep="\n")
    plot(outcomes)
    return not any(it.is_loss_too_high or it.warns_wrongly for it in outcomes)


def plot(outcomes):
    import matplotlib.pyplot as plt

    figure, (real, generated) = plt.subplots(1, 2, figsize=(10, 4), sharey=True, layout="constrained")
    for job in PLOTTED:
        points = {
            it.trial.variant: (it.mean("saving"), it.rise)
            for it in outcomes
            if it.trial.job == job and re.match("default|no cache|max_cost", it.trial.variant)
        }
        if "default" in points:
            axis = real if "--data" in job.flags else generated
            axis.plot(*zip(*sorted(points.values()), strict=True), "o-", label=job.name, markersize=4)
            axis.plot(*points["default"], "k*", markersize=11)
    for axis, title in (real, "Real data, 8 caches"), (generated, "Generated data"):
        axis.axhline(GATE_PERCENT, color="grey", linestyle=":")
        axis.yaxis.set_major_formatter("{x:g}%")
        axis.set(title=title, xlabel="times fewer rows moved than with no cache")
        axis.legend(frameon=False)
    real.set_ylabel("rise in held-out log loss")
    figure.savefig(ROOT / "docs/plots/quality.png", dpi=100)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("action", choices=["run", "report", "list", "one", "record"])
    parser.add_argument("pattern", nargs="?", default="", help="only trials whose names match this")
    parser.add_argument("--data", type=Path, metavar="DIR", help="the folder of real data sets")
    options = parser.parse_args()
    if options.action == "list":
        print(*map("|".join, runs(options.pattern)), sep="\n")
    elif options.action == "one":
        print(json.dumps(run(*input().split("|"), options.data)))
    elif options.action == "record":
        for line in sys.stdin:
            record(json.loads(line))
    else:
        for name, flags in runs(options.pattern) if options.action == "run" else []:
            needed = re.search(r"--data (\S+)", flags)
            if needed and not (options.data and (options.data / needed[1]).is_dir()):
                print(f"skipped {name}: --data has no folder {needed[1]}, so its old figures stand")
            else:
                record(run(name, flags, options.data))
        sys.exit(0 if report() else 1)


if __name__ == "__main__":
    main()
