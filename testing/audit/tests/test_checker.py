"""Each rule acquits a short lawful history, and convicts the same history with one thing wrong."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest

from testing.audit import clocks, liveness, oracle, record, safety
from testing.audit.history import History
from testing.audit.record import NEVER, OPEN, Call
from testing.audit.verdict import Verdict

ROW = np.array([5])
TAG = 3


class Story:
    """A history of one row, with one writer (`ann`) and two readers; R = 4, S = 2, D = 1."""

    def __init__(self) -> None:
        self.calls: list[Call] = []
        self.now = 0.0
        self.made = 0
        shared: dict[str, Any] = {
            "read_bound": 4,
            "write_bound": 2,
            "max_read_delay": 1,
            "flush_interval": 9,
            "timeout": 5,
        }
        for who, writer, job in [("ann", 0, "train"), ("bob", None, "probe_shards"), ("cat", None, "")]:
            self.add(who, "start", writer=writer, job=job, **shared)

    def add(self, who: str, kind: str, seconds: float = 0.01, error: str | None = None, **data: Any) -> Call:
        begin, end = self.now, NEVER if error == OPEN else self.now + seconds
        self.calls.append(Call(who, kind, begin, end, begin, end, error, data))
        self.now += seconds + 0.001
        return self.calls[-1]

    def update(self, times: int = 1, flush: bool = False, error: str | None = None) -> None:
        for _ in range(times):
            self.add("ann", "update", error=error, rows=ROW, tags=np.array([TAG]), spoiled=False)
            self.made += error is None
        if flush:
            self.add("ann", "flush", acknowledged=self.made)

    def serve(self, who: str, kind: str, count: int, **unusual: Any) -> Call:
        values = np.zeros((1, 2 * oracle.WRITERS), np.float32)
        values[0, 0], values[0, oracle.WRITERS] = count, unusual.pop("tag", TAG * count)
        versions = np.array([unusual.pop("version", count)])
        return self.add(who, kind, rows=ROW, values=values, versions=versions, **unusual)

    def verdict(self) -> Verdict:
        history = History(sorted(self.calls, key=lambda call: call.who))
        verdict = Verdict(history)
        safety.check(history, verdict)
        safety.check_deltas(history, verdict)
        liveness.check(history, verdict)
        return verdict


def a_flushed_update_is_lost(scenario: Story, wrong: bool) -> str:
    scenario.update(2, flush=True)
    scenario.serve("bob", "read", 2 - wrong)
    return "1"


def an_update_is_applied_twice(scenario: Story, wrong: bool) -> str:
    scenario.update()
    scenario.serve("bob", "read", 1 + wrong)
    return "2"


def a_duplicate_hides_a_loss(scenario: Story, wrong: bool) -> str:
    scenario.update(2, flush=True)
    scenario.serve("bob", "read", 2, tag=2 * TAG + wrong)
    return "2"


def an_update_that_raised_is_applied(scenario: Story, wrong: bool) -> str:
    scenario.update(error="Unavailable" if wrong else OPEN)
    scenario.calls[-1].end += 5
    scenario.serve("bob", "read", 1)
    return "2"


def a_refused_update_is_applied(scenario: Story, wrong: bool) -> str:
    scenario.update(2)
    scenario.add("operator", "episode", name="fill_disk")
    scenario.add("ann", "flush", error="UpdatesLost", refused=int(wrong), unknown=int(not wrong))
    scenario.add("ann", "flush", acknowledged=1)
    read = scenario.serve("bob", "read", 2)
    only = (np.arange(oracle.COUNTER_ROWS) == ROW).astype(np.int64)
    values = only[:, None] * read.data["values"]
    read.data.update(rows=np.arange(oracle.COUNTER_ROWS), versions=2 * only, values=values)
    return "2"


def a_failover_is_answered_by_reporting_a_loss(scenario: Story, wrong: bool) -> str:
    scenario.update()
    scenario.add("operator", "episode", name="kill_server" if wrong else "fill_memory")
    scenario.add("ann", "flush", error="UpdatesLost", unknown=1)
    return "2"


def a_reader_of_deltas_is_older_than_it_says(scenario: Story, wrong: bool) -> str:
    scenario.update(flush=True)
    scenario.serve("cat", "serve", 0, age_s=0.0 if wrong else 1.0)
    return "1"


def a_reader_of_deltas_goes_back(scenario: Story, wrong: bool) -> str:
    scenario.update(2)
    scenario.serve("cat", "serve", 2, age_s=1.0)
    scenario.serve("cat", "serve", 2 - wrong, age_s=1.0)
    return "7"


def a_table_shows_the_rows_of_another(scenario: Story, wrong: bool) -> str:
    scenario.add("operator", "markers", found={1: {1.0}, 2: {3.0 if wrong else 2.0}})
    return "1"


def a_congested_server_is_taken_for_dead(scenario: Story, wrong: bool) -> str:
    scenario.add("operator", "congestion", alarms={"server 1"} if wrong else set())
    return "R"


def a_version_parts_from_its_values(scenario: Story, wrong: bool) -> str:
    scenario.update(2)
    scenario.serve("bob", "read", 1, version=1 + wrong)
    return "3"


def optimizer_state_parts_from_its_values(scenario: Story, wrong: bool) -> str:
    for _ in range(2):
        scenario.add("cat", "bulk update", rows=ROW)
        scenario.add("cat", "flush")
    value = 2.0 if wrong else 1 + 0.5**0.5
    scenario.add("cat", "bulk read", rows=ROW, versions=np.array([2]), values=np.full((1, 2), value))
    return "3"


def a_copy_outlives_its_max_read_delay(scenario: Story, wrong: bool) -> str:
    scenario.update(6, flush=True)
    scenario.now += 1.1 if wrong else 0.9
    scenario.serve("bob", "lookup", 1)
    return "4"


def a_worker_ignores_what_it_was_told(scenario: Story, wrong: bool) -> str:
    scenario.update(6, flush=True)
    scenario.serve("bob" if wrong else "cat", "read", 6)
    scenario.serve("bob", "lookup", 1)
    return "4"


def a_worker_holds_too_many_updates(scenario: Story, wrong: bool) -> str:
    scenario.update(2 + wrong)
    scenario.serve("bob", "read", 0)
    return "5"


def a_worker_holds_an_update_too_long(scenario: Story, wrong: bool) -> str:
    scenario.update()
    scenario.add("operator", "episode", seconds=20, **({"worker": "cat"} if wrong else {}))
    scenario.serve("bob", "read", 0)
    return "5"


def a_default_row_is_served(scenario: Story, wrong: bool) -> str:
    scenario.update(6, flush=True)
    scenario.now += 2
    scenario.serve("bob", "lookup", 0 if wrong else 2)
    return "46"


def a_call_outlasts_its_timeout(scenario: Story, wrong: bool) -> str:
    scenario.add("bob", "lookup", seconds=9 if wrong else 5, error="Unavailable")
    return "6"


def a_call_gives_up_early(scenario: Story, wrong: bool) -> str:
    scenario.add("bob", "lookup", seconds=1 if wrong else 5, error="Unavailable")
    return "6"


def one_shard_takes_the_others_down(scenario: Story, wrong: bool) -> str:
    scenario.add("operator", "outage").latest += 60
    scenario.add("bob", "lookup", seconds=5, error="Unavailable")
    scenario.serve("bob", "lookup", 0, seconds=5, error="Unavailable" if wrong else None)
    return "6"


def a_shard_goes_back(scenario: Story, wrong: bool) -> str:
    scenario.update(2)
    scenario.serve("bob", "lookup", 2)
    scenario.serve("cat", "read", 2 - wrong)
    return "7"


def a_worker_is_served_an_older_version(scenario: Story, wrong: bool) -> str:
    scenario.update(2)
    scenario.serve("bob", "lookup", 2)
    scenario.serve("bob" if wrong else "cat", "lookup", 1)
    return "7"


def a_worker_misses_its_own_update(scenario: Story, wrong: bool) -> str:
    scenario.update(2)
    scenario.serve("ann", "lookup", 2 - wrong, version=0)
    return "7"


def a_checkpoint_misses_an_update(scenario: Story, wrong: bool) -> str:
    scenario.update(flush=True)
    scenario.add("operator", "checkpoint", name="one")
    scenario.update(flush=True)
    scenario.add("operator", "restore", name="one")
    scenario.serve("operator", "read", 1 - wrong, name="one")
    return "8"


def a_retry_crosses_a_restore(scenario: Story, wrong: bool) -> str:
    scenario.add("operator", "checkpoint", name="one")
    scenario.update()
    scenario.add("operator", "restore", name="one")
    scenario.serve("operator", "read", int(wrong), name="one")
    return "8"


def a_copy_crosses_a_restore(scenario: Story, wrong: bool) -> str:
    scenario.add("operator", "restore", name="one")
    scenario.now += 2
    scenario.serve("bob", "lookup", 0, error=None if wrong else "HistoryChanged")
    return "8"


def a_worker_waits_for_another(scenario: Story, wrong: bool) -> str:
    scenario.add("operator", "episode", worker="ann").latest += 5
    scenario.serve("bob" if wrong else "ann", "lookup", 0, seconds=4)
    return "9"


def a_call_that_never_returns_is_a_wait_unless_its_maker_died(scenario: Story, wrong: bool) -> str:
    scenario.serve("bob", "lookup", 0, error=OPEN)
    scenario.add("operator", "death", name="cat" if wrong else "bob")
    scenario.add("operator", "episode", seconds=5, worker="ann")
    return "9"


def training_stops_with_the_coordinators(scenario: Story, wrong: bool) -> str:
    scenario.add("operator", "unwatched").latest += 5
    scenario.serve("bob", "lookup", 0, seconds=4 if wrong else 1)
    return "6"


def redundancy_does_not_return(scenario: Story, wrong: bool) -> str:
    scenario.add("operator", "recovery", error="NotRecovered" if wrong else None)
    return "R"


@pytest.mark.parametrize(
    "tell",
    [tell for tell in list(globals().values()) if "wrong" in getattr(tell, "__annotations__", ())],
)
@pytest.mark.parametrize("wrong", [False, True])
def test_only_the_broken_promise_is_refuted(tell: Any, wrong: bool) -> None:
    scenario = Story()
    promises = set(tell(scenario, wrong))
    verdict = scenario.verdict()
    assert verdict.broken == (promises if wrong else set()), str(verdict)


def test_calls_that_the_clocks_cannot_order_prove_nothing() -> None:
    scenario = Story()
    scenario.update(flush=True)
    scenario.serve("bob", "read", 0).earliest -= 0.005
    assert not scenario.verdict().broken


def test_an_update_reported_lost_may_be_missing() -> None:
    scenario = Story()
    scenario.update(3)
    scenario.add("operator", "episode", name="fill_disk")
    scenario.add("ann", "flush", error="UpdatesLost")
    scenario.serve("bob", "read", 0)
    assert not scenario.verdict().broken


def test_the_counter_example_is_the_first_and_names_two_calls() -> None:
    scenario = Story()
    scenario.update(2, flush=True)
    scenario.serve("cat", "read", 1)
    scenario.serve("bob", "read", 1)
    example = scenario.verdict().rules["1", "flushed updates are there"].example
    witness, culprit, *_ = example.splitlines()
    assert witness.endswith("ann: flush")
    assert culprit.endswith("cat: read")


@pytest.mark.parametrize("rate", [0.991, 1.0, 1.009])
def test_brackets_hold_the_true_time_whatever_the_offset_drift_and_delays(rate: float) -> None:
    draw = np.random.default_rng(0)
    asked = np.append(0, np.sort(draw.uniform(1, 60, 200)))
    answered = asked + draw.exponential(0.01, len(asked))
    arrived = answered + draw.exponential(0.01, len(asked))
    taken = [
        (7e5 + out / rate, answer, 7e5 + back / rate)
        for out, answer, back in zip(asked, answered, arrived, strict=True)
    ]
    moments = draw.uniform(2, 70, 1000)
    earliest, latest = clocks.bracket(sorted(taken, key=lambda t: t[2]), 7e5 + moments / rate)
    assert (earliest <= moments).all()
    assert (moments <= latest).all()
    assert np.median(latest - earliest) < 0.05


def test_a_record_cut_short_by_a_kill_leaves_its_last_call_open(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(clocks, "probes", lambda _: iter([(0.0, 0.0, 0.0)]))
    recorder = record.Recorder(tmp_path, "ann", ("", 0))
    recorder.note("flush")
    recorder.note("update")
    path = tmp_path / "ann.record"
    path.write_bytes(path.read_bytes()[:-5])
    assert [call.error for call in record.load(tmp_path)] == [None, OPEN]
