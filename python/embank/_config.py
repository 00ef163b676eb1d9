"""The settings of a table (optimizer, initialiser, staleness and retention), and of a client's cache."""

from dataclasses import dataclass
from typing import Literal

from embank import _native

# Rust owns the defaults, so that Python, the command line and the benchmark agree on them.
DEFAULTS = _native.defaults()

Storage = Literal["f32", "int16"]

_NO_DECAY = float("0")  # No literal, which a caller's 0.0 might share.


def is_left_out(optimizer: object, key: str) -> bool:
    """Whether `eps` or `weight_decay` is the class's own default object, and not a number equal to it."""
    return key in ("eps", "weight_decay") and getattr(optimizer, key) is getattr(type(optimizer), key)


class _Tunable:
    def __getstate__(self) -> dict[str, object]:
        """What was left out stays so in another process, which finds the class's default in its place."""
        return {key: value for key, value in vars(self).items() if not is_left_out(self, key)}


@dataclass(frozen=True)
class Sgd(_Tunable):
    """`w -= lr * g`, as `torch.optim.SGD` without momentum.

    `weight_decay`, here and in the other optimizers, adds `weight_decay * w` to a row's gradient, as PyTorch
    does. But PyTorch decays every row in every step, and embank decays a row only in the steps in which it
    has a gradient, once in each. In a job of several hosts, a step in which two of them used a row may count
    twice, if one has to send that row before its lease ends.
    """

    lr: float
    # Off by default: see `Optimizer` in crates/rows/src/optimizer.rs.
    weight_decay: float = _NO_DECAY


@dataclass(frozen=True)
class Adagrad(_Tunable):
    """`torch.optim.Adagrad`: one accumulator for each value, which doubles a row's memory."""

    lr: float
    eps: float = DEFAULTS["adagrad_eps"]
    initial_accumulator: float = DEFAULTS["initial_accumulator"]
    # Off by default: see `Optimizer` in crates/rows/src/optimizer.rs.
    weight_decay: float = _NO_DECAY


@dataclass(frozen=True)
class RowwiseAdagrad(_Tunable):
    """Adagrad with one accumulator for each row, which grows by the mean of `g * g`."""

    lr: float
    eps: float = DEFAULTS["adagrad_eps"]
    initial_accumulator: float = DEFAULTS["initial_accumulator"]
    # Off by default: see `Optimizer` in crates/rows/src/optimizer.rs.
    weight_decay: float = _NO_DECAY


@dataclass(frozen=True)
class Adam(_Tunable):
    """Lazy Adam, as `torch.optim.SparseAdam`, but each row corrects its bias by its own steps.

    `SparseAdam` adds `eps` before it corrects the bias, and `torch.optim.Adam` afterwards. `corrects_eps`
    chooses the second, and `embank.torch.convert` sets it for `step_all_rows`. Without `corrects_bias`, you
    multiply each step's rate by `sqrt(1 - beta2**step) / (1 - beta1**step)`, as `embank.torchrec` does.
    """

    lr: float = 1e-3
    betas: tuple[float, float] = DEFAULTS["adam_betas"]
    eps: float = DEFAULTS["adam_eps"]
    # Off by default: see `Optimizer` in crates/rows/src/optimizer.rs.
    weight_decay: float = _NO_DECAY
    # Off by default: see `Optimizer::Adam` in crates/rows/src/optimizer.rs.
    corrects_eps: bool = False
    corrects_bias: bool = True


@dataclass(frozen=True)
class Ftrl:
    """FTRL-Proximal (McMahan and others, 2013), which triples a row's memory. `lr` is the paper's alpha.

    `l1` and `l2` are penalties on the sum of all steps' losses, and `l1` makes values exactly zero. Without
    them it is `Adagrad`, with `beta` as its `eps`. A row starts from its first values, where the paper's
    start from zero. A solo client sends every gradient at once, so its cache saves only reads.
    """

    lr: float
    # Both penalties are off by default: see `Optimizer` in crates/rows/src/optimizer.rs.
    l1: float = 0.0
    l2: float = 0.0
    beta: float = DEFAULTS["adagrad_eps"]
    initial_accumulator: float = DEFAULTS["initial_accumulator"]


@dataclass(frozen=True)
class Zeros:
    """Rows start at zero. A model that multiplies one row by another cannot learn from there."""


