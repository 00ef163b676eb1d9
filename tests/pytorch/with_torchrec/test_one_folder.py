"""A script that keeps one checkpoint may die between the rows' save and its own, any number of times."""

import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from pair import Job, assert_close, batches, is_large, on_ranks

import embank
from embank.torchrec import Rows
from harness import Cluster


def new_job(client):
    return Job(Rows(client, is_large, staleness=embank.Staleness(slack=0)))


def first_run(client, folder):
    (job := new_job(client)).train(1)
    job.rows.save(folder / "run")
    dcp.save({"model": job.model}, checkpoint_id=folder / "run")
    torch.save((job.train(2), job.weights()), folder / f"expected-{dist.get_rank()}")
    job.rows.save(folder / "run")


def restart(client, folder, order):
    job, place = new_job(client), folder / "run"
    for call in ["rows", "others"][::order]:
        job.rows.restore(place) if call == "rows" else dcp.load({"model": job.model}, checkpoint_id=place)
    assert_close((job.train(2), job.weights()), torch.load(folder / f"expected-{dist.get_rank()}"))
    job.rows.save(place)


@pytest.mark.parametrize("ranks", [1, 2])
def test_a_restart_gets_the_rows_of_the_checkpoint_in_force(own_cluster, tmp_path, ranks):
    on_ranks(ranks, first_run, own_cluster, tmp_path)
    for order in 1, -1, 1:
        on_ranks(ranks, restart, own_cluster, tmp_path, order)


def save_without_embank(_client, folder):
    (job := Job(None)).train(1)
    dcp.save({"model": job.model}, checkpoint_id=folder / "run")
    torch.save(job.weights(), folder / f"expected-{dist.get_rank()}")


def move_in_and_die(client, folder):
    (job := new_job(client)).rows.restore(folder / "run", optimizer_state=False)
    dcp.load({"model": job.model}, checkpoint_id=folder / "run")
    job.rows.save(folder / "elsewhere")
    assert_close(job.weights(), torch.load(folder / f"expected-{dist.get_rank()}"))
    job.train(2)
    job.rows.save(folder / "run")


@pytest.mark.parametrize("ranks", [1, 2])
def test_also_if_that_is_still_torchrecs_own(own_cluster, tmp_path, ranks):
    for run in save_without_embank, move_in_and_die, move_in_and_die, move_in_and_die:
        on_ranks(ranks, run, own_cluster, tmp_path)


def load_an_export_beside_live_rows(client, folder):
    (job := new_job(client)).train(1)
    job.rows.save(place := folder / "run")
    with job.rows.exporting():
        dcp.save({"model": job.model}, checkpoint_id=place)
    job.train(2)
    job.rows.drain()
    before = client.moments(names := [it.name for it in job.rows.tables])
    for options in {"tables": "keep going"}, {"tables": "skip ahead"}, {"trains": []}:
        job.rows.restore(place, **options)
        dcp.load({"model": job.model}, checkpoint_id=place)
        with pytest.raises(embank.torch.RowsMismatch, match="roll back all"):
            job.model(*batches(3, 1))
        assert client.moments(names) == before


def test_only_a_roll_back_of_all_tables_takes_such_a_checkpoints_rows(own_cluster, tmp_path):
    on_ranks(1, load_an_export_beside_live_rows, own_cluster, tmp_path)


def load_other_rows_than_were_imported(client, folder):
    (job := new_job(client)).train(2)
    dcp.save({"model": job.model}, checkpoint_id=folder / "own")
    job.rows.import_from(folder / "run", optimizer_state=False)
    dcp.load({"model": job.model}, checkpoint_id=folder / "own")
    with pytest.raises(embank.torch.RowsMismatch, match="belongs with"):
        job.train(1)


def test_an_import_vouches_only_for_a_checkpoint_that_holds_rows(own_cluster, tmp_path):
    for run in save_without_embank, load_other_rows_than_were_imported:
        on_ranks(1, run, own_cluster, tmp_path)


def skip_ahead_and_die(client, folder, attempt, tables):
    job, place = new_job(client), folder / "run"
    if attempt:
        ahead = job.rows.restore(place, tables="skip ahead").steps_ahead
        assert ahead == 3 * attempt
        dcp.load({"model": job.model}, checkpoint_id=place)
    else:
        job.train(1)
        job.rows.save(place, tables=tables)
        dcp.save({"model": job.model}, checkpoint_id=place)
    job.train(2, steps=3)
    job.rows.save(place, tables=tables or attempt == 2)


@pytest.mark.parametrize("tables", [True, False])
def test_or_if_the_restarts_skip_ahead(own_cluster, tmp_path, tables):
    for attempt in range(4):
        on_ranks(1, skip_ahead_and_die, own_cluster, tmp_path, attempt, tables)


def save_the_rows_last(client, folder):
    job = new_job(client)

    def train_and_save():
        job.train(1)
        dcp.save({"model": job.model}, checkpoint_id=folder / "run")
        job.rows.save(folder / "run")

    train_and_save()
    with pytest.warns(RuntimeWarning, match=r"Call rows\.save first"):
        train_and_save()


def test_replacing_a_checkpoint_before_its_rows_are_saved_warns(own_cluster, tmp_path):
    on_ranks(1, save_the_rows_last, own_cluster, tmp_path)


@pytest.fixture
def own_cluster(tmp_path):
    with Cluster(tmp_path / "cluster") as cluster:
        yield cluster
