"""The optimizers of a model's other weights, which hold the anchors too if they got ``model.parameters()``.

Hooks around every optimizer's step let such an optimizer treat an anchor as an ordinary parameter, and then
undo what it did. The settings of the anchor's parameter group never reach the rows, so :class:`Settings`
reports those that were meant for them.
"""

from __future__ import annotations

import warnings
from collections.abc import Callable, Iterator, Sequence
from contextvars import ContextVar
from typing import Any
from weakref import WeakKeyDictionary, ref

import torch
from torch import Tensor, nn
from torch.optim.optimizer import register_optimizer_step_post_hook, register_optimizer_step_pre_hook

from embank import Table
from embank.torch._anchor import LEAVE_IT_OUT, AnchorGradient, WeightError, put_back
from embank.torch._gradients import check_anchors
from embank.torch._table_module import MODULES, TableModule, live_modules

Group = dict[str, Any]


def dense_parameters(model: nn.Module) -> Iterator[nn.Parameter]:
    """Yields ``model.parameters()`` without those that stand in for tables.

    Use it for a penalty, an initialiser or an optimizer that is meant for the other weights alone.

    Example::

        loss = loss + 1e-5 * sum(it.square().sum() for it in embank.torch.dense_parameters(model))
    """
    anchors = {id(it.anchor) for it in model.modules() if isinstance(it, TableModule)}
    return (it for it in model.parameters() if id(it) not in anchors)


def unscale_as_asked(optimizer: torch.optim.Optimizer, modules: Sequence[TableModule]) -> None:
    """A ``GradScaler`` leaves unscaling to ours and to fused optimizers, and tells them by two attributes."""
    if (scale := getattr(optimizer, "grad_scale", None)) is not None:
        for module in modules:
            device = module.anchor.device
            found_inf = torch.as_tensor(vars(optimizer)["found_inf"], dtype=torch.float32, device=device)
            module._gradients.unscale(found_inf.clone(), scale.to(device, torch.float32).reciprocal())


class Settings:
    """Compares each table's parameter group with the dense optimizer's group that holds its anchor."""

    def __init__(self, tables: Sequence[Table]) -> None:
        self._decaying = {it.name for it in tables if getattr(it.optimizer, "weight_decay", 0)}
        self._first_rates: WeakKeyDictionary[torch.optim.Optimizer, dict[int, float]] = WeakKeyDictionary()
        self._has_warned = False

    def check(self, dense: torch.optim.Optimizer, tables: dict[int, list[Group]], steered: set[str]) -> None:
        """``tables`` has the groups of each anchor's tables, by its ``id``.

        The rate of a table in ``steered`` has been changed, or has a scheduler, so its user has it in hand.
        """
        first_rates = self._first_rates.setdefault(dense, {})
        for number, group in enumerate(dense.param_groups):
            if group.get("lr") is not None and number not in first_rates:
                first_rates[number] = float(group.get("initial_lr", group["lr"]))
        for number, group in enumerate(dense.param_groups):
            held = [table for it in group["params"] for table in tables.get(id(it), ())]
            if held and (group.get("maximize") or group.get("weight_decay")):
                self._check_options(group, [table["table"] for table in held])
            if not held or number not in first_rates:
                continue
            rate, first = float(group["lr"]), first_rates[number]
            # One rate for the whole model says nothing about the rows, whose rule may need quite another.
            is_singled_out = first != dense.defaults.get("lr") and len(set(first_rates.values())) > 1
            for table in held if rate != first or is_singled_out else ():
                if table["table"] not in steered and table["lr"] != rate:
                    raise WeightError(
                        f"the dense optimizer's group that holds the table {table['table']!r} was set to a "
                        f"rate of {rate:g}, but the rows take theirs, {table['lr']:g}, from a group of "
                        "their own in embank.torch.Optimizer. Set it there, and make schedulers on that "
                        f"optimizer. {LEAVE_IT_OUT}"
                    )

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


# For each optimizer that is taking a step: the modules whose anchors it holds, and their watched gradients.
_STEPPING: WeakKeyDictionary[torch.optim.Optimizer, dict[TableModule, Tensor | None]] = WeakKeyDictionary()


_CHECKED: ContextVar[frozenset[TableModule]] = ContextVar("checked", default=frozenset())


def step_dense(dense: torch.optim.Optimizer, checked: Sequence[TableModule]) -> None:
    """Steps ``dense``, without a second look at anchors that have just been ``checked``."""
    token = _CHECKED.set(frozenset(checked))
    try:
        dense.step()
    finally:
        _CHECKED.reset(token)


@torch.compiler.disable  # type: ignore[untyped-decorator]
def _before_any_step(optimizer: torch.optim.Optimizer, args: Any, kwargs: Any) -> tuple[Any, Any] | None:
    if not MODULES:
        return None
    closure: Callable[..., Any] | None = args[1] if len(args) > 1 else kwargs.get("closure")
    if not callable(closure) or hasattr(optimizer, "_table_modules"):
        _hand_over(optimizer)
        return None

    def closure_then_hand_over(*args: Any, **kwargs: Any) -> Any:
        _take_back(optimizer)  # Some optimizers call it several times.
        loss = closure(*args, **kwargs)
        _hand_over(optimizer)
        return loss

    if len(args) > 1:
        return (args[0], closure_then_hand_over, *args[2:]), kwargs
    return args, kwargs | {"closure": closure_then_hand_over}


def _hand_over(optimizer: torch.optim.Optimizer) -> None:
    """Checks the anchors that ``optimizer`` holds, and makes their gradients plain tensors for its step."""
    pushed: Sequence[TableModule] = getattr(optimizer, "_table_modules", ())
    modules, held = live_modules(), list[TableModule]()
    if not pushed and modules:
        parameters = {id(it) for group in optimizer.param_groups for it in group["params"]}
        held = list({key: it for it in modules if (key := id(it.anchor)) in parameters}.values())
        checked = _CHECKED.get()
        check_anchors([it for it in held if it not in checked])
    if waiting := {it._gradients for it in modules if it._gradients.is_waiting}:
        ours, theirs = {it._gradients for it in pushed}, {it._gradients for it in held}
        for gradients in waiting - ours:
            gradients.note_step(holds_anchor=gradients in theirs)
    if not held:
        return
    unscale_as_asked(optimizer, held)
    stepping = _STEPPING[optimizer] = {}
    holder, refuses_dense_gradients = ref(optimizer), isinstance(optimizer, torch.optim.SparseAdam)
    for module in held:
        anchor, module._gradients.dense = module.anchor, holder
        stepping[module] = AnchorGradient.unwatch(anchor)
        if refuses_dense_gradients:
            anchor.grad = None


@torch.compiler.disable  # type: ignore[untyped-decorator]
def _take_back(optimizer: torch.optim.Optimizer, *_args: Any) -> None:
    stepping = _STEPPING.pop(optimizer, {})
    put_back(list(stepping))
    for module, watched in stepping.items():
        if watched is not None:
            module.anchor.grad = watched
            AnchorGradient.watch(watched, module._gradients)


register_optimizer_step_pre_hook(_before_any_step)
register_optimizer_step_post_hook(_take_back)
