"""A job in windows follows the documented rule, repeats its bits, and counts each update once."""

import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from functools import partial

import numpy as np
import pytest
from trainers import agent_of
from windows import ALL_IDS, LEASED, PLAIN, ROWS, STRIDE, Team, Trainer, batch, reference

import embank
from embank import _packed
from embank._holders import Holder
from harness import Cluster, wait_until
from harness.process import free_port, is_running, pause
from harness.signals import Alarm, raise_alarm
from harness.wire_tap import WireTap
from known_issues import expect, known_issue

pytestmark = pytest.mark.filterwarnings("error::embank.StalenessWarning")


def assert_follows_the_rule(team, first_rows, entry, void=()):
    ranks, steps = len(team.trainers), team.trainers[0].step
    team.each(Trainer.drain)
    for table, first, rows in zip(team.job.tables, first_rows, team.rows(), strict=True):
        np.testing.assert_allclose(
            rows, reference(table, first, 4, ranks, steps, entry, void), atol=1e-5, rtol=0
        )


def enter(team):
    """Returns the rows before training, and the number of the first step in windows."""
    first_rows = team.rows()
    team.train(1)
    assert team.job.stats().stride == STRIDE
    return first_rows, team.job.next_step


def assert_counted_once(team, steps):
    """Each of the trainers has had gradients in so many `steps`."""
    ranks = len(team.trainers)
    made = sum(len(np.unique(batch(rank, ranks, it))) for rank in range(ranks) for it in range(steps[rank]))
    for table in team.job.tables:
        assert table.client.table_stats(table.name)[1] == made


@pytest.mark.parametrize("sizes", [[1, 1, 1], [8, 2]], ids=["in-process", "agents"])
def test_rows_follow_the_rule_and_each_update_counts_once(connect, name, sizes):
    team = Team(connect, name, sizes, PLAIN)
    first_rows, entry = enter(team)
    team.train(22)
    stats = team.job.stats()
    assert (stats.steps_in_windows, stats.entries, team.job.next_step) == (22, 1, entry + 22)
    assert 0 < stats.hot_rows <= 2 * 48
    assert_follows_the_rule(team, first_rows, entry)
    assert_counted_once(team, [23] * sum(sizes))


def test_a_void_step_moves_no_row(connect, name):
    def step(trainer, objector):
        updates = trainer.job._prepare(trainer.updates(), None)
        trainer.job._step.hand_over(updates, trainer.rank == objector)
        trainer.step += 1
        return _packed.verdict(trainer.job)

    team, objectors = Team(connect, name, [2, 1], PLAIN), {1: 0, 6: 2, 7: 1}
    first_rows, entry = enter(team)
    for number in range(1, 12):
        assert team.each(lambda it: step(it, objectors.get(it.step))) == [number in objectors] * 3
    assert_follows_the_rule(team, first_rows, entry, void=objectors)


def test_evaluation_and_an_all_reduce_that_fails_change_no_step(connect, name):
    def time_out(floats):
        floats[:] = np.nan
        raise TimeoutError("no sum yet")

    team = Team(connect, name, [1, 2], PLAIN)
    first_rows, entry = enter(team)
    team.train(6)
    alone = team.trainers[2]
    alone.job.tables[0].read(ALL_IDS)
    alone.job.tables[0].lookup(batch(2, 3, alone.step))
    working, alone.all_reduce, updates = alone.all_reduce, time_out, alone.updates()
    with pytest.raises(TimeoutError, match="no sum yet"):
        alone.job.step(updates)
    for misuse in (alone.job.drain, lambda: alone.job.step(updates[:1])):
        with pytest.raises(ValueError, match="repeat it with the same gradients"):
            misuse()
    alone.all_reduce = lambda floats: None
    with pytest.raises(ValueError, match="not with their mean"):
        alone.job.step(updates)
    alone.all_reduce = working
    assert alone.job.next_step == entry + 6
    team.train(6)
    assert_follows_the_rule(team, first_rows, entry)


def test_a_trainers_second_thread_is_served_its_hot_copies(connect, name):
    """Within a shard's window, only those change from one step to the next."""
    team = Team(connect, name, [1, 2], PLAIN)
    enter(team)
    team.train(2 * STRIDE)
    table = team.job.tables[1]
    with ThreadPoolExecutor(1) as second_thread:
        for step in range(team.trainers[0].step, team.trainers[0].step + STRIDE):
            busy = batch(0, 3, step)[-12 * 64 :: 64]
            before = second_thread.submit(table.lookup, busy).result()
            team.train(1)
            after = second_thread.submit(table.lookup, busy).result()
            assert (after != before).any(axis=1).all()
            np.testing.assert_array_equal(after, table.lookup(busy))
    team.finish()


