"""The jobs of a run, and the settings that the seed gives them."""

from dataclasses import dataclass
from typing import Literal

from testing.audit import oracle

Oracle = Literal["counts", "reference", "calm run"]
"""What a job is judged by. One of several hosts that has a reference is compared with a calm run too."""


@dataclass(frozen=True)
class Kind:
    layout: tuple[int, ...]
    """How many trainers each host has."""
    synchronous: bool
    oracle: Oracle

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


# Three hosts, because a sum of two floats is the same in either order.
KINDS = {
    "leased": Kind((2, 2, 1), True, "counts"),
    "free": Kind((2, 1, 1), False, "counts"),
    "exact": Kind((2, 1, 1), True, "reference"),
    "repeatable": Kind((2, 1, 1), True, "calm run"),
    "joint": Kind((2,), True, "counts"),
    "solo": Kind((3,), True, "reference"),
}

ATTEMPTS_ON_A_COUNTER = 2
"""A counter table has columns for so many attempts. Other tables serve one."""

ADAGRAD_LR = 0.05
ADAGRAD_START = 0.1
"""The accumulator of a table with a reference. From zero, a rounding error could flip a step's sign."""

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
        return 20_000 if self.kind.oracle == "calm run" else oracle.COUNTER_ROWS

    @property
    def bounds(self) -> oracle.Bounds:
        """Of a counter table."""
        return _COUNTERS[(self.seed + self._table_number) % len(_COUNTERS)]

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
