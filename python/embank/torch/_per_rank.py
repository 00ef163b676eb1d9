"""The parts of a saved state that differ between ranks, such as a loader's place in its own partition.

A save holds the first rank's state whole. Of every other rank it holds the values that differ from those.
"""

from __future__ import annotations

import hashlib
import pickle
from collections.abc import Mapping
from typing import Any

import torch
import torch.distributed as dist
from torch import Tensor
from torch.utils._pytree import tree_map_only

from embank.torch._ranks import Ranks
from embank.torch._sharded import is_sharded

Differences = list[tuple[tuple[Any, ...], Any]]
"""Values of one rank, each with the keys that lead to it through nested dictionaries and lists."""


def gather_differences(state: Mapping[str, Any], ranks: Ranks) -> dict[str, list[Differences]]:
    """For each key under which the ranks differ, how each one does. Only the first rank gets the result."""
    if ranks.size == 1:
        return {}
    first = ranks.on_first(lambda: _outline(dict(state))) or {}
    own: dict[str, Differences] = {}

    def compare() -> None:
        if extra := state.keys() - first.keys():
            raise ValueError(f"rank {ranks.rank} saves {sorted(extra)}, but rank 0 does not")
        own.update({key: _differences(it, first[key], ()) for key, it in state.items()})

    ranks.on_all(compare)
    by_rank: list[Any] | None = [None] * ranks.size if ranks.is_first else None
    dist.gather_object(own, by_rank, group=ranks.group, group_dst=0)
    found = {key: [it.get(key, []) for it in by_rank or ()] for key in state}
    return {key: its for key, its in found.items() if any(its)}


def with_differences(value: Any, differences: Differences) -> Any:
    """Turns the first rank's ``value`` into another rank's, in place where it can."""
    for path, own in differences:
        value = _replace(value, path, own)
    return value


def are_only_weights(by_rank: list[Differences]) -> bool:
    """Such as a batch norm's statistics. Those of the first rank suit any other, as DDP assumes too."""
    return all(isinstance(it, Tensor) and it.is_floating_point() for its in by_rank for _, it in its)


def _outline(value: Any) -> Any:
    """The containers of ``value`` with a hash for everything else, which is small enough to send."""
    if isinstance(value, dict):
        return {key: _outline(it) for key, it in value.items()}
    if type(value) in (list, tuple):
        return [_outline(it) for it in value]
    if is_sharded(value):  # It is gathered whole.
        return None
    if (
        type(value) in (Tensor, torch.nn.Parameter)
        and value.layout == torch.strided
        and not value.is_quantized
    ):
        memory = value.detach().cpu().flatten().contiguous().view(torch.uint8).numpy()
        return str(value.shape), hashlib.sha256(memory.data).digest()
    return hashlib.sha256(pickle.dumps(sorted(map(repr, value)) if type(value) is set else value)).digest()


def _differences(value: Any, first: Any, path: tuple[Any, ...]) -> Differences:
    keys: Any
    if isinstance(value, dict) and isinstance(first, dict) and value.keys() == first.keys():
        keys = value
    elif type(value) in (list, tuple) and isinstance(first, list) and len(value) == len(first):
        keys = range(len(value))
    else:
        return [] if _outline(value) == first else [(path, tree_map_only(Tensor, Tensor.cpu, value))]
    return [it for key in keys for it in _differences(value[key], first[key], (*path, key))]


def _replace(value: Any, path: tuple[Any, ...], own: Any) -> Any:
    if not path:
        return own
    if type(value) is tuple:
        return tuple(_replace(list(value), path, own))
    value[path[0]] = _replace(value[path[0]], path[1:], own)
    return value
