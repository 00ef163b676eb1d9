"""The cases that need real machines. Every machine runs the same command, and differs only in `--me`."""

import json
import os
import socket
import subprocess
import threading
import time
from collections import Counter
from contextlib import ExitStack, contextmanager, suppress
from multiprocessing.connection import Client, Listener
from pathlib import Path

from runner import EMBANK, Options, init_commands, median, print_table

COORDINATOR_PORT, SERVER_PORT, METRICS_PORT, MEETING_PORT = 7400, 7401, 7501, 7100
NATIVE = "--workload standin --rows 100G --barrier --batch 512 --step-ms 43"
NATIVE += " --steps 300 --warmup 50% --heldout 100k"
TICKS = os.sysconf("SC_CLK_TCK")


def machines():
    """A job on many machines. Run each part on all of them, with the same flags.

    The first machine coordinates and collects. The next `--servers` are servers, and the rest are trainer
    hosts. With `--servers 0` the hosts are the servers too. The network must be a private one.

    cluster   Runs this machine's coordinator or server until it is killed
    native    Native workers with a model of 43 ms, and ids from 100 billion keys
    ranks     The scoreboard's PyTorch job, once for each of `--contenders`. Cap the links yourself
    members   DeepFM under torchft for `--seconds`, in which to destroy hosts and servers
    report    Prints the runs in `--out`, once all machines' files have been copied below it
    """
    parser = Options(machines)
    parser.add("--all", ["127.0.0.1"], "every machine's address")
    parser.add("--me", 0, "this machine's place among them")
    parser.add("--servers", 30, "machines")
    parser.add("--servers-a-machine", 1)
    parser.add("--workers", 8, "on each host")
    parser.add("--data", Path("embank-data"), "a new folder")
    parser.add("--out", Path("embank-runs"), "for the figures")
    parser.add("--run", "run", "the name of this run")
    parser.add("--flags", "", "more for `embank bench`, or for `embank coordinator`")
    parser.add("--server-flags", "")
    parser.add(
        "--contenders",
        ["synchronous", "free", "two-hops", "embank"],
        "also one-hop, and embank-rounds at stride 0",
    )
    parser.add("--steps", 100, "of the PyTorch job")
    parser.add("--timed-steps", None, "its last ones (default: half)", type=int)
    parser.add("--model-ms", 0.0, "a sleep makes its dense layers take so long, around the timed steps")
    parser.add("--stride", None, "of either job's table; 0 keeps it out of windows", type=int)
    parser.add("--no-ramp", False, "enter windows at once. That is only for timing, and harms the loss")
    parser.add("--seed", 0)
    parser.add("--seconds", 240)
    options = parser.parse(PARTS, default=["report"])
    layout = Layout(options)
    for name in options.names:
        PARTS[name](options, layout)


class Layout:
    """Which machine does what."""

    def __init__(self, options):
        self.first, self.me = options.all[0], options.all[options.me]
        self.hosts = options.all[1 + options.servers :]
        self.servers = options.all[1 : 1 + options.servers] or self.hosts
        self.address = f"{self.first}:{COORDINATOR_PORT}"
        self.role = "first" if self.me == self.first else "host" if self.me in self.hosts else "server"
        self.folder = options.out / options.run
        self.folder.mkdir(parents=True, exist_ok=True)


def cluster(options, layout):
    data = options.data / layout.me
    if layout.role == "first":
        servers = len(layout.servers) * options.servers_a_machine
        flags = [f"--listen={layout.address}", f"--servers={servers}", *options.flags.split()]
        with subprocess.Popen([*EMBANK, "coordinator", f"--data={data}", "--insecure", *flags]):
            for init in init_commands(layout.address):
                subprocess.run(init, check=True)
    elif layout.me in layout.servers:
        command = [
            *EMBANK,
            "server",
            f"--coordinator={layout.address}",
            f"--machine={layout.me}",
            "--insecure",
        ]
        with ExitStack() as running:
            for number in range(options.servers_a_machine):
                flags = [f"--data={data / str(number)}", f"--listen={layout.me}:{SERVER_PORT + number}"]
                flags += [
                    f"--metrics-listen={layout.me}:{METRICS_PORT + number}",
                    *options.server_flags.split(),
                ]
                running.enter_context(subprocess.Popen([*command, *flags]))


def native(options, layout):
    meeting, hosts = f"{layout.first}:{MEETING_PORT}", len(layout.hosts)
    with watched(options, layout):
        if layout.role == "first":
            flags = f"--cluster {layout.address} --listen {meeting} --json {NATIVE} {options.flags}"
            flags += f" --hosts {hosts} --workers {hosts * options.workers}"
            flags += (
                f" --stride {options.stride}" * (options.stride is not None) + " --no-ramp" * options.no_ramp
            )
            report = subprocess.check_output([*EMBANK, "bench", "--insecure", *flags.split()])
            (layout.folder / "native.json").write_bytes(report)
        elif layout.role == "host":
            patiently(lambda: socket.create_connection((layout.first, MEETING_PORT))).close()
            subprocess.run([*EMBANK, "bench", "--join", meeting, f"--workers={options.workers}"], check=True)


def with_pytorch(name):
    def part(options, layout):
        import many_ranks

        with watched(options, layout):
            getattr(many_ranks, name)(options, layout)

    return part


