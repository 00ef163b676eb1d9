"""Tells a job's saves which tables it has begun to train since.

A save lists the tables that its job had trained. Before the job hands over its first gradient for any other,
it names that table in a small file beside the save. A roll-back takes only those two for proof that a table
is the job's own. So a note that is missing destroys nothing: the roll-back then asks for ``trains``.
"""

from __future__ import annotations

import hashlib
import json
import logging
import re
import uuid
from collections.abc import Collection, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any
from weakref import WeakKeyDictionary

import numpy as np

import embank
from embank import Client, Table, _native
from embank.torch.ranks._ranks import Ranks
from embank.torch.tensors._moments import TableRecord, has_been_updated, record_of

if TYPE_CHECKING:
    from embank.torch.tensors._bank import Bank
    from embank.torch.tensors._gradient import Sparse


@dataclass
class Run:
    """The saves that one job makes at one URL, in all the attempts that have resumed from there."""

    url: str
    id: str
    trained: set[str] = field(default_factory=set)
    """The tables that these saves know to be the job's own."""
    left_to_first: frozenset[str] = frozenset()
    """The tables for which the first rank answers, if this is another."""
    unnoted: set[str] = field(default_factory=set)
    """Those of ``trained`` whose note the store has yet to take."""
    last_save: int | None = None
    """The number of the save that the job has last made, or resumed from."""
    has_saved: bool = False
    is_being_saved: bool = False
    """Whether a save is running in the background, so that its folder may have yet to appear."""

    def note(self, names: Collection[str]) -> None:
        if not (new := sorted(set(names) - self.trained - self.left_to_first)):
            return
        self.unnoted.update(new)
        try:
            self.write_note()
        except embank.Error as error:
            logging.getLogger("embank").warning(
                "resuming from %s will need `trains`, since %s cannot be noted there: %s",
                self.url,
                new,
                error,
            )
        self.trained.update(new)

    def write_note(self) -> None:
        if self.unnoted:
            files, contents = _native.Files(self.url), json.dumps(sorted(self.unnoted)).encode()
            if self.is_being_saved or files.names():  # Or the saves have been deleted.
                files.publish(f"trains-{self.id}-{_digest(contents)}", contents)
            self.unnoted.clear()


_RUNS: WeakKeyDictionary[Client, dict[str, Run]] = WeakKeyDictionary()


def current_run(client: Client, url: str) -> Run | None:
    return _RUNS.get(client, {}).get(url)


def run_at(client: Client, url: str) -> Run:
    """The client's run at ``url``. It is a new one unless the client has saved or resumed there."""
    return current_run(client, url) or Run(url, uuid.uuid4().hex)


def join_run(tables: Sequence[Table], url: str, run_id: str, trained: Collection[str], ranks: Ranks) -> Run:
    """Puts the client in a run. Every rank calls it, and takes the first rank's ``run_id``."""
    run_id, of_first = ranks.from_first((run_id, frozenset(it.name for it in tables)))
    run = run_at(tables[0].client, url)
    run.id, run.trained, run.left_to_first = run_id, set(trained), frozenset() if ranks.is_first else of_first
    for client in {it.client for it in tables}:
        _RUNS.setdefault(client, {})[url] = run
    return run


def note_save(tables: Sequence[Table], run: Run) -> None:
    """Notes a save, and forgets the runs that were only resumed from.

    A job that saves to another folder than it has resumed from may be a fork, so it adds no more notes there.
    """
    run.has_saved = True
    for runs in (_RUNS[client] for client in {it.client for it in tables}):
        for url in [url for url, it in runs.items() if not it.has_saved]:
            del runs[url]
    for table in tables:
        record_of(table).was_made_here = False


def cluster_of(client: Client, transfers: _native.Transfers | None = None) -> int:
    """The id by which saves know the client's cluster.

    Each namespace has tables of its own, and so counts as another cluster. A program that resumes from
    another namespace's folder thus leaves the order of those saves, and their job's notes, as they are.
    """
    cluster = (transfers or client._transfers(False)).cluster()
    if client.namespace is None:
        return cluster
    return int(_digest(f"{cluster} {client.namespace}".encode()), 16)


def run_on(cluster: int | None, run_id: str) -> str:
    """The run's id on another ``cluster`` than the save's.

    Training there proves nothing about the tables of the save's own cluster.
    """
    return run_id if cluster is None else hashlib.sha256(f"{run_id} {cluster}".encode()).hexdigest()[:32]


def noted_tables(url: str, run_id: str) -> set[str]:
    files, found = _native.Files(url), set[str]()
    for name in (it for it in files.names() if run_of_note(it) == run_id):
        with suppress(embank.FileMissing):
            if name.endswith(_digest(contents := files.read(name))):
                found.update(json.loads(contents))
    return found


def run_of_note(file_name: str) -> str | None:
    return found[1] if (found := re.fullmatch(r"trains-([0-9a-f]{32})-[0-9a-f]{16}", file_name)) else None


class Claims:
    """Makes the tables to which one optimizer gives gradients the job's own."""

    def __init__(self, banks: Sequence[Bank]) -> None:
        self._banks = banks
        self._records = {table: record_of(table) for bank in banks for table in bank.tables}
        self._unclaimed: dict[Bank, Any] = {}
        """The places of each bank's tables that have had no gradient since the records may have changed."""
        self._visits = self._steps = 0

    def before_push(self, sources: Sequence[Sparse]) -> None:
        if self._visits != TableRecord.visits:
            self._visits, self._steps, self._unclaimed = TableRecord.visits, 0, {}
        new, unclaimed = list[Table](), {}
        for source in sources:
            if (left := self._unclaimed.get(bank := source.bank)) is None:
                left = np.arange(len(bank.tables))
            if len(left):
                has_ids = np.asarray(source.terms[0][0].sizes())[left] > 0
                new += [bank.tables[it] for it in left[has_ids]]
                unclaimed[bank] = left[~has_ids]
        if self._steps.bit_count() == 1:  # Ever more seldom, since it asks the host's agent about each table.
            new += self._trained_by_others()
        if new:
            self._claim(new)
        self._unclaimed.update(unclaimed)
        self._steps += 1

    def _trained_by_others(self) -> list[Table]:
        """The tables that the job's other ranks, or the script's own calls, have trained."""
        tables = (table for it in self._banks if it.weight().requires_grad for table in it.tables)
        return [it for it in tables if not self._records[it].is_own and has_been_updated(it)]

    def _claim(self, tables: Sequence[Table]) -> None:
        for client in {it.client for it in tables}:
            for run in list(_RUNS.get(client, {}).values()):
                run.note([it.name for it in tables if it.client is client])
        for table in tables:
            self._records[table].note_step()


def _digest(contents: bytes) -> str:
    return hashlib.sha256(contents).hexdigest()[:16]
