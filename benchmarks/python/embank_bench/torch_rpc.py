"""The peer of ``embank bench --peer torch-rpc``: a parameter server on PyTorch's RPC, made with care.

It has no cache, no replica and no log, but it gets every cheap trick that embank has. Its workers run
embank's own benchmark loop, so batches, deduplication, prefetch and the model are the same on both sides.
Its rows have the same first values, optimizer and 8-bit format, all in native code and outside the GIL.
This module is what lies between its workers (``peer_client.rs``) and its tables (``peer_server.rs``).
"""

from __future__ import annotations

import os
import sys
import threading

import numpy as np
import numpy.typing as npt
import torch
from torch.distributed import rpc
from torch.futures import Future

from embank_bench import _native

# RPC calls functions by name, so a server's state has to be found from the module.
_table: list[_native.PeerTable] = []
_lock = threading.Lock()


def _open(spec: str) -> None:
    with _lock:
        if not _table:
            _table.append(_native.PeerTable(spec))


def _pull(ids: torch.Tensor, wire: str) -> torch.Tensor:
    return torch.from_numpy(_table[0].pull(ids.numpy(), wire))


def _push(ids: torch.Tensor, gradients: torch.Tensor, wire: str) -> None:
    _table[0].push(ids.numpy(), gradients.numpy(), wire)


def _updates() -> int:
    return _table[0].updates()


class Transport:
    """A worker's calls to the servers, which are the first ranks of the RPC group."""

    def __init__(self, address: str, index: int, spec: str) -> None:
        self.servers = _join(address, worker=index)
        for server in range(self.servers):
            rpc.rpc_sync(server, _open, (spec,))

    def pull(self, server: int, ids: npt.NDArray[np.int64], wire: str) -> Future[torch.Tensor]:
        """Asks for rows, which come encoded."""
        future: Future[torch.Tensor] = rpc.rpc_async(server, _pull, (torch.from_numpy(ids), wire))
        return future

    def push(
        self, server: int, ids: npt.NDArray[np.int64], gradients: npt.NDArray[np.uint8], wire: str
    ) -> Future[None]:
        """Sends encoded gradients."""
        future: Future[None] = rpc.rpc_async(
            server, _push, (torch.from_numpy(ids), torch.from_numpy(gradients), wire)
        )
        return future

    def updates(self) -> int:
        """How many updates all the servers have applied."""
        return sum(rpc.rpc_sync(server, _updates) for server in range(self.servers))


def _join(address: str, *, server: int | None = None, worker: int = 0) -> int:
    """Joins the RPC group at HOST:PORT/SERVERS/WORKERS, and returns the number of servers."""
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
    return int(servers)


def _end_with_parent() -> None:
    sys.stdin.read()
    os._exit(0)


def main(role: str, address: str, index: str = "0") -> None:
    """Runs as ``server ADDRESS INDEX`` until standard input ends, or as ``worker COLLECTOR``."""
    if role == "server":
        print("ready", address, flush=True)
        # Joining waits for all workers, and the parent may die first.
        (parent := threading.Thread(target=_end_with_parent, daemon=True)).start()
        _join(address, server=int(index))
        parent.join()
    else:
        _native.run_worker(address, Transport)
    # A graceful shutdown would wait for every process in the group.
    os._exit(0)


if __name__ == "__main__":
    main(*sys.argv[1:])
