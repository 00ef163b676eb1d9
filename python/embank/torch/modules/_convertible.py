"""Finds a model's embeddings, and refuses those with a setting that a table cannot reproduce."""

from __future__ import annotations

import re
import warnings
from abc import ABC
from collections import defaultdict
from collections.abc import Callable
from typing import Any, Generic

import torch
from torch import nn

from embank._config import Adagrad, Init, Optimizer, RowwiseAdagrad, Sgd
from embank.torch.modules._converted import Plain
from embank.torch.modules._creating import NewTable, for_table
from embank.torch.modules._first_values import traced_init
from embank.torch.modules._modules import check_options
from embank.torch.modules._table_module import TableModule
from embank.torch.tensors._hollow import Hollow

# What only builds or prints a module, and what Python gives every class.
_DISPENSABLE = {
    *("__init__", "reset_parameters", "extra_repr", "__repr__", "__constants__", "__slots__", "__dict__"),
    *("__module__", "__doc__", "__weakref__", "__firstlineno__", "__static_attributes__", "__orig_bases__"),
    *("__annotations__", "__annotate_func__", "__annotations_cache__", "__parameters__", "__slotnames__"),
    *("__abstractmethods__", "_abc_impl"),
}
# For each of TorchRec's collections, the method that lists its configs and the attribute with its modules.
_COLLECTIONS = ("embedding_bag_configs", "embedding_bags"), ("embedding_configs", "embeddings")


def find_tables(
    model: nn.Module,
    include: Callable[[str, Any], bool] | None,
    prefix: str,
    init: Init | None,
    settings: tuple[Any, Any, Any],
) -> list[NewTable]:
    """The ``settings`` are ``convert``'s optimizer, retention and storage."""
    weights: dict[int, NewTable] = {}
    configs, users = _torchrec_configs(model), defaultdict(list)
    for name, module in model.named_modules():
        for tensor in *module.parameters(recurse=False), *module.buffers(recurse=False):
            users[_memory_of(tensor)].append((name, module, tensor))
        is_plain = isinstance(module, Plain) and not isinstance(module, TableModule)
        if is_plain and (include is None or include(name, module)):
            _check_movable(name, module)
            warn_of_eviction(table := table_name(prefix, name), configs.get(module))
            weight = NewTable(table, module.weight, init or _own_init(name, module, configs.get(module)))
            optimizer, weight.retention, weight.storage = (for_table(it, name, module) for it in settings)
            weight.optimizer = _attached_rule(name, module.weight, optimizer)
            weights.setdefault(id(module.weight), weight).modules.append(module)
    if not weights:
        raise ValueError(
            f"{type(model).__name__} has no nn.Embedding or nn.EmbeddingBag that is not converted yet"
        )
    if len({weight.name for weight in weights.values()}) < len(weights):
        raise ValueError("two modules' names differ only in characters that a table's name cannot have")
    for weight in weights.values():
        for name, module, tensor in users[_memory_of(weight.parameter)]:
            if tensor is not weight.parameter and (tensor.requires_grad or weight.parameter.requires_grad):
                raise ValueError(
                    f"the weight of {weight.name!r} shares its memory with another tensor of {name!r}, which "
                    "would stay behind. Clone that tensor, tie two embeddings with `a.weight = b.weight`, or "
                    "leave this one out with `include`."
                )
            if tensor is weight.parameter and module not in weight.modules:
                raise ValueError(
                    f"the weight of {weight.name!r} is tied to {name!r}, which would stay behind. "
                    "Convert both or, with `include`, neither."
                )
    return list(weights.values())


def table_name(prefix: str, module_name: str) -> str:
    return prefix + (re.sub(r"[^\w.-]", "_", module_name) or "embedding")


def _memory_of(tensor: torch.Tensor) -> tuple[object, int]:
    """Equal for tensors that start at the same address, as ``nn.Parameter(weight)`` and ``weight.T`` do."""
    has_memory = type(tensor) in (torch.Tensor, nn.Parameter) and tensor.layout == torch.strided
    return (tensor.device, tensor.data_ptr()) if has_memory and tensor.data_ptr() else (None, id(tensor))


