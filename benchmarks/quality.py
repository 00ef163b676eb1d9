"""What does staleness cost in model quality? Whole runs on real servers, against synchronous training."""

import contextlib
import functools
import json
import math
import re
import statistics
import subprocess
import sys
import tempfile
import threading
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
from runner import ROOT, Options, bench, load, print_table, save, spread
from traces import baskets, news, rides, search, sessions, shows, tutor

import embank

MAX_MEAN, MAX_UPPER_LIMIT = 0.0005, 0.001
# Student's t for a one-sided 95% limit, by the number of pairs. One in between gets the larger value.
T_95 = {2: 6.314, 3: 2.920, 4: 2.353, 5: 2.132, 6: 2.015, 8: 1.895, 12: 1.796, 24: 1.714, 48: 1.678}
GENERATORS = {"baskets": baskets, "news": news, "rides": rides, "search": search, "tutor": tutor}
GENERATORS |= sessions.KINDS | shows.KINDS
REAL_DATA = "movielens", "movielens-plain", "frappe"
# The best rate is sought on other seeds than those that are judged, in steps of this factor.
RATE_SEEDS, RATE_FACTOR = range(1000, 1002), 2**0.5
SCHEDULES = {"warm-up": "--lr-warmup 60", "decay": "--lr-decay"}
# An eighth of the hosts are slow, an eighth pause, and an eighth die. They die late, because the reference
# trains on the samples that they leave, and the loss of those is no cost of staleness.
UNEVEN = "--slow-workers 0.125 --pause-workers 0.125 --pause-seconds 2 --kill-workers 0.125 --faults-at 0.9"


@dataclass(frozen=True)
class Line:
    """A job, and what it must show. Each host is one worker with a cache of its own."""

    name: str
    data: str  # A workload of `embank bench`, a generator, or a folder of real data.
    hosts: int
    batch: int
    lr: float  # Where the search for the best synchronous rate starts.
    flags: str = ""
    seeds: int = 6
    min_saving: float | None = None
    limits: tuple[float, float] | None = (MAX_MEAN, MAX_UPPER_LIMIT)  # With None it is only reported.
    finds_rate: bool = True
    is_synchronous: bool = True
    is_deepfm: bool = False
    epochs: int = 1
    repeats: int = 1  # Of each field, with ids of its own, so that rows move together.

    def __str__(self):
        return f"{self.name}, {self.hosts} host{'s' * (self.hosts > 1)}"


def plain_lines():
    yield Line("MovieLens", "movielens", 8, 128, 0.05, seeds=12, min_saving=1.1)
    # Two runs of DeepFM that differ only in rounding end up to 0.15% apart, so it needs many pairs.
    for optimizer, lr in {"adagrad": 0.05, "rowwise-adagrad": 0.1, "adam": 0.01, "sgd": 6}.items():
        name, flags = f"MovieLens, DeepFM, {optimizer}", f"--optimizer {optimizer}"
        yield Line(name, "movielens-plain", 8, 128, lr, flags, seeds=80, is_deepfm=True)
    for name, batch, lr, saving, flags in [
        ("shop", 512, 0.04, 1.2, "--samples 4M"),
        ("search", 1024, 0.05, 1.2, ""),
        ("news", 1024, 0.07, None, ""),
    ]:
        yield Line(name, name, 8, batch, lr, flags, min_saving=saving)
        yield from (Line(name, name, hosts, 128, lr, flags) for hosts in (64, 125))
    # Rows are counted over the last quarter.
    for hosts, batch, saving in (8, 1024, 1.9), (64, 128, 1.8), (125, 128, None), (500, 128, None):
        yield Line("clicks", "clicks", hosts, batch, 0.04, "--samples 32M --warmup 75%", min_saving=saving)
    # Two runs on Frappe can end 1% apart, but each takes only seconds.
    yield Line("Frappe", "frappe", 8, 64, 0.28, seeds=768, epochs=2)
    yield Line("MovieLens, fields repeated", "movielens", 8, 128, 0.01, seeds=32, repeats=4)
    yield Line("rides", "rides", 8, 512, 0.05, seeds=16)
    yield Line("tutor", "tutor", 8, 512, 0.05, seeds=16)


