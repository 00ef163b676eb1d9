"""The optimizers of a model's other weights, which hold the anchors too if they got ``model.parameters()``.

Hooks around every optimizer's step let such an optimizer treat an anchor as an ordinary parameter, and then
undo what it did. The settings of the anchor's parameter group never reach the rows, so :class:`Settings`
reports those that were meant for them.
"""

from __future__ import annotations

import inspect
import math
import warnings
from collections.abc import Callable, Iterator, Sequence
from contextvars import ContextVar
from typing import Any
from weakref import WeakKeyDictionary, ref

import torch
from torch import Tensor, nn
from torch.optim.optimizer import register_optimizer_step_post_hook, register_optimizer_step_pre_hook

from embank import Adam, Table
from embank.torch._anchor import LEAVE_IT_OUT, AnchorGradient, WeightError, own_hook, put_back, too_late
from embank.torch._fsdp import stepped_anchor
from embank.torch._gradients import check_anchors
from embank.torch._groups import Group
from embank.torch._step_hooks import STEPPING, is_step_replaced, wrap_hooks
from embank.torch._table_module import MODULES, TableModule, live_modules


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
            module._gradients.size *= 0  # It was read before.


class Settings:
    """Compares each table's parameter group with its rule, and with the dense group that holds its anchor."""

    def __init__(self, tables: Sequence[Table], groups: list[Group], all_rows: set[str]) -> None:
        """The tables in ``all_rows`` were converted with ``step_all_rows``."""
        self._rules, self._all_rows = {it.name: it.optimizer for it in tables}, all_rows
        self._decaying = {it.name for it in tables if getattr(it.optimizer, "weight_decay", 0)}
        self._first_groups = {it["table"]: it | {"lr": float(it["lr"])} for it in groups}
        self._first_rates: WeakKeyDictionary[torch.optim.Optimizer, dict[int, float]] = WeakKeyDictionary()
        self._changed, self._scheduled = set[str](), set[str]()
        """The tables whose user has given them another rate, and those that have a scheduler."""
        self._has_warned = False

    def check_tables(self, groups: list[Group]) -> None:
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
            if isinstance(rule, Adam) and name in self._all_rows:
                key = "betas" if "betas" in first else "momentum"
                found = tuple(group[key]) if key == "betas" else group[key]
                own = rule.betas if key == "betas" else rule.betas[0]
                if found != own and group[key] != first[key]:
                    raise WeightError(
                        f"the {key} of the table {name!r} were changed, but its rows keep {rule.betas}, and "
                        "would not train as under PyTorch's Adam. Give OneCycleLR or CyclicLR "
                        "cycle_momentum=False."
                    )

    def check(self, dense: torch.optim.Optimizer, tables: dict[int, list[Group]]) -> None:
        """``tables`` has the groups of each anchor's tables, by its ``id``."""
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
                first != dense.defaults.get("lr") or _holds_only_anchors(group)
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


def _base_rate(group: Group) -> float:
    """The rate that a scheduler starts from."""
    return float(group["initial_lr" if "initial_lr" in group else "lr"])


def _holds_only_anchors(group: Group) -> bool:
    anchors = {id(it.anchor) for it in live_modules()}
    return all(id(it) in anchors or not it.requires_grad for it in group["params"])


def refuse_closures(dense: torch.optim.Optimizer) -> None:
    closure = inspect.signature(dense.step).parameters.get("closure")
    if closure and closure.default is closure.empty:
        raise TypeError(
            f"{type(dense).__name__} evaluates the loss several times in a step, which the rows cannot "
            "follow, so it cannot be `dense`. Make it from embank.torch.dense_parameters(model) and step it "
            "yourself, or leave the tables dense."
        )


_CHECKED: ContextVar[frozenset[TableModule]] = ContextVar("checked", default=frozenset())


def step_dense(
    dense: torch.optim.Optimizer, step: Callable[[], object], checked: Sequence[TableModule]
) -> None:
    """Takes a dense ``step``, without a second look at anchors that have just been ``checked``."""
    token = _CHECKED.set(frozenset(checked))
    try:
        step()
    except BaseException:
        _take_back(dense)  # PyTorch runs no hook after a step that raises.
        raise
    finally:
        _CHECKED.reset(token)
        for module in checked:
            module._gradients.note_dense_step()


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
        held = list({key: it for it in modules if (key := id(stepped_anchor(it))) in parameters}.values())
        checked = _CHECKED.get()
        check_anchors([it for it in held if it not in checked])
    if waiting := {it._gradients for it in modules if it._gradients.is_waiting}:
        ours, theirs = {it._gradients for it in pushed}, {it._gradients for it in held}
        for gradients in waiting - ours:
            gradients.note_step(holds_anchor=gradients in theirs)
    if not held:
        return
    # In PyTorch too, clipping between the steps of two optimizers is too late for the first.
    late = [it._gradients.names for it in held if it._gradients.was_changed_after_push()]
    if late and (_CHECKED.get() or is_step_replaced(optimizer)):
        raise too_late(late[0])
    wrap_hooks(optimizer)
    unscale_as_asked(optimizer, held)
    stepping = STEPPING[optimizer] = {}
    holder, refuses_dense_gradients = ref(optimizer), isinstance(optimizer, torch.optim.SparseAdam)
    for module in held:
        anchor, module._gradients.dense = stepped_anchor(module), holder
        module._value.before_step("dense")
        _refit_state(optimizer, anchor)
        stepping[module] = AnchorGradient.unwatch(anchor)
        if refuses_dense_gradients:
            anchor.grad = None


def _refit_state(optimizer: torch.optim.Optimizer, anchor: Tensor) -> None:
    """A state may have been saved when an anchor was one number. Its values never mattered."""
    state = getattr(optimizer, "state", {}).get(anchor)
    if isinstance(state, dict) and any(getattr(it, "shape", None) == (1, 1) for it in state.values()):
        if "sum" in state:  # Adagrad does not make its state again.
            state["sum"] = torch.ones_like(anchor)
        else:
            state.clear()


@torch.compiler.disable  # type: ignore[untyped-decorator]
def _take_back(optimizer: torch.optim.Optimizer, *_args: Any) -> None:
    stepping = STEPPING.pop(optimizer, {})
    put_back(list(stepping), [stepped_anchor(it) for it in stepping])
    for module, watched in stepping.items():
        module._gradients.note_dense_step()
        if watched is not None and not getattr(watched, "was_dropped", False):
            stepped_anchor(module).grad = watched
            AnchorGradient.watch(watched, module._gradients)


register_optimizer_step_pre_hook(own_hook(_before_any_step))
register_optimizer_step_post_hook(own_hook(_take_back))
