"""The cluster's tables in the state dicts of TorchRec's optimizers.

A script may combine and wrap the fused optimizer in any way. A wrapper copies ``state`` when it is made, and
need not pass a load on, but every one keeps ``params``. So ``KeyedOptimizer``'s two methods are wrapped, and
find a table by its stand-in there.
"""

from __future__ import annotations

from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import torch
from torch import Tensor

from embank.torch import _patches


@dataclass(eq=False)
class TableState:
    """What the optimizers know of one table's state."""

    exported: dict[str, Any] | None = None
    """Its entry during an export. At other times it has none."""
    was_loaded: bool = False
    """Whether an optimizer that holds the table has loaded a state dict since the last backward pass."""

    def stand_in(self) -> Tensor:
        vars(parameter := torch.empty(0))["_embank_state"] = self
        return parameter


def _tables_of(optimizer: Any) -> Iterator[tuple[str, TableState]]:
    return ((key, it._embank_state) for key, it in optimizer.params.items() if hasattr(it, "_embank_state"))


def _with_exports(state_dict: Any, optimizer: Any) -> Any:
    found = state_dict(optimizer)
    found["state"] |= {key: dict(it.exported) for key, it in _tables_of(optimizer) if it.exported is not None}
    return found


def _load_and_note(load: Any, optimizer: Any, state_dict: Any) -> None:
    load(optimizer, state_dict)
    for _, it in _tables_of(optimizer):
        it.was_loaded = True


_patches.TORCHREC_OPTIMIZER_STATE.add(_with_exports)
_patches.TORCHREC_OPTIMIZER_LOAD.add(_load_and_note)
