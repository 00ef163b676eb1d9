"""Trainers that die, pause or send garbage harm no other job, and an agent that dies is reported."""

import contextlib
import os
import random
import signal
import socket
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
import pytest
from trainers import IDS, ONES, Trainer, agent_of, agent_sockets, declare_job, open_table, step

import embank
from harness import Cluster, wait_until
from harness.process import PATIENCE_S, is_running, pause
from known_issues import patiently


def train(*tables: embank.Table, steps: int) -> None:
    """Has all of a job's trainers take steps on rows that nobody else uses, and checks every lookup."""
    first = tables[0].lookup(IDS)[0, 0]
    for taken in range(steps):
        for table in tables:
            assert (table.lookup(IDS) == first + taken * len(tables)).all()
        step(*tables)


def one_host(join, trainers: int = 2, **options) -> list[embank.Table]:
    return [join(trainer=trainer, trainers=trainers, **options) for trainer in range(trainers)]


def keep_stepping(table: embank.Table) -> None:
    """Keeps the other trainers of a host company, until they stop."""
    with contextlib.suppress(embank.Unavailable, embank.JobEnded):
        while True:
            table.job.step()


def test_the_trainer_that_started_the_agent_dies_and_loses_nothing(start, join):
    first, table = start(trainer=0, trainers=2), join(trainer=1, trainers=2)
    agent = agent_of(table)
    first.begin("[step(table) for _ in range(13)]")
    for _ in range(12):
        step(table)
    first.result()
    assert first.run("table.stats().updates_pending") > 0
    first.kill()
    step(table)  # The dead trainer had handed this one over.
    with pytest.raises(embank.JobEnded, match="trainer 0 of host 0 left it before step 13"):
        for _ in range(2):  # The agent may not have noticed before the first.
            table.job.step()
    assert (table.lookup(IDS) == 26).all()
    table.flush()
    assert (table.read(IDS)[0] == 26).all()
    assert agent_of(table) == agent


def test_the_agent_delivers_the_last_trainers_updates_and_exits_though_a_forked_child_lives(
    start, connect, name
):
    trainers = [start(trainer=trainer, trainers=2) for trainer in range(2)]
    for trainer in trainers:
        trainer.begin("[step(table) for _ in range(12)] and (agent_of(table), fork_a_sleeper())")
    agents, children = zip(*(trainer.result() for trainer in trainers), strict=True)
    try:
        for trainer in trainers:
            trainer.signal(signal.SIGKILL)
        wait_until(lambda: not is_running(agents[0]), "the agent exits")
    finally:
        for child in children:
            os.kill(child, signal.SIGKILL)
    assert (open_table(connect(), name).read(IDS)[0] == 24).all()


def test_the_agent_delivers_dead_trainers_updates_after_an_outage_that_outlasts_their_timeout(tmp_path, name):
    with Cluster(tmp_path, servers=2, shards=2) as cluster, contextlib.ExitStack() as stack:
        trainers = [Trainer(cluster.address, name, timeout=3, trainer=it, trainers=2) for it in range(2)]
        for trainer in trainers:
            stack.enter_context(trainer).begin("[step(table) for _ in range(5)] and agent_of(table)")
        [agent] = {trainer.result() for trainer in trainers}
        assert trainers[0].run("table.lookup(IDS) is None or table.stats().dirty_rows") > 0
        for victim in *cluster.servers, *trainers:
            victim.kill()
        time.sleep(5)
        for server in cluster.servers:
            server.start()
        wait_until(lambda: not is_running(agent), "the agent exits")
        assert (stack.enter_context(embank.connect(cluster.address)).table(name).read(IDS)[0] == 10).all()


