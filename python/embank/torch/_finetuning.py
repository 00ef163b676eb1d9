"""Keeps Lightning's fine-tuning from training a table at another rate than it asks for.

``unfreeze_and_add_param_group`` skips parameters that the optimizer already has. Ours has a frozen table's
anchor in that table's group, and would never hear of the new rate. So the function is wrapped.
"""

from __future__ import annotations

import inspect
import math
import sys
from collections.abc import Iterable
from functools import wraps
from typing import Any

from torch import nn
from torch.optim.lr_scheduler import CosineAnnealingWarmRestarts, LambdaLR

from embank.torch._anchor import WeightError
from embank.torch._groups import Group
from embank.torch._table_module import TableModule

_TABLES = "unfrozen_with"
"""In a dense group: the tables that PyTorch would have put in it, and the rate that they last shared."""
_STARTING_ANEW = LambdaLR, CosineAnnealingWarmRestarts
"""Schedulers that set a group's rate from its first, and in PyTorch 2.6 leave a later group alone."""


def watch_finetuning() -> None:
    """Does nothing unless the program has imported Lightning."""
    for package in "lightning.pytorch", "pytorch_lightning":
        callbacks = sys.modules.get(f"{package}.callbacks.finetuning")
        if callbacks and not hasattr(callbacks.BaseFinetuning.unfreeze_and_add_param_group, "is_embanks"):
            # The subclass is first, so that it wraps Lightning's own function.
            for kind, sets_last_group in (
                (callbacks.BackboneFinetuning, True),
                (callbacks.BaseFinetuning, False),
            ):
                kind.unfreeze_and_add_param_group = staticmethod(_checked(kind, sets_last_group))
            base = callbacks.BaseFinetuning
            base.on_train_epoch_start = _noting_schedulers(base.on_train_epoch_start)


def follow_rates(optimizer: Any, dense_groups: list[Group], table_groups: list[Group]) -> None:
    """Gives a table the rate of the group that it was unfrozen with, until it has been given its own."""
    for group in (it for it in dense_groups if it.get(_TABLES)):
        rate, following = float(group["lr"]), {}
        for table in (it for it in table_groups if it["table"] in group[_TABLES]):
            name, shared = table["table"], group[_TABLES][table["table"]]
            if (
                _is_same(table["lr"], shared)
                or _is_same(table["lr"], rate)
                or _is_scheduled(optimizer, table, group)
            ):
                following[name] = rate
                if not _is_same(table["lr"], rate):
                    table["lr"] = rate
            elif not _is_same(rate, shared):
                raise WeightError(
                    f"Lightning unfroze the table {name!r} with a group whose rate is now {rate:g}, but the "
                    f"table's own group was set to {float(table['lr']):g}. Give it the same rate. For "
                    "rows with a rate of their own, call requires_grad_(True) on their module before the "
                    "unfreezing."
                )
        group[_TABLES] = following


def _is_scheduled(optimizer: Any, table: Group, group: Group) -> bool:
    """Whether the table's rate is a scheduler's doing alone. PyTorch would have had it in ``group``."""
    for scheduler in optimizer._finetuning_schedulers:
        rates = dict(zip(map(id, optimizer.param_groups), getattr(scheduler, "_last_lr", ()), strict=False))
        if not (id(table) in rates and id(group) in rates and _is_same(table["lr"], rates[id(table)])):
            continue
        # Others scale the rate that they find, so one that the user gave the table still shows.
        if isinstance(scheduler, _STARTING_ANEW) or _is_same(table["lr"], rates[id(group)]):
            return True
    return False


def _noting_schedulers(on_epoch_start: Any) -> Any:
    @wraps(on_epoch_start)
    def note_and_start(self: Any, trainer: Any, *args: Any, **kwargs: Any) -> Any:
        schedulers = [it.scheduler for it in getattr(trainer, "lr_scheduler_configs", ())]
        for scheduler in schedulers:
            if hasattr(optimizer := scheduler.optimizer, "_table_modules"):
                optimizer._finetuning_schedulers = [it for it in schedulers if it.optimizer is optimizer]
        return on_epoch_start(self, trainer, *args, **kwargs)

    return note_and_start


def _is_same(rate: float, other: float) -> bool:
    return math.isclose(rate, other, rel_tol=1e-6)


def _checked(base: Any, sets_last_group: bool) -> Any:
    unfreeze = base.unfreeze_and_add_param_group

    @wraps(unfreeze)
    def check_and_unfreeze(*args: Any, **kwargs: Any) -> Any:
        call = inspect.signature(unfreeze).bind(*args, **kwargs)
        call.apply_defaults()
        given = call.arguments
        given["modules"] = _repeatable(given["modules"])  # Flattening them twice would repeat some.
        optimizer, lr = given["optimizer"], given["lr"]
        groups = list(optimizer.param_groups)
        rate = float(groups[0]["lr"] / given["initial_denom_lr"] if lr is None else lr)
        tables = {
            name: rate
            for module in base.flatten_modules(given["modules"])
            if isinstance(module, TableModule) and not module.anchor.requires_grad
            for name in _require_rate(module, groups, rate)
        }
        has_dense = getattr(optimizer, "dense", None) is not None
        if tables and sets_last_group and not has_dense and list(tables) != [groups[-1].get("table")]:
            raise WeightError(
                f"{base.__name__} sets the rate of the optimizer's last group, which would not be that of "
                f"{list(tables)}. Give embank.torch.Optimizer a `dense` optimizer, to take a new group."
            )
        is_reset = any(
            isinstance(it, _STARTING_ANEW) for it in getattr(optimizer, "_finetuning_schedulers", ())
        )
        if tables and is_reset and not (has_dense or sets_last_group):
            raise WeightError(
                f"the scheduler would replace the new rate of {list(tables)}, which PyTorch keeps in a new "
                "group. Give embank.torch.Optimizer a `dense` optimizer, to take that. To keep the rows on "
                "their schedule, call requires_grad_(True) on their module first."
            )
        result = unfreeze(*call.args, **call.kwargs)
        if (
            tables
            and (sets_last_group or is_reset)
            and has_dense
            and len(optimizer.param_groups) == len(groups)
        ):
            optimizer.add_param_group({"params": [], "lr": rate})  # The backbone has only tables.
        if tables and len(optimizer.param_groups) > len(groups):
            optimizer.param_groups[-1][_TABLES] = tables
        return result

    check_and_unfreeze.is_embanks = True  # type: ignore[attr-defined]
    return check_and_unfreeze


def _repeatable(modules: Any) -> Any:
    """The same, with lists for any iterators."""
    if isinstance(modules, Iterable) and not isinstance(modules, nn.Module):
        return [_repeatable(it) for it in modules]
    return modules


def _require_rate(module: TableModule, groups: list[Group], rate: float) -> list[str]:
    """Returns the module's tables that ``groups`` give a rate."""
    if any(it is module.anchor for group in groups if "table" not in group for it in group["params"]):
        return []  # Lightning would skip a plain weight too.
    names = [it.name for it in module.tables]
    for number, group in enumerate(groups):
        if group.get("table") in names and not _is_same(group["lr"], rate):
            raise WeightError(
                f"Lightning would unfreeze the table {group['table']!r} at a rate of {rate:g}, but its rows "
                f"take theirs, {group['lr']:g}, from a group of their own. Set "
                f"optimizer.param_groups[{number}]['lr'] to the new rate first. To keep the rows' rate, call "
                "requires_grad_(True) on their module first."
            )
    return [group["table"] for group in groups if group.get("table") in names]
