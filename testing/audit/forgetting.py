"""Tries to refute promises 2, 4, 7 and 8 on the table of `fleeting.py`, whose rows come and go.

A row is *gone* when a deletion of it returns, or when a read finds it empty. No update that was flushed
before that may ever show in it again. As everywhere, each rule errs towards acquittal.
"""

import numpy as np

from testing.audit import oracle
from testing.audit.history import Array, History, Served, Staircase, Updates
from testing.audit.record import Call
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
    _versions_only_rise(history, verdict, horizon)
    for count in history.of("count"):
        _every_update_is_counted(history, verdict, count)
    settled = max(call.end for call in history.of("retain"))  # The operator made both calls.
    for checkpoint in history.checkpoints.values():
        if checkpoint.begin > settled:
            _living_rows_are_saved(history, verdict, checkpoint)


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
    verdict.rows(
        "2", "a row holds one update for each step of its life", reads, steps != updates, lambda _: ""
    )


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
    lives = (before % 2**_AGE_BITS > 0) & (before >> _AGE_BITS == after >> _AGE_BITS)
    rows = restored.where(lives[restored.row])
    least, most = before[rows.row], after[rows.row]
    broken = (rows.version < least) | (rows.version > most)
    claim = "a checkpoint holds the rows that lived through it"
    verdict.rows("8", claim, rows, broken, lambda i: f"it must be at {least[i]} to {most[i]}")
