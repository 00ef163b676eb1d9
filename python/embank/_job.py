"""One trainer's part in a job: the workers that train one model together."""

import operator
from collections.abc import Sequence
from types import TracebackType
from typing import TYPE_CHECKING, NoReturn

from numpy.typing import ArrayLike

from embank import _native
from embank._batch import Ids
from embank._errors import Error
from embank._step import OpenStep
from embank._table import Table

if TYPE_CHECKING:
    from embank._client import Client

Updates = Sequence[tuple[Table, Ids, ArrayLike]]

# Beyond this, so many hosts' steps come between a lookup and its update that quality suffers.
_MOST_FREE_RUNNING_HOSTS = 64


class Job:
    """One trainer's part in a job, made by `Client.job`. Use it in a `with` block, which closes it.

    Every trainer of a host, and every trainer of a synchronous job, calls `step` and `drain` equally often.
    `docs/guide/jobs.md` has a worked example.

    Attributes:
        name: The job's name.
        tables: The tables that it trains.
        host: The number of this trainer's host, from 0.
        hosts: How many hosts the job has.
        trainer: This trainer's number on its host, from 0.
        trainers: How many trainers this host has.
        synchronous: Whether the hosts wait for each other in every step.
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
    ) -> None:
        self.name, self.tables, self.synchronous = name, tuple(tables), synchronous
        self.host, self.hosts, self.trainer, self.trainers = host, hosts, trainer, trainers
        if not all(isinstance(table, Table) for table in self.tables):
            raise TypeError("tables must be a list of what `Client.table` returns")
        if not 0 <= operator.index(first_step) < 2**64:
            raise ValueError(f"first_step is negative or too large: {first_step}")
        if not synchronous and operator.index(hosts) > _MOST_FREE_RUNNING_HOSTS:
            for table in self.tables:
                client._harms.warn(
                    table.name,
                    f"its job has {hosts} hosts that run freely, which is not reliable above "
                    f"{_MOST_FREE_RUNNING_HOSTS}. Make it synchronous, or let more trainers share a host",
                )
        self._client, self._connection, self._is_closed = client, client._connected(), False
        self._drained_at = first_step

    @property
    def next_step(self) -> int:
        """The number of the step that this trainer is in. Give it as `first_step` to resume here."""
        return self._native.next_step()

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

    def step(self, updates: Updates = (), *, lr: Sequence[float | None] | None = None) -> None:
        """End this trainer's current step, and hand over its gradients: all of them or, if this raises, none.

        These are the gradients given to `update` since the last step, and any `updates` given here, which
        saves a copy. A trainer that has none still calls it. The call waits only until the trainer's previous
        step is complete. After an error the step is still open, with what was given to `update`, so the call
        can be repeated. A signal handler may raise, as on Ctrl-C, just after the step was accepted:
        `next_step` has then risen.

        Args:
            updates: Triples of a table, ids and gradients, as for `Client.update_many`.
            lr: A rate for each triple. All trainers must give a table the same rate in one step.

        Raises:
            Unavailable: A shard, host or trainer, which it names, did not finish the previous step in time.
            JobEnded: A trainer of this host has left, or the hosts disagree about the job.
            UpdatesLost: Earlier updates were refused. If the agent is lost, `unknown` counts these too.
        """
        self._step.hand_over(self._prepare(updates, lr))

    def drain(self) -> None:
        """Return once the updates of all steps so far are acknowledged. Every trainer calls it.

        A synchronous job of several hosts takes empty steps until it holds no gradient, so `next_step` rises.
        Unlike `flush`, that keeps the job repeatable. The timeout applies to each of those steps. After an
        error, calling it again goes on from there.

        Raises:
            ValueError: Gradients were given to `update` since the last `step`.
            Unavailable: A shard, host or trainer, which it names, did not answer in time.
            JobEnded: As for `step`.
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

    def close(self) -> None:
        """Leave the job and flush. Its tables go back to the client's own cache. Closing again does nothing.

        The other trainers of this host can then take no more steps, nor can the other hosts of a synchronous
        job. Call `drain` first if the result has to be the same on every run.

        Raises:
            UpdatesLost: The flush failed, or gradients were given to `update` since the last `step`.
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
        self._native = self._connection.native.job(self, [table._open() for table in self.tables], first_step)
        self._step = OpenStep(self.name, self._native)

    def _withdraw(self, cause: BaseException) -> None:
        """Undo as much of the declaration as was made. It is not confirmed, so it can be made again."""
        if hasattr(self, "_step"):
            self._close(cause)
        elif hasattr(self, "_native"):
            self._native.close()

    def _add(self, updates: Updates, lr: Sequence[float | None] | None) -> None:
        self._step.add(self._prepare(updates, lr))

    def _prepare(self, updates: Updates, lr: Sequence[float | None] | None) -> _native.Updates:
        self._check_open()
        tables = [table for table, _, _ in updates]
        for table in tables:
            if table.job is not self:
                raise ValueError(f"table {table.name!r} is not in the job {self.name!r}")
        return self._client._prepare(tables, lambda: _native.Updates(updates, lr))

    def _check_open(self) -> None:
        if self.closed:
            raise Error(f"the job {self.name!r} is closed")

    def _close(self, cause: BaseException | None) -> None:
        self._is_closed = True
        try:
            self._connection.close_job(self._step, cause)
        finally:
            self._client._forget(self)
