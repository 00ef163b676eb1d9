"""Tries to refute the promises on a table whose rows come and go: that of `fleeting.py`, or a job's.

A row is *gone* when a deletion of it returns, or when a read finds it empty. No update that was flushed
before that may ever show in it again. Within one *life* of a row, which its version names, nothing may be
lost or repeated. As everywhere, each rule errs towards acquittal.
"""

import numpy as np

from testing.audit import oracle, safety
from testing.audit.history import Array, History, Served, Staircase, Updates
from testing.audit.record import NEVER, Call
from testing.audit.verdict import Verdict

_AGE_BITS = 36
"""A version's low bits count the steps of the row's present life, and the rest say which life that is."""


def check(history: History, verdict: Verdict) -> None:
    reads, lookups = history.reads, history.lookups
    horizon = lookups.earliest - 1.01 * history.setting("max_read_delay", lookups.who)
    for writer in history.writers:
        gone = _gone(history, writer)
        _nothing_returns(verdict, "2", writer, reads, gone.before(reads.row, reads.earliest), reads.latest)
        _nothing_returns(verdict, "4", writer, lookups, gone.before(lookups.row, horizon), lookups.latest)
        for checkpoint in history.checkpoints.values():
            rows = history.restored(checkpoint)
            began, ended = (np.full(len(rows.row), it) for it in (checkpoint.earliest, checkpoint.latest))
            _nothing_returns(verdict, "8", writer, rows, gone.before(rows.row, began), ended)
        _a_life_keeps_its_updates(history, verdict, writer)
    _versions_only_rise(history, verdict, horizon)
    for served in (reads, lookups):
        verdict.rows("3", "a row holds whole updates", served, safety.garbled(served), lambda _: "")
    for count in history.of("count"):
        _every_update_is_counted(history, verdict, count)
    settled = max((call.end for call in history.of("retain")), default=NEVER)  # By the operator's clock.
    for checkpoint in history.checkpoints.values():
        if checkpoint.begin > settled:
            _living_rows_are_saved(history, verdict, checkpoint)


def check_deltas(history: History, verdict: Verdict) -> None:
    """A reader has no versions, so the reads before its `as_of` and after its lookup name the life."""
    served, reads = history.from_deltas, history.reads
    for writer in history.writers:
        gone = _gone(history, writer).before(served.row, served.earliest)
        _nothing_returns(verdict, "2", writer, served, gone, served.latest)
    rank, entry = np.unique(reads.version, return_inverse=True)[1], np.arange(len(reads.row))
    _, before = Staircase(reads.row, reads.latest, rank, entry).before(served.row, served.earliest)
    backwards = Staircase(reads.row, NEVER - reads.earliest, len(rank) - rank, entry)
    _, after = backwards.before(served.row, NEVER - served.latest)
    lives = (before >= 0) & (after >= 0)
    lives[lives] = _is_one_life(reads.version[before[lives]], reads.version[after[lives]])
    served, least, most = served.where(lives), reads.counts[before[lives]], reads.counts[after[lives]]
    verdict.rows(
        "1",
        "a reader has the rows that lived through its delta",
        served,
        np.asarray(((served.counts < least) | (served.counts > most)).any(axis=1)),
        lambda i: f"the counts must be from {least[i]} to {most[i]}",
        reads.call[before[lives]],
    )


def _is_one_life(earlier: Array, later: Array) -> Array:
    return np.asarray((earlier % 2**_AGE_BITS > 0) & (earlier >> _AGE_BITS == later >> _AGE_BITS))


def _a_life_keeps_its_updates(history: History, verdict: Verdict, writer: Updates) -> None:
    """Some fixed number of the writer's updates came before each life. Every read bounds that number."""
    reads = history.reads.where(history.reads.version % 2**_AGE_BITS > 0)
    life = np.unique((reads.version >> _AGE_BITS) * oracle.COUNTER_ROWS + reads.row, return_inverse=True)[1]
    held = reads.counts[:, writer.column].astype(np.int64)

    def highest_so_far(values: Array) -> tuple[Array, Array]:
        return Staircase(life, reads.latest, values.clip(0), reads.call).before(life, reads.earliest)

    made, _ = writer.counts_by(writer.begun).before(reads.row, reads.latest)
    flushed, _ = writer.counts_by(writer.flushed).before(reads.row, reads.earliest)
    accepted, _ = writer.counts_by(writer.accepted).before(reads.row, reads.earliest)
    top = len(writer.row)  # A staircase only climbs, so the least is found by counting down from here.
    gap, witness = highest_so_far(top - (made - held))
    write_bound = history.settings[writer.who]["write_bound"]
    for promise, claim, due in [
        ("1", "a life keeps the updates that were flushed into it", (flushed - (top - gap), witness)),
        ("5", "a life lacks at most S accepted updates", (accepted - write_bound - (top - gap), witness)),
        ("7", "what a shard has served of a life stays", highest_so_far(held)),
    ]:
        safety.holds_at_least(verdict, promise, claim, writer, reads, due)
    earlier, witness = highest_so_far(flushed - held)
    verdict.rows(
        "2",
        "a life holds none of its updates twice",
        reads,
        held > made - earlier,
        lambda i: f"{writer.who} had made {made[i]} updates, {earlier[i]} of them before this life",
        witness,
    )


