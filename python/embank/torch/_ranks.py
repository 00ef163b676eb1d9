"""The ranks of a job acting together, with or without ``torch.distributed``."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any, TypeVar

import torch.distributed as dist

T = TypeVar("T")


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
        """Runs ``action`` on rank 0, and returns its result everywhere."""
        if not dist.is_initialized():
            return action()
        result: list[T | None] = [None]

        def keep_result() -> None:
            result[0] = action() if self.is_first else None

        self.on_all(keep_result)
        dist.broadcast_object_list(result, group=self.group, group_src=0)
        return result[0]

    def on_all(self, action: Callable[[], None]) -> None:
        """Runs ``action`` on every rank, and returns once all have finished."""
        if not dist.is_initialized():
            return action()
        own: Exception | None = None
        try:
            action()
        except Exception as error:
            own = error
        for failure in (own, *self.gather(own)):
            if failure is not None:
                raise failure