def all_lines():
    plain = list(plain_lines())
    yield from plain
    with embank.local() as client:
        default_rate = client.table("default", dim=16).optimizer.lr
    for line in plain:
        variant = replace(line, min_saving=None, limits=line.limits if line.hosts == 8 else None)
        if not line.is_deepfm or "rowwise" in line.flags:  # The other optimizers have no default rate.
            yield replace(variant, name=f"{line.name}, default rate", lr=default_rate, finds_rate=False)
        for name, flags in SCHEDULES.items():
            yield replace(variant, name=f"{line.name}, {name}", flags=f"{line.flags} {flags}")
    for line in plain:
        if line.data == "shop":
            wide = {"flags": f"{line.flags} --dim 64", "lr": 0.025, "min_saving": None, "limits": None}
            yield replace(line, name="shop, 64 floats", **wide)
        if line.data in ("shop", "clicks"):
            limits = (MAX_UPPER_LIMIT, MAX_UPPER_LIMIT) if line.hosts <= 64 else None
            yield replace(
                line, name=f"{line.name}, free", min_saving=None, limits=limits, is_synchronous=False
            )
    # Samples that follow each other agree in these, so they pass only because shards suspend the slack.
    yield Line("tagged visits", "tagged-visits", 8, 32, 0.0177, seeds=24)
    yield Line("baskets", "baskets", 8, 64, 0.0354, seeds=8)
    yield Line("MovieLens, solo", "movielens", 1, 1024, 0.05, seeds=3, min_saving=6)


def quality():
    """The quality gate, with default settings and rows of 16 floats. `--list` shows its lines.

    Each run is paired with synchronous training in one process, from the same seed and with the same rate and
    schedule. The rate is the best for that reference, and is searched for first. A line passes if the mean
    rise in held-out log loss is at most 0.05%, its upper 95% limit is under 0.1%, and it saves what it
    should. A saving is over each host's distinct rows, pulled once and pushed once. The exit status is 1 if
    a line fails or cannot be run. All lines together take many hours.

    Runs go into results/gate.csv. Synchronous runs that are there already are not repeated.

    Each folder of real data holds a labelled trace, as for `embank bench --trace`:

    movielens        MovieLens-1M with a tenth held out, labelled "4 or 5 stars". The ids are the user,
                     film, gender, age, job, postcode and its first two digits, and the film crossed with
                     each of gender, age and job
    movielens-plain  The same without the crosses
    frappe           Frappe's ten fields, with a fifth of 86,582 samples held out
    """
    parser = Options(quality)
    parser.add_argument(
        "pattern", nargs="?", default="", help="only lines that match this regular expression"
    )
    parser.add("--data", None, "the folder that has the folders of real data", type=Path)
    parser.add("--seeds", None, "how many pairs, in place of each line's own number", type=int)
    parser.add("--slack", None, "run each line at these, in place of the default", type=float, nargs="+")
    parser.add("--flags", "", "more for every run and its reference, as in --flags='--wire f32'")
    parser.add("--keep-rates", False, "take the rate that the search would start from")
    parser.add("--jobs", 1, "runs at a time")
    parser.add("--resume", False, "do not repeat embank's runs either")
    parser.add("--plot", None, "draw cost against saving in this file", type=Path)
    parser.add("--list", False)
    options = parser.parse()
    lines = [it for it in all_lines() if re.search(options.pattern, str(it))]
    if options.list or not lines:
        print(*lines or ["no line matches"], sep="\n")
        return not lines
    runs = Runs(options)
    outcomes = [judge(runs, line, slack, options) for line in lines for slack in options.slack or [None]]
    print_table([it.describe() for it in outcomes])
    if options.plot:
        plot(outcomes, options.plot)
    return not all(it.verdict() in ("passed", "reported") for it in outcomes)


