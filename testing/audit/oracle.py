"""Two tables whose rows tell their own history.

In the **counter** table (SGD at rate 1, rows start at zero) every writer owns two columns. An update
adds 1 to the writer's *count* and a small random number to its *tag*. So a row says how many of each
writer's updates it holds, and a loss that hides behind a duplicate still spoils the tag. All sums
stay far below 2^24, where f32 is exact.

The **bulk** table (Adagrad) has one writer, which flushes each update before it makes the next and
always sends the same gradient. So a row's value follows from its version, unless the optimizer's
state has parted from them. It is also large enough to make copies and checkpoints take time.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

WRITERS = 12
"""The most writers in a run. A restarted worker is a new writer."""
COUNTER_ROWS = 1024
HOT_ROWS = 16
BULK_ROWS = 50_000
BULK_DIM = 32

LINEAR_RATE = 2.0**-40
LINEAR_ACCUMULATOR = 2.0**80
LINEAR_UNIT = 2.0**-80
"""Only Adagrad trains in windows. With that rate and accumulator it is exactly SGD at this rate."""


@dataclass(frozen=True)
class Bounds:
    """What the counter table is created with."""

    read_bound: int
    write_bound: int
    adaptive: bool
    slack: float | None = None
    stride: int | None = None

    @property
    def unit(self) -> float:
        """What one update adds to a count."""
        return LINEAR_UNIT if self.stride else 1.0


def ids(rows: NDArray[np.int64]) -> NDArray[np.uint64]:
    """Scatters row numbers over 64 bits. No id is reserved, so 0 and 2^64 - 1 are among them."""
    scattered = rows.astype(np.uint64) * np.uint64(0x9E3779B97F4A7C15)
    return np.where(rows == 1, np.uint64(2**64 - 1), scattered)


def counter_gradients(rows: NDArray[np.int64], tags: NDArray[np.int64], writer: int) -> NDArray[np.float32]:
    """One gradient for each of `rows`. A repeated row is one update: only its first gradient counts."""
    gradients = np.zeros((len(rows), 2 * WRITERS), np.float32)
    gradients[np.unique(rows, return_index=True)[1], writer] = -1
    gradients[:, WRITERS + writer] = -tags
    return gradients


def bulk_value(versions: NDArray[np.int64]) -> NDArray[np.float64]:
    """Where Adagrad at rate 1 takes a zero after so many gradients of -1."""
    steps = 1 / np.sqrt(np.arange(1, versions.max(initial=0) + 1))
    return np.concatenate([[0.0], np.cumsum(steps)])[versions]
