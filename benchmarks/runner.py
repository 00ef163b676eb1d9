"""What the benchmark scripts share: running `embank bench`, and keeping figures in CSV files."""

import csv
import json
import os
import statistics
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).parents[1]
RESULTS = ROOT / "benchmarks/results"


def bench(flags, *, cores=None, planted=None):
    """Runs `embank bench` to its end and returns its report. A failed version check raises.

    `planted` names a deliberate bug to switch on, in the build that `make planted` makes.
    """
    bug = {"PYTHONPATH": str(ROOT / "target/planted"), "EMBANK_PLANTED": planted} if planted else {}
    allowed = ",".join(map(str, sorted(os.sched_getaffinity(0))[:cores])) if cores else ""
    pinned = ["taskset", "--cpu-list", allowed] if cores else []
    command = [*pinned, sys.executable, "-m", "embank", "bench", "--json", *flags.split()]
    return json.loads(
        subprocess.run(command, stdout=subprocess.PIPE, env=os.environ | bug, check=True).stdout
    )


def figures(report):
    """The figures that every comparison keeps, for each sample or for each id looked up.

    Bytes and the servers' CPU are left empty if the servers ran elsewhere.
    """
    samples, lookups = report["samples"], report["lookups"]
    exact = {
        "k_samples_per_s": report["samples_per_s"] / 1e3,
        "pulled": report["rows_pulled"] / lookups,
        "pushed": report["rows_pushed"] / lookups,
        "bytes": report["bytes_per_sample"],
        "server_us": report["server_cpu_s"] and report["server_cpu_s"] / samples * 1e6,
        "worker_us": report["worker_cpu_s"] / samples * 1e6,
        "wait_mean_ms": report["wait_ms"]["mean"],
        "wait_p99_ms": report["wait_ms"]["p99"],
    }
    return {name: f"{float(f'{value:.3g}'):g}" if value else "" for name, value in exact.items()}


def save(name, row, *, show=True):
    """Adds a row to results/NAME.csv."""
    path = RESULTS / f"{name}.csv"
    is_new = not path.exists()
    RESULTS.mkdir(exist_ok=True)
    with path.open("a") as file:
        writer = csv.DictWriter(file, row, lineterminator="\n")
        if is_new:
            writer.writeheader()
        writer.writerow(row)
    if show:
        print(*row.values(), sep=",", flush=True)


def replace(name, rows):
    """Makes results/NAME.csv hold only these rows."""
    (RESULTS / f"{name}.csv").unlink(missing_ok=True)
    for row in rows:
        save(name, row, show=False)


def load(name):
    """The rows of results/NAME.csv, if there is such a file."""
    path = RESULTS / f"{name}.csv"
    return list(csv.DictReader(path.read_text().splitlines())) if path.exists() else []


def spread(values):
    """The median and the range, as text."""
    return f"{statistics.median(values):.3g} ({min(values):.3g} to {max(values):.3g})"
