"""`steps_ahead` covers every batch up to the last that has reached the rows, and few more."""

import torch
from counters import IDS, Counting, counters, program
from ranks import spawn
from test_torchft import lighthouse, start_replica

import embank
from embank.torch import Optimizer, _gaps, _save_folder, resume, save


def ahead(client, folder, *names, tables="keep going", **options):
    with program(client, *names, **options) as job:
        return resume(folder, job.state, tables=tables).steps_ahead


def drop_batches(job, count):
    job.optimizer.zero_grad()
    for _ in range(count):
        job.optimizer.step()


def test_the_steps_of_a_table_that_was_unfrozen_after_the_save_count(client, tmp_path):
    (job := Counting(client, "a", "b", frozen="b")).train("a")
    save(tmp_path, job.state)
    job.model.requires_grad_(True)
    job.train("b", steps=9)
    assert ahead(client, tmp_path, "a", "b", frozen="b") == 9


def test_stages_that_each_have_their_own_table_and_optimizer_add_up(client, tmp_path):
    save(tmp_path, (job := Counting(client, "a", "b")).state)
    for name in "ab":
        job.optimizer = Optimizer(job.model[name])
        job.train(name, steps=9)
    assert 18 <= ahead(client, tmp_path, "a", "b", tables="skip ahead") <= 22


def test_the_steps_that_a_scaler_has_skipped_count(client, tmp_path):
    model, scaler = counters(client, "a"), torch.amp.GradScaler("cpu")
    optimizer = Optimizer(model, dense=torch.optim.SGD(model.parameters(), 1.0))
    save(tmp_path, {"model": model})
    for factor in torch.inf, torch.inf, 1, torch.inf, 1:
        model.zero_grad()
        scaler.scale(model["a"](IDS).sum() * factor).backward()
        scaler.step(optimizer)
        scaler.update()
    optimizer.drain()
    assert ahead(client, tmp_path, "a") == 5


def test_dropped_batches_count_until_a_roll_back_and_anew_after_it(client, tmp_path):
    (job := Counting(client, "a")).train("a")
    save(tmp_path, job.state)
    drop_batches(job, 1000)
    job.train("a")
    assert 1001 <= ahead(client, tmp_path, "a") <= 1001 + 32
    with program(client, "a") as job:
        resume(tmp_path, job.state, tables="roll back")
        drop_batches(job, 3)
        job.train("a")
    assert ahead(client, tmp_path, "a") == 4


def test_a_deletion_is_no_step(client, tmp_path):
    (job := Counting(client, "a")).train("a")
    save(tmp_path, job.state)
    client.table("a").delete([5])
    assert ahead(client, tmp_path, "a", tables="skip ahead") == 0


def test_a_store_that_fails_costs_no_step_and_is_told_later(client, tmp_path, monkeypatch, caplog):
    def fail(*_):
        raise embank.FileError("out of reach", path="")

    save(tmp_path, (job := Counting(client, "a")).state)
    monkeypatch.setattr(_gaps, "_RETRY_AFTER", 0)
    with monkeypatch.context() as patch:
        patch.setattr(_save_folder.SaveFolder, "write_gaps", fail)
        drop_batches(job, 3)
    job.train("a")
    assert "out of reach" in caplog.text and ahead(client, tmp_path, "a") == 4


def fail_two_commits(_process, address, lighthouse, folder):
    manager = start_replica(0, folder, lighthouse)
    with embank.connect(address) as client:
        optimizer = Optimizer(model := counters(client, "a"), members=manager)
        save(folder / "run", {"model": model}, tables=False)
        for fails in False, True, True, False:
            optimizer.zero_grad()
            model["a"](IDS).sum().backward()
            if fails:
                manager.report_error(RuntimeError("a host is lost"))
            optimizer.step()
        optimizer.drain()
    manager.shutdown(wait=False)


def test_the_steps_that_torchft_has_not_committed_count(client, tmp_path):
    with lighthouse(1) as address:
        spawn(fail_two_commits, (client.address, address, tmp_path), 1)
    assert 4 <= ahead(client, tmp_path / "run", "a") <= 10
