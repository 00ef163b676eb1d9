"""Asks the shards whether other hosts still hold gradients of the steps that this process has taken.

The shards know every host that holds any, but not whose model a caller stands for. So this process remembers
the jobs that it has left undrained, and picks their hosts out of the answer. Any other job's hosts do not
count, since trainers wait only for their own job.
"""

from collections.abc import Sequence
from typing import TYPE_CHECKING, NamedTuple

if TYPE_CHECKING:
    from embank._job import Job
    from embank._table import Table


class Holder(NamedTuple):
    """A host with gradients that a shard lacks. A new primary may not know yet who it is."""

    job_id: int | None
    seat: tuple[int, int] | None
    """The id of its term, and its number in that."""
    only_step: int | None
    """The step of its open round, if it has no gradients from any earlier one."""


class Peers(NamedTuple):
    """The hosts with which this process has taken the steps before `next_step`."""

    job: str
    job_id: int
    term_id: int
    next_step: int
    missing: frozenset[int]
    """Those that `HostMissing` has named. The program has been told that it goes on without them."""
    of_all_terms: bool = False

    @staticmethod
    def of(job: "Job") -> "Peers":
        """Those of the job's present term."""
        return Peers(job.name, *job._native.ids(), job.next_step, frozenset(job._native.missing_hosts()))

    def include(self, holder: Holder) -> bool:
        if holder.job_id not in (None, self.job_id):
            return False
        if holder.seat:
            term_id, host = holder.seat
            if host in self.missing if term_id == self.term_id else not self.of_all_terms:
                return False
        return holder.only_step is None or holder.only_step < self.next_step


# By cluster, table and job. A model may outlive its client, so these belong to the process.
_LEFT: dict[tuple[str, str], dict[str, Peers]] = {}


def note_declared(job: "Job") -> None:
    """A later term of a job replaces the earlier ones, whose hosts flush to join it or are left out."""
    for table in job.tables:
        _LEFT.get(_key(table), {}).pop(job.name, None)


def note_closed(job: "Job") -> None:
    if is_undrained(job):
        peers = Peers.of(job)
        for table in job.tables:
            _LEFT.setdefault(_key(table), {})[job.name] = peers


def is_undrained(job: "Job") -> bool:
    """Whether other hosts may have gradients of its steps. Once a drain has returned, the shards have all."""
    return job.synchronous and job.hosts > 1 and job._drained_at != job.next_step


def left_behind(tables: Sequence["Table"]) -> list[Peers]:
    """The hosts of the jobs that this process has closed undrained, unless they have delivered since."""
    return list({peers: None for it in tables for peers in list(_LEFT.get(_key(it), {}).values())})


def find(tables: Sequence["Table"], among: Sequence[Peers]) -> dict[Peers, list[Holder]]:
    """Those that hold gradients for any of these tables, which are of one cluster."""
    ids = [table._open().identity()[0] for table in tables]
    holders = [Holder(*it) for it in tables[0].client._connect().gradient_holders(ids)]
    found = {peers: its for peers in among if (its := list(filter(peers.include, holders)))}
    for left in (_LEFT.get(_key(it), {}) for it in tables):
        for peers in set(among).intersection(list(left.values())) - found.keys():
            left.pop(peers.job, None)
    return found


def _key(table: "Table") -> tuple[str, str]:
    return table.client.address, table.name
