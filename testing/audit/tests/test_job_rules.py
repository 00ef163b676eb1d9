"""Each rule about jobs acquits a short lawful history, and convicts the same history with one thing wrong."""

from dataclasses import replace
from typing import Any

import numpy as np
import pytest

from testing.audit import campaign, oracle
from testing.audit.history import by_table
from testing.audit.jobs import members
from testing.audit.jobs.kinds import ADAGRAD_LR, ADAGRAD_START, Attempt
from testing.audit.record import Call

ROW = np.array([5])
TAG = 3
S = 2
LIFE = 2**36


class Story:
    """A history of one row. `ann` and `bob` share host 0 of the job, and `cat` is on host 1, if any."""

    def __init__(self, job: str, seed: int = 0) -> None:
        self.attempt = attempt = Attempt(job, number=0, seed=seed, load_factor=1.0)
        self.calls: list[Call] = []
        self.now, self.step = 0.0, 0
        self.ann, self.bob, self.cat = attempt.who(0, 0), attempt.who(0, 1), attempt.who(1, 0)
        self.onlooker = f"{attempt.name}-onlooker"
        for place in [*attempt.places[:3], None]:
            self.start(attempt.who(*place) if place else self.onlooker, attempt, place)

    def start(self, who: str, attempt: Attempt, place: tuple[int, int] | None) -> None:
        limits: dict[str, Any] = {"read_bound": 4, "write_bound": S, "max_read_delay": 1, "flush_interval": 9}
        facts: dict[str, Any] = {"attempt": attempt, "table": attempt.table, "writer": attempt.column(place)}
        self.add(who, "start", place=place, job="", timeout=5, **limits, **facts)

    def add(self, who: str, kind: str, seconds: float = 0.01, error: str | None = None, **data: Any) -> Call:
        self.calls.append(
            Call(who, kind, self.now, self.now + seconds, self.now, self.now + seconds, error, data)
        )
        self.now += seconds + 0.001
        return self.calls[-1]

    def update(self, times: int = 1) -> None:
        for _ in range(times):
            self.add(self.ann, "update", step=self.step, rows=ROW, tags=np.array([TAG]))
            self.step += 1

    def serve(self, who: str, kind: str, count: int, version: int, **facts: Any) -> Call:
        values = np.zeros((1, 2 * oracle.WRITERS), np.float32)
        values[0, 0], values[0, oracle.WRITERS] = count, TAG * count
        facts |= {"table": self.attempt.table} if who == "operator" else {"step": self.step}
        return self.add(who, kind, rows=ROW, values=values, versions=np.array([version]), **facts)

    def absence(self, trouble: str, place: tuple[int, int | None]) -> None:
        self.add("operator", "absence", worker=self.attempt.name, trouble=trouble, place=place).latest += 60

    def adagrad(self, who: str, kind: str, total: float, version: int, **facts: Any) -> None:
        """Serves the row as one step on the gradient `total` leaves it, here and in the calm run."""
        values = np.full((1, 4), -ADAGRAD_LR * total / (ADAGRAD_START + total**2) ** 0.5)
        facts |= {"rows": ROW, "values": values, "versions": np.array([version]), "digest": ""}
        self.add(who, kind, **facts)
        if who != self.onlooker:
            self.start(f"calm-{who}", replace(self.attempt, calm=True), (0, 0))
            self.add(f"calm-{who}", kind, **facts)

    def member(self, kind: str, count: int = 0, **facts: Any) -> None:
        seat = members.MemberSeat("changing", synchronous=True, life=1, trainer=0, trainers=1, column=0)
        self.add("member", kind, seat=seat, values=np.full((1, 1), count), **facts)

    def joint_step(self) -> None:
        for who, gradient in [(self.ann, 0.25), (self.cat, 0.5)]:
            self.add(who, "update", batch=0, rows=ROW, gradients=np.full((1, 4), gradient))


def leased_a_drained_update_is_lost(story: Story, wrong: bool) -> str:
    story.update(2)
    story.add(story.ann, "flush", name="drain")
    story.serve(story.onlooker, "read", 2 - wrong, version=1)
    return "1"


def leased_a_dead_trainers_update_is_dropped_though_its_cache_lives(story: Story, wrong: bool) -> str:
    story.update()
    story.add("operator", "death", name=story.ann)
    story.add("operator", "cache death", name=f"leased-0.host{int(wrong)}")
    story.serve("operator", "read", 0, version=0, after="leased-0")
    return "2"


