"""Refuses a state dict that was not copied, when a restore has brought its rows back.

Its dense weights have followed training. Without a restore that shows, since its rows are not the table's.
"""

from __future__ import annotations

from collections.abc import Sequence
from types import FrameType
from typing import Any
from weakref import WeakKeyDictionary

import torch
from torch import Tensor, UntypedStorage, nn

from embank import Table
from embank.torch import _anchor, _handed_out
from embank.torch._fingerprint import RowsMismatch, current_check
from embank.torch._loading import loading_frame
from embank.torch._past import past_of
from embank.torch._sharded import is_sharded

_FINGERPRINTS: WeakKeyDictionary[UntypedStorage, tuple[int, dict[str, int]]] = WeakKeyDictionary()
"""Those that ``state_dict()`` has given out: the tensor's version, and each table's ``changes`` then."""


def note_fingerprint(tables: Sequence[Table], state: Tensor) -> Tensor:
    if type(state) is Tensor and not state.is_inference():
        changes = {table.name: past_of(table).changes for table in tables}
        _FINGERPRINTS[state.untyped_storage()] = state._version, changes
    return state


def refuse_uncopied(tables: Sequence[Table], entry: Any) -> None:
    """``entry`` is the rows or the fingerprint that the ``load_state_dict`` under way has for the tables."""
    if not current_check() or type(entry) not in (Tensor, _handed_out.Behind):
        return
    for table in tables:
        moved, taken_at = past_of(table).last_move, _changes_at(table, entry)
        if not moved or taken_at is None or taken_at >= moved[0]:
            continue
        if not (frame := loading_frame()) or not _has_live_weights(frame):
            return
        if moved[1] != table.client.table(table.name)._open().identity():
            raise RowsMismatch(
                "this state dict was not copied, so its dense weights have followed the model, as they "
                f"always do in PyTorch, and do not go with the restored rows of {table.name!r}. To keep a "
                "model, take copy.deepcopy(model.state_dict())."
            )


def _changes_at(table: Table, entry: Tensor) -> int | None:
    """``None`` unless ``state_dict()`` gave out this very memory, and nothing has written to it."""
    if (rows := _handed_out.as_it_is(entry)).layout != torch.strided:
        return None
    if given := _FINGERPRINTS.get(rows.untyped_storage()):
        return given[1].get(table.name) if given[0] == rows._version else None
    return _handed_out.behind_since(table, rows.untyped_storage())


def _has_live_weights(frame: FrameType) -> bool:
    """Whether the dict that is being loaded shares memory with a dense weight that trains."""
    model, state = frame.f_locals["self"], frame.f_locals["state_dict"]
    dense = (it for name, it in model.named_parameters() if not name.endswith(_anchor.NAME))
    trained = {_address(it) for it in dense if it.requires_grad} - {0}
    return any(_address(it) in trained for it in state.values())


def _address(value: Any) -> int:
    local = value._local_tensor if is_sharded(value) else value
    return local.data_ptr() if type(local) in (Tensor, nn.Parameter) and local.layout == torch.strided else 0
