"""Reads the saves and state dicts of formats 4 and 5, in which a module had two keys for all of its tables.

``anchor_weight`` was a parameter whose values never mattered. ``_extra_state`` held a fingerprint of each
table (see ``tensors/_fingerprints.py``). Here that text takes the place of a moment.
"""

from __future__ import annotations

import json
from collections.abc import Callable, Mapping
from contextlib import suppress
from functools import cache
from itertools import count
from pathlib import Path
from typing import Any

import torch

from embank import Client
from embank.torch import _patches
from embank.torch._errors import RowsMismatch
from embank.torch.tensors._bank import BankModule
from embank.torch.tensors._fingerprints import UNNAMED as UNNAMED
from embank.torch.tensors._fingerprints import aliases as aliases
from embank.torch.tensors._fingerprints import has_same_rows as has_same_rows
from embank.torch.tensors._fingerprints import is_trained_on
from embank.torch.tensors._hollow import Hollow

_ANCHOR = "anchor_weight"


def take_old_moments(module: BankModule, state: dict[str, Any], prefix: str) -> dict[str, tuple[str, str]]:
    """Removes a module's old keys. Returns the name and the fingerprint that were saved for each table."""
    if not {prefix + _ANCHOR, f"{prefix}_extra_state"} <= state.keys():
        return {}
    del state[prefix + _ANCHOR]
    expect_old_optimizers()
    text = state.pop(f"{prefix}_extra_state").cpu().to(torch.uint8).numpy().tobytes()
    try:
        pairs = zip(module.tables, json.loads(text), strict=True)
        return {table.name: (it["name"], json.dumps(it)) for table, it in pairs}
    except (ValueError, TypeError, KeyError):
        raise RowsMismatch(f"the state dict does not describe the tables {module._table_names}") from None


def upgrade_label(label: str) -> str | None:
    """An optimizer's old label of a table, in today's form."""
    name, _, rest = label.partition(" ")
    if not rest:
        return f"{name} trained {UNNAMED}"
    if not rest.startswith("["):
        return None
    fingerprint, is_untrained, *save = json.loads(rest)
    return f"{name} {'untrained' if is_untrained else 'trained'} {json.dumps(fingerprint | {'save': save})}"


def aliases_in(details: str) -> list[str]:
    """The moments that go with a result of ``save_tables`` of format 4 or 5."""
    expect_old_optimizers()
    return [UNNAMED, *details.partition("; at ")[2].split()]


def continues_save(client: Client, name: str, saved: Mapping[str, Any], folder: Path) -> bool:
    if "rows" not in saved:
        raise RowsMismatch(
            "this save is of format 4, which says too little about its rows to tell whether the cluster's "
            'continue them. Resume it with tables="roll back", and save again.'
        )
    restored_as = None
    with suppress(OSError, ValueError, KeyError):
        restored_as = json.loads((folder / "restored.json").read_text())[saved["id"]][name]
    return name in saved["rows"] and is_trained_on(client, name, json.dumps(saved["rows"][name]), restored_as)


def make_room_for_copies(saved: Any, present: Any) -> list[tuple[torch.Tensor, str]]:
    """A deep copy of a model shared the original's rows, and now has plain modules for small tables.

    This gives those their keys in ``saved``. It returns their weights, each with the table to fill it from.
    """
    if not (isinstance(saved, dict) and isinstance(present, dict)):
        return []
    weights = []
    for key, it in present.items():
        prefix = str(key).removesuffix("weight")
        if type(it) is torch.Tensor and key not in saved and prefix + _ANCHOR in saved:
            [fingerprint] = json.loads(saved.pop(f"{prefix}_extra_state").numpy().tobytes())
            del saved[prefix + _ANCHOR]
            saved[key] = it.clone()
            weights.append((saved[key], fingerprint["name"]))
        weights += make_room_for_copies(saved.get(key), it)
    return weights


@cache
def expect_old_optimizers() -> None:
    """A collection had one parameter, and now has one for each width. PyTorch's optimizers go by places.

    They have no global hook for loads, so their method is wrapped once the program has met old data.
    """

    def load_with_new_places(load: Any, optimizer: torch.optim.Optimizer, state_dict: dict[str, Any]) -> None:
        groups, unused = list(state_dict.get("param_groups", ())), count(-1, -1)
        for place, (saved, group) in enumerate(zip(groups, optimizer.param_groups, strict=False)):
            are_new, old = [_had_no_anchor(it) for it in group["params"]], iter(saved["params"])
            if any(are_new) and len(saved["params"]) == are_new.count(False):
                groups[place] = saved | {"params": [next(unused if it else old) for it in are_new]}
                groups[place].pop("param_names", None)
                state_dict = state_dict | {"param_groups": groups}
        load(optimizer, state_dict)

    _patches.OPTIMIZER_LOAD.add(load_with_new_places)


@cache
def expect_old_distributed_checkpoints(await_restore: Callable[[torch.Tensor], None]) -> None:
    """Their loader wants every key to be in the files, and asks no module. So its planning is wrapped.

    The entries of tables that have moved from TorchRec need the same, and say so by ``may_be_absent``.
    """

    def plan_without_weights(
        plan: Any, state_dict: dict[str, Any], metadata: Any, *args: Any, **kwargs: Any
    ) -> Any:
        stored = metadata.state_dict_metadata
        owners = {key.partition(_ANCHOR)[0] for key in stored if _ANCHOR in key.split(".")}
        wanted = dict(state_dict)
        for key, it in state_dict.items():
            if key not in stored and hasattr(it, "may_be_absent"):
                is_strict = args[0] if args else kwargs.get("strict", True)
                if it.may_be_absent(key, is_strict):
                    del wanted[key]
        for key, it in wanted.copy().items() if owners else ():
            is_new = key not in stored and key.startswith(tuple(owners))
            if is_new or (".param_groups." in f".{key}" and key.endswith(".params")):  # Those name anchors.
                del wanted[key]
                await_restore(it)
        return plan(wanted, metadata, *args, **kwargs)

    _patches.LOAD_PLAN.add(plan_without_weights)


def _had_no_anchor(parameter: Any) -> bool:
    bank = getattr(parameter.source, "bank", None) if isinstance(parameter, Hollow) else None
    return bank is not None and any(it._banks[0] is not bank for it in bank.modules)
