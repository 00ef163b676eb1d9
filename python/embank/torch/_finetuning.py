"""Keeps Lightning's fine-tuning from unfreezing a table at another rate than it was asked for.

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

from embank.torch._anchor import WeightError
from embank.torch._table_module import TableModule


def watch_finetuning() -> None:
    """Does nothing unless the program has imported Lightning."""
    for package in "lightning.pytorch", "pytorch_lightning":
        base = getattr(sys.modules.get(f"{package}.callbacks.finetuning"), "BaseFinetuning", None)
        if base and not hasattr(base.unfreeze_and_add_param_group, "is_embanks"):
            base.unfreeze_and_add_param_group = staticmethod(_checked(base))


def _checked(base: Any) -> Any:
    unfreeze = base.unfreeze_and_add_param_group

    @wraps(unfreeze)
    def check_and_unfreeze(*args: Any, **kwargs: Any) -> Any:
        call = inspect.signature(unfreeze).bind(*args, **kwargs)
        call.apply_defaults()
        given = call.arguments
        given["modules"] = _repeatable(given["modules"])  # Flattening them twice would repeat some.
        groups, lr = given["optimizer"].param_groups, given["lr"]
        rate = groups[0]["lr"] / given["initial_denom_lr"] if lr is None else lr
        for module in base.flatten_modules(given["modules"]):
            if isinstance(module, TableModule) and not module.anchor.requires_grad:
                _require_rate(module, groups, float(rate))
        return unfreeze(*call.args, **call.kwargs)

    check_and_unfreeze.is_embanks = True  # type: ignore[attr-defined]
    return check_and_unfreeze


def _repeatable(modules: Any) -> Any:
    """The same, with lists for any iterators."""
    if isinstance(modules, Iterable) and not isinstance(modules, nn.Module):
        return [_repeatable(it) for it in modules]
    return modules


def _require_rate(module: TableModule, groups: list[dict[str, Any]], rate: float) -> None:
    if any(it is module.anchor for group in groups if "table" not in group for it in group["params"]):
        return  # Lightning would skip a plain weight too.
    names = [it.name for it in module.tables]
    for number, group in enumerate(groups):
        if group.get("table") in names and not math.isclose(group["lr"], rate, rel_tol=1e-6):
            raise WeightError(
                f"Lightning would unfreeze the table {group['table']!r} at a rate of {rate:g}, but its rows "
                f"take theirs, {group['lr']:g}, from a group of their own. Set "
                f"optimizer.param_groups[{number}]['lr'] to the new rate first. To keep the rows' rate, call "
                "requires_grad_(True) on their module first."
            )
