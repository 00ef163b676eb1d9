"""Each update is applied once or reported once, whatever other threads and signal handlers do meanwhile."""

import itertools
import signal
import threading
import time
import warnings
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress

import numpy as np
import pytest
from trainers import IDS, ONES, Trainer, declare_job, open_table, step

import embank
from harness import Cluster, wait_until
from harness.process import PATIENCE_S
from harness.signals import Alarm, handler_at, raise_alarm

ONE = -ONES[:1]
HOLDING = embank.Staleness(adaptive=False)


def losses_of(call):
    try:
        call()
    except embank.UpdatesLost as lost:
        return lost.refused, lost.unknown
    return 0, 0


def applied(table, row):
    return int(table.read([row])[0][0, 0])


@pytest.mark.parametrize("then", ["step", "drain", "close"])
def test_a_step_is_applied_once_wherever_a_signal_handler_raises(connect, name, then):
    table = open_table(connect(), name)
    for place in itertools.count():
        with table.client.job(f"{name}-{place}", [table]) as job:
            table.update([place], ONE)
            with suppress(Alarm), handler_at(place, raise_alarm) as calls:
                job.step()
            if job.next_step == 0:
                job.step()
            getattr(job, then)()
        assert applied(table, place) == 1, place
        if not calls:
            break
    assert place > 5


def test_a_job_tells_whether_an_interrupted_update_was_taken(connect, name):
    table = declare_job(connect(), name)
    for place in itertools.count():
        table.update([place], ONE)
        with suppress(Alarm), handler_at(place, raise_alarm) as calls:
            table.update([place], ONE)
        if table.job.updates_in_step == 1:
            table.update([place], ONE)
        table.job.step()
        assert table.job.updates_in_step == 0
        if not calls:
            break
    table.flush()
    assert place > 5 and (table.read(np.arange(place + 1))[0] == 2).all()


@pytest.mark.parametrize("action", ["close", "step", "update"])
def test_a_signal_handler_may_use_a_job_in_the_middle_of_any_update_or_step(connect, name, action):
    table = open_table(connect(), name)

    def try_at(place):
        job, given, lost = table.client.job(f"{name}-{place}", [table]), [], []

        def act(action):
            with suppress(embank.Error, ValueError):
                if action == "update":
                    given.append(table.update([place], ONE))
                elif action == "step":
                    job.step()
                else:
                    lost.append(losses_of(job.close))

        with handler_at(place, lambda: act(action)) as calls:
            act("update")
            act("step")
        act("close")
        table.flush()
        refused, unknown = map(sum, zip(*lost, strict=True))
        assert 0 <= len(given) - refused - applied(table, place) <= unknown, place
        return calls

    assert next(place for place in itertools.count() if not try_at(place)) > 10


@pytest.mark.parametrize("closed", ["job", "client"])
def test_a_close_that_a_signal_cuts_short_can_be_made_again(connect, name, closed):
    witness = open_table(connect(), name, staleness=HOLDING)
    for place in itertools.count():
        table = declare_job(connect(), name, job=f"{name}-{place}", settings={"staleness": HOLDING})
        for _ in range(5):
            table.job.step([(table, [place], table.lookup([place]) * 0 - 1)])
        close = getattr(table, closed).close
        with suppress(Alarm), handler_at(place, raise_alarm) as calls:
            close()
        close()
        assert applied(witness, place) == 5, place
        table.client.close()
        if not calls:
            break


@pytest.mark.parametrize("call", ["update", "step"])
def test_a_job_that_another_thread_closes_at_any_point_of_a_call_counts_each_update_once(connect, name, call):
    table = open_table(connect(), name)

    def try_at(place, pool):
        job, closing, given = table.client.job(f"{name}-{place}", [table]), [], 1
        table.update([place], ONE)

        def close_meanwhile():
            closing.append(pool.submit(losses_of, job.close))
            wait(closing, 0.05)  # It may have to wait for this thread.

        with suppress(embank.Error, ValueError), handler_at(place, close_meanwhile):
            if call == "step":
                job.step()
            else:
                table.update([place + 1000], ONE)
                given = 2
        refused, unknown = closing[0].result() if closing else losses_of(job.close)
        table.flush()
        assert (refused, unknown) == (given - applied(table, place) - applied(table, place + 1000), 0), place
        return closing

    with ThreadPoolExecutor(1) as pool:
        assert next(place for place in itertools.count() if not try_at(place, pool)) > 5


