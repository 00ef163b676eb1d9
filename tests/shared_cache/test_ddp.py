"""The ranks of `torchrun` on one host share a cache, and train as one process would on their joint batch."""

import os
import subprocess
import sys
from pathlib import Path

import ddp_job
import numpy as np
import pytest
import torch
from torch import nn

from harness import wait_until
from harness.process import PATIENCE_S, is_running
from twin.plain import plain_optimizer

PLANTED = Path(__file__).parents[2] / "target" / "planted"
ALL_ROWS = np.arange(ddp_job.ROWS)


def train_in_one_process(weights: list[torch.Tensor]) -> tuple[ddp_job.Model, np.ndarray]:
    """Returns the model, and how many ranks' steps have updated each row."""
    model = ddp_job.Model([nn.EmbeddingBag.from_pretrained(it, freeze=False, sparse=True) for it in weights])
    rules = zip(model.bags, ddp_job.RULES.values(), strict=True)
    optimizers = [plain_optimizer(bag.weight, rule) for bag, rule in rules]
    optimizers.append(torch.optim.SGD(model.head.parameters(), lr=0.1))
    batches, versions = [ddp_job.batches(rank) for rank in range(ddp_job.RANKS)], np.zeros(ddp_job.ROWS, int)
    for step in range(ddp_job.STEPS):
        for rank, theirs in enumerate(batches):
            is_skipped = ddp_job.SKIPS.get(step) == rank
            model.bags.requires_grad_(not is_skipped)
            passes = [batch[2:] for batch in theirs if batch[0] == step]
            for ids, targets in passes:
                (nn.functional.mse_loss(model(ids), targets) / ddp_job.RANKS).backward()
            versions[torch.cat([ids for ids, _ in passes]).unique()] += not is_skipped
        for bag in model.bags:
            bag.weight.grad = bag.weight.grad.coalesce()
        for optimizer in optimizers:
            optimizer.step()
            optimizer.zero_grad()
    return model, versions


def check_job(cluster, connect, name, folder, depth, **environment) -> None:
    tables = ddp_job.open_tables(connect(shared=False), name)
    model, versions = train_in_one_process([torch.from_numpy(table.read(ALL_ROWS)[0]) for table in tables])
    torchrun = [
        sys.executable,
        "-m",
        "torch.distributed.run",
        "--standalone",
        f"--nproc-per-node={ddp_job.RANKS}",
    ]
    job = [ddp_job.__file__, cluster.address, name, folder, str(depth)]
    subprocess.run(torchrun + job, env=os.environ | environment, check=True, timeout=4 * PATIENCE_S)

    results = [torch.load(folder / f"result-{rank}") for rank in range(ddp_job.RANKS)]
    [(agent, overdue)] = {(it["agent"], it["overdue"]) for it in results}
    assert overdue == 0
    wait_until(lambda: not is_running(agent), "the agent exits")
    for table, bag in zip(tables, model.bags, strict=True):
        values, found = table.read(ALL_ROWS)
        assert (found == versions).all()
        np.testing.assert_allclose(values, bag.weight.detach(), atol=1e-4, err_msg=f"inexact: {table.name}")
    np.testing.assert_allclose(results[0]["head"].detach(), model.head.weight.detach(), atol=1e-4)


@pytest.mark.parametrize("depth", [0, 1, 2])
def test_four_ranks_match_one_process_under_every_optimizer(cluster, connect, name, tmp_path, depth):
    check_job(cluster, connect, name, tmp_path, depth)


@pytest.mark.parametrize("bug", ["joint-step-drops-gradient", "lookup-overtakes-step"])
def test_that_catches_a_planted_bug(cluster, connect, name, tmp_path, bug):
    assert PLANTED.exists(), "run `make planted` first"
    with pytest.raises(AssertionError, match="inexact"):
        check_job(cluster, connect, name, tmp_path, 1, PYTHONPATH=str(PLANTED), EMBANK_PLANTED=bug)
