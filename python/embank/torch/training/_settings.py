"""The rows take only a rate from their optimizer. This reports other settings that were meant for them."""

from __future__ import annotations

import math
import warnings
from collections.abc import Sequence
from typing import Any
from weakref import WeakKeyDictionary, WeakSet

import torch
from torch.optim.lr_scheduler import ReduceLROnPlateau

from embank import Adam, Sgd, Table
from embank.torch import _patches
from embank.torch._errors import LEAVE_IT_OUT, WeightError
from embank.torch.tensors._weight import Weight
from embank.torch.training._groups import Group

_MOMENTA = "momentum", "betas"
_under_plateaus = WeakSet[torch.optim.Optimizer]()


class Settings:
    """Compares each table's parameter group with its rule, and with the dense group that holds its weight."""

    def __init__(self, tables: Sequence[Table], groups: list[Group]) -> None:
        self._rules = {it.name: it.optimizer for it in tables}
        self._decaying = {it.name for it in tables if getattr(it.optimizer, "weight_decay", 0)}
        self._first_groups = {it["table"]: it | {"lr": float(it["lr"])} for it in groups}
        self._first_rates: WeakKeyDictionary[torch.optim.Optimizer, dict[int, float]] = WeakKeyDictionary()
        self._changed, self._scheduled = set[str](), set[str]()
        """The tables whose user has given them another rate, and those that have a scheduler."""
        self._has_warned = False
        self._last_rates: WeakKeyDictionary[object, dict[str, tuple[float, float]]] = WeakKeyDictionary()
        """For each dense optimizer and table: the rate of the group that holds it, and its own."""
        self._moving = set[str]()
        """The tables whose rate has changed between two steps."""
        _patches.PLATEAU_STEP.add(_note_plateau)

    def check_tables(self, groups: list[Group], stepping: set[str]) -> None:
        """The rows take only the rate from their group. Raises for anything else that was set there."""
        for group in groups:
            name = group["table"]
            rule, first = self._rules[name], self._first_groups[name]
            if _base_rate(group) != first["lr"]:
                self._changed.add(name)
            if "initial_lr" in group:
                self._scheduled.add(name)
            for key in group.keys() & ("weight_decay", "maximize", "lr_decay", "eps"):
                actual = getattr(rule, key, group[key] if key == "eps" else 0)
                if not math.isclose(group[key], actual, rel_tol=1e-6):
                    raise WeightError(
                        f"{key}={group[key]} was set on the parameter group of the table {name!r}, but its "
                        f"rows take only the rate from there. All else is fixed by their {rule}. Choose that "
                        "when you make the table, and set this on the other groups alone."
                    )
            # PyTorch's other rules ignore a momentum too.
            for key in group.keys() & _MOMENTA if name in stepping and isinstance(rule, Adam | Sgd) else ():
                betas = rule.betas if isinstance(rule, Adam) else (0, 0)
                found, own = (tuple(group[key]), betas) if key == "betas" else (group[key], betas[0])
                if found != own and group[key] != first.get(key):
                    raise WeightError(
                        f"the {key} of the table {name!r} were changed, but its rows keep those of their "
                        f"{rule}. Give OneCycleLR or CyclicLR cycle_momentum=False, or change only the "
                        "other groups."
                    )

    def note_load(self, groups: list[Group]) -> None:
        """A saved group may hold a momentum that an earlier release let a scheduler set."""
        for group in groups:
            self._first_groups[group["table"]].update({key: group[key] for key in group.keys() & _MOMENTA})

    def check(
        self, dense: torch.optim.Optimizer, tables: dict[int, list[Group]], *, is_wrapped: bool
    ) -> None:
        """``tables`` has the groups of each weight's tables, by its ``id``."""
        first_rates = self._first_rates.setdefault(dense, {})
        for number, group in enumerate(dense.param_groups):
            if group.get("lr") is not None and number not in first_rates:
                first_rates[number] = _base_rate(group)
        for number, group in enumerate(dense.param_groups):
            held = [table for it in group["params"] for table in tables.get(id(it), ())]
            if held and (group.get("maximize") or group.get("weight_decay")):
                self._check_options(group, [table["table"] for table in held])
            if not held or number not in first_rates:
                continue
            rate, first = float(group["lr"]), first_rates[number]
            # One rate for the whole model says nothing about the rows, whose rule may need quite another.
            is_singled_out = len(set(first_rates.values())) > 1 and (
                first != dense.defaults.get("lr") or _holds_only_tables(group)
            )
            for table in held:
                name = table["table"]
                if name in self._changed or math.isclose(table["lr"], rate, rel_tol=1e-6):
                    continue
                # A scheduler only scales the rate that a table had.
                is_missed = is_singled_out and not math.isclose(_base_rate(table), first, rel_tol=1e-6)
                if is_missed or (rate != first and name not in self._scheduled):
                    raise WeightError(
                        f"the dense optimizer's group that holds the table {name!r} was set to a "
                        f"rate of {rate:g}, but the rows take theirs, {table['lr']:g}, from a group of "
                        "their own in embank.torch.Optimizer. Set it there first, and then make schedulers "
                        f"on that optimizer. {LEAVE_IT_OUT}"
                    )
            for table in held:
                self._check_move(dense, table["table"], rate, float(table["lr"]), is_wrapped)

    def _check_move(
        self, dense: torch.optim.Optimizer, name: str, rate: float, own: float, is_wrapped: bool
    ) -> None:
        """Raises if the dense group's ``rate`` follows a schedule that the table's ``own`` does not."""
        rates = self._last_rates.setdefault(dense, {})
        last_rate, last_own = rates.get(name, (rate, own))
        if own != last_own:
            self._moving.add(name)
        has_schedule = name in self._moving or name in self._scheduled
        is_on_dense = is_wrapped and (hasattr(dense.step, "_wrapped_by_lr_sched") or dense in _under_plateaus)
        follows = math.isclose(own, rate, rel_tol=1e-6) or math.isclose(
            rate * last_own, own * last_rate, rel_tol=1e-6
        )
        if rate != last_rate and not follows and (is_on_dense or not has_schedule):
            raise WeightError(
                f"the rate of the dense optimizer's group that holds the table {name!r} has gone from "
                f"{last_rate:g} to {rate:g}, but the rows take theirs, {own:g}, from a group of their own in "
                f"embank.torch.Optimizer. Make schedulers on that optimizer. {LEAVE_IT_OUT}"
            )
        rates[name] = rate, own

    def _check_options(self, group: Group, names: list[str]) -> None:
        if group.get("maximize"):
            raise WeightError(f"maximize=True cannot reach the rows of {names}. Negate the loss instead.")
        names = [name for name in names if name not in self._decaying]
        if group.get("weight_decay") and names and not self._has_warned:
            self._has_warned = True
            warnings.warn(
                f"the dense optimizer's weight_decay does not reach the rows of {names}. To decay the rows "
                "in use, give their own optimizer one, as in embank.Adagrad(lr, weight_decay=...). To "
                "decay them all, also pass step_all_rows=True to convert. "
                f"{LEAVE_IT_OUT}",
                RuntimeWarning,
                stacklevel=2,
            )


def _note_plateau(step: Any, scheduler: ReduceLROnPlateau, /, *args: Any, **kwargs: Any) -> None:
    _under_plateaus.add(scheduler.optimizer)
    step(scheduler, *args, **kwargs)


def _base_rate(group: Group) -> float:
    """The rate that a scheduler starts from."""
    return float(group["initial_lr" if "initial_lr" in group else "lr"])


def _holds_only_tables(group: Group) -> bool:
    return all(type(it) is Weight or not it.requires_grad for it in group["params"])
