"""Where the rows' gradient waits between ``backward()`` and ``Optimizer.step()``.

The rows are not among ``model.parameters()``, so a module's anchor stands in for them: their gradient
accumulates when the anchor's does, and is dropped when the anchor's is cleared. That is how ``zero_grad()``
and ``autograd.grad`` come to treat the rows as they treat a parameter. ``_anchor.py`` passes on the rest.
"""

from __future__ import annotations

import warnings
from collections.abc import Sequence
from itertools import compress
from typing import Any, ClassVar
from weakref import WeakValueDictionary, ref

import numpy as np
import torch
from torch import Tensor
from torch.utils.hooks import RemovableHandle

from embank import Batch
from embank.torch._anchor import (
    LEAVE_IT_OUT,
    MOVE_THE_PENALTY,
    AnchorGradient,
    WeightError,
    is_foreign,
    is_in_backward,
    refuse_changes,
)
from embank.torch._job import Membership
from embank.torch._sharded import is_sharded

# Optimizers that do not hold a module's anchor may well step more often than its rows do.
_UNRELATED_STEPS_BEFORE_WARNING = 32


class RowGradient:
    """One module's gradient for one table, if it has any: a vector of ``values`` for each of ``batch``."""

    __slots__ = ("batch", "values")
    batch: Batch

    def __init__(self) -> None:
        self.values: Tensor | None = None

    def add(self, batch: Batch, values: Tensor) -> None:
        if self.values is not None:
            batch, values = merge([(self.batch, self.values), (batch, values)])
        self.batch, self.values = batch, values


class BackwardPass:
    """Hands one backward pass's gradients to their modules, and tells those when it is over."""

    # Only the callback at its end keeps a pass alive, so one that fails leaves nothing here.
    _running: ClassVar[WeakValueDictionary[int, BackwardPass]] = WeakValueDictionary()

    def __init__(self, number: int) -> None:
        self._number, self._modules = number, list[Any]()
        # Twice queued, it runs after the callbacks in which DDP and FSDP reduce the gradients.
        _after_backward(lambda: _after_backward(self._finish))

    @classmethod
    def current(cls) -> BackwardPass:
        number = torch._C._current_graph_task_id()
        if (found := cls._running.get(number)) is None:
            found = cls._running[number] = cls(number)
        return found

    def accumulate(self, module: Any, index: int, batch: Batch, gradient: Tensor) -> None:
        """Adds to the gradient for ``module.tables[index]``."""
        if module._gradients.enter_pass(self._number, module.anchor.dtype):
            self._modules.append(module)
        module._gradients.by_table[index].add(batch, gradient)

    def _finish(self) -> None:
        anchors = [module.anchor for module in self._modules]
        gradients = [it.grad for it in anchors]  # There is none while FSDP accumulates without synchronising.
        with torch._C.DisableTorchFunctionSubclass(), torch.no_grad():
            is_known = [it is not None and not is_sharded(it) for it in gradients]
            values = _joined(list(compress(gradients, is_known))) if any(is_known) else None
            position = 0
            for module, anchor, gradient, known in zip(
                self._modules, anchors, gradients, is_known, strict=True
            ):
                left = (
                    None
                    if gradient is None
                    else _AsLeft(anchor, gradient, values if known else None, position)
                )
                position += known
                module._gradients.leave_pass(self._number, left)
                if gradient is not None:
                    AnchorGradient.watch(gradient, module._gradients)


