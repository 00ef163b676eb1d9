"""What one step of a synchronous job costs as the cluster, the tables and the hosts grow in number."""

import multiprocessing
import os
import resource
import subprocess
import sys
import time
from typing import NamedTuple

os.environ["OPENBLAS_NUM_THREADS"] = "1"  # Its idle threads would count as the cache's.

import numpy as np
from runner import EMBANK, ROOT, Options, init_commands, print_table, save

import embank

sys.path.append(str(ROOT))
from testing.audit.hosts import PATH, Network, sandboxed

ADDRESS = "127.0.0.1:7000"
# ab2880d4 takes minutes to start 800 tables on 480 shards.
PATIENCE_S = 800
MIXED = 16, 32, 64, 128
CHECKED_TABLES = 8


class Shape(NamedTuple):
    """A job. Each host is one trainer, with so many `ids` in a step."""

    servers: int
    shards: int
    hosts: int
    tables: int
    ids: int
    is_mixed: bool = False


SHAPES = {
    "260-tables": Shape(40, 160, 2, 260, 13_312),
    "800-tables": Shape(120, 480, 2, 800, 13_312),
    "480-shards": Shape(120, 480, 2, 1, 260),
    "50-hosts": Shape(5, 20, 50, 1, 260),
    "mixed-26": Shape(120, 480, 2, 26, 53_248, is_mixed=True),
    "mixed-800": Shape(120, 480, 2, 800, 53_248, is_mixed=True),
    # Five of 120 servers, and their share of the 22,000 rows that each host of 8 trainers moves.
    "fan-in": Shape(5, 20, 250, 800, 1_300, is_mixed=True),
}


def cost():
    """The CPU of a host and of a server for one step of a synchronous job, which has no model.

    260-tables           40 servers and 160 shards
    800-tables           120 servers and 480 shards
    480-shards           The same cluster, with one table and hardly any rows
    50-hosts             5 servers, with one table and hardly any rows
    mixed-26, mixed-800  120 servers, and the same rows in so many tables of four widths
    fan-in               5 of those servers under 250 hosts, with 800 tables. It wants 32 cores and 64 GB

    A host's `cache` is all of its threads but the trainer's own. Disks are in memory. A run fails unless each
    update was applied once, in a sample of the tables.
    """
    parser = Options(cost)
    parser.add("--shape", None, "in place of the names", nargs=5, type=int, metavar=tuple(Shape._fields[:5]))
    parser.add("--mixed", False, "with --shape: four widths, and rows that do not depend on the tables")
    parser.add("--seconds", 4.0, "to measure for, after 13 steps")
    options = parser.parse(SHAPES)
    if os.getpid() != 1:
        return subprocess.call(sandboxed([sys.executable, *sys.argv], tools=["ip"]))

    os.environ["PATH"] = PATH
    Network()  # For its loopback, and for /run in memory.
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    shapes, rows = {name: SHAPES[name] for name in options.names}, []
    for name, shape in ({"given": Shape(*options.shape, options.mixed)} if options.shape else shapes).items():
        figures = measure(shape, options.seconds)
        save("cost", {"name": name, **shape._asdict(), **figures})
        rows.append({"Job": name} | {key: f"{it:.1f}" for key, it in figures.items()})
    print_table(rows)


def measure(shape, seconds):
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload(["step_cost"])
    # Each host's steps so far, and then the step before which all stop.
    steps = context.RawArray("q", [0] * shape.hosts + [sys.maxsize])
    updates, opened = context.Array("q", CHECKED_TABLES), context.Barrier(shape.hosts + 1)
    hosts = [
        context.Process(target=train, args=(shape, it, steps, updates, opened)) for it in range(shape.hosts)
    ]

    def await_step(step):
        while steps[0] < step:
            assert not any(it.exitcode for it in hosts), "a host failed"
            time.sleep(0.001)
        return time.monotonic()

    def read_at(step):
        now, pids = await_step(step), [it.pid for it in hosts]
        groups = map(process_cpu_s, servers), map(process_cpu_s, pids), map(main_thread_cpu_s, pids)
        return np.array([steps[0], now, *(np.mean(list(it)) for it in groups)])

    nodes = start_cluster(shape)
    servers = [it.pid for it in nodes[1:]]
    try:
        with embank.connect(ADDRESS, timeout=PATIENCE_S) as client:
            began = time.monotonic()
            checked = sample_of(open_tables(client, shape))
            create_s = time.monotonic() - began
            for host in hosts:
                host.start()
            opened.wait(PATIENCE_S)
            began = time.monotonic()
            first_step_s = await_step(2) - began  # The second hand-over waits for the first step.

            before = read_at(13)
            time.sleep(seconds)
            count, *sums = read_at(max(steps[0] + 1, 18)) - before
            steps[-1] = max(steps[:-1]) + 4
            for host in hosts:
                host.join()
                assert host.exitcode == 0, "a host failed"
            applied = [client.table_stats(it.name)[1] for it in checked]
            assert applied == updates[: len(checked)], (
                f"{updates[:]} updates were made, and {applied} applied"
            )
    finally:
        for process in *nodes, *(it for it in hosts if it.is_alive()):
            process.kill()
        for node in nodes:
            node.wait()
        subprocess.run(["rm", "-rf", "/run/data"], check=True)
    step_ms, server_ms, host_ms, trainer_ms = (float(1e3 * it / count) for it in sums)
    return {
        "step_ms": step_ms,
        "host_cpu_ms": host_ms,
        "cache_cpu_ms": host_ms - trainer_ms,
        "server_cpu_ms": server_ms,
        "create_tables_s": create_s,
        "first_step_s": first_step_s,
    }


