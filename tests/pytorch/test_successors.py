"""Saves are ordered by epoch and step, and a program deletes none that it has not made or resumed after.

A story is a list of turns, each a program's name and its actions. Every program has a client of its own.
"""

import shutil
import sys
from collections import defaultdict
from contextlib import ExitStack, nullcontext
from functools import partial
from threading import Event
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from counters import IDS, counters, counts, program

import embank
from embank.serving import Reader
from embank.torch import resume, save
from embank.torch.saves import _resume, _save_lock, _save_writer, _saver
from embank.torch.saves._save_folder import SaveFolder

pytestmark = pytest.mark.filterwarnings("ignore:staleness may have hurt")


class Program:
    def __init__(self, client, folder, is_wrapped=False):
        model = counters(client, "a")
        holder = SimpleNamespace(state_dict=model.state_dict, load_state_dict=model.load_state_dict)
        self.state, self.folder = {"model": holder if is_wrapped else model}, folder
        self.table = model["a"].table

    def resume(self, tables="keep going", source=None):
        return resume(source or self.folder, self.state, tables=tables)

    def back(self):
        self.resume("roll back")

    def join(self, name="j", **seat):
        self.table.client.job(name, [self.table], **seat)

    def host(self, number, name="j"):
        self.join(name, host=int(number), hosts=2, synchronous=False)

    def term(self, number, host=0, hosts=1):
        seat = {"term": int(number), "host": int(host), "hosts": int(hosts)}
        job.regroup(first_step=job.next_step, **seat) if (job := self.table.job) else self.join(**seat)

    def train(self):
        gradients = IDS.numpy(), [[-1.0]] * len(IDS)
        self.table.job.step([(self.table, *gradients)]) if self.table.job else self.table.update(*gradients)
        self.table.flush()

    def leave(self):
        self.table.job.close()

    def save(self, step, **options):
        return save(self.folder, self.state | {"step": int(step)}, **options)

    def dense(self, step):
        return self.save(step, tables=False)


@pytest.fixture(params=["bare", "inside an object"])
def start(request, client, tmp_path):
    def start(cluster=client):
        own = stack.enter_context(embank.connect(cluster.address))
        return Program(own, tmp_path, is_wrapped=request.param != "bare")

    with ExitStack() as stack:
        yield start


@pytest.fixture
def play(start):
    def play(story):
        for name, *actions in (it.split() for it in story.split(",")):
            for action, *arguments in (it.split(":") for it in actions):
                getattr(programs[name], action)(*arguments)
        return programs

    programs = defaultdict(start)
    return play


def steps(folder):
    return [it.values["step"] for it in embank.saves(folder)]


def before(monkeypatch, owner, name, interruption):
    """Runs `interruption` once, just before the next call of that function."""

    def interrupted(*arguments, **options):
        monkeypatch.setattr(owner, name, real)
        interruption()
        return real(*arguments, **options)

    real = getattr(owner, name)
    monkeypatch.setattr(owner, name, interrupted)


# After each, the program `new` saves step 100, and `old` wakes and saves.
SUCCESSORS = {
    "resumes": "old resume train dense:1, new resume train",
    "has not trained": "old resume term:1 train dense:1, new resume",
    "finds no save": "old resume train, new resume train",
    "has a higher term": "old resume term:1 train dense:1, new resume term:2 train",
    "has a lower term": "old resume term:70 train dense:1, new resume term:30 train",
    "has the same seat": "old resume host:0 train dense:1, new resume host:0 train",
    "follows an idle term": "old resume term:70, new resume term:30 train",
    "has a lower term than a host that had resumed in its own": (
        "old resume term:70 train dense:1 resume train, new resume term:30 train"
    ),
    "has a term between the old host's": "old resume term:70 train term:20 dense:1, new resume term:30 train",
    "has both of the old job's seats": (
        "old resume host:0 train, peer resume host:1 train, old dense:1, "
        "new resume host:0 train, mate resume host:1 train"
    ),
    "has left the old host's term": "old resume term:1:0:2, new resume term:1:1:2 term:2 train",
}
SLOW_STARTERS = {
    "resumed after a standby": "new resume, old resume term:70 train, new term:30 train dense:100",
    "joins after the save": "new resume term:2 train dense:1, old resume, new dense:100, old term:1 train",
    "has a colleague that resumed it": (
        "new resume term:2 train dense:1, old resume term:1:0:2, new dense:100, "
        "peer resume term:1:1:2 dense:100"
    ),
    "reuses the job's name": "old resume host:0 train dense:1, new resume host:1 train dense:100",
}


