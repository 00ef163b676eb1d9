"""Tables that have the same key in the model as in a save, but other names, as under a new ``prefix``."""

from __future__ import annotations

import warnings
from collections.abc import Collection, Mapping

from embank.torch._bank import Bank
from embank.torch._moments import is_trained_on

IF_RENAMED = (
    "To give saved rows to a table of another name, first call "
    'client.restore(save, tables={"saved name": "new name"}) with one of embank.saves(folder), '
    "and then pass strict=False."
)


def warn_of_unused_rows(loaded: Mapping[Bank, Mapping[str, str] | None], in_save: Collection[str]) -> None:
    """``loaded`` has the names and moments that the save holds under each weight's key.

    ``strict=False`` allows a table to be replaced on purpose, so this does not raise.
    """
    names = {name for bank in loaded for name in bank.names}
    for bank, saved in loaded.items():
        if not saved or not names.isdisjoint(saved) or any(it in in_save for it in bank.names):
            continue
        if other := [it.name for it in bank.tables if not any(is_trained_on(it, m) for m in saved.values())]:
            warnings.warn(
                f"the model has the tables {other} where the save has {list(saved)}. They have got none of "
                f"the saved rows, on which the dense weights were trained. {IF_RENAMED}",
                RuntimeWarning,
                stacklevel=2,
            )