@pytest.mark.parametrize("harm", [signal.SIGKILL, signal.SIGSTOP])
@pytest.mark.filterwarnings("ignore::embank.StalenessWarning")
def test_trainers_that_stop_in_the_middle_of_their_calls_harm_no_other_job(start, join, harm):
    tables, delays, neighbours = one_host(join), random.Random(0), []
    with ThreadPoolExecutor(6) as pool:
        for victim in range(1, 7):
            place = {"job": f"{tables[0].name}-{victim}", "trainers": 2}
            trainer = start(**place)
            neighbours.append(join(timeout=4, trainer=1, **place))
            trainer.begin(f"train_for_ever(table, {victim * 100_000})")
            pool.submit(keep_stepping, neighbours[-1])
            train(*tables, steps=5)
            time.sleep(0.1 + delays.random() / 20)
            trainer.signal(harm)
            train(*tables, steps=5)
    tables[0].flush()
    assert (tables[0].read(IDS)[0] == 120).all()
    for victim, neighbour in enumerate(neighbours, 1):
        neighbour.job.close()
        values, versions = tables[0].read(np.arange(victim * 100_000, victim * 100_000 + 20_000))
        assert len(np.unique(versions)) == 1, "each call was accepted whole or not at all"
        assert (values == versions[:, None]).all()
        assert versions.sum() == neighbour.stats().updates_accepted


def test_a_trainer_that_scribbles_on_its_shared_memory_harms_no_other(start, join):
    table, scribbler = join(trainer=0, trainers=2), start(trainer=1, trainers=2)
    agent = agent_of(table)
    # A step that was refused is still open, so the scribbler makes up for those at the end.
    scribbler.begin(
        "[scribble_during_calls(table, 100), [job.step() for _ in range(100 - job.next_step)]][0]"
    )
    train(table, steps=100)
    assert scribbler.result() > 0
    table.flush()
    assert (table.read(IDS)[1] == 100).all()
    assert agent_of(table) == agent


def framed(body: bytes) -> bytes:
    return len(body).to_bytes(4, "little") + body


@pytest.mark.parametrize(
    "message",
    [
        b"\xff" * 8,
        b"\x40\0\0\0half",
        framed(random.Random(0).randbytes(32)),
        # A call of `step` on 2**32 - 1 rows of the first table, at rate 1 and with a timeout of a second.
        framed(
            b"\x01\x03\x00\x01\x00\xff\xff\xff\xff\x0f\x01\x00\x00"
            + b"\x00\x00\x80\x3f" * 2
            + b"\0\0\0\0\x01\x00"
        ),
    ],
    ids=["too long", "cut short", "malformed", "about memory that is not there"],
)
def test_a_trainer_that_sends_garbage_at_worst_ends_its_own_hosts_job(start, join, message):
    table, babbler = join(trainer=0, trainers=2), start(trainer=1, trainers=2)
    agent = agent_of(table)
    babbler.begin("[job.step() for _ in range(5)]")
    train(table, steps=5)
    babbler.result()
    babbler.run(f"agent_sockets()[0].sendall({message!r})")
    assert (table.lookup(IDS) == 5).all()
    table.job.close()
    assert (table.read(IDS)[1] == 5).all()
    assert table.stats().updates_accepted == 5 * len(IDS)
    assert agent_of(table) == agent


def test_when_the_agent_dies_each_trainer_is_told_how_many_of_its_updates_are_in_doubt(join, connect, name):
    busy, flushed, closing = tables = one_host(join, 3)
    train(*tables, steps=7)
    for table in tables:
        table.flush()
    for ids in IDS[:7], [], []:
        step(busy)
        step(closing, ids=ids)
        flushed.job.step()
    os.kill(agent_of(busy), signal.SIGKILL)

    for call, in_doubt in (busy.flush, 3 * len(IDS)), (flushed.flush, 0), (closing.client.close, 7):
        with pytest.raises(embank.UpdatesLost, match=r"shared cache.* has died") as raised:
            call()
        assert (raised.value.refused, raised.value.unknown) == (0, in_doubt)
        assert isinstance(raised.value.reason, embank.AgentLost)
    with pytest.raises(embank.AgentLost):
        busy.lookup(IDS)
    assert (busy.stats().updates_unknown, busy.stats().updates_pending) == (3 * len(IDS) + 7, 0)
    busy.job.close()
    assert (busy.read(IDS)[0] >= 21).all()


def test_a_dead_agent_ends_a_call_that_is_waiting_and_a_frozen_one_does_too(join):
    dead, frozen = join(trainer=0, trainers=2), join(timeout=2, trainer=1, trainers=2)
    agent = agent_of(dead)
    pause(agent)
    try:
        with ThreadPoolExecutor() as pool:
            waiting = pool.submit(dead.job.step, [(dead, IDS, -ONES)])
            with pytest.raises(embank.Unavailable, match=r"agent .* has not answered"):
                frozen.lookup(IDS)
            os.kill(agent, signal.SIGKILL)
            assert waiting.exception().unknown == len(IDS)
    finally:
        if is_running(agent):
            os.kill(agent, signal.SIGKILL)


