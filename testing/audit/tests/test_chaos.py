"""A short run of the real thing: see `make chaos` for the long one."""

from pathlib import Path

from testing.audit import campaign
from testing.audit.verdict import PROMISES


def test_every_promise_holds_through_a_few_faults(tmp_path: Path) -> None:
    scenarios = [
        "lose_acknowledgements_then_fail_over",
        "strand_primary",
        "wipe_disk",
        "outage",
        "pause_worker",
    ]
    outcome = campaign.run_plan(campaign.Plan(tmp_path / "run", seed=0, scenarios=scenarios))
    assert not outcome.broken.total(), outcome.report
    assert all(outcome.checked[promise] for promise in PROMISES if promise != "10"), outcome.report
