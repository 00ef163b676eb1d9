"""The trials of the quality benchmark. `quality_run.py` explains the flags that `embank bench` lacks.

Each rate is the best of a grid for synchronous training: `journal/steering.md` has the grids.
"""

from dataclasses import dataclass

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
NEWS_RATES = {8: 0.07, 64: 0.1}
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
    for name, flags in {
        "FM": f"{FM} --epochs 2 --lr 0.2",
        "DeepFM": "--deepfm --epochs 3 --optimizer adagrad --lr 0.15",
    }.items():
        yield Trial(Job(f"Frappe, {name}", f"--data frappe --batch 64 {flags}", seeds=20), max_mean_rise=1)


def other_jobs():
    """Jobs whose figures are only reported."""
    yield Trial(generated("shop at 64 floats", "shop", 64, 0.025, dim=64))
    yield Trial(generated("shop with 3% clicks", "shop", 64, 0.05, "--barrier --click-rate 0.03"))
    yield Trial(SHOP[64], "shared as 8 caches", "--hosts 8")
    visits = generated("visits, no barrier", "visits", 64, 0.048, "", samples="16M", seeds=3)
    yield Trial(visits, "with a barrier after all", "--barrier")
    yield Trial(with_warmup(visits))
    faults = "--slow-workers 0.2 --servers 3 --kill-server --kill-workers 0.1"
    for variant, flags in {"default": "", "slow workers and kills": faults}.items():
        yield Trial(visits, variant, flags)
        yield Trial(visits, f"{variant}, no cache", f"{flags} --no-cache")
    for workers, lr in NEWS_RATES.items():
        news = Job(f"news, {workers} caches", f"--news {FM} --workers {workers} --batch 128 --lr {lr}")
        yield from [Trial(news), Trial(news, "no cache", "--no-cache")]
        yield Trial(news, "no prefetch", "--prefetch 0")


def controls():
    """Settings that hurt the model, and so must warn, beside the same job without them."""
    yield Trial(MOVIELENS, "version 0.1's budgets", "--staleness-scale 3.6", must_warn=True)
    crowd = generated("clicks, 24M, no barrier", "clicks", 500, 0.048, "", samples="24M", seeds=3)
    yield from [Trial(crowd), Trial(crowd, "no cache", "--no-cache")]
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
        for cost in 0.0002, 0.001, 0.002, 0.005:
            yield Trial(job, f"max_cost {cost}", f"--max-cost {cost}", seeds)


def trials():
    return [*gate(), *other_jobs(), *controls(), *sweeps()]
