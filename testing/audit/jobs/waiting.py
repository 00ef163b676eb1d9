"""Promise 9 inside a job: what its trainers are told when one of them is missing."""

import re

from testing.audit.history import History
from testing.audit.record import GAVE_UP, Call, is_part_of
from testing.audit.verdict import Verdict


def check(history: History, verdict: Verdict) -> None:
    calls = [call for call in history.of("lookup", "read", "update", "flush") if call.who in history.settings]
    for absence in history.of("absence"):
        job, (host, trainer) = absence.data["worker"], absence.data["place"]
        # A trainer that was killed has made its last call, and one that is paused makes none.
        during = [
            c for c in calls if is_part_of(c.who, job) and absence.earliest < c.earliest < absence.latest
        ]
        for call in during:
            on_that_host = history.settings[call.who]["place"][0] == host
            if absence.data["trouble"] == "kill_trainer" and on_that_host:
                claim = "nobody on its host waits for a dead trainer"
                verdict.calls("9", claim, call.error in GAVE_UP, absence, call)
            elif call.error in GAVE_UP and call.latest < absence.latest:
                if not on_that_host:
                    _names(verdict, absence, call, "host", host)
                elif trainer is not None:
                    _names(verdict, absence, call, "trainer", trainer)


def _names(verdict: Verdict, absence: Call, call: Call, what: str, number: int) -> None:
    named = re.search(rf"{what}s? \[?(\d+(,|,? and) )*{number}\b", call.data["message"])
    claim = f"a timeout names the {what} that is missing"
    verdict.calls("9", claim, not named, absence, call, why=f"{what} {number} was")
