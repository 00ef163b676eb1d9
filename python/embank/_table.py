"""One worker's view of one table."""

import math
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import replace
from typing import TYPE_CHECKING, Any, Literal, overload

from numpy.typing import ArrayLike

from embank import _generations, _native
from embank._batch import Batch, Ids, Values, Versions, as_batch, as_gradients
from embank._config import Init, Optimizer, Storage, TableInfo
from embank._errors import HistoryChanged, TableDropped, TableNotFound, Unavailable
from embank._stats import Stats, parse_shard_stats, parse_stats

if TYPE_CHECKING:
    from embank._client import Client
    from embank._job import Job


class Table:
    """A table on the cluster, with this worker's cache of it. `Client.table` makes one.

    Every call takes ids of any shape, or a `Batch`. Below, `shape` stands for `ids.shape`, or for
    `(len(batch),)`. Calls release the GIL, may come from several threads, and honour Ctrl-C.

    A table pickles as its cluster's address and its settings, with no token and no rows. The copy
    connects when it is first used, and is a worker of its own.
    """

    def __init__(
        self, client: "Client", info: TableInfo, lr: float | None = None, named: dict[str, Any] | None = None
    ) -> None:
        self._client = client
        self._info = info
        self._lr = lr
        self._named = client._named.setdefault(info.name, {})  # A roll-back must not undo these settings.
        self._named.update(named or {})
        self._opened: _native.Table | None = None
        self._takes_any_id: _native.Table | None = None  # The handle for which that has been seen to.
        self._opened_after = client._restores.latest(info.name)
        self._replacements = client._replacements[info.name]

    @property
    def client(self) -> "Client":
        """The client that opened the table."""
        return self._client

    @property
    def info(self) -> TableInfo:
        """The table's settings, as they were when it was opened."""
        return self._info

    @property
    def name(self) -> str:
        """The table's name."""
        return self._info.name

    @property
    def dim(self) -> int:
        """The number of floats in a row."""
        return self._info.dim

    @property
    def optimizer(self) -> Optimizer:
        """The optimizer that the shards run, with the rate that this handle was opened with."""
        return self._info.optimizer if self._lr is None else replace(self._info.optimizer, lr=self._lr)

    @property
    def init(self) -> Init:
        """The values of a row that was never updated."""
        return self._info.init

    @property
    def storage(self) -> Storage:
        """How the servers keep the values."""
        return self._info.storage

    def _as_stored(self, values: Values) -> Values:
        """What rows would hold after they were set to this matrix."""
        if self.storage != "f32":
            _native.round_as_stored(self._info, values := values.copy())
        return values

    @property
    def job(self) -> "Job | None":
        """The open job of this client that trains the table, if there is one."""
        return self._client._jobs.get(self.name)

    # Prefetching is off unless this is called: see `prefetch` in torch/prefetching/_prefetch.py.
    def prefetch(self, ids: Ids, steps_ahead: int = 1) -> None:
        """Announce a later `lookup` of `ids`, so that its rows are fetched early, and return at once.

        Args:
            ids: The rows that will be wanted.
            steps_ahead: In a job, how many calls of `step` will come before the lookup. The request goes
                out with the next of them, and 2 hides the network best. Without a job it goes out at once,
                and batches are taken to be looked up in the order in which they were announced.
        """
        self._client.prefetch_many([(self, ids)], steps_ahead)

    @overload
    def lookup(self, ids: Ids, versions: Literal[False] = False, *, out: Values | None = None) -> Values: ...

    @overload
    def lookup(
        self, ids: Ids, versions: Literal[True], *, out: Values | None = None
    ) -> tuple[Values, Versions]: ...

    # `versions` and `out` are off by default, so that the result is one new array. Turn `versions` on to see
    # how many steps each row has taken, and give `out` to fill a buffer of your own, such as pinned memory.
    # Gains not measured. No journal entry.
    def lookup(
        self, ids: Ids, versions: bool = False, *, out: Values | None = None
    ) -> Values | tuple[Values, Versions]:
        """Return rows for training: within the read bound, and with this worker's own updates.

        In a job the updates of a step show once it is complete. If the job has several hosts, those of a row
        with a lease show when the lease ends, which is within `write_bound` steps.

        Args:
            ids: The rows wanted.
            versions: Also return the version of each row, as uint64. With `slack=0` in a job of several
                hosts, the call then waits until the last step is saved.
            out: A C-contiguous float32 array to fill and return, such as pinned memory.

        Returns:
            float32 of shape `shape + (dim,)`.

        Raises:
            Unavailable: A shard that holds some of the rows did not answer within the timeout.
            UpdatesLost: The rows would lack updates that were refused. The call can be repeated.
        """
        wanted = [(self, ids)]
        values, found = self._client._restores.following(
            wanted, lambda: _native.fetch(wanted, None if out is None else [out], False, bool(versions))
        )
        return (values[0], found[0]) if versions else values[0]

    def update(self, ids: Ids, gradients: ArrayLike, lr: float | None = None) -> None:
        """Accept one step's gradients: all of them or, if this raises, none.

        The gradients of equal ids are summed into one update. Each update reaches its shard exactly
        once, in the background. The call waits only while a row is at its write bound or the buffers
        are full.

        In a job the gradients are only checked and added to the current step, which `Job.step` hands over.

        What a signal handler raises, as on Ctrl-C, is the exception: Python may deliver it just after
        the gradients were accepted. Outside a job, `stats().updates_accepted` tells. In a job,
        `Job.updates_in_step` does.

        Args:
            ids: The rows to update.
            gradients: Finite floats of shape `shape + (dim,)`.
            lr: The rate for these updates, if not the one that the table was opened with.

        Raises:
            Unavailable: There was no room within the timeout.
            UpdatesLost: Earlier updates were refused. This call's were not accepted.
        """
        self._client.update_many([(self, ids, gradients)], lr=[lr])

    def flush(self) -> None:
        """Return once every update accepted so far is acknowledged, and so held by every copy of its shard.

        A cluster has two copies on two machines, or three if it tolerates two losses. `embank.local`, or a
        cluster of one server, has only one.

        In a job that covers the steps of all the host's trainers, but not the current one. In a synchronous
        job of several hosts prefer `Job.drain`, since a flush makes the result depend on timing.

        Raises:
            Unavailable: Some are still waiting after the timeout. They go on being retried.
            UpdatesLost: Some will never be acknowledged.
        """
        self._client.flush([self])

    def read(self, ids: Ids) -> tuple[Values, Versions]:
        """Return `(values, versions)` as the shards hold them now, shaped as by `lookup`.

        This creates no rows and leaves the cache alone, so it suits evaluation. Updates that this
        worker still buffers are not included: `flush` first, or in a job `Job.drain`.
        """
        return self._client.read_many([(self, ids)])[0]

    def overwrite(self, ids: Ids, values: ArrayLike) -> None:
        """Replace the values of some rows, after this worker's earlier updates, and wait until that is saved.

        Each row counts as updated once, so its version rises. Its optimizer's state stays as it is. This
        worker's copies of the table are dropped, and any other's are checked within `max_read_delay`.

        In a job, every trainer drains, waits for the others, calls this, and waits for the others again. If
        not, the gradients that other hosts hold land on the new values. All but one trainer may give no ids.

        Args:
            ids: Distinct rows.
            values: Finite floats of shape `shape + (dim,)`.

        Raises:
            Unavailable: A shard did not answer within the timeout. Its rows may yet be replaced.
        """
        batch = as_batch(ids)
        if not isinstance(ids, Batch) and len(batch) < math.prod(batch.shape):
            raise ValueError("the ids to overwrite must be distinct")
        if (end := self._open().special_ids()[1]) is not None and (batch.distinct >= end).any():
            self._take_any_id()
        try:
            self._open().overwrite(batch._native, as_gradients(values, (*_shape(ids, batch), self.dim)))
        finally:
            self._client._last_write = object()

    def delete(self, ids: Ids) -> None:
        """Remove some rows, after this worker's earlier updates, and wait until that is saved.

        They read as the table's `init` from then on, and a later update starts them anew. This worker's
        copies of the table are dropped, and any other's are checked within `max_read_delay`. Each call makes
        all workers check their copies, so delete many ids at once. It needs the operator's token.

        A gradient that another worker still holds for such a row counts as a later update. Checkpoints and
        exports that were taken earlier keep the rows. See `docs/guide/retention.md`.

        Raises:
            Unavailable: A shard did not answer within the timeout. Its rows may yet be removed.
        """
        try:
            self._open().delete(as_batch(ids)._native)
        finally:
            self._client._last_write = object()

    def reset_state(self) -> None:
        """Start the optimizer's state of every row anew, after this worker's earlier updates. Values stay.

        It is quick, whatever the table's size. Every other worker that has trained the table is shut
        out, with `Conflict`, until it calls `reopen`. So in a job all trainers drain, one calls this, and
        then the others call `reopen`.

        Raises:
            Unavailable: A shard did not answer within the timeout. Some may have been reset, so call again.
            Conflict: Another process loaded or reset the table at the same time.
        """
        _generations.reset_state(self)

    # `shards` is off by default, since it waits for the cluster. Turn it on to see the table's rows and what
    # its retention has done. Gain not measured. No journal entry.
    def stats(self, *, shards: bool = False) -> Stats:
        """Return the counts of this client's caches for the table, since it was opened.

        Args:
            shards: Also ask the shards for their rows, and for how many they have admitted, expired and
                evicted. That waits for the cluster.
        """
        stats = parse_stats(self._open().stats())
        if shards:
            return replace(stats, shards=parse_shard_stats(self._client._connect().table_stats(self.name)))
        return stats

    def reopen(self) -> None:
        """Move this handle to the table that now has its name, with the bounds that it now has.

        This is the way on after a restore, or an import that replaced the table. The old rows' cache and
        counts are discarded. It also lets a worker train on whom another process has shut out, by a load or
        by `reset_state`. A table that was replaced can be trained only in a new job.

        Updates that had not reached the old rows are lost, and the next `update`, `flush` or `close` raises
        `UpdatesLost` for them, once. If they were a job's, its `close` does. The exception is a table that
        this client has replaced itself, with `restore` or `import_table`, and so has meant to discard.

        Each load gives the table a new *generation*, and shards refuse the updates of an older one. A client
        takes the generation at its first update, and keeps it through jobs and saves until it calls this.
        That first update waits up to a second for a shard's answer. It then uses the last generation that its
        host has heard of, and is refused if it has missed a load. The trainers of a host, and the hosts of a
        synchronous job, take theirs together when the last of them first steps the table, so that one may
        still load it.
        """
        is_intended = self._replacements != self._client._replacements[self.name]
        old, self._opened, self._client._last_reopening = self._opened, None, object()
        try:
            new = self._open()
            if old is not None:
                self._client._connect().forget_if_superseded(old, new, is_intended)
        except BaseException:
            self._opened = old  # Its losses have yet to pass to the new one.
            raise
        if (job := self.job) and new.identity() not in job._identities:
            job._step.discard(self.name)
        was_shut_out = _generations.settle_refused_updates(self)
        self._rejoin(after_load=was_shut_out)

    @contextmanager
    def _as_if_reopened(self) -> Iterator[None]:
        """For reading the table that now has this name, before deciding whether to move to it."""
        old = self._opened, self._info, self._replacements
        self._opened, self._client._last_reopening = None, object()
        try:
            yield
        finally:
            (self._opened, self._info, self._replacements), self._client._last_reopening = old, object()

    def _rejoin(self, *, after_load: bool = True) -> None:
        """Drop the cached rows, and have the next update take the table's latest generation."""
        self._client._last_write = object()
        self._open().set_generation(None)
        self._open().evict()
        if after_load:
            # An update that gets no answer in time goes by the last generation that the cache has heard of.
            with suppress(HistoryChanged, TableDropped, Unavailable):
                _native.fetch([(self, [0])], None, True, False)
        self._client._harms.excuse_earlier_writes(self.name, self._open())

    _load = _generations.load
    _enforce_load = _generations.enforce_load

    def _take_any_id(self) -> None:
        """A table that others than TorchRec train has no `num_embeddings`, or readers would hide its rows."""
        padding, end = (opened := self._open()).special_ids()
        if end is not None and self.name not in self._client._num_embeddings:
            self._client._connected().special_ids.declare({opened.identity()[0]: (padding, None)})
        self._takes_any_id = opened

    def _open(self) -> _native.Table:
        if self._opened is None:
            now = self._client._existing(self.name)
            if now is not None:
                with suppress(TableNotFound):
                    self._opened = self._client._connect().table(
                        replace(now, dim=self.dim),
                        set_staleness=False,
                        set_retention=False,
                        must_exist=True,
                        listing=self._client._listing(),
                    )
            if self._opened is None:
                raise TableDropped(f"the table {self.name!r} was dropped", table=self.name)
            self._info, self._opened_after = self._opened.info(), self._client._restores.latest(self.name)
            self._replacements = self._client._replacements[self.name]
        return self._opened

    def __reduce__(self) -> tuple[Any, ...]:
        return Table, (self._client, self._info, self._lr, self._named)

    def __deepcopy__(self, _memo: dict[int, Any]) -> "Table":
        return self  # A copy of a model shares its rows, so it may as well share their cache.

    def __repr__(self) -> str:
        return f"Table({self.name!r}, dim={self.dim}, optimizer={self.optimizer})"


def _shape(ids: Ids, batch: Batch) -> tuple[int, ...]:
    return (len(batch),) if isinstance(ids, Batch) else batch.shape
