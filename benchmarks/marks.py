"""Compares this checkout's scoreboard with that of the release `6778d184`, and with the rivals.

    .venv/bin/python NEW/benchmarks/marks.py PART...

Run it three times in each checkout, in turn and the old one first, on a quiet machine. It measures the build
of the current folder with this checkout's scripts, and keeps figures in `../results`, which must start empty.
Each run prints the milliseconds of a step in all runs so far. A rival is shown in each run's quickest form.
"""

import csv
import os
import subprocess
import sys
import time
from pathlib import Path
from statistics import median

BENCHMARKS, RESULTS = Path(__file__).resolve().parent, Path("../results").resolve()
IS_NEW = Path.cwd() == BENCHMARKS.parent
PATIENCE_S = 400

SHORT = "--seeds 11 --steps 140 --heldout 16384"
# Each part's flags, and its rivals. These do not depend on the build, so they run beside the new one only.
PARTS = {
    "equal": (f"equal-250 equal-1000 equal-uncapped {SHORT}", "all-to-all torchrec"),
    "archives": (f"equal-250 equal-1000 equal-uncapped {SHORT}", "none"),
    "exact": (f"exact {SHORT}", "all-to-all"),
    "bags": ("equal-1000 --workload longtail --seeds 12 --steps 24 --heldout 8192", "all-to-all"),
    "apart": ("uncapped slow-servers 250 1000 --seeds 12 --steps 100 --heldout 8192", "free"),
    "tables": ("many-tables --seeds 11", "all-to-all"),
    "pace": ("gpu-pace --seeds 11", "all-to-all"),
    "sequences": ("sequences --seeds 11 --steps 20 --heldout 512", "torchrec"),
}
Row = dict[str, str]


def run(part: str) -> None:
    flags, rivals = PARTS[part]
    command = [sys.executable, BENCHMARKS, "scoreboard", *flags.split(), "--rivals"]
    command += rivals.split() if IS_NEW else ["none"]
    settings = {
        "BENCH_RESULTS": str(RESULTS / ("new" if IS_NEW else "old") / part),
        "EMBANK_TOLERATE": "2" if part == "archives" else "1",
    }
    began = time.monotonic()
    # `timeout` ends the whole group of processes, and so the sandbox too.
    limited = ["timeout", "--signal=KILL", str(PATIENCE_S), *command]
    done = subprocess.run(limited, text=True, capture_output=True, env=os.environ | settings)
    print(
        f"#{part} {time.monotonic() - began:.0f}s" + f" FAILED: {done.stderr[-300:]}" * bool(done.returncode)
    )


def load(side: str, part: str) -> list[Row]:
    path = RESULTS / side / part / "scoreboard.csv"
    return list(csv.DictReader(path.read_text().splitlines())) if path.exists() else []


def runs_of(rows: list[Row], contender: str, **caps: str) -> list[Row]:
    return [it for it in rows if it["contender"].startswith(contender) and caps.items() <= it.items()]


def steps_ms(runs: list[Row]) -> list[float]:
    forms = [
        [float(it["ms"]) for it in runs if it["contender"] == form]
        for form in {it["contender"] for it in runs}
    ]
    return [round(min(it), 1) for it in zip(*forms, strict=False)]


def summarise(part: str) -> None:
    old, new = load("old", part), load("new", part)
    for host, server in dict.fromkeys((it["host_mbit"], it["server_mbit"]) for it in runs_of(new, "embank")):
        before, ours = (runs_of(it, "embank", host_mbit=host, server_mbit=server) for it in (old, new))
        words = [
            part,
            "/".join(filter(None, (host, server))),
            "old",
            *steps_ms(before),
            "new",
            *steps_ms(ours),
        ]
        words += ["bytes", *(it[-1]["bytes_per_sample"] for it in (before, ours) if it)]
        if exact := runs_of(new, "all-to-all, f32, hops=2", host_mbit="0"):
            losses = (max(float(it["log_loss"]) for it in runs) for runs in (before, ours) if runs)
            words += ["loss", *(f"{it / float(exact[0]['log_loss']) - 1:+.3%}" for it in losses)]
        for rival in PARTS[part][1].split():
            if theirs := steps_ms(runs_of(new, rival, host_mbit=host)):
                words += [rival, *theirs, f"={median(theirs) / median(steps_ms(ours)):.2f}"]
        print(*words)


if __name__ == "__main__":
    if not sys.argv[1:] or set(sys.argv[1:]) - set(PARTS):
        sys.exit(f"{__doc__}\nThe parts are: {', '.join(PARTS)}")
    parts = [it for it in sys.argv[1:] if IS_NEW or it != "archives"]
    for part in parts:
        run(part)
    for part in parts:
        summarise(part)
