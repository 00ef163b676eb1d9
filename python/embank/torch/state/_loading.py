"""Loading a weight: rows are written to a small table, and a moment must be the one that the table is at.

``load_state_dict`` of a converted model checks all of its tables before it loads anything, and writes them
together at its end. So the ranks of a job meet once, whichever tables each has.

A load discards only the steps of its own job, unless the caller says otherwise.
"""

from __future__ import annotations

import threading
from collections.abc import Iterable, Mapping
from functools import partial
from typing import Any
from weakref import ref

import torch
from numpy.typing import NDArray
from torch import Tensor, nn

from embank import Job, Moment, Table, _generations
from embank._batch import as_weights
from embank.torch._errors import AnothersRows, RowsMismatch, is_accepting, is_replacing
from embank.torch.ranks._job import membership_of
from embank.torch.ranks._members import members_of
from embank.torch.ranks._ranks import Ranks, awaiting_other_ranks
from embank.torch.state import _migration
from embank.torch.state._state_dict import Entry, snapshot
from embank.torch.state._together import (
    change_in_declared_job,
    change_on_ranks,
    has_others,
    pool_stale_states,
)
from embank.torch.tensors._bank import UNBOUNDED, Bank, BankModule
from embank.torch.tensors._hollow import Hollow
from embank.torch.tensors._moment_tensor import MomentTensor, moment_tensor
from embank.torch.tensors._moments import (
    REPLACED,
    describe,
    has_been_updated,
    is_at,
    is_untrained,
    moments_of,
    record_of,
)
from embank.torch.tensors._visit import current_visit
from embank.torch.tensors._weight import Weight

Loads = dict[Bank, Tensor]

_DENSE_ALONE = "To load the dense weights alone, do it inside `with embank.torch.accept_current_rows():`."


class _Gathered(threading.local):
    of_module: Loads | None = None
    """What PyTorch has copied into the weights of the module that it is loading."""
    of_model: tuple[list[str], ref[nn.Module], Loads] | None = None
    """The same for a whole model. PyTorch's list of missing keys tells one call from another."""


_gathered = _Gathered()


def add_load_hooks(model: nn.Module) -> None:
    if _after_load not in model._load_state_dict_post_hooks.values():
        model.register_load_state_dict_pre_hook(_before_load)  # type: ignore[no-untyped-call]
        handle = model.register_load_state_dict_post_hook(_after_load)  # type: ignore[no-untyped-call]
        model._load_state_dict_post_hooks.move_to_end(handle.id, last=False)  # type: ignore[attr-defined]


def remove_load_hooks(model: nn.Module) -> None:
    for module in model.modules():
        for hooks in module._load_state_dict_pre_hooks, module._load_state_dict_post_hooks:
            for key, hook in list(hooks.items()):
                if getattr(hook, "hook", hook) in (_before_load, _after_load):
                    del hooks[key]


def load_module(module: BankModule, state: dict[str, Any], prefix: str, metadata: Any, *rest: Any) -> None:
    """A module's ``_load_from_state_dict``. PyTorch's own reports the keys, and would wrap our errors."""
    _refit(module, state, prefix)
    loads = _gathered.of_module = Loads()
    swaps = torch.__future__.get_swap_module_params_on_conversion()
    try:  # A weight can only be copied into.
        torch.__future__.set_swap_module_params_on_conversion(False)
        options = metadata | {"assign_to_params_buffers": False}
        nn.Module._load_from_state_dict(module, state, prefix, options, *rest)
    finally:
        _gathered.of_module = None
        torch.__future__.set_swap_module_params_on_conversion(swaps)
    for bank, given in loads.items() if metadata.get("assign_to_params_buffers") else ():
        bank.era += not _is_own(bank, given)  # Earlier state dicts keep the old dense weights.
    if _gathered.of_model and _gathered.of_model[0] is rest[1]:
        _gathered.of_model[2].update(loads)
    else:
        load(loads)