@pytest.mark.parametrize("first", ["job", "client"])
def test_closing_waits_for_another_thread_that_is_closing_already(tmp_path, name, first):
    """Or the program could end in the middle of that thread's flush."""
    with Cluster(tmp_path, servers=1, shards=1) as cluster, ThreadPoolExecutor() as pool:
        table = declare_job(embank.connect(cluster.address), name, settings={"staleness": HOLDING})
        table.lookup(IDS)
        cluster.servers[0].pause()
        table.job.step([(table, IDS, -ONES)])
        try:
            closing = [pool.submit(getattr(table, first).close)]
            wait_until(lambda: table.stats().rows_pushed, "the flush has begun")
            closing.append(pool.submit(table.client.close))
            assert not wait(closing, 0.5).done
        finally:
            cluster.servers[0].resume()
        assert [it.result() for it in closing] == [None, None]
        assert table.stats().updates_acknowledged == len(IDS)


def test_a_second_update_in_a_step_keeps_the_counts_of_each_batch(connect, name):
    table = declare_job(connect(), name, settings={"retention": embank.Retention(min_count=3)})
    table.update(embank.Batch([7, 7, 7, 8, 8, 9]), -ONES[:3])
    table.update([8, 9], -ONES[:2])
    table.job.step()
    table.flush()
    values, versions = table.read([7, 8, 9])
    assert (values[:, 0].tolist(), versions.tolist()) == ([1, 2, 0], [1, 1, 0])


@pytest.mark.parametrize("closed", ["job", "client"])
def test_a_close_reports_what_was_never_stepped_wherever_a_signal_handler_raises(connect, name, closed):
    for place in itertools.count():
        table = declare_job(connect(), name, job=f"{name}-{place}")
        table.update([1, 2, 3], -ONES[:3])
        close, reports = getattr(table, closed).close, []
        with warnings.catch_warnings(record=True) as warned:
            warnings.simplefilter("always")
            try:
                with handler_at(place, raise_alarm) as calls:
                    close()
            except (Alarm, embank.UpdatesLost) as error:
                reports += [it for it in (error, error.__context__) if isinstance(it, embank.UpdatesLost)]
            try:
                close()
            except embank.UpdatesLost as lost:
                reports.append(lost)
        reports += [it.message for it in warned if it.category is RuntimeWarning]
        assert [str(it).partition(":")[0] for it in reports] == ["3 updates were refused"], place
        table.client.close()
        if not calls:
            break
    assert place > 10


def test_a_flush_and_a_close_that_wait_for_the_same_lost_updates_both_raise(tmp_path, name):
    with Cluster(tmp_path, servers=1, shards=1) as cluster, ThreadPoolExecutor() as pool:
        place = {"trainers": 2, "settings": {"staleness": HOLDING}}
        table, other = (
            declare_job(embank.connect(cluster.address), name, trainer=n, **place) for n in range(2)
        )
        step(table, other)
        with embank.connect(cluster.address) as operator:
            witness = open_table(operator, name)
            operator.drop_table(name)
            with pytest.raises(embank.TableDropped):
                wait_until(lambda: witness.read([1]) is None, "the shard refuses")
        cluster.servers[0].pause()
        try:
            calls = [pool.submit(table.client.flush)]
            wait_until(lambda: table.stats().rows_pushed, "the flush has begun")
            calls.append(pool.submit(table.job.close))
            with pytest.raises(embank.JobEnded):
                wait_until(other.job.step, "the close has begun")
        finally:
            cluster.servers[0].resume()
        errors = [it.exception() for it in calls]
        for it in table, other:
            losses_of(it.client.close)
        assert [type(it) for it in errors] == [embank.UpdatesLost] * 2
        assert sum(it.refused + it.unknown for it in errors) == 2 * len(IDS)