@pytest.mark.parametrize("story", SUCCESSORS)
def test_a_woken_jobs_lower_step_stays_behind_a_successor_that(play, start, tmp_path, caplog, story):
    play(f"{SUCCESSORS[story]}, new dense:100, old dense:2")
    assert steps(tmp_path) == [2, 100] and "is not the latest" in caplog.text
    assert start().resume()["step"] == 100


PASTS = {
    "saved": "old save:1 train",
    "resumed and saved": "old resume save:1 train",
    "resumed": "first save:0, old resume train",
    "found no save": "old resume train",
    "has not trained": "first save:0, old resume",
}


@pytest.mark.parametrize("save", ["save", "dense"])
@pytest.mark.parametrize("past", PASTS)
def test_the_successor_saves_on_and_the_woken_job_may_follow_it(play, start, tmp_path, past, save):
    old = play(f"{PASTS[past]}, new resume train {save}:100")["old"]
    with pytest.raises(embank.Conflict, match="step 100") if past == "saved" else nullcontext():
        play(f"old {save}:2")
    assert steps(tmp_path)[-1] == 100
    play("new save:101")
    assert old.resume()["step"] == 101
    old.save(102)
    assert steps(tmp_path) == [102] and start().resume("roll back")["step"] == 102


def test_a_restarts_first_save_stands_for_the_one_that_it_resumed(play, start, tmp_path):
    play("old resume term:1 train dense:1, stalled resume, new resume term:2 train dense:100")
    play("one resume dense:100, two resume dense:100, old dense:2, stalled dense:2")
    assert steps(tmp_path) == [2, 2, 100] and start().resume()["step"] == 100


def test_a_restart_that_stalls_before_its_first_save_does_not_take_the_folder_by_it(play, start, tmp_path):
    play("old resume, new resume save:0, old save:0, new train, old train save:2, new save:100")
    assert steps(tmp_path)[-1] == start().resume("roll back")["step"] == 100


def test_a_job_whose_tables_are_frozen_has_successors_too(start, tmp_path):
    old, new, head = start(), start(), torch.optim.SGD(torch.nn.Linear(1, 1).parameters(), 0.1)
    for step, job in (1, old), (100, new):
        job.resume()
        head.step()
        job.save(step)
    old.save(2)
    assert steps(tmp_path)[-1] == start().resume("roll back")["step"] == 100


@pytest.mark.parametrize("story", SLOW_STARTERS)
def test_so_does_that_of_one_that(play, start, tmp_path, story):
    """A slow starter makes the same calls as a successor that a woken job overtakes, so a restart asks."""
    new = play(f"{SLOW_STARTERS[story]}, old dense:2")["new"]
    assert steps(tmp_path) == [2, 100]
    are_colleagues = story == "reuses the job's name"
    if are_colleagues:
        assert start().resume()["step"] == 100
    new.dense(101)
    with (
        nullcontext() if are_colleagues else pytest.raises(embank.Conflict, match=r"step 101.*step 2.*Choose")
    ):
        assert start().resume()["step"] == 101
    new.save(102, overwrite=True)
    assert start().resume()["step"] == 102


@pytest.mark.parametrize("story", SUCCESSORS)
def test_a_woken_jobs_higher_step_deletes_nothing_and_makes_a_restart_choose(play, tmp_path, caplog, story):
    programs = play(f"{SUCCESSORS[story]}, new dense:100, old dense:200 dense:201")
    assert steps(tmp_path) == [100, 201] and "must choose" in caplog.text
    successors, woken = embank.saves(tmp_path)
    with pytest.raises(embank.Conflict, match=rf"save {woken.id} .step 201.*save {successors.id} .step 100"):
        programs["restart"].resume()
    play("new dense:101")
    assert steps(tmp_path) == [101, 201]
    play("new dense:202")
    assert programs["restart"].resume()["step"] == 202


