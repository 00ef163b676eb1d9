"""The optimizer's parameter groups: those of its dense optimizer, and one for each table."""

from __future__ import annotations

import operator
from contextlib import suppress
from typing import Any

import torch

Group = dict[str, Any]

_PARAMETERS = operator.itemgetter("params")


class Groups:
    """One list of both kinds, which follows the dense optimizer's own. That follows it in turn.

    Schedulers know a group by its place, and users the newest by its being last. So the tables' groups stay
    behind the dense ones that were there at first, and later ones come after them.

    A table's weight is in its own group unless a dense group has it. A frozen one is in none, so that it can
    be added in a new group like any parameter. If it gets a gradient without that, it joins its own group.
    """

    def __init__(self, weights: dict[torch.Tensor, int]) -> None:
        """Each of the ``weights`` comes with the number of its first table."""
        self._weights, self._placed = weights, set[torch.Tensor]()
        self._homeless: list[torch.Tensor] = []
        self._sizes: list[tuple[int, int]] = []
        self.tables: list[Group] = []
        self.first_table = 0
        self._dense: torch.optim.Optimizer | None = None
        self._is_complete = False
        self._all: list[Group] = []
        self._as_given_out: list[Group] = []

    def complete(self, dense: torch.optim.Optimizer | None) -> None:
        """Is called once every table has its group."""
        self.get()
        self._dense, self._is_complete = dense, True
        self.first_table = len(dense.param_groups) if dense else 0
        self._place([it for it in self._weights if it.requires_grad])

    def added_later(self) -> list[Group]:
        return list(self._dense.param_groups)[self.first_table :] if self._dense else []

    def _place(self, trained: list[torch.Tensor]) -> None:
        held = {it for group in self._dense.param_groups for it in group["params"]} if self._dense else ()
        known = self._placed.union(trained)
        self._homeless = [it for it in self._weights if not (it in held or it in known)]
        if (placed := self._placed.union(trained).difference(held)) != self._placed:
            self._placed = placed
            for number, group in enumerate(self.tables):
                group["params"] = [it for it, its in self._weights.items() if its == number and it in placed]

    def get(self) -> list[Group]:
        """The very objects, so that whatever a scheduler sets reaches the dense optimizer."""
        ours, before = self._all, self._as_given_out
        if len(ours) != len(before) or any(map(operator.is_not, ours, before)):
            self._all = list(before)  # If the change is refused, it is also undone.
            self.set(ours)
        if self._is_complete:
            # Only a weight that was frozen, or that a dense group has had, can need a new place.
            sizes = (
                [(id(it["params"]), len(it["params"])) for it in self._dense.param_groups]
                if self._dense
                else []
            )
            if sizes != self._sizes or any(it.grad is not None for it in self._homeless):
                self._sizes = sizes
                self._place([it for it in self._weights if it.grad is not None])
        dense = self._dense.param_groups if self._dense else []
        ours[:] = self._as_given_out = dense[: self.first_table] + self.tables + dense[self.first_table :]
        self._all = ours
        return ours

    def set(self, groups: list[Group]) -> None:
        tables, dense = [it for it in groups if "table" in it], [it for it in groups if "table" not in it]
        if self._is_complete and [it["table"] for it in tables] != [it["table"] for it in self.tables]:
            raise ValueError(
                "the tables' parameter groups cannot be removed or reordered. To leave a table's rows as "
                "they are, call requires_grad_(False) on its module."
            )
        if self._dense:
            self._dense.param_groups = dense
        elif dense:
            raise ValueError("only an Optimizer that was given `dense` takes other parameters")
        self.tables, self.first_table = tables, first_table_in(groups)


class Seen:
    """Tells whether any parameter group has changed since the last look, far quicker than reading them."""

    def __init__(self) -> None:
        self._before: object = None

    def has_changed(self, groups: list[Group], *more: object) -> bool:
        now = groups, list(map(len, map(_PARAMETERS, groups))), more
        with suppress(RuntimeError):  # Tensors that are not the same may refuse to be compared.
            if now == self._before:
                return False
        # A rate that is a tensor or an array may change in place.
        is_plain = all(isinstance(it.get("lr", 0), int | float | None) for it in groups)
        self._before = (list(map(dict, groups)), *now[1:]) if is_plain else None
        return True


def first_table_in(groups: list[Group]) -> int:
    return next((place for place, group in enumerate(groups) if "table" in group), 0)
