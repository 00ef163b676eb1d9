"""What a run is to do."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from pathlib import Path

from testing.audit import oracle

_BOUNDS = [
    oracle.Bounds(read_bound=32, write_bound=4, adaptive=False),
    oracle.Bounds(read_bound=256, write_bound=16, adaptive=False),
    oracle.Bounds(read_bound=4, write_bound=1, adaptive=False),
    oracle.Bounds(read_bound=128, write_bound=8, adaptive=False),
]


@dataclass(frozen=True)
class Plan:
    out: Path
    seed: int
    scenarios: Sequence[str]
    load_factor: float = 1.0
    background_workers: int = 0
    planted: str | None = None
    jobs: Sequence[str] = ()
    """The declared jobs that train beside the other workers."""
    retention: bool = False
    """Whether the table of `fleeting.py` is trained too, and the readers of `deltas.py` run."""
    large_rows: int = 0
    """The size of the table of `large.py`, if there is to be one."""
    memory_mib: int = 0
    """Each server's `--memory`, if it is to be too little for all rows."""
    tolerate: int = 1
    """How many machines the cluster is set to lose at once."""
    full_copies: int = 2
    """How many holders of a shard keep its rows in memory. A further one is an archive."""

    @property
    def servers(self) -> int:
        """Enough to rebuild every copy after as many losses as the cluster tolerates."""
        return 2 + 2 * self.tolerate

    @property
    def bounds(self) -> oracle.Bounds:
        """Adaptive clients that share a table hold little back, so they get only one seed in eight."""
        return replace(_BOUNDS[self.seed % len(_BOUNDS)], adaptive=self.seed % 8 == 5)

    @property
    def is_secured(self) -> bool:
        """Whether every link between embank's processes has TLS and a token, as in two runs of five."""
        return self.seed % 5 >= 3
