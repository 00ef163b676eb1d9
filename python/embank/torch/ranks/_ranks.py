"""The ranks of a job acting together, with or without ``torch.distributed``."""

from __future__ import annotations

import pickle
import threading
import time
import warnings
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext, suppress
from functools import partial
from typing import Any, TypeVar, cast

import torch
import torch.distributed as dist

from embank.torch.ranks import _interrupts, _progress

T = TypeVar("T")

_STILL_AT_WORK = "still at work"
# The other ranks need this one in a drain, and would wait for their timeout if it left a sound one.
_STUCK_AFTER_S = 2.0
_ALONE_AFTER_S = 60.0
# Between the warning at the client's timeout and the error, since ranks drift apart in an evaluation.
_GRACE_S = 20.0


class Ranks:
    """Runs steps in lockstep, so that a failure raises on every rank and hangs none.

    If they are for one ``call`` of the user's, a rank that waits long at their first meeting says so.
    """

    _call: str | None = None

    def __init__(self, group: dist.ProcessGroup | None, call: str | None = None) -> None:
        self.group, self._call = group, call
        self.size = dist.get_world_size(group) if dist.is_initialized() else 1
        self.rank = dist.get_rank(group) if dist.is_initialized() else 0
        self.is_first = self.rank == 0

    def gather(self, value: T) -> list[T]:
        """Every rank's ``value``."""
        if not dist.is_initialized():
            return [value]
        values: list[Any] = [None] * self.size
        call, self._call = self._call, None
        with awaiting_other_ranks(call, _ALONE_AFTER_S) if call else nullcontext():
            dist.all_gather_object(values, value, group=self.group)
        return values

    def from_first(self, value: T) -> T:
        """Rank 0's ``value``. Unlike :meth:`on_first`, this lets no interrupt in."""
        return self.gather([value] if self.is_first else [])[0][0]

    def to_first(self, value: T) -> list[T]:
        """Sends ``value`` to rank 0, which gets every rank's. The other ranks get an empty list."""
        values: list[Any] | None = [None] * self.size if self.is_first else None
        dist.gather_object(value, values, group=self.group, group_dst=0)
        return values or []

    def on_first(self, action: Callable[[], T]) -> T:
        """Runs ``action``, which must not use the group, on rank 0, and returns its result everywhere.

        The group's timeout starts anew whenever a transfer gets further.
        """
        if not dist.is_initialized():
            return action()
        result: list[Any] = [None]
        # NCCL gathers objects on the current device, which each thread has for itself.
        cuda: Any = torch.cuda
        gpu = cuda.current_device() if cuda.is_initialized() else -1

        def tell_the_others() -> None:
            with cuda.device(gpu):
                self.gather(_STILL_AT_WORK)

        def keep_result() -> None:
            if self.is_first:
                with _progress.reporting(tell_the_others):
                    result[0] = _interrupts.let_in(action)

        with self.in_step():
            if self._call:  # Or a long action would pass for a rank that has not come.
                self.gather(None)
            self._share_failure(keep_result, BaseException)
            dist.broadcast_object_list(result, group=self.group, group_src=0)
        return cast(T, result[0])

    def on_all(self, action: Callable[[], T], *, is_long: bool = False) -> T:
        """Runs ``action`` on every rank, and returns this rank's result once all have finished.

        Inside :meth:`in_step`, Ctrl-C is held back. With ``is_long`` it gets through if the action is stuck.
        """
        if not dist.is_initialized():
            return action()
        if is_long and _interrupts.is_holding():
            return self._share_failure(
                partial(_interrupts.let_in, action, after_s=_STUCK_AFTER_S), BaseException
            )
        return self._share_failure(action, Exception)

    @contextmanager
    def in_step(self) -> Iterator[None]:
        """No signal takes one rank out of the block alone. All raise what its handler has raised.

        They do so at once if it ends a long action or comes before rank 0's, and otherwise after the block.
        """
        if not dist.is_initialized() or _interrupts.is_holding():
            yield
            return
        with _interrupts.holding():
            yield
            self._share_failure(_interrupts.raise_held, BaseException)

    def _share_failure(self, action: Callable[[], T], kind: type[BaseException]) -> T:
        own: BaseException | None = None
        try:
            result = action()
        except kind as error:
            own = error
        failures: list[Any] = self.gather(sent := None if own is None else self.portable(own))
        while failures[0] == _STILL_AT_WORK:
            failures = self.gather(sent)
        for failure in (own, *failures):
            if failure is not None:
                raise failure
        return result

    def portable(self, error: BaseException) -> BaseException:
        """Pickle cannot take a local class, nor bring back one whose constructor wants other arguments."""
        try:
            pickle.loads(pickle.dumps(error))
        except Exception:
            return RuntimeError(f"rank {self.rank} has raised {error!r}")
        return error


