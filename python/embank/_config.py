"""The settings of a table (optimizer, initialiser and staleness), and those of a client's cache."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Literal

from embank import _native

# Rust owns the defaults, so that Python, the command line and the benchmark agree on them.
DEFAULTS = _native.defaults()


@dataclass(frozen=True)
class Sgd:
    """`w -= lr * g`, as `torch.optim.SGD` without momentum."""

    lr: float


@dataclass(frozen=True)
class Adagrad:
    """`torch.optim.Adagrad`: one accumulator for each value, which doubles a row's memory."""

    lr: float
    eps: float = DEFAULTS["adagrad_eps"]
    initial_accumulator: float = DEFAULTS["initial_accumulator"]


@dataclass(frozen=True)
class RowwiseAdagrad:
    """Adagrad with one accumulator for each row, which grows by the mean of `g * g`."""

    lr: float
    eps: float = DEFAULTS["adagrad_eps"]
    initial_accumulator: float = DEFAULTS["initial_accumulator"]


@dataclass(frozen=True)
class Adam:
    """Lazy Adam, as `torch.optim.SparseAdam`, but each row corrects its bias by its own steps."""

    lr: float = 1e-3
    betas: tuple[float, float] = DEFAULTS["adam_betas"]
    eps: float = DEFAULTS["adam_eps"]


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


Optimizer = Sgd | Adagrad | RowwiseAdagrad | Adam
Init = Zeros | Uniform | Normal


@dataclass(frozen=True)
class Staleness:
    """How far a worker's cached copy of a row may fall behind the server's row.

    These limits belong to the table, so they hold for every worker. They can be changed between
    training runs, by giving `Client.table` new ones.

    Attributes:
        read_bound: The most updates that a row returned by `lookup` may lack.
        write_bound: The most updates of one row that a worker may hold unacknowledged.
        adaptive: Whether new and very hot rows are held to tighter limits, which protects the model's
            quality. If false, the two bounds alone apply.
        max_cost: The share of the loss that staleness may cost, over all of a job's tables: 0.001 is
            0.1%. The tighter limits start small, and are steered until the measured cost is this. That
            needs the loss: pass it to `Optimizer.step` or `Table.update`.
        warmup_rounds: A new table's learning rate rises evenly to its full value over this many steps.
            Set it to about 60 if dozens of workers start the table without waiting for each other.
        staleness_scale: A fixed factor for the tighter limits, in place of steering by `max_cost`. A
            larger value saves traffic and costs quality.
        window_rows: Gradients that were computed from the same version of a row are merged into one
            optimizer step, if they arrive before the shard has been pushed this many more rows.
            0 turns merging off.
        tuning: For experiments: new values for the constants of the adaptive rules, by name. They are
            listed in `crates/staleness/src/tuning.rs`, and may change from one release to the next.
    """

    read_bound: int = DEFAULTS["read_bound"]
    write_bound: int = DEFAULTS["write_bound"]
    adaptive: bool = DEFAULTS["adaptive"]
    staleness_scale: float | None = DEFAULTS["staleness_scale"]
    window_rows: int = DEFAULTS["window_rows"]
    max_cost: float = DEFAULTS["max_cost"]
    warmup_rounds: int = DEFAULTS["warmup_rounds"]
    tuning: Mapping[str, float] = field(default_factory=dict, hash=False)


@dataclass(frozen=True)
class CacheConfig:
    """How a client caches rows and gradients. Each worker chooses its own, in `connect` or `local`.

    Attributes:
        bytes: The memory for all of the client's tables together, as a number or as text such as
            `"8GiB"`. 0 turns caching off.
        wire: How rows and gradients travel. `"f32"` is exact. `"int8"` sends about a quarter of the
            bytes, with unbiased rounding. `"compact"` sends about a third of that, for more CPU: it
            predicts rows from each other, and gives small gradients fewer bits.
        max_read_delay: Other workers' updates count against the read bound once they are this many
            seconds old. With 0, every lookup checks its rows with the servers.
        flush_interval: Every buffered gradient is sent within this many seconds.
        shared: Whether the trainers on one host share one cache, and so one `bytes`. With `None`, the ranks
            that `torchrun` or Ray has started for this job do. With `False`, this client never does. With a
            name, so do all of this user's clients that give that name. Either way they must use the same
            cluster and equal settings. See `docs/shared-cache.md`.
    """

    bytes: int | str = DEFAULTS["bytes"]
    wire: Literal["f32", "int8", "compact"] = DEFAULTS["wire"]
    max_read_delay: float = DEFAULTS["max_read_delay"]
    flush_interval: float = DEFAULTS["flush_interval"]
    shared: str | Literal[False] | None = None


@dataclass(frozen=True)
class TableInfo:
    """The settings that a table has on the cluster, the same for every worker."""

    name: str
    dim: int
    optimizer: Optimizer
    init: Init
    staleness: Staleness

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
    def staleness_scale(self) -> float | None:
        """Short for `staleness.staleness_scale`."""
        return self.staleness.staleness_scale

    @property
    def window_rows(self) -> int:
        """Short for `staleness.window_rows`."""
        return self.staleness.window_rows
