"""Saving and restoring a model's tables, beside whatever saves its dense weights."""

from __future__ import annotations

import os
import time
from collections.abc import Collection, Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from typing import Any

import torch.distributed as dist
from torch import nn

from embank import (
    Checkpoint,
    CheckpointLocked,
    Client,
    FileError,
    Table,
    TableInfo,
    UpdatesLost,
    _checkpoints,
    _native,
)
from embank._config import Init
from embank._tuning import given, is_tuned, tunable
from embank.torch._callers import values_in_lightnings_load_hook
from embank.torch._errors import RowsMismatch, discarding_updates
from embank.torch.modules._table_module import table_modules
from embank.torch.ranks._job import (
    end_jobs_of_other_models,
    refuse_declared_jobs,
    refuse_first_rank_alone,
)
from embank.torch.ranks._ranks import Ranks
from embank.torch.saves._cut import SnapshotPoint, between_jobs, tables_of
from embank.torch.saves._renamed import IF_RENAMED
from embank.torch.state._earlier_run import refuse_on_all_ranks
from embank.torch.state._ownership import Notes, Ownership, on_any_rank
from embank.torch.state._runs import join_run, run_at, run_on
from embank.torch.tensors._bank import Bank
from embank.torch.tensors._moments import REPLACED, record_of


def save_tables(
    model: nn.Module, url: str | os.PathLike[str], *, group: dist.ProcessGroup | None = None
) -> dict[str, Any]:
    """Drains the job, and checkpoints the model's tables at that exact step. Every rank must call it.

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

    ``torch.distributed.checkpoint`` wants optimizers that hold only the model's parameters, so keep the dense
    optimizer apart from embank's, here ``sparse``::

        def state(tables):
            model_state, dense_state = get_state_dict(model, dense)
            return {"tables": tables, "model": model_state, "dense": dense_state, "sparse": sparse}

        # To save:
        dcp.save(state(embank.torch.save_tables(model, "s3://models/ads")), checkpoint_id=folder)

        # To load:
        saved = state({"url": "", "checkpoint": 0, "details": "", "step": 0})
        dcp.load(saved, checkpoint_id=folder)
        embank.torch.restore_tables(model, saved["tables"])
        set_state_dict(model, dense, model_state_dict=saved["model"], optim_state_dict=saved["dense"])
    """
    banks, ranks = banks_of(model), Ranks(group, "save_tables()")
    refuse_first_rank_alone(banks, ranks, "save_tables()")
    location = _native.absolute_url(os.fspath(url))
    with ranks.in_step():
        refuse_on_all_ranks(banks, ranks)
        cut = SnapshotPoint(banks, ranks, drain=True, holds=False)
        cut.start_job_afresh(banks, ranks)

        def write() -> Checkpoint:
            checkpoint = write_rows(cut, banks[0].client, location, None)
            end_saving(location, checkpoint.id, "saved-tables")
            return checkpoint

        checkpoint = ranks.on_first(write)
        return reference_to(
            checkpoint, location, Notes.take(banks, checkpoint.moments, cut.cluster, location, ranks), cut
        )


def write_rows(cut: SnapshotPoint, client: Client, url: str, tag: int | None) -> Checkpoint:
    """For the first rank. It waits up to the client's timeout for another writer at ``url``."""
    deadline = time.monotonic() + client._options["timeout"]
    while True:
        try:
            checkpoint = _checkpoints.parse(cut.transfers.checkpoint(url, False, cut.needed, tag))
            break
        except CheckpointLocked:
            if time.monotonic() > deadline:
                raise
    if not cut.holds:  # Another may have loaded or replaced a table meanwhile.
        cut.ask_shards()
    cut.moments = checkpoint.moments
    return checkpoint


def end_saving(url: str, checkpoint: int, note: str | None) -> None:
    """Replaces the file that has kept prunes from a new checkpoint with a lasting ``note``, if any."""
    with suppress(FileError):  # That file then goes on protecting it.
        files = _native.Files(url)
        if note:
            files.publish(f"{note}-{checkpoint}", b"")
        files.remove(f"saving-{checkpoint}")


