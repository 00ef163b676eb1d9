"""Saving and resuming the dense model and its tables as one, across ranks.

A folder holds ``dense.pt``, which names the checkpoint of the tables that belongs with it. That
file is replaced last and atomically, so a save that fails leaves the one before it in force.
A restored table gets a new id, so rolling back notes those ids in ``restored.json``, for a later
``resume`` that keeps going from them.
"""

from __future__ import annotations

import copy
import io
import json
import os
import uuid
from collections.abc import Collection, Mapping, Sequence
from contextlib import ExitStack, suppress
from dataclasses import asdict
from functools import partial
from pathlib import Path
from typing import Any, Literal

import torch
import torch.distributed as dist
from torch import nn

from embank import Batch, CheckpointNotFound, Table, _native
from embank.torch import _fingerprint, _per_rank, _save_folder, _sharded
from embank.torch._fingerprint import Fingerprint, RowsMismatch
from embank.torch._job import drain_declared_jobs, is_in_step_with_others, refuse_declared_jobs
from embank.torch._optimizer_state import Loaded, await_left_out, naming_save, noting_loads
from embank.torch._past import origins, past_of
from embank.torch._ranks import Ranks
from embank.torch._saved import Saved
from embank.torch._table_checkpoint import (
    between_jobs,
    find_checkpoint,
    names_on_any_rank,
    reopen,
    restore_tables,
    save_rows,
)
from embank.torch._table_module import TableModule, adding_modules_to, table_modules

_DENSE_FILE = "dense.pt"
_RESTORED_FILE = "restored.json"


def save(
    folder: str | os.PathLike[str],
    state: Mapping[str, Any],
    *,
    tables_url: str | None = None,
    group: dist.ProcessGroup | None = None,
) -> None:
    """Saves ``state`` and its models' tables as of the same step. Every rank must call it.

    It drains the job first. A second save to the folder waits for the first. All ranks wait until the tables
    are written, and time out only if that gets no further. The save replaces the folder's earlier
    one, and writes only the rows that changed since, but reads all the others to check them.

    Args:
        folder: Where rank 0 writes the dense state.
        state: Models, optimizers, schedulers and anything else with a ``state_dict``, and plain
            values such as the step. What differs between ranks, such as a loader's place, is kept for
            each. What FSDP2 or ZeRO has sharded is gathered whole.
        tables_url: Where the *servers* write the rows: ``s3://...``, or a folder that they all
            see. By default ``folder/tables``. Other folders' saves may need what is at a URL that
            you give, so old checkpoints stay there until you call :func:`embank.prune_checkpoints`.
        group: The ranks that train together. By default, all of ``torch.distributed``.

    Example::

        embank.torch.save("runs/ads", {"model": model, "dense": dense, "step": step})
    """
    ranks, path = Ranks(group), _save_folder.local_path(folder) / _DENSE_FILE
    stateful = {key: it for key, it in state.items() if hasattr(it, "state_dict")}
    states: dict[str, Any] = {}
    save_id = uuid.uuid4().hex

    def collect() -> None:
        with (
            _fingerprint.skipping_fingerprints(not ranks.is_first),
            naming_save(save_id if ranks.is_first else None),
        ):
            states.update({key: it.state_dict() for key, it in stateful.items() if key not in elsewhere})

    def write() -> None:
        saved = {
            "stateful": {key: whole[key] for key in stateful},
            "plain": {key: value for key, value in whole.items() if key not in stateful},
            "id": save_id,
            "by_rank": differences,
            # Only rank 0's state dicts are saved, and they say nothing of another rank's own tables.
            "rows": {
                name: asdict(_fingerprint.take_if_readable(_open(tables, name), Batch(ids)))
                for name, ids in samples.items()
            },
            "sharded": sorted(_sharded.sharded_keys(states)),
            "tables": reference if tables_url else reference | {"url": None},
        }
        if len(models) < len(found):
            saved["cluster"] = tables[0].client.status()["cluster"]
        _save_folder.replace_file(path, partial(_save_folder.write_with_checksums, saved), check)
        if not tables_url:
            _prune_before(reference)

    def check(unfinished: Path) -> None:
        # A value that resume() would refuse to unpickle must fail now, not after the crash.
        torch.load(unfinished, map_location="cpu", weights_only=True, mmap=True)
        find_checkpoint(reference)  # Another save may have pruned it, if locks do not reach its machine.
        if not tables_url:  # The earlier rows are of no use once their dense state has been replaced.
            _native.verify_added(reference["url"], reference["checkpoint"])

    with ranks.in_step(), ExitStack() as lock:
        found = _models_of(state, ranks)
        models = _without_guests(found, state)
        tables = [table for module in table_modules(models) for table in module.tables]
        timeout = tables[0].client._options["timeout"]
        # Before the lock, which each of their trainers takes in turn.
        ranks.on_all(lambda: drain_declared_jobs(tables), is_long=True)
        if ranks.size == 1 and is_in_step_with_others(tables):
            lock.enter_context(_save_folder.leaving_together(Path(folder), timeout))
        ranks.on_first(lambda: lock.enter_context(_save_folder.locked(Path(folder), timeout)))
        reference = save_rows(
            models, tables_url or _own_tables(folder), group, replaces_earlier=not tables_url
        )
        on_first = [key for key, it in stateful.items() if _sharded.consolidate(it, ranks)]
        elsewhere = [] if ranks.is_first else on_first
        ranks.on_all(collect)
        whole = _sharded.gather(dict(state) | states, keep=ranks.is_first)
        own = {key: it for key, it in state.items() if key not in on_first and ranks.size > 1}
        with _fingerprint.skipping_fingerprints():
            own |= {key: it.state_dict() for key, it in own.items() if key in stateful}
        differences = _per_rank.gather_differences(own, ranks)
        samples = _samples_on_any_rank(table_modules(models), ranks)
        ranks.on_first(write)