@contextmanager
def watched(options, layout):
    """All machines enter together once the cluster is whole, and record their load until the run ends.

    The run ends when the first machine and the first host have left, so any other may be destroyed.
    """
    has_ended, gate = threading.Event(), (layout.first, MEETING_PORT + 1)

    def record(name, read, seconds):
        with (layout.folder / name).open("w") as file:
            while not has_ended.wait(seconds):
                print(json.dumps({"time": time.time(), "role": layout.role} | read()), file=file, flush=True)

    records = [(f"load-{layout.me}.jsonl", read_load, 1)]
    if layout.role == "first":
        with Listener(gate, backlog=len(options.all)) as listener:
            others = {(it := listener.accept()).recv_bytes().decode(): it for _ in options.all[1:]}
        client = patiently(lambda: whole_cluster(layout.address))
        for it in others.values():
            it.send_bytes(b"")
        records += [("status.jsonl", lambda: read_status(client), 0.5), ("top.jsonl", lambda: top(layout), 0)]
    else:
        first = patiently(lambda: Client(gate))
        first.send_bytes(layout.me.encode())
        first.recv_bytes()
    for it in records:
        threading.Thread(target=record, args=it, daemon=True).start()
    yield
    if layout.role == "first":
        others[layout.hosts[0]].poll(None)
    elif layout.me != layout.hosts[0]:
        first.poll(None)
    has_ended.set()


def patiently(attempt, seconds=180):
    deadline = time.monotonic() + seconds
    while True:
        try:
            return attempt()
        except ConnectionError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)


def whole_cluster(address):
    import embank

    if not (client := embank.connect(address, timeout=180)).status()["redundant"]:
        client.close()
        raise ConnectionError("some shard lacks its second copy")
    return client


def read_status(client):
    status = client.status()
    return {it: status.get(it) for it in ("redundant", "updates_abandoned")}


def top(layout):
    command = [*EMBANK, "top", layout.address, "--once", "--interval=4"]
    return {"top": subprocess.run(command, capture_output=True, text=True).stdout}


def read_load():
    """Seconds of CPU so far, of the whole machine and of each kind of process, and bytes on the network."""
    ticks = Counter()
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            words = (process / "cmdline").read_text().split("\0")
            if kind := next((it for it in ("server", "coordinator", "agent", "--join") if it in words), None):
                times = (process / "stat").read_text().rpartition(")")[2].split()[11:13]
                ticks[kind.replace("--join", "workers")] += sum(map(int, times))
    user, nice, system, _, _, irq, softirq, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
    ticks.update(all=user + nice + system + irq + softirq, stolen=stolen)
    cards = [it.replace(":", " ").split() for it in Path("/proc/net/dev").read_text().splitlines()[2:]]
    sent = max((int(it[9]) for it in cards if it[0] != "lo"), default=0)
    return {"cpu": {kind: it / TICKS for kind, it in ticks.items()}, "sent": sent}


def report(options, _layout):
    natives = sorted(options.out.rglob("native.json"), key=lambda it: it.parent.name)
    for rows in (
        [describe_native(options.out, it) for it in natives],
        [it for path in sorted(options.out.rglob("ranks.jsonl")) for it in lines_of(path)],
    ):
        if rows:
            print_table(rows)


def lines_of(path):
    return list(map(json.loads, path.read_text().splitlines()))


def describe_native(out, path):
    run, name = json.loads(path.read_text()), path.parent.name
    row = {"Run": name, "M samples/s": f"{run['samples_per_s'] / 1e6:.2f}"}
    row["Tolerates"] = run["setting"].get("tolerate") or ""
    row["Step, ms"] = (
        f"{1e3 * run['setting']['workers'] * run['setting']['batch'] / run['samples_per_s']:.1f}"
    )
    row["Gradients to rows, p50/p99"] = "{p50:.1f}/{p99:.1f}".format(**run["handover_ms"])
    row["Peeked"] = f"{run['rows_peeked'] / max(1, run['host_rows']):.1%}"
    row["Loss"] = median([run.get("heldout_log_loss")], "{:.5f}")
    lacking = [it["time"] for it in lines_of(path.with_name("status.jsonl")) if not it["redundant"]]
    row["Not redundant, s"] = f"{lacking[-1] - lacking[0]:.1f}" if lacking else ""
    loads = [busiest_stretch(lines_of(it)) for it in out.rglob(f"{name}/load-*.jsonl")]
    for role, kinds in ("host", ("agent", "workers")), ("server", ("server",)):
        for kind in *kinds, "all", "stolen", "MB/s":
            if its := [it.get(kind, 0) for its_role, it in loads if its_role == role]:
                row[f"{role}: {kind}"] = f"{median(its, '{:.2f}')}/{max(its):.2f}"
    return row


def busiest_stretch(readings, length=8):
    """A machine's role, and its busy cores and megabytes a second while it sent the most."""
    pairs = zip(readings, readings[min(length, len(readings) - 1) :], strict=False)
    first, last = max(pairs, key=lambda it: it[1]["sent"] - it[0]["sent"])
    rises = {kind: it - first["cpu"].get(kind, 0) for kind, it in last["cpu"].items()}
    rises["MB/s"] = (last["sent"] - first["sent"]) / 1e6
    return last["role"], {kind: it / max(1, last["time"] - first["time"]) for kind, it in rises.items()}


PARTS = {"cluster": cluster, "native": native, "report": report}
PARTS |= {it: with_pytorch(it) for it in ("ranks", "members")}
