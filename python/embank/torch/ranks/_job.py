"""How the ranks of a process group declare a job, and end it.

The ranks tell each other which of them can share a cache. Nothing else is inferred: from then on the job only
counts each rank's calls of ``step()``.
"""

from __future__ import annotations

import re
import uuid
import warnings
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from typing import Literal, NamedTuple, Protocol
from weakref import WeakKeyDictionary, WeakSet, ref

import torch

import embank
from embank import Job, Table
from embank._launcher import cache_identity
from embank._local import check_that_ranks_share
from embank.torch.ranks._all_reduce import AllReduce, Grid, Layout, uses_nccl
from embank.torch.ranks._ranks import Company, Ranks, RollCall, SomeRanks

OPTIMIZERS_PREFIX = "torch-"
# An optimizer's `name` goes before those of its jobs.
_LABEL = r"([\w.-]{1,40} )?"

# A job that the user has declared with `Client.job` is theirs to close. The others are here, each with the
# identities of its tables.
_OF_OPTIMIZERS: WeakKeyDictionary[Job, set[object]] = WeakKeyDictionary()
_MEMBERSHIPS: WeakKeyDictionary[Job, ref[Membership]] = WeakKeyDictionary()
# The jobs that a restore has ended without declaring a successor. The model's next restore declares one.
_SUSPENDED: WeakSet[Job] = WeakSet()


class WindowSettings(NamedTuple):
    """What an optimizer's jobs need to train in windows."""

    device: torch.device
    """The model's device."""
    skip_ramp: bool
    why_never: Literal["join", "fused"] | None


