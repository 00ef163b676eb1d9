"""A table that no dense optimizer holds loses its gradient with the other weights, as on a skipped batch."""

from __future__ import annotations

from collections.abc import Callable, Sequence
from itertools import islice
from typing import Any
from weakref import WeakMethod, WeakSet, ref

import torch
from torch import Tensor

from embank.torch._errors import WeightError
from embank.torch._gradient import Rows, Sparse, Stage
from embank.torch._tracing import after_backward

_WITNESSES = 4

_STEPPED: WeakSet[Any] = WeakSet()
"""The optimizers of this process that have begun a step."""
_SAW_MOVES: WeakSet[Clearing] = WeakSet()


def before_dense_step(optimizer: Any) -> None:
    _STEPPED.add(optimizer)
    for it in list(_SAW_MOVES):
        it.refuse_doubt([optimizer])


class Clearing:
    """Looks before each backward pass whether the last one's dense gradients were cleared with no step.

    The rows may step less often than the other weights. So what they had at any optimizer's step stays.
    """

    def __init__(
        self, others: Sequence[Tensor], unheld: Callable[[], list[Any]], steps: Callable[[], int]
    ) -> None:
        """The method ``unheld`` gives those tables' weights, and ``steps`` counts all optimizers' steps."""
        self._others, self._unheld, self._steps = sorted(others, key=_size), WeakMethod(unheld), steps
        self._pass = self._step = -1
        self._witness: tuple[Tensor, int] | None = None
        """A weight that had a gradient when the last pass ended, and that gradient's version."""
        self._had_values: list[Tensor] = []
        """For the smallest few then, whether they had a number that `zero_` would change."""
        self._seen: list[tuple[Tensor, Tensor, Callable[[], Tensor | None]]] = []
        """Those weights, with their values and gradients."""
        self.told: set[int] = set()
        """The ids of the tables' weights that the loop has cleared since their step. Those are left to it."""
        self._dropped: set[int] = set()
        self._kept_for: dict[int, set[int]] = {}
        """For a table's weight, the others whose move was taken for a step by hand. All are ids."""
        self._left: WeakSet[Sparse] = WeakSet()
        """The rows' gradients then."""
        self._at_step: dict[Any, Any] = {}
        self._hooks: list[Any] = []

    def before_forward(self) -> None:
        """The loop may clear after this too, and the other weights then get their gradients first."""
        if self._witness and not self._hooks and any(it.stage is Stage.FRESH for it in self._left):
            trained = (it for it in self._others if it.requires_grad)
            self._hooks = [it.register_hook(self.in_backward) for it in trained]  # type: ignore[no-untyped-call]

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def in_backward(self, _gradient: object = None) -> None:
        if self._others and self._pass != (now := torch._C._current_graph_task_id()) and now >= 0:
            self._pass = now
            self._follow()
            after_backward(lambda: after_backward(self.note))

    def note(self) -> None:
        """A pass has ended."""
        for hook in self._hooks:
            hook.remove()
        self._left = WeakSet(it.grad.source for it in self._with_gradients())
        every = ((it, it.grad) for it in self._others if it.grad is not None)
        found = list(islice(every, _WITNESSES if self._left else 0))
        self._witness = (found[0][0], found[0][1]._version) if found else None
        self._seen = [(it, _local(it).clone(), ref(gradient)) for it, gradient in found]
        self._had_values, self._step, self._hooks = [_has_values(it) for _, it in found], self._steps(), []

    def before_step(self, dense: Any) -> None:
        """Without ``dense``, the other weights may be cleared because they have had their step."""
        if dense is not None and self._steps() == self._step:
            self._follow()
        is_assigned = (it.grad is not None and it.grad is not old() for it, _, old in self._seen)
        if self._dropped - self.told and any(is_assigned):
            raise WeightError(
                "the rows' gradient went when the other weights' were cleared, but those have since been "
                "assigned. To keep it, begin each step with zero_grad() on embank.torch.Optimizer."
            )
        if (
            (dropped := self._dropped - self.told)
            and dropped - set(map(id, self._with_gradients()))
            and any(it.grad is not None and _has_values(it.grad) for it in self._others)
        ):
            raise WeightError(
                "the rows' gradient went when the other weights' were cleared, but only those have had "
                "another pass. Begin each step with zero_grad() on embank.torch.Optimizer, and call it "
                "wherever else the rows' gradient should go."
            )
        self.refuse_doubt([dense, *_STEPPED] if self._kept_for else [])
        self._dropped, self.told, self._kept_for = set(), set(), {}

    def refuse_doubt(self, optimizers: Sequence[Any]) -> None:
        """A move by hand need not be a step if the weight has an optimizer."""
        if moved := {
            it for table, others in self._kept_for.items() if table not in self.told for it in others
        }:
            groups = (group for it in optimizers for group in getattr(it, "param_groups", ()))
            if any(id(it) in moved for group in groups for it in group["params"]):
                raise WeightError(
                    "an optimizer's weights were changed by hand and their gradients cleared, which may or "
                    "may not discard the rows' gradient. Call zero_grad() on embank.torch.Optimizer at the "
                    "start of each step, and wherever else the rows' gradient should go."
                )

    def _follow(self) -> None:
        witness, self._witness = self._witness, None
        weights = [it for it in self._with_gradients() if it.grad.source in self._left] if self._left else []
        self._at_step = {
            it: self._at_step[it] for it in weights if it in self._at_step and it.grad.source.has_rows
        }
        has_stepped = self._steps() > self._step
        untold = [it for it in weights if id(it) not in self.told]
        is_cleared = untold and witness and not has_stepped and self._were_cleared(*witness)
        moved = {id(it) for it, old, _ in self._seen if is_cleared and not torch.equal(_local(it), old)}
        if moved:  # As by a step by hand.
            _SAW_MOVES.add(self)
            self._kept_for.update(dict.fromkeys(map(id, untold), moved))
        if has_stepped or moved:
            self._at_step = {it: _copy(it.grad) for it in weights}
        elif is_cleared:
            self._dropped.update(map(id, untold))
            for weight in untold:
                kept = self._at_step.get(weight)
                weight.grad = None if kept is None else _copy(kept)

    def _were_cleared(self, witness: Tensor, version: int) -> bool:
        if witness.grad is not None and (witness.grad._version == version or not any(self._had_values)):
            return False
        return not any(it.grad is not None and _has_values(it.grad) for it in self._others)

    def _with_gradients(self) -> list[Any]:
        weights = unheld() if (unheld := self._unheld()) else []
        return [it for it in weights if type(it.grad) is Rows and it.grad.source.stage is Stage.FRESH]


def _size(weight: Tensor) -> int:
    return 0 if torch.nn.parameter.is_lazy(weight) else weight.numel()


def _has_values(gradient: Tensor) -> Tensor:
    """On this rank. A GPU is not waited for until the answer is needed."""
    return _local(gradient).any()


def _local(tensor: Tensor) -> Tensor:
    local: Tensor = getattr(tensor, "_local_tensor", tensor).detach()
    return local._values() if local.is_sparse else local


def _copy(gradient: Rows) -> Tensor:
    if gradient.source.is_in_cache:  # Nobody writes to those values.
        return Rows.of(gradient.source.twin(), gradient.shape, gradient.dtype, gradient.device)
    return gradient.detach().clone()
