"""A job that is declared or stepped wrongly gets an error that names the culprit, and loses nothing."""

import contextlib
import warnings
from concurrent.futures import ThreadPoolExecutor

import pytest
from trainers import IDS, ONES, open_table, step

import embank


def assert_saved(tables: list[embank.Table], updates: int) -> None:
    """Once the trainers have closed, each row has exactly so many updates."""
    with ThreadPoolExecutor(len(tables)) as pool:
        list(pool.map(lambda table: table.job.close(), tables))
    assert (tables[0].read(IDS)[0] == updates).all()
    assert tables[0].client.table_stats(tables[0].name)[1] == updates * len(IDS)


def step_until_it_fails(table: embank.Table) -> embank.Error:
    """A step is accepted before any shard has seen it, so what a shard objects to comes with a later call."""
    with pytest.raises(embank.Error) as raised:
        for _ in range(2):
            table.job.step()
    return raised.value


@pytest.mark.parametrize(
    ("places", "culprit"),
    [
        ([{"host": host, "hosts": 3} for host in (0, 2, 1)], "step 3 still waits for host 1"),
        ([{"trainer": it, "trainers": 3} for it in (0, 2, 1)], "step 3 still waits for trainer 1 of host 0"),
    ],
    ids=["hosts", "trainers"],
)
def test_whoever_takes_fewer_steps_is_named_and_may_still_catch_up(join, places, culprit):
    *others, slow = tables = [join(timeout=3, **place) for place in places]
    for _ in range(3):
        step(*tables)
    step(*others)
    others[0].update(IDS, -ONES)
    for call in others[0].job.step, lambda: others[1].lookup(IDS):
        with pytest.raises(embank.Unavailable, match=culprit):
            call()
    assert others[0].job.next_step == 4
    step(slow)
    step(others[1], slow)
    others[0].job.step()
    assert (slow.lookup(IDS) == 15).all()
    assert_saved(tables, 15)


def test_a_host_that_never_comes_is_named_and_the_others_updates_are_saved(join):
    tables = [join(timeout=3, host=host, hosts=4) for host in (0, 2)]
    step(*tables)
    with pytest.raises(embank.Unavailable, match="step 0 still waits for hosts 1, 3"):
        tables[0].job.step()
    assert_saved(tables, 2)


def test_a_trainer_that_closes_waits_for_a_missing_host_only_within_its_own_timeout(join):
    """The agent was started by a trainer with more patience."""
    patient, hasty = (join(it, hosts=2, trainer=n, trainers=2) for n, it in enumerate([600, 4]))
    step(patient, hasty)
    hasty.job.close()
    assert (hasty.read(IDS)[0] == 2).all()


def test_a_trainer_that_never_comes_is_named_and_the_others_update_is_saved(join):
    table = join(timeout=3, trainer=1, trainers=2)
    step(table)
    with pytest.raises(embank.Unavailable, match="step 0 still waits for trainer 0 of host 0"):
        table.job.step()
    assert_saved([table], 1)


@pytest.mark.parametrize(
    ("place", "lr", "says"),
    [
        ({"host": 1, "hosts": 3}, 1, "host 1.* 3 hosts"),
        ({"host": 1, "hosts": 2, "first_step": 7}, 1, "host 1.* step 7"),
        ({"host": 1, "hosts": 2, "synchronous": False}, 1, "host 1.*synchronous"),
        ({"host": 1, "hosts": 2}, 2, "host 1.* rate"),
        ({"host": 0, "hosts": 2}, 1, "two hosts .* number 0"),
    ],
    ids=["hosts", "first_step", "synchronous", "rate", "same number or name"],
)
def test_a_host_that_disagrees_with_the_first_is_told_how_and_only_its_step_is_refused(join, place, lr, says):
    first, second = join(timeout=3, host=0, hosts=2), join(timeout=3, **place)
    step(first)
    with pytest.raises(embank.Unavailable, match="waits for host 1"):
        first.lookup(IDS)
    second.job.step([(second, IDS, -ONES / lr)], lr=[lr])
    with pytest.raises((embank.JobEnded, embank.UpdatesLost), match=says) as raised:
        while True:  # A free-running host takes a few steps before it hears.
            second.job.step()
    # Each shard answers in its own time, so the loss may be reported by either call, or in two parts.
    refused = getattr(raised.value, "refused", 0)
    try:
        second.job.close()
    except embank.UpdatesLost as later:
        refused += later.refused
    assert refused == len(IDS)
    assert_saved([first], 1)


