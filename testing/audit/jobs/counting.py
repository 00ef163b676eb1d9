"""What a job's counter table must show, beside the rules of `safety.py` that hold for every client.

In a job a version counts optimizer steps, each of which may hold many updates. So a row's counts no longer
give its version, but the two must still rise together.
"""

import numpy as np

from testing.audit import safety
from testing.audit.history import Array, History, Served, Staircase, Updates
from testing.audit.record import is_part_of
from testing.audit.verdict import Verdict


def check(history: History, verdict: Verdict) -> None:
    safety.check_any_client(history, verdict)
    for writer in history.writers:
        if _steps_its_copies(history, writer.who):
            safety.own_updates_show_once(history, verdict, writer)
        else:
            _own_updates_show_in_time(history, verdict, writer)
        _nothing_is_dropped_in_silence(history, verdict, writer)
    _a_version_has_one_value(verdict, "3", history.reads, history.reads)
    _lookups_belong_to_their_versions(history, verdict)
    _the_table_counts_its_updates(history, verdict)
    for checkpoint in history.checkpoints.values():
        _a_version_has_one_value(verdict, "8", history.restored(checkpoint), history.reads)


def _steps_its_copies(history: History, writer: str) -> bool:
    """Whether it trains solo: as an intruder, or in a job of one host."""
    return not history.settings[writer]["place"] or history.attempts[0].kind.is_solo


def _by_version(served: Served, values: Array) -> Staircase:
    return Staircase(served.row, _as_time(served.version), values, served.call)


def _as_time(numbers: Array) -> Array:
    """Lets a staircase climb by versions or steps. `before(n + 0.5)` includes n."""
    return np.asarray((numbers + 1) / 1000)


def _a_version_has_one_value(verdict: Verdict, promise: str, served: Served, reads: Served) -> None:
    """Each step adds updates, so of two reads the one with the higher version holds more."""
    total = served.counts.sum(axis=1)
    verdict.rows(
        promise,
        "each step of a row adds whole updates",
        served,
        (total < served.version) | ((served.version == 0) & (total > 0)) | safety.garbled(served),
        lambda i: f"the counts add up to {total[i]:g}; the tags are {served.tags[i]}",
    )
    weight, known = served.tags.sum(axis=1), _by_version(reads, reads.tags.sum(axis=1))
    same, witness = known.before(served.row, _as_time(served.version + 0.5))
    older, older_witness = known.before(served.row, _as_time(served.version - 0.5))
    stood_still = (served.version > 0) & (weight <= older)
    verdict.rows(
        promise,
        "a row's values rise with its version, and only with it",
        served,
        (weight < same) | stood_still,
        lambda i: f"its tags sum to {weight[i]:g}; {same[i]} was read at this version or an earlier one",
        np.where(stood_still, older_witness, witness),
    )


def _lookups_belong_to_their_versions(history: History, verdict: Verdict) -> None:
    """A lookup holds all that its version holds. It may be one step ahead, and no more."""
    lookups, reads = history.lookups, history.reads
    verdict.rows(
        "3",
        "a served row holds whole updates",
        lookups,
        safety.garbled(lookups),
        lambda i: str(lookups.tags[i]),
    )
    total = lookups.counts.sum(axis=1)
    claim = "a lookup holds an update for each step of its version"
    verdict.rows("3", claim, lookups, total < lookups.version, lambda i: f"it holds {total[i]:g}")
    first = history.attempts[0]
    if first.has_intruder:
        # A solo writer adds its own steps to a copy's version. Beside another writer, that version may
        # name no state of the shard.
        solo = [each.who for each in history.writers if _steps_its_copies(history, each.who)]
        lookups = lookups.where(~np.isin(lookups.who, [history.names.index(who) for who in solo]))
    for writer in history.writers:
        due = _by_version(reads, reads.counts[:, writer.column])
        least = due.before(lookups.row, _as_time(lookups.version + 0.5))
        safety.holds_at_least(
            verdict, "3", "a lookup holds all that its version does", writer, lookups, least
        )

    # Any other push may come between a peek and its round, so only a job that is alone is held to this.
    # In windows a hot row is up to two windows ahead of its version.
    if first.has_intruder or not first.kind.hosts_meet or first.kind.in_windows:
        return
    broken = history.broken_at(first.name)
    lookups = lookups.where(lookups.latest < broken)
    # Two rounds can be open at once. A host's death may cut them short, as promise 7 says, so the versions
    # that are read after it need not hold all that their peeks did.
    steps = np.array([call.data.get("step", -1) for call in history.calls])[lookups.call]
    was_open = (steps >= max(steps.max(initial=0) - 1, 0)) & (broken < history.ends)
    _one_step_ahead_at_most(verdict, lookups.where(~was_open), reads)
    _one_step_ahead_at_most(verdict, lookups.where(was_open), reads.where(reads.latest < broken))


