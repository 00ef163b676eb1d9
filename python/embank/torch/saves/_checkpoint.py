"""Saving the dense model and its tables as one, across ranks."""

from __future__ import annotations

import copy
import operator
import os
from collections.abc import Iterable, Mapping
from contextlib import ExitStack, nullcontext
from typing import Any, Literal, overload

import torch
import torch.distributed as dist
from torch import nn
from torch.utils._pytree import tree_leaves

from embank import Client, Moment, Save, Table, _native
from embank.torch._errors import without_held_gradients
from embank.torch.modules._table_module import TableModule
from embank.torch.modules._uses import uses_on_ranks
from embank.torch.prefetching._prefetch import is_loader, refuse_unseen_position
from embank.torch.prefetching._read_ahead import state_dict_of
from embank.torch.ranks import _sharded
from embank.torch.ranks._job import is_in_step_with_others, refuse_first_rank_alone
from embank.torch.ranks._ranks import Ranks
from embank.torch.saves import _per_rank, _save_lock
from embank.torch.saves._cut import SnapshotPoint, tables_of
from embank.torch.saves._save_writer import SaveWriter, await_background_save, name_of_save, refuse_unreadable
from embank.torch.saves._saver import step_named
from embank.torch.saves._saving import Saving
from embank.torch.saves._taking_over import record_position
from embank.torch.state._earlier_run import refuse_on_all_ranks
from embank.torch.state._ownership import Notes
from embank.torch.state._state_dict import snapshot
from embank.torch.tensors._bank import Bank
from embank.torch.tensors._moments import moments_of
from embank.torch.tensors._visit import Visit, visiting
from embank.torch.tensors._weight import Weight


