"""Tables that have the same key in the model as in a save, but other names, as under a new ``prefix``."""

from __future__ import annotations

from collections.abc import Collection, Iterable, Mapping

from embank.torch._errors import RowsMismatch
from embank.torch.ranks._ranks import Ranks
from embank.torch.state._ownership import on_any_rank
from embank.torch.tensors._bank import Bank
from embank.torch.tensors._moments import is_trained_on

IF_RENAMED = (
    "To give saved rows to a table of another name, first call "
    'client.restore(save, tables={"saved name": "new name"}) with one of embank.saves(folder), '
    "and then pass strict=False."
)


def features_of(banks: Iterable[Bank]) -> dict[str, list[str]]:
    """The features of each table in a collection.

    Such tables share a key in the state dict, so only their features tell them apart.
    """
    features: dict[str, list[str]] = {}
    for module in dict.fromkeys(it for bank in banks for it in bank.modules):
        for name, its in getattr(module, "_features_of", {}).items():
            features.setdefault(name, []).extend(its)
    return features


def refuse_renamed(
    loaded: Mapping[Bank, Mapping[str, str]],
    in_save: Collection[str],
    saved_features: Mapping[str, list[str]],
    new_tables: Collection[str],
    ranks: Ranks,
) -> None:
    """Raises if a table has taken a saved one's place without its rows, unless it is one of ``new_tables``.

    ``loaded`` has the names and moments that the save holds under each weight's key. Every rank calls this.
    """
    names, features = (
        set(on_any_rank((it for bank in loaded for it in bank.names), ranks)),
        features_of(loaded),
    )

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
