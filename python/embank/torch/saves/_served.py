"""What a version has of a model besides its rows. Every rank must call these functions."""

from __future__ import annotations

import json
import zlib
from collections import Counter
from collections.abc import Sequence
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn

from embank._versions import to_safetensors
from embank.torch.modules._uses import Use
from embank.torch.ranks import _sharded
from embank.torch.ranks._ranks import Ranks
from embank.torch.state._ownership import on_any_rank
from embank.torch.tensors._bank import Bank
from embank.torch.tensors._hollow import Hollow

_Arrays = dict[str, NDArray[Any]]


def special_ids(
    model: nn.Module, banks: Sequence[Bank], uses: list[Use], ranks: Ranks
) -> dict[str, tuple[int | None, int | None]]:
    """For each table, the id for which all of its modules give zeros, and the first that gets row 0."""
    inside, own = set(model.modules()), set[tuple[str, int]]()

    def look() -> None:
        for bank in banks:
            for module in [it for it in bank.modules if it in inside] or bank.modules:
                module._follow_padding(only_if_unsure=True)
                padding = module._padding()
                own.update((name, -1 if padding is None else padding % 2**64) for name in bank.names)

    ranks.on_all(look)
    found = on_any_rank(own, ranks)
    kinds = Counter(name for name, _ in found)
    bounds = {it["table"]: it["num_embeddings"] for it in uses if it.get("is_bounded")}
    return {name: (it if kinds[name] == 1 and it >= 0 else None, bounds.get(name)) for name, it in found}


def dense_weights(model: nn.Module, state: dict[str, Any], uses: list[Use], ranks: Ranks) -> bytes:
    """The tensors of all ranks' ``state`` as safetensors. Only the first rank gets them."""
    whole, own, contents = _sharded.gather(state, keep=ranks.is_first), _Arrays(), [b""]

    def read() -> None:
        for name, it in whole.items():
            if isinstance(it, Tensor) and not isinstance(it, Hollow):
                own[name] = (it.float() if it.dtype == torch.bfloat16 else it).numpy(force=True)

    ranks.on_all(read)
    if ranks.size > 1:
        places = {it.data_ptr() for it in model.buffers() if type(it) is Tensor}
        _add_other_ranks(own, {name for name in own if whole[name].data_ptr() in places}, ranks)
    ranks.on_first(lambda: contents.append(to_safetensors(own, json.dumps(uses, separators=(",", ":")))))
    return contents.pop()


def _add_other_ranks(own: _Arrays, buffers: set[str], ranks: Ranks) -> None:
    outline = {name: (it.shape, zlib.crc32(np.ravel(it).data)) for name, it in own.items()}
    first = ranks.from_first(outline)
    different = {name for name in outline.keys() & first.keys() if outline[name] != first[name]}
    if different <= buffers:  # Such as a batch norm's statistics. DDP takes the first rank's too.
        different.clear()
    sent = {name: (outline[name], own[name]) for name in different | (own.keys() - first.keys())}
    for rank, theirs in enumerate(ranks.to_first(sent)):
        for name, (form, array) in theirs.items():
            own[name if first.setdefault(name, form) == form else f"rank{rank}.{name}"] = array
