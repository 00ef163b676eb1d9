"""Where the rows' gradient waits between ``backward()`` and ``Optimizer.step()``.

The rows are not among ``model.parameters()``, so a module's ``anchor`` parameter stands in for them:
their gradient accumulates when the anchor's does, and is dropped when the anchor's is cleared. That is
how ``zero_grad()`` and ``autograd.grad`` come to treat the rows as they treat a parameter. What cannot
be passed on in this way, such as clipping, gets a warning.
"""

from __future__ import annotations

import math
import warnings
from collections.abc import Sequence
from functools import cache
from typing import Any
from weakref import WeakSet

import numpy as np
import torch
from torch import Tensor
from torch.optim.optimizer import register_optimizer_step_pre_hook
from torch.utils.hooks import RemovableHandle

from embank import Batch
from embank.torch import _steps

# Optimizers that do not hold a module's anchor may well step more often than its rows do.
_UNRELATED_STEPS_BEFORE_WARNING = 32

# The anchor's gradient is minus this: too small to matter, but unlike zero it shows a later `zero_()`.
_ANCHOR_GRADIENT = 2.0**-60

_NOTHING = torch.empty(0, device="cpu")


class RowGradient:
    """One module's gradient for one table, with a vector for each of ``batch.distinct``.

    It is kept as ``holder.grad``, on a tensor that is listed in the optimizer's parameter groups,
    so that ``GradScaler`` and clipping treat it as they treat any other gradient.
    """

    def __init__(self) -> None:
        self.holder = torch.empty(0, requires_grad=True)
        self.batch: Batch | None = None

    def get(self) -> list[tuple[Batch, Tensor]]:
        """The gradient, as a list of one part or none."""
        return [] if self.batch is None or self.holder.grad is None else [(self.batch, self.holder.grad)]

    def add(self, batch: Batch, gradient: Tensor) -> None:
        if self.batch is not None:
            batch, gradient = merge([*self.get(), (batch, gradient)])
            self.holder.grad = None
        # Only the holder's shape and device matter, so it borrows the gradient's memory.
        self.holder.data = gradient
        self.holder.grad = gradient
        self.batch = batch

    def clear(self) -> None:
        if self.batch is not None:
            self.holder.grad = None
            self.holder.data = _NOTHING
            self.batch = None


