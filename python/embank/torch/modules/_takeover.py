"""Passes tables from the models that had them to a new one. Two models must not train one by accident."""

from __future__ import annotations

import gc
import warnings
from collections.abc import Iterator
from contextlib import contextmanager, suppress

import embank
from embank import Client
from embank.torch._errors import is_accepting
from embank.torch.modules._table_module import live_modules
from embank.torch.ranks._ranks import Ranks
from embank.torch.tensors._bank import Bank


@contextmanager
def taking_over(client: Client, names: set[str], if_exists: str, ranks: Ranks) -> Iterator[None]:
    """Every rank makes or opens the tables inside it. If that succeeds, their earlier models raise."""
    earlier = [] if is_accepting() else _earlier_users(client, names, if_exists)
    if if_exists == "replace":
        ranks.on_all(lambda: _flush_existing(client, names))
    yield
    for bank in earlier:
        bank.is_superseded = True


def _earlier_users(client: Client, names: set[str], if_exists: str) -> list[Bank]:
    def find() -> list[Bank]:
        banks = (bank for it in live_modules() if it._names_its_tables for bank in it._banks)
        return [it for it in banks if it.client is client and not it.is_superseded and names & {*it.names}]

    if if_exists == "warn" and find():
        gc.collect()  # A model that nobody can use any more deserves no warning.
        if shared := sorted(names.intersection(name for it in find() for name in it.names)):
            warnings.warn(
                f"another model was converted to the tables {shared} on this client, and will raise from now "
                "on. To use both, give each its own `prefix`. To drop the other, pass if_exists.",
                RuntimeWarning,
                stacklevel=5,
            )
    return find()


def _flush_existing(client: Client, names: set[str]) -> None:
    """Updates that are still buffered when their table is replaced would later be reported as lost."""
    with suppress(embank.TableDropped):  # Another worker is replacing it too.
        client.flush([client.table(it.name) for it in client.tables() if it.name in names])