@pytest.mark.parametrize("trainers", [1, 2])
@pytest.mark.parametrize("closed", ["job", "client"])
def test_a_signal_handler_that_closes_in_the_middle_of_a_close_waits_for_the_flush(
    tmp_path, name, closed, trainers
):
    """It may well end the program next."""
    with Cluster(tmp_path, servers=1, shards=1) as cluster, ThreadPoolExecutor() as pool:
        place = {"trainers": trainers, "settings": {"staleness": HOLDING}}
        tables = [
            declare_job(embank.connect(cluster.address), name, trainer=n, **place) for n in range(trainers)
        ]
        table, close, seen = tables[0], getattr(tables[0], closed).close, []
        has_begun, has_closed = threading.Event(), threading.Event()
        for it in tables:
            it.lookup(IDS)
        cluster.servers[0].pause()
        for it in tables:
            it.job.step([(it, IDS, -ONES)])

        def handler(*_):
            has_begun.set()
            close()
            seen.append(table.stats().updates_pending)
            has_closed.set()
            raise Alarm

        def signal_during_the_flush():
            try:
                wait_until(lambda: table.stats().rows_pushed, "the flush has begun")
                signal.raise_signal(signal.SIGUSR1)
                has_begun.wait(PATIENCE_S)
                has_closed.wait(0.5)
            finally:
                cluster.servers[0].resume()

        earlier = signal.signal(signal.SIGUSR1, handler)
        try:
            pool.submit(signal_during_the_flush)
            with pytest.raises(Alarm):
                close()
        finally:
            signal.signal(signal.SIGUSR1, earlier)
            for it in tables:
                it.client.close()
        assert seen == [0] and table.stats().updates_acknowledged == trainers * len(IDS)


def test_close_waits_for_one_timeout_in_all_and_counts_every_caches_loss(tmp_path):
    timeout, jobs = 4, 4
    with Cluster(tmp_path, servers=1, shards=1) as cluster:
        client = embank.connect(cluster.address, timeout=timeout)
        tables = [declare_job(client, f"t{it}") for it in range(jobs)]
        own = client.table("own", 2)
        client.lookup_many([(table, [1]) for table in (own, *tables)])
        cluster.servers[0].pause()
        own.update([1], ONE)
        for table in tables:
            table.job.step([(table, [1], ONE)])
        began = time.monotonic()
        assert sum(losses_of(client.close)) == jobs + 1
        assert time.monotonic() - began < 2 * timeout


def test_flush_waits_for_one_timeout_in_all(connect, name):
    timeout, delay = 6, 5
    client, other = connect(timeout), connect()
    for job in "ab":
        step(declare_job(client, f"{name}-{job}", host=0, hosts=2))
    late, absent = (declare_job(other, f"{name}-{job}", host=1, hosts=2) for job in "ab")
    began, timer = time.monotonic(), threading.Timer(delay, late.job.step)
    timer.start()
    with pytest.raises(embank.Unavailable, match="host 1"):
        client.flush()
    waited = time.monotonic() - began
    timer.join()
    absent.job.step()
    assert timeout <= waited < timeout + delay


def test_a_signal_ends_the_wait_of_every_cache_that_is_closing(tmp_path):
    with (
        Cluster(tmp_path, servers=1, shards=1) as cluster,
        Trainer(cluster.address, "t", timeout=1e9) as trainer,
    ):
        trainer.run("globals().update(own=open_table(client, 'own'))")
        trainer.run("own.read([0]), table.read([0])")  # So that their hosts have heard a generation.
        cluster.servers[0].pause()
        trainer.run("own.update(IDS, ONES) or job.step([(table, IDS, ONES)])")
        trainer.run("signal.signal(signal.SIGALRM, signal.default_int_handler) and None")
        with pytest.raises(embank.UpdatesLost) as lost:
            trainer.run("[signal.alarm(2), client.close()]")
        assert lost.value.refused + lost.value.unknown == 2 * len(IDS)