class PendingGradients:
    """One module's gradients since the last step, and what has happened to its anchor's meanwhile."""

    def __init__(self, names: Sequence[str]) -> None:
        self.names = list(names)
        self.by_table = [RowGradient() for _ in names]
        self.has_optimizer = False
        self.is_clipped_jointly = False
        self.early_push: RemovableHandle | None = None
        """The hook by which an optimizer pushes these gradients during the backward pass."""
        self._running_passes: set[int] = set()
        self._anchor: _AnchorGradient | None = None
        self._versions: list[int] = []  # Of the gradients' tensors, when the last backward pass ended.
        self._is_due = False  # An optimizer that holds the anchor has stepped since then.
        self._was_rescaled = False  # The anchor's gradient had been rescaled by that step.
        self._is_new = False  # No optimizer at all has stepped since then.
        self._steps_missed = 0

    def clear(self) -> None:
        """Forgets the gradients, which were pushed or were dropped on purpose."""
        self._drop()
        self._steps_missed, self.is_clipped_jointly = 0, False

    def before_forward(self) -> None:
        """Drops what a backward pass left behind that failed halfway, as when memory ran out."""
        if self._running_passes and not is_in_backward():
            self._drop()

    def accumulate(self, module: Any, index: int, batch: Batch, gradient: Tensor) -> None:
        """Adds to the gradient for ``module.tables[index]``, during a backward pass."""
        backward_pass = torch._C._current_graph_task_id()
        if backward_pass not in self._running_passes:
            if self._anchor and self._anchor.was_cleared():
                self._drop()
            self._anchor, self._is_due = None, False
            self._running_passes.add(backward_pass)
            # Twice queued, it runs after the callbacks in which DDP and FSDP reduce the gradients.
            _after_backward(lambda: _after_backward(lambda: self._finish(module, backward_pass)))
        self.by_table[index].add(batch, gradient)
        self._is_new = True
        _WAITING.add(self)

    def before_use(self) -> None:
        """Drops the gradients if ``zero_grad()`` has cleared the anchor's.

        Once a dense optimizer has stepped, though, they belong to that step and stay. Many loops
        step and clear one optimizer before they come to the next.
        """
        self.before_forward()
        if self._anchor and not self._is_due and self._anchor.was_cleared():
            self.clear()

    def warn_if_left_unscaled(self) -> None:
        """Warns if the anchor's gradient was clipped or rescaled, and the rows' was not."""
        if self._anchor is None or self._versions != self._holder_versions():
            return
        if self._was_rescaled if self._is_due else self._anchor.was_rescaled():
            _warn(
                f"the gradients of model.parameters() were clipped or rescaled, but not those of the rows "
                f"of {self.names}, which are not among them. Use embank.torch.clip_grad_norm_, or "
                "rescale the parameters in the param_groups of embank.torch.Optimizer too."
            )

    def warn_if_clipped_by_rank(self) -> None:
        """Warns of clipping by a norm that counts only this rank's rows, and so differs among the ranks."""
        if self._anchor is None or self.is_clipped_jointly or self._versions == self._holder_versions():
            return
        # A GradScaler rescales by a power of two.
        if abs(math.frexp(self._anchor.factor())[0] - 0.5) > 1e-3:
            _warn(
                "the gradients seem to have been clipped by a norm over the optimizer's param_groups. Each "
                "rank has its own rows there, so the ranks' dense weights will drift apart. Use "
                "embank.torch.clip_grad_norm_; in Lightning, call it from configure_gradient_clipping."
            )

    def note_step(self, parameters: set[int]) -> None:
        """Hears that an optimizer with these parameters (by ``id``) is about to step."""
        if id(self.by_table[0].holder) in parameters:
            return
        self.before_use()
        holds_anchor = self._anchor is not None and id(self._anchor.parameter) in parameters
        if self._anchor and holds_anchor and not self._is_due:
            self._is_due, self._was_rescaled = True, self._anchor.was_rescaled()
        if self._is_new:
            self._is_new = False
            self._steps_missed += 1
            limit = _UNRELATED_STEPS_BEFORE_WARNING if self.has_optimizer and not holds_anchor else 2
            if self._steps_missed == limit:
                _warn(
                    f"the rows of {self.names} get gradients but are not being trained: call step() on an "
                    "embank.torch.Optimizer of this model in every step. To leave the rows as they are, "
                    "call requires_grad_(False) on their module."
                )

    def __getstate__(self) -> dict[str, Any]:
        """Like a parameter's, the gradient is not copied along."""
        return vars(PendingGradients(self.names))

    def _drop(self) -> None:
        for gradient in self.by_table:
            gradient.clear()
        self._running_passes.clear()
        self._anchor, self._is_new, self._is_due = None, False, False
        _WAITING.discard(self)

    def _finish(self, module: Any, backward_pass: int) -> None:
        if backward_pass not in self._running_passes:
            return  # Its gradients have been pushed already.
        self._running_passes.remove(backward_pass)
        _steps.after_backward(module.tables[0].client, self._is_dropped)
        anchor = module.anchor
        # It has no gradient while FSDP accumulates without synchronising.
        if not self._running_passes and anchor.grad is not None:
            self._anchor, self._versions = _AnchorGradient(anchor, anchor.grad), self._holder_versions()

    def _is_dropped(self) -> bool:
        return self._anchor.was_cleared() if self._anchor else self not in _WAITING

    def _holder_versions(self) -> list[int]:
        return [gradient._version for it in self.by_table for _, gradient in it.get()]


