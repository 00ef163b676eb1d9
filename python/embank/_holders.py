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
    """The id of the host's term, and the host's number in that term."""
    only_step: int | None
    """The step of its open round, if it has no gradients from any earlier one."""
    is_dead: bool
    """Whether it has been away or silent for so long that nobody should wait for it."""


class Peers(NamedTuple):
    """The hosts with which this process has taken the steps before `next_step`."""

    job: str
    job_id: int
    term_id: int
    next_step: int
    missing: frozenset[int]
    """The hosts that `HostMissing` has named. The program knows that it goes on without them."""
    of_all_terms: bool = False

    @staticmethod
    def of(job: "Job") -> "Peers":
        """The peers of the job's present term."""
        return Peers(job.name, *job._native.ids(), job.next_step, frozenset(job._native.missing_hosts()))

    def include(self, holder: Holder) -> bool:
        if holder.job_id not in (None, self.job_id):
            return False
        if holder.seat:
            term_id, host = holder.seat
            if host in self.missing if term_id == self.term_id else not self.of_all_terms:
                return False
        return holder.only_step is None or holder.only_step < self.next_step


# By cluster and table, and then by term. A model may outlive its client, so these belong to the process.
_LEFT: dict[tuple[object, str], dict[int, Peers]] = {}


def note_declared(job: "Job") -> None:
    """Notes a new job. If it reuses an earlier job's name, the steps from here on are the new job's."""
    _, term_id = job._native.ids()
    for left in (_LEFT.get(_key(it), {}) for it in job.tables):
        if peers := left.get(term_id):
            left[term_id] = peers._replace(next_step=min(peers.next_step, job.next_step))


def note_left(job: "Job") -> None:
    """Remembers the peers of an undrained job that has closed, or is about to regroup."""
    forget_earlier_terms(job)
    if is_undrained(job):
        peers = Peers.of(job)
        for table in job.tables:
            _LEFT.setdefault(_key(table), {})[peers.term_id] = peers


def forget_earlier_terms(job: "Job") -> None:
    """Forgets the peers of the job's earlier terms, once the present term is under way.

    Hosts flush to join a term, so only those that were left out can still hold an earlier term's gradients.
    """
    if job.term is not None and (job.hosts == 1 or job.next_step > job._first_step):
        job_id, term_id = job._native.ids()
        for left in (_LEFT.get(_key(it), {}) for it in job.tables):
            for peers in (it for it in list(left.values()) if it.job_id == job_id and it.term_id != term_id):
                left.pop(peers.term_id, None)


def is_undrained(job: "Job") -> bool:
    """Whether other hosts may have gradients of its steps. Once a drain has returned, the shards have all."""
    return job.synchronous and job.hosts > 1 and job._drained_at != job.next_step


def left_behind(tables: Sequence["Table"]) -> list[Peers]:
    """The hosts of the jobs that this process has left undrained, unless they have delivered since."""
    return list({peers: None for it in tables for peers in list(_LEFT.get(_key(it), {}).values())})


def find(tables: Sequence["Table"], among: Sequence[Peers]) -> dict[Peers, list[Holder]]:
    """The peers that hold gradients for any of these tables, which are of one cluster."""
    ids = [table._open().identity()[0] for table in tables]
    holders = [Holder(*it) for it in tables[0].client._connect().gradient_holders(ids)]
    found = {peers: its for peers in among if (its := list(filter(peers.include, holders)))}
    for left in (_LEFT.get(_key(it), {}) for it in tables):
        for peers in set(among).intersection(list(left.values())) - found.keys():
            left.pop(peers.term_id, None)
    return found


def _key(table: "Table") -> tuple[object, str]:
    return table.client._place, table.name
