"""Refuses a step on a gradient that the loop may have meant to discard.

A table that no dense optimizer holds needs no ``zero_grad()``, since its step uses the gradient up. If a loop
leaves that call out, ``backward(); dense.zero_grad(); backward()`` may skip a batch, or may train the rows
against a critic. Nothing tells the two apart, so neither is assumed. See journal/design/cleared-gradients.md.
"""

from __future__ import annotations

from collections.abc import Callable, Sequence
from functools import wraps
from itertools import islice
from typing import Any
from weakref import WeakMethod, WeakSet

import torch
from torch import Tensor

from embank.torch._errors import WeightError
from embank.torch._gradient import Rows, Stage
from embank.torch._tracing import after_backward

_WITNESSES = 4

WATCHING: WeakSet[Clearing] = WeakSet()
"""Those whose last backward pass no optimizer has stepped on."""


class Clearing:
    """Looks before each pass and step whether the last pass's dense gradients were all cleared unused."""

    def __init__(self, others: Sequence[Tensor], unheld: Callable[[], list[Any]]) -> None:
        """The method ``unheld`` gives the weights of the tables that no dense optimizer holds."""
        self._others, self._unheld = sorted(others, key=_size), WeakMethod(unheld)
        self._pass = -1
        self._has_left_gradients = False
        """Whether the last pass has left gradients in tables that the loop does not clear."""
        self._witnesses: list[tuple[Tensor, Tensor]] = []
        """The smallest weights with a gradient then, and whether it had a number that `zero_` changes."""
        self._hooks: list[Any] = []

    def before_forward(self) -> None:
        """The loop may clear after this too, and the other weights then get their gradients first."""
        if self._has_left_gradients and not self._hooks:
            trained = (it for it in self._others if it.requires_grad and _size(it))
            self._hooks = [it.register_hook(self.in_backward) for it in trained]  # type: ignore[no-untyped-call]

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def in_backward(self, _gradient: object = None) -> None:
        if self._others and self._pass != (now := torch._C._current_graph_task_id()) and now >= 0:
            self._pass = now
            for weight in self._left_to_us() if self._has_left_gradients else ():
                if weight.grad.source.found_inf:  # A GradScaler has skipped the step that would use it up.
                    weight.source.bank.drop_gradient()
            self.look()
            WATCHING.discard(self)
            after_backward(lambda: after_backward(self.note))

    def note(self) -> None:
        """A pass has ended."""
        self.forget()
        if self._left_to_us():
            self._has_left_gradients = True
            every = ((it, _has_values(it.grad)) for it in self._others if it.grad is not None)
            self._witnesses = list(islice(every, _WITNESSES))
            WATCHING.add(self)

    def look(self) -> None:
        if self in WATCHING and self._were_cleared():
            for weight in self._left_to_us():
                weight.grad.source.is_in_doubt = True

    def before_step(self, has_dense: bool) -> None:
        """A loop that steps the rows alone asks for the last pass's gradient, whatever became of the rest."""
        if has_dense:
            self.look()
        if doubted := self._in_doubt():
            raise _unknown(doubted[0])
        self.forget()

    def before_dense_step(self, optimizer: torch.optim.Optimizer) -> None:
        """Raises before the other weights move, if the rows' step would."""
        self.look()
        if doubted := self._in_doubt():
            held = {it for group in optimizer.param_groups for it in group["params"]}
            if (left := [it for it in doubted if it not in held]) and not held.isdisjoint(self._others):
                raise _unknown(left[0])

    def forget(self) -> None:
        for hook in self._hooks:
            hook.remove()
        self._has_left_gradients, self._witnesses, self._hooks = False, [], []
        WATCHING.discard(self)

    def _in_doubt(self) -> list[Any]:
        weights = self._left_to_us() if self._has_left_gradients else []
        return [it for it in weights if it.grad.source.is_in_doubt]

    def _were_cleared(self) -> bool:
        if not any(it.grad is None or (had & ~_has_values(it.grad)) for it, had in self._witnesses):
            return False
        return not any(it.grad is not None and _has_values(it.grad) for it in self._others)

    def _left_to_us(self) -> list[Any]:
        """The weights with a gradient to push, of tables that the loop has not cleared since their step."""
        weights = unheld() if (unheld := self._unheld()) else []
        uncleared = (it for it in weights if not it.source.bank.is_cleared_by_loop)
        return [it for it in uncleared if type(it.grad) is Rows and it.grad.source.stage is Stage.FRESH]


def _unknown(weight: Any) -> WeightError:
    return WeightError(
        "the other weights' gradients were cleared before any optimizer had used them, but not that of the "
        f"rows of {weight.source.names}, so it is unknown whether this step should use it. Begin each step "
        "with zero_grad() on embank.torch.Optimizer or on the model, and call that wherever else the rows' "
        "gradient should go, as when you skip a batch."
    )


def _size(weight: Tensor) -> int:
    return 0 if torch.nn.parameter.is_lazy(weight) else weight.numel()


def _has_values(gradient: Tensor) -> Tensor:
    """On this rank. A GPU is not waited for until the answer is needed."""
    local: Tensor = getattr(gradient, "_local_tensor", gradient).detach()
    return (local._values() if local.is_sparse else local).any()


def _follow_scalers() -> None:
    """A step that a ``GradScaler`` skips has dealt with its gradients too, but runs no optimizer's hooks."""

    @wraps(step := torch.amp.GradScaler.step)
    def step_and_tell(*args: Any, **options: Any) -> Any:
        result = step(*args, **options)
        WATCHING.clear()
        return result

    torch.amp.GradScaler.step = step_and_tell  # type: ignore[method-assign]


_follow_scalers()