@dataclass(frozen=True)
class Uniform:
    """Rows start uniform in `[low, high)`. The seed is as for `Normal`."""

    low: float
    high: float
    seed: int | None = None


@dataclass(frozen=True)
class Normal:
    """Rows start normally distributed, as a function of the seed and the id alone.

    Without a seed, a new table derives one from its name, so that tables differ and runs repeat.
    A table that exists keeps its own.
    """

    mean: float = 0.0
    std: float = 1.0
    seed: int | None = None


Optimizer = Sgd | Adagrad | RowwiseAdagrad | Adam | Ftrl
Init = Zeros | Uniform | Normal


@dataclass(frozen=True)
class Staleness:
    """How far a worker's cached copy of a row may fall behind the server's row.

    These limits belong to the table, so they hold for every worker. They can be changed between
    training runs, by giving `Client.table` new ones.

    Attributes:
        slack: How long the hosts of a job may add up a mature row's gradients before the row takes a step.
            More saves traffic and costs quality, and 0 is exact, synchronous training. By default it is 0.045
            under both kinds of Adagrad, and otherwise no row waits. Shards suspend that default while a
            synchronous job's gradients show harm, but never a slack that you give. An explicit 0, or a bound
            that implies it, also makes the exact `wire` the default. A job of one host is exact in any case.
        read_bound: The most optimizer steps that a row returned by `lookup` may lack.
        write_bound: The most updates of one row that a trainer may hold unacknowledged.
        adaptive: Whether young and rare rows are held to tighter limits, which protects the model's
            quality. If false, the two bounds alone apply, unless `slack` is 0.
        stride: The most steps that a synchronous job may take between two rounds of a shard: 2, 4, 8 or 16.
            With 0 every step has a round. The default lets embank choose, which for now is the same as 0.
    """

    # For the modes that are off by default, here and in `adaptive`, see `Staleness` in
    # crates/wire/src/staleness.rs.
    slack: float | None = DEFAULTS["slack"]
    read_bound: int = DEFAULTS["read_bound"]
    write_bound: int = DEFAULTS["write_bound"]
    adaptive: bool = DEFAULTS["adaptive"]
    stride: int | None = DEFAULTS["stride"]


@dataclass(frozen=True)
class Retention:
    """Which rows a table keeps, so that it stays bounded while new ids arrive. See `docs/guide/retention.md`.

    An id that has no row reads as the table's `init`. The default keeps every row for ever. These limits
    belong to the table, and can be changed while it trains, by giving `Client.table` new ones.

    A change is in force when `Client.table` returns, which takes up to 3 s for a `min_count`. If a shard is
    silent, the call raises `Unavailable`, but the change is stored.

    Occurrences are counted exactly, over all hosts. `overwrite`, imports and restores need no admission. A
    table counts up to four ids for each of its rows, and at least 65,536 on each shard. Beyond that, or after
    `ttl`, the oldest counts start from zero again.

    A `ttl` that is set later goes by the ages that rows already have. If a host comes back after expiry has
    stopped waiting for it, `Stats.updates_overtaken` counts its late updates. If they are between a minute
    and `ttl` old, it gets `UpdatesLost`, which ends a job of several hosts. Otherwise it gets a
    `StalenessWarning`. The report is cautious: the rows that expired may all have been others. A gradient
    is as old as the lookup that it was computed from. Expiry waits for one that is carried past its table's
    next step until it is a `ttl` old, and then counts it in the same way, with a warning.

    Each shard keeps an equal share of `max_rows`. When it has more, it removes the excess and a sixteenth of
    its share, in order of idleness divided by occurrences. A row's idleness is how many rows the table has
    been sent since its last update, so a stall adds nothing. Updates wait only once a shard is over its share
    by half, or by 65,536 rows if that is more.
    A limit that is added later takes a few seconds to start.

    A row's version keeps rising through removals. `version % 2**36` is the number of steps that its present
    row has taken, and 0 for an id without a row.

    Attributes:
        min_count: An id gets a row once it has occurred this often in updates. Its updates before that make
            no row. Except under `Sgd`, their largest few values are added to the update that does.
        ttl: A row is removed once it has had no update for this many seconds. Lookups do not count, and rows
            do not age while nobody trains their table.
        max_rows: When the table has more rows than this, those that are rare and long unused are removed.
    """

    # All three are off by default: see `Retention` in crates/wire/src/retention.rs.
    min_count: int = 1
    ttl: float | None = None
    max_rows: int | None = None