OVERTAKERS = {
    "comes before the first trained save": (
        "old resume train dense:1, new resume dense:1, old dense:200, new train dense:100"
    ),
    "comes before any save": "old resume train dense:1, new resume, old dense:200, new train dense:100",
    "has never resumed or saved": "old train, new resume train dense:100, old dense:200",
}


@pytest.mark.parametrize("story", OVERTAKERS)
def test_also_if_the_woken_job(play, start, tmp_path, story):
    play(OVERTAKERS[story])
    with pytest.raises(embank.Conflict, match="Choose"):
        start().resume()
    assert steps(tmp_path) == [100, 200]


@pytest.mark.parametrize("step", [2, 200])
def test_a_woken_jobs_save_of_its_successors_rows_is_not_rolled_back_to_unasked(play, start, tmp_path, step):
    play(f"old resume train save:1, new resume train train dense:3, old save:{step} save:{step}")
    assert steps(tmp_path) == sorted([1, 3, step])
    with pytest.raises(embank.Conflict, match="Choose"):
        start().back()
    (restart := start()).resume("roll back", embank.saves(tmp_path)[0])
    assert counts(restart.table.client, "a") == [1]


def test_a_save_that_was_unfinished_at_the_resume_neither_stops_the_successor_nor_is_deleted(
    play, tmp_path, monkeypatch
):
    play("old resume train dense:1")
    before(monkeypatch, SaveFolder, "finish", partial(play, "new resume train"))
    play("old dense:200, new dense:100 dense:201")
    assert steps(tmp_path) == [200, 201]


@pytest.mark.parametrize("tables", ["keep going", "roll back"])
@pytest.mark.parametrize("chosen", [0, 1])
def test_the_choice_holds_once_the_restart_has_saved(play, start, tmp_path, tables, chosen):
    play("old resume train save:1, new resume train save:100, old train save:200")
    for call in partial(start().resume, tables), partial(Reader, tmp_path):
        with pytest.raises(embank.Conflict, match="Choose"):
            call()
    assert counts(start().table.client, "a") == [3]
    step = (restart := start()).resume(tables, embank.saves(tmp_path)[chosen])["step"]
    restart.save(step + 1, overwrite=True)
    assert steps(tmp_path) == [step + 1] == [start().resume(tables)["step"]]


@pytest.mark.parametrize("is_elsewhere", [False, True])
def test_a_successor_that_has_rolled_back_outranks_any_step(play, start, client, tmp_path, is_elsewhere):
    old = play("old resume train save:1 train dense:2")["old"]
    with embank.local() as other, embank.connect((other if is_elsewhere else client).address) as own:
        (new := Program(own, tmp_path)).back()
        new.dense(2)
        with pytest.raises((embank.Conflict, embank.TableDropped)):
            old.dense(200)
        assert steps(tmp_path) == [1, 2] and new.resume()["step"] == 2


SOUND = {
    "a restart": "a resume join train dense:1 leave, b resume dense:1 join:k train dense:9",
    "a restart counts its terms anew": "a resume term:3 train dense:1 train, b resume term:1 train dense:9",
    "a newcomer has a term that an earlier run had": (
        "first resume term:3 train dense:1 leave, a resume term:1 train dense:2, b resume, "
        "a term:2 train dense:3, b term:3 train dense:9"
    ),
    "so has a host that missed a term": (
        "first resume term:3 train dense:1 leave, a resume term:1 train, b resume term:2 train dense:2, "
        "a term:3 dense:9"
    ),
    "a standby follows a job that saved on": "a resume save:1, b resume, a train save:2, b train save:9",
    "hosts save between their jobs": (
        "a resume save:0, b resume save:0, a host:0 train, b host:1 train, a leave, b leave, a save:1, "
        "b save:1, a host:0:k train, b host:1:k train, a leave, b leave, a save:9, b save:9"
    ),
    "a longer run in a used folder": "a resume join train dense:1 leave, b join:k train dense:9",
    "the same after a restart": "a train dense:1, b resume train dense:5, c train dense:9",
    "workers that never resume": "a join train dense:1, b join:k train dense:2, a dense:9",
    "a host regroups to any term": "a resume term:5 train dense:1 term:6 dense:2 term:2 train dense:9",
    "an evaluator resumes": "a join train dense:1, b resume, a train dense:9",
    "a newcomer saves before it trains": "a resume term:1 train dense:1, b resume dense:1, a train dense:9",
    "a slow starter saves in between": "a resume term:50 train dense:1, b resume term:49 dense:1, a dense:9",
    "a host starts late and lags": "a resume host:0 train dense:1, b resume host:1 train dense:5, a dense:9",
    "a lagging host has never resumed": "a host:0 train dense:9, b host:1 train dense:5",
    "a colleague has left": "a resume term:1:0:2, b resume term:1:1:2 dense:5, a term:2 train dense:9",
    "a successor passes a late save": "old resume train, new resume train, old dense:5, new dense:9",
    "a colleague is in the next job": (
        "a resume host:0 train, b resume host:1 train, a leave host:0:k dense:1, b dense:9"
    ),
    "each host rolls back": (
        "old train save:1 dense:2, a back, b back host:1, a resume host:0 dense:8, b dense:9"
    ),
}


