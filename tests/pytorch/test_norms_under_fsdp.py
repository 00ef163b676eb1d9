"""On one rank under FSDP2, a hook of the dense optimizer clips by a sum of squares."""

import pytest
import torch
from ranks import on_ranks
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard

import embank
from embank.torch import Optimizer, convert


def train(as_number, client=None):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Embedding(8, 4), nn.Linear(4, 1))
    if client:
        convert(model, client, optimizer=embank.Sgd(0.5), prefix=str(as_number))
    fully_shard(model, mesh=init_device_mesh("cpu", (1,)))
    parameters = list(model.parameters())

    def clip(*_):
        factor = (0.1 / sum(it.grad.pow(2).sum() for it in parameters).sqrt()).clamp(max=1)
        for it in parameters:
            it.grad.mul_(factor.item() if as_number else factor)

    dense = torch.optim.SGD(parameters, 0.5)
    dense.register_step_pre_hook(clip)
    optimizer = Optimizer(model, dense=dense) if client else dense
    model(torch.arange(8)).square().mean().backward()
    optimizer.step()
    return model(torch.arange(8)).detach()


def clip_by_hand(table, _rank):
    torch.testing.assert_close(train(True, table.client), train(True))
    with pytest.raises(RuntimeError, match=r"DTensor|sharding"):  # As for any parameter that FSDP2 ignores.
        train(False, table.client)


def test_it_clips_as_pytorch_does(client, tmp_path):
    on_ranks(1, clip_by_hand, client.table("unused", 1), tmp_path)