def test_next_step_rises_only_in_a_step_that_is_accepted(connect, name, request):
    """A signal cuts entering short, so the next step has to take its empty steps first."""

    def sum_and_linger(floats):
        team.sum(1, floats)
        may_go_on.wait()

    def interrupt_once_accepted():
        wait_until(lambda: job.tables[0].stats().updates_accepted, "the step is accepted")
        signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)

    usual = signal.signal(signal.SIGUSR1, lambda *_: raise_alarm())
    request.addfinalizer(partial(signal.signal, signal.SIGUSR1, usual))
    team, may_go_on = Team(connect, name, [1, 1]), threading.Event()
    (first, second), job = team.trainers, team.job
    second.all_reduce, updates = sum_and_linger, first.updates()
    with ThreadPoolExecutor(2) as pool:
        helpers = pool.submit(second.train, 1), pool.submit(interrupt_once_accepted)
        with pytest.raises(Alarm):
            job.step(updates)
        before = job.next_step
        may_go_on.set()
        first.all_reduce = lambda floats: raise_alarm()
        with pytest.raises(Alarm):
            job.step()
        assert [it.result() for it in helpers] == [None, None]
    assert 0 < before == job.next_step < second.job.next_step

    first.all_reduce = partial(team.sum, 0)
    team.each(lambda it: it.job.step())
    assert job.next_step == second.job.next_step
    team.finish()
    assert_counted_once(team, [1, 1])


@pytest.mark.parametrize("wire", ["f32", "compact"])
def test_a_killed_and_a_paused_server_change_no_bit(tmp_path, wire):
    def run(cluster, has_faults):
        with ExitStack() as stack:
            cache = embank.CacheConfig(wire=wire, max_read_delay=600)
            team = Team(
                lambda: stack.enter_context(embank.connect(cluster.address, cache=cache)), "t", [2, 1]
            )
            team.train(12)
            victim = cluster.holders()[0]
            if has_faults:
                victim.pause()
            team.train(STRIDE - 1)
            if has_faults:
                victim.resume()
            team.train(6)
            if has_faults:
                cluster.wait_until_redundant()
                cluster.holders()[0].kill()
            team.train(12)
            assert team.job.stats().steps_in_windows == 32
            bits = team.finish()
            assert_counted_once(team, [33] * 3)
            return bits

    with Cluster(tmp_path, servers=3, shards=4) as cluster:
        calm = run(cluster, False)
        with embank.connect(cluster.address) as client:
            for table in client.tables():
                client.drop_table(table.name)
        assert run(cluster, True) == calm


def test_an_announcement_that_is_repeated_after_a_timeout_counts_once(connect, name):
    def run(is_paused):
        team = Team(partial(connect, timeout=4), name, [2, 1], job_name=f"{name}-{is_paused}")
        table, once = team.job.tables[0], np.arange(ROWS, 2 * ROWS)
        team.train(12)
        if is_paused:
            pause(agent := agent_of(table))
            try:
                for _ in range(2):
                    with pytest.raises(embank.Unavailable):
                        table.prefetch(once, team.job.steps_ahead)
            finally:
                os.kill(agent, signal.SIGCONT)
        table.prefetch(once, team.job.steps_ahead)
        team.train(3 * STRIDE)
        summed = team.job.stats().floats_summed
        team.finish()
        for it in team.job.tables:
            it.client.drop_table(it.name)
        return summed

    assert run(True) == run(False)


def test_a_job_that_resumes_after_a_drain_equals_one_that_went_on(connect, name):
    def run(resumes):
        team = Team(connect, name, [2, 1], job_name=f"{name}-{resumes}")
        team.train(14)
        team.each(Trainer.drain)
        assert team.job.stats().stride == 0
        if resumes:
            earlier = team
            earlier.each(lambda it: it.job.close())
            team = Team(connect, name, [2, 1], job_name=f"{name}-resumed", first_step=earlier.job.next_step)
            for trainer, before in zip(team.trainers, earlier.trainers, strict=True):
                trainer.step, trainer.served = before.step, before.served
        team.train(14)
        assert team.job.stats().stride == STRIDE
        bits = team.finish()
        for table in team.job.tables:
            table.client.drop_table(table.name)
        return bits, team.job.next_step

    assert run(resumes=True) == run(resumes=False)


