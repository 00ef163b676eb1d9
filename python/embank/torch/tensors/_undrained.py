"""A table whose job has undrained steps is at no moment.

A moment covers only what the shards have applied, and no trainer can know which gradients the others still
hold. So a state dict then gets a *provisional* moment, whose name is random. No table is ever at that. It
loads only with a checkpoint that lists it, as one does that its job takes before the next step.
"""

from __future__ import annotations

import secrets
from contextlib import suppress

from embank import HistoryChanged, StalenessChanged, Table, TableDropped, _holders
from embank.torch.ranks._members import members_of

# A real moment's name is a hash. One in four billion begins like this by chance, and is refused.
_PROVISIONAL = "ffffffff"
_RANDOM_BYTES = 4


def has_undrained_steps(table: Table) -> bool:
    """Whether the table's moment may lack a step that this process has taken with other hosts.

    A job of one host is flushed before its moments are read. One with ``members`` never comes to rest, so
    its groups are to each other as any other workers of a table are.
    """
    job = table.job
    if members_of(job):
        return False
    has_stepped = job and job.hosts > 1 and job._native.handovers()
    if job and has_stepped and job.next_step not in (job._drained_at, job._flushed_at):
        return True
    if closed_jobs := _holders.left_behind([table]):
        with suppress(HistoryChanged, TableDropped, StalenessChanged):
            return any(not it.is_dead for its in _holders.find([table], closed_jobs).values() for it in its)
    return False


def provisional(moment: str) -> str:
    """It keeps the counts of ``moment``, so it still tells whether a table has been trained on from there."""
    return f"{_PROVISIONAL}{secrets.token_hex(_RANDOM_BYTES)}-{moment.partition('-')[2]}"


def is_provisional(moment: str) -> bool:
    return moment.startswith(_PROVISIONAL)
