"""Gives a table another `eps` or `weight_decay`, which are all of its optimizer that can change."""

import logging
import threading
from dataclasses import replace
from typing import TYPE_CHECKING, Any

import numpy as np

from embank import _generations
from embank._config import Optimizer, is_left_out

if TYPE_CHECKING:
    from embank._table import Table


def tunable(optimizer: Optimizer) -> dict[str, Any]:
    return {key: getattr(optimizer, key) for key in ("eps", "weight_decay") if hasattr(optimizer, key)}


def given(optimizer: Optimizer) -> dict[str, Any]:
    return {key: it for key, it in tunable(optimizer).items() if not is_left_out(optimizer, key)}


def can_become(stored: Optimizer, wanted: Optimizer) -> bool:
    return isinstance(wanted, type(stored)) and replace(wanted, lr=stored.lr, **tunable(stored)) == stored


def is_tuned(stored: Optimizer, wanted: Optimizer) -> bool:
    with np.errstate(over="ignore"):
        return all(np.float32(it) == np.float32(getattr(stored, key)) for key, it in given(wanted).items())


def note_named(table: "Table", wanted: Optimizer) -> None:
    """What was named earlier and is left out now stays named, if the table still has it."""
    earlier, stored = table._named.get("optimizer"), tunable(table.info.optimizer)
    kept = {
        key: it
        for key, it in (given(earlier) if isinstance(earlier, type(wanted)) else {}).items()
        if is_left_out(wanted, key) and np.float32(it) == np.float32(stored[key])
    }
    table._named["optimizer"] = replace(wanted, **kept)


def tune(table: "Table", wanted: Optimizer) -> None:
    """Other workers of the table get `StalenessChanged`, so this spares a job that is training it."""
    before, client = table.info.optimizer, table.client
    if is_tuned(before, wanted):
        return
    native = client._connect()
    if table.job or not _generations.await_other_jobs(
        table, lambda: is_tuned(native.find_table(table.name, None).optimizer, wanted)
    ):
        raise ValueError(
            f"the table {table.name!r} has {tunable(before)}, which cannot become {given(wanted)} while a "
            "job is training it. Close that job first, or open the table with no optimizer."
        )
    table.flush()
    native.set_spec(replace(table.info, optimizer=replace(before, **given(wanted))))
    logging.getLogger("embank").warning(
        "the table %r had %s, and now has %s", table.name, tunable(before), given(wanted)
    )
    client._listings.pop(threading.get_ident(), None)
    table._opened = None
    table._open().evict()
