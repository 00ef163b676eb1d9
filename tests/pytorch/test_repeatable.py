"""A job of several hosts gives the same bits, with leases and the default wire, whatever its ranks do."""

import itertools
import random
import time
from functools import partial

import numpy as np
import pytest
import torch
import torch.distributed as dist
from ranks import on_ranks
from torch import nn

import embank
import embank.torch

ROWS, STEPS, SAVED_AT = 500, 150, 100
HOST_OF_RANK = "a", "a", "b"
# The first gives its rows leases. By default the second gets none, but its wire is lossy all the same.
RULES = {"users": embank.RowwiseAdagrad(0.05), "items": embank.Sgd(0.5)}
# Enough slack for rows to earn leases within this short run.
STALENESS = {"users": embank.Staleness(slack=0.05), "items": embank.Staleness()}


class Towers(nn.Module):
    def __init__(self):
        super().__init__()
        torch.manual_seed(0)
        self.users, self.items, self.top = nn.Embedding(ROWS, 8), nn.Embedding(ROWS, 8), nn.Linear(8, 1)

    def forward(self, ids):
        return self.top(self.users(ids[:, 0]) * self.items(ids[:, 1])).squeeze(1)


def batches(rank):
    generator = torch.Generator().manual_seed(rank)
    draws = [torch.rand(256, 3, generator=generator) for _ in range(STEPS)]
    return [((it[:, :2] ** 4 * ROWS).long(), it[:, 2]) for it in draws]


def train(address, rank, folder, *, saves=False, resumes=False, meddles=False, depth=2):
    """Returns all the weights, and the host's counts for the table with leases."""
    with embank.connect(address, cache=embank.CacheConfig(shared=HOST_OF_RANK[rank])) as client:
        model = Towers()
        for name, rule in RULES.items():
            only = partial(lambda wanted, name, _module: name == wanted, name)
            embank.torch.convert(
                model, client, optimizer=rule, staleness=STALENESS[name], include=only, if_exists="replace"
            )
        optimizer = embank.torch.Optimizer(model, dense=torch.optim.Adam(model.parameters()))
        parallel, state = nn.parallel.DistributedDataParallel(model), {"model": model, "optimizer": optimizer}
        first = embank.torch.resume(folder, state, tables="roll back")["step"] if resumes else 0
        for step, (ids, targets) in enumerate(
            embank.torch.prefetch(batches(rank)[first:], model, depth=depth), first + 1
        ):
            optimizer.zero_grad()
            nn.functional.mse_loss(parallel(ids), targets).backward()
            if meddles:
                meddle(model, ids)
            optimizer.step()
            if meddles:
                meddle(model, ids)
            if saves and step == SAVED_AT:
                embank.torch.save(folder, state | {"step": step})
        optimizer.drain()
        weights = torch.cat(
            [it.detach().flatten() for it in (model.users.weight, model.items.weight, model.top.weight)]
        )
        stats = model.users.table.stats()
        assert stats.unrepeatable_events == model.items.table.stats().unrepeatable_events == 0
        dist.barrier()
        return weights, optimizer.job.next_step, stats.rows_pushed / stats.host_rows, stats.rows_peeked


@torch.no_grad()
def meddle(model, ids):
    """What one rank may do alone, and at any time, without changing the result."""
    habits = [lambda: model(ids), model.state_dict, model.users.weight.sum, lambda: time.sleep(0.02)]
    if random.random() < 0.1:
        random.choice(habits)()


RUNS = {
    "calm": {},
    "meddled with": {"meddles": True},
    "saved": {"saves": True},
    "resumed": {"resumes": True},
    "without prefetch": {"depth": 0},
}


def train_each_way(folder, table, rank):
    random.seed(rank)
    return {key: train(table.client.address, rank, folder, **options) for key, options in RUNS.items()}


@pytest.fixture(scope="module")
def runs(tmp_path_factory):
    folder = tmp_path_factory.mktemp("runs")
    with embank.local() as client:
        return on_ranks(3, partial(train_each_way, folder / "save"), client.table("unused", 1), folder)[0]


def test_the_same_bits_come_twice_and_after_a_resume(runs):
    weights, next_step, pushed_share, peeked = (
        dict(zip(runs, it, strict=True)) for it in zip(*runs.values(), strict=True)
    )
    np.testing.assert_array_equal(weights["meddled with"], weights["calm"])
    np.testing.assert_array_equal(weights["resumed"], weights["saved"])
    assert next_step["resumed"] == next_step["saved"] > next_step["calm"] > STEPS
    # None of that would mean much if no gradient were held, or if no row were read early.
    assert pushed_share["calm"] < 0.95 and peeked["calm"] > 0 == peeked["without prefetch"]
    assert not torch.equal(weights["saved"], weights["calm"])


