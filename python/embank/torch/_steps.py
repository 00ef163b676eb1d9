"""Numbers the steps of ranks that wait for each other, so that a cache which they share can join them.

A step's number is how many collective operations the ranks had started when its backward pass ended. That is
the same on every rank, even after one has skipped a step or has run out of data. If there was no collective
between a step's lookup and its update, the ranks do not wait for each other, and the step gets no number.
"""

from __future__ import annotations

from weakref import WeakKeyDictionary

import torch.distributed as dist

from embank import Client


class _Steps:
    def __init__(self, group: dist.ProcessGroup | None) -> None:
        self.group = group
        self.at_lookup: int | None = None
        self.after_backward: int | None = None

    def collectives(self) -> int | None:
        if not dist.is_initialized():
            return None
        try:
            return int((self.group or dist.group.WORLD)._get_sequence_number_for_group())  # type: ignore[union-attr]
        except RuntimeError:  # Only the Gloo, NCCL and UCC back ends count them.
            return None


_BY_CLIENT: WeakKeyDictionary[Client, _Steps] = WeakKeyDictionary()


def begin_numbering(client: Client, group: dist.ProcessGroup | None) -> None:
    """From now on, numbers the steps that ``client`` takes together with the other ranks of ``group``."""
    if client.is_shared:
        client.expect_numbered_steps()
        _BY_CLIENT[client] = _Steps(group)


def before_lookup(client: Client) -> None:
    if steps := _BY_CLIENT.get(client):
        skip(client)
        steps.at_lookup = steps.collectives()


def after_backward(client: Client) -> None:
    if steps := _BY_CLIENT.get(client):
        steps.after_backward = steps.collectives()


def number(client: Client) -> int | None:
    """The number of the step under way, if the ranks have waited for each other in it."""
    steps = _BY_CLIENT.get(client)
    if steps is None or steps.at_lookup is None or (now := steps.collectives()) == steps.at_lookup:
        return None
    return now if steps.after_backward is None else steps.after_backward


def end(client: Client) -> None:
    """Notes that the step's gradients have been handed over."""
    if steps := _BY_CLIENT.get(client):
        steps.at_lookup = steps.after_backward = None


def skip(client: Client) -> None:
    """After a backward pass whose gradients are not handed over, tells the other ranks not to wait."""
    steps = _BY_CLIENT.get(client)
    if steps and steps.after_backward is not None:
        if (step := number(client)) is not None and not client.closed:
            client.update_many([], step=step)
        end(client)
