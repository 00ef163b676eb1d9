"""The trials of the quality benchmark. `quality_run.py` explains the flags that `embank bench` lacks.

Each rate is the best of a grid for synchronous training: `journal/steering.md` and `journal/hot-rows.md`
have the grids.
"""

from dataclasses import dataclass
from functools import partial

GATE_PERCENT = 0.1


@dataclass(frozen=True)
class Job:
    """Some data, a model and an optimizer. Its synchronous run is the reference of all its trials."""

    name: str
    flags: str
    seeds: int = 5


@dataclass(frozen=True)
class Trial:
    """Runs of a job that differ only in their seed, and what they must show.

    Attributes:
        max_rise: What the upper 95% limit of the mean rise in held-out log loss must stay under, in percent.
        max_mean_rise: What that mean itself must stay under, for data that is too noisy for a limit.
        min_saving: How many times fewer rows than with no cache should move.
        must_warn: Whether every run must warn, or none may.
    """

    job: Job
    variant: str = "default"
    flags: str = ""
    own_seeds: range | None = None
    max_rise: float | None = None
    max_mean_rise: float | None = None
    min_saving: float | None = None
    must_warn: bool | None = None

    @property
    def name(self):
        return f"{self.job.name}: {self.variant}"

    @property
    def seeds(self):
        return self.own_seeds or range(self.job.seeds)

    @property
    def reference(self):
        return Trial(self.job, "synchronous", "--peer synchronous", self.seeds)


def generated(name, workload, workers, lr, more="--barrier", *, samples="4M", dim=16, seeds=5):
    cache_mib = {8: 512, 64: 128, 500: 32}[workers]
    flags = f"--workload {workload} --samples {samples} --workers {workers} --batch 128 --dim {dim} --lr {lr}"
    return Job(f"{name}, {workers} caches", f"{flags} --cache-bytes {cache_mib}MiB {more}", seeds)


def with_warmup(job):
    return Job(f"{job.name}, warm-up", f"{job.flags} --warmup-rounds 60", job.seeds)


def scoreboard(workload, steps, more="--barrier", *, seeds=5):
    """The job of `scoreboard.py`, at the workload's default rate."""
    flags = f"--workload {workload} --steps {steps} --workers 64 --batch 512 --servers 4 --no-memory-check"
    return Job(f"scoreboard's {workload}" + ", no barrier" * (not more), f"{flags} {more}", seeds)


def deepfm(name, optimizer, lr, *, workers=8):
    flags = f"--workers {workers} --batch {1024 // workers} --optimizer {optimizer} --lr {lr}"
    return Job(f"MovieLens, DeepFM, {name}", f"--deepfm --data movielens-plain {flags}", seeds=8)


FM = "--dim 16 --barrier"
MOVIELENS = Job("MovieLens, FM", f"--data movielens {FM} --batch 128 --lr 0.05", seeds=8)
DEEPFM = {
    deepfm("Adagrad", "adagrad", 0.05): 1.25,
    deepfm("row-wise Adagrad", "rowwise-adagrad", 0.1): 1.25,
    deepfm("Adam", "adam", 0.01): None,
    deepfm("SGD", "sgd", 6): None,
}
SHOP = {workers: generated("shop", "shop", workers, 0.04) for workers in (8, 64)}
CLICKS = {
    workers: generated("clicks", "clicks", workers, lr, "--barrier --warmup 75%", samples="64M")
    for workers, lr in {8: 0.035, 64: 0.04, 500: 0.048}.items()
}
NEWS = [
    Job(f"news, {workers} caches", f"--generator news {FM} --workers {workers} --batch 128 --lr {lr}")
    for workers, lr in {8: 0.07, 64: 0.1}.items()
]
SEARCH = Job("search, 64 workers", f"--generator search {FM} --workers 64 --batch 128 --lr 0.05")
SHARED, CAPPED = "--hosts 8 --wire int8", "--hosts 8 --link-mbit 500"
FRAPPE = {
    name: Job(f"Frappe, {name}", f"--data frappe --batch 64 {flags}", seeds=20)
    for name, flags in {
        "FM": f"{FM} --epochs 2 --lr 0.2",
        "DeepFM": "--deepfm --epochs 3 --optimizer adagrad --lr 0.15",
    }.items()
}
PLOTTED = [MOVIELENS, next(iter(DEEPFM)), *SHOP.values(), CLICKS[64]]