@overload
def save(
    folder: str | os.PathLike[str],
    state: Mapping[str, Any],
    *,
    wait: Literal[True] = True,
    step: int | None = ...,
    overwrite: bool = ...,
    keep: int = ...,
    drain: bool = ...,
    tables: bool = ...,
    tables_url: str | None = ...,
    group: dist.ProcessGroup | None = ...,
) -> Save: ...
@overload
def save(
    folder: str | os.PathLike[str],
    state: Mapping[str, Any],
    *,
    wait: Literal[False],
    step: int | None = ...,
    overwrite: bool = ...,
    keep: int = ...,
    drain: bool = ...,
    tables: bool = ...,
    tables_url: str | None = ...,
    group: dist.ProcessGroup | None = ...,
) -> Saving[Save]: ...
def save(
    folder: str | os.PathLike[str],
    state: Mapping[str, Any],
    *,
    wait: bool = True,
    step: int | None = None,
    overwrite: bool = False,
    keep: int = 1,
    drain: bool = True,
    tables: bool = True,
    tables_url: str | None = None,
    group: dist.ProcessGroup | None = None,
) -> Save | Saving[Save]:
    """Saves ``state`` and its models' tables as of the same step. Every rank must call it.

    It writes only the rows that changed since the folder's last save, but reads all the others to check them.
    Until it is complete, that one stays in force. A second save of tables to the folder waits for the first.

    The folder's latest save is the one with the highest step, whoever wrote last. A save that another
    program's outranks logs a warning. A program deletes only its own saves and those that it found when it
    resumed.

    Save number 7 is ``save-000007.pt``, which has the dense state, and the manifest ``save-000007.json``,
    which is written last. ``save-000007.begun`` reserves the number. The rows are in checkpoints under
    ``tables/``, which share the files of rows that have not changed.

    A save in the background also fails if an older file that it shares is damaged, which one that waits
    survives. Ctrl-C on one rank raises on all. In a job that you have declared yourself, every trainer calls
    this, and in a folder they take turns.

    Args:
        folder: A folder, or ``s3://bucket/prefix``. Rank 0 writes the dense state there. The servers write
            the rows if it is under their ``--checkpoint-root``. If they have none, the rows pass through
            rank 0, which needs the operator's token.
        state: Models, optimizers, schedulers and anything else with a ``state_dict``, and plain
            values such as the step. What differs between ranks, such as a loader's place, is kept for
            each. What FSDP2 or ZeRO has sharded is gathered whole.
        wait: Turn it off to hold the ranks only until the dense state is copied and every shard has begun
            a snapshot. The files are then written while training goes on. Such a save fails if a primary
            is lost meanwhile. One that waits survives that, and times out only if it gets no further.
        step: Orders the saves, and must not fall. By default it is ``state["step"]`` if that is an integer,
            and otherwise a count of the optimizers' steps, which :func:`resume` continues.
        overwrite: Makes this save the latest whatever its step, as for a new run in a used folder. The saves
            that are there count towards ``keep``, and any program that still saves there gets ``Conflict``.
            So of several trainers that each save, only the first may pass it.
        keep: How many of this program's saves with tables stay in the folder, this one included. Those that
            it found when it resumed count as its own. Those that a roll-back has undone go first.
        drain: Turn it off to leave out the gradients that hosts hold back, which a roll-back then loses.
            The save is quicker, and the job gives the bits of one that never saved. Jobs of one host, and
            free-running ones, flush in any case.
        tables: Turn it off to save only the dense state, which neither drains the job nor waits for any
            rows. The rows outlive the trainers, so that is enough to resume with ``"skip ahead"``. It
            replaces only earlier saves of its own kind.
        tables_url: Another place for the rows than ``folder/tables``. Other folders' saves may need what is
            there, so old checkpoints stay until you call :func:`embank.prune_checkpoints`. It belongs to one
            namespace.
        group: The ranks that train together. By default, all of ``torch.distributed``.

    Returns:
        The save, or with ``wait=False`` a :class:`Saving` whose result it is.

    Raises:
        Conflict: The step is lower than that of a save which this program has made or found on resuming. Or
            it is lower than another program's, and this one has not resumed here. Or another program has
            rolled back or overwritten the folder's saves since this one came. Or the folder's saves are of
            another namespace, even with ``overwrite``.

    Example::

        state = {"model": model, "optimizer": optimizer, "loader": loader, "step": step}
        saving = embank.torch.save("s3://models/ads", state, wait=False, keep=24)
    """
    check_is_mapping(state)
    for name, flag in {"wait": wait, "overwrite": overwrite, "drain": drain, "tables": tables}.items():
        if not isinstance(flag, bool):
            raise TypeError(f"{name} must be True or False, not {flag!r}")
    if operator.index(keep) < 1:
        raise ValueError(f"keep must be at least 1, not {keep}")
    step = step_named(step, state)
    ranks, url = Ranks(group, "save()"), _native.absolute_url(os.fspath(folder))
    tables_url = _native.absolute_url(os.fspath(tables_url)) if tables_url and tables else None

    def write_rows() -> dict[str, Moment]:
        stack.enter_context(writer.begun())
        return cut.moments

    refuse_first_rank_alone(banks_in(models_in(state)), ranks, "save()")
    copying = nullcontext() if tables and drain else without_held_gradients()
    with ranks.in_step(), copying, ExitStack() as stack:
        banks = without_guests(find_banks(state, ranks)[0], state)
        refuse_on_all_ranks(banks, ranks)  # Or a restart would resume with them.
        client = tables_of(banks)[0].client
        ranks.on_first(lambda: await_background_save(url, to_end=tables))
        cut = SnapshotPoint(banks, ranks, drain=drain if tables else None, holds=tables and not wait)
        if tables and drain:
            cut.start_job_afresh(banks, ranks)
        writer = SaveWriter(
            url,
            client,
            cut,
            step=step,
            overwrite=overwrite,
            has_rows=tables,
            tables_url=tables_url,
            keep=keep,
        )
        if wait:
            if tables and ranks.size == 1 and is_in_step_with_others(tables_of(banks)):
                stack.enter_context(_save_lock.leaving_together(url, client._options["timeout"]))
            cut.moments = ranks.on_first(write_rows)
        elif ranks.is_first:
            stack.callback(cut.transfers.end_cut)
        notes = Notes.take(banks, cut.moments, cut.cluster, url, ranks)
        saved = _gather_dense_state(state, client, notes, ranks)
        saved["uses"] = uses_on_ranks(state, banks, ranks)
        saved["position"], saved["ranks"] = record_position(banks, state, url, ranks), ranks.size
        if wait:
            return ranks.on_first(lambda: writer.finish(saved, notes))
        ranks.on_all(lambda: saved.update(_copy(saved) if ranks.is_first else {}))
        if ranks.is_first:
            writer.go_to_background()
        stack.pop_all()
        return Saving(
            lambda: writer.run_in_background(saved, notes), name_of_save(url, tables), client, ranks
        )


