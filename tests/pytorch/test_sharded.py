"""Ranks whose dense weights are sharded by FSDP2, or accumulated without synchronising."""

import warnings
from contextlib import nullcontext
from functools import partial

import pytest
import torch
import torch.distributed as dist
from ranks import on_ranks
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import DTensor
from twins import ROWS, assert_close, plain_bag, weight_of

import embank
import embank.torch


@pytest.fixture
def table():
    with embank.local(cache=embank.CacheConfig(bytes=0)) as client:
        yield client.table("ads", dim=8, optimizer=embank.Sgd(0.5), init=embank.Normal(0, 0.5, seed=0))


def new_model(bag, wrapper=None):
    torch.manual_seed(1)
    model = nn.Sequential(bag, nn.Linear(8, 5), nn.Tanh(), nn.Linear(5, 1))
    if wrapper == "fsdp":
        return fully_shard(model, mesh=init_device_mesh("cpu", (dist.get_world_size(),)))
    return nn.parallel.DistributedDataParallel(model, gradient_as_bucket_view=True) if wrapper else model


def loss_of_batch(model, number):
    """Each rank takes its part of a joint batch, whose samples share no rows."""
    rank, ranks = (dist.get_rank(), dist.get_world_size()) if dist.is_initialized() else (0, 1)
    generator = torch.Generator().manual_seed(number)
    ids, targets = (
        torch.randperm(ROWS, generator=generator)[:24].view(12, 2),
        torch.randn(12, 1, generator=generator),
    )
    return nn.functional.mse_loss(model(ids.chunk(ranks)[rank]), targets.chunk(ranks)[rank])


def dense_weights(model):
    weights = [it.weight for it in model.modules() if isinstance(it, nn.Linear)]
    return torch.cat([(it.full_tensor() if isinstance(it, DTensor) else it).flatten() for it in weights])


def train_and_save_or_resume(folder, is_first_run, table, _rank=0):
    model = new_model(embank.torch.EmbeddingBag(table), "fsdp" if dist.is_initialized() else None)
    dense, sparse = torch.optim.Adam(model.parameters(), 0.01), embank.torch.Optimizer(model)
    state = {"model": model, "dense": dense, "sparse": sparse}
    if not is_first_run:
        embank.torch.resume(folder, state, tables="roll back")
    for step in range(0 if is_first_run else 5, 10):
        dense.zero_grad()
        loss_of_batch(model, step).backward()
        dense.step()
        sparse.step()
        if step == 4:
            embank.torch.save(folder, state)
    return weight_of(table), dense_weights(model)


def test_a_sharded_run_resumes_on_any_number_of_ranks(table, tmp_path):
    run = partial(train_and_save_or_resume, tmp_path / "run")
    [expected, _] = on_ranks(2, partial(run, True), table, tmp_path)
    for rows, dense in [*on_ranks(3, partial(run, False), table, tmp_path), run(False, table)]:
        assert_close(rows, expected[0])
        assert_close(dense, expected[1])


def accumulate_skip_and_clip(wrapper, table, _rank):
    warnings.simplefilter("error", RuntimeWarning)
    warnings.filterwarnings("ignore", "staleness may have hurt")
    model = new_model(embank.torch.EmbeddingBag(table), wrapper)
    dense, sparse = torch.optim.SGD(model.parameters(), 0.1), embank.torch.Optimizer(model)
    scaler, norms = torch.amp.GradScaler("cpu", enabled=wrapper == "ddp"), []
    for step in range(6):
        dense.zero_grad()
        (torch.nan * loss_of_batch(model, 99)).backward()
        dense.zero_grad(set_to_none=wrapper == "fsdp" or step % 2 == 0)
        for is_last in False, True:
            if wrapper == "fsdp":
                model.set_requires_gradient_sync(is_last)
            with nullcontext() if is_last or wrapper == "fsdp" else model.no_sync():
                scaler.scale(loss_of_batch(model, step)).backward()
        scaler.unscale_(dense)
        scaler.unscale_(sparse)
        norms.append(embank.torch.clip_grad_norm_(model, sparse, 0.4))
        scaler.step(dense)
        scaler.step(sparse)
        scaler.update()
    sparse.drain()
    return torch.stack(norms), dense_weights(model)


@pytest.mark.parametrize("wrapper", ["ddp", "fsdp"])
def test_ranks_that_accumulate_skip_and_clip_match_one_process(table, tmp_path, wrapper):
    model, norms = new_model(plain_bag(table)), []
    groups = [{"params": model[0].weight, "lr": 0.5}, {"params": model[1:].parameters()}]
    optimizer = torch.optim.SGD(groups, 0.1)
    for step in range(6):
        optimizer.zero_grad()
        (2 * loss_of_batch(model, step)).backward()
        norms.append(nn.utils.clip_grad_norm_(model.parameters(), 0.4))
        optimizer.step()

    for their_norms, dense in on_ranks(2, partial(accumulate_skip_and_clip, wrapper), table, tmp_path):
        assert_close(their_norms, torch.stack(norms))
        assert_close(dense, dense_weights(model))
    assert_close(weight_of(table), model[0].weight)
    assert min(norms) > 0.4
