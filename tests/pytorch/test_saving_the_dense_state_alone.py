"""Saves that leave the rows on the cluster, and resuming from those by skipping ahead."""

import contextlib
import functools
import itertools

import pytest
import torch
from ranks import on_ranks
from torch import nn

import embank
import embank.torch


def make(table):
    torch.manual_seed(0)
    model = nn.Sequential(embank.torch.Embedding(table), nn.Linear(table.dim, 1))
    optimizer = embank.torch.Optimizer(model, dense=torch.optim.Adam(model.parameters()))
    return {"model": model, "optimizer": optimizer}


def train(state, steps):
    for _ in range(steps):
        state["optimizer"].zero_grad()
        state["model"](torch.arange(8)).square().sum().backward()
        state["optimizer"].step()


def rows_of(table):
    table.flush()
    return table.read(range(8))[0].tolist()


@pytest.fixture
def table(make_table):
    return make_table(optimizer=embank.Adagrad(0.1))


def test_skipping_ahead_loads_the_dense_state_and_leaves_the_rows(table, tmp_path):
    train(state := make(table), 3)
    embank.torch.save(tmp_path, state | {"step": 3}, tables=False)
    bias = state["model"][1].bias.item()
    train(state, 5)
    rows = rows_of(table)
    assert not (tmp_path / "tables").exists()

    saved = embank.torch.resume(tmp_path, state := make(table), tables="skip ahead")
    assert saved["step"] == 3 and saved.steps_ahead == 5
    assert (state["model"][1].bias.item(), rows_of(table)) == (bias, rows)
    train(state, 1)
    table.flush()
    assert table.read([0])[1] == 9


def test_nothing_is_skipped_if_the_rows_have_not_moved(table, tmp_path):
    train(state := make(table), 3)
    embank.torch.save(tmp_path, state)
    assert embank.torch.resume(tmp_path, make(table), tables="skip ahead").steps_ahead == 0


def test_a_roll_back_takes_the_last_full_save_and_the_others_the_very_last(table, tmp_path):
    def step_of(tables):
        return embank.torch.resume(tmp_path, state, tables=tables)["step"]

    state = make(table)
    for step, tables in enumerate([False, True, False]):
        train(state, 1)
        embank.torch.save(tmp_path, state | {"step": step}, tables=tables)
        assert step_of("skip ahead") == step_of("keep going") == step
    assert [step_of("roll back"), step_of("skip ahead")] == [1, 1]
    assert table.read([0])[1] == 2


def test_a_save_without_rows_cannot_be_rolled_back_to(table, tmp_path):
    train(state := make(table), 1)
    embank.torch.save(tmp_path, state, tables=False)
    with pytest.raises(embank.torch.RowsMismatch, match="no rows to roll back to"):
        embank.torch.resume(tmp_path, state, tables="roll back")


def test_rows_that_do_not_continue_the_save_are_refused(table, tmp_path):
    train(state := make(table), 1)
    embank.torch.save(tmp_path, state, tables=False)
    table.overwrite([0], torch.zeros(1, table.dim).numpy())
    with pytest.raises(embank.torch.RowsMismatch, match="overwrite"):
        embank.torch.resume(tmp_path, state, tables="skip ahead")


def test_a_job_that_was_rolled_back_under_cannot_replace_its_successors_save(table, tmp_path):
    train(state := make(table), 1)
    embank.torch.save(tmp_path, state | {"step": 1})
    with embank.connect(table.client.address) as client:
        embank.torch.resume(tmp_path, successor := make(client.table(table.name)), tables="roll back")
        with pytest.raises(embank.Error):
            embank.torch.save(tmp_path, state | {"step": 2}, tables=False)
        assert embank.torch.resume(tmp_path, successor, tables="skip ahead")["step"] == 1


class SavesInMidJob:
    def __init__(self, folder):
        self.folder = folder

    def __call__(self, table, _rank):
        train(state := make(table), 4)
        job = state["optimizer"].job
        embank.torch.save(self.folder, state, tables=False)
        goes_on = state["optimizer"].job is job and job.next_step == 4
        train(state, 6)
        saved = embank.torch.resume(self.folder, state, tables="skip ahead")
        return goes_on, saved.steps_ahead, state["optimizer"].job.next_step


