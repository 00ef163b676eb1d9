"""A load discards only the steps of its own job, unless the caller says otherwise."""

from copy import deepcopy
from functools import partial

import lightning
import pytest
import torch
from counters import IDS, Counting, counters, counts, program
from ranks import on_ranks

import embank
from embank.torch import Optimizer, RowsMismatch, replace_current_rows, restore_tables, save_tables

pytestmark = pytest.mark.filterwarnings("ignore:.*not being trained", "ignore:.*many workers")

refused = partial(pytest.raises, RowsMismatch, match="replace_current_rows")


def load(model, value):
    model.load_state_dict(dict.fromkeys(model.state_dict(), torch.full((10, 1), float(value))))


@pytest.mark.parametrize("evaluator", ["plain", "with an optimizer", "that has loaded before", "by copy_"])
def test_an_evaluator_does_not_take_a_running_jobs_rows_back(client, evaluator):
    model = counters(client, "ads").eval()
    if evaluator == "with an optimizer":
        Optimizer(model)
    for value in [1, 0] if evaluator == "that has loaded before" else []:
        load(model, value)
    with program(client, "ads") as job:
        job.train("ads", steps=10)
        with refused(), torch.no_grad():
            model["ads"].weight.copy_(torch.ones(10, 1)) if evaluator == "by copy_" else load(model, 3)
        job.train("ads")
    assert counts(client, "ads") == [11]


def test_a_restart_loads_the_present_rows_at_once_and_older_ones_if_it_says_so(client):
    with program(client, "ads") as job:
        job.train("ads", steps=10)
    with program(client, "ads") as job:
        load(job.model, 10)
        with refused():
            load(job.model, 3)
        with replace_current_rows():
            load(job.model, 3)
        load(job.model, 4)
        job.train("ads")
    assert counts(client, "ads") == [5]


def test_a_job_returns_to_its_best_state_but_not_in_a_table_that_only_another_trains(client):
    with program(client, "own", "shared") as job:
        job.train("own")
        best = deepcopy(job.model.state_dict())
        job.train("own")
        job.model.load_state_dict(best)
        job.train("own", steps=2)
        with program(client, "shared") as other:
            other.train("shared")
        with refused():
            job.model.load_state_dict(best)
    assert counts(client, "own", "shared") == [3, 1]


def test_a_survivor_does_not_load_over_the_job_that_has_shut_it_out(client):
    with program(client, "ads") as survivor, program(client, "ads") as job:
        survivor.train("ads")
        with replace_current_rows():
            load(job.model, 5)
        job.train("ads")
        with refused():
            load(survivor.model, 1)
    assert counts(client, "ads") == [6]


def return_to_the_best_state(table, rank):
    job = Counting(table.client, "common", "rare", "anothers")
    best = deepcopy(job.model.state_dict())
    job.train("common", *["rare"] * rank)
    Optimizer(job.model)
    with refused():
        load(job.model, 7)
    found = counts(table.client, *job.model)
    job.model.load_state_dict(best)
    return found


def test_ranks_own_together_what_any_of_them_has_trained_and_refuse_together(client, tmp_path):
    with program(client, "anothers") as other:
        other.train("anothers")
    assert on_ranks(2, return_to_the_best_state, client.table("t", 1), tmp_path) == [[1, 0.5, 1]] * 2
    assert counts(client, "common", "rare", "anothers") == [0, 0, 1]


class Module(lightning.LightningModule):
    def __init__(self, client, url):
        super().__init__()
        self.ads, self.url = counters(client, "ads")["ads"], url

    def training_step(self, *_):
        return -self.ads(IDS).sum()

    validation_step = training_step

    def configure_optimizers(self):
        return Optimizer(self)

    def on_save_checkpoint(self, checkpoint):
        checkpoint["tables"] = save_tables(self, self.url)

    def on_load_checkpoint(self, checkpoint):
        restore_tables(self.ads, checkpoint["tables"])  # Which is no LightningModule.


def test_under_lightning_only_a_fit_or_the_program_that_has_trained_rolls_the_rows_back(client, tmp_path):
    def trainer(steps, *callbacks):
        off = dict.fromkeys(["logger", "enable_progress_bar", "enable_model_summary"], False)
        off["enable_checkpointing"] = bool(callbacks)
        return lightning.Trainer(accelerator="cpu", max_steps=steps, callbacks=list(callbacks), **off)

    loader, old, url = torch.utils.data.DataLoader(range(2)), tmp_path / "old.ckpt", tmp_path / "rows"
    every = lightning.pytorch.callbacks.ModelCheckpoint(tmp_path, "old", every_n_train_steps=6)
    with embank.connect(client.address) as own:
        trainer(10, every).fit(Module(own, url), loader)
    with embank.connect(client.address) as own:
        with pytest.raises(RowsMismatch, match="'ads' has changed"):
            Module.load_from_checkpoint(old, client=own, url=url)
        with pytest.raises(RowsMismatch, match="'ads' has changed"):
            trainer(0).validate(Module(own, url), loader, old)
    assert counts(client, "ads") == [10]
    with embank.local() as other:
        assert Module.load_from_checkpoint(old, client=other, url=url).eval().ads(IDS).mean() == 6
    with embank.connect(client.address) as own:
        trainer(8).fit(Module(own, url), loader, ckpt_path=old)
        own.flush()
        assert counts(client, "ads") == [8]
        Module.load_from_checkpoint(old, client=own, url=url)
    assert counts(client, "ads") == [6]
