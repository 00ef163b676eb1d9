"""Which program may replace which save: the rule of ``embank.torch._attempts``, story by story.

A story is a list of turns, each a program's name and its actions. Every program has a client of its own.
"""

import shutil
import threading
from contextlib import ExitStack
from functools import partial
from types import SimpleNamespace
from unittest.mock import patch

import pytest
from counters import IDS, counters
from ranks import on_ranks

import embank
from embank.torch import _arrivals, _attempts, resume, save
from embank.torch._save_folder import SaveFolder

pytestmark = pytest.mark.filterwarnings("ignore:staleness may have hurt")

SUCCESSORS = {
    "resumes": "old resume join step save, new resume join:k step save, old refused, new save",
    "has a higher term": "old resume term:1 step save, new resume term:2 step save, old refused",
    "has a lower term": "old resume term:70 step save, new resume term:30 step save, old refused, new save",
    "has a lower term, and no save": "old resume term:70 step, new resume term:30 step save, old refused",
    "has a lower term, and never resumes": "old resume term:70 step, new term:30 step save, old refused",
    "has the same seat": "old resume host:0 step save, new resume host:0 step save, old refused",
    "has left the term": (
        "new resume term:70 step save term:30, old resume term:1 step term:70, new save, old refused"
    ),
    "has left the term, and resumed since": (
        "new resume term:70 step save term:30, old resume term:1 step, new resume step, old term:70, "
        "new save, old refused"
    ),
    "resumes a save of a term without a step": (
        "old resume term:60 step term:70 save, new resume term:30 step save, old step refused, new save"
    ),
    "resumes a colleague's save of such a term": (
        "old resume term:60 step, peer resume term:61 step, old term:70, peer term:70 save, "
        "new resume term:30 step save, old step refused"
    ),
    "began before the old host repeated its regrouping": (
        "old resume term:60 step term:70 save, new resume term:30 step save, old term:70 refused"
    ),
    "follows a job that never resumed": "old join step, new resume join:k step save, old refused",
    "follows a slow starter's save": (
        "new resume term:2 step, old resume term:1 step, new step save, old refused, new save"
    ),
    "has saved again since a slow starter joined": (
        "new resume term:2 step save, old resume term:1 step, new step save, old refused refused, new save"
    ),
    "has done so with no step since": (
        "new resume term:2 step save step, old resume term:1, new save, old step refused, new step save"
    ),
    "and the slow starter resumed after it joined": (
        "new resume term:2 step save step, old term:1 resume, new save, old step refused, new step save"
    ),
    "and it has regrouped to another stale term": (
        "new resume term:3 step save, old resume term:1, new step save, old term:2 step refused, new save"
    ),
    "and another slow starter has saved that again": (
        "new resume term:2 step save, old resume seat:1:0, new step save, peer resume seat:1:1 save, "
        "old refused"
    ),
    "has saved since one joined that never resumes": (
        "new resume term:2 step, old term:1 step, new step save, old refused, new save"
    ),
    "is shown by a restart's first save": (
        "old resume term:1 step save, new resume term:2 step save, restart resume save, old refused"
    ),
}

SOUND = {
    "a restart": "a resume join step save leave, b resume save join:k step save",
    "a restart counts its terms anew": "a resume term:3 step save step, b resume term:1 step save step save",
    "and reaches the old term": (
        "a resume term:3 step save leave, b resume term:1 step save, c resume, b term:2 step save, "
        "c term:3 step save"
    ),
    "and does so in the same process": (
        "a resume term:3 step save leave resume term:1 step save, c resume, a term:2 step save, "
        "c term:3 step save"
    ),
    "and its hosts have resumed different saves": (
        "old resume term:3 step save, a resume, old step save leave, b resume, a seat:1:0, b seat:1:1, "
        "a save, b save"
    ),
    "a new run in a used folder": "a resume join step save leave, b join:k step save",
    "one that was set up early": "a resume, b join, a join:k step save leave, b step save",
    "one that trains no rows": "a resume join save leave, b join:k save",
    "a refused host resumes": (
        "a resume term:2 step save, b resume term:1 step, a step save, b refused resume step save"
    ),
    "also while the other goes on saving": (
        "a resume term:2 step save, b resume term:1 step save, a refused resume, b step save, a step save, "
        "b refused"
    ),
    "or enters a higher term": "a resume term:1 step save, b resume term:2 step save, a refused term:3 save",
    "a host regroups to any term": "a resume term:5 step save term:6 save term:2 step save term:7 save",
    "a newcomer has resumed before the last save": (
        "a resume term:1 step save, b resume, a step save, b term:2 step save"
    ),
    "and gets a lower term": "a resume term:70 step save, b resume, a step save, b term:30 step save",
    "a newcomer never resumes": "a resume term:1 step save, b term:2 step save, a term:3 step save",
    "a newcomer saves before it trains": "a resume term:1 step save, b resume save, a step save",
    "the old host saves before its successor": (
        "a resume term:1 step save, b resume term:2 step, a step save, b save, a refused"
    ),
    "a stale host saves first": "stale resume, a resume term:2 step, stale term:1 step save, a save",
    "a stale host regroups late": "stale resume term:1 step, a resume term:3 step, stale term:2 save, a save",
    "a free-running host starts late": "a resume host:0 step save, b resume host:1 step save, a step save",
    "workers that never resume share a folder": "a join step, b join:k step save, a save, b save",
    "an evaluator resumes": "a join step save, b resume, a step save",
}