@pytest.mark.parametrize("story", SOUND)
def test_no_sound_program_is_refused_nor_its_restart(play, start, caplog, story):
    play(SOUND[story])
    assert start().resume()["step"] == 9 and "save" not in caplog.text


def test_a_restart_counts_its_terms_anew_on_a_cluster_that_was_put_back(tmp_path):
    def run(term, more):
        with embank.local(tmp_path / "data") as client:
            job = Program(client, tmp_path / "saves")
            step = (job.resume("roll back") or {"step": 0})["step"]
            job.term(term)
            for _ in range(more):
                job.train()
            job.save(step + more)
            return steps(job.folder), counts(client, "a")

    assert run(term=1, more=1) == ([1], [1])
    shutil.copytree(tmp_path / "data", tmp_path / "copy")
    assert run(term=2, more=200) == ([201], [201])
    shutil.rmtree(tmp_path / "data")
    shutil.move(tmp_path / "copy", tmp_path / "data")
    assert run(term=1, more=1) == ([202], [202])
    assert run(term=1, more=1) == ([203], [203])


@pytest.mark.parametrize("step", [1, 2])
def test_a_restart_counts_its_terms_anew_from_an_earlier_save(start, client, tmp_path, step):
    old = start()
    for number in 1, 2, 3:
        old.term(number + 1)
        old.train()
        old.save(number, keep=5)
    old.leave()
    new = start()
    assert new.resume("roll back", embank.saves(tmp_path)[step - 1])["step"] == step
    new.term(1)
    for number in step + 1, step + 2:
        new.train()
        latest = new.save(number, keep=5)
        assert embank.saves(tmp_path)[-1] == latest
    assert sorted(steps(tmp_path)) == sorted([1, 2, 3, step + 1, step + 2])
    new.train()
    new.leave()
    assert start().resume("roll back")["step"] == step + 2
    assert counts(client, "a") == [step + 2]


def test_colleagues_each_keep_their_own_saves_until_the_next_resume(play, tmp_path):
    play("a resume host:0, b resume host:1, a save:1, b save:1, a train save:2, b train save:2")
    assert steps(tmp_path) == [2, 2]
    play("restart resume save:3")
    assert steps(tmp_path) == [3] and len(embank.list_checkpoints(tmp_path / "tables")) == 1


def test_colleagues_on_a_new_cluster_share_an_epoch_though_only_one_rolls_back(play, tmp_path):
    old = play("old train save:1")["old"]
    with embank.local() as one, embank.connect(one.address) as two:
        (first := Program(one, tmp_path)).back()
        (second := Program(two, tmp_path)).resume()
        for step, host in enumerate([first, second, first], 2):
            host.dense(step)
    with pytest.raises(embank.Conflict, match="taken this job's place"):
        old.dense(200)
    assert steps(tmp_path) == [1, 3, 4]