def gate():
    """The jobs that must pass with default settings, and the savings that they should make."""
    savings = {MOVIELENS: 1.25, **DEEPFM, SHOP[8]: 1.6, SHOP[64]: 1.25}
    for job, saving in (savings | {CLICKS[8]: 5, CLICKS[64]: 2.5, CLICKS[500]: 1.3}).items():
        yield Trial(job, max_rise=GATE_PERCENT, min_saving=saving, must_warn=False)
    # Two runs of DeepFM that differ only in rounding end 0.07% apart, so eight pairs say little.
    for job in DEEPFM:
        yield Trial(job, "24 more seeds", own_seeds=range(8, 32), max_rise=GATE_PERCENT, must_warn=False)
    alone = Job(
        "MovieLens, FM, 1 cache", f"--data movielens {FM} --workers 1 --batch 1024 --lr 0.05", seeds=3
    )
    for job in alone, deepfm("Adagrad, 1 cache", "adagrad", 0.05, workers=1):
        yield Trial(job, min_saving=6, must_warn=False)
    four_ranks = deepfm("Adagrad, 4 ranks", "adagrad", 0.05, workers=4)
    yield Trial(four_ranks, "1 shared cache", "--share-cache", must_warn=False)
    yield from (Trial(job, max_mean_rise=1) for job in FRAPPE.values())
    yield from (Trial(job, max_rise=GATE_PERCENT, must_warn=False) for job in NEWS)


def shared_caches():
    """The gate again, for 64 workers on 8 hosts unless said."""
    gated = partial(Trial, max_rise=GATE_PERCENT, must_warn=False)
    for workload, steps in {"clicks": 400, "shop": 300, "standin": 120}.items():
        for wire in "int8", "compact":
            yield gated(scoreboard(workload, steps), f"8 shared caches, {wire}", f"{CAPPED} --wire {wire}")
    # Late reads end during the longest of these runs. The others would outlast them under laxer rules.
    for samples, lr in {"5M": 0.07, "15M": 0.05, "64M": 0.04}.items():
        job = (
            CLICKS[64]
            if samples == "64M"
            else generated(f"clicks, {samples}", "clicks", 64, lr, samples=samples)
        )
        yield gated(job, "shared as 8 caches", f"{SHARED} --cache-bytes 1GiB")
    for job in SHOP[64], NEWS[1]:
        yield gated(job, "shared as 8 caches", SHARED)
    yield gated(MOVIELENS, "shared as 2 caches", "--hosts 2")
    yield gated(SEARCH, "shared as 8 caches", SHARED)
    yield gated(SEARCH, "separate caches")


def compact_wire():
    """The gate on real data, with the coarsest wire format."""
    for job in MOVIELENS, *DEEPFM:
        yield Trial(job, "compact", "--wire compact", max_rise=GATE_PERCENT, must_warn=False)
    yield Trial(FRAPPE["FM"], "compact", "--wire compact", max_mean_rise=1)


def other_jobs():
    """Jobs whose figures are only reported."""
    yield Trial(generated("shop at 64 floats", "shop", 64, 0.025, dim=64))
    yield Trial(generated("shop with 3% clicks", "shop", 64, 0.05, "--barrier --click-rate 0.03"))
    visits = generated("visits, no barrier", "visits", 64, 0.048, "", samples="16M", seeds=3)
    faults = "--slow-workers 0.2 --servers 3 --kill-server --kill-workers 0.1"
    for job in visits, with_warmup(visits):
        yield from [Trial(job), Trial(job, "slow workers and kills", faults)]
    free = scoreboard("clicks", 400, "", seeds=2)
    yield from (Trial(job, "8 shared caches", SHARED) for job in (free, with_warmup(free)))


def controls():
    """Settings that hurt the model, and so must warn, beside the same job without them."""
    yield Trial(MOVIELENS, "version 0.1's budgets", "--staleness-scale 3.6", must_warn=True)
    crowd = generated("clicks, 24M, no barrier", "clicks", 500, 0.048, "", samples="24M", seeds=3)
    yield Trial(crowd, must_warn=True)
    yield Trial(crowd, "with a barrier after all", "--barrier", must_warn=False)
    yield Trial(with_warmup(crowd), must_warn=False)
    for variant, flags in {
        "no bound": "--no-adaptive --read-bound 1000000000 --write-bound 60000",
        "one bound": "--no-adaptive --read-bound 4000 --write-bound 8",
        "no windows": "--no-windows",
    }.items():
        yield Trial(crowd, variant, flags, range(1), must_warn=True)


def sweeps():
    """The points of the plot."""
    for job in PLOTTED:
        seeds = range(1 if job in CLICKS.values() else 2 if job in SHOP.values() else 8)
        yield Trial(job, "no cache", "--no-cache", seeds)
        for cost in 0.0002, 0.002, 0.005:
            yield Trial(job, f"max_cost {cost}", f"--max-cost {cost}", seeds)


def trials():
    return [*gate(), *shared_caches(), *compact_wire(), *other_jobs(), *controls(), *sweeps()]
