"""The scripts in benchmarks/: the rival is exact, the scoreboard runs, and its checks can fail."""

import csv
import os
import subprocess
import sys
from contextlib import nullcontext
from pathlib import Path

import ddp_job
import gpu_pace
import many_tables
import pytest
import quality
import torch
import torch.distributed as dist
from ddp_job import Contender
from models import Bags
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
    table = kind.from_pretrained(torch.tensor(job.weights()[0]), freeze=False)
    torch.manual_seed(job.seed)
    model = ddp_job.MODELS[job.model](
        Bags(table) if kind is nn.EmbeddingBag else table, job.dim, ids.shape[2]
    )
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


@pytest.mark.parametrize(
    ("workload", "model"), [("clicks", "deepfm"), ("longtail", "deepfm"), ("histories", "attention")]
)
def test_embank_runs_the_same_job_as_its_rivals(tmp_path, workload, model):
    job = small_job(tmp_path, workload, hosts=1, ranks=3, model=model)  # One host is exact.
    expected = plain_pytorch(job)
    with Cluster(tmp_path / "cluster", servers=2, shards=2) as cluster:
        [logits] = logits_of(job, [Contender("embank")], cluster.address)
    assert (logits - expected).norm() < 1e-4 * expected.norm()


def plain_pytorch_on_many_tables(job):
    """The same with a table of its own for each field, and ragged bags."""
    ids, numbers, labels = (
        torch.tensor(job.load(name)).transpose(0, 1).flatten(1, 2) for name in ("ids", "numbers", "labels")
    )
    weights = dict(zip(job.widths, map(torch.tensor, job.weights()), strict=True))
    squares = {width: torch.zeros(len(it.requires_grad_()), 1) for width, it in weights.items()}

    def pool(step):
        tables, pooled = torch.tensor(many_tables.table_of(ids[step].numpy())), []
        for table, width in enumerate(many_tables.WIDTHS):
            samples, places = (tables == table).nonzero().T
            rows = nn.functional.embedding(numbers[step, samples, places], weights[width], sparse=True)
            pooled.append(torch.zeros(len(tables), width).index_add(0, samples, rows))
        return torch.cat(pooled, dim=1)

    torch.manual_seed(job.seed)
    model = many_tables.WideAndDeep(pool, None, None)
    dense = torch.optim.Adam(model.parameters(), ddp_job.DENSE_LR)
    for step in range(job.steps):
        model.zero_grad()
        nn.functional.binary_cross_entropy_with_logits(model(None, step), labels[step]).backward()
        dense.step()
        for width, table in weights.items():
            gradient, table.grad = table.grad.to_dense(), None
            squares[width] += gradient.square().mean(1, keepdim=True)
            table.data -= job.lr * gradient / (squares[width].sqrt() + ddp_job.EPS)
    with torch.no_grad():
        return torch.stack([model(None, step) for step in range(job.steps, len(ids))])


def test_all_contenders_train_many_tables_as_plain_pytorch_does(tmp_path):
    job = small_job(tmp_path, "ragged", hosts=2, ranks=2, model="wide-and-deep", lr=0.002)
    expected = plain_pytorch_on_many_tables(job)
    contenders = [
        Contender("all-to-all", hops=1),
        Contender("all-to-all", hops=2),
        Contender("embank", slack=0),
    ]
    with Cluster(tmp_path / "cluster", servers=2, shards=2) as cluster:
        for logits in logits_of(job, contenders, cluster.address):
            assert (logits - expected).norm() < 1e-4 * expected.norm()


def test_the_model_at_a_gpus_pace_has_the_gradient_of_its_logits():
    rows, directions = torch.randn(3, 4, 2, dtype=torch.float64), torch.randn(4, 2, dtype=torch.float64)
    logits = gpu_pace.Paced.apply(rows.requires_grad_(), directions, torch.empty_like(rows))
    plain = rows.sum(1).square().sum(1) / 2 + (rows * directions).sum((1, 2))
    ours, theirs = (torch.autograd.grad(it.sin().sum(), rows) for it in (logits, plain))
    torch.testing.assert_close((logits, ours), (plain, theirs))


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


@pytest.mark.parametrize(
    ("case", "column"),
    [
        ("cost --shape 2 4 3 10 200 --mixed --seconds=0.1", "cache_cpu_ms"),
        ("thread modules-26 --batch=4 --prefetch=2", "alone_ms"),
        ("ordinary attention accumulated --batch=16 --steps=2 --threads=1 --rules=adagrad", "ratio"),
        ("waits quick-clicks --flags=--batch=16", "wait_p50_ms"),
    ],
)
def test_a_case_passes_its_own_checks_and_saves_its_figures(tmp_path, case, column):
    command = [sys.executable, ROOT / "benchmarks", *case.split()]
    subprocess.run(command, check=True, env=os.environ | {"BENCH_RESULTS": str(tmp_path)})
    rows = list(csv.DictReader((tmp_path / f"{case.split()[0]}.csv").read_text().splitlines()))
    assert rows and all(float(it[column]) > 0 for it in rows)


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
                    ddp_job.check_exactly_once(client, [table], batches)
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
