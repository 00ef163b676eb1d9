"""Trainers that die, pause or send garbage harm no other, and an agent that dies is reported."""

import os
import random
import signal
import socket
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from trainers import IDS, ONES, Trainer, agent_of, agent_sockets, open_table

import embank
from harness import Cluster, wait_until
from harness.process import is_running, pause


def train(table: embank.Table, steps: int) -> None:
    """Takes steps on rows that nobody else uses, and checks every lookup."""
    first = table.lookup(IDS)[0, 0]
    for step in range(steps):
        assert (table.lookup(IDS) == first + step).all()
        table.update(IDS, -ONES)


def test_the_trainer_that_started_the_agent_dies_and_loses_nothing(start, connect, name):
    first = start()
    table = open_table(connect(), name)
    agent = agent_of(table)
    first.run("[table.update(IDS, -np.ones_like(table.lookup(IDS))) for _ in range(12)]")
    assert first.run("table.stats().updates_pending") > 0
    first.kill()
    wait_until(lambda: table.stats().host.trainers == 1, "the agent notices")
    train(table, 3)
    table.flush()
    assert (table.read(IDS)[1] == 15).all()
    assert agent_of(table) == agent


def test_the_agent_delivers_the_last_trainer_s_updates_and_exits_though_its_forked_child_lives(
    start, connect, name
):
    trainer = start()
    trainer.run("[table.update(IDS, -np.ones_like(table.lookup(IDS))) for _ in range(12)]")
    agent, child = trainer.run("agent_of(table), fork_a_sleeper()")
    try:
        trainer.signal(signal.SIGKILL)
        wait_until(lambda: not is_running(agent), "the agent exits")
    finally:
        os.kill(child, signal.SIGKILL)
    assert (open_table(connect(shared=False), name).read(IDS)[1] == 12).all()


@pytest.mark.parametrize("harm", [signal.SIGKILL, signal.SIGSTOP])
def test_trainers_that_stop_in_the_middle_of_their_calls_harm_no_other(start, connect, name, harm):
    table, delays = open_table(connect(), name), random.Random(0)
    for victim in range(1, 7):
        trainer = start()
        trainer.begin(f"train_for_ever(table, {victim * 100_000})")
        train(table, 10)
        time.sleep(0.1 + delays.random() / 20)
        trainer.signal(harm)
        train(table, 10)
    wait_until(lambda: harm == signal.SIGSTOP or table.stats().host.trainers == 1, "the agent notices")
    time.sleep(0.5)
    table.flush()
    assert (table.read(IDS)[1] == 120).all()
    for victim in range(1, 7):
        values, versions = table.read(np.arange(victim * 100_000, victim * 100_000 + 20_000))
        assert len(np.unique(versions)) == 1, "each call was accepted whole or not at all"
        assert (values == versions[:, None]).all()


def test_a_trainer_that_sends_garbage_harms_no_other(start, connect, name):
    table, junk = open_table(connect(), name), random.Random(0)
    agent = agent_of(table)
    scribbler = start()
    scribbler.begin("scribble_during_calls(table, 100)")
    train(table, 100)
    assert scribbler.result() > 0
    # Messages that are too long, cut short, malformed, and well formed but about memory that is not there.
    update = b"\x06\x01\x00\xff\xff\xff\xff\x0f\x00\x00\x00"
    for message in b"\xff" * 8, b"\x40\0\0\0half", b"\x20\0\0\0" + junk.randbytes(32), b"\x0b\0\0\0" + update:
        start().run(f"agent_sockets()[0].sendall({message!r})")
        train(table, 5)
    table.flush()
    assert (table.read(IDS)[1] == 120).all()
    assert agent_of(table) == agent


def test_when_the_agent_dies_each_trainer_is_told_how_many_of_its_updates_are_in_doubt(connect, name):
    busy, flushed, closing = (open_table(connect(), name) for _ in range(3))
    train(busy, 20)
    train(flushed, 1)
    busy.flush()
    flushed.flush()
    train(busy, 3)
    closing.update(IDS[:7], -ONES[:7])
    os.kill(agent_of(busy), signal.SIGKILL)

    for call, in_doubt in (busy.flush, 3 * len(IDS)), (flushed.flush, 0), (closing.client.close, 7):
        with pytest.raises(embank.UpdatesLost, match=r"shared cache.* has died") as raised:
            call()
        assert (raised.value.refused, raised.value.unknown) == (0, in_doubt)
        assert isinstance(raised.value.reason, embank.AgentLost)
    with pytest.raises(embank.AgentLost):
        busy.lookup(IDS)
    assert (busy.stats().updates_unknown, busy.stats().updates_pending) == (3 * len(IDS), 0)
    assert (open_table(connect(), name).read(IDS)[1] >= 21).all()