def leased_more_is_lost_than_was_reported(story: Story, wrong: bool) -> str:
    story.update(2)
    story.add(story.ann, "close", error="UpdatesLost", unknown=2 - wrong)
    story.serve("operator", "read", 0, version=0, after="leased-0")
    return "2"


def leased_the_table_miscounts(story: Story, wrong: bool) -> str:
    story.update(2)
    story.add("operator", "count", table=story.attempt.table, updates=2 + wrong)
    story.serve("operator", "read", 2, version=1)
    story.add("operator", "count", table=story.attempt.table, updates=3)
    return "2"


def leased_a_round_is_seen_half_applied(story: Story, wrong: bool) -> str:
    story.update(2)
    story.serve(story.onlooker, "read", 1, version=1)
    story.serve(story.onlooker, "read", 2, version=2 - wrong)
    return "3"


def leased_a_lookup_lacks_what_its_version_holds(story: Story, wrong: bool) -> str:
    story.update(2)
    story.serve(story.onlooker, "read", 2, version=1)
    story.serve(story.cat, "lookup", 2 - wrong, version=1)
    return "3"


def leased_an_update_is_held_for_too_many_steps(story: Story, wrong: bool) -> str:
    story.update()
    story.step += S - 1 + wrong
    story.serve(story.ann, "read", 0, version=0)
    return "5"


def _a_late_starter(story: Story, late: str, held_s: float) -> str:
    """`late` starts 20 s after an update, which is missing `held_s` later. The rule allows 9 + 2.5 s."""
    story.calls = [call for call in story.calls if call.who != late]
    story.update()
    story.now += 20
    places = {story.bob: (0, 1), story.cat: (1, 0)}
    story.start(late, story.attempt, places.get(late))
    story.now += held_s
    story.serve("operator", "read", 0, version=0)
    return "5"


def joint_a_step_is_held_too_long_after_the_last_trainer_started(story: Story, wrong: bool) -> str:
    return _a_late_starter(story, story.bob, held_s=11.6 if wrong else 11.4)


def free_a_step_waits_for_another_host_to_start(story: Story, wrong: bool) -> str:
    return _a_late_starter(story, story.cat if wrong else story.bob, held_s=1)


def joint_a_step_waits_for_an_onlooker_to_start(story: Story, wrong: bool) -> str:
    return _a_late_starter(story, story.onlooker if wrong else story.bob, held_s=1)


def joint_a_step_is_held_too_long_though_all_trainers_have_started(story: Story, wrong: bool) -> str:
    story.update()
    story.now += 11.6 if wrong else 11.4
    story.serve(story.onlooker, "read", 0, version=0)
    return "5"


def leased_a_job_ends_without_cause(story: Story, wrong: bool) -> str:
    story.add("operator", "abandon", name=f"leased-{int(wrong)}")
    story.add(story.ann, "update", error="JobEnded")
    return "6"


def leased_a_drain_waits_longer_than_its_steps_allow(story: Story, wrong: bool) -> str:
    story.add(story.ann, "flush", seconds=9, error="Unavailable", steps_taken=1 - wrong)
    return "6"


def free_an_own_update_shows_too_late(story: Story, wrong: bool) -> str:
    story.update()
    story.step += S - 1 + wrong
    story.serve(story.ann, "lookup", 0, version=0)
    return "7"


def free_an_own_update_is_missing_after_a_flush(story: Story, wrong: bool) -> str:
    story.update()
    story.add(story.ann if wrong else story.cat, "flush")
    story.serve(story.ann, "lookup", 0, version=0)
    return "7"


def leased_a_peek_runs_two_steps_ahead(story: Story, wrong: bool) -> str:
    story.update(2)
    story.serve(story.cat, "lookup", 1 + wrong, version=0)
    story.serve(story.onlooker, "read", 1, version=1)
    return "7"


def leased_a_death_cuts_short_a_round_that_was_long_over(story: Story, wrong: bool) -> str:
    story.update(2)
    story.serve(story.cat, "lookup", 2, version=0)
    story.step += 1 + wrong
    story.serve(story.cat, "lookup", 2, version=0)
    story.add("operator", "abandon", name="leased-0")
    story.serve(story.onlooker, "read", 1, version=1)
    return "7"


