"""The state dict of ``embank.torch.Optimizer``: that of its dense optimizer, and a group for each table.

The rows' own state, such as Adagrad's sums, is on the shards and only a checkpoint carries it. So a table's
group says which rows it belongs with, and no step is taken on others. That is not asked as early as the
load, since ``torch.distributed.checkpoint`` loads the optimizer before the tables can be restored.
"""

from __future__ import annotations

import json
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import asdict
from typing import TYPE_CHECKING, Any
from weakref import WeakSet

import embank
from embank import Table
from embank.torch import _fingerprint
from embank.torch._fingerprint import Fingerprint, RowsMismatch
from embank.torch._groups import first_table_in
from embank.torch._past import past_of
from embank.torch._table_module import identity

if TYPE_CHECKING:
    from embank.torch._optimizer import Optimizer

Loaded = dict[Table, tuple[Fingerprint, bool]]
"""The rows that an optimizer's state in a save belongs with, and whether they had taken no step."""

_SAVE: ContextVar[str | None] = ContextVar("save", default=None)
_LOADED: ContextVar[Loaded | None] = ContextVar("loaded", default=None)
_USED: WeakSet[object] = WeakSet()
"""The dense optimizers that have stepped. In PyTorch they would keep the rows' state too."""


def state_of(optimizer: Optimizer) -> dict[str, Any]:
    for hook in optimizer._optimizer_state_dict_pre_hooks.values():
        hook(optimizer)
    state = {"state": {}} if optimizer.dense is None else optimizer.dense.state_dict()
    groups = list(state.get("param_groups", ()))
    first = sum(len(group["params"]) for group in groups)
    labelled = zip(optimizer._table_groups(), _labels(optimizer), strict=True)
    for place, (group, label) in enumerate(labelled, optimizer._groups.first_table):
        numbers = list(range(first, first := first + len(group["params"])))
        groups.insert(place, group | {"params": numbers, "table": label})
    state = state | {"param_groups": groups}
    for after in optimizer._optimizer_state_dict_post_hooks.values():
        state = after(optimizer, state) or state
    return state


def load_state(optimizer: Optimizer, state: dict[str, Any]) -> None:
    state = dict(state)
    for hook in optimizer._optimizer_load_state_dict_pre_hooks.values():
        state = hook(optimizer, state) or state
    saved = [group for group in state["param_groups"] if "table" in group]
    others = [group for group in state["param_groups"] if "table" not in group]
    if len(saved) != len(optimizer.tables) or (optimizer.dense is None and others):
        raise ValueError(
            "the state dict's parameter groups are not those of this optimizer of "
            f"{len(optimizer.tables)} tables"
        )
    if optimizer.dense is not None:
        place = first_table_in(state["param_groups"])
        del state["param_groups"]
        optimizer.dense.load_state_dict(state | {"param_groups": others} if others else state)
        optimizer._adopt(optimizer.dense)
        optimizer._groups.first_table = place  # A scheduler's saved state goes by places.
    for table, ours, theirs in zip(optimizer.tables, optimizer._table_groups(), saved, strict=True):
        ours.update({key: value for key, value in theirs.items() if key not in ("params", "table")})
        past, (_, _, rows) = past_of(table), theirs["table"].partition(" ")
        past.last_loaded = None
        if rows:
            fields, is_fresh, *save = json.loads(rows)
            if save and (loaded := _LOADED.get()) is not None:
                loaded[table] = Fingerprint(**fields), is_fresh
            elif _fingerprint.current_check() and save != [past.resumed]:
                past.last_loaded = Fingerprint(**fields), is_fresh
        elif _fingerprint.current_check() and _is_labelled(table):
            past.last_loaded = Fingerprint(table.name, 0), _has_not_stepped(state, others)
        past.await_loaded()
        if past.awaited and rows:  # A blank is judged by the model's load, which may be yet to come.
            _look_for_awaited(table)
    optimizer._yet_to_step.clear()
    for after in optimizer._optimizer_load_state_dict_post_hooks.values():
        after(optimizer)


@contextmanager
def naming_save(save_id: str | None) -> Iterator[None]:
    """The state dicts of the block say which save they are of, so that they load after it was resumed."""
    token = _SAVE.set(save_id)
    try:
        yield
    finally:
        _SAVE.reset(token)


@contextmanager
def noting_loads(loaded: Loaded) -> Iterator[None]:
    """Leaves the states of a save that the block loads to the caller, who knows which tables are resumed."""
    token = _LOADED.set(loaded)
    try:
        yield
    finally:
        _LOADED.reset(token)


def await_left_out(table: Table, saved: tuple[Fingerprint, bool], *, may_be_ahead: bool) -> None:
    """For a table whose optimizer was resumed without its model. That may be yet to come, by another call."""
    if saved[0].name != table.name:  # It is the first rank's own table.
        return
    if not (may_be_ahead and table.client._connect().is_trained(table.name)):
        past_of(table).last_loaded = saved
        past_of(table).await_loaded()


def agree_on_old_state(optimizer: Optimizer) -> None:
    """All ranks must refuse a step or none, though only some may have had a gradient, or written the rows."""
    pasts = {it: past_of(it) for it in optimizer.tables}
    own = {table.name: (it.stepped, it.has_old_state) for table, it in pasts.items() if it.stepped}
    for theirs in optimizer._ranks.gather(own):
        for table, past in pasts.items():
            stepped, has_old_state = theirs.get(table.name, (None, False))
            if stepped and stepped == table._open().identity():
                past.stepped, past.has_old_state = stepped, past.has_old_state or has_old_state


