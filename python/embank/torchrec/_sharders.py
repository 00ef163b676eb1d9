"""Makes TorchRec's sharders leave the chosen tables to the cluster."""

from __future__ import annotations

import copy
from collections.abc import Mapping
from typing import TYPE_CHECKING, Any

import torch
from torch import nn
from torchrec import EmbeddingBagCollection, EmbeddingCollection
from torchrec.distributed.embedding import EmbeddingCollectionSharder
from torchrec.distributed.embeddingbag import EmbeddingBagCollectionSharder
from torchrec.distributed.sharding_plan import get_default_sharders
from torchrec.distributed.types import ModuleSharder

from embank.torch import _patches
from embank.torch.modules._replaced import STAND_IN, follow_torchrec, refuse_sharding
from embank.torchrec._rules import check_constraints, refusal
from embank.torchrec._sharded import join, only
from embank.torchrec._tables import contents

if TYPE_CHECKING:
    from embank.torchrec._rows import Rows

_COLLECTIONS = EmbeddingBagCollection, EmbeddingCollection
_SHARDERS = EmbeddingBagCollectionSharder, EmbeddingCollectionSharder


def default_sharders(**options: Any) -> list[Any]:
    return [type(it)(**options) if type(it) in _SHARDERS else it for it in get_default_sharders()]


def choosing(sharder: Any, rows: Rows) -> Any:
    ours = copy.copy(sharder)
    if not isinstance(ours, _Choosing):
        ours.__class__ = type(type(sharder).__name__, (_Choosing, type(sharder)), {})
    ours._rows = rows
    return ours


class _Choosing(ModuleSharder):  # type: ignore[misc]
    _rows: Rows
    _constraints: Mapping[str, Any] = {}

    def shardable_parameters(self, module: Any) -> Any:
        parameters = super().shardable_parameters(module)
        if not (chosen := self._chosen(module)):
            return parameters
        for name in sorted(chosen.intersection(self._constraints)):
            check_constraints(name, parameters[name], self.fused_params, self._constraints[name])
        stand_in = nn.Parameter(torch.empty(1024, 4, device="meta"))
        return {name: it for name, it in parameters.items() if name not in chosen} | {STAND_IN: stand_in}

    def shard(self, module: Any, params: Any, env: Any, device: Any = None, module_fqn: Any = None) -> Any:
        if not self._chosen(module):
            return super().shard(module, params, env, device, module_fqn)
        refuse_sharding(module)
        remote, sharded = self._rows._take(module, module_fqn or "", env, device, self.fused_params), None
        if remote.kept:
            plan = type(params)({it.name: params[it.name] for it in remote.kept})
            sharded = super().shard(only(module, remote.kept), plan, env, device, module_fqn)
        return join(remote, sharded, module, self.fused_params)

    def _chosen(self, module: nn.Module) -> set[str]:
        inside = [it for it in module.modules() if isinstance(it, _COLLECTIONS)]
        names = {config.name for it in inside for config in contents(it)[0] if self._rows._include(config)}
        if names and inside != [module]:
            advice = "Put it into a plain EmbeddingBagCollection or EmbeddingCollection"
            raise refusal(min(names), f"a {type(module).__name__} around it", advice)
        return names


def _tell_constraints(find_options: Any, enumerator: Any, module: nn.Module, sharders: list[Any]) -> Any:
    for it in (it for it in sharders if isinstance(it, _Choosing)):
        it._constraints = enumerator._constraints or {}
    return find_options(enumerator, module, sharders)


_patches.TORCHREC_ENUMERATE.add(_tell_constraints)
follow_torchrec()
