"""The scripts in benchmarks/: the rival is exact, the scoreboard runs, and its checks can fail."""

import os
import subprocess
import sys
from contextlib import nullcontext
from pathlib import Path

import ddp_job
import pytest
import quality
import torch
import torch.distributed as dist
from ddp_job import Contender
from models import MODELS, Bags
from torch import nn

import embank
from harness import Cluster
from harness.scoreboard import logits_of, small_job

ROOT = Path(__file__).parents[1]


def plain_pytorch(job):
    """The held-out logits of one process, which trains an ordinary table on the joint batch."""
    ids, labels = (
        torch.tensor(job.load(name)).transpose(0, 1).flatten(1, 2) for name in ("numbers", "labels")
    )
    kind = nn.EmbeddingBag if job.workload == "longtail" else nn.Embedding
    table = kind.from_pretrained(torch.tensor(job.load("weights")), freeze=False)
    torch.manual_seed(job.seed)
    model = MODELS[job.model](Bags(table) if kind is nn.EmbeddingBag else table, job.dim, ids.shape[2])
    dense = torch.optim.Adam([it for it in model.parameters() if it is not table.weight], ddp_job.DENSE_LR)
    numbers, squares = torch.zeros(ids.shape[1], ddp_job.NUMBERS), torch.zeros(len(table.weight), 1)
    for step in range(job.steps):
        model.zero_grad()
        nn.functional.binary_cross_entropy_with_logits(model(numbers, ids[step]), labels[step]).backward()
        dense.step()
        squares += table.weight.grad.square().mean(1, keepdim=True)
        table.weight.data -= job.lr * table.weight.grad / (squares.sqrt() + ddp_job.EPS)
    with torch.no_grad():
        return torch.stack([model(numbers, batch) for batch in ids[job.steps :]])


@pytest.mark.parametrize(("workload", "hosts", "ranks"), [("clicks", 3, 2), ("longtail", 2, 3)])
def test_all_to_all_trains_as_plain_pytorch_does(tmp_path, workload, hosts, ranks):
    job = small_job(tmp_path, workload, hosts, ranks)
    expected = plain_pytorch(job)
    contenders = [Contender("all-to-all", wire, hops) for wire in ("f32", "int8") for hops in (1, 2)]
    errors = [(it - expected).norm() / expected.norm() for it in logits_of(job, contenders)]
    assert max(errors[:2]) < 1e-4, errors
    assert min(errors[2:]) > 1e-4 and max(errors[2:]) < 0.02, errors


@pytest.mark.parametrize("workload", ["clicks", "longtail"])
def test_embank_runs_the_same_job_as_its_rivals(tmp_path, workload):
    job = small_job(tmp_path, workload, hosts=1, ranks=3)  # One host is exact.
    expected = plain_pytorch(job)
    with Cluster(tmp_path / "cluster", servers=2, shards=2) as cluster:
        [logits] = logits_of(job, [Contender("embank")], cluster.address)
    assert (logits - expected).norm() < 1e-4 * expected.norm()


def test_the_scoreboard_prints_a_line_for_each_layout(tmp_path):
    command = [sys.executable, ROOT / "benchmarks", "scoreboard", "slow-servers", "equal-1000"]
    command += [
        "--hosts=2",
        "--ranks=2",
        "--servers=2",
        "--steps=6",
        "--batch=64",
        "--dim=8",
        "--heldout=1024",
    ]
    output = subprocess.check_output(command, text=True, env=os.environ | {"BENCH_RESULTS": str(tmp_path)})
    header, _, *rows = (line.strip("| ").split(" | ") for line in output.splitlines()[-4:])
    assert [row[0] for row in rows] == ["slow-servers", "equal-1000"]
    for row in rows:
        cells = dict(zip(header, row, strict=True))
        assert all(float(cells[it]) > 0 for it in ("Over free", "Over all-to-all", "Bytes a sample"))
        assert all(abs(float(cells[it].rstrip("%"))) < 2 for it in ("Loss", "Its loss"))


def test_the_serving_case_runs_to_its_end(tmp_path):
    command = [sys.executable, ROOT / "benchmarks", "serving", "--rows=50000", "--hosts=2", "--rounds=1"]
    # Its exit status judges speed. It saves a row only if the reader ended with the cluster's rows.
    subprocess.run([*command, "--every=0.5"], env=os.environ | {"BENCH_RESULTS": str(tmp_path)})
    assert "speed_kept" in (tmp_path / "serving.csv").read_text()


def test_the_scoreboard_notices_a_lost_update_and_a_repeated_one():
    batches = [torch.tensor([[1, 2], [2, 3]]), torch.tensor([[3, 3], [3, 3]])]
    dist.init_process_group("gloo", store=dist.HashStore(), rank=0, world_size=1)
    try:
        with embank.local() as client:
            table = client.table("t", dim=1)
            for ids, complaint in ([1, 2, 3], "applied 3"), ([3], None), ([3], "applied 5"):
                table.update(ids, [[1.0]] * len(ids))
                table.flush()
                with pytest.raises(AssertionError, match=complaint) if complaint else nullcontext():
                    ddp_job.check_exactly_once(client, table, batches)
    finally:
        dist.destroy_process_group()


@pytest.mark.parametrize(
    ("rises_percent", "saving", "verdict"),
    [
        ([0.03, 0.04, 0.05], 1.2, "passed"),
        ([0.05, 0.06, 0.07], 1.2, "FAILED"),  # By its mean.
        ([0.00, 0.04, 0.08], 1.2, "FAILED"),  # By its upper limit, which is 0.107%.
        ([0.00], 1.2, "FAILED"),
        ([0.00, 0.00, float("inf")], 1.2, "FAILED"),
        ([0.03, 0.04, 0.05], 1.0, "SAVES UNDER 1.1"),
    ],
)
def test_the_gate_judges_the_mean_its_upper_limit_and_the_saving(rises_percent, saving, verdict):
    line = quality.Line("line", "shop", hosts=8, batch=512, lr=0.04, min_saving=1.1)
    rises = tuple(it / 100 for it in rises_percent)
    assert quality.Outcome(line, None, line.lr, rises, (saving,)).verdict() == verdict


@pytest.mark.parametrize("best", [0.01, 0.04, 0.32])
def test_the_gate_finds_the_best_rate_on_either_side(best):
    assert quality.best_rate(0.04, lambda rate: abs(rate - best)) == best