class Membership:
    """One rank's place in its optimizer's job. Every rank of the group must make it at the same point.

    A resume or a restore ends the job and declares the next, so look ``job`` up each time that it is needed.
    """

    job: Job
    shares_evenly: bool
    """Whether all ranks have the same number of tables that are not theirs alone."""
    members: Ranks
    """The ranks that are in this one's job. One that has no such table is in a job of its own."""
    members_by_store: Ranks
    """The same ranks, meeting through the store.

    That is for use inside a step, where DDP or ``Join`` may be using the process group.
    """
    roll_call: RollCall
    """Tells whether all of those ranks have come to a load."""
    assumes_all_ranks = False
    """Whether the rows' gradients are averaged over all ranks only because no group was given."""

    def __init__(
        self,
        tables: Sequence[Table],
        ranks: Ranks,
        synchronous: bool,
        first_step: int,
        host_timeout: float | None,
        windows: WindowSettings,
        label: str,
    ) -> None:
        self._label = label
        self.ranks, self.tables, self._synchronous = ranks, tables, synchronous
        self._host_timeout, self._windows = host_timeout, windows
        self._grid: Grid | None = None
        # It begins the names of all its jobs.
        self._family = uuid.uuid4().hex[-16:]
        # Ranks that run freely would wait for each other in a shared cache.
        self._may_share = synchronous
        ranks.on_all(lambda: check_that_ranks_share(tables[0].client))
        self.declare(max(first_step, end_earlier_jobs(tables, ranks)))

    def declare(self, first_step: int) -> None:
        """Declares a job under a new name. If that fails on any rank, it raises on all of them."""
        if why_not := self._try_to_declare(first_step):
            self._may_share = False
            self._try_to_declare(first_step)
            warnings.warn(
                f"the ranks of a host cannot share a cache, so each keeps its own: {why_not}",
                RuntimeWarning,
                stacklevel=4,
            )

    def awaits_job(self) -> bool:
        """Whether the next job is still to be declared, and no other has taken the tables meanwhile."""
        return self.job in _SUSPENDED and not any(table.job for table in self.tables)

    def open_job(self) -> Job:
        if self.awaits_job() and not self.tables[0].client.closed:
            raise RuntimeError(
                "a resume or a restore has ended this optimizer's job and declared no other, since it failed "
                "or was of another model. Repeat that call with this model on all ranks, and then train on."
            )
        if self.job.closed and not self.tables[0].client.closed:
            raise RuntimeError(
                "this optimizer's job is over. A table is in one job at a time, so a later "
                "embank.torch.Optimizer over the same table takes it over. Use one for all of its modules."
            )
        return self.job

    def keep_out_of_windows(self) -> None:
        """For ``Join``, under which a rank without data cannot be counted on for another collective."""
        self._windows = self._windows._replace(why_never="join")
        if not self.job.closed:
            if self.job.stats().stride:
                self.job.drain()
            self.job._native.forgo_windows("join")

    def is_shared(self, table: Table) -> bool:
        return self._users[table.name] > 1

    def _try_to_declare(self, first_step: int) -> str | None:
        """Returns the reason, on every rank, if some could not share a cache."""
        client, ranks = self.tables[0].client, self.ranks
        tables = frozenset(table.name for table in self.tables)
        identity = cache_identity(client.cache) if self._may_share else ranks.rank
        offered = f"{self._label}{OPTIMIZERS_PREFIX}{self._family}/{uuid.uuid4().hex[:8]}"
        offers = ranks.gather(_Offer(ranks.rank, offered, (identity, tables), first_step))
        users = self._users = Counter(table for offer in offers for table in offer.cache[1])
        self.shares_evenly = len({sum(users[table] > 1 for table in it.cache[1]) for it in offers}) == 1
        # A rank whose tables are all its own, as in a model-parallel job, trains them alone and exactly.
        sharing = [it for it in offers if any(users[table] > 1 for table in it.cache[1])]
        own = offers[ranks.rank]
        members = sharing if own in sharing else [own]
        name, numbers = members[0].job_name, [it.rank for it in members]
        self.members_by_store = SomeRanks(ranks, numbers, name)
        self.members = ranks if len(members) == ranks.size else self.members_by_store
        self.roll_call = RollCall(name, len(members))
        self.company = Company(name, self.members)
        hosts = list(dict.fromkeys(it.cache for it in members))
        trainers = [it.rank for it in members if it.cache == own.cache]
        declared, all_reduce = list[Job](), AllReduce()
        found: set[object] = set()
        why_not: list[str] = []

        def declare() -> None:
            found.update(table._open().identity() for table in self.tables)
            try:
                job = client.job(
                    name,
                    self.tables,
                    host=hosts.index(own.cache),
                    hosts=len(hosts),
                    trainer=trainers.index(own.rank),
                    trainers=len(trainers),
                    synchronous=self._synchronous,
                    first_step=max(it.first_step for it in offers),
                    host_timeout=self._host_timeout,
                    all_reduce=all_reduce,
                    skip_ramp=self._windows.skip_ramp,
                )
                declared.append(job)
                if self._windows.why_never:
                    job._native.forgo_windows(self._windows.why_never)
            except embank.CannotShare as error:
                why_not.append(str(error))

        try:
            ranks.on_all(declare)
            outcomes = ranks.gather((why_not, self._window_offer(declared)))
            if reasons := [reason for theirs, _ in outcomes for reason in theirs]:
                return reasons[0]
            if any(offer for _, offer in outcomes):
                theirs, places = (
                    [outcomes[it][1] for it in numbers],
                    [hosts.index(it.cache) for it in members],
                )
                ranks.on_all(lambda: self._connect(declared[0], all_reduce, theirs, places))
            self.job = declared.pop()
            _OF_OPTIMIZERS[self.job], _MEMBERSHIPS[self.job] = found, ref(self)
            return None
        finally:
            for job in declared:
                job.close()

    def _window_offer(self, declared: list[Job]) -> _WindowOffer | None:
        if not (declared and declared[0]._native.may_enter_windows()):
            return None
        return _WindowOffer(
            (frozenset(it.name for it in self.tables), self._windows.skip_ramp),
            self.tables[0].client.cache.wire == "f32",
            uses_nccl(self.ranks.group, self._windows.device),
            self._grid.progress() if self._grid else None,
        )

    def _connect(
        self, job: Job, all_reduce: AllReduce, offers: list[_WindowOffer | None], hosts: list[int]
    ) -> None:
        """Gives a job that may enter windows its all-reduce. Both lists have an item for each member."""
        able = [it for it in offers if it]
        if len(able) < len(offers) or len({it.settings for it in able}) > 1:
            return job._native.forgo_windows("other tables")
        layout = Layout(tuple(hosts), any(it.is_exact for it in able), all(it.uses_nccl for it in able))
        is_at_rest = able[0].grid is not None and len({it.grid for it in able}) == 1
        if not (self._grid and is_at_rest and self._grid.layout == layout):
            self._grid = Grid(job.name, layout, self.members.rank, self._windows.device)
        all_reduce.connect(job, self._grid, self._host_timeout)


class _WindowOffer(NamedTuple):
    """What a rank tells the others if its job may enter windows."""

    settings: object
    """Unless these are the same, the ranks would sum different things."""
    is_exact: bool
    uses_nccl: bool
    grid: tuple[str, int] | None


class _Offer(NamedTuple):
    """What a rank tells the others before they declare a job."""

    rank: int
    job_name: str
    cache: tuple[object, frozenset[str]]
    """Equal for ranks that can share a cache: where they are, and their tables' names."""
    first_step: int


def label_of(name: str | None) -> str:
    if not re.fullmatch(_LABEL, label := "" if name is None else f"{name} ", re.ASCII):
        raise ValueError(f"name must be 1 to 40 letters, digits, '_', '.' or '-', not {name!r}")
    return label


