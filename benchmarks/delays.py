"""How much delay a synchronous job absorbs, with a round in every step and in windows."""

import contextlib
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from control_plane import cpu_seconds
from runner import ROOT, Options, bench, print_table, save, spread

sys.path.append(str(ROOT / "tests"))
from harness import Cluster, free_port, wait_until

WARMUP_STEPS, PAUSE_INTERVAL_S = 60, 1.3


@dataclass(frozen=True)
class Trial:
    """A job, and what befalls it. Each host is one worker, and each server has one thread and one shard."""

    name: str
    round_trip_ms: float = 0
    pause_ms: float = 0
    kills: bool = False
    machines: int = 4  # Hosts, and as many servers.
    batch: int = 256


TRIALS = {
    "distance": [Trial(f"A round trip of {ms} ms", round_trip_ms=ms) for ms in (1, 5, 20)],
    "pauses": [Trial(f"Pauses of {ms} ms", pause_ms=ms) for ms in (20, 100, 300)],
    "kill": [Trial("A server is killed", kills=True)],
    "fanout": [
        Trial(f"{count} hosts on {count} servers, batch 1", machines=count, batch=1) for count in (16, 32)
    ],
}


def delay():
    """A synchronous job of native workers whose model sleeps, on a new table, at each of --strides.

    distance  Hosts and other servers reach each server through a relay. The barrier is not delayed
    pauses    The servers take turns to stop, one every 1.3 seconds
    kill      One server is killed
    fanout    Many hosts and servers, and so few rows that only the messages cost anything

    Runs in windows skip the ramp, so they say nothing about the loss. A delay or a fault must not change the
    table's bits, and the exit status is 1 if it does. Use 32 cores that do nothing else.
    """
    parser = Options(delay)
    parser.add("--strides", [0, 4], "0 has a round in every step")
    parser.add("--repeats", 3)
    parser.add("--steps", 300)
    parser.add("--model-ms", 43.0)
    parser.add("--flags", "", "more for embank bench, as in --flags='--slack 0.75'")
    parser.add("--only", "", "the trials whose names contain this, such as 100")
    options = parser.parse(TRIALS)
    calm, table = Trial("Undisturbed"), []
    trials = [trial for name in options.names for trial in TRIALS[name] if options.only in trial.name]
    if any(trial.machines == calm.machines for trial in trials):
        trials.insert(0, calm)
    runs = {(trial, stride): [] for trial in trials for stride in options.strides}
    for trial in trials:
        for stride in options.strides * options.repeats:
            runs[trial, stride].append(run(trial, stride, options))
            save(
                "delay",
                {"trial": trial.name, "stride": stride, "flags": options.flags} | runs[trial, stride][-1],
            )
    for (trial, stride), own in runs.items():
        undisturbed = runs[calm, stride] if trial.machines == calm.machines else []
        columns = {
            "Step over the model": ("over_model", "{:.2f}"),
            "Longest wait, ms": ("longest_wait_ms", "{:.0f}"),
            "Hosts' CPU a step, ms": ("host_cpu_ms", "{:.1f}"),
            "Servers' CPU a step, ms": ("server_cpu_ms", "{:.1f}"),
            "Share in windows": ("in_windows", "{:.2f}"),
        }
        table.append({"Trial": trial.name, "Stride": str(stride)})
        table[-1] |= {name: spread([it[key] for it in own], style) for name, (key, style) in columns.items()}
        table[-1]["Bits"] = "same" if len({it["digest"] for it in own + undisturbed}) == 1 else "DIFFERENT"
    print_table(table)
    return any(row["Bits"] != "same" for row in table)


def run(trial, stride, options):
    flags = f"--workload clicks --no-labels --barrier --workers {trial.machines} --hosts {trial.machines}"
    flags += (
        f" --batch {trial.batch} --step-ms {options.model_ms} --steps {options.steps} --warmup {WARMUP_STEPS}"
    )
    flags += " --cache-threads 1 --cache-bytes 256MiB" + f" --stride {stride} --no-ramp" * bool(stride)
    with cluster_for(trial) as cluster, ThreadPoolExecutor(1) as pool:
        running = pool.submit(bench, f"{flags} --cluster {cluster.address} {options.flags}")
        wait_until(lambda: running.done() or cluster.status()["shards"][0]["committed"] > 4, "the job trains")
        # The job may be up to twice as slow as its model, and still be within its measured steps.
        time.sleep(2 * WARMUP_STEPS * options.model_ms / 1e3)
        began, cpu_before_s = time.monotonic(), sum(map(cpu_seconds, cluster.servers))
        disturb(trial, cluster.servers, (options.steps - 2.5 * WARMUP_STEPS) * options.model_ms / 1e3)
        cpu_s = None if trial.kills else sum(map(cpu_seconds, cluster.servers)) - cpu_before_s
        server_cores = cpu_s and cpu_s / (time.monotonic() - began)
        report = running.result()
    steps = report["samples"] / (trial.machines * trial.batch)
    step_ms = 1e3 * report["seconds"] / steps
    return {
        "over_model": step_ms / options.model_ms,
        "longest_wait_ms": report["wait_ms"]["max"],
        "host_cpu_ms": 1e3 * (report["worker_cpu_s"] - report["model_cpu_s"]) / steps,
        "server_cpu_ms": server_cores and server_cores * step_ms,
        "in_windows": report.get("steps_in_windows", 0) / (options.steps - WARMUP_STEPS),
        "digest": report["digest"],
    }


@contextlib.contextmanager
def cluster_for(trial):
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as relays:
        cluster = Cluster(Path(folder), trial.machines, trial.machines, server_flags=["--memory", "1GiB"])
        for server in cluster.servers:
            server.args[server.args.index("--threads") + 1] = "1"
            if trial.round_trip_ms:
                public, own = free_port(), free_port()
                command = [sys.executable, ROOT / "benchmarks/relay.py", public, own, trial.round_trip_ms / 2]
                relay = subprocess.Popen(
                    list(map(str, command)), stdin=subprocess.PIPE, stdout=subprocess.PIPE
                )
                relays.enter_context(relay).stdout.readline()
                server.args += ["--listen", f"127.0.0.1:{own}", "--advertise", f"127.0.0.1:{public}"]
        with cluster:
            yield cluster


def disturb(trial, servers, seconds):
    """Takes about so many seconds."""
    if trial.kills:
        servers[-1].kill()
    turns = max(1, int(seconds / PAUSE_INTERVAL_S))
    for turn in range(turns):
        if trial.pause_ms:
            servers[turn % len(servers)].pause()
            time.sleep(trial.pause_ms / 1e3)
            servers[turn % len(servers)].resume()
        time.sleep(PAUSE_INTERVAL_S - trial.pause_ms / 1e3)
