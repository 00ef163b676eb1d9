"""A roll-back restores only the tables that are proved to be the job's own, or to hold nobody's work."""

from functools import partial
from unittest.mock import patch

import pytest
import torch
from counters import IDS, Counting, counts, program
from ranks import on_ranks

import embank
from embank.torch import (
    EmbeddingBagCollection,
    Optimizer,
    RowsMismatch,
    restore_tables,
    resume,
    save,
    save_tables,
)
from harness import wait_until

pytestmark = pytest.mark.filterwarnings("ignore:.*not being trained")

roll_back = partial(resume, tables="roll back")


def train_elsewhere(client, name, steps):
    with program(client, name) as other:
        other.train(name, steps=steps)


@pytest.mark.parametrize("way", ["save", "background", "after a load", "save_tables"])
def test_a_save_before_the_first_step_claims_only_what_the_job_goes_on_to_train(client, tmp_path, way):
    with program(client, "own", "shared") as job:
        if way == "after a load":
            for value in 1.0, 0.0:
                job.model.load_state_dict(dict.fromkeys(job.model.state_dict(), torch.full((10, 1), value)))
        if way == "save_tables":
            saved = save_tables(job.model, tmp_path / "run")
        else:
            save(tmp_path / "run", job.state, wait=way != "background")
        job.train("own", steps=5)
    train_elsewhere(client, "shared", 20)
    with program(client, "own", "shared") as job:
        call = partial(roll_back, tmp_path / "run", job.state)
        if way == "save_tables":
            call = partial(restore_tables, job.model, saved)
        with pytest.raises(RowsMismatch, match=r"'shared' has changed.*trains=\['own'\] leaves"):
            call()
        assert counts(client, "own", "shared") == [5, 20]
        call(trains=["own"])
    assert counts(client, "own", "shared") == [0, 20]


def test_a_table_of_a_collection_that_gets_no_ids_is_not_claimed(client, tmp_path):
    train_elsewhere(client, "shared", 1)
    with embank.connect(client.address) as own:
        model = EmbeddingBagCollection({"own": own.table("own", 1), "shared": own.table("shared")})
        optimizer = Optimizer(model)
        model({"own": IDS[:, None], "shared": IDS[:, None][:, :0]}).values().sum().backward()
        optimizer.step()
        save(tmp_path, {"model": model})
        train_elsewhere(client, "shared", 1)
        with pytest.raises(RowsMismatch, match="'shared' has changed"):
            roll_back(tmp_path, {"model": model})
    assert counts(client, "shared") == [2]


def test_a_job_that_fine_tunes_a_table_restarts_from_its_first_save_without_naming_it(client, tmp_path):
    train_elsewhere(client, "ads", 3)
    with program(client, "ads") as job:
        save(tmp_path, job.state)
    for _ in range(2):
        with program(client, "ads") as job:
            roll_back(tmp_path, job.state)
            assert counts(client, "ads") == [3]
            job.train("ads", steps=2)


def train_on_the_second_rank_alone(folder, table, rank):
    job = Counting(table.client, "common", "rare")
    if not roll_back(folder, job.state):
        save(folder, job.state)
        for _ in range(3):
            job.train("common", *["rare"] * rank)


def test_the_first_rank_notes_a_table_that_only_another_trains(client, tmp_path):
    for expected in [3, 1.5], [0, 0]:
        on_ranks(2, partial(train_on_the_second_rank_alone, tmp_path / "run"), client.table("t", 1), tmp_path)
        assert counts(client, "common", "rare") == expected


@pytest.mark.parametrize("frozen", [["ads"], []], ids=["frozen", "unused"])
def test_a_warm_start_does_not_make_the_other_jobs_table_its_own(client, tmp_path, frozen):
    with program(client, "ads") as production:
        production.train("ads")
        save(tmp_path / "production", production.state)
    with program(client, "ads", "trial", frozen=frozen) as job:
        resume(tmp_path / "production", job.state, tables="keep going", strict=False)
        job.train("trial")
        save(tmp_path / "trial", job.state)
    train_elsewhere(client, "ads", 4)
    with program(client, "ads", "trial", frozen=frozen) as job, pytest.raises(RowsMismatch, match="'ads'"):
        roll_back(tmp_path / "trial", job.state)
    assert counts(client, "ads") == [5]


def test_a_frozen_model_does_not_roll_the_job_back_whose_save_it_reads(client, tmp_path):
    with program(client, "ads") as production:
        production.train("ads")
        save(tmp_path, production.state)
        production.train("ads")
        with program(client, "ads", frozen=["ads"]) as job, pytest.raises(RowsMismatch, match="'ads'"):
            roll_back(tmp_path, job.state)
        production.train("ads")
    assert counts(client, "ads") == [3]


