"""`make demo`: trains a click model on a replicated cluster, and kills a server halfway."""

import argparse
import json
import os
import signal
import subprocess
import sys
import time
from collections import Counter
from typing import Any

import launch
import numpy as np
import train

import embank

SERVERS, SHARDS = 3, 6


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--workers", type=int, default=4 if cores() >= 8 else 2)
    demo = parser.parse_args()

    print(f"Starting {SERVERS} servers, with two copies of each of {SHARDS} shards.", flush=True)
    with launch.cluster(SERVERS, SHARDS) as address, embank.connect(address) as client:
        arguments = [address, "--seconds", str(demo.seconds), "--device", "cpu"]
        options = train.parse(arguments)
        table = train.open_table(client, options)
        print(f"Training DeepFM on {demo.workers} workers for {demo.seconds:.0f} seconds.", flush=True)
        with launch.Job(demo.workers, arguments) as job:
            first_ids = next(train.training_data(options, 0)).ids
            while job.process.poll() is None and not table.read(first_ids)[1].any():
                time.sleep(0.1)
            try:
                job.process.wait(demo.seconds / 2)
            except subprocess.TimeoutExpired:
                kill_a_server(address)
            report = job.report()
        show(report, options.dim)
        options.steps = report["steps"]
        sys.exit(0 if check_updates(table, options, report) else 1)


def cores() -> int:
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1


def kill_a_server(address: str) -> None:
    status = json.loads(subprocess.check_output([*launch.EMBANK, "status", address, "--json"]))
    [(busiest, shards)] = Counter(shard["primary"] for shard in status["shards"]).most_common(1)
    [server] = [server for server in status["servers"] if server["id"] == busiest]
    os.kill(server["pid"], signal.SIGKILL)
    clear_bar = "\r\x1b[K" if sys.stdout.isatty() else "\n"
    print(
        f"{clear_bar}Killed server {busiest} with SIGKILL: it was the primary of {shards} shards.", flush=True
    )


def show(report: dict[str, Any], dim: int) -> None:
    def total(count: str) -> float:
        return launch.total(report, count)

    distinct, updates = total("distinct_rows"), total("updates_acknowledged")
    sent = total("bytes_sent") + total("bytes_received")
    # The least that a client with no cache could send: an id out and a row back for each distinct
    # row of a batch, and an id and a gradient for each update.
    uncached = (distinct + updates) * (8 + 4 * dim)
    seconds = max(rank["seconds"] for rank in report["ranks"])
    stall = max(rank["longest_step"] for rank in report["ranks"])
    samples = sum(rank["samples"] for rank in report["ranks"])
    lines = {
        "Trained on": f"{samples:,} samples, {samples / seconds:,.0f} a second",
        "Held-out AUC": f"{report['auc']:.4f}",
        "Held-out log loss": f"{report['log_loss']:.4f}",
        "Lookups kept local": f"{1 - total('rows_pulled') / total('lookups'):.1%}"
        f" ({1 - total('rows_pulled') / distinct:.1%} of each batch's distinct rows)",
        "Updates kept local": f"{1 - total('rows_pushed') / updates:.1%} (merged before they were sent)",
        "Bytes saved": f"{1 - sent / uncached:.1%} ({sent / 1e6:,.0f} MB, not {uncached / 1e6:,.0f} MB)",
        "Longest stall": f"{stall:.2f} s",
    }
    print("", *(f"{name:20}{value}" for name, value in lines.items()), sep="\n", flush=True)


def check_updates(table: embank.Table, options: argparse.Namespace, report: dict[str, Any]) -> bool:
    """Replays the data. A row's version must be the number of steps that used it, and the servers must have
    applied one update for each distinct row of each worker's batches."""
    workers = len(report["ranks"])
    rows_of_steps, made = [], 0
    for batches in zip(*(train.training_data(options, it) for it in range(workers)), strict=True):
        rows = np.concatenate([embank.Batch(batch.ids).distinct for batch in batches])
        rows_of_steps.append(embank.Batch(rows).distinct)
        made += len(rows)
    updated = embank.Batch(np.concatenate(rows_of_steps))
    wrong = np.count_nonzero(table.read(updated)[1] != updated.counts)
    acknowledged = int(launch.total(report, "updates_acknowledged"))
    _, applied = table.client.table_stats(table.name)
    exact = wrong == 0 and made == acknowledged == applied
    print(
        f"{'Exactly once':20}{'yes' if exact else 'NO'}: {acknowledged:,} updates acknowledged, "
        f"{applied:,} applied; {wrong:,} of {len(updated):,} rows have a wrong count"
    )
    return bool(exact)


if __name__ == "__main__":
    for farewell in signal.SIGTERM, signal.SIGHUP:  # So that these too stop the workers.
        signal.signal(farewell, signal.default_int_handler)
    try:
        main()
    except KeyboardInterrupt:
        sys.exit(130)
