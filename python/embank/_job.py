"""One trainer's part in a job: the workers that train one model together."""

import operator
import weakref
from collections.abc import Callable, Iterable, Sequence
from types import TracebackType
from typing import TYPE_CHECKING, NamedTuple, NoReturn

import numpy as np
from numpy.typing import ArrayLike, NDArray

from embank import _holders, _native
from embank._batch import Ids
from embank._errors import Error
from embank._stats import JobStats
from embank._step import OpenStep
from embank._table import Table

if TYPE_CHECKING:
    from embank._client import Client

Updates = Iterable[tuple[Table, Ids, ArrayLike]]
AllReduce = Callable[[NDArray[np.float32]], object]

# Beyond this, so many hosts' steps come between a lookup and its update that quality suffers.
_MOST_FREE_RUNNING_HOSTS = 64
_LONGEST_HOST_TIMEOUT = 10**9


class TrainerSeat(NamedTuple):
    """A trainer's place in a job."""

    job: str
    term: int | None
    host: int
    trainer: int


class Job:
    """One trainer's part in a job, made by `Client.job`. Use it in a `with` block, which closes it.

    Every trainer of a host, and every trainer of a synchronous job, calls `step` and `drain` in one order.
    `docs/guide/jobs.md` has a worked example.

    A signal handler may raise at any point, or close the job or its client. If it calls `update` or `step` in
    the middle of another such call, it gets an error, so have it set a flag instead. After an exception,
    `next_step` and `updates_in_step` tell what was accepted.

    Attributes:
        name: The job's name.
        tables: The tables that it trains.
        host: The number of this trainer's host, from 0.
        hosts: How many hosts the job has.
        trainer: This trainer's number on its host, from 0.
        trainers: How many trainers this host has.
        synchronous: Whether the hosts wait for each other in every step.
        term: The term that this host is in, or `None` if the job has declared none and never regrouped.
        host_timeout: For how many seconds a silent host is waited for, or `None` until the client's timeout.
    """

    def __init__(
        self,
        client: "Client",
        name: str,
        tables: Sequence[Table],
        *,
        host: int,
        hosts: int,
        trainer: int,
        trainers: int,
        synchronous: bool,
        first_step: int,
        term: int | None,
        host_timeout: float | None,
        all_reduce: AllReduce | None,
        skip_ramp: bool,
    ) -> None:
        if all_reduce is not None and not callable(all_reduce):
            raise TypeError(f"all_reduce must be a function that sums an array in place; got {all_reduce!r}")
        self._all_reduce, self._skips_ramp = all_reduce, bool(skip_ramp)
        self.name, self.tables, self.synchronous = name, tuple(tables), synchronous
        self.host, self.hosts, self.trainer, self.trainers = host, hosts, trainer, trainers
        self.term, self.host_timeout = term, host_timeout
        self._on_host_missing: Callable[[], None] | None = None
        """Leaves the rounds, if the launcher will regroup by itself. A read then needs no other host."""
        if host_timeout is not None and not 0.001 <= host_timeout <= _LONGEST_HOST_TIMEOUT:
            raise ValueError(
                f"host_timeout must be from 0.001 to {_LONGEST_HOST_TIMEOUT} s; got {host_timeout}"
            )
        if not all(isinstance(table, Table) for table in self.tables):
            raise TypeError("tables must be a list of what `Client.table` returns")
        _check_number("first_step", first_step, bits=64)
        if not synchronous and operator.index(hosts) > _MOST_FREE_RUNNING_HOSTS:
            for table in self.tables:
                client._harms.warn(
                    table.name,
                    f"its job has {hosts} hosts that run freely, which is not reliable above "
                    f"{_MOST_FREE_RUNNING_HOSTS}. Make it synchronous, or let more trainers share a host",
                )
        self._client, self._connection, self._is_closed = client, client._connected(), False
        self._first_step = first_step  # Of its present term.
        self._drained_at: int | None = first_step
        self._flushed_at: int | None = None
        """The step at which it last flushed, if the job's hosts cannot meet, and each flushes for a drain."""

    @property
    def next_step(self) -> int:
        """The number of the step that this trainer is in. Give it as `first_step` to resume here."""
        return self._native.next_step()

    @property
    def steps_ahead(self) -> int:
        """How far ahead to `prefetch` batches: twice the tables' stride, or 2 without windows."""
        return self._native.steps_ahead()

    @property
    def updates_in_step(self) -> int:
        """How many tables' gradients `update` and `update_many` have added to this trainer's current step.

        It rises with each call, so it tells whether one that a signal's exception cut short was taken.
        """
        return sum(map(len, self._step.entries()))

    @property
    def closed(self) -> bool:
        """Whether the job, or its client, has been closed."""
        return self._is_closed or self._client.closed

    def stats(self) -> JobStats:
        """Return whether the job trains in windows, and if not, why. It can be read after closing."""
        return JobStats(*self._native.stats())

    def step(self, updates: Updates = (), *, lr: Sequence[float | None] | None = None) -> None:
        """End this trainer's current step, and hand over its gradients: all of them or, if this raises, none.

        These are the gradients given to `update` since the last step, and any `updates` given here, which
        saves a copy. A trainer that has none still calls it. The call waits only until the trainer's previous
        step is complete. After an error the step is still open, with what was given to `update`, so the call
        can be repeated. A signal handler may raise, as on Ctrl-C, just after the step was accepted:
        `next_step` has then risen.

        In windows, and in a vote on them, it calls the job's `all_reduce`, and raises what that raises. Once
        that has begun, a step that fails must be repeated with the same gradients. `next_step` jumps when the
        job enters or leaves windows.

        Args:
            updates: Triples of a table, ids and gradients, as for `Client.update_many`.
            lr: A rate for each triple. All trainers must give a table the same rate in one step.

        Raises:
            Unavailable: A shard, host or trainer, which it names, did not finish the previous step in time.
            HostMissing: Another host has gone, or has been waited for during `host_timeout`.
            JobEnded: A trainer of this host has left, or the hosts disagree about the job.
            UpdatesLost: Earlier updates were refused. If the agent is lost, `unknown` counts these too.
        """
        self._step.hand_over(self._prepare(updates, lr))

    def drain(self) -> None:
        """Return once the updates of all steps so far are acknowledged. Every trainer calls it.

        A synchronous job of several hosts takes empty steps until it holds no gradient, so `next_step` rises.
        Unlike `flush`, that keeps the job repeatable. It sends those steps all at once, and the timeout
        starts anew while updates are being acknowledged. After an error the call can be repeated.

        There are at most `write_bound` empty steps. Their number follows from the bounds that the tables had
        when the job was declared, and no lease in the job ever gets longer. So tighter bounds apply as soon
        as a table is opened again, and looser ones apply in full only in the next job. A job
        without leases takes one only if its `term` has had no step.

        Raises:
            ValueError: Gradients were given to `update` since the last `step`.
            Unavailable: A shard, host or trainer, which it names, did not answer in time.
            JobEnded: As for `step`.
            HistoryChanged: A restore, an import or an accepted loss may have undone acknowledged steps.
            TableDropped: Another client has dropped a lone trainer's table, and no call has said so.
            UpdatesLost: Earlier updates were refused.
        """
        self._check_open()
        if self._step.entries():
            raise ValueError(
                f"the job {self.name!r} has updates in its current step: call step() before drain()"
            )
        self._native.drain()
        self._drained_at = self.next_step
        self._client._harms.check_all({table.name: table._open() for table in self.tables})

    def regroup(self, *, term: int, host: int, hosts: int, first_step: int) -> None:
        """Go on with other hosts, as the launcher has arranged them. Every trainer of this host calls it.

        The host stops waiting for its open step, and flushes: all its gradients count once, including those
        given to `update` since the last `step`. Its cached rows and announced batches are dropped. The call
        waits for this host's trainers and for the servers, but for no other host. If it raises, repeat it.

        A host that joins gives the same numbers to `Client.job`. See `docs/guide/losing-hosts.md`.

        Args:
            term: The same for all hosts that now train together, and new for each change.
            host: This host's number among them, from 0.
            hosts: How many they are.
            first_step: The number of their first step.

        Raises:
            ValueError: The numbers are impossible, the term is not new, or this host's trainers disagree.
            Unavailable: A shard or a trainer of this host, which it names, did not answer in time.
            JobEnded: A trainer of this host has left. Close the job, and declare it again in the new term.
            UpdatesLost: Earlier updates were refused.
        """
        self._check_open()
        _check_number("term", term, bits=64)
        _check_number("first_step", first_step, bits=64)
        _check_number("host", host, bits=32)
        _check_number("hosts", hosts, bits=32)
        if self._step.entries() and self._native.is_new_term(term, host, hosts, first_step):
            self._step_alone((), None)
        if term != self.term:
            _holders.note_left(self)
        self._native.regroup(term, host, hosts, first_step)
        if term != self.term:
            self._first_step, self._drained_at = first_step, None
        self.term, self.host, self.hosts = term, host, hosts
        self._note_seat()

    def _note_seat(self) -> None:
        if self.hosts * self.trainers > 1 or self.term is not None:
            client, term = self.tables[0].client, None if self.term is None else int(self.term)
            client._seats = [
                *client._seats[-999:],
                TrainerSeat(self.name, term, int(self.host), int(self.trainer)),
            ]

    def close(self) -> None:
        """Leave the job and flush. Its tables go back to the client's own cache. Closing again does nothing.

        The other trainers of this host can then take no more steps, nor can the other hosts of a synchronous
        job. Call `drain` first if the result has to be the same on every run. It waits until the other hosts
        have taken its last step too, unless one is missing or an exception is ending the `with` block.

        It waits for missing trainers and hosts for at most half of the timeout, and not at all after an
        error. It then delivers what it holds without them. If an exception is already ending the `with`
        block, gradients that were never handed over by `step` bring a warning, and not a second exception.

        Raises:
            UpdatesLost: The flush failed, or gradients were given to `update` since the last `step`.
            HistoryChanged: Another's restore or import, or an accepted loss, may have undone the job's steps
                on a table. No lookup, step or drain has raised that, nor was that table reopened.
                Once the last step is drained, an import or a restore is no error.
            Unavailable: The job was not drained, and no server has answered to rule that out. It is closed.
        """
        self._close(None)

    def __enter__(self) -> "Job":
        return self

    def __exit__(
        self, _type: type[BaseException] | None, error: BaseException | None, _trace: TracebackType | None
    ) -> None:
        self._close(error)

    def __reduce__(self) -> NoReturn:
        raise TypeError("a job cannot be pickled: each trainer declares its own part with `Client.job`")

    def __repr__(self) -> str:
        return (
            f"Job({self.name!r}, host={self.host}, hosts={self.hosts}, trainer={self.trainer}, "
            f"trainers={self.trainers}, synchronous={self.synchronous})"
        )

    def _declare(self, first_step: int) -> None:
        opened = [table._open() for table in self.tables]
        self._identities = {it.identity() for it in opened}
        self._native = self._connection.native.job(self, opened, first_step, self._weak_all_reduce())
        self._step = OpenStep(self.name, self._native)

    def _weak_all_reduce(self) -> Callable[[NDArray[np.float32]], None] | None:
        """The collector cannot see into the native job, and the user's function may refer to the client."""
        job = weakref.proxy(self)

        def all_reduce(floats: NDArray[np.float32]) -> None:
            job._all_reduce(floats)

        return None if self._all_reduce is None else all_reduce

    def _withdraw(self, cause: BaseException) -> None:
        """Undo as much of the declaration as was made. It is not confirmed, so it can be made again."""
        if hasattr(self, "_step"):
            self._close(cause)
        elif hasattr(self, "_native"):
            self._native.close(True)

    def _step_alone(self, updates: Updates, lr: Sequence[float | None] | None) -> None:
        """Take the term's last step without the other hosts. Only `regroup` or `close` can follow."""
        self._native.leave_rounds()
        self.step(updates, lr=lr)

    def _add(self, updates: Updates, lr: Sequence[float | None] | None) -> None:
        self._step.add(self._prepare(updates, lr))

    def _prepare(self, updates: Updates, lr: Sequence[float | None] | None) -> _native.Updates:
        self._check_open()
        updates, lr = list(updates), None if lr is None else list(lr)
        tables = [table for table, _, _ in updates]
        for table in tables:
            if table.job is not self:
                raise ValueError(f"table {table.name!r} is not in the job {self.name!r}")
            if table._open().identity() not in self._identities:
                raise ValueError(
                    f"table {table.name!r} is not in the job {self.name!r}, which began with other rows of "
                    "that name: close the job, and declare another"
                )
        return self._client._prepare(tables, lambda: _native.Updates(updates, lr))

    def _check_open(self) -> None:
        if self.closed:
            raise Error(f"the job {self.name!r} is closed")

    def _close(self, cause: BaseException | None) -> None:
        was_open, self._is_closed = not self.closed, True
        try:
            self._connection.close_job(self._step, cause)
        finally:
            self._client._forget(self)
            if was_open and not self._connection.native.is_forked():
                _holders.note_left(self)
                self._client._harms.note_left(table.name for table in self.tables)


def _check_number(name: str, value: int, *, bits: int) -> None:
    if not 0 <= operator.index(value) < 2**bits:
        raise ValueError(f"{name} is negative or too large: {value}")
