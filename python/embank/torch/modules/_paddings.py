"""Passes the modules' ``padding_idx``, and TorchRec's ``num_embeddings``, on to the readers of files."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterable, Sequence
from contextlib import suppress
from typing import TYPE_CHECKING, NamedTuple
from weakref import WeakKeyDictionary

from torch import nn

from embank import Client, Denied

if TYPE_CHECKING:
    from embank.torch.modules._table_module import TableModule

_DECLARED = WeakKeyDictionary[Client, dict[int, tuple[int | None, int | None]]]()
"""The special ids that this client has declared, by the table's id.

A handle knows only those that its table had when it was opened.
"""


class Padding(NamedTuple):
    id: int
    yields_to_row: bool
    """PyTorch's own ``Embedding``, and so a converted one, gives the id's row if it has one."""


def paddings_by_table(modules: Iterable[TableModule]) -> dict[str, Padding | None]:
    """Each table's padding. A table has one only if all of its modules pad with the same id."""
    by_table = defaultdict[str, list["TableModule"]](list)
    for module in modules:
        for name in module._table_names:
            by_table[name].append(module)

    def common(its: list[TableModule]) -> Padding | None:
        first, *others = {None if it.padding_idx is None else int(it.padding_idx) % 2**64 for it in its}
        yields = any(isinstance(it, nn.Embedding) for it in its)
        return None if others or first is None else Padding(first, yields)

    return {name: common(its) for name, its in by_table.items()}


def declare_paddings(modules: Sequence[TableModule]) -> None:
    """Tells the cluster the trained tables' special ids, for exports and checkpoints by other programs."""
    trained = [bank for it in modules for bank in it._banks if bank.weight().requires_grad]
    ids = {name: it.id if it else None for name, it in paddings_by_table(modules).items()}
    for client in {it.client for it in trained}:
        tables = [table for it in trained if it.client is client for table in it.tables]
        opened = [(it._open(), (ids[it.name], client._num_embeddings.get(it.name))) for it in tables]
        known = {it.identity()[0]: it.special_ids() for it, _ in opened} | _DECLARED.setdefault(client, {})
        changes = [(key, wanted) for it, wanted in opened if known[key := it.identity()[0]] != wanted]
        if not changes:
            continue
        with suppress(Denied):  # The readers' token trains nothing.
            client._connected().special_ids.declare(dict(changes))
            _DECLARED[client].update(changes)
