"""What DDP does to the dense gradients besides averaging them once. The rows' must follow, or raise."""

from __future__ import annotations

import inspect
from collections.abc import Callable
from functools import partial
from typing import Any
from weakref import WeakKeyDictionary, ref

import torch
import torch.distributed as dist

from embank.torch import _patches
from embank.torch._errors import LEAVE_IT_OUT, WeightError

_HOOKS = "torch.distributed.algorithms.ddp_comm_hooks"
_AVERAGING = "default_hooks", "powerSGD_hook", "quantization_hooks", "mixed_precision_hooks", "ddp_zero_hook"

REDUCERS: WeakKeyDictionary[Any, Reducer] = WeakKeyDictionary()
"""By their ``DistributedDataParallel``."""


class Reducer:
    """One ``DistributedDataParallel`` around some tables. It does not keep that alive."""

    def __init__(self, parallel: Any) -> None:
        self._parallel = ref(parallel)
        self.roll_call: Any = None
        """Under ``Join``: the all-reduce that counts the ranks which have data for the latest pass."""
        self.signalled: list[Any] = []
        """Weak references to the banks whose signals it waits for."""
        self._known_hook: tuple[int, str | None] = 0, None
        REDUCERS[parallel] = self

    def own_hook(self) -> str | None:
        """The name of its communication hook, unless that is known to average over all its ranks."""
        hooks = getattr(self._parallel(), "_comm_hooks", ())
        if len(hooks) != self._known_hook[0]:  # Every lookup asks, and a hook can never be replaced.
            self._known_hook = len(hooks), self._first_own(hooks)
        return self._known_hook[1]

    def _first_own(self, hooks: Any) -> str | None:
        for hook, state in hooks:
            is_for_some = isinstance(state, dist.ProcessGroup) and state.size() != self.size()
            if is_for_some or not _averages(hook):
                return str(getattr(hook, "__qualname__", hook))
        return None

    def size(self) -> int:
        return int(parallel.process_group.size()) if (parallel := self._parallel()) else 1

    def has_static_graph(self) -> bool:
        return bool((parallel := self._parallel()) and parallel.static_graph)

    def ranks_in(self, roll_call: Any) -> int:
        if roll_call is None:
            return self.size()
        roll_call.wait()
        return int(roll_call.result()[0])

    def refuse_change(self, weight: Any, has_arrived: bool) -> None:
        """Raises if DDP would undo a change that is made now, in a backward pass, to a dense gradient.

        ``has_arrived`` says whether that pass has computed the weight's gradient.
        """
        if (parallel := self._parallel()) is None:
            return
        if node := torch._C._current_autograd_node():
            is_own = getattr(node, "variable", None) is weight
            if is_own or not (has_arrived and parallel.require_forward_param_sync):
                return
        elif _has_finished(parallel.reducer):
            return
        raise WeightError(
            f"DDP is still averaging the gradients. It would undo this change to a dense one, but not to "
            f"that of the rows of {weight.source.names}. Make it after backward() has returned, or in a hook "
            f"on the parameter itself. {LEAVE_IT_OUT}"
        )


def _has_finished(reducer: Any) -> bool:
    try:
        reducer._check_reducer_finalized()
    except RuntimeError:
        return False
    return True


def _averages(hook: Callable[..., Any]) -> bool:
    """Whether ``hook`` is one of PyTorch's that average.

    A wrapper such as ``fp16_compress_wrapper`` averages if the hook inside it does.
    """
    if isinstance(hook, partial):
        return _averages(hook.func)
    package, _, module = getattr(hook, "__module__", "").rpartition(".")
    if package != _HOOKS or module not in _AVERAGING:
        return False
    inner = inspect.getclosurevars(hook).nonlocals.get("hook") if hook.__closure__ else None
    return inner is None or _averages(inner)


def _notify_and_note(notify: Any, joinable: Any) -> Any:
    work = notify(joinable)
    if reducer := REDUCERS.get(joinable):
        reducer.roll_call = work
    return work


def _check_and_enter(enter: Any, join: Any) -> Any:
    for joinable in join._joinables if join._enable and not join._throw_on_early_termination else ():
        groups = joinable.param_groups if hasattr(joinable, "_partition_parameters") else ()
        if any(it.requires_grad and hasattr(it, "source") for group in groups for it in group["params"]):
            raise WeightError(
                "under Join, ZeroRedundancyOptimizer gives the weights of a rank that has run out no new "
                "gradients, but the rows would get theirs. Make it from "
                "embank.torch.dense_parameters(model)."
            )
    return enter(join)


_patches.JOIN_ROLL_CALL.add(_notify_and_note)
_patches.JOIN_ENTER.add(_check_and_enter)
