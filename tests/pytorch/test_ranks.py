"""Several ranks under DDP, as separate processes on a replicated cluster."""

import pickle
from functools import partial

import pytest
import torch
import torch.distributed as dist
from ranks import on_ranks
from torch import nn
from twins import assert_close, plain_bag, random_ids, versions_of, weight_of

import embank
import embank.torch
from harness import NO_CACHE, Cluster


@pytest.fixture
def table(tmp_path):
    with (
        Cluster(tmp_path / "cluster", servers=2, shards=4) as cluster,
        embank.connect(cluster.address, cache=NO_CACHE) as client,
    ):
        yield client.table("ads", dim=8, optimizer=embank.Sgd(0.5), init=embank.Normal(0, 0.5, seed=0))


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
    sparse.drain()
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


def trainer(table):
    model = model_around(embank.torch.EmbeddingBag(table))
    dense, sparse = torch.optim.Adam(model.parameters(), lr=0.01), embank.torch.Optimizer(model)
    schedule = torch.optim.lr_scheduler.StepLR(sparse, step_size=7, gamma=0.5)
    return {"model": model, "dense": dense, "sparse": sparse, "schedule": schedule}


def train_steps(state, steps):
    rank, ranks = (dist.get_rank(), dist.get_world_size()) if dist.is_initialized() else (0, 1)
    model = nn.parallel.DistributedDataParallel(state["model"]) if ranks > 1 else state["model"]
    for ids, targets in joint_batches(steps.stop)[steps.start :]:
        state["dense"].zero_grad()
        nn.functional.mse_loss(model(ids.chunk(ranks)[rank]), targets.chunk(ranks)[rank]).backward()
        for name in "dense", "sparse", "schedule":
            state[name].step()
    state["sparse"].drain()


def save_at_step_10_of_20(folder, table, rank):
    state = trainer(table)
    assert embank.torch.resume(folder, state, tables="roll back") is None
    for steps in range(5), range(5, 10):
        train_steps(state, steps)
        embank.torch.save(folder, state | {"step": steps.stop})
    # The reason is rank 0's alone, but no rank may be left waiting, nor the last save spoilt.
    with pytest.raises(pickle.UnpicklingError):
        embank.torch.save(folder, state | {"step": folder})
    train_steps(state, range(10, 20))
    return weight_of(table), state["model"][1].weight


def resume_and_finish(folder, table, rank):
    state = trainer(table)
    saved = embank.torch.resume(folder, state, tables="roll back")
    train_steps(state, range(saved["step"], 20))
    return weight_of(table), state["model"][1].weight


def test_a_run_resumed_on_more_ranks_ends_as_if_it_had_not_stopped(table, tmp_path):
    folder = tmp_path / "run"
    [expected, _] = on_ranks(2, partial(save_at_step_10_of_20, folder), table, tmp_path)

    before, state = weight_of(table), trainer(table)
    assert embank.torch.resume(folder, state, tables="keep going") == {"step": 10}
    assert state["schedule"].last_epoch == 10
    state["model"][1] = nn.Linear(8, 2)
    with pytest.raises(RuntimeError, match="size mismatch"):
        embank.torch.resume(folder, state, tables="roll back")
    assert torch.equal(weight_of(table), before)

    for rows, dense in on_ranks(4, partial(resume_and_finish, folder), table, tmp_path):
        assert_close(rows, expected[0])
        assert_close(dense, expected[1])
    with pytest.raises(embank.TableDropped):
        weight_of(table)


def test_a_folder_that_was_moved_resumes_its_own_tables(table, tmp_path):
    state = trainer(table)
    train_steps(state, range(2))
    embank.torch.save(tmp_path / "run", state)
    saved = weight_of(table)
    (tmp_path / "run").rename(tmp_path / "best")
    train_steps(state, range(2, 4))
    embank.torch.save(tmp_path / "run", state)
    embank.torch.resume(tmp_path / "best", state, tables="roll back")
    assert torch.equal(weight_of(table), saved)


def test_a_save_spares_the_tables_of_another_folder_at_the_same_url(table, tmp_path):
    state, url = trainer(table), str(tmp_path / "tables")
    train_steps(state, range(2))
    embank.torch.save(tmp_path / "step-2", state, tables_url=url)
    saved = weight_of(table)
    train_steps(state, range(2, 4))
    embank.torch.save(tmp_path / "step-4", state, tables_url=url)
    embank.torch.resume(tmp_path / "step-2", state, tables="roll back")
    assert torch.equal(weight_of(table), saved)
