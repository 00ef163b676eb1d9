"""Runs sandboxes, side by side if asked, and judges their records."""

import os
import pickle
import re
import shutil
import subprocess
import sys
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field, replace
from pathlib import Path

import numpy as np

from testing.audit import fleeting, forgetting, hosts, large, liveness, record, remote, safety, timeline
from testing.audit.history import History, by_table
from testing.audit.jobs import counting, exactness, tally, terms, waiting, windows
from testing.audit.jobs.kinds import KINDS
from testing.audit.modules import rules as module_rules
from testing.audit.plan import Plan
from testing.audit.saves import rules as save_rules
from testing.audit.verdict import PROMISES, Verdict, headline

PLANTED = {
    "no-wait-for-backup": ("1", ["strand_primary_amid_flushes", "wipe_disk"]),
    "no-fencing": (
        "1",
        ["strand_primary", "depose_primary_in_secret", "wake_deposed_primary", "depose_primary_amid_flushes"],
    ),
    "no-dedup": ("2", ["lose_acknowledgements", "lose_acknowledgements_then_fail_over"]),
    "half-applied-push": ("3", ["kill_server", "wipe_disk"]),
    "ignores-clock": ("4", ["pause_worker"]),
    "stale-after-read-delay": ("4", ["strand_primary", "isolate_worker"]),
    "in-flight-uncounted": ("5", ["isolate_worker"] * 3),
    "default-row-on-timeout": ("6", ["outage"]),
    "own-gradient-twice": ("7", ["lose_acknowledgements"]),
    "version-falls": ("7", ["lose_acknowledgements", "kill_server"]),
    "checkpoint-misses-rows": ("8", []),
    "replays-over-newer-rows": ("2", ["power_cut_after_logs_were_trimmed"] * 4),
    "waits-for-slow-worker": ("9", ["pause_worker"]),
    "trusts-stored-map": ("R", ["roll_back_map_in_power_cut"]),
    "removed-row-returns": ("2", ["power_cut_after_logs_were_trimmed"] * 4),
    "copy-outlives-term": ("11", ["change_members"]),
    "term-ends-unflushed": ("11", ["change_members"]),
}
"""Each deliberate bug of a `planted` build, the promise that it breaks, and scenarios that show it."""

PLANTED_IN_JOBS = {
    "no-dedup:free": ("2", ["lose_acknowledgements", "lose_acknowledgements_then_fail_over"]),
    # Here a part that is taken twice nearly always ends the job before it can be applied.
    "no-dedup:leased": ("6", ["lose_acknowledgements", "kill_amid_failover:leased"] * 2),
    "acknowledged-but-dropped:free": ("1", ["pause_host:free"]),
    "half-applied-push:exact": ("3", []),
    "joint-step-drops-gradient:solo": ("10", []),
    "in-flight-uncounted:joint": ("5", ["isolate_host:joint"] * 2),
    "joint-step-ignores-bound:joint": ("5", ["isolate_host:joint"] * 2),
    "plain-push-leaves-twin:leased": ("2", ["kill_beside_lingerer:leased"] * 2),
    "lookup-overtakes-step:exact": ("10", []),
    "peek-sees-last-parts:repeatable": ("10", ["lose_acknowledgements", "lose_packets", "kill_server"] * 2),
    "round-in-arrival-order:repeatable": ("10", []),
    "serves-early-rows:free": (
        "4",
        ["pause_host:free", "pause_trainer:free", "isolate_host:free", *["linger:free"] * 2],
    ),
    "waits-for-dead-trainer:leased": ("9", ["kill_trainer:leased"]),
    "waits-for-slow-worker:free": ("9", ["pause_host:free"]),
    "round-in-arrival-order:admitting": ("10", []),
    "acknowledged-but-dropped:rough": ("1", ["kill_server"]),
    "no-dedup:rough": ("2", ["lose_acknowledgements", "lose_acknowledgements_then_fail_over"]),
    "acknowledged-but-dropped:large": ("1", ["kill_server"]),
    "sums-beside-move:windowed_counts": ("2", ["kill_server"]),
    # Only under fixed leases do its rows hold sums for long, and the third attempt's table has those.
    "hot-row-keeps-earlier-sums:windowed_counts": ("1", ["kill_trainer:windowed_counts"] * 2),
    "answer-used-on-arrival:windowed": ("10", ["fail_over_amid_entering:windowed"]),
}
"""The same for bugs that the records of one job must show, whatever the other workers' do."""