def resume(
    folder: str | os.PathLike[str],
    state: Mapping[str, Any],
    *,
    tables: Literal["roll back", "keep going"],
    trains: Collection[str] | None = None,
    group: dist.ProcessGroup | None = None,
) -> Saved | None:
    """Loads what :func:`save` wrote, with any number of ranks. Every rank must call it.

    After a roll-back, a synchronous job on the same hosts and shards gives the same bits as the job that
    saved and went on, provided that its dense part does.

    Args:
        folder: As given to :func:`save`. Only rank 0 reads it.
        state: The objects to load into, under the keys that they were saved with.
        tables: After a crash the cluster is ahead of the dense model, and you must choose.
            ``"roll back"`` restores the model's tables too, so that no step counts twice. Any other
            worker of those tables, such as a survivor of the old job, gets an error.
            ``"keep going"`` leaves the tables as they are, which is instant; the steps since the
            save then reach the rows a second time.
        trains: The names of the tables that this job trains, as for :func:`restore_tables`.
        group: The ranks that train together. By default, all of ``torch.distributed``.

    Returns:
        The plain values that were saved, or ``None`` if the folder holds no save.

    Raises:
        RowsMismatch: The save lacks one of the model's tables, or with ``"keep going"`` the cluster holds
            other rows than those that were saved or trained on from there. Or it was saved with another
            optimizer or initialiser than the script names. The cluster is as it was.
        FileDamaged: The dense state fails its checksums.

    Example::

        saved = embank.torch.resume("runs/ads", {"model": model, "dense": dense}, tables="roll back")
        step = saved["step"] if saved else 0
    """
    if tables not in ("roll back", "keep going"):
        raise ValueError(f"tables must be 'roll back' or 'keep going', not {tables!r}")
    with (ranks := Ranks(group)).in_step():
        return _resume(_save_folder.local_path(folder), state, tables, trains, ranks)


