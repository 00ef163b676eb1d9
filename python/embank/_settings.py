"""The settings of a table: its optimizer, the first values of its rows, and its bounds."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Sgd:
    """`w -= lr * g`, as `torch.optim.SGD` without momentum."""

    lr: float


@dataclass(frozen=True)
class Adagrad:
    """`torch.optim.Adagrad`: one accumulator for each value, which doubles a row's memory."""

    lr: float
    eps: float = 1e-10
    initial_accumulator: float = 0.0


@dataclass(frozen=True)
class RowwiseAdagrad:
    """Adagrad with one accumulator for each row, which grows by the mean of `g * g`."""

    lr: float
    eps: float = 1e-10
    initial_accumulator: float = 0.0


@dataclass(frozen=True)
class Adam:
    """Lazy Adam, as `torch.optim.SparseAdam`, but each row corrects its bias by its own steps."""

    lr: float = 1e-3
    betas: tuple[float, float] = (0.9, 0.999)
    eps: float = 1e-8


@dataclass(frozen=True)
class Zeros:
    """Rows start at zero."""


@dataclass(frozen=True)
class Uniform:
    """Rows start uniform in `[low, high)`, as a function of the seed and the id alone."""

    low: float
    high: float
    seed: int = 0


@dataclass(frozen=True)
class Normal:
    """Rows start normally distributed, as a function of the seed and the id alone."""

    mean: float = 0.0
    std: float = 1.0
    seed: int = 0


Optimizer = Sgd | Adagrad | RowwiseAdagrad | Adam
Init = Zeros | Uniform | Normal


@dataclass(frozen=True)
class TableInfo:
    """The settings that a table has on the cluster, the same for every worker."""

    name: str
    dim: int
    optimizer: Optimizer = RowwiseAdagrad(lr=0.05)
    init: Init = Zeros()
    read_bound: int = 32_000
    write_bound: int = 64
    adaptive: bool = True
    staleness_scale: float | None = None
    window_rows: int = 1 << 20


@dataclass(frozen=True)
class CacheSettings:
    """The settings that each worker chooses for itself. `Client.table` explains them."""

    max_read_delay: float
    flush_interval: float
    cache_bytes: int
    wire: str