def reference_to(
    checkpoint: Checkpoint | None, url: str | None, notes: Notes, cut: SnapshotPoint
) -> dict[str, Any]:
    # `torch.distributed.checkpoint` loads only the keys that it is given, so the notes get none of their own.
    details = f"{_details(checkpoint) if checkpoint else 'no checkpoint'}{notes}"
    return {"url": url, "checkpoint": checkpoint and checkpoint.id, "details": details, "step": cut.step}


def restore_tables(
    model: nn.Module,
    saved: Mapping[str, Any],
    *,
    trains: Collection[str] | None = None,
    group: dist.ProcessGroup | None = None,
) -> None:
    """Rolls the tables that a model trains back to what :func:`save_tables` saved. Every rank must call it.

    The job goes on from the step that was saved, whether its optimizer is made before this call or after.
    Load the model's state dict afterwards, which checks that the rows are its own. Other workers of these
    tables, such as survivors of a crashed job, get an error. Other tables and their workers are left alone.
    A table that the job only reads comes back only if the cluster has lost it. A ``LightningModule`` that is
    not being fitted only reads its tables, unless this program has trained them.

    A table's ``staleness``, ``retention`` and rate are the saved ones, unless this client has named others.

    Args:
        model: Any module that holds ``embank.torch`` modules.
        saved: What :func:`save_tables` returned.
        trains: The names of the tables that this job trains. The others stay as they are, also when a state
            dict is loaded afterwards. It is needed only if a table has changed that is frozen now, or that
            the job is not known to have trained.
        group: The ranks that train together. By default, all of ``torch.distributed``.

    Raises:
        RowsMismatch: The checkpoint lacks one of the tables, or another has taken its place. Or a table was
            saved with another optimizer or initialiser than this client has named. Or ``trains`` is needed.
            The cluster is as it was.
        ValueError: A table is in a job that you have declared. Declare it afterwards.
    """
    banks, ranks = banks_of(model), Ranks(group, "restore_tables()")
    refuse_first_rank_alone(banks, ranks, "restore_tables()")
    with ranks.in_step():
        notes = Notes.read(saved, saved["url"], banks, ranks)
        ownership = Ownership.find(notes, banks, trains, ranks, may_train=not _is_only_evaluated(model))
        RollBack(banks, saved, notes, ownership, ranks).run(saved["url"], follows_repeats=True)


def _is_only_evaluated(model: nn.Module) -> bool:
    """Lightning calls the same hook to resume a fit, to test, and in ``load_from_checkpoint``."""
    for module in model, *values_in_lightnings_load_hook():
        is_lightning = isinstance(module, nn.Module) and hasattr(module, "on_load_checkpoint")
        if is_lightning and getattr(module, "_fabric", True) is None:
            trainer = getattr(module, "_trainer", None)
            return trainer is None or bool(trainer.state.fn != "fit")
    return False


