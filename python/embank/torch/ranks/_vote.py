"""How ranks under FSDP2 agree that every one's gradients are sound, in a process group of their own.

An objection in the job's round, as under ``in_backward``, would not do. A ``GradScaler`` needs the outcome
before the step, and a step that times out must leave gradients that can still be dropped.
"""

from __future__ import annotations

import time
from contextlib import suppress
from datetime import timedelta
from typing import Any

import torch

from embank import Unavailable
from embank.torch.ranks._exchange import Exchange
from embank.torch.ranks._ranks import Arrivals, Ranks

_HEED_SIGNALS_EVERY_S = 0.1


class Vote:
    """Every rank must make it at the same point, and cast each vote in turn."""

    def __init__(self, exchange: Exchange, ranks: Ranks) -> None:
        self._arrivals = Arrivals(f"{exchange.name}-voted", ranks.rank, ranks.size)
        self._group = exchange.own_group()
        self._work: Any = None
        self._objections = torch.zeros(1, dtype=torch.int32, device="cpu")
        self._number = 0

    @property
    def is_open(self) -> bool:
        return self._work is not None

    def cast(self, is_sound: bool) -> None:
        self._number += 1
        self._objections = torch.tensor([not is_sound], dtype=torch.int32, device="cpu")
        self._work = self._group.allreduce([self._objections])

    def outcome(self, seconds: float) -> bool | None:
        """Whether no rank has objected, or ``None`` if some have not voted within this time."""
        deadline = time.monotonic() + seconds
        while not self._work.is_completed():
            if (left := deadline - time.monotonic()) <= 0:
                return None
            with suppress(RuntimeError):  # The wait has timed out. Zero would mean no limit.
                self._work.wait(timedelta(seconds=min(max(left, 0.001), _HEED_SIGNALS_EVERY_S)))
            if not self._work.is_completed():  # So that a timeout names only those who have not voted.
                self._arrivals.note(self._number)
        try:
            self._work.wait()
        except RuntimeError:  # A rank has gone.
            return None
        self._work = None
        return not self._objections.item()

    def not_complete(self) -> Unavailable:
        return Unavailable(
            f"this step still waits for the ranks {self._arrivals.late(self._number)[:8]} to say that their "
            "gradients are finite. Every rank must call step() equally often."
        )
