"""Under `in_backward`, a loop that changes its ways in a later step is refused before any weight moves."""

from functools import partial
from unittest.mock import patch

import pytest
import torch
import torch.distributed as dist
from ranks import on_ranks
from torch import nn
from torch.distributed.algorithms.join import Join
from torch.utils.checkpoint import checkpoint

import embank
from embank.torch import Embedding, Optimizer, WeightError

IDS = torch.arange(8)
HOST_OF_RANK = "a", "a", "b"


class MaySkip(torch.optim.SGD):
    skips = False

    def step(self, closure=None):
        return None if self.skips else super().step(closure)


class Loop:
    def __init__(self, client, name, *, in_backward=True, has_frozen_table=False):
        torch.manual_seed(0)
        rule = {
            "optimizer": embank.Sgd(0.5),
            "init": embank.Normal(seed=0),
            "staleness": embank.Staleness(slack=0),
        }
        self.table, self.in_backward = client.table(name, 4, **rule), in_backward
        self.model = nn.Sequential(Embedding(self.table), nn.Linear(4, 1))
        if has_frozen_table:
            self.model = BesideAFrozenTable(self.model, Embedding(client.table(f"{name}-frozen", 4, **rule)))
        self.dense = MaySkip(self.model.parameters(), 0.5)
        self.optimizer = Optimizer(self.model, dense=self.dense, in_backward=in_backward)
        self.call = nn.parallel.DistributedDataParallel(self.model) if dist.is_initialized() else self.model

    def backward(self):
        (self.call(IDS) - 1).square().mean().backward()

    def train(self, steps=3):
        for _ in range(steps):
            self.optimizer.zero_grad()
            self.backward()
            self.optimizer.step()

    def weights(self):
        dense = [it.detach().clone() for it in embank.torch.dense_parameters(self.model)]
        return [torch.from_numpy(self.table.read(IDS.numpy())[0]), *dense]


class BesideAFrozenTable(nn.Module):
    """The backward pass repeats the frozen table's lookup after the other table has its gradient."""

    def __init__(self, trained, frozen):
        super().__init__()
        self.trained, self.frozen = trained, nn.Sequential(frozen.requires_grad_(False), nn.Linear(4, 1))

    def forward(self, ids):
        return checkpoint(self.frozen, ids, use_reentrant=False) + self.trained(ids)


def look_at_the_next_batch(loop):
    with torch.no_grad():
        loop.model(IDS + 1)


CHANGES = {
    "clips": lambda loop: nn.utils.clip_grad_norm_(loop.model.parameters(), 0.01),
    "accumulates": Loop.backward,
    "clears": lambda loop: loop.optimizer.zero_grad(),
    "skips": lambda loop: setattr(loop.dense, "skips", True),
}
# Anywhere else these are what they are in plain PyTorch, since the push waits for step().
CHANGES_ON_SEVERAL_HOSTS = {
    "lowers the rate": lambda loop: [it.update(lr=0.1) for it in loop.optimizer.param_groups],
    "looks rows up": look_at_the_next_batch,
    "drains": lambda loop: loop.optimizer.drain(),
}


def refuse(client, name, change):
    loop = Loop(client, name)
    loop.train()
    loop.optimizer.drain()
    before = loop.weights()
    loop.optimizer.zero_grad()
    loop.backward()
    if dist.is_initialized():
        dist.barrier()  # Otherwise a slow rank's push may find that a quick one has ended the job.
    with pytest.raises((WeightError, ValueError), match=r"in_backward|whole gradient"):
        change(loop)
        loop.optimizer.step()
    if dist.is_initialized():
        loop.optimizer.job.close()
        dist.barrier()
    client.flush()
    torch.testing.assert_close(loop.weights(), before, rtol=0, atol=0)


def connect(table, rank):
    cache = embank.CacheConfig(shared=f"{table.name}-{HOST_OF_RANK[rank]}", wire="f32")
    return embank.connect(table.client.address, cache=cache)


