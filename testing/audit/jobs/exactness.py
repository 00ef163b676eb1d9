"""Promise 10: a job against Adagrad written out in plain NumPy, and against a calm run of itself."""

from collections import defaultdict

import numpy as np

from testing.audit import oracle
from testing.audit.history import Array, History
from testing.audit.jobs.kinds import ADAGRAD_LR, ADAGRAD_START
from testing.audit.record import OPEN, Call, is_part_of
from testing.audit.verdict import Verdict

_ROUNDING = 2e-5
"""What f32 may differ from the reference by. A row's 10,000th step is still about 25 times as large."""


def check(history: History, verdict: Verdict) -> None:
    attempt = next(each for each in history.attempts if not each.calm)
    until = history.broken_at(attempt.name)
    # Once a job has been cut short it is no longer exact. Then only its earlier calls are judged.
    calls = [call for call in history.calls if call.who.startswith(attempt.name)]
    served = [call for call in calls if call.kind in ("lookup", "read") and not call.error]
    served = [call for call in served if call.latest < until]
    # A step raises once the one before it was refused. Only its lookup is excused, which trains nothing.
    refused = {(call.who, call.data.get("batch", -1)) for call in calls if call.error == "UpdatesLost"}
    served = [c for c in served if c.kind == "read" or (c.who, c.data.get("batch")) not in refused]
    # The hosts flush during such a lookup, and a `read` may show that before any of them has raised.
    last = [c.earliest for c in calls if c.kind == "lookup" and (c.who, c.data.get("batch")) in refused]
    served = [c for c in served if c.kind != "read" or c.latest < min(last, default=until)]
    if attempt.kind.oracle == "reference":
        steps = [call for call in calls if call.kind == "update" and call.error in (None, OPEN)]
        _against_the_reference(verdict, steps, served, attempt.kind.is_solo)
    if attempt.kind.is_repeated:
        _against_the_calm_run(history, verdict, [c for c in served if is_part_of(c.who, attempt.name)])
    for call in history.of("finish"):
        events = call.data["unrepeatable_events"]
        verdict.calls(
            "10", "a job that drains counts nothing unrepeatable", events > 0, call, why=f"{events}"
        )
    lookups = [call for call in calls if call.kind == "lookup" and not call.data.get("ended")]
    for call in calls:
        if call.error == "UpdatesLost" and call.earliest <= until:
            # The step's lookup may have waited for the refusal, and outlasted the spell. It does not raise.
            step = call.who, call.data.get("batch", -1)
            tries = [it for it in lookups if (it.who, it.data.get("batch")) == step]
            names_it = call.kind == "update" and "the cluster is full" in call.data.get("message", "")
            waits = [call, *tries] if names_it else [call]
            full = history.spells_without_room
            excused = any(
                it.earliest < wait.latest and wait.earliest < it.latest for it in full for wait in waits
            )
            verdict.calls("10", "only a full server cuts a job short", not excused, call)


class _Reference:
    """One process on the joint batch. It remembers each row at every version."""

    def __init__(self, dim: int) -> None:
        self.values = np.zeros((oracle.COUNTER_ROWS, dim))
        self.versions = np.zeros(oracle.COUNTER_ROWS, np.int64)
        self._squares = np.full_like(self.values, ADAGRAD_START)
        self.past = [[row.copy()] for row in self.values]

    def step(self, updates: list[Call]) -> None:
        rows = np.concatenate([call.data["rows"] for call in updates])
        sums = np.zeros_like(self.values)
        np.add.at(sums, rows, np.concatenate([call.data["gradients"] for call in updates]))
        self._squares += sums**2
        self.values -= ADAGRAD_LR * sums / (np.sqrt(self._squares) + 1e-10)
        for row in np.unique(rows):
            self.versions[row] += 1
            self.past[row].append(self.values[row].copy())


def _against_the_reference(verdict: Verdict, steps: list[Call], served: list[Call], is_solo: bool) -> None:
    updates, current = defaultdict(list), defaultdict(list)
    for call in steps:
        updates[call.data["batch"]].append(call)
    for call in served:  # A solo job's cache may hold steps that a read does not see.
        if call.kind == "lookup" or "last" in call.data or ("batch" in call.data and not is_solo):
            current[call.data["batch"]].append(call)
    reference = _Reference(dim=4)
    for batch in range(max([*updates, *current], default=-1) + 1):
        for call in current[batch]:
            rows = call.data["rows"]
            due, versions = reference.versions[rows], call.data["versions"]
            wrong = versions > due if is_solo and call.kind == "lookup" else versions != due
            claim = f"a {call.kind} gives what one process would on the joint batch"
            _compare(verdict, "10", claim, call, reference.values[rows], wrong, due)
        if updates[batch]:
            reference.step(updates[batch])
    for call in served:
        if call.kind == "read":
            rows, versions = call.data["rows"], call.data["versions"]
            due = np.minimum(versions, reference.versions[rows])
            expected = np.array([reference.past[row][at] for row, at in zip(rows, due, strict=True)])
            claim = "a read gives the optimizer's value at its version"
            _compare(verdict, "3", claim, call, expected, versions != due, due)


def _compare(
    verdict: Verdict, promise: str, claim: str, call: Call, expected: Array, wrong: Array, due: Array
) -> None:
    rows, values, versions = (call.data[name] for name in ("rows", "values", "versions"))
    wrong = wrong | ~(np.abs(values - expected) <= _ROUNDING).all(axis=1)
    i = int(wrong.argmax())
    why = ""
    if wrong[i]:
        why = (
            f"row {rows[i]} (id {oracle.ids(rows)[i]}) came at version {versions[i]} as {values[i]}; "
            f"the reference has {expected[i]} at version {due[i]}"
        )
    verdict.calls(promise, claim, bool(wrong[i]), call, why=why)


def _against_the_calm_run(history: History, verdict: Verdict, served: list[Call]) -> None:
    def key(call: Call) -> tuple[object, ...]:
        return call.who.removeprefix("calm-"), call.kind, call.data["batch"], "last" in call.data

    calm = [call for call in history.of("lookup", "read") if call.who.startswith("calm-") and not call.error]
    twins = {key(call): call for call in calm}
    for call in served:
        claim = f"a {call.kind} gives the same bits as in a calm run"
        if twin := twins.get(key(call)):
            why = f"values and versions have the digests {call.data['digest']}, not {twin.data['digest']}"
            verdict.calls("10", claim, call.data["digest"] != twin.data["digest"], twin, call, why=why)
        else:
            verdict.calls("10", claim, True, call, why="the calm run never made this call")