def test_a_host_whose_drain_would_take_other_steps_is_told_in_its_first_step(join):
    bounds = [{"staleness": embank.Staleness(adaptive=False, write_bound=it)} for it in (18, 10)]
    first, second = (join(timeout=3, host=host, hosts=2, settings=bounds[host]) for host in range(2))
    first.reopen()
    step(first)
    with pytest.raises(embank.Unavailable):
        first.job.step()
    error = step_until_it_fails(second)
    assert isinstance(error, embank.JobEnded) and "host 1 drains in 8 steps, but host 0 in 16" in str(error)


def test_a_host_that_disagrees_in_a_step_without_gradients_is_told_too(join):
    first, second = join(timeout=3, host=0, hosts=2), join(host=1, hosts=3)
    step(first)
    with pytest.raises(embank.Unavailable):
        first.lookup(IDS)
    error = step_until_it_fails(second)
    assert isinstance(error, embank.JobEnded) and "3 hosts" in str(error) and error.job == first.job.name
    assert_saved([first, second], 1)


@pytest.mark.parametrize(
    ("other", "says"),
    [
        ({"trainers": 3}, "trainer 1 of host 0 .*trainers=3.* but another declared .*trainers=2"),
        ({"hosts": 2}, "trainer 1 of host 0 .*hosts=2.* but another declared hosts=1"),
        ({"cache": {"wire": "int8"}}, "trainer 1 of host 0 .*wire int8"),
        ({"trainer": 0}, "trainer 0 of host 0 has declared the job .* already"),
    ],
)
def test_a_trainer_that_disagrees_with_its_host_is_refused_and_harms_nobody(join, other, says):
    first = join(trainer=0, trainers=2)
    with pytest.raises(ValueError, match=says):
        join(**{"trainer": 1, "trainers": 2} | other)
    second = join(trainer=1, trainers=2)
    step(first, second)
    assert_saved([first, second], 2)


def test_a_trainer_with_another_rate_is_refused_and_its_step_stays_open(join):
    first, second = (join(trainer=it, trainers=2) for it in range(2))
    step(first)
    with pytest.raises(ValueError, match=r"trainer 1 .* rate 0\.5, but trainer 0 .* gave 1"):
        second.job.step([(second, IDS, -ONES)], lr=[0.5])
    step(second)
    assert_saved([first, second], 2)


@pytest.mark.parametrize(
    ("place", "error", "says"),
    [
        ({"name": ""}, ValueError, "name"),
        ({"name": 7}, TypeError, "name"),
        ({"host": 1}, ValueError, "host 1 of 1"),
        ({"host": -1}, ValueError, "host"),
        ({"hosts": 0}, ValueError, "host 0 of 0"),
        ({"hosts": 2.0}, TypeError, "hosts"),
        ({"hosts": 10**6}, ValueError, "at most"),
        ({"trainer": 2, "trainers": 2}, ValueError, "trainer 2 of 2"),
        ({"first_step": -1}, ValueError, "first_step"),
        ({"first_step": 2**63}, ValueError, "first_step"),
        ({"tables": ["ads"]}, TypeError, "tables"),
    ],
)
def test_an_impossible_job_is_not_declared(connect, name, place, error, says):
    table = open_table(connect(), name)
    with pytest.raises(error, match=says):
        table.client.job(**{"name": name, "tables": [table]} | place)
    assert table.job is None
    table.update(IDS, -ONES)
    assert (table.lookup(IDS) == 1).all()


