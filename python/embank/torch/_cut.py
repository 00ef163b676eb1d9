"""Brings all ranks to one step, and names the rows of that step.

No round closes while the ranks are here. So all shards answer for that step.
"""

from __future__ import annotations

import logging
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any

import embank
from embank import Moment, Table, _generations, _native
from embank._job import Departure
from embank.torch._bank import Bank
from embank.torch._job import end_jobs, is_optimizers, suspend
from embank.torch._members import is_torchfts, members_of
from embank.torch._ownership import on_any_rank
from embank.torch._ranks import Ranks

# While the hosts of a job close it, a table shows no more different counts of steps than this.
_STEPS_OF_A_CLOSE = 4


class Cut:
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
    """Only the first rank has it."""

    def __init__(
        self, banks: Sequence[Bank], ranks: Ranks, *, drain: bool | None, holds: bool, asks: bool = True
    ) -> None:
        tables, own = tables_of(banks), set[tuple[Any, ...]]()
        present = Counter(job for job, _ in on_any_rank(_hosts_of(tables), ranks)) if drain else Counter()

        def come_to_rest() -> None:
            if drain is not None:
                _await_updates(tables, drain, present)
            if drain:
                _await_closing_hosts(tables, present)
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
            return self.transfers.cluster(), self.ask_shards(holds)

        self.holds = holds
        ranks.on_all(come_to_rest, is_long=True)
        self._opened = on_any_rank(own, ranks)
        self.step: int = max(it[2] for it in self._opened)
        # By id, or the dense state would be saved with whatever rows have taken their tables' names since.
        self.needed: list[tuple[str, int, int]] = sorted({it[0] for it in self._opened})
        if not asks:
            return
        found = ranks.on_first(ask_shards)
        assert found is not None
        self.cluster, self.moments = found

    def start_job_afresh(self, banks: Sequence[Bank], ranks: Ranks) -> None:
        """After a drain. The job then goes on exactly as one that resumes from this cut."""
        if ranks.size > 1:
            with between_jobs(banks):
                for bank in banks:  # Ending a job that has taken no step takes some empty ones.
                    bank.first_step = self.step

    def ask_shards(self, holds: bool = False) -> dict[str, Moment]:
        """Raises if the job has been shut out: its dense state must not go with its successor's rows."""
        found = self.transfers.cut(self.needed, holds)
        enforced = {name: generation for name, _, generation in found}
        for (name, *_), generations, _ in self._opened:
            if any(it < enforced[name] for it in generations):
                self.transfers.end_cut()
                raise _generations.shut_out(name)
        return {name: Moment.parse(moment) for name, moment, _ in found}


@contextmanager
def between_jobs(banks: Sequence[Bank], *, rolls_back: bool = False) -> Iterator[None]:
    """Ends the banks' jobs for the length of a block. Every rank must do this.

    The next jobs begin at the banks' ``first_step``, which the block may set.
    """
    everyone = dict.fromkeys(it.membership for it in banks)
    members = [it for it in everyone if it and (not it.job.closed or it.awaits_job())]
    running = [it for it in members if not it.job.closed]
    reached = [end_jobs([it.job], it.ranks, drain=not rolls_back, may_lose=rolls_back) for it in running]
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
    if len({table.client.address for table in tables}) > 1:
        raise ValueError(
            "the tables of one save must be on one cluster. Save the others by a call of their own. An "
            "object in `state` may hold a model of another cluster if that has no Optimizer, and the model "
            "to be saved is itself in `state`."
        )
    return tables


def _jobs_of(tables: Sequence[Table]) -> list[embank.Job]:
    return list(dict.fromkeys(job for table in tables if (job := table.job)))


def _hosts_of(tables: Sequence[Table]) -> set[tuple[str, int]]:
    """This rank's host in each job that it is in, or has left undrained."""
    left = (it for table in tables if (it := table.client._undrained.get(table.name)))
    hosts = {it.job: it.host for it in left} | {it.name: it.host for it in _jobs_of(tables)}
    return set(hosts.items())


def _await_closing_hosts(tables: Sequence[Table], present: Counter[str]) -> None:
    """A host that closes its job undrained waits for the others' last step, but not for their flush."""
    given_up = set()
    for table in tables:
        if not (left := table.client._undrained.get(table.name)):
            continue
        # An optimizer's ranks end their job together, or else go on without the missing ones.
        is_declared = not (is_optimizers(left.job) or is_torchfts(left.job))
        is_awaited = is_declared and present[left.job] < left.hosts and left.job not in given_up
        if is_awaited and not _await_holders(table):
            _give_up_on_hosts(table, left)
            given_up.add(left.job)
        table.client._forget_departures([table.name])


def _await_holders(table: Table) -> bool:
    """False at the timeout. Those who train on are not about to close."""
    counts: list[int] = []

    def is_trained_on() -> bool:
        counts.append(table.client.moments([table.name])[0].steps)
        return len(set(counts)) > _STEPS_OF_A_CLOSE

    return _generations.await_other_jobs(table, is_trained_on)


def _give_up_on_hosts(table: Table, left: Departure) -> None:
    """Raises at most once, since a host may stay frozen for good."""
    client = table.client
    problem = (
        f"the job {left.job!r} was closed undrained, and another of its hosts may still hold gradients for "
        f"the table {table.name!r}"
    )
    if left.must_close and not client._connect().is_held(table.name, left.job):  # No other job holds any.
        told = left._replace(must_close=False)
        client._undrained |= {name: told for name, it in client._undrained.items() if it == left}
        raise embank.Unavailable(
            f"{problem}. A repeat of this call waits once more for that host to close the job, and then "
            "leaves them out. With drain=False it does not wait."
        )
    logging.getLogger("embank").warning("%s. This save leaves them out.", problem)


def _await_updates(tables: Sequence[Table], drain: bool, present: Counter[str]) -> None:
    """``present`` says how many hosts of each job have a rank in this call."""
    if any(members_of(job) for job in _jobs_of(tables)):
        raise ValueError(
            "with `members` the replica groups do not stop for each other, so no save has the rows of "
            "exactly one step. Save with tables=False, and keep the rows with `embank checkpoint`."
        )
    at_rest = set()
    for job in _jobs_of(tables):
        try:
            if not job.synchronous or job.hosts == 1:  # It may hold whole steps, so it always flushes.
                continue
            if not drain:
                job._native.settle()
            elif job.term is not None or job._drained_at != job.next_step:  # A newcomer's peers have trained.
                job.drain()
            at_rest.add(job)
        except embank.JobEnded:  # A flush delivers whatever still can be, but only of these ranks' hosts.
            if drain and job._drained_at != job.next_step and present[job.name] < job.hosts:
                raise
    for client in dict.fromkeys(it.client for it in tables if it.job not in at_rest):
        client.flush([it for it in tables if it.client is client and it.job not in at_rest])
