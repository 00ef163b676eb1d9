"""A load begins a new history of a table, which shuts out the trainers that took no part in it.

The shards refuse their pushes, each by the position in its own log at which that training began: its *date*.
A step asks for the dates before it is accepted, since a cache may hear from a shard only after a load.
A save is no push, and it ends the job whose cache would be refused. So saves, and the step after one, ask.
"""

from __future__ import annotations

from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from typing import NamedTuple

from embank import Batch, Conflict, Table
from embank._table import Training
from embank.torch._job import admits_late_trainers
from embank.torch._past import past_of


def shut_others_out(table: Table) -> None:
    """Those that began to train before this client's last load, unless that is done."""
    if (past := past_of(table)).owes_shut_out:
        table.client._connect().shut_out(table.name)
        past.owes_shut_out = False


@contextmanager
def taking_part(table: Table) -> Iterator[None]:
    """Around a load, which may shut others out even if it then fails."""
    try:
        yield
    finally:
        table._rejoin()


def note_arrival(tables: Iterable[Table]) -> None:
    """Before a step of a job that waits for several trainers, and goes by the last one's dates.

    That one's load has undone the others' dates, so it asks the shards of their rows too.
    """
    for table in tables:
        job = table.job
        if not (job and admits_late_trainers(job)):
            continue
        if job._native.handovers() < 2 and not _training(table):
            shards, arrival = range(table._open().shards()), Training(table._open().identity())
            try:
                _date_on(shards, table, arrival)
            except Conflict:  # It came before that load, on all shards. The loader may be a later trainer.
                arrival.dates = dict.fromkeys(shards, 1)
            table._open().date_arrival(arrival.dates)


def date_for_other_trainers(tables: Iterable[Table]) -> None:
    """Before a step, for tables that another trainer of this host or synchronous job may be training in it.

    Their dates count for a step only once this trainer has a gradient for the table too. On one host it needs
    none of its own: it takes over those of the cache when it saves, or declares the next job.
    """
    for table in tables:
        if not (job := table.job):
            continue
        has_other_hosts = job.synchronous and job.hosts > 1
        if not (has_other_hosts or job.trainers > 1):
            continue
        training = _training(table, or_idle=True) or Training(table._open().identity(), is_idle=True)
        table.client._trainings[table.name] = training
        is_undated = has_other_hosts and training.is_idle and not training.dates
        if is_undated and (not admits_late_trainers(job) or job._native.handovers() >= 2):
            _date_on([0], table, training)


def before_step(updates: Iterable[tuple[Table, Batch]]) -> None:
    """For tables that a state dict can be loaded into."""
    for table, batch in updates:
        past, job = past_of(table), table.job
        training = _training(table, or_idle=True) or Training(table._open().identity())
        table.client._trainings[table.name], training.is_idle = training, False
        is_meeting = job and admits_late_trainers(job) and job._native.handovers() < 2
        # A later trainer's arrival may take the place of these dates in a cache that they share.
        if training.dates and (past.may_have_missed_load or is_meeting):
            _refuse_if_loaded(table, training.dates, [min(training.dates)])
        past.may_have_missed_load = False
        if is_meeting and not training.dates:
            continue  # Its second step waits for all of them.
        if not job and training.told != (None, len(training.dates)):  # It may come from such a job.
            training.dates |= _earlier_dates_of_job(table, training)
        if len(training.dates) < table._open().shards():
            _date_on(table._open().shards_of(batch._native), table, training)
        if (told := (job and job.name, len(training.dates))) != training.told:
            table._open().date_training(training.dates)
            training.told = told


def date_training(tables: Iterable[Table]) -> None:
    """Of those that have had a step, once no trainer of their job may yet come and load the same rows."""
    for table in tables:
        if (training := _training(table)) and not training.dates:
            _date_on([0], table, training)


def refuse_if_shut_out(tables: Iterable[Table]) -> None:
    """For tables that have just been flushed."""
    for table in tables:
        past_of(table).may_have_missed_load = True
        if training := _training(table):
            earlier = _earlier_dates_of_job(table, training)
            dates = training.dates | earlier
            _refuse_if_loaded(table, dates, {*sorted(training.dates)[:1], *earlier})
            training.dates = dates
        elif (idle := _training(table, or_idle=True)) and (
            dates := idle.dates | _earlier_dates_of_job(table, idle)
        ):
            shard = min(dates)
            is_loaded = dates[shard] < _last_load(table, shard).shuts_out_before
            if is_loaded and table.client._connect().is_trained(table.name):  # Perhaps by another trainer.
                _refuse_if_loaded(table, dates, [shard])


def _earlier_dates_of_job(table: Table, training: Training) -> dict[int, int]:
    return training.earlier_of(table._open().job_trains_since())


def _date_on(shards: Sequence[int], table: Table, training: Training) -> None:
    """Asks those that have no date yet. The others are not needed for this step, and may be down."""
    dates = training.dates
    answers = {shard: _last_load(table, shard) for shard in shards if shard not in dates}
    if answers and not dates:
        dates[shards[0]] = answers.pop(shards[0]).latest
    # A later date is as good as the first, unless a load has come between them.
    later = {shard: it.latest for shard, it in answers.items()}
    if any(it.fence or it.shuts_out_before for it in answers.values()):
        known = next((it for it in shards if it in dates), min(dates))
        if dates[known] < _unless_shut_out(table, known, dates[known]).fence:
            # That load may yet shut this trainer out. It comes to the shards in the order of their numbers.
            for shard, answer in answers.items():
                if shard < known:
                    later[shard] = max(_last_load(table, shard).fence - 1, 1)
                elif answer.fence > answer.shuts_out_before:
                    later[shard] = max(answer.fence - 1, 1)
    dates |= later


def _refuse_if_loaded(table: Table, dates: Mapping[int, int], shards: Iterable[int]) -> None:
    for shard in shards:
        _unless_shut_out(table, shard, dates[shard])


def _unless_shut_out(table: Table, shard: int, date: int) -> _Positions:
    if date < (answer := _last_load(table, shard)).shuts_out_before:
        raise Conflict(
            f"another process has loaded a state dict into the table {table.name!r} since this one began "
            "to train it, so its rows no longer belong with this model. Load a state dict here too, or "
            "make a new embank.torch.Optimizer to train on from those rows."
        )
    return answer


class _Positions(NamedTuple):
    """In one shard's log. That of something which has never happened to the table is 0."""

    shuts_out_before: int
    latest: int
    fence: int


def _last_load(table: Table, shard: int) -> _Positions:
    return _Positions(*table.client._connect().last_load(table._open().identity()[0], shard))


def _training(table: Table, or_idle: bool = False) -> Training | None:
    training = table.client._trainings.get(table.name)
    if not training or training.identity != table._open().identity():
        return None
    return training if or_idle or not training.is_idle else None
