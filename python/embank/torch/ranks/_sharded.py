"""Dense state that is sharded over the ranks, as by FSDP2: saved whole, and sharded again when loaded."""

from __future__ import annotations

import sys
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import cache
from itertools import pairwise
from typing import Any
from weakref import WeakSet

import torch
import torch.distributed as dist
from torch import Tensor, nn
from torch.distributed._shard.sharded_tensor.api import ShardedTensor
from torch.distributed._shard.sharded_tensor.shard import Shard
from torch.optim import Optimizer
from torch.optim.optimizer import register_optimizer_step_pre_hook
from torch.utils._pytree import keystr, tree_leaves, tree_leaves_with_path, tree_map

from embank.torch.ranks._ranks import Ranks

# The optimizers that have taken a step since the last `resume`.
_FITTED: WeakSet[Optimizer] = WeakSet()
# In the first group of a saved optimizer: the keys under which it kept sharded tensors. Its load brings that
# to the right optimizer, wherever that is, and its next step removes it.
_SHARDED_KEYS = "embank_sharded_keys"
# Beside the `state` of a saved optimizer of TorchRec's: the keys that only the ranks with that table have.
_OWN_KEYS = "embank_own_keys"


def is_sharded(value: object) -> bool:
    if type(value) is Tensor or type(value) is nn.Parameter:  # It is asked of every table in every step.
        return False
    return isinstance(value, ShardedTensor | _Whole) or _is_instance(
        value, "torch.distributed.tensor", "DTensor"
    )


def local_parts(tensor: Any) -> list[tuple[Sequence[int], Tensor]]:
    """What this rank has of one of TorchRec's tensors, with the offsets of each part."""
    if isinstance(tensor, ShardedTensor):
        return [(it.metadata.shard_offsets, it.tensor) for it in tensor.local_shards()]
    if is_sharded(tensor):
        return list(zip(tensor.to_local().local_offsets(), tensor.to_local().local_shards(), strict=False))
    return [] if tensor is None else [((0,) * tensor.dim(), tensor)]


@dataclass
class _Whole:
    """Takes the place of a ``ShardedTensor``, also on ranks that had none. The first has the value."""

    tensor: Tensor | None

    def full_tensor(self) -> Tensor | None:
        return self.tensor


def align(states: dict[str, Any], ranks: Ranks) -> None:
    """Readies TorchRec's shards for :func:`gather`. Its optimizers list only the tables of their own rank."""
    found = dict(_shards_in(states, ()))
    outline = {path: None if it is None else (it.size(), it.dtype) for path, it in found.items()}
    everywhere = {path: it for theirs in ranks.gather(outline) for path, it in theirs.items()}
    states.update(map_values(lambda it: it, states) if everywhere else {})
    for path, form in sorted(everywhere.items(), key=str):
        value: Any = {}
        if form:
            own = [(at, it.detach().to("cpu", copy=True)) for at, it in local_parts(found.get(path))]
            by_rank = ranks.to_first(own)
            value = _Whole(torch.empty(form[0], dtype=form[1]) if ranks.is_first else None)
            for at, part in (it for its in by_rank for it in its):
                _part_of(value.tensor, at, part.shape).copy_(part)
        parent = states
        for key, following in pairwise(path):
            if key == "state" and isinstance(following, str) and following not in parent.get(_OWN_KEYS, ()):
                parent[_OWN_KEYS] = [*parent.get(_OWN_KEYS, ()), following]
            parent = parent.setdefault(key, {}) if isinstance(parent, dict) else parent[key]
        parent[path[-1]] = value


def _shards_in(state: Any, path: tuple[Any, ...]) -> Iterator[tuple[tuple[Any, ...], Any]]:
    """TorchRec's sharded tensors by their paths.

    A fused optimizer's empty entry of a table gives ``None``.
    """
    if isinstance(state, ShardedTensor) or _has_own_offsets(state):
        yield path, state
    elif isinstance(state, dict | list):
        if state == {} and path[-2:-1] == ("state",) and str(path[-1]).endswith(".weight"):
            yield path, None
        for key in state if isinstance(state, dict) else range(len(state)):
            yield from _shards_in(state[key], (*path, key))


def _has_own_offsets(value: Any) -> bool:
    """Whether it is a ``DTensor`` of TorchRec's, whose placements do not say where its parts belong."""
    return _is_instance(value, "torch.distributed.tensor", "DTensor") and hasattr(
        value.to_local(), "local_offsets"
    )


