"""Runs a function as several ranks, in processes of their own."""

import threading
import time
from contextlib import suppress
from pathlib import Path

import torch
import torch.distributed as dist
import torch.multiprocessing
from fsdp_on_cpu import allow_fsdp_on_cpu


def on_ranks(ranks, function, table, folder):
    """Runs `function(table, rank)` in new processes, and returns what each returned."""
    torch.multiprocessing.spawn(_run_rank, (ranks, function, table, folder), nprocs=ranks)
    (folder / "store").unlink(missing_ok=True)
    return [torch.load(folder / f"result-{rank}") for rank in range(ranks)]


def _run_rank(rank, ranks, function, table, folder):
    torch.set_num_threads(1)
    allow_fsdp_on_cpu()
    dist.init_process_group("gloo", f"file://{folder / 'store'}", rank=rank, world_size=ranks)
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
