"""Promises 1 and 2 on a lossy wire, for a job that cannot be repeated, so that no calm run can judge it.

Under SGD at rate 1 each occurrence of an id adds 1 to all its floats, give or take the wire's rounding. Most
ids are rare, and in those one gradient that is lost, repeated or given to another row stands out.
"""

import numpy as np

from testing.audit.history import Array, History
from testing.audit.record import OPEN
from testing.audit.verdict import Verdict

_ERROR = 8 * 0.025
"""Eight times the documented error of one gradient of 16 floats. Errors add up as their root."""


def check(history: History, verdict: Verdict) -> None:
    for read in history.of("tally"):
        if read.error or read.latest >= history.ends:
            continue
        (least, fewest_updates), (most, most_updates) = (
            _made(history, drained=True),
            _made(history, drained=False),
        )
        low, high = read.data["extremes"]
        error = _ERROR * np.sqrt(most)
        for promise, claim, broken in [
            ("1", "a row holds its drained gradients, to rounding", ~(low >= least - error)),
            ("2", "a row holds no more than its gradients, to rounding", high > most + error),
        ]:
            i = int(broken.argmax())
            why = f"row {i} holds {low[i]:.3f} to {high[i]:.3f}, for {least[i]} to {most[i]} occurrences"
            verdict.calls(promise, claim, bool(broken[i]), read, why=why)
        updates = read.data["updates"]
        why = f"it counts {updates}, and not {fewest_updates} to {most_updates}"
        broken = not fewest_updates <= updates <= most_updates
        verdict.calls("2", "the table counts each update once", broken, read, why=why)


def _made(history: History, drained: bool) -> tuple[Array, int]:
    """Each row's occurrences and the number of updates, in all steps or in those that are surely saved."""
    attempt = history.attempts[0]
    occurrences, updates = np.zeros(attempt.rows, np.int64), 0
    for place in attempt.places:
        who = attempt.who(*place)
        calls = [(index, call) for index, call in enumerate(history.calls) if call.who == who]
        if drained:
            flushes = [index for index, call in calls if call.kind == "flush" and not call.error]
            calls = [it for it in calls if it[0] < min(max(flushes, default=-1), history.flushed_until(who))]
        for _, call in calls:
            if call.kind == "update" and call.error in (None, OPEN):
                rows, counts = np.unique(attempt.batch(place, call.data["batch"]), return_counts=True)
                occurrences[rows] += counts
                updates += len(rows)
    return occurrences, updates