def test_a_roll_back_elsewhere_counts_for_all_from_its_first_save_on(play, client, tmp_path):
    def taken():
        with embank.local() as third:
            return Reader(tmp_path).lookup([7]).item(), Program(third, tmp_path).resume("roll back")["step"]

    old = play("old train save:1 train")["old"]
    old.save(2, keep=2)
    names = sorted(tmp_path.iterdir())
    with embank.local() as other:
        (moved := Program(other, tmp_path)).resume("roll back", embank.saves(tmp_path)[0])
        assert sorted(tmp_path.iterdir()) == names and taken() == (2, 2)
        with pytest.raises(embank.Conflict, match="step="):
            moved.dense(0)
        moved.dense(1)
        assert taken() == (1, 1)


@pytest.mark.parametrize("tables", [True, False])
def test_a_shorter_run_in_a_used_folder_must_overwrite(play, start, tmp_path, tables):
    old, new = play("old resume train save:100")["old"], start()
    with pytest.raises(embank.Conflict, match="overwrite=True"):
        new.save(1, tables=tables)
    assert steps(tmp_path) == [100] and not list(tmp_path.glob("save-000002.*"))
    new.save(1, tables=tables, overwrite=True)
    new.save(2)
    with pytest.raises(embank.Conflict, match="taken this job's place"):
        old.save(101)
    assert steps(tmp_path) == [2]
    play("old resume save:3")


def test_a_step_that_falls_raises_unless_another_is_named(start, tmp_path):
    (job := start()).save(7)
    with pytest.raises(embank.Conflict, match="step="):
        job.save(0)
    for wrong in 1.5, "8", True:
        with pytest.raises(TypeError, match="step"):
            save(tmp_path, job.state, step=wrong)
    assert save(tmp_path, job.state | {"step": 0}, step=np.int64(8)).step == 8
    assert save(tmp_path, job.state | {"step": torch.tensor(9)}).step == 9
    assert save(tmp_path, job.state | {"step": "last"}).step == 9


def test_without_a_step_the_optimizers_steps_count_and_a_resume_continues_them(client, tmp_path):
    with program(client, "a") as old, program(client, "a") as new:
        resume(tmp_path, old.state, tables="skip ahead")
        old.train("a", steps=3)
        assert save(tmp_path, old.state).step == 3
        resume(tmp_path, new.state, tables="keep going")
        new.train("a", steps=2)
        assert [save(it, new.state).step for it in (tmp_path, tmp_path / "best")] == [5, 5]
        old.train("a")
        save(tmp_path, old.state)
    assert [it.step for it in embank.saves(tmp_path)] == [4, 5]


def test_an_emptied_folder_takes_any_step(start, tmp_path):
    (job := start()).dense(6)
    job.dense(7)
    shutil.rmtree(tmp_path)
    for step in 1, 2:
        start().dense(step)
    job.dense(3)
    assert steps(tmp_path) == [1, 2, 3]


@pytest.mark.parametrize("paused_before", ["begin", "finish", "prune"])
@pytest.mark.parametrize("step", [2, 200])
@pytest.mark.parametrize("tables", [True, False])
def test_a_job_that_is_paused_inside_its_save_spares_its_successors(
    play, start, tmp_path, monkeypatch, paused_before, step, tables
):
    monkeypatch.setattr(_save_lock, "locked", lambda *_: nullcontext(False))  # As on S3.
    old = play("old resume train save:1")["old"]
    before(monkeypatch, SaveFolder, paused_before, partial(play, "new resume train save:300"))
    old.save(step, tables=tables)
    assert steps(tmp_path)[-1] == start().resume("roll back")["step"] == 300
    for it in (it for it in embank.saves(tmp_path) if it.checkpoint):
        assert start().resume("roll back", it) == it.values


@pytest.mark.parametrize("paused_before", ["begin", "finish", "prune"])
@pytest.mark.parametrize("is_killed", [False, True])
@pytest.mark.parametrize("tables", [True, False])
def test_nor_does_a_woken_job_take_the_folder_by_saving_amid_its_successors_save(
    play, start, tmp_path, monkeypatch, paused_before, is_killed, tables
):
    def wake():
        if is_killed:
            before(monkeypatch, SaveFolder, "prune", sys.exit)
        with pytest.raises(SystemExit) if is_killed else nullcontext():
            play("old dense:2")

    monkeypatch.setattr(_save_lock, "locked", lambda *_: nullcontext(False))
    new = play("old resume save:1, new resume train")["new"]
    before(monkeypatch, SaveFolder, paused_before, wake)
    new.save(100, tables=tables)
    assert steps(tmp_path)[-1] == start().resume()["step"] == 100
    play("old dense:3, new save:101")
    assert steps(tmp_path)[-1] == start().resume("roll back")["step"] == 101


