"""Ways to roll back other than `resume` on a model with one call for each table."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from copy import deepcopy
from functools import partial

import pytest
import torch
import torch.distributed as dist
from ranks import on_ranks
from torch import nn

import embank
from embank.torch import Optimizer, convert, restore_tables, resume, save, save_tables


class Pairs(nn.Module):
    def __init__(self, asks_twice):
        super().__init__()
        torch.manual_seed(0)
        self.users, self.items, self.asks_twice = nn.Embedding(200, 16), nn.Embedding(100, 16), asks_twice

    def forward(self, ids):
        if self.asks_twice:
            good, bad = self.items(ids[:, 1]), self.items(ids[:, 2])
        else:
            good, bad = self.items(ids[:, 1:]).unbind(1)
        return nn.functional.softplus((self.users(ids[:, 0]) * (bad - good)).sum(1)).mean()


def make(client, asks_twice=False):
    return convert(Pairs(asks_twice), client, optimizer=embank.Adagrad(0.1), if_exists="keep")


def train(model, optimizer, rank, steps):
    for step in steps:
        draws = torch.rand(32, 3, generator=torch.Generator().manual_seed(2 * step + rank))
        optimizer.zero_grad()
        model((draws**2 * torch.tensor([200, 100, 100])).long()).backward()
        optimizer.step()


def rows_of(model):
    return torch.cat([model.users.weight.detach(), model.items.weight.detach()])


def own_host(table, rank):
    return embank.connect(table.client.address, cache=embank.CacheConfig(shared=f"host-{rank}"))


def go_on_and_roll_back(folder, way, table, rank):
    results = []
    for rolls_back in False, True:
        with own_host(table, rank) as client:
            model = make(client, asks_twice=way == "two calls")
            optimizer = Optimizer(model)
            if not rolls_back:
                train(model, optimizer, rank, range(60))
            if way == "two calls":
                call = partial(resume, tables="roll back") if rolls_back else save
                call(folder, {"model": model, "optimizer": optimizer})
            elif not rolls_back:
                saved, state = save_tables(model, folder), deepcopy(model.state_dict())
            else:
                restore_tables(model, saved)
                model.load_state_dict(state)
            train(model, optimizer, rank, range(60, 120))
            optimizer.drain()
            results.append(rows_of(model))
            dist.barrier()
        dist.barrier()
    return results


@pytest.mark.parametrize("way", ["two calls", "state dict"])
def test_a_job_that_rolls_back_has_the_bits_of_the_one_that_went_on(tmp_path, way):
    with embank.local() as client:
        job = partial(go_on_and_roll_back, tmp_path / "saved", way)
        went_on, rolled_back = on_ranks(2, job, client.table("unused", 1), tmp_path)[0]
    assert torch.equal(went_on, rolled_back)


def test_so_has_a_job_of_one_host(tmp_path):
    results = []
    with embank.local() as cluster:
        for rolls_back in False, True:
            with embank.connect(cluster.address) as client:
                optimizer = Optimizer(model := make(client))
                if rolls_back:
                    resume(tmp_path, {"model": model}, tables="roll back")
                else:
                    train(model, optimizer, 0, range(60))
                    save(tmp_path, {"model": model})
                for step in range(60, 120):
                    train(model, optimizer, 0, [step])
                    time.sleep(0.03 if rolls_back else 0)
                optimizer.drain()
                results.append(rows_of(model))
    torch.testing.assert_close(*results)
    assert torch.equal(*results), "other bits"


def load_into_a_second_model(folder, table, rank):
    optimizer = Optimizer(first := make(table.client))
    train(first, optimizer, rank, range(5))
    saved, state, rows = save_tables(first, folder), deepcopy(first.state_dict()), rows_of(first)
    train(first, optimizer, rank, range(5))
    restore_tables(second := make(table.client), saved)
    second.load_state_dict(state)
    assert torch.equal(rows_of(second), rows)
    dist.barrier()
    train(second, optimizer := Optimizer(second), rank, range(5))
    optimizer.drain()
    assert not torch.equal(rows_of(second), rows)


def test_a_second_model_is_rolled_back_while_the_first_has_its_job(tmp_path):
    with embank.local() as client:
        table = make(client).users.table  # With no other table, the restore begins a new history.
        on_ranks(2, partial(load_into_a_second_model, tmp_path / "saved"), table, tmp_path)


def roll_back_a_copy_first(folder, table, rank):
    optimizer = Optimizer(model := make(table.client))
    train(model, optimizer, rank, range(5))
    saved, rows = save_tables(model, folder), rows_of(model)
    with embank.torch.accept_current_rows():
        copy = deepcopy(model)
    restore_tables(copy, saved)
    with pytest.raises(RuntimeError, match="Repeat that call"):
        optimizer.drain()
    restore_tables(model, saved)
    train(model, optimizer, rank, range(5))
    optimizer.drain()
    assert not torch.equal(rows_of(model), rows)


def test_the_first_model_trains_on_once_it_is_rolled_back_too(tmp_path):
    with embank.local() as client:
        on_ranks(2, partial(roll_back_a_copy_first, tmp_path / "saved"), make(client).users.table, tmp_path)


@pytest.mark.parametrize("at_once", [False, True])
def test_ranks_roll_back_by_themselves_before_they_have_a_process_group(tmp_path, at_once):
    """As in Lightning's `load_from_checkpoint`."""

    def load(model):
        restore_tables(model, saved)
        model.load_state_dict(state)

    with embank.local() as client, embank.connect(client.address) as other:
        with embank.connect(client.address) as earlier:
            train(model := make(earlier), optimizer := Optimizer(model), 0, range(3))
            saved, state = save_tables(model, tmp_path), deepcopy(model.state_dict())
            train(model, optimizer, 0, range(3))
            expected = rows_of(model)
        with ThreadPoolExecutor(1 + at_once) as pool:
            list(pool.map(load, models := [make(client), make(other)]))
        train(models[0], optimizer := Optimizer(models[0]), 0, range(3))
        optimizer.drain()
        for model in models:
            torch.testing.assert_close(rows_of(model), expected)