class RollBack:
    """Making one checks that it is possible, and changes nothing. Every rank takes part."""

    def __init__(
        self,
        banks: Sequence[Bank],
        saved: Mapping[str, Any],
        notes: Notes,
        ownership: Ownership,
        ranks: Ranks,
        is_strict: bool = True,
    ) -> None:
        self._banks, self._saved, self._notes, self._ranks = banks, saved, notes, ranks
        self._ownership = ownership
        tables = self._tables = tables_of(banks)
        client, changes = tables[0].client, dict[str, dict[str, Any]]()

        def deliver() -> None:
            """The servers are asked whether these tables have changed, and cannot see into a cache."""
            if others := [it for it in tables if it.name not in ownership.own]:
                present = {it.name for it in client.tables()}  # The rest are restored, whatever they lost.
                with suppress(*REPLACED):
                    client.flush([it for it in others if it.name in present])

        def check() -> None:
            refuse_declared_jobs(tables)
            now = {it.name: it for it in client.tables()}
            for table in (it for it in tables if it.name in self.names):
                changes[table.name] = _named_changes(
                    table, now.get(table.name, table.info), found[table.name]
                )

        names = on_any_rank((it.name for it in tables), ranks)
        found, checkpoint = ranks.on_first(lambda: find_checkpoint(saved))
        names = [it for it in names if is_strict or it in found]
        if missing := [it for it in names if it not in found]:
            raise RowsMismatch(
                f"checkpoint {saved['checkpoint']} in {saved['url']} lacks the tables {missing}. Open them "
                f"as they were saved: it has {sorted(found)}. If they are new, resume with strict=False. "
                + IF_RENAMED
            )
        self._moments = {it: checkpoint.moments[it] for it in names}
        ranks.on_all(deliver, is_long=True)
        self.names = ranks.on_first(lambda: ownership.to_roll_back(client, names, checkpoint, notes))
        ranks.on_all(check)
        self._settings: dict[str, dict[str, Any]] = {}
        for theirs in ranks.gather({name: it for name, it in changes.items() if it}):
            for name, settings in theirs.items():
                self._settings.setdefault(name, {}).update(settings)

    def run(self, url: str, *, follows_repeats: bool = False) -> None:
        """Unless it ``follows_repeats``, another's roll-back to this save at ``url`` shuts this job out."""
        ranks, client = self._ranks, self._tables[0].client

        def flush() -> None:
            """Updates that were left in a cache would be reported as lost at the next step."""
            try:
                with suppress(*REPLACED):
                    client.flush([it for it in self._tables if it.name in self.names])
            except UpdatesLost as lost:
                losses.append(lost)
            with suppress(*REPLACED):  # Nothing makes up for a loss in the tables that stay.
                client.flush([it for it in self._tables if it.name not in self.names])

        def restore() -> None:
            if self.names:
                storage_of = {name: it["storage"] for name, it in self._settings.items() if "storage" in it}
                client._roll_back(self._saved["url"], self._saved["checkpoint"], self.names, storage_of)
            if not follows_repeats:
                client._restores.forget(self.names)
            # For all ranks, since a retention may need the operator's token too.
            for name, settings in self._settings.items():
                client.table(name, **settings)

        def keep_named_rates() -> None:
            for table in self._tables:
                table._lr = table.optimizer.lr if "optimizer" in table._named else None

        with discarding_updates() as losses, between_jobs(self._banks, losses=losses):
            ranks.on_all(flush, is_long=True)
            ranks.on_first(restore)
            losses.clear()
            end_jobs_of_other_models(self._tables, ranks)
            ranks.on_all(keep_named_rates)
            go_on_from(self._banks, self._saved, url, self._notes, self._ownership, ranks)
        for table in self._tables:
            record_of(table).restored_at = self._moments.get(table.name)
            record_of(table).is_own = table.name in self._ownership.own


def find_checkpoint(saved: Mapping[str, Any]) -> tuple[dict[str, TableInfo], Checkpoint]:
    """The tables of the checkpoint that :func:`save_tables` named. Raises unless it is still there."""
    url, wanted = saved["url"], saved["checkpoint"]
    summary, tables = _native.checkpoint_tables(url, _checkpoints.check_id(wanted) or 0)
    if _details(checkpoint := _checkpoints.parse(summary)) != saved["details"].partition(";")[0]:
        raise RowsMismatch(f"checkpoint {wanted} in {url} was replaced after the model was saved")
    return {it.name: it for it in tables}, checkpoint