PLANTED_IN_RETENTION = {
    "checkpoint-keeps-removed-rows:fleeting": ("8", ["kill_server"]),
    "copy-outlives-row:fleeting": ("4", ["kill_server"]),
    "no-dedup:fleeting": ("2", ["lose_acknowledgements", "lose_acknowledgements_then_fail_over"]),
    "removed-row-loses-version:fleeting": ("7", ["kill_server"]),
    "acknowledged-but-dropped:fleeting": ("1", ["kill_server"]),
    "acknowledged-but-dropped:fading": ("1", ["kill_server"]),
    "checkpoint-keeps-removed-rows:fading": ("8", ["kill_server"]),
    "copy-outlives-row:fading": ("4", ["pause_worker"] * 6),
    "copy-outlives-row:fading_free": ("4", ["pause_worker"] * 6),
    "removed-row-loses-version:fading": ("7", ["kill_server"]),
    "no-dedup:fading_free": ("2", ["lose_acknowledgements", "lose_acknowledgements_then_fail_over"]),
    "checkpoint-keeps-removed-rows:fleeting deltas": ("2", ["kill_server"]),
    "acknowledged-but-dropped:deltas": ("1", ["kill_server"]),
    "delta-misses-rows:deltas": ("1", ["kill_server"]),
    "reader-keeps-removed-rows:fleeting deltas": ("2", ["kill_server"]),
}
"""The same for the tables whose rows come and go, and for the readers of deltas."""

PLANTED_IN_SAVES = {
    "checkpoint-misses-rows:saves": ("8", ["fail_amid_saves"]),
    "restore-skips-rows:saves": ("8", ["fail_amid_roll_backs"]),
    "loaded-row-looks-unchanged:saves": ("V", ["fail_amid_roll_backs"]),
    "reader-mixes-versions:saves": ("V", ["fail_amid_saves"]),
    # The product's own checks notice this, so it shows as calls that fail.
    "drain-leaves-rows:saves": ("8", ["fail_amid_saves"]),
}
"""The same for the job that saves, rolls back and publishes."""

ALL_PLANTED = PLANTED | PLANTED_IN_JOBS | PLANTED_IN_RETENTION | PLANTED_IN_SAVES

_SECONDS_PER_SCENARIO = 200


@dataclass
class Outcome:
    """What is left of a verdict once its history has been let go."""

    report: str = ""
    checked: Counter[str] = field(default_factory=Counter)
    broken: Counter[str] = field(default_factory=Counter)
    checked_in: Counter[tuple[str, str]] = field(default_factory=Counter)
    """By job and promise. The workers that declare nothing count as the job ""."""
    broken_in: Counter[tuple[str, str]] = field(default_factory=Counter)
    faults: Counter[str] = field(default_factory=Counter)
    amid: Counter[str] = field(default_factory=Counter)
    recoveries_s: list[float] = field(default_factory=list)
    losses_reported: int = 0
    trainers_that_only_read: int = 0

    def add(self, other: "Outcome") -> None:
        self.checked += other.checked
        self.broken += other.broken
        self.checked_in += other.checked_in
        self.broken_in += other.broken_in
        self.faults += other.faults
        self.amid += other.amid
        self.recoveries_s += other.recoveries_s
        self.losses_reported += other.losses_reported
        self.trainers_that_only_read += other.trainers_that_only_read

    def summary(self) -> str:
        kinds = ", ".join(f"{count} {kind}" for kind, count in self.faults.most_common())
        amid = ", ".join(f"{count} amid {what}" for what, count in sorted(self.amid.items()))
        waits = self.recoveries_s or [0.0]
        return (
            f"  {self.faults.total()} faults: {kinds}; {amid or 'none amid other work'}\n"
            f"  full redundancy {np.median(waits):.1f} s after healing, {max(waits):.1f} s at worst; "
            f"{self.losses_reported} workers reported lost updates; "
            f"{self.trainers_that_only_read} trainers found no free column, and only read"
        )


def verdict_on(histories: dict[str | None, History]) -> Verdict:
    verdict = Verdict(histories[None])
    for table, history in histories.items():
        if table is None:
            safety.check(history, verdict)
            liveness.check(history, verdict)
            terms.check(history, verdict)
            safety.check_deltas(history, verdict.about("deltas", history))
            save_rules.check(history, verdict.about("saves", history))
            module_rules.check(history, verdict.about("modules", history))
            continue
        kind = history.attempts[0].kind if history.attempts else None
        part = verdict.about(history.attempts[0].job if kind else table, history)
        if table == fleeting.TABLE:
            forgetting.check_deltas(history, verdict.about("fleeting deltas", history))
        if table == fleeting.TABLE or (kind and kind.forgets):
            rules = [forgetting.check, liveness.check_calls, liveness.losses_have_a_cause]
        elif not kind:
            rules = [safety.check_twins, liveness.check_any_client, liveness.losses_have_a_cause]
        elif kind.oracle in ("counts", "tally"):
            own = counting.check if kind.oracle == "counts" else tally.check
            rules = [own, liveness.check_any_client, liveness.losses_have_a_cause]
        else:
            rules = [exactness.check, liveness.check_any_client]
        if kind and kind.in_windows:
            rules.append(windows.check)
        for check in [*rules, waiting.check]:
            check(history, part)
    return verdict