def start_cluster(shape):
    """Returns the coordinator, and then the servers."""

    def start(role, name, *flags):
        command = [*EMBANK, role, f"--data=/run/data/{name}", "--log-level=error", *flags]
        return subprocess.Popen(command, stdout=subprocess.DEVNULL)

    layout = f"--listen={ADDRESS}", f"--servers={shape.servers}", f"--shards={shape.shards}"
    flags = f"--coordinator={ADDRESS}", "--threads=2", "--memory=2GiB", "--disk-reserve=1MiB"
    nodes = [start("coordinator", "map", "--failure-timeout=8", *layout)]
    nodes += [start("server", it, *flags) for it in range(shape.servers)]
    for init in init_commands(ADDRESS):
        subprocess.run(init, check=True, stdout=subprocess.DEVNULL)
    return nodes


def open_tables(client, shape):
    widths, optimizer = MIXED if shape.is_mixed else [16], embank.RowwiseAdagrad(lr=0.02)
    return [
        client.table(f"t{it}", widths[it % len(widths)], optimizer=optimizer) for it in range(shape.tables)
    ]


def sample_of(tables):
    return tables[:: -(-len(tables) // CHECKED_TABLES)]


def draw(shape, tables, random):
    """Pairs of a table and its ids, which follow Zipf's law."""
    if not shape.is_mixed:
        ids = np.exp(random.random((shape.tables, shape.ids // shape.tables)) * 14).astype(np.int64)
        return list(zip(tables, ids, strict=True))
    # One law for the whole job, in which an id has the same width however many tables there are.
    ids = np.exp(random.random(shape.ids) * 14).astype(np.int64)
    turn, width = np.divmod(ids, len(MIXED))
    tables_of_width = -(-(shape.tables - width) // len(MIXED))
    owners = (turn % tables_of_width * len(MIXED) + width).astype(np.int16)
    parts = np.split(
        ids[np.argsort(owners, kind="stable")], np.bincount(owners, minlength=shape.tables).cumsum()
    )
    return [(table, its) for table, its in zip(tables, parts[:-1], strict=True) if len(its)]


def train(shape, host, steps, updates, opened):
    random = np.random.default_rng(host)
    with embank.connect(ADDRESS, timeout=PATIENCE_S) as client:
        tables = open_tables(client, shape)
        most = shape.ids if shape.is_mixed else shape.ids // shape.tables
        noise = {
            it: random.normal(0, 0.01, (most, it)).astype(np.float32) for it in {it.dim for it in tables}
        }
        trained = {it.name: [] for it in sample_of(tables)}
        plans = {it: (noise[it.dim], trained.get(it.name)) for it in tables}
        opened.wait(PATIENCE_S)
        with client.job("job", tables, host=host, hosts=shape.hosts) as job:
            ahead = [draw(shape, tables, random), draw(shape, tables, random)]
            while steps[host] < steps[-1]:
                client.lookup_many(now := ahead.pop(0))
                ahead.append(draw(shape, tables, random))
                client.prefetch_many(ahead[1], 2)
                triples = []
                for table, ids in now:
                    gradients, record = plans[table]
                    triples.append((table, ids, gradients[: len(ids)]))
                    if record is not None:
                        record.append(ids.copy())
                job.step(triples)
                steps[host] += 1
    with updates.get_lock():
        for at, batches in enumerate(trained.values()):
            updates[at] += sum(len(np.unique(it)) for it in batches)


def process_cpu_s(pid):
    return time.clock_gettime(~pid << 3 | 2)  # The clock that `clock_getcpuclockid` names on Linux.


def main_thread_cpu_s(pid):
    with open(f"/proc/{pid}/task/{pid}/stat") as stat:
        return sum(map(int, stat.read().rpartition(")")[2].split()[11:13])) / os.sysconf("SC_CLK_TCK")
