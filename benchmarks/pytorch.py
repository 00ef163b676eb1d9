"""Benchmarks of PyTorch jobs: the scoreboard, one worker's step, and a converted model."""

import copy
import ctypes
import functools
import json
import multiprocessing
import multiprocessing.connection
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from contextlib import ExitStack, suppress
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

import ddp_job
import numpy as np
import torch
import torch.distributed as dist
from ddp_job import PHASES, Contender, FreeRows, Job
from runner import EMBANK, ROOT, Options, init_commands, median, print_table, save, spread
from torch import Tensor, nn

import embank
import embank.torch

sys.path += [str(ROOT), str(ROOT / "examples")]
from clicks import FIELDS, NUMBERS
from models import MODELS, mlp

from testing.audit.hosts import PATH, Host, Network, sandboxed

FREE = Contender("free")
EMBANK_DEFAULTS = Contender("embank", "compact")
# It equals plain PyTorch on the joint batch, which tests/test_benchmarks.py checks.
SYNCHRONOUS = Contender("all-to-all", "f32", hops=2)
RIVALS = ["free", "all-to-all", "torchrec"]


class Line(NamedTuple):
    """A line of the scoreboard. Links are in Mbit/s, and 0 is no cap."""

    host_mbit: int
    server_mbit: int | None  # With None there are no more machines, and each host also runs a server.
    ranks: int = 4  # On each host.
    ours: Contender = EMBANK_DEFAULTS
    rival_wire: str = "int8"
    job: str = "usual"


LINES = {
    "slow-servers": Line(1000, 250),
    "250": Line(250, 250),
    "1000": Line(1000, 1000),
    "uncapped": Line(0, 0),
    "equal-250": Line(250, None, ranks=2),
    "equal-1000": Line(1000, None, ranks=2),
    "equal-uncapped": Line(0, None, ranks=2),
    "exact": Line(1000, 1000, ours=Contender("embank", "f32", slack=0), rival_wire="f32"),
    "many-tables": Line(1000, None, ranks=2, job="many-tables"),
    "gpu-pace": Line(1000, None, ranks=2, job="gpu-pace"),
    "sequences": Line(1000, None, ranks=2, job="sequences"),
}
# What the command line does not choose. Each rate but the last is the best for synchronous training.
JOBS = {
    "usual": {"workload": "clicks", "model": "deepfm", "batch": 512, "lr": 0.02},
    "many-tables": {"workload": "ragged", "model": "wide-and-deep", "batch": 512, "lr": 0.0025},
    "gpu-pace": {"workload": "clicks", "model": "gpu-pace", "batch": 2048, "lr": 0.01},
    "sequences": {"workload": "histories", "model": "attention", "batch": 32, "lr": 0.02, "dim": 256},
}
# Steps, and held-out samples. A sample of 200 ids has many new rows, so fewer of them fit in memory.
LENGTHS = {
    "clicks": (400, 1 << 18),
    "longtail": (32, 1 << 14),
    "many-tables": (48, 1 << 15),
    "gpu-pace": (100, 1 << 16),
    "sequences": (32, 1 << 11),
}


