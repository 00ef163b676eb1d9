"""Compares this checkout with the release `ab2880d4`, on every figure for which the project has set a mark.

    .venv/bin/python NEW/benchmarks/marks.py [--once] PART...

Run it three times in each checkout, in turn and the old one first, on a quiet machine. It measures the build
of the current folder with this checkout's scripts, and keeps figures in `../results`, which must start empty.
Apply `released/drain.patch` to the old checkout before you build it, or only its figures include the drain.

Each run prints its own tables, except the last, which prints all runs' medians and ranges beside the marks.
With --once, the parts are dealt over the three runs. A PART with a space in it is a command line of
`python benchmarks`.
"""

import csv
import os
import re
import statistics
import subprocess
import sys
import time
from pathlib import Path

BENCHMARKS, RESULTS = Path(__file__).resolve().parent, Path("../results").resolve()
NEW = Path.cwd() == BENCHMARKS.parent
SIDE = "candidate" if NEW else "start"


def board(lines, flags, rivals="all-to-all"):
    """The rivals do not depend on the build, so they run beside the new one only."""
    return f"scoreboard {lines} --why {flags} --rivals {rivals if NEW else 'none'}"


SHORT = "--seeds 11 --steps 140 --heldout 16384"
PARTS = {
    "equal": [
        board("equal-250 equal-1000 equal-uncapped", SHORT, "all-to-all torchrec"),
        board("exact", SHORT),
    ],
    "bags": [board("equal-1000", "--workload longtail --seeds 12 --steps 24 --heldout 8192")],
    "apart": [board("uncapped", "--seeds 12 --steps 100 --heldout 8192", "free")],
    "tables": [board("many-tables", "--seeds 11")],
    "pace": [board("gpu-pace", "--seeds 11")],
    "cost": ["cost 260-tables 480-shards 50-hosts"],
    "mixed": ["cost mixed-26 mixed-800"] * NEW,
    "800": ["cost 800-tables"],
    "fan-in": ["cost fan-in"],
    "base": ["waits clicks mature"],
    "heavy": ["waits 480-shards-3 standin longtail"],
    "quick": ["waits quick-clicks quick-standin quick-longtail lone failover"],
    "threads": ["waits 480-shards-16 threads-3 threads-16 solo-3 solo-16"] * NEW,
    "keys": ["waits 100-billion"],
    "thread": ["thread"],
    "ordinary": ["ordinary"],
}
# File, row, figure, and the mark as a share of the start's.
SHARES = [
    *(
        ("cost", n, "host_cpu_ms", m)
        for n, m in [("260-tables", 0.11), ("800-tables", 0.06), ("480-shards", 0.55)]
    ),
    *(
        ("cost", n, "server_cpu_ms", m)
        for n, m in [("260-tables", 0.17), ("800-tables", 0.06), ("50-hosts", 0.7), ("fan-in", "140ms")]
    ),
    ("cost", "800-tables", "first_step_s", "5s"),
    ("cost", "800-tables", "create_tables_s", "-"),
    ("waits", "480-shards-3", "host_ns_per_id", 0.45),
    *(
        ("waits", n, f, m)
        for n in ("clicks", "standin", "longtail")
        for f, m in [("host_ns_per_id", 0.6), ("server_ns_per_row", 0.75)]
    ),
    ("waits", "100-billion", "host_ns_per_id", "-"),
    ("waits", "mature", "wait_p50_ms", 0.4),
    *(("waits", f"quick-{n}", "wait_p50_ms", 0.6) for n in ("clicks", "standin", "longtail")),
    ("waits", "lone", "step_ms", 1),
    ("waits", "failover", "longest_ms", 1),
    *(
        ("thread", f"{n}/{b}/{p}", "ms", m)
        for n, m in [("modules-26", 0.33), ("collection-400", 0.067), ("jagged-400", 0.067)]
        for b, p in [(16, 0), (16, 2), (512, 2)]
    ),
    *(
        ("ordinary", f"{n}/{r}", "ratio", "new<=1")
        for n in ("attention", "ragged", "width-1", "accumulated")
        for r in ("sgd", "adagrad")
    ),
]
# Within the candidate: file, row and figure above the line, the same below it, and the mark.
WITHIN = [
    ("cost", "mixed-800", "cache_cpu_ms", "mixed-26", "cache_cpu_ms", "<=1.5"),
    ("waits", "480-shards-16", "host_ns_per_id", "480-shards-3", "host_ns_per_id", "<=1.25"),
    ("waits", "threads-16", "host_ns_per_id", "threads-3", "host_ns_per_id", "<=1.25"),
    ("waits", "threads-3", "step_ms", "threads-16", "step_ms", ">=3"),
    ("waits", "solo-3", "step_ms", "solo-16", "step_ms", ">=3"),
    ("waits", "mature", "wait_p99_ms", "mature", "wait_p50_ms", "<=2"),
]
# The line's part, and its caps.
LINES = {
    "equal-250": ("equal", "250", "", "2.0"),
    "equal-1000": ("equal", "1000", "", "1.25"),
    "equal-uncapped": ("equal", "0", "", "1.0 torchrec"),
    "exact": ("equal", "1000", "1000", "1.1 a2a"),
    "bags": ("bags", "1000", "", "2.5 a2a"),
    "uncapped": ("apart", "0", "0", "0.85 free"),
    "many-tables": ("tables", "1000", "", "2.0 a2a"),
    "gpu-pace": ("pace", "1000", "", "2.0 a2a"),
}
KEYS = {
    "cost": ["name"],
    "waits": ["job"],
    "thread": ["job", "batch", "prefetch"],
    "ordinary": ["model", "rule"],
}
median = statistics.median


