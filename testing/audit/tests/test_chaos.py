"""A short run of the real thing: see `make chaos` for the long one."""

from dataclasses import replace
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
        "change_members",
    ]
    outcome = campaign.run_plan(Plan(tmp_path / "run", seed=0, scenarios=scenarios))
    assert not outcome.broken.total(), outcome.report
    assert all(outcome.checked[promise] for promise in PROMISES if promise not in ("10", "V")), outcome.report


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
        ("round-in-arrival-order", "10", ["repeatable", "admitting"], []),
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
    assert all(outcome.checked_in["fleeting", promise] for promise in "12345678"), outcome.report
    assert all(outcome.checked_in[each, "1"] for each in ("deltas", "fleeting deltas")), outcome.report


def test_a_restore_that_brings_removed_rows_back_is_noticed(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    assert PLANTED_BUILD.exists(), "run `make planted` first"
    monkeypatch.setenv("PYTHONPATH", str(PLANTED_BUILD))
    plan, table, promise = campaign.plan_for(tmp_path, "checkpoint-keeps-removed-rows:fleeting")
    outcome = campaign.run_plan(plan)
    assert outcome.broken_in[table, promise], outcome.report
    assert outcome.broken_in["fleeting deltas", "2"], outcome.report


def test_every_promise_holds_under_tls_for_jobs_with_a_retention_or_a_lossy_wire(tmp_path: Path) -> None:
    promises = {"fading": "1 2 4 5 7 8", "fading_free": "1 2 4 5 7 8", "admitting": "10", "rough": "1 2"}
    scenarios = ["lose_acknowledgements_then_fail_over", "fail_over_on_lossy_links", "kill_trainer:rough"]
    plan = Plan(tmp_path / "run", 3, scenarios, jobs=list(promises))
    outcome = campaign.run_plan(plan)
    assert plan.is_secured and not outcome.broken.total(), outcome.report
    assert all(outcome.checked_in[job, p] for job, each in promises.items() for p in each.split())


def test_every_promise_holds_at_full_load_when_memory_links_or_the_map_give_out(tmp_path: Path) -> None:
    scenarios = ["congest_links", "roll_back_map_in_power_cut", "fill_memory"]
    outcome = campaign.run_plan(Plan(tmp_path / "run", 0, scenarios, large_rows=1 << 17))
    assert not outcome.broken.total(), outcome.report
    assert all(outcome.checked_in["large", promise] for promise in "12345678"), outcome.report


@pytest.mark.parametrize(
    ("plan", "promise", "subjects"),
    [
        (
            Plan(
                Path(),
                0,
                [],
                planted="acknowledged-but-dropped",
                jobs=["fading", "rough"],
                retention=True,
                large_rows=1 << 16,
            ),
            "1",
            ["fading", "rough", "fleeting", "deltas", "large"],
        ),
        (
            Plan(Path(), 0, ["pause_worker"] * 6, planted="copy-outlives-row", jobs=["fading"]),
            "4",
            ["fading"],
        ),
        (Plan(Path(), 0, ["roll_back_map_in_power_cut"], planted="trusts-stored-map"), "R", [""]),
    ],
    ids=["a lost push", "a copy of a removed row", "an old map"],
)
def test_a_planted_bug_is_noticed_in_the_other_tables(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, plan: Plan, promise: str, subjects: list[str]
) -> None:
    assert PLANTED_BUILD.exists(), "run `make planted` first"
    monkeypatch.setenv("PYTHONPATH", str(PLANTED_BUILD))
    outcome = campaign.run_plan(replace(plan, out=tmp_path / "run"))
    assert all(outcome.broken_in[subject, promise] for subject in subjects), outcome.report


def test_no_module_serves_a_deleted_row_in_an_evaluation_or_a_slow_forward_pass(tmp_path: Path) -> None:
    outcome = campaign.run_plan(Plan(tmp_path / "run", 0, ["delete_under_modules"]))
    assert not outcome.broken.total(), outcome.report
    assert outcome.checked_in["modules", "4"], outcome.report
