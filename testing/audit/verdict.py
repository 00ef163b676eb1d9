"""Counts what each rule examined, keeps its first counter-example, and sums up by promise."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from testing.audit import oracle
from testing.audit.history import Array, History, Served
from testing.audit.record import Call

PROMISES = {
    "1": "saved means saved",
    "2": "exactly once",
    "3": "never half-applied",
    "4": "read bound",
    "5": "write bound",
    "6": "block or fail",
    "7": "versions only rise",
    "8": "checkpoints",
    "9": "nobody waits for a stranger",
    "10": "exact and repeatable",
    "11": "a change of members",
    "V": "a version is of one step",
    "R": "recovers unaided",
}


@dataclass
class Rule:
    promise: str
    claim: str
    job: str
    checked: int = 0
    broken: int = 0
    example: str = ""
    example_time: float = float("inf")


class Verdict:
    """The outcome of checking one history."""

    def __init__(self, history: History) -> None:
        self._history = history
        self.rules: dict[tuple[str, str], Rule] = {}
        self._subject = ""

    def about(self, job: str, history: History) -> "Verdict":
        """A verdict on one of a job's tables, whose findings are added to this one's."""
        part = Verdict(history)
        part.rules, part._subject = self.rules, job
        return part

    def calls(self, promise: str, claim: str, broken: bool, *calls: Call, why: str = "") -> None:
        """Notes one test of `claim`. The last of `calls` is the one on trial."""
        rule = self._rule(promise, claim, checked=1, broken=int(broken))
        if broken:
            self._offer(rule, list(calls), why)

    def rows(
        self,
        promise: str,
        claim: str,
        served: Served,
        broken: Array,
        why: Callable[[int], str],
        witness: Array | None = None,
    ) -> None:
        """Notes a test of `claim` on each entry of `served`, against the call in `witness`."""
        rule = self._rule(promise, claim, checked=len(broken), broken=int(broken.sum()))
        if not broken.any():
            return
        i = int(np.where(broken, served.latest, np.inf).argmin())
        indices = [served.call[i]]
        if witness is not None and witness[i] >= 0:
            indices.insert(0, witness[i])
        row = served.row[i : i + 1]
        counts = " ".join(f"{count:g}" for count in served.counts[i])
        shown = f"row {row[0]} (id {oracle.ids(row)[0]}) came at version {served.version[i]}"
        calls = [self._history.calls[index] for index in indices]
        self._offer(rule, calls, f"{shown} with counts [{counts}]\n{why(i)}")

    def total(self, promise: str) -> tuple[int, int]:
        """How many tests a promise met, and how many it failed."""
        rules = [rule for rule in self.rules.values() if rule.promise == promise]
        return sum(rule.checked for rule in rules), sum(rule.broken for rule in rules)

    @property
    def broken(self) -> set[str]:
        return {rule.promise for rule in self.rules.values() if rule.broken}

    def __str__(self) -> str:
        lines = []
        for promise in PROMISES:
            lines.append(headline(promise, *self.total(promise)))
            for rule in self.rules.values():
                if rule.promise == promise and rule.broken:
                    lines.append(f"     refuted {rule.broken:,} times: {rule.claim}")
                    lines += [f"       {line}" for line in rule.example.splitlines()]
        return "\n".join(lines)

    def every_rule(self) -> str:
        """How often each rule was tested and refuted, so that one that tests nothing shows."""
        rules = sorted(self.rules.values(), key=lambda rule: (rule.job, list(PROMISES).index(rule.promise)))
        return "".join(f"{r.promise:>2} {r.checked:>11,} {r.broken:>9,}  {r.claim}\n" for r in rules)

    def _rule(self, promise: str, claim: str, checked: int, broken: int) -> Rule:
        claim = f"{claim} (job {self._subject})" if self._subject else claim
        rule = self.rules.setdefault((promise, claim), Rule(promise, claim, self._subject))
        rule.checked += checked
        rule.broken += broken
        return rule

    def _offer(self, rule: Rule, calls: list[Call], why: str) -> None:
        """Keeps the earliest example, since later ones are often its echoes."""
        time = calls[-1].latest
        if time < rule.example_time:
            faults = [fault for fault in self._history.of("fault") if fault.earliest < time]
            context = [f"last fault: {faults[-1]}"] if faults else []
            rule.example_time = time
            rule.example = "\n".join([*map(str, calls), *filter(None, [why]), *context])


def headline(promise: str, checked: int, broken: int) -> str:
    outcome = "VIOLATED" if broken else "held" if checked else "untested"
    return f" {promise:>2}  {PROMISES[promise]:<28} {outcome:<9} {checked:>13,} checks"
