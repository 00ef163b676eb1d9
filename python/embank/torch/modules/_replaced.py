"""Notices when another module takes the place of a table's, after which its rows would never be trained."""

from __future__ import annotations

import warnings
from collections.abc import Callable
from functools import cache
from typing import Any

from torch import nn

from embank.torch import _patches
from embank.torch._errors import WeightError
from embank.torch.modules._table_module import TableModule
from embank.torch.tensors._weight import Weight

STAND_IN = "(tables on embank)"
"""Stands for the tables of ``embank.torchrec`` in a plan. A collection with none would be allocated whole."""


@cache
def follow_torchrec() -> None:
    """Has ``DistributedModelParallel`` leave a converted collection alone, and refuse a mixed one."""
    _patches.TORCHREC_TENSOR_SIZE.add(lambda size_of, it: 0 if isinstance(it, Weight) else size_of(it))
    for patch in _patches.TORCHREC_SHARDABLE:
        patch.add(_unless_converted)
    for patch in _patches.TORCHREC_SHARD:
        patch.add(_shard_or_refuse)


def _unless_converted(find: Callable[..., Any], sharder: Any, module: nn.Module) -> Any:
    parameters = find(sharder, module)
    return {} if all(isinstance(it, Weight) for it in parameters.values()) else parameters


def _shard_or_refuse(
    shard: Callable[..., Any], sharder: Any, /, module: nn.Module, params: Any, *args: Any, **options: Any
) -> Any:
    refuse_sharding(module)
    if STAND_IN in params:
        raise ValueError(
            "this plan leaves tables to embank. Give DistributedModelParallel the planner's sharders too, as "
            "in sharders=rows.sharders()."
        )
    return shard(sharder, module, params, *args, **options)


def refuse_sharding(collection: nn.Module) -> None:
    if tables := _tables_in(collection):
        raise WeightError(
            f"TorchRec's DistributedModelParallel would replace embank's tables {sorted(tables)} by new "
            "ones. To move only some of a collection's tables, use embank.torchrec.Rows in place of convert."
        )


def _on_registration(parent: nn.Module, name: str, new: nn.Module | None) -> None:
    """Hears of every module that is about to become part of another."""
    if new is None:
        return
    if type(parent).__module__ == "torchrec.modules.embedding_modules":
        follow_torchrec()
    old = parent._modules.get(name)
    if old is None or old is new or not (lost := _tables_in(old) - _tables_in(new)):
        return
    siblings = (it for key, it in parent._modules.items() if key != name and it is not None)
    if lost := lost.difference(*map(_tables_in, siblings)):
        warnings.warn(
            f"a {type(new).__name__} has replaced {name!r}, which held embank's tables {sorted(lost)}. This "
            "model no longer reads or trains their rows. If you mean that, delete the attribute first.",
            RuntimeWarning,
            stacklevel=3,
        )


def _tables_in(module: nn.Module) -> set[str]:
    return {table.name for it in module.modules() if isinstance(it, TableModule) for table in it.tables}


nn.modules.module.register_module_module_registration_hook(_on_registration)
