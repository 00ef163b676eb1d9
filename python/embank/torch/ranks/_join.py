"""What a rank does for its job once it has run out of data, under PyTorch's ``Join``."""

from __future__ import annotations

import threading
from collections.abc import Callable
from contextlib import suppress

from torch.distributed.algorithms.join import JoinHook

import embank
from embank import Job, _packed
from embank.torch.ranks._exchange import Exchange
from embank.torch.ranks._job import Membership

_LOOK_FOR_A_NORM_EVERY_S = 0.01


class EmptySteps(JoinHook):
    """Takes an empty step for each step of the ranks that still have data.

    ``Join`` calls a hook once for each of their batches, and not every batch ends in a step: they may
    accumulate gradients, or a ``GradScaler`` may skip one. So a thread takes empty steps as fast as the job
    accepts them, which is one ahead of the other ranks, and all ranks even out at the end. Another thread
    takes part whenever they clip.
    """

    def __init__(
        self,
        membership: Membership,
        exchange: Exchange,
        before_step: Callable[[], None],
        may_object: bool,
    ) -> None:
        self._before_step, self._objection = before_step, False if may_object else None
        self._membership, self._exchange = membership, exchange
        self._thread: threading.Thread | None = None
        self._clipping: threading.Thread | None = None
        self._is_over = threading.Event()
        self._error: Exception | None = None

    def main_hook(self) -> None:
        if self._error:
            raise self._error
        job = self._membership.open_job()
        self._before_step()
        if self._clipping is None:
            self._is_over.clear()
            self._clipping = threading.Thread(target=self._keep_clipping, name="embank-clip", daemon=True)
            self._clipping.start()
        if self._thread is None and (job.hosts > 1 or job.trainers > 1):
            self._thread = threading.Thread(target=self._keep_stepping, name="embank-join", daemon=True)
            self._thread.start()

    def post_hook(self, is_last_joiner: bool) -> None:
        job, thread, self._thread = self._membership.open_job(), self._thread, None
        self._is_over.set()
        if self._clipping:  # Before any rank can go on, and announce a norm that is for this rank's own call.
            self._clipping.join()
            self._clipping = None
        # A thread may have handed over one step more than the last ranks, and be waiting with another.
        last_step = max(self._membership.ranks.gather(job.next_step + (2 if is_last_joiner else 1)))
        if thread:
            thread.join()
        while job.next_step < last_step:
            self._step(job)
        if self._error:  # A loss is told only once, and a thread may have heard of it.
            raise self._error

    def _step(self, job: Job) -> None:
        _packed.push(job.tables[0].client, job, [], objection=self._objection)

    def _keep_clipping(self) -> None:
        try:
            while not self._is_over.wait(_LOOK_FOR_A_NORM_EVERY_S):
                self._exchange.answer()
        except Exception as error:
            self._error = error

    def _keep_stepping(self) -> None:
        try:
            while not self._is_over.is_set():
                with suppress(embank.Unavailable):  # Only the ranks with data know if this takes too long.
                    self._step(self._membership.open_job())
        except Exception as error:
            self._error = error
