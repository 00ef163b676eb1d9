"""What the benchmarks share: their options, running `embank bench`, and keeping and printing figures."""

import argparse
import csv
import functools
import inspect
import json
import os
import re
import statistics
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
RESULTS = Path(os.environ.get("BENCH_RESULTS", ROOT / "benchmarks/results"))
EMBANK = [sys.executable, "-m", "embank"]


class Options(argparse.ArgumentParser):
    """The command line of the function `case`, whose docstring is its help."""

    def __init__(self, case):
        super().__init__(
            f"python benchmarks {case.__name__}",
            description=inspect.getdoc(case),
            formatter_class=argparse.RawDescriptionHelpFormatter,
            allow_abbrev=False,
        )

    def add(self, name, default, help="", **more):
        """Adds an option that has the type of its default. A list takes several values."""
        if default is False:
            return self.add_argument(name, action="store_true", help=help)
        if isinstance(default, list):
            more["nargs"] = "+"
        if default is not None:
            more["type"] = type(default[0] if isinstance(default, list) else default)
            help += " (default: %(default)s)"
        self.add_argument(name, default=default, help=help, **more)

    def parse(self, names=(), default=None):
        """Returns the options. With `names`, their `.names` are those that the user chose, or all."""
        if names:
            self.add_argument("names", nargs="*", metavar="NAME", help=", ".join(names))
        options = self.parse_args(sys.argv[2:])
        if names:
            if unknown := set(options.names) - set(names):
                self.error(f"{', '.join(unknown)} is not one of {', '.join(names)}")
            options.names = options.names or list(default or names)
        return options


def bench(flags, *, cores=None, planted=None):
    """Runs `embank bench` to its end and returns its report. It raises unless each update was applied once.

    `planted` names a deliberate bug to switch on, in the build that `make planted` makes.
    """
    bug = {"PYTHONPATH": str(ROOT / "target/planted"), "EMBANK_PLANTED": planted} if planted else {}
    allowed = ",".join(map(str, sorted(os.sched_getaffinity(0))[:cores])) if cores else ""
    pinned = ["taskset", "--cpu-list", allowed] if cores else []
    command = [*pinned, *EMBANK, "bench", "--json", *flags.split()]
    return json.loads(
        subprocess.run(command, stdout=subprocess.PIPE, env=os.environ | bug, check=True).stdout
    )


def init_commands(address):
    """What creates a cluster once its nodes run. Under ab2880d4 the coordinator does that by itself."""
    has_init = subprocess.run([*EMBANK, "init", "--help"], capture_output=True).returncode == 0
    return [[*EMBANK, "init", address]] * has_init


def unknown_flags(flags):
    """Those of `flags` that this build's `embank bench` does not have."""
    return [it for it in flags.split() if it.startswith("--") and it not in known_flags()]


@functools.cache
def known_flags():
    return set(re.findall(r"--[\w-]+", subprocess.check_output([*EMBANK, "bench", "--help"], text=True)))


def save(name, row):
    """Adds a row to results/NAME.csv, and shows it."""
    path = RESULTS / f"{name}.csv"
    is_new = not path.exists()
    RESULTS.mkdir(parents=True, exist_ok=True)
    row = {key: f"{it:.7g}" if isinstance(it, float) else it for key, it in row.items()}
    with path.open("a") as file:
        writer = csv.DictWriter(file, row, lineterminator="\n")
        if is_new:
            writer.writeheader()
        writer.writerow(row)
    print(*(f"{key}={value}" for key, value in row.items() if value is not None), sep="  ", flush=True)


def load(name):
    """The rows of results/NAME.csv, if there is such a file."""
    path = RESULTS / f"{name}.csv"
    return list(csv.DictReader(path.read_text().splitlines())) if path.exists() else []


def median(values, style="{:.3g}"):
    """The median as text, which is empty if there are no values."""
    values = [it for it in values if it is not None]
    return style.format(statistics.median(values)) if values else ""


def spread(values, style="{:.3g}"):
    """The median as text, with the range if the values differ."""
    values = [it for it in values if it is not None]
    low, high = (median([pick(values, default=None)], style) for pick in (min, max))
    return low if low == high else f"{median(values, style)} ({low} to {high})"


def print_table(rows):
    """Prints dictionaries as a Markdown table, without the columns that are empty."""
    columns = [it for it in dict.fromkeys(key for row in rows for key in row) if any(r.get(it) for r in rows)]
    print("\n|", " | ".join(columns), "|\n|---|" + "--:|" * (len(columns) - 1))
    for row in rows:
        print("|", " | ".join(str(row.get(it, "")) for it in columns), "|", flush=True)