def test_an_attempt_that_has_resumed_and_not_stepped_is_shut_out_by_the_next(tmp_path):
    def attempt(client):
        model = embank.torch.Embedding(client.table("t", 2, optimizer=embank.Sgd(1), init=embank.Zeros()))
        state = {"model": model, "optimizer": (optimizer := embank.torch.Optimizer(model))}
        if embank.torch.resume(tmp_path, state, tables="roll back") is None:
            embank.torch.save(tmp_path, state)

        def step():
            model(torch.tensor([7])).sum().backward()
            optimizer.step()
            optimizer.drain()

        return step

    with embank.local() as client:
        survivors = [embank.connect(client.address) for _ in range(2)]
        stalled = [attempt(survivor) for survivor in survivors]
        attempt(client)()
        for survivor, step in zip(survivors, stalled, strict=True):
            with pytest.raises(embank.TableDropped), survivor:
                step()
        assert client.table("t").read([7])[0][0, 0] == -1


@pytest.mark.parametrize("setting", ["eps", "weight_decay"])
@pytest.mark.parametrize("earlier_trial", [{}, {"eps": 0.25, "weight_decay": 0.25}])
def test_a_roll_back_keeps_a_setting_that_was_named_after_convert(client, tmp_path, setting, earlier_trial):
    train(model := make(client), Optimizer(model), 0, range(1))
    save(tmp_path, {"model": model})
    with embank.connect(client.address) as trial:
        trial.table("users", optimizer=embank.Adagrad(0.1, **earlier_trial))
    with embank.connect(client.address) as restarted:
        model = make(restarted)
        restarted.table("users", optimizer=(rule := embank.Adagrad(0.1, **{setting: 0.5})))
        resume(tmp_path, {"model": model}, tables="roll back")
        assert restarted.table("users").optimizer == rule
        train(model, Optimizer(model), 0, range(1))


@pytest.mark.parametrize("refused", [0.5, -1.0])
@pytest.mark.parametrize("named", [{}, {"weight_decay": 0.25}])
def test_a_roll_back_does_not_apply_a_setting_that_was_refused(client, tmp_path, refused, named):
    save(tmp_path, state := {"model": make(client)})
    table = client.table("users", optimizer=(rule := embank.Adagrad(0.1, **named)))
    with client.job("j", [table]) if refused > 0 else nullcontext(), pytest.raises(ValueError):
        client.table("users", optimizer=embank.Adagrad(0.1, weight_decay=refused))
    resume(tmp_path, state, tables="roll back")
    assert client.table("users").optimizer == rule


@pytest.mark.parametrize("is_undone", [False, True])
def test_a_named_setting_stays_named_when_it_is_left_out_while_the_table_has_it(client, tmp_path, is_undone):
    save(tmp_path, state := {"model": make(client)})
    client.table("users", optimizer=embank.Adagrad(0.1, weight_decay=0.5))
    if is_undone:
        with embank.connect(client.address) as other:
            other.table("users", optimizer=embank.Adagrad(0.1, weight_decay=0.0))
    before = client.table("users", optimizer=embank.Adagrad(0.1, eps=0.25)).optimizer
    assert before == embank.Adagrad(0.1, eps=0.25, weight_decay=0 if is_undone else 0.5)
    for _ in range(2):
        resume(tmp_path, state, tables="roll back")
        assert client.table("users").optimizer == before


def test_a_roll_back_names_no_setting_for_the_script(client, tmp_path):
    make(client)
    for eps in 0.25, 0.5:
        with embank.connect(client.address) as other:
            other.table("users", optimizer=embank.Adagrad(0.1, eps=eps))
        save(tmp_path / str(eps), state := {"model": make(client)})
    client.table("users", optimizer=embank.Adagrad(0.1, weight_decay=0.5))
    for eps in 0.25, 0.5:
        resume(tmp_path / str(eps), state, tables="roll back")
        assert client.table("users").optimizer == embank.Adagrad(0.1, eps=eps, weight_decay=0.5)
