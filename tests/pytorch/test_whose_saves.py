"""A folder gives up only the saves and checkpoints that are proved to be its own and no longer needed."""

from functools import partial

import pytest
from counters import Counting, counts, program

import embank
from embank.torch import _save_folder, resume, save

roll_back = partial(resume, tables="roll back")


def steps_in(folder):
    return [it.values["step"] for it in embank.saves(folder)]


def step_and_save(job, folder, step, **options):
    job.train("ads")
    return save(folder, job.state | {"step": step}, **options)


def test_a_roll_back_on_another_cluster_leaves_the_latest_dense_save_to_its_job(client, tmp_path):
    with program(client, "ads") as job:
        step_and_save(job, tmp_path, 1)
        step_and_save(job, tmp_path, 2, tables=False)
    with embank.local() as other:
        for tables in "roll back", "skip ahead":
            with program(other, "ads") as job:
                assert resume(tmp_path, job.state, tables=tables)["step"] == 1
    with program(client, "ads") as job:
        assert resume(tmp_path, job.state, tables="skip ahead")["step"] == 2


def test_so_does_one_that_restores_none_of_its_tables(client, tmp_path):
    with program(client, "ads") as job:
        step_and_save(job, tmp_path, 1)
        step_and_save(job, tmp_path, 2, tables=False)
    with program(client, "ads") as job:
        roll_back(tmp_path, job.state, trains=[])
    assert steps_in(tmp_path) == [1, 2]


def test_a_save_that_vanishes_during_a_prune_does_not_count_as_kept(client, tmp_path, monkeypatch):
    def remove_first(files, url, number):
        for path in tmp_path.glob("save-000002.*"):
            path.unlink()
        return read_manifest(files, url, number)

    job, read_manifest = Counting(client, "ads"), _save_folder.read_manifest
    first = step_and_save(job, tmp_path, 1)
    step_and_save(job, tmp_path, 2, tables=False)
    monkeypatch.setattr(_save_folder, "read_manifest", remove_first)
    step_and_save(job, tmp_path, 3, keep=2)
    assert steps_in(tmp_path) == [1, 3] and roll_back(first, job.state)


def test_nor_does_one_whose_manifest_is_damaged(client, tmp_path):
    job = Counting(client, "ads")
    first, _ = (step_and_save(job, tmp_path, step, keep=2) for step in (1, 2))
    (tmp_path / "save-000002.json").write_text("{")
    step_and_save(job, tmp_path, 3, keep=2)
    assert roll_back(first, job.state)["step"] == 1 and counts(client, "ads") == [1]


def test_a_prune_leaves_the_checkpoints_that_others_keep_among_its_own(client, tmp_path):
    job = Counting(client, "ads")
    url = step_and_save(job, tmp_path / "last", 1).tables_url
    best = step_and_save(job, tmp_path / "best", 2, tables_url=url)
    for step in 3, 4:
        last = step_and_save(job, tmp_path / "last", step)
    assert [it.id for it in embank.list_checkpoints(url)] == [best.checkpoint, last.checkpoint]
    assert roll_back(best, job.state)["step"] == 2 and counts(client, "ads") == [2]


@pytest.mark.parametrize("tables", ["roll back", "keep going"])
def test_a_restart_does_not_return_to_a_save_that_the_job_has_gone_behind(client, tmp_path, tables):
    with program(client, "ads") as job:
        first, second, _ = (step_and_save(job, tmp_path, step, keep=5) for step in (1, 2, 3))
    for chosen in first, second:
        with program(client, "ads") as job:
            roll_back(chosen, job.state)
            job.train("ads", steps=5)
        with program(client, "ads") as job:
            assert resume(tmp_path, job.state, tables=tables) == chosen.values
    assert counts(client, "ads") == [2 if tables == "roll back" else 7]


def test_such_a_save_does_not_count_towards_keep(client, tmp_path):
    job = Counting(client, "ads")
    first, _ = (step_and_save(job, tmp_path, step, keep=2) for step in (1, 2))
    roll_back(first, job.state)
    last = step_and_save(job, tmp_path, 3, keep=2)
    assert steps_in(tmp_path) == [1, 3] and len(embank.list_checkpoints(last.tables_url)) == 2
