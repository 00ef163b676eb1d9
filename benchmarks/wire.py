"""What the `compact` wire saves and costs against `int8`, with the same cache.

    python benchmarks/wire.py [bytes] [speed] [disk] [--seeds N...]

`bytes` counts at the servers' interfaces, in the scoreboard's job cut short, beside the same runs' loss.
`speed` has no cap on the links, and wants 16 quiet cores. `disk` needs a temporary folder on a real disk.
Together they take about ten minutes a seed, and 25 GB of memory. The figures are added to results/wire.csv.
"""

import argparse

from runner import bench, save, spread

# The links are capped only so that their bytes are counted.
COUNTED = "--workers 64 --hosts 8 --servers 4 --shards 16 --link-mbit 5000 --data /dev/shm --heldout 100k"
SMALL = "--workers 16 --hosts 2 --servers 2 --shards 8 --heldout 20k"
JOBS = {
    "bytes": {
        "clicks": f"{COUNTED} --workload clicks --steps 240",
        "shop": f"{COUNTED} --workload shop --steps 200",
        "shop, 3% clicks": f"{COUNTED} --workload shop --steps 200 --click-rate 0.03",
        "standin": f"{COUNTED} --workload standin --steps 70",
        "longtail": f"{COUNTED} --workload longtail --steps 8",
    },
    "speed": {
        name: f"{SMALL} --data /dev/shm --workload {name} --steps {steps}"
        for name, steps in {"clicks": 600, "shop": 600, "standin": 200}.items()
    },
    "disk": {name: f"{SMALL} --workload {name} --steps 300" for name in ("clicks", "standin")},
}


def measure(part, job, wire, seed):
    """Does one run, and returns its row of results/wire.csv."""
    report = bench(f"{JOBS[part][job]} --barrier --warmup 50% --wire {wire} --seed {seed}")
    links = report["server_bytes_per_sample"] or {"inward": 0, "outward": 0}
    return {
        "part": part,
        "job": job,
        "wire": wire,
        "seed": seed,
        "log_loss": round(report["heldout_log_loss"], 6),
        "inward_bytes": round(links["inward"]),
        "outward_bytes": round(links["outward"]),
        "disk_bytes": round(report["disk_bytes_per_sample"]),
        "k_samples_per_s": round(report["samples_per_s"] / 1e3, 1),
        "server_us": round(report["server_cpu_s"] / report["samples"] * 1e6, 2),
        "worker_us": round(report["worker_cpu_s"] / report["samples"] * 1e6, 2),
    }


def compare(part, job, seeds):
    """Prints how many times better `compact` is at what `part` measures, and how much higher its loss is."""
    cost = {
        "bytes": lambda row: max(row["inward_bytes"], row["outward_bytes"]),
        "speed": lambda row: 1 / row["k_samples_per_s"],
        "disk": lambda row: row["disk_bytes"],
    }[part]
    gains, rises = [], []
    for seed in seeds:
        int8, compact = (measure(part, job, wire, seed) for wire in ("int8", "compact"))
        save("wire", int8, show=False)
        save("wire", compact, show=False)
        gains.append(cost(int8) / cost(compact))
        rises.append(100 * (compact["log_loss"] / int8["log_loss"] - 1))
    print(f"{part}, {job}: {spread(gains)} times better; log loss {spread(rises)}% higher", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("parts", nargs="*", default=list(JOBS), metavar="PART")
    parser.add_argument("--jobs", nargs="+", help="only the jobs of these names")
    parser.add_argument("--seeds", nargs="+", type=int, default=[0, 1, 2])
    arguments = parser.parse_args()
    for part in arguments.parts:
        for job in JOBS[part]:
            if job in (arguments.jobs or [job]):
                compare(part, job, arguments.seeds)
