"""Loads and resets, which give a table a new generation so that no older gradient lands on their result.

A generation is first announced on all shards, and only then enforced on all. So whoever begins to train later
passes on every shard, even if this process dies half-way.

A trainer that begins in the middle of a load takes the load's own generation, so the load could write over a
part of its first step. A load therefore never ends in a generation under which it has written rows.
"""

import json
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

from numpy.typing import NDArray

from embank._errors import Conflict, Denied, UpdatesLost
from embank._moment import Moment

if TYPE_CHECKING:
    from embank._table import Table

Differences = Callable[[], tuple[NDArray[Any], NDArray[Any]]]
"""Reads a table, and returns the ids and values that a load has to set."""

_POLL_SECONDS = 0.05


@dataclass(frozen=True)
class AnnouncedLoad:
    """An evaluator's load, which has changed no row and shut nobody out."""

    identity: tuple[int, int]
    generation: int
    moment: Moment
    trained_updates: int


def load(table: "Table", differences: Differences, *, trains: bool) -> int:
    """Set the rows that differ, and count them. Unless none does and the caller only evaluates, shut out
    everyone who has trained the table so far."""
    return table.client._restores.following([(table, None)], lambda: _load(table, differences, trains=trains))


def _load(table: "Table", differences: Differences, *, trains: bool) -> int:
    client, opened = table.client, table._open()
    if not await_other_jobs(table):
        raise Conflict(
            f"another job may still hold gradients for the table {table.name!r}, which would land on the "
            "rows that load_state_dict() gives it. Load again once that job has drained or its processes "
            'have gone, or shut it out with convert(if_exists="replace") or resume(tables="roll back").'
        )
    _deliver_updates(table)
    before = _moment(table), _trained_updates(table)
    differing = len(differences()[0])
    client._announced_loads.pop(table.name, None)
    try:
        generation = client._connect().announce_generation(opened)
        if not (differing or trains):
            client._announced_loads[table.name] = AnnouncedLoad(opened.identity(), generation, *before)
            return 0
        is_enforced = _try_to_enforce(table, generation)
        steps = _moment(table).steps
        if is_enforced and (written := _write_alone(table, differences, generation)) is not None:
            return written
        _join_later_load(table, differences, steps)
        return differing
    except Denied:
        if differing or trains:
            raise
        return 0  # A reader cannot go on to train, so it has nothing to announce.
    finally:
        table._rejoin()  # A load that failed may have shut this client out too.


def enforce_load(table: "Table") -> bool:
    """For an evaluator that goes on to train. Return whether nobody has trained the table since its load."""
    return table.client._restores.following([(table, None)], lambda: _enforce_load(table))


def _enforce_load(table: "Table") -> bool:
    announced, opened = table.client._announced_loads.get(table.name), table._open()
    if announced is None:
        return True
    if announced.identity != opened.identity():
        # Whatever replaced the table has shut out its earlier trainers.
        del table.client._announced_loads[table.name]
        return not table.client._restores.may_follow(table) or _moment(table) == announced.moment
    if is_unchanged := _trained_updates(table) == announced.trained_updates:
        _enforce_at_least(table, announced.generation)
        is_unchanged = _trained_updates(table) == announced.trained_updates
    del table.client._announced_loads[table.name]
    return is_unchanged


def reset_state(table: "Table") -> None:
    """A first step in the middle would lose its state on some shards. A repeat shuts its trainer out."""
    native, opened, deadline = table.client._connect(), table._open(), _deadline(table)
    _deliver_updates(table)
    try:
        while True:
            updates, generation = _trained_updates(table), native.announce_generation(opened)
            native.enforce_generation(opened, generation)
            native.reset_state(opened, generation)
            # A later load or reset has shut those trainers out already, and its own must train on.
            if _trained_updates(table) == updates or native.enforced_generation(opened) > generation:
                return
            if time.monotonic() > deadline:
                raise Conflict(
                    f"other workers kept training the table {table.name!r} during this reset, so they may "
                    "have lost some of their optimizer's state. Stop them, and reset it again."
                )
    finally:
        table._rejoin()


def shut_out(name: str) -> Conflict:
    """Return the error for a client that has been shut out. A push finds that out, but a save makes none."""
    return Conflict(
        f"another process has loaded a state dict into the table {name!r}, or reset or restored "
        "it, since this one began to train it. So its rows no longer belong with this model. Load a "
        "state dict here too, or make a new embank.torch.Optimizer to train on from those rows."
    )


