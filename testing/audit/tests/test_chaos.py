"""A short run of the real thing: see `make chaos` for the long one."""

from pathlib import Path

import pytest

from testing.audit import campaign
from testing.audit.plan import Plan
from testing.audit.verdict import PROMISES

PLANTED_BUILD = Path(__file__).parents[3] / "target" / "planted"


def test_every_promise_holds_through_a_few_faults(tmp_path: Path) -> None:
    scenarios = [
        "lose_acknowledgements_then_fail_over",
        "strand_primary",
        "wipe_disk",
        "outage",
        "pause_worker",
    ]
    outcome = campaign.run_plan(Plan(tmp_path / "run", seed=0, scenarios=scenarios))
    assert not outcome.broken.total(), outcome.report
    assert all(outcome.checked[promise] for promise in PROMISES if promise != "10"), outcome.report


@pytest.mark.parametrize(
    ("promises", "scenarios"),
    [
        (
            {"leased": "1 2 3 4 5 6 7 8 9", "free": "1 2 3 4 5 6 7 8 9", "joint": "1 2 3 4 5 6 7 8 9"},
            ["strand_primary", "kill_trainer:leased", "pause_host:free", "kill_agent:joint"],
        ),
        (
            {"exact": "3 6 9 10", "repeatable": "6 9 10", "solo": "3 6 9 10"},
            ["wipe_disk", "pause_host:exact"],
        ),
    ],
    ids=["counting", "exact"],
)
def test_every_promise_holds_for_jobs(tmp_path: Path, promises: dict[str, str], scenarios: list[str]) -> None:
    scenarios = ["lose_acknowledgements_then_fail_over", *scenarios]
    outcome = campaign.run_plan(Plan(tmp_path / "run", 0, scenarios, jobs=list(promises)))
    assert not outcome.broken.total(), outcome.report
    untested = [
        (job, p) for job, each in promises.items() for p in each.split() if not outcome.checked_in[job, p]
    ]
    assert not untested


@pytest.mark.parametrize(
    ("bug", "promise", "jobs", "scenarios"),
    [
        ("acknowledged-but-dropped", "1", ["", "leased", "free", "joint"], ["kill_server"]),
        ("waits-for-slow-worker", "9", ["free"], ["pause_host:free"]),
        ("joint-step-drops-gradient", "10", ["exact", "solo"], []),
        ("round-in-arrival-order", "10", ["repeatable"], []),
    ],
)
def test_a_planted_bug_is_noticed_in_each_kind_of_job(
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    bug: str,
    promise: str,
    jobs: list[str],
    scenarios: list[str],
) -> None:
    """The job "" stands for the workers that declare nothing."""
    assert PLANTED_BUILD.exists(), "run `make planted` first"
    monkeypatch.setenv("PYTHONPATH", str(PLANTED_BUILD))
    plan = Plan(tmp_path / "run", 0, scenarios, planted=bug, jobs=[job for job in jobs if job])
    outcome = campaign.run_plan(plan)
    assert all(outcome.broken_in[job, promise] for job in jobs), outcome.report


def test_every_promise_holds_while_rows_come_and_go(tmp_path: Path) -> None:
    scenarios = ["lose_acknowledgements_then_fail_over", "wipe_disk", "fault_during_checkpoint"]
    outcome = campaign.run_plan(Plan(tmp_path / "run", 0, scenarios, retention=True))
    assert not outcome.broken.total(), outcome.report
    assert all(outcome.checked_in["fleeting", promise] for promise in "2478"), outcome.report


def test_a_restore_that_brings_removed_rows_back_is_noticed(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    assert PLANTED_BUILD.exists(), "run `make planted` first"
    monkeypatch.setenv("PYTHONPATH", str(PLANTED_BUILD))
    plan, table, promise = campaign.plan_for(tmp_path, "checkpoint-keeps-removed-rows:fleeting")
    outcome = campaign.run_plan(plan)
    assert outcome.broken_in[table, promise], outcome.report
