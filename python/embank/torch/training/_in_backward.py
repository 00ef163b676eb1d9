"""Pushes the rows' gradients during the backward pass, so that the cache works beside DDP's all-reduce."""

from __future__ import annotations

import math
import threading
from collections.abc import Callable, Sequence
from typing import Any, ClassVar
from weakref import WeakMethod, WeakSet

import torch
from torch import nn
from torch.utils._pytree import tree_leaves

from embank import Error
from embank.torch import _patches
from embank.torch._errors import WeightError
from embank.torch._tracing import after_backward
from embank.torch.tensors._gradient import Stage, gradient_of
from embank.torch.tensors._trainer import Trainer
from embank.torch.tensors._unused import OnEveryPass
from embank.torch.tensors._weight import Weight
from embank.torch.training._dense import dense_parameters

UNSOUND = (
    "gradients must be finite and well below 1e12, but this rank or another has one that is not. "
    "To skip this step, have every rank call zero_grad() and then step() again."
)
ROWS_HAVE_STEPPED = (
    " Under in_backward=True the rows have taken it already, as their own gradients were sound."
)
_SCALED = "in_backward=True would push gradients before a GradScaler can unscale them"


class _Scalers:
    """Has every kind of ``GradScaler`` tell when a backward pass begins at a loss that it has scaled."""

    passes: ClassVar[WeakSet[Callable[[], None]]] = WeakSet()
    """The final callbacks of those that are running. A pass that raises drops its own without calling it."""

    @classmethod
    def scale_and_mark(cls, scale: Any, scaler: Any, /, *args: Any, **options: Any) -> Any:
        scaled = scale(scaler, *args, **options)
        for loss in tree_leaves(scaled) if scaler.is_enabled() else ():
            if getattr(loss, "requires_grad", False):
                loss.register_hook(cls._begin_pass)
        return scaled

    @classmethod
    def _begin_pass(cls, _gradient: object) -> None:
        def end() -> None:
            cls.passes.clear()

        cls.passes.add(end)
        after_backward(end)