def load_weight(weight: Weight, given: Tensor) -> None:
    """This is ``weight.copy_(given)``."""
    bank = weight.source.bank
    if _gathered.of_module is not None:
        _gathered.of_module[bank] = given
        return
    if weight.source.last is not None:
        weight.source.last.copy_(given)
        return
    values = _values_to_load({bank: given})
    try:
        _check(values)
    except (RowsMismatch, *REPLACED):
        is_of_weight = bank.is_small or isinstance(values[bank], MomentTensor)
        if not (isinstance(weight.source, Entry) and is_of_weight):
            raise
        # `torch.distributed.checkpoint` fills a state dict before the script can know which rows to restore.
        bank.saved.awaited, bank.saved.check = values[bank].clone(), _require_awaited
    else:
        _commit(values)


def load(loads: Loads) -> None:
    """Loads these values into their tables. In a job every rank calls it, and the first rank's rows count."""
    _check(values := _values_to_load(loads))
    # Other ranks may have been given a copy of these rows, and wait for this one.
    small = [it for it in loads if it.is_small and it.membership and not record_of(it.tables[0]).is_spared]
    _commit(values, attends=[] if is_accepting() or current_visit() else small)


Entry.load = lambda bank, rows: load({bank: rows})


def _before_load(model: nn.Module, state: dict[str, Any], prefix: str, *rest: Any) -> None:
    state, given = dict(state), Loads()
    modules: list[tuple[str, Any]] = list(model.named_modules(prefix=prefix.removesuffix(".")))
    for name, module in modules:
        if not _has_only_our_hooks(module):
            given.clear()  # They may change what gets loaded.
            break
        if hasattr(type(module), "_weights") and "_banks" in vars(module):
            _refit(module, state, start := f"{name}." if name else "")
            for key, bank in zip(module._names, module._banks, strict=True):
                if isinstance(it := state.get(start + key), Tensor) and it.shape == bank.shape:
                    given[bank] = it
    if not (is_accepting() or current_visit()):
        _check(_values_to_load(given))
    # A hook after the load of some part expects that part's rows to be there.
    may_wait = all(
        hook is _after_load for _, it in modules[1:] for hook in it._load_state_dict_post_hooks.values()
    )
    if may_wait and not (_gathered.of_model and _gathered.of_model[0] is rest[2]):
        _gathered.of_model = rest[2], ref(model), {}


def _after_load(model: nn.Module, keys: Any) -> None:
    if (call := _gathered.of_model) and call[0] is keys.missing_keys and call[1]() is model:
        _gathered.of_model = None
        load(call[2])


def _has_only_our_hooks(module: nn.Module) -> bool:
    return all(getattr(it, "hook", it) is _before_load for it in module._load_state_dict_pre_hooks.values())


def _refit(module: BankModule, state: dict[str, Any], prefix: str) -> None:
    """Gives the module's entries in ``state`` the shapes of its weights.

    A moment fits a weight of another height if one of the two has no ``num_embeddings``, or if ``resume`` has
    compared them. Rows fit only a table that has that number.
    """
    old = _migration.take_old_moments(module, state, prefix)
    for name, bank in zip(module._names, module._banks, strict=True):
        given = state.get(key := prefix + name)
        if old:
            state[key] = moment_tensor(dict(old[it] for it in bank.names), bank.shape, torch.float32)
        elif isinstance(given, MomentTensor):
            is_resized = hasattr(module, "num_embeddings") and given.shape[0] not in (bank.height, UNBOUNDED)
            if is_resized and not (is_accepting() or current_visit()):
                raise RowsMismatch(
                    f"the table {bank.names[0]!r} has num_embeddings={bank.height}, saved as "
                    f"{given.shape[0]}, so its ids may not mean what they did. {_DENSE_ALONE}"
                )
            state[key] = moment_tensor(given.source.moments, (bank.height, given.shape[-1]), given.dtype)
        elif isinstance(given, Tensor) and bank.height == UNBOUNDED and not isinstance(given, Hollow):
            if not is_accepting():
                raise _too_large(bank)
            state[key] = bank.weight()


