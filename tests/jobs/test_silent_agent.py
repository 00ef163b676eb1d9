"""An agent that is paused, dies or cannot reach the cluster: calls end in time, and say what is true."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress

import model
import pytest
from trainers import IDS, ONES, agent_of, declare_job, open_table, step

import embank
from harness import Cluster, wait_until
from harness.process import is_running, pause


@contextmanager
def paused(agent):
    pause(agent)
    try:
        yield
    finally:
        with suppress(ProcessLookupError):
            os.kill(agent, signal.SIGCONT)


def kill(agent):
    os.kill(agent, signal.SIGKILL)
    wait_until(lambda: not is_running(agent), "the agent dies")


def test_a_step_that_is_taken_during_a_flush_is_reported_if_the_agent_dies(tmp_path, name):
    with (
        Cluster(tmp_path, servers=1, shards=1) as cluster,
        ThreadPoolExecutor() as pool,
        ExitStack() as stack,
    ):
        clients = [stack.enter_context(embank.connect(cluster.address)) for _ in range(2)]
        table, other = (declare_job(it, name, trainer=n, trainers=2) for n, it in enumerate(clients))

        def take_step():
            table.job.step([(table, IDS, -ONES)])
            other.job.step()

        table.lookup(IDS)
        take_step()
        cluster.servers[0].pause()
        flushed = pool.submit(table.client.flush)
        wait_until(lambda: table.stats().rows_pushed == len(IDS), "the flush has begun")
        take_step()
        cluster.servers[0].resume()
        flushed.result()
        kill(agent_of(table))
        with pytest.raises(embank.UpdatesLost) as lost:
            table.job.close()
        assert (lost.value.refused, lost.value.unknown) == (0, len(IDS))


def test_no_update_is_in_doubt_if_the_agent_dies_after_a_drain(join):
    """As it does with the container of the trainer that started it, when that is the first to finish."""
    settings = {"staleness": embank.Staleness(slack=0)}
    places = [(0, 0, 2), (0, 1, 2), (1, 0, 1)]
    tables = [join(host=host, hosts=2, trainer=it, trainers=of, settings=settings) for host, it, of in places]
    step(*tables, ids=range(1000))
    with ThreadPoolExecutor(3) as pool:
        list(pool.map(lambda table: table.job.drain(), tables))
    agent = agent_of(tables[0])
    tables[0].job.close()
    kill(agent)
    tables[1].job.close()
    assert (tables[1].read(range(1000))[0] == 3).all()


@pytest.mark.parametrize("steps", [0, 1, 2])
@pytest.mark.parametrize("first_call", ["flush", "close", "lookup", "stats"])
def test_no_update_is_in_doubt_if_the_agent_dies_after_another_trainers_close(join, steps, first_call):
    first, second = (join(trainer=it, trainers=2) for it in range(2))
    if steps:
        step(first, second)
    if steps == 2:
        step(second)  # One that the first never takes.
    agent = agent_of(first)
    first.job.close()
    kill(agent)
    if first_call == "lookup":
        assert (second.lookup(IDS) == [0, 2, 3][steps]).all()
        with pytest.raises(embank.AgentLost, match="close the job"):
            second.job.step()
    elif first_call != "close":
        getattr(second, first_call)()
        second.flush()
    second.job.close()
    assert (second.read(IDS)[0] == [0, 2, 3][steps]).all()
    assert (second.stats().updates_unknown, second.stats().updates_pending) == (0, 0)


def test_another_trainers_close_that_fails_vouches_for_nothing(tmp_path, name):
    with (
        Cluster(tmp_path, servers=1, shards=1) as cluster,
        embank.connect(cluster.address, timeout=3) as hasty,
        embank.connect(cluster.address) as patient,
    ):
        second, first = open_table(patient, name), open_table(hasty, name)
        patient.job(name, [second], trainer=1, trainers=2)
        hasty.job(name, [first], trainer=0, trainers=2)
        agent = agent_of(second)
        second.read([0])  # A first update waits until its host has heard a generation.
        cluster.servers[0].pause()
        for table in first, second:
            table.job.step([(table, IDS, -ONES)])
        with pytest.raises(embank.UpdatesLost):
            first.job.close()
        kill(agent)
        cluster.servers[0].resume()
        with pytest.raises(embank.UpdatesLost) as lost:
            second.flush()
        assert lost.value.unknown == len(IDS)


def test_a_step_that_the_agent_may_have_taken_is_reported_once_and_never_as_refused(join):
    table = join(trainers=2)
    table.update(IDS, -ONES)
    kill(agent_of(table))
    with pytest.raises(embank.UpdatesLost) as lost:
        table.job.step()
    assert (lost.value.refused, lost.value.unknown) == (0, len(IDS))
    table.job.close()


def test_every_call_gives_up_on_a_paused_agent_and_the_job_then_goes_on(join):
    calls = [
        lambda table: table.lookup(IDS),
        lambda table: table.read(IDS),
        lambda table: table.prefetch(IDS),
        lambda table: table.flush(),
        lambda table: table.job.drain(),
        lambda table: table.job.step([(table, IDS, -ONES)]),
        lambda table: table.job.step(),
    ]
    tables = [join(timeout=3, trainer=it, trainers=len(calls) + 1) for it in range(len(calls) + 1)]
    step(*tables)
    with ThreadPoolExecutor(len(tables)) as pool, paused(agent_of(tables[0])):
        counted = pool.submit(tables[-1].stats)
        for waiting in [pool.submit(call, table) for call, table in zip(calls, tables, strict=False)]:
            assert isinstance(waiting.exception(), embank.Unavailable) and "agent" in str(waiting.exception())
        counted.result()
    step(*tables)
    tables[0].flush()
    assert (tables[0].read(IDS)[0] == 2 * len(tables)).all()


def test_a_close_that_a_paused_agent_does_not_answer_reports_the_updates_in_doubt(join, connect, name):
    table, other = (join(timeout=3, trainer=it, trainers=2) for it in range(2))
    step(table, other)
    table.update([1], -ONES[:1])
    with paused(agent_of(table)), pytest.raises(embank.UpdatesLost, match="stopped answering") as lost:
        table.job.close()
    assert (lost.value.refused, lost.value.unknown) == (1, len(IDS))
    other.job.close()
    assert (other.read(IDS)[0] == 2).all()


def test_a_loss_that_the_agent_tells_to_a_flush_that_has_given_up_is_still_reported(join, connect, name):
    table, other = (join(timeout=3, trainer=it, trainers=2) for it in range(2))
    step(table, other)
    table.flush()
    witness = open_table(connect(), name)
    connect().drop_table(name)
    with pytest.raises(embank.TableDropped):
        wait_until(lambda: witness.read([1]) is None, "the shard refuses")
    for trainer in table, other:
        trainer.job.step([(trainer, [1], -ONES[:1])])
    with pytest.raises(embank.UpdatesLost):
        other.client.flush()
    with paused(agent_of(table)), pytest.raises(embank.Unavailable):
        table.client.flush()
    with pytest.raises(embank.UpdatesLost) as lost:
        table.client.flush()
    assert lost.value.refused + lost.value.unknown == 2
    table.client.close()


@pytest.mark.parametrize("call", ["lookup", "prefetch"])
def test_a_call_that_was_served_too_late_and_is_made_again_changes_no_bit(connect, name, call):
    def run(name, has_pause):
        settings = {"dim": model.DIM, "optimizer": embank.Adagrad(0.05), "init": embank.Normal(0.1, seed=0)}
        settings["staleness"] = embank.Staleness(slack=0.05)
        places = [{"trainer": 0, "trainers": 2}, {"trainer": 1, "trainers": 2}, {"host": 1}]
        clients = [stack.enter_context(embank.connect(connect().address, timeout=3)) for _ in places]
        tables = [
            declare_job(it, name, settings=settings, hosts=2, **place)
            for it, place in zip(clients, places, strict=True)
        ]
        served = []
        for number in range(40):
            if number == 20 and has_pause:
                with paused(agent_of(tables[0])), pytest.raises(embank.Unavailable):
                    if call == "lookup":
                        tables[0].lookup(model.batch(0, 0, number))
                    else:
                        tables[0].prefetch(model.batch(0, 0, number + 2), 2)
            served += [model.train(table, 1, steps_ahead=2) for table in tables]
        with ThreadPoolExecutor(len(tables)) as pool:
            list(pool.map(lambda table: table.job.drain(), tables))
        served.append(tables[0].read(model.ALL_IDS)[0].tobytes())
        for client in clients:
            client.close()
        connect().drop_table(name)
        return served

    with ExitStack() as stack:
        assert run(name, False) == run(name, True)


def test_trainers_whose_agent_cannot_reach_the_cluster_time_out_and_can_try_again(tmp_path, name):
    with (
        Cluster(tmp_path, servers=1, shards=1) as cluster,
        ThreadPoolExecutor() as pool,
        ExitStack() as stack,
    ):
        clients = [stack.enter_context(embank.connect(cluster.address, timeout=it)) for it in (60, 3)]
        tables = [open_table(client, name) for client in clients]

        def declare(trainer):
            return clients[trainer].job(name, [tables[trainer]], trainer=trainer, trainers=2)

        cluster.coordinators[0].kill()
        patient = pool.submit(declare, 0)
        time.sleep(1)  # So that it is likely to be the first to reach the agent.
        hasty = pool.submit(declare, 1).exception()
        cluster.coordinators[0].start()
        patient.result()
        assert isinstance(hasty, embank.Unavailable)
        declare(1)
        step(*tables)


@pytest.mark.parametrize("planted", ["fifo", "link", "hard link", "old note"])
def test_a_trainer_reads_nothing_in_place_of_its_dead_agents_note(start, tmp_path, monkeypatch, planted):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    trainer, secret = start(trainers=2), tmp_path / "token"
    secret.write_text("hunter2")
    agent = trainer.run("agent_of(table)")
    note = tmp_path / f"embank-agent-{agent}.log"
    {
        "fifo": lambda: os.mkfifo(note),
        "link": lambda: note.symlink_to(secret),
        "hard link": lambda: note.hardlink_to(secret),
        "old note": lambda: secret.rename(note),
    }[planted]()
    kill(agent)
    began = time.monotonic()
    with pytest.raises(embank.AgentLost, match="has died") as found:
        trainer.run("table.lookup([1])")
    with pytest.raises(embank.UpdatesLost, match="has died") as lost:
        trainer.run("table.flush()")
    assert time.monotonic() - began < 4
    assert "hunter2" not in f"{found.value} {lost.value}"
