"""Serves an exported table, and keeps it fresh with deltas. It needs no cluster and no PyTorch.

[The guide](../guide/serving.md) has a worked example.
"""

import os
from datetime import datetime, timezone

import numpy as np
from numpy.typing import ArrayLike, NDArray

from embank import _native
from embank._batch import Values, as_ids
from embank._checkpoints import Url

__all__ = ["Reader"]

os.register_at_fork(
    before=_native.before_fork,
    after_in_parent=_native.after_fork_in_parent,
    after_in_child=_native.after_fork_in_child,
)


class Reader:
    """One table's rows, from a full export and the deltas after it.

    Any number of threads may call `lookup` while another calls `refresh`. Opening checks every row, and
    applies the deltas that are there already. An export on a local disk is mapped, so its files must not be
    written to while the reader lives. One on S3 or a network file system is read into memory. A forked
    process may go on using it: the fork waits for other threads' lookups, but not for a download.

    Args:
        url: The folder of a full export, or `s3://bucket/prefix`.
        deltas: Where the deltas appear, if not in that folder. They may follow an earlier full export
            of the table, since those which this one includes are passed over.

    Raises:
        FileError: A file is missing or damaged. The message names it.
        DeltaMismatch: The deltas do not continue this export.
    """

    def __init__(self, url: Url, *, deltas: Url | None = None) -> None:
        self._reader = _native.Reader(os.fspath(url), os.fspath(url if deltas is None else deltas))
        self.refresh()

    @property
    def name(self) -> str:
        """The table's name."""
        return self._reader.table()

    @property
    def dim(self) -> int:
        """The number of values in a row."""
        return self._reader.dim()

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
        """Its rows include every update acknowledged before this time, by the exporter's clock."""
        return datetime.fromtimestamp(self._reader.latest()[1], timezone.utc)

    def lookup(self, ids: ArrayLike) -> Values:
        """Return the rows of `ids` as float32, with the shape `ids.shape + (dim,)`.

        An id that was never stored, or has been removed, gets the table's first values for it: the very
        bits that `Table.read` and evaluation give. While a delta is being applied, each row is wholly
        from before it or wholly from after it.
        """
        row_ids = as_ids(ids)
        values = np.empty((*row_ids.shape, self.dim), np.float32)
        self._reader.lookup(row_ids.reshape(-1), values.reshape(-1))
        return values

    def contains(self, ids: ArrayLike) -> NDArray[np.bool_]:
        """Return whether it holds a trained row for each of `ids`."""
        row_ids = as_ids(ids)
        return self._reader.contains(row_ids.reshape(-1)).reshape(row_ids.shape)

    def refresh(self) -> int:
        """Apply the deltas that have appeared since the last call, in order, and return how many.

        It raises as `apply` does at the first delta that is bad, and keeps those before that one. The
        reader goes on serving, and a later call tries again.
        """
        return self._reader.refresh()

    def apply(self, index: Url) -> None:
        """Apply one delta, given its index, such as `ads/delta-000007.json`. An error changes nothing.

        Raises:
            DeltaMismatch: It is a repeat, it is from another table or history, or an earlier one is missing.
            FileError: One of its files is missing or damaged.
        """
        self._reader.apply(os.fspath(index))
