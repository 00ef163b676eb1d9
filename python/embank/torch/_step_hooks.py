"""The user's code inside a dense optimizer's step: its hooks, and calls of PyTorch's clipping functions.

An anchor's gradient is a plain tensor during that step, because the optimizer's rule is not the rows'. What
that code does is meant for the rows too, though, so it gets a watched gradient. The rows are pushed before
the dense weights move, so that a push which raises changes nothing. Only hooks can be run ahead of the push.
"""

from __future__ import annotations

import inspect
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from itertools import dropwhile
from typing import Any
from weakref import WeakKeyDictionary, ref

import torch
from torch import Tensor
from torch.nn.utils import clip_grad
from torch.optim.optimizer import _global_optimizer_post_hooks, _global_optimizer_pre_hooks

from embank.torch._anchor import (
    AnchorGradient,
    InHook,
    is_clipping,
    put_back,
    refuse_changes,
    too_late,
    watched_class,
)
from embank.torch._fsdp import stepped_anchor
from embank.torch._sharded import is_managed
from embank.torch._table_module import MODULES, TableModule

STEPPING: WeakKeyDictionary[torch.optim.Optimizer, dict[TableModule, Tensor | None]] = WeakKeyDictionary()
"""For each optimizer that is in a step: the modules whose anchors it holds, and their watched gradients."""

_STEPPED: ContextVar[Sequence[object]] = ContextVar("stepped", default=())
"""In a hook after a step: the rows' gradients whose anchors have taken it."""


class _Hook:
    """Takes the place of one of the user's. To add a hook beside it would break one that removes itself."""

    is_embanks = True

    def __init__(self, hook: Callable[..., Any]) -> None:
        self.hook = hook


class _PreHook(_Hook):
    has_run = False
    """Whether it has done so ahead of the push, for the step that comes next."""
    handed_on: list[tuple[TableModule, bool, bool]] | None = None
    """From the hook before it: whether each gradient was cleared, and was pushed, before the step's first."""

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def __call__(self, optimizer: torch.optim.Optimizer, args: Any, kwargs: Any) -> Any:
        if self.has_run:
            self.has_run = False
            return None
        stepping, following = STEPPING.get(optimizer, {}), self._following(optimizer)
        now = [(it, _is_cleared(it), it._gradients.awaits_dense()) for it in stepping]
        at_first, self.handed_on = self.handed_on or now, None
        with _watched_for_hooks(list(stepping), stepping):
            result = self.hook(optimizer, args, kwargs)
        for module, was_cleared, was_pushed in at_first:
            pending, has_cleared = module._gradients, _is_cleared(module) and not was_cleared
            is_dropped = has_cleared and not following  # Until then, another hook may put it back.
            if was_pushed and (is_dropped or pending.is_waiting):
                raise too_late(pending.names)
            if is_dropped and pending.is_waiting:
                pending.clear()
        for module, was_cleared, _ in now:
            if _is_cleared(module) != was_cleared:
                module._gradients.is_due = was_cleared and module._gradients.is_waiting
        if following:
            following.handed_on = at_first
        return result

    def _following(self, optimizer: torch.optim.Optimizer) -> _PreHook | None:
        hooks = [*_global_optimizer_pre_hooks.values(), *optimizer._optimizer_step_pre_hooks.values()]
        later = dropwhile(lambda it: it is not self, hooks)
        return next((it for it in later if isinstance(it, _PreHook) and not (it is self or it.has_run)), None)


def _is_cleared(module: TableModule) -> bool:
    gradient = stepped_anchor(module).grad
    return gradient is None or getattr(gradient, "was_zeroed", False)


class _PostHook(_Hook):
    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def __call__(self, optimizer: torch.optim.Optimizer, args: Any, kwargs: Any) -> None:
        modules = list(STEPPING.get(optimizer, ()))
        put_back(modules, [stepped_anchor(it) for it in modules])
        token = _STEPPED.set([it._gradients for it in modules])
        try:
            self.hook(optimizer, args, kwargs)
        finally:
            _STEPPED.reset(token)
        for module in modules:
            refuse_changes(module)


def left_to_clip(modules: Sequence[TableModule]) -> list[TableModule]:
    """Leaves out those whose dense step is over, and raises if it is under way and the rows' is over."""
    left = [it for it in modules if it._gradients not in _STEPPED.get()]
    stepping = {it._gradients for held in list(STEPPING.values()) for it in held}
    for pending in (it._gradients for it in left):
        if pending in stepping and pending.awaits_dense():
            raise too_late(pending.names)
    return left


def wrap_hooks(optimizer: torch.optim.Optimizer) -> None:
    for hooks, kind in (
        (_global_optimizer_pre_hooks, _PreHook),
        (optimizer._optimizer_step_pre_hooks, _PreHook),
        (optimizer._optimizer_step_post_hooks, _PostHook),
        (_global_optimizer_post_hooks, _PostHook),
    ):
        for key, hook in list(hooks.items()):
            if getattr(hook, "is_embanks", False) is not True:
                hooks[key] = kind(hook)


