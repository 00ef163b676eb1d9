"""What DDP does to an anchor and its gradient, which must not be taken for the user's doing."""

from __future__ import annotations

from typing import Any
from weakref import WeakKeyDictionary

import torch
import torch.distributed as dist
from torch import nn
from torch.nn.parallel import DistributedDataParallel

from embank.torch._anchor import AnchorGradient
from embank.torch._table_module import TableModule, live_modules

_BEFORE_REBUILD: WeakKeyDictionary[nn.Module, list[tuple[TableModule, Any]]] = WeakKeyDictionary()


def _on_wrapping(parallel: nn.Module, name: str, model: nn.Module | None) -> None:
    """Hears of every module that becomes part of another."""
    if not isinstance(parallel, DistributedDataParallel) or name != "module" or model is None:
        return
    held = {id(it) for it in model.parameters()}
    if not (modules := [it for it in live_modules() if id(it.anchor) in held]):
        return
    for module in modules:
        module._gradients.is_under_ddp = True
    # The first rank's anchors are about to be broadcast, and it may have other tables, or have loaded.
    for module in modules if dist.get_rank(parallel.process_group) else ():
        module._value.is_broadcast = True
    parallel.register_forward_pre_hook(_before_forward)
    parallel.register_forward_hook(_after_forward)


@torch.compiler.disable  # type: ignore[untyped-decorator]
def _before_forward(parallel: Any, _args: Any) -> None:
    """With ``gradient_as_bucket_view``, the pass that rebuilds the buckets replaces every gradient."""
    if parallel.gradient_as_bucket_view and not parallel._has_rebuilt_buckets:
        modules = (it for it in parallel.modules() if isinstance(it, TableModule))
        _BEFORE_REBUILD[parallel] = [(it, it.anchor.grad) for it in modules]
        for module, _ in _BEFORE_REBUILD[parallel]:
            module._gradients.has_bucket_views = True


@torch.compiler.disable  # type: ignore[untyped-decorator]
def _after_forward(parallel: Any, _args: Any, _output: Any) -> None:
    for module, old in _BEFORE_REBUILD.pop(parallel, ()):
        new = module.anchor.grad
        if isinstance(old, AnchorGradient) and new is not None and new is not old:
            module._gradients.follow_copy(old, new)


nn.modules.module.register_module_module_registration_hook(_on_wrapping)
