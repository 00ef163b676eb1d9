"""A restart does not silently take a save whose rows have a successor's steps, or which has been replaced."""

import shutil
import sys
from contextlib import ExitStack

import pytest
from counters import counts, program

import embank
from embank.torch import resume, save
from embank.torch.saves import _announcement
from embank.torch.saves._save_folder import SaveFolder

pytestmark = pytest.mark.filterwarnings("ignore:staleness may have hurt")


class Job:
    """Its step counts what it has trained, and so do the rows unless another program trains them too."""

    def __init__(self, counting, folder):
        self._counting, self._folder, self.step = counting, folder, 0
        self.table = counting.model["a"].table

    def resume(self, tables="keep going", source=None, **options):
        saved = resume(source or self._folder, self._counting.state, tables=tables, **options)
        self.step = saved["step"] + saved.steps_ahead if saved else 0
        return self

    def train(self, steps=1, table="a"):
        self._counting.train(table, steps=steps)
        self.step += steps
        return self

    def save(self, **options):
        save(self._folder, self._counting.state | {"step": self.step}, **options)
        return self

    def steps_and_rows(self):
        return self.step, round(*counts(self.table.client, "a"))  # A job of two hosts rounds its gradients.


@pytest.fixture
def start(client, tmp_path):
    def start(cluster=client, names="a", frozen=(), within=None):
        return Job((within or stack).enter_context(program(cluster, *names, frozen=frozen)), tmp_path)

    with ExitStack() as stack:
        yield start


@pytest.fixture
def other():
    with embank.local() as other:
        yield other


@pytest.mark.parametrize("has_rows", [True, False])
@pytest.mark.parametrize("saves_untrained", [True, False])
def test_a_restart_asks_though_the_successor_saved_no_step(start, tmp_path, has_rows, saves_untrained):
    old = start().resume().train().save(tables=has_rows)
    new = start().resume()
    if saves_untrained:
        new.save(tables=False)
    new.train(5)
    old.train().save(tables=has_rows)
    with pytest.raises(embank.Conflict, match="Choose"):
        start().resume("roll back" if has_rows else "keep going")
    restart = start().resume("roll back" if has_rows else "keep going", embank.saves(tmp_path)[0])
    assert restart.steps_and_rows() == ((1, 1) if has_rows else (6, 7))  # Both have had step 2.
    restart.train().save(overwrite=True)
    assert start().resume("roll back").steps_and_rows() == restart.steps_and_rows()


def test_also_if_the_successor_found_no_save(start):
    old = start().resume().train()
    start().resume().train(5)
    old.save()
    with pytest.raises(embank.Conflict, match="Choose"):
        start().resume("roll back")


def test_also_if_the_successor_is_a_standby_that_resumed_first(start):
    start().resume().train().save()
    standby = start().resume()
    old = start().resume().train().save()
    standby.train(2).save()
    old.train(2).save()
    with pytest.raises(embank.Conflict, match="Choose"):
        start().resume("roll back")


@pytest.mark.parametrize("rolls_back", ["the old job", "the successor"])
def test_also_if_both_have_moved_to_another_cluster_and_not_saved_there(other, start, tmp_path, rolls_back):
    start().resume().train().save()
    first, second = start(other).resume("roll back"), start(other).resume()
    old, new = (first, second) if rolls_back == "the old job" else (second, first)
    old.train()
    new.train(5)
    old.train().save()
    with pytest.raises(embank.Conflict, match="Choose"):
        start(other).resume("roll back")
    assert start(other).resume("roll back", embank.saves(tmp_path)[0]).steps_and_rows() == (1, 1)


def test_an_experiment_on_a_third_cluster_raises_no_question_about_a_job_that_moves(other, start):
    start().resume().train().save()
    moved = start(other).resume("roll back")
    with embank.local() as third, ExitStack() as stack:
        start(third, within=stack).resume("roll back").train(5)
    moved.train().save()
    assert start(other).resume("roll back").steps_and_rows() == (2, 2)


def test_restarts_that_die_before_they_save_raise_no_question_and_leave_no_files(start, tmp_path):
    start().resume().train().save()
    for _ in range(3):
        last = start().resume().train()
    last.save()
    assert len(list(tmp_path.glob("*.trainer-*"))) == 1
    assert start().resume("roll back").steps_and_rows() == (4, 4)


def test_nor_do_they_beside_the_manifest_of_a_cancelled_save(start, tmp_path):
    start().resume().train().save()
    shutil.copy(tmp_path / "save-000001.json", tmp_path / "save-000002.json")
    start().resume().train()
    start().resume().train().save()
    assert start().resume("roll back").steps_and_rows() == (3, 3)


def test_nor_does_a_worker_that_joins_only_after_the_latest_save(start):
    live = start().resume().train().save()
    joiner = start().resume()
    live.train().save()
    for host, it in enumerate([live, joiner]):
        it.table.client.job("j", [it.table], host=host, hosts=2, synchronous=False)
    joiner.train()
    assert start().resume("roll back").steps_and_rows() == (2, 2)