class _AnchorGradient:
    """The anchor's gradient as a backward pass left it.

    On a GPU its value is read only if something has written to it since, because that has to wait.
    """

    def __init__(self, parameter: Tensor, gradient: Tensor) -> None:
        self.parameter = parameter
        self._tensor, self._version = gradient, gradient._version
        self._value = (
            gradient.item() if type(gradient) is Tensor and gradient.is_cpu else gradient.detach().clone()
        )

    def was_cleared(self) -> bool:
        if self.parameter.grad is None:
            return True
        before, now = self._change()
        return _is_plus_zero(now) and not _is_plus_zero(before)

    def was_rescaled(self) -> bool:
        return abs(self.factor() - 1) > 1e-3

    def factor(self) -> float:
        before, now = self._change()
        return now / before if before else 1.0

    def _change(self) -> tuple[float, float]:
        now = self.parameter.grad
        is_untouched = now is self._tensor and self._tensor._version == self._version
        # FSDP shards the anchor, so only one rank could see a change, and the ranks must not disagree.
        if now is None or is_untouched or type(now) is not Tensor:
            return 1.0, 1.0
        return float(self._value), now.item()


def merge(parts: Sequence[tuple[Batch, Tensor]]) -> tuple[Batch, Tensor]:
    """Sums gradients by row. Adagrad, Adam and norms are not linear, so they need that done first."""
    if len(parts) == 1:
        return parts[0]
    # Ids are repeated as they occurred, because a row's staleness budget depends on its samples.
    merged = Batch(np.concatenate([np.repeat(batch.distinct, batch.counts) for batch, _ in parts]))
    counts = np.concatenate([batch.counts for batch, _ in parts])
    indices = torch.from_numpy(merged.inverse[np.cumsum(counts) - counts])
    device = parts[0][1].device
    gradients = torch.cat([gradient.to(device) for _, gradient in parts])
    total = gradients.new_zeros(len(merged), gradients.shape[1])
    return merged, total.index_add_(0, indices.to(device), gradients)


def is_in_backward() -> bool:
    return bool(torch._C._current_graph_task_id() != -1)


def anchor_gradient(of_rows: Tensor, dtype: torch.dtype) -> Tensor:
    """Next to nothing, or NaN after an overflow.

    DDP averages it with the dense gradients, so every rank's ``GradScaler`` sees an overflow that only
    this rank's rows had. Otherwise the ranks' scales would part, and their dense weights with them.
    """
    return of_rows.sum().mul_(0).sub_(_next_to_nothing(dtype)).reshape(1)


def finite_anchor_gradient(dtype: torch.dtype) -> Tensor:
    """:func:`anchor_gradient` on the CPU, if there was no overflow."""
    return torch.from_numpy(np.array([-_next_to_nothing(dtype)], np.float32))


@cache
def _next_to_nothing(dtype: torch.dtype) -> float:
    return max(_ANCHOR_GRADIENT, torch.finfo(dtype).tiny)


def will_accumulate(anchor_node: Any) -> bool:
    """False under ``autograd.grad``, which returns gradients and stores none."""
    try:
        return bool(torch._C._will_engine_execute_node(anchor_node))
    except RuntimeError:  # This is how PyTorch answers for a leaf whose gradient is to be returned.
        return False


def _after_backward(callback: Any) -> None:
    torch.autograd.Variable._execution_engine.queue_callback(callback)


def _is_plus_zero(value: float) -> bool:
    return value == 0 and not np.signbit(value)


def _warn(message: str) -> None:
    warnings.warn(message, RuntimeWarning, stacklevel=2)


# The modules' gradients that no step has taken yet.
_WAITING: WeakSet[PendingGradients] = WeakSet()


@torch.compiler.disable  # type: ignore[untyped-decorator]
def _before_any_step(optimizer: torch.optim.Optimizer, _args: Any, _kwargs: Any) -> None:
    if _WAITING:
        parameters = {id(it) for group in optimizer.param_groups for it in group["params"]}
        for gradients in list(_WAITING):
            gradients.note_step(parameters)


register_optimizer_step_pre_hook(_before_any_step)
