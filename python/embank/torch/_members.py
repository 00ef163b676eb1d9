"""A job whose hosts torchft chooses. Each quorum is a term, and each replica group is one host or several.

The manager's own calls tell us where a step is, whoever makes them: ``start_quorum`` begins it, and
``should_commit`` ends it. The optimizer makes those that the training loop has not.
"""

from __future__ import annotations

import hashlib
import uuid
from collections.abc import Callable, Sequence
from enum import Enum, auto
from typing import Any, TypeVar
from weakref import WeakKeyDictionary, ref

from embank import HostMissing, Job, Table
from embank._launcher import cache_identity
from embank.torch._healing import leave_tables_out
from embank.torch._ranks import Ranks

T = TypeVar("T")

# A replica that has healed starts to take part within the same quorum, so a term also counts the replicas.
_TERMS_IN_A_QUORUM = 10_000
_ROWS_PROBED = 64
_MEMBERS_OF: WeakKeyDictionary[Job, ref[Members]] = WeakKeyDictionary()
_NEEDED = "_quorum_id", "_group_world_size", "_user_state_dicts", "_load_state_dict_fns"


class _Step(Enum):
    OVER = auto()
    ASKED = auto()
    """The quorum has been asked for."""
    JOINED = auto()
    """The job is in the quorum's term, if this replica takes part."""
    COMMITTED = auto()
    FAILED = auto()


