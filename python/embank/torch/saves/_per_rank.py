"""The parts of a saved state that differ between ranks, such as a loader's place in its own partition.

A save holds the first rank's state whole. Of every other rank it holds the values that differ from those.
"""

from __future__ import annotations

import hashlib
import pickle
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

import torch
from torch import Tensor
from torch.utils._pytree import tree_leaves, tree_map_only

from embank.torch.ranks._ranks import Ranks
from embank.torch.ranks._sharded import is_sharded

Differences = list[tuple[tuple[Any, ...], Any]]
"""Values of one rank, each with the keys that lead to it through nested dictionaries and lists."""


@dataclass
class _Container:
    form: object
    """Its type, and its keys in their order."""
    parts: dict[Any, Any]


def gather_differences(state: Mapping[str, Any], ranks: Ranks) -> dict[str, list[Differences]]:
    """For each key under which the ranks differ, how each one does. Only the first rank gets the result."""
    if ranks.size == 1:
        return {}
    first = ranks.on_first(lambda: outline(dict(state)).parts)

    def compare() -> dict[str, Differences]:
        if extra := state.keys() - first.keys():
            raise ValueError(f"rank {ranks.rank} saves {sorted(extra)}, but rank 0 does not")
        return {key: _differences(it, first[key], ()) for key, it in state.items()}

    by_rank = ranks.to_first(ranks.on_all(compare))
    found = {key: [it.get(key, []) for it in by_rank] for key in state}
    return {key: its for key, its in found.items() if any(its)}


def with_differences(value: Any, differences: Differences) -> Any:
    """Turns the first rank's ``value`` into another rank's, in place where it can."""
    for path, own in differences:
        value = _replace(value, path, own)
    return value


def are_only_weights(by_rank: list[Differences]) -> bool:
    """Whether the ranks differ only in float tensors, such as a batch norm's statistics.

    The first rank's then suit any other, as DDP assumes too.
    """
    return all(isinstance(it, Tensor) and it.is_floating_point() for its in by_rank for _, it in its)


def outline(value: Any) -> Any:
    """The containers of ``value`` with a hash for everything else, which is small enough to send."""
    if isinstance(value, dict):
        return _Container(_form(value), {key: outline(it) for key, it in value.items()})
    if type(value) in (list, tuple):
        return _Container(_form(value), dict(enumerate(map(outline, value))))
    if is_sharded(value):  # It is gathered whole.
        return None
    if (
        type(value) in (Tensor, torch.nn.Parameter)
        and value.layout == torch.strided
        and not value.is_quantized
    ):
        memory = value.detach().cpu().flatten().contiguous()
        # With fewer than two elements, any stride counts as contiguous.
        contents = memory.as_strided(memory.shape, (1,)).view(torch.uint8).numpy()
        return str(value.shape), str(value.dtype), hashlib.sha256(contents.data).digest()
    return hashlib.sha256(pickle.dumps(sorted(map(repr, value)) if type(value) is set else value)).digest()


def _differences(value: Any, first: Any, path: tuple[Any, ...]) -> Differences:
    if isinstance(first, _Container) and _form(value) == first.form:
        parts = zip(
            value if isinstance(value, dict) else range(len(value)), first.parts.values(), strict=True
        )
        return [it for key, part in parts for it in _differences(value[key], part, (*path, key))]
    if (
        isinstance(first, _Container)
        and isinstance(value, dict)
        and value.keys() == first.parts.keys()
        and any(map(is_sharded, tree_leaves(value)))
    ):
        # Only the first rank has those whole, and TorchRec lists each rank's own tables first.
        return [it for key in value for it in _differences(value[key], first.parts[key], (*path, key))]
    return [] if outline(value) == first else [(path, tree_map_only(Tensor, Tensor.cpu, value))]


def _form(value: Any) -> object:
    if isinstance(value, dict):
        return type(value).__name__, [(type(key).__name__, key) for key in value]
    return (type(value).__name__, len(value)) if type(value) in (list, tuple) else None


def _replace(value: Any, path: tuple[Any, ...], own: Any) -> Any:
    if not path:
        return own
    if type(value) is tuple:
        return tuple(_replace(list(value), path, own))
    value[path[0]] = _replace(value[path[0]], path[1:], own)
    return value