def _gone(history: History, writer: Updates) -> Staircase:
    """How many of the writer's updates to each row are known to be gone, as time goes on."""
    empty = history.reads.where(history.reads.counts.sum(axis=1) == 0)
    deletions = [i for i, call in enumerate(history.calls) if call.kind == "delete" and call.error is None]
    call, row = history.entries(deletions, "rows")
    call, row = np.append(call, empty.call), np.append(row, empty.row)
    flushed, _ = writer.counts_by(writer.flushed).before(row, history.earliest[call])
    return Staircase(row, history.latest[call], flushed, call)


def _nothing_returns(
    verdict: Verdict, promise: str, writer: Updates, served: Served, gone: tuple[Array, Array], until: Array
) -> None:
    made, _ = writer.counts_by(writer.begun).before(served.row, until)
    (lost, witness), held = gone, served.counts[:, writer.column]
    verdict.rows(
        promise,
        "a row holds only updates that were made since it was last gone",
        served,
        held > made - lost,
        lambda i: (
            f"it holds {held[i]:g} updates by {writer.who}, who had made {made[i]}, of which {lost[i]} went"
        ),
        witness,
    )


def _versions_only_rise(history: History, verdict: Verdict, horizon: Array) -> None:
    reads, lookups = history.reads, history.lookups
    versions = np.unique(np.concatenate([[0], reads.version, lookups.version]))

    def at_least(promise: str, claim: str, shown: Served, served: Served, since: Array, slack: Array) -> None:
        # Versions are too large for a staircase, and their ranks are not.
        ranks = Staircase(shown.row, shown.latest, np.searchsorted(versions, shown.version), shown.call)
        rank, witness = ranks.before(served.row, since)
        broken = served.version + slack < versions[rank]
        verdict.rows(promise, claim, served, broken, lambda i: f"after {versions[rank[i]]}", witness)

    none, read_bound = np.array(0), history.setting("read_bound", lookups.who)
    at_least("7", "a shard's versions rise from life to life", reads, reads, reads.earliest, none)
    at_least("4", "no copy outlives its row or the read bound", reads, lookups, horizon, read_bound)
    for who in np.unique(lookups.who):
        own = lookups.where(lookups.who == who)
        at_least("7", "a worker's versions rise from life to life", own, own, own.earliest, none)
    steps, updates = reads.version % 2**_AGE_BITS, reads.counts.sum(axis=1)
    # A job's step may hold many updates.
    wrong = (steps > updates) | ((steps == 0) & (updates > 0)) if history.attempts else steps != updates
    verdict.rows("2", "a row holds one update for each step of its life", reads, wrong, lambda _: "")


def _every_update_is_counted(history: History, verdict: Verdict, count: Call) -> None:
    restored = count.data.get("name")
    if count.error or (restored is not None and restored not in history.checkpoints):
        return
    span = count if restored is None else history.checkpoints[restored]
    least = sum(int((writer.flushed < span.earliest).sum()) for writer in history.writers)
    most = sum(int((writer.begun < span.latest).sum()) for writer in history.writers)
    why = f"the shards count {count.data['updates']} updates, and not {least} to {most}"
    claim = "each update is counted once, as applied or as not admitted"
    broken = not least <= count.data["updates"] <= most
    verdict.calls("2" if restored is None else "8", claim, broken, span, count, why=why)


def _living_rows_are_saved(history: History, verdict: Verdict, checkpoint: Call) -> None:
    """A row that reads show in one life, before a checkpoint and after it, is in it at a version between."""
    reads, restored = history.reads, history.restored(checkpoint)
    before, after = np.zeros(oracle.COUNTER_ROWS, np.int64), np.full(oracle.COUNTER_ROWS, 2**62)
    earlier, later = (
        reads.where(reads.latest < checkpoint.earliest),
        reads.where(reads.earliest > checkpoint.latest),
    )
    np.maximum.at(before, earlier.row, earlier.version)
    np.minimum.at(after, later.row, later.version)
    lives = _is_one_life(before, after)
    rows = restored.where(lives[restored.row])
    least, most = before[rows.row], after[rows.row]
    broken = (rows.version < least) | (rows.version > most)
    claim = "a checkpoint holds the rows that lived through it"
    verdict.rows("8", claim, rows, broken, lambda i: f"it must be at {least[i]} to {most[i]}")