def rows(side, file, part="*"):
    return [
        row for it in sorted(RESULTS.glob(f"{side}/{part}/{file}.csv")) for row in csv.DictReader(it.open())
    ]


def values(side, file, name, figure):
    return [float(it[figure]) for it in rows(side, file) if "/".join(it[key] for key in KEYS[file]) == name]


def show(values):
    def text(value):
        return f"{value:.0f}" if value >= 100 else f"{value:.3g}"

    return f"{text(median(values))}({text(min(values))}-{text(max(values))})" if values else "?"


def summary():
    for file, name, figure, mark in SHARES:
        old, new = (values(side, file, name, figure) for side in ("start", "candidate"))
        if new:
            share = f"{median(new) / median(old):.3f}" if old else "?"
            print(name, figure.split("_")[0], show(old), show(new), share, f"[{mark}]")
    for file, top, figure, bottom, other, mark in WITHIN:
        above, below = values("candidate", file, top, figure), values("candidate", file, bottom, other)
        if above and below:
            print(
                f"{top}/{bottom}",
                figure,
                show(above),
                show(below),
                f"{median(above) / median(below):.2f} [{mark}]",
            )
    for name, line in LINES.items():
        summarise_line(name, *line)


def summarise_line(name, part, host, server, mark):
    def runs(side, contender, cap=host):
        shape = "4" if server else "2", cap
        found = [it for it in rows(side, "scoreboard", part) if (it["ranks"], it["host_mbit"]) == shape]
        return [it for it in found if it["contender"].startswith(contender)]

    def ms(side, contender):
        return [float(it["ms"]) for it in runs(side, contender)]

    if not (new := ms("candidate", "embank")):
        return
    exact = float(runs("candidate", "all-to-all, f32, hops=2", "0")[0]["log_loss"])
    loss = max(float(it["log_loss"]) / exact - 1 for it in runs("candidate", "embank"))
    print(f"{name} [{mark}] loss {loss:+.3%} ms: old", *ms("start", "embank"), "new", *new, end="")
    for rival in "all-to-all", "torchrec", "free":
        if forms := {it["contender"] for it in runs("candidate", rival)}:
            quickest = [min(run) for run in zip(*(ms("candidate", it) for it in forms), strict=False)]
            print(f" | {rival}", *quickest, f"= {median(quickest) / median(new):.2f}", end="")
    print()


def run(part):
    """Returns its tables, squeezed."""
    text, folder = [], RESULTS / SIDE / re.sub(r"\W+", "-", part)
    for command in PARTS.get(part, [part]):
        began = time.monotonic()
        try:
            done = subprocess.run(
                [sys.executable, BENCHMARKS, *command.split()],
                text=True,
                capture_output=True,
                env=os.environ | {"BENCH_RESULTS": str(folder)},
                timeout=max(10, DEADLINE - began),
            )
        except subprocess.TimeoutExpired:
            text.append(f"#{part} FAILED: out of time")
            continue
        text.append(
            f"#{part} {time.monotonic() - began:.0f}s"
            + f" FAILED: {done.stderr[-400:]}" * bool(done.returncode)
        )
        lines = done.stdout.splitlines()
        for line, following in zip(lines, [*lines[1:], ""], strict=False):
            if line.startswith("| ") and not following.startswith("|---"):
                text.append(line.strip("| ").replace(" | ", " ").replace("all-to-all", "a2a"))
    return text


DEADLINE = time.monotonic() + 860
is_once, parts = "--once" in sys.argv, [it for it in sys.argv[1:] if it != "--once"]
(RESULTS / SIDE).mkdir(parents=True, exist_ok=True)
with (RESULTS / f"{SIDE}.turns").open("a") as turns:
    turn = turns.tell()
    turns.write(".")
text = [line for part in (parts[turn::3] if is_once else parts) for line in run(part)]
if NEW and turn == 2 and all(it in PARTS for it in parts):
    print(*(it for it in text if is_once or "FAILED" in it), sep="\n")
    summary()
else:
    print(*text, sep="\n")