@dataclass(frozen=True)
class CacheConfig:
    """How a client caches rows and gradients. Each worker chooses its own, in `connect` or `local`.

    Attributes:
        bytes: The memory for all of the client's tables together, as a number or as text such as
            `"8GiB"`. 0 turns caching off.
        wire: How rows and gradients travel. `"f32"` is exact. `"int8"` sends about a quarter of the
            bytes, with unbiased rounding. `"compact"` sends about a third of that, for more CPU: it
            predicts rows from each other, and gives small gradients fewer bits. By default it is `"f32"`
            where training is meant to be exact (on one host, or with `slack=0`), and `"compact"` otherwise.
        max_read_delay: Other workers' updates count against the read bound once they are this many
            seconds old. With 0, every lookup checks its rows with the servers.
        flush_interval: Every buffered gradient is sent within this many seconds, except in a synchronous
            job of several hosts, which sends it within `write_bound` steps.
        shared: Which ranks `embank.torch.Optimizer` declares as one host, with one cache and so one `bytes`.
            With `None`, those on one machine. With `False`, each rank is a host. With a name, those on one
            machine that give that name. `Client.job` is told its hosts, and ignores this.
            See `docs/guide/jobs.md`.
        threads: How many threads a cache has, up to one for each shard. By default a quarter of the machine's
            cores, and at most four for each trainer. A shared cache has what its first trainer asks for.
            No result depends on it.

    Under `"compact"`, the error of each float of a gradient is about 10% of the step's typical one-sample
    gradient, as root mean squares. A column that is exactly zero gets that error too, unless its whole row is
    zero. Rows with nearly the same gradient, as in a bag, may share one error. A gradient that is far smaller
    than the others may be decoded as zero, and is otherwise scaled up to keep the mean. That happens only
    under SGD, and under row-wise Adagrad to rows whose gradients are usually of ordinary size. Any other
    gradient's error is also at most about a tenth of its own size. Floats beyond 1e14 saturate, and a row
    whose floats are all under 1e-22 counts as zeros.

    A row that is looked up under `"compact"` is off by about 9% of its length if it serves one sample, and by
    less if it serves more. That is 1% under SGD, and 3% for a row that a solo job's cache keeps. Such a cache
    steps its copy, which keeps the error that it was read with, so it reads the row again, exactly, once the
    copy has lost a fifth of its length.

    These figures are for rows of 64 floats or more, and shrink in proportion for narrower ones. Rows of fewer
    than 8 floats, or more than 1,024, are sent as finely as under `"int8"`.
    """

    bytes: int | str = DEFAULTS["bytes"]
    # For the wires that are off by default, see `CacheConfig` in crates/cache/src/config.rs.
    wire: Literal["f32", "int8", "compact"] | None = DEFAULTS["wire"]
    max_read_delay: float = DEFAULTS["max_read_delay"]
    flush_interval: float = DEFAULTS["flush_interval"]
    # Separate caches, with `False` or with names, are off by default. Gain: ranks of one machine need no
    # common agent, or play several hosts. Not measured.
    # Why off: sharing saves traffic. In an earlier design, 64 workers on 8 hosts moved 0.64 of the rows that
    # 64 separate caches did, on `clicks`.
    # Turn on: to compare with separate caches, or to try a job of several hosts on one machine.
    # Journal: journal/design/host-cache.md.
    shared: str | Literal[False] | None = None
    threads: int | None = None


@dataclass(frozen=True)
class TableInfo:
    """The settings that a table has on the cluster, the same for every worker."""

    name: str
    dim: int
    optimizer: Optimizer
    init: Init
    staleness: Staleness
    retention: Retention = Retention()
    storage: Storage = "f32"

    @property
    def read_bound(self) -> int:
        """Short for `staleness.read_bound`."""
        return self.staleness.read_bound

    @property
    def write_bound(self) -> int:
        """Short for `staleness.write_bound`."""
        return self.staleness.write_bound

    @property
    def adaptive(self) -> bool:
        """Short for `staleness.adaptive`."""
        return self.staleness.adaptive

    @property
    def slack(self) -> float | None:
        """Short for `staleness.slack`."""
        return self.staleness.slack
