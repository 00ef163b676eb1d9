"""``embank.torch.clip_grad_norm_`` inside a compiled function."""

import torch
from torch import nn

import embank
import embank.torch

IDS = torch.arange(6)


def rows_after_clipped_steps(client, is_compiled):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Embedding(len(IDS), 4), nn.Linear(4, 1))
    model = embank.torch.convert(model, client, optimizer=embank.Sgd(0.5), prefix=f"{is_compiled}.")
    optimizer = embank.torch.Optimizer(model, dense=torch.optim.SGD(model.parameters(), 0.5))

    def step():
        embank.torch.clip_grad_norm_(model, optimizer, 0.1)
        optimizer.step()

    torch.compiler.reset()
    run = torch.compile(step, backend="eager") if is_compiled else step
    for _ in range(3):
        optimizer.zero_grad()
        model(IDS).square().mean().backward()
        run()
    optimizer.drain()
    return model[0].table.read(IDS.numpy())[0]


def test_a_compiled_step_clips_as_a_plain_one_does():
    with embank.local(cache=embank.CacheConfig(bytes=0)) as client:
        torch.testing.assert_close(*(rows_after_clipped_steps(client, it) for it in (True, False)))
