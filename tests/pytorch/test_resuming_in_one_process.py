"""A script that catches an error and resumes, without a restart, is told how far the rows have got."""

from functools import partial

import pytest
import torch
from ranks import on_ranks
from torch import nn

import embank
from embank.torch import Optimizer, convert, resume, save


def resume_after_twenty_steps(table, rank, folder, tables):
    model = nn.Sequential(nn.Embedding.from_pretrained(torch.zeros(8, 4), freeze=False))
    convert(model, table.client, optimizer=embank.Sgd(1.0))
    state = {"model": model, "optimizer": (optimizer := Optimizer(model))}
    for step in range(22):
        optimizer.zero_grad()
        model(torch.arange(8)).sum().backward()
        optimizer.step()
        if step == 1:
            save(folder, state)
    saved = resume(folder, state, tables=tables)
    optimizer.drain()
    return saved.steps_ahead if saved else None  # As scripts ask, although this save has no plain values.


@pytest.mark.parametrize("tables", ["keep going", "skip ahead"])
@pytest.mark.parametrize(("ranks", "shared"), [(1, None), (2, None), (2, False)])
def test_steps_that_caches_still_hold_are_counted(client, tmp_path, tables, ranks, shared):
    run = partial(resume_after_twenty_steps, folder=tmp_path / "save", tables=tables)
    with embank.connect(client.address, cache=embank.CacheConfig(shared=shared, wire="f32")) as trainer:
        table = trainer.table("any", 1)
        counts = [run(table, 0)] if ranks == 1 else on_ranks(ranks, run, table, tmp_path)
    assert client.table("0").read([0])[0][0, 0] == -22
    assert counts == [20] * ranks
