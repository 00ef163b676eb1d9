"""A rank that has run out of data still hears of the loss of its last update."""

import os
import time
from contextlib import suppress

import pytest
import torch
import torch.distributed as dist
from ranks import spawn
from torch import nn
from torch.distributed.algorithms.join import Join

import embank
import embank.torch

STEPS = 4


class Model(nn.Module):
    def __init__(self, client):
        super().__init__()
        self.tables = nn.ModuleList(embank.torch.Embedding(client.table(it)) for it in "ab")
        self.bias = nn.Parameter(torch.zeros(1))

    def forward(self, rank):
        return self.tables[rank](torch.tensor([7])).sum() + self.bias.sum()


def lose_the_last_update(rank, address, folder):
    os.environ["GLOO_SOCKET_IFNAME"] = "lo"
    dist.init_process_group("gloo", f"file://{folder}/store", rank=rank, world_size=2)
    client = embank.connect(address, cache=embank.CacheConfig(shared=False))
    parallel = nn.parallel.DistributedDataParallel(model := Model(client), find_unused_parameters=True)
    optimizer = embank.torch.Optimizer(model)

    def train():
        with Join([parallel, optimizer]):
            for step in range(STEPS + 1 - rank):
                optimizer.zero_grad()
                parallel(rank).backward()
                if (rank, step) == (1, STEPS - 1):
                    with embank.connect(address) as other:
                        other.drop_table("b")
                optimizer.step()
            time.sleep(1 - rank)  # Meanwhile the other rank's thread takes empty steps.

    if rank:
        with pytest.raises(embank.UpdatesLost):
            train()
    else:
        with suppress(embank.Error):
            train()
    with suppress(embank.Error):
        client.close()


def test_it_is_told_by_the_end_of_the_block(client, tmp_path):
    for name in "ab":
        client.table(name, 1)
    spawn(lose_the_last_update, (client.address, tmp_path), 2)
