"""Naming the state of a table whose job still has gradients on their way, and telling later if it is in it.

A moment covers only what the shards have applied. The table's state is that moment together with the steps
that have been handed over, so no answer here may depend on whether the latest round has landed.
"""

from __future__ import annotations

from collections.abc import Sequence
from contextlib import suppress

from embank import Job, Moment, Table, _holders
from embank.torch.ranks._job import is_optimizers
from embank.torch.state._gate import settle
from embank.torch.tensors import _fingerprints
from embank.torch.tensors._moments import REPLACED, UNKNOWN, moments_of


def note_beginning(job: Job | None) -> None:
    """Asks the shards how many steps the tables have had, before an optimizer's first step in a declared job.

    A program may give two jobs one name, but these counts only rise. All hosts find the same ones, since no
    round closes without each of them.
    """
    if not (job and job.synchronous and job.hosts > 1 and job._steps_before is None):
        return
    with suppress(*REPLACED):
        settle(job)
    moments = zip(job.tables, moments_of(job.tables), strict=True)
    job._steps_before = {table.name: Moment.parse(it).steps for table, it in moments if it != UNKNOWN}


def steps_on_their_way(tables: Sequence[Table]) -> dict[Table, str]:
    """For each table whose moment may still lack gradients of its job, a mark for ``has_only_caught_up``.

    It has the job's latest step, the job's id, and a number that rises when anyone else writes the table.
    The shards take all jobs of a name for one writer. So the mark of a declared job also has the most steps
    that the table can have had once that step has landed.
    """
    marks: dict[Table, str] = {}
    for job in dict.fromkeys(it.job for it in tables if it.job and _holders.is_undrained(it.job)):
        before = job._steps_before or {}
        if (step := job._last_step()) and (before or is_optimizers(job.name)):
            its, job_id = [it for it in tables if it.job is job], job._native.ids()[0]
            for table, writes in zip(its, _outside_writes(its, job_id), strict=True):
                most_steps = before[table.name] + job._native.handovers() if table.name in before else ""
                marks[table] = f"{step}/{job_id:x}/{writes}/{most_steps}"
    return marks


def has_only_caught_up(table: Table, saved: str, mark: str) -> bool:
    """Whether the table has taken nothing since ``saved`` but the gradients that were on their way then."""
    step, job_id, writes, most_steps = mark.split("/")
    last_step = (table.job and table.job._last_step()) or table.client._last_steps.get(table.name)
    if step != last_step or UNKNOWN in (saved, now := moments_of([table])[0]):
        return False
    earlier, later = Moment.parse(saved), Moment.parse(now)
    if not later.follows(earlier) or later._edits != earlier._edits:
        return False
    if most_steps and later.steps > int(most_steps):
        return False
    return _outside_writes([table], int(job_id, 16)) == [int(writes)]


def await_last_rounds(tables: Sequence[Table]) -> None:
    """Returns once the tables' moments count every step that this trainer has handed over."""
    for job in dict.fromkeys(it.job for it in tables if it.job and _has_undrained_steps(it.job)):
        with suppress(*REPLACED):
            settle(job)


def has_held_steps(table: Table, saved: str, now: str) -> bool:
    """Whether the table has been trained since ``saved`` by steps whose gradients the hosts may still hold.

    Such a step changes no row yet, so that ``saved`` and ``now`` can be equal moments. Only the count rises.
    """
    if not ((table.job and _has_undrained_steps(table.job)) or _holders.left_behind([table])):
        return False
    return _fingerprints.is_old(saved) or Moment.parse(saved).steps != Moment.parse(now).steps


def _has_undrained_steps(job: Job) -> bool:
    """A job of one host needs no such care, since its tables are flushed before their moments are read."""
    return job.hosts > 1 and job._drained_at != job.next_step and job._native.handovers() > 0


def _outside_writes(tables: Sequence[Table], job_id: int) -> list[int]:
    return tables[0].client._connect().outside_writes([it._open().identity()[0] for it in tables], job_id)