@pytest.mark.parametrize("paused_before", ["begin", "finish"])
def test_one_that_is_overwritten_meanwhile_leaves_no_save(play, start, tmp_path, monkeypatch, paused_before):
    old = play("old resume dense:1")["old"]
    before(monkeypatch, SaveFolder, paused_before, partial(start().save, 0, overwrite=True))
    with pytest.raises(embank.Conflict, match="taken this job's place"):
        old.dense(2)
    assert steps(tmp_path) == [0]


def test_a_paused_save_does_not_take_a_number_that_has_been_used(play, monkeypatch):
    old = play("old resume dense:1")["old"]
    before(monkeypatch, SaveFolder, "begin", partial(play, "new resume dense:2 dense:3"))
    assert old.dense(2).id == 4


def test_a_resume_whose_save_is_replaced_under_it_takes_the_next(play, start, monkeypatch):
    play("live dense:1")
    before(monkeypatch, SaveFolder, "read_dense", partial(play, "live dense:2"))
    assert start().resume()["step"] == 2


@pytest.mark.parametrize("tables", [True, False])
@pytest.mark.parametrize(
    "story", ["live resume save:1", "live resume, dead resume", "live save:1, dead resume"]
)
def test_a_save_that_never_finished_takes_nobodys_place(play, start, tmp_path, monkeypatch, story, tables):
    programs = play(story)
    live, dead = programs["live"], programs["dead"]
    before(monkeypatch, SaveFolder, "finish", sys.exit)
    with pytest.raises(SystemExit):
        dead.save(200, tables=tables, overwrite="dead" not in story)
    play("live train") if "dead" in story else None
    live.save(3, tables=tables)
    assert start().resume()["step"] == 3


def test_an_operators_prune_keeps_the_rows_of_the_latest_save_and_not_just_the_newest(play, tmp_path):
    programs, url = play("old resume train, new resume train"), str(tmp_path / "rows")
    programs["new"].save(100, tables_url=url)
    programs["old"].save(2, tables_url=url)
    embank.prune_checkpoints(url, keep=1)
    assert programs["restart"].resume("roll back")["step"] == 100


def test_what_an_experiment_trains_on_another_cluster_is_not_the_jobs_own(client, tmp_path):
    with program(client, "a", "b") as job:
        job.train("a")
        save(tmp_path, job.state)
    with program(client, "b") as owner:
        owner.train("b")
    with embank.local() as lab:
        for _ in range(2):  # There it is.
            with program(lab, "a", "b") as trial:
                resume(tmp_path, trial.state, tables="roll back")
                trial.train("a", "b")
    with program(client, "a", "b") as restart, pytest.raises(embank.torch.RowsMismatch, match="trains="):
        resume(tmp_path, restart.state, tables="roll back")


def test_a_job_that_resumes_amid_its_own_background_save_takes_that(start, tmp_path, monkeypatch):
    def await_save(url, **options):
        is_awaited.set()
        _save_writer.await_background_save(url, **options)

    job, is_awaited = start(), Event()
    job.resume()
    job.train()
    before(monkeypatch, SaveFolder, "finish", partial(is_awaited.wait, 60))
    monkeypatch.setattr(_resume, "await_background_save", await_save)
    job.save(1, wait=False)
    assert job.resume("roll back")["step"] == 1
    job.train()
    job.save(2)
    assert steps(tmp_path) == [2]


def test_a_colleague_stays_one_however_many_terms_have_passed(play, start, monkeypatch):
    monkeypatch.setattr(_saver, "_SEATS_IN_A_SAVE", 3)
    later = " ".join(f"term:{it} train dense:{it}" for it in range(2, 8))
    play(f"a resume term:1:0:2, b resume term:1:1:2 dense:1, a {later}")
    assert start().resume()["step"] == 7
