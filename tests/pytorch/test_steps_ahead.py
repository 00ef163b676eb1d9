"""`steps_ahead` covers every batch up to the last that has reached the rows, and no more."""

import os
import shutil
import signal
from contextlib import suppress
from functools import partial
from pathlib import Path

import pytest
import torch
from counters import IDS, Counting, counters, program
from ranks import on_ranks, spawn
from test_torchft import lighthouse, start_replica

import embank
from embank.torch import Optimizer, resume, save
from harness import Cluster, wait_until
from harness.process import pause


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
    assert ahead(client, tmp_path, "a", "b", tables="skip ahead") == 18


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
    assert ahead(client, tmp_path, "a") == 1001
    with program(client, "a") as job:
        resume(tmp_path, job.state, tables="roll back")
        drop_batches(job, 3)
        job.train("a")
    assert ahead(client, tmp_path, "a") == 4


def test_the_batches_that_a_restart_has_skipped_count_at_the_next_from_the_same_save(client, tmp_path):
    save(tmp_path, (job := Counting(client, "a")).state)
    job.train("a", steps=5)
    with program(client, "a") as job:
        assert resume(tmp_path, job.state, tables="skip ahead").steps_ahead == 5
        job.train("a", steps=5)
    assert [ahead(client, tmp_path, "a", tables="skip ahead") for _ in range(2)] == [10, 10]


def test_steps_that_were_refused_count_once_a_later_one_has_reached_the_rows(tmp_path):
    taken = []

    def is_refused():
        job.optimizer.zero_grad()
        job.model["a"](IDS + len(taken)).sum().backward()
        taken.append(job.optimizer.step())
        with suppress(embank.UpdatesLost):
            return bool(job.optimizer.drain())
        return True

    with (
        Cluster(tmp_path / "cluster", servers=1, shards=1) as cluster,
        embank.connect(cluster.address, namespace="exp") as client,
        embank.connect(cluster.address, namespace="exp", timeout=4) as impatient,
    ):
        (job := Counting(impatient, "a")).train("a")
        save(tmp_path / "run", job.state)
        cluster.run("namespace limit", "exp", 1)
        wait_until(is_refused, "a step is refused")
        cluster.run("namespace limit", "exp", "none")
        wait_until(lambda: not is_refused(), "a step is taken")
        assert resume(tmp_path / "run", Counting(client, "a").state, tables="keep going").steps_ahead == len(
            taken
        )


def test_a_deletion_is_no_step(client, tmp_path):
    (job := Counting(client, "a")).train("a")
    save(tmp_path, job.state)
    client.table("a").delete([5])
    assert ahead(client, tmp_path, "a", tables="skip ahead") == 0


@pytest.mark.parametrize("table", ["a", "unfrozen"])
def test_no_step_is_missed_if_the_job_dies_while_its_store_fails(client, tmp_path, table):
    with program(client, "a", "unfrozen", frozen=["unfrozen"]) as job:
        job.train("a")
        for name in "best", "store/last":
            save(tmp_path / name, job.state)
        (tmp_path / "store").rename(tmp_path / "away")
        (tmp_path / "store").touch()
        job.model.requires_grad_(True)
        for _ in range(3):
            drop_batches(job, 5)
            job.train(table, steps=5)
    (tmp_path / "store").unlink()
    (tmp_path / "away").rename(tmp_path / "store")
    for name in "best", "store/last":
        assert ahead(client, tmp_path / name, "a", "unfrozen") == 30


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


def die_in_an_outage(folder, server, has_resumed, table, _rank):
    state = {"model": (model := embank.torch.Embedding(table))}
    optimizer = Optimizer(model)
    for name in "last", "best":
        resume(folder / name, state, tables="skip ahead") if has_resumed else save(folder / name, state)
    for _ in range(20):
        optimizer.zero_grad()
        model(IDS).sum().backward()
        optimizer.step()
    (folder / "agent").write_text(str(table.stats().agent.pid))
    torch.distributed.barrier()
    os.kill(server, signal.SIGSTOP)
    os._exit(0)


@pytest.mark.parametrize("has_resumed", [False, True])
def test_an_old_agent_delivers_no_step_that_was_not_counted(tmp_path, has_resumed):
    with (
        Cluster(tmp_path / "cluster", servers=1, shards=1) as cluster,
        embank.connect(cluster.address) as client,
    ):
        server, table = cluster.servers[0].pid, client.table("a", 4)
        if has_resumed:  # The job that dies is then not the one that saved.
            save(tmp_path / "last", {"model": embank.torch.Embedding(table)})
        with suppress(FileNotFoundError):  # The ranks leave no results.
            on_ranks(2, partial(die_in_an_outage, tmp_path, server, has_resumed), table, tmp_path)
        os.kill(agent := int((tmp_path / "agent").read_text()), signal.SIGSTOP)
        os.kill(server, signal.SIGCONT)
        assert_nothing_lands_after_a_resume(client, tmp_path / "last", [agent])


def assert_nothing_lands_after_a_resume(client, folder, paused_agents):
    try:
        _optimizer = Optimizer(model := embank.torch.Embedding(client.table("a")))
        saved, moments = resume(folder, {"model": model}, tables="skip ahead"), client.moments(["a"])
    finally:
        for agent in paused_agents:
            os.kill(agent, signal.SIGCONT)
    wait_until(lambda: not any(map(is_running, paused_agents)), "the agents have ended", 120)
    assert client.moments(["a"]) == moments
    assert (client.table("a").read(IDS)[1] % 2**36).max() <= saved.steps_ahead


def is_running(pid):
    with suppress(FileNotFoundError, ProcessLookupError):
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] != "Z"
    return False