def test_a_table_is_in_one_job_of_its_own_client_and_a_step_takes_no_other(join, connect, name):
    table = join()
    client, job = table.client, table.job
    free, foreign = open_table(client, name + "b"), open_table(connect(), name)
    for call, says in [
        (lambda: client.job("other", [table]), "is in the job"),
        (lambda: client.job(name, [free]), "already"),
        (lambda: client.job("other", [foreign]), "opened by its client"),
        (lambda: job.step([(table, IDS, ONES), (free, IDS, ONES)]), "not in the job"),
        (lambda: job.step([(foreign, IDS, ONES)]), "not in the job"),
        (lambda: client.update_many([(free, IDS, ONES), (table, IDS, ONES)]), "not in the job"),
    ]:
        with pytest.raises(ValueError, match=says):
            call()
    step(table)
    assert free.stats().updates_accepted == 0
    assert_saved([table], 1)


@contextlib.contextmanager
def staleness_warnings():
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always", embank.StalenessWarning)
        yield caught


def test_clients_that_train_one_table_without_a_job_are_each_warned_once(connect, name):
    tables = [open_table(connect(max_read_delay=0), name) for _ in range(2)]
    with staleness_warnings() as caught:
        for _ in range(300):
            for table in tables:
                table.update(IDS, table.lookup(IDS) * 0)
    assert [it.filename for it in caught] == [__file__] * 2
    assert all(name in str(it.message) and "declare one job" in str(it.message) for it in caught)


def test_a_short_run_is_warned_of_an_outside_write(connect, name):
    table, stranger = (open_table(connect(max_read_delay=0), name) for _ in range(2))
    with staleness_warnings() as caught:
        for _ in range(10):
            table.update(IDS, table.lookup(IDS) * 0)
            stranger.update(IDS, -ONES)
            stranger.flush()
        table.flush()
        assert table.stats().foreign_writes
        table.client.close()
    assert [it.filename for it in caught] == [__file__]


def train_beside_a_stranger(table, stranger):
    for _ in range(10):
        table.update(IDS, table.lookup(IDS) * 0)
        if table.job:
            table.job.step()
        stranger.update(IDS, -ONES)
        stranger.flush()


def test_a_client_that_opens_a_handle_for_each_update_is_warned_while_it_trains(connect, name):
    client, stranger = connect(max_read_delay=0), open_table(connect(), name)
    with staleness_warnings() as caught:
        for _ in range(64):
            table = open_table(client, name)
            table.update(IDS, table.lookup(IDS) * 0)
            if table.stats().foreign_writes == 0:
                stranger.update(IDS, -ONES)
                stranger.flush()
    assert len(caught) == 1


def test_a_short_job_that_never_drains_is_warned_and_a_reader_is_not(join, connect, name):
    table, stranger = join(cache={"max_read_delay": 0}), open_table(connect(), name)
    reader = open_table(connect(max_read_delay=0), name)
    with staleness_warnings() as caught:
        reader.lookup(IDS)
        train_beside_a_stranger(table, stranger)
        reader.lookup(IDS)
        assert reader.stats().foreign_writes
        reader.client.close()
        assert not caught
        table.job.close()
        table.client.close()
    assert len(caught) == 1


def test_a_run_whose_last_lookups_were_all_cached_is_warned(connect, name):
    def is_warned(name):
        client, stranger = connect(max_read_delay=600), open_table(connect(), name)
        table = open_table(client, name)
        with staleness_warnings() as caught:
            job = client.job(name, [table])
            for number in range(300):
                job.step([(table, IDS, table.lookup(IDS) * 0)])
                if number == 298:
                    stranger.update(IDS, -ONES)
                    stranger.flush()
            job.drain()
            client.close()
        return bool(caught)

    # A read may happen to fall between the write and the end.
    assert all(is_warned(f"{name}-{attempt}") for attempt in range(20))


