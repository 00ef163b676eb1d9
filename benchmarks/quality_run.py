"""One run of the quality benchmark, from its flags to the figures that are kept."""

import argparse
import json
import subprocess
import sys
import tempfile
from pathlib import Path

import news_trace
import numpy as np
import search_trace
from runner import ROOT, bench

GENERATORS = {"news": news_trace, "search": search_trace}


def run(flags, data):
    """Runs `embank bench` with `flags`, or `deepfm.py` if they include `--deepfm`.

    `--data NAME` trains on the trace in the folder `data`/NAME, shuffled, for so many `--epochs`.
    `--generator NAME` trains on the trace of `NAME_trace.py`.
    """
    parser = argparse.ArgumentParser(allow_abbrev=False)
    parser.add_argument("--data")
    parser.add_argument("--deepfm", action="store_true")
    parser.add_argument("--generator", choices=GENERATORS)
    for name, default in {"--epochs": 1, "--workers": 8, "--seed": 0}.items():
        parser.add_argument(name, type=int, default=default)
    options, rest = parser.parse_known_args(flags.split())
    if "--no-cache" in rest and "--cache-bytes" in rest:
        del rest[(at := rest.index("--cache-bytes")) : at + 2]
    rest += ["--workers", str(options.workers), "--seed", str(options.seed)]
    with tempfile.TemporaryDirectory() as trace:
        if options.data:
            deal(data / options.data, Path(trace), options)
        elif options.generator:
            GENERATORS[options.generator].write(Path(trace), options.workers, options.seed)
        if options.data or options.generator:
            rest += ["--trace", trace]
        if not options.deepfm:
            return figures(bench(" ".join(rest)))
        command = [sys.executable, ROOT / "benchmarks/deepfm.py", *rest]
        return figures(json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout))


def deal(source, target, options):
    """Shuffles a trace anew for each epoch, and deals it to the workers."""
    for part in "ids", "labels":
        samples = np.concatenate([np.load(path) for path in sorted(source.glob(f"worker-*.{part}.npy"))])
        random = np.random.default_rng(options.seed)
        order = np.concatenate([random.permutation(len(samples)) for _ in range(options.epochs)])
        hands = order[: len(order) // options.workers * options.workers].reshape(-1, options.workers).T
        for worker, hand in enumerate(hands):
            np.save(target / f"worker-{worker:05}.{part}.npy", samples[hand])
        (target / f"heldout.{part}.npy").symlink_to((source / f"heldout.{part}.npy").resolve())


def figures(report):
    counts = report.get("counters", {})
    moved = counts.get("rows_pulled", 0) + counts.get("rows_pushed", 0)
    return {
        "log_loss": report["heldout_log_loss"],
        "saving": 2 * counts["distinct_rows"] / moved if moved else 1,
        "meter": report.get("staleness_cost") or 0,
        "scale": report.get("staleness_scale") or 0,
        "oscillation": counts.get("oscillation_hundredths", 0)
        / 100
        / max(counts.get("oscillation_steps", 0), 1),
        "warned": int(
            any(counts.get(sign) for sign in ("oscillating_steps", "costly_steps", "rough_starts"))
        ),
    }
