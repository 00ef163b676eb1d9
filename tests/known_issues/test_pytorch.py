"""Open bugs in `embank.torch`."""

import threading
from collections.abc import Iterator
from dataclasses import dataclass, field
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


class Towers(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        torch.manual_seed(0)
        self.users, self.items, self.top = nn.Embedding(30, 4), nn.Embedding(30, 4), nn.Linear(4, 1)

    def forward(self, unused: object, ids: torch.Tensor) -> torch.Tensor:
        return self.top((self.users(ids[:, 0]) * self.items(ids[:, 1])).tanh())


def batch(seed: int) -> torch.Tensor:
    return torch.randint(30, (16, 2), generator=torch.Generator().manual_seed(seed))


def as_a_host(table: embank.Table, rank: int) -> embank.Client:
    return embank.connect(table.client.address, cache=embank.CacheConfig(shared=f"host-{rank}"))


def test_a_thread_may_evaluate_in_the_middle_of_a_step(client: embank.Client) -> None:
    model, errors = embank.torch.convert(Towers(), client, optimizer=embank.Sgd(0.1)), []

    @torch.no_grad()
    def evaluate() -> None:
        try:
            model(None, batch(0))
        except embank.torch.WeightError as error:
            errors.append(error)

    evaluator = threading.Thread(target=evaluate)

    class Interrupted(torch.optim.AdamW):
        def step(self, closure=None):
            super().step(closure)
            evaluator.start()
            evaluator.join(40)

    optimizer = embank.torch.Optimizer(model, dense=Interrupted(model.parameters()))
    model(None, batch(1)).sum().backward()
    optimizer.step()
    evaluator.join()
    expect(not errors, errors)


@dataclass
class Unset:
    later: object = field(init=False)


def cycle() -> dict:
    node: dict = {}
    node["parent"] = node
    return node


@known_issue("A converted model of several tables fails on some arguments that are not ids")
@pytest.mark.parametrize(
    "argument", [lambda: torch.eye(4).long().to_sparse(), Unset, cycle], ids=["sparse", "unset", "cycle"]
)
def test_forward_takes_any_argument_beside_its_ids(client: embank.Client, argument) -> None:
    expected = Towers()(argument(), batch(0))
    model = embank.torch.convert(Towers(), client, optimizer=embank.Sgd(0.1))
    try:
        found = model(argument(), batch(0))
    except (AttributeError, RecursionError, TypeError) as error:
        expect(False, repr(error))
    torch.testing.assert_close(found, expected)


def two_trials(table: embank.Table, rank: int) -> list[torch.Tensor]:
    ends = []
    with as_a_host(table, rank) as client:
        for _ in range(2):
            model = embank.torch.convert(Towers(), client, optimizer=embank.Adagrad(0.1), if_exists="replace")
            optimizer = embank.torch.Optimizer(model, dense=torch.optim.SGD(model.parameters(), 0.1))
            parallel = nn.parallel.DistributedDataParallel(model)
            for seed in range(rank, 40, 2):
                optimizer.zero_grad()
                parallel(None, batch(seed)).square().mean().backward()
                optimizer.step()
            optimizer.drain()
            ends.append(torch.from_numpy(model.users.table.read(range(30))[0]))
    return ends


@known_issue("A second, identical trial in the same processes gives other bits")
def test_a_trial_on_replaced_tables_repeats_the_first(client: embank.Client, tmp_path: Path) -> None:
    (first, second), _ = on_ranks(2, two_trials, client.table("unused", 1), tmp_path)
    expect(torch.equal(first, second), f"they differ by {(first - second).abs().max():.2g}")


def skip_a_step_as_the_guide_says(table: embank.Table, rank: int) -> list[int]:
    """Returns the rows' versions."""
    model = embank.torch.convert(Towers(), table.client, optimizer=embank.Sgd(0.1))
    dense = torch.optim.SGD(model.parameters(), 0.1)
    optimizer = embank.torch.Optimizer(model, dense=dense, in_backward=True)
    parallel = nn.parallel.DistributedDataParallel(model)
    (parallel(None, batch(rank)).sum() * (torch.nan if rank == 0 else 1)).backward()
    try:
        optimizer.step()
    except ValueError:
        optimizer.zero_grad()
        optimizer.step()
    optimizer.drain()
    return model.users.table.read(range(30))[1].tolist()


@known_issue("Under `in_backward` one rank's NaN does not stop the other ranks' rows")
def test_a_step_that_one_rank_refuses_is_taken_by_none(client: embank.Client, tmp_path: Path) -> None:
    versions, _ = on_ranks(2, skip_a_step_as_the_guide_says, client.table("unused", 1), tmp_path)
    expect(set(versions) == {1}, versions)
