"""Where the rows' gradient waits between ``backward()`` and ``Optimizer.step()``.

The rows are not among ``model.parameters()``, so a module's anchor stands in for them: their gradient
accumulates when the anchor's does, and is dropped when the anchor's is cleared. That is how ``zero_grad()``
and ``backward(inputs=...)`` come to treat the rows as a parameter. ``_anchor.py`` passes on the rest.
"""

from __future__ import annotations

import math
import sys
import threading
import warnings
from collections.abc import Callable, Sequence
from functools import partial
from itertools import compress, islice
from typing import Any, ClassVar
from weakref import WeakValueDictionary, ref

import numpy as np
import torch
import torch.distributed as dist
from torch import Tensor
from torch.utils.hooks import RemovableHandle

from embank import Batch
from embank.torch._anchor import (
    LEAVE_IT_OUT,
    MOVE_THE_PENALTY,
    AnchorGradient,
    Past,
    WeightError,
    is_foreign,
    own_hook,
    refuse_changes,
    refuse_hooks,
    size_column,
    size_in,
)
from embank.torch._job import Membership
from embank.torch._sharded import is_sharded

# Optimizers that do not hold a module's anchor may well step more often than its rows do.
_UNRELATED_STEPS_BEFORE_WARNING = 32

# Several threads may each run a backward pass through one module.
_LOCK = threading.RLock()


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
    """Keeps one backward pass's gradients, and hands them to their modules when it is over.

    Only the callback at its end keeps a pass alive. So one that fails, as when memory runs out, takes its
    gradients with it, and leaves alone those of earlier passes and of other threads.
    """

    _running: ClassVar[WeakValueDictionary[int, BackwardPass]] = WeakValueDictionary()
    ended: ClassVar[int] = 0
    """How many have ended in this process."""

    def __init__(self) -> None:
        self._modules: dict[PendingGradients, Any] = {}
        self._parts: list[tuple[PendingGradients, int, Batch, Tensor]] = []
        self._complete: dict[PendingGradients, tuple[Tensor, Tensor]] = {}
        """Those whose anchors have got this pass's gradient, with the anchor and that gradient."""
        self._at_end: dict[Callable[[list[Any]], None], list[Any]] = {}
        # Twice queued, it runs after the callbacks in which DDP and FSDP reduce the gradients.
        after_backward(lambda: after_backward(self._finish))

    @classmethod
    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def current(cls) -> BackwardPass:
        if getattr(sys.modules.get("torch._dynamo.compiled_autograd"), "in_compiled_autograd_region", False):
            raise WeightError(
                "compiled autograd replays a backward pass without its graph, which the rows' gradient "
                "needs. Turn torch._dynamo.config.compiled_autograd off. torch.compile itself works."
            )
        number = torch._C._current_graph_task_id()
        with _LOCK:
            if (found := cls._running.get(number)) is None:
                found = cls._running[number] = cls()
        return found

    @classmethod
    def hand_over_early(cls) -> None:
        """For a step that is taken during a backward pass."""
        if found := cls._running.get(torch._C._current_graph_task_id()):
            found._hand_over()

    @classmethod
    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def note_accumulated(cls, pending: ref[PendingGradients], anchor: Tensor) -> None:
        """The anchor's hook. Other hooks and callbacks may use its gradient before the pass is over."""
        found, gradients = cls._running.get(torch._C._current_graph_task_id()), pending()
        if found and gradients and gradients in found._modules and anchor.grad is not None:
            found._complete[gradients] = anchor, anchor.grad
            gradients.attach(anchor, anchor.grad)
            anchor.grad.was_zeroed = gradients.has_dense_stepped = False  # type: ignore[attr-defined]

    @classmethod
    def catch_up(cls, pending: PendingGradients) -> None:
        """Hands over this pass's part of these gradients, if the anchor's gradient has its own."""
        if (found := cls._running.get(torch._C._current_graph_task_id())) and pending in found._complete:
            found._hand_over(only=pending)
            anchor = found._modules[pending].anchor
            if anchor.grad is not None:  # The pass may yet fail, and `zero_grad()` must then be noticed.
                pending.leave_pass(_AsLeft(anchor, anchor.grad, None, 0))

    @classmethod
    def holds(cls, pending: PendingGradients) -> bool:
        """Whether this pass has a part of these gradients that it has yet to hand over."""
        found = cls._running.get(torch._C._current_graph_task_id())
        return bool(found and any(it[0] is pending for it in found._parts))

    @classmethod
    def preview(cls, pending: PendingGradients) -> list[Tensor] | None:
        """What :meth:`catch_up` would make of these gradients, if it has anything to do."""
        found = cls._running.get(torch._C._current_graph_task_id())
        if not found or pending not in found._complete:
            return None
        by_table = [[] if it.values is None else [(it.batch, it.values)] for it in pending.by_table]
        for owner, index, batch, gradient in found._parts:
            if owner is pending:
                by_table[index].append((batch, gradient))
        return [merge(parts)[1] for parts in by_table if parts]

    def accumulate(self, module: Any, index: int, batch: Batch, gradient: Tensor) -> None:
        """Adds to the gradient for ``module.tables[index]``."""
        pending = module._gradients
        with _LOCK:
            if pending not in self._modules:
                self._modules[pending] = module
                pending.enter_pass(module.anchor.dtype)
            self._parts.append((pending, index, batch, gradient))

    def at_end(self, function: Callable[[list[Any]], None], item: Any) -> None:
        """Has ``function`` called once, with all its items."""
        self._at_end.setdefault(function, []).append(item)

    def _hand_over(self, only: PendingGradients | None = None) -> None:
        with _LOCK:
            parts = [it for it in self._parts if only in (None, it[0])]
            self._parts = [it for it in self._parts if only not in (None, it[0])]
            for pending, index, batch, gradient in parts:
                pending.add(index, batch, gradient)

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def _finish(self) -> None:
        anchors = [*map(self._anchor_of, self._modules)]
        with torch._C.DisableTorchFunctionSubclass(), torch.no_grad():
            for function, items in self._at_end.items():
                function(items)
            with _LOCK:
                self._hand_over()
                self._leave(anchors, [*map(self._follow_zero_grad, self._modules, anchors)])
                BackwardPass.ended += 1

    def _anchor_of(self, pending: PendingGradients) -> Any:
        """The one that got this pass's gradient. FSDP may have reduced that, and left the module gathered."""
        owner, _ = self._complete.get(pending, (None, None))
        return owner if is_sharded(owner) else self._modules[pending].anchor

    def _follow_zero_grad(self, pending: PendingGradients, anchor: Tensor) -> Tensor | None:
        """Of a hook or callback. Returns the anchor's gradient, or the one that was taken from it.

        That may yet be put back, so the rows' is kept until it is next used, as after the pass.
        If a dense optimizer has stepped first, the rows have yet to.
        """
        owner, taken = self._complete.get(pending, (None, None))
        may_average_by_hand = pending.membership and not pending.is_reduced()
        if owner is not anchor or pending.has_dense_stepped or may_average_by_hand:
            return anchor.grad
        gradient: Any = taken if anchor.grad is None else anchor.grad
        # What was zeroed before DDP's own callback, that has filled again.
        if getattr(gradient, "was_zeroed", False) and (
            not pending.is_under_ddp or is_sharded(gradient) or _is_plus_zero(gradient[0, 0].item())
        ):
            pending.clear()
        return gradient  # type: ignore[no-any-return]

    def _leave(self, anchors: list[Tensor], gradients: list[Tensor | None]) -> None:
        """An anchor has no gradient while FSDP accumulates without synchronising."""
        is_known = [it is not None and not is_sharded(it) for it in gradients]
        values = _joined(list(compress(gradients, is_known))) if any(is_known) else None
        position = 0
        for pending, anchor, gradient, known in zip(self._modules, anchors, gradients, is_known, strict=True):
            if gradient is None:
                pending.leave_pass(None)
                continue
            left = _AsLeft(anchor, gradient, values if known else None, position)
            left.may_return_as_view = pending.has_bucket_views and anchor.grad is None
            pending.leave_pass(left)
            position += gradient.shape[0] if known else 0
            pending.attach(anchor, gradient)
            gradient.was_zeroed = False  # type: ignore[attr-defined]


