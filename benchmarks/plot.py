"""Draws the plot of many machines in docs/performance.md from the files in results/."""

from statistics import mean

import matplotlib.pyplot as plt
from runner import ROOT, load

COLOURS = {"no-cache": "#e69f00", "cache": "#0072b2"}
NAMES = {"no-cache": "embank, no cache", "cache": "embank"}


def many_machines():
    seconds = load("timelines")
    runs = {row["run"]: row for row in load("many_machines")}
    figure, (held, destroyed, scaling) = plt.subplots(
        1, 3, figsize=(10, 2.8), width_ratios=[2, 1.3, 1], layout="constrained"
    )

    def timeline(axis, run, arm):
        # The last seconds are the final flush.
        axis.plot(
            [int(row["k_samples"]) / 1e3 for row in seconds if row["run"] == run][:-1],
            color=COLOURS[arm],
            lw=1,
            label=NAMES[arm],
        )
        axis.set(xlabel="seconds", ylabel="million samples/s")

    timeline(held, "main", "cache")
    timeline(held, "no-cache", "no-cache")
    held.axhline(3, color="black", lw=0.7, ls="--", label="target")
    held.set(title="120 servers, 880 workers", ylim=0)
    held.legend(frameon=False, loc="lower right")
    timeline(destroyed, "destroyed", "cache")
    destroyed.set(title="a machine is destroyed at 30 s", ylim=0, xlim=(0, 75))

    sizes = [row for name, row in runs.items() if name.startswith("scale-")]
    each = [float(row["k_samples_per_s"]) / int(row["servers"]) for row in sizes]
    # The main run over the same seconds as the smaller ones.
    each.append(mean([int(row["k_samples"]) for row in seconds if row["run"] == "main"][15:45]) / 120)
    scaling.bar([*(row["servers"] for row in sizes), "120"], each, color=COLOURS["cache"])
    scaling.set(title="scaling", xlabel="servers", ylabel="thousand samples/s each")
    return figure


if __name__ == "__main__":
    plt.rcParams.update({"axes.spines.top": False, "axes.spines.right": False, "font.size": 9})
    many_machines().savefig(ROOT / "docs/plots/many-machines.png", dpi=130)
