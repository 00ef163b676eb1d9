"""Saving and restoring a model's tables, beside whatever saves its dense weights."""

from __future__ import annotations

import os
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import replace
from typing import Any

import torch.distributed as dist
from torch import nn

from embank import Checkpoint, Client, Table, TableInfo, _checkpoints, _native
from embank.torch import _anchor, _handed_out
from embank.torch._fingerprint import Fingerprint, RowsMismatch, current_check
from embank.torch._fsdp import stepped_anchor
from embank.torch._job import (
    drain_declared_jobs,
    end_jobs,
    end_jobs_of_other_models,
    refuse_declared_jobs,
    suspend,
)
from embank.torch._past import origins, past_of
from embank.torch._ranks import Ranks
from embank.torch._save_folder import local_path
from embank.torch._shutting_out import refuse_if_shut_out
from embank.torch._table_module import TableModule, table_modules

_MOMENTS = "; at "
_TRAINS = " ; trains "


def save_tables(
    model: nn.Module, url: str | os.PathLike[str], *, group: dist.ProcessGroup | None = None
) -> dict[str, Any]:
    """Drains the job, and checkpoints the cluster at that exact step. Every rank must call it.

    Use it with ``torch.distributed.checkpoint`` or Lightning; :func:`save` does all of it for you. Take the
    model's state dict *after* this call, so that it describes the rows that were saved.

    Args:
        model: Any module that holds ``embank.torch`` modules.
        url: As for :meth:`embank.Client.checkpoint`. Only the rows that changed since the last checkpoint
            there are written.
        group: The ranks that train together. By default, all of ``torch.distributed``.

    Returns:
        A few strings and numbers that name the checkpoint and its step. Keep them with the dense state,
        for :func:`restore_tables`.
    """
    return save_rows(model, url, group, replaces_earlier=False)


def save_rows(
    model: nn.Module, url: str | os.PathLike[str], group: dist.ProcessGroup | None, *, replaces_earlier: bool
) -> dict[str, Any]:
    """:func:`save_tables`, also for a place whose earlier checkpoint is about to be pruned."""
    modules, ranks = table_modules(model), Ranks(group)
    tables = _tables_of(modules)
    client, location = tables[0].client, os.fspath(url)
    if "://" not in location:
        location = os.path.abspath(local_path(location))
    # By id, or the dense state would be saved with whatever rows have taken their tables' names since.
    own: set[tuple[str, int, int]] = set()
    with ranks.in_step():
        ranks.on_all(lambda: _refuse_changes(modules))
        ranks.on_first(client.tables)  # While no coordinator answers, leave the job to train on.
        ranks.on_all(lambda: drain_declared_jobs(tables), is_long=True)
        ranks.on_all(lambda: own.update((table.name, *table._open().identity()) for table in tables))
        needed = sorted(set().union(*ranks.gather(own)))
        with between_jobs(modules):
            ranks.on_all(lambda: client.flush(tables), is_long=True)
            checkpoint = ranks.on_first(lambda: client._checkpoint(location, needed, replaces_earlier))
            ranks.on_all(lambda: refuse_if_shut_out(tables))
        assert checkpoint is not None
        # `torch.distributed.checkpoint` loads only the keys that it is given, so these get none of their own.
        details = (
            _details(checkpoint) + _MOMENTS + " ".join(_moments(tables, [it[0] for it in needed], ranks))
        )
        details += _TRAINS + " ".join(sorted(_own_names(modules, ranks)))
    return {"url": location, "checkpoint": checkpoint.id, "details": details, "step": first_step_of(modules)}


