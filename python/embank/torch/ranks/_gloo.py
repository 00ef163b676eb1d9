"""Gloo groups of embank's own, which PyTorch's registry does not keep alive."""

import ctypes
import os
from datetime import timedelta
from typing import Any
from weakref import WeakSet

import torch.distributed as dist

_GROUPS: WeakSet[Any] = WeakSet()


def new_gloo_group(store: Any, rank: int, size: int, timeout: timedelta) -> Any:
    _GROUPS.add(group := dist.ProcessGroupGloo(store, rank, size, timeout))
    return group


def _never_free_inherited_groups() -> None:
    """A group's end waits for its threads, which a forked process, such as a loader's worker, lacks."""
    for group in list(_GROUPS):
        ctypes.pythonapi.Py_IncRef(ctypes.py_object(group))


os.register_at_fork(after_in_child=_never_free_inherited_groups)
