"""Looks up the rows of versions, exports and saves. That needs no cluster and no PyTorch.

[The guide](../guide/serving.md) has a worked example.
"""

import os
import re
from collections.abc import Iterator, Mapping
from copy import deepcopy
from datetime import datetime, timezone
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from embank import _native
from embank._batch import Values, as_ids
from embank._checkpoints import Url
from embank._saves import Save, latest_with_rows
from embank._versions import from_tensor, publish

__all__ = ["Reader", "publish"]

os.register_at_fork(
    before=_native.before_fork,
    after_in_parent=_native.after_fork_in_parent,
    after_in_child=_native.after_fork_in_child,
)


class Reader:
    """Rows in this process: those of a model's versions, of an export and its deltas, or of a save.

    Any number of threads may call `lookup` while another calls `refresh`. Opening checks every row, and
    brings the reader up to date. An export on a local disk is mapped, so its files must not be written to
    while the reader lives. All other files are read into memory. A forked process may go on using a reader:
    the fork waits for other threads' lookups, but not for a download.

    Besides its rows, a reader of an export keeps 20 to 40 bytes of index for each row, a copy of each changed
    row, and the delta that it is applying. Processes on one machine share the memory of a mapped export.
    Files on NFS or FUSE are not mapped.

    Args:
        url: A folder or `s3://bucket/prefix` with versions, a full export, saves or checkpoints. Of the last
            two it reads the latest. For another save, give one of `embank.saves(url)`.
        table: Hold only this table.
        ids: Hold only these ids' rows. A dictionary gives them by table, and leaves out the other tables.
        part: Hold only one of so many equal parts of each table, counted from 0, such as `(3, 16)`. The
            other parts' files are not read.
        deltas: Where an export's deltas appear, if not in its folder. They may follow an earlier full export
            of the table, since those which this one includes are passed over.
        version: Hold only the version with this number. By default it takes the latest, or the one that
            `embank pin` has named.

    Raises:
        FileError: A file is missing or damaged. The message names it.
        DeltaMismatch: The deltas do not continue this export.
    """

    def __init__(
        self,
        url: Url | Save,
        *,
        table: str | None = None,
        ids: ArrayLike | Mapping[str, ArrayLike] | None = None,
        part: tuple[int, int] | None = None,
        deltas: Url | None = None,
        version: int | None = None,
    ) -> None:
        tables: dict[str, NDArray[np.uint64] | None] | None = None if table is None else {table: None}
        if isinstance(ids, Mapping):
            if table is not None:
                raise ValueError("give `table`, or `ids` by table, but not both")
            tables, ids = {name: as_ids(it).reshape(-1) for name, it in ids.items()}, None
        location, checkpoint = url._rows() if isinstance(url, Save) else _find_rows(os.fspath(url))
        number, parts = (0, 1) if part is None else part
        chosen = tables, None if ids is None else as_ids(ids).reshape(-1), (number, parts)
        deltas = None if deltas is None else os.fspath(deltas)
        self._reader = _native.Reader(location, deltas, checkpoint, *chosen, version)
        if version is not None and not self.versions:
            raise ValueError(f"{location} has no version {version}")
        # A URL that has only saves or checkpoints so far may gain versions.
        self._awaited = None
        if not isinstance(url, Save) and self._reader.is_checkpoint():
            self._awaited = _native.absolute_url(os.fspath(url)), deepcopy(chosen)
        self.refresh()

    @property
    def tables(self) -> dict[str, int]:
        """The number of values in a row, for each table by name."""
        return dict(self._reader.tables())

    @property
    def name(self) -> str:
        """The name of its only table."""
        if len(tables := self.tables) != 1:
            raise ValueError(f"this reader holds {len(tables)} tables: see its `tables`")
        return next(iter(tables))

    @property
    def dim(self) -> int:
        """The number of values in a row of its only table."""
        return self.tables[self.name]

    @property
    def rows(self) -> int:
        """How many rows it holds."""
        return self._reader.count()

    @property
    def cursor(self) -> str:
        """The URL of the index that it applied last. A delta exported `since` that URL fits this reader."""
        return self._reader.latest()[0]

    @property
    def as_of(self) -> datetime:
        """When its newest rows were taken, by their writer's clock."""
        return datetime.fromtimestamp(self._reader.latest()[1], timezone.utc)

    @property
    def is_stale(self) -> bool:
        """Whether it could not take the next version or delta, or that is three usual intervals overdue."""
        return self._reader.is_stale()

    @property
    def step(self) -> int | None:
        """The step of its newest version, if that has one."""
        return self._reader.latest()[2]

    @property
    def versions(self) -> list[int]:
        """The one or two versions that it answers for, oldest first. An export or a save has none."""
        return self._reader.versions()

    def lookup(self, ids: ArrayLike, *, table: str | None = None, version: int | None = None) -> Values:
        """Return the rows of `ids` as float32, with the shape `ids.shape + (dim,)`.

        An id that was never stored, or has been removed, gets the table's first values for it: the very
        bits that `Table.read` and evaluation give. All rows are of one `version`, by default the newest.
        While an export's delta is being applied, each row is wholly from before it or wholly from after it.

        Raises:
            ValueError: It holds several tables and none is named, does not hold the version, or was not
                opened for one of the ids.
        """
        row_ids = as_ids(ids)
        values, dim = self._reader.lookup(row_ids.reshape(-1), table, version)
        return values.reshape(*row_ids.shape, dim)

    def contains(
        self, ids: ArrayLike, *, table: str | None = None, version: int | None = None
    ) -> NDArray[np.bool_]:
        """Return whether it holds a trained row for each of `ids`."""
        row_ids = as_ids(ids)
        return self._reader.contains(row_ids.reshape(-1), table, version).reshape(row_ids.shape)

    def covers(self, ids: ArrayLike, *, table: str | None = None) -> NDArray[np.bool_]:
        """Return whether each of `ids` is among the `ids` and in the `part` that it was opened for."""
        row_ids = as_ids(ids)
        return self._reader.covers(row_ids.reshape(-1), table).reshape(row_ids.shape)

    def scan(
        self, *, table: str | None = None, version: int | None = None, batch: int = 65_536
    ) -> Iterator[tuple[NDArray[np.uint64], Values]]:
        """Yield each trained id of a table once, with the row that `lookup` gives, up to `batch` at a time.

        The order is arbitrary. All batches are of one `version`, by default the newest at this call, even if
        the reader is refreshed meanwhile. An export has no versions, so each of its rows is as it is when
        the scan gets there. A padding id that gives zeros is left out.

        Raises:
            ValueError: It holds several tables and none is named, or it does not hold the version. That may
                happen in the middle, after two refreshes.
        """
        if batch < 1:
            raise ValueError(f"batch must be at least 1; got {batch}")
        reader = self._reader
        version = max(reader.versions(), default=None) if version is None else version
        reader.contains(
            np.zeros(0, np.uint64), table, version
        )  # A generator would raise only when it is run.

        def batches() -> Iterator[tuple[NDArray[np.uint64], Values]]:
            place: int | None = 0
            while place is not None:
                ids, values, place = reader.scan(table, version, place, batch)
                for at in range(0, len(ids), batch):
                    yield ids[at : at + batch], values.reshape(len(ids), -1)[at : at + batch]

        return batches()

    def dense(self, version: int | None = None) -> dict[str, NDArray[Any]]:
        """Return a copy of the dense weights of a `version`, by default the newest."""
        return {name: from_tensor(*tensor) for name, tensor in self._reader.dense(version)}

    def refresh(self) -> int:
        """Take the latest or the pinned version, or apply the new deltas in order. Return how many it took.

        It raises as `apply` does at the first that is bad, and keeps those before that one. The reader goes
        on serving, and a later call tries again.
        """
        if (awaited := self._awaited) and _has(awaited[0], r"version-\d+"):
            self._reader, self._awaited = _native.Reader(awaited[0], None, None, *awaited[1], None), None
            return 1
        return self._reader.refresh(None)

    def apply(self, index: Url) -> None:
        """Apply one delta, given its index, such as `ads/delta-000007.json`. An error changes nothing.

        Raises:
            DeltaMismatch: It is a repeat, it is from another table or history, or an earlier one is missing.
            FileError: One of its files is missing or damaged.
        """
        self._reader.apply(os.fspath(index))


def _has(url: str, stem: str) -> bool:
    return any(re.fullmatch(rf"({stem})\.json", it) for it in _native.Files(url).names())


def _find_rows(url: str) -> tuple[str, int | None]:
    """Where the rows of `url`'s latest save are, unless it has versions or an export too, or no save."""
    is_served = _has(url, r"index|version-\d+")
    latest = None if is_served else latest_with_rows(url)
    return latest._rows() if latest else (url, None)