def _one_step_ahead_at_most(verdict: Verdict, lookups: Served, reads: Served) -> None:
    top = reads.version.max(initial=0) + 2  # Counts down from the top, to find the least of the later reads.
    ceiling = int(reads.tags.sum(axis=1).max(initial=0)) + 1
    later = Staircase(reads.row, _as_time(top - reads.version), ceiling - reads.tags.sum(axis=1), reads.call)
    gap, witness = later.before(lookups.row, _as_time(top - lookups.version - 0.5))
    weight = lookups.tags.sum(axis=1)
    verdict.rows(
        "7",
        "a lookup is at most one step ahead of its version",
        lookups,
        (witness >= 0) & (weight > ceiling - gap),
        lambda i: f"its tags sum to {weight[i]:g}, and those of a later version to {ceiling - gap[i]}",
        witness,
    )


def _own_updates_show_in_time(history: History, verdict: Verdict, writer: Updates) -> None:
    """These rules go by the trainer's own steps and the order of its calls, and need no clock."""
    settings = history.settings[writer.who]
    steps = np.array([call.data.get("step", 0) for call in history.calls])
    is_open = np.array([call.error is not None or "ended" in call.data for call in history.calls])

    def own(served: Served) -> Served:
        mine = served.who == history.names.index(writer.who)
        return served.where(mine & (served.call < history.flushed_until(writer.who)) & ~is_open[served.call])

    def overdue(served: Served) -> tuple[Array, Array]:
        """The updates that S more steps have followed."""
        made = writer.counts_by(_as_time(steps[writer.call]))
        return made.before(served.row, _as_time(steps[served.call] - settings["write_bound"] - 0.5))

    lookups, reads = own(history.lookups), own(history.reads)
    claim = "a trainer sees its own updates within S steps"
    safety.holds_at_least(verdict, "7", claim, writer, lookups, overdue(lookups))
    if settings["attempt"].kind.hosts_meet:
        safety.holds_at_least(verdict, "5", "an update is sent within S steps", writer, reads, overdue(reads))

    settled = writer.counts_by(np.where(writer.flush >= 0, _as_time(writer.flush), np.inf), writer.flush)
    claim = "a trainer sees its own updates after a flush or a drain"
    due = settled.before(lookups.row, _as_time(lookups.call))
    safety.holds_at_least(verdict, "7", claim, writer, lookups, due)

    most, witness = writer.counts_by(_as_time(writer.call)).before(lookups.row, _as_time(lookups.call))
    held = lookups.counts[:, writer.column]
    verdict.rows(
        "7",
        "a trainer sees none of its own updates twice",
        lookups,
        held > most,
        lambda i: f"it holds {held[i]:g} of the trainer's updates, and the trainer had made {most[i]}",
        witness,
    )


def _nothing_is_dropped_in_silence(history: History, verdict: Verdict, writer: Updates) -> None:
    """When an attempt is over, all that was handed over is in the table or was reported lost.

    That goes for a killed trainer too, unless its cache died with it.
    """
    who, settings = writer.who, history.settings[writer.who]
    host = who.rpartition(".")[0]
    reporters = [who]
    if any(death.data["name"] == who for death in history.of("death")):
        if any(death.data["name"] == host for death in history.of("cache death")):
            return
        reporters.append(host)
    reports = [call for call in history.calls if any(is_part_of(call.who, each) for each in reporters)]
    reported = sum(call.data.get("refused", 0) + call.data.get("unknown", 0) for call in reports)
    accepted = sum(history.calls[index].error is None for index in writer.call)
    for read in history.of("read"):
        if (
            read.data.get("after") == settings["attempt"].name
            and not read.error
            and read.latest < history.ends
        ):
            applied = read.data["values"][:, writer.column].sum()
            why = f"{who} had {accepted} accepted and {reported} reported lost; the table holds {applied:.0f}"
            claim = "an accepted update is applied or reported lost"
            verdict.calls("2", claim, applied < accepted - reported, read, why=why)


def _the_table_counts_its_updates(history: History, verdict: Verdict) -> None:
    """The operator asks for the count just before and just after it reads every row."""
    calls = [call for call in history.of("count", "read") if call.who == "operator" and not call.error]
    for before, read, after in zip(calls, calls[1:], calls[2:], strict=False):
        if (before.kind, read.kind, after.kind) == ("count", "read", "count"):
            applied = np.hsplit(read.data["values"], 2)[0].sum(dtype=np.float64)
            least, most = before.data["updates"], after.data["updates"]
            why = f"the rows hold {applied:.0f} updates; the table counted {least}, and then {most}"
            verdict.calls(
                "2", "the table counts each update once", not least <= applied <= most, read, why=why
            )
