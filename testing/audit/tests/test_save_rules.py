"""The rules for saves and versions acquit a lawful record, and convict it with any one thing wrong."""

from typing import Any

import numpy as np
import pytest

from testing.audit.history import History
from testing.audit.record import Call
from testing.audit.saves import rules
from testing.audit.verdict import Verdict


def ledger(step: int) -> Any:
    return np.full((2, 4), step)


def rows(*steps: int) -> Any:
    """Of two tables, with the least and the most that a group's rows hold."""
    return np.array([[ledger(min(steps)), ledger(max(steps))]] * 2)


def written(step: int, drain: bool = True) -> dict[str, Any]:
    least = ledger(step if drain else step - 6)
    return {"name": f"1:{step}", "step": step, "drain": drain, "ledger": ledger(step), "least": least}


LAWFUL: dict[str, tuple[str, dict[str, Any]]] = {
    "first save": ("save", written(0)),
    "save": ("save", written(10)),
    "its end": ("end of save", written(10) | {"number": 2}),
    "its end on rank 1": ("end of save", written(10) | {"number": 2, "rank": 1}),
    "its rows": ("saved rows", {"name": "1:10", "is_listed": True, "found": rows(10)}),
    "undrained save": ("save", written(20, drain=False)),
    "undrained rows": ("saved rows", {"name": "1:20", "is_listed": True, "found": rows(14, 20)}),
    "publish": ("publish", written(30)),
    "its number": ("end of publish", written(30) | {"number": 1}),
    "next publish": ("publish", written(40)),
    "next number": ("end of publish", written(40) | {"number": 2}),
    "dense answer": ("dense answer", written(30) | {"version": 1}),
    "first answer": ("rows answer", {"asked": None, "version": 2, "found": rows(40)}),
    "answer": ("rows answer", {"asked": 1, "version": 1, "found": rows(30)}),
    "kill": ("end of attempt", {}),
    "dying step": ("model's step", {"error": "HostMissing"}),
    "rows before": ("rows before", {"name": "ads", "found": rows(45)[0]}),
    "rows after": ("rows after", {"name": "ads", "found": rows(10)[0]}),
    "roll-back": ("roll back", written(10) | {"asked": None, "attempt": 2}),
    "restored rows": ("model's rows", {"ledger": ledger(10), "found": rows(10), "attempt": 2}),
}


def refuted(**changes: dict[str, Any]) -> list[str]:
    calls = []
    for now, (label, (kind, facts)) in enumerate(LAWFUL.items()):
        data: dict[str, Any] = {"model": "ads", "attempt": 1, "rank": 0, **facts, **changes.get(label, {})}
        calls.append(Call("someone", kind, now, now + 0.5, now, now + 0.5, data.pop("error", None), data))
    verdict = Verdict(history := History(calls))
    rules.check(history, verdict)
    return [rule.claim for rule in verdict.rules.values() if rule.broken]


def test_a_lawful_record_is_acquitted() -> None:
    assert not refuted()
    assert not refuted(answer={"error": "InferenceServerException", "status": "NOT_FOUND"})
    assert not refuted(**{"rows after": {"error": "Unavailable"}})


@pytest.mark.parametrize(
    ("label", "change", "claim"),
    [
        ("its rows", {"found": rows(10, 11)}, "the rows of its call's step"),
        ("its rows", {"found": rows(9, 10)}, "the rows of its call's step"),
        ("its rows", {"found": rows(10) * np.nan}, "the rows of its call's step"),
        ("its rows", {"error": "FileMissing"}, "a listed save can be read"),
        ("undrained rows", {"found": rows(13, 20)}, "lacks S steps at most"),
        ("its end", {"error": "Unavailable"}, "a save that failed is not listed"),
        ("its end on rank 1", {"error": "Unavailable"}, "the same outcome"),
        ("first save", {"error": "Unavailable"}, "fails the save"),
        ("roll-back", written(0), "or the latest"),
        ("roll-back", {"name": None}, "or the latest"),
        ("roll-back", {"asked": "1:0"}, "the save that it names"),
        ("roll-back", {"ledger": ledger(11)}, "the dense state"),
        ("restored rows", {"found": rows(10, 11)}, "every step counts once"),
        ("rows after", {"found": rows(10, 45)[0]}, "half rolled back"),
        ("next number", {"number": 1}, "a number stands for one version"),
        ("dense answer", {"ledger": ledger(31)}, "the dense weights"),
        ("dense answer", {"step": 29}, "its version's step"),
        ("answer", {"found": rows(30, 40)}, "all rows of an answer"),
        ("answer", {"version": 2, "found": rows(40)}, "the version asked for"),
        ("answer", {"error": "InferenceServerException", "status": "UNAVAILABLE"}, "readers answer"),
    ],
)
def test_a_doctored_record_is_convicted(label: str, change: dict[str, Any], claim: str) -> None:
    assert any(claim in it for it in refuted(**{label: change}))