def test_the_drain_that_enters_windows_may_outlast_the_timeout_while_it_gets_further(tmp_path):
    def train(trainer):
        table = trainer.job.tables[0]
        for step, ids in enumerate(batches[:-8]):
            table.lookup(ids)
            if step >= 40:  # Eight batches are announced only in the last step, so the job enters there.
                table.prefetch(batches[step + 8], 8)
            if step == 47:
                link.bytes_a_second = 150_000
            began = time.monotonic()
            trainer.job.step([(table, ids, np.ones((len(ids), table.dim), np.float32))])
        link.bytes_a_second = np.inf
        return trainer.job.stats().stride, time.monotonic() - began > timeout

    batches, timeout, address = np.arange(56 * 1200).reshape(56, -1), 5, f"127.0.0.1:{free_port()}"
    with ExitStack() as stack:
        link = stack.enter_context(WireTap(address))
        flags = ["--listen", address, "--advertise", link.address]
        cluster = stack.enter_context(Cluster(tmp_path, 1, 16, server_flags=flags))
        # The link slows each thread's connection by itself, so their number must not follow the cores.
        options = {"timeout": timeout, "cache": embank.CacheConfig(wire="f32", threads=2)}
        staleness = embank.Staleness(stride=STRIDE, adaptive=False)
        team = Team(
            lambda: stack.enter_context(embank.connect(cluster.address, **options)), "t", [1, 1], staleness
        )
        assert team.each(train) == [(STRIDE, True)] * 2
        team.each(Trainer.drain)


def test_a_step_that_finds_the_job_ended_by_a_full_server_counts_the_lost_updates(tmp_path):
    def train(trainer):
        table, batches = trainer.job.tables[0], np.arange(400 * 4000).reshape(400, 2, -1)[:, trainer.rank]
        for ahead in range(1, 2 * STRIDE):
            table.prefetch(batches[ahead], ahead)
        for ids, announced in zip(batches, batches[2 * STRIDE :], strict=False):
            table.lookup(ids)
            table.prefetch(announced, 2 * STRIDE)
            trainer.job.step([(table, ids, np.ones((len(ids), table.dim), np.float32))])

    def connect():
        stack.enter_context(suppress(embank.UpdatesLost))
        return stack.enter_context(embank.connect(cluster.address))

    flags = ["--memory", "4MiB", "--min-in-memory", 1]
    with Cluster(tmp_path, 1, 4, server_flags=flags) as cluster, ExitStack() as stack:
        team = Team(connect, "t", [1, 1])
        with pytest.raises(embank.Error) as raised:
            team.each(train)
        stride = team.job.stats().stride
    assert (stride, raised.type) == (STRIDE, embank.UpdatesLost)
    assert isinstance(raised.value.reason, embank.Full) and raised.value.refused > 0


def test_an_announcement_that_is_repeated_as_after_a_signal_changes_no_bit(connect, name):
    def train(trainer, times):
        for _ in range(14):
            updates = trainer.updates()
            for table in trainer.job.tables * (times - 1):
                table.prefetch(batch(trainer.rank, 3, trainer.announced), 2 * STRIDE)
            trainer.job.step(updates)
            trainer.step += 1

    def run(times):
        team = Team(connect, name, [2, 1], job_name=f"{name}-{times}")
        team.each(partial(train, times=times))
        assert team.job.stats().steps_in_windows == 13
        bits = team.finish()
        for table in team.job.tables:
            table.client.drop_table(table.name)
        return bits

    assert run(times=3) == run(times=1)


def test_one_trainers_late_announcement_takes_all_out_of_windows_until_the_next_vote(connect, name):
    team = Team(connect, name, [1, 2])
    team.train(3)
    team.trainers[1].announced += 1  # It leaves out the batch of step 11.
    team.train(8)
    assert team.job.stats().stride == STRIDE
    team.train(1)
    assert {(it.job.stats().stride, it.job.next_step) for it in team.trainers} == {(0, team.job.next_step)}
    assert "has not announced" in team.job.stats().why_out
    team.train(6)
    stats = team.job.stats()
    assert (stats.stride, stats.entries, stats.steps_in_windows) == (STRIDE, 2, 16)
    team.finish()
    assert_counted_once(team, [18] * 3)


def test_a_table_must_be_old_enough_for_windows_and_a_rise_in_its_rate_makes_it_young(connect, name):
    def train(trainer, steps, lr):
        table, strides = trainer.job.tables[0], {}
        for _ in range(steps):
            table.prefetch([trainer.rank], 2 * STRIDE)
            trainer.job.step([(table, [trainer.rank], np.ones((1, table.dim), np.float32))], lr=[lr])
            trainer.step += 1
            strides.setdefault(trainer.job.stats().stride, trainer.step)
        return strides

    team = Team(connect, name, [1, 1], skip_ramp=False)
    assert team.each(lambda it: train(it, 512, 0.05)) == [{0: 1, 2: 512}] * 2
    assert team.each(lambda it: train(it, 1, 0.1)) == [{0: 513}] * 2
    assert "too few steps" in team.job.stats().why_out


