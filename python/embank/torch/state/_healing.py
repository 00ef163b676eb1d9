"""The state with which torchft heals a replica, without the tables: all replicas train the same rows."""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import torch

from embank.torch._errors import accept_current_rows
from embank.torch.ranks._sharded import map_values
from embank.torch.tensors._hollow import Hollow
from embank.torch.tensors._moment_tensor import moment_tensor
from embank.torch.tensors._visit import Visit, visiting

# It stands for a table's weight, with its shape. Every transport can carry a string.
_LEFT_OUT = "embank: left out "


def leave_tables_out(takers: dict[str, Any], loaders: dict[str, Any]) -> None:
    """Wraps those of a manager's functions that are not wrapped yet."""
    for key, take in takers.items():
        if not isinstance(take, _Take):
            takers[key], loaders[key] = _Take(take), _Load(loaders[key])


@dataclass
class _Take:
    take: Callable[[], Any]

    def __call__(self) -> Any:
        with visiting(Visit()):
            return map_values(_leave_out, self.take())


@dataclass
class _Load:
    load: Callable[[Any], object]

    def __call__(self, state: Any) -> None:
        with accept_current_rows():
            self.load(map_values(_stand_in, state))


def _leave_out(value: Any) -> Any:
    return _LEFT_OUT + " ".join(map(str, value.shape)) if isinstance(value, Hollow) else value


def _stand_in(value: Any) -> Any:
    if not (isinstance(value, str) and value.startswith(_LEFT_OUT)):
        return value
    return moment_tensor({}, [int(it) for it in value.removeprefix(_LEFT_OUT).split()], torch.float32)