def leased_a_round_is_cut_short_before_any_death(story: Story, wrong: bool) -> str:
    story.update(2)
    story.serve(story.cat, "lookup", 2, version=0)
    story.add("operator", "abandon", name=f"leased-{int(wrong)}")
    story.serve(story.onlooker, "read", 1, version=1)
    story.add("operator", "abandon", name="leased-0")
    return "7"


def free_a_host_waits_for_another(story: Story, wrong: bool) -> str:
    story.add("operator", "episode", worker="free-0.host0").latest += 5
    story.serve(story.cat if wrong else story.bob, "lookup", 0, version=0, seconds=4)
    return "9"


def leased_a_long_drain_waits_for_a_stranger(story: Story, wrong: bool) -> str:
    story.add("operator", "episode", worker="free-0.host0").latest += 5
    story.add(story.ann, "flush", name="drain", seconds=4 if wrong else 2, steps_taken=64)
    return "9"


def leased_a_timeout_names_the_wrong_host(story: Story, wrong: bool) -> str:
    story.absence("pause_host", (1, None))
    message = f"step 1 still waits for hosts 0, {1 + wrong}"
    story.add(story.ann, "lookup", seconds=5, error="Unavailable", message=message)
    return "9"


def leased_a_term_begins_with_an_old_copy(story: Story, wrong: bool) -> str:
    story.member("served rows", count=5 - wrong, steps=5, in_term=0)
    return "11"


def leased_a_regroup_doubles_an_update(story: Story, wrong: bool) -> str:
    story.member("flushed rows", count=5 + wrong, steps=5)
    return "11"


def leased_a_dead_member_loses_too_much(story: Story, wrong: bool) -> str:
    for _ in range(members.WRITE_BOUND + 1):
        story.member("counted step")
    story.add("operator", "death", name="member")
    story.member("last rows", count=1 - wrong, name="changing")
    return "11"


def leased_a_living_member_loses_an_update(story: Story, wrong: bool) -> str:
    story.member("counted step")
    story.member("last rows", count=1 - wrong, name="changing")
    return "11"


def leased_a_host_is_missed_without_cause(story: Story, wrong: bool) -> str:
    story.add("operator", "episode", worker="free-0" if wrong else story.attempt.name).latest += 5
    story.add(story.ann, "lookup", error="HostMissing", message="host 1")
    return "9"


def leased_a_trainer_waits_for_a_dead_one(story: Story, wrong: bool) -> str:
    story.absence("kill_trainer", (0, 0))
    story.add(story.bob if wrong else story.cat, "lookup", seconds=5, error="Unavailable", message="host 0")
    return "9"


def exact_a_lookup_lacks_a_hosts_gradient(story: Story, wrong: bool) -> str:
    story.joint_step()
    story.adagrad(story.ann, "lookup", 0.25 if wrong else 0.75, version=1, batch=1)
    return "10"


def exact_a_read_shows_half_a_round(story: Story, wrong: bool) -> str:
    story.joint_step()
    story.adagrad(story.onlooker, "read", 0.25 if wrong else 0.75, version=1)
    return "3"


def exact_a_refused_round_excuses_a_lookup_but_no_read(story: Story, wrong: bool) -> str:
    story.add("operator", "episode", name="fill_disk").latest += 5
    story.joint_step()
    story.adagrad(story.ann, "read" if wrong else "lookup", 0.0, version=0, batch=1)
    story.add(story.ann, "update", error="UpdatesLost", batch=1)
    return "10"


def repeatable_one_bit_differs(story: Story, wrong: bool) -> str:
    story.add(story.ann, "lookup", batch=0, digest="one")
    story.start(f"calm-{story.ann}", replace(story.attempt, calm=True), (0, 0))
    story.add(f"calm-{story.ann}", "lookup", batch=0, digest="two" if wrong else "one")
    return "10"


def repeatable_a_failover_cuts_the_job_short(story: Story, wrong: bool) -> str:
    story.add("operator", "episode", name="kill_server" if wrong else "fill_disk").latest += 5
    story.add(story.ann, "update", error="UpdatesLost", batch=0)
    return "10"


def _told_after_a_spell(story: Story, *, lookup_is_in_it: bool, reason: str) -> str:
    story.add("operator", "episode", name="fill_disk").latest += 1 if lookup_is_in_it else 0
    story.add(story.ann, "lookup", seconds=1.1, batch=0, digest="one")
    story.add(story.ann, "update", error="UpdatesLost", batch=0, message=reason)
    story.add(story.ann, "lookup", batch=0, digest="one", ended=True)
    return "10"


