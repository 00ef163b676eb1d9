"""The rows' gradients are averaged over the same ranks as the dense ones, unless the user says otherwise."""

import copy
from functools import partial

import pytest
import torch
import torch.distributed as dist
from ranks import on_ranks
from torch import nn
from torch.distributed.device_mesh import DeviceMesh
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel
from twins import ROWS, assert_close

import embank
from embank.torch import Optimizer, WeightError, convert

IDS = torch.arange(ROWS)


def step(model, optimizer):
    model(IDS).square().mean().backward()
    optimizer.step()


def train_in_groups_of_one(table, rank):
    group = [dist.new_group([it]) for it in range(2)][rank]
    wrappers = {
        "ddp": lambda it: DistributedDataParallel(it, process_group=group),
        "fsdp": lambda it: fully_shard(it, mesh=DeviceMesh.from_group(group, "cpu")),
    }
    for name, wrap in wrappers.items():
        for given, rate in (None, None), (group, 0.5), (dist.group.WORLD, 0.25):
            torch.manual_seed(0)
            plain = nn.Sequential(nn.Embedding(ROWS, 4), nn.Linear(4, 1))
            options = {"optimizer": embank.Sgd(0.5), "prefix": f"{name}.{rate}.{rank}."}
            model = convert(copy.deepcopy(plain), table.client, **options)
            wrapped, optimizer = wrap(model), Optimizer(model, group=given)
            if rate:
                step(wrapped, optimizer)
                step(plain, torch.optim.SGD(plain.parameters(), rate))
            else:
                with pytest.raises(WeightError, match="1 of the 2 ranks"):
                    step(wrapped, optimizer)
            optimizer.drain()
            assert_close(torch.from_numpy(model[0].table.read(IDS)[0]), plain[0].weight.detach())


def test_a_wrappers_smaller_group_must_be_given_to_the_optimizer(client, tmp_path):
    on_ranks(2, train_in_groups_of_one, client.table("unused", 1), tmp_path)


def is_refused_when_compiled(training, table, rank):
    group = [dist.new_group([it]) for it in range(2)][rank]
    model = convert(
        nn.Sequential(nn.Embedding(ROWS, 4), nn.Linear(4, 1)),
        table.client,
        prefix=f"{rank}.",
        optimizer=embank.Sgd(0.5),
    )
    compiled = torch.compile(model.train(training), backend="aot_eager")
    wrapped, optimizer = DistributedDataParallel(compiled, process_group=group), Optimizer(model)
    with torch.no_grad():
        wrapped(IDS)  # Nothing is averaged.
    try:
        step(wrapped, optimizer)
    except WeightError as error:
        return "1 of the 2 ranks" in str(error)
    finally:
        optimizer.drain()
    return False


def test_a_compiled_model_must_be_given_its_smaller_group_too(client, tmp_path):
    assert all(on_ranks(2, partial(is_refused_when_compiled, True), client.table("unused", 1), tmp_path))


def test_so_must_one_that_trains_in_eval_mode(client, tmp_path):
    assert all(on_ranks(2, partial(is_refused_when_compiled, False), client.table("unused", 1), tmp_path))


def group_without_a_default():
    store, gloo = dist.HashStore(), dist.ProcessGroup.BackendType.GLOO
    options = dist.ProcessGroupGloo._Options()
    options._devices = [dist.ProcessGroupGloo.create_device(hostname="127.0.0.1")]
    group = dist.ProcessGroup(store, 0, 1)
    group._set_default_backend(gloo)
    group._register_backend(torch.device("cpu"), gloo, dist.ProcessGroupGloo(store, 0, 1, options))
    return group


@pytest.mark.skipif(torch.__version__ < "2.7", reason="DDP itself needs the default group")
def test_ddp_may_have_a_group_of_its_own_and_no_default_one_as_under_torchft(client):
    plain = nn.Sequential(nn.Embedding(ROWS, 4), nn.Linear(4, 1))
    model = convert(copy.deepcopy(plain), client, optimizer=embank.Sgd(0.5))
    for it in plain, model:
        parallel = DistributedDataParallel(it, process_group=group_without_a_default(), init_sync=False)
        dense = torch.optim.SGD(it.parameters(), 0.5)
        optimizer = Optimizer(it, dense=dense) if it is model else dense
        for _ in range(3):
            optimizer.zero_grad()
            step(parallel, optimizer)
    assert_close(model(IDS), plain(IDS))
