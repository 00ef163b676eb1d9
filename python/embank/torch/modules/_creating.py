"""Makes the tables of a model that is being converted, and fills them with its weights."""

from __future__ import annotations

import time
import warnings
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import astuple, dataclass, field, replace
from typing import Any, TypeVar

import numpy as np
import torch

import embank
from embank import Client, Retention, Staleness, Table, TableInfo
from embank._batch import as_weights
from embank._config import Init, Optimizer, Storage
from embank._imports import import_converted, new_table
from embank.torch._errors import is_accepting
from embank.torch.modules._converted import Plain
from embank.torch.tensors._moments import is_untrained, moments_of, record_by_name

T = TypeVar("T")

_VALUES_COMPARED_AT_ONCE = 4 << 20
_FIRST_WAIT_S = 30.0
# Weights on a GPU or of another dtype are copied for an import, so one takes only about this many values.
_VALUES_AN_IMPORT = 64 << 20


@dataclass
class NewTable:
    """A table that ``convert`` is about to make: a parameter, and the modules that share it."""

    name: str
    parameter: torch.Tensor
    init: Init | None
    modules: list[Plain] = field(default_factory=list)
    optimizer: Optimizer | None = None
    retention: Retention | None = None
    storage: Storage | None = None

    def settings(self, staleness: Staleness | None) -> dict[str, Any]:
        """The arguments with which to open the table."""
        own = {"optimizer": self.optimizer, "retention": self.retention, "storage": self.storage}
        return {"dim": self.parameter.shape[1], "staleness": staleness, **own}


def for_table(setting: T | Callable[..., T | None] | None, *table: Any) -> T | None:
    """A setting is one for all tables, or a function that takes what ``include`` takes."""
    return setting(*table) if callable(setting) else setting


def create_tables(
    client: Client,
    weights: list[NewTable],
    init: Init | None,
    staleness: Staleness | None,
    if_exists: str,
    is_adam_dense: bool = False,
) -> dict[str, bool]:
    """Imports many tables at once, since each import takes two changes of the cluster's catalog.

    Under ``"warn"`` it returns the names of those that exist with other rows than it would have made,
    and for each whether those are an earlier run's training, which the caller has not accepted.
    """
    used = {}
    # A table that appears from here on is new, so no earlier run has trained it.
    listed, overwrite = client._tables_among(it.name for it in weights), if_exists == "replace"

    def info_of(it: NewTable) -> TableInfo:
        settings = it.settings(staleness)
        if is_adam_dense and isinstance(it.optimizer, embank.Adam):
            settings["optimizer"] = replace(it.optimizer, corrects_eps=True)
        return new_table(it.name, init=it.init, **settings)

    for group in _groups([it for it in weights if overwrite or it.name not in listed]):
        try:
            import_converted(client, [(info_of(it), _rows_of(it.parameter)) for it in group], overwrite)
        except (embank.Conflict, embank.TableDropped, embank.TableExists, embank.Denied):
            # Another worker is making them too, or our token is a worker's and can make only empty tables.
            for it in group:
                _create_alone(client, info_of(it), it.parameter, overwrite)
            listed |= _find_loaded(client, {it.name for it in group if not overwrite})
        for it in (it for it in group if overwrite or it.name not in listed):
            record_by_name(client, it.name).was_made_here = True
    for it in [] if overwrite else [it for it in weights if it.name in listed]:
        # Like any other call that opens a table, this refuses an `init` of the caller's that is not its own.
        demanded = init if it.parameter.is_meta else None
        table = client._open_table(listed[it.name], it.name, it.parameter.shape[1], init=demanded)
        if it.init and (init or it.parameter.is_meta) and not _is_same_distribution(it.init, table.init):
            warnings.warn(
                f"the table {it.name!r} exists, so its new rows start from {table.init} and not from "
                f"{it.init}. To accept that, give convert the table's own as `init`.",
                RuntimeWarning,
                stacklevel=5,
            )
        if if_exists == "warn" and not _is_untouched(table, it.parameter):
            is_trained = not (is_accepting() or is_untrained(client, it.name, *moments_of([table])))
            used[it.name] = is_trained and (it.parameter.is_meta or not _has_rows(table, it.parameter))
    return used


