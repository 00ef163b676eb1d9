"""A loss is kept until the caller has been told of it, whichever call finds it and however the job ends."""

import itertools
import os
import signal
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from trainers import IDS, ONES, Trainer, agent_of, declare_job, open_table, step

import embank
from harness import Cluster, wait_until
from harness.process import PATIENCE_S, pause
from harness.signals import Alarm, handler_at, raise_alarm

HOLDING = {"staleness": embank.Staleness(adaptive=False)}
NO_TIMER = {"flush_interval": 1e6}


def hold_updates(client, name):
    table = open_table(client, name, **HOLDING)
    table.update(IDS, table.lookup(IDS) - 1)
    table.flush()
    table.update(IDS, table.lookup(IDS) * 0 - 1)
    return table


def replace(client, name):
    client.import_table(name, ONES, optimizer=embank.Sgd(1.0), init=embank.Zeros(), overwrite=True)


@pytest.mark.parametrize("first", ["nothing", "lookup", "reopen"])
@pytest.mark.parametrize("ending", ["exit", "drain", "flush", "step"])
def test_a_dead_agents_updates_are_reported_whichever_call_finds_it_gone(join, first, ending):
    table, peer = (join(trainer=it, trainers=2, settings=HOLDING, cache=NO_TIMER) for it in range(2))
    for _ in range(3):
        step(table)
        peer.job.step()
    os.kill(agent_of(table), signal.SIGKILL)
    if first != "nothing":
        with pytest.raises(embank.AgentLost):
            table.lookup(IDS) if first == "lookup" else table.reopen()
    with pytest.raises(embank.UpdatesLost) as lost, table.client:
        {"exit": sys.exit, "drain": table.job.drain, "flush": table.flush, "step": table.job.step}[ending]()
    assert lost.value.unknown == 3 * len(IDS)
    assert isinstance(lost.value.__context__, SystemExit if ending == "exit" else type(None))


def test_a_successful_exit_does_not_pass_over_updates_that_were_never_stepped(join):
    table = join()
    with pytest.raises((embank.UpdatesLost, SystemExit)) as ended, table.client:
        table.update(IDS, ONES)
        sys.exit(0)
    assert ended.type is embank.UpdatesLost


def test_a_trainer_that_fails_lets_its_peers_waiting_lookup_return(join, name):
    for attempt in range(10):
        failing, peer = (join(job=f"{name}-{attempt}", trainer=it, trainers=2) for it in range(2))
        step(peer)
        with ThreadPoolExecutor() as pool:
            lookup = pool.submit(peer.lookup, IDS)
            with pytest.raises(Alarm), failing.job:
                failing.read(IDS)
                raise Alarm
            assert lookup.result().shape == ONES.shape
        peer.job.close()


@pytest.mark.parametrize("trainers", [1, 2])
def test_a_second_notice_does_not_cut_a_close_short(tmp_path, name, trainers):
    with Cluster(tmp_path, servers=1, shards=1) as cluster, ThreadPoolExecutor() as pool:
        connect = lambda: embank.connect(cluster.address, cache=embank.CacheConfig(**NO_TIMER))  # noqa: E731
        place = {"trainers": trainers, "settings": HOLDING}
        table, *_ = tables = [declare_job(connect(), name, trainer=it, **place) for it in range(trainers)]
        step(*tables)
        cluster.servers[0].pause()
        has_heard, has_closed = threading.Event(), threading.Event()

        def handler(*_):
            has_heard.set()
            sys.exit(143)

        def give_notice():
            try:
                wait_until(lambda: table.stats().rows_pushed, "the flush has begun")
                signal.raise_signal(signal.SIGUSR1)
                has_heard.wait(PATIENCE_S)
                has_closed.wait(1.5)
            finally:
                cluster.servers[0].resume()

        earlier = signal.signal(signal.SIGUSR1, handler)
        try:
            pool.submit(give_notice)
            with pytest.raises(SystemExit), table.client:
                sys.exit(143)
        finally:
            has_closed.set()
            signal.signal(signal.SIGUSR1, earlier)
        assert table.stats().updates_acknowledged == trainers * len(IDS)
        tables[-1].client.close()