def test_the_job_is_neither_drained_nor_ended_and_resumes_after_the_skipped_steps(make_table, tmp_path):
    table = make_table(cache=embank.CacheConfig(shared=False))
    first, second = on_ranks(2, SavesInMidJob(tmp_path / "run"), table, tmp_path)
    goes_on, ahead, next_step = first
    assert first == second and goes_on and 6 <= ahead <= 10 and next_step == 4 + ahead


class Counter(nn.Module):
    """Batch s has only id s, whose row counts how often it was trained. The two tables may take turns."""

    def __init__(self, client, name, kind):
        super().__init__()
        settings = {"optimizer": embank.Sgd(1), "init": embank.Zeros()}
        self.tables, self.kind = [client.table(f"{name}-{it}", 1, **settings) for it in "ab"], kind
        if kind == "turns in a collection":
            self.both = embank.torch.EmbeddingBagCollection(dict(zip("ab", self.tables, strict=True)))
        else:
            self.each = nn.ModuleList(map(embank.torch.Embedding, self.tables))

    def forward(self, step):
        ids = torch.tensor([step])
        if self.kind == "turns in a collection":
            bags = {key: ids[None, : int(step % 2 == turn)] for turn, key in enumerate("ab")}
            return -sum(it.sum() for it in self.both(bags).values())
        is_spoiled = self.kind == "overflows" and step % 3 == 1
        return -self.each[step % 2 * (self.kind == "turns")](ids).sum() * (torch.nan if is_spoiled else 1)


@pytest.mark.parametrize("kind", ["plain", "trained before", "overflows", "turns", "turns in a collection"])
def test_no_batch_is_trained_twice_however_soon_each_attempt_ends(table, tmp_path, kind):
    def attempt(client):
        model = Counter(client, table.name, kind)
        state = {"model": model, "optimizer": (optimizer := embank.torch.Optimizer(model))}
        saved = embank.torch.resume(tmp_path, state, tables="skip ahead")
        first = saved["step"] + saved.steps_ahead if saved else 0
        embank.torch.save(tmp_path, state | {"step": first}, tables=False)
        for step in range(first, first + 20):
            optimizer.zero_grad()
            model(step).backward()
            with contextlib.suppress(ValueError):
                optimizer.step()
        return first

    tables = Counter(table.client, table.name, "plain").tables
    if kind == "trained before":
        for it in tables:
            it.update([999], torch.ones(1, 1).numpy())
            it.flush()
    firsts = []
    for _ in range(4):
        with embank.connect(table.client.address) as client:
            firsts.append(attempt(client))
    least = 19 if kind == "overflows" else 20  # No row has seen a last step that has overflowed.
    assert all(least <= later - first <= 20 for first, later in itertools.pairwise(firsts)), firsts
    assert sum(it.read(range(200))[0] for it in tables).max() == 1


def save_a_state_dict_too(folder, table, _rank):
    model = nn.Sequential(nn.Embedding(8, 4), nn.Linear(4, 1))
    embank.torch.convert(model, table.client, optimizer=embank.Adagrad(0.1), prefix=table.name)
    state = {"model": model, "optimizer": embank.torch.Optimizer(model)}
    for options in {"tables": False}, {"drain": False}, {}:
        train(state, 2)
        embank.torch.save(folder, state | {"weights": model.state_dict()}, **options)
        train(state, 2)
        embank.torch.save(folder, state | {"weights": model.state_dict()}, wait=False, **options).result()
    saved = embank.torch.resume(folder, state, tables="keep going")
    assert torch.equal(saved["weights"]["0.weight"], model[0].weight)


def test_a_state_dict_among_the_values_needs_no_drain_on_several_hosts(make_table, tmp_path):
    table = make_table(cache=embank.CacheConfig(shared=False))
    on_ranks(2, functools.partial(save_a_state_dict_too, tmp_path / "run"), table, tmp_path)