def _is_same_distribution(one: Init, other: Init) -> bool:
    """Ignores the seeds, and compares in float32, in which a table keeps these settings."""
    return type(one) is type(other) and np.allclose(astuple(one)[:2], astuple(other)[:2], rtol=1e-6, atol=0)


def _groups(weights: list[NewTable]) -> Iterator[list[NewTable]]:
    group, values = list[NewTable](), 0
    for it in weights:
        group.append(it)
        values += 0 if it.parameter.is_meta else it.parameter.numel()
        if values >= _VALUES_AN_IMPORT or it is weights[-1]:
            yield group
            group, values = [], 0


def _rows_of(weight: torch.Tensor) -> Any:
    return np.empty((0, weight.shape[1]), np.float32) if weight.is_meta else as_weights(weight)


def _create_alone(client: Client, info: TableInfo, weight: torch.Tensor, overwrite: bool) -> None:
    exists = client._existing(info.name) is not None
    if weight.is_meta:
        if exists and overwrite:
            client.drop_table(info.name)
        try:
            client.table(info.name, info.dim, optimizer=info.optimizer, init=info.init, storage=info.storage)
        except embank.TableMismatch:
            # The caller checks a table that was loaded meanwhile as it does one that it had listed.
            if overwrite or not _find_loaded(client, {info.name}):
                raise
    elif overwrite or not exists:
        try:
            _import(client, info, weight, overwrite)
        except embank.Denied as error:
            raise embank.Denied(
                f"cannot move the weights of {info.name!r} to the cluster: {error}. The workers' token can "
                'convert a module that has none, as one made with device="meta".'
            ) from None


def _find_loaded(client: Client, names: set[str]) -> dict[str, TableInfo]:
    """The tables among ``names`` that a restore or a plain import has made, and not another worker's
    ``convert``.
    """
    loaded = {it["name"] for it in client.status()["tables"] if it["is_imported"]} & names if names else ()
    return {name: info for name in loaded if (info := client._existing(name))}


def _import(client: Client, info: TableInfo, weight: torch.Tensor, overwrite: bool) -> None:
    """Imports the weight, or waits for another worker's import of it.

    Workers without a process group all try, and each import cancels any earlier one.
    """

    def served_ids() -> set[int]:
        return {it["id"] for it in client.status()["tables"] if it["name"] == info.name and not it["loading"]}

    wait_s, replaced = _FIRST_WAIT_S, served_ids() if overwrite else set()
    while True:
        with suppress(embank.Conflict, embank.TableDropped):
            with suppress(embank.TableExists):
                import_converted(client, [(info, _rows_of(weight))], overwrite)
            return
        deadline = time.monotonic() + wait_s
        while time.monotonic() < deadline:
            if served_ids() - replaced if overwrite else client._existing(info.name):
                return
            time.sleep(0.05)
        wait_s *= 2  # The other worker has died, or its import takes longer than that.


def _is_untouched(table: Table, weight: torch.Tensor) -> bool:
    """Whether the table is as converting ``weight`` would make it."""
    table.flush()
    rows = 0 if weight.is_meta else len(weight)
    return table.client.table_stats(table.name) == (rows, 0) and (not rows or _has_rows(table, weight))


def _has_rows(table: Table, weight: torch.Tensor) -> bool:
    step = max(1, _VALUES_COMPARED_AT_ONCE // table.dim)
    for first in range(0, len(weight), step):
        piece = weight.detach()[first : first + step].float().cpu().numpy()
        if not np.array_equal(table.read(np.arange(first, first + len(piece)))[0], table._as_stored(piece)):
            return False
    return True