@dataclass(frozen=True)
class Outcome:
    """A line's runs at one slack. There is a rise in log loss and a saving for each seed."""

    line: Line
    slack: float | None
    lr: float | None = None
    rises: tuple[float, ...] = ()
    savings: tuple[float, ...] = ()
    why_not_run: str | None = None

    def upper_limit(self):
        if (pairs := len(self.rises)) < 2 or not all(map(math.isfinite, self.rises)):
            return math.inf
        t = T_95[max(count for count in T_95 if count <= pairs)]
        return statistics.fmean(self.rises) + t * statistics.stdev(self.rises) / pairs**0.5

    def verdict(self):
        if self.why_not_run:
            return f"not run: {self.why_not_run}"
        if not self.line.limits:
            return "reported"
        max_mean, max_upper_limit = self.line.limits
        if not (statistics.fmean(self.rises) <= max_mean and self.upper_limit() < max_upper_limit):
            return "FAILED"
        # A sweep is for seeing the trade, and the savings are asked only of the default.
        if self.slack is None and statistics.fmean(self.savings) < (self.line.min_saving or 0):
            return f"SAVES UNDER {self.line.min_saving}"
        return "passed"

    def describe(self):
        figures = self.rises and {
            "Rate": f"{self.lr:.3g}",
            "Pairs": len(self.rises),
            "Rise": f"{statistics.fmean(self.rises):+.3%}",
            "Upper limit": f"{self.upper_limit():+.3%}",
            "Saving": f"{statistics.fmean(self.savings):.2f}",
        }
        slack = "" if self.slack is None else f"{self.slack:g}"
        return {"Line": self.line, "Slack": slack, **(figures or {}), "Verdict": self.verdict()}


def judge(runs, line, slack, options):
    if options.flags:
        line = replace(line, flags=f"{line.flags} {options.flags}")
    own = ("--barrier" if line.is_synchronous else UNEVEN) * (not line.is_deepfm)
    own += f" --slack {slack}" * (slack is not None)
    if line.data in REAL_DATA and not (options.data and (options.data / line.data).is_dir()):
        return Outcome(line, slack, why_not_run=f"--data has no {line.data}")
    lr = line.lr
    if line.finds_rate and not options.keep_rates:
        lr = best_rate(lr, lambda it: sum(loss for loss, _ in runs.synchronous(line, it, RATE_SEEDS)))
    seeds = range(options.seeds or line.seeds)
    references, _ = zip(*runs.synchronous(line, lr, seeds), strict=True)
    losses, savings = zip(*runs.each(line, lr, seeds, own, reuse=options.resume), strict=True)
    rises = tuple(loss / reference - 1 for loss, reference in zip(losses, references, strict=True))
    return Outcome(line, slack, lr, rises, savings)


def best_rate(start, loss_at):
    """Walks from `start` by `RATE_FACTOR`, to a rate at which the loss is no higher than on either side."""

    def rate(at):
        return float(f"{start * RATE_FACTOR**at:.3g}")

    loss, at = functools.cache(lambda it: loss_at(rate(it))), 0
    while (best := min((at, at - 1, at + 1), key=loss)) != at:
        at = best
    return rate(at)


class Runs:
    """Gives each run's held-out log loss and saving, and keeps them in results/gate.csv."""

    def __init__(self, options):
        self.data, self.pool, self.lock = options.data, ThreadPoolExecutor(options.jobs), threading.Lock()
        self.known = {row["run"]: (float(row["log_loss"]), float(row["saving"])) for row in load("gate")}

    def synchronous(self, line, lr, seeds):
        return self.each(line, lr, seeds, "--peer synchronous", reuse=True)

    def each(self, line, lr, seeds, more, reuse):
        return list(self.pool.map(lambda seed: self.one(line, lr, seed, more, reuse), seeds))

    def one(self, line, lr, seed, more, reuse):
        flags = f"--workers {line.hosts} --batch {line.batch} --dim 16 --lr {lr} --seed {seed}"
        flags = " ".join(f"{flags} {line.flags} {more}".split())
        key = f"{'DeepFM' if line.is_deepfm else 'FM'} on {line.data} {line.epochs}x{line.repeats} {flags}"
        if not (reuse and key in self.known):
            report = train(line, seed, flags, self.data)
            # JSON has no number for the loss of a run that diverged.
            loss = report["heldout_log_loss"]
            loss = loss if loss is not None and math.isfinite(loss) else math.inf
            saving, peeked = 1.0, 0.0
            if "--peer" not in more:
                saving = 2 * report["host_rows"] / (report["rows_pulled"] + report["rows_pushed"])
                peeked = report["rows_peeked"] / report["host_rows"]
            with self.lock:
                self.known[key] = loss, saving
                save("gate", {"run": key, "log_loss": loss, "saving": saving, "peeked": peeked})
        return self.known[key]


