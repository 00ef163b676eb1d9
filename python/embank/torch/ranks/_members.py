"""A job whose hosts torchft chooses. Each quorum is a term, and each replica group is one host or several."""

from __future__ import annotations

import hashlib
import uuid
from collections.abc import Callable, Sequence
from typing import Any, TypeVar
from weakref import WeakKeyDictionary, ref

import torch

from embank import HostMissing, Job, Table
from embank._launcher import cache_identity
from embank.torch.ranks._quorums import Quorums
from embank.torch.ranks._ranks import Ranks

T = TypeVar("T")

_JOB_PREFIX = "torchft-"

_ROWS_PROBED = 64
_MEMBERS_OF: WeakKeyDictionary[Job, ref[Members]] = WeakKeyDictionary()
_NEEDED = "_client", "_store", "_group_world_size", "_user_state_dicts", "_load_state_dict_fns"


class Members:
    """One rank's place in such a job. All ranks of a replica group must make it at the same point."""

    rates: Callable[[], list[float]]
    """Gives each table's learning rate."""
    device: Callable[[], torch.device]
    has_gradients: Callable[[], bool]
    before_commit: Callable[[], None]
    """If it raises, it does so on all ranks, and the step stays open."""

    def __init__(
        self,
        manager: Any,
        tables: Sequence[Table],
        ranks: Ranks,
        host_timeout: float | None,
        label: str,
        drop_gradients: Callable[[], None],
        leave_tables_out: Callable[[dict[str, Any], dict[str, Any]], None],
    ) -> None:
        if not all(hasattr(manager, it) for it in _NEEDED):
            raise TypeError(f"members must be a Manager of torchft 0.2, not a {type(manager).__name__}")
        if manager._group_world_size != ranks.size:
            raise ValueError(
                f"the manager's replica group has {manager._group_world_size} ranks, but the process group "
                f"has {ranks.size}. Give the optimizer the replica group's process group as `group`."
            )
        self._manager, self._ranks, self._drop_gradients = manager, ranks, drop_gradients
        self._leave_tables_out = leave_tables_out
        self._is_in_rounds = self._has_failed = self._has_joined = False
        self._verdict: bool | None = None
        """Whether the latest step counts, until this optimizer has taken it or begun another."""
        self.replicas = 1
        """How many replica groups' gradients the latest step averages."""
        self.job = self._declare(tables, host_timeout, label)
        self._hosts_in_group, self._host_in_group = self.job.hosts, self.job.host
        _MEMBERS_OF[self.job] = ref(self)
        self.job._on_host_missing = self._leave_rounds
        self._quorums = Quorums.of(manager)
        self._quorums.followers.append(self)

    def heal_with(self, load: Callable[[Any], object], take: Callable[[], Any]) -> None:
        """Adds to the manager's state, in place of what an earlier optimizer of these tables has added."""
        key = " ".join(["embank", *sorted(it.name for it in self.job.tables)])
        self._manager._load_state_dict_fns[key] = load
        self._manager._user_state_dicts[key] = take

    def begin_step(self) -> None:
        """Asks for the step's quorum, unless that is done."""
        self._verdict = None
        if not (self._quorums.is_in_step and self._has_joined):
            self._manager.start_quorum()

    def on_zero_grad(self) -> None:
        """Begins the next step, unless another of the manager's optimizers has yet to take the last."""
        self._verdict = None
        if not any(
            it._verdict and not it.job.closed and it.has_gradients() for it in self._quorums.followers
        ):
            self.begin_step()

    def look_up(self, fetch: Callable[[bool], T], for_training: bool) -> T:
        """Calls ``fetch``. A step that will not count gets the rows as evaluation would, and goes on."""
        if for_training and not self.job.closed:
            self.begin_step()
        try:
            return fetch(for_training and (self._is_in_rounds or self.job.closed))
        except HostMissing as error:
            self._manager.report_error(error)
            self._leave_rounds()
            return fetch(False)

    def all_agree(self, is_sound: bool) -> bool:
        """Whether the gradients of all ranks of all replica groups are sound."""
        objections = torch.tensor([float(not all(self._ranks.gather(is_sound)))], device=self.device())
        self._manager.allreduce(objections).wait()
        return not objections.item()

    def commits(self) -> bool:
        """Whether the step counts. A step that raises afterwards can be repeated until it has ended."""
        if self.job.closed and not self.job.tables[0].client.closed:
            raise RuntimeError("this optimizer's job is over: a later one has taken over its tables")
        self.job._check_open()
        if self._verdict is None:
            self.begin_step()
            self._manager.should_commit()
        return bool(self._verdict)

    def end_step(self) -> None:
        self._verdict = None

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
        self.job._flushed_at = self.job.next_step

    def settle(self) -> None:
        """Waits until every shard has the last step, with the others' share or without."""
        try:
            self.job._native.settle()
        except HostMissing:
            self.flush()

    def _declare(self, tables: Sequence[Table], host_timeout: float | None, label: str) -> Job:
        """Declares the job in a term of this replica group alone, so that its caches are running before any
        other group waits for them.
        """
        client, ranks = tables[0].client, self._ranks
        offers = ranks.gather((cache_identity(client.cache), uuid.uuid4().int >> 64 | 1 << 63))
        caches = [cache for cache, _ in offers]
        hosts, own = list(dict.fromkeys(caches)), caches[ranks.rank]
        # The replica groups share nothing that we could ask for a name, but they train the same tables.
        identities = sorted(table._open().identity() for table in tables)
        declared: list[Job] = []

        def declare() -> None:
            job = client.job(
                label + _JOB_PREFIX + hashlib.sha256(repr(identities).encode()).hexdigest()[:16],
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

    def before_quorum(self) -> None:
        """Prepares for the next quorum.

        A host that is cut off from the servers blocks here, and so the others go on without it.
        """
        if self._has_failed:
            self._leave_rounds()
            self.flush()
            self.job.tables[0].read(range(_ROWS_PROBED))  # It may have had nothing to flush.
        self._verdict, self._has_failed, self._has_joined = None, False, False
        self._leave_tables_out(self._manager._user_state_dicts, self._manager._load_state_dict_fns)

    def hear_verdict(self) -> None:
        self._verdict, self._has_failed = self._quorums.is_committed, not self._quorums.is_committed
        if self._has_failed:
            self._drop_gradients()

    def join_term(self) -> None:
        """Waits for the quorum, and takes the job into its term if this replica takes part."""
        if self._has_joined:
            return
        manager = self._manager
        seat, self.replicas = manager.participating_rank(), max(manager.num_participants(), 1)
        term, first_step = self._quorums.term(), self._quorums.latest.max_step
        if self._quorums.is_term_over():  # A step that fails brings a new quorum.
            self._leave_rounds()
            manager.report_error(RuntimeError("the lighthouse has repeated a quorum, as after its restart"))
        elif seat is None:
            self._leave_rounds()
        elif term != self.job.term:
            host, hosts = (
                seat * self._hosts_in_group + self._host_in_group,
                self.replicas * self._hosts_in_group,
            )
            self.job.regroup(term=term, host=host, hosts=hosts, first_step=first_step)
            self._is_in_rounds = True
        elif not self._is_in_rounds:
            manager.report_error(HostMissing("this host has stopped waiting for the job's other hosts"))
        self._has_joined = True

    def _leave_rounds(self) -> None:
        self._is_in_rounds = False
        self.job._native.leave_rounds()


def members_of(job: Job | None) -> Members | None:
    """``None`` unless torchft chooses the job's hosts."""
    return _MEMBERS_OF[job]() if job and job in _MEMBERS_OF else None


def end_jobs_with_members(tables: Sequence[Table]) -> None:
    """Ends the torchft jobs of earlier optimizers over these tables."""
    for job in {table.job for table in tables}:
        if job and job in _MEMBERS_OF:
            job.close()
