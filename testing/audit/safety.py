"""Tries to refute the promises about what rows hold: 1 to 5, 7 and 8.

Every rule errs towards acquittal. An event counts as earlier than another only if the clocks prove
it, and an update that may have been applied is allowed to be, but is never required to be.
"""

import numpy as np

from testing.audit import oracle
from testing.audit.history import Array, History, Served, Staircase, Updates
from testing.audit.record import OPEN, Call
from testing.audit.verdict import Verdict


def check(history: History, verdict: Verdict) -> None:
    """For clients that declare nothing, each of whose updates is a step and raises a version by one."""
    check_any_client(history, verdict)
    for writer in history.writers:
        own_updates_show_once(history, verdict, writer)
        _accounts_balance(history, verdict, writer)
    _versions_match_values(verdict, "3", history.reads)
    _lookups_are_whole(history, verdict)
    _bulk_table(history, verdict)
    for checkpoint in history.checkpoints.values():
        _versions_match_values(verdict, "8", history.restored(checkpoint))


def check_any_client(history: History, verdict: Verdict) -> None:
    for writer in history.writers:
        _flushed_updates_stay(verdict, "1", writer, history.reads, history.reads.earliest)
        for served in (history.reads, history.lookups):
            _nothing_extra(verdict, "2", writer, served, served.latest)
        _write_bound(history, verdict, writer)
        _shards_never_go_back(history, verdict, writer)
    _read_bound(history, verdict)
    _lookups_never_go_back(history, verdict)
    for checkpoint in history.checkpoints.values():
        _checkpoint(history, verdict, checkpoint)


def check_twins(history: History, verdict: Verdict) -> None:
    """For the table of `large.py`. Twins lie on different shards, so what one shows says nothing of another.

    That leaves out the rules that take a served row as their witness.
    """
    for writer in history.writers:
        _flushed_updates_stay(verdict, "1", writer, history.reads, history.reads.earliest)
        for served in (history.reads, history.lookups):
            _nothing_extra(verdict, "2", writer, served, served.latest)
        _write_bound(history, verdict, writer)
        own_updates_show_once(history, verdict, writer)
    _versions_match_values(verdict, "3", history.reads)
    _lookups_are_whole(history, verdict)
    _read_bound(history, verdict, witnesses=False)
    for checkpoint in history.checkpoints.values():
        _checkpoint(history, verdict, checkpoint, witnesses=False)
        _versions_match_values(verdict, "8", history.restored(checkpoint))


def check_deltas(history: History, verdict: Verdict) -> None:
    """A reader of deltas holds what a `read` might have, at some time from its `as_of` on."""
    served, reads = history.from_deltas, history.reads
    verdict.rows(
        "3", "a served row holds whole updates", served, garbled(served), lambda i: str(served.tags[i])
    )
    for writer in history.writers:
        _flushed_updates_stay(verdict, "1", writer, served, served.earliest)
        _nothing_extra(verdict, "2", writer, served, served.latest)
        held = Staircase(served.row, served.latest, served.counts[:, writer.column], served.call)
        for claim, later, due in [
            (
                "a reader has what a shard had served",
                served,
                _seen(history, writer).before(served.row, served.earliest),
            ),
            ("a reader's rows never go back", served, held.before(served.row, served.latest)),
            ("what a delta has held stays", reads, held.before(reads.row, reads.earliest)),
        ]:
            holds_at_least(verdict, "7", claim, writer, later, due)


def holds_at_least(
    verdict: Verdict, promise: str, claim: str, writer: Updates, served: Served, due: tuple[Array, Array]
) -> None:
    """Each entry of `served` must hold as many of the writer's updates as are `due`."""
    least, witness = due
    held = served.counts[:, writer.column]

    def why(i: int) -> str:
        return f"it holds {held[i]:g} updates by {writer.who}, and must hold {least[i]}"

    verdict.rows(promise, claim, served, held < least, why, witness)


def _flushed_updates_stay(
    verdict: Verdict, promise: str, writer: Updates, served: Served, since: Array
) -> None:
    due = writer.counts_by(writer.flushed, writer.flush).before(served.row, since)
    holds_at_least(verdict, promise, "flushed updates are there", writer, served, due)