def _values_to_load(loads: Loads) -> Loads:
    """Plain rows or a moment, for each bank that has something to load."""
    values, visit = Loads(), current_visit()
    for bank, given in loads.items():
        if visit and visit.is_resuming:
            visit.banks[bank] = None
            if is_accepting() or isinstance(given, MomentTensor):
                visit.loaded[bank] = None if is_accepting() else given.source.moments  # type: ignore[attr-defined]
                continue
            if visit.moment_of:
                visit.wants_rows |= not _is_own(bank, given)
                continue
        if is_accepting() or all(record_of(it).is_spared for it in bank.tables):
            bank.saved.note_load(bank)
        elif not _is_own(bank, given):
            values[bank] = _plain_or_moment(bank, given)
        elif bank.saved.awaited is not None:
            values[bank] = bank.saved.awaited
        else:
            given.source.check_era()  # type: ignore[attr-defined]
    return values


def _is_own(bank: Bank, given: Tensor) -> bool:
    """Whether ``given`` is these very rows, also through another model or client."""
    if not isinstance(given, Weight) or given.source.last is not None:
        return False
    if (other := given.source.bank) is bank:
        return True
    if other.client.closed or other.is_superseded or other.client._place != bank.client._place:
        return False
    return [it._open().identity() for it in other.tables] == [it._open().identity() for it in bank.tables]


def _plain_or_moment(bank: Bank, given: Tensor) -> Tensor:
    given = snapshot(given) if isinstance(given, Weight) else given
    if isinstance(given, MomentTensor):
        return given
    return (given.plain() if isinstance(given, Hollow) else given.detach()).expand(bank.shape)


def _check(values: Loads) -> None:
    """Raises if one of these cannot be loaded. It changes nothing, and needs no other rank."""
    named: dict[Table, str] = {}
    for bank, value in values.items():
        if not isinstance(value, MomentTensor):
            _check_rows(bank, value)
        elif len(value.source.moments) != len(bank.tables):
            raise RowsMismatch(f"the state dict has the tables {value.source.names} in place of {bank.names}")
        else:
            named.update(zip(bank.tables, value.source.moments.values(), strict=True))
    for (table, saved), now in zip(named.items(), moments_of(list(named)), strict=True):
        if not (is_at(table, saved, now) or record_of(table).is_spared):
            raise RowsMismatch(
                f"this state dict does not hold the rows of the table {table.name!r}. It belongs with "
                f"{describe(saved)}, but the table has {describe(now, saved)}. To keep dense weights and "
                f"rows together, use embank.torch.save and resume, or call restore_tables first. "
                f"{_DENSE_ALONE}"
            )


def _check_rows(bank: Bank, rows: Tensor) -> None:
    if not bank.is_small:
        raise _too_large(bank)
    try:
        if len(_differences(bank, rows)[0]) and not _is_judged_together(bank):
            _refuse_if_anothers(bank)
    except REPLACED:
        # Rows that a restore has brought back load. With others a survivor would write over the new job's.
        with bank.tables[0]._as_if_reopened():
            if len(_differences(bank, rows)[0]):
                raise


def _is_judged_together(bank: Bank) -> bool:
    """Whether the job's trainers must decide together whose table this is.

    Once a job has stepped, the others may have trained a table for which this trainer had no ids.
    """
    job = bank.tables[0].job
    is_shared = (
        membership.is_shared(bank.tables[0]) if (membership := membership_of(job)) else has_others(job)
    )
    has_stepped = bank.saved.state is not None and bank.weight().requires_grad
    return is_shared and has_stepped and not members_of(job)


def has_only_own_steps(table: Table) -> bool:
    """Whether this program has trained or loaded the table, and no other has taken it over since."""
    record = record_of(table)
    if (record.is_own or has_been_updated(table)) and not _generations._is_shut_out(table):
        return True
    return record.left_at is not None and [str(record.left_at)] == moments_of([table])


