"""What FSDP2 does to an anchor's gradient, and the rows' has to follow."""

from __future__ import annotations

from collections.abc import Iterable, Sequence
from functools import partial
from typing import Any, cast
from weakref import WeakKeyDictionary, WeakSet, ref

import torch
import torch.distributed as dist
from torch import Tensor, nn

from embank.torch._anchor import WeightError, own_hook, size_column
from embank.torch._gradients import BackwardPass, PendingGradients
from embank.torch._sharded import is_managed, is_sharded

# FSDP's parameter group of each module, which only its private attributes lead to.
_GROUPS: WeakKeyDictionary[Any, Any] = WeakKeyDictionary()


def stepped_anchor(module: Any) -> Tensor:
    """The anchor that optimizers hold. While FSDP has it gathered, the module has another."""
    anchor: Tensor = module.anchor
    if is_managed(module) and not is_sharded(anchor):
        return getattr(_parameter_in(_group_of(module), module), "sharded_param", anchor)
    return anchor


def with_reduced_gradients(model: nn.Module, parameters: Iterable[Tensor]) -> list[Tensor]:
    """A parameter that FSDP has left gathered has no gradient once that is reduced. Its sharded one has."""
    sharded = {
        getattr(it._module_info.module, it._module_info.param_name, None): it.sharded_param
        for module in model.modules()
        if hasattr(type(module), "_get_fsdp_state")
        for group in _groups_in(cast(Any, module)._get_fsdp_state())
        for it in getattr(group, "fsdp_params", ())
    }
    return [sharded.get(it, it) if it.grad is None else it for it in parameters]


def divisor_of(modules: Sequence[Any], default: float) -> float:
    """What ``set_gradient_divide_factor`` has set for these modules, which it may do at any time."""
    factors = {_factor_of(module) or default for module in modules if is_managed(module)}
    if len(factors) > 1:
        raise WeightError(
            f"FSDP divides the tables' gradients by different numbers, {sorted(factors)}. Set one factor for "
            "all, or give the modules of each factor an embank.torch.Optimizer of their own."
        )
    return factors.pop() if factors else default


def share_overflows(modules: Sequence[Any]) -> None:
    """Only a few ranks have a part of a sharded anchor's gradient, but all must learn its size, or its NaN.

    The hook runs whenever FSDP has reduced that gradient, and so on every rank alike.
    """
    for module in modules:
        if is_sharded(module.anchor):
            watch_reductions(module)
            module._gradients.sharing_anchor = module.anchor


def watch_reductions(module: Any) -> None:
    """FSDP takes the gathered anchor's gradient, perhaps in a later pass, and that is no ``zero_grad()``."""
    anchor: Any = stepped_anchor(module)
    if is_sharded(anchor) and not anchor._post_accumulate_grad_hooks:
        was_trained = anchor.requires_grad
        hook = own_hook(partial(_on_reduced, ref(module._gradients)))
        anchor.requires_grad_().register_post_accumulate_grad_hook(hook)
        anchor.requires_grad_(was_trained)
        module._gradients.is_set_aside = partial(_is_set_aside, ref(module))
        module._gradients.is_divided = partial(_is_divided, ref(module))
    if getattr(group := _group_of(module), "reduce_scatter_unused_params", False):
        if "_embank_gradients" not in vars(group):
            group._embank_gradients = WeakSet()
            group.post_backward = partial(_look_before_reducing, group._embank_gradients, group.post_backward)
        group._embank_gradients.add(module._gradients)


@torch.compiler.disable  # type: ignore[untyped-decorator]
def _look_before_reducing(gradients: Iterable[PendingGradients], post_backward: Any, *args: Any) -> Any:
    """FSDP is about to give unused anchors zeros, which would hide that ``zero_grad()`` has cleared them."""
    for pending in list(gradients):
        pending.before_use()
    return post_backward(*args)


def _is_divided(owner: ref[Any]) -> bool:
    return (module := owner()) is not None and _factor_of(module) not in (None, 1)


def _is_set_aside(owner: ref[Any]) -> bool:
    """Whether FSDP keeps the gradient for a later pass: in another dtype, or for HSDP's all-reduce."""
    if (module := owner()) is None:
        return False
    group = _group_of(module)
    converted = getattr(_parameter_in(group, module), "unsharded_accumulated_grad", None)
    return converted is not None or getattr(group, "_partial_reduce_output", None) is not None


def _on_reduced(pending: ref[PendingGradients], anchor: Any) -> None:
    if gradients := pending():
        if gradients.sharing_anchor is anchor:
            BackwardPass.current().at_end(_share, (gradients, anchor.grad))  # A callback may take it.
        gradients.follow_reduction(anchor)
        BackwardPass.note_accumulated(pending, anchor)


def _share(reduced: list[tuple[PendingGradients, Any]]) -> None:
    for mesh in dict.fromkeys(it.device_mesh for _, it in reduced):
        ours = [(pending, it) for pending, it in reduced if it.device_mesh == mesh]
        parts: list[Tensor] = [size_column(it).float().sum() / len(it) for _, it in ours]
        # Under CPU offloading the gradients are not where the collective runs.
        totals = torch.stack(parts).to(mesh.device_type)
        for dimension in range(mesh.ndim):
            dist.all_reduce(totals, group=mesh.get_group(dimension))
        totals /= mesh.size() // mesh.size(mesh.ndim - 1)  # Under HSDP each replica has counted.
        for (pending, _), total in zip(ours, totals.view(-1, 1, 1), strict=True):
            pending.sum_over_ranks = total


def _factor_of(module: Any) -> float | None:
    group = _group_of(module)
    if (operation := getattr(group, "reduce_scatter_reduce_op", None)) is not None:
        # 2.6 keeps only an operation that multiplies. It still averages over replicas, and in other dtypes
        # than these over all ranks.
        dtype = group.mp_policy.reduce_dtype or group.mp_policy.param_dtype or stepped_anchor(module).dtype
        mesh = group.mesh_info
        shards = mesh.shard_mesh_size if dtype in (torch.float32, torch.bfloat16) else 1
        return float(mesh.mesh.size() / shards / operation.__getstate__()[1])
    return getattr(group, "gradient_divide_factor", getattr(group, "reduce_scatter_divide_factor", None))


def _group_of(module: Any) -> Any:
    from torch.distributed._composable_state import _module_state_mapping

    if module not in _GROUPS:
        _GROUPS[module] = lambda: None
        for state in [it() if isinstance(it, ref) else it for it in _module_state_mapping.values()]:
            for group in _groups_in(state):
                if _parameter_in(group, module):
                    _GROUPS[module] = ref(group)
    return _GROUPS[module]()


def _groups_in(state: Any) -> Any:
    return getattr(state, "_fsdp_param_groups", [getattr(state, "_fsdp_param_group", None)])


def _parameter_in(group: Any, module: Any) -> Any:
    for parameter in getattr(group, "fsdp_params", ()):
        if parameter._module_info.module is module or module in parameter._module_info.shared_modules:
            return parameter
    return None
