"""The peer of ``embank bench --peer torch-rpc``: a parameter server on PyTorch's RPC, made with care.

It has no replica, no log and no index: ids are folded into a dense tensor, where they may collide.
Pulls are prefetched, pushes are pipelined, and servers step without locks. Its workers run embank's
own benchmark loop, so batches, deduplication, the model and the timing are the same on both sides.
"""

from __future__ import annotations

import json
import os
import sys
import threading
from collections import deque
from typing import Any, NamedTuple

import numpy as np
import numpy.typing as npt
import torch
from torch.distributed import rpc

from embank_bench import _native

ROWS_ON_A_SERVER = 1 << 22
STEPS_OF_PUSHES_IN_FLIGHT = 2


class Shard:
    """One server's rows, under SGD or row-wise Adagrad."""

    def __init__(self, spec: dict[str, Any]) -> None:
        ((rule, settings),) = spec["optimizer"].items()
        if rule not in ("Sgd", "RowwiseAdagrad"):
            raise ValueError("the peer has only --optimizer sgd and rowwise-adagrad")
        self.lr = settings["lr"]
        self.values = torch.empty(ROWS_ON_A_SERVER, spec["dim"]).uniform_(-0.0173, 0.0173)
        self.squares = (
            None if rule == "Sgd" else torch.full([ROWS_ON_A_SERVER], settings["initial_accumulator"])
        )
        self.applied = 0

    def push(self, rows: torch.Tensor, gradients: torch.Tensor) -> None:
        """Takes one step on each row."""
        if self.squares is not None:
            self.squares.index_add_(
                0, rows, torch.linalg.vector_norm(gradients, dim=1).square_(), alpha=1 / gradients.shape[1]
            )
            gradients *= self.squares[rows].add_(1e-16).rsqrt_()[:, None]
        self.values.index_add_(0, rows, gradients, alpha=-self.lr)
        with _lock:
            self.applied += len(rows)


# RPC calls functions by name, so a server's state has to be found from the module.
_shard: list[Shard] = []
_lock = threading.Lock()


def _open(spec: dict[str, Any]) -> None:
    with _lock:
        if not _shard:
            _shard.append(Shard(spec))


def _pull(rows: torch.Tensor) -> torch.Tensor:
    return _shard[0].values.index_select(0, rows)


def _push(rows: torch.Tensor, gradients: torch.Tensor) -> None:
    _shard[0].push(rows, gradients)


class Part(NamedTuple):
    """The rows of one batch that one server holds."""

    server: str
    lines: torch.Tensor
    rows: torch.Tensor
    values: torch.futures.Future[torch.Tensor]


class Client:
    """The store that the native benchmark loop drives."""

    def __init__(self, address: str, index: int, spec: str) -> None:
        self.servers = _join(address, worker=index)
        self.dim = json.loads(spec)["dim"]
        for server in self.servers:
            rpc.rpc_sync(server, _open, (json.loads(spec),))
        self.prefetched: deque[list[Part]] = deque()
        self.current: list[Part] = []
        self.pushes: deque[torch.futures.Future[None]] = deque()
        self.values = torch.empty(0, self.dim)
        self.counters = {"rows_pulled": 0, "rows_pushed": 0}

    def prefetch(self, ids: npt.NDArray[np.uint64]) -> None:
        """Splits the distinct ids by server, and asks each for its rows."""
        owners = ((ids >> 32) * len(self.servers) >> 32).astype(np.uint8)
        order = np.argsort(owners, kind="stable")
        sizes = np.bincount(owners, minlength=len(self.servers))
        parts = []
        for server, lines in zip(self.servers, np.split(order, np.cumsum(sizes[:-1])), strict=True):
            rows = torch.from_numpy((ids[lines] & (ROWS_ON_A_SERVER - 1)).astype(np.int64))
            parts.append(Part(server, torch.from_numpy(lines), rows, rpc.rpc_async(server, _pull, (rows,))))
        self.prefetched.append(parts)
        self.counters["rows_pulled"] += len(ids)

    def lookup(self, ids: npt.NDArray[np.uint64]) -> npt.NDArray[np.float32]:
        """The oldest prefetched batch's rows, which are those of `ids`."""
        if not self.prefetched:
            self.prefetch(ids)
        self.current = self.prefetched.popleft()
        if len(self.values) < len(ids):
            self.values = torch.empty(len(ids), self.dim)
        # NumPy moves whole rows at once, which is several times faster than index_copy_.
        values = self.values.numpy()[: len(ids)]
        whole_rows = values.view(f"V{4 * self.dim}").ravel()
        for part in self.current:
            whole_rows.put(part.lines.numpy(), part.values.wait().numpy().view(whole_rows.dtype))
        return values.ravel()

    def update(self, gradients: npt.NDArray[np.float32]) -> None:
        """Sends the last lookup's gradients. `gradients` is lent for this call only."""
        lines = torch.from_numpy(gradients).view(-1, self.dim)
        for part in self.current:
            self.pushes.append(
                rpc.rpc_async(part.server, _push, (part.rows, lines.index_select(0, part.lines)))
            )
        self.counters["rows_pushed"] += len(lines)
        while len(self.pushes) > STEPS_OF_PUSHES_IN_FLIGHT * len(self.servers):
            self.pushes.popleft().wait()

    def flush(self) -> None:
        """Waits until every push has been applied."""
        while self.pushes:
            self.pushes.popleft().wait()


def _join(address: str, *, server: int | None = None, worker: int = 0) -> list[str]:
    """Joins the RPC group at HOST:PORT/SERVERS/WORKERS, and returns the servers' names."""
    host, servers, workers = address.split("/")
    rank = int(servers) + worker if server is None else server
    # TCP only: shared memory would go around the links that are measured.
    options = rpc.TensorPipeRpcBackendOptions(
        init_method=f"tcp://{host}", rpc_timeout=300, _transports=["uv"], _channels=["basic"]
    )
    torch.set_num_threads(1)
    rpc.init_rpc(  # type: ignore[no-untyped-call]
        f"rank{rank}", rank=rank, world_size=int(servers) + int(workers), rpc_backend_options=options
    )
    return [f"rank{rank}" for rank in range(int(servers))]


def main(role: str, address: str, index: str = "0") -> None:
    """Runs as ``server ADDRESS INDEX`` until standard input ends, or as ``worker COLLECTOR``."""
    if role == "server":
        print("ready", address, flush=True)
        _join(address, server=int(index))
        sys.stdin.read()
        print(_shard[0].applied, file=sys.stderr, flush=True)
    else:
        _native.run_worker(address, Client)
    # A graceful shutdown would wait for every process in the group.
    os._exit(0)


if __name__ == "__main__":
    main(*sys.argv[1:])
