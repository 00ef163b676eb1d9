"""The ranks of `torchrun` share their host's cache, and train as one process would on their joint batch."""

import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import torch
import torchrun_job
from torch import nn

import embank
from harness import wait_until
from harness.process import PATIENCE_S, is_running
from twin.plain import plain_optimizer

PLANTED = Path(__file__).parents[2] / "target" / "planted"
ALL_ROWS = np.arange(torchrun_job.ROWS)


def train_in_one_process(weights: list[torch.Tensor]) -> tuple[torchrun_job.Model, np.ndarray, int]:
    """Returns the model, how many steps have updated each row, and how many updates the ranks have made."""
    model = torchrun_job.Model(
        [nn.EmbeddingBag.from_pretrained(it, freeze=False, sparse=True) for it in weights]
    )
    rules = zip(model.bags, torchrun_job.RULES.values(), strict=True)
    optimizers = [plain_optimizer(bag.weight, rule) for bag, rule in rules]
    optimizers.append(torch.optim.SGD(model.head.parameters(), lr=0.1))
    batches, versions = (
        [torchrun_job.batches(rank) for rank in range(torchrun_job.RANKS)],
        np.zeros(torchrun_job.ROWS, int),
    )
    updates = 0
    for step in range(torchrun_job.STEPS):
        for rank, theirs in enumerate(batches):
            is_skipped = torchrun_job.SKIPS.get(step) == rank
            model.bags.requires_grad_(not is_skipped)
            passes = [batch[2:] for batch in theirs if batch[0] == step]
            for ids, targets in passes:
                (nn.functional.mse_loss(model(ids), targets) / torchrun_job.RANKS).backward()
            updates += 0 if is_skipped else len(torch.cat([ids for ids, _ in passes]).unique())
        for bag in model.bags:
            bag.weight.grad = bag.weight.grad.coalesce()
        versions[model.bags[0].weight.grad.indices()[0]] += 1
        for optimizer in optimizers:
            optimizer.step()
            optimizer.zero_grad()
    return model, versions, updates


@pytest.fixture
def client(cluster):
    with embank.connect(cluster.address) as client:
        yield client


def check_job(client, name, folder, depth, hosts, **environment) -> None:
    tables = torchrun_job.open_tables(
        client, name, staleness=embank.Staleness(slack=0) if hosts > 1 else None
    )
    weights = [torch.from_numpy(table.read(ALL_ROWS)[0]) for table in tables]
    model, versions, updates = train_in_one_process(weights)
    torchrun = [
        sys.executable,
        "-m",
        "torch.distributed.run",
        "--standalone",
        f"--nproc-per-node={torchrun_job.RANKS}",
    ]
    job = [torchrun_job.__file__, client.address, name, folder, str(depth), str(hosts)]
    subprocess.run(torchrun + job, env=os.environ | environment, check=True, timeout=4 * PATIENCE_S)

    results = [torch.load(folder / f"result-{rank}") for rank in range(torchrun_job.RANKS)]
    agent = results[0]["agent"]
    assert [it["agent"] for it in results] == [agent] * 3 + [agent if hosts == 1 else None]
    assert {it["hosts"] for it in results} == {hosts}
    wait_until(lambda: not is_running(agent), "the agent exits")
    for table, bag in zip(tables, model.bags, strict=True):
        values, found = table.read(ALL_ROWS)
        np.testing.assert_allclose(values, bag.weight.detach(), atol=1e-4, err_msg=f"inexact: {table.name}")
        assert (found == versions).all()
        assert client.table_stats(table.name)[1] == updates
    np.testing.assert_allclose(results[0]["head"].detach(), model.head.weight.detach(), atol=1e-4)


@pytest.mark.parametrize(("depth", "hosts"), [(0, 1), (1, 1), (2, 1), (2, 2)])
def test_four_ranks_match_one_process_under_every_optimizer(client, name, tmp_path, depth, hosts):
    check_job(client, name, tmp_path, depth, hosts)


@pytest.mark.parametrize("bug", ["joint-step-drops-gradient", "lookup-overtakes-step"])
def test_that_catches_a_planted_bug(client, name, tmp_path, bug):
    assert PLANTED.exists(), "run `make planted` first"
    with pytest.raises(AssertionError, match="inexact"):
        check_job(client, name, tmp_path, 1, 1, PYTHONPATH=str(PLANTED), EMBANK_PLANTED=bug)
