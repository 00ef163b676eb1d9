"""The all-reduce by which a job in windows sums its hot rows' gradients, and votes.

A ring takes two hops for each rank, and would round a 16-bit sum at every one. So the ranks stand in a grid,
whose first axis lies within a host. Along each axis in turn they exchange slices, and each adds up its own
slice in 32 bits. The sums then go back the same way. Once a slice is short, all ranks of an axis add up all
of it, which saves the way back. See `journal/design/windows-in-pytorch.md`.
"""

from __future__ import annotations

import atexit
import math
import threading
import time
from collections import Counter
from collections.abc import Callable, Sequence
from contextlib import nullcontext, suppress
from datetime import timedelta
from functools import reduce
from queue import SimpleQueue
from typing import Any, NamedTuple
from weakref import finalize, proxy

import numpy as np
import torch
import torch.distributed as dist
from numpy.typing import NDArray
from torch import Tensor

from embank import HostMissing, Job, Unavailable
from embank.torch.ranks._gloo import new_gloo_group
from embank.torch.ranks._ranks import Arrivals, default_store

# A rank may send so many bytes more than in a ring, to save messages.
_SPARE_BYTES = 16 << 10
# A rank that has waited so long says that it has come, so that a timeout can name the others.
_LONG_WAIT_S = 1.0
_HEED_THE_EXIT_EVERY = timedelta(seconds=0.1)
# The exit waits no longer for the thread, since a sum on a GPU cannot be interrupted, and a forked process
# lacks the thread.
_LONGEST_WAIT_AT_EXIT_S = 5.0
# The process groups never time out, since one that has is of no more use. The sum's caller has the timeout.
_NO_TIMEOUT = timedelta(days=20)


class Layout(NamedTuple):
    """How a job's ranks are arranged for the all-reduce. It is the same on all of them."""

    hosts: tuple[int, ...]
    """The host of each rank."""
    is_exact: bool
    """Whether floats travel in 32 bits, and not as bfloat16."""
    uses_nccl: bool

    def axes(self) -> list[int]:
        """The size of each axis.

        Along an axis each rank sends a message to every other, so the axes across hosts are kept short.
        """
        within = math.gcd(*Counter(self.hosts).values())
        left, across = len(self.hosts) // within, list[int]()
        for size in 4, *range(2, left + 1):
            while left % size == 0:
                left, across = left // size, [*across, size]
        return [within] * (within > 1) + sorted(across, reverse=True)


def uses_nccl(group: dist.ProcessGroup | None, device: torch.device) -> bool:
    """Whether the model's own gradients travel by NCCL."""
    return device.type == "cuda" and "cuda:nccl" in dist.get_backend_config(group)


def add_up(
    floats: Tensor,
    groups: Sequence[Any],
    dtype: torch.dtype,
    device: torch.device,
    wait: Callable[[Any], object] = lambda work: work.wait(),
) -> Tensor:
    """The sum over a grid, given this rank's group along each axis. A sum of flags is 0 only if all are."""

    def exchange(slices: Tensor, group: Any) -> Tensor:
        received = torch.empty_like(slices)
        wait(group.alltoall_base(received, slices, [], [], dist.AllToAllOptions()))
        return received

    def total(slices: Tensor) -> Tensor:
        """Adds the slices in a fixed order, since the order of ``sum()`` depends on the processor."""
        first, *others = slices.float().unbind()
        return reduce(Tensor.add_, others, first).to(dtype)

    def over(groups: Sequence[Any], part: Tensor) -> Tensor:
        if (sum(it.size() - 1 for it in groups) - 2) * part.nbytes <= _SPARE_BYTES:
            return reduce(lambda part, it: total(exchange(part.repeat(it.size(), 1), it)), groups, part)
        group, size = groups[0], groups[0].size()
        own = over(groups[1:], total(exchange(part.view(size, -1), group)))
        return exchange(own.repeat(size, 1), group).view(-1)

    length = len(floats)
    part = torch.empty(length + -length % math.prod(it.size() for it in groups), dtype=dtype, device=device)
    part[:length], part[length:] = floats.to(device), 0
    return over(groups, part)[:length].cpu()


class _Sum:
    """One all-reduce. It uses a plain lock, which a signal handler's exception cannot leave in disorder."""

    def __init__(self, key: object, number: int, floats: Tensor) -> None:
        self.key, self.number, self.floats = key, number, [floats]
        self.outcome: Tensor | Exception | None = None
        self.began = time.monotonic()
        self.running = threading.Lock()
        self.running.acquire()

    def wait(self, seconds: float) -> bool:
        return self.outcome is not None or self.running.acquire(
            timeout=min(max(seconds, 0), threading.TIMEOUT_MAX)
        )


