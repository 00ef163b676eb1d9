"""What a run is to do."""

from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path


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

    @property
    def is_secured(self) -> bool:
        """Whether every link between embank's processes has TLS and a token, as in two runs of five."""
        return self.seed % 5 >= 3
