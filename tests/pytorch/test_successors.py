"""A job that was given up for dead does not replace its successor's saves."""

import sys
from contextlib import ExitStack, suppress
from threading import Event

import pytest
import torch
from counters import IDS, counters, program

import embank
from embank.torch import _attempts, _resume, _save_writer, resume, save

pytestmark = pytest.mark.filterwarnings("ignore:staleness may have hurt")


class Process:
    """Stands for a program of its own, which knows only its own attempts."""

    def __init__(self, model, folder, train=None):
        self.model, self.folder, self.attempts, self.train = model, folder, {}, train

    def call(self, function, values, **options):
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(_attempts, "_ATTEMPTS", self.attempts)
            return function(self.folder, {"model": self.model} | values, **options)

    def save(self, step, **options):
        return self.call(save, {"step": step}, **options)

    def resume(self, tables="skip ahead"):
        return self.call(resume, {}, tables=tables)


@pytest.fixture
def start(client, tmp_path):
    def start():
        job = stack.enter_context(program(client, "a"))
        return Process(job.model, tmp_path, lambda: job.train("a"))

    with ExitStack() as stack:
        yield start


def steps(folder):
    return [it.values["step"] for it in embank.saves(folder)]


@pytest.mark.parametrize("tables", [True, False])
@pytest.mark.parametrize("past", ["saved", "resumed and saved", "resumed", "found no save", "not trained"])
def test_a_job_that_wakes_after_its_successors_save_cannot_save(start, tmp_path, past, tables):
    old, new = start(), start()
    if past in ("resumed", "not trained"):
        start().save(0)
    if past != "saved":
        old.resume()
    if "saved" in past:
        old.save(1)
    if past != "not trained":
        old.train()
    new.resume()
    new.train()
    new.save(100, tables=tables)
    with pytest.raises(embank.Conflict, match="taken this job's place"):
        old.save(2, tables=tables)
    assert steps(tmp_path)[-1] == 100
    new.save(101)
    assert old.resume()["step"] == 101
    old.save(102)


def test_nor_finish_the_save_in_which_it_was_paused(start, tmp_path, monkeypatch):
    def pause(*arguments):
        monkeypatch.undo()
        new.resume()
        new.train()
        new.save(100, tables=False)
        return _save_writer.write_rows(*arguments)

    old, new = start(), start()
    old.save(1)
    monkeypatch.setattr(_save_writer, "write_rows", pause)
    with pytest.raises(embank.Conflict, match="taken this job's place"):
        old.save(2)
    assert steps(tmp_path) == [1, 100]


def test_a_resume_alone_takes_nobodys_place_and_a_save_since_does_not_take_its(start, tmp_path):
    old, new = start(), start()
    old.resume()
    old.save(1)
    new.resume("keep going")
    for step, job in enumerate([old, new, start()]):
        job.train()
        job.save(step)
        assert steps(tmp_path) == [step]


def test_the_trainers_of_a_declared_job_each_resume_and_save(client, tmp_path):
    with ExitStack() as stack:
        clients = [stack.enter_context(embank.connect(client.address)) for _ in range(2)]
        hosts = [Process(counters(it, "a"), tmp_path) for it in clients]
        tables = [it.model["a"].table for it in hosts]
        for host in hosts:
            host.resume()
            host.save(0)
        for step in 1, 2:
            for number, table in enumerate(tables):
                with table.client.job(f"j{step}", [table], host=number, hosts=2, synchronous=False) as job:
                    job.step([(table, IDS.numpy(), [[1.0]] * len(IDS))])
            for host in hosts:
                host.save(step)
    assert steps(tmp_path) == [2]


