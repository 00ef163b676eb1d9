"""A loader's worker inherits its rank's garbage, and must not free the process groups in it."""

import gc
import multiprocessing
import os

import torch.distributed as dist
from ranks import spawn

import embank
from embank.torch.ranks._exchange import Exchange
from embank.torch.ranks._ranks import Ranks


def fork_beside_a_dropped_group(rank, address, folder):
    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    dist.init_process_group("gloo", f"file://{folder}/store", rank=rank, world_size=2)
    with embank.connect(address) as client:
        gc.disable()
        cycle = [Exchange([client.table("ads")], Ranks(None), in_backward=False)]
        cycle[0].meet("a norm")
        cycle.append(cycle)
        del cycle
        (worker := multiprocessing.get_context("fork").Process(target=gc.collect)).start()
        worker.join(30)
        worker.kill()
        assert worker.exitcode == 0
    dist.barrier()


def test_a_forked_worker_collects_an_earlier_optimizers_garbage(client, tmp_path):
    client.table("ads", 1)
    spawn(fork_beside_a_dropped_group, (client.address, tmp_path), 2)
