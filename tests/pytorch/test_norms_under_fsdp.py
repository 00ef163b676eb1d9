"""On one rank under FSDP2, a hook of the dense optimizer clips by a sum of squares, which lacks the rows."""

from functools import partial

import pytest
import torch
from ranks import on_ranks
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard

import embank
from embank.torch import Optimizer, WeightError, convert
from known_issues import expect, known_issue


def train(as_number, client=None):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Embedding(8, 4), nn.Linear(4, 1))
    if client:
        convert(model, client, optimizer=embank.Sgd(0.5))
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


def is_right_or_refused(as_number, table, _rank):
    try:
        return torch.allclose(train(as_number), train(as_number, table.client), atol=1e-6)
    except WeightError:
        return True


MISSES_THE_ROWS = known_issue("Arithmetic on `.grad` inside the dense optimizer's `step()` misses the rows")


@pytest.mark.parametrize("as_number", [False, pytest.param(True, marks=MISSES_THE_ROWS)])
def test_it_clips_as_pytorch_does_or_is_refused(client, tmp_path, as_number):
    [is_right] = on_ranks(1, partial(is_right_or_refused, as_number), client.table("unused", 1), tmp_path)
    expect(is_right, "other weights, and no error")
