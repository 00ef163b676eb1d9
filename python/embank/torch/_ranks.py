"""The ranks of a job acting together, with or without ``torch.distributed``."""

from __future__ import annotations

import signal
import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, nullcontext
from functools import partial
from typing import Any, TypeVar

import torch
import torch.distributed as dist

from embank.torch import _progress

T = TypeVar("T")

_STILL_AT_WORK = "still at work"


class Ranks:
    """Runs steps in lockstep, so that a failure raises on every rank and hangs none."""

    def __init__(self, group: dist.ProcessGroup | None) -> None:
        self.group = group
        self.size = dist.get_world_size(group) if dist.is_initialized() else 1
        self.rank = dist.get_rank(group) if dist.is_initialized() else 0
        self.is_first = self.rank == 0

    def gather(self, value: T) -> list[T]:
        """Every rank's ``value``."""
        if not dist.is_initialized():
            return [value]
        values: list[Any] = [None] * self.size
        dist.all_gather_object(values, value, group=self.group)
        return values

    def on_first(self, action: Callable[[], T]) -> T | None:
        """Runs ``action``, which must not use the group, on rank 0, and returns its result everywhere.

        The group's timeout starts anew whenever a transfer gets further.
        """
        if not dist.is_initialized():
            return action()
        result: list[T | None] = [None]
        # NCCL gathers objects on the current device, which each thread has for itself.
        cuda: Any = torch.cuda
        gpu = cuda.current_device() if cuda.is_initialized() else -1

        def tell_the_others() -> None:
            with cuda.device(gpu):
                self.gather(_STILL_AT_WORK)

        def keep_result() -> None:
            if self.is_first:
                with _progress.reporting(tell_the_others):
                    result[0] = action()

        # The others are waiting, and would take whatever rank 0 gathers next for its answer.
        held: list[BaseException] = []
        with nullcontext() if self.is_first else _holding_interrupts(held):
            self._share_failure(keep_result, BaseException, held)
            dist.broadcast_object_list(result, group=self.group, group_src=0)
        return result[0]

    def on_all(self, action: Callable[[], None]) -> None:
        """Runs ``action`` on every rank, and returns once all have finished."""
        if not dist.is_initialized():
            return action()
        self._share_failure(action, Exception)

    def _share_failure(
        self, action: Callable[[], None], kind: type[BaseException], held: Sequence[BaseException] = ()
    ) -> None:
        own: BaseException | None = None
        try:
            action()
        except kind as error:
            own = error
        failures: list[Any] = self.gather(own)
        while failures[0] == _STILL_AT_WORK:
            failures = self.gather(held[0] if held else own)
        for failure in (own, *failures):
            if failure is not None:
                raise failure


@contextmanager
def _holding_interrupts(held: list[BaseException]) -> Iterator[None]:
    """Keeps what the handlers of SIGINT and SIGTERM raise in ``held``, and raises it after the block.

    To gather objects takes two collectives, and gloo aborts the process if a rank leaves between them.
    """

    def hold(handler: Callable[..., object], *arguments: object) -> None:
        try:
            handler(*arguments)
        except BaseException as error:
            held.append(error)

    def put_back(number: int, ours: object, handler: Any) -> None:
        if signal.getsignal(number) is ours:  # A handler may have named its successor.
            signal.signal(number, handler)

    with ExitStack() as handlers:
        if threading.current_thread() is threading.main_thread():
            for number in signal.SIGINT, signal.SIGTERM:
                if callable(handler := signal.getsignal(number)):
                    ours = partial(hold, handler)
                    handlers.callback(put_back, number, ours, handler)
                    signal.signal(number, ours)
        yield
    if held:
        raise held[0]