def scoreboard():
    """The example's job under DDP, with embank, with rows that cost nothing, and with all-to-all.

    Each machine is a network namespace, with cores of its own and one link that is capped in both directions.
    The hosts get three quarters of the cores, and the servers the rest. It wants 32 idle cores and 64 GB.

    slow-servers         Hosts' links of 1 Gbit/s, and servers' links of 250 Mbit/s
    250, 1000, uncapped  All links of so many Mbit/s
    equal-250, -1000     Equal hardware: the servers run on the hosts, which have two ranks each
    equal-uncapped       The same with no cap
    exact                slack=0 against all-to-all, both with 32-bit rows, at 1 Gbit/s
    many-tables          As equal-1000, with 200 ids in the ragged bags of 150 tables of four widths
    gpu-pace             As equal-1000, at batch 2,048 and with a sleep of 10 ms in place of the dense layers
    sequences            As equal-1000, with histories of 1,000 ids and rows of 256 floats, at batch 32

    The real TorchRec gets all-to-all's tricks, and `usual-torchrec` only its 8 bits. `embank.torchrec` is
    embank behind TorchRec's interface. `--why` shows these two.

    All-to-all runs in one hop and in two, and the quicker is shown. Speeds are of the second half of the
    steps. A loss is held out, comes from the same run, and is given over that of synchronous training. Bytes
    are those on all links, for the whole run and its drain. A run fails unless each update was applied once.
    """
    parser = Options(scoreboard)
    parser.add("--seeds", [0], "one run of each contender for each")
    parser.add("--model", None, "in place of deepfm", choices=MODELS)
    parser.add("--workload", None, "26 ids (the default), or 200 in bags", choices=["clicks", "longtail"])
    parser.add("--rivals", RIVALS, choices=[*RIVALS, "usual-torchrec", "embank.torchrec", "none"])
    parser.add("--all-reduce", "direct", "of the dense gradients, in 16 bits", choices=["direct", "ring"])
    parser.add("--lr", None, "of the rows, in place of the best for synchronous training", type=float)
    parser.add("--stride", None, "of embank's tables; 0 keeps the job out of windows", type=int)
    parser.add("--no-ramp", False, "enter windows at once. That is only for timing, so no loss is shown")
    parser.add("--why", False, "also show how full the links are, and the parts of a rank's step")
    for name, default in {"--hosts": 4, "--servers": 4}.items():
        parser.add(name, default)
    for name in "--ranks", "--batch", "--dim", "--steps", "--heldout", "--shards":
        parser.add(name, None, "in place of the default", type=int)
    parser.add("--data", None, "where the servers keep their files (default: $TMPDIR)")
    options = parser.parse(LINES)
    if os.getpid() != 1:
        # The folder is made out here, so that it is removed however the sandbox ends.
        with tempfile.TemporaryDirectory(prefix="embank-", dir=options.data) as data:
            return subprocess.call(sandboxed([sys.executable, *sys.argv, "--data", data], tools=["ip"]))

    os.environ |= {"PATH": PATH, "OMP_NUM_THREADS": "1", "GLOO_SOCKET_IFNAME": "eth0"}
    multiprocessing.set_forkserver_preload(["torch", "torch._dynamo"])
    lines = {name: LINES[name]._replace(ranks=options.ranks or LINES[name].ranks) for name in options.names}
    for name, line in lines.items():
        lines[name] = line._replace(ours=replace(line.ours, stride=options.stride, skip_ramp=options.no_ramp))
    testbed, results = Testbed(options), defaultdict(list)
    for seed in options.seeds:
        for kind, ranks in sorted({(line.job, line.ranks) for line in lines.values()}):
            with tempfile.TemporaryDirectory(dir="/run") as folder:  # The sandbox's /run is in memory.
                ddp_job.prepare(job := make_job(options, kind, Path(folder), ranks, seed))
                for name, line in lines.items():
                    if (line.job, line.ranks) == (kind, ranks):
                        results[name].append(measure_line(testbed, job, line, options.rivals))
    if options.why:
        print_table([row for name in lines for row in explain_line(name, lines[name], results[name])])
    print(f"\n{job.model} on {job.workload}, {job.hosts} hosts, {job.steps} steps, seeds {options.seeds}.")
    print_table([describe_line(name, results[name]) for name in lines])


