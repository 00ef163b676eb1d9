"""The jobs of a run, and the settings that the seed gives them."""

from dataclasses import dataclass, replace
from typing import Literal

import numpy as np

import embank
from testing.audit import oracle, workers

Oracle = Literal["counts", "reference", "calm run", "tally"]
"""What a job is judged by. One of several hosts that has a reference is compared with a calm run too."""


@dataclass(frozen=True)
class Kind:
    layout: tuple[int, ...]
    """How many trainers each host has."""
    synchronous: bool
    oracle: Oracle
    wire: Literal["int8"] | None = None
    retention: embank.Retention | None = None
    in_windows: bool = False
    """Its trainers sum through files, so they must share a machine."""

    @property
    def is_brief(self) -> bool:
        """Whether its lookups are recorded only as digests, so that they can be large."""
        return self.oracle in ("calm run", "tally")

    @property
    def forgets(self) -> bool:
        """Whether its table loses rows."""
        return self.retention is not None and self.retention.ttl is not None

    @property
    def is_solo(self) -> bool:
        return len(self.layout) == 1

    @property
    def hosts_meet(self) -> bool:
        """Whether it is a synchronous job in the sense of the promises."""
        return self.synchronous and not self.is_solo

    @property
    def is_repeated(self) -> bool:
        return self.hosts_meet and self.oracle != "counts"


_FADING = embank.Retention(min_count=2, ttl=3.0, max_rows=oracle.COUNTER_ROWS * 3 // 4)

# Three hosts, because a sum of two floats is the same in either order.
KINDS = {
    "leased": Kind((2, 2, 1), True, "counts"),
    "free": Kind((2, 1, 1), False, "counts"),
    "exact": Kind((2, 1, 1), True, "reference"),
    "repeatable": Kind((2, 1, 1), True, "calm run"),
    "joint": Kind((2,), True, "counts"),
    "solo": Kind((3,), True, "reference"),
    "fading": Kind((2, 1, 1), True, "counts", retention=_FADING),
    "fading_free": Kind((2, 1), False, "counts", retention=_FADING),
    "admitting": Kind((1, 2, 1), True, "calm run", "int8", embank.Retention(min_count=2)),
    "rough": Kind((2, 1), False, "tally"),
    "windowed": Kind((2, 1, 1), True, "calm run", in_windows=True),
    "windowed_counts": Kind((2, 1, 1), True, "counts", in_windows=True),
}

ATTEMPTS_ON_A_COUNTER = 2
"""A counter table has columns for so many attempts. Other tables serve one."""

ADAGRAD_LR = 0.05
ADAGRAD_START = 0.1
"""The accumulator of a table with a reference. From zero, a rounding error could flip a step's sign."""

_STRIDES = (4, 16, 2, 8)

# The slacks are large because SGD at rate 1 would otherwise get no leases.
_COUNTERS = [
    oracle.Bounds(read_bound=32, write_bound=16, adaptive=True, slack=4.0),
    oracle.Bounds(read_bound=4, write_bound=8, adaptive=False),
    oracle.Bounds(read_bound=128, write_bound=64, adaptive=True, slack=2.0),
    oracle.Bounds(read_bound=16, write_bound=6, adaptive=False),
]


@dataclass(frozen=True)
class Attempt:
    """One life of a job. Everything that its trainers do follows from this and their places in it."""

    job: str
    number: int
    seed: int
    load_factor: float
    calm: bool = False
    """Whether this is the repetition, on a cluster that nothing disturbs."""
    late_host: int | None = None
    """Its first trainer lingers after step 0."""

    @property
    def kind(self) -> Kind:
        return KINDS[self.job]

    @property
    def name(self) -> str:
        return f"{'calm-' * self.calm}{self.job}-{self.number}"

    @property
    def places(self) -> list[tuple[int, int]]:
        return [(host, each) for host, size in enumerate(self.kind.layout) for each in range(size)]

    def who(self, host: int, trainer: int) -> str:
        """A dot makes a name part of another: see `record.is_part_of`."""
        return f"{self.name}.host{host}.trainer{trainer}"

    @property
    def table(self) -> str:
        return f"{self.job}-table-{self._table_number}"

    @property
    def rows(self) -> int:
        return {"calm run": 20_000, "tally": 500_000}.get(self.kind.oracle, oracle.COUNTER_ROWS)

    @property
    def storage(self) -> Literal["f32", "int16"]:
        return "int16" if self.job == "repeatable" and self.seed % 4 >= 2 else "f32"

    def key(self, place: tuple[int, int] | None) -> list[int]:
        """Seeds all that a trainer, or the onlooker, draws."""
        return [self.seed, self.number, *(place or (99, 99))]

    def batch(self, place: tuple[int, int] | None, number: int) -> workers.Rows:
        draw = np.random.default_rng([*self.key(place), number])
        if not self.kind.is_brief:
            return workers.draw_rows(draw, number)
        size = int(256 * min(self.load_factor, 64))
        return (self.rows ** draw.random(size)).astype(np.int64) - 1  # The skew is Zipf's.

    @property
    def bounds(self) -> oracle.Bounds:
        """Of a counter table."""
        bounds = _COUNTERS[(self.seed + self._table_number) % len(_COUNTERS)]
        if not self.kind.in_windows:
            return bounds
        fitting = [it for it in _STRIDES if 2 * it <= min(bounds.read_bound, bounds.write_bound)]
        # So large a slack would leave no row hot.
        return replace(bounds, slack=None, stride=fitting[self.seed // len(_COUNTERS) % len(fitting)])

    @property
    def stride(self) -> int | None:
        """Of a table that does not count."""
        return _STRIDES[(self.seed + self.number) % len(_STRIDES)] if self.kind.in_windows else None

    @property
    def unit(self) -> float:
        """What the table's values are divided by before they are recorded."""
        return self.bounds.unit if self.kind.oracle == "counts" else 1.0

    @property
    def has_intruder(self) -> bool:
        """Whether a client outside the job writes its table too, so that only the clock keeps R."""
        return self.kind.oracle == "counts" and not self.bounds.adaptive

    def column(self, place: tuple[int, int] | None) -> int | None:
        """A trainer's columns in a counter table, or the onlooker's."""
        if self.kind.oracle != "counts" or not (place or self.has_intruder):
            return None
        first = self.number % ATTEMPTS_ON_A_COUNTER * (oracle.WRITERS // ATTEMPTS_ON_A_COUNTER)
        return first + (self.places.index(place) if place else len(self.places))

    @property
    def timeout(self) -> float:
        """Mostly shorter than a fault, so that calls raise and are made again."""
        return 60.0 if self.calm or (self.kind.oracle == "calm run" and self.seed % 2) else 1.5

    @property
    def _table_number(self) -> int:
        return self.number // ATTEMPTS_ON_A_COUNTER if self.kind.oracle == "counts" else self.number