@pytest.mark.parametrize("tables", [True, False])
@pytest.mark.parametrize("is_later", [True, False])
def test_a_save_that_never_finished_takes_nobodys_place(start, tmp_path, is_later, tables):
    live, dead = start(), start()
    live.resume()
    if is_later:
        live.save(1)
    dead.resume()
    with pytest.MonkeyPatch.context() as patch, pytest.raises(SystemExit):
        patch.setattr(_save_writer.SaveFolder, "finish", lambda *_: sys.exit())
        dead.save(2, tables=tables)
    live.train()
    live.save(3, tables=tables)
    assert steps(tmp_path)[-1] == 3


def test_one_that_finishes_during_the_old_jobs_save_does(start, tmp_path, monkeypatch):
    def finish(folder, number, dense, manifest):
        if manifest["values"]["step"] == 100:
            has_begun.set()
            assert may_end.wait(60)
        else:
            may_end.set()
            saving.result()
        return real(folder, number, dense, manifest)

    old, new, real, has_begun, may_end = start(), start(), _save_writer.SaveFolder.finish, Event(), Event()
    old.save(1)
    new.resume()
    new.train()
    monkeypatch.setattr(_save_writer.SaveFolder, "finish", finish)
    monkeypatch.setattr(_attempts, "_ATTEMPTS", new.attempts)
    saving = new.save(100, wait=False)
    assert has_begun.wait(60)
    with pytest.raises(embank.Conflict, match="taken this job's place"):
        old.save(2, tables=False)
    assert steps(tmp_path) == [100]


def test_an_old_job_does_not_take_the_folder_back_by_saving_amid_its_successors_save(
    start, tmp_path, monkeypatch
):
    def interrupt(*arguments):
        monkeypatch.undo()
        old.save(2, tables=False)
        return _save_writer.write_rows(*arguments)

    old, new = start(), start()
    old.save(1)
    new.resume()
    new.train()
    monkeypatch.setattr(_save_writer, "write_rows", interrupt)
    new.save(100)
    with pytest.raises(embank.Conflict, match="taken this job's place"):
        old.save(3)
    assert 100 in steps(tmp_path)
    new.save(101)
    assert steps(tmp_path) == [101]


@pytest.mark.parametrize("tables", [True, False])
@pytest.mark.parametrize("is_killed", [False, True])
def test_nor_does_that_save_stay_the_latest(start, tmp_path, monkeypatch, tables, is_killed):
    def finish(folder, number, dense, manifest):
        if is_successors := manifest["values"]["step"] == 100:
            with suppress(SystemExit):
                old.save(2, tables=False)
        is_in_force = real(folder, number, dense, manifest)
        return sys.exit() if is_killed and not is_successors else is_in_force

    old, new, real = start(), start(), _save_writer.SaveFolder.finish
    old.save(1)
    new.resume()
    new.train()
    monkeypatch.setattr(_save_writer.SaveFolder, "finish", finish)
    new.save(100, tables=tables)
    assert steps(tmp_path)[-1] == start().resume()["step"] == 100


@pytest.mark.parametrize("tables", [True, False])
def test_a_job_that_was_paused_before_its_prune_spares_its_successors_save(
    start, tmp_path, monkeypatch, tables
):
    def finish(folder, number, dense, manifest):
        if manifest["values"]["step"] == 100:
            has_begun.set()
            assert may_end.wait(60)
        return real_finish(folder, number, dense, manifest)

    def prune(folder, number, manifest, *others):
        if manifest["values"]["step"] == 2:
            may_end.set()
            saving.result()
        real_prune(folder, number, manifest, *others)

    old, new, has_begun, may_end = start(), start(), Event(), Event()
    real_finish, real_prune = _save_writer.SaveFolder.finish, _save_writer.SaveFolder.prune
    old.save(1)
    new.resume()
    new.train()
    monkeypatch.setattr(_save_writer.SaveFolder, "finish", finish)
    monkeypatch.setattr(_save_writer.SaveFolder, "prune", prune)
    monkeypatch.setattr(_attempts, "_ATTEMPTS", new.attempts)
    saving = new.save(100, tables=False, wait=False)
    assert has_begun.wait(60)
    _save_writer._IN_BACKGROUND.clear()  # Or the other would wait for it, as for one of its own.
    old.save(2, tables=tables)
    assert start().resume()["step"] == 100


