"""The optimizers of a model's other weights, which hold the tables too if they got ``model.parameters()``.

Each of PyTorch's optimizers begins its rule by collecting a group's gradients, in ``_init_group``. That is
after all hooks, closures and subclasses have had their say, and before any weight moves. So that is where the
tables' gradients are taken, and hidden from the rule. An optimizer that wraps others is followed to their
rules.
"""

from __future__ import annotations

import inspect
from collections.abc import Callable, Container, Iterator, Sequence
from functools import partial
from typing import Any
from weakref import ref

import torch
from torch import Tensor, nn
from torch._guards import CompileContext
from torch.optim import Optimizer
from torch.optim.optimizer import register_optimizer_step_post_hook, register_optimizer_step_pre_hook

from embank.torch._errors import LEAVE_IT_OUT, WeightError
from embank.torch.modules._table_module import MODULES
from embank.torch.tensors._bank import Bank
from embank.torch.tensors._gradient import Rows, Stage, gradient_of, total, unscale_as_asked
from embank.torch.tensors._trainer import Trainer
from embank.torch.tensors._weight import Weight
from embank.torch.training._groups import Group


def dense_parameters(model: nn.Module) -> Iterator[nn.Parameter]:
    """Yields ``model.parameters()`` without the tables' weights.

    Use it for a penalty, an initialiser or an optimizer that is meant for the other weights alone.

    Example::

        loss = loss + 1e-5 * sum(it.square().sum() for it in embank.torch.dense_parameters(model))
    """
    return (it for it in model.parameters() if not isinstance(it, Weight))


def tables_in(groups: Sequence[Group]) -> list[Weight]:
    return [it for group in groups for it in group["params"] if type(it) is Weight]


def refuse_closures(dense: torch.optim.Optimizer) -> None:
    closure = inspect.signature(dense.step).parameters.get("closure")
    if closure and closure.default is closure.empty:
        raise TypeError(
            f"{type(dense).__name__} evaluates the loss several times in a step, which the rows cannot "
            "follow, so it cannot be `dense`. Make it from embank.torch.dense_parameters(model) and step it "
            "yourself, or leave the tables dense."
        )


class Gate:
    """Takes the place of one optimizer's ``_init_group``."""

    def __init__(self, rule: Optimizer) -> None:
        self._rule: Any = ref(rule)
        self.step: Step | None = None
        self.is_compiled = False
        """Whether the compiler has called this. It may do so twice, and its code not at all."""
        self.hidden: dict[Tensor, Tensor | None] = {}
        self._is_reached = type(rule).step.__module__.startswith("torch.optim.")
        self._before: list[tuple[Tensor, Tensor]] = []

    def watch(self) -> None:
        """A subclass's ``step`` may skip PyTorch's rule, or replace it. Only the weights can tell which."""
        if not self._is_reached:
            weights = (it for group in self._rule().param_groups for it in group["params"])
            self._before = [(it, it.detach().clone()) for it in weights if type(it) is not Weight]

    def refuse_other_rules(self) -> None:
        """Undoes a step and raises, if it has moved weights without ever reaching PyTorch's rule."""
        before, self._before = self._before, []
        if not (self._is_reached or all(torch.equal(*it) for it in before)):
            for weight, value in before:
                weight.detach().copy_(value)
            raise _own_rule(self._rule(), tables_in(self._rule().param_groups)[0])

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def __call__(self, group: Group, *lists: Any, **more: Any) -> Any:
        rule, others = self._rule(), [it for it in group["params"] if type(it) is not Weight]
        if CompileContext.try_get() is None:
            self.pass_tables([group])
        else:
            self.is_compiled = True
        return type(rule)._init_group(rule, group | {"params": others}, *lists, **more)

    def pass_tables(self, groups: Sequence[Group]) -> None:
        self._is_reached, self._before = True, []
        if self.step:
            self.step.reach_rule(self._rule(), groups[0])
        # `torch.distributed.checkpoint` wants an entry for the parameters that PyTorch's rule would give one.
        has_state = not isinstance(self._rule(), torch.optim.SGD) or groups[0]["momentum"]
        for weight in tables_in(groups):
            if type(gradient := weight.grad) is Rows:
                if has_state:
                    self._rule().state.setdefault(weight, {})
                if gradient.source.stage is Stage.PUSHED:
                    gradient.source.stage = Stage.SPENT


