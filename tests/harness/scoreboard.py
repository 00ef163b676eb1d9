"""Runs the scoreboard's job at a small size, over loopback."""

import ddp_job
import torch
import torch.distributed as dist


def small_job(folder, workload, hosts, ranks, model="deepfm", lr=0.02):
    sizes = {"steps": 8, "heldout_steps": 2, "batch": 32, "dim": 8}
    job = ddp_job.Job(folder, workload, model, hosts, ranks, **sizes, lr=lr, seed=1, all_reduce="direct-f32")
    ddp_job.prepare(job)
    return job


def logits_of(job, contenders, address=None):
    """Trains with each contender, and returns its held-out logits by step, with all ranks' side by side."""
    torch.multiprocessing.start_processes(_run, (job, contenders, address), job.all_ranks)
    by_rank = [torch.load(job.folder / f"logits-{rank}.pt") for rank in range(job.all_ranks)]
    return [torch.cat(parts, dim=1) for parts in zip(*by_rank, strict=True)]


def _run(rank, job, contenders, address):
    torch.set_num_threads(1)
    dist.init_process_group("gloo", f"file://{job.folder}/ranks", rank=rank, world_size=job.all_ranks)
    torch.save([ddp_job.train(job, it, address)[0] for it in contenders], job.folder / f"logits-{rank}.pt")
    dist.barrier()