def _nothing_extra(verdict: Verdict, promise: str, writer: Updates, served: Served, until: Array) -> None:
    most, witness = writer.counts_by(writer.begun).before(served.row, until)
    held, tag = served.counts[:, writer.column], served.tags[:, writer.column]
    verdict.rows(
        promise,
        "a row holds no more updates than were accepted",
        served,
        held > most,
        lambda i: f"it holds {held[i]:g} updates by {writer.who}, who had made {most[i]}",
        witness,
    )
    # Only a row that holds all the updates so far is known to hold particular ones.
    full, _ = Staircase(writer.row, writer.begun, writer.tag, writer.call).before(served.row, until)
    verdict.rows(
        promise,
        "a row holds the very gradients that were sent",
        served,
        ((held == most) & (tag != full)) | ((held < most) & (tag >= full)),
        lambda i: f"the tags of {writer.who} sum to {tag[i]:g}; it had sent {full[i]}",
        witness,
    )


def _accounts_balance(history: History, verdict: Verdict, writer: Updates) -> None:
    """Every accepted update ends as acknowledged or as reported lost, and the table agrees."""
    calls = [call for call in history.calls if call.who == writer.who]
    accepted = refused = unknown = 0
    for call in calls:
        refused += call.data.get("refused", 0)
        unknown += call.data.get("unknown", 0)
        account = f"{accepted} accepted, {refused} refused, {unknown} of unknown outcome"
        if call.kind == "update" and call.data["spoiled"]:
            verdict.calls("2", "an update with a NaN raises", call.error is None, call)
        elif call.kind == "update" and call.error is None:
            accepted += len(call.data["rows"])
        elif call.kind == "flush" and call.error is None:
            acknowledged = call.data["acknowledged"]
            broken, why = (
                acknowledged != accepted - refused - unknown,
                f"{account}, {acknowledged} acknowledged",
            )
            verdict.calls("2", "a flush accounts for every accepted update", broken, call, why=why)
    if calls[-1].kind != "flush" or calls[-1].error:
        return
    for read in history.of("read"):
        whole = read.error is None and len(read.data["rows"]) == oracle.COUNTER_ROWS
        if whole and calls[-1].latest < read.earliest and read.latest < history.ends:
            applied = read.data["values"][:, writer.column].sum()
            broken = not accepted - refused - unknown <= applied <= accepted - refused
            why = f"{account}, {applied:.0f} in the table"
            verdict.calls("2", "the table agrees with a worker's account", broken, calls[-1], read, why=why)


def _versions_match_values(verdict: Verdict, promise: str, reads: Served) -> None:
    total = reads.counts.sum(axis=1)
    verdict.rows(
        promise,
        "a row's version is the number of updates in its values",
        reads,
        (total != reads.version) | garbled(reads),
        lambda i: f"the counts add up to {total[i]:g}; the tags are {reads.tags[i]}",
    )


def _lookups_are_whole(history: History, verdict: Verdict) -> None:
    """A lookup's values may run ahead of its version, but only by the worker's own updates."""
    lookups = history.lookups
    total, others = lookups.counts.sum(axis=1), _by_others(history, lookups)
    verdict.rows(
        "3",
        "a served row's values belong to its version",
        lookups,
        (lookups.version < others) | (lookups.version > total) | garbled(lookups),
        lambda i: f"the version must lie between {others[i]:g} and {total[i]:g}",
    )


def garbled(served: Served) -> Array:
    counts, tags = served.counts, served.tags
    impossible = (counts < 0) | (tags < counts) | ((counts == 0) & (tags != 0))
    return np.asarray((impossible | (counts != counts.round()) | (tags != tags.round())).any(axis=1))


def _by_others(history: History, lookups: Served) -> Array:
    """How many of the updates in each entry are not the worker's own, so came from the shard."""
    total = lookups.counts.sum(axis=1)
    for writer in history.writers:
        own = lookups.who == history.names.index(writer.who)
        total[own] -= lookups.counts[own, writer.column]
    return np.asarray(total)