class Step:
    """One step of a dense optimizer. It calls ``action`` when the first of its rules is about to begin."""

    def __init__(self, owner: Optimizer, dense: Optimizer, action: Callable[[Optimizer], None]) -> None:
        self.owner, self._action, self.gates = ref(owner), action, _gates_of(dense)
        self.groups_seen: set[int] = set()
        for gate in self.gates:
            gate.step = self

    def reach_rule(self, rule: Optimizer, group: Group) -> None:
        if id(group) in self.groups_seen:  # A subclass applies the rule again, so the rows step again too.
            self.groups_seen.clear()
        if not self.groups_seen:
            self._action(rule)
        self.groups_seen.add(id(group))

    def end(self) -> None:
        for gate in self.gates:
            gate.step = None
        for gate in self.gates:  # Another rule may have stopped halfway, at a table.
            gate.refuse_other_rules()


def _gates_of(optimizer: Optimizer, outer: Sequence[Optimizer] = ()) -> list[Gate]:
    """Those of all the rules that a step ends in. Raises if a rule that is not PyTorch's holds a table.

    Nobody can tell whether such a rule's ``grad.mul_(c)`` is clipping, which the rows need too, or a part of
    its own arithmetic.
    """
    if isinstance(gate := vars(optimizer).get("_init_group"), Gate):
        return [gate]
    if _has_pytorchs_rule(type(optimizer)):
        gate = vars(optimizer)["_init_group"] = Gate(optimizer)
        return [gate]
    attributes = [it for key, it in vars(optimizer).items() if key not in ("state", "param_groups")]
    inner = [it for it in dict.fromkeys(_optimizers_in(attributes, 3)) if it not in (optimizer, *outer)]
    passed_on = {weight for it in inner for weight in tables_in(it.param_groups)}
    # ZeRO passes the rest on to other ranks' rules.
    for weight in () if hasattr(optimizer, "_partition_parameters") else tables_in(optimizer.param_groups):
        if weight.requires_grad and weight not in passed_on:
            raise _own_rule(optimizer, weight)
    return [gate for it in inner if not _is_ours(it) for gate in _gates_of(it, (optimizer, *outer))]


def _has_pytorchs_rule(kind: type) -> bool:
    module: str = getattr(getattr(kind, "_init_group", None), "__module__", "")
    return module.startswith("torch.optim.") or issubclass(kind, torch.optim.SparseAdam)


def _own_rule(optimizer: Optimizer, weight: Weight) -> WeightError:
    return WeightError(
        f"{type(optimizer).__name__} has a rule of its own, which cannot reach the rows of "
        f"{weight.source.names}. Make it from embank.torch.dense_parameters(model)."
    )


def _optimizers_in(value: Any, depth: int) -> Iterator[Optimizer]:
    if isinstance(value, Optimizer):
        yield value
    elif depth and isinstance(value, list | tuple | dict):
        for it in value.values() if isinstance(value, dict) else value:
            yield from _optimizers_in(it, depth - 1)


def _is_ours(optimizer: Optimizer) -> bool:
    return isinstance(vars(optimizer).get("_trainer"), Trainer)


def step_of_the_rows(
    dense: Optimizer, own: Container[Bank], closure: object, step_own: Callable[[], None]
) -> Callable[[Optimizer], None]:
    """The action of a ``Step``. ``step_own`` pushes the ``own`` banks, and other optimizers the rest."""
    banks = (it.source.bank for it in tables_in(dense.param_groups))
    pushed = {} if closure else {it: it.pushed for it in banks if it.pushed}
    return partial(_take_for_the_rows, ref(dense), own, pushed, step_own)


