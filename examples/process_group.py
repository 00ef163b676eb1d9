"""Joins torchrun's process group, in a way that also works after torchrun restarts the job."""

import os
import sys
import time
import traceback
import uuid
from collections.abc import Callable

import torch.distributed as dist


def join(backend: str) -> None:
    """Initialises `torch.distributed`. Without torchrun, this process is the only rank."""
    if not dist.is_torchelastic_launched():
        dist.init_process_group(backend, store=dist.HashStore(), rank=0, world_size=1)
        return
    # torchrun's store outlives a restart, with the dead ranks' addresses in it, and a plain
    # init_process_group() may dial those. So each attempt keeps its keys under a name of its own.
    store, rank, ranks = next(dist.rendezvous("env://"))
    attempt = _name_attempt(store, ranks) if rank == 0 else _learn_attempt(store, rank)
    dist.init_process_group(backend, store=dist.PrefixStore(attempt, store), rank=rank, world_size=ranks)


def run(main: Callable[[], None]) -> None:
    """Calls `main`, and ends the process at once if that fails. It must close its client in a `with` block.

    A rank that waits in Gloo learns of a lost host only when its neighbour has exited. Python takes over a
    second to take PyTorch down, so the news would go round the ranks at that pace.
    """
    status: object
    try:
        return main()
    except SystemExit as error:
        status = error.code or 0
    except Exception:
        status = traceback.format_exc()
    if not isinstance(status, int):
        print(status, file=sys.stderr)
    sys.stdout.flush()
    sys.stderr.flush()
    os._exit(status if isinstance(status, int) else 1)


# The restart count will not do as that name, since each host counts for itself.
def _name_attempt(store: dist.Store, ranks: int) -> str:
    attempt = uuid.uuid4().hex
    while store.add(f"{attempt}/arrived", 0) < ranks - 1:
        for rank in range(1, ranks):
            store.set(f"welcome/{store.get(f'hello/{rank}').decode()}", attempt)
        time.sleep(0.05)
    return attempt


def _learn_attempt(store: dist.Store, rank: int) -> str:
    me = uuid.uuid4().hex
    store.set(f"hello/{rank}", me)
    attempt = store.get(f"welcome/{me}").decode()
    store.add(f"{attempt}/arrived", 1)
    return attempt
