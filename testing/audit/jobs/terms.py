"""Promise 11: a change of members loses only what a dead host held."""

from testing.audit.history import History
from testing.audit.jobs.members import HOST_TIMEOUT_S, WRITE_BOUND
from testing.audit.liveness import SLACK_S
from testing.audit.record import OPEN, Call
from testing.audit.verdict import Verdict


def check(history: History, verdict: Verdict) -> None:
    for call in history.of("flushed rows"):
        _counts(verdict, "`regroup` and `close` deliver every update once", call, lacking=0)
    for call in history.of("served rows"):
        if call.data["in_term"]:
            _counts(verdict, "a lookup lacks nothing of earlier terms", call, lacking=call.data["in_term"])
        else:
            _counts(verdict, "a term begins with fresh copies", call, lacking=0)
    for call in history.of("last rows"):
        _the_table_ends_exact(history, verdict, call)
    for call in history.of("alarm"):
        is_late = call.error is not None or call.seconds > HOST_TIMEOUT_S + SLACK_S
        verdict.calls("11", "every survivor misses a host after `host_timeout`", is_late, call)
    for call in history.of("new term", "leave"):
        verdict.calls("11", f"every {call.kind} succeeds", call.error is not None, call)


def _counts(verdict: Verdict, claim: str, call: Call, lacking: int) -> None:
    if call.error is None:
        found, steps = call.data["values"][:, call.data["seat"].column], call.data["steps"]
        is_wrong = found.max() > steps or found.min() < steps - lacking
        verdict.calls("11", claim, is_wrong, call, why=f"{found.min():g} to {found.max():g} of {steps} steps")


def _the_table_ends_exact(history: History, verdict: Verdict, last: Call) -> None:
    dead = {call.data["name"] for call in history.of("death")}
    steps = [call for call in history.of("counted step") if call.data["seat"].job == last.data["name"]]
    for who, column in {call.who: call.data["seat"].column for call in steps if not last.error}.items():
        accepted, unsure = (sum(c.who == who and c.error == error for c in steps) for error in (None, OPEN))
        found = last.data["values"][:, column]
        if who in dead:
            claim, least = (
                "a dead trainer loses at most S updates, and has none twice",
                accepted - WRITE_BOUND,
            )
        else:
            claim, least = "a trainer that lives has every update once", accepted
        why = f"{who} has {found.min():g} to {found.max():g} of {accepted} steps"
        verdict.calls("11", claim, found.min() < least or found.max() > accepted + unsure, last, why=why)
