"""What ``state_dict()`` says about a table, so that loading it can tell whether the rows are the same.

A state dict holds the rows only of a small converted table. It must not start a checkpoint, because loaders
call ``state_dict()`` too. So of any other table it holds a fingerprint: which table of which cluster it was,
how many rows and updates it had, and a hash of some rows that were in use. The last two recognise the rows on
another cluster, after a restore.
"""

from __future__ import annotations

import hashlib
import json
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import asdict, dataclass, field

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

import embank
from embank import Batch, Table
from embank._batch import Versions
from embank.torch._job import flush_before_read
from embank.torch._past import origins, past_of

# Loaders want every state dict of a model to have the same shapes.
_BYTES_PER_TABLE = 2048
_SAMPLED_ROWS = 32
# Most tables that come from an ``nn.Embedding`` have the first ids. The last shows the initialiser.
_ALWAYS_SAMPLED = [0, 1, 2, 2**63]


class RowsMismatch(embank.Error, RuntimeError):
    """A model's dense weights were to be loaded, but its table does not hold the rows that go with them."""

    __module__ = "embank.torch"


@dataclass(frozen=True)
class Fingerprint:
    """A table at one moment. Of one that could not be read, only ``name`` and ``dim`` are known."""

    name: str
    dim: int
    origin: list[int] | None = None
    """The ids of the cluster, the table and the history."""
    counts: list[int] | None = None
    """The rows, and the updates applied to them. Earlier versions left these out under a worker's token."""
    sample: list[int] = field(default_factory=list)
    sample_updates: int = 0
    sample_hash: str = ""
    overwrites: int | None = None
    """How many of the updates have set a row, since any restore. Earlier versions left this out."""

    @property
    def is_blank(self) -> bool:
        """Whether it stands for the rows of an optimizer's state that an earlier version saved."""
        return self.dim == 0

    @property
    def moment(self) -> str:
        """A short name for this table after so many updates."""
        return hashlib.sha256(str([self.origin, self.counts and self.counts[1]]).encode()).hexdigest()[:12]

    def __str__(self) -> str:
        if self.is_blank:
            return f"table {self.name!r} as it was when that was saved"
        if self.origin is None:
            return f"table {self.name!r}, which could not be read at the time"
        cluster, table, history = self.origin
        counts = f" with {self.counts[0]:,} rows after {self.counts[1]:,} updates" if self.counts else ""
        return f"table {self.name!r} (cluster {cluster:x}, id {table}, history {history}){counts}"


def take(table: Table, sample: Sequence[int]) -> Fingerprint:
    """Describes ``table`` as evaluation would see it."""
    flush_before_read([table])
    values, versions = table.read(list(sample))
    versions[~is_stored(versions)] = 0  # The version of an id that has no row does not survive a restore.
    stats = json.loads(table.client._connect().table_stats(table.name))
    counts, overwrites = [stats["rows"], stats["updates"]], stats.get("overwrites")
    digest = hashlib.sha256(values.tobytes() + versions.tobytes()).hexdigest()[:32]
    origin = origins(table.client)[table.name]
    return Fingerprint(
        table.name, table.dim, origin, counts, list(sample), int(versions.sum()), digest, overwrites
    )


def is_stored(versions: Versions) -> NDArray[np.bool_]:
    """Which of the ids that were read with these versions have a row."""
    stored: NDArray[np.bool_] = versions % 2**36 != 0
    return stored


def take_if_readable(table: Table, recent: Batch | None) -> Fingerprint:
    """For ``state_dict()``, which loaders also call on a model whose table has just been restored."""
    if not table.client.closed and not _SKIPPING.get():
        try:
            return take(table, _ALWAYS_SAMPLED + ([] if recent is None else most_used(recent)))
        except (embank.HistoryChanged, embank.TableDropped, embank.StalenessChanged):
            pass
    return Fingerprint(table.name, table.dim)


def is_same(saved: Fingerprint, now: Fingerprint) -> bool:
    """Whether the table holds the very rows that it did."""
    if saved.origin is None or saved.sample_hash != now.sample_hash:
        return False
    if saved.counts and now.counts and saved.counts != now.counts:
        return False
    # Unwritten rows look alike in any table, so a sample of those alone proves little.
    return saved.sample_updates > 0 or saved.origin == now.origin or saved.counts == now.counts == [0, 0]


def _is_restored_but_for_removals(table: Table, saved: Fingerprint, now: Fingerprint) -> bool:
    """Whether ``restore_tables`` has brought that moment back, and only retention has acted since."""
    past = past_of(table)
    if not (past.is_just_restored and saved.moment in (past.restored or ()) and saved.counts and now.counts):
        return False
    if not now.origin or now.origin[1] != past.restored_id:  # Somebody else has restored it since.
        return False
    retention = table.client.table(table.name).info.retention
    return bool(retention.ttl or retention.max_rows) and saved.counts[1] == now.counts[1]


