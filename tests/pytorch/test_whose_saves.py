"""A folder gives up only the saves and checkpoints that are proved to be its own and no longer needed."""

import errno
import os
import shutil
import subprocess
import sys
import threading
from contextlib import nullcontext
from functools import partial

import pytest
from counters import Counting, counts, program

import embank
from embank import _save_order
from embank.torch import resume, save
from embank.torch.saves import _save_folder, _save_lock, _save_writer
from harness import Cluster, wait_until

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
        with program(other, "ads") as job:
            assert roll_back(tmp_path, job.state)["step"] == 1
        with program(other, "ads") as job, pytest.raises(embank.torch.RowsMismatch, match="roll back"):
            resume(tmp_path, job.state, tables="skip ahead")
    with program(client, "ads") as job:
        assert resume(tmp_path, job.state, tables="skip ahead")["step"] == 2


def test_so_does_one_on_a_copy_of_the_clusters_disks(tmp_path):
    saves, copy = tmp_path / "saves", Cluster(tmp_path / "copy", servers=1, shards=1)
    with Cluster(tmp_path / "own", servers=1, shards=1) as own, embank.connect(own.address) as client:
        with program(client, "ads") as job:
            first, _ = (step_and_save(job, saves, step, keep=3) for step in (1, 2))
        own.kill_all()
        for node, twin in zip(own.coordinators + own.servers, copy.coordinators + copy.servers, strict=True):
            shutil.copytree(node.data, twin.data)
        own.start_all()
        with copy, embank.connect(copy.address) as other, program(other, "ads") as job:
            roll_back(first, job.state)
            job.train("ads")
        with program(client, "ads") as job:
            assert roll_back(saves, job.state)["step"] == 2
            roll_back(first, job.state)
        assert steps_in(saves) == [2, 1], "on its own cluster it takes effect at once"


def test_but_a_local_cluster_on_another_port_is_no_copy(tmp_path):
    with embank.local(tmp_path / "data") as client, program(client, "ads") as job:
        first, _ = (step_and_save(job, tmp_path / "saves", step, keep=3) for step in (1, 2))
    with embank.local(tmp_path / "data") as client, program(client, "ads") as job:
        roll_back(first, job.state)
    assert steps_in(tmp_path / "saves") == [2, 1]


def test_so_does_one_that_restores_none_of_its_tables(client, tmp_path):
    with program(client, "ads") as job:
        step_and_save(job, tmp_path, 1)
        step_and_save(job, tmp_path, 2, tables=False)
    with program(client, "ads") as job:
        roll_back(tmp_path, job.state, trains=[])
    assert steps_in(tmp_path) == [1, 2]


def test_a_save_that_vanishes_during_a_prune_does_not_count_as_kept(client, tmp_path, monkeypatch):
    def remove_first(files, url, number):
        for path in tmp_path.glob("save-000002.*") if (tmp_path / "save-000003.json").exists() else ():
            path.unlink()
        return read_manifest(files, url, number)

    job, read_manifest = Counting(client, "ads"), _save_order.read_manifest
    first = step_and_save(job, tmp_path, 1)
    step_and_save(job, tmp_path, 2, tables=False)
    monkeypatch.setattr(_save_order, "read_manifest", remove_first)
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


def test_nor_does_it_push_out_an_older_good_one(client, tmp_path):
    job = Counting(client, "ads")
    saves = [step_and_save(job, tmp_path, step, keep=4) for step in (1, 2, 3, 4)]
    roll_back(saves[1], job.state)
    step_and_save(job, tmp_path, 5, keep=4)
    assert steps_in(tmp_path) == [1, 4, 2, 5]
    step_and_save(job, tmp_path, 6, keep=4)
    assert steps_in(tmp_path) == [1, 2, 5, 6]


def fail_after_the_rows(job, folder, error, **options):
    def write_a_part(self, number, *_):
        (folder / f"save-{number:06}.pt").write_bytes(b"PK")
        raise error

    with pytest.MonkeyPatch.context() as patch, pytest.raises(type(error)):
        patch.setattr(_save_folder.SaveFolder, "finish", write_a_part)
        step_and_save(job, folder, 99, **options)


@pytest.mark.parametrize("place", ["run/tables", "rows"])
def test_an_operators_prune_keeps_the_save_before_a_killed_one(client, tmp_path, place):
    options = {"tables_url": str(tmp_path / place)} if place == "rows" else {}
    job = Counting(client, "ads")
    for step in 1, 2:
        step_and_save(job, tmp_path / "run", step, **options)
    fail_after_the_rows(job, tmp_path / "run", SystemExit(), **options)
    embank.prune_checkpoints(tmp_path / place, keep=1)
    assert [it.id for it in embank.list_checkpoints(tmp_path / place)] == [2, 3]
    assert roll_back(tmp_path / "run", job.state)["step"] == 2 and counts(client, "ads") == [2]


@pytest.mark.parametrize(("error", "left"), [(embank.FileError("No space", path=""), 1), (SystemExit(), 2)])
def test_saves_that_fail_or_are_killed_do_not_pile_up(client, tmp_path, error, left):
    step_and_save(job := Counting(client, "ads"), tmp_path, 1)
    for _ in range(3):
        fail_after_the_rows(job, tmp_path, error)
    assert len(embank.list_checkpoints(tmp_path / "tables")) == len(list(tmp_path.glob("*.pt"))) == left
    assert steps_in(tmp_path) == [1]
    for step in 5, 6:
        step_and_save(job, tmp_path, step, keep=3)
    for it in embank.saves(tmp_path):
        assert [roll_back(it, job.state)["step"]] == counts(client, "ads")