def repeatable_a_full_server_ends_a_step_that_began_after_the_spell(story: Story, wrong: bool) -> str:
    return _told_after_a_spell(story, lookup_is_in_it=not wrong, reason="the cluster is full")


def repeatable_something_else_ends_a_step_that_began_in_the_spell(story: Story, wrong: bool) -> str:
    return _told_after_a_spell(story, lookup_is_in_it=True, reason="no" if wrong else "the cluster is full")


def _drains(story: Story, usual_s: float, longest_step_s: float = 0.1, is_saturated: bool = True) -> str:
    """One takes `usual_s`. The next takes 4 s, while a stranger is paused."""
    story.add("operator", "run", is_saturated=is_saturated)
    story.add(story.ann, "flush", seconds=usual_s, steps_taken=60, longest_step_s=0.1)
    story.add("operator", "episode", name="pause_worker", worker="stranger").latest += 60
    story.add(story.ann, "flush", seconds=4, steps_taken=60, longest_step_s=longest_step_s)
    return "9"


def leased_one_step_of_a_slow_drain_waits_for_a_stranger(story: Story, wrong: bool) -> str:
    return _drains(story, usual_s=3, longest_step_s=3.0 if wrong else 0.1)


def leased_each_step_of_a_drain_waits_a_little_for_a_stranger(story: Story, wrong: bool) -> str:
    return _drains(story, usual_s=1 if wrong else 3)


def leased_only_saturation_excuses_a_slow_drain(story: Story, wrong: bool) -> str:
    return _drains(story, usual_s=3, is_saturated=not wrong)


def fading_a_life_lacks_a_drained_update(story: Story, wrong: bool) -> str:
    story.update(2)
    story.serve(story.onlooker, "read", 1, version=LIFE + 1)  # One was not admitted.
    story.update()
    story.add(story.ann, "flush", name="drain")
    story.serve(story.onlooker, "read", 1, version=LIFE * (2 - wrong) + 1)
    return "1"


def fading_a_life_gets_an_update_twice(story: Story, wrong: bool) -> str:
    story.update(2)
    story.add(story.ann, "flush", name="drain")
    story.serve(story.onlooker, "read", 1, version=LIFE + 1)
    story.update()
    story.serve(story.onlooker, "read", 2 + wrong, version=LIFE + 2)
    return "2"


def fading_a_deleted_row_returns(story: Story, wrong: bool) -> str:
    story.update()
    story.add(story.ann, "flush", name="drain")
    story.add(story.onlooker, "delete", rows=ROW)
    story.serve(story.onlooker, "read", int(wrong), version=LIFE + wrong)
    return "2"


def rough_a_gradient_goes_to_another_row(story: Story, wrong: bool) -> str:
    story.add(story.ann, "update", batch=0)
    rows = story.attempt.batch((0, 0), 0)
    values = 1.02 * np.bincount(rows, minlength=story.attempt.rows)
    values[values.argmin()] = wrong
    story.add(
        "operator", "tally", table=story.attempt.table, extremes=(values, values), updates=len(set(rows))
    )
    return "2"


@pytest.mark.parametrize(
    "tell",
    [tell for tell in list(globals().values()) if "wrong" in getattr(tell, "__annotations__", ())],
)
@pytest.mark.parametrize("wrong", [False, True])
def test_only_the_broken_promise_is_refuted(tell: Any, wrong: bool) -> None:
    """The first word of a story's name is its job."""
    story = Story(tell.__name__.partition("_")[0])
    promise = tell(story, wrong)
    verdict = campaign.verdict_on(by_table(sorted(story.calls, key=lambda call: call.who)))
    assert verdict.broken == ({promise} if wrong else set()), str(verdict)


@pytest.mark.parametrize(("seed", "has_intruder"), [(0, False), (1, True)])
def test_only_an_intruder_excuses_a_solo_lookup_that_lacks_what_its_version_holds(
    seed: int, has_intruder: bool
) -> None:
    story = Story("joint", seed)
    assert story.attempt.has_intruder == has_intruder
    story.update(2)
    story.serve(story.onlooker, "read", 2, version=1)
    story.serve(story.bob, "lookup", 1, version=1)
    verdict = campaign.verdict_on(by_table(sorted(story.calls, key=lambda call: call.who)))
    assert verdict.broken == (set() if has_intruder else {"3"}), str(verdict)
