"""Promise 4 for a module's calls. A table's rows begin as ones, and are deleted one after another."""

import numpy as np

from testing.audit.history import History
from testing.audit.record import NEVER
from testing.audit.verdict import Verdict

ROWS, DELAY_S = 2048, 0.3


def check(history: History, verdict: Verdict) -> None:
    calls, deletions = history.of("module's call"), history.of("deletion under a module")
    for table in {call.data["watched"] for call in calls}:
        begun, gone = np.full(ROWS, NEVER), np.full(ROWS, NEVER)
        for it in (it for it in deletions if it.data["watched"] == table):
            begun[it.data["row"]], gone[it.data["row"]] = it.earliest, NEVER if it.error else it.latest
        for call in (it for it in calls if it.data["watched"] == table and it.error is None):
            is_served, how = np.unpackbits(call.data["served"]).astype(bool), call.data["name"]
            late = np.flatnonzero(is_served & (gone < call.earliest - 1.01 * DELAY_S))
            claim = f"no module serves a row D after its deletion, {how}"
            verdict.calls("4", claim, len(late) > 0, call, why=f"rows {late[:8]}")
            missing = np.flatnonzero(~is_served & (begun > call.latest))
            claim = f"a module serves each row until its deletion, {how}"
            verdict.calls("6", claim, len(missing) > 0, call, why=f"rows {missing[:8]}")
