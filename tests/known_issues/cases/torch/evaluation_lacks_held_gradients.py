"""Evaluation on several hosts lacks the gradients that their caches hold, and nothing says so.

Cause: it reads the servers. One rank may evaluate alone, and a drain needs all of them.

Right: an evaluation after the last step equals one after a drain. `--control` drains before both.
Exits with 1 while the bug exists, 0 once it is gone, and 2 if it could not tell.
"""

import sys
import tempfile
import traceback
from pathlib import Path

import torch
import torch.distributed as dist

import embank
import embank.torch


def train(rank: int, address: str, folder: Path) -> None:
    dist.init_process_group("gloo", init_method=f"file://{folder}/ranks", rank=rank, world_size=2)
    with embank.connect(address, cache=embank.CacheConfig(shared=False)) as client:
        model = embank.torch.Embedding(client.table("ads", 4))
        optimizer, ids = embank.torch.Optimizer(model), torch.arange(20)
        assert optimizer.job and optimizer.job.hosts == 2
        for _ in range(300):
            optimizer.zero_grad()
            model(ids).sum().backward()
            optimizer.step()
        if "--control" in sys.argv:
            optimizer.drain()
        before = model.eval()(ids)
        dist.barrier()
        optimizer.drain()
        (folder / f"gap-{rank}").write_text(str((model(ids) - before).abs().max().item()))
    dist.destroy_process_group()


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as folder, embank.local() as cluster:
            torch.multiprocessing.spawn(train, (cluster.address, Path(folder)), nprocs=2)
            gap = max(float(it.read_text()) for it in Path(folder).glob("gap-*"))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(f"{'BUG' if gap else 'OK'}: a drain moved the outputs by up to {gap:g}")
    sys.exit(1 if gap else 0)