def _read_bound(history: History, verdict: Verdict, witnesses: bool = True) -> None:
    lookups, reads = history.lookups, history.reads
    since = lookups.earliest - 1.01 * history.setting("max_read_delay", lookups.who)
    # Two proofs that a shard had reached a version: it served it, or flushes add up to it.
    reached, witness = Staircase(
        np.concatenate([reads.row, lookups.row]),
        np.concatenate([reads.latest, lookups.latest]),
        np.concatenate([reads.version, lookups.version]),
        np.concatenate([reads.call, lookups.call]),
    ).before(lookups.row, since)
    flushed = np.zeros_like(reached)
    for writer in [] if history.attempts else history.writers:  # A job's step holds many updates.
        flushed += writer.counts_by(writer.flushed).before(lookups.row, since)[0]
    # What the worker itself has been told binds it at once.
    told, teller = Staircase(
        _worker_and_row(reads), _in_program_order(reads.call), reads.version, reads.call
    ).before(_worker_and_row(lookups), _in_program_order(lookups.call))
    if not witnesses:
        reached = told = np.zeros_like(reached)
    witness = np.choose(np.argmax([reached, flushed, told], axis=0), [witness, -1, teller])
    reached = np.max([reached, flushed, told], axis=0)
    bound = history.setting("read_bound", lookups.who)
    stale = lookups.version < reached - bound

    def why(i: int) -> str:
        return f"v is at least {reached[i]}, and R is {bound[i]}"

    verdict.rows("4", "a lookup is at most R behind", lookups, stale, why, witness)
    default = ~lookups.counts.any(axis=1) & (stale | (lookups.version > 0))
    verdict.rows("6", "no default row stands in for a real one", lookups, default, why, witness)


def _write_bound(history: History, verdict: Verdict, writer: Updates) -> None:
    """What a shard lacks it cannot have acknowledged, so it may lack S updates at most."""
    reads = history.reads
    accepted, witness = writer.counts_by(writer.accepted).before(reads.row, reads.earliest)
    due = accepted - history.settings[writer.who]["write_bound"], witness
    holds_at_least(verdict, "5", "a shard lacks at most S accepted updates", writer, reads, due)


def _shards_never_go_back(history: History, verdict: Verdict, writer: Updates) -> None:
    reads = history.reads
    due = _seen(history, writer).before(reads.row, reads.earliest)
    holds_at_least(verdict, "7", "what a shard has served stays", writer, reads, due)


def _seen(history: History, writer: Updates) -> Staircase:
    """The writer's updates that shards are known to have applied, because someone was served them."""
    reads, lookups = history.reads, history.lookups
    foreign = lookups.who != history.names.index(writer.who)
    # A job's lookups may hold a step that is not yet acknowledged, so they prove nothing.
    in_job = np.array([bool(history.settings.get(name, {}).get("place")) for name in history.names])
    foreign &= ~in_job[lookups.who]
    return Staircase(
        np.concatenate([reads.row, lookups.row[foreign]]),
        np.concatenate([reads.latest, lookups.latest[foreign]]),
        np.concatenate([reads.counts[:, writer.column], lookups.counts[foreign, writer.column]]),
        np.concatenate([reads.call, lookups.call[foreign]]),
    )


def _lookups_never_go_back(history: History, verdict: Verdict) -> None:
    lookups = history.lookups
    keys, order = _worker_and_row(lookups), _in_program_order(lookups.call)
    highest, witness = Staircase(keys, order, lookups.version, lookups.call).before(keys, order)
    verdict.rows(
        "7",
        "the versions served to one worker never fall",
        lookups,
        lookups.version < highest,
        lambda i: f"the same worker had been served version {highest[i]}",
        witness,
    )


