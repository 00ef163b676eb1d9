"""embank against PyTorch RPC and against itself without a cache, where the network is no limit.

    python benchmarks/uncapped.py [--rounds 3] [--arms NAME...]

This times the data path alone, with no model and so no loss: scoreboard.py has speed beside quality.
A round runs each arm once, so arms alternate. Figures are added to results/uncapped.csv, and a summary
of that file follows.
"""

import argparse

from runner import bench, figures, load, save, spread

CORES = 10
JOB = "--workload standin --no-labels --servers 2 --workers 4 --warmup 50%"
ARMS = {
    # The peer's speed does not change as it runs, so it needs few steps.
    "peer": "--peer torch-rpc --steps 600",
    "no-cache": "--data /dev/shm --no-cache",
    "cache": "--data /dev/shm",
    "int8-no-cache": "--data /dev/shm --wire int8 --no-cache",
    "int8": "--data /dev/shm --wire int8",
    "int8-disk": "--wire int8",
    "int8-memory": "--wire int8 --durability memory",
}
RATIOS = [
    ("cache", "peer"),
    ("cache", "no-cache"),
    ("int8", "peer"),
    ("int8", "int8-no-cache"),
    ("int8-memory", "int8-disk"),
]


def overlap():
    """Gives the model a step as long as an uncached fetch, and sees how much of the fetch prefetch hides."""
    flags = f"{JOB} --wire int8 --data /dev/shm"
    step_ms = bench(f"{flags} --steps 400 --no-cache --prefetch 0", cores=CORES)["lookup_ms"]["mean"]
    report = bench(f"{flags} --steps 1400 --step-ms {step_ms}", cores=CORES)
    lookup = {f"lookup_{name}_ms": round(report["lookup_ms"][name], 2) for name in ("mean", "p99")}
    save("overlap", {"step_ms": round(step_ms, 2), **lookup, **figures(report)})


def summarise():
    """Prints each ratio's median and range over the rounds."""
    rows = load("uncapped")
    speeds = {arm: [float(row["k_samples_per_s"]) for row in rows if row["arm"] == arm] for arm in ARMS}
    for over, under in RATIOS:
        print(f"{over}/{under}:", spread([a / b for a, b in zip(speeds[over], speeds[under], strict=True)]))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--arms", nargs="+", choices=ARMS, help="run only these, and print no ratios")
    arguments = parser.parse_args()
    for _ in range(arguments.rounds):
        for arm in arguments.arms or ARMS:
            report = bench(f"{JOB} --steps 2000 {ARMS[arm]}", cores=CORES)
            save("uncapped", {"arm": arm, **figures(report)})
        if not arguments.arms:
            overlap()
    if not arguments.arms:
        summarise()