def test_ctrl_c_does_not_sit_out_the_timeout_beside_a_paused_agent(start):
    trainer = start(timeout=1e9, trainers=2)
    pause(agent := trainer.run("agent_of(table)"))
    try:
        assert trainer.run("client.__exit__(None, KeyboardInterrupt(), None) or client.closed")
    finally:
        os.kill(agent, signal.SIGKILL)


def test_a_close_is_finished_wherever_a_signal_handler_raises_in_it(connect, name):
    # Python can run a handler on entering `close` and `_close`, before any of their code.
    for place in itertools.count(2):
        table = hold_updates(connect(**NO_TIMER), name)
        close = table.client.close
        with suppress(Alarm), handler_at(place, raise_alarm) as calls:
            close()
        assert table.stats().updates_acknowledged == 2 * len(IDS), place
        if not calls:
            break


def test_the_agent_delivers_what_ctrl_c_has_kept_a_close_from(tmp_path, name):
    with Cluster(tmp_path, servers=1, shards=1) as cluster, embank.connect(cluster.address) as client:
        place = {"trainers": 2, "settings": HOLDING, "cache": NO_TIMER}
        with (
            Trainer(cluster.address, name, trainer=0, **place) as first,
            Trainer(cluster.address, name, trainer=1, **place) as second,
        ):
            for trainer in first, second:
                trainer.run("step(table)")
            cluster.servers[0].kill()
            for trainer in first, second:
                trainer.run("signal.signal(signal.SIGALRM, signal.default_int_handler) and None")
                with pytest.raises(embank.UpdatesLost):
                    trainer.run("[signal.alarm(2), client.close()]")
        cluster.servers[0].start()
        wait_until(lambda: (client.table(name).read(IDS)[0] == 2).all(), "the agent has delivered")


@pytest.mark.parametrize("teller", ["flush", "close"])
@pytest.mark.parametrize("change", ["restore", "own restore without it", "import", "reset_state"])
def test_reopening_keeps_the_loss_of_the_updates_that_it_discards(tmp_path, change, teller):
    with embank.local(cache=embank.CacheConfig(**NO_TIMER)) as own, embank.connect(own.address) as other:
        open_table(other, "another")
        other.checkpoint(tmp_path)
        table = hold_updates(own, "ads")
        if "restore" in change:
            (other if change == "restore" else own).restore(tmp_path, overwrite=True)
        else:
            replace(other, "ads") if change == "import" else other.table("ads").reset_state()
        other.close()
        table.reopen()
        with pytest.raises(embank.UpdatesLost) as lost:
            table.flush() if teller == "flush" else own.close()
        assert lost.value.refused + lost.value.unknown == len(IDS)


def test_a_job_steps_on_without_a_table_that_was_replaced(connect, name):
    client = connect()
    replaced, sound = open_table(client, name), open_table(client, f"{name}-sound")
    job = client.job(name, [replaced, sound])
    client.update_many([(replaced, IDS[:7], ONES[:7]), (sound, IDS, -ONES)])
    replace(connect(), name)
    replaced.reopen()
    with pytest.raises(ValueError, match="close the job"):
        replaced.update(IDS, ONES)
    job.step()
    with pytest.raises(embank.UpdatesLost) as lost:
        job.close()
    assert lost.value.refused == 7 and (sound.read(IDS)[0] == 1).all()


@pytest.mark.parametrize("drains", [False, True])
def test_reopening_in_a_synchronous_job_counts_as_unrepeatable_unless_it_is_drained(join, drains):
    tables = [join(host=host, hosts=2, settings=HOLDING) for host in range(2)]
    for _ in range(3):
        step(*tables)
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda table: table.job.drain(), tables if drains else []))
    tables[0].reopen()
    assert bool(tables[0].stats().unrepeatable_events) != drains
