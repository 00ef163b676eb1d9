"""A trainer that is paused with an update in hand keeps its rows or is told."""

import signal
import time

import pytest
from trainers import IDS, ONES, open_table

import embank
from harness import keep_training, wait_until

TTL = 6


def trained_once(connect, name, ttl):
    table = open_table(connect(bytes=0), name, retention=embank.Retention(ttl=ttl))
    table.update(IDS, -ONES)
    table.flush()
    return table


@pytest.mark.parametrize("trainers", [1, 2], ids=["paused", "waiting for another trainer"])
def test_rows_wait_beyond_their_ttl_for_an_update_that_was_made_in_time(start, connect, name, trainers):
    first, *others = [start(trainer=rank, trainers=trainers) for rank in range(trainers)]
    table = trained_once(connect, name, TTL)
    with keep_training(table.client.address, name):
        time.sleep(0.7 * TTL)
        first.run("step(table), time.sleep(0.05)")
        first.pause()
        time.sleep(0.7 * TTL)
        first.signal(signal.SIGCONT)
        for other in others:
            other.run("job.step()")
        first.run("table.flush()")
    assert (table.read(IDS)[0] == 2).all()
    assert first.run("table.stats().updates_overtaken") == 0


def test_a_host_that_is_silent_for_longer_than_shards_wait_is_told(start, connect, name):
    first, second = [start(trainer=rank, trainers=2) for rank in range(2)]
    agent = first.run("agent_of(table)")
    table = trained_once(connect, name, ttl=2)
    first.run("step(table), time.sleep(0.05)")
    first.run(f"pause({agent})")
    try:
        with keep_training(table.client.address, name):
            wait_until(lambda: not table.read(IDS)[0].any(), "the rows have expired")
    finally:
        first.run(f"os.kill({agent}, signal.SIGCONT)")
    second.run("job.step()")
    first.run("__import__('warnings').simplefilter('error'), table.flush()")
    with pytest.raises(embank.StalenessWarning, match=f"{len(IDS)} updates reached their shards so late"):
        first.run("job.drain()")
    assert (table.read(IDS)[0] == 1).all()
