"""What do long rounds cost in model quality? Jobs in windows, against synchronous training."""

import contextlib
import functools
import math
import re
import statistics
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from quality import MAX_MEAN, RATE_SEEDS, REAL_DATA, Line, best_rate, deepfm, samples_of
from runner import Options, bench, load, print_table, save

STEPS = "--steps 3000"
# Bytes and strides are those of a run's second half.
SETUP = "--dim 16 --warmup 50% --servers 1 --shards 4 --threads 2 --cache-threads 1 --durability memory"
LINES = [
    Line("MovieLens", "movielens", 8, 40, 0.05),
    Line("MovieLens, Adagrad", "movielens", 8, 40, 0.05, "--optimizer adagrad"),
    Line("MovieLens, 64 floats", "movielens", 8, 40, 0.025, "--dim 64"),
    Line("sessions", "sessions", 8, 256, 0.07),
    Line("long sessions", "long-sessions", 8, 256, 0.05),
    # Its best rate is too high for windows, so the job stays out of them.
    Line("fickle sessions", "fickle-sessions", 8, 256, 0.05, limits=None),
    Line("fickle sessions, default rate", "fickle-sessions", 8, 256, 0.0625, finds_rate=False),
    Line("tutor", "tutor", 8, 160, 0.05),
    Line("news", "news", 8, 160, 0.07),
    Line("rides", "rides", 8, 160, 0.05),
    Line("search", "search", 8, 256, 0.05),
    Line("shop", "shop", 8, 256, 0.04, STEPS),
    Line("shop, 64 floats", "shop", 8, 128, 0.025, f"{STEPS} --dim 64"),
    Line("clicks", "clicks", 8, 128, 0.05, STEPS),
    Line("visits", "visits", 8, 128, 0.05, STEPS),
    Line("longtail", "longtail", 8, 8, 0.01, f"{STEPS} --heldout 100k"),
    # The best rates of these two are too high for windows as well.
    Line("premieres, default rate", "premieres", 8, 256, 0.0625, finds_rate=False),
    Line("regulars, default rate", "regulars", 8, 256, 0.0625, finds_rate=False),
    Line("tagged visits", "tagged-visits", 8, 32, 0.025),
    Line("crowded sessions", "crowded-sessions", 8, 2048, 0.07),
    Line("clicks, 65,536 samples a step", "clicks", 8, 8192, 0.05, "--steps 2500"),
]
# In PyTorch, under DDP. Each new epoch takes the job out of windows until a later vote.
LINES += [
    Line(f"{name}, DeepFM{epochs}", name.lower(), 8, batch, 0.05, flags, is_deepfm=True)
    for name, batch in {"MovieLens": 40, "clicks": 128, "sessions": 256}.items()
    for epochs, flags in {"": "", ", epochs of 300 steps": "--epoch-steps 300"}.items()
]
# These are made of visits that are spread over all hosts, so their lag or echo may keep them out of windows.
MAY_STAY_OUT = "sessions|tagged-visits|regulars"


def windows():
    """The quality gate for jobs that train in windows, with the real ramp and the compact wire.

    Each run has about 3,000 steps, and is paired with synchronous training from the same seed, at the rate
    that is best for that. A line passes if the mean rise in held-out log loss is at most 0.05%, and all of
    the second half of each run was at the full stride, or with epochs half of that. Only lines of spread
    visits may pass by staying out of windows, and their verdict then says so. The first seed is also run
    with a round in every step, to compare the loss and the bytes. The lines of DeepFM run in PyTorch.
    The exit status is 1 if a line fails or cannot be run.

    Runs go into results/windows_gate.csv. The help of the case `quality` describes the real data.
    """
    parser = Options(windows)
    parser.add_argument(
        "pattern", nargs="?", default="", help="only lines that match this regular expression"
    )
    parser.add("--data", None, "the folder that has the folders of real data", type=Path)
    parser.add("--stride", 4)
    parser.add("--seeds", 3)
    parser.add("--keep-rates", False, "take the rate that the search would start from")
    parser.add("--jobs", 1, "lines at a time")
    parser.add("--resume", False, "repeat no run that is there already, and not only no synchronous one")
    options = parser.parse()
    runs = Runs(options)
    lines = [it for it in LINES if re.search(options.pattern, it.name)]
    rows = list(ThreadPoolExecutor(options.jobs).map(lambda line: judge(runs, line, options), lines))
    print_table(rows)
    return not rows or any(not row["Verdict"].startswith(("passed", "reported")) for row in rows)