class Grid:
    """Process groups of their own, and a thread, so that a sum goes on when its caller has timed out.

    All of a job's ranks make it at the same point, with the same new ``name``. It outlives their job.
    """

    def __init__(self, name: str, layout: Layout, rank: int, device: torch.device) -> None:
        self.name, self.layout, self._arrivals = (
            name,
            layout,
            Arrivals(f"{name}-sum", rank, len(layout.hosts)),
        )
        self._host = layout.hosts[rank]
        place = sorted(range(len(layout.hosts)), key=layout.hosts.__getitem__).index(rank)
        groups, spacing = [], 1
        for axis, size in enumerate(layout.axes()):
            own = place // spacing % size
            store = torch._C._distributed_c10d.PrefixStore(
                f"embank/{name}/grid/{axis}/{place - own * spacing}", default_store()
            )
            groups.append(_new_group(store, own, size, layout.uses_nccl))
            spacing *= size
        dtype = torch.float32 if layout.is_exact else torch.bfloat16
        device = device if layout.uses_nccl else torch.device("cpu")
        add_up(torch.zeros(1, device="cpu"), groups, dtype, device)  # NCCL connects only now.
        self._latest: _Sum | None = None
        self._queue = _Adder(groups, dtype, device).queue
        finalize(self, self._queue.put, None).atexit = False

    def progress(self) -> tuple[str, int] | None:
        """The grid's name and how many sums it has finished, or ``None`` amid one.

        If all ranks report the same, their next job can use the grid too.
        """
        if self._latest is None:
            return self.name, 0
        return (self.name, self._latest.number) if isinstance(self._latest.outcome, Tensor) else None

    def sum(self, floats: Tensor, key: object, timeout: float, host_timeout: float = math.inf) -> None:
        """Sums ``floats`` over all ranks, in place.

        A call with the same ``key`` as the last one waits for that one's sum, and begins no other.
        """
        if (latest := self._latest) is None or latest.key != key:
            latest = self._latest = _Sum(key, latest.number + 1 if latest else 1, floats)
        self._queue.put(latest)
        deadline, hosts_deadline = time.monotonic() + timeout, latest.began + host_timeout
        if not latest.wait(min(_LONG_WAIT_S, timeout / 2, host_timeout / 2)):
            self._arrivals.note(latest.number)
            if hosts_deadline <= deadline and not latest.wait(hosts_deadline - time.monotonic()):
                late = self._arrivals.late(latest.number)
                if hosts := sorted({self.layout.hosts[it] for it in late} - {self._host}):
                    (error := HostMissing(_describe_wait(late))).hosts = hosts
                    raise error
            if not latest.wait(deadline - time.monotonic()):
                raise Unavailable(_describe_wait(self._arrivals.late(latest.number)))
        if not isinstance(latest.outcome, Tensor):  # Unlike after a timeout, no repeat can succeed.
            raise HostMissing(
                f"the ranks cannot sum the hot rows' gradients, as when one has exited: {latest.outcome}"
            ) from latest.outcome
        floats.copy_(latest.outcome)


def _describe_wait(late: list[int]) -> str:
    return (
        f"this step still waits for the ranks {late[:8]} to sum the hot rows' gradients. Every rank must "
        "call step() equally often."
    )


class AllReduce:
    """One job's ``all_reduce``. A job that can never enter windows is not connected, and never calls it."""

    def connect(self, job: Job, grid: Grid, host_timeout: float | None) -> None:
        self._job, self._grid = proxy(job), grid
        self._host_timeout = math.inf if host_timeout is None else host_timeout

    def __call__(self, floats: NDArray[np.float32]) -> None:
        # A signal handler may raise after the sum is back, so only the job can say whether it has taken that.
        key, client = (self._job.name, self._job.stats().floats_summed), self._job.tables[0].client
        self._grid.sum(torch.from_numpy(floats), key, client._options["timeout"], self._host_timeout)


def _new_group(store: Any, rank: int, size: int, is_nccl: bool) -> Any:
    if is_nccl:
        nccl: Any = dist.ProcessGroupNCCL
        options = nccl.Options()
        options._timeout = _NO_TIMEOUT
        return nccl(store, rank, size, options)
    group = new_gloo_group(store, rank, size, dist.default_pg_timeout)
    group._set_default_timeout(_NO_TIMEOUT)
    return group


class _Adder:
    """A grid's thread, which owns its groups.

    A process aborts if a thread comes back from PyTorch while Python is exiting, and hangs if it destroys a
    group that waits for a rank. So an exit first stops this thread outside PyTorch, with its groups.
    """

    def __init__(self, groups: list[Any], dtype: torch.dtype, device: torch.device) -> None:
        self.queue: SimpleQueue[_Sum | None] = SimpleQueue()
        self._groups, self._dtype, self._device = groups, dtype, device
        self._in_pytorch, self._is_exiting = threading.Lock(), False
        atexit.register(self._stop)
        threading.Thread(target=self._serve, name="embank-sum", daemon=True).start()

    def _stop(self) -> None:
        self._is_exiting = True
        self._in_pytorch.acquire(timeout=_LONGEST_WAIT_AT_EXIT_S)

    def _serve(self) -> None:
        # On the model's stream, a sum that waits for a rank would hold up all of the GPU's later work.
        cuda: Any = torch.cuda
        with self._in_pytorch:
            with cuda.stream(cuda.Stream(self._device)) if self._device.type == "cuda" else nullcontext():
                while self._add_up(self._next()):
                    pass
            self._groups.clear()
        atexit.unregister(self._stop)

    def _next(self) -> _Sum | None:
        self._in_pytorch.release()
        wanted = self.queue.get()
        self._in_pytorch.acquire()
        return wanted

    def _add_up(self, wanted: _Sum | None) -> bool:
        """Says whether more may come."""
        if wanted and wanted.floats:
            try:
                wanted.outcome = add_up(
                    wanted.floats.pop(), self._groups, self._dtype, self._device, self._wait
                )
            except Exception as error:
                wanted.outcome = error
            wanted.running.release()
        return wanted is not None

    def _wait(self, work: Any) -> None:
        while self._device.type == "cpu" and not work.is_completed():
            if self._is_exiting:
                self._in_pytorch.release()
                threading.Event().wait()
            with suppress(RuntimeError):  # The wait has timed out, or the next one raises again.
                work.wait(_HEED_THE_EXIT_EVERY)
        work.wait()