def save_and_go_on_and_then_resume(folder, table, rank):
    """Rows that are read together share blocks of the wire, which round them by a common scale."""
    results = []
    for _ in range(2):
        with embank.connect(table.client.address, cache=embank.CacheConfig(shared=False)) as client:
            model = embank.torch.convert(Towers(), client, optimizer=RULES["users"], if_exists="keep")
            state = {"model": model, "optimizer": embank.torch.Optimizer(model)}
            first = 5 if embank.torch.resume(folder, state, tables="roll back") is not None else 0
            for step, (ids, targets) in enumerate(embank.torch.prefetch(batches(rank)[first:10], model)):
                (model(ids) - targets).square().mean().backward()
                state["optimizer"].step()
                state["optimizer"].zero_grad()
                if first + step == 4:
                    embank.torch.save(folder, state)
            state["optimizer"].drain()
            results.append(model.users.weight.detach().clone())
            dist.barrier()
    return results


def test_a_resume_gives_the_same_bits_if_tables_are_read_together(client, tmp_path):
    script = partial(save_and_go_on_and_then_resume, tmp_path / "save")
    assert torch.equal(*on_ranks(2, script, client.table("unused", 1), tmp_path)[0])


def trials(table, rank):
    """Two on new tables, and a third that goes on. Returns each one's first step and last rows."""
    results = []
    with embank.connect(table.client.address, cache=embank.CacheConfig(shared=f"host-{rank}")) as client:
        for if_exists in "replace", "replace", "keep":
            model = embank.torch.convert(Towers(), client, optimizer=RULES["users"], if_exists=if_exists)
            optimizer = embank.torch.Optimizer(model)
            first_step = optimizer.job.next_step
            for ids, targets in batches(rank)[:20]:
                optimizer.zero_grad()
                (model(ids) - targets).square().mean().backward()
                optimizer.step()
            optimizer.drain()
            results.append((first_step, model.state_dict()["users.weight"].clone()))
    return results


def test_a_trial_on_replaced_tables_repeats_the_first(client, tmp_path):
    for first, second, third in on_ranks(2, trials, client.table("unused", 1), tmp_path):
        assert torch.equal(first[1], second[1])
        assert first[0] == second[0] == 0 < third[0]


def evaluate_nothing(model, data, step):
    pass


def evaluate_and_stay_in_eval_mode(model, data, step):
    if step % 5 == 4:
        model.eval()


