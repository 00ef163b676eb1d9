"""Runs a function as several ranks, in processes of their own."""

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
    dist.destroy_process_group()