class Members:
    """One rank's place among them. All ranks of a replica group must make it at the same point."""

    def __init__(
        self,
        manager: Any,
        tables: Sequence[Table],
        ranks: Ranks,
        host_timeout: float | None,
        drop_gradients: Callable[[], None],
    ) -> None:
        if not all(hasattr(manager, it) for it in _NEEDED):
            raise TypeError(f"members must be a Manager of torchft 0.2, not a {type(manager).__name__}")
        if manager._group_world_size != ranks.size:
            raise ValueError(
                f"the manager's replica group has {manager._group_world_size} ranks, but the process group "
                f"has {ranks.size}. Give the optimizer the replica group's process group as `group`."
            )
        self._manager, self._ranks, self._drop_gradients = manager, ranks, drop_gradients
        self._step, self._is_in_rounds = _Step.OVER, False
        self.replicas = 1
        """How many replica groups' gradients the latest step averages."""
        self.default_state: tuple[Callable[[Any], object], Callable[[], Any]] | None = None
        """How to load and take the state that heals a replica, unless the manager has been told."""
        self.job = self._declare(tables, host_timeout)
        self._hosts_in_group, self._host_in_group = self.job.hosts, self.job.host
        _MEMBERS_OF[self.job] = ref(self)
        self._start_quorum, manager.start_quorum = manager.start_quorum, self._on_start_quorum
        self._should_commit, manager.should_commit = manager.should_commit, self._on_should_commit

    def begin_step(self) -> None:
        """Asks for the step's quorum, unless that is done."""
        if self._step not in (_Step.ASKED, _Step.JOINED):
            self._manager.start_quorum()

    def look_up(self, fetch: Callable[[bool], T], for_training: bool) -> T:
        """Calls ``fetch``. A step that will not count gets the rows as evaluation would, and goes on."""
        if for_training and not self.job.closed:
            self.begin_step()
            self._join_term()
        try:
            return fetch(for_training and (self._is_in_rounds or self.job.closed))
        except HostMissing as error:
            self._manager.report_error(error)
            self._leave_rounds()
            return fetch(False)

    def commits(self) -> bool:
        """Whether the step counts. A step that raises afterwards can be repeated until it has ended."""
        if self.job.closed and not self.job.tables[0].client.closed:
            raise RuntimeError("this optimizer's job is over: a later one has taken over its tables")
        if self._step not in (_Step.COMMITTED, _Step.FAILED):
            self.begin_step()
            self._manager.should_commit()
        return self._step is _Step.COMMITTED

    def end_step(self) -> None:
        if self._step is _Step.COMMITTED:
            self._step = _Step.OVER

    def hand_over(self, step: Callable[[], None]) -> None:
        """Takes the job's ``step``, alone if a host is missing. The dense weights take theirs anyway."""
        if self._manager.participating_rank() is None:
            return
        if not self._manager.is_participating():  # It is healing, and the others' rounds count on it.
            step = self.job.step
        try:
            step()
        except HostMissing:
            self._leave_rounds()
            step()

    def flush(self) -> None:
        """Delivers all that this host holds, with the others' last step or without."""
        try:
            self.job.tables[0].client.flush(self.job.tables)
        except HostMissing:
            self._leave_rounds()
            self.flush()

    def _declare(self, tables: Sequence[Table], host_timeout: float | None) -> Job:
        """In a term of this group's own, so that its caches are running before anyone waits for them."""
        client, ranks = tables[0].client, self._ranks
        offers = ranks.gather((cache_identity(client.cache), uuid.uuid4().int >> 64 | 1 << 63))
        caches = [cache for cache, _ in offers]
        hosts, own = list(dict.fromkeys(caches)), caches[ranks.rank]
        # The replica groups share nothing that we could ask for a name, but they train the same tables.
        identities = sorted(table._open().identity() for table in tables)
        declared: list[Job] = []

        def declare() -> None:
            job = client.job(
                f"torchft-{hashlib.sha256(repr(identities).encode()).hexdigest()[:16]}",
                tables,
                host=hosts.index(own),
                hosts=len(hosts),
                trainer=caches[: ranks.rank].count(own),
                trainers=caches.count(own),
                term=offers[0][1],
                host_timeout=host_timeout,
            )
            declared.append(job)

        try:
            ranks.on_all(declare)
            return declared.pop()
        finally:
            for job in declared:
                job.close()

    def _on_start_quorum(self, *args: Any, **options: Any) -> None:
        if not self.job.closed:
            # A host that is cut off from the servers stays here, so the others go on without it.
            if self._step is _Step.FAILED:
                self._leave_rounds()
                self.flush()
                self.job.tables[0].read(range(_ROWS_PROBED))  # It may have had nothing to flush.
            if self.default_state and not self._manager._user_state_dicts:
                self._manager.register_state_dict_fn("embank", *self.default_state)
            leave_tables_out(self._manager._user_state_dicts, self._manager._load_state_dict_fns)
        self._start_quorum(*args, **options)
        self._step = _Step.ASKED

    def _on_should_commit(self, *args: Any, **options: Any) -> bool:
        if not self.job.closed:
            self._join_term()
        is_committed = bool(self._should_commit(*args, **options))
        self._step = _Step.COMMITTED if is_committed else _Step.FAILED
        if not is_committed:
            self._drop_gradients()
        return is_committed

    def _join_term(self) -> None:
        if self._step is not _Step.ASKED:
            return
        manager = self._manager
        seat, self.replicas = manager.participating_rank(), max(manager.num_participants(), 1)
        term = manager._quorum_id * _TERMS_IN_A_QUORUM + self.replicas
        if seat is None:
            self._leave_rounds()
        elif term != self.job.term:
            # One of the group's ranks may have failed to heal, and so be at an earlier step.
            first_step = max(self._ranks.gather(manager.current_step()))
            host, hosts = (
                seat * self._hosts_in_group + self._host_in_group,
                self.replicas * self._hosts_in_group,
            )
            self.job.regroup(term=term, host=host, hosts=hosts, first_step=first_step)
            self._is_in_rounds = True
        elif not self._is_in_rounds:  # A step that fails brings a new quorum.
            manager.report_error(HostMissing("this host has stopped waiting for the job's other hosts"))
        self._step = _Step.JOINED

    def _leave_rounds(self) -> None:
        self._is_in_rounds = False
        self.job._native.leave_rounds()


def members_of(job: Job | None) -> Members | None:
    """``None`` unless torchft chooses the job's hosts."""
    return _MEMBERS_OF[job]() if job and job in _MEMBERS_OF else None


def end_jobs_with_members(tables: Sequence[Table]) -> None:
    """Ends those of earlier optimizers over these tables."""
    for job in {table.job for table in tables}:
        if job and job in _MEMBERS_OF:
            job.close()
