"""A job for `torchrun`, which leaves what each rank saw in the folder given.

It trains one table under each optimizer. Ranks sleep before `step()`, drop gradients, and accumulate them.
On one host nothing is set up. To play two hosts, the last rank names a cache of its own, and `slack` is 0.
"""

import contextlib
import sys
import time
from pathlib import Path

import torch
import torch.distributed as dist
from torch import nn

import embank
import embank.torch

RANKS, ROWS, DIM, STEPS = 4, 300, 8, 40
RULES = {
    "sgd": embank.Sgd(0.5),
    "adagrad": embank.Adagrad(0.1, initial_accumulator=0.001),
    "rowwise": embank.RowwiseAdagrad(0.1),
    "adam": embank.Adam(0.02, eps=1e-4),
}
# By step: the rank that sleeps before it hands over, and the rank that drops its rows' gradient.
SLEEPS = {0: 3, 5: 1, 11: 0, 12: 2, 24: 1, STEPS - 1: 2}
SKIPS = {8: 2, 11: 3, 17: 0, 18: 0, STEPS - 1: 1}
# These steps are made of two backward passes, the first under `no_sync`.
ACCUMULATES = {20, 21, 30}
# In these steps every rank evaluates the model between `backward()` and `step()`.
EVALUATES = {3, 22}


class Model(nn.Module):
    def __init__(self, bags: list[nn.Module]) -> None:
        super().__init__()
        torch.manual_seed(1)
        self.bags, self.head = nn.ModuleList(bags), nn.Linear(DIM * len(bags), 1)

    def forward(self, ids: torch.Tensor) -> torch.Tensor:
        return self.head(torch.cat([bag(ids) for bag in self.bags], dim=1).tanh())


def batches(rank: int) -> list[tuple[int, bool, torch.Tensor, torch.Tensor]]:
    """For each backward pass: its step, whether it is that step's last, its ids and its targets."""
    random = torch.Generator().manual_seed(rank)
    passes = [
        (step, it) for step in range(STEPS) for it in ([False, True] if step in ACCUMULATES else [True])
    ]
    return [
        (*it, (torch.rand(8, 3, generator=random) ** 3 * ROWS).long(), torch.randn(8, 1, generator=random))
        for it in passes
    ]


def open_tables(client: embank.Client, name: str, **options) -> list[embank.Table]:
    options |= {"dim": DIM, "init": embank.Normal(0, 0.5, seed=0)}
    return [client.table(f"{name}-{key}", optimizer=rule, **options) for key, rule in RULES.items()]


def train(client: embank.Client, name: str, depth: int) -> dict:
    rank, tables = dist.get_rank(), open_tables(client, name)
    model = nn.parallel.DistributedDataParallel(Model([embank.torch.EmbeddingBag(it) for it in tables]))
    dense, sparse = torch.optim.SGD(model.parameters(), lr=0.1), embank.torch.Optimizer(model)
    inputs = {bag: lambda batch: batch[2] for bag in model.module.bags}
    for step, is_last, ids, targets in embank.torch.prefetch(batches(rank), inputs, depth=depth):
        with contextlib.nullcontext() if is_last else model.no_sync():
            nn.functional.mse_loss(model(ids), targets).backward()
        if not is_last:
            continue
        time.sleep(0.5 if SLEEPS.get(step) == rank else 0)
        if step in EVALUATES:
            with torch.no_grad():
                model.module(ids)
        dense.step()
        if SKIPS.get(step) == rank:
            sparse.zero_grad()
        sparse.step()
        dense.zero_grad()
    sparse.drain()
    agent = tables[0].stats().agent
    return {"head": model.module.head.weight, "agent": agent and agent.pid, "hosts": sparse.job.hosts}


if __name__ == "__main__":
    address, name, folder, depth, hosts = sys.argv[1:]
    torch.set_num_threads(1)
    dist.init_process_group("gloo")
    is_apart = int(hosts) == 2 and dist.get_rank() == RANKS - 1
    with embank.connect(address, cache=embank.CacheConfig(shared="apart") if is_apart else None) as client:
        torch.save(train(client, name, int(depth)), Path(folder) / f"result-{dist.get_rank()}")
    dist.destroy_process_group()