def test_a_blocked_call_times_out_or_is_interrupted_and_the_trainer_goes_on(tmp_path, name):
    with (
        Cluster(tmp_path, servers=1, shards=1) as cluster,
        Trainer(cluster.address, name, trainer=0, trainers=2) as patient,
        Trainer(cluster.address, name, timeout=1, trainer=1, trainers=2) as hasty,
    ):
        cluster.servers[0].pause()
        patient.begin("table.lookup(IDS)")
        with pytest.raises(embank.Unavailable, match="1 of 1 shards"):
            hasty.run("table.lookup(IDS)")
        patient.signal(signal.SIGINT)
        with pytest.raises(KeyboardInterrupt):
            patient.result()
        cluster.servers[0].resume()
        assert not patient.run("table.lookup(IDS)").any()
        assert not hasty.run("table.lookup(IDS)").any()


def test_ctrl_c_saves_the_gradients_of_a_host_that_is_a_step_ahead_of_the_others(join):
    """Its client closes within two seconds, and not within the timeout."""
    settings = {"staleness": embank.Staleness(adaptive=False)}
    ahead, behind = (join(timeout=600, host=host, hosts=2, settings=settings) for host in range(2))
    for _ in range(10):
        step(ahead, behind)
    with pytest.raises(KeyboardInterrupt), ahead.client:
        step(ahead)
        raise KeyboardInterrupt
    behind.job.close()
    assert (behind.read(IDS)[0] == 21).all()


def test_a_step_is_taken_at_once_without_a_trainer_that_dies(start, join):
    table, other = join(trainer=0, trainers=2), start(trainer=1, trainers=2)
    other.run("table.lookup(IDS)")
    step(table)
    other.kill()
    assert (table.lookup(IDS) == 1).all()
    with pytest.raises(embank.JobEnded, match="trainer 1 of host 0"):
        table.job.step()


def test_each_trainer_waits_for_a_paused_one_as_long_as_its_own_timeout_and_the_step_stays_whole(start, join):
    """Neither takes its patience from the trainer that happened to start the agent."""
    paused = start(timeout=1, trainer=0, trainers=3)
    hasty, patient = join(timeout=4, trainer=1, trainers=3), join(timeout=60, trainer=2, trainers=3)
    paused.pause()
    step(hasty, patient)
    with ThreadPoolExecutor() as pool:
        waiting, began = pool.submit(patient.lookup, IDS), time.monotonic()
        with pytest.raises(embank.Unavailable, match="after 4s: step 0 still waits for trainer 0 of host 0"):
            hasty.lookup(IDS)
        assert time.monotonic() - began >= 4 and not waiting.done()
        paused.signal(signal.SIGCONT)
        paused.run("job.step([(table, IDS, -ONES)])")
        assert (waiting.result() == 3).all()
    hasty.flush()
    assert (hasty.read(IDS)[1] == 1).all()


@pytest.mark.parametrize("trainers", [1, 2])
def test_a_host_that_dies_is_named_by_the_others_whose_updates_are_all_saved(start, join, trainers):
    table, victim = join(timeout=3, host=0, hosts=2), start(host=1, hosts=2, trainers=trainers)
    neighbours = [join(host=1, hosts=2, trainer=1, trainers=2)] if trainers == 2 else []
    victim.begin("[step(table) for _ in range(5)] and table.lookup(IDS)")
    for _ in range(5):
        step(table, *neighbours)
    victim.result()
    victim.kill()
    step(table)
    with pytest.raises(embank.Unavailable, match="step 5 still waits for host 1"):
        table.job.step()
    table.job.close()
    assert (table.read(IDS)[0] == 5 * (1 + trainers) + 1).all()


@pytest.mark.parametrize(("timeout", "neighbour_is_late_s"), [(0.9, 0), (1.5, 0.6)])
def test_a_missing_host_is_named_though_the_round_is_younger_than_a_second(
    join, timeout, neighbour_is_late_s
):
    """A shard says by itself whom it waits for only after a second."""
    neighbour, other = join(host=0, hosts=2, trainer=0, trainers=2), join(host=1, hosts=2)
    table = join(timeout, host=0, hosts=2, trainer=1, trainers=2)
    for trainer in neighbour, other, table:
        trainer.job.step()
    neighbour.read(IDS)
    table.job.step()
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(table.job.step)
        time.sleep(neighbour_is_late_s)
        neighbour.job.step()
        assert "step 1 still waits for host 1" in str(waiting.exception())
    other.job.step()