def restore_tables(
    model: nn.Module,
    saved: Mapping[str, Any],
    *,
    trains: Collection[str] | None = None,
    group: dist.ProcessGroup | None = None,
) -> None:
    """Rolls the model's tables back to what :func:`save_tables` saved. Every rank must call it.

    The job goes on from the step that was saved, whether its optimizer is made before this call or after.
    Load the model's state dict afterwards, which checks that the rows are its own. Other workers of these
    tables, such as survivors of a crashed job, get an error. Other tables and their workers are left alone.

    A table's ``staleness``, ``retention`` and rate are the saved ones, unless this client has named others.

    Only tables that the job trains are rolled back. If another has changed since the save, name the job's own
    in ``trains``. The rest then stay as they are.

    Raises:
        RowsMismatch: The checkpoint lacks one of the tables, or another has taken its place. Or a table was
            saved with another optimizer or initialiser than this client has named. The cluster is as it was.
        ValueError: A table is in a job that you have declared. Declare it afterwards.
    """
    modules, ranks = table_modules(model), Ranks(group)
    tables = _tables_of(modules)
    client, url, wanted = tables[0].client, saved["url"], saved["checkpoint"]
    changes: dict[str, dict[str, Any]] = {}
    _, has_moments, moments = saved["details"].partition(_MOMENTS)

    def check() -> None:
        refuse_declared_jobs(tables)
        now = {it.name: it for it in client.tables()}
        for table in tables:
            changes[table.name] = _named_changes(table, now.get(table.name, table.info), found[table.name])

    def restore() -> None:
        if names:
            client._roll_back(url, wanted, sorted(names))
        # For all ranks, since a retention may need the operator's token too.
        for name, settings in named.items():
            if settings and name in names:
                client.table(name, **settings)

    def keep_named_rates() -> None:
        for table in tables:
            table._lr = table.optimizer.lr if "optimizer" in table._named else None
            past_of(table).note_restore(set(moments.split()) if has_moments else None)

    def note_ids() -> None:
        for table in tables:
            past_of(table).restored_id = table._open().identity()[0]

    with ranks.in_step():
        names = names_on_any_rank(tables, ranks)
        found = ranks.on_first(lambda: find_checkpoint(saved)) or {}
        if missing := names - found.keys():
            raise RowsMismatch(f"checkpoint {wanted} in {url} lacks the tables {sorted(missing)}")
        ranks.on_all(check)
        named: dict[str, dict[str, Any]] = {name: {} for name in sorted(names)}
        for theirs in ranks.gather(changes):
            for name, settings in theirs.items():
                named[name] |= settings
        stepped = names_on_any_rank((it for it in tables if past_of(it).is_own), ranks)
        if _TRAINS not in saved["details"]:  # An earlier version's save.
            stepped |= names_on_any_rank(_tables_of(it for it in modules if it.anchor.requires_grad), ranks)
        names = ranks.on_first(lambda: _to_roll_back(client, names, stepped, saved, trains)) or set()
        with between_jobs(modules, rolls_back=True):
            ranks.on_first(restore)
            end_jobs_of_other_models(tables, ranks)
            ranks.on_all(keep_named_rates)
            ranks.on_all(lambda: reopen(modules, saved))
            ranks.on_all(note_ids)
        _handed_out.guard()


def find_checkpoint(saved: Mapping[str, Any]) -> dict[str, TableInfo]:
    """The tables of the checkpoint that :func:`save_tables` named. Raises unless it is still there."""
    url, wanted = saved["url"], saved["checkpoint"]
    summary, tables = _native.checkpoint_tables(url, _checkpoints.check_id(wanted) or 0)
    if _details(_checkpoints.parse(summary)) != saved["details"].partition(_MOMENTS)[0]:
        raise RowsMismatch(f"checkpoint {wanted} in {url} was replaced after the model was saved")
    return {it.name: it for it in tables}


def reopen(modules: Sequence[TableModule], saved: Mapping[str, Any]) -> None:
    set_first_step(modules, saved.get("step", 0))
    _anchor.note_load(modules, [stepped_anchor(it) for it in modules])
    for module in modules:
        module._gradients.clear()
        for table in module.tables:
            table.reopen()
            past_of(table).is_own |= table.name in saved["details"].partition(_TRAINS)[2].split()
    for module in modules:
        module._follow_rows()


def _own_names(modules: Sequence[TableModule], ranks: Ranks) -> set[str]:
    """The tables that the job has trained or, before its first step, is about to."""
    tables = _tables_of(modules)
    trainable = (it for it in modules if it.anchor.requires_grad)
    return names_on_any_rank((it for it in tables if past_of(it).is_own), ranks) or names_on_any_rank(
        (
            table
            for it in trainable
            for table in it.tables
            if it._gradients.has_optimizer or not table.client.table_stats(table.name)[1]
        ),
        ranks,
    )


def _to_roll_back(
    client: Client,
    names: set[str],
    stepped: set[str],
    saved: Mapping[str, Any],
    trains: Collection[str] | None,
) -> set[str]:
    """A job may destroy only what it trains."""
    own = stepped.union(saved["details"].partition(_TRAINS)[2].split()) if trains is None else set(trains)
    origin = origins(client)
    for name in sorted(names - own):
        counts = list(client.table_stats(name))
        if Fingerprint(name, 0, origin[name], counts).moment in saved["details"].split():
            continue
        if not counts[1]:
            own.add(name)
        elif trains is None and current_check():
            raise RowsMismatch(
                f"the table {name!r} has changed since the save, and this job is not known to train it, so "
                "rolling it back could destroy another job's work. Name the tables that this job trains, as "
                f"in trains={sorted(own & names)}. The others stay as they are."
            )
    return own & names