def judge(directory: Path) -> Outcome:
    """Checks the records under `directory`, and leaves the verdict and a timeline beside them."""
    calls = remote.with_listed_faults(record.load(directory), directory)
    histories = by_table(calls)
    history, verdict = histories[None], verdict_on(histories)
    outcome = Outcome(
        faults=Counter(call.data["fault"] for call in history.of("fault")),
        amid=_faults_amid_other_work(history),
        recoveries_s=[call.seconds for call in history.of("recovery") if call.error is None],
        losses_reported=len({call.who for call in calls if call.error == "UpdatesLost"}),
        trainers_that_only_read=len(history.of("no column")),
    )
    for promise in PROMISES:
        outcome.checked[promise], outcome.broken[promise] = verdict.total(promise)
    for rule in verdict.rules.values():
        outcome.checked_in[rule.job, rule.promise] += rule.checked
        outcome.broken_in[rule.job, rule.promise] += rule.broken
    finishes = [call for call in calls if call.kind == "finish" and call.who.endswith("trainer0")]
    counters = "".join(f"{call.who}: {call.data}\n" for call in finishes)
    (directory / "coverage.txt").write_text(verdict.every_rule() + counters)
    outcome.report = f"{directory}\n{verdict}\n{outcome.summary()}"
    (directory / "verdict.txt").write_text(outcome.report + "\n")
    events = [call for call in history.calls if call.who == "operator"]
    (directory / "events.txt").write_text("".join(f"{call}\n" for call in events))
    timeline.draw(history, directory.name, directory / "timeline.png")
    return outcome


def _faults_amid_other_work(history: History) -> Counter[str]:
    amid = Counter(call.data["name"] for call in history.of("copying"))
    starts = [fault.earliest for fault in history.of("fault")]
    for call in history.of("checkpoint", "restore", "save", "end of save", "end of publish", "roll back"):
        if not call.data.get("rank") and call.error != record.OPEN:
            what = call.kind.removeprefix("end of ")
            amid[f"a {what}"] += sum(call.earliest < start < call.latest for start in starts)
    return +amid


def run_plan(plan: Plan) -> Outcome:
    """Runs and judges one plan. Records are kept only if they hold a surprise."""
    shutil.rmtree(plan.out, ignore_errors=True)
    plan.out.mkdir(parents=True)
    (plan.out / "plan.pickle").write_bytes(pickle.dumps(replace(plan, out=plan.out.resolve())))
    command = [sys.executable, "-m", "testing.audit", "sandbox", str(plan.out.resolve())]
    environment = (
        os.environ | {"PATH": hosts.PATH} | ({"EMBANK_PLANTED": plan.planted} if plan.planted else {})
    )
    with (plan.out / "operator.log").open("w") as log:
        subprocess.run(
            hosts.sandboxed(command),
            cwd=Path(__file__).parents[2],
            env=environment,
            stdout=log,
            stderr=log,
            timeout=_SECONDS_PER_SCENARIO * (len(plan.scenarios) + 3),
            check=False,  # The record tells how it ended.
        )
    if not any(plan.out.glob("*.record")):
        raise RuntimeError(f"the run did not start:\n{(plan.out / 'operator.log').read_text()}")
    outcome = judge(plan.out)
    if bool(outcome.broken.total()) == bool(plan.planted):
        for path in plan.out.glob("*.record"):
            path.unlink()
    return outcome


def chaos(plans: Sequence[Plan], jobs: int) -> bool:
    """Whether every promise held in every run."""
    total = Outcome()
    with ProcessPoolExecutor(jobs) as pool:
        for outcome in pool.map(run_plan, plans):
            print(outcome.report, flush=True)
            total.add(outcome)
    if len(plans) > 1:
        print(f"all {len(plans)} runs")
        for promise in PROMISES:
            print(headline(promise, total.checked[promise], total.broken[promise]))
        print(total.summary())
    return not total.broken.total()


def plan_for(out: Path, bug: str) -> tuple[Plan, str, str]:
    """How to show a planted bug; and the job whose records must refute a promise, and that promise."""
    (name, _, job), (promise, scenarios) = bug.partition(":"), ALL_PLANTED[bug]
    plan = Plan(out / re.sub("[: ]", "-", bug), 0, scenarios, planted=name)
    if name == "removed-row-returns":
        return replace(plan, retention=True), job, promise
    if job == large.TABLE:
        return replace(plan, large_rows=1 << 20), job, promise
    return (
        replace(plan, jobs=[job] if job in KINDS else [], retention=job not in ["", "saves", *KINDS]),
        job,
        promise,
    )


def planted(out: Path, bugs: Sequence[str], jobs: int) -> bool:
    """Whether each bug was caught as a violation of the promise that it breaks."""
    trials = [plan_for(out, bug) for bug in bugs]
    caught = []
    with ProcessPoolExecutor(jobs) as pool:
        outcomes = pool.map(run_plan, [plan for plan, _, _ in trials])
        for bug, (_, job, promise), outcome in zip(bugs, trials, outcomes, strict=True):
            caught.append(outcome.broken_in[job, promise] > 0)
            refuted = " ".join(each for each in PROMISES if outcome.broken_in[job, each]) or "nothing"
            word = "caught" if caught[-1] else "MISSED"
            print(f"{bug:<34} breaks {promise:<2}  {word}; refuted: {refuted}", flush=True)
    return all(caught)
