"""The checkpoints in a folder or on S3. `Client.checkpoint` takes one; nothing here needs a cluster."""

import json
import os
from dataclasses import dataclass, field
from datetime import datetime, timezone

from embank import _native
from embank._moment import Moment

Url = str | os.PathLike[str]


@dataclass(frozen=True)
class Checkpoint:
    """What one checkpoint holds.

    Attributes:
        id: Its number under its URL, from 1.
        created: When it began.
        tables: The rows of each table, by name.
        shards: How many shards its cluster had.
        bytes: The size of all the files that it needs.
        bytes_written: The part of that which it does not share with earlier checkpoints.
        moments: The moment of each table, which a restore gives back to it.
    """

    id: int
    created: datetime
    tables: dict[str, int]
    shards: int
    bytes: int
    bytes_written: int
    moments: dict[str, Moment] = field(default_factory=dict, repr=False)


def list_checkpoints(url: Url) -> list[Checkpoint]:
    """Return the checkpoints under `url`, oldest first. There are none if it does not exist."""
    return [parse(text) for text in _native.list_checkpoints(os.fspath(url))]


def verify_checkpoint(url: Url, checkpoint: int | None = None, *, progress: bool = True) -> Checkpoint:
    """Read and check every byte that a restore of `checkpoint`, by default the latest, would need.

    Raises:
        Refused: A file is missing, truncated or corrupt, or the files do not give a table the rows that the
            manifest records. The message names the file.
    """
    return parse(_native.verify_checkpoint(os.fspath(url), check_id(checkpoint), progress))


def prune_checkpoints(url: Url, *, keep: int) -> list[int]:
    """Remove all but the latest `keep` checkpoints, which stay whole, and return the ids of the others.

    It also removes the files that no remaining checkpoint needs. It refuses to leave a damaged checkpoint in
    place of a sound one. A job's save holds only its model's tables, so the latest checkpoint of every other
    table is kept too. So are saves that are under way, each table's latest finished save at a `tables_url`,
    and its latest `save_tables`. To prune those, delete their files `saved-*` or `saving-*` first.

    Some checkpoints are kept for one more day, such as the last one before a table was dropped, so that a
    scheduled prune cannot remove rows that you are about to restore. To prune those at once, delete the files
    `restoring-*` first. To erase a dropped table, take a full checkpoint, delete those files, and prune with
    `keep=1`.
    """
    return _native.prune_checkpoints(os.fspath(url), max(keep, 0))


def parse(summary: str) -> Checkpoint:
    """Read what the native module says of a checkpoint."""
    fields = json.loads(summary)
    fields["moments"] = {name: Moment.parse(text) for name, text in fields["moments"].items()}
    return Checkpoint(**fields | {"created": datetime.fromtimestamp(fields["created"], timezone.utc)})


def check_id(checkpoint: int | None) -> int | None:
    """Return `checkpoint` if it could be one."""
    if checkpoint is not None and checkpoint < 1:
        raise ValueError(f"checkpoints are numbered from 1; got {checkpoint}")
    return checkpoint
