"""Saving the dense model and its tables as one, across ranks.

A folder holds ``dense.pt``, which names the checkpoint of the tables that belongs with it. That
file is replaced last and atomically, so a save that fails leaves the one before it in force. A later
save of the dense state alone is ``dense-alone.pt``, which names only the moment that the tables were at.
"""

from __future__ import annotations

import io
import os
import pickle
import uuid
from collections.abc import Iterable, Mapping
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any

import torch
import torch.distributed as dist
from torch import nn

from embank import CheckpointNotFound, Table, _native
from embank.torch import _per_rank, _save_folder, _sharded
from embank.torch._bank import Bank
from embank.torch._gaps import watch_gaps
from embank.torch._job import drain_declared_jobs, is_in_step_with_others
from embank.torch._moments import moments_of
from embank.torch._ranks import Ranks
from embank.torch._state_dict import Visit, snapshot, visiting
from embank.torch._table_checkpoint import (
    find_checkpoint,
    note_rows,
    refuse_changing_members,
    save_rows,
    tables_of,
)
from embank.torch._table_module import TableModule
from embank.torch._weight import Weight

DENSE_FILE, DENSE_ALONE_FILE = "dense.pt", "dense-alone.pt"


def save(
    folder: str | os.PathLike[str],
    state: Mapping[str, Any],
    *,
    tables: bool = True,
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
        tables: Turn it off to save only the dense state, which neither drains the job nor waits for any
            rows. The rows outlive the trainers, so that is enough to resume with ``"skip ahead"``. The
            folder's last full save stays, for a roll-back.
        tables_url: Where the *servers* write the rows: ``s3://...``, or a folder that they all
            see. By default ``folder/tables``. Other folders' saves may need what is at a URL that
            you give, so old checkpoints stay there until you call :func:`embank.prune_checkpoints`.
        group: The ranks that train together. By default, all of ``torch.distributed``.

    Example::

        embank.torch.save("runs/ads", {"model": model, "dense": dense, "step": step})
    """
    if not isinstance(tables, bool):
        raise TypeError(f"tables must be True or False, not {tables!r}")
    ranks, folder = Ranks(group), _save_folder.local_path(folder)
    path = folder / (DENSE_FILE if tables else DENSE_ALONE_FILE)
    stateful = {key: it for key, it in state.items() if hasattr(it, "state_dict")}
    states: dict[str, Any] = {}

    def moment_of(table: Table) -> str:
        is_saved = table.client.address == client.address and table.name in notes.moments
        return notes.moments[table.name] if is_saved else moments_of([table])[0]

    def collect() -> None:
        own = {key: it for key, it in state.items() if ranks.is_first or key not in on_first}
        with visiting(Visit(moment_of)):
            given = {key: it.state_dict() if key in stateful else it for key, it in own.items()}
            for key in given.keys() & stateful.keys():
                given[key] = _sharded.map_values(_copy_if_weight, given[key])
        states.update(given)

    def write() -> None:
        saved = {
            "stateful": {key: whole[key] for key in stateful},
            "plain": {key: value for key, value in whole.items() if key not in stateful},
            "by_rank": differences,
            "tables": reference if tables_url else reference | {"url": None},
            "token": (token := uuid.uuid4().hex),
        }
        _save_folder.replace_file(path, partial(_save_folder.write_with_checksums, saved), check)
        watch_gaps(client, notes.moments, folder, token)
        if tables:
            _save_folder.remove_file(folder / DENSE_ALONE_FILE)  # It would pass for the later one.
        if tables and not tables_url:
            _prune_before(reference)

    def check(unfinished: Path) -> None:
        # A value that resume() would refuse to unpickle must fail now, not after the crash.
        try:
            torch.load(unfinished, map_location="cpu", weights_only=True, mmap=True)
        except pickle.UnpicklingError as error:
            keys = [key for key, it in whole.items() if not _is_loadable((it, differences.get(key)))]
            raise pickle.UnpicklingError(
                f"resume() could not read {keys} back, since it takes only tensors and Python's own values. "
                "Convert them, as with float(), tolist() or vars(), or allow their classes with "
                "torch.serialization.add_safe_globals. The earlier save is still in force."
            ) from error
        if not tables:
            return
        find_checkpoint(reference)  # Another save may have pruned it, if locks do not reach its machine.
        if not tables_url:  # The earlier rows are of no use once their dense state has been replaced.
            _native.verify_added(reference["url"], reference["checkpoint"])

    with ranks.in_step(), ExitStack() as lock:
        banks = without_guests(find_banks(state, ranks)[0], state)
        its = tables_of(banks)
        client, timeout = its[0].client, its[0].client._options["timeout"]
        if tables:
            refuse_changing_members(its)
            # Before the lock, which each of their trainers takes in turn.
            ranks.on_all(lambda: drain_declared_jobs(its), is_long=True)
            if ranks.size == 1 and is_in_step_with_others(its):
                lock.enter_context(_save_folder.leaving_together(folder, timeout))
        ranks.on_first(lambda: lock.enter_context(_save_folder.locked(folder, timeout)))
        if tables:
            url = tables_url or own_tables(folder)
            reference, notes = save_rows(banks, url, ranks, replaces_earlier=not tables_url)
        else:
            reference, notes = note_rows(banks, ranks)
        on_first = [key for key, it in stateful.items() if _sharded.consolidate(it, ranks)]
        ranks.on_all(collect)
        _sharded.align(states, ranks)
        whole = _sharded.gather(states, keep=ranks.is_first)
        everywhere = {key: it for key, it in states.items() if key not in on_first}
        differences = _per_rank.gather_differences(everywhere, ranks)
        ranks.on_first(write)


def find_banks(state: Mapping[str, Any], ranks: Ranks) -> tuple[list[Bank], dict[str, Any]]:
    """Also those inside other objects, such as a trainer. Returns the state dicts that gave them away too."""
    models = models_in(state)
    _sharded.refuse_unsupported(models)
    visit, states = Visit(banks=dict.fromkeys(banks_in(models))), {}

    def look_inside() -> None:
        with visiting(visit):
            for key, it in state.items():
                if hasattr(it, "state_dict") and not isinstance(it, torch.optim.Optimizer):
                    states[key] = it.state_dict()
        if not visit.banks:
            raise ValueError("state holds no model with an embank.torch module")

    ranks.on_all(look_inside)
    return list(visit.banks), states


def without_guests(banks: Iterable[Bank], state: Mapping[str, Any]) -> list[Bank]:
    """Leaves out what an object holds on another cluster and does not train, such as a teacher."""
    own = {it.client.address for it in banks_in(models_in(state))}
    return [
        it
        for it in banks
        if not own or it.client.address in own or (it.trainer and it.weight().requires_grad)
    ]


def own_tables(folder: Path) -> str:
    """Never stored, since a folder may be moved and another run may take its place."""
    return str(folder.absolute() / "tables")


def models_in(state: Mapping[str, Any]) -> nn.Module:
    return nn.ModuleList(it for it in state.values() if isinstance(it, nn.Module))


def banks_in(model: nn.Module) -> list[Bank]:
    return [bank for it in model.modules() if isinstance(it, TableModule) for bank in it._banks]


def _is_loadable(value: Any) -> bool:
    torch.save(value, file := io.BytesIO())
    try:
        torch.load(io.BytesIO(file.getvalue()), map_location="cpu", weights_only=True)
    except pickle.UnpicklingError:
        return False
    return True


def _copy_if_weight(value: Any) -> Any:
    return snapshot(value) if isinstance(value, Weight) else value


def _prune_before(reference: Mapping[str, Any]) -> None:
    """Where locks do not reach, a later checkpoint is another save's, and either may end up in force."""
    try:
        _native.checkpoint_tables(reference["url"], reference["checkpoint"] + 1)
    except CheckpointNotFound:
        _native.prune_checkpoints(reference["url"], 1, reference["checkpoint"])
    find_checkpoint(reference)