def _resume(
    folder: Path, state: Mapping[str, Any], tables: str, trains: Collection[str] | None, ranks: Ranks
) -> Saved | None:
    path, group = Path(folder) / _DENSE_FILE, ranks.group
    targets = {key: target for key, target in state.items() if hasattr(target, "load_state_dict")}
    _sharded.refuse_unsupported(nn.ModuleList(it for it in targets.values() if isinstance(it, nn.Module)))
    contents = ranks.on_first(lambda: _save_folder.read_checked(path))
    if contents is None:
        return None
    models = _models_of(targets, ranks)  # Only now, since a `state_dict()` may change its object, or fail.
    saved = torch.load(io.BytesIO(contents), map_location="cpu", weights_only=True)

    if tables == "roll back":
        modules = table_modules(_without_guests(models, targets))
        ranks.on_all(lambda: refuse_declared_jobs([it for own in modules for it in own.tables]))
    restored = _Restored(path.with_name(_RESTORED_FILE), saved["id"])
    check = partial(_require_same_or_trained_on, restored)
    if tables == "roll back":
        check = partial(_require_in_save, _clusters_of(targets), saved.get("cluster"))
    is_checked = ranks.is_first and _fingerprint.current_check() is not None
    for key in targets:
        if key not in saved["stateful"]:
            raise ValueError(f"{path} holds no {key!r}, only {list(saved['stateful'])}")
    plain = _take_own_part(saved, targets, ranks)
    with _fingerprint.skipping_fingerprints():
        states = {key: _sharded.shard_for(target, saved["stateful"][key]) for key, target in targets.items()}

    optimized: Loaded = {}
    settled: set[tuple[str, str]] = set()

    def load() -> None:
        # An object may make its model only now.
        with (
            adding_modules_to(models),
            _fingerprint.resuming(settled),
            noting_loads(optimized),
            # A state dict that an object takes must have the save's keys, and no rows that are about to go.
            _fingerprint.skipping_fingerprints(False),
            _fingerprint.checking_with(check if is_checked else None),
        ):
            for key, target in targets.items():
                target.load_state_dict(states[key])
        resumed = {(it.client.address, it.name) for module in table_modules(models) for it in module.tables}
        for table, rows in optimized.items() if _fingerprint.current_check() else ():
            if (table.client.address, table.name) not in resumed:
                await_left_out(table, rows, may_be_ahead=tables == "keep going")

    def check_the_rest() -> None:
        """No load has checked another rank's own tables, or one whose keys an object has left out."""
        own = [it for module in modules for it in module.tables]
        # An object may leave out a frozen model, such as a teacher, which it makes anew each time.
        trained = {it.name for module in modules if module.anchor.requires_grad for it in module.tables}
        done = {name for address, name in settled if address == own[0].client.address}
        for name in sorted(names - done - ({it.name for it in own} - trained)):
            if name not in saved["rows"]:
                raise RowsMismatch(
                    f"the save lacks the table {name!r}. To go on with the rows that it has now, resume "
                    "inside `with embank.torch.accept_current_rows():`."
                )
            check(_open(own, name), Fingerprint(**saved["rows"][name]))

    # The dense state first: if it does not fit this model, the cluster must stay as it is.
    _sharded.shard_states_at_next_steps(saved.get("sharded", ()))
    ranks.on_all(load)
    models = _without_guests(models, targets)
    modules = table_modules(models)
    if tables == "roll back":
        reference = saved["tables"] | {"url": saved["tables"]["url"] or _own_tables(folder)}
        restore_tables(models, reference, trains=trains, group=group)
        ranks.on_first(lambda: restored.write(origins(modules[0].tables[0].client)))
    else:
        names = names_on_any_rank((it for module in modules for it in module.tables), ranks)
        ranks.on_first(lambda: check_the_rest() if is_checked and "rows" in saved else None)
        with between_jobs(modules):
            ranks.on_all(lambda: reopen(modules, saved["tables"]))
    _keep_samples(modules, saved.get("rows", {}))
    for table in (it for module in modules for it in module.tables):
        past_of(table).resumed = saved["id"]
    return plain


