"""Errors, sorted by what the caller should do next. Subclasses and attributes give the cause as data.

Bad arguments are not among them: those raise `ValueError` or `TypeError` and change nothing.
"""

import sys
import warnings
from collections.abc import Sequence
from typing import Literal


class Error(Exception):
    """The base of embank's errors. Raised as it is for a client that was closed or forked."""

    __module__ = "embank"

    def __init__(self, message: str, **attributes: object) -> None:
        super().__init__(message)
        vars(self).update(attributes)

    def __init_subclass__(cls) -> None:
        if cls.__module__ == __name__:
            cls.__module__ = "embank"


class Unavailable(Error):
    """The cluster did not answer within the timeout. Try again.

    An `update` or a job's `step` that raised this accepted none of its rows. Updates accepted earlier
    are kept, and the client goes on retrying them. In a job, the message names the late host or trainer.

    If that host or trainer comes after all, the job continues as if nothing had happened. The same goes for
    an agent that is paused or short of CPU, in which case calls raise within 2 s of their timeout. A `step`
    that has raised is never accepted later.
    """

    shards: Sequence[int] = ()
    """The shards that the call was waiting for. Empty if it was waiting for a coordinator."""


class HostMissing(Unavailable):
    """Another host of the job has gone, or has been waited for during the job's `host_timeout`.

    The call has changed nothing. Go on without that host by `Job.regroup`, or close the job.

    It is raised 5 to 6 s after a host's connections have ended, or at `host_timeout` if that is sooner. A
    host that has not taken its first step counts as slow, and not as gone. If a server has been down, the
    wait starts again from zero.
    """

    hosts: Sequence[int] = ()
    """The missing hosts' numbers. Empty if this host had stopped waiting, or a sum in windows has failed."""


class Refused(Error):
    """The cluster answered, and said no. Trying again is useless until the cause is fixed.

    Each cause that a program may want to handle has a subclass, such as `TableDropped` or `Full`.
    """


class TableNotFound(Refused, ValueError):
    """There is no table with that name."""

    table: str
    """The table's name."""


class TableExists(Refused):
    """A restore or an import would replace a live table. Pass `overwrite=True` to allow that."""

    table: str
    """The table's name."""


class TableMismatch(Refused, ValueError):
    """The table was created with another width, optimizer or initialiser than the one given.

    Open it with the settings that it has, or by its name alone.
    """

    table: str
    """The table's name."""


class TableDropped(Refused):
    """Someone dropped the table, replaced it or rolled it back while it was in use. Open it again."""

    table: str | None
    """The table's name; `None` if a checkpoint or an export found it gone."""


class StalenessChanged(Refused):
    """Someone opened the table with other limits on staleness. Open it again to follow them."""

    table: str
    """The table's name."""


class Full(Refused):
    """The cluster has run out of something. For buffered updates it is the `reason` of `UpdatesLost`.

    Updates wait for room for 10 s, or for half of the timeout if that is less, and are then refused. A shard
    refuses a synchronous job's step for all hosts together, and they get `JobEnded` from then on. But if no
    host had gradients for the full server, as is common in a drain, nothing is lost: they get `Unavailable`,
    which names the server, and can continue once there is room.
    """

    resource: Literal["memory", "disk", "rows", "writers", "tables"]
    """What has run out."""
    server: int | None
    """For memory and disk, the id of the server that is full."""


class AgentLost(Refused):
    """The process that held this host's shared cache has died. Close the job, and declare a new one.

    The first call to notice raises `UpdatesLost` with this as its reason, and counts the updates in doubt.

    If another trainer's `close` had already delivered everything, no update is in doubt. Lookups, reads,
    flushes and `close` then work, and only `step`, `drain` and other writes raise.
    """


class JobEnded(Refused):
    """The job can take no more steps, because a trainer has left it or its hosts disagree. Declare a new one.

    Lookups, reads and flushes go on working. The step that raised this was not accepted.

    These are the causes:

    - A trainer of this host closed the job or died. The agent still delivers every step that was handed over.
      Other hosts get `HostMissing` once all of this host's trainers have gone.
    - Hosts disagree about how many they are, the step, the length of a drain or a learning rate, or two have
      the same number, as when a job's name is reused. The host whose step came later gets this error and
      `UpdatesLost`, which show the difference. The others get `Unavailable`.
    - A synchronous host was cut off in the middle of a step for so long that a shard forgot it, so it cannot
      know whether the step was applied. If it had sent that shard gradients, it gets `UpdatesLost` first.
    - A server stayed `Full`, or in one synchronous step all hosts together had over 240 MiB or 4 million rows
      of gradients for one shard. That shard applies none of them, and every host gets `UpdatesLost`.
    """

    job: str
    """The job's name."""