def was_loaded_by_this_version(table: Table, now: Fingerprint) -> bool:
    """Whether a load has set rows of the table ``now``, and so after anything that an earlier version saved.

    That version's own loads may count as ``overwrites``, but they shut nobody out.
    """
    opened = table.client.table(table.name)._open()
    return bool(now.overwrites and table.client._connect().enforced_generation(opened))


def require_same(table: Table, saved: Fingerprint) -> None:
    now = take_afresh(table, saved)
    if not (is_same(saved, now) or _is_restored_but_for_removals(table, saved, now)):
        raise RowsMismatch(
            f"a state dict does not hold the rows of embank's tables. This one belongs with {saved}, but the "
            f"model has other rows: {now}. To keep dense weights and rows together, use embank.torch.save "
            "and resume, or restore the cluster's checkpoint before loading. To load the dense weights "
            "alone, do it inside `with embank.torch.accept_current_rows():`."
        )
    table.reopen()


def take_afresh(table: Table, saved: Fingerprint) -> Fingerprint:
    """Through a new handle, since ``table`` may belong to a history that a restore has ended."""
    return take(table.client.table(table.name), saved.sample)


Check = Callable[[Table, Fingerprint], None]

_CHECK: ContextVar[Check | None] = ContextVar("check", default=require_same)
_SKIPPING: ContextVar[bool | None] = ContextVar("skipping", default=None)
_RESUMING: ContextVar[set[tuple[str, str]] | None] = ContextVar("resuming", default=None)


@contextmanager
def accept_current_rows() -> Iterator[None]:
    """Within this block, loading or copying a model takes its tables' rows as they are now.

    Use it to load the dense weights alone, or for a copy that is meant to share the live rows.

    Example::

        with embank.torch.accept_current_rows():
            model.load_state_dict(older_state)
    """
    with checking_with(None):
        yield


@contextmanager
def checking_with(check: Check | None) -> Iterator[None]:
    token = _CHECK.set(check)
    try:
        yield
    finally:
        _CHECK.reset(token)


@contextmanager
def skipping_fingerprints(skip: bool = True) -> Iterator[None]:
    """For a save that has the rows in a checkpoint. ``skip`` spares the servers a state that is not kept."""
    token = _SKIPPING.set(skip)
    try:
        yield
    finally:
        _SKIPPING.reset(token)


def are_rows_saved_apart() -> bool:
    return _SKIPPING.get() is not None


@contextmanager
def resuming(settled: set[tuple[str, str]]) -> Iterator[None]:
    """For loading what was saved with its rows apart. It leaves alone the state dicts that are taken.

    ``settled`` gets the address and name of each table whose rows a load has checked, or was told to accept.
    """
    token = _RESUMING.set(settled)
    try:
        yield
    finally:
        _RESUMING.reset(token)


def note_settled(tables: Sequence[Table]) -> None:
    if (settled := _RESUMING.get()) is not None:
        settled.update((it.client.address, it.name) for it in tables)


def are_rows_loaded_apart() -> bool:
    return _RESUMING.get() is not None or are_rows_saved_apart()


def current_check() -> Check | None:
    return _CHECK.get()


def encode(fingerprints: Sequence[Fingerprint]) -> Tensor:
    """As JSON in a tensor of bytes, which any code that handles state dicts can carry."""
    text = json.dumps([asdict(it) for it in fingerprints], ensure_ascii=False, separators=(",", ":"))
    padded = bytearray(text.encode().ljust(_BYTES_PER_TABLE * len(fingerprints)))
    return torch.frombuffer(padded, dtype=torch.uint8).clone()


def decode(state: Tensor, tables: int) -> list[Fingerprint]:
    try:
        fingerprints = [Fingerprint(**it) for it in json.loads(state.cpu().to(torch.uint8).numpy().tobytes())]
    except (ValueError, TypeError):
        fingerprints = []
    if len(fingerprints) != tables:
        raise RowsMismatch(
            f"the state dict does not describe this module's {tables} tables. It is another model's, or an "
            "average of several, which the rows on the cluster cannot follow."
        )
    return fingerprints


def most_used(batch: Batch) -> list[int]:
    """Further training is all but sure to change one of these."""
    ids: list[int] = batch.distinct[np.argsort(-batch.counts, kind="stable")[:_SAMPLED_ROWS]].tolist()
    return ids
