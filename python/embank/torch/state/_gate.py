"""The one check that every save or copy of a model passes: no host still holds gradients of its steps."""

from __future__ import annotations

import time
import warnings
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
    A dead host will not deliver, so this warns of it and returns.

    Raises:
        WeightError: The job is open, and has to be drained.
        Unavailable: A host has not delivered in time.
    """
    for client in dict.fromkeys(it.client for it in tables) if needs_held_gradients() else ():
        _require_of_one_client([it for it in tables if it.client is client])


def _require_of_one_client(tables: Sequence[Table]) -> None:
    awaited, undrained = list[Peers](), list[Peers]()
    for job in dict.fromkeys(it.job for it in tables if it.job and _holders.is_undrained(it.job)):
        settle(job)
        if job._flushed_at == job.next_step:
            awaited.append(Peers.of(job))
        else:  # A host that has yet to regroup is still in an earlier term.
            undrained.append(Peers.of(job)._replace(of_all_terms=True))
    for job in dict.fromkeys(it.job for it in tables if it.job):
        _holders.forget_earlier_terms(job)
    awaited += _holders.left_behind(tables)
    deadline = time.monotonic() + tables[0].client._options["timeout"]
    while (undrained or awaited) and (found := _holders.find(tables, undrained + awaited)):
        living = {peers: its for peers in found if (its := [it for it in found[peers] if not it.is_dead])}
        if not living:
            return warnings.warn(_describe_loss(tables, found), RuntimeWarning, stacklevel=2)
        if refused := [it for it in undrained if any(h.job_id for h in living.get(it, ()))]:
            raise WeightError(
                f"the hosts of the job {refused[0].job!r} hold gradients of {_names(tables)}, which a copy "
                f"would lack. Call optimizer.drain() on every rank first. {_WITHOUT_THEM}"
            )
        if time.monotonic() > deadline:
            raise embank.Unavailable(_describe(tables, living))
        time.sleep(_POLL_SECONDS)


def settle(job: Job) -> None:
    """Waits for the round of this host's last step, as a read does."""
    try:
        job._native.settle()
    except embank.HostMissing:
        if job._on_host_missing is None:
            raise
        job._on_host_missing()
        job._native.settle()  # Its own part of that round is only now sent without the others'.


def _describe(tables: Sequence[Table], found: Mapping[Peers, list[Holder]]) -> str:
    peers, holders = next(iter(found.items()))
    who = _who(holders)
    return (
        f"the job {peers.job!r} was not drained, and {who} of it still holds gradients of {_names(tables)}, "
        "which this save or copy would lack. Repeat it once that host has closed the job, or its process has "
        f"ended. Next time, drain on every host before you close the job. {_WITHOUT_THEM}"
    )


def _describe_loss(tables: Sequence[Table], found: Mapping[Peers, list[Holder]]) -> str:
    peers, holders = next(iter(found.items()))
    return (
        f"this save or copy lacks the gradients of {_names(tables)} that {_who(holders)} of the job "
        f"{peers.job!r} held when it died or fell silent. They are of its last steps, at most `write_bound`."
    )


def _who(holders: Sequence[Holder]) -> str:
    hosts = sorted({it.seat[1] for it in holders if it.seat})
    return f"host {', '.join(map(str, hosts))}" if hosts else "another host"


def _names(tables: Sequence[Table]) -> str:
    return f"the table {tables[0].name!r}" + (" or the model's others" if len(tables) > 1 else "")