@torch.no_grad()
def evaluate_other_ids(model, data, step):
    model((data[step][0] + ROWS // 2).flip(1))
    model.users(data[step][0][:, 0] + ROWS // 2)


@torch.no_grad()
def evaluate_the_next_batch(model, data, step):
    model(data[min(step + 1, len(data) - 1)][0])


@torch.no_grad()
def evaluate_through_prefetch(model, data, step):
    if step % 10 == 0:
        for ids, _ in embank.torch.prefetch(data[-5:], {model.users: lambda batch: batch[0][:, 0]}):
            model.users(ids[:, 0])


EVALUATIONS = [
    evaluate_nothing,
    evaluate_and_stay_in_eval_mode,
    evaluate_other_ids,
    evaluate_the_next_batch,
    evaluate_through_prefetch,
]


def train_with_each_evaluation(table, rank):
    """Returns each run's rows, and all that its rank has announced."""
    results, data = {}, batches(rank)[:40]
    with embank.connect(table.client.address, cache=embank.CacheConfig(shared=False)) as client:
        announced, announce = [], embank._packed.announce

        def note(packs, steps_ahead):
            announced.extend((steps_ahead, hash(it.distinct.tobytes())) for p in packs for it in p.batches())
            announce(packs, steps_ahead)

        embank._packed.announce = note
        for evaluate in EVALUATIONS:
            model = embank.torch.convert(Towers(), client, optimizer=RULES["users"], if_exists="replace")
            optimizer = embank.torch.Optimizer(model)
            for step, (ids, targets) in enumerate(embank.torch.prefetch(data, model)):
                model.train()
                optimizer.zero_grad()
                (model(ids) - targets).square().mean().backward()
                optimizer.step()
                evaluate(model, data, step)
            optimizer.drain()
            results[evaluate.__name__] = model.state_dict()["users.weight"].tolist(), announced.copy()
            announced.clear()
    return results


def test_evaluation_changes_neither_what_is_prefetched_nor_a_bit(client, tmp_path):
    for results in on_ranks(2, train_with_each_evaluation, client.table("unused", 1), tmp_path):
        rows, announced = results["evaluate_nothing"]
        assert len(announced) > 60
        assert [name for name, it in results.items() if it[0] != rows] == []
        assert [name for name, it in results.items() if it[1] != announced] == []


@torch.no_grad()
def evaluate_on_the_training_loader(model, loader, step):
    if step == 0:
        for ids, _ in loader:
            model(ids)


def leave_one_module_in_eval_mode(model, loader, step):
    model.users.eval()


def leave_the_model_in_eval_mode(model, loader, step):
    model.eval()


def train_for_two_epochs_with_each_evaluation(table, rank):
    """Returns each run's rows. Odd steps use only one of the modules."""
    results, data = {}, batches(rank)[:10]
    evaluations = [
        evaluate_nothing,
        evaluate_on_the_training_loader,
        leave_one_module_in_eval_mode,
        leave_the_model_in_eval_mode,
    ]
    with embank.connect(table.client.address, cache=embank.CacheConfig(shared=False)) as client:
        for is_given, evaluate in itertools.product([False, True], evaluations):
            model = embank.torch.convert(Towers(), client, optimizer=RULES["users"], if_exists="replace")
            optimizer = embank.torch.Optimizer(model)
            given = {model.users: lambda batch: batch[0][:, 0], model.items: lambda batch: batch[0][:, 1]}
            loader = embank.torch.prefetch(data, given if is_given else model)
            for _ in range(2):
                for step, (ids, targets) in enumerate(loader):
                    model.train()
                    optimizer.zero_grad()
                    output = model.items(ids[:, 1]).sum(1) if step % 2 else model(ids)
                    (output - targets).square().mean().backward()
                    optimizer.step()
                    evaluate(model, loader, step)
            optimizer.drain()
            results[is_given, evaluate.__name__] = model.state_dict()["users.weight"].tolist()
    return results


def test_evaluation_changes_no_bit_on_the_training_loader_or_between_epochs(client, tmp_path):
    for results in on_ranks(
        2, train_for_two_epochs_with_each_evaluation, client.table("unused", 1), tmp_path
    ):
        assert [it for it, rows in results.items() if rows != results[it[0], "evaluate_nothing"]] == []


class Sessions(nn.Module):
    """The order in which its table's three gradients are added up shows in the bits."""

    def __init__(self):
        super().__init__()
        torch.manual_seed(0)
        self.users, self.items = nn.Embedding(ROWS, 8), nn.Embedding(ROWS, 8)

    def forward(self, ids):
        state = self.users(ids[:, 0]) + self.items(ids[:, 0])
        return (state * self.items(ids[:, 1])).sum(1) - (state * self.items(ids[:, 2])).sum(1)


@pytest.mark.parametrize("storage", ["f32", "int16"])
@pytest.mark.parametrize("inputs", ["guessed", "given", "not prefetched"])
def test_one_process_rolls_back_to_the_same_bits(client, tmp_path, storage, inputs):
    all_ids = (torch.rand(20, 256, 3, generator=torch.Generator().manual_seed(0)) ** 4 * ROWS).long()

    def train(model, state, first):
        given = {model.users: lambda it: it[:, 0], model.items: lambda it: it[:, 0]}
        loader = list(all_ids[first:])
        if inputs != "not prefetched":
            loader = embank.torch.prefetch(loader, model if inputs == "guessed" else given)
        for step, ids in enumerate(loader, first + 1):
            state["optimizer"].zero_grad()
            model(ids).sigmoid().mean().backward()
            state["optimizer"].step()
            if step == 10:
                embank.torch.save(tmp_path, state)
        state["optimizer"].drain()
        return model.items.weight.detach().clone()

    results, cache = [], embank.CacheConfig(flush_interval=600, max_read_delay=600)
    for first in 0, 10:
        with embank.connect(client.address, cache=cache) as own:
            model = embank.torch.convert(
                Sessions(), own, optimizer=embank.Adagrad(0.5), storage=storage, if_exists="keep"
            )
            state = {"model": model, "optimizer": embank.torch.Optimizer(model)}
            for _ in range(2 if first else 1):  # Also in a process that has trained already.
                embank.torch.resume(tmp_path, state, tables="roll back")
                results.append(train(model, state, first))
    assert torch.equal(results[0], results[1]) and torch.equal(results[0], results[2])