def train(line, seed, flags, data):
    """Runs `embank bench` or `deepfm.py`, and returns its report."""
    # Many caches of the default size would not fit on one machine. A second server would only cost time.
    setup = f"--cache-bytes {min(512, 16_000 // line.hosts)}MiB --servers 1 --shards 2 --durability memory"
    setup += " --cache-threads 1" * (line.hosts > 8)
    with samples_of(line, seed, data) as samples:
        if not line.is_deepfm:
            return bench(f"{samples} {setup} {flags}")
        return deepfm(f"{samples} {flags}")


def deepfm(flags):
    return json.loads(
        subprocess.check_output([sys.executable, ROOT / "benchmarks/deepfm.py", *flags.split()])
    )


@contextlib.contextmanager
def samples_of(line, seed, data):
    """Gives the flag that names a line's samples. A trace is on disk only meanwhile."""
    if line.data not in (*REAL_DATA, *GENERATORS):
        yield f"--workload {line.data}"
        return
    with tempfile.TemporaryDirectory() as trace:
        if line.data in GENERATORS:
            GENERATORS[line.data].write(Path(trace), line.hosts, seed)
        else:
            deal(data / line.data, Path(trace), line, seed)
        yield f"--trace {trace}"


def deal(source, target, line, seed):
    """Shuffles a trace anew for each epoch, and deals it to the hosts."""

    def write(name, part, values):
        if part == "ids":
            values = np.hstack([values ^ np.uint64(copy << 60) for copy in range(line.repeats)])
        np.save(target / f"{name}.{part}.npy", values)

    for part in "ids", "labels":
        samples = np.concatenate([np.load(path) for path in sorted(source.glob(f"worker-*.{part}.npy"))])
        random = np.random.default_rng(seed)
        order = np.concatenate([random.permutation(len(samples)) for _ in range(line.epochs)])
        hands = order[: len(order) // line.hosts * line.hosts].reshape(-1, line.hosts).T
        for host, hand in enumerate(hands):
            write(f"worker-{host:05}", part, samples[hand])
        write("heldout", part, np.load(source / f"heldout.{part}.npy"))


def plot(outcomes, path):
    import matplotlib.pyplot as plt

    curves = defaultdict(list)
    for it in outcomes:
        if it.rises:
            curves[str(it.line)].append((statistics.fmean(it.savings), 100 * statistics.fmean(it.rises)))
    figure, axis = plt.subplots(figsize=(7, 4), layout="constrained")
    for name, points in curves.items():
        axis.plot(*zip(*points, strict=True), "o-", label=name, markersize=4)
    axis.axhline(100 * MAX_MEAN, color="grey", linestyle=":")
    axis.yaxis.set_major_formatter("{x:g}%")
    axis.set(xlabel="times fewer rows than each host's distinct ones", ylabel="rise in held-out log loss")
    axis.legend(frameon=False)
    figure.savefig(path, dpi=100)


def labels():
    """Can each workload's labels tell a broken system from a sound one?

    A loss beside a speed means something only if cheating would show in it. So two cheats must each raise the
    held-out log loss by more than the gate allows, on every seed, against synchronous training. The same
    system without the cheats is shown beside them. It takes about 20 minutes on 8 cores.
    """
    samples = {
        "clicks": "4M",
        "visits": "4M",
        "shop": "4M",
        "standin": "2M",
        "storm": "2M",
        "longtail": "800k",
    }
    common = "--workers 8 --dim 16 --barrier --servers 1 --durability memory --heldout 200k"
    honest = "--slack 0"
    cheats = {
        "an unbounded cache": "--no-adaptive --read-bound 1000000 --write-bound 10000",
        "cold rows' updates dropped": f"{honest} --drop-cold-updates 1",
    }
    parser = Options(labels)
    parser.add("--seeds", 3)
    options, any_missed = parser.parse(samples), False

    def losses(workload, flags):
        job = f"--workload {workload} --samples {samples[workload]} {common} {flags}"
        return np.array([bench(f"{job} --seed {seed}")["heldout_log_loss"] for seed in range(options.seeds)])

    for workload in options.names:
        reference = losses(workload, "--peer synchronous")
        for name, flags in ({"no cheat": honest} | cheats).items():
            rises = losses(workload, flags) / reference - 1
            is_missed = bool(name in cheats and min(rises) < MAX_UPPER_LIMIT)
            print(f"{workload}, {name}: {spread(rises, '{:+.3%}')}", "NOT EXPOSED" * is_missed, flush=True)
            any_missed |= is_missed
    return any_missed