def is_step_replaced(optimizer: torch.optim.Optimizer) -> bool:
    """Whether that was done on the instance, other than by a scheduler."""
    step = vars(optimizer).get("step")
    return step is not None and inspect.unwrap(step) is not inspect.unwrap(type(optimizer).step)


class EarlyHooks:
    """Runs the hooks that come before the step of ``Optimizer``'s ``dense`` ahead of the push, and once."""

    def __init__(self) -> None:
        self._failed: tuple[list[tuple[Tensor, int]], Any, Any] | None = None
        """If the push has raised: the gradients that the hooks were run for, and the step's arguments."""

    @contextmanager
    def before_push(self, dense: Any, modules: Sequence[TableModule]) -> Iterator[Callable[[], object]]:
        """Gives what takes the rest of the step."""
        hooks = vars(dense).get("_optimizer_step_pre_hooks") if dense is not None else None
        if not hooks or not hasattr(type(dense).step, "hooked") or is_step_replaced(dense):
            yield lambda: dense.step()
            return
        wrap_hooks(dense)
        early, failed, self._failed = list(hooks.values()), self._failed, None
        if failed and _identities(failed[0]) == _identities(_gradients_of(dense)):
            _, args, kwargs = failed
        else:
            args, kwargs = _run(early, dense, modules)
        has_begun = False

        def step() -> None:
            nonlocal has_begun
            has_begun = True
            for it in early:
                it.has_run = True
            dense.step(*args[1:], **kwargs)

        try:
            yield step
        finally:
            for it in early:
                it.has_run = False
            if not has_begun:
                self._failed = _gradients_of(dense), args, kwargs


@torch.compiler.disable  # type: ignore[untyped-decorator]
def _run(hooks: list[_PreHook], dense: torch.optim.Optimizer, modules: Sequence[TableModule]) -> Any:
    """Returns the arguments for the step, which a hook may replace."""
    arguments: Any = (dense,), {}
    with _watched_for_hooks(modules, {}):
        for it in hooks:
            if (result := it.hook(dense, *arguments)) is not None:
                if not (isinstance(result, tuple) and len(result) == 2):
                    raise RuntimeError(f"a step's hook must return None or (args, kwargs), not {result}")
                arguments = result
    for module in modules:
        module._gradients.before_use()
    return arguments


def _gradients_of(optimizer: torch.optim.Optimizer) -> list[tuple[Tensor, int]]:
    gradients = (it.grad for group in optimizer.param_groups for it in group["params"])
    return [(it, it._version) for it in gradients if it is not None]


def _identities(gradients: list[tuple[Tensor, int]]) -> list[tuple[int, int]]:
    return [(id(it), version) for it, version in gradients]


@contextmanager
def _watched_for_hooks(
    modules: Sequence[TableModule], first: Mapping[TableModule, Tensor | None]
) -> Iterator[None]:
    """Ranks without DDP or FSDP may average gradients in a hook, which must not divide the rows' again."""
    classes: list[tuple[Any, type]] = []
    for module in modules:
        gradient: Any = stepped_anchor(module).grad
        if gradient is None:  # The hook may put back the one that the step began with.
            gradient = first.get(module)
        if _rows_of(gradient) is not None:
            classes.append((gradient, type(gradient)))
            plain: Any = getattr(gradient, "_plain_class", type(gradient))
            pending = module._gradients
            is_watched = not pending.membership or pending.is_under_ddp or is_managed(module)
            gradient.__class__ = watched_class(InHook, plain) if is_watched else plain
    try:
        yield
    finally:
        for gradient, earlier in reversed(classes):
            gradient.__class__ = earlier


def _watch_clipping() -> None:
    """Each of PyTorch's clipping functions first sorts the gradients by this one, and works on the result."""
    module: Any = clip_grad
    group = module._group_tensors_by_device_and_dtype

    def group_watched(lists: Any, *args: Any, **kwargs: Any) -> Any:
        if not torch.compiler.is_compiling() and MODULES:
            lists = [[_for_clipping(it) for it in tensors] for tensors in lists]
        return group(lists, *args, **kwargs)

    module._group_tensors_by_device_and_dtype = group_watched


def _rows_of(gradient: Any) -> Any:
    """What this stands for, if it has ever been watched."""
    rows = getattr(gradient, "_rows", None)
    return rows() if isinstance(rows, ref) else None


def _for_clipping(gradient: Any) -> Any:
    rows = None if isinstance(gradient, AnchorGradient) else _rows_of(gradient)
    if rows is None:
        return gradient
    if (rows.other_parts or rows.early_push) and not is_clipping():  # A hook that only logs a norm may go on.
        return gradient
    return AnchorGradient.alias_in_step(gradient, is_spent=rows in _STEPPED.get())


_watch_clipping()
