"""Runs a function as several ranks, in processes of their own."""

import multiprocessing
import os
import pickle
import threading
import time
from contextlib import suppress
from multiprocessing.reduction import DupFd, ForkingPickler
from pathlib import Path

import numpy as np
import torch
import torch.distributed as dist
import torch.multiprocessing
from fsdp_on_cpu import allow_fsdp_on_cpu


def _interpreter_settings():
    return {name: value for name, value in os.environ.items() if name.startswith("PYTHON")}


_FIRST_SETTINGS = _interpreter_settings()


def spawn(function, args, nprocs):
    """Like `torch.multiprocessing.spawn`, but quicker: it forks a process that has imported PyTorch.

    Forks share its path, warning filters and hash seed, so a test that sets any `PYTHON*` gets no fork.
    """
    if _interpreter_settings() != _FIRST_SETTINGS:
        return torch.multiprocessing.spawn(function, args, nprocs)
    multiprocessing.set_forkserver_preload(
        ["embank.torch", "torch._dynamo", "torch.distributed.fsdp", "pytest"]
    )
    calls = [bytes(ForkingPickler.dumps((function, args))) for _ in range(nprocs)]
    inherited = dict(os.environ), [_Output(1), _Output(2)]
    torch.multiprocessing.start_processes(
        _as_if_spawned, (*inherited, calls), nprocs, start_method="forkserver"
    )


class _Output(int):
    """A file descriptor that is passed to each new process, so that pytest captures what it prints."""

    def __reduce__(self):
        return _inherit, (DupFd(int(self)), int(self))


def _inherit(passed, number):
    os.dup2(passed.detach(), number)


def _as_if_spawned(rank, environment, _outputs, calls):
    os.environ.clear()
    os.environ.update(environment)
    torch.seed()
    np.random.seed()
    # A table connects as it is unpickled, and reads the environment then.
    function, args = pickle.loads(calls[rank])
    function(rank, *args)


def on_ranks(ranks, function, table, folder, *, may_use_nccl=False):
    """Runs `function(table, rank)` in new processes, and returns what each returned.

    If they `may_use_nccl`, they do so under `make test-cuda`.
    """
    backend = "nccl" if may_use_nccl and os.environ.get("TEST_DEVICE") == "cuda" else "gloo"
    spawn(_run_rank, (ranks, function, table, folder, backend), nprocs=ranks)
    (folder / "store").unlink(missing_ok=True)
    return [torch.load(folder / f"result-{rank}") for rank in range(ranks)]


def own_device():
    return torch.device("cuda" if dist.get_backend() == "nccl" else "cpu")


def _take_a_gpu(rank, ranks):
    if torch.cuda.device_count() < ranks:  # NCCL gives two ranks one GPU only if they pass for two machines.
        os.environ.update(NCCL_HOSTID=f"rank-{rank}", NCCL_SOCKET_IFNAME="lo", NCCL_IB_DISABLE="1")
    torch.cuda.set_device(rank % torch.cuda.device_count())


def _run_rank(rank, ranks, function, table, folder, backend):
    torch.set_num_threads(1)
    allow_fsdp_on_cpu()
    if backend == "nccl":
        _take_a_gpu(rank, ranks)
    dist.init_process_group(backend, f"file://{folder / 'store'}", rank=rank, world_size=ranks)
    with table.client:
        torch.save(function(table, rank), folder / f"result-{rank}")
    dist.barrier()
    _let_other_threads_finish()
    dist.destroy_process_group()


def _let_other_threads_finish():
    """A thread of gloo's frees a collective's tensors after the call has returned, and needs the GIL for it.

    If it is so late that Python is exiting, it aborts the process. Destroying the group can hang.
    """
    deadline, quiet = time.monotonic() + 30, 0
    while quiet < 2 and time.monotonic() < deadline:
        time.sleep(0.005)
        quiet = 0 if _is_another_thread_runnable() else quiet + 1


def _is_another_thread_runnable():
    for task in Path("/proc/self/task").iterdir():
        with suppress(OSError):  # It has ended.
            state = (task / "stat").read_text().rpartition(")")[2].split()[0]
            if state == "R" and int(task.name) != threading.get_native_id():
                return True
    return False