def make_job(options, kind, folder, ranks, seed):
    chosen = ["batch", "lr", *["workload", "model"] * (kind == "usual"), "hosts", "dim", "all_reduce"]
    settings = (
        {"dim": 64} | JOBS[kind] | {it: vars(options)[it] for it in chosen if vars(options)[it] is not None}
    )
    steps, heldout = LENGTHS[settings["workload"] if kind == "usual" else kind]
    heldout_steps = max(1, (options.heldout or heldout) // (options.hosts * ranks * settings["batch"]))
    return Job(
        folder, ranks=ranks, steps=options.steps or steps, heldout_steps=heldout_steps, seed=seed, **settings
    )


def measure_line(testbed, job, line, rivals):
    """The run of each contender, by name. A rival that has several forms is shown in its quickest."""
    forms = {
        "free": [FREE],
        "all-to-all": [Contender("all-to-all", line.rival_wire, hops) for hops in (1, 2)],
        "torchrec": [Contender("torchrec", line.rival_wire, hops=1)],
        "usual-torchrec": [Contender("torchrec", line.rival_wire)],
    }
    if not line.host_mbit:  # Where bytes are free, rounding them may not pay.
        forms["all-to-all"].append(SYNCHRONOUS)
        forms["torchrec"].append(Contender("torchrec", "f32", hops=1))
        forms["usual-torchrec"].append(Contender("torchrec", "f32"))
    runs = {} if rivals == ["none"] else {"synchronous": testbed.run(job, SYNCHRONOUS, 0)}
    for name in filter(forms.get, rivals):
        runs[name] = min((testbed.run(job, it, line.host_mbit) for it in forms[name]), key=lambda it: it.ms)
    if (kind := "embank.torchrec") in rivals:
        runs[kind] = testbed.run(job, replace(line.ours, kind=kind), line.host_mbit, line.server_mbit)
    return runs | {"embank": testbed.run(job, line.ours, line.host_mbit, line.server_mbit)}


def describe_line(name, seeds):
    """A row of the table, from each seed's runs."""

    def cell(contender, figure, style, summary=median):
        return summary([figure(runs[contender], runs) for runs in seeds if contender in runs], style)

    def lead(run, runs):
        return run.ms / runs["embank"].ms

    def rise(run, runs):
        is_known = "synchronous" in runs and not run.contender.skip_ramp
        return run.log_loss / runs["synchronous"].log_loss - 1 if is_known else None

    forms = [runs["all-to-all"].contender for runs in seeds if "all-to-all" in runs]
    return {
        "Line": name,
        "k samples/s": cell("embank", lambda run, _: run.k_samples_per_s, "{:.0f}"),
        "Step, ms": cell("embank", lambda run, _: run.ms, "{:.1f}"),
        "Over free": cell("free", lead, "{:.2f}", spread),
        "Over all-to-all": cell("all-to-all", lead, "{:.2f}", spread),
        "Over TorchRec": cell("torchrec", lead, "{:.2f}", spread),
        "Loss": cell("embank", rise, "{:+.3%}", spread),
        "Bytes a sample": cell("embank", lambda run, _: run.bytes_per_sample, "{:.0f}"),
        "Steps in windows": cell("embank", lambda run, _: run.details["in_windows"] or None, "{:.0%}"),
        "All-to-all's wire/hops": " ".join(sorted({f"{it.wire}/{it.hops}" for it in forms})),
        "Its loss": cell("all-to-all", rise, "{:+.3%}"),
        "Its bytes": cell("all-to-all", lambda run, _: run.bytes_per_sample, "{:.0f}"),
    }


def explain_line(name, line, seeds):
    """For each contender, the milliseconds of a step: on the links at their caps, and in each phase."""
    for contender in (it for it in seeds[0] if it != "synchronous"):
        runs = [it[contender] for it in seeds]

        def cell(figure, scale=1.0, runs=runs):
            return median([run.details[figure] * scale for run in runs], "{:.1f}")

        row = {"Line": name, "Rows": contender, "Step": median([it.ms for it in runs], "{:.1f}")}
        if contender.startswith("embank"):
            cpus = (cell(f"{it}_cpu_ms") for it in ("agent", "server", "server_kernel"))
            row["CPU: a cache/a server/its kernel"] = "/".join(cpus)
        for role, mbit in ("host", line.host_mbit), ("server", line.server_mbit):
            if mbit and runs[0].details[f"{role}_in_kb"]:
                row[f"A {role}'s link: in/out"] = "/".join(
                    cell(f"{role}_{it}_kb", 8 / mbit) for it in ("in", "out")
                )
        yield row | {f"{it}: all/CPU": f"{cell(f'{it}_ms')}/{cell(f'{it}_cpu_ms')}" for it in PHASES}


class Run(NamedTuple):
    contender: Contender
    ms: float  # For each step.
    k_samples_per_s: float
    log_loss: float | None
    bytes_per_sample: int
    busy_cores: float  # Of the whole machine.
    details: dict[str, float]  # Of a step: kilobytes on the busiest links, and a rank's phases.


class Machine(NamedTuple):
    host: Host
    cores: list[int]


class Testbed:
    """Runs jobs on machines that share one switch. It is built inside a sandbox."""

    def __init__(self, options):
        self.options, self.network = options, Network()
        cores = sorted(os.sched_getaffinity(0))
        split = len(cores) * 3 // 4
        self.cores = {"host": cores[:split] or cores, "server": cores[split:]}
        # Lines that differ only in their servers share their rivals' runs.
        self.machines, self.run = functools.cache(self.machines), functools.cache(self.run)

    def machines(self, role, count, mbit):
        cores, machines = self.cores[role], []
        for number in range(count):
            host = self.network.add_host(f"{role}-{mbit}-{number}")
            if mbit:
                host.cap(mbit)
            machines.append(Machine(host, cores[number * len(cores) // count :][: len(cores) // count or 1]))
        return machines

    def run(self, job, contender, host_mbit, server_mbit=None):
        hosts, servers, address = self.machines("host", job.hosts, host_mbit), [], None
        with tempfile.TemporaryDirectory(dir=self.options.data) as data, ExitStack() as stack:
            if contender.is_ours:
                is_apart = server_mbit is not None
                servers = self.machines("server", self.options.servers, server_mbit) if is_apart else []
                address = self.start_cluster(servers or hosts, data, stack)
            log_loss, readings = run_ranks(job, contender, address, hosts)

        def rise(counter, first, last):
            return readings[0][last][counter] - readings[0][first][counter]

        def per_step(counter, its=readings[0]):
            return (its["end"][counter] - its["halfway"].get(counter, 0)) / (job.steps - job.halfway)

        details = {}
        for role, machines in ("host", hosts), ("server", servers):
            for way in "in", "out":
                ports = (f"port{it.host.address.rpartition('.')[2]}_{way}" for it in machines)
                details[f"{role}_{way}_kb"] = round(max(map(per_step, ports), default=0) / 1e3)
        for cpu in "server_cpu", "server_kernel_cpu":
            details[f"{cpu}_ms"] = round(1e3 * per_step(cpu) / len(servers or hosts), 1)
        details["agent_cpu_ms"] = round(1e3 * per_step("agent_cpu") / len(hosts), 1)
        for phase in (it + suffix for it in PHASES for suffix in ("", "_cpu")):
            details[f"{phase}_ms"] = round(1e3 * statistics.mean(per_step(phase, it) for it in readings), 2)
        details["in_windows"] = round(per_step("steps_in_windows"), 2)

        samples, seconds = job.batch * job.all_ranks, rise("seconds", "halfway", "end")
        ms = 1e3 * per_step("seconds")
        run = Run(
            contender,
            ms=round(ms, 2),
            k_samples_per_s=round(samples / ms, 1),
            log_loss=None if contender == FREE else log_loss,
            bytes_per_sample=round(rise("bytes", "start", "drained") / samples / job.steps),
            busy_cores=round(rise("busy_seconds", "halfway", "end") / seconds, 1),
            details=details,
        )
        setting = {it: vars(job)[it] for it in ("model", "workload", "hosts", "ranks", "steps", "seed")}
        row = setting | {"host_mbit": host_mbit, "server_mbit": server_mbit} | run._asdict()
        save("scoreboard", {key: it for key, it in row.items() if key != "details"} | details)
        return run

    def start_cluster(self, machines, data, stack):
        """Starts a new cluster with default settings, and returns its address."""
        address = f"{machines[0].host.address}:7400"

        def start(machine, role, *flags):
            flags = [*flags, f"--data={data}/{role}-{machine.host.name}", "--insecure", "--log-level=error"]
            pinned = ["taskset", "--cpu-list", ",".join(map(str, machine.cores)), *EMBANK, role, *flags]
            node = stack.enter_context(subprocess.Popen(machine.host.command(pinned), stdout=subprocess.PIPE))
            stack.callback(node.kill)
            if not node.stdout.readline():
                sys.exit(f"the {role} on {machine.host.name} did not start")

        shards = [f"--shards={self.options.shards}"] if self.options.shards else []
        start(machines[0], "coordinator", f"--listen={address}", f"--servers={len(machines)}", *shards)
        for it in machines:
            place = f"--listen={it.host.address}:7401", f"--machine={it.host.name}"
            start(it, "server", *place, f"--coordinator={address}")
        for init in init_commands(address):
            subprocess.run(machines[0].host.command(init), check=True, stdout=subprocess.DEVNULL)
        return address


def run_ranks(job, contender, address, hosts):
    """Returns the held-out log loss, and each rank's readings."""
    context = multiprocessing.get_context("forkserver")
    with tempfile.TemporaryDirectory(dir=job.folder) as meeting_place:
        running = {}
        for rank in range(job.all_ranks):
            arguments = job, contender, address, hosts[rank // job.ranks], rank, meeting_place
            (process := context.Process(target=run_rank, args=arguments, daemon=True)).start()
            running[process.sentinel] = process
        while running:
            process = running.pop(multiprocessing.connection.wait(running)[0])
            process.join()
            if process.exitcode:
                sys.exit(f"a rank failed: {contender}")
        return json.loads((Path(meeting_place) / "results").read_text())


def run_rank(job, contender, address, machine, rank, meeting_place):
    assert ctypes.CDLL(None).setns(os.open(f"/run/netns/{machine.host.name}", os.O_RDONLY), 0) == 0
    os.sched_setaffinity(0, machine.cores)
    dist.init_process_group("gloo", f"file://{meeting_place}/ranks", rank=rank, world_size=job.all_ranks)
    logits, labels, readings = ddp_job.train(job, contender, address, read_counters)
    loss = nn.functional.binary_cross_entropy_with_logits(logits.double(), labels.double())
    dist.all_reduce(loss)
    dist.all_gather_object(of_ranks := [None] * job.all_ranks, readings)
    if rank == 0:
        (Path(meeting_place) / "results").write_text(json.dumps([loss.item() / job.all_ranks, of_ranks]))
    dist.barrier()


def read_counters():
    """The bytes that the switch has carried, and the time for which embank and all cores have been busy."""
    # The switch is in the network namespace of the sandbox's first process.
    interfaces = (line.replace(":", " ").split() for line in Path("/proc/1/net/dev").read_text().splitlines())
    cpu_ticks = Counter(server=0, agent=0, server_kernel=0)
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            for role in cpu_ticks.keys() & (process / "cmdline").read_text().split("\0"):
                own, kernel = map(int, (process / "stat").read_text().rpartition(")")[2].split()[11:13])
                cpu_ticks.update({role: own + kernel, f"{role}_kernel": kernel})
    ports = [it for it in interfaces if it[0].startswith("port")]
    user, nice, system, _, _, irq, softirq = map(int, Path("/proc/stat").read_text().split()[1:8])
    return {
        "bytes": sum(int(it[9]) for it in ports),
        **{f"{it[0]}_{way}": int(it[column]) for it in ports for way, column in (("in", 9), ("out", 1))},
        **{f"{role}_cpu": ticks / os.sysconf("SC_CLK_TCK") for role, ticks in cpu_ticks.items()},
        "busy_seconds": (user + nice + system + irq + softirq) / os.sysconf("SC_CLK_TCK"),
    }


def step():
    """Where does a training step's time go? One worker on a replicated cluster of its own.

    It takes the options of examples/train.py. As a floor it also times the same model with its rows already
    on the device and their gradient thrown away, which no embedding layer can beat.
    """
    import launch
    import train

    with (
        launch.cluster(servers=2, shards=4) as address,
        train.connect(options := train.parse([address, *sys.argv[2:]])) as client,
    ):
        if train.has_bags(options):
            sys.exit("this times one id in each field; the scoreboard takes bags")
        torch.set_float32_matmul_precision("high")
        data = (
            train.clicks.read(options.data, options.batch)
            if options.data
            else train.training_data(options, 0)
        )
        batches = [it for it, _ in zip(data, range(options.steps or sys.maxsize), strict=False)]
        warm_up, timed = batches[: len(batches) // 2], batches[len(batches) // 2 :]

        free = FreeRows(*timed[0].ids.shape, options.dim, device=options.device)
        floor = np.mean(time_steps(options, free, timed).steps[len(timed) // 4 :])

        table = train.open_table(client, options)
        embedding = embank.torch.Embedding(table)
        for part in warm_up, timed:
            before = table.stats()
            loader = embank.torch.prefetch(part, {embedding: lambda it: it.ids}, depth=options.prefetch)
            watch = time_steps(options, embedding, loader)
        waited = table.stats().wait_seconds - before.wait_seconds

    mean = np.mean(watch.steps)
    lines = {phase: nanoseconds / 1e9 / len(timed) for phase, nanoseconds in watch.phases.items()}
    lines |= {"waiting for shards": waited / len(timed), "floor": floor, "over the floor": mean - floor}
    print(f"{options.model} on {options.device}, batch {options.batch}, {options.dim} floats a row")
    print(f"{'step':20}{mean * 1e3:7.2f} ms   (p99 {np.quantile(watch.steps, 0.99) * 1e3:.2f} ms)")
    for name, seconds in lines.items():
        print(f"  {name:18}{seconds * 1e3:7.2f} ms {seconds / mean:5.0%}")


def time_steps(options, embedding, batches):
    import train

    device = torch.device(options.device)
    model = train.make_model(options, embedding).to(device)
    dense = torch.optim.Adam(model.parameters(), lr=options.dense_lr, fused=True)
    sparse = embank.torch.Optimizer(model) if isinstance(embedding, embank.torch.Embedding) else None
    watch = Stopwatch()
    with (
        embedding.register_forward_pre_hook(lambda *_: watch.lap("model")),
        embedding.register_forward_hook(lambda *_: watch.lap("lookup")),
    ):
        for batch in batches:
            watch.lap("prefetch")
            loss = train.loss_of(model, batch, device)
            dense.zero_grad()
            loss.backward()
            dense.step()
            if sparse:
                if device.type == "cuda":
                    torch.cuda.synchronize()  # step() is about to, and this time is the model's.
                watch.lap("model")
                sparse.step()
            watch.lap("push")
            watch.end_step()
    return watch


class Stopwatch:
    """Charges the time since the last lap to a phase. It sees the host, and never waits for a GPU."""

    def __init__(self) -> None:
        self.phases: Counter[str] = Counter()
        self.steps: list[float] = []
        self.last = self.step_began = time.perf_counter()

    def lap(self, phase: str) -> None:
        now = time.perf_counter()
        self.phases[phase] += round((now - self.last) * 1e9)
        self.last = now

    def end_step(self) -> None:
        self.steps.append(self.last - self.step_began)
        self.step_began = self.last


def convert():
    """How much longer is a converted model's step than the original's? It is DLRM, with a bag a field.

    The original keeps its tables in the memory of `--device`. Both train on the same batches under SGD, in
    alternating rounds, and both losses are printed, since a time means nothing without them. On a GPU,
    one more round is profiled, for the share of a step in which the GPU runs no kernel and no copy.
    """
    parser = Options(convert)
    parser.add("--tables", FIELDS, f"at least {FIELDS}")
    parser.add("--steps", 30, "in each round")
    parser.add("--device", "cuda" if torch.cuda.is_available() else "cpu")
    for name, default in {"--batch": 2048, "--dim": 16, "--threads": 4, "--prefetch": 0}.items():
        parser.add(name, default)
    options, rounds, lr = parser.parse(), 7, 0.1
    torch.set_num_threads(options.threads)
    torch.manual_seed(0)
    torch.set_float32_matmul_precision("high")
    device, random = torch.device(options.device), np.random.default_rng(0)
    rows = np.geomspace(4, 500_000 * FIELDS // options.tables, options.tables).astype(int).tolist()
    plain = Dlrm(rows, options.dim).to(device)
    with embank.local() as client:
        model = embank.torch.convert(copy.deepcopy(plain), client, optimizer=embank.Sgd(lr))
        theirs = torch.optim.SGD(plain.parameters(), lr)
        ours = embank.torch.Optimizer(model, dense=torch.optim.SGD(model.parameters(), lr))
        batches, results = [], []
        loader = embank.torch.prefetch(batches, model, depth=options.prefetch)
        contenders = (plain, theirs, batches, device, True), (model, ours, loader, device, False)
        for _ in range(1 + rounds):
            batches[:] = [draw(rows, options.batch, random, device) for _ in range(options.steps)]
            results.append([timed(*it) for it in contenders])
        busy = [gpu_seconds(*it) if device.type == "cuda" else None for it in contenders]
    print(
        f"{options.tables} tables of {options.dim} floats, batch {options.batch}, prefetch {options.prefetch}"
    )
    for name, runs, on_gpu in zip(
        ("original", "converted"), zip(*results[1:], strict=True), busy, strict=True
    ):
        times = [1e3 * seconds for seconds, _ in runs]
        middle, span = statistics.median(times), f"{min(times):.2f} to {max(times):.2f}"
        waits = (
            f", the GPU works {1e3 * on_gpu:.2f} ms and waits {1 - 1e3 * on_gpu / middle:.0%}"
            if on_gpu
            else ""
        )
        print(f"{name:10} {middle:7.2f} ms ({span}), loss {runs[-1][1]:.6f}{waits}")
    print(f"ratio      {statistics.median(b[0] / a[0] for a, b in results[1:]):7.2f}")


def gpu_seconds(model: nn.Module, optimizer, batches, *options) -> float:
    """The time of a step's kernels and copies. Profiling slows the host, so the step is timed apart."""
    with torch.profiler.profile(activities=[torch.profiler.ProfilerActivity.CUDA]) as profile:
        timed(model, optimizer, batches, *options)
    on_gpu = [it for it in profile.events() if it.device_type == torch.profiler.DeviceType.CUDA]
    return sum(it.time_range.elapsed_us() for it in on_gpu if not it.is_user_annotation) / 1e6 / len(batches)


class Dlrm(nn.Module):
    """At 16 floats it has the towers of Meta's Kaggle run, and otherwise MLPerf's."""

    def __init__(self, rows: list[int], dim: int) -> None:
        super().__init__()
        self.bags = nn.ModuleList(nn.EmbeddingBag(count, dim, mode="sum", sparse=True) for count in rows)
        for bag in self.bags:
            nn.init.normal_(bag.weight, std=0.05)
        first, second = torch.triu_indices(FIELDS + 1, FIELDS + 1, offset=1)
        self.register_buffer("pairs", first * (FIELDS + 1) + second)
        bottom, top = ((512, 256, 64), (512, 256)) if dim == 16 else ((512, 256), (1024, 1024, 512, 256))
        self.bottom, self.top = mlp(NUMBERS, *bottom, dim), mlp(dim + len(first), *top, 1)

    def forward(self, numbers: Tensor, ids: Tensor) -> Tensor:
        bottom = self.bottom(numbers)
        pooled = [bag(its) for bag, its in zip(self.bags, ids, strict=True)]
        # Further tables are added into the same fields, so that the dense part stays as it is.
        vectors = torch.stack(
            [bottom, *(functools.reduce(torch.add, pooled[i::FIELDS]) for i in range(FIELDS))], dim=1
        )
        dots = torch.bmm(vectors, vectors.transpose(1, 2)).flatten(1).index_select(1, self.pairs)
        return self.top(torch.cat([bottom, dots], dim=1)).squeeze(1)


def draw(rows: list[int], batch: int, random: np.random.Generator, device: torch.device) -> list[Tensor]:
    """For a GPU the batch is in pinned memory, as a `DataLoader` would leave it."""
    ids = torch.from_numpy(np.stack([(random.zipf(1.1, batch) - 1) % count for count in rows]))
    numbers = torch.from_numpy(random.random((batch, NUMBERS), np.float32))
    parts = numbers, ids.unsqueeze(2), (numbers[:, 0] + (ids[0] % 2) > 1.2).float()
    return [it.pin_memory() if device.type == "cuda" else it for it in parts]


def timed(model: nn.Module, optimizer, batches, device: torch.device, move_ids: bool) -> tuple[float, float]:
    """Returns the seconds for each step, and the last loss."""
    began = time.perf_counter()
    for numbers, ids, labels in batches:
        logits = model(
            numbers.to(device, non_blocking=True), ids.to(device, non_blocking=True) if move_ids else ids
        )
        loss = nn.functional.binary_cross_entropy_with_logits(logits, labels.to(device, non_blocking=True))
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()
    last = loss.item()
    return (time.perf_counter() - began) / len(batches), last