class PendingGradients:
    """One anchor's rows' gradients since the last step, and what has happened to its own meanwhile."""

    def __init__(self, names: Sequence[str]) -> None:
        self.names = list(names)
        self.by_table = [RowGradient() for _ in names]
        self.has_optimizer = False
        self.has_had_gradient = False
        self.is_under_ddp = self._is_under_fsdp = False
        self.has_bucket_views = False
        """Whether DDP may put a view of a bucket in place of the anchor's gradient during a pass."""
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
        self.has_dense_stepped = False
        """The same since the anchor last got a gradient, for a pass that is not over."""
        self.found_inf: Tensor | None = None
        """Set by a ``GradScaler`` if any gradient of the optimizer that holds the anchor has overflowed."""
        self.size = 0.0
        """From the anchor's gradient at the last check: the mean of the ranks' largest gradients, or more."""
        self.sum_over_ranks: Tensor | None = None
        """Tells the same of an anchor whose gradient FSDP has sharded."""
        self.sharing_anchor: Any = None
        """The sharded anchor for which all ranks compute that."""
        self.is_set_aside: Callable[[], bool] = _never
        """Whether FSDP has taken the gathered anchor's gradient, and has yet to give the sharded one any."""
        self.is_divided: Callable[[], bool] = _never
        """Whether FSDP was given a factor to divide by, which the rows' gradient gets only at the step."""
        self._is_unscaled = False
        self._anchor: _AsLeft | None = None
        self._parameter: Tensor | None = None  # The anchor that last got a gradient.
        self._past = Past()  # For the gradients that are waiting now.
        self._pushed: ref[Past] | None = None
        self._dtype: torch.dtype | None = None  # Of the lookups. FSDP may keep the anchor in another.
        self._is_new = False  # No optimizer at all has stepped since the last backward pass.
        self._steps_missed = 0

    def clear(self) -> None:
        """Forgets the gradients, which were pushed or were dropped on purpose."""
        self._drop()
        self._steps_missed = 0

    def note_push(self, has_dense: bool) -> None:
        """Forgets the gradients, which were pushed. A dense step that follows may ask for their norm."""
        past, was_waiting = self._past, self.is_waiting
        # Until the first step is over, nobody knows whether another optimizer holds the anchor.
        may_follow = has_dense or self._pushed is None or bool(self.dense and self.dense())
        past.awaits_dense = was_waiting and may_follow and not self.is_due
        self.clear()
        if was_waiting:
            past.values, self._pushed = past.values if past.awaits_dense else None, ref(past)

    def awaits_dense(self) -> bool:
        """Whether the last backward pass's gradients were pushed, and the dense step has yet to follow."""
        past = self._pushed() if self._pushed else None
        return bool(past and past.awaits_dense and past.passes == BackwardPass.ended)

    def was_changed_after_push(self) -> bool:
        """Says so once."""
        past = self._pushed() if self._pushed else None
        if not (past and past.was_changed):
            return False
        past.was_changed = False
        return past.awaits_dense and past.passes == BackwardPass.ended

    def note_dense_step(self) -> None:
        """Hears that an optimizer which holds the anchor has stepped."""
        self.has_dense_stepped = True
        if self._pushed and (past := self._pushed()):
            past.awaits_dense, past.values = False, None

    def discard(self) -> None:
        """Forgets the gradients after a ``zero_grad()``."""
        if self._anchor:
            self._anchor.note_drop()
        self.clear()

    def enter_pass(self, dtype: torch.dtype) -> None:
        """Hears that a backward pass is about to add to the anchor's gradient."""
        if self._anchor and self._anchor.was_cleared(self.is_set_aside):
            self._anchor.note_drop()
            self._drop()
        self.is_due, self._dtype = False, dtype

    def add(self, index: int, batch: Batch, gradient: Tensor) -> None:
        self.by_table[index].add(batch, gradient)
        self._is_new = self.has_had_gradient = self.is_waiting = True
        self._anchor = None

    def leave_pass(self, anchor: _AsLeft | None) -> None:
        if self.is_waiting:  # If not, the pass's gradients have been pushed already.
            self._anchor = anchor

    def attach(self, anchor: Tensor, gradient: Any) -> None:
        """Has the anchor's ``gradient`` stand for the gradients that are waiting."""
        AnchorGradient.watch(gradient, self)
        gradient.past = self._past
        if is_sharded(anchor) or not is_sharded(self._parameter):  # Optimizers hold FSDP's sharded one.
            self._parameter = anchor

    def is_stale(self, gradient: AnchorGradient) -> bool:
        """Whether this was taken from the anchor, and the gradients that it stood for are gone."""
        is_over = gradient.past is not None and gradient.past is not self._past
        itself = gradient if gradient.alias_of is None else gradient.alias_of
        return is_over and getattr(self._parameter, "grad", None) is not itself

    def past_of(self, gradient: AnchorGradient) -> Past | None:
        """What it stands for, unless that is the gradients that are waiting."""
        past = gradient.past
        if self.is_stale(gradient):
            return Past() if gradient.was_zeroed else past
        # One that was pushed is not pushed again, so it must not count in the next step's norm.
        is_fresh = past and past is not self._past and past.passes == BackwardPass.ended
        return past if is_fresh and not (self.is_waiting or gradient.was_zeroed) else None

    def follow_copy(self, old: AnchorGradient, new: Any) -> None:
        """DDP has put a copy in place of the anchor's gradient."""
        AnchorGradient.watch(new, self)
        new.was_zeroed, new.past = old.was_zeroed, old.past
        if self._anchor:
            self._anchor.follow_copy(old, new)

    def expect_pass(self, anchor: Tensor, is_under_fsdp: bool) -> None:
        """At a lookup that a backward pass may follow. ``_fsdp.py`` hooks the anchors that FSDP shards."""
        self._is_under_fsdp = is_under_fsdp
        if type(anchor) is torch.nn.Parameter and not (is_under_fsdp or anchor._post_accumulate_grad_hooks):
            hook = own_hook(partial(BackwardPass.note_accumulated, ref(self)))
            anchor.register_post_accumulate_grad_hook(hook)  # type: ignore[no-untyped-call]

    def is_alone(self) -> bool:
        """Whether nothing averages the anchor's gradient with other ranks'."""
        return not (self.membership or self.is_reduced())

    def is_reduced(self) -> bool:
        """Whether DDP or FSDP does that, during the backward pass."""
        return self.is_under_ddp or self._is_under_fsdp

    def follow_reduction(self, sharded: Any) -> None:
        """FSDP has moved the gradient to the ``sharded`` anchor, maybe in a pass that has no lookup."""
        left = self._anchor
        if not self.is_waiting or (left and left.is_on_sharded()):
            return
        if left and left.was_zeroed():
            self.discard()
            return
        self.attach(sharded, sharded.grad)
        sharded.grad.was_zeroed = False
        self.leave_pass(_AsLeft(sharded, sharded.grad, None, 0))

    def follow_bucket(self) -> None:
        """At a lookup. Under ``replicate``, or DDP's ``forward`` itself, no hook hears of that copy."""
        if (left := self._anchor) and (copied := left.find_copy()):
            self.follow_copy(*copied)

    def values(self) -> list[Tensor]:
        """The gradients of the tables that have any."""
        return [it.values for it in self.by_table if it.values is not None]

    def before_use(self) -> None:
        """Drops the gradients if ``zero_grad()`` has cleared the anchor's.

        Once a dense optimizer has stepped, though, they belong to that step and stay. Many loops
        step and clear one optimizer before they come to the next.
        """
        if self._anchor and not self.is_due and self._anchor.was_cleared(self.is_set_aside):
            self.discard()

    def tensors(self, action: str, *, whole: bool, only_reads: bool = False) -> list[Tensor]:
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
        if only_reads and (so_far := BackwardPass.preview(self)) is not None:
            return so_far
        BackwardPass.catch_up(self)
        self.before_use()
        return self.values()

    def unscale(self, found_inf: Tensor, inverse_scale: Tensor) -> None:
        """Only once, though a ``GradScaler`` finds the anchor both in the dense optimizer and in ours."""
        gradients = self.tensors("unscale_", whole=False)
        if gradients and not self._is_unscaled:
            self.found_inf = found_inf
            torch._amp_foreach_non_finite_check_and_unscale_(gradients, found_inf, inverse_scale)
            self._is_unscaled = bool(inverse_scale != 1)  # With 1, it was only looking for an overflow.

    def scale_size(self, gradient: Tensor | None, scale: Callable[[Tensor], object]) -> None:
        """Has the anchor's ``gradient`` follow what ``scale`` has done in place to the rows'."""
        self.size *= 0  # It is out of date, unless it is NaN.
        if self.membership and gradient is not None:
            scale(size_column(gradient))
            if self.sum_over_ranks is not None:
                scale(self.sum_over_ranks)

    def refuse_foreign_gradient(self, anchor: Tensor, values: list[list[float]]) -> None:
        """Raises if the anchor's gradient, which has these ``values``, is not as the lookups left it."""
        self.size = math.nan if math.isnan(values[0][0]) else size_in(values[0][-1])
        if is_foreign(values, self._dtype or anchor.dtype):
            raise WeightError(
                f"the loss depends on the parameter that stands in for the rows of {self.names}, probably "
                "through a penalty over model.parameters(), which cannot reach them. "
                f"{MOVE_THE_PENALTY} Or leave the table dense with convert's `include`. {LEAVE_IT_OUT}"
            )
        if self._anchor and self._anchor.was_replaced():
            raise WeightError(
                f"the gradient of the parameter that stands in for the rows of {self.names} was assigned, "
                "and the rows' gradient cannot follow it. Change it in place. Under DDP, turn off "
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

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(vars(PendingGradients(state["names"])), has_had_gradient=state["has_had_gradient"])

    def _drop(self) -> None:
        past, self._past = self._past, Past()
        is_zeroed = getattr(getattr(self._parameter, "grad", None), "was_zeroed", False)
        past.values, past.passes = [] if is_zeroed else self.values(), BackwardPass.ended
        for gradient in self.by_table:
            gradient.values = None
        self._anchor = self.found_inf = self.sum_over_ranks = None
        self._is_new = self.is_due = self._is_unscaled = self.is_waiting = False
        self.size = 0.0


class _AsLeft:
    """The anchor's gradient as a backward pass left it. Unless sharded, it began at ``values[position]``.

    The value is read only if something has written to the gradient since, because a GPU must be waited for.
    """

    __slots__ = ("_parameter", "_position", "_tensor", "_values", "_version", "may_return_as_view")

    def __init__(self, parameter: Tensor, gradient: Tensor, values: Tensor | None, position: int) -> None:
        self._parameter, self._tensor, self._version = parameter, gradient, gradient._version
        self._values, self._position = values, position
        self.may_return_as_view = False
        """Whether a callback has taken it, perhaps after DDP had replaced it."""

    def follow_copy(self, old: Tensor, new: Tensor) -> None:
        if old is self._tensor:
            self._tensor, self._version = new, new._version

    def find_copy(self) -> tuple[AnchorGradient, Tensor] | None:
        """The gradient, and an equal view of a bucket that has taken its place."""
        old, new = self._tensor, self._parameter.grad
        if type(new) is not Tensor or not isinstance(old, AnchorGradient) or not dist.is_initialized():
            return None
        with torch._C.DisableTorchFunctionSubclass():
            are_views = old._base is not None and new._base is not None and old.dtype == new.dtype
            return (old, new) if are_views and torch.allclose(old, new, 0, 0, equal_nan=True) else None

    def is_on_sharded(self) -> bool:
        return is_sharded(self._parameter)

    def was_zeroed(self) -> bool:
        return getattr(self._tensor, "was_zeroed", False)

    def was_cleared(self, is_set_aside: Callable[[], bool]) -> bool:
        now = self._parameter.grad
        if now is None:
            return self.is_on_sharded() or self.was_zeroed() or not is_set_aside()
        if any(getattr(it, "was_zeroed", False) for it in (now, self._tensor)):
            return True
        if self._values is None:  # Few ranks have a sharded value, and the ranks must not disagree.
            return False
        with torch._C.DisableTorchFunctionSubclass():
            if now is self._tensor and now._version == self._version:
                return False
            # DDP writes to it, or puts a view of a bucket in its place, and in half precision that is zero.
            if dist.is_initialized() and (now is self._tensor or now._base is not None):
                return False
            return _is_plus_zero(now[0, 0].item()) and not _is_plus_zero(
                self._values[self._position, 0].item()
            )

    def note_drop(self) -> None:
        """The user may have kept the tensor. DDP keeps its views too, and fills them anew."""
        is_ddps = dist.is_initialized() and self._tensor._base is not None
        if self._parameter.grad is not self._tensor and not is_ddps:
            self._tensor.was_dropped = not getattr(self._tensor, "was_zeroed", False)  # type: ignore[attr-defined]

    def was_replaced(self) -> bool:
        now = self._parameter.grad
        if self.may_return_as_view and now is not None and now._base is not None:
            return False
        return self._values is not None and now is not self._tensor


def check_anchors(modules: Sequence[Any]) -> None:
    """Before a step: drops the gradients that were cleared, and raises for what cannot reach the rows."""
    checked, numbers = list[tuple[Any, int, bool]](), list[Tensor]()
    sums: dict[PendingGradients, Tensor] = {}
    with torch._C.DisableTorchFunctionSubclass(), torch.no_grad():
        for module in modules:
            pending, anchor = module._gradients, module.anchor
            pending.before_use()
            gradient = None if pending.is_due else anchor.grad
            if getattr(gradient, "was_dropped", False):
                raise WeightError(
                    "a gradient was put back on the parameter that stands in for the rows of "
                    f"{pending.names}, but theirs was dropped when it was cleared. Call zero_grad() and "
                    f"backward() again. For a pass in between, use autograd.grad. {LEAVE_IT_OUT}"
                )
            if pending.is_waiting:
                refuse_hooks(module)
            if not pending.is_due:
                shared = pending.sum_over_ranks if gradient is not None else None
                pending.size = 0.0
                if shared is not None:
                    sums[pending] = shared
            if is_sharded(anchor):  # A few ranks have a row of it each.
                anchor = anchor._local_tensor
                gradient = None if gradient is None else gradient._local_tensor
            for number in None if anchor.is_meta else anchor, gradient:
                if number is not None and number.numel():
                    checked.append((module, number.shape[0], number is gradient))
                    numbers.append(number)
        rows = iter(_joined(numbers).tolist() if numbers else ())  # A GPU is waited for only once.
    for module, height, is_gradient in checked:
        values = list(islice(rows, height))
        if is_gradient:
            module._gradients.refuse_foreign_gradient(module.anchor, values)
        else:
            refuse_changes(module, values)
    for pending, total in zip(sums, _joined([*sums.values()]).tolist() if sums else (), strict=True):
        pending.size = size_in(*total)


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
    """Whether this backward pass stores a gradient for the anchor. Raises if the rows' would be missed."""
    try:
        is_wanted = torch._C._will_engine_execute_node(anchor_node)
    except RuntimeError:  # This is how PyTorch answers for a leaf whose gradient is to be returned.
        raise WeightError(
            f"autograd.grad cannot return the gradient of the rows of {module._gradients.names}, which is "
            "not a tensor of the weight's shape. Ask it for the gradient of the module's output, and train "
            f"the rows with backward(). {LEAVE_IT_OUT}"
        ) from None
    if not (is_wanted and module.anchor.requires_grad):  # It may have been frozen since the lookup.
        return False
    refuse_hooks(module)
    return True


def _joined(numbers: list[Any]) -> Tensor:
    """Copies anchors, or their gradients, to one tensor, one below the other."""
    device = numbers[0].device
    return torch.cat([it if it.device == device else it.to(device) for it in numbers])


def after_backward(callback: Any) -> None:
    torch.autograd.Variable._execution_engine.queue_callback(callback)


def _never() -> bool:
    return False


def _is_plus_zero(value: float) -> bool:
    return value == 0 and not np.signbit(value)
