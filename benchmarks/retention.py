"""What a table's retention saves, and what it costs in speed and in model quality."""

import multiprocessing
import re
import statistics
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor, wait
from pathlib import Path

import numpy as np
from recovery import DIM, Cluster, disk_bytes
from runner import Options, bench, print_table, save, spread

import embank
from embank.workloads import Stream

HOSTS, BATCH = 4, 512
# Every id gives way to a new one once in so many steps.
ID_LIFETIME_STEPS = 250
# As shares of the run.
FAILOVER_AT, RESTORE_AT = 0.62, 0.75
SAMPLE_SECONDS = 0.25


def bounded():
    """Servers' memory and disk, and training's speed, on `clicks` with ids that keep drifting.

    Four synchronous hosts train one table without a limit, and then another whose `max_rows` is a tenth of
    the rows that the first came to. In the second half of each run a server is killed and started again, and
    a checkpoint is taken and restored. Memory is given for the tables, and for the whole processes.
    Then `embank bench` times pairs of such runs without faults, since its workers are fast enough to show the
    servers' cost. The defaults need 8 cores, 8 GB of memory and 10 GB of disk.
    """
    parser = Options(bounded)
    parser.add("--steps", 2000)
    parser.add("--pairs", 3, "of timed runs")
    parser.add("--data", None, "where the servers keep their files")
    options = parser.parse()
    unbounded = drift(options, None)
    max_rows = unbounded["rows"] // 10
    runs = [unbounded, drift(options, max_rows)]
    for run in runs:
        save("bounded", run)
    print_table([{key: f"{it:,}" if it else "" for key, it in run.items()} for run in runs])

    flags = f"--workload clicks --no-labels --barrier --servers 3 --shards 6 --workers {HOSTS}"
    flags += f" --batch {BATCH} --steps {options.steps} --drift-ids {ID_LIFETIME_STEPS * HOSTS * BATCH}"
    flags += f" --data {options.data}" if options.data else ""
    shares = []
    for _ in range(options.pairs):
        free = bench(flags)
        limited = bench(f"{flags} --max-rows {free['check']['rows_in_table'] // 10}")
        shares.append(limited["samples_per_s"] / free["samples_per_s"])
        figures = "samples_per_s", "server_cpu_s", "worker_cpu_s", "bytes_per_sample"
        for name, run in ("unbounded", free), ("bounded", limited):
            rows = run["check"]["rows_in_table"]
            save("bounded_speed", {"table": name, "rows": rows} | {it: run[it] for it in figures})
    if shares:
        print(f"\nA bounded table trains at {spread(shares)} of the speed of an unbounded one.")


def drift(options, max_rows):
    """One run. Sizes are in MB, as medians over the tenth of the run after its middle, and over the last."""
    spawn, samples, restore_at = multiprocessing.get_context("spawn"), [], int(RESTORE_AT * options.steps)
    with (
        tempfile.TemporaryDirectory(dir=options.data) as folder,
        Cluster(Path(folder), 3, 6) as cluster,
        embank.connect(cluster.address) as client,
        ProcessPoolExecutor(HOSTS, spawn) as pool,
        ThreadPoolExecutor(1) as nemesis,
        spawn.Manager() as manager,
    ):
        table = client.table("ads", DIM, retention=embank.Retention(max_rows=max_rows))
        progress, failover, updates, seconds = manager.Value("i", 0), None, 0, 0.0
        for steps in range(restore_at), range(restore_at, options.steps):
            if steps.start:
                failover.result()
                client.checkpoint(f"{folder}/saved", progress=False)
                client.restore(f"{folder}/saved", overwrite=True, progress=False)
                table.reopen()
            hosts = [pool.submit(train, cluster.address, host, steps, progress) for host in range(HOSTS)]
            while wait(hosts, SAMPLE_SECONDS).not_done:
                share = progress.value / options.steps
                if share >= FAILOVER_AT and not failover:
                    failover = nemesis.submit(restart_a_primary, cluster)
                elif not FAILOVER_AT <= share < RESTORE_AT:
                    samples.append((share, sizes(cluster, client)))
            updates += sum(host.result()[0] for host in hosts)
            seconds += hosts[0].result()[1]
        shards = table.stats(shards=True).shards
    assert shards.updates == updates, "not exactly once"

    def megabytes(name, start):
        return round(statistics.median(it[name] for at, it in samples if start <= at <= start + 0.1) / 1e6)

    spans = {"half": 0.5, "end": 0.9}
    return {
        "max_rows": max_rows,
        "rows": shards.rows,
        "rows_evicted": shards.rows_evicted,
        **{
            f"{name}_at_{at}": megabytes(name, start) for name in samples[0][1] for at, start in spans.items()
        },
        "samples_per_s": round(options.steps * HOSTS * BATCH / seconds),
    }