def test_the_last_save_before_a_successors_first_step_stays(start, tmp_path):
    old = start().resume().train().save()
    new = start().resume()
    old.train().save()
    new.train(5)
    old.train().save()
    with pytest.raises(embank.Conflict, match="Choose"):
        start().resume("roll back")
    assert start().resume("roll back", embank.saves(tmp_path)[0]).steps_and_rows() == (2, 2)


def test_nor_does_a_program_that_only_reads_the_saved_tables(start):
    live = start().resume().train().save()
    start(names="ab", frozen="a").resume(strict=False).train(table="b")
    live.train().save()
    assert start().resume("roll back").steps_and_rows() == (2, 2)


def test_nor_does_one_on_another_cluster(other, start, tmp_path):
    live = start().resume().train().save()
    names = set(tmp_path.iterdir())
    start(other).resume("roll back").train(5)
    [added] = set(tmp_path.iterdir()) ^ names
    assert added.match("*.trainer-*")
    live.train().save()
    assert start().resume("roll back").steps_and_rows() == (2, 2)


def test_a_damaged_announcement_stops_no_restart(start, tmp_path):
    start().resume().train().save()
    [file] = tmp_path.glob("*.trainer-*")
    file.write_bytes(b"{\xff")
    assert start().resume("roll back").steps_and_rows() == (1, 1)


@pytest.mark.parametrize("peer", ["never resumes", "is a colleague", "becomes a colleague"])
def test_a_save_has_the_steps_of_every_worker_of_its_tables(start, tmp_path, peer):
    """Neither kind of peer claims to go on in the first one's place, so nothing has replaced that save."""
    first, second = start().resume(), start()
    if peer == "is a colleague":
        for host, it in enumerate([first, second.resume()]):
            it.table.client.job("j", [it.table], host=host, hosts=2, synchronous=False)
    elif peer == "becomes a colleague":
        second.resume().train()
        for host, it in enumerate([first, second]):
            it.table.client.job("j", [it.table], host=host, hosts=2, synchronous=False)
    first.train()
    second.train(1 if peer == "becomes a colleague" else 2).save(tables=False)
    first.train(2).save()
    assert [it.step for it in embank.saves(tmp_path)] == [2, 3]
    assert start().resume("roll back").steps_and_rows() == (3, 5)


@pytest.mark.parametrize("killed_before", ["move_to_epoch", "finish", "_remove"])
def test_a_kill_in_the_first_save_elsewhere_never_pairs_it_with_the_rows_left_behind(
    other, start, tmp_path, killed_before
):
    start().train().save().train().save(keep=2).save(tables=False)
    moved = start(other).resume("roll back", embank.saves(tmp_path)[0]).train(4)
    with pytest.MonkeyPatch.context() as patch, pytest.raises(SystemExit):
        patch.setattr(SaveFolder, killed_before, lambda *_: sys.exit())
        moved.save(tables=False)
    is_in_force = embank.saves(tmp_path)[-1].step == 5
    assert is_in_force == (killed_before == "_remove")
    assert start(other).resume("roll back").steps_and_rows() == (
        (2, 2) if killed_before == "move_to_epoch" else (1, 1)
    )


def test_nor_does_a_first_save_by_a_host_that_has_left_the_roll_back_to_another(other, start, tmp_path):
    start().train().save().train().save(keep=2)
    target = embank.saves(tmp_path)[0]
    start(other).resume("roll back", target)
    start(other).resume("keep going", target).train(4).save(tables=False)
    assert start(other).resume("roll back").steps_and_rows() == (1, 1)


def test_a_job_that_moves_without_a_roll_back_keeps_its_last_rows(other, start, tmp_path):
    start().train().save().save(tables=False)
    other.restore(embank.saves(tmp_path)[0])
    start(other).resume().train().save(tables=False)
    assert start(other).resume("roll back").steps_and_rows() == (1, 1)


@pytest.mark.parametrize("by", ["an overwrite", "a roll-back whose target has gone"])
def test_rows_that_a_save_without_rows_has_replaced_are_taken_only_by_name(other, start, tmp_path, by):
    old, new = start().train().save(), start(other)
    if by != "an overwrite":
        new.resume("roll back")
    old.train().save()
    new.train(4).save(tables=False, overwrite=by == "an overwrite")
    with pytest.raises(embank.Conflict, match="has no rows"):
        new.resume("roll back")
    assert start().resume("roll back", embank.saves(tmp_path)[0]).steps_and_rows() == (2, 2)


def test_an_announcement_that_the_folder_has_refused_is_made_in_a_later_step(start, monkeypatch):
    def fail(*_):
        raise embank.FileError("out of reach", path="")

    old, new = start().resume().train().save(), start().resume()
    monkeypatch.setattr(_announcement, "_RETRY_AFTER", 0, raising=False)
    with monkeypatch.context() as patch:
        patch.setattr(_announcement, "Listing", fail)
        new.train()
    new.train()
    old.train().save()
    with pytest.raises(embank.Conflict, match="Choose"):
        start().resume("roll back")