def _take_own_part(saved: dict[str, Any], targets: Mapping[str, Any], ranks: Ranks) -> Saved:
    """Makes the state dicts in ``saved`` this rank's, and returns its plain values."""
    plain, stateful, of_all = saved["plain"], saved["stateful"], {}
    for key, by_rank in saved.get("by_rank", {}).items():
        if key in plain:
            first = plain.pop(key)
            of_all[key] = [_per_rank.with_differences(copy.deepcopy(first), it) for it in by_rank]
            if len(by_rank) == ranks.size:
                plain[key] = of_all[key][ranks.rank]
        elif len(by_rank) == ranks.size:
            stateful[key] = _per_rank.with_differences(stateful[key], by_rank[ranks.rank])
        elif key in targets:
            is_replica = isinstance(targets[key], nn.Module | torch.optim.Optimizer)
            if not (is_replica or _per_rank.are_only_weights(by_rank)):
                raise ValueError(
                    f"each of {len(by_rank)} ranks saved its own {key!r}, which cannot be divided among "
                    f"{ranks.size}. Resume with {len(by_rank)} ranks, or leave {key!r} out of `state`."
                )
    return Saved(plain, of_all)


class _Restored:
    """The origin that each table got when a save was last rolled back to."""

    def __init__(self, path: Path, save_id: str) -> None:
        self._path, self._save_id = path, save_id

    def write(self, origins: dict[str, list[int]]) -> None:
        # Without the note, as in a read-only folder, keeping going is refused. That is the safe side.
        with suppress(OSError):
            text = json.dumps({self._save_id: origins}).encode()
            _save_folder.replace_file(self._path, lambda file: file.write(text), lambda _: None)

    def read(self) -> dict[str, list[int]]:
        with suppress(OSError, ValueError):
            return dict(json.loads(self._path.read_text()).get(self._save_id, {}))
        return {}


def _samples_on_any_rank(modules: Sequence[TableModule], ranks: Ranks) -> dict[str, list[int]]:
    """Ids that are in use in each table, by which its rows are known again on another cluster."""
    own = {
        table.name: [] if recent is None else _fingerprint.most_used(recent)
        for module in modules
        for table, recent in zip(module.tables, module._calls.recent, strict=True)
    }
    samples = ranks.on_first(lambda: own) or {}
    for theirs in ranks.gather({name: ids for name, ids in own.items() if name not in samples}):
        samples = theirs | samples
    return samples


def _keep_samples(modules: Sequence[TableModule], rows: Mapping[str, Any]) -> None:
    """For a save before the next step. A load does this only where it checks the rows, on rank 0."""
    for module in modules:
        for number, table in enumerate(module.tables):
            sample = rows.get(table.name, {}).get("sample")
            if sample and (module._calls.recent[number] is None or _fingerprint.current_check()):
                module._calls.recent[number] = Batch(sample)


def _open(own: Sequence[Table], name: str) -> Table:
    """One of this rank's ``own`` tables, or another rank's."""
    return next((it for it in own if it.name == name), None) or own[0].client.table(name)


def _own_tables(folder: str | os.PathLike[str]) -> str:
    """Never stored, since a folder may be moved and another run may take its place."""
    return str(Path(folder).absolute() / "tables")


def _models_of(state: Mapping[str, Any], ranks: Ranks) -> nn.ModuleList:
    """Also those inside other objects, such as a trainer, which only their state dicts give away."""
    models = nn.ModuleList(value for value in state.values() if isinstance(value, nn.Module))
    _sharded.refuse_unsupported(models)

    def look_inside() -> None:
        with adding_modules_to(models), _fingerprint.skipping_fingerprints():
            for it in state.values():
                if hasattr(it, "state_dict") and not isinstance(it, torch.optim.Optimizer):
                    it.state_dict()
        if not any(isinstance(module, TableModule) for module in models.modules()):
            raise ValueError("state holds no model with an embank.torch module")

    ranks.on_all(look_inside)
    return models