class PendingGradients:
    """One anchor's rows' gradients since the last step, and what has happened to its own meanwhile."""

    def __init__(self, names: Sequence[str]) -> None:
        self.names = list(names)
        self.by_table = [RowGradient() for _ in names]
        self.has_optimizer = False
        self.has_had_gradient = False
        self.is_waiting = False
        """Whether there are gradients that no step has taken yet."""
        self.membership: Membership | None = None
        """This rank's place in the job that takes these gradients, if there are several ranks."""
        self.first_step = 0
        """Where the next such job begins. A restore may come before the optimizer is made."""
        self.other_parts: str | None = None
        """Who else has a part of these tables' gradients, if anyone does."""
        self.early_push: RemovableHandle | None = None
        """The hook by which an optimizer pushes these gradients during the backward pass."""
        self.dense: ref[torch.optim.Optimizer] | None = None
        """The optimizer of the other weights that last stepped the anchor."""
        self.is_due = False
        """Whether that optimizer has stepped since the last backward pass."""
        self.found_inf: Tensor | None = None
        """Set by a ``GradScaler`` if any gradient of the optimizer that holds the anchor has overflowed."""
        self.was_returned = False
        """Whether ``autograd.grad`` has handed out the anchor's gradient since the last step."""
        self._is_unscaled = False
        self._running_passes: set[int] = set()
        self._anchor: _AsLeft | None = None
        self._dtype: torch.dtype | None = None  # Of the lookups. FSDP may keep the anchor in another.
        self._is_new = False  # No optimizer at all has stepped since the last backward pass.
        self._steps_missed = 0

    def clear(self) -> None:
        """Forgets the gradients, which were pushed or were dropped on purpose."""
        self._drop()
        self._steps_missed = 0

    def before_forward(self) -> None:
        """Drops what a backward pass left behind that failed halfway, as when memory ran out."""
        if self._running_passes and not is_in_backward():
            self._drop()

    def enter_pass(self, number: int, dtype: torch.dtype) -> bool:
        """Hears that this backward pass is about to add a gradient, and says whether that is its first."""
        is_first = number not in self._running_passes
        if is_first:
            if self._anchor and self._anchor.was_cleared():
                self._drop()
            self._anchor, self.is_due, self._dtype = None, False, dtype
            self._running_passes.add(number)
        self._is_new = self.has_had_gradient = self.is_waiting = True
        return is_first

    def leave_pass(self, number: int, anchor: _AsLeft | None) -> None:
        if number in self._running_passes:  # If not, its gradients have been pushed already.
            self._running_passes.remove(number)
            if not self._running_passes and anchor:
                self._anchor = anchor

    def values(self) -> list[Tensor]:
        """The gradients of the tables that have any."""
        return [it.values for it in self.by_table if it.values is not None]

    def before_use(self) -> None:
        """Drops the gradients if ``zero_grad()`` has cleared the anchor's.

        Once a dense optimizer has stepped, though, they belong to that step and stay. Many loops
        step and clear one optimizer before they come to the next.
        """
        self.before_forward()
        if self._anchor and not self.is_due and self._anchor.was_cleared():
            self.clear()

    def tensors(self, action: str, *, whole: bool) -> list[Tensor]:
        """The gradients, for an ``action``. A norm or a clamp needs each table's ``whole`` gradient."""
        if self.early_push:
            raise WeightError(
                f"`{action}` comes too late for the rows of {self.names}: in_backward=True pushes their "
                f"gradient before it can be clipped, or unscaled by a GradScaler. Turn it off. {LEAVE_IT_OUT}"
            )
        if whole and self.other_parts:
            raise WeightError(
                f"`{action}` needs the whole gradient of the rows of {self.names}, but {self.other_parts} "
                "have parts of it. Clip with embank.torch.clip_grad_norm_, which also returns the norm; in "
                f"Lightning, call it from configure_gradient_clipping. {LEAVE_IT_OUT}"
            )
        self.before_use()
        return self.values()

    def unscale(self, found_inf: Tensor, inverse_scale: Tensor) -> None:
        """Only once, though a ``GradScaler`` finds the anchor both in the dense optimizer and in ours."""
        gradients = self.tensors("unscale_", whole=False)
        if gradients and not self._is_unscaled:
            self.found_inf = found_inf
            torch._amp_foreach_non_finite_check_and_unscale_(gradients, found_inf, inverse_scale)
            self._is_unscaled = bool(inverse_scale != 1)  # With 1, it was only looking for an overflow.

    def refuse_foreign_gradient(self, anchor: Tensor, value: float) -> None:
        """Raises if the anchor's gradient, which has this ``value``, is not as the lookups left it."""
        was_returned, self.was_returned = self.was_returned, False
        if is_foreign(value, self._dtype or anchor.dtype):
            raise WeightError(
                f"the loss depends on the parameter that stands in for the rows of {self.names}, probably "
                "through a penalty over model.parameters(), which cannot reach them. "
                f"{MOVE_THE_PENALTY} Or leave the table dense with convert's `include`. {LEAVE_IT_OUT}"
            )
        if self._anchor.was_replaced() if self._anchor else was_returned and type(anchor.grad) is Tensor:
            raise WeightError(
                f"the gradient of the parameter that stands in for the rows of {self.names} was assigned, "
                "as from autograd.grad, and the rows' gradient cannot follow it. Give them theirs with "
                "loss.backward(inputs=list(module.parameters())). Under DDP, turn off "
                f"gradient_as_bucket_view if a step's last backward pass may skip the table. {LEAVE_IT_OUT}"
            )

    def note_step(self, holds_anchor: bool) -> None:
        """Hears that an optimizer which does not push these gradients is about to step."""
        self.before_use()
        self.is_due |= holds_anchor and self._anchor is not None
        if self._is_new:
            self._is_new = False
            self._steps_missed += 1
            limit = _UNRELATED_STEPS_BEFORE_WARNING if self.has_optimizer and not holds_anchor else 2
            if self._steps_missed == limit:
                warnings.warn(
                    f"the rows of {self.names} get gradients but are not being trained: call step() on an "
                    "embank.torch.Optimizer of this model in every step. To leave the rows as they are, "
                    "call requires_grad_(False) on their module.",
                    RuntimeWarning,
                    stacklevel=2,
                )

    def __getstate__(self) -> dict[str, Any]:
        """Like a parameter's, the gradient is not copied along."""
        return vars(PendingGradients(self.names)) | {"has_had_gradient": self.has_had_gradient}

    def _drop(self) -> None:
        for gradient in self.by_table:
            gradient.values = None
        self._running_passes.clear()
        self._anchor = self.found_inf = None
        self._is_new = self.is_due = self._is_unscaled = self.is_waiting = False