def settle_refused_updates(table: "Table") -> bool:
    """For a worker that asks to go on from other rows. Return whether it had been shut out."""
    if is_shut_out := _is_shut_out(table):
        table._open().deliver()
    return is_shut_out


def _deliver_updates(table: "Table") -> None:
    """A drained job holds none, and a flush would make it count as unrepeatable."""
    if not (table.job and table.job._drained_at == table.job.next_step):
        table.flush()


def _is_shut_out(table: "Table") -> bool:
    own = table._open().generation()
    return own is not None and own < table.client._connect().enforced_generation(table._open())


def _is_accepted(write: Callable[[], None]) -> bool:
    """Return false if the shards refuse its generation."""
    try:
        write()
    except UpdatesLost as lost:
        if isinstance(lost.reason, Conflict):
            return False
        raise
    return True


def _try_to_enforce(table: "Table", generation: int) -> bool:
    """Return false if a later load has overtaken this one."""
    try:
        table.client._connect().enforce_generation(table._open(), generation)
    except Conflict:
        return False
    return True


def _write_alone(table: "Table", differences: Differences, generation: int) -> int | None:
    """As `_write`. It then shuts out whoever has begun meanwhile, and writes again if they moved a row."""
    native, opened, deadline, most = table.client._connect(), table._open(), _deadline(table), 0
    while True:
        updates = _moment(table).updates
        if (written := _write(table, differences, generation)) is None:
            return None
        most = max(most, written)
        if not written:
            return most
        earlier, generation = generation, native.announce_generation(opened)
        # A later load has shut those trainers out already, and its rows must stand.
        is_overtaken = native.enforced_generation(opened) > earlier or not _try_to_enforce(table, generation)
        if is_overtaken or _moment(table).updates == updates + written:
            return most
        if time.monotonic() > deadline:
            raise Conflict(
                f"other workers kept writing to the table {table.name!r} during this load, so it may have "
                "other rows than were loaded. Stop them, and load again."
            )


def _write(table: "Table", differences: Differences, generation: int) -> int | None:
    """Count the rows that were set, unless a later load has overtaken this one."""
    table._open().set_generation(generation)
    ids, values = differences()  # Only now can no earlier gradient change them.
    return len(ids) if _is_accepted(lambda: table.overwrite(ids, values)) else None


def _join_later_load(table: "Table", differences: Differences, steps: int) -> None:
    """Ranks that do not know of each other load the same rows at once. The last one writes them for all.

    Once the table has had more than these `steps`, that load is over, and waiting is of no use.
    """
    deadline = _deadline(table)
    while len(differences()[0]):
        if time.monotonic() > deadline or _moment(table).steps != steps:
            raise Conflict(
                f"another process loaded other rows into the table {table.name!r} at the same time. Load "
                "again if these are the ones that you want."
            )
        time.sleep(_POLL_SECONDS)
    _enforce_at_least(table, table.client._connect().enforced_generation(table._open()))


def _enforce_at_least(table: "Table", generation: int) -> None:
    """A later generation does as well, but whoever has begun to enforce it may have died since."""
    native, opened = table.client._connect(), table._open()
    while True:
        try:
            return native.enforce_generation(opened, generation)
        except Conflict:
            if (latest := native.enforced_generation(opened)) <= generation:
                raise
            generation = latest


def await_other_jobs(table: "Table", is_needless: Callable[[], bool] = bool) -> bool:
    """Lets the survivors of a crashed job deliver the gradients that they hold. False if a job lives on."""
    own, deadline = table.job.name if table.job else None, _deadline(table)
    while table.client._connect().is_held(table.name, own) and not is_needless():
        if time.monotonic() > deadline:
            return False
        time.sleep(_POLL_SECONDS)
    return True


def _moment(table: "Table") -> Moment:
    return table.client.moments([table.name])[0]


def _trained_updates(table: "Table") -> int:
    """Overwrites do not count, since other ranks may be loading the same rows."""
    stats = json.loads(table.client._connect().table_stats(table.name))
    return int(stats["updates"] - stats["overwrites"])


def _deadline(table: "Table") -> float:
    return time.monotonic() + float(table.client._options["timeout"])
