"""To FSDP2 a table is a parameter in ``ignored_params``. It takes only its unit's dtype and divide factor."""

from __future__ import annotations

from collections.abc import Callable, Collection
from functools import cache
from types import SimpleNamespace
from typing import Any
from weakref import ref

import torch
from torch import nn
from torch.distributed._composable.contract import REGISTRY_KEY
from torch.distributed._composable_state import _module_state_mapping

from embank.torch import _patches
from embank.torch._errors import WeightError

_FACTOR = "_embank_divide_factor"


class Unit:
    """The settings of the FSDP2 module around a table, which only private attributes lead to."""

    def __init__(self, states: list[Any]) -> None:
        """``states`` are those of all such modules, from the innermost on. Some may have no group."""
        self.dtype, self.device = states[0]._mp_policy.param_dtype, states[0]._device
        self.is_of_replicate = any(getattr(it, "_state_name", None) == "Replicate" for it in states)
        self._own_state = ref(states[0])
        self._group = next(map(ref, groups_in(states)), lambda: None)

    def ranks(self) -> int | None:
        return int(group.mesh_info.mesh.size()) if (group := self._group()) else None

    def divide_factor(self) -> float | None:
        """What ``set_gradient_divide_factor`` has set, which it may do at any time."""
        if (state := self._own_state()) and not groups_in([state]):
            return vars(state).get(_FACTOR)  # type: ignore[no-any-return]
        group: Any = self._group()
        if (operation := getattr(group, "reduce_scatter_reduce_op", None)) is not None:
            # 2.6 keeps only an operation that multiplies. It still averages over replicas, and in other
            # dtypes than these over all ranks.
            dtype = group.mp_policy.reduce_dtype or group.mp_policy.param_dtype or group._orig_dtype
            mesh = group.mesh_info
            shards = mesh.shard_mesh_size if dtype in (torch.float32, torch.bfloat16) else 1
            return float(mesh.mesh.size() / shards / operation.__getstate__()[1])
        return getattr(group, "gradient_divide_factor", getattr(group, "reduce_scatter_divide_factor", None))


class UnitFinder:
    """Finds a module's unit. It searches again only after ``fully_shard`` has been called again."""

    def __init__(self) -> None:
        self._unit: Unit | None = None
        self._latest: object = None

    def find(self, module: nn.Module) -> Unit | None:
        # The garbage collector may empty the mapping at any moment, so it is read only once.
        known = [] if self._unit else _module_state_mapping.keyrefs()
        if known and known[-1] is not self._latest:
            self._latest = known[-1]
            sharded: list[Any] = [it for it in _module_state_mapping if hasattr(it, "_get_fsdp_state")]
            # `fully_shard` is called from the inside out.
            if states := [it._get_fsdp_state() for it in sharded if module in it.modules()]:
                self._unit = Unit(states)
        return self._unit


@torch.compiler.assume_constant_result  # type: ignore[untyped-decorator]
def is_fsdp_in_use() -> bool:
    return bool(_module_state_mapping.data)  # type: ignore[attr-defined]


def groups_in(states: list[Any]) -> list[Any]:
    """The parameter groups of these FSDP2 modules' states."""
    found = (getattr(it, "_fsdp_param_groups", None) or [it._fsdp_param_group] for it in states)
    return [group for groups in found for group in groups if group]


def before_next_batch(action: Callable[[], None]) -> None:
    """Calls ``action`` once, at the next forward pass with gradients in which all ranks take part."""

    def hook(*_args: object) -> None:
        if torch.is_grad_enabled():
            for it in hooks:
                it.remove()
            action()

    units: list[Any] = [it for it in _module_state_mapping if hasattr(it, "_get_fsdp_state")]
    eager = torch.compiler.disable(hook)  # type: ignore[no-untyped-call]
    hooks = [it.register_forward_pre_hook(eager) for it in units if groups_in([it._get_fsdp_state()])]


def keep_from_fsdp(module: nn.Module) -> None:
    """FSDP2 leaves out a module that something else replicates."""
    vars(module).setdefault(REGISTRY_KEY, {}).setdefault("replicate", None)


def refuse_replicated(unit: Unit | None, names: list[str]) -> None:
    """FSDP2's ``replicate`` heeds only a mark that would hide the tables from the older ``replicate``."""
    if unit and unit.is_of_replicate:
        raise WeightError(
            f"the weight of {names} was replaced by FSDP2's replicate, but its rows are on the cluster. "
            "Give replicate ignored_params=set(model.parameters()) - "
            "set(embank.torch.dense_parameters(model)), or use fully_shard or DistributedDataParallel."
        )


def divisor_of(units: Collection[Unit], default: float) -> float:
    factors = {it.divide_factor() or default for it in units}
    if len(factors) > 1:
        raise WeightError(
            f"FSDP divides the tables' gradients by different numbers, {sorted(factors)}. Set one factor for "
            "all, or give the modules of each factor an embank.torch.Optimizer of their own."
        )
    return factors.pop() if factors else default


@cache
def show_scalers_the_tables_first() -> None:
    """A scaler's one call for all gradients goes to the class of the first, and DTensor refuses ours."""

    def with_tables_first(method: Any, scaler: Any, /, *args: Any, **options: Any) -> Any:
        def unscale(optimizer: Any, *rest: Any, **more: Any) -> Any:
            weights = (it for group in optimizer.param_groups for it in group["params"])
            groups = [{"params": sorted(weights, key=lambda it: not hasattr(it, "source"))}]
            return type(scaler)._unscale_grads_(scaler, SimpleNamespace(param_groups=groups), *rest, **more)

        if "_unscale_grads_" in vars(scaler):  # `step` calls `unscale_`.
            return method(scaler, *args, **options)
        scaler._unscale_grads_ = unscale
        try:
            return method(scaler, *args, **options)
        finally:
            del scaler._unscale_grads_

    _patches.SCALER_UNSCALE.add(with_tables_first)
    _patches.SCALER_STEP.add(with_tables_first)


def _note_divide_factor(setter: Any, module: Any, factor: float) -> None:
    """FSDP2 keeps a unit's factor with its sharded parameters, and so forgets it if there are only tables."""
    setter(module, factor)
    vars(module._get_fsdp_state())[_FACTOR] = factor


_patches.FSDP_DIVIDE_FACTOR.add(_note_divide_factor)