class SomeRanks(Ranks):
    """Those of a group that meet without the others, and so through its store and not in collectives.

    They can ``gather`` and act ``on_all``. ``members`` are their ranks in the group, and have this one's.
    """

    def __init__(self, ranks: Ranks, members: list[int], name: str) -> None:
        self.group, self.size, self.rank = ranks.group, len(members), members.index(ranks.rank)
        self.is_first, self._name, self._gathered = self.rank == 0, name, 0

    def gather(self, value: T) -> list[T]:
        store, number = default_store(), self._gathered
        self._gathered += 1
        store.set(self._key(number, self.rank), pickle.dumps(value))
        values = [pickle.loads(store.get(self._key(number, rank))) for rank in range(self.size)]
        if number:  # All have come to this one, so they have read the one before.
            store.delete_key(self._key(number - 1, self.rank))
        return values

    def _key(self, number: int, rank: int) -> str:
        return f"embank/{self._name}/gathered/{number}/{rank}"


class Company:
    """Keeps the first rank out of a collective to which no other comes, as after ``if rank == 0:``.

    The others do not give up on the first, which is often busy with an evaluation.
    """

    def __init__(self, name: str, ranks: Ranks) -> None:
        self._name, self._ranks, self._meetings = name, ranks, 0

    def require(self, call: str, timeout: float) -> None:
        if self._ranks.size == 1:
            return
        store, key = default_store(), f"embank/{self._name}/arrivals"
        if not self._ranks.is_first:
            store.add(key, 1)
            return
        earlier, deadline = self._meetings * (self._ranks.size - 1), time.monotonic() + timeout + _GRACE_S
        with awaiting_other_ranks(call, timeout):
            while (is_alone := store.add(key, 0) <= earlier) and time.monotonic() < deadline:
                time.sleep(0.005)
        if is_alone:
            raise RuntimeError(
                f"no other rank has come to {call} within {timeout + _GRACE_S:g} s. In a job of several "
                "ranks, every rank must call it, and not only rank 0. If the others are only late, put a "
                "barrier before it."
            )
        self._meetings += 1


class RollCall:
    """Finds out whether all ranks have come to a point, before a collective that would hang without one.

    They all get the same answer, from the process group's store. After one no, it is always no, since they
    may no longer be at the same point.
    """

    def __init__(self, name: str, size: int) -> None:
        self._name, self._size, self._held = name, size, 0

    def all_come(self, timeout: float) -> bool:
        store, key = self._place()
        deadline = time.monotonic() + timeout
        try:
            if store.add(f"{key}/count", 1) == self._size:
                store.compare_set(key, "", "yes")
            while not store.check([key]) and time.monotonic() < deadline:
                time.sleep(0.005)
        finally:
            self.call_off()
        have_come = bool(store.get(key) == b"yes")
        self._held += have_come
        return have_come

    def call_off(self) -> None:
        """Answers no, unless the answer is in."""
        store, key = self._place()
        store.compare_set(key, "", "no")

    def _place(self) -> tuple[Any, str]:
        return default_store(), f"embank/{self._name}/{self._held}"


class Arrivals:
    """Names the ranks that a collective waits for. One that has waited a while says so in the store."""

    def __init__(self, name: str, rank: int, size: int) -> None:
        self._name, self._rank, self._size = name, rank, size

    def note(self, number: int) -> None:
        """This rank has come to the collective of this number."""
        with suppress(RuntimeError):  # The store has gone with the first rank.
            default_store().set(f"{self._name}-{self._rank}", str(number))

    def late(self, number: int) -> list[int]:
        store, keys = default_store(), [f"{self._name}-{rank}" for rank in range(self._size)]
        try:
            return [
                rank for rank, it in enumerate(keys) if not store.check([it]) or int(store.get(it)) < number
            ]
        except RuntimeError:
            return [0]


@contextmanager
def awaiting_other_ranks(call: str, patience: float) -> Iterator[None]:
    """Only warns of a long wait, since another rank may as well be busy with an evaluation."""
    rule = "In a job of several ranks, every rank must call it, and not only rank 0."
    warning = f"{call} has waited {patience:g} s for the other ranks. {rule}"
    timer = threading.Timer(min(patience, threading.TIMEOUT_MAX), warnings.warn, (warning, RuntimeWarning))
    timer.start()
    try:
        yield
    except RuntimeError as error:  # The group has timed out, or the others have exited.
        error.args = (f"{call} did not meet the other ranks. {rule} PyTorch says: {error}",)
        raise
    finally:
        timer.cancel()


def default_store() -> Any:
    return dist.distributed_c10d._get_default_store()
