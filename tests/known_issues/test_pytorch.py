"""Open bugs in `embank.torch`."""

from collections.abc import Iterator
from pathlib import Path

import pytest
import torch
from torch import nn

import embank
import embank.torch
from known_issues import expect, known_issue
from tests.pytorch.ranks import on_ranks


@pytest.fixture
def client() -> Iterator[embank.Client]:
    torch.set_num_threads(1)
    with embank.local(shards=2) as client:
        yield client


def as_a_host(table: embank.Table, rank: int) -> embank.Client:
    return embank.connect(table.client.address, cache=embank.CacheConfig(shared=f"host-{rank}"))


def step_all_of_39_mib(table: embank.Table, rank: int) -> str:
    model = nn.Sequential(nn.Embedding.from_pretrained(torch.ones(160_000, 64), freeze=False))
    client = as_a_host(table, rank)
    try:
        embank.torch.convert(model, client, optimizer=embank.Sgd(0.1, weight_decay=0.1), step_all_rows=True)
        optimizer = embank.torch.Optimizer(model)
    except ValueError:
        return "refused"
    try:
        with client:
            for _ in range(2):
                optimizer.zero_grad()
                model(torch.tensor([rank])).sum().backward()
                optimizer.step()
            optimizer.drain()
    except (embank.JobEnded, embank.UpdatesLost) as error:
        return repr(error)
    return "trained"


@known_issue("`step_all_rows` can end a job of several hosts in its first step")
def test_step_all_rows_trains_or_is_refused_before_any_step(client: embank.Client, tmp_path: Path) -> None:
    outcomes = on_ranks(2, step_all_of_39_mib, client.table("unused", 1), tmp_path)
    expect(set(outcomes) in ({"trained"}, {"refused"}), outcomes)
