"""A job may destroy only what it trains: an experiment that reads production's table never rolls it back."""

from copy import deepcopy

import pytest
import torch
import torch.distributed.checkpoint as dcp
from torch import nn

import embank
from embank.torch import (
    Embedding,
    Optimizer,
    RowsMismatch,
    convert,
    restore_tables,
    resume,
    save,
    save_tables,
)

pytestmark = pytest.mark.filterwarnings("ignore:.*single process", "ignore:.*not being trained")

IDS = torch.arange(10)
COUNTING = {"dim": 1, "optimizer": embank.Sgd(1.0), "init": embank.Zeros()}


class Experiment(nn.Module):
    """Each step adds one to the rows that it trains."""

    def __init__(self, client, reads="frozen"):
        super().__init__()
        self.base, self.own = (Embedding(client.table(name, **COUNTING)) for name in ("ads", "trial"))
        self.base.requires_grad_(reads != "frozen")
        self.reads, self.optimizer = reads, Optimizer(self.own if reads == "in no optimizer" else self)

    def step(self):
        base = self.base(IDS)
        (-(base.detach() if self.reads == "detached" else base) - self.own(IDS)).sum().backward()
        self.optimizer.step()
        self.zero_grad()


def train_production(client):
    client.table("ads", **COUNTING).update(IDS, -torch.ones(len(IDS), 1))
    client.flush()


def counts(client):
    return [client.table(name).read([0])[0].item() for name in ("ads", "trial")]


@pytest.mark.parametrize("reads", ["frozen", "in no optimizer", "detached"])
@pytest.mark.parametrize("steps", [0, 1])
def test_a_roll_back_spares_a_table_that_the_job_only_reads(client, tmp_path, reads, steps):
    train_production(client)
    with embank.connect(client.address) as attempt:
        model = Experiment(attempt, reads)
        for _ in range(steps):
            model.step()
        save(tmp_path, {"model": model})
        model.step()
    train_production(client)
    with embank.connect(client.address) as attempt:
        state = {"model": Experiment(attempt, reads)}
        with pytest.raises(RowsMismatch, match=r"'ads'.*trains=\['trial'\]"):
            resume(tmp_path, state, tables="roll back")
        assert counts(client) == [2, steps + 1]
        resume(tmp_path, state, tables="roll back", trains=["trial"])
        assert counts(client) == [2, steps]
        state["model"].step()
    train_production(client)
    assert counts(client) == [3, steps + 1]


def test_one_that_has_not_changed_needs_no_word_and_keeps_its_other_workers(client, tmp_path):
    train_production(client)
    production = client.table("ads")
    with embank.connect(client.address) as attempt:
        save(tmp_path, state := {"model": Experiment(attempt)})
        state["model"].step()
        resume(tmp_path, state, tables="roll back")
    production.update(IDS, -torch.ones(len(IDS), 1))
    production.flush()
    assert counts(client) == [2, 0]


def test_a_table_that_was_trained_and_then_frozen_comes_back_only_if_it_is_named(client, tmp_path):
    with embank.connect(client.address) as attempt:
        (model := Experiment(attempt, reads="and trains")).step()
        model.base.requires_grad_(False)
        save(tmp_path, {"model": model})
    for _ in range(2):
        train_production(client)
        with embank.connect(client.address) as attempt:
            with pytest.raises(RowsMismatch, match="'ads'"):
                resume(tmp_path, state := {"model": Experiment(attempt)}, tables="roll back")
            assert counts(attempt) == [2, 1]
            resume(tmp_path, state, tables="roll back", trains=["ads", "trial"])
            save(tmp_path, state)
        assert counts(client) == [1, 1]


def test_one_that_was_unfrozen_after_the_save_comes_back_once_it_is_named(client, tmp_path):
    train_production(client)
    with embank.connect(client.address) as attempt:
        save(tmp_path, {"model": (model := Experiment(attempt))})
        model.requires_grad_(True).step()
    with embank.connect(client.address) as attempt:
        with pytest.raises(RowsMismatch, match="'ads'"):
            resume(tmp_path, state := {"model": Experiment(attempt)}, tables="roll back")
        resume(tmp_path, state, tables="roll back", trains=["ads", "trial"])
        assert counts(attempt) == [1, 0]


def test_a_new_cluster_gets_the_tables_that_were_only_read_too(client, tmp_path):
    train_production(client)
    (model := Experiment(client)).step()
    save(tmp_path, {"model": model})
    with embank.local() as other:
        resume(tmp_path, {"model": (later := Experiment(other))}, tables="roll back")
        later.load_state_dict(deepcopy(model.state_dict()))
        assert counts(other) == [1, 1]


def test_nor_does_a_load_of_the_experiments_state_dict_overwrite_it(client, tmp_path):
    def small(client):
        tables = {
            it: nn.Embedding.from_pretrained(torch.zeros(10, 1), it == "ads") for it in ("ads", "trial")
        }
        return convert(nn.ModuleDict(tables), client, optimizer=embank.Sgd(1.0), if_exists="keep")

    train_production(client)
    with embank.connect(client.address) as attempt:
        optimizer = Optimizer(model := small(attempt))
        tables, state = save_tables(model, tmp_path / "tables"), deepcopy(model.state_dict())
        dcp.save(state, checkpoint_id=tmp_path / "dense")
        (-model["trial"](IDS)).sum().backward()
        optimizer.step()
        train_production(client)
        with pytest.raises(RowsMismatch, match="'ads' frozen"):
            model.load_state_dict(state)
        dcp.load(filled := model.state_dict(), checkpoint_id=tmp_path / "dense")
        restore_tables(model, tables, trains=["trial"])
        for it in filled, state:
            model.load_state_dict(it)
        assert [it(IDS)[0].item() for it in model.values()] == [2, 0]
    train_production(client)
    assert counts(client) == [3, 0]


def test_a_save_from_before_the_first_step_brings_back_the_new_tables_of_its_optimizer(client, tmp_path):
    with embank.connect(client.address) as attempt:
        save(tmp_path, {"model": (model := Experiment(attempt, reads="and trains"))})
        model.step()
    with embank.connect(client.address) as attempt:
        resume(tmp_path, {"model": Experiment(attempt, reads="and trains")}, tables="roll back")
        assert counts(attempt) == [0, 0]


def test_a_frozen_model_with_no_optimizer_overwrites_trained_rows_only_once_it_is_unfrozen(client):
    train_production(client)
    state = {"ads.weight": torch.full((10, 1), 7.0)}
    with embank.connect(client.address) as evaluator:
        model = nn.ModuleDict({"ads": nn.Embedding(len(IDS), 1)}).requires_grad_(False)
        convert(model, evaluator, if_exists="keep")
        with pytest.raises(RowsMismatch, match="'ads' frozen"):
            model.load_state_dict(state)
        assert client.table("ads").read(IDS)[0].tolist() == [[1]] * 10
        with embank.torch.replace_current_rows():
            model.requires_grad_(True).load_state_dict(state)
    assert client.table("ads").read(IDS)[0].tolist() == [[7]] * 10


def test_an_evaluator_loads_one_state_after_another_into_a_frozen_table_that_nobody_trains(client):
    for value in 7.0, 8.0:
        with embank.connect(client.address) as evaluator:
            model = nn.ModuleDict({"ads": nn.Embedding(len(IDS), 1)}).requires_grad_(False)
            convert(model, evaluator, if_exists="keep")
            model.load_state_dict({"ads.weight": torch.full((10, 1), value)})
        assert client.table("ads").read(IDS)[0].tolist() == [[value]] * 10