class CannotShare(Refused):
    """The trainers of this host cannot share a cache. They may declare another job, as a host each.

    Sharing needs Linux, and trainers with the same user, network namespace and build of embank. Each trainer
    maps 16 GiB of address space, and the agent maps as much for each trainer. Only a few batches' worth takes
    memory, and none counts against a container's `/dev/shm`, but `ulimit -v` and `ulimit -f` must allow it.
    """


class ClusterReplaced(Refused):
    """Another cluster now answers at this client's address. Connect again."""


class Conflict(Refused):
    """Someone else changed the same thing at the same time. Starting over may succeed."""


class CheckpointNotFound(Refused):
    """There is no such checkpoint."""

    url: str
    """Where it was looked for."""
    checkpoint: int | None
    """The number that was asked for, or `None` for the latest."""


class CheckpointLocked(Refused):
    """Another process is adding a checkpoint to this URL, or pruning it. Try again once it has finished.

    The lock of a process that has died expires after 15 seconds.
    """

    url: str
    """The URL."""
    holder: str
    """That process's host and id, and a random number."""


class CursorExpired(Refused):
    """No delta can follow this export. Take a full one into an empty folder, and open the readers on that.

    The cursor is too old, or is from another cluster, history or table.

    The history changes when the whole cluster is restored, or its data folders are put back from a copy. A
    cursor is too old once a shard has forgotten which rows it has removed since, as it may in a restart. In
    that one case `embank export --follow` goes on: it warns, and sends all of that shard's rows in one larger
    delta, so that readers need not start again.
    """


class DeltaMismatch(Refused):
    """A delta is sound, but does not fit this reader. The reader is as it was, and goes on serving.

    What to do depends on the `reason`:

    - `"gap"`: Supply the missing delta. If it is lost, export a delta since `Reader.cursor`, and give that to
      `Reader.apply`.
    - `"repeated"`: Nothing. Only `apply` raises this, since `refresh` skips such a delta.
    - `"foreign"`: Open a new reader on the full export that the delta follows. A delta from another cluster,
      or from a copy of this one, is foreign too.
    """

    path: str
    """The path or URL of the delta's index."""
    reason: Literal["gap", "repeated", "foreign"]
    """An earlier delta is missing; it has nothing new; or it is of another history, table or dtype."""


class FileError(Refused):
    """A file of a checkpoint or an export cannot be read or written."""

    path: str
    """Its path or URL."""


class FileMissing(FileError):
    """A file of a checkpoint or an export does not exist."""


class FileDamaged(FileError):
    """A file of a checkpoint or an export is truncated or corrupt."""


class InternalError(Refused):
    """embank has hit a bug of its own. Please report it."""


class Denied(Error):
    """The token, certificate or protocol version is wrong, or the call is not for this token."""


class HistoryChanged(Error):
    """The cluster was restored, or a loss was accepted. Connect again and reload the dense model."""


class UpdatesLost(Error):
    """Updates that `update` or `step` had accepted will never be acknowledged, or may have lost their rows.

    Each is reported once, to one call, in whichever thread. A `flush`, `drain` or `close` that is waiting at
    that time raises too, with counts of 0. One that begins later does not. A `lookup` that would lack them
    also raises once with counts of 0, unless it is allowed to lag, as in a job of several hosts with slack.

    A push does not record which trainer made each update, so all trainers of a host are told of all its
    refused updates. If `close` raises this because the agent is paused, the agent still delivers the updates
    when it wakes up.
    """

    refused: int
    """Updates that certainly were not applied."""
    unknown: int
    """Updates that were applied either once or not at all."""
    reason: Error
    """Why the first of them was lost, such as `Full`, `TableDropped` or `Unavailable`."""


class StalenessWarning(RuntimeWarning):
    """A table is trained in a way that may hurt the model. The message says what to change.

    These are the usual causes:

    - Several clients train the table without declaring a job, or a free-running job has over 64 hosts.
    - Someone outside the job has written the table. `Stats.foreign_writes` counts that, and the warning comes
      within 64 updates, or at `drain` or the client's `close`. A host misses only a write that comes after
      its last exchange with that shard. The job's own flushes never count.
    - Updates arrived so late that their rows may have expired. See `Retention`.
    """

    __module__ = "embank"


def warn(message: str, category: type[Warning]) -> None:
    """Issue a warning that points at the line of the user's program which called into embank."""
    frame, level = sys._getframe(), 1
    while frame.f_back and frame.f_globals.get("__name__", "").partition(".")[0] == "embank":
        frame, level = frame.f_back, level + 1
    warnings.warn(message, category, stacklevel=level)