class EarlyPush:
    """Calls the method ``push`` once a backward pass has computed all the weights' gradients.

    Among several ranks nobody waits for the others' consent. A rank with a NaN pushes an objection, which
    makes the step void for all, and ``step()`` hears the verdict.

    A loop that clips, accumulates or clears can be refused only after its backward pass, so no row may change
    before ``step()``. In a synchronous job of several hosts the push is *tentative*: the hosts exchange the
    rows that the next step needs, and the shards apply nothing until ``step()`` has confirmed it. Anywhere
    else a push is final, so it is held back until ``step()``. So is the first, which lets a loop that always
    clips fail with its job intact. Only tables that were fused to begin with step in the backward pass.
    """

    is_fused = False
    """Whether the original tables stepped in the backward pass too. Those need no ``zero_grad()``."""
    _has_taken_a_step = False

    def __init__(
        self, model: nn.Module, weights: Sequence[Weight], trainer: Trainer, push: Callable[[bool], None]
    ) -> None:
        self._push, self._tables, self._trainer, self._has_pushed = WeakMethod(push), weights, trainer, False
        self._error: Exception | None = None
        self.on_error: Callable[[Exception], None] = lambda _: None
        self._weights, self._has_refused = list(dense_parameters(model)), False
        self._pass, self._awaited = -1, 0
        _patches.SCALER_SCALE.add(_Scalers.scale_and_mark)
        # A frozen table may be trained later, and only a tensor that requires a gradient has a node.
        frozen = [it.requires_grad_() for it in weights if not it.requires_grad]
        self._nodes = [torch.autograd.graph.get_gradient_edge(it).node for it in weights]
        for weight in frozen:
            weight.requires_grad_(False)
        hook = WeakMethod(self._on_accumulated)
        count = OnEveryPass(lambda *_: (found := hook()) and found())
        self._hooks = [it.register_hook(count) for it in self._nodes]

    def stop(self) -> None:
        """A later optimizer has taken over."""
        for hook in self._hooks:
            hook.remove()

    def forget(self) -> None:
        """Drops the step that has begun, whose rows are about to be replaced."""
        self._has_pushed, self._error = False, None
        self._trainer.is_between_pass_and_step = self._trainer.is_push_held_back = False

    def catch_up(self) -> None:
        """Makes the push that was held back, if any. An optimizer is about to step."""
        if not self._trainer.is_push_held_back:
            return
        try:
            self._trainer.is_push_held_back, self._has_taken_a_step = False, True
            self._push_or_keep_error(is_tentative=False)
        except BaseException:  # A signal handler has raised, and the step may be called again.
            self._trainer.is_push_held_back = any(it and it.is_fresh for it in map(gradient_of, self._tables))
            raise

    def after_step(self) -> None:
        """PyTorch's and TorchRec's optimizers in backward leave no gradient behind."""
        for weight in self._tables if self.is_fused else ():
            weight.grad = None

    def was_cleared(self) -> bool:
        """Whether the loop has tried to drop a pushed gradient. After a refusal it is told to."""
        is_standing = self._has_pushed and not (self._has_refused or self.is_fused)
        return is_standing and any(it.source.bank.is_cleared_too_soon for it in self._tables)

    def refuse_skipping(self, skipped: Sequence[Weight]) -> None:
        """For tables that a dense optimizer holds, and has left out of its step."""
        is_waiting = self._trainer.is_push_held_back or self._trainer.is_step_tentative
        if is_waiting and any(it.grad is not None for it in skipped):
            raise WeightError(
                "the dense optimizer has skipped its step, but in_backward=True pushes the rows' gradient in "
                "backward(). Skip a batch before its backward(), or turn in_backward off."
            )

    def end_step(self, is_scaled: bool) -> bool:
        """Says whether the step's gradients have been pushed, or raises the reason why not."""
        if not is_scaled:
            self.catch_up()
        has_pushed, error = self._has_pushed, self._error
        self.forget()
        _Scalers.passes.clear()
        self._trainer.stepping_thread = threading.get_ident()
        if is_scaled:
            raise RuntimeError(_SCALED)
        if error:
            self._has_refused = True
            raise error
        return has_pushed

    def find_late_gradient(self) -> RuntimeError | None:
        """The error for a gradient that the push has missed."""
        late = [
            it.names
            for it in map(gradient_of, self._tables)
            if it and it.stage is Stage.FRESH and it.has_rows
        ]
        if not late:
            return None
        return RuntimeError(
            f"the gradients of {late[0]} came after the push in the backward pass, as when .grad is "
            "assigned. Turn in_backward off for that, and make the optimizer after any call of to()."
        )

    def hear_verdict(self, is_void: Callable[[], bool]) -> None:
        """Raises on all ranks alike if any has a NaN. The step is then repeated, and must not count twice."""
        self._has_pushed = True
        if is_void():
            self._has_pushed, self._has_refused = False, True
            raise ValueError(UNSOUND)
        if self.finds_nan():  # It has come late in some rank's pass, and DDP has brought it here.
            self._has_refused = True
            raise ValueError(UNSOUND + ROWS_HAVE_STEPPED)
        self._has_pushed = self._has_refused = False

    def finds_nan(self) -> bool:
        """In the dense gradients. After a refusal those may be another optimizer's to clear."""
        gradients = [found for it in self._weights if type(found := it.grad) is torch.Tensor]
        if self._has_refused or not gradients:
            return False
        sums = [it.sum(dtype=torch.float32) for it in gradients]
        return not math.isfinite(torch.stack([it.to(sums[0].device) for it in sums]).sum().tolist())  # type: ignore[arg-type]

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def _on_accumulated(self) -> None:
        """Autograd has stored one table's gradient. The last one that this pass reaches sets off the push."""
        if self._pass != (now := torch._C._current_graph_task_id()):
            self._pass, self._awaited = now, sum(map(torch._C._will_engine_execute_node, self._nodes))
        self._awaited -= 1
        if self._awaited:
            return
        if self._has_pushed:
            raise RuntimeError(
                "under in_backward=True every backward pass is a step for the rows, but this is the second "
                "since step(). Turn it off to accumulate gradients, or for reentrant checkpointing."
            )
        self._has_pushed, self._has_refused = True, False
        self._trainer.is_between_pass_and_step = True
        if self.is_fused or _Scalers.passes:
            self._push_or_keep_error(is_tentative=False)
        elif self._has_taken_a_step and self._has_rounds():
            self._push_or_keep_error(is_tentative=True)
        else:
            self._trainer.is_push_held_back = True
            for weight in self._tables:  # As after a push, only a clearing from now on is too soon.
                weight.source.bank.is_cleared_too_soon = False

    def _has_rounds(self) -> bool:
        """Whether this step has a round to begin early. One in windows has none, and a vote must be final."""
        if not (self._trainer.may_object and (membership := self._trainer.membership)):
            return False
        return membership.job.hosts > 1 and not membership.job._native.sums_next_step()

    def _push_or_keep_error(self, *, is_tentative: bool) -> None:
        """Raising in a backward pass would leave DDP's all-reduce unfinished."""
        try:
            if _Scalers.passes:
                raise RuntimeError(_SCALED)
            if push := self._push():
                push(is_tentative)
        except (Error, ValueError, RuntimeError) as error:
            self._error = error
            self.on_error(error)
