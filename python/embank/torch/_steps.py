"""Tells a shared cache where this rank is among its group's steps, so that the cache can join them.

A rank's *clock* is how many collective operations it has started. Ranks that do the same thing do it at the
same clock, whatever each has left out before, so a step is numbered by the clock at ``step()``. If there was
no collective between a step's lookup and its update, the ranks do not wait for each other, and it gets none.

Nothing here has to guess right for the job to go on. A rank that stops in a collective says so from a thread,
and the cache then waits for it no longer. If that costs exactness, the cache counts it and every rank warns.
"""

from __future__ import annotations

import os
import threading
import uuid
import warnings
import weakref
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Any

import torch
import torch.distributed as dist
from torch import nn
from torch.optim.optimizer import register_optimizer_step_pre_hook

from embank import Client, Error

# A rank whose clock has stood still for so many seconds may be waiting in a collective.
_WATCH_INTERVAL = 0.025

_BY_CLIENT: weakref.WeakKeyDictionary[Client, _Steps] = weakref.WeakKeyDictionary()


def join(client: Client, optimizer: object, model: nn.Module, group: dist.ProcessGroup | None) -> None:
    """From now on, joins the steps that ``optimizer`` takes through ``client`` with those of ``group``."""
    if not client.is_shared:
        return
    if client not in _BY_CLIENT:
        _BY_CLIENT[client] = _Steps(client, place=sum(not other.closed for other in _BY_CLIENT))
    _BY_CLIENT[client].join(optimizer, model, group)


def before_fetch(client: Client, for_training: bool) -> None:
    """Skips a step that this rank seems to have left out, so that its rows will hold the others' parts."""
    if steps := _BY_CLIENT.get(client):
        steps.before_fetch(for_training)


def after_backward(client: Client, is_dropped: Callable[[], bool]) -> None:
    if steps := _BY_CLIENT.get(client):
        steps.is_dropped, steps.is_forward_last = is_dropped, False


@contextmanager
def handing_over(client: Client, in_backward: bool) -> Iterator[int | None]:
    """Surrounds the call that hands over a step's gradients, and gives it the step's number."""
    if steps := _BY_CLIENT.get(client):
        with steps.handing_over(in_backward=in_backward) as number:
            yield number
        steps.warn_if_inexact()
    else:
        yield None


def after_step(client: Client) -> None:
    """Notes the ``step()`` whose gradients were handed over during the backward pass."""
    if steps := _BY_CLIENT.get(client):
        steps.note_own_step()


def after_zero_grad(client: Client) -> None:
    steps = _BY_CLIENT.get(client)
    # Some loops clear the last step's gradients only after the next forward pass.
    if steps and steps.is_dropped and not steps.is_forward_last and not client.closed:
        steps.skip(may_step_yet=False)


@contextmanager
def flushing(client: Client) -> Iterator[None]:
    """Surrounds a flush. The other ranks' flushes would wait for a step that this one has left out."""
    steps = _BY_CLIENT.get(client)
    if steps and steps.is_dropped:
        steps.skip(may_step_yet=True)
    before_fetch(client, for_training=False)
    yield
    if steps:
        steps.tell(steps.clock())
        steps.warn_if_inexact()