def _take_for_the_rows(
    holder: Callable[[], Any],
    own: Container[Bank],
    pushed_before: dict[Bank, Any],
    step_own: Callable[[], None],
    rule: Optimizer,
) -> None:
    """A dense optimizer is about to move its weights. The rows must step on the same gradient.

    If they have yet to, it is set aside for them, since many loops clear one optimizer before the next steps.
    ``pushed_before`` has each bank's ``pushed`` from before the hooks, whose backward passes would end it.
    """
    if (dense := holder()) is None:
        return
    sources = {
        it.source.bank: gradient_of(it) for it in tables_in(dense.param_groups) if it.source.bank not in own
    }
    by_optimizer: dict[Any, list[Any]] = {}
    for bank, source in sources.items():
        pushed, bank.pushed = pushed_before.pop(bank, None) or bank.pushed, None
        if pushed and not (source and source is pushed() and source.stage is Stage.PUSHED):
            raise WeightError(
                f"the rows of {bank.names} have already taken this step, on another gradient than the dense "
                "optimizer has now. Step the dense optimizer first, or give it to embank.torch.Optimizer as "
                f"`dense`. {LEAVE_IT_OUT}"
            )
        if source and source.stage is Stage.FRESH and bank.due and bank.due.has_rows:
            raise WeightError(
                f"this optimizer holds the rows of {bank.names}, which have not taken its last step. Call "
                "step() on their embank.torch.Optimizer in every step. To step the rows less often, make "
                "this one from embank.torch.dense_parameters(model)."
            )
        if source and source.has_rows:
            if not (ours := bank.trainer and bank.trainer.optimizer()):
                raise WeightError(
                    f"the rows of {bank.names} have a gradient but are not being trained: make an "
                    "embank.torch.Optimizer of this model, and call its step() too. To leave the rows as "
                    "they are, call requires_grad_(False) on their module."
                )
            by_optimizer.setdefault(ours, []).append(bank)
    for ours, banks in by_optimizer.items():
        ours._before_separate_step(dense, banks)

    step_own()
    taken = [it for it in sources.values() if it and it.stage in (Stage.FRESH, Stage.SPENT)]
    unscale_as_asked(rule, taken)
    for source in taken:
        bank, kept = source.bank, source.twin()
        due = total([bank.due, kept] if bank.due else [kept])
        bank.due, source.set_aside_as, source.stage = due, ref(due), Stage.SET_ASIDE


@torch.compiler.disable  # type: ignore[untyped-decorator]
def _before_any_step(optimizer: Optimizer, args: Any, kwargs: Any) -> tuple[Any, Any] | None:
    Trainer.steps += 1
    if not MODULES or _is_ours(optimizer):
        return None
    closure, tables = args[1] if len(args) > 1 else kwargs.get("closure"), tables_in(optimizer.param_groups)
    # An optimizer that wraps this one may have begun the step.
    if tables and not any(
        it.step and it.step.owner() not in (optimizer, None) for it in _gates_of(optimizer)
    ):
        Step(optimizer, optimizer, step_of_the_rows(optimizer, (), closure, lambda: None))
    if isinstance(gate := vars(optimizer).get("_init_group"), Gate) and any(
        it.requires_grad for it in tables
    ):
        gate.watch()
    if isinstance(optimizer, torch.optim.SparseAdam) and "_init_group" in vars(optimizer):
        return args[:1], kwargs | {"closure": partial(_close_and_hide, optimizer, closure)}
    return None


def _close_and_hide(optimizer: Any, closure: Callable[[], Any] | None) -> Any:
    """``SparseAdam`` alone has no ``_init_group``. Its rule begins when its closure returns."""
    loss, gate = closure and closure(), optimizer._init_group
    with torch.no_grad():
        gate.pass_tables(optimizer.param_groups)
    for weight in tables_in(optimizer.param_groups):
        if weight.grad is not None:
            gate.hidden[weight], weight.grad = weight.grad, None
    return loss


@torch.compiler.disable  # type: ignore[untyped-decorator]
def _after_any_step(optimizer: Optimizer, *_args: Any) -> None:
    if isinstance(gate := vars(optimizer).get("_init_group"), Gate):
        if gate.is_compiled and gate.step and not gate.step.groups_seen:
            gate.pass_tables(optimizer.param_groups)
        if gate.step and not _is_ours(gate.step.owner() or optimizer):
            gate.step = None
        while gate.hidden:
            weight, gradient = gate.hidden.popitem()
            weight.grad = gradient
        gate.refuse_other_rules()


register_optimizer_step_pre_hook(_before_any_step)
register_optimizer_step_post_hook(_after_any_step)