@pytest.mark.parametrize("harm", [signal.SIGKILL, signal.SIGSTOP])
@pytest.mark.parametrize("steps_before", [0, 30])
def test_free_running_hosts_go_on_beside_one_that_is_paused_or_dead(start, join, harm, steps_before):
    job = {"hosts": 3, "synchronous": False}
    tables, victim = [join(host=host, **job) for host in range(2)], start(host=2, **job)
    victim.begin(f"[step(table) for _ in range({steps_before})] + [table.flush()]")
    for _ in range(steps_before):
        step(*tables)
    victim.result()
    victim.signal(harm)
    for _ in range(150):
        step(*tables)
    for table in tables:
        table.job.drain()
    expected = 3 * steps_before + 2 * 150
    assert (tables[0].read(IDS)[0] == expected).all()
    if harm == signal.SIGSTOP:
        victim.signal(signal.SIGCONT)
        victim.run("step(table), job.drain()")
        assert (tables[0].read(IDS)[0] == expected + 1).all()


def test_a_flush_does_not_wait_for_another_job_whose_shard_is_down(tmp_path, name):
    with Cluster(tmp_path, servers=4, shards=2) as cluster, contextlib.ExitStack() as stack:
        clients = [stack.enter_context(embank.connect(cluster.address, timeout=3)) for _ in range(4)]
        tables = [
            declare_job(it, name, job=f"job-{n // 2}", trainer=n % 2, trainers=2)
            for n, it in enumerate(clients)
        ]
        ours, theirs = tables[:2], tables[2:]
        probe = stack.enter_context(embank.connect(cluster.address, timeout=0.3)).table(name)
        for table in *tables, probe:
            table.read(IDS)
        victim = next(server for server in cluster.holders(0) if server not in cluster.holders(1))
        cluster.coordinators[0].kill()  # So that there is no failover.
        victim.kill()
        time.sleep(1)

        def is_up(row: int) -> bool:
            with contextlib.suppress(embank.Unavailable):
                return bool(probe.read([row]))
            return False

        up = [row for row in IDS[:16] if is_up(row)]
        assert 0 < len(up) < 16
        for table in theirs:
            table.job.step([(table, IDS, -ONES)])
        step(*ours, ids=up)
        for table in ours:
            table.flush()
            table.client.close()
        cluster.coordinators[0].start()
        victim.start()
        cluster.wait_until_redundant()


def test_a_lone_trainer_that_follows_a_killed_one_is_exact(start, connect, name):
    adam = {"optimizer": embank.Adam(0.01)}
    killed = start(settings=adam)
    killed.run("step(table), table.flush()")
    killed.kill()
    cached, plain = open_table(connect(), name, **adam), open_table(connect(bytes=0), name + "b", **adam)
    ids = np.arange(20)
    for target in np.random.default_rng(0).normal(1, 1, (100, 20, 2)):
        for table in cached, plain:
            table.update(ids, table.lookup(ids) - target)
    cached.flush()
    plain.flush()
    np.testing.assert_allclose(cached.read(ids)[0], plain.read(ids)[0], atol=1e-5)
    assert cached.stats().rows_pushed < plain.stats().rows_pushed / 10


def test_a_trainer_that_is_paused_while_it_starts_the_agent_holds_up_nobody(join, tmp_path, monkeypatch):
    python, entered, go_on = sys.executable, tmp_path / "entered", tmp_path / "go-on"
    slow = tmp_path / "slow-python"
    slow.write_text(
        f'#!/bin/sh\ntouch {entered}\nuntil [ -e {go_on} ]; do sleep 0.05; done\nexec {python} "$@"'
    )
    slow.chmod(0o700)
    with ThreadPoolExecutor() as pool:
        try:
            with monkeypatch.context() as patch:
                patch.setattr(sys, "executable", str(slow))
                paused = pool.submit(join, trainer=0, trainers=2)
                wait_until(entered.exists, "the first trainer is starting the agent")
            table = join(timeout=5, trainer=1, trainers=2)
        finally:
            go_on.touch()
        assert agent_of(paused.result()) == agent_of(table)


