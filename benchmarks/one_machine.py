"""embank against PyTorch RPC and against itself without a cache, on one machine.

    python benchmarks/one_machine.py [COMPARISON...] [--rounds 3]

A round runs each arm of each comparison once, so arms alternate. Figures are added to
results/one_machine.csv, and a summary of that file follows. It needs 32 cores and 120 GB.
"""

import argparse
from typing import NamedTuple

from runner import bench, figures, load, save, spread

# SGD is the peer's cheapest rule. Its speed does not change as it runs, so it needs few steps.
PEER = "--peer torch-rpc --optimizer sgd --lr 1e-5"
CAPPED = "--servers 4 --workers 16 --link-mbit 500 --data /dev/shm --heldout 1k"


class Comparison(NamedTuple):
    """Runs that share flags, and the pairs of them whose speeds are compared."""

    flags: str
    arms: dict[str, str]
    ratios: list[tuple[str, str]]
    cores: int | None = None


def capped(workload, steps, peer_steps):
    """With a new table, whose unwritten rows are free, both of embank's arms get the same steps."""
    ours = f"--wire int8 --steps {steps} --warmup 50%"
    arms = {
        "peer": f"{PEER} --steps {peer_steps} --warmup 20%",
        "no-cache": f"{ours} --no-cache",
        "cache": ours,
    }
    return Comparison(f"--workload {workload} {CAPPED}", arms, [("cache", "peer"), ("cache", "no-cache")])


COMPARISONS = {
    "clicks": capped("clicks", steps=1000, peer_steps=60),
    "standin": capped("standin", steps=600, peer_steps=40),
    "longtail": capped("longtail", steps=50, peer_steps=10),
    "uncapped": Comparison(
        "--workload standin --servers 2 --workers 4 --steps 2000 --warmup 50%",
        {
            "peer": f"{PEER} --steps 600",
            "no-cache": "--data /dev/shm --no-cache",
            "cache": "--data /dev/shm",
            "int8-no-cache": "--data /dev/shm --wire int8 --no-cache",
            "int8": "--data /dev/shm --wire int8",
            "int8-disk": "--wire int8",
            "int8-memory": "--wire int8 --durability memory",
        },
        [
            ("cache", "peer"),
            ("cache", "no-cache"),
            ("int8", "peer"),
            ("int8", "int8-no-cache"),
            ("int8-memory", "int8-disk"),
        ],
        cores=10,
    ),
}


def overlap():
    """Gives the model a step as long as an uncached fetch, and sees how much of the fetch prefetch hides."""
    flags = "--workload standin --servers 2 --workers 4 --wire int8 --data /dev/shm --warmup 50%"
    step_ms = bench(f"{flags} --steps 400 --no-cache --prefetch 0", cores=10)["lookup_ms"]["mean"]
    report = bench(f"{flags} --steps 1400 --step-ms {step_ms}", cores=10)
    lookup = {f"lookup_{name}_ms": round(report["lookup_ms"][name], 2) for name in ("mean", "p99")}
    save("overlap", {"step_ms": round(step_ms, 2), **lookup, **figures(report)})


def summarise(names):
    """Prints each ratio's median and range over the rounds."""
    for name in names:
        speeds = {arm: [] for arm in COMPARISONS[name].arms}
        for row in load("one_machine"):
            if row["comparison"] == name:
                speeds[row["arm"]].append(float(row["k_samples_per_s"]))
        for over, under in COMPARISONS[name].ratios:
            print(
                f"{name} {over}/{under}:",
                spread([a / b for a, b in zip(speeds[over], speeds[under], strict=True)]),
            )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("names", nargs="*", default=[*COMPARISONS, "overlap"], metavar="COMPARISON")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--arms", nargs="+", help="run only these, and print no ratios")
    arguments = parser.parse_args()
    for _ in range(arguments.rounds):
        for name in arguments.names:
            if name == "overlap":
                overlap()
                continue
            flags, arms, _, cores = COMPARISONS[name]
            for arm, own in arms.items():
                if arguments.arms and arm not in arguments.arms:
                    continue
                save(
                    "one_machine",
                    {"comparison": name, "arm": arm, **figures(bench(f"{flags} {own}", cores=cores))},
                )
    if not arguments.arms:
        summarise(name for name in arguments.names if name in COMPARISONS)