def _refuse_changes(modules: Sequence[TableModule]) -> None:
    """The dense weights would be saved as they were set, and the rows as they were trained."""
    for module in modules:
        _anchor.refuse_changes(module)


def _named_changes(table: Table, now: TableInfo, saved: TableInfo) -> dict[str, Any]:
    """The settings that the script has named and a restore would undo. Raises for those that are fixed."""
    named = table._named
    fixed: dict[str, Any] = {"dim": table.dim}
    if "optimizer" in named:
        fixed["optimizer"] = replace(table.info.optimizer, lr=saved.optimizer.lr)
        if getattr(named["optimizer"], "corrects_eps", None) is False:  # Then `convert` has chosen it.
            corrects_eps = getattr(saved.optimizer, "corrects_eps", False)
            fixed["optimizer"] = replace(fixed["optimizer"], corrects_eps=corrects_eps)
    if "init" in named:
        is_seedless = getattr(named["init"], "seed", 0) is None and hasattr(table.init, "seed")
        seed: Any = {"seed": getattr(saved.init, "seed", None)} if is_seedless else {}
        fixed["init"] = replace(table.init, **seed)
    for key, value in fixed.items():
        if value != getattr(saved, key):
            raise RowsMismatch(
                f"the table {table.name!r} was opened with {key}={getattr(table, key)}, but saved with "
                f"{getattr(saved, key)}, and that cannot change. Open it as it was saved. To train its rows "
                "in another way, restore it with Client.restore, export it and import it again."
            )
    keys = named.keys() & {"staleness", "retention"}
    return {key: getattr(now, key) for key in keys if getattr(now, key) != getattr(saved, key)}


def _tables_of(modules: Iterable[TableModule]) -> list[Table]:
    tables = [table for module in modules for table in module.tables]
    if len({table.client.address for table in tables}) > 1:
        raise ValueError(
            "the tables of one save must be on one cluster. Save the others by a call of their own. An "
            "object in `state` may hold a model of another cluster if that has no Optimizer, and the model "
            "to be saved is itself in `state`."
        )
    return tables


def names_on_any_rank(tables: Iterable[Table], ranks: Ranks) -> set[str]:
    """A rank may have tables of its own."""
    return set().union(*ranks.gather({table.name for table in tables}))


def _moments(tables: Sequence[Table], names: Sequence[str], ranks: Ranks) -> list[str]:
    """Names the optimizer's state dicts that go with a save: all that were taken since the last step.

    Lightning takes its own before the drain, when hosts still hold gradients and so the rows are others.
    """
    client = tables[0].client

    def now() -> set[str]:
        origin = origins(client)
        return {Fingerprint(it, 0, origin[it], list(client.table_stats(it))).moment for it in names}

    described = set[str]().union(*(past_of(table).described for table in tables))
    return sorted((ranks.on_first(now) or set()).union(*ranks.gather(described)))


def _details(checkpoint: Checkpoint) -> str:
    """Tells a checkpoint from a later one that got its number, after its URL was emptied."""
    return (
        f"{checkpoint.created.isoformat()}, {sum(checkpoint.tables.values())} rows, {checkpoint.bytes} bytes"
    )


@contextmanager
def between_jobs(modules: Sequence[TableModule], *, rolls_back: bool = False) -> Iterator[None]:
    """Ends the modules' jobs for the length of a save or a restore. Every rank must do this.

    The next jobs begin at the modules' ``first_step``, which the block may set. A job that has saved thus
    goes on from the same state as one that resumes: the same step, and an empty cache.
    """
    everyone = dict.fromkeys(module._gradients.membership for module in modules)
    members = [it for it in everyone if it and (not it.job.closed or it.awaits_job())]
    running = [it for it in members if not it.job.closed]
    reached = [end_jobs([it.job], it.ranks, drain=not rolls_back, may_lose=rolls_back) for it in running]
    suspend([it.job for it in running])
    set_first_step(modules, max([first_step_of(modules), *reached]))
    try:
        yield
    finally:
        for member in members:
            member.declare(first_step_of(modules))


def first_step_of(modules: Sequence[TableModule]) -> int:
    return max(module._gradients.first_step for module in modules)


def set_first_step(modules: Sequence[TableModule], step: int) -> None:
    for module in modules:
        module._gradients.first_step = step
