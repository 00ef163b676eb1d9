"""What a gradient has to know of the optimizer that will push it: above all, who has its other parts."""

from __future__ import annotations

import math
import threading
import warnings
from collections import Counter
from collections.abc import Sequence
from functools import cached_property
from typing import TYPE_CHECKING, Any
from weakref import WeakSet, ref

import torch
import torch.distributed as dist
from torch import Tensor

from embank.torch._errors import WeightError
from embank.torch.ranks._exchange import Exchange
from embank.torch.ranks._fsdp import Unit, before_next_batch, divisor_of
from embank.torch.ranks._job import Membership
from embank.torch.ranks._ranks import Ranks
from embank.torch.ranks._vote import Vote
from embank.torch.tensors._bank import Bank
from embank.torch.tensors._gradient import Rows, Sparse

if TYPE_CHECKING:
    from embank.torch.ranks._members import Members

# Optimizers that do not hold a table may well step more often than its rows do.
_UNRELATED_STEPS_BEFORE_WARNING = 32


class Trainer:
    """One rank's part in an optimizer's job. The banks keep it, but it keeps neither alive."""

    steps = 0
    """How many steps the optimizers of this process have begun, of whatever kind."""
    is_synchronous = True

    is_between_pass_and_step = False
    """Under ``in_backward``: whether a backward pass has begun a step that ``step()`` has yet to end."""
    is_push_held_back = False
    """Whether that pass has left its push to ``step()``: see ``EarlyPush``."""
    is_step_tentative = False
    """Whether it has pushed, and the rows wait for ``step()`` to confirm that."""
    stepping_thread: int | None = None
    """Under ``in_backward``: the thread that last called ``step()``."""

    has_agreed = False
    """Whether the ranks have voted for a step that this one has yet to push."""
    _is_vote_outdated = False

    skipped_steps = 0
    """How many steps a ``GradScaler`` has left out since the last push."""
    scalers_verdict: torch.Tensor | None = None
    """Whether a ``GradScaler`` has found an overflow, if it has looked since the last push."""

    def __init__(
        self, optimizer: Any, banks: Sequence[Bank], ranks: Ranks, *, average: bool | None, in_backward: bool
    ) -> None:
        self.optimizer, self.ranks, self.average, self.in_backward = (
            ref(optimizer),
            ranks,
            average is not False,
            in_backward,
        )
        self._is_told = average is not None
        self.has_dense = optimizer.dense is not None
        self.membership: Membership | None = None
        self.members: Members | None = None
        """Takes the place of ``membership`` if torchft chooses the hosts.

        ``ranks`` are then only this replica group's.
        """
        self.exchange: Exchange | None = None
        """Computes norms over all ranks. There is one if several ranks step together."""
        self.fsdp_units: set[Unit] = set()
        self.has_stepped = False
        """Whether the optimizer has stepped since the last backward pass."""
        self._banks = list(map(ref, banks))
        users = Counter((it.client, name) for it in banks for name in it.names)
        self.sharing = (
            WeakSet(it for it in banks if any(users[it.client, name] > 1 for name in it.names)) or ()
        )
        """The banks that have a table in common with another."""

    @cached_property
    def vote(self) -> Vote:
        """The first use waits for all ranks."""
        assert self.exchange
        return Vote(self.exchange, self.ranks)

    def is_in_join(self) -> bool:
        return bool((optimizer := self.optimizer()) and optimizer._join_config.enable)

    def divisor(self) -> float:
        """What the sum of the ranks' parts is divided by."""
        replicas = self.members.replicas if self.members else 1
        return divisor_of(self.fsdp_units, self.ranks.size) * replicas if self.average else 1

    def check_hook(self, bank: Bank) -> None:
        if not self._is_told and self.ranks.size > 1 and bank.reducer and (hook := bank.reducer.own_hook()):
            raise WeightError(
                f"DDP's communication hook {hook} never sees the gradient of the rows of {bank.names}. Give "
                "embank.torch.Optimizer average=True if that hook averages the ranks' gradients, or "
                "average=False if it sums them."
            )

    def other_parts(self, bank: Bank) -> str | None:
        if self.ranks.size > 1 or self.members:
            return "other ranks"
        if bank in self.sharing:
            return "other modules"
        return None if self.divisor() == 1 else "FSDP and its divide factor"

    def averages_over(self, group: dist.ProcessGroup) -> bool:
        if not self.average or self.members or (self.ranks.size > 1 and not self.exchange):
            return False
        ours: Any = self.ranks.group or dist.group.WORLD
        return dist.get_process_group_ranks(group) == dist.get_process_group_ranks(ours)

    def can_find_norm(self, bank: Bank) -> bool:
        return self.exchange is not None and bank not in self.sharing

    def norms(self, sources: Sequence[Sparse], order: float) -> list[Tensor]:
        """The norm of each gradient over all ranks.

        Every rank must ask for the same ones, or all that do ask raise.
        """
        assert self.exchange and self.membership
        parts = [(name, *part) for it in sources for name, part in zip(it.names, it.by_table(), strict=True)]
        if self.is_in_join():
            powers = self.exchange.powers_in_join(parts, order)
        else:
            names, step = [it.names for it in sources], self.membership.job.next_step
            group = self.exchange.meet(f"the {float(order)}-norm of {names} in step {step}")
            powers = self.exchange.powers(parts, order, group, torch.device("cpu"))
        by_source = [powers[[self.exchange.numbers[name] for name in it.names]] for it in sources]
        norms = [it.max() if order == math.inf else it.sum() ** (1 / order) for it in by_source]
        return list(torch._foreach_div(norms, self.divisor()))

    @property
    def may_object(self) -> bool:
        """Whether the ranks push before they can know of another's NaN, and so any may void the step."""
        return self.in_backward and self.exchange is not None

    def refuse_before_step(self, action: str) -> None:
        """Lookups and flushes wait for the step that was handed over, which this thread has to confirm."""
        if self.is_step_tentative and self.stepping_thread == threading.get_ident():
            raise WeightError(
                f"under in_backward=True a job of several hosts cannot {action} between backward() and "
                "step(). Call step() first. To accumulate gradients, turn in_backward off."
            )

    def note_scalers_verdict(self, found_inf: torch.Tensor) -> None:
        """After an overflow the scaler does not call ``step()``, which shows only when it looks again."""
        earlier, self.scalers_verdict = self.scalers_verdict, found_inf
        if earlier is not None and earlier is not found_inf and earlier:
            self.skipped_steps += 1

    def needs_vote(self) -> bool:
        """FSDP2 reduces nothing that could tell the other ranks of a NaN in this one's rows."""
        return bool(self.exchange and self.fsdp_units and not self.in_backward)

    def all_agree(self, is_sound: bool) -> bool:
        """Votes, and returns whether all ranks' gradients are sound.

        After a timeout, a second call waits for the same vote.
        """
        if self._is_vote_outdated and self.vote.is_open:
            self._await_vote()
        self._is_vote_outdated = False
        if not self.vote.is_open:
            self.vote.cast(is_sound)
        return self._await_vote()

    def note_failed_step(self) -> None:
        """Notes that a step has raised.

        The ranks' vote on it holds for a repeat, but not for another batch.
        """

        def outdate() -> None:
            self.has_agreed, self._is_vote_outdated = False, True

        if self.needs_vote():
            before_next_batch(outdate)

    def _await_vote(self) -> bool:
        assert self.exchange
        if (outcome := self.vote.outcome(self.exchange.timeout())) is None:
            raise self.vote.not_complete()
        return outcome

    def begin_batch(self) -> None:
        """Hears of the first backward pass since a step. No dense optimizer will follow that step now."""
        self.has_stepped = False
        for bank in filter(None, map(ref.__call__, self._banks)):
            bank.pushed = None


def note_gradient(bank: Bank) -> Any:
    """Hears that a backward pass is about to hand autograd a gradient for the bank. Returns its weight."""
    if bank.trainer and bank.trainer.has_stepped:
        bank.trainer.begin_batch()
    if bank.trainer:
        bank.begin_training()
    weight, bank.latest_pass = bank.weight(), torch._C._current_graph_task_id()
    if type(earlier := weight.grad) is Rows:
        earlier.source.check_origin(will_change=True)
    if type(earlier) is not Rows or not earlier.source.has_rows:
        bank.unscaled_with = None
    if bank.last_gradient_at == Trainer.steps:
        return weight
    missed, bank.last_gradient_at = bank.steps_missed, Trainer.steps
    bank.steps_missed += 1
    if missed == (_UNRELATED_STEPS_BEFORE_WARNING if bank.trainer and not bank.due else 2):
        warnings.warn(
            f"the rows of {bank.names} get gradients but are not being trained: call step() on an "
            "embank.torch.Optimizer of this model in every step. To leave the rows as they are, call "
            "requires_grad_(False) on their module.",
            RuntimeWarning,
            stacklevel=2,
        )
    return weight