def test_a_stranger_who_takes_the_agent_s_name_and_never_accepts_blocks_nobody(join):
    table = join(trainers=2)
    agent, [own] = agent_of(table), agent_sockets()
    with own:
        address = own.getpeername()
    table.job.close()
    wait_until(lambda: not is_running(agent), "the agent exits")
    with socket.socket(socket.AF_UNIX) as stranger, socket.socket(socket.AF_UNIX) as filler:
        stranger.bind(address)
        stranger.listen(0)
        filler.connect(address)
        with pytest.raises(embank.CannotShare, match="not accepting"):
            join(trainers=2)
        train(*(join(host=host, hosts=2) for host in range(2)), steps=3)


def test_the_agent_s_log_tells_of_a_dead_trainer_s_updates_that_were_refused(tmp_path, name):
    with (
        Cluster(tmp_path, servers=1, shards=1) as cluster,
        Trainer(cluster.address, name, trainers=2) as trainer,
        embank.connect(cluster.address) as witness,
        embank.connect(cluster.address) as operator,
    ):
        agent = trainer.run("table.lookup(IDS) is None or agent_of(table)")
        table = witness.table(name)
        operator.drop_table(name)
        # The shard hears of it a little later than the operator.
        with pytest.raises(embank.TableDropped):
            wait_until(lambda: table.read(IDS) is None, "the shard refuses")
        trainer.run("job.step([(table, IDS, -ONES)])")
        trainer.kill()
        wait_until(lambda: not is_running(agent), "the agent exits")
    log = Path(tempfile.gettempdir()) / f"embank-agent-{agent}.log"
    assert f"up to {len(IDS)} updates" in log.read_text()
    log.unlink()


def test_ctrl_c_is_not_swallowed_by_a_step_that_the_agent_accepts_all_the_same(start, join):
    trainer = start(trainers=2)
    agent = trainer.run("table.lookup(IDS) is None or agent_of(table)")
    trainer.run("table.update(IDS, -ONES)")
    pause(agent)
    trainer.begin("job.step()")
    time.sleep(1)
    trainer.signal(signal.SIGINT)
    time.sleep(1)
    os.kill(agent, signal.SIGCONT)
    with pytest.raises(KeyboardInterrupt):
        trainer.result()
    assert trainer.run("table.stats().updates_accepted, job.next_step") in [(0, 0), (len(IDS), 1)]
    trainer.run("job.next_step or job.step()")
    join(trainer=1, trainers=2).job.step()
    trainer.run("table.flush()")
    assert (trainer.run("table.read(IDS)[0]") == 1).all()


def test_a_timeout_names_the_host_that_holds_up_the_trainer_that_it_waits_for(start, join):
    """A host that stops between the two parts of its step holds up only some of the others' calls."""

    def complaint(call, argument) -> str:
        with pytest.raises(embank.Unavailable) as raised:
            call(argument)
        return str(raised.value)

    job = {"hosts": 2, "settings": {"optimizer": embank.Adagrad(lr=0.1)}}
    hasty, reader = join(1, trainer=0, trainers=2, **job), join(PATIENCE_S, trainer=1, trainers=2, **job)
    victim = start(timeout=1, host=1, **job)
    for number in range(2):
        for call in "lookup(IDS)", "prefetch(IDS, steps_ahead=2)", "job.step([(table, IDS, -ONES)])":
            patiently(partial(victim.run, f"table.{call}"))
        if number == 1:
            # Its last part follows the answer to its peek, which needs the first part of host 0.
            wait_until(lambda: "waits for host 0" in complaint(victim.run, "job.step()"), "it has begun")
            victim.pause()
        reader.lookup(IDS)
        reader.prefetch(IDS, steps_ahead=2)
        reader.job.step([(reader, IDS, -ONES)])
        patiently(hasty.job.step)
    with ThreadPoolExecutor() as pool:
        reading = pool.submit(reader.read, IDS)
        patiently(hasty.job.step)
        errors = [complaint(hasty.lookup, IDS) for _ in range(3)]
        was_held_up = not reading.done()
        victim.signal(signal.SIGCONT)
    assert was_held_up
    assert "host 1" in errors[-1]