def is_optimizers(name: str) -> bool:
    """Whether an optimizer has declared the job of this name. A user's name may have the prefix too."""
    return bool(re.fullmatch(_LABEL + OPTIMIZERS_PREFIX + "[0-9a-f]{16}/[0-9a-f]{8}", name))


def _jobs_of_optimizers(tables: Sequence[Table]) -> list[Job]:
    return list(dict.fromkeys(job for table in tables if (job := table.job) and job in _OF_OPTIMIZERS))


def suspend(jobs: Sequence[Job]) -> None:
    """Notes that a resume or a restore has just ended these jobs, and is to declare their successors."""
    _SUSPENDED.update(jobs)


def end_jobs_of_other_models(tables: Sequence[Table], ranks: Ranks) -> None:
    """Ends other models' jobs over these tables after a restore.

    Their handles would otherwise stay in such a job, and in the history from before the restore.
    """
    jobs = _jobs_of_optimizers(tables)
    end_jobs(jobs, ranks, drain=False, losses=[])
    suspend(jobs)


def end_earlier_jobs(tables: Sequence[Table], ranks: Ranks) -> int:
    """Ends the jobs of earlier optimizers over these tables, and returns the step that they had reached.

    That is 0 if all the tables have since been replaced. Steps seed the rounding, so a second trial would
    otherwise not repeat the first.
    """
    jobs = _jobs_of_optimizers(tables)
    # The other ranks of such a job may be gone, so one that is now alone does not wait for them.
    reached = end_jobs(jobs, ranks, drain=ranks.size > 1)
    earlier = set[object]().union(*(_OF_OPTIMIZERS[job] for job in jobs))
    kept = ranks.on_all(lambda: [it._open().identity() in earlier for it in tables if earlier])
    return reached if any(ranks.gather(any(kept))) else 0


def is_in_step_with_others(tables: Sequence[Table]) -> bool:
    """Whether a job that the user has declared has other trainers, whose steps wait for this one's."""
    jobs = (job for table in tables if (job := table.job) and job not in _OF_OPTIMIZERS)
    return any(job.synchronous and job.hosts * job.trainers > 1 for job in jobs)


def membership_of(job: Job | None) -> Membership | None:
    """``None`` unless an optimizer has declared the job."""
    return _MEMBERSHIPS[job]() if job and job in _MEMBERSHIPS else None


class _Trained(Protocol):
    """Tables that a job may be training, as a ``Bank`` has them."""

    @property
    def membership(self) -> Membership | None: ...


def refuse_first_rank_alone(banks: Sequence[_Trained], ranks: Ranks, call: str) -> None:
    """Raises on rank 0 if no other rank of its job comes to ``call``.

    Use it before the call's first collective, which would hang.
    """
    for membership in dict.fromkeys(it.membership for it in banks):
        if membership and (membership.members.group, membership.members.size) == (ranks.group, ranks.size):
            membership.company.require(call, membership.tables[0].client._options["timeout"])


def longest_stride(tables: Sequence[Table]) -> int:
    """The most steps that a job of these tables may take between two rounds of a shard, or 0."""
    return max((it.info.staleness.stride or 0 for it in tables), default=0)


def refuse_declared_jobs(tables: Sequence[Table]) -> None:
    """A restored table is a new one, which would be outside the job."""
    for table in tables:
        if table.job and table.job not in _OF_OPTIMIZERS:
            raise ValueError(
                f"the table {table.name!r} cannot be rolled back inside the job {table.job.name!r}. Roll "
                "back first, and then declare a job with a new name."
            )


def flush_before_read(tables: Sequence[Table]) -> None:
    """A read goes past the cache, so it would miss the updates that wait there.

    A job of several hosts accepts that. A flush would not bring the other hosts' updates, and training would
    then depend on whether and when a rank had evaluated.
    """
    if alone := [table for table in tables if table.job is None or table.job.hosts == 1]:
        alone[0].client.flush(alone)


def end_jobs(jobs: Sequence[Job], ranks: Ranks, *, drain: bool, losses: list[Exception] | None = None) -> int:
    """Closes jobs once every rank is done with them, and returns the step that they had reached.

    Given a list of ``losses``, it adds any loss of updates to that, and does not raise it.
    """

    def drain_all() -> None:
        for job in jobs if drain else ():
            with suppress(embank.JobEnded, embank.HistoryChanged):  # Closing delivers whatever still can be.
                job.drain()

    def close_all() -> None:
        for job in jobs:
            try:
                job.close()
            except embank.HistoryChanged:  # Its tables go on raising that until they are reopened.
                pass
            except embank.UpdatesLost as lost:
                if losses is None:
                    raise
                losses.append(lost)

    ranks.on_all(drain_all, is_long=True)
    reached = max(ranks.gather(max((job.next_step for job in jobs), default=0)))
    ranks.on_all(close_all)
    return reached