def _part_of(whole: Tensor, offsets: Sequence[int], shape: Sequence[int]) -> Tensor:
    return whole[tuple(slice(at, at + size) for at, size in zip(offsets, shape, strict=True))]


def refuse_unsupported(model: nn.Module) -> None:
    """The first FSDP's optimizer holds plain tensors, which nothing marks as shards."""
    if any(_is_instance(it, "torch.distributed.fsdp", "FullyShardedDataParallel") for it in model.modules()):
        raise TypeError("FullyShardedDataParallel is not supported: shard the model with fully_shard")


def refuse_unequal_meshes(state: Any, ranks: Ranks, digest: Callable[[Tensor], object]) -> None:
    """Only the first rank's tensors are kept whole, so ranks outside their mesh must have equal ones."""

    def is_partial(value: Any) -> bool:
        if not _is_instance(value, "torch.distributed.tensor", "DTensor"):
            return False
        everyone = dist.get_process_group_ranks(ranks.group or dist.group.WORLD)
        return not set(value.device_mesh.mesh.flatten().tolist()).issuperset(everyone)

    def contents(value: Any) -> object:
        if _has_own_offsets(value) or value.device_mesh.get_coordinate() is None:
            return ranks.rank  # It cannot be made whole here, and so equals no other rank's.
        return digest(value.full_tensor())

    leaves = tree_leaves_with_path(state) if any(map(is_partial, tree_leaves(state))) else []
    own = {keystr(path): contents(it) for path, it in leaves if is_partial(it)}
    if any(ranks.gather(own != ranks.from_first(own))):
        raise ValueError(
            "the state has a tensor that is sharded over only some of the ranks and differs on the others, "
            "and a save would keep only rank 0's. Use torch.distributed.checkpoint for such a model, with "
            "embank.torch.save_tables."
        )


def gather(state: Any, keep: bool) -> Any:
    """``state`` with every sharded tensor made whole on the CPU. Every rank must call it.

    The tensors are gathered one at a time, and only a rank that is to ``keep`` them holds on to them.
    """

    def whole(value: Any) -> Any:
        if not is_sharded(value):
            return value
        tensor = value.full_tensor()
        return tensor.cpu() if keep else None

    gathered = map_values(whole, state)
    for given, it in zip(_optimizers_in(state), _optimizers_in(gathered), strict=True):
        entries = (entry for entry in given["state"].values() if isinstance(entry, dict))
        if keys := {str(key) for entry in entries for key, value in entry.items() if is_sharded(value)}:
            it["param_groups"][0][_SHARDED_KEYS] = sorted(keys)
    return gathered


def map_values(function: Callable[[Any], Any], state: Any) -> Any:
    mapped = tree_map(function, state)
    _copy_metadata(state, mapped)
    return mapped


def _copy_metadata(state: Any, copy: Any) -> None:
    """A module's state dict has its modules' versions in an attribute, which ``tree_map`` leaves behind."""
    if state is not copy and isinstance(state, dict | list | tuple):
        if hasattr(state, "_metadata"):
            copy._metadata = state._metadata
        for key in state if isinstance(state, dict) else range(len(state)):
            _copy_metadata(state[key], copy[key])


def consolidate(stateful: Any, ranks: Ranks) -> bool:
    """Brings the state of a ``ZeroRedundancyOptimizer`` to the first rank, and says whether it is one."""
    optimizer = (getattr(stateful, "dense", None) or stateful) if isinstance(stateful, Optimizer) else None
    if not _is_instance(optimizer, "torch.distributed.optim", "ZeroRedundancyOptimizer"):
        return False
    zero: Any = optimizer
    first = dist.get_global_rank(ranks.group, 0) if ranks.group else 0
    if first in dist.get_process_group_ranks(zero.process_group):
        zero.consolidate_state_dict(dist.get_group_rank(zero.process_group, first))
    return True


def shard_for(target: Any, saved: Any, present: Any) -> Any:
    """``saved``, a whole state dict, sharded as ``target``'s ``present`` one. Every rank must call it."""
    if not isinstance(target, Optimizer):
        return _shard_like(saved, present)
    if _OWN_KEYS in saved:
        return _shard_like(saved, (getattr(target, "dense", None) or target).state_dict())
    # A new optimizer has no state yet, but each of its tensors will be sharded as its parameter is.
    groups, like = saved.get("param_groups", []), {}
    for theirs, ours in zip(groups, target.param_groups, strict=False):
        if len(theirs["params"]) == len(ours["params"]):
            for number, it in zip(theirs["params"], ours["params"], strict=True):
                keys = (
                    saved["state"].get(number, ()) if _is_pytorchs(target) else groups[0].get(_SHARDED_KEYS)
                )
                like[number] = dict.fromkeys(keys or (), it)
    return _shard_like(saved, {"state": like})


