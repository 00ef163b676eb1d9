"""Changing tables in the middle of a job, as a load or a reset does.

No host may still hold a gradient, which would land on the changed rows, nor keep a copy of the old ones. So
the trainers meet and drain, one of them makes the change, and all take the table's new generation.
"""

from __future__ import annotations

from collections.abc import Callable, Collection, Mapping

from embank import Job, Table
from embank.torch.ranks._job import Membership
from embank.torch.ranks._ranks import Ranks
from embank.torch.tensors._bank import Bank
from embank.torch.tensors._moments import record_of

Changes = Mapping[Table, Callable[[], object]]


def change_on_ranks(
    changes: Changes, membership: Membership, ranks: Ranks, check: Callable[[], object] = bool
) -> None:
    """Every member calls it. Each table is changed by the first rank that brings a change for it.

    All ``check`` the drained tables first, and must raise together if nothing is to be changed.
    """
    job = membership.job
    offers = ranks.gather(({it.name for it in changes}, job._drained_at == job.next_step))
    names = [it for it, _ in offers]

    def change() -> None:
        for table, action in changes.items():
            if not any(table.name in it for it in names[: ranks.rank]):
                action()

    def rejoin() -> None:
        for table in membership.tables:
            if any(table.name in it for it in names):
                table._rejoin()
                record_of(table).named.clear()

    # A job that a restore has just declared holds nothing, and must go on from the step that was saved.
    if not all(is_drained for _, is_drained in offers):
        ranks.on_all(job.drain)
    check()
    try:
        ranks.on_all(change)
    except Exception:  # All ranks have it. The changes before it have taken place.
        rejoin()
        raise
    ranks.on_all(rejoin)


def change_in_declared_job(changes: Changes, job: Job, what: str, check: Callable[[], object] = bool) -> None:
    """Every trainer calls it for the same tables. They have no process group, so they meet in empty steps.

    Each may ``check`` the drained tables first. If one raises, nothing is changed.
    """
    if job.hosts > 1 and not job.synchronous:
        raise ValueError(
            f"the hosts of the job {job.name!r} run freely, so gradients that they hold for "
            f"{[it.name for it in changes]} would land after {what}. Do that before any of them has declared "
            "the job, or after all have closed it, or inside `with embank.torch.accept_current_rows():`."
        )

    def meet() -> None:
        job.step()
        job.drain()

    job.drain()
    check()
    meet()
    try:
        for action in changes.values() if job.host == job.trainer == 0 else ():
            action()
    finally:
        meet()
        for table in changes:
            table._rejoin()


def pool_stale_states(banks: Collection[Bank], ranks: Ranks) -> None:
    """Only the rank that has written a load knows that it replaced trained rows. This tells all of them."""
    own = [name for it in banks if it.saved.has_stale_state for name in it.names]
    stale = {name for it in ranks.gather(own) for name in it}
    for bank in banks:
        bank.saved.has_stale_state |= not stale.isdisjoint(bank.names)


def has_others(job: Job | None) -> bool:
    return job is not None and job.hosts * job.trainers > 1
