"""How fast is the real job? It is `examples/train.py` under torchrun and DDP, on capped links.

    python benchmarks/pytorch_job.py [--contenders NAME...] [--hosts 4] [--ranks 4] [train.py's options]

Each host and each server has a network namespace and a link of its own, which a host's all-reduce shares with
its rows. The cluster is new for each run, with two copies on disk. A speed is that of the second half of the
steps, and is given over that of `free`: the same DDP job with rows that cost nothing. A loss is held out and
comes from the same run. It is given over that of `synchronous`: plain PyTorch on the joint batch.
It needs a core for each rank, host and server.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path

from runner import ROOT

sys.path += [str(ROOT), str(ROOT / "examples")]
from testing.audit.hosts import OPERATOR, PATH, Network, Process, sandboxed

ADDRESS = f"{OPERATOR}:7400"
TRAIN = str(ROOT / "examples/train.py")
CONTENDERS = {
    "free": [str(ROOT / "benchmarks/free_rows.py")],
    "uncached": [TRAIN, "--wire=int8", "--cache-bytes=0", "--no-sharing"],
    "uncached-shared": [TRAIN, "--wire=int8", "--cache-bytes=0"],
    "embank": [TRAIN, "--wire=compact"],
    "no-overlap": [TRAIN, "--wire=compact", "--no-overlap"],
}
# The rows' rates that are best for synchronous training; see journal/pytorch-job.md.
RATES = {"clicks": 0.02, "longtail": 0.02}


def start_cluster(servers, folder, stack):
    def start(role, name, on_host, *flags):
        common = ["--data", folder / name, "--insecure", "--log-level=error"]
        command = on_host([sys.executable, "-m", "embank", role, *common, *flags])
        node = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
        stack.callback(node.kill)
        assert node.stdout.readline(), f"{name} did not start"

    shape = [f"--servers={len(servers)}", f"--shards={2 * len(servers)}"]
    start("coordinator", "coordinator", list, "--listen", ADDRESS, *shape)
    for it in servers:
        place = [f"--listen={it.address}:7400", f"--machine={it.name}", f"--coordinator={ADDRESS}"]
        start("server", it.name, it.command, *place, "--threads=2")


def run(contender, options, arguments, hosts, servers):
    """Returns the job's report, with the bytes that went into the servers for each sample."""
    script, *flags = CONTENDERS[contender]
    before = sum(it.bytes_received() for it in servers)
    with tempfile.TemporaryDirectory(prefix="embank-job-") as name, ExitStack() as stack:
        folder, launchers = Path(name), []
        if contender != "free":
            start_cluster(servers, folder, stack)
        for number, host in enumerate(hosts):
            torchrun = [sys.executable, "-m", "torch.distributed.run", f"--nproc-per-node={options.ranks}"]
            place = [f"--nnodes={len(hosts)}", f"--node-rank={number}", f"--master-addr={hosts[0].address}"]
            job = [script, ADDRESS, *flags, *arguments, f"--report={folder / 'report.json'}"]
            launchers.append(Process(host.name, host, [*torchrun, *place, "--", *job], folder))
            launchers[-1].start()
            stack.callback(launchers[-1].stop)
        for it in launchers:
            if it.stop(0, patience_s=3600):
                sys.exit(f"{contender} failed on {it.name}:\n{it.log.read_text()[-3000:]}")
        report = json.loads((folder / "report.json").read_text())
    samples = report["ranks"][0]["samples"] * len(hosts) * options.ranks
    return report | {"bytes": (sum(it.bytes_received() for it in servers) - before) / samples}


def step_seconds(report):
    laps = report["ranks"][0]["laps"]
    (first, began), (last, ended) = laps[len(laps) // 2], laps[-1]
    return (ended - began) / (last - first)


def describe(name, report, reports):
    line = f"{name:16}"
    if "ranks" in report:
        line += f"{1e3 * step_seconds(report):7.2f} ms a step"
        if free := reports.get("free"):
            line += f", speed {step_seconds(free) / step_seconds(report):.3f}"
    if "log_loss" in report:
        line += f", loss {report['log_loss']:.5f}"
        if synchronous := reports.get("synchronous"):
            line += f" ({report['log_loss'] / synchronous['log_loss'] - 1:+.3%})"
    if ranks := report.get("ranks"):
        line += f", {report['bytes']:.0f} bytes a sample into the servers"
        if "wait_seconds" in ranks[0]:
            waited = sum(rank["wait_seconds"] for rank in ranks) / len(ranks) / report["steps"]
            line += f", lookups waited {1e3 * waited:.2f} ms"
    return line


def synchronous(options, arguments):
    import compare
    import train

    return compare.plain_pytorch(train.parse([ADDRESS, *arguments]), options.hosts * options.ranks)._asdict()


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter, allow_abbrev=False
    )
    add = parser.add_argument
    add(
        "--contenders",
        nargs="+",
        choices=["synchronous", *CONTENDERS],
        default=["synchronous", "free", "uncached", "embank"],
    )
    add("--hosts", type=int, default=4)
    add("--ranks", type=int, default=4, help="on each host")
    add("--servers", type=int, default=4)
    add("--host-mbit", type=int, default=1000)
    add("--server-mbit", type=int, default=250)
    add("--workload", choices=RATES, default="clicks")
    options, rest = parser.parse_known_args()
    if os.getpid() != 1:
        os.execvp("unshare", sandboxed([sys.executable, *sys.argv], tools=["ip"]))
    os.environ["PATH"] = PATH
    job = [f"--workload={options.workload}", f"--lr={RATES[options.workload]}", "--dim=64", "--steps=640"]
    arguments, network = [*job, "--device=cpu", *rest], Network()
    hosts = [network.add_host(f"host{number}") for number in range(options.hosts)]
    servers = [network.add_host(f"server{number}") for number in range(options.servers)]
    for machine in hosts + servers:
        machine.cap(options.host_mbit if machine in hosts else options.server_mbit)
    reports = {}
    for name in options.contenders:
        if name == "synchronous":
            reports[name] = synchronous(options, arguments)
        else:
            os.environ |= {"OMP_NUM_THREADS": "1", "GLOO_SOCKET_IFNAME": "eth0"}
            reports[name] = run(name, options, arguments, hosts, servers)
        print(describe(name, reports[name], reports), flush=True)


if __name__ == "__main__":
    main()