@pytest.fixture
def stand_by(client, tmp_path):
    def stand_by(resumes=True):
        process = Process(counters(stack.enter_context(embank.connect(client.address)), "a"), tmp_path)
        if resumes:
            process.resume()
        return process

    with ExitStack() as stack:
        yield stand_by


@pytest.fixture
def join(stand_by):
    """Starts a host of the job "j", which resumes and takes a step."""

    def join(host, term=None, process=None):
        table = (process := process or stand_by()).model["a"].table
        process.job = table.client.job(
            "j", [table], host=host, hosts=1 if term else 2, term=term, synchronous=bool(term)
        )
        process.job.step([(table, IDS.numpy(), [[1.0]] * len(IDS))])
        table.flush()
        return process

    return join


@pytest.mark.parametrize("has_saved", [False, True])
def test_a_successor_may_have_the_jobs_name(join, tmp_path, has_saved):
    old = [join(0), join(1)]
    for host in old if has_saved else ():
        host.save(1, tables=False)
    for host in 2 * [join(0), join(1)]:
        host.save(100, tables=False)
    for host in old:
        with pytest.raises(embank.Conflict, match="taken this job's place"):
            host.save(2, tables=False)
    assert steps(tmp_path) == [100]
    assert len(list(tmp_path.glob("seat-*"))) == 2


def test_a_host_that_has_missed_a_term_saves_only_once_it_is_in_a_later_one(join, tmp_path):
    (old := join(0, term=1)).save(1, tables=False)
    join(0, term=2).save(100, tables=False)
    with pytest.raises(embank.Conflict, match="taken this job's place"):
        old.save(2, tables=False)
    old.job.regroup(term=3, host=0, hosts=1, first_step=100)
    old.save(101, tables=False)
    assert steps(tmp_path) == [101]


def test_a_job_whose_tables_are_frozen_has_successors_too(start, tmp_path):
    old, new, head = start(), start(), torch.optim.SGD(torch.nn.Linear(1, 1).parameters(), 0.1)
    for step, job in (1, old), (100, new):
        job.resume()
        head.step()
        job.save(step)
    with pytest.raises(embank.Conflict, match="taken this job's place"):
        old.save(2)
    assert steps(tmp_path) == [100]


def test_a_restart_that_stalls_before_its_first_save_does_not_take_the_folder_by_it(start, tmp_path):
    old, new = start(), start()
    old.resume()
    new.resume()
    for job in new, old:
        job.save(0)
    for job in new, old:
        job.train()
    with pytest.raises(embank.Conflict, match="taken this job's place"):
        old.save(2)
    new.save(100)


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


def test_a_host_that_keeps_its_seat_saves_in_every_term(join, tmp_path):
    host = join(0, term=5)
    for term in 6, 2, 7:
        host.job.regroup(term=term, host=0, hosts=1, first_step=host.job.next_step)
        host.save(term, tables=False)
    assert steps(tmp_path) == [7]


def test_a_restarts_first_save_stands_for_the_one_that_it_resumed(join, start, tmp_path):
    (old := join(0, term=1)).save(1, tables=False)
    (stalled := start()).resume()
    join(0, term=2).save(100, tables=False)
    for restart in start(), start():
        restart.save(restart.resume()["step"], tables=False)
    for job in old, stalled:
        with pytest.raises(embank.Conflict, match="taken this job's place"):
            job.save(2, tables=False)
    assert steps(tmp_path) == [100]


@pytest.mark.parametrize("terms", [[70], [70, 20]])
def test_a_successors_term_may_be_lower(join, tmp_path, terms):
    old = join(0, term=terms[0])
    for term in terms[1:]:
        old.job.regroup(term=term, host=0, hosts=1, first_step=old.job.next_step)
    old.save(1, tables=False)
    (new := join(0, term=30)).save(100, tables=False)
    with pytest.raises(embank.Conflict, match="taken this job's place"):
        old.save(2, tables=False)
    assert steps(tmp_path) == [100]
    new.save(101, tables=False)


