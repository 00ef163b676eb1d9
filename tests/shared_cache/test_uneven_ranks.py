"""Ranks that leave things out, or add some, stall nobody. Their steps are exact, or else they are told."""

import subprocess
import sys
import uuid

import numpy as np
import torch
import uneven_job
from torch import nn
from uneven_job import EXACT, INEXACT, RANKS, ROWS, RULE, STEPS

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
    for step in range(STEPS):
        for rank in ranks:
            model.bags.requires_grad_(not case.has("no_step", rank, step))
            (uneven_job.loss_of(model, case, rank, step) / len(ranks)).backward()
        for bag in model.bags:
            bag.weight.grad = bag.weight.grad.coalesce()
        for optimizer in optimizers:
            optimizer.step()
            optimizer.zero_grad()
    return [bag.weight.detach().numpy() for bag in model.bags]


def run_job(cluster, folder) -> dict[str, tuple[float, list[dict]]]:
    """For each case: how far its tables ended from one process's, and what each rank saw."""
    name, errors = f"t{uuid.uuid4().hex}", {}
    torchrun = [sys.executable, "-m", "torch.distributed.run", "--standalone", f"--nproc-per-node={RANKS}"]
    with embank.connect(cluster.address) as client:
        expected = []
        for key, case in (EXACT | INEXACT).items():
            for ranks in case.groups:
                tables = uneven_job.open_tables(client, f"{name}-{key}", ranks)
                expected += zip([key] * 2, tables, train_in_one_process(tables, case, ranks), strict=True)
        job = [uneven_job.__file__, cluster.address, name, folder]
        subprocess.run(torchrun + job, check=True, timeout=6 * PATIENCE_S)
        for key, table, weights in expected:
            errors[key] = max(errors.get(key, 0), np.abs(table.read(np.arange(ROWS))[0] - weights).max())
    results = [torch.load(folder / f"result-{rank}") for rank in range(RANKS)]
    return {key: (error, [it[key] for it in results]) for key, error in errors.items()}


def test_every_case_is_exact_or_reported_and_none_stalls(cluster, tmp_path):
    """It is one test, because starting the ranks takes far longer than the cases do."""
    found = {
        key: {
            "exact": bool(error < 1e-4),
            "stalled": any(it["overdue"] for it in ranks),
            "counted": any(it["inexact"] for it in ranks),
            "warned": sum(it["warned"] for it in ranks),
        }
        for key, (error, ranks) in run_job(cluster, tmp_path).items()
    }
    exact = {"exact": True, "stalled": False, "counted": False, "warned": 0}
    reported = {"exact": False, "stalled": False, "counted": True, "warned": RANKS}
    assert found == dict.fromkeys(EXACT, exact) | dict.fromkeys(INEXACT, reported)
