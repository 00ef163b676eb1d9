"""What a job's last calls tell, and what its end leaves behind."""

import ctypes
import re
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from functools import partial
from urllib.request import urlopen

import pytest
from trainers import IDS, ONES, Trainer, declare_job, open_table, step

import embank
from harness import Cluster, free_port, wait_until


@pytest.mark.parametrize("last_call", ["drain", "close"])
@pytest.mark.parametrize("kind", ["host", "trainer"])
def test_a_job_whose_history_is_over_does_not_end_well(tmp_path, name, kind, last_call):
    with embank.local() as operator:
        places = [{kind: it, f"{kind}s": 2} for it in range(2)]
        tables = [declare_job(embank.connect(operator.address), name, **it) for it in places]
        operator.checkpoint(tmp_path)
        step(*tables)
        for table in tables:
            table.flush()
        operator.restore(tmp_path, overwrite=True)
        for table in tables:
            if last_call == "close":
                with pytest.raises(embank.HistoryChanged):  # Its cache has heard.
                    wait_until(lambda: table.prefetch([]), "it raises")  # noqa: B023
            with pytest.raises(embank.HistoryChanged):
                getattr(table.job, last_call)()
            table.client.close()


def test_a_job_that_its_own_client_has_rolled_back_closes_quietly(tmp_path, name):
    with embank.local() as client:
        step(table := declare_job(client, name))
        client.checkpoint(tmp_path)
        client.restore(tmp_path, overwrite=True)
        with pytest.raises(embank.HistoryChanged):
            wait_until(lambda: table.prefetch([]), "it raises")
        table.job.close()


def test_a_loss_just_before_the_close_reaches_the_metrics(tmp_path, name):
    page = f"127.0.0.1:{free_port()}"
    with Cluster(tmp_path, servers=1, shards=1, coordinator_flags=["--metrics-listen", page]) as cluster:
        with pytest.raises(embank.UpdatesLost), embank.connect(cluster.address) as client:
            table = open_table(client, name)
            table.read(IDS)
            cluster.servers[0].kill()
            table.update(IDS, ONES)
            raise KeyboardInterrupt

        def is_counted():
            with urlopen(f"http://{page}/metrics") as metrics:
                counts = re.findall(r"(?m)^embank_worker_updates_lost_total\S* (.+)", metrics.read().decode())
            return sum(map(float, counts)) == len(IDS)

        wait_until(is_counted, "the loss is counted")


def test_no_copy_from_before_a_job_is_served_after_it(connect, name):
    table = open_table(connect(), name, staleness=embank.Staleness(adaptive=False))
    peer = open_table(connect(), name)
    with ThreadPoolExecutor() as pool:
        declaring = pool.submit(table.client.job, name, [table], trainers=2)  # It starts an agent.
        while not declaring.done():
            table.lookup(IDS)
    with declaring.result(), peer.client.job(name, [peer], trainer=1, trainers=2):
        step(table, peer)
    assert (table.lookup(IDS) == 2).all()


@pytest.mark.parametrize("last_call", ["drain", "close", "lookup", "own restore"])
@pytest.mark.parametrize("trainers", [1, 2])
def test_a_job_is_told_once_that_its_table_alone_was_restored(tmp_path, name, trainers, last_call):
    with embank.local() as operator:
        places = [{"trainer": it, "trainers": trainers} for it in range(trainers)]
        tables = [declare_job(embank.connect(operator.address), name, **it) for it in places]
        operator.checkpoint(tmp_path)
        step(*tables)
        for table in tables:
            table.flush()
        for client in [it.client for it in tables] if last_call == "own restore" else [operator]:
            client.restore(tmp_path, tables=[name], overwrite=True)
        for table in tables:
            if last_call == "lookup":
                with pytest.raises(embank.TableDropped):
                    table.lookup([10**6])

        def end(table):
            if last_call in ("drain", "close"):
                with pytest.raises(embank.HistoryChanged):
                    getattr(table.job, last_call)()

        with ThreadPoolExecutor() as pool:
            list(pool.map(end, tables))
        for table in tables:
            table.client.close()


def test_dropping_another_table_does_not_silence_the_close(tmp_path, name):
    with embank.local() as operator:
        table = declare_job(embank.connect(operator.address), name)
        open_table(table.client, "scratch")
        operator.checkpoint(tmp_path)
        step(table)
        table.flush()
        operator.restore(tmp_path, overwrite=True)
        with pytest.raises(embank.HistoryChanged):
            wait_until(lambda: table.prefetch([]), "it raises")
        table.client.drop_table("scratch")
        with pytest.raises(embank.HistoryChanged):
            table.client.close()


def test_a_pending_signal_does_not_take_the_place_of_a_loss(connect, name):
    table = open_table(connect(), name, staleness=embank.Staleness(adaptive=False))
    table.lookup(IDS)
    table.update(IDS, ONES)
    connect().drop_table(name)
    with suppress(embank.TableDropped):  # The client may have heard of the drop already.
        table.update([10**6], ONES[:1])
    before = signal.signal(signal.SIGUSR1, lambda *_: sys.exit(0))
    # No Python code runs between these, so the signal is pending when the flush fails.
    calls = partial(ctypes.CDLL(None)["raise"], signal.SIGUSR1), partial(table.client._connect().flush)
    try:
        with pytest.raises(embank.UpdatesLost):
            with suppress(SystemExit):
                list(map(partial.__call__, calls))
            table.client.flush()
    finally:
        signal.signal(signal.SIGUSR1, before)


def lose_an_update(connect, name):
    table = open_table(connect(), name, staleness=embank.Staleness(adaptive=False))
    table.lookup(IDS)
    table.update(IDS, ONES)
    connect().drop_table(name)
    table.client.flush()


