"""The scoreboard: samples a second on a limited network, each beside the loss of the same run.

    python benchmarks/scoreboard.py run [--workloads NAME...] [--lines NAME...] [--seeds N...]
    python benchmarks/scoreboard.py report

`run` measures and then reports. One seed takes about an hour, on 32 cores and 80 GB that do nothing else.
The figures are kept in results/scoreboard.csv, and drawn in docs/plots/scoreboard.png. Those of version 0.1
are never replaced, so that its lines stay on the board. They are of `aba8e3f`, which has its rules.
"""

import argparse
import statistics
from collections import defaultdict
from typing import NamedTuple

from runner import ROOT, bench, load, replace, save

VERSION, OLD_VERSION = "0.2", "0.1"
GATE_PERCENT = 0.1
# Slow enough that the links, and not 32 cores, are the limit for every contender.
LINK_MBIT = 250
# What four such links carry, less the headers that the interface does not count.
LINK_BYTES_PER_S = 4 * LINK_MBIT * 1e6 / 8 * 0.95

# The logs are on a RAM disk, because four servers on one machine would otherwise share a single disk.
JOB = f"--workers 64 --hosts 8 --servers 4 --link-mbit {LINK_MBIT} --data /dev/shm --warmup 50%"
# As many as fit in memory and in a few minutes. Speed is measured over the second half.
STEPS = {"clicks": 400, "shop": 300, "standin": 120, "longtail": 16}
QUICK_WORKLOADS = ("clicks", "shop")


class Line(NamedTuple):
    """One contender, or one variant of embank."""

    title: str
    flags: str
    colour: str = "#56b4e9"
    workloads: tuple[str, ...] = tuple(STEPS)


LINES = {
    "synchronous": Line("Synchronous, in one process", "--peer synchronous"),
    "peer": Line("PyTorch RPC, int8", "--barrier --wire int8 --peer torch-rpc", "#999999"),
    "peer-shallow": Line(
        "PyTorch RPC, int8, one batch ahead",
        "--barrier --wire int8 --peer torch-rpc --prefetch 1",
        "#bbbbbb",
        QUICK_WORKLOADS,
    ),
    "no-cache": Line("embank, int8, no cache", "--barrier --wire int8 --no-cache", "#e69f00"),
    "embank": Line("embank, int8", "--barrier --wire int8", "#0072b2"),
    "compact": Line("embank, compact", "--barrier --wire compact", "#0072b2"),
    "separate": Line(
        "embank, int8, separate caches", "--barrier --wire int8 --separate-caches", workloads=QUICK_WORKLOADS
    ),
    "defaults": Line("embank, f32 (all defaults)", "--barrier", workloads=QUICK_WORKLOADS),
    "free": Line("embank, int8, no barrier", "--wire int8", workloads=QUICK_WORKLOADS),
    # A lone server keeps one copy. It gets the shards and the links of all four.
    "one-copy": Line(
        "embank, int8, one copy",
        "--barrier --wire int8 --servers 1 --shards 16 "
        f"--link-mbit {4 * LINK_MBIT} --host-link-mbit {LINK_MBIT}",
        workloads=QUICK_WORKLOADS,
    ),
}
OLD_LINES = ("embank", "defaults")
# What each part gains or costs: the speed of one line over that of another.
FACTORS = {
    "the cache": ("embank", "no-cache"),
    "sharing it": ("embank", "separate"),
    "compact over int8": ("compact", "embank"),
    "int8 over f32": ("embank", "defaults"),
    "the second copy": ("embank", "one-copy"),
    "the barrier": ("embank", "free"),
}


def measure(workload, line, seed):
    """Does one run, and returns its row of results/scoreboard.csv."""
    flags = f"--workload {workload} --steps {STEPS[workload]} --seed {seed} {JOB} {LINES[line].flags}"
    report = bench(flags)
    sizes, uses = (report[name] or {"inward": 0} for name in ("server_bytes_per_sample", "server_link_use"))
    return {
        "version": VERSION,
        "workload": workload,
        "line": line,
        "seed": seed,
        "caches": report["setting"]["caches"],
        "k_samples_per_s": round(report["samples_per_s"] / 1e3, 1),
        # JSON has no number for the loss of a run that diverged.
        "log_loss": round(report["heldout_log_loss"] or float("inf"), 6),
        "pulled": round(report["rows_pulled"] / report["lookups"], 3),
        "pushed": round(report["rows_pushed"] / report["lookups"], 3),
        "bytes": round(report["bytes_per_sample"] or 0),
        "inward_bytes": round(sizes["inward"]),
        "busier_bytes": round(max(sizes.values())),
        "link_use": round(max(uses.values()), 2),
        "wait_p99_ms": round(report["wait_ms"]["p99"]),
    }