class Program:
    def __init__(self, client, folder, is_wrapped):
        model = counters(client, "a")
        holder = SimpleNamespace(state_dict=model.state_dict, load_state_dict=model.load_state_dict)
        self.table, self.folder, self.attempts = model["a"].table, folder, {}
        self.state = {"model": holder if is_wrapped else model}

    def resume(self):
        resume(self.folder, self.state, tables="keep going")

    def join(self, name="j", **seat):
        self.table.client.job(name, [self.table], **seat)

    def host(self, number):
        self.join(host=int(number), hosts=2, synchronous=False)

    def seat(self, term, host):
        self.join(term=int(term), host=int(host), hosts=2)

    def term(self, number):
        if job := self.table.job:
            job.regroup(term=int(number), host=0, hosts=1, first_step=job.next_step)
        else:
            self.join(term=int(number))

    def step(self):
        self.table.job.step([(self.table, IDS.numpy(), [[1.0]] * len(IDS))])
        self.table.flush()

    def leave(self):
        self.table.job.close()

    def save(self):
        made = save(self.folder, self.state, tables=False)
        assert embank.saves(self.folder)[-1] == made

    def refused(self):
        before = embank.saves(self.folder)
        with pytest.raises(embank.Conflict, match="taken this job's place"):
            save(self.folder, self.state, tables=False)
        assert embank.saves(self.folder) == before


@pytest.fixture(params=["bare", "inside an object"])
def play(request, client, tmp_path, monkeypatch):
    def play(story):
        turns, is_wrapped = [it.split() for it in story.split(",")], request.param != "bare"
        programs = {
            name: Program(stack.enter_context(embank.connect(client.address)), tmp_path, is_wrapped)
            for name in dict.fromkeys(it[0] for it in turns)
        }
        for name, *actions in turns:
            monkeypatch.setattr(_attempts, "_ATTEMPTS", programs[name].attempts)
            for action, *arguments in (it.split(":") for it in actions):
                getattr(programs[name], action)(*arguments)

    monkeypatch.setattr(_arrivals, "_PATIENCE_S", 30.0)  # No busy machine leaves a time unknown.
    with ExitStack() as stack:
        yield play


@pytest.mark.parametrize("story", SUCCESSORS)
def test_an_old_job_spares_the_save_of_a_successor_that(play, story):
    play(SUCCESSORS[story])


@pytest.mark.parametrize("story", SOUND)
def test_a_sound_program_saves(play, story):
    play(SOUND[story])


def test_a_slow_starter_that_joined_in_an_outage_spares_a_save_since(play, monkeypatch):
    monkeypatch.setattr(_arrivals, "log_time", lambda *_: None)
    play("new resume term:2 step save, old resume term:1, new step save, old step refused, new save")


def test_a_restart_counts_its_terms_anew_on_a_cluster_that_was_put_back(tmp_path):
    def run(term, steps):
        with embank.local(tmp_path / "data") as client:
            program = Program(client, tmp_path / "saves", is_wrapped=False)
            resume(program.folder, program.state, tables="roll back")
            program.term(term)
            for _ in range(steps):
                program.step()
            save(program.folder, program.state)

    run(term=1, steps=1)
    shutil.copytree(tmp_path / "data", tmp_path / "copy")
    run(term=2, steps=200)
    shutil.rmtree(tmp_path / "data")
    shutil.move(tmp_path / "copy", tmp_path / "data")
    run(term=1, steps=1)


@pytest.mark.parametrize("kept", [0, 1])
def test_a_restart_counts_its_terms_anew_from_an_earlier_save(client, tmp_path, kept):
    old = Program(client, tmp_path, is_wrapped=False)
    for term in 2, 3, 4:
        old.term(term)
        old.step()
        save(tmp_path, old.state, keep=5)
    old.leave()
    with embank.connect(client.address) as own, patch.object(_attempts, "_ATTEMPTS", {}):
        new = Program(own, tmp_path, is_wrapped=False)
        resume(embank.saves(tmp_path)[kept], new.state, tables="roll back")
        new.term(1)
        for _ in range(2):
            new.step()
            save(tmp_path, new.state, keep=5)


def test_joining_does_not_wait_for_a_silent_store(play, client, tmp_path):
    play("old resume term:2 step save leave")
    new, has_joined, answers = Program(client, tmp_path, is_wrapped=False), threading.Event(), []
    new.resume()
    with patch.object(SaveFolder, "notes_so_far", lambda _: answers.append(has_joined.wait(60)) or []):
        new.join(term=1, host_timeout=1)
    assert not answers
    has_joined.set()


def join_in_a_lower_term(folder, table, rank):
    with embank.connect(table.client.address) as own, patch.object(_arrivals, "_PATIENCE_S", 30.0):
        program = Program(own, folder, is_wrapped=False)
        program.resume()
        with patch.object(SaveFolder, "notes_so_far", return_value=[]) as read:
            program.seat(1, rank)
        assert read.called == (rank == 0)


def test_only_the_first_rank_reads_the_folder_on_joining(client, tmp_path):
    old = Program(client, tmp_path / "run", is_wrapped=False)
    old.term(2)
    old.step()
    old.save()
    old.leave()
    on_ranks(2, partial(join_in_a_lower_term, old.folder), old.table, tmp_path)