def _gather_dense_state(
    state: Mapping[str, Any], client: Client, notes: Notes, ranks: Ranks
) -> dict[str, Any]:
    """The dense state to save, gathered from all ranks. Only the first rank's result is complete."""
    stateful = {key: it for key, it in state.items() if hasattr(it, "state_dict")}

    def moment_of(table: Table) -> str:
        is_saved = table.client._place == client._place and table.name in notes.moments
        return notes.moments[table.name] if is_saved else moments_of([table])[0]

    def collect() -> dict[str, Any]:
        own = {key: it for key, it in state.items() if ranks.is_first or key not in on_first}
        for key in own.keys() & stateful.keys():
            refuse_unseen_position(key, own[key])
        with visiting(Visit(moment_of)):
            given = {key: state_dict_of(it) if key in stateful else it for key, it in own.items()}
            for key in given.keys() & stateful.keys():
                given[key] = _sharded.map_values(_copy_if_weight, given[key])
        return given

    on_first = [key for key, it in stateful.items() if _sharded.consolidate(it, ranks)]
    states = ranks.on_all(collect)
    _sharded.refuse_unequal_meshes(states, ranks, _per_rank.outline)
    _sharded.align(states, ranks)
    whole = _sharded.gather(states, keep=ranks.is_first)
    everywhere = {key: it for key, it in states.items() if key not in on_first}
    return {
        "stateful": {key: it for key, it in whole.items() if key in stateful},
        "plain": {key: it for key, it in whole.items() if key not in stateful},
        "by_rank": _per_rank.gather_differences(everywhere, ranks),
    }


def _copy(saved: dict[str, Any]) -> dict[str, Any]:
    """A copy of ``saved`` that training does not change, and that takes no memory on a GPU."""
    refuse_unreadable(saved, leaves := tree_leaves(saved))
    tensors = (it for it in leaves if type(it) is torch.Tensor)
    return copy.deepcopy(saved, {id(it): it.detach().to("cpu", copy=True) for it in tensors})


def check_is_mapping(state: object) -> None:
    if not hasattr(state, "items"):
        raise TypeError(f'state must be a dictionary, such as {{"model": model}}, not {type(state).__name__}')


def find_banks(state: Mapping[str, Any], ranks: Ranks) -> tuple[list[Bank], dict[str, Any]]:
    """The banks in ``state``, also those that an object such as a trainer holds.

    Those show only in the object's state dict, so the state dicts are returned too.
    """
    models = models_in(state)
    _sharded.refuse_unsupported(models)
    visit, states = Visit(banks=dict.fromkeys(banks_in(models))), {}

    def look_inside() -> None:
        with visiting(visit):
            for key, it in state.items():
                # torchdata's `nodes.Loader` ignores a load that follows a `state_dict()`.
                if hasattr(it, "state_dict") and not (isinstance(it, torch.optim.Optimizer) or is_loader(it)):
                    states[key] = state_dict_of(it)
        if not visit.banks:
            raise ValueError(
                "state holds no model with an embank.torch module: give the converted model itself, as in "
                '{"model": model}, and not its state_dict()'
            )

    ranks.on_all(look_inside)
    return list(visit.banks), states


def without_guests(banks: Iterable[Bank], state: Mapping[str, Any]) -> list[Bank]:
    """Leaves out what an object holds on another cluster and does not train, such as a teacher."""
    own = {it.client._place for it in banks_in(models_in(state))}
    return [
        it for it in banks if not own or it.client._place in own or (it.trainer and it.weight().requires_grad)
    ]


def models_in(state: Mapping[str, Any]) -> nn.Module:
    return nn.ModuleList(it for it in state.values() if isinstance(it, nn.Module))


def banks_in(model: nn.Module) -> list[Bank]:
    return [bank for it in model.modules() if isinstance(it, TableModule) for bank in it._banks]


def _copy_if_weight(value: Any) -> Any:
    return snapshot(value) if isinstance(value, Weight) else value