class _Steps:
    """One client's part in its group's steps. ``place`` tells it from this rank's other clients."""

    def __init__(self, client: Client, place: int) -> None:
        self.is_dropped: Callable[[], bool] | None = None
        """Set by a backward pass that is not handed over yet. Says whether its gradients were cleared."""
        self.is_forward_last = False
        """Whether rows have been looked up since the last backward pass."""
        self._client, self._place = weakref.ref(client), place
        self._name = ""
        self._groups: list[weakref.ref[Any]] = []
        self._optimizers: weakref.WeakSet[Any] = weakref.WeakSet()
        # The clock when each of these last happened. `_first_lookup` is of the step under way.
        self._first_lookup: int | None = None
        self._last_lookup = self._handed_over = self._other_step = self._told = self._early_number = 0
        self._was_numbered = False
        self._inexact_steps = self._warned_of = 0
        stop = threading.Event()
        watcher = threading.Thread(target=self._watch, args=(stop,), name="embank-clock", daemon=True)
        watcher.start()
        weakref.finalize(client, _stop_watching, watcher, stop, os.getpid())

    def join(self, optimizer: object, model: nn.Module, group: dist.ProcessGroup | None) -> None:
        ranks = dist.get_process_group_ranks(group or dist.group.WORLD)
        # Jobs may share a cache and have the same ranks, but each has a store of its own.
        job = dist.distributed_c10d._get_default_store().compare_set("embank/job", "", uuid.uuid4().hex)
        name = uuid.uuid5(uuid.UUID(job.decode()), repr((ranks, self._place))).hex
        known = [it for ref in self._groups if (it := ref())] if name == self._name else []
        groups = dict.fromkeys([*known, dist.group.WORLD, group, *_groups_of(model, ranks)])
        self._groups = [weakref.ref(it) for it in groups if it is not None]
        self._optimizers.add(optimizer)
        if name != self._name and (client := self._client()):
            client.expect_numbered_steps(name)
            self._name, self._first_lookup, self._told, self._warned_of = name, None, 0, 0
            self._handed_over = self._other_step = self._inexact_steps = self._early_number = 0

    def clock(self) -> int:
        count = 0
        for ref in self._groups:
            with suppress(RuntimeError):  # Only the Gloo, NCCL and UCC back ends count their collectives.
                count += group._get_sequence_number_for_group() if (group := ref()) else 0
        return count

    def tell(self, now: int) -> None:
        if client := self._client():
            self._inexact_steps = client._connect().reach_step(now)
            self._told = now

    def note_other_step(self) -> None:
        self._other_step = self.clock()

    def note_own_step(self) -> None:
        self._handed_over = self.clock()

    def before_fetch(self, for_training: bool) -> None:
        if self._other_step > self._handed_over or (self.is_dropped and self.is_dropped()):
            self.skip(may_step_yet=True)
        if (now := self.clock()) != self._told:
            self.tell(now)
        if for_training:
            self._first_lookup = now if self._first_lookup is None else self._first_lookup
            self._last_lookup, self.is_forward_last = now, True

    def skip(self, may_step_yet: bool) -> None:
        """If every rank skips and ``may_step_yet``, their step is still joined when it comes."""
        with self.handing_over(may_step_yet) as number:
            if number is not None and (client := self._client()):
                client.update_many([], step=number)

    @contextmanager
    def handing_over(self, may_step_yet: bool = False, in_backward: bool = False) -> Iterator[int | None]:
        now, client = self.clock(), self._client()
        if self._first_lookup is None:
            is_numbered = now > self._handed_over or self._was_numbered
        else:
            is_numbered = now > self._first_lookup
        if in_backward:
            # The step's first collective may be yet to come. Whether there is one shows in the step before.
            now, self.is_forward_last = self._last_lookup + 1, False
            is_numbered, self._early_number = now > self._early_number, now
        if is_numbered and client and (may_step_yet or self.is_forward_last or len(self._optimizers) > 1):
            client._connect().keep_claim()
        yield now if is_numbered else None
        if not may_step_yet:
            self._first_lookup = self._last_lookup if self.is_forward_last else None
            self.is_forward_last = False
        self._handed_over, self._was_numbered, self.is_dropped = now, is_numbered, None
        self._told = now if is_numbered else self._told

    def warn_if_inexact(self) -> None:
        if self._inexact_steps > 2 * self._warned_of:
            self._warned_of = self._inexact_steps
            warnings.warn(
                f"{self._inexact_steps} of this host's steps differed from one process's on the joint batch, "
                "because a rank handed its gradients over after the others had gone on, or with another "
                "learning rate. No update was lost. Have every rank call the embank optimizer's step() or "
                "zero_grad() at the same point.",
                RuntimeWarning,
                stacklevel=2,
            )

    def _watch(self, stop: threading.Event) -> None:
        before, ticks = 0, 0
        with suppress(Error):  # The client is closed, or its next call will raise this too.
            while not stop.wait(_WATCH_INTERVAL):
                now, ticks = self.clock(), ticks + 1
                # A busy rank asks now and then too, to hear of inexact steps.
                if now != self._told if now == before else ticks * _WATCH_INTERVAL > 1:
                    self.tell(now)
                    ticks = 0
                before = now


def _groups_of(model: nn.Module, ranks: list[int]) -> Iterator[dist.ProcessGroup]:
    """The groups in which DDP or FSDP2 has exactly these ranks meet."""
    ddp = nn.parallel.DistributedDataParallel
    groups = (module.process_group for module in model.modules() if isinstance(module, ddp))
    yield from (group for group in groups if dist.get_process_group_ranks(group) == ranks)
    for mesh in dict.fromkeys(getattr(it, "device_mesh", None) for it in model.parameters()):
        if mesh is not None and sorted(mesh.mesh.flatten().tolist()) == ranks:
            yield from mesh.get_all_groups()


def _stop_watching(watcher: threading.Thread, stop: threading.Event, pid: int) -> None:
    """A thread that is inside PyTorch when the interpreter exits would abort the process."""
    if os.getpid() == pid:
        stop.set()
        if watcher is not threading.current_thread():
            watcher.join(timeout=1)


@torch.compiler.disable  # type: ignore[untyped-decorator]
def _before_any_step(optimizer: torch.optim.Optimizer, _args: Any, _kwargs: Any) -> None:
    for steps in list(_BY_CLIENT.values()):
        if optimizer not in steps._optimizers:
            steps.note_other_step()


register_optimizer_step_pre_hook(_before_any_step)