@pytest.mark.parametrize("end", ["flush", "close", "regroup"])
def test_without_a_drain_each_hot_gradient_counts_once(connect, name, end):
    """Only one step has gradients that are not zero, so a row's move and its sum are the same step."""

    def train(trainer, steps):
        for _ in range(steps):
            scale = float(trainer.step == 9)
            trainer.job.step([(table, ids, np.full_like(it, scale)) for table, ids, it in trainer.updates()])
            trainer.step += 1

    team = Team(connect, name, [1, 1])
    table, first_rows = team.job.tables[1], team.rows()[1]
    team.each(lambda it: train(it, 10))
    assert team.job.stats().hot_rows > 0
    if end == "flush":
        team.job.tables[0].client.flush()
        team.each(lambda it: train(it, 8))
        team.finish()
    elif end == "close":
        team.each(lambda it: it.job.close())
    else:
        team.each(lambda it: it.job.regroup(term=1, host=it.rank, hosts=2, first_step=100))
        team.each(lambda it: train(it, 8))
        assert (team.job.stats().stride, team.job.next_step) == (0, 108)
        team.finish()
    assert_counted_once(team, [10 if end == "close" else 18] * 2)
    counts = np.array([np.bincount(batch(rank, 2, 9), minlength=len(ALL_IDS)) for rank in range(2)])
    # A row that only one host has used takes one step on that gradient, which may be damped, and no more.
    used, moved = counts.sum(axis=0), (first_rows - table.read(ALL_IDS)[0])[:, 0]
    is_single = (counts.min(axis=0) == 0) & (used > 0)
    assert (moved[used == 0] == 0).all()
    assert ((moved[is_single] > 0) & (moved[is_single] < table.optimizer.lr + 1e-6)).all()


def test_survivors_regroup_after_a_hosts_death_and_lose_none_of_their_updates(connect, name):
    def fail(floats):
        raise ConnectionError("a peer has gone")

    team = Team(connect, name, [1, 1, 2])
    team.train(11)
    *survivors, _, _ = team.trainers
    for trainer in team.trainers[2:]:
        trainer.job.tables[0].client.flush()  # Otherwise the test could not know what the host has lost.
    agent = agent_of(team.trainers[2].job.tables[0])
    os.kill(agent, signal.SIGKILL)
    wait_until(lambda: not is_running(agent), "the agent dies")
    for trainer in team.trainers[2:]:
        with pytest.raises(embank.UpdatesLost) as lost:
            trainer.job.step([(trainer.job.tables[0], [1, 2], np.ones((2, 8), np.float32))])
        assert (lost.value.refused, lost.value.unknown) == (0, 2)
        trainer.job.close()

    def go_on(trainer):
        if trainer in survivors:
            trainer.all_reduce = fail
            for update in trainer.updates():
                update[0].update(*update[1:])
            with pytest.raises(ConnectionError):
                trainer.job.step()
            trainer.job.regroup(term=1, host=trainer.rank, hosts=2, first_step=500)
            trainer.step += 1
            trainer.train(5)
            trainer.drain()

    team.each(go_on)
    assert_counted_once(team, [17, 17, 11, 11])


@pytest.mark.parametrize(
    ("staleness", "options", "why"),
    [
        (embank.Staleness(), {}, "sets no stride"),
        (embank.Staleness(stride=STRIDE, slack=0), {}, "no slack"),
        (LEASED, {"synchronous": False}, "not a synchronous one"),
    ],
)
def test_a_job_that_stays_out_says_why(connect, name, staleness, options, why):
    team = Team(connect, name, [1, 1], staleness, **options)
    team.train(3)
    assert (team.job.next_step, team.job.stats().steps_in_windows) == (3, 0)
    assert why in team.job.stats().why_out
    team.finish()


def test_batches_that_are_announced_beyond_the_entering_drain_lose_no_update(connect, name):
    """If they were read during that drain, their leases would end between two turns."""
    team = Team(connect, name, [1, 1], embank.Staleness(stride=STRIDE, adaptive=False))
    for trainer in team.trainers:
        for steps_ahead in range(1, 80):
            for table in trainer.job.tables:
                table.prefetch(batch(trainer.rank, 2, steps_ahead), steps_ahead)
        trainer.announced = 79
    team.train(100)
    assert team.job.stats().steps_in_windows == 99
    team.finish()
    assert_counted_once(team, [100] * 2)