def judge(runs, line, options):
    if line.data in REAL_DATA and not (options.data and (options.data / line.data).is_dir()):
        return {"Line": line.name, "Verdict": f"not run: --data has no {line.data}"}
    lr, pairs = line.lr, []
    if line.finds_rate and not options.keep_rates:
        with runs.on(line, RATE_SEEDS[0]) as run:
            lr = best_rate(lr, lambda rate: run(rate, None)["log_loss"])
    for seed in range(options.seeds):
        with runs.on(line, seed) as run:
            pairs.append((run(lr, None), run(lr, options.stride)))
            if seed == 0:
                without = run(lr, 0)
    rises = [own["log_loss"] / reference["log_loss"] - 1 for reference, own in pairs]
    reference, first = pairs[0]
    at_stride = statistics.fmean(own["at_stride"] for _, own in pairs)
    if not line.limits:
        verdict = "reported"
    elif statistics.fmean(rises) > MAX_MEAN:
        verdict = "FAILED"
    elif all(own["at_stride"] >= (0.5 if "--epoch" in line.flags else 1) for _, own in pairs):
        verdict = "passed"
    elif re.search(MAY_STAY_OUT, line.data):
        verdict = f"passed, by staying out of windows for {1 - at_stride:.0%} of the second half"
    else:
        verdict = "NOT AT THE STRIDE"
    return {
        "Line": line.name,
        "Rate": f"{lr:.3g}",
        "Rise": f"{statistics.fmean(rises):+.3%}",
        "Each seed": ", ".join(f"{100 * it:+.3f}" for it in rises),
        "Without windows": f"{without['log_loss'] / reference['log_loss'] - 1:+.3%}",
        "Hot rows": f"{first['hot_rows']:,.0f}",
        "Lag": f"{first['lag_percent']:.0f}%" if first["lag_percent"] else "",
        "Bytes a sample": f"{first['bytes']:,.0f}" if first["bytes"] else "",
        "Over those without": f"{first['bytes'] / without['bytes']:.2f}" if without["bytes"] else "",
        "Verdict": verdict,
    }


class Runs:
    """Gives each run's figures, and keeps them in results/windows_gate.csv."""

    def __init__(self, options):
        self.options, self.lock = options, threading.Lock()
        self.known = {
            row.pop("run"): {key: float(it or 0) for key, it in row.items()} for row in load("windows_gate")
        }

    @contextlib.contextmanager
    def on(self, line, seed):
        """Gives `run(lr, stride)`, whose trace is written once. A stride of None is the reference."""
        with contextlib.ExitStack() as stack:
            samples = functools.cache(lambda: stack.enter_context(samples_of(line, seed, self.options.data)))
            yield functools.partial(self.one, line, seed, samples)

    def one(self, line, seed, samples, lr, stride):
        flags = f"--workers {line.hosts} --batch {line.batch} --lr {lr} --seed {seed} {line.flags}".strip()
        flags += (
            " --peer synchronous"
            if stride is None
            else " --barrier" * (not line.is_deepfm) + f" --stride {stride}"
        )
        # The reference has no epochs.
        flags = re.sub(r" --epoch-steps \d+", "", flags) if stride is None else flags
        key = f"{line.data} {flags}" + " DeepFM" * line.is_deepfm
        if key in self.known and (stride is None or self.options.resume):
            return self.known[key]
        report = deepfm(f"{samples()} {flags}") if line.is_deepfm else bench(f"{samples()} {SETUP} {flags}")
        counters = report.get("counters", {})
        figures = {
            # JSON has no number for the loss of a run that diverged.
            "log_loss": report["heldout_log_loss"] or math.inf,
            "bytes": report.get("bytes_per_sample") or 0,
            "hot_rows": report.get("hot_rows") or 0,
            "at_stride": counters.get(f"steps_at_stride_{stride}", 0) / counters.get("steps", 1),
            "lag_percent": counters.get("lag_percent_steps", 0) / (counters.get("steps_in_windows") or 1),
        }
        with self.lock:
            save("windows_gate", {"run": key} | figures)
        return figures
