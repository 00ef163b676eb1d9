"""Notices when another module takes the place of a table's, after which its rows would never be trained."""

from __future__ import annotations

import warnings
from weakref import WeakSet

from torch import nn

from embank.torch._errors import WeightError
from embank.torch._table_module import TableModule

# Where TorchRec's collections keep the list of their configs. A sharded one keeps that of its original.
_CONFIG_LISTS = "_embedding_bag_configs", "_embedding_configs"
_COLLECTIONS: WeakSet[nn.Module] = WeakSet()


def note_collections(model: nn.Module) -> None:
    """Gives each of TorchRec's collections a list of its own, by which a sharded version is recognised."""
    for module in model.modules():
        for name in vars(module).keys() & _CONFIG_LISTS:
            setattr(module, name, list(getattr(module, name)))
            _COLLECTIONS.add(module)


def _on_registration(parent: nn.Module, name: str, new: nn.Module | None) -> None:
    """Hears of every module that is about to become part of another."""
    if new is None:
        return
    if type(new).__module__.startswith("torchrec.distributed"):
        _refuse_sharding(new)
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


def _refuse_sharding(sharded: nn.Module) -> None:
    parts = set(sharded.modules())
    lists = {id(vars(part)[name]) for part in parts for name in vars(part).keys() & _CONFIG_LISTS}
    for collection in set(_COLLECTIONS) - parts:
        is_its_original = any(id(vars(collection).get(name)) in lists for name in _CONFIG_LISTS)
        if is_its_original and (tables := _tables_in(collection)):
            raise WeightError(
                f"TorchRec's DistributedModelParallel would replace embank's tables {sorted(tables)} by new "
                "ones of its own. Wrap the model in DistributedDataParallel instead, or leave this "
                "collection out of convert with `include`."
            )


def _tables_in(module: nn.Module) -> set[str]:
    return {table.name for it in module.modules() if isinstance(it, TableModule) for table in it.tables}


nn.modules.module.register_module_module_registration_hook(_on_registration)