def _check_movable(name: str, module: Plain) -> None:
    base = nn.Embedding if isinstance(module, nn.Embedding) else nn.EmbeddingBag
    problem = None
    if type(module).forward is not base.forward:
        problem = "has a forward of its own"
    elif module._forward_hooks or module._forward_pre_hooks or module._backward_hooks:
        problem = "has hooks"
    elif module.weight._backward_hooks or module.weight._post_accumulate_grad_hooks:
        problem = "has hooks on its weight, which work only if they are registered after convert"
    elif isinstance(module.weight, Hollow):
        problem = (
            f"has the weight of the table {module.weight.source.names[0]!r}. To start from a small table's "
            "rows, give it weight.detach().clone(). To share them, use that table's module"
        )
    elif type(module.weight) is not nn.Parameter or list(module.state_dict()) != ["weight"]:
        problem = "has more than a plain weight"
    elif lost := _own_attributes(type(module), base):
        problem = f"is a {type(module).__name__}, whose {', '.join(lost)} it would lose"
    elif not _fits_float32(module.weight):
        problem = (
            "has float64 weights, which a table would round to float32. Call float() on it to accept that"
        )
    try:
        check_options({"max_norm": module.max_norm, "scale_grad_by_freq": module.scale_grad_by_freq})
    except ValueError as error:
        problem = f"cannot be kept as it is, since {error}"
    if problem:
        raise ValueError(f"the embedding {name!r} {problem}. Change it, or leave it out with `include`.")


def _attached_rule(name: str, weight: torch.Tensor, given: Optimizer | None) -> Optimizer | None:
    """The table's optimizer: the ``given`` one, or else the one that ``apply_optimizer_in_backward`` has
    attached. An attached one must leave the rows alone that a batch does not use.
    """
    if not (attached := vars(weight).get("_in_backward_optimizers")):
        return given
    kind, group, rule = type(attached[0]), attached[0].param_groups[0], None
    adagrads: dict[str, Callable[..., Optimizer]] = {
        "torch.optim.adagrad.Adagrad": Adagrad,
        "torchrec.optim.rowwise_adagrad.RowWiseAdagrad": RowwiseAdagrad,
    }
    if adagrad := adagrads.get(f"{kind.__module__}.{kind.__name__}"):
        rule = adagrad(group["lr"], group["eps"], group["initial_accumulator_value"], weight_decay=0.0)
    elif kind is torch.optim.SGD:
        rule = Sgd(group["lr"], weight_decay=0.0)
    extras = any(map(group.get, ("momentum", "weight_decay", "lr_decay", "maximize")))
    if rule is None or extras or len(attached) > 1 or given not in (None, rule):
        raise ValueError(
            f"the embedding {name!r} has the optimizer {kind.__name__} from apply_optimizer_in_backward. A "
            "table follows that only for plain SGD and Adagrad, and if convert gets no other `optimizer`. "
            "Remove that call, and give convert the rule."
        )
    return rule


def _own_attributes(kind: type, base: type) -> list[str]:
    """What a subclass of PyTorch's module defines, and would lose with its class."""
    own = {name for it in kind.__mro__ if it not in (*base.__mro__, ABC, Generic) for name in vars(it)}
    return sorted(own - _DISPENSABLE)


def _fits_float32(weight: torch.Tensor) -> bool:
    if weight.dtype != torch.float64 or weight.is_meta:
        return True
    return all(torch.equal(it.float().double(), it) for it in torch.split(weight.detach(), 1 << 16))


def _torchrec_configs(model: nn.Module) -> dict[nn.Module, Any]:
    """TorchRec's collections describe each table in a config, beside its plain module."""
    found: dict[nn.Module, Any] = {}
    for parent in model.modules():
        for configs, tables in _COLLECTIONS:
            modules = getattr(parent, tables, None)
            if hasattr(parent, configs) and isinstance(modules, nn.ModuleDict):
                found |= {modules[config.name]: config for config in getattr(parent, configs)()}
    return found


def _own_init(name: str, module: Plain, config: Any) -> Init | None:
    """The initialiser that the module's config or ``reset_parameters`` describes, if any.

    A module on the ``meta`` device has no weights to import, so there it raises if a table cannot follow
    that.
    """
    pytorchs = nn.Embedding.reset_parameters, nn.EmbeddingBag.reset_parameters
    if config is not None:
        source, init = "init_fn", traced_init(config.init_fn, module)
    elif module.weight.is_meta and type(module).reset_parameters not in pytorchs:
        source, init = "reset_parameters", traced_init(lambda _: module.reset_parameters(), module)
    else:
        return None
    if init is None and module.weight.is_meta:
        raise ValueError(
            f"the {source} of the embedding {name!r} is not one normal, uniform or constant fill, so a "
            "table cannot follow it. Give convert the nearest, as in init=embank.Normal(0, 0.01), or make "
            "the module on the CPU, so that its weights are imported."
        )
    return init


def warn_of_eviction(table_name: str, config: Any) -> None:
    policy = getattr(config, "virtual_table_eviction_policy", None)
    if policy is not None and type(policy).__name__ != "NoEvictionPolicy":
        warnings.warn(
            f"the table {table_name!r} does not follow its config's {type(policy).__name__}. To bound it, "
            f"call client.table({table_name!r}, retention=embank.Retention(...)).",
            RuntimeWarning,
            stacklevel=2,
        )
