"""Which of a model's calls are looked up as one. That is worked out once for each sequence of modules."""

from __future__ import annotations

from collections.abc import Sequence
from operator import attrgetter
from typing import TYPE_CHECKING, Any, NamedTuple

from embank import _packed
from embank._packed import Packed, Tables
from embank.torch.tensors._lookup import Call

if TYPE_CHECKING:
    from embank.torch.modules._table_module import TableModule

# A model has a few sequences, as for training and for evaluation.
_MOST_PLANS = 8
_TRAITS = attrgetter("_key", "_device")


class Stack(NamedTuple):
    """The calls of one-table modules of one width and device, or else a single call."""

    places: list[int]
    """The positions of its calls among all the calls."""
    tables: Tables | None
    """The tables of all its modules, if there are several."""

    def packs(self, calls: Sequence[Call]) -> Sequence[Packed]:
        """One pack for all of the stack's calls, or the packs of its only call."""
        if self.tables is None:
            return calls[self.places[0]].packs
        return [_packed.join(self.tables, [calls[it].packs[0] for it in self.places])]


def stacks_of(modules: Sequence[TableModule]) -> list[Stack]:
    """The stacks for one call of each of these modules, which must have one client."""
    plans, key = modules[0]._calls.plans, tuple(map(_TRAITS, modules))
    if (stacks := plans.get(key)) is None:
        by_kind: dict[object, list[int]] = {}
        for place, it in enumerate(modules):
            by_kind.setdefault((it._width, it._device) if it._takes_tensor else place, []).append(place)
        stacks = [
            Stack(places, Tables([modules[it].tables[0] for it in places]) if len(places) > 1 else None)
            for places in by_kind.values()
        ]
        if len(plans) == _MOST_PLANS:
            plans.clear()
        plans[key] = stacks
    return stacks


def split_by(
    trait: attrgetter[Any], modules: Sequence[TableModule], calls: Sequence[Call]
) -> list[tuple[Sequence[TableModule], Sequence[Call]]]:
    """The modules that have the same ``trait``, with their calls."""
    traits = list(map(trait, modules))
    if len(kinds := dict.fromkeys(traits)) == 1:
        return [(modules, calls)]
    places = ([at for at, it in enumerate(traits) if it == kind] for kind in kinds)
    return [([modules[at] for at in its], [calls[at] for at in its]) for its in places]
