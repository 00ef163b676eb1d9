"""How long does a late read take on busy links, and how full do they get? See `journal/full-links.md`.

Each case runs with cold rows giving way to late reads, and with one push for each step as a control.
"""

import argparse
from itertools import accumulate

from runner import bench

JOB = "--workers 32 --hosts 4 --servers 4 --barrier --steps 120 --warmup 50% --heldout 200k --data /dev/shm"
CASES = {
    "idle": "--link-mbit 10000 --step-ms 100",
    "busy": "--link-mbit 150 --step-ms 200",
    "full": "--link-mbit 150",
}
ORDERS = {"cold rows give way": "", "one push": "--tune cold_push_rows=1000000"}


def late_read_ms(counters):
    """The mean, and the power of two that the 99th percentile is under."""
    buckets = [counters.get(f"late_read_us.buckets.{bits}", 0) for bits in range(32)]
    bits = next(bits for bits, count in enumerate(accumulate(buckets)) if count >= 0.99 * sum(buckets))
    return counters["late_read_us.sum"] / sum(buckets) / 1e3, 2**bits / 1e3


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--flags", default="--workload shop --wire int8", help="for embank bench")
    arguments = parser.parse_args()
    for case in arguments.cases:
        for order, flags in ORDERS.items():
            report = bench(f"{JOB} {CASES[case]} {flags} {arguments.flags}")
            mean, p99 = late_read_ms(report["counters"])
            print(
                f"{case}, {order}: late reads take {mean:.1f} ms, p99 under {p99:.0f};",
                f"a step waits {report['wait_ms']['p50']:.0f} ms, p99 {report['wait_ms']['p99']:.0f};",
                f"links {report['server_link_use']['inward']:.0%} full;",
                f"{report['samples_per_s'] / 1e3:.1f}k samples/s, log loss {report['heldout_log_loss']:.5f}",
                flush=True,
            )
