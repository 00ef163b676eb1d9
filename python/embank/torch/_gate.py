"""The one check that every save or copy of a model passes: no host still holds gradients of its steps."""

from __future__ import annotations

import time
from collections.abc import Mapping, Sequence

import embank
from embank import Job, Table, _holders
from embank._holders import Holder, Peers
from embank.torch._errors import WeightError, needs_held_gradients

_POLL_SECONDS = 0.05
_WITHOUT_THEM = "To do without them, make this call inside `with embank.torch.accept_current_rows():`."


def require_delivered(tables: Sequence[Table]) -> None:
    """Returns once the shards have every gradient of the steps that this process has taken with other hosts.

    The hosts of a closed job deliver as they close it too, so this waits for them until the client's timeout.
    Those of an open job deliver only in a drain, which needs this one, so it then raises at once.

    Raises:
        WeightError: The job is open, and has to be drained.
        Unavailable: A host has not delivered in time.
    """
    for client in dict.fromkeys(it.client for it in tables) if needs_held_gradients() else ():
        _require_of_one_client([it for it in tables if it.client is client])


def _require_of_one_client(tables: Sequence[Table]) -> None:
    awaited, undrained = _holders.left_behind(tables), []
    for job in dict.fromkeys(it.job for it in tables if it.job and _holders.is_undrained(it.job)):
        _settle(job)
        if job._flushed_at == job.next_step:
            awaited.append(Peers.of(job))
        else:  # A host that has yet to regroup is still in an earlier term.
            undrained.append(Peers.of(job)._replace(of_all_terms=True))
    deadline = time.monotonic() + tables[0].client._options["timeout"]
    while (undrained or awaited) and (found := _holders.find(tables, undrained + awaited)):
        if refused := [it for it in undrained if it in found and any(h.job_id for h in found[it])]:
            raise WeightError(
                f"the hosts of the job {refused[0].job!r} hold gradients of {_names(tables)}, which a copy "
                f"would lack. Call optimizer.drain() on every rank first. {_WITHOUT_THEM}"
            )
        if time.monotonic() > deadline:
            raise embank.Unavailable(_describe(tables, found))
        time.sleep(_POLL_SECONDS)


def _settle(job: Job) -> None:
    """Waits for the round of this host's last step, as a read does."""
    try:
        job._native.settle()
    except embank.HostMissing:
        if job._on_host_missing is None:
            raise
        job._on_host_missing()


def _describe(tables: Sequence[Table], found: Mapping[Peers, list[Holder]]) -> str:
    peers, holders = next(iter(found.items()))
    hosts = sorted({it.seat[1] for it in holders if it.seat})
    who = f"host {', '.join(map(str, hosts))}" if hosts else "another host"
    return (
        f"the job {peers.job!r} was not drained, and {who} of it still holds gradients of {_names(tables)}, "
        "which this save or copy would lack. Repeat it once that host has closed the job, or its process has "
        f"ended. Next time, drain on every host before you close the job. {_WITHOUT_THEM}"
    )


def _names(tables: Sequence[Table]) -> str:
    return f"the table {tables[0].name!r}" + (" or the model's others" if len(tables) > 1 else "")
