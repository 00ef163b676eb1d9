"""Keeps a backward pass from the hooks of the tables that it has no gradient for.

Tables that are fetched together share an autograd node. So a pass through one reaches the outputs and the
weights of all, and would call the others' hooks with ``None``. A node for each would cost every step time
(see `journal/design/stacked-modules.md`).
"""

from __future__ import annotations

from collections.abc import Callable, Sequence
from functools import wraps
from typing import Any

from torch import Tensor

from embank.torch._patches import is_part_of_multi_grad_hook, wrap_function_of_multi_grad_hook


class OnEveryPass:
    """Marks a node's hook that is called in every pass, and must not be wrapped again."""

    def __init__(self, hook: Callable[..., Any]) -> None:
        self._hook = hook

    def __call__(self, *args: Any) -> Any:
        return self._hook(*args)


def unless_unused(hook: Any) -> Callable[[Any], Any]:
    """Wraps the hook of an output or a weight, so that a pass without a gradient for that skips it."""
    if is_part_of_multi_grad_hook(hook):
        # It waits for a call from every node that the pass reaches. Only the program's own function, which it
        # then calls with all the gradients, may be left out.
        wrap_function_of_multi_grad_hook(hook, _unless_all_none)
        return hook  # type: ignore[no-any-return]

    @wraps(hook)
    def call(gradient: Tensor | None) -> Any:
        return None if gradient is None else hook(gradient)

    return call


def spare_hooks_of(node: Any) -> None:
    """Has the hooks of a weight's ``AccumulateGrad`` node skip the passes that bring it no gradient."""
    for register in node.register_prehook, node.register_hook:
        with register(OnEveryPass(lambda *_: None)) as handle:  # Only a handle leads to the node's hooks.
            hooks = handle.hooks_dict_ref()
        hooks.update({key: _unless_all_none(it) for key, it in hooks.items()})


def _unless_all_none(hook: Callable[..., Any]) -> OnEveryPass:
    """Wraps a hook whose last argument has the gradients, so that it is skipped if all are ``None``."""

    def call(*args: Sequence[Tensor | None]) -> Any:
        return None if all(it is None for it in args[-1]) else hook(*args)

    return OnEveryPass(call)