def die_on_two_hosts_before_any_round(folder, server, table, rank):
    client = embank.connect(table.client.address, cache=embank.CacheConfig(shared=f"host {rank // 2}"))
    optimizer = Optimizer(model := embank.torch.Embedding(client.table("a")))
    save(folder / "run", {"model": model})
    model(IDS).sum().backward()
    agent = client.table("a").stats().agent.pid
    (folder / f"agent-{agent}").touch()
    torch.distributed.barrier()
    pause(server)
    optimizer.step()
    torch.distributed.barrier()
    pause(agent)
    os._exit(0)


def test_nor_a_step_of_several_hosts_that_no_shard_has_heard_of(tmp_path):
    with (
        Cluster(tmp_path / "cluster", servers=1, shards=1) as cluster,
        embank.connect(cluster.address) as client,
    ):
        [server], table = cluster.servers, client.table("a", 4)
        with suppress(FileNotFoundError):  # The ranks leave no results.
            on_ranks(4, partial(die_on_two_hosts_before_any_round, tmp_path, server.pid), table, tmp_path)
        agents = [int(it.name.removeprefix("agent-")) for it in tmp_path.glob("agent-*")]
        server.kill(), server.start()  # It has read none of the step.
        assert_nothing_lands_after_a_resume(client, tmp_path / "run", agents)
        assert client.table_stats("a") == (0, 0)


def test_rows_that_have_gone_on_from_an_old_copy_of_the_cluster_do_not_continue_a_later_save(tmp_path):
    def train(steps, *folders):
        with embank.local(tmp_path / "cluster") as client:
            (job := Counting(client, "a")).train("a", steps=steps)
            for folder in folders:
                save(tmp_path / folder, job.state, tables=False)
        (tmp_path / "cluster/address").write_text("")  # Any port will do.

    train(1, "before")
    shutil.copytree(tmp_path / "cluster", tmp_path / "copy")
    train(1, "after")
    shutil.rmtree(tmp_path / "cluster")
    (tmp_path / "copy").rename(tmp_path / "cluster")
    train(5)
    with embank.local(tmp_path / "cluster") as client:
        assert ahead(client, tmp_path / "before", "a") == 5
        with pytest.raises(embank.torch.RowsMismatch, match="another run's"):
            ahead(client, tmp_path / "after", "a")


def resume_beside_the_first_stage(folder, table, _rank):
    model = embank.torch.Embedding(table)
    optimizer = Optimizer(model)
    for steps in 0, 3:
        save(folder, {"model": model})
        for _ in range(steps):
            optimizer.zero_grad()
            model(IDS).sum().backward()
            optimizer.step()
        for tables in "keep going", "skip ahead":
            with embank.connect(table.client.address) as client:
                saved = resume(folder, {"model": embank.torch.Embedding(client.table("a"))}, tables=tables)
            assert saved.steps_ahead == steps


def test_the_steps_in_the_programs_own_agent_are_counted_and_not_guessed(client, tmp_path):
    on_ranks(2, partial(resume_beside_the_first_stage, tmp_path / "run"), client.table("a", 4), tmp_path)


def resume_beside_another_programs_idle_job(folder, table, _rank):
    optimizer = Optimizer(model := embank.torch.Embedding(table))
    save(folder, {"model": model})
    model(IDS).sum().backward()
    optimizer.step()
    optimizer.drain()
    with embank.connect(table.client.address) as client:
        saved = resume(folder, {"model": embank.torch.Embedding(client.table("a"))}, tables="skip ahead")
    assert saved.steps_ahead == 1


def test_an_agent_that_has_delivered_all_its_steps_adds_none(client, tmp_path):
    work = partial(resume_beside_another_programs_idle_job, tmp_path / "run")
    on_ranks(2, work, client.table("a", 4), tmp_path)


@pytest.mark.parametrize("frozen", ["a", ""])
def test_a_program_that_only_reads_the_saves_tables_adds_no_steps(client, tmp_path, frozen):
    (production := Counting(client, "a")).train("a")
    save(tmp_path, production.state)
    with program(client, "a", frozen=frozen) as trial:
        resume(tmp_path, trial.state, tables="keep going")
        trial.model.requires_grad_(False)
        drop_batches(trial, 100)
        assert ahead(client, tmp_path, "a") == 0
        trial.model.requires_grad_(True)
        trial.train("a")
    assert ahead(client, tmp_path, "a") == 101


def test_steps_on_another_cluster_count_only_there(client, tmp_path):
    (production := Counting(client, "a")).train("a")
    save(tmp_path, production.state)
    with embank.local() as lab:
        resume(tmp_path, (trial := Counting(lab, "a")).state, tables="roll back")
        drop_batches(trial, 100)
        trial.train("a")
        assert ahead(client, tmp_path, "a") == 0
        assert ahead(lab, tmp_path, "a") == 101
        resume(tmp_path, trial.state, tables="roll back")
        assert ahead(lab, tmp_path, "a") == 0


def train_late_on_the_second_rank(folder, table, rank):
    resume(folder, (job := Counting(table.client, "a")).state, tables="skip ahead")
    drop_batches(job, 100)
    if rank:
        job.model["a"](IDS).sum().backward()
    job.optimizer.step()
    job.optimizer.drain()


def test_steps_count_though_only_another_rank_has_had_ids_since_the_resume(client, tmp_path):
    with program(client, "a") as job:
        job.train("a")
        save(tmp_path / "run", job.state)
    on_ranks(2, partial(train_late_on_the_second_rank, tmp_path / "run"), client.table("a"), tmp_path)
    assert ahead(client, tmp_path / "run", "a", tables="skip ahead") == 101
