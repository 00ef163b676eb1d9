"""What leases save and cost once a table has grown up."""

from concurrent.futures import ThreadPoolExecutor

from runner import Options, bench, load, save

SAVING_MARK, LOSS_MARK = 1.5, 0.0005
YOUNG_STEPS = 200
# As in the gate: a second server, or more threads in so many caches, would only cost time.
SETUP = "--servers 1 --shards 6 --threads 6 --durability memory --cache-threads 1 --cache-bytes 256MiB"


def grown():
    """The rows that leases save after 40,000 steps of 64 hosts, and the held-out loss that they cost.

    Every id gives way to a new one once in `--drift` samples. The reference is synchronous training in one
    process, at each of `--rates`, and embank gets the best of those. A saving is over each host's distinct
    rows, pulled once and pushed once, in the last twentieth of the steps. So it is the leases' alone, and
    `duplicates` comes on top. `young_saving` is that of steps 100 to 200.

    Synchronous runs that are in results/grown_references.csv are not repeated. The exit status is 1 if a mark
    is missed. It needs 32 cores, 60 GB and half an hour.
    """
    parser = Options(grown)
    parser.add("--hosts", 64)
    parser.add("--batch", 64, "of each host")
    parser.add("--dim", 16)
    parser.add("--steps", 40_000)
    parser.add("--drift", "100M")
    parser.add("--rates", [0.0283, 0.04, 0.0566, 0.08, 0.113])
    parser.add("--seed", 0)
    args = parser.parse(["clicks", "visits"])
    shape = f"--workers {args.hosts} --batch {args.batch} --dim {args.dim} --steps {args.steps}"
    jobs = [f"--workload {it} {shape} --drift-ids {args.drift} --seed {args.seed}" for it in args.names]
    references = reference_losses([(job, rate) for job in jobs for rate in args.rates])
    best = [min((references[job, it], it) for it in args.rates) for job in jobs]
    is_missed = False
    with ThreadPoolExecutor() as pool:
        for row in pool.map(measure, jobs, *zip(*best, strict=True)):
            save("grown", row)
            is_missed |= row["saving"] < SAVING_MARK or row["over_synchronous_percent"] > 100 * LOSS_MARK
    return is_missed


def reference_losses(runs):
    """The held-out loss for each pair of a job and a rate. They run side by side, on two threads each."""
    known = {(it["job"], float(it["lr"])): float(it["log_loss"]) for it in load("grown_references")}
    missing = [it for it in runs if it not in known]
    with ThreadPoolExecutor(len(runs)) as pool:
        reports = pool.map(bench, [f"{job} --lr {rate} --peer synchronous" for job, rate in missing])
        for (job, rate), report in zip(missing, reports, strict=True):
            known[job, rate] = report["heldout_log_loss"]
            save("grown_references", {"job": job, "lr": rate, "log_loss": known[job, rate]})
    return known


def measure(job, reference, rate):
    flags = f"{job} --lr {rate} --barrier {SETUP}"
    young = bench(f"{flags} --steps {YOUNG_STEPS} --warmup 50% --heldout 1k")
    report = bench(f"{flags} --warmup 95%")
    return {
        "job": job,
        "lr": rate,
        "duplicates": report["lookups"] / report["host_rows"],
        "young_saving": young["saving"],
        "saving": report["saving"],
        "saving_of_pulls": report["host_rows"] / report["rows_pulled"],
        "saving_of_pushes": report["host_rows"] / report["rows_pushed"],
        "peeked": report["rows_peeked"] / report["host_rows"],
        "log_loss": report["heldout_log_loss"],
        "over_synchronous_percent": 100 * (report["heldout_log_loss"] / reference - 1),
        "seconds": report["warmup_s"] + report["seconds"],
    }