def test_rows_that_another_has_imported_on_another_cluster_are_not_taken_for_blank(client, tmp_path):
    train_elsewhere(client, "ads", 1)
    with program(client, "ads", "trial", frozen=["ads"]) as job:
        job.train("trial")
        save(tmp_path, job.state)
    with embank.local() as other:
        other.import_table("ads", torch.full((10, 1), 7.0), optimizer=embank.Sgd(1.0))
        with program(other, "ads", "trial", frozen=["ads"]) as job:
            roll_back(tmp_path, job.state, trains=["trial"])
        assert counts(other, "ads", "trial") == [7, 1]


def test_a_frozen_table_that_has_lost_rows_does_not_pass_for_the_saved_one(client, tmp_path):
    train_elsewhere(client, "ads", 1)
    with program(client, "ads", "trial", frozen=["ads"]) as job:
        job.train("trial")
        save(tmp_path, job.state)
    client.table("ads", retention=embank.Retention(max_rows=4))
    wait_until(lambda: client.table_stats("ads")[0] < len(IDS), "rows have been evicted")
    with program(client, "ads", "trial", frozen=["ads"]) as job:
        with pytest.raises(RowsMismatch, match="'ads' has lost rows"):
            roll_back(tmp_path, job.state)
        roll_back(tmp_path, job.state, trains=["ads", "trial"])
    assert counts(client, "ads") == [1]


def test_a_table_that_is_listed_as_being_restored_is_not_taken_for_lost(client, tmp_path):
    train_elsewhere(client, "ads", 1)
    with program(client, "ads", "trial", frozen=["ads"]) as job:
        job.train("trial")
        save(tmp_path, job.state)
        train_elsewhere(client, "ads", 1)
        status = client.status()
        for table in status["tables"]:
            table["loading"] = table["name"] == "ads"
        with patch.object(embank.Client, "status", return_value=status):
            with pytest.raises(RowsMismatch, match="'ads' is being restored"):
                roll_back(tmp_path, job.state)
            roll_back(tmp_path, job.state, trains=["trial"])
    assert counts(client, "ads") == [2]


def test_a_roll_back_reports_the_updates_that_were_lost_in_a_table_which_it_leaves(client, tmp_path):
    with embank.connect(client.address, cache=embank.CacheConfig(flush_interval=600)) as own:
        save(tmp_path, (job := Counting(own, "ads", "trial")).state)
        job.train("ads")
        client.table("ads").reset_state()
        job.model["ads"].table.update(IDS, torch.ones(10, 1))
        with pytest.raises(embank.UpdatesLost):
            roll_back(tmp_path, job.state, trains=["trial"])


def test_a_table_that_this_very_program_has_trained_and_frozen_is_no_longer_its_own(client, tmp_path):
    with program(client, "a", "b") as job:
        job.train("b")
        job.model["b"].requires_grad_(False)
        save(tmp_path, job.state)
        train_elsewhere(client, "b", 2)
        with pytest.raises(RowsMismatch, match="'b' has changed"):
            roll_back(tmp_path, job.state)


def test_nor_is_an_import_in_the_place_of_a_table_that_it_has_made(client, tmp_path):
    with program(client, "a", "b", frozen="b") as job:
        job.train("a")
        save(tmp_path, job.state)
        client.import_table("b", torch.full((10, 1), 7.0), optimizer=embank.Sgd(1.0), overwrite=True)
        with pytest.raises(RowsMismatch, match="'b' has changed"):
            roll_back(tmp_path, job.state)


@pytest.mark.parametrize("sign", ["trains", "saves elsewhere"])
def test_a_warm_started_job_does_not_sign_its_table_over_to_the_saves_job(client, tmp_path, sign):
    with program(client, "a", "b") as first:
        first.train("a")
        save(tmp_path / "first", first.state)
    with program(client, "a", "b") as job:
        resume(tmp_path / "first", job.state, tables="keep going", trains=["b"] if sign == "trains" else None)
        if sign != "trains":
            save(tmp_path / "second", job.state)
        job.train("b")
    with program(client, "a", "b") as first, pytest.raises(RowsMismatch, match="'b' has changed"):
        roll_back(tmp_path / "first", first.state)


def freeze_with_steps_in_the_cache(folder, shared, table, _rank):
    with embank.connect(table.client.address, cache=embank.CacheConfig(shared=shared)) as client:
        state = {"model": (model := embank.torch.Embedding(client.table(table.name)))}
        optimizer = embank.torch.Optimizer(model)
        for step in range(4):
            if step == 2:
                save(folder, state)
                saved = table.read(IDS)[0]
            optimizer.zero_grad()
            model(IDS).sum().backward()
            optimizer.step()
        model.requires_grad_(False)
        with pytest.raises(RowsMismatch, match="'a' has changed"):
            roll_back(folder, state)
        roll_back(folder, state, trains=["a"])
        assert (model.table.read(IDS)[0] == saved).all()


@pytest.mark.parametrize(("ranks", "shared"), [(1, False), (2, False), (2, None)])
def test_steps_in_the_cache_count_as_a_change_of_a_frozen_table(client, tmp_path, ranks, shared):
    case = partial(freeze_with_steps_in_the_cache, tmp_path / "run", shared)
    on_ranks(ranks, case, client.table("a", 4), tmp_path)
