"""Several ranks under DDP, as separate processes on a replicated cluster."""

import pytest
import torch
import torch.distributed as dist
import torch.multiprocessing
from torch import nn
from twins import assert_close, plain_bag, random_ids, versions_of, weight_of

import embank
import embank.torch
from harness import Cluster


@pytest.fixture
def table(tmp_path):
    with (
        Cluster(tmp_path / "cluster", servers=2, shards=4) as cluster,
        embank.connect(cluster.address) as client,
    ):
        yield client.table("ads", dim=8, optimizer=embank.Sgd(0.5), init=embank.Normal(0, 0.5), cache_bytes=0)


def on_ranks(ranks, function, table, folder):
    """Runs `function(table, rank)` in new processes, and returns what each returned."""
    torch.multiprocessing.spawn(_run_rank, (ranks, function, table, folder), nprocs=ranks)
    (folder / "store").unlink(missing_ok=True)
    return [torch.load(folder / f"result-{rank}") for rank in range(ranks)]


def _run_rank(rank, ranks, function, table, folder):
    torch.set_num_threads(1)
    dist.init_process_group("gloo", f"file://{folder / 'store'}", rank=rank, world_size=ranks)
    with table.client:
        torch.save(function(table, rank), folder / f"result-{rank}")
    dist.barrier()
    dist.destroy_process_group()


def model_around(bag):
    torch.manual_seed(1)
    return nn.Sequential(bag, nn.Linear(8, 1))


def joint_batches(steps):
    torch.manual_seed(2)
    return [(random_ids(16, 3), torch.randn(16, 1)) for _ in range(steps)]


def train_half_of_each_batch(table, rank):
    model = nn.parallel.DistributedDataParallel(model_around(embank.torch.EmbeddingBag(table)))
    dense, sparse = torch.optim.SGD(model.parameters(), lr=0.1), embank.torch.Optimizer(model)
    for ids, targets in joint_batches(100):
        nn.functional.mse_loss(model(ids.chunk(2)[rank]), targets.chunk(2)[rank]).backward()
        dense.step()
        sparse.step()
        dense.zero_grad()
        sparse.flush()
        dist.barrier()
    return model.module[1].weight


def test_two_ranks_match_one_process_on_the_joint_batch(table, tmp_path):
    model = model_around(plain_bag(table))
    first = weight_of(table)
    optimizer = torch.optim.SGD(
        [{"params": model[0].weight, "lr": 0.5}, {"params": model[1].parameters()}], 0.1
    )
    for ids, targets in joint_batches(100):
        optimizer.zero_grad()
        nn.functional.mse_loss(model(ids), targets).backward()
        optimizer.step()

    for dense_weight in on_ranks(2, train_half_of_each_batch, table, tmp_path):
        assert_close(dense_weight, model[1].weight)
    assert_close(weight_of(table), model[0].weight)
    assert (weight_of(table) - first).abs().mean() > 0.01


def overflow_in_one_ranks_rows_then_clip(table, rank):
    model = nn.parallel.DistributedDataParallel(model_around(embank.torch.EmbeddingBag(table)))
    dense, sparse = torch.optim.SGD(model.parameters(), lr=0.1), embank.torch.Optimizer(model)
    scaler = torch.amp.GradScaler("cpu")

    def overflow(_module, _inputs, output):
        output.register_hook(lambda gradient: gradient * (torch.inf if rank == 1 else 1))

    with model.module[0].register_forward_hook(overflow):
        scaler.scale(model(torch.tensor([[rank]])).sum()).backward()
    scaler.step(dense)
    scaler.step(sparse)
    scaler.update()
    dense.zero_grad()

    (model(torch.tensor([[2 + rank]])).sum() * (1 + rank)).backward()
    return scaler.get_scale(), embank.torch.clip_grad_norm_(model, sparse, 0.1).item()


def test_ranks_agree_on_overflows_and_on_the_norm(table, tmp_path):
    model = model_around(plain_bag(table))
    (model(torch.tensor([[2], [3]])).squeeze() @ torch.tensor([0.5, 1.0])).backward()
    norm = nn.utils.clip_grad_norm_(model.parameters(), 0.1).item()

    results = on_ranks(2, overflow_in_one_ranks_rows_then_clip, table, tmp_path)
    assert results[0] == results[1] == (2**15, pytest.approx(norm))
    assert not any(versions_of(table))
