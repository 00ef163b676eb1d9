"""Runs one benchmark: `make bench CASE=name ARGS=...`, or `python benchmarks name ...`.

Each has a `--help`. It measures the embank of the Python that runs it, so another checkout's
`.venv/bin/python` measures that checkout. Figures are added to benchmarks/results, or to $BENCH_RESULTS.
Its clusters tolerate one loss at any size, so that figures compare. Set EMBANK_TOLERATE=2 for archives.
"""

import importlib
import os
import sys

# Each case is the function of its name in one of these modules.
CASES = {
    "pytorch": {
        "scoreboard": "The example's job under DDP on capped links, against free rows and all-to-all",
        "step": "Where one worker's step spends its time",
        "convert": "A converted DLRM of 26 tables against the original",
    },
    "one_process": {
        "thread": "The CPU of the trainer's own thread, on 26 modules and on a collection of 400 tables",
        "ordinary": "Converted models that are unlike DLRM, against PyTorch's sparse tables",
    },
    "torchrec_moves": {"moves": "One rank and four import TorchRec's checkpoint, and write one again"},
    "on_gpu": {"gpu": "A step on a GPU: a model of 43 ms, DLRM and DCNv2, beside tables in its memory"},
    "step_cost": {"cost": "A step's CPU with up to 480 shards, 800 tables or 250 hosts"},
    "host_cpu": {"samples": "The CPU for a sample on hosts and servers, and the most that a host carries"},
    "delays": {
        "delay": "What distance, pauses, a killed server and many servers cost a step, in windows or not"
    },
    "far_servers": {
        "far": "DeepFM under DDP with its servers 5 ms away, in windows and not, against free rows",
        "sums": "The hot rows' all-reduce on many ranks, against Gloo's ring and halving and doubling",
    },
    "speed": {
        "native": "64 native workers on capped links, against PyTorch RPC and with each part turned off",
        "host": "The wait between two steps, and the CPU of a host, a lone worker and the servers",
        "waits": "The same in jobs of several hosts: on 480 shards, a mature table, and with more threads",
        "uncapped": "The data path alone, where the network is no limit",
        "wire": "What `compact` saves and costs against `int8`",
        "tls": "What TLS costs",
        "storage": "A row's memory, the index, a shard's hot path, the log and the codecs",
        "checkpoint": "Checkpoints of 20 million rows, idle and under load",
    },
    "quality": {
        "quality": "The gate: held-out loss over synchronous training's, and the rows saved",
        "labels": "Whether each workload's loss exposes a system that cheats",
    },
    "windows_gate": {"windows": "The same gate for jobs in windows, with their hot rows and bytes"},
    "evaluation": {"evaluation": "The held-out loss of a job of several hosts, before a drain and after it"},
    "grown_table": {"grown": "What leases save and cost after 40,000 steps of 64 hosts, while ids drift"},
    "recovery": {
        "failover": "The longest stall when a primary is killed, paused or stopped under full load",
        "detection": "The stall from each kind of failure, and false alarms on bad links",
        "rebuild": "How long a rebuild takes, and what it costs training",
        "restart": "Peak disk, disk writes, and a restart of all servers",
    },
    "lost_servers": {"lost": "Gigabytes of rows after one loss, two at once, and one each minute"},
    "operations": {"operations": "Lookups, updates, checkpoints, imports and serving, beside their floors"},
    "sizing": {
        "wear": "Memory for a row, bytes written for a pushed row, peak disk, and the replay",
        "int16": "The speed with rows of 16 bits",
        "rounding": "The gate for rows of 16 bits: held-out loss after a million steps",
    },
    "half_broken": {
        "ailing": "How soon a job is back at its speed when one server has a bad link, disk or CPU"
    },
    "under_torchft": {
        "churn": "200 kills, freezes, cuts, notices, joins and failovers under torchft: stalls, counts, loss",
        "steady": "The share of its speed that a job keeps while it loses a machine every two minutes",
    },
    "lost_hosts": {
        "regroup": "What a regroup costs 64 native hosts, on a young table and on a mature one",
        "elastic": "Ten kills under elastic torchrun: how soon survivors exit, and the loss",
    },
    "saving": {
        "saves": "How long a save in the background stalls a job on 480 shards, and what its upload costs"
    },
    "deltas": {"serving": "What a delta every 10 s costs training, and whether its reader ends exact"},
    "versions": {
        "versions": "Four readers that follow two tables at a version a second, under Triton's client"
    },
    "daily_work": {"daily": "The example's reader on one core, `load_version`, and a scan of a version"},
    "whole_tables": {
        "moving": "Importing 20 million rows with their state from one rank and from four, and reading them",
        "rollback": "A roll-back at 80% of --memory: its memory and log, and 20 kills",
    },
    "retention": {
        "bounded": "Memory, disk and speed under `max_rows` while ids drift, with a failover and a restore",
        "admission": "The rows that `min_count` saves, and the loss that it costs",
    },
    "many_machines": {"machines": "Native workers, the PyTorch job and lost machines, on real machines"},
    "tier": {"tier": "Training, checkpoints and rebuilds with a sixth of the memory that the rows need"},
    "control_plane": {
        "control": "An idle coordinator's CPU and etcd's growth, at 120 servers and 4,000 shards"
    },
    "scale": {"scale": "Hot-row storms, waves of flushes and dead workers, at 500 workers"},
}

if __name__ == "__main__":
    name = sys.argv[1] if sys.argv[1:] else "help"
    for module, cases in CASES.items():
        if name in cases:
            tolerate = os.environ.setdefault("EMBANK_TOLERATE", "1")
            print(f"New clusters have --tolerate {tolerate}.", file=sys.stderr)
            sys.exit(getattr(importlib.import_module(module), name)())
    print(__doc__, *(f"{it:12}{text}" for cases in CASES.values() for it, text in cases.items()), sep="\n")
    sys.exit(name not in ("help", "--help"))
