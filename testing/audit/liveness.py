"""Tries to refute the promises about waiting and failing: `flush_interval`, 6, 9, restores and recovery.

These depend on what was broken when, which the operator's record tells. An *episode* runs from its
first fault until full redundancy is back; outside episodes the cluster is calm.
"""

import numpy as np

from testing.audit.history import Array, History, Updates
from testing.audit.record import GAVE_UP, NEVER, OPEN, Call, is_part_of
from testing.audit.safety import holds_at_least
from testing.audit.verdict import Verdict

SLACK_S = 2.5
"""How late a timer may fire, or a healthy call return, on a busy machine."""

_CLIENT_CALLS = (
    *("lookup", "prefetch", "update", "flush", "read"),
    *("bulk lookup", "bulk update", "bulk read"),
)


def check(history: History, verdict: Verdict) -> None:
    check_any_client(history, verdict)
    losses_have_a_cause(history, verdict)
    for call in history.of("congestion"):
        alarms = call.data.get("alarms")
        verdict.calls("R", "a congested link is not taken for a failure", bool(alarms), call, why=f"{alarms}")
    for call in history.of("dig"):
        for promise, claim, rows in [
            ("2", "a deleted row never returns", call.data.get("returned", [])),
            ("1", "a row stays until it is deleted", call.data.get("vanished", [])),
        ]:
            verdict.calls(promise, claim, len(rows) > 0, call, why=f"rows {rows[:8]}")
    for call in history.of("markers"):
        wrong = {number: held for number, held in call.data.get("found", {}).items() if held != {number}}
        verdict.calls(
            "1", "a table keeps its own rows through an old or lost map", bool(wrong), call, why=f"{wrong}"
        )
    for call in history.of("run", "recovery", "relief", "restore", "final read", "dig"):
        verdict.calls("R", f"every {call.kind} succeeds", call.error is not None, call)
    for call in history.of("exit"):
        verdict.calls("R", "no process stops without cause", not call.data["excused"], call)


def check_any_client(history: History, verdict: Verdict) -> None:
    for writer in history.writers:
        settings = history.settings[writer.who]
        if not (settings.get("place") and settings["attempt"].kind.hosts_meet):  # Its bound is S steps.
            _updates_leave_within_flush_interval(history, verdict, writer)
    check_calls(history, verdict)


def check_calls(history: History, verdict: Verdict) -> None:
    """The rules that do not look at rows."""
    calls = [call for call in history.of(*_CLIENT_CALLS) if call.who in history.settings]
    _calls_end_at_their_timeout(history, verdict, calls)
    _other_shards_serve(history, verdict, calls)
    _nobody_waits_for_bystanders(history, verdict, calls)
    _old_workers_get_an_error(history, verdict, calls)


def losses_have_a_cause(history: History, verdict: Verdict) -> None:
    """A system that reported a loss at every failover would pass the other rules for promise 2."""
    ends = {call.data["name"]: call.earliest for call in reversed(history.of("abandon"))}
    for call in history.of(*_CLIENT_CALLS):
        if call.error == "UpdatesLost" and call.latest < min(history.ends, ends.get(_job_of(call), NEVER)):
            late = history.settings[call.who]["timeout"] + SLACK_S
            full = any(
                it.earliest < call.latest and call.earliest < it.latest + late
                for it in history.spells_without_room
            )
            verdict.calls("2", "updates are lost only to a full server, or with their job", not full, call)


def _job_of(call: Call) -> str:
    return call.who.partition(".")[0]


def _updates_leave_within_flush_interval(history: History, verdict: Verdict, writer: Updates) -> None:
    episodes = [call for call in history.of("episode") if _disturbs(call, writer.who)]
    allowed = history.settings[writer.who]["flush_interval"] + SLACK_S
    deadline: Array = np.maximum(writer.accepted, _host_has_started(history, writer.who)) + allowed
    for episode in episodes:  # In order, so each can put off a deadline that the last put off.
        overlaps = (deadline - allowed < episode.latest) & (deadline > episode.earliest)
        deadline = np.where(overlaps, episode.latest + allowed, deadline)
    for death in history.of("death"):  # What a dead worker still held died with it.
        if death.data["name"] == writer.who:
            deadline = np.where(deadline > death.earliest, NEVER, deadline)
    reads = history.reads
    due = writer.counts_by(deadline).before(reads.row, reads.earliest)
    holds_at_least(verdict, "5", "an update is sent within flush_interval", writer, reads, due)


def _host_has_started(history: History, who: str) -> float:
    """When the last trainer that shares a cache with `who` started. No step of theirs is whole before that.

    A step waits for all of them. Later only an episode or embank holds one up, and embank has no excuse.
    """
    host = who.rpartition(".")[0]
    starts = [it for it in history.of("start") if it.data.get("place") and is_part_of(it.who, host)]
    return max((start.latest for start in starts), default=0.0)


def _disturbs(episode: Call, who: str) -> bool:
    return is_part_of(who, episode.data.get("worker", who))