def test_a_short_run_that_drops_its_client_is_warned(cluster, connect, name):
    table = open_table(embank.connect(cluster.address, cache=embank.CacheConfig(max_read_delay=0)), name)
    train_beside_a_stranger(table, open_table(connect(), name))
    with staleness_warnings() as caught:
        del table
    assert len(caught) == 1


@pytest.mark.parametrize("error", [embank.StalenessWarning, ZeroDivisionError])
def test_a_closes_warning_that_is_raised_loses_no_update_and_hides_no_error(connect, name, error):
    table, stranger = open_table(connect(max_read_delay=0), name), open_table(connect(), name)
    train_beside_a_stranger(table, stranger)
    with warnings.catch_warnings(), pytest.raises(error):
        warnings.simplefilter("error", embank.StalenessWarning)
        with table.client:
            table.update(IDS, -ONES)
            if error is ZeroDivisionError:
                raise error
    assert (stranger.read(IDS)[0] == 11).all()


def test_a_job_whose_table_a_stranger_writes_is_warned_and_counts_it(join, connect, name):
    tables, stranger = [join(host=host, hosts=2) for host in range(2)], open_table(connect(bytes=0), name)
    with staleness_warnings() as caught:
        for _ in range(130):
            step(*tables)
            for _ in range(3):
                stranger.update(IDS, -ONES)
            stranger.flush()
    assert len(caught) >= 2 and all("someone else" in str(it.message) for it in caught)
    assert all(table.stats().unrepeatable_events > 0 for table in tables)
    assert_saved(tables, 130 * 5)


def test_an_update_whose_warning_is_raised_is_not_accepted(connect, name):
    table, other = (open_table(connect(max_read_delay=0), name) for _ in range(2))
    accepted = 0
    with warnings.catch_warnings(), pytest.raises(embank.StalenessWarning):
        warnings.simplefilter("error", embank.StalenessWarning)
        for _ in range(256):
            table.update([7], table.lookup([7]) - 1)
            accepted += 1
            other.update([7], [[1, 1]])
            other.flush()
    assert table.stats().updates_accepted == accepted


def test_a_client_that_trains_before_during_and_after_its_job_is_not_warned(connect, name):
    tables = [open_table(connect(max_read_delay=0), name) for _ in range(2)]
    with staleness_warnings() as caught:
        for attempt in range(2):
            for _ in range(70):
                tables[0].update(IDS, tables[0].lookup(IDS) * 0)
            jobs = [it.client.job(f"{name}-{attempt}", [it], host=n, hosts=2) for n, it in enumerate(tables)]
            for _ in range(70):
                step(*tables)
            for job in jobs:
                job.close()
    assert not caught


@pytest.mark.parametrize(("hosts", "synchronous", "count"), [(65, False, 1), (64, False, 0), (65, True, 0)])
def test_a_free_running_job_of_over_64_hosts_is_warned(join, hosts, synchronous, count):
    with staleness_warnings() as caught:
        join(hosts=hosts, synchronous=synchronous)
    assert ["65 hosts" in str(it.message) for it in caught] == [True] * count


def test_a_job_whose_other_hosts_flush_is_not_taken_for_written_by_a_stranger(join):
    settings = {"staleness": embank.Staleness(read_bound=1000, write_bound=64, adaptive=False)}
    tables = [join(host=host, hosts=4, settings=settings) for host in range(4)]
    with staleness_warnings():
        for _ in range(20):
            step(*tables)
        tables[0].read(IDS)
        for table in tables[1:]:
            table.flush()
        tables[0].read(IDS)
        foreign_writes = tables[0].stats().foreign_writes
        assert_saved(tables, 20 * 4)
        tables[0].client.close()
    assert foreign_writes == 0
