"""Ranks that leave things out, or add some, stall nobody. Their steps are exact."""

import subprocess
import sys

import numpy as np
import pytest
import torch
import uneven_job
from torch import nn
from uneven_job import CASES, RANKS, ROWS, RULE, STEPS

import embank
from harness.process import PATIENCE_S
from twin.plain import plain_optimizer


def train_in_one_process(tables: list[embank.Table], case: uneven_job.Case, ranks: tuple[int, ...]):
    """Returns each table's weights, starting from those that it has now."""
    weights = [torch.from_numpy(table.read(np.arange(ROWS))[0]) for table in tables]
    model = uneven_job.Model(
        [nn.EmbeddingBag.from_pretrained(it, freeze=False, sparse=True) for it in weights]
    )
    optimizers = [plain_optimizer(bag.weight, RULE) for bag in model.bags]
    optimizers.append(torch.optim.SGD(model.head.parameters(), lr=0.1))
    is_wrapped = case.wrapper != "none"
    model.head.requires_grad_(is_wrapped)
    for step in range(STEPS):
        overflown = [rank for rank in ranks if case.has("overflows", rank, step)]
        if overflown and is_wrapped:
            continue
        for rank in ranks:
            if rank not in overflown and not case.has("has_no_data", rank, step):
                model.bags.requires_grad_(not case.has("drops", rank, step))
                (uneven_job.loss_of(model, case, rank, step) * case.passes / len(ranks)).backward()
        for bag in model.bags:
            bag.weight.grad = bag.weight.grad.coalesce()
        for optimizer in optimizers:
            optimizer.step()
            optimizer.zero_grad()
    return [bag.weight.detach().numpy() for bag in model.bags]


@pytest.mark.parametrize("hosts", [1, 2])
def test_every_case_is_exact_and_none_stalls(cluster, name, hosts):
    """It is one test, because starting the ranks takes far longer than the cases do. A stall raises."""
    torchrun = [sys.executable, "-m", "torch.distributed.run", "--standalone", f"--nproc-per-node={RANKS}"]
    staleness = embank.Staleness(slack=0) if hosts > 1 else None
    with embank.connect(cluster.address) as client:
        expected = []
        for key, case in CASES.items():
            for ranks in case.groups:
                tables = uneven_job.open_tables(client, f"{name}-{key}", ranks, staleness=staleness)
                expected += zip(tables, train_in_one_process(tables, case, ranks), strict=True)
        job = [uneven_job.__file__, cluster.address, name, str(hosts)]
        subprocess.run(torchrun + job, check=True, timeout=6 * PATIENCE_S)
        errors = {it.name: np.abs(it.read(np.arange(ROWS))[0] - weights).max() for it, weights in expected}
    assert not {table: error for table, error in errors.items() if not error < 1e-4}
