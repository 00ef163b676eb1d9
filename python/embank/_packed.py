"""A step's calls for the PyTorch layer, whose cost in Python does not grow with the tables.

The tables of one width go together as `Tables`, and one call's ids for them as a `Packed`. Its rows are each
table's distinct ids in order of first occurrence, one table's after another. Rows and gradients are matrices
in memory that the cache shares. That is used again once no array refers to it and the cache has done with it.

Separate modules each have a pack, and `join` makes one of those, whose *parts* they are.

A lookup leaves its date in its pack, a merged pack has the oldest of its parts' dates, and `push` hands that
to the cache. That is how expiry knows the age of a gradient.
"""

from collections.abc import Iterator, Sequence
from typing import TYPE_CHECKING, Any

from embank import _native
from embank._batch import Values
from embank._native import Packed, Slot, add_up, adjoin, join, merge, pack, slot_of, stack_indices
from embank._native import pool as gather
from embank._native import sum_rows as sum_by_row
from embank._table import Table

if TYPE_CHECKING:
    from embank._client import Client
    from embank._job import Job

__all__ = [
    "Packed",
    "Slot",
    "Tables",
    "add_up",
    "adjoin",
    "announce",
    "buffer",
    "fetch",
    "gather",
    "join",
    "merge",
    "pack",
    "push",
    "slot_of",
    "stack_indices",
    "sum_by_row",
    "verdict",
]


class Tables:
    """Some tables of one width and one client."""

    def __init__(self, tables: Sequence[Table]) -> None:
        self.tables, self.client = tuple(tables), tables[0].client
        self._opened: tuple[object, _native.OpenTables] | None = None

    def __reduce__(self) -> tuple[Any, ...]:
        return Tables, (self.tables,)

    def _open(self) -> _native.OpenTables:
        if self._opened is None or self._opened[0] is not self.client._last_reopening:
            self._opened = self.client._last_reopening, _native.OpenTables([it._open() for it in self.tables])
        return self._opened[1]


def announce(packs: Sequence[Packed], steps_ahead: int) -> None:
    """`Client.prefetch_many`, on another thread. Any error is left to the lookup or the step."""
    _native.announce(packs, steps_ahead)


def fetch(packs: Sequence[Packed], for_training: bool, threads: int = 1) -> list[Values]:
    """Each pack's rows, as by `Client.lookup_many` or else `read_many`. They never change.

    They lie side by side, and nothing has copied them, if the same packs were announced together.
    """
    if not packs:
        return []
    return packs[0].tables.client._restores.following(
        _pairs(packs), lambda: _native.fetch_packed(packs, not for_training, threads)
    )


def buffer(tables: Tables, floats: int) -> Values:
    """Room for gradients that `push` hands over without a copy."""
    return tables._open().buffer(floats)


def push(
    client: "Client",
    job: "Job | None",
    gradients: Sequence[tuple[Packed, Values, Values | float]],
    *,
    divisor: float = 1,
    largest: float | None = None,
    objection: bool | None = None,
    is_tentative: bool = False,
    receipts: list[None] | None = None,
) -> None:
    """`Job.step`, or without a job `Client.update_many`.

    Args:
        client: That of the tables.
        job: The job that they are in.
        gradients: Packs of different tables, their rows' gradients, and a rate for all their tables or for
            each. What lies in a `buffer` or comes from `sum_by_row` is not copied, and must never change.
        divisor: The cache divides the gradients by this.
        largest: The largest magnitude among them, if it is known.
        objection: In a job, whether this trainer objects to the step. One objection voids it for all trainers
            of all hosts: see `verdict`. In any one step either all trainers give `None`, or none does.
        is_tentative: Whether no row may change until this trainer has confirmed the step, with `verdict`.
            It needs a synchronous job of several hosts, and an `objection` that is not `None`.
        receipts: Without a job, it gets an item if they were accepted, whatever is raised.
    """
    if objection:
        gradients = ()
    updates = client._prepare(
        (table for table, _ in _pairs([it[0] for it in gradients])),
        lambda: _native.packed_updates(gradients, 1 / divisor, largest),
    )
    if job:
        job._check_open()
        job._step.hand_over(updates, objection, is_tentative)
    else:
        client._update(updates, [] if receipts is None else receipts)


def verdict(job: "Job", confirms: bool = True) -> bool:
    """Whether this trainer's latest step is void. It waits for the trainers that could still object.

    Unless it `confirms` a tentative step, it withdraws that, and raises `JobEnded`.
    """
    return job._native.is_step_void(confirms)


def _pairs(packs: Sequence[Packed]) -> Iterator[tuple[Table, None]]:
    return ((table, None) for it in packs for table in it.tables.tables)
