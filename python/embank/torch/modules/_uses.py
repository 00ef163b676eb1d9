"""How a model uses its tables. Saves and versions store that, and whatever loads one compares it.

Rows give the trained model's numbers only to a model that uses them in the same way. So a loader applies each
difference, or raises. What an older file does not record is unknown, and passes.
"""

from __future__ import annotations

import json
import sys
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping
from fnmatch import fnmatchcase
from itertools import pairwise
from typing import Any, TypedDict

from torch import nn

from embank.torch.modules._table_module import TableModule
from embank.torch.ranks._ranks import Ranks
from embank.torch.state._ownership import on_any_rank
from embank.torch.tensors._bank import Bank

IF_MEANT = "If a table's use has changed on purpose, and its ids mean the same, name it in `resized`."

_WRAPPERS = {"", "module", "_orig_mod", *(f"_{it}_wrapped_module" for it in ("checkpoint", "fsdp", "dmp"))}


class Use(TypedDict, total=False):
    """One module's use of a table, or one feature's in a collection."""

    table: str | None
    """``None`` for one that is not on the cluster."""
    key: str
    """The module's path in the model, without any wrappers."""
    feature: str
    column: int
    """The feature's place in a pooled output."""
    dim: int
    num_embeddings: int | None
    """``None`` if the model names no such number."""
    is_bounded: bool
    """Whether the ids from ``num_embeddings`` on get row 0."""
    is_small: bool
    padding_idx: int | None
    mode: str | None
    is_weighted: bool | None
    """``None`` if it applies weights whenever the input has some, as TorchRec's sharded collections do."""


TableOf = Callable[[nn.Module], "str | None"]


def uses_on_ranks(models: Mapping[str, Any], banks: Iterable[Bank], ranks: Ranks) -> list[Use]:
    """Those of the ``models``, by their keys, and of any other ``banks``. Every rank calls it."""

    def describe() -> list[Use]:
        uses = [
            use for key, it in models.items() if isinstance(it, nn.Module) for use in uses_in(it, str(key))
        ]
        known = {it["table"] for it in uses}
        # An object such as a trainer does not show where it keeps its model.
        for module in {it for bank in banks if not known.issuperset(bank.names) for it in bank.modules}:
            for use in uses_in(module):
                del use["key"]
                uses.append(use)
        return uses

    return [json.loads(it) for it in on_any_rank(map(json.dumps, ranks.on_all(describe)), ranks)]


def uses_in(model: nn.Module, prefix: str = "", table_of: TableOf | None = None) -> list[Use]:
    """``table_of`` names the table of an embedding, if the model is not converted."""
    uses, described = list[Use](), set[nn.Module]()
    for path, module in model.named_modules():
        for use in () if module in described else _uses_of(module, table_of or _own_table):
            uses.append(use | {"key": key_of(prefix, path, use.get("key", ""))})
            if "feature" in use and module not in described:
                described.update(module.modules())
    return uses


def key_of(*paths: str) -> str:
    return ".".join(it for it in ".".join(paths).split(".") if it not in _WRAPPERS)


def use_of(embedding: Any, table: str | None) -> Use:
    height, padding = getattr(embedding, "num_embeddings", None), embedding.padding_idx
    return {
        "table": table,
        "dim": int(embedding.embedding_dim),
        "num_embeddings": None if height is None else int(height),
        "is_small": isinstance(embedding, TableModule) and bool(embedding._bank.is_small),
        "padding_idx": None if padding is None else (int(padding) + 2**63) % 2**64 - 2**63,
        "mode": embedding.mode if hasattr(embedding, "include_last_offset") else None,
    }


def _own_table(module: nn.Module) -> str | None:
    return module.tables[0].name if isinstance(module, TableModule) else None


