"""Tells weights and optimizers that it is ``save`` or ``resume`` that takes or loads their state dicts."""

from __future__ import annotations

from collections.abc import Callable, Mapping, Sequence
from contextlib import AbstractContextManager
from contextvars import ContextVar
from dataclasses import dataclass, field

from embank import Table
from embank.torch._errors import setting
from embank.torch.tensors._bank import Bank
from embank.torch.tensors._moments import UNKNOWN, moments_of, record_of
from embank.torch.tensors._undrained import is_provisional


@dataclass
class Visit:
    """What ``save`` or ``resume`` learns while it has objects give or take their state dicts.

    A checkpoint holds the rows meanwhile, so nothing reads or writes them.
    """

    moment_of: Callable[[Table], str] | None = lambda _: UNKNOWN
    """What copies are to name. ``None`` once the rows are back, and can be copied."""
    is_resuming: bool = False
    is_strict: bool = True
    """If it is false, the model may have other tables than were saved."""
    may_be_ahead: bool = False
    """Whether the tables may have been trained on since the state dicts were saved."""
    banks: dict[Bank, None] = field(default_factory=dict)
    loaded: dict[Bank, Mapping[str, str] | None] = field(default_factory=dict)
    """The moments that each bank was given, or ``None`` if its rows were accepted as they are."""
    wants_rows: bool = False


_VISIT: ContextVar[Visit | None] = ContextVar("visit", default=None)
current_visit = _VISIT.get


def visiting(visit: Visit) -> AbstractContextManager[Visit]:
    return setting(_VISIT, visit)


def moments_to_save(tables: Sequence[Table]) -> list[str]:
    if (visit := current_visit()) and visit.moment_of:
        return [visit.moment_of(it) for it in tables]
    moments = moments_of(tables)
    for table, moment in zip(tables, moments, strict=True):
        (record := record_of(table)).named.add(moment)
        if is_provisional(moment):
            record.foreign_writes = record.foreign_writes if len(record.named) > 1 else {}
            record.foreign_writes[moment] = table.stats().foreign_writes
    return moments