@pytest.mark.parametrize("tables", [False, True])
def test_only_a_later_save_with_rows_makes_up_for_one_that_failed_in_the_background(client, tmp_path, tables):
    with (
        nullcontext() if tables else pytest.raises((OSError, embank.FileError)),
        program(client, "ads") as job,
    ):
        (folder := tmp_path / "run").touch()
        wait_until(step_and_save(job, folder, 1, wait=False).done, "it has failed")
        folder.unlink()
        step_and_save(job, folder, 2, tables=tables)


def test_a_dense_save_in_the_background_does_not_wait_for_an_earlier_ones_rows(client, tmp_path, monkeypatch):
    may_write, write = threading.Event(), _save_writer.write_rows
    monkeypatch.setattr(_save_writer, "write_rows", lambda *given: (may_write.wait(30), write(*given))[1])
    full = step_and_save(job := Counting(client, "ads"), tmp_path, 1, wait=False)
    step_and_save(job, tmp_path, 2, wait=False, tables=False).result()
    assert not full.done()
    may_write.set()
    assert roll_back(tmp_path, job.state)["step"] == 1


def test_a_child_that_is_forked_during_a_save_does_not_keep_its_lock(tmp_path):
    code = f"""
import os, sys
from embank.torch.saves._save_lock import locked
with locked({str(tmp_path)!r}, 1):
    os.fork() or (print(flush=True), sys.stdin.read())
    os._exit(0)
"""
    with subprocess.Popen(
        [sys.executable, "-c", code], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as killed:
        assert killed.stdout.readline() and killed.wait() == 0
        with _save_lock.locked(str(tmp_path), 0):
            pass


def test_a_save_that_has_gone_is_not_taken_for_the_next_with_its_number(client, tmp_path):
    step_and_save(job := Counting(client, "ads"), tmp_path, 1)
    gone = step_and_save(job, tmp_path, 2, tables=False)
    roll_back(tmp_path, job.state)
    step_and_save(job, tmp_path, 3, tables=False)
    with pytest.raises(embank.FileMissing):
        resume(gone, job.state, tables="skip ahead")


@pytest.mark.parametrize(("keep", "returns", "left"), [(3, True, [1, 4, 5]), (4, False, [3, 4, 1, 5])])
def test_a_look_at_an_old_save_costs_none_that_keep_has_room_for(client, tmp_path, keep, returns, left):
    job = Counting(client, "ads")
    saves = [step_and_save(job, tmp_path, step, keep=9) for step in (1, 2, 3, 4)]
    roll_back(saves[0], job.state)
    if returns:
        roll_back(saves[-1], job.state)
    step_and_save(job, tmp_path, 5, keep=keep)
    assert steps_in(tmp_path) == left


def test_the_drafts_of_a_killed_save_go(client, tmp_path):
    save(tmp_path, (job := Counting(client, "a")).state)
    for name in "save-000001.json", "save-000009.begun", "notes":
        (tmp_path / f"{name}.{'0' * 16}.draft").touch()
    save(tmp_path, job.state)
    assert sorted(it.name.partition(".")[0] for it in tmp_path.glob("*.draft")) == ["notes", "save-000009"]


@pytest.mark.parametrize("has_manifest", [True, False])
def test_the_next_save_first_removes_the_rows_of_one_that_was_killed(client, tmp_path, has_manifest):
    def die(_folder, _number, checkpoint):
        if not has_manifest:
            (tmp_path / f"tables/checkpoint-{checkpoint:06}.json").unlink()
        raise SystemExit

    step_and_save(job := Counting(client, "ads"), tmp_path, 1)
    (stranger := tmp_path / "tables/rows/1-00000000-shard-00000-0.rows").touch()
    files = []
    for _ in range(3):
        with pytest.MonkeyPatch.context() as patch, pytest.raises(SystemExit):
            patch.setattr(_save_folder.SaveFolder, "note_rows", die)
            step_and_save(job, tmp_path, 99)
        files.append(len(list(tmp_path.glob("tables/rows/*"))))
    assert len(set(files)) == 1
    step_and_save(job, tmp_path, 5)
    assert len(embank.list_checkpoints(tmp_path / "tables")) == 1 and stranger.exists()
    assert roll_back(tmp_path, job.state)["step"] == 5 and counts(client, "ads") == [5]


@pytest.mark.parametrize("number", [errno.ENOSPC, errno.EROFS, errno.EACCES])
def test_a_roll_back_that_cannot_give_up_later_saves_raises_unless_it_may_not_write(client, tmp_path, number):
    def fail(*_):
        raise embank.FileError(f"cannot write: {os.strerror(number)} (os error {number})", path="")

    job = Counting(client, "ads")
    for step in 1, 2:
        step_and_save(job, tmp_path, step, keep=2)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(_save_folder.SaveFolder, "move_to_epoch", fail)
        roll_back(tmp_path, job.state)
        with pytest.raises(embank.FileError, match="Repeat") if number == errno.ENOSPC else nullcontext():
            roll_back(embank.saves(tmp_path)[0], job.state)
    roll_back(embank.saves(tmp_path)[0], job.state)
    assert roll_back(tmp_path, job.state)["step"] == 1