def _uses_of(module: Any, table_of: TableOf) -> list[Use]:
    if hasattr(type(module), "_uses_of_tables"):  # One of embank's collections.
        return list(module._uses_of_tables())
    plain = sys.modules.get("torchrec.modules.embedding_modules")
    if plain and isinstance(module, plain.EmbeddingBagCollection | plain.EmbeddingCollection):
        is_pooled, uses = isinstance(module, plain.EmbeddingBagCollection), list[Use]()
        configs = module.embedding_bag_configs() if is_pooled else module.embedding_configs()
        for config, features in zip(configs, plain.get_embedding_names_by_table(configs), strict=True):
            inner = (module.embedding_bags if is_pooled else module.embeddings)[config.name]
            for feature in features:
                uses.append(use_of(inner, table) if (table := table_of(inner)) else {"table": None})
                uses[-1]["feature"] = feature
                if is_pooled:
                    uses[-1].update({"column": len(uses) - 1, "is_weighted": bool(module.is_weighted())})
        return uses
    sharded = sys.modules.get("torchrec.distributed.embeddingbag")
    if sharded and isinstance(module, sharded.ShardedEmbeddingBagCollection):
        columns = enumerate(module._embedding_names)  # Their order follows from the plan.
        return [{"table": None, "feature": it, "column": at, "is_weighted": None} for at, it in columns]
    return [use_of(module, table)] if (table := table_of(module)) else []


def differences(
    ours: list[Use],
    saved: list[Use],
    resized: Collection[str],
    *,
    strict: bool = True,
    sources: Mapping[str, str] | None = None,
) -> list[str]:
    """How the model uses the saved tables otherwise. It passes over any that only one side has.

    ``sources`` has each table's saved one, unless they go by their names. If it is not ``strict``, modules
    may have changed places.
    """
    by_table, by_place = defaultdict[object, list[Use]](list), defaultdict[object, list[Use]](list)
    for it in saved:
        by_table[it["table"]].append(it)
        by_place[_place(it)].append(it)
    taken, found = set(map(_place, ours)), list[str]()
    columns = defaultdict[str, list[tuple[int, int, Use]]](list)
    for use in ours:
        name, there = use["table"], by_place[_place(use)]
        source = sources.get(name) if name and sources is not None else name
        if not (name and source and by_table[source]):
            continue
        is_meant = is_named([name, source, f"{use.get('key')}.weight".lstrip(".")], resized)
        same = [it for it in there if it["table"] == source]
        if there and not (same or is_meant) and (strict or "feature" in use):
            found.append(f"{_name(use)} reads the table {name!r}, saved with {there[0]['table']!r}")
        # A module or feature may have been renamed. Of one that is new, only the table's own numbers count.
        former = same or [it for it in by_table[source] if _place(it) not in taken]
        fields = ["dim"] + ["num_embeddings", "padding_idx", "mode", "is_weighted"] * (not is_meant)
        each = (_compare(use, it, fields if former else fields[:2]) for it in former or by_table[source])
        found += sorted(each, key=len)[0]
        if same and not is_meant and "column" in use and "column" in same[0]:
            columns[use["key"]].append((use["column"], same[0]["column"], use))
    for its in columns.values():
        for (_, first, one), (_, second, other) in pairwise(sorted(its, key=lambda it: it[:2])):
            if first > second:
                found.append(f"{_name(one)}, of the table {one['table']!r}, was saved after {_name(other)}")
    return list(dict.fromkeys(found))


def is_named(names: Iterable[str], patterns: Collection[str]) -> bool:
    wanted = [patterns] if isinstance(patterns, str) else patterns
    return any(fnmatchcase(name, pattern) for name in names for pattern in wanted)


def _compare(ours: Mapping[str, Any], saved: Mapping[str, Any], fields: list[str]) -> list[str]:
    def differs(field: str) -> bool:
        both = ours[field], saved[field]
        if None in both and field in ("num_embeddings", "is_weighted"):
            return field == "num_embeddings" and bool(ours.get("is_bounded"))  # Rows would be out of reach.
        return bool(both[0] != both[1])

    return [
        f"the table {ours['table']!r} has {it}={ours[it]!r}, saved as {saved[it]!r}"
        for it in fields
        if it in ours and it in saved and differs(it)
    ]


def _place(use: Use) -> object:
    return (use["key"], use.get("feature")) if "key" in use else id(use)


def _name(use: Use) -> str:
    return f"the feature {use['feature']!r}" if "feature" in use else f"the module {use['key']!r}"
