"""Can each workload's labels tell a broken system from a sound one?

    python benchmarks/labels.py [WORKLOAD...] [--seeds 3]

A loss beside a speed means something only if cheating would show in it. So two cheats must each raise the
held-out log loss by more than the quality gate allows, on every seed, against synchronous training. The
same system without the cheats is shown beside them. It takes about 20 minutes on 8 cores.
"""

import argparse
import sys

from runner import bench, spread

GATE_PERCENT = 0.1
JOB = "--workers 8 --dim 16 --barrier --servers 1 --durability memory --heldout 200k"
SAMPLES = {"clicks": "4M", "visits": "4M", "shop": "4M", "standin": "2M", "storm": "2M", "longtail": "800k"}
HONEST = "--no-cache --prefetch 0"
CHEATS = {
    "an unbounded cache": "--no-adaptive --read-bound 1000000 --write-bound 10000 --flush-interval 3600",
    "cold rows' updates dropped": f"{HONEST} --drop-cold-updates 1",
}


def exposes_both_cheats(workload, seeds):
    def losses(flags):
        job = f"--workload {workload} --samples {SAMPLES[workload]} {JOB} {flags}"
        return [bench(f"{job} --seed {seed}")["heldout_log_loss"] for seed in range(seeds)]

    reference, exposed = losses("--peer synchronous"), True
    for name, flags in ({"no cheat": HONEST} | CHEATS).items():
        rises = [100 * (loss / best - 1) for loss, best in zip(losses(flags), reference, strict=True)]
        is_missed = name in CHEATS and min(rises) < GATE_PERCENT
        print(f"{workload}, {name}: {spread(rises)} %", "NOT EXPOSED" * is_missed, flush=True)
        exposed &= not is_missed
    return exposed


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("workloads", nargs="*", default=list(SAMPLES), metavar="WORKLOAD")
    parser.add_argument("--seeds", type=int, default=3)
    arguments = parser.parse_args()
    verdicts = [exposes_both_cheats(workload, arguments.seeds) for workload in arguments.workloads]
    sys.exit(not all(verdicts))
