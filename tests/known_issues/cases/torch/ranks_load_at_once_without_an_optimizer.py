"""Two ranks of one host load the same state dict at once, and one gets `UpdatesLost` though the rows are right.

It takes ranks that have trained together and then dropped their optimizer, so they still share a cache and no
longer take turns. The later load overtakes the earlier one, whose write is refused.
Cause: a push does not say whose updates it holds, so every trainer of the host is told of that refusal
(crates/cache/src/group/tables.rs).
Right: both loads return.
"""

import sys
import tempfile
import traceback
from copy import deepcopy
from pathlib import Path

import torch
import torch.distributed as dist

import embank
import embank.torch
from embank import _generations


def make(client):
    model = torch.nn.Sequential(torch.nn.Embedding(8, 4))
    return embank.torch.convert(model, client, optimizer=embank.Adagrad(0.1), if_exists="keep")


def in_this_order(rank):
    """Rank 1 begins its load just before rank 0 writes, and goes on once that write has been refused."""
    write, overwrite = _generations._write, embank.Table.overwrite

    def late_overwrite(*args):
        embank.Table.overwrite = overwrite
        dist.barrier()
        dist.barrier()
        try:
            overwrite(*args)
        finally:
            dist.barrier()

    def late_write(*args):
        _generations._write = write
        dist.barrier()
        dist.barrier()
        return write(*args)

    if rank == 0:
        embank.Table.overwrite = late_overwrite
    else:
        _generations._write = late_write
        dist.barrier()


def run_rank(rank, address, folder):
    dist.init_process_group("gloo", init_method=f"file://{folder}/store", rank=rank, world_size=2)
    model = make(client := embank.connect(address))
    first, optimizer = deepcopy(model.state_dict()), embank.torch.Optimizer(model)
    model(torch.arange(8)).sum().backward()
    optimizer.step()
    optimizer.drain()
    model, optimizer = make(client), None
    in_this_order(rank)
    try:
        with embank.torch.replace_current_rows():
            model.load_state_dict(first)
    except embank.UpdatesLost:
        Path(folder, "lost").touch()
        raise


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder, embank.local() as operator:
        try:
            make(operator)
            torch.multiprocessing.spawn(run_rank, (operator.address, folder), 2)
            status = 0
        except Exception:
            traceback.print_exc()
            status = 1 if Path(folder, "lost").exists() else 2
    sys.exit(status)