def refuse_old_state(optimizer: Optimizer) -> None:
    """In PyTorch, loading weights and making a new optimizer starts afresh. Nothing resets the rows' state.

    Without that load a new optimizer may be meant to go on, as after a ``Conflict``, and so it does.
    """
    owners = optimizer._owners if optimizer._yet_to_step else ()
    trained = {identity(table) for it in owners if it.anchor.requires_grad for table in it.tables}
    for table in (it for it in optimizer._yet_to_step if identity(it) in trained):
        past = past_of(table)
        if past.has_old_state and past.stepped == table._open().identity():
            raise RowsMismatch(
                f"load_state_dict() has given the table {table.name!r} other rows, but they keep the "
                f"{type(table.optimizer).__name__} state of the steps before, where a new optimizer in "
                "PyTorch would start with none. To start afresh, load the weights into a model that is not "
                'converted, and convert it with if_exists="replace". Or call embank.torch.save before '
                "training, and resume from that each time. To go on with the state that the rows have, keep "
                "the earlier optimizer, or make this one inside `with embank.torch.accept_current_rows():`."
            )
    optimizer._yet_to_step = [it for it in optimizer._yet_to_step if identity(it) not in trained]
    if optimizer.dense is not None:
        _USED.add(optimizer.dense)


def tables_to_check(optimizer: Optimizer) -> list[Table]:
    """Those for :func:`refuse_old_state`."""
    is_new = _fingerprint.current_check() and optimizer.dense not in _USED
    return [it for it in optimizer.tables if is_new and _has_state(it)]


def before_push(tables: Sequence[Table]) -> None:
    """Raises if one of these tables would step from another state than the one that was loaded."""
    for table in tables:
        past = past_of(table)
        if past.awaited and (now := _look_for_awaited(table)):
            raise RowsMismatch(
                f"the optimizer's state dict does not hold the rows' {type(table.optimizer).__name__} state, "
                f"which is on the cluster. It belongs with {past.awaited[0]}, but the model has {now}, so "
                "training would not go on from where it was saved. Resume with embank.torch.save and resume, "
                "with this table's model in `state`, or with save_tables and restore_tables, which Lightning "
                "takes in on_save_checkpoint and on_load_checkpoint. To go on with the state that the rows "
                "have now, load the optimizer inside `with embank.torch.accept_current_rows():`."
            )
        past.note_step(table)


def _labels(optimizer: Optimizer) -> list[str]:
    """Each table's name and, after a space, its rows.

    They get no key of their own, because ``torch.distributed.checkpoint`` refuses to load a checkpoint that
    lacks one, as those of earlier versions would.
    """
    recent = {
        table.name: batch
        for module in optimizer._table_modules
        for table, batch in zip(module.tables, module._calls.recent, strict=True)
    }

    def label(table: Table) -> str:
        save = [it] if (it := _SAVE.get()) and _has_state(table) else []
        if not save and not _is_labelled(table):
            return table.name
        now = _fingerprint.take_if_readable(table, recent[table.name])
        rows, is_fresh = past_of(table).awaited or (now, _is_fresh(table, now))
        past_of(table).described.add(now.moment)
        return f"{table.name} {json.dumps([asdict(rows), is_fresh, *save])}"

    return [label(table) for table in optimizer.tables]


def _is_labelled(table: Table) -> bool:
    return _has_state(table) and not _fingerprint.are_rows_loaded_apart()


def _has_state(table: Table) -> bool:
    return not isinstance(table.optimizer, embank.Sgd)


def _has_not_stepped(state: dict[str, Any], dense_groups: list[dict[str, Any]]) -> bool:
    """Whether the dense optimizer shows that. Adagrad's counts begin at 0, and Adam has none until then."""
    if entries := state.get("state"):
        return all(isinstance(it, dict) and float(it.get("step", 1)) == 0 for it in entries.values())
    return any("betas" in group for group in dense_groups)


def _look_for_awaited(table: Table) -> Fingerprint | None:
    """Ends the wait if the table has the state that was to be loaded. Otherwise returns what it has."""
    past = past_of(table)
    assert past.awaited
    saved, was_fresh = past.awaited
    now = _fingerprint.take_afresh(table, saved)
    has_not_stepped = saved.origin == now.origin and _updates(saved) == _updates(now)
    # A load can give rows the very values and versions that steps gave them, but never their state.
    is_restored = _fingerprint.is_same(saved, now) and not past.overwritten(now)
    if is_restored and not has_not_stepped and _updates(now):  # That load may have been an earlier attempt's.
        is_restored = table.client._connect().is_trained(table.name)
    if saved.is_blank:  # Rows that were never trained, or that a load has had to change, are not those.
        is_loaded = _fingerprint.was_loaded_by_this_version(table, now)
        is_restored = not is_loaded and table.client._connect().is_trained(table.name)
    if has_not_stepped or is_restored or (was_fresh and _is_fresh(table, now)):
        past.awaited = None
        return None
    return now


def _is_fresh(table: Table, rows: Fingerprint) -> bool:
    """Whether no row has taken a step."""
    return _updates(rows) == past_of(table).overwritten(rows)


def _updates(rows: Fingerprint) -> int | None:
    return rows.counts[1] if rows.counts else None