def _refuse_if_anothers(bank: Bank) -> None:
    """Raises if a load that changes this table's rows would discard another program's steps."""
    [table] = bank.tables
    if _is_untrained(table):
        return
    if members_of(table.job):
        raise AnothersRows(
            f"with `members` all replica groups train the table {table.name!r}, and loading other rows would "
            f"discard their steps. {_DENSE_ALONE} To take the rows back too, stop the job and load once."
        )
    if has_only_own_steps(table):
        return
    if not (bank.weight().requires_grad or bank.saved.was_trainable):
        raise AnothersRows(
            f"this job keeps the table {table.name!r} frozen, and loading other rows into it would destroy "
            "another's training. Leave its key out, or call restore_tables with `trains` first. To overwrite "
            "it even so, load before you freeze it, inside `with embank.torch.replace_current_rows():`."
        )
    if not is_replacing():
        raise AnothersRows(
            f"another program has trained the table {table.name!r}, and loading other rows would discard its "
            "steps for good. If the table is yours, as in a restart, load inside "
            "`with embank.torch.replace_current_rows():`. To evaluate this state dict, load it into a model "
            f"that is not converted. {_DENSE_ALONE}"
        )


def _refuse_together(values: Mapping[Bank, Tensor | None], ranks: Ranks | None) -> None:
    """Raises before any table is written. Only a drain tells which tables the job has trained."""
    own = set[str]()

    def find_own() -> None:
        own.update(
            it.names[0] for it in values if _is_judged_together(it) and has_only_own_steps(it.tables[0])
        )

    def refuse() -> None:
        for bank, rows in values.items():
            is_open = _is_judged_together(bank) and bank.names[0] not in own
            if is_open and rows is not None and len(_differences(bank, rows)[0]):
                _refuse_if_anothers(bank)

    if ranks:
        ranks.on_all(find_own)
        own.update(*ranks.gather(own))
        ranks.on_all(refuse)
    else:
        find_own()
        refuse()


def _is_untrained(table: Table) -> bool:
    return is_untrained(table.client, table.name, *moments_of([table]))


def _require_awaited(bank: Bank) -> None:
    awaited = bank.saved.awaited
    assert awaited is not None
    _check({bank: awaited})
    if not isinstance(awaited, MomentTensor) and len(_differences(bank, awaited)[0]):
        raise RowsMismatch(f"rows were copied into a state dict of {bank.names}. Load that state dict first.")


def _differences(bank: Bank, rows: Tensor) -> tuple[NDArray[Any], NDArray[Any]]:
    """The ids and values to set. Raises if that would not make the table the same as ``rows``.

    So loading a table's own rows changes nothing: it raises no version, stores no row that was never
    updated, and does not round the table to the dtype of the model.
    """
    (matrix, has_rows_beyond), [table] = bank.read(), bank.tables
    now = torch.from_numpy(matrix).to(bank.weight().dtype if bank.weight() is not None else rows.dtype)
    rows, is_resumed = rows.to(now), record_of(table).resumed
    if rows.numel() and not rows.isfinite().any() and _migration.UNNAMED in is_resumed:
        rows = now  # That is how an earlier release marked a table that had outgrown its weight.
    ids = torch.nonzero((rows != now).any(dim=1)).flatten()
    if table.storage != "f32" and rows[ids].isfinite().all():
        ids = ids[(torch.from_numpy(table._as_stored(as_weights(rows[ids]))).to(now) != now[ids]).any(dim=1)]
    if has_rows_beyond and (len(ids) or not is_resumed):
        raise RowsMismatch(
            f"the table {table.name!r} has rows beyond the state dict's {len(rows):,}, which loading would "
            "leave as they are now. Keep such a model with embank.torch.save and resume, or call "
            f"restore_tables first. To set these rows alone, use table.overwrite. {_DENSE_ALONE}"
        )
    if not rows[ids].isfinite().all():
        raise RowsMismatch(f"the state dict has NaN or infinity for {table.name!r}, which no table takes")
    if len(ids) and bank.is_copy:
        raise RowsMismatch(
            f"this copy of a model shares the live rows of {table.name!r}, so loading other rows would "
            "change the original too. Load them into the original, or into a model that is not converted."
        )
    return ids.numpy(), as_weights(rows[ids])