def test_a_restart_may_count_its_terms_anew(join, tmp_path):
    (first := join(0, term=3)).save(1, tables=False)
    first.job.close()
    absent = join(0, term=1)
    join(0, term=2).save(2, tables=False)
    absent.job.regroup(term=3, host=0, hosts=1, first_step=100)
    absent.save(3, tables=False)
    assert steps(tmp_path) == [3]


def regroup(host, term):
    host.job.regroup(term=term, host=0, hosts=1, first_step=host.job.next_step)


def check_is_succeeded(old, new):
    new.save(100, tables=False)
    for _ in range(2):
        with pytest.raises(embank.Conflict, match="taken this job's place"):
            old.save(2, tables=False)
    assert steps(old.folder) == [100]
    new.save(101, tables=False)


def test_a_job_that_has_never_resumed_or_saved_has_successors_too(start):
    (old := start()).train()
    (new := start()).resume()
    new.train()
    check_is_succeeded(old, new)
    old.resume()
    old.save(102)


@pytest.mark.parametrize("resumes", [True, False])
@pytest.mark.parametrize("past", ["never saved", "saved", "saved and resumed"])
def test_a_program_that_began_amid_a_hosts_term_succeeds_it_in_a_lower_one(join, stand_by, past, resumes):
    old = join(0, term=70)
    if past != "never saved":
        old.save(1, tables=False)
    if "resumed" in past:
        old.resume("keep going")
    check_is_succeeded(old, join(0, 30, stand_by(resumes)))


def test_so_does_one_that_has_left_that_term(join):
    (survivor := join(0, term=70)).save(1, tables=False)
    regroup(survivor, 30)
    old = join(0, term=1)
    regroup(old, 70)
    check_is_succeeded(old, survivor)


def test_and_one_on_another_cluster(join, tmp_path):
    (old := join(0, term=70)).save(1)
    with embank.local() as other:
        (new := Process(counters(other, "a"), tmp_path)).resume("roll back")
        join(0, 30, new).save(100)
    with pytest.raises(embank.Conflict, match="taken this job's place"):
        old.save(2)
    assert steps(tmp_path) == [100]


@pytest.mark.parametrize("is_one_process", [False, True])
def test_a_newcomer_saves_in_a_term_that_an_earlier_run_had(join, stand_by, tmp_path, is_one_process):
    (first := join(0, term=3)).save(1, tables=False)
    first.job.close()
    first.resume()
    (host := join(0, 1, first if is_one_process else None)).save(2, tables=False)
    newcomer = stand_by()
    regroup(host, 2)
    host.save(3, tables=False)
    join(0, 3, newcomer).save(4, tables=False)
    assert steps(tmp_path) == [4]


def test_a_host_that_enters_a_stale_term_late_does_not_shut_out_the_live_one(join, tmp_path):
    old, live = join(0, term=1), join(0, term=3)
    regroup(old, 2)
    old.save(2, tables=False)
    check_is_succeeded(old, live)


def test_a_job_that_resumes_amid_its_own_background_save_is_not_its_own_rival(start, tmp_path, monkeypatch):
    def finish(*arguments):
        assert is_awaited.wait(60)
        return real(*arguments)

    def await_save(url, **options):
        is_awaited.set()
        _save_writer.await_background_save(url, **options)

    job, real, is_awaited = start(), _save_writer.SaveFolder.finish, Event()
    monkeypatch.setattr(_attempts, "_ATTEMPTS", job.attempts)
    job.resume()
    job.train()
    monkeypatch.setattr(_save_writer.SaveFolder, "finish", finish)
    monkeypatch.setattr(_resume, "await_background_save", await_save)
    job.save(1, wait=False)
    assert job.resume("roll back")["step"] == 1
    job.train()
    job.save(2)
    assert steps(tmp_path) == [2]