def test_a_dead_agent_ends_a_call_that_is_waiting_and_a_frozen_one_does_too(connect, name):
    dead, frozen = open_table(connect(), name), open_table(connect(timeout=2), name)
    agent = agent_of(dead)
    pause(agent)
    try:
        with ThreadPoolExecutor() as pool:
            waiting = pool.submit(dead.update, IDS, -ONES)
            with pytest.raises(embank.UpdatesLost, match="stopped answering"):
                frozen.lookup(IDS)
            os.kill(agent, signal.SIGKILL)
            assert waiting.exception().unknown == len(IDS)
    finally:
        if is_running(agent):
            os.kill(agent, signal.SIGKILL)


def test_a_blocked_call_times_out_or_is_interrupted_and_the_trainer_goes_on(tmp_path, name):
    with (
        Cluster(tmp_path, servers=1, shards=1) as cluster,
        Trainer(cluster.address, name) as patient,
        Trainer(cluster.address, name, timeout=1) as hasty,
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


def begin_a_joint_step(start, connect, name, timeout):
    """Two trainers look up a step, and one of them hands it over. Returns that one, and the other."""
    table = open_table(connect(timeout=timeout), name)
    table.client.expect_numbered_steps()
    other = start()
    other.run("client.expect_numbered_steps(), table.lookup(IDS)")
    table.lookup(IDS)
    table.client.update_many([(table, IDS, -ONES)], step=0)
    return table, other


def test_a_joint_step_goes_on_at_once_without_a_trainer_that_dies(start, connect, name):
    table, other = begin_a_joint_step(start, connect, name, timeout=60)
    other.kill()
    assert (table.lookup(IDS) == 1).all()
    assert table.stats().host.overdue_steps == 0


def test_a_joint_step_waits_once_for_a_paused_trainer_whose_update_then_still_counts(start, connect, name):
    table, other = begin_a_joint_step(start, connect, name, timeout=4)
    other.signal(signal.SIGSTOP)
    for step in range(1, 10):
        assert (table.lookup(IDS) == step).all()
        table.client.update_many([(table, IDS, -ONES)], step=step)
    assert table.stats().host.overdue_steps == 1
    other.signal(signal.SIGCONT)
    other.run("client.update_many([(table, IDS, -ONES)], step=0)")
    assert (table.lookup(IDS) == 11).all()


def test_a_trainer_that_is_paused_while_it_starts_the_agent_holds_up_nobody(
    connect, name, tmp_path, monkeypatch
):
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
                paused = pool.submit(connect)
                wait_until(entered.exists, "the first trainer is starting the agent")
            table = open_table(connect(timeout=5), name)
            assert table.client.is_shared
        finally:
            go_on.touch()
        assert agent_of(open_table(paused.result(), name)) == agent_of(table)


def test_a_stranger_who_takes_the_agent_s_name_and_never_accepts_blocks_nobody(connect, name):
    client = connect()
    agent, [own] = agent_of(open_table(client, name)), agent_sockets()
    with own:
        address = own.getpeername()
    client.close()
    wait_until(lambda: not is_running(agent), "the agent exits")
    with socket.socket(socket.AF_UNIX) as stranger, socket.socket(socket.AF_UNIX) as filler:
        stranger.bind(address)
        stranger.listen(0)
        filler.connect(address)
        embank._client._has_warned.clear()
        with pytest.warns(RuntimeWarning, match="not accepting"):
            train(open_table(connect(), name), 3)


def test_the_agent_s_log_tells_of_a_dead_trainer_s_updates_that_were_refused(tmp_path, name):
    with (
        Cluster(tmp_path, servers=1, shards=1) as cluster,
        Trainer(cluster.address, name) as trainer,
        embank.connect(cluster.address) as witness,
        embank.connect(cluster.address) as operator,
    ):
        agent = trainer.run("table.lookup(IDS) is None or agent_of(table)")
        table = witness.table(name)
        operator.drop_table(name)
        # The shard hears of it a little later than the operator.
        with pytest.raises(embank.TableDropped):
            wait_until(lambda: table.read(IDS) is None, "the shard refuses")
        trainer.run("table.update(IDS, -ONES)")
        trainer.kill()
        wait_until(lambda: not is_running(agent), "the agent exits")
    log = Path(tempfile.gettempdir()) / f"embank-agent-{agent}.log"
    assert f"up to {len(IDS)} updates" in log.read_text()
    log.unlink()


def test_ctrl_c_is_not_swallowed_by_an_update_that_the_agent_accepts_all_the_same(start):
    trainer = start()
    agent = trainer.run("table.lookup(IDS) is None or agent_of(table)")
    pause(agent)
    trainer.begin("table.update(IDS, -ONES)")
    time.sleep(1)
    trainer.signal(signal.SIGINT)
    time.sleep(1)
    os.kill(agent, signal.SIGCONT)
    with pytest.raises(KeyboardInterrupt):
        trainer.result()
    assert trainer.run("table.stats().updates_accepted") in (0, len(IDS))
