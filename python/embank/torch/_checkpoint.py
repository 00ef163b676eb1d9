"""Saving and resuming the dense model and its tables as one, across ranks.

A folder holds ``dense.pt``, which names the checkpoint of the tables that belongs with it. That
file is replaced last and atomically, so a save that fails leaves the one before it in force.
"""

from __future__ import annotations

import io
import os
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any, Literal, TypeVar

import torch
import torch.distributed as dist
from torch import nn

from embank import Table, prune_checkpoints
from embank.torch._gradients import pending_gradient
from embank.torch._table_module import TableModule

T = TypeVar("T")

_DENSE_FILE = "dense.pt"


def save(
    folder: str | os.PathLike[str],
    state: Mapping[str, Any],
    *,
    tables_url: str | None = None,
    group: dist.ProcessGroup | None = None,
) -> None:
    """Saves ``state`` and its models' tables as of the same step. Every rank must call it.

    All ranks wait until the tables are written, so the process group's timeout must allow for
    that. The save replaces the folder's earlier one, and writes only the rows that changed since.

    Args:
        folder: Where rank 0 writes the dense state.
        state: Models, optimizers, schedulers and anything else with a ``state_dict``, and plain
            values such as the step. Rank 0's are saved.
        tables_url: Where the *servers* write the rows: ``s3://...``, or a folder that they all
            see. By default ``folder/tables``. Other folders' saves may need what is at a URL that
            you give, so old checkpoints stay there until you call :func:`embank.prune_checkpoints`.
        group: The ranks that train together. By default, all of ``torch.distributed``.

    Example::

        embank.torch.save("runs/ads", {"model": model, "dense": dense, "step": step})
    """
    tables, ranks = _tables_of(state), _Ranks(group)
    url = tables_url or _own_tables(folder)

    def flush() -> None:
        for table in tables:
            table.flush()

    def write() -> None:
        stateful = {key: it.state_dict() for key, it in state.items() if hasattr(it, "state_dict")}
        plain = {key: value for key, value in state.items() if key not in stateful}
        client = tables[0].client
        checkpoint = client.checkpoint(url).id
        saved = {"stateful": stateful, "plain": plain, "url": tables_url, "checkpoint": checkpoint}
        _replace_file(Path(folder) / _DENSE_FILE, saved)
        if not tables_url:
            prune_checkpoints(url, keep=1)

    ranks.on_all(flush)
    ranks.on_first(write)


def resume(
    folder: str | os.PathLike[str],
    state: Mapping[str, Any],
    *,
    tables: Literal["roll back", "keep going"],
    group: dist.ProcessGroup | None = None,
) -> dict[str, Any] | None:
    """Loads what :func:`save` wrote, with any number of ranks. Every rank must call it.

    Args:
        folder: As given to :func:`save`. Only rank 0 reads it.
        state: The objects to load into, under the keys that they were saved with.
        tables: After a crash the cluster is ahead of the dense model, and you must choose.
            ``"roll back"`` restores the tables too, so that no step counts twice: all that the
            cluster had at the save, other jobs' as well. It starts a new history: any other worker
            on the cluster, such as a survivor of the old job, gets :class:`embank.HistoryChanged`.
            ``"keep going"`` leaves the tables as they are, which is instant; the steps since the
            save then reach the rows a second time.
        group: The ranks that train together. By default, all of ``torch.distributed``.

    Returns:
        The plain values that were saved, or ``None`` if the folder holds no save.

    Example::

        saved = embank.torch.resume("runs/ads", {"model": model, "dense": dense}, tables="roll back")
        step = saved["step"] if saved else 0
    """
    if tables not in ("roll back", "keep going"):
        raise ValueError(f"tables must be 'roll back' or 'keep going', not {tables!r}")
    handles, ranks = _tables_of(state), _Ranks(group)
    path = Path(folder) / _DENSE_FILE
    contents = ranks.on_first(lambda: path.read_bytes() if path.exists() else None)
    if contents is None:
        return None
    saved = torch.load(io.BytesIO(contents), map_location="cpu", weights_only=True)

    def load() -> None:
        for key, target in state.items():
            if hasattr(target, "load_state_dict"):
                if key not in saved["stateful"]:
                    raise ValueError(f"{path} holds no {key!r}, only {list(saved['stateful'])}")
                target.load_state_dict(saved["stateful"][key])

    def restore() -> None:
        url = saved["url"] or _own_tables(folder)
        handles[0].client.restore(url, checkpoint=saved["checkpoint"], overwrite=True)

    def reopen() -> None:
        for table in handles:
            pending_gradient(table).clear()
            table.reopen()

    # The dense state first: if it does not fit this model, the cluster must stay as it is.
    ranks.on_all(load)
    if tables == "roll back":
        ranks.on_first(restore)
        ranks.on_all(reopen)
    return dict(saved["plain"])


class _Ranks:
    """Runs steps in lockstep, so that a failure raises on every rank and hangs none."""

    def __init__(self, group: dist.ProcessGroup | None) -> None:
        self._group = group

    def on_first(self, action: Callable[[], T]) -> T | None:
        """Runs ``action`` on rank 0, and returns its result everywhere."""
        if not dist.is_initialized():
            return action()
        first = dist.get_rank(self._group) == 0
        result: list[T | None] = [None]

        def keep_result() -> None:
            result[0] = action() if first else None

        self.on_all(keep_result)
        dist.broadcast_object_list(result, group=self._group, group_src=0)
        return result[0]

    def on_all(self, action: Callable[[], None]) -> None:
        """Runs ``action`` on every rank, and returns once all have finished."""
        if not dist.is_initialized():
            return action()
        own: Exception | None = None
        try:
            action()
        except Exception as error:
            own = error
        errors: list[Exception | None] = [None] * dist.get_world_size(self._group)
        dist.all_gather_object(errors, own, group=self._group)
        for failure in (own, *errors):
            if failure is not None:
                raise failure


def _own_tables(folder: str | os.PathLike[str]) -> str:
    """Never stored, since a folder may be moved and another run may take its place."""
    return str(Path(folder).absolute() / "tables")


def _tables_of(state: Mapping[str, Any]) -> list[Table]:
    models = [value for value in state.values() if isinstance(value, nn.Module)]
    modules = [it for model in models for it in model.modules() if isinstance(it, TableModule)]
    tables = list(dict.fromkeys(table for module in modules for table in module.tables))
    if not tables:
        raise ValueError("state holds no model with an embank.torch module")
    if len({table.client.address for table in tables}) > 1:
        raise ValueError("the tables of one save must be on one cluster")
    return tables


def _replace_file(path: Path, contents: dict[str, Any]) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    partial = path.with_suffix(".partial")
    with partial.open("wb") as file:
        torch.save(contents, file)
        file.flush()
        os.fsync(file.fileno())
    # A value that resume() would refuse to unpickle must fail now, not after the crash.
    torch.load(partial, map_location="cpu", weights_only=True, mmap=True)
    partial.replace(path)
    directory = os.open(path.parent, os.O_RDONLY)
    try:
        os.fsync(directory)
    finally:
        os.close(directory)
