"""Unusual training loops under FSDP2, each compared with plain PyTorch."""

import pytest
import torch
import torch.distributed as dist
from ranks import on_ranks
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import FSDPModule, fully_shard

import embank
import embank.torch

IDS = torch.arange(4)


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.table, self.last = nn.Embedding(len(IDS), 4), nn.Linear(4, 1)

    def forward(self, uses_table):
        return self.last(self.table(IDS) if uses_table else torch.ones(4, 4)).sum()


class Run:
    def __init__(self, client, prefix):
        torch.manual_seed(0)
        self.model, self.is_converted = Model(), client is not None
        if client:
            self.model = embank.torch.convert(self.model, client, optimizer=embank.Sgd(0.5), prefix=prefix)
        fully_shard(self.model, mesh=init_device_mesh("cpu", (dist.get_world_size(),)))
        self.sharded = list(self.model.parameters())
        self.optimizer = self.dense = torch.optim.SGD(self.sharded, 0.5)
        if client:
            self.optimizer = embank.torch.Optimizer(self.model, dense=self.dense)

    def backward(self, uses_table=True, syncs=True, reshards=True):
        self.model.set_requires_gradient_sync(syncs)
        self.model.set_reshard_after_backward(reshards)
        self.model(uses_table).backward()

    def weights_after_a_step(self):
        self.optimizer.step()
        self.model.reshard()
        if self.is_converted:
            self.optimizer.drain()
            rows = torch.from_numpy(self.model.table.table.read(IDS.numpy())[0])
        else:
            rows = self.model.table.weight.full_tensor()
        return torch.cat([rows, self.model.last.weight.full_tensor()]).detach()


def drop_a_gathered_gradient(run):
    run.model.set_reduce_scatter_unused_params(True)
    run.backward(syncs=False, reshards=False)
    run.model.zero_grad()
    run.backward(uses_table=False)


def drop_a_reduced_gradient(run):
    run.model.set_reduce_scatter_unused_params(True)
    run.backward()
    loss = run.model(False)
    run.dense.zero_grad()
    loss.backward()


def keep_both_gradients(run):
    run.model.set_reduce_scatter_unused_params(True)
    run.backward()
    run.backward(uses_table=False)
    run.backward(syncs=False, reshards=False)
    run.backward(uses_table=False)


def clip_with_pytorch(run):
    run.backward()
    nn.utils.clip_grad_norm_(run.model.parameters(), 0.1)


def clip_while_gathered(run):
    run.backward(reshards=False)
    if run.is_converted:
        embank.torch.clip_grad_norm_(run.model, run.optimizer, 0.1)
    else:
        nn.utils.clip_grad_norm_(run.sharded, 0.1)


class Comparison:
    """Says of each loop whether it gives plain PyTorch's weights, or what it raises."""

    def __init__(self, loops):
        self.loops = loops

    def __call__(self, table, _rank):
        return [self.outcome(loop, table.client) for loop in self.loops]

    def outcome(self, loop, client):
        loop(plain := Run(None, ""))
        expected, converted = plain.weights_after_a_step(), Run(client, loop.__name__)
        try:
            loop(converted)
        except embank.torch.WeightError as error:
            return str(error)
        return "same" if torch.allclose(expected, converted.weights_after_a_step(), atol=1e-5) else "differs"


def outcomes(folder, *loops, ranks=1):
    with embank.local(cache=embank.CacheConfig(bytes=0)) as client:
        table = client.table("unused", dim=1, optimizer=embank.Sgd(0.5))
        return on_ranks(ranks, Comparison(loops), table, folder)[0]


def needs(method):
    return pytest.mark.skipif(not hasattr(FSDPModule, method), reason=f"this PyTorch has no {method}")


@needs("set_reduce_scatter_unused_params")
def test_zeros_for_an_unused_table_do_not_hide_zero_grad(tmp_path):
    loops = drop_a_gathered_gradient, drop_a_reduced_gradient, keep_both_gradients
    assert outcomes(tmp_path, *loops) == ["same"] * len(loops)


def test_pytorchs_clipping_is_refused_even_on_one_rank(tmp_path):
    assert "Clip with embank.torch.clip_grad_norm_" in outcomes(tmp_path, clip_with_pytorch)[0]


@pytest.mark.parametrize("ranks", [1, 2])
def test_clipping_reaches_dense_weights_that_are_gathered(tmp_path, ranks):
    assert outcomes(tmp_path, clip_while_gathered, ranks=ranks) == ["same"]


class TableLast(nn.Module):
    def __init__(self):
        super().__init__()
        self.first, self.table = nn.Linear(3, 4), nn.Embedding(len(IDS), 4)

    def forward(self, ids):
        return (self.first(torch.ones(3)) * self.table(ids)).sum(1)


def scale_a_model_whose_table_comes_last(table, rank):
    def losses(client, holds_table=True):
        torch.manual_seed(0)
        model = TableLast()
        if client:
            embank.torch.convert(model, client, optimizer=embank.Sgd(0.05), prefix=f"{holds_table}.")
        fully_shard(model, mesh=init_device_mesh("cpu", (2,)))
        weights = model.parameters() if holds_table else embank.torch.dense_parameters(model)
        optimizer, scaler = torch.optim.SGD(weights, 0.05), torch.amp.GradScaler("cpu")
        optimizer = embank.torch.Optimizer(model, dense=optimizer) if client else optimizer
        for step in range(5):
            optimizer.zero_grad()
            loss = (model(IDS[rank:]) - 1).square().mean()
            scaler.scale(loss * (torch.inf if (step, rank) == (2, 1) else 1)).backward()
            scaler.step(optimizer)
            scaler.update()
            yield loss.item()
        dist.barrier()

    for holds_table in True, False:
        torch.testing.assert_close([*losses(table.client, holds_table)], [*losses(None)], rtol=1e-3, atol=0)


def test_a_scaler_works_wherever_the_table_is_among_the_parameters(client, tmp_path):
    on_ranks(2, scale_a_model_whose_table_comes_last, client.table("unused", 1), tmp_path)
