"""A load begins a new history of a table, which shuts out the trainers that took no part in it.

The shards refuse their pushes. A save is no push, and it ends the job whose cache would be refused. So saves,
and the step after one, ask.
"""

from __future__ import annotations

from collections.abc import Iterable, Iterator
from contextlib import contextmanager

from embank import Conflict, Table
from embank.torch._job import may_lack_a_trainer
from embank.torch._past import past_of


def shut_others_out(table: Table) -> None:
    """Those that began to train before this client's last load, unless that is done."""
    if (past := past_of(table)).owes_shut_out:
        table.client._connect().shut_out(table.name)
        past.owes_shut_out = False


@contextmanager
def taking_part(table: Table) -> Iterator[None]:
    """Around a load, which may shut others out even if it then fails."""
    try:
        yield
    finally:
        table._rejoin()


def before_step(tables: Iterable[Table]) -> None:
    """For tables that a state dict can be loaded into."""
    for table in tables:
        past, identity = past_of(table), table._open().identity()
        if _since(table) is None:
            table.client._trains_since[table.name] = identity, None
            date_training([table])
        elif past.may_have_missed_load:
            refuse_if_shut_out([table])
        past.may_have_missed_load = False


def date_training(tables: Iterable[Table], *, is_drained: bool = False) -> None:
    """Of those that have had a step, once no trainer of their job may yet come and load the same rows."""
    for table in tables:
        identity, position = table.client._trains_since.get(table.name, (None, None))
        if identity is None or position is not None or identity != table._open().identity():
            continue
        if is_drained or not may_lack_a_trainer(table):
            latest = table.client._connect().last_load(identity[0])[1]
            table.client._trains_since[table.name] = identity, latest


def refuse_if_shut_out(tables: Iterable[Table]) -> None:
    for table in tables:
        past_of(table).may_have_missed_load, since = True, _since(table)
        if since is not None and since < table.client._connect().last_load(table._open().identity()[0])[0]:
            raise Conflict(
                f"another process has loaded a state dict into the table {table.name!r} since this one began "
                "to train it, so its rows no longer belong with this model. Load a state dict here too, or "
                "make a new embank.torch.Optimizer to train on from those rows."
            )


def _since(table: Table) -> int | None:
    identity, position = table.client._trains_since.get(table.name, (None, None))
    return position if identity == table._open().identity() else None
