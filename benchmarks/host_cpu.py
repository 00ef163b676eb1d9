"""What a sample costs a host's cores, and how many samples one host carries."""

import json
import subprocess

from runner import EMBANK, Options, print_table, save, spread

SHARED = "--barrier --warmup 50% --seed 12 --no-memory-check --data /dev/shm"
HOSTS = f"{SHARED} --workers 16 --hosts 2 --cache-threads 3 --heldout 2k"
TWO_SERVERS = "--servers 2 --shards 8 --threads 2"
MATURE = "--rows 4M --fill --slack 0.75"
FLAT = f"{SHARED} --no-labels --slack 0.75 --servers 2 --shards 16 --threads 4 --cache-bytes 8GiB"
# Each job's flags, and whether it is in windows.
JOBS = {
    "long-120": (f"{HOSTS} --servers 120 --shards 480 --threads 2 --steps 64 --step-ms 200", True),
    "long-tail": (
        f"{HOSTS} {TWO_SERVERS} {MATURE} --workload longtail --steps 32 --step-ms 100 --cache-bytes 8GiB",
        True,
    ),
    "longtail": (f"{HOSTS} {TWO_SERVERS} {MATURE} --workload longtail --steps 12 --step-ms 200", False),
    "clicks": (f"{HOSTS} {TWO_SERVERS} --steps 140 --step-ms 20", False),
    "flat-26": (f"{FLAT} --workers 16 --hosts 2 --cache-threads 4 --steps 200", True),
    "flat-200": (f"{FLAT} --workers 16 --hosts 2 --cache-threads 4 --workload longtail --steps 24", True),
}
for threads in (4, 8):
    lone = f"{FLAT} --workers 2 --hosts 2 --cache-threads {threads}"
    JOBS[f"small-{threads}"] = (f"{lone} --steps 600", False)
    JOBS[f"large-{threads}"] = (f"{lone} --workload longtail --batch 2048 --steps 24", False)


def samples() -> None:
    """The CPU for a sample, without the model's, of two hosts that train rows of 64 floats at batch 512.

    long-120   Eight workers a host and 26 ids on 120 servers, in windows: a large job as a host sees it
    long-tail  200 ids on a mature table, in windows
    longtail   The same with a round in every step, which `clicks` also has, with 26 ids and a new table
    flat-*     No model, so that the hosts carry all that they can, at 26 and 200 ids
    small-*    One worker a host and no model, with 4 or 8 cache threads; large-* has 200 ids at batch 2,048

    Runs in windows skip the ramp. Use 32 cores that do nothing else.
    """
    parser = Options(samples)
    parser.add("--repeats", 3)
    parser.add("--stride", 4, "0 for a build that has no windows")
    parser.add("--program", "", "an `embank-bench` to run in place of this Python's")
    options = parser.parse(JOBS)
    command, table = [options.program] if options.program else [*EMBANK, "bench"], []
    for name in options.names:
        flags, is_in_windows = JOBS[name]
        flags += f" --stride {options.stride} --no-ramp" * bool(is_in_windows and options.stride)
        flags += " --workload clicks" * ("--workload" not in flags)
        runs = [run([*command, *flags.split()]) for _ in range(options.repeats)]
        for it in runs:
            save("samples", {"job": name} | it)
        figures = {key: spread([it[key] for it in runs], "{:.1f}") for key in runs[0] if key != "digest"}
        table.append({"job": name, **figures, "digest": " ".join({it["digest"][:6] for it in runs})})
    print_table(table)


def run(command: list[str]) -> dict:
    report = json.loads(subprocess.check_output([*command, "--json"]))
    return {
        "hosts_us": 1e6 * (report["worker_cpu_s"] - report["model_cpu_s"]) / report["samples"],
        "servers_us": 1e6 * report["server_cpu_s"] / report["samples"],
        "bytes": report["bytes_per_sample"],
        "thousands_a_host": report["samples_per_s"] / 2e3,
        "windows": report.get("steps_in_windows", 0),
        "digest": report["digest"],
    }