@pytest.fixture
def exits_at_a_signal():
    before = signal.signal(signal.SIGUSR1, handler := lambda *_: sys.exit(0))
    yield handler
    signal.signal(signal.SIGUSR1, before)


def test_a_signal_on_the_way_up_does_not_take_the_place_of_a_loss(connect, name, exits_at_a_signal):
    with pytest.raises(embank.UpdatesLost), suppress(SystemExit):
        try:
            lose_an_update(connect, name)
        finally:
            signal.raise_signal(signal.SIGUSR1)


def test_a_loss_that_was_caught_does_not_come_back_at_a_signal(connect, name, exits_at_a_signal):
    with pytest.raises(embank.UpdatesLost) as kept:
        lose_an_update(connect, name)
    with pytest.raises(SystemExit):
        signal.raise_signal(signal.SIGUSR1)
    assert kept.value.refused + kept.value.unknown


def test_a_drain_tells_of_anothers_drop(connect, name):
    step(table := declare_job(connect(), name))
    table.flush()
    connect().drop_table(name)
    with pytest.raises(embank.TableDropped):
        table.job.drain()


def test_a_drain_does_not_take_an_unsettled_map_for_a_drop(name):
    with embank.local() as operator, embank.connect(operator.address) as client, ThreadPoolExecutor() as pool:
        step(table := declare_job(client, name))

        def change_retention():
            for ttl in range(1000, 1020):
                open_table(operator, "other", retention=embank.Retention(ttl=ttl))

        changing = pool.submit(change_retention)
        while not changing.done():
            table.job.drain()
        changing.result()


@pytest.mark.parametrize("is_whole", [False, True])
@pytest.mark.parametrize("last_call", ["drain", "close"])
def test_a_job_is_told_of_a_restore_though_no_coordinator_answers(tmp_path, name, last_call, is_whole):
    with (
        Cluster(tmp_path, servers=2, shards=2) as cluster,
        embank.connect(cluster.address) as operator,
        Trainer(cluster.address, name) as trainer,
    ):
        operator.checkpoint(tmp_path / "saved")
        trainer.run("step(table), table.flush()")
        trainer.pause()
        operator.restore(tmp_path / "saved", tables=None if is_whole else [name], overwrite=True)
        cluster.coordinators[0].pause()
        trainer.signal(signal.SIGCONT)
        with pytest.raises(embank.HistoryChanged):
            trainer.run(f"job.{last_call}()")


@pytest.mark.parametrize("trainers", [1, 2])
def test_a_job_ends_well_without_a_coordinator_after_a_failover(tmp_path, name, trainers):
    with Cluster(tmp_path, servers=3, shards=1) as cluster:
        places = [{"trainer": it, "trainers": trainers} for it in range(trainers)]
        tables = [declare_job(embank.connect(cluster.address), name, **it) for it in places]
        (first := cluster.holders()[0]).kill()
        cluster.wait_until_redundant(without=[first])
        step(*tables)
        tables[0].flush()
        cluster.coordinators[0].kill()
        for table in tables:
            table.job.drain()
        step(*tables)
        for table in tables:
            table.client.close()


@pytest.mark.parametrize("last_call", ["drain", "close"])
def test_a_job_that_nobody_answers_does_not_vouch_for_its_rows(tmp_path, name, last_call):
    with Cluster(tmp_path, servers=1, shards=1) as cluster:
        step(table := declare_job(embank.connect(cluster.address, timeout=5), name))
        table.flush()
        for node in (nodes := cluster.coordinators + cluster.servers):
            node.pause()
        with pytest.raises(embank.Unavailable):
            getattr(table.job, last_call)()
        for node in nodes:
            node.resume()
        table.client.close()


def test_a_flushed_job_closes_quietly_after_its_cluster_was_stopped(name):
    with embank.local() as operator:
        step(table := declare_job(embank.connect(operator.address), name))
        table.flush()
    table.client.close()


def test_a_flushed_job_closes_quietly_after_another_programs_local_cluster(name):
    with embank.local() as local, Trainer(local.address, name) as other:
        other.run("(step(table), table.flush()) and None")
        local.close()
        other.run("client.close()")


def test_a_job_does_not_take_a_restarting_cluster_for_one_that_has_ended(tmp_path, name):
    with Cluster(tmp_path, servers=1, shards=1) as cluster, ThreadPoolExecutor(1) as pool:
        table = declare_job(embank.connect(cluster.address, timeout=120), name)
        with embank.connect(cluster.address) as operator:
            operator.checkpoint(tmp_path / "saved")
            step(table)
            table.flush()
            operator.restore(tmp_path / "saved", tables=[name], overwrite=True)
        cluster.kill_all()
        closed = pool.submit(table.client.close)
        wait([closed], timeout=2)
        cluster.start_all()
        assert isinstance(closed.exception(), embank.HistoryChanged)


def test_a_drained_job_that_has_heard_of_a_restore_needs_nobody_to_close(tmp_path, name):
    with Cluster(tmp_path, servers=1, shards=1) as cluster, embank.connect(cluster.address) as operator:
        clients = [embank.connect(cluster.address, timeout=120) for _ in range(2)]
        tables = [declare_job(client, name, host=host, hosts=2) for host, client in enumerate(clients)]
        operator.checkpoint(tmp_path / "best")
        step(*tables)
        with ThreadPoolExecutor(2) as pool:
            list(pool.map(lambda table: table.job.drain(), tables))
        operator.restore(tmp_path / "best", overwrite=True)
        time.sleep(2)  # Any call that showed that a cache has heard would also excuse its close.
    for client in clients:
        client.close()