class _AsLeft:
    """The anchor's gradient as a backward pass left it. Unless it is sharded, that was ``values[position]``.

    The value is read only if something has written to the gradient since, because a GPU must be waited for.
    """

    __slots__ = ("_parameter", "_position", "_tensor", "_values", "_version")

    def __init__(self, parameter: Tensor, gradient: Tensor, values: Tensor | None, position: int) -> None:
        self._parameter, self._tensor, self._version = parameter, gradient, gradient._version
        self._values, self._position = values, position

    def was_cleared(self) -> bool:
        now = self._parameter.grad
        if now is None:
            return True
        if self._values is None:  # Only one rank has a sharded value, and the ranks must not disagree.
            return isinstance(now, AnchorGradient) and now.was_zeroed
        with torch._C.DisableTorchFunctionSubclass():
            if now is self._tensor and now._version == self._version:
                return False
            return _is_plus_zero(now.item()) and not _is_plus_zero(self._values[self._position].item())

    def was_replaced(self) -> bool:
        return self._values is not None and self._parameter.grad is not self._tensor


def check_anchors(modules: Sequence[Any]) -> None:
    """Before a step: drops the gradients that were cleared, and raises for what cannot reach the rows."""
    checked, numbers, is_gradient = list[Any](), list[Tensor](), list[bool]()
    with torch._C.DisableTorchFunctionSubclass(), torch.no_grad():
        for module in modules:
            pending, anchor = module._gradients, module.anchor
            pending.before_use()
            gradient = None if pending.is_due else anchor.grad
            if is_sharded(anchor):  # One rank has its number.
                anchor = anchor.to_local()
                gradient = None if gradient is None else gradient._local_tensor.sum().view(1, 1)
            for number in anchor if anchor.numel() and not anchor.is_meta else None, gradient:
                if number is not None:
                    checked.append(module)
                    numbers.append(number)
                    is_gradient.append(number is gradient)
        values = _joined(numbers).tolist() if numbers else []  # A GPU is waited for only once.
    for module, value, of_gradient in zip(checked, values, is_gradient, strict=True):
        if of_gradient:
            module._gradients.refuse_foreign_gradient(module.anchor, value)
        else:
            refuse_changes(module, value)


def merge(parts: Sequence[tuple[Batch, Tensor]]) -> tuple[Batch, Tensor]:
    """Sums gradients by row. Adagrad, Adam and norms are not linear, so they need that done first."""
    if len(parts) == 1:
        return parts[0]
    # Ids are repeated as they occurred, because a row's lease depends on its samples.
    merged = Batch(np.concatenate([np.repeat(batch.distinct, batch.counts) for batch, _ in parts]))
    counts = np.concatenate([batch.counts for batch, _ in parts])
    indices = torch.from_numpy(merged.inverse[np.cumsum(counts) - counts])
    device = parts[0][1].device
    gradients = torch.cat([gradient.to(device) for _, gradient in parts])
    total = gradients.new_zeros(len(merged), gradients.shape[1])
    return merged, total.index_add_(0, indices.to(device), gradients)


def will_accumulate(module: Any, anchor_node: Any) -> bool:
    """False under ``autograd.grad``, which returns gradients and stores none."""
    try:
        return bool(torch._C._will_engine_execute_node(anchor_node))
    except RuntimeError:  # This is how PyTorch answers for a leaf whose gradient is to be returned.
        module._gradients.was_returned = True
        return False


def _joined(numbers: list[Any]) -> Tensor:
    """Copies anchors, or their gradients, to one flat tensor."""
    device = numbers[0].device
    return torch.cat([it if it.device == device else it.to(device) for it in numbers]).view(-1)


def _after_backward(callback: Any) -> None:
    torch.autograd.Variable._execution_engine.queue_callback(callback)


def _is_plus_zero(value: float) -> bool:
    return value == 0 and not np.signbit(value)