@pytest.mark.parametrize("change", CHANGES)
def test_in_one_process(shared_client, name, change):
    refuse(shared_client, name, CHANGES[change])


def refuse_all_on_several_hosts(table, rank):
    for number, change in enumerate((CHANGES | CHANGES_ON_SEVERAL_HOSTS).values()):
        with connect(table, rank) as client:
            refuse(client, f"{table.name}-{number}", change)


def test_on_several_hosts(make_table, tmp_path):
    on_ranks(len(HOST_OF_RANK), refuse_all_on_several_hosts, make_table(), tmp_path)


def resume_before_the_step(folder, table, rank):
    with connect(table, rank) as client:
        loop = Loop(client, f"{table.name}-resumed")
        embank.torch.save(folder, state := {"model": loop.model})
        loop.train()
        loop.optimizer.zero_grad()
        loop.backward()
        for tables in "keep going", "skip ahead":
            with pytest.raises(WeightError, match=r"Call step\(\) first"):
                embank.torch.resume(folder, state, tables=tables)
        loop.optimizer.step()
        assert embank.torch.resume(folder, state, tables="keep going").steps_ahead == 4


def test_a_resume_that_keeps_the_rows_is_refused_at_once_and_the_step_goes_on(make_table, tmp_path):
    on_ranks(len(HOST_OF_RANK), partial(resume_before_the_step, tmp_path / "run"), make_table(), tmp_path)


def train_both_ways(has_frozen_table, table, rank):
    found = []
    for in_backward in False, True:
        with connect(table, rank) as client:
            loop = Loop(
                client,
                f"{table.name}-{in_backward}",
                in_backward=in_backward,
                has_frozen_table=has_frozen_table,
            )
            loop.train()
            loop.optimizer.zero_grad()
            step = loop.optimizer.job.next_step
            loop.backward()
            assert loop.optimizer.job.next_step == step + in_backward, "the backward pass hands the step over"
            loop.optimizer.step()
            loop.optimizer.drain()
            found.append(loop.weights())
    torch.testing.assert_close(*found)


@pytest.mark.parametrize("has_frozen_table", [False, True])
def test_several_hosts_send_early_and_train_as_they_do_without(make_table, tmp_path, has_frozen_table):
    on_ranks(len(HOST_OF_RANK), partial(train_both_ways, has_frozen_table), make_table(), tmp_path)


def fail_a_push_on(failing_ranks, loop, rank):
    loop.optimizer.zero_grad()
    if not (rank in failing_ranks and loop.in_backward):
        loop.backward()
    else:
        with patch("embank._packed.push", side_effect=embank.Error("no room")):
            loop.backward()
        with pytest.raises(embank.Error, match="no room"):
            loop.optimizer.step()
    loop.optimizer.step()


def run_out_of_data(steps_of_rank, loop, rank):
    with Join([loop.call, loop.optimizer]):
        loop.train(steps_of_rank[rank])


def train_both_ways_through_mishaps(table, rank):
    mishaps = [partial(fail_a_push_on, it) for it in ([0], [2], [0, 1, 2])]
    mishaps += [partial(run_out_of_data, it) for it in ([1, 3, 2], [3, 2, 0], [0, 1, 3])]
    found = []
    for in_backward in False, True:
        with connect(table, rank) as client:
            loop = Loop(client, f"{table.name}-{in_backward}", in_backward=in_backward)
            loop.dense.param_groups[0]["lr"] = 0.01  # So that the last steps still move the rows.
            for mishap in mishaps:
                loop.train(1)
                mishap(loop, rank)
            loop.optimizer.drain()
            found.append(loop.weights())
    torch.testing.assert_close(*found)


def test_tentative_steps_count_once_after_a_failed_push_and_under_join(make_table, tmp_path):
    on_ranks(len(HOST_OF_RANK), train_both_ways_through_mishaps, make_table(), tmp_path)