def _commit(values: Loads, attends: Iterable[Bank] = ()) -> None:
    writes: dict[Bank, Tensor | None] = dict.fromkeys(attends)
    for bank, value in values.items():
        bank.saved.note_load(bank)
        if _reopen_if_replaced(bank):  # Its rows are these, and its job is over.
            writes.pop(bank, None)
        elif isinstance(value, MomentTensor):
            for table in bank.tables:
                table._open().set_generation(None)
        else:
            writes[bank] = value
    by_job: dict[Job | None, dict[Bank, Tensor | None]] = {}
    for bank, rows in writes.items():
        # These are the rows that the table has. Loading them would shut the other replica groups out.
        is_needless = members_of(bank.tables[0].job) and not _is_untrained(bank.tables[0])
        if not (bank.is_copy or is_needless):
            by_job.setdefault(bank.tables[0].job, {})[bank] = rows
    for job, its in by_job.items():
        try:
            _write(its, job)
        finally:
            for bank in its:
                bank.rows_changed()


def _write(values: Mapping[Bank, Tensor | None], job: Job | None) -> None:
    left_at: dict[str, Moment] = {}
    changes = {bank.tables[0]: partial(_write_rows, bank, rows, left_at) for bank, rows in values.items()}
    membership = membership_of(job)
    if job and membership and any(map(membership.is_shared, changes)):
        timeout = membership.tables[0].client._options["timeout"]
        if not membership.shares_evenly and not membership.roll_call.all_come(timeout):
            raise ValueError(
                "the ranks share different numbers of tables, and in this load or an earlier one, not all "
                "came within the client's timeout. Each must load all of its tables in one call. Or load "
                "before making embank.torch.Optimizer, or use embank.torch.save and resume."
            )
        membership.company.require("load_state_dict()", timeout)
        with awaiting_other_ranks("load_state_dict()", timeout):
            membership.members.gather(None)
        refuse = partial(_refuse_together, values, membership.members)
        change_on_ranks(changes, membership, membership.members, refuse)
        for theirs in membership.members.gather(left_at):
            for table in (it for it in changes if it.name in theirs):
                record_of(table).left_at = theirs[table.name]
        pool_stale_states(values, membership.members)
    elif job and not membership and has_others(job) and _has_begun(job, values):
        change_in_declared_job(changes, job, "load_state_dict()", partial(_refuse_together, values, None))
    else:
        for change in changes.values():
            change()


def _has_begun(job: Job, banks: Iterable[Bank]) -> bool:
    """Whether the job has begun to train.

    Until then each trainer may load by itself, however late it comes.
    """
    return job._drained_at != job.next_step or any(it.trainer for it in banks)


def _write_rows(bank: Bank, rows: Tensor | None, left_at: dict[str, Moment]) -> None:
    if rows is None:
        return
    [table] = bank.tables
    trains = bank.trainer is not None and bank.weight().requires_grad
    if table._load(partial(_differences, bank, rows), trains=trains):
        (record := record_of(table)).named.clear()
        record.is_own, bank.saved.was_loaded = record.is_own or None, True
        record.left_at = left_at[table.name] = table.client.moments([table.name])[0]
        bank.saved.has_stale_state |= not (bank.saved.state or _is_untrained(table))


def _reopen_if_replaced(bank: Bank) -> bool:
    try:
        bank.client.read_many([(it, [0]) for it in bank.tables])
    except REPLACED:
        for table in bank.tables:
            table.reopen()
        bank.rows_changed()
        return True
    return False


def _too_large(bank: Bank) -> RowsMismatch:
    return RowsMismatch(
        f"the rows of {bank.names} are too many to be set from a tensor. Bring an nn.Embedding's weights to "
        f"the cluster with convert or Client.import_table. {_DENSE_ALONE}"
    )