def own_updates_show_once(history: History, verdict: Verdict, writer: Updates) -> None:
    own = history.lookups.who == history.names.index(writer.who)
    lookups = history.lookups.where(own & (history.lookups.call < history.flushed_until(writer.who)))
    made, asked = _in_program_order(writer.call), _in_program_order(lookups.call)
    count, witness = writer.counts_by(made).before(lookups.row, asked)
    tag, _ = Staircase(writer.row, made, writer.tag, writer.call).before(lookups.row, asked)
    held, held_tag = lookups.counts[:, writer.column], lookups.tags[:, writer.column]
    verdict.rows(
        "7",
        "a worker sees each of its own updates once",
        lookups,
        (held != count) | (held_tag != tag),
        lambda i: (
            f"it holds {held[i]:g} of the worker's updates with tag {held_tag[i]:g}; "
            f"the worker had made {count[i]} with tag {tag[i]}"
        ),
        witness,
    )


def _worker_and_row(served: Served) -> Array:
    return np.asarray(served.who * oracle.COUNTER_ROWS + served.row)


def _in_program_order(calls: Array) -> Array:
    """Stands in for time within one worker, where the order of calls needs no clock."""
    return np.asarray((calls + 1) / 1000)


def _checkpoint(history: History, verdict: Verdict, checkpoint: Call, witnesses: bool = True) -> None:
    restored = history.restored(checkpoint)
    if not len(restored.row):
        return
    began = np.full(len(restored.row), checkpoint.earliest)
    ended = np.full(len(restored.row), checkpoint.latest)
    for writer in history.writers:
        _flushed_updates_stay(verdict, "8", writer, restored, began)
        if witnesses:
            due = _seen(history, writer).before(restored.row, began)
            holds_at_least(verdict, "8", "updates served before it are there", writer, restored, due)
        # This also catches any update that crossed over from the old history after the restore.
        _nothing_extra(verdict, "8", writer, restored, ended)


def _bulk_table(history: History, verdict: Verdict) -> None:
    """Replays the bulk table's updates, and holds every read of that table against it."""
    reads = [call for call in history.of("bulk read") if call.error is None]
    begun, flushed = _bulk_versions(history)
    for read in reads:
        restored = history.checkpoints.get(read.data.get("name"))
        if not restored and read.latest >= history.ends:
            continue
        rows, versions = read.data["rows"], read.data["versions"]
        moment = restored or read
        least, _ = flushed.before(rows, np.full(len(rows), moment.earliest))
        most, _ = begun.before(rows, np.full(len(rows), moment.latest))
        values, expected = read.data["values"], oracle.bulk_value(np.minimum(versions, most))
        whole = np.isclose(values, expected[:, None], rtol=1e-4).all(axis=1)
        for promise, claim, broken in [
            ("1", "flushed bulk updates are there", versions < least),
            ("2", "a bulk row holds no more updates than were accepted", versions > most),
            ("3", "values, optimizer state and version move together", ~whole & (versions <= most)),
        ]:
            i = int(broken.argmax())
            why = (
                f"bulk row {rows[i]} came at version {versions[i]} (of {least[i]} to {most[i]}) "
                f"with values {values[i]}, where Adagrad gives {expected[i]:.6f}"
            )
            verdict.calls("8" if restored else promise, claim, bool(broken[i]), read, why=why)


def _bulk_versions(history: History) -> tuple[Staircase, Staircase]:
    """How many updates of each bulk row had been begun, and how many flushed, as time went on."""
    begun, flushed = [], []
    unflushed: dict[str, Array] = {}
    for call in history.of("bulk update", "flush"):
        if call.kind == "bulk update" and call.error in (None, OPEN):
            unflushed[call.who] = call.data["rows"]
            begun.append((call.earliest, call.data["rows"]))
        elif call.who in unflushed and call.error in (None, "UpdatesLost"):
            rows = unflushed.pop(call.who)
            if call.error is None:
                flushed.append((call.latest, rows))
    return _count_up(begun), _count_up(flushed)


def _count_up(batches: list[tuple[float, Array]]) -> Staircase:
    totals = np.zeros(oracle.BULK_ROWS, np.int64)
    parts = [(totals[:0], totals[:0], totals[:0])]
    for time, rows in sorted(batches, key=lambda batch: batch[0]):
        totals[rows] += 1
        parts.append((rows, np.full(len(rows), time), totals[rows]))
    keys, times, values = map(np.concatenate, zip(*parts, strict=True))
    return Staircase(keys, times, values, calls=np.full(len(keys), -1))
