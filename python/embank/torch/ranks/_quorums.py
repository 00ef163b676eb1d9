"""The steps of a torchft manager, which all its optimizers share. Each has one quorum and one verdict.

The manager's own calls tell us where a step is, whoever makes them: ``start_quorum`` begins it, and
``should_commit`` ends it. The optimizers make those that the training loop has not.
"""

from __future__ import annotations

import hashlib
import json
from typing import TYPE_CHECKING, Any
from weakref import WeakSet

import torch
import torch.distributed as dist

from embank.torch import _patches
from embank.torch._errors import WeightError

if TYPE_CHECKING:
    from embank.torch.ranks._members import Members

_WHO_HEALS = "heal", "recover_src_manager_address", "recover_src_replica_rank", "recover_dst_replica_ranks"
_ALL: WeakSet[Quorums] = WeakSet()


class Quorums:
    latest: Any = None
    """The lighthouse's answer, of which the manager keeps too little."""

    def __init__(self, manager: Any) -> None:
        self._manager, self._client = manager, manager._client
        self.followers: list[Members] = []
        self.is_in_step = self.is_committed = False
        self.is_scaled = False
        """Whether a ``GradScaler`` is in use, which judges the gradients itself."""
        self._options: object = None
        self._steps = 0
        self._rates: tuple[Any, ...] | None = None
        """This step's exchange of rates, once it has begun."""
        self._term: int | None = None
        self._past_terms: set[int | None] = set()
        self._heal, manager._apply_pending_state_dict = manager._apply_pending_state_dict, self.heal
        _ALL.add(self)
        _patches.SCALER_SCALE.add(_note_scaling)
        _patches.SCALER_UNSCALE.add(_heal_before_unscaling)
        _patches.SCALER_STEP.add(_heal_before_unscaling)
        self._allreduce, manager.allreduce = manager.allreduce, self._on_allreduce
        manager._client = _Amended(manager._client, _quorum=self._ask)
        self._start_quorum, manager.start_quorum = manager.start_quorum, self._on_start_quorum
        self._should_commit, manager.should_commit = manager.should_commit, self._on_should_commit

    @staticmethod
    def of(manager: Any) -> Quorums:
        if not hasattr(manager, "_embank_quorums"):
            manager._embank_quorums = Quorums(manager)
        found: Quorums = manager._embank_quorums
        return found

    def term(self) -> int:
        """Changes whenever a seat may have, and is that of no other run.

        Each lighthouse counts from 1, but a replica's id has a random part. Within one quorum the seats move
        when a replica has healed, which raises the number of those at the latest step, spares included.
        """
        quorum = self.latest
        return _digest(quorum.quorum_id, sorted(quorum.replica_ids), quorum.max_world_size) >> 1

    def is_term_over(self) -> bool:
        """Whether another term has come since this one began. A lighthouse that restarts counts anew."""
        if (term := self.term()) != self._term:
            self._past_terms.add(self._term)
            self._term = term
        return term in self._past_terms

    def heal(self) -> None:
        """Loads the state that this step's quorum has fetched, unless that is done."""
        if self._manager._healing:
            self._manager.wait_quorum()
            if self._manager._pending_state_dict is not None:
                self._heal()

    def _ask(self, **request: Any) -> Any:
        self.latest = quorum = self._client._quorum(**request)
        if quorum.max_step or not request["init_sync"]:
            return quorum
        # At step 0 torchft picks another replica for each rank to copy, so a group's ranks would differ.
        store, key = self._manager._store, f"embank/{self.term()}"
        if request["group_rank"] == 0:
            store.set(key, json.dumps({it: getattr(quorum, it) for it in _WHO_HEALS}))
        return _Amended(quorum, **json.loads(store.get(key)))

    def _open_followers(self) -> list[Members]:
        self.followers = [it for it in self.followers if not it.job.closed]
        return self.followers

    def _on_start_quorum(self, *args: Any, **options: Any) -> None:
        if not (followers := self._open_followers()):
            self.is_in_step = False
            self._start_quorum(*args, **options)
        elif not self.is_in_step:  # A second quorum would discard the state that the first has fetched.
            for it in followers:
                it.before_quorum()
            self._start_quorum(*args, **options)
            self.is_in_step, self._options, self._rates = True, (args, options), None
        elif (args or options) and (args, options) != self._options:
            raise RuntimeError(
                "this step has its quorum already. To give start_quorum() options, call it before the step's "
                "zero_grad() and forward pass."
            )
        for it in followers:  # A host's ranks regroup together, and not all may come to a lookup.
            it.join_term()

    def _on_should_commit(self, *args: Any, **options: Any) -> bool:
        followers = self._open_followers()
        if followers and self._steps and not self.is_in_step:
            return self.is_committed
        if followers:
            self._manager.start_quorum()
        self._offer_rates()
        for it in () if self.is_scaled else followers:
            it.before_commit()
        self._steps += 1
        if error := self._compare_rates():
            self._manager.report_error(error)
        self.is_committed = False
        try:
            self.is_committed = bool(self._should_commit(*args, **options))
        finally:
            self.is_in_step = False
            for it in self._open_followers():
                it.hear_verdict()
        if error:
            raise error
        return self.is_committed

    def _on_allreduce(self, *args: Any, **options: Any) -> Any:
        self._offer_rates()
        return self._allreduce(*args, **options)

    def _offer_rates(self) -> None:
        """Begins an all-reduce of a digest of the tables' learning rates.

        It is each step's first collective, so the replicas stay in step whatever one of them does afterwards.
        """
        manager = self._manager
        if self._rates or not (self.is_in_step and self.followers) or manager.num_participants() < 2:
            return
        rates, device = [it.rates() for it in self.followers], self.followers[0].device()
        own = [self._steps + 1, _digest(rates) >> 1]
        everyone = torch.zeros(manager.num_participants(), 2, dtype=torch.int64, device=device)
        if manager.is_participating():
            everyone[manager.participating_rank()] = torch.tensor(own)
        self._rates = self._allreduce(everyone, reduce_op=dist.ReduceOp.SUM), everyone, own, rates

    def _compare_rates(self) -> WeightError | None:
        """The error to raise if this replica's rates differ from those of the replica that has run longest.

        A shard would instead refuse whichever host's gradients came later.
        """
        if not (self._rates and self.is_in_step):
            return None
        manager, (work, everyone, own, rates) = self._manager, self._rates
        work.wait()
        if manager.errored() or not manager.is_participating():
            return None
        if max(everyone.tolist(), key=lambda it: it[0])[1] == own[1]:
            return None
        return WeightError(
            f"this replica's rates for the tables, {rates}, are not those of the replicas that were training "
            "before it. Have torchft heal whatever sets them, as with manager.register_state_dict_fn("
            '"scheduler", scheduler.load_state_dict, scheduler.state_dict), and step that only on a commit.'
        )


class _Amended:
    """One of torchft's native objects, with some attributes replaced."""

    def __init__(self, original: Any, **replaced: Any) -> None:
        vars(self).update(replaced, _original=original)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._original, name)


def _note_scaling(method: Any, scaler: Any, /, *args: Any, **options: Any) -> Any:
    for it in list(_ALL):
        it.is_scaled |= scaler.is_enabled()
    return method(scaler, *args, **options)


def _heal_before_unscaling(method: Any, /, *args: Any, **options: Any) -> Any:
    """torchft heals at the commit. A new replica would first unscale the gradients by its own scale."""
    for it in list(_ALL):
        if it.is_in_step:
            it.heal()
    return method(*args, **options)


def _digest(*values: object) -> int:
    return int.from_bytes(hashlib.sha256(repr(values).encode()).digest()[:8], "big")
