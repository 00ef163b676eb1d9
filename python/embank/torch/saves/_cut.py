"""Brings all ranks to one step, and names the rows of that step.

No round closes while the ranks are here. So all shards answer for that step.
"""

from __future__ import annotations

from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any

import embank
from embank import Moment, Table, _generations, _native
from embank.torch._errors import WeightError
from embank.torch.ranks._job import end_jobs, suspend
from embank.torch.ranks._members import members_of
from embank.torch.ranks._ranks import Ranks
from embank.torch.state._gate import require_delivered
from embank.torch.state._ownership import on_any_rank
from embank.torch.state._runs import cluster_of
from embank.torch.tensors._bank import Bank


class SnapshotPoint:
    """Every rank makes one, inside ``ranks.in_step()``.

    Args:
        banks: This rank's part of the model.
        ranks: Those that train together.
        drain: Whether the gradients that hosts hold back are delivered first. With ``None`` not even the last
            round is waited for.
        holds: Whether the shards keep these rows for ``transfers`` while training goes on. If so, call its
            ``end_cut`` afterwards.
        asks: Turn it off to set ``transfers`` and call :meth:`ask_shards` yourself.
    """

    transfers: _native.Transfers
    """The connection that holds the cut. Only the first rank has it."""

    def __init__(
        self, banks: Sequence[Bank], ranks: Ranks, *, drain: bool | None, holds: bool, asks: bool = True
    ) -> None:
        tables, own = tables_of(banks), set[tuple[Any, ...]]()
        failed_drains: list[embank.JobEnded] = []

        def come_to_rest() -> None:
            try:
                require_delivered(tables if drain else ())
            except WeightError as refusal:
                raise (failed_drains[0] if failed_drains else refusal) from None
            for bank in (it for it in banks if it.saved.awaited is not None):
                bank.saved.before_lookup(bank)
            for check in dict.fromkeys(it.saved.before_cut for it in banks if it.saved.before_cut):
                check()
            step = max([it.first_step for it in banks] + [job.next_step for job in _jobs_of(tables)])
            for name, opened in ((it.name, it._open()) for it in tables):
                generation = opened.generation()
                own.add(((name, *opened.identity()), () if generation is None else (generation,), step))

        def ask_shards() -> tuple[int, dict[str, Moment]]:
            self.transfers = tables[0].client._transfers(not holds, saves_model=True)
            return cluster_of(tables[0].client, self.transfers), self.ask_shards(holds)

        self.holds = holds
        if drain is not None:  # All ranks deliver before any asks the shards.
            failed_drains = ranks.on_all(lambda: _deliver(tables, drain), is_long=True)
        ranks.on_all(come_to_rest, is_long=True)
        self._opened = on_any_rank(own, ranks)
        self.step: int = max(it[2] for it in self._opened)
        # By id, or the dense state would be saved with whatever rows have taken their tables' names since.
        self.needed: list[tuple[str, int, int]] = sorted({it[0] for it in self._opened})
        if asks:
            self.cluster, self.moments = ranks.on_first(ask_shards)

    def start_job_afresh(self, banks: Sequence[Bank], ranks: Ranks) -> None:
        """Forgets the cache and all guesses after a drain, so that training goes on as if it resumed here."""
        if ranks.size > 1:
            with between_jobs(banks):
                for bank in banks:  # Ending a job that has taken no step takes some empty ones.
                    bank.first_step = self.step
        else:
            for table in (it for it in tables_of(banks) if it.job is None or it.job.hosts == 1):
                table._open().evict()
        for module in {it for bank in banks for it in bank.modules}:
            module._forget_fetched_rows()

    def ask_shards(self, holds: bool = False) -> dict[str, Moment]:
        """Each table's moment, as the shards have it.

        It raises if another job has taken the tables over, since this job's dense state must not be saved
        with that one's rows.
        """
        found = self.transfers.cut(self.needed, holds)
        enforced = {name: generation for name, _, generation in found}
        for (name, *_), generations, _ in self._opened:
            if any(it < enforced[name] for it in generations):
                self.transfers.end_cut()
                raise _generations.shut_out(name)
        return {name: Moment.parse(moment) for name, moment, _ in found}


@contextmanager
def between_jobs(banks: Sequence[Bank], *, losses: list[Exception] | None = None) -> Iterator[None]:
    """Ends the banks' jobs for the length of a block. Every rank must do this.

    The next jobs begin at the banks' ``first_step``, which the block may set. A roll-back gives a list for
    the jobs' ``losses``, and they are then not drained.
    """
    everyone = dict.fromkeys(it.membership for it in banks)
    members = [it for it in everyone if it and (not it.job.closed or it.awaits_job())]
    running = [it for it in members if not it.job.closed]
    reached = [end_jobs([it.job], it.ranks, drain=losses is None, losses=losses) for it in running]
    suspend([it.job for it in running])
    step = max([it.first_step for it in banks] + reached)
    for bank in banks:
        bank.first_step = step
    try:
        yield
    finally:
        for member in members:
            member.declare(max(it.first_step for it in banks))


def tables_of(banks: Iterable[Bank]) -> list[Table]:
    tables = [table for bank in banks for table in bank.tables]
    if len({table.client._place for table in tables}) > 1:
        raise ValueError(
            "the tables of one save must be on one cluster, in one namespace. Save the others by a call of "
            "their own. An object in `state` may hold a model from elsewhere if that has no Optimizer, and "
            "the model to be saved is itself in `state`."
        )
    return tables


def _jobs_of(tables: Sequence[Table]) -> list[embank.Job]:
    return list(dict.fromkeys(job for table in tables if (job := table.job)))


def _deliver(tables: Sequence[Table], drain: bool) -> list[embank.JobEnded]:
    """Drains the tables' jobs, and flushes where no drain is possible. Returns the errors of the drains."""
    if any(members_of(job) for job in _jobs_of(tables)):
        raise ValueError(
            "with `members` the replica groups do not stop for each other, so no save has the rows of "
            "exactly one step. Save with tables=False, and keep the rows with `embank checkpoint`."
        )
    at_rest, failures = set(), []
    for job in _jobs_of(tables):
        try:
            if not job.synchronous or job.hosts == 1:  # It may hold whole steps, so it always flushes.
                continue
            if not drain:
                job._native.settle()
            elif job.term is not None or job._drained_at != job.next_step:  # A newcomer's peers have trained.
                job.drain()
            at_rest.add(job)
        except embank.JobEnded as failure:
            failures.append(failure)
    for client in dict.fromkeys(it.client for it in tables if it.job not in at_rest):
        client.flush([it for it in tables if it.client is client and it.job not in at_rest])
    for job in (it for it in _jobs_of(tables) if not it.synchronous):
        job._flushed_at = job.next_step
    return failures