def _clusters_of(state: Mapping[str, Any]) -> set[str]:
    """The addresses of the models that are themselves in ``state``, and not inside other objects."""
    modules = nn.ModuleList(it for it in state.values() if isinstance(it, nn.Module)).modules()
    return {table.client.address for it in modules if isinstance(it, TableModule) for table in it.tables}


def _without_guests(models: nn.ModuleList, state: Mapping[str, Any]) -> nn.ModuleList:
    """Leaves out what an object holds on another cluster and does not train, such as a teacher."""
    own = _clusters_of(state)

    def is_guest(it: nn.Module) -> bool:
        if (
            not own
            or not isinstance(it, TableModule)
            or (it._gradients.has_optimizer and it.anchor.requires_grad)
        ):
            return False
        return all(table.client.address not in own for table in it.tables)

    return nn.ModuleList(it for it in models if not is_guest(it))


def _require_in_save(own: set[str], saved_cluster: int | None, table: Table, saved: Fingerprint) -> None:
    """Or else, of a table on another cluster than the ``own`` one, that it has not changed."""
    if own and table.client.address not in own:
        if not _fingerprint.is_same(saved, now := _fingerprint.take_afresh(table, saved)):
            raise RowsMismatch(
                f"the save belongs with {saved}, but the model has {now}. That is on another cluster than "
                "the save's, and so is not rolled back. Bring its rows back first. To take them as they are, "
                "resume inside `with embank.torch.accept_current_rows():`."
            )
    elif saved_cluster is not None and (not saved.origin or saved.origin[0] != saved_cluster):
        raise RowsMismatch(
            f"the save lacks the rows of {saved}, which was on another cluster. Resume it together with the "
            "model that was saved, and keep the two on different clusters."
        )
    elif (table.name, table.dim) != (saved.name, saved.dim):
        raise RowsMismatch(
            f"the model has the table {table.name!r} of width {table.dim} where the save has {saved.name!r} "
            f"of width {saved.dim}, so rolling back would not bring its rows back. "
            "Open the table as it was saved."
        )


def _require_same_or_trained_on(restored: _Restored, table: Table, saved: Fingerprint) -> None:
    now = _fingerprint.take_afresh(table, saved)
    is_related = now.origin in (saved.origin, restored.read().get(saved.name))
    # Sampled rows may have expired since, but the table's count of updates never falls.
    has_more_updates = saved.counts and now.counts and saved.counts[1] <= now.counts[1]
    # A roll-back lacks what other workers added between the checkpoint and the fingerprint.
    goes_by_sample = not (saved.counts and now.counts and now.origin == saved.origin)
    has_newer_sample = goes_by_sample and saved.sample_updates <= now.sample_updates
    is_trained_on = is_related and (has_more_updates or has_newer_sample)
    is_loaded = is_related and _was_overwritten_since(table, saved, now)
    if not ((is_trained_on and not is_loaded) or _fingerprint.is_same(saved, now)):
        since = ", whose rows load_state_dict() or overwrite() has set since" if is_loaded else ""
        raise RowsMismatch(
            f"the save belongs with {saved}, but the cluster has {now}{since}. Resume with "
            'tables="roll back" to bring the saved rows back. If these rows do continue the saved ones, '
            "resume inside `with embank.torch.accept_current_rows():`."
        )


def _was_overwritten_since(table: Table, saved: Fingerprint, now: Fingerprint) -> bool:
    if now.origin != saved.origin:  # It was rolled back to the save.
        return bool(now.overwrites)
    if saved.overwrites is None:
        return _fingerprint.was_loaded_by_this_version(table, now)
    return now.overwrites != saved.overwrites


def _prune_before(reference: Mapping[str, Any]) -> None:
    """Where locks do not reach, a later checkpoint is another save's, and either may end up in force."""
    try:
        _native.checkpoint_tables(reference["url"], reference["checkpoint"] + 1)
    except CheckpointNotFound:
        _native.prune_checkpoints(reference["url"], 1, reference["checkpoint"])
    find_checkpoint(reference)
