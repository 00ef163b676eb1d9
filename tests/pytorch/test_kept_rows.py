"""The rows that the layer keeps between two calls obey `max_read_delay`, and their age changes no bit."""

import random
import time
from functools import partial
from types import SimpleNamespace
from unittest import mock

import in_windows
import pytest
import torch
from ranks import on_ranks
from torch import nn

import embank
from embank.torch import Embedding, Optimizer, convert
from embank.torch.modules import _calls

DELAY, ONE = 0.4, torch.tensor([1])


def connect(client, delay=DELAY, **cache):
    return embank.connect(client.address, cache=embank.CacheConfig(max_read_delay=delay, **cache))


def test_a_small_tables_rows_are_as_old_as_the_beginning_of_their_read(client):
    def read_slowly(*args, **options):
        found = read(*args, **options)
        client.table("0").overwrite([1], torch.ones(1, 4))
        time.sleep(DELAY)
        return found

    with connect(client) as ours:
        model, read = convert(nn.Sequential(nn.Embedding(9, 4)), ours), ours.read_many
        Optimizer(model)
        with torch.no_grad():
            with mock.patch.object(ours, "read_many", read_slowly):
                model[0].weight.sum()
            assert model[0].weight[1].tolist() == model(ONE)[0].tolist() == [1] * 4


class Towers(nn.Module):
    def __init__(self, client):
        super().__init__()
        self.users, self.items = (Embedding(client.table(it, 1, init=embank.Zeros())) for it in "ui")

    def forward(self, users, items, between=lambda: None):
        return self.users(users), between(), self.items(items)


@pytest.mark.parametrize("shared", [False, "host"])
@pytest.mark.parametrize("trains", [True, False])
@pytest.mark.parametrize(("delay", "before"), [(DELAY, 0), (DELAY, 0.6), (0, 0)])
def test_a_late_module_serves_no_row_that_was_deleted_a_read_delay_ago(client, delay, before, trains, shared):
    """The share of the delay that passes `before` the model's call is spent in the cache."""

    def delete_and_wait(share):
        client.table("i").delete([1])
        time.sleep(share * delay)

    with connect(client, delay, shared=shared) as ours, torch.set_grad_enabled(trains):
        Optimizer(model := Towers(ours))  # It has the two tables fetched together.
        client.table("i").overwrite([1], [[7.0]])
        for _ in range(2):
            assert model(ONE + 1, ONE)[2] == 7
        if before:
            delete_and_wait(before)
        between = partial(time.sleep, (1 - before) * delay) if before else partial(delete_and_wait, 1)
        assert model(ONE + 1, ONE, between)[2] == 0


class Triples(in_windows.Clicks):
    """The order in which the three gradients of `items` are added up shows in the bits."""

    def forward(self, batch):
        ids, targets = batch
        items = self.items(ids[:, 1]) * self.items(ids[:, 0]).cos() + self.items(ids[:, 2]).sin()
        return (self.top(torch.cat([self.users(ids[:, 0]), items], 1)).squeeze(1) - targets).square().mean()


def train_at_any_pace(stride, depth, batches_per_step, table, rank):
    def batches():
        for number in range(24 * batches_per_step):
            ids, targets = in_windows.batch(rank, number)
            yield torch.cat([ids, ids.flip(0)], 1), targets

    results, staleness = [], embank.Staleness(stride=stride, slack=0.05)
    for chance in 0, 0.3:
        is_late = (random.random() < chance for _ in iter(int, 1))
        # A group dates its rows by the real clock, and then finds them old at random.
        clock = SimpleNamespace(monotonic=lambda is_late=is_late: time.monotonic() + 9 * next(is_late))
        with (
            in_windows.connect(table.client.address, wire="compact") as client,
            mock.patch.object(_calls, "time", clock),
            mock.patch.object(_calls, "fetch", wraps=_calls.fetch) as fetch,
            mock.patch.object(in_windows, "Clicks", Triples),
        ):
            name = f"{stride}-{depth}"
            for it in client.tables() if rank == 0 else ():
                client.drop_table(it.name)
            torch.distributed.barrier()
            run = in_windows.Run(client, rule=embank.RowwiseAdagrad(0.05), staleness=staleness, name=name)
            for number, it in enumerate(
                run.prefetch(batches(), depth=depth, batches_per_step=batches_per_step)
            ):
                run.parallel(it).backward()
                if (number + 1) % batches_per_step == 0:
                    run.step()
            results.append((run.rows(), max(run.strides), fetch.call_count))
    return results


@pytest.mark.parametrize(("stride", "depth", "batches_per_step"), [(0, 2, 1), (4, None, 1), (0, 0, 12)])
def test_rows_that_are_looked_up_again_change_no_bit(client, tmp_path, stride, depth, batches_per_step):
    script = partial(train_at_any_pace, stride, depth, batches_per_step)
    quick, slow = on_ranks(3, script, client.table("unused", 1), tmp_path)[0]
    assert torch.equal(quick[0], slow[0]) and quick[2] < slow[2]
    assert quick[1] == stride