def train(address, host, steps, progress):
    """Returns the updates that were acknowledged, and the seconds that they took."""
    stream = Stream("clicks", seed=0, worker=host + HOSTS * bool(steps.start))
    gradients = np.random.default_rng(host).normal(0, 0.01, (26 * BATCH, DIM)).astype(np.float32)

    def batch_of(step):
        ids = stream.take(BATCH)[0]
        return embank.Batch(ids + (ids % np.uint64(ID_LIFETIME_STEPS) + np.uint64(step)) // ID_LIFETIME_STEPS)

    with embank.connect(address) as client:
        table, began = client.table("ads"), time.monotonic()
        batches = [batch_of(steps.start), batch_of(steps.start + 1)]
        with client.job(
            f"from-{steps.start}", [table], host=host, hosts=HOSTS, first_step=steps.start
        ) as job:
            for step in steps:
                batches.append(batch_of(step + 2))
                table.prefetch(batches[-1], steps_ahead=2)
                batch = batches.pop(0)
                table.lookup(batch)
                job.step([(table, batch, gradients[: len(batch)])])
                if host == 0:
                    progress.value = step
            job.drain()
            return table.stats().updates_acknowledged, time.monotonic() - began


def restart_a_primary(cluster):
    victim = cluster.holders(0)[0]
    victim.kill()
    time.sleep(2)
    victim.spawn().wait_until_ready()
    cluster.wait_until_redundant()


def sizes(cluster, client):
    """The bytes of all servers together."""
    statuses = [Path(f"/proc/{server.pid}/status").read_text() for server in cluster.servers]
    return {
        "tables": sum(it["usage"]["memory_bytes"] for it in client.status()["servers"] if it["usage"]),
        "processes": sum(1024 * int(re.findall(r"VmRSS:\s+(\d+)", it)[0]) for it in statuses),
        "extents": sum(disk_bytes(server, "extent-*") for server in cluster.servers),
        "disk": sum(map(disk_bytes, cluster.servers)),
    }


def admission():
    """The rows that a `min_count` saves, and the held-out log loss that it costs.

    Each run is paired with one from the same seed that stores every row. Both are synchronous jobs of eight
    hosts with default settings and rows of 16 floats, as in the quality gate.
    """
    parser = Options(admission)
    parser.add("--workload", "clicks")
    parser.add("--samples", "32M")
    parser.add("--lr", 0.04)
    parser.add("--min-count", [2])
    parser.add("--seeds", 4)
    options = parser.parse()
    flags = f"--workload {options.workload} --samples {options.samples} --lr {options.lr}"
    flags += " --barrier --workers 8 --batch 1024 --dim 16 --durability memory"
    pairs = {count: [] for count in options.min_count}
    for seed in range(options.seeds):
        plain = bench(f"{flags} --seed {seed}")
        for count, rows in pairs.items():
            run = bench(f"{flags} --seed {seed} --min-count {count}")
            row = {
                "share_of_rows": run["check"]["rows_in_table"] / plain["check"]["rows_in_table"],
                "candidates_a_row": run["check"]["candidates"] / run["check"]["rows_in_table"],
                "rise_in_loss": run["heldout_log_loss"] / plain["heldout_log_loss"] - 1,
                "share_of_speed": run["samples_per_s"] / plain["samples_per_s"],
            }
            rows.append(row)
            setting = {"workload": options.workload, "samples": options.samples, "min_count": count}
            save("admission", setting | {"seed": seed} | row)
    styles = {"rise_in_loss": "{:+.3%}"}
    print_table(
        [
            {"min_count": count}
            | {it: spread([r[it] for r in rows], styles.get(it, "{:.2f}")) for it in rows[0]}
            for count, rows in pairs.items()
        ]
    )
