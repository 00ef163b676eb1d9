"""A model starts from the rows that its script asks for, or is told otherwise."""

from dataclasses import replace

import pytest
import torch
import torch.distributed as dist
from pair import Job, Model, is_large, on_ranks, one_table
from torch import nn

import embank
from embank.torchrec import Rows

pytestmark = pytest.mark.filterwarnings("ignore", "error::RuntimeWarning")


@pytest.mark.parametrize(
    ("init_fn", "deviation"),
    [
        (lambda it: it.data[0].zero_(), 0.1 / 3**0.5),
        (lambda it: nn.init.trunc_normal_(nn.init.zeros_(it)[1:], std=0.02), 0.02),
        (lambda it: (it.data.zero_(), it.device.type == "meta" or it.data[1:].normal_(0, 0.02)), 0.02),
    ],
)
def test_an_init_fn_that_is_not_one_fill_gives_torchrecs_rows(alone, client, init_fn, deviation):
    rows = one_table(client, 100, init_fn=init_fn)[0](range(100))
    assert not rows[0].any() and rows[1:].std().item() == pytest.approx(deviation, rel=0.3)


def test_two_live_models_cannot_train_one_table(alone, client):
    first, _ = one_table(client)
    one_table(client)
    with pytest.raises(embank.torch.WeightError, match="its own `prefix`"):
        first([1])


def check_a_sweep(client, _folder):
    with embank.connect(client.address) as shared:
        losses = [Job(Rows(shared, is_large, if_exists="replace")).train(1, 30) for _ in range(2)]
        dist.barrier()
    torch.testing.assert_close(*losses)


@pytest.mark.parametrize("ranks", [1, 2])
def test_each_trial_of_a_sweep_may_replace_the_tables(cluster, tmp_path, ranks):
    on_ranks(ranks, check_a_sweep, cluster, tmp_path)


def test_rows_that_an_earlier_program_imported_are_warned_of(alone, client):
    Job(Rows(client, is_large)).rows.import_from(Model(device=torch.device("cpu")))
    with pytest.warns(RuntimeWarning, match="filled or trained before"):
        Job(Rows(client, is_large)).train(1)


def test_an_import_keeps_a_retention_that_was_set_after_the_model_was_built(alone, client):
    rows, retention = Job(Rows(client, is_large)).rows, embank.Retention(ttl=86400)
    for table in rows.tables:
        client.table(table.name, retention=retention)
    rows.import_from(Model(device=torch.device("cpu")))
    assert {client.table(it.name).info.retention for it in rows.tables} == {retention}


@pytest.mark.parametrize("setting", ["staleness", "eps", "weight_decay"])
def test_an_import_keeps_the_other_later_settings_too(alone, client, setting):
    rule = torch.optim.Adagrad if setting == "eps" else torch.optim.SGD
    rows, bounds = Job(Rows(client, is_large), rule).rows, embank.Staleness(read_bound=0, write_bound=1)
    at_first = client.tables()
    for it in at_first:
        if setting == "staleness":
            client.table(it.name, staleness=bounds)
        else:
            client.table(it.name, optimizer=replace(it.optimizer, **{setting: 0.25}))
    changed = client.tables()
    rows.import_from(Model(device=torch.device("cpu")), optimizer_state=False)
    assert client.tables() == changed != at_first


def test_a_load_of_the_models_own_entries_does_not_vouch_for_earlier_rows(alone, client):
    Job(Rows(client, is_large)).train(1)
    job = Job(Rows(client, is_large))
    job.model.load_state_dict(job.model.state_dict())
    with pytest.raises(embank.torch.RowsMismatch, match="if_exists"):
        job.train(1)
