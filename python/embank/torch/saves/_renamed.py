"""Tables that have another name or another use in the model than in a save."""

from __future__ import annotations

from collections.abc import Collection, Iterable, Mapping
from typing import Any

from torch.utils._pytree import tree_leaves

from embank.torch._errors import RowsMismatch, is_accepting
from embank.torch.modules._uses import IF_MEANT, Use, differences, uses_on_ranks
from embank.torch.ranks._ranks import Ranks
from embank.torch.state._ownership import on_any_rank
from embank.torch.tensors._bank import UNBOUNDED, Bank
from embank.torch.tensors._moment_tensor import MomentTensor
from embank.torch.tensors._moments import is_trained_on

IF_RENAMED = (
    "To give saved rows to a table of another name, first call "
    'client.restore(save, tables={"saved name": "new name"}) with one of embank.saves(folder), '
    "and then pass strict=False."
)


def saved_uses(saved: Mapping[str, Any], heights: Mapping[str, int] | None = None) -> list[Use]:
    """A save of 0.5 or earlier has only its weights' shapes, and its checkpoint TorchRec's ``heights``."""
    if "uses" in saved:
        return list(saved["uses"])
    uses = list[Use]()
    for weight in (it for it in tree_leaves(saved["stateful"]) if isinstance(it, MomentTensor)):
        for name in weight.source.names:
            use = Use(table=name, dim=weight.shape[-1])
            if (
                height := (heights or {}).get(name, weight.shape[0])
            ) != UNBOUNDED:  # That may stand for none.
                use["num_embeddings"] = height
            uses += [use | {"feature": str(it)} for it in saved.get("features", {}).get(name, ())] or [use]
    return uses


def features_in(uses: Iterable[Use]) -> dict[str, list[str]]:
    features: dict[str, list[str]] = {}
    for it in uses:
        if it["table"] and "feature" in it:
            features.setdefault(it["table"], []).append(it["feature"])
    return features


def refuse_other_uses(
    saved: Mapping[str, Any],
    targets: Mapping[str, Any],
    banks: Iterable[Bank],
    resized: Collection[str],
    strict: bool,
    ranks: Ranks,
) -> None:
    """Raises if a model would use the rows of a table in another way than they were trained in."""
    found = differences(uses_on_ranks(targets, banks, ranks), saved_uses(saved), resized, strict=strict)
    if found and not is_accepting():
        raise RowsMismatch(f"the save does not fit the model: {'; '.join(found[:8])}. {IF_MEANT}")


def features_of(banks: Iterable[Bank]) -> dict[str, list[str]]:
    """The features of each table in a collection.

    Such tables share a key in the state dict, so only their features tell them apart.
    """
    features: dict[str, list[str]] = {}
    for module in dict.fromkeys(it for bank in banks for it in bank.modules):
        for name, its in getattr(module, "_features_of", {}).items():
            features.setdefault(name, []).extend(map(str, its))
    return features


def refuse_renamed(
    loaded: Mapping[Bank, Mapping[str, str]],
    in_save: Collection[str],
    uses: Iterable[Use],
    new_tables: Collection[str],
    ranks: Ranks,
) -> None:
    """Raises if a table has taken a saved one's place without its rows, unless it is one of ``new_tables``.

    ``loaded`` has the names and moments that the save holds under each weight's key. Every rank calls this.
    """
    names = set(on_any_rank((it for bank in loaded for it in bank.names), ranks))
    features, saved_features = features_of(loaded), features_in(uses)

    def serve_the_same(name: str, saved: str) -> bool:
        is_known = name in features and saved in saved_features
        return not (is_known and set(features[name]).isdisjoint(saved_features[saved]))

    def pairs() -> Iterable[tuple[str, str]]:
        for bank, saved in loaded.items():
            lost = [it for it in saved if it not in names]
            for table in bank.tables:
                if table.name in in_save or table.name in new_tables:
                    continue
                # A collection that has kept none of its tables may have renamed its features along with them.
                former = [it for it in lost if serve_the_same(table.name, it) or len(lost) == len(saved)]
                if former and not any(is_trained_on(table, saved[it]) for it in former):
                    yield from ((table.name, it) for it in former)

    if renamed := on_any_rank(ranks.on_all(lambda: list(pairs())), ranks):
        new, old = (sorted(set(it)) for it in zip(*renamed, strict=True))
        raise RowsMismatch(
            f"the model has the tables {new} where the save has {old}, and they lack the saved rows, on "
            f"which the dense weights were trained. {IF_RENAMED} If they are meant to start anew, pass "
            f"new_tables={sorted({*new_tables, *new})}."
        )