def _calls_end_at_their_timeout(history: History, verdict: Verdict, calls: list[Call]) -> None:
    pauses = [call for call in history.of("fault") if "paused" in call.data]
    for call in calls:
        timeout = history.settings[call.who]["timeout"]
        if call.error != OPEN:
            late = call.seconds > _waits(call) * timeout + SLACK_S and not any(
                is_part_of(call.who, pause.data["paused"]) and _overlap(pause, call) > 0 for pause in pauses
            )
            verdict.calls("6", "a call returns or raises by its timeout", late, call)
        if call.error == "Unavailable":
            early = call.seconds < 0.95 * timeout
            verdict.calls("6", "a call waits out its timeout before it raises", early, call)
        elif call.error == "HostMissing":
            claim = "no host is called missing while all are well, whatever befalls the servers"
            verdict.calls("9", claim, not _may_miss_a_host(history, call, timeout), call)
        elif call.error not in (None, OPEN):
            expected = (
                call.error in ("UpdatesLost", "TrainerMissing")  # The second is the audit's all-reduce's.
                or (call.error == "ValueError" and call.data.get("spoiled", False))
                or (call.error == "HistoryChanged" and call.latest >= history.ends)
                or _is_a_jobs_end(history, call)
            )
            verdict.calls("6", "an error is of the documented kind", not expected, call)


def _may_miss_a_host(history: History, call: Call, timeout: float) -> bool:
    return history.broken_at(_job_of(call)) < call.latest or any(
        "worker" in it.data and _disturbs(it, call.who) and _overlap(it, call) > -timeout
        for it in history.of("episode")
    )


def _is_a_jobs_end(history: History, call: Call) -> bool:
    """Whether the error tells a trainer of something that did happen to its job."""
    if call.error == "AgentLost":
        deaths = history.of("cache death")
        return any(is_part_of(call.who, each.data["name"]) and each.earliest < call.latest for each in deaths)
    takes_steps = call.kind == "update" or call.data.get("name") == "drain"
    return call.error == "JobEnded" and takes_steps and history.broken_at(_job_of(call)) < call.latest


def _other_shards_serve(history: History, verdict: Verdict, calls: list[Call]) -> None:
    """In an outage one server is down and nothing fails over. The sentry must still get rows."""
    patrols = [call for call in calls if history.settings[call.who]["job"] == "probe_shards"]
    for outage in history.of("outage"):
        during = [c for c in patrols if outage.earliest < c.earliest and c.latest < outage.latest]
        failed = next((call for call in during if call.error), None)
        if failed:
            served = any(call.error is None and call.begin > failed.begin for call in during)
            why = "from then on, no lookup of a single row succeeded"
            verdict.calls("6", "other shards go on serving", not served, outage, failed, why=why)


def _nobody_waits_for_bystanders(history: History, verdict: Verdict, calls: list[Call]) -> None:
    """While only a worker or the control plane is in trouble, others' calls keep succeeding."""
    deaths = {death.data["name"]: death.earliest for death in history.of("death")}
    episodes = [
        it for it in history.of("episode", "unwatched") if it.kind != "episode" or "worker" in it.data
    ]
    usual_step_s = _usual_empty_step_s(history, episodes)
    for episode in episodes:
        if episode.kind == "unwatched":
            promise, claim = "6", "training goes on without coordinators and etcd"
        else:
            promise, claim = "9", "a worker's trouble delays no other"
        stuck_since: dict[str, Call] = {}
        for call in calls:
            if is_part_of(call.who, episode.data.get("worker", "")) or _overlap(episode, call) <= 0:
                continue
            if deaths.get(call.who, NEVER) < episode.earliest:  # Its last call stays open for ever.
                continue
            key = f"{call.who} {call.kind}"
            first = stuck_since.pop(key, call)
            if call.error in GAVE_UP:
                stuck_since[key] = first
            waited = min(call.latest, episode.latest) - max(first.earliest, episode.earliest)
            if first is call and call.data.get("steps_taken"):
                beyond_usual = waited - call.data["steps_taken"] * usual_step_s
                waited = min(waited, max(beyond_usual, call.data.get("longest_step_s", waited)))
            verdict.calls(promise, claim, waited > SLACK_S, episode, call, why=f"it waited {waited:.1f} s")


def _usual_empty_step_s(history: History, episodes: list[Call]) -> float:
    """On a saturated cluster a drain takes seconds in any case. Those outside `episodes` show how long."""
    if not any(run.data.get("is_saturated") for run in history.of("run")):
        return 0.0
    paces = [
        call.seconds / call.data["steps_taken"]
        for call in history.of("flush")
        if call.data.get("steps_taken") and not call.error and all(_overlap(it, call) <= 0 for it in episodes)
    ]
    return float(np.median(paces or [0.0]))


def _old_workers_get_an_error(history: History, verdict: Verdict, calls: list[Call]) -> None:
    """Within D of a restore an old copy may still be served. After that, nothing may succeed."""
    for restore in history.of("accept-loss", "restore")[:1]:
        told = {call.who for call in calls if call.error == "HistoryChanged"}
        for call in calls:
            since = restore.latest + 1.01 * history.settings[call.who]["max_read_delay"]
            elsewhere = call.who.startswith("calm-")
            if call.kind == "lookup" and call.earliest > since and not elsewhere:
                broken = call.error is None or call.who not in told
                verdict.calls("8", "workers of the old history get an error", broken, restore, call)


def _waits(call: Call) -> int:
    """A call waits once, but for a drain, which also waits in each of the empty steps that it takes."""
    return 1 + int(call.data.get("steps_taken", 0))


def _overlap(one: Call, other: Call) -> float:
    return min(one.latest, other.latest) - max(one.earliest, other.earliest)
