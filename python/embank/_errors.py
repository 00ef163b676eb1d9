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
    """

    shards: Sequence[int] = ()
    """The shards that the call was waiting for. Empty if it was waiting for a coordinator."""


class HostMissing(Unavailable):
    """Another host of the job has gone, or has been waited for during the job's `host_timeout`.

    The call has changed nothing. Go on without that host by `Job.regroup`, or close the job.
    """

    hosts: Sequence[int] = ()
    """The missing hosts' numbers. Empty if this host had already stopped waiting for the others."""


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
    """The table was created with another width, optimizer or initialiser than the one given."""

    table: str
    """The table's name."""


class TableDropped(Refused):
    """Someone dropped the table, or replaced it by an import, while it was in use."""

    table: str | None
    """The table's name; `None` if a checkpoint or an export found it gone."""


class StalenessChanged(Refused):
    """Someone opened the table with other limits on staleness. Open it again to follow them."""

    table: str
    """The table's name."""


class Full(Refused):
    """The cluster has run out of something. For buffered updates it is the `reason` of `UpdatesLost`."""

    resource: Literal["memory", "disk", "rows", "writers", "tables"]
    """What has run out."""
    server: int | None
    """For memory and disk, the id of the server that is full."""


class AgentLost(Refused):
    """The process that held this host's shared cache has died. Close the job, and declare a new one.

    The first call to notice raises `UpdatesLost` with this as its reason, and counts the updates in doubt.
    """


class JobEnded(Refused):
    """The job can take no more steps, because a trainer has left it or its hosts disagree. Declare a new one.

    Lookups, reads and flushes go on working. The step that raised this was not accepted.
    """

    job: str
    """The job's name."""


class CannotShare(Refused):
    """The trainers of this host cannot share a cache. They may declare another job, as a host each."""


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
    """Another process is adding a checkpoint to this URL, or pruning it. Try again once it has finished."""

    url: str
    """The URL."""
    holder: str
    """That process's host and id, and a random number."""


class CursorExpired(Refused):
    """No delta can follow this export. Take a full one into an empty folder, and open the readers on that.

    The cursor is too old, or is from another cluster, history or table.
    """


class DeltaMismatch(Refused):
    """A delta is sound, but does not fit this reader. The reader is as it was, and goes on serving."""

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
    """Updates that `update` or `step` had accepted will never be acknowledged. Each is reported once.

    The report goes to one call, in whichever thread. A `flush`, `drain` or `close` that is waiting at that
    time raises too, with counts of 0. One that begins later does not.
    """

    refused: int
    """Updates that certainly were not applied."""
    unknown: int
    """Updates that were applied either once or not at all."""
    reason: Error
    """Why the first of them was lost, such as `Full`, `TableDropped` or `Unavailable`."""


class StalenessWarning(RuntimeWarning):
    """A table is trained in a way that may hurt the model. The message says what to change."""

    __module__ = "embank"


def warn(message: str, category: type[Warning]) -> None:
    """Issue a warning that points at the line of the user's program which called into embank."""
    frame, level = sys._getframe(), 1
    while frame.f_back and frame.f_globals.get("__name__", "").partition(".")[0] == "embank":
        frame, level = frame.f_back, level + 1
    warnings.warn(message, category, stacklevel=level)
