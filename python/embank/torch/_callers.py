"""Every decision that the layer takes by the call stack, each with its reason.

In each case another library knows a fact and has no way to pass it on. Add none: give the public function an
argument, or refuse the call. `journal/design/layers-of-embank-torch.md` says what removing these would cost.
"""

from __future__ import annotations

import sys
from collections.abc import Iterator
from types import FrameType
from typing import Any


def values_in_lightnings_load_hook() -> list[Any]:
    """The arguments and variables of the ``on_load_checkpoint`` hooks that are running.

    A hook may give ``restore_tables`` only a part of its ``LightningModule``. Only the whole module knows
    whether it is being fitted, or only evaluated, in which case its tables must not be rolled back.
    """
    return [value for it in _frames_of("on_load_checkpoint") for value in it.f_locals.values()]


def is_full_state_dict_wanted() -> bool:
    """Whether ``get_model_state_dict`` is running with ``full_state_dict=True``. It tells no module of that.

    Its result has copies of the dense weights that FSDP2 has sharded, so it needs copies of the rows too.
    """
    options = (it.f_locals.get("info") for it in _frames_of("_get_model_state_dict"))
    return any(getattr(it, "full_state_dict", False) for it in options)


def entry_being_loaded() -> tuple[Any, str] | None:
    """The storage reader and the key of the entry whose load ``torch.distributed.checkpoint`` is planning.

    It tells a tensor neither. But only the file shows whether TorchRec saved rows there, or embank a moment.
    """
    found: dict[str, Any] = {}
    for frame in _frames():
        if _module_of(frame).startswith("torch.distributed.checkpoint"):
            names = ("storage_reader", "fqn")
            found = {it: frame.f_locals[it] for it in names if it in frame.f_locals} | found
    return (found["storage_reader"], found["fqn"]) if len(found) == 2 else None


def is_called_by_torchrec() -> bool:
    """Whether TorchRec's own code has called the function that asks.

    That code, as in ``KTRegroupAsDict``, finds a ``KeyedTensor``'s columns by their keys. A model may rely on
    their order, and calls the same ``values()``.
    """
    return _module_of(sys._getframe(2)).startswith(("torchrec.sparse", "torchrec.modules"))


def _frames() -> Iterator[FrameType]:
    """From the innermost outwards."""
    frame: FrameType | None = sys._getframe(1)
    while frame:
        yield frame
        frame = frame.f_back


def _frames_of(function: str) -> list[FrameType]:
    return [it for it in _frames() if it.f_code.co_name == function]


def _module_of(frame: FrameType) -> str:
    return str(frame.f_globals.get("__name__", ""))