def go_on_from(
    banks: Sequence[Bank],
    saved: Mapping[str, Any],
    url: str,
    notes: Notes,
    ownership: Ownership,
    ranks: Ranks,
) -> None:
    """Takes the tables as they are now for those of the save. Every rank calls it, between two jobs.

    What the save's job has trained passes only to later saves at the same ``url``.
    """
    run_id = (
        run_on(notes.elsewhere, notes.run)
        if notes.run and ownership.own.issuperset(notes.trained)
        else run_at(banks[0].client, url).id
    )
    join_run(tables_of(banks), url, run_id, ownership.own.intersection(notes.trained), ranks)
    moments = frozenset([*notes.moments.values(), *notes.aliases])

    def reopen() -> None:
        with banks[0].client._opening_together():
            for table in tables_of(banks):
                table.reopen()
        for table in tables_of(banks):
            record = record_of(table)
            if ownership.is_told or table.name not in ownership.own:
                record.is_own = table.name in ownership.own
            record.is_spared = ownership.is_told and table.name not in ownership.own
            is_saved = not notes.moments or table.name in notes.moments  # A save of 0.2 lists none.
            record.resumed = moments if is_saved else frozenset()
            record.restored_at, record.named = None, set()
        for bank in banks:
            bank.first_step = saved.get("step", 0)
            bank.steps = max(notes.steps.get(it, 0) for it in bank.names)
            bank.saved.has_stale_state = bank.saved.was_loaded = False
            bank.saved.of_earlier_run.difference_update(notes.moments or bank.names)
            # One that a dense optimizer holds stays until it is cleared, as the dense gradients do.
            if not (bank.holder() or (bank.trainer and getattr(bank.trainer.optimizer(), "dense", None))):
                bank.drop_gradient()
            bank.rows_changed()

    ranks.on_all(reopen)


def banks_of(model: nn.Module) -> list[Bank]:
    return list(dict.fromkeys(bank for it in table_modules(model) for bank in it._banks))


def fits_init(table: Table, named: Init, saved: Init) -> bool:
    """Whether a script that opens ``table`` with the ``named`` initialiser can take the ``saved`` one."""
    is_seedless = getattr(named, "seed", 0) is None and hasattr(table.init, "seed")
    seed: Any = {"seed": getattr(saved, "seed", None)} if is_seedless else {}
    return replace(table.init, **seed) == saved


def _named_changes(table: Table, now: TableInfo, saved: TableInfo) -> dict[str, Any]:
    """The settings that the script has named and a restore would undo. Raises for those that are fixed."""
    named = table._named
    fixed: dict[str, Any] = {"dim": table.dim}
    if "optimizer" in named:
        fixed["optimizer"] = replace(table.info.optimizer, lr=saved.optimizer.lr)
        if type(saved.optimizer) is type(table.optimizer):
            fixed["optimizer"] = replace(fixed["optimizer"], **tunable(saved.optimizer))
        if getattr(named["optimizer"], "corrects_eps", None) is False:  # Then `convert` has chosen it.
            corrects_eps = getattr(saved.optimizer, "corrects_eps", False)
            fixed["optimizer"] = replace(fixed["optimizer"], corrects_eps=corrects_eps)
    if "init" in named and not fits_init(table, named["init"], saved.init):
        fixed["init"] = table.init
    for key, value in fixed.items():
        if value != getattr(saved, key):
            raise RowsMismatch(
                f"the table {table.name!r} was opened with {key}={getattr(table, key)}, but saved with "
                f"{getattr(saved, key)}, and that cannot change. Open it as it was saved. To train its rows "
                "in another way, restore it with Client.restore, export it and import it again."
            )
    keys = named.keys() & {"staleness", "retention", "storage"}
    changes = {key: getattr(now, key) for key in keys if getattr(now, key) != getattr(saved, key)}
    if "optimizer" in named and not is_tuned(saved.optimizer, named["optimizer"]):
        # What was left out stays so, or it would count as named from now on.
        left_out = {key: getattr(type(saved.optimizer), key) for key in tunable(saved.optimizer)}
        changes["optimizer"] = replace(saved.optimizer, **left_out | given(named["optimizer"]))
    return changes


def _details(checkpoint: Checkpoint) -> str:
    """Tells a checkpoint from a later one that got its number, after its URL was emptied."""
    return (
        f"{checkpoint.created.isoformat()}, {sum(checkpoint.tables.values())} rows, {checkpoint.bytes} bytes"
    )