def _optimizers_in(state: Any) -> Iterator[dict[str, Any]]:
    if isinstance(state, dict) and state.get("param_groups") and isinstance(state.get("state"), dict):
        yield state
    elif isinstance(state, dict | list | tuple):
        for it in state.values() if isinstance(state, dict) else state:
            yield from _optimizers_in(it)


def _is_pytorchs(optimizer: Optimizer) -> bool:
    """Whether it is one of PyTorch's optimizers, which shard all their state.

    A user's own may keep some tensors whole.
    """
    kinds = type(getattr(optimizer, "dense", None) or optimizer).__mro__
    return any(it is not Optimizer and it.__module__.startswith("torch.optim.") for it in kinds)


def shard_states_at_next_steps(saved: Any, keys_of_all: list[str]) -> None:
    """An optimizer inside another object is out of :func:`shard_for`'s sight, and loads whole tensors.

    An earlier release's save has only the sharded keys of all its optimizers together.
    """
    if "torch.distributed.tensor" in sys.modules:
        for it in _optimizers_in(saved) if keys_of_all else ():
            it["param_groups"][0][_SHARDED_KEYS] = keys_of_all
        _FITTED.clear()
        _watch_steps()


@cache
def _watch_steps() -> None:
    register_optimizer_step_pre_hook(_shard_state)


@torch.compiler.disable  # type: ignore[untyped-decorator]
def _shard_state(optimizer: Optimizer, *_args: Any) -> None:
    """Shards an optimizer's loaded state before its step.

    Every rank has the whole tensors, so none waits for another.
    """
    if optimizer in _FITTED:
        return
    from torch.distributed.tensor import DTensor, Replicate

    keys = [key for group in optimizer.param_groups for key in group.pop(_SHARDED_KEYS, ())]
    for like, state in getattr(optimizer, "state", {}).items():
        for key, it in state.items() if is_sharded(like) and isinstance(state, dict) else ():
            if (
                type(it) is Tensor
                and it.ndim
                and it.shape == like.shape
                and (_is_pytorchs(optimizer) or key in keys)
            ):
                whole = DTensor.from_local(it, like.device_mesh, [Replicate()] * like.device_mesh.ndim)
                state[key] = whole.redistribute(placements=like.placements)
    _FITTED.add(optimizer)


def _shard_like(saved: Any, like: Any) -> Any:
    if (isinstance(like, ShardedTensor) or _has_own_offsets(like)) and isinstance(saved, Tensor):
        if saved.shape != like.size():
            raise ValueError(f"a sharded tensor was saved as {saved.shape}, and is now {like.size()}")
        parts = [_part_of(saved, at, it.shape).to(it).contiguous() for at, it in local_parts(like)]
        if not isinstance(like, ShardedTensor):
            local = type(like.to_local())(parts, [at for at, _ in local_parts(like)])
            return like.from_local(
                local, like.device_mesh, like.placements, shape=like.shape, stride=like.stride()
            )
        places = [it.metadata for it in like.local_shards()]
        shards = [
            Shard(it.requires_grad_(like.requires_grad), at) for it, at in zip(parts, places, strict=True)
        ]
        return ShardedTensor._init_from_local_shards_and_global_metadata(
            shards, like.metadata(), like._process_group
        )
    if is_sharded(like) and isinstance(saved, Tensor) and saved.shape == like.shape:
        from torch.distributed.tensor import distribute_tensor

        return distribute_tensor(saved, like.device_mesh, like.placements)
    if isinstance(saved, dict) and isinstance(like, dict):
        for key in (it for it in saved.pop(_OWN_KEYS, ()) if it not in like["state"]):
            del saved["state"][key]
        for key in saved:  # In place, since a module's state dict has attributes too.
            saved[key] = _shard_like(saved[key], like.get(key))
    return saved


def _is_instance(value: object, module: str, name: str) -> bool:
    """These modules take a second to import, and a job that has not imported them shards nothing."""
    return isinstance(value, getattr(sys.modules.get(module), name, ()))
