"""Lets ``torch.distributed.checkpoint`` load what was saved when an anchor was one number.

Two of its functions need every tensor to have the saved shape, and ask neither modules nor optimizers. So
they are wrapped, to make room for such anchors and their optimizers' state. Those values never mattered.
"""

from __future__ import annotations

import sys
from collections.abc import Callable
from functools import wraps
from typing import Any

from embank.torch import _anchor


def allow_old_anchors() -> None:
    """Does nothing until the program has imported that package, which is slow to import."""
    _wrap("default_planner", "create_default_local_load_plan", _plan_without_them)
    _wrap("state_dict", "_broadcast_state_dict", _broadcast_in_new_shape)


def _plan_without_them(plan: Any, /, state_dict: Any, metadata: Any, *args: Any, **kwargs: Any) -> Any:
    saved = metadata.state_dict_metadata
    wanted = {
        key: it for key, it in state_dict.items() if not _is_old(key, getattr(saved.get(key), "size", 0))
    }
    return plan(wanted, metadata, *args, **kwargs)


def _broadcast_in_new_shape(broadcast: Any, saved: Any, local: Any, /, *args: Any, **kwargs: Any) -> Any:
    for key, it in saved.items():
        if key in local and _is_old(key, getattr(it, "shape", 0)):
            saved[key] = it.expand(local[key].shape).contiguous()
    return broadcast(saved, local, *args, **kwargs)


def _is_old(key: str, shape: object) -> bool:
    return shape == (1, 1) and _anchor.NAME in key.split(".")


def _wrap(module_name: str, name: str, around: Callable[..., Any]) -> None:
    module = sys.modules.get(f"torch.distributed.checkpoint.{module_name}")
    function = getattr(module, name, None)
    if function is not None and not hasattr(function, "is_embanks"):
        wrapped: Any = wraps(function)(lambda *args, **kwargs: around(function, *args, **kwargs))
        wrapped.is_embanks = True
        setattr(module, name, wrapped)