class Board:
    """The runs of one workload. Each is compared with the latest version's runs of the same seed."""

    def __init__(self, workload, rows):
        self.workload = workload
        self._runs = defaultdict(dict)
        for row in rows:
            if row["workload"] == workload:
                self._runs[row["version"], row["line"]][row["seed"]] = row
        self.version = max((version for version, _ in self._runs), default=VERSION)

    def entries(self):
        """The version, the name and the title of each line that has been run."""
        old = [(OLD_VERSION, line) for line in OLD_LINES if self.version != OLD_VERSION]
        for version, line in [*((self.version, line) for line in LINES if line != "synchronous"), *old]:
            if self._runs[version, line]:
                yield version, line, LINES[line].title.replace("embank", f"embank {version}")

    def values(self, version, line, column):
        """One figure for each seed."""
        return [float(row[column]) for row in self._runs[version, line].values()]

    def ratios(self, version, line, other, column="k_samples_per_s"):
        """A figure over that of another line, for each seed that both have."""
        ours, theirs = self._runs[version, line], self._runs[self.version, other]
        return [float(ours[seed][column]) / float(theirs[seed][column]) for seed in ours if seed in theirs]

    def ceilings(self, version, line):
        """The thousands of samples a second at which the servers' links would be full in one direction."""
        return [LINK_BYTES_PER_S / size / 1e3 for size in self.values(version, line, "busier_bytes")]

    def leads(self, version, line):
        """Measured speed over what the peer would reach on full links, so that its flaws do not count."""
        peer = self.ceilings(self.version, "peer")
        speeds = self.values(version, line, "k_samples_per_s")
        return [speed / statistics.median(peer) for speed in speeds] if peer else []

    def rises(self, version, line):
        """How far the held-out log loss lies above that of synchronous training, in percent."""
        return [100 * (ratio - 1) for ratio in self.ratios(version, line, "synchronous", "log_loss")]


def text(values, style):
    """The median, with the range if the seeds differ."""
    if not values:
        return ""
    middle, low, high = (style.format(it) for it in (statistics.median(values), min(values), max(values)))
    return middle if low == high else f"{middle} ({low} to {high})"


def print_table(board):
    steps = STEPS[board.workload]
    reference = text(board.values(board.version, "synchronous", "log_loss"), "{:.4f}")
    print(f"\n**`{board.workload}`**, speed over steps {steps // 2} to {steps}.", end=" ")
    print(f"Synchronous log loss: {reference}.\n")
    print("| | Runs | Caches | Thousand samples/s | Over the peer on full links |", end="")
    print(" Log loss over synchronous |", end="")
    print(" Bytes a sample | Links used | Thousand samples/s if they were full |\n|---|" + "--:|" * 8)
    for version, line, title in board.entries():
        speeds = board.values(version, line, "k_samples_per_s")
        cells = [
            title,
            str(len(speeds)),
            text(board.values(version, line, "caches"), "{:.0f}"),
            text(speeds, "{:.1f}"),
            text(board.leads(version, line), "{:.2f}"),
            text(board.rises(version, line), "{:+.2f}%"),
            f"{statistics.median(board.values(version, line, 'bytes')):,.0f}",
            f"{statistics.median(board.values(version, line, 'link_use')):.0%}",
            f"{statistics.median(board.ceilings(version, line)):.0f}",
        ]
        print("|", " | ".join(cells), "|")
    factors = {name: text(board.ratios(board.version, *pair), "{:.2f}") for name, pair in FACTORS.items()}
    if known := [f"{name}, {factor}" for name, factor in factors.items() if factor]:
        print(f"\nSpeed is multiplied by: {'; '.join(known)}.")
    if inward := text(board.ratios(board.version, "embank", "one-copy", "inward_bytes"), "{:.2f}"):
        print(f"The second copy multiplies the bytes that flow into the servers by {inward}.")


def draw(boards):
    import matplotlib.pyplot as plt

    plt.rcParams.update({"axes.spines.top": False, "axes.spines.right": False, "font.size": 9})
    counts = [len(list(board.entries())) for board in boards]
    figure, axes = plt.subplots(
        len(boards),
        figsize=(8, 0.22 * sum(counts) + 0.7 * len(boards) + 0.4),
        height_ratios=counts,
        squeeze=False,
        layout="constrained",
    )
    for (axis,), board in zip(axes, boards, strict=True):
        for version, line, title in board.entries():
            speed = statistics.median(board.values(version, line, "k_samples_per_s"))
            rises = board.rises(version, line)
            rise = statistics.median(rises or [0])
            ceiling = max(speed, statistics.median(board.ceilings(version, line)))
            bar = axis.barh(title, ceiling, fill=False, edgecolor="#cccccc")
            axis.barh(title, speed, color=LINES[line].colour)
            colour = "black" if rise < GATE_PERCENT else "#c0392b"
            axis.bar_label(
                bar, [f"{speed:.3g}" + (f", loss {rise:+.2f}%" if rises else "")], padding=3, color=colour
            )
        axis.set_title(board.workload, loc="left", fontweight="bold")
        axis.margins(x=0.35)
        axis.invert_yaxis()
    key = f"Outline: if the links were full. Red: log loss {GATE_PERCENT}% or more above synchronous."
    figure.supxlabel(f"Thousand samples/s. {key}", size=9)
    figure.savefig(ROOT / "docs/plots/scoreboard.png", dpi=130)


def run(workloads, lines, seeds):
    """Seeds are the outer loop, so that the lines alternate."""
    chosen = [
        (workload, line) for workload in workloads for line in lines if workload in LINES[line].workloads
    ]
    rows = load("scoreboard")
    replace(
        "scoreboard",
        [it for it in rows if it["version"] != VERSION or (it["workload"], it["line"]) not in chosen],
    )
    for seed in seeds:
        for workload, line in chosen:
            save("scoreboard", measure(workload, line, seed))


def report():
    boards = [Board(workload, load("scoreboard")) for workload in STEPS]
    boards = [board for board in boards if any(board.entries())]
    print(f"\nEvery run: embank bench {JOB}")
    for board in boards:
        print_table(board)
    draw(boards)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("action", choices=["run", "report"])
    parser.add_argument("--workloads", nargs="+", choices=STEPS, default=list(STEPS))
    parser.add_argument("--lines", nargs="+", choices=LINES, default=list(LINES))
    parser.add_argument("--seeds", nargs="+", type=int, default=[0])
    arguments = parser.parse_args()
    if arguments.action == "run":
        run(arguments.workloads, arguments.lines, arguments.seeds)
    report()