def test_an_exact_table_that_is_first_trained_in_windows_takes_its_exact_step(connect, name):
    def train(trainer):
        for _ in range(5):
            trainer.job.step(trainer.updates()[:1])
            trainer.step += 1
        assert trainer.job.stats().stride == STRIDE
        exact = trainer.job.tables[1]
        trainer.job.step([(exact, [0] * 8, np.ones((8, exact.dim), np.float32))])
        trainer.drain()

    team = Team(connect, name, [1, 1], LEASED, last_staleness=embank.Staleness(slack=0))
    first_rows = team.rows()[1]
    team.each(train)
    np.testing.assert_allclose(first_rows[0] - team.rows()[1][0], team.job.tables[1].optimizer.lr, rtol=1e-5)


def test_a_sum_that_is_too_large_for_a_move_counts_on_the_shard(connect, name):
    """It stands for the largest gradients that are allowed, from a thousand trainers."""

    def exaggerate(floats, rank):
        team.sum(rank, floats)
        floats[0] = 1e15

    team = Team(connect, name, [1, 1])
    team.train(6)
    for trainer in team.trainers:
        trainer.all_reduce = partial(exaggerate, rank=trainer.rank)
    team.train(1)
    assert "overflowed" in team.job.stats().why_out
    team.finish()
    assert_counted_once(team, [7] * 2)


def test_a_host_that_has_flushed_is_named_as_a_holder_again_before_any_shards_turn(connect, name):
    team = Team(connect, name, [1, 1], embank.Staleness(stride=8))
    team.train(9)
    # None of the cluster's four shards has its turn in steps 1 to 4 of every eight.
    team.train((2 - team.job.next_step) % 8)
    assert team.job.stats().stride == 8

    def count_holders():
        team.each(lambda it: it.job._native.settle())
        table = team.job.tables[0]
        holders = table.client._connect().gradient_holders([table._open().identity()[0]])
        return len({Holder(*it).seat for it in holders})

    assert count_holders() == 2
    team.each(lambda it: it.job.tables[0].client.flush())
    assert count_holders() == 0
    team.train(1)
    assert count_holders() == 2
    team.each(lambda it: it.job.tables[0].client.flush())
    # After a window without gradients, a flush has nothing to send.
    team.each(lambda it: [it.job.step([]) for _ in range(8)])
    assert team.job.stats().stride == 8
    team.each(lambda it: it.job.tables[0].client.flush())
    assert count_holders() == 0
    team.finish()


def test_a_dropped_tables_announcements_do_not_hold_up_the_other_tables(connect, name):
    def train(trainer):
        for _ in range(3):
            trainer.job.step(trainer.updates()[:1])
            trainer.step += 1

    def go_on(trainer):
        trained, frozen = trainer.job.tables
        with pytest.raises(embank.TableDropped):
            frozen.lookup([ROWS])
        # Nobody has announced this row, so the job leaves windows, and announces its batches again.
        trainer.job.step([(trained, [ROWS], np.ones((1, trained.dim), np.float32))])
        assert trainer.job.stats().stride == 0
        return trained.lookup([ROWS], versions=True)[1].tolist()

    team = Team(connect, name, [1, 1])
    team.each(train)
    assert team.job.stats().stride == STRIDE
    connect().drop_table(team.job.tables[1].name)
    assert team.each(go_on) == [[1], [1]]


@known_issue("In windows, a table that is dropped amid a step leaves the job stuck")
def test_a_step_names_the_table_that_was_dropped_after_its_lookup(connect, name):
    def step_on_and_on(trainer):
        errors = []
        for updates in all_updates[trainer.rank], all_updates[trainer.rank][:1], []:
            try:
                trainer.job.step(updates)
            except (ValueError, embank.Error) as error:
                errors.append(error)
        return errors

    team = Team(partial(connect, timeout=5), name, [1, 1])
    team.train(12)
    all_updates = team.each(Trainer.updates)
    connect().drop_table(team.job.tables[1].name)
    for trainer in team.trainers:
        with pytest.raises(embank.TableDropped):
            trainer.job.tables[1].read([1])
    errors = [it for own in team.each(step_on_and_on) for it in own]
    for trainer in team.trainers:
        with suppress(embank.Error):
            trainer.job.tables[0].client.close()
    expect(not any("repeat it" in str(it) for it in errors), errors)
