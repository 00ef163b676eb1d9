"""A job goes on with other hosts: survivors lose no gradient, and nobody waits long for one that has gone."""

import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from functools import partial

import numpy as np
import pytest
from trainers import IDS, ONES, Trainer, agent_of, declare_job, step

import embank
from harness import Cluster, Etcd, wait_until

pytestmark = pytest.mark.filterwarnings("error::embank.StalenessWarning")

# Every row holds its gradients for several steps.
HELD = {"staleness": embank.Staleness(read_bound=8, write_bound=10, adaptive=False)}
EXACT = {"staleness": embank.Staleness(slack=0)}


def together(*calls):
    with ThreadPoolExecutor(len(calls)) as pool:
        return [it.result() for it in [pool.submit(call) for call in calls]]


def regroup(hosts, term, first_step=0, of=None):
    """Has the trainers of these hosts regroup as the first of so many."""
    place = {"term": term, "hosts": of or len(hosts), "first_step": first_step}
    together(
        *(
            lambda job=table.job, host=host: job.regroup(host=host, **place)
            for host, tables in enumerate(hosts)
            for table in tables
        )
    )


def counts(table):
    return set(table.read(IDS)[0].flatten().tolist())


def step_until_missing(table):
    """Returns how many steps were accepted, and the error."""
    for taken in range(5):
        try:
            step(table)
        except embank.HostMissing as missing:
            return taken, missing
    raise AssertionError("the host ran on alone")


@pytest.mark.parametrize("settings", [HELD, EXACT], ids=["held", "exact"])
def test_survivors_go_on_without_a_silent_host_and_lose_nothing(join, settings):
    a, silent, b = (join(host=it, hosts=3, host_timeout=0.3, settings=settings) for it in range(3))
    for _ in range(5):
        step(a, silent, b)
    (by_a, missing), (by_b, _) = together(lambda: step_until_missing(a), lambda: step_until_missing(b))
    assert missing.hosts == [1]
    assert "step 5 still waits for host 1" in str(missing)

    regroup([[a], [b]], term=1, first_step=5)
    assert (b.job.term, b.job.host, b.job.hosts, b.job.next_step) == (1, 1, 2, 5)
    for _ in range(7):
        step(a, b)
    together(a.job.drain, b.job.drain)
    silent.job.close()  # A zombie delivers what it has held, late.
    assert counts(a) == {15 + by_a + by_b + 14}


def test_a_killed_host_is_given_up_long_before_the_timeout_and_a_paused_one_is_not(start, join):
    other, table = start(host=1, hosts=2), join(host=0, hosts=2, timeout=12)
    other.begin("[step(table) for _ in range(3)] and None")
    for _ in range(3):
        step(table)
    other.result()
    other.pause()
    with pytest.raises(embank.Unavailable, match="timed out") as slow:
        for _ in range(3):
            step(table)
    assert not isinstance(slow.value, embank.HostMissing)

    other.signal(signal.SIGKILL)
    assert step_until_missing(table)[1].hosts == [1]
    table.job.close()


@pytest.mark.parametrize("dies", ["before it", "after a pause through it"])
def test_a_failover_hides_no_dead_host_and_gives_up_no_paused_one(tmp_path, name, dies):
    with (
        Cluster(tmp_path, servers=3, shards=1) as cluster,
        Trainer(cluster.address, name, host=1, hosts=2) as other,
        embank.connect(cluster.address, timeout=60) as client,
        ThreadPoolExecutor(1) as pool,
    ):
        table = declare_job(client, name, host=0, hosts=2)
        other.begin("[step(table) for _ in range(3)] and None")
        for _ in range(3):
            step(table)
        other.result()
        primary = cluster.holders()[0]
        other.signal(signal.SIGKILL) if dies == "before it" else other.pause()
        primary.kill()
        waiting = pool.submit(step_until_missing, table)
        if dies != "before it":
            time.sleep(12)
            assert not waiting.done()
            other.signal(signal.SIGKILL)
        assert waiting.result()[1].hosts == [1]
        table.job.close()


@pytest.mark.parametrize("dead_coordinators", [0, 1])
def test_any_coordinator_bears_witness_to_a_hosts_end(tmp_path, name, dead_coordinators):
    with (
        Etcd(tmp_path / "etcd") as etcd,
        Cluster(tmp_path, servers=3, shards=1, etcd=etcd, coordinators=2) as cluster,
        ExitStack() as stack,
        ThreadPoolExecutor(4) as pool,
    ):
        others, tables = [], []
        for job in [f"{name}{number}" for number in range(4)]:  # Each host follows a coordinator at random.
            others.append(stack.enter_context(Trainer(cluster.address, job, host=1, hosts=2)))
            client = stack.enter_context(embank.connect(cluster.address, timeout=60))
            tables.append(declare_job(client, job, host=0, hosts=2))
            others[-1].begin("[step(table) for _ in range(3)] and None")
            for _ in range(3):
                step(tables[-1])
            others[-1].result()
        time.sleep(2)
        for victim in cluster.holders()[0], *cluster.coordinators[:dead_coordinators], *others:
            victim.kill()
        assert [error.hosts for _, error in pool.map(step_until_missing, tables)] == [[1]] * 4


def test_all_missing_hosts_are_named(join):
    assert step_until_missing(join(host=0, hosts=200, host_timeout=0.2))[1].hosts == list(range(1, 200))


def test_a_close_after_an_error_waits_for_no_other_host_or_trainer(join):
    table, sibling = (join(host=0, hosts=2, trainer=it, trainers=2, timeout=600) for it in range(2))
    step(table, sibling)
    with pytest.raises(ZeroDivisionError), table.job:
        raise ZeroDivisionError
    assert counts(table) == {2}
    with pytest.raises(embank.JobEnded):
        sibling.job.step()


def test_a_close_stops_waiting_for_a_host_that_is_missing(join):
    table = join(host=0, hosts=2, host_timeout=0.2, timeout=600)
    step(table)
    table.job.close()
    assert counts(table) == {1}


def test_an_outage_of_the_servers_is_not_taken_for_a_missing_host(tmp_path, name):
    with Cluster(tmp_path, servers=2, shards=2) as cluster:
        clients = [embank.connect(cluster.address, cache=embank.CacheConfig(wire="f32")) for _ in range(2)]
        a, b = (declare_job(it, name, host=i, hosts=2, host_timeout=2) for i, it in enumerate(clients))
        step(a, b)
        with ThreadPoolExecutor(2) as pool, clients[0], clients[1]:
            cluster.servers[0].kill()
            running = [pool.submit(lambda it=it: [step(it) for _ in range(4)]) for it in (a, b)]
            time.sleep(4)
            cluster.servers[0].start()
            for it in running:
                it.result()
            together(a.job.drain, b.job.drain)
            assert counts(a) == {10}


def test_a_handover_of_shards_does_not_begin_the_wait_for_a_host_anew(tmp_path, name):
    def primaries():
        return [it["primary"] for it in cluster.status()["shards"]]

    with Cluster(tmp_path, servers=3, shards=3) as cluster, ThreadPoolExecutor(1) as pool:
        clients = [embank.connect(cluster.address) for _ in range(2)]
        a, silent = (declare_job(it, name, host=i, hosts=2, host_timeout=8) for i, it in enumerate(clients))
        with clients[0], clients[1]:
            step(a, silent)
            before, waiting = primaries(), pool.submit(step_until_missing, a)
            time.sleep(3)
            drained_at = time.monotonic()
            cluster.run("drain", before[0], "--no-wait")
            assert waiting.result()[1].hosts == [1]
            assert time.monotonic() < drained_at + 8
            assert primaries() != before
            regroup([[a], [silent]], term=1, first_step=5)


def test_a_host_joins_under_a_number_that_a_survivor_on_its_machine_had(join):
    def host(**place):
        return [join(trainer=it, trainers=2, settings=HELD, **place) for it in range(2)]

    old = host(term=0, host=1, hosts=2)
    agent = agent_of(old[0])
    step(*old)
    regroup([old], term=4, of=2)
    new = host(term=4, host=1, hosts=2)
    for _ in range(3):
        step(*old, *new)
    together(*(it.job.drain for it in old + new))
    assert counts(old[0]) == {14}
    assert agent_of(old[0]) == agent != agent_of(new[0])


def test_a_trainer_that_is_a_step_behind_still_hands_it_over_and_is_told_to_regroup(join):
    ahead, behind = (join(host=0, hosts=2, trainer=it, trainers=2) for it in range(2))
    ahead.lookup(IDS)
    behind.lookup(IDS)
    with ThreadPoolExecutor(1) as pool:
        regrouped = pool.submit(ahead.job.regroup, term=1, host=0, hosts=1, first_step=9)
        with pytest.raises(embank.HostMissing, match="regroup the job"):
            while True:
                behind.lookup(IDS)
        behind.job.step([(behind, IDS, -ONES)])
        with pytest.raises(embank.HostMissing, match="regroup the job"):
            behind.job.step([(behind, IDS, -ONES)])
        with pytest.raises(ValueError, match="but trainer 0 of the same host with term=1, host=0, hosts=1"):
            behind.job.regroup(term=2, host=0, hosts=1, first_step=9)
        behind.job.regroup(term=1, host=0, hosts=1, first_step=9)
        regrouped.result()
    assert (ahead.lookup(IDS) == 1).all()


def test_a_regroup_that_times_out_names_the_late_trainer_and_can_be_repeated(join):
    first, late = (join(host=0, hosts=2, trainer=it, trainers=2, timeout=3) for it in range(2))
    step(first, late)
    with pytest.raises(embank.Unavailable, match="still waits for trainer 1 of this host"):
        first.job.regroup(term=1, host=0, hosts=1, first_step=1)
    regroup([[first, late]], term=1, first_step=1)
    step(first, late)
    first.job.regroup(term=1, host=0, hosts=1, first_step=1)
    assert first.job.next_step == 2
    together(first.job.drain, late.job.drain)
    assert counts(first) == {4}


def test_updates_that_wait_for_their_step_are_delivered_by_a_regroup(join):
    table = join(host=0, hosts=2)
    step(table)
    table.update(IDS, -ONES)
    table.job.regroup(term=1, host=0, hosts=2, first_step=0)
    assert (counts(table), table.job.updates_in_step) == ({2}, 0)


def test_impossible_terms_are_refused_and_change_nothing(join):
    a, b = (join(term=3, host=it, hosts=2) for it in range(2))
    for mistake, said in [
        ({"term": 3, "hosts": 3}, "has been in term 3 already"),
        ({"host": 2}, "host must be from 0 to hosts - 1"),
        ({"hosts": 5000}, "at most 4096"),
        ({"term": -1}, "term is negative"),
        ({"first_step": 2**63}, "first_step is too large"),
    ]:
        a.update(IDS, -ONES)
        with pytest.raises(ValueError, match=said):
            a.job.regroup(**{"term": 4, "host": 0, "hosts": 2, "first_step": 0} | mistake)
        step(a, b)
    together(a.job.drain, b.job.drain)
    assert counts(a) == {15}
    with pytest.raises(ValueError, match="host_timeout must be"):
        join(host_timeout=float("nan"))


@pytest.mark.filterwarnings("ignore::embank.StalenessWarning")
def test_a_job_of_one_host_grows(join):
    first = join()
    for _ in range(5):
        step(first)
    regroup([[first]], term=1, first_step=5, of=2)
    second = join(term=1, host=1, hosts=2, first_step=5)
    for _ in range(5):
        step(first, second)
    together(first.job.drain, second.job.drain)
    assert counts(first) == {15}


@pytest.mark.parametrize("synchronous", [True, False])
def test_every_step_counts_once_through_many_changes_in_mid_step(join, synchronous):
    chance, taken = random.Random(0), 0
    options = {"term": 0, "hosts": 4, "synchronous": synchronous, "settings": HELD}
    hosts = [
        [join(host=it, trainer=k, trainers=1 + it % 2, **options) for k in range(1 + it % 2)]
        for it in range(4)
    ]
    members = hosts
    for term in range(1, 40):
        trainers = [table for host in members for table in host]
        for _ in range(chance.randrange(4)):
            for table in trainers:
                table.prefetch(IDS, steps_ahead=2)
            step(*trainers)
            taken += len(trainers)
        # Some take one more step, whose round cannot close. Those that are left out stay in their old term.
        last = chance.sample(trainers, chance.randrange(len(members)))
        step(*last)
        taken += len(last)
        members = chance.sample(hosts, chance.randint(1, 4))
        regroup(members, term, first_step=chance.randrange(50))
    regroup(hosts, 40)
    assert counts(hosts[0][0]) == {taken}


def test_a_host_that_has_regrouped_is_missed_by_a_slower_one(join):
    quick, slow = (join(host=it, hosts=2, term=1, settings=EXACT, timeout=40) for it in range(2))
    for _ in range(3):
        step(quick, slow)
    assert counts(quick) == counts(slow) == {6}
    quick.job.regroup(term=2, host=0, hosts=2, first_step=4)
    step(quick)
    taken, missing = step_until_missing(slow)
    assert missing.hosts == [0]
    slow.job.regroup(term=2, host=1, hosts=2, first_step=4)
    step(slow)
    together(quick.job.drain, slow.job.drain)
    assert counts(slow) == {8 + taken}


def test_a_host_that_has_regrouped_is_missed_before_its_next_step(join):
    quick, slow = (join(host=it, hosts=2, term=1, settings=EXACT, timeout=40) for it in range(2))
    for _ in range(3):
        step(quick, slow)
    together(quick.job.drain, slow.job.drain)
    quick.job.regroup(term=2, host=0, hosts=2, first_step=4)
    assert step_until_missing(slow)[1].hosts == [0]
    slow.job.regroup(term=2, host=1, hosts=2, first_step=4)


def test_no_earlier_term_is_accepted_again(join):
    table = join(term=7)
    regroup([[table]], term=2)
    with pytest.raises(ValueError, match="has been in term 7 already"):
        regroup([[table]], term=7)
    step(table)
    assert counts(table) == {1}


def test_a_regroup_delivers_the_step_that_raised(join):
    quick, slow = (join(trainer=it, trainers=2, term=1, settings=EXACT) for it in range(2))
    step(quick, slow)
    quick.job._native.leave_rounds()
    slow.job.step([(slow, IDS, -ONES)])
    with pytest.raises(embank.HostMissing):
        slow.job.step([(slow, IDS, -ONES)])
    slow.update(IDS, -ONES)
    regroup([[quick, slow]], term=2)
    assert counts(slow) == {4}


def test_a_failover_hides_no_host_that_has_regrouped(tmp_path, name):
    with (
        Cluster(tmp_path, servers=3, shards=1) as cluster,
        Trainer(cluster.address, name, host=1, hosts=2) as other,
        embank.connect(cluster.address, timeout=60) as client,
    ):
        table = declare_job(client, name, host=0, hosts=2)
        other.begin("[step(table) for _ in range(3)] and None")
        for _ in range(3):
            step(table)
        other.result()
        primary = cluster.holders()[0]
        other.run("job.regroup(term=5, host=0, hosts=1, first_step=3)")
        primary.kill()
        assert step_until_missing(table)[1].hosts == [1]
        table.job.close()


def test_an_exact_jobs_first_drain_in_a_term_waits_for_the_other_hosts(join):
    quick, slow = (join(host=host, hosts=2, term=1, settings=EXACT) for host in range(2))
    step(quick)
    quick.job.regroup(term=2, host=0, hosts=2, first_step=1)
    with ThreadPoolExecutor() as pool:
        found = pool.submit(lambda: quick.job.drain() or counts(quick))
        time.sleep(0.5)  # For a drain that does not wait.
        step(slow)
        slow.job.regroup(term=2, host=1, hosts=2, first_step=1)
        slow.job.drain()
        assert found.result() == {2}


def test_an_exact_jobs_first_drain_does_not_pair_with_another_hosts_step(join):
    draining, stepping = (
        join(host=host, hosts=2, term=1, host_timeout=5, settings=EXACT) for host in range(2)
    )
    step(stepping)
    # The shards refuse whichever part comes later, and the other host then misses that one.
    with pytest.raises((embank.JobEnded, embank.HostMissing)):
        draining.job.drain()
    with suppress(embank.UpdatesLost):
        stepping.job.close()


def test_an_exact_job_stays_exact_after_drains_before_its_first_step(join):
    def train(table):
        table.prefetch(IDS, steps_ahead=1)
        table.job.drain()
        table.job.drain()
        assert table.job.next_step == 1
        for _ in range(4):
            rows = table.lookup(IDS)
            table.prefetch(IDS, steps_ahead=1)
            table.job.step([(table, IDS, -rows - ONES)])
        table.job.drain()
        return counts(table)

    tables = [join(host=host, hosts=2, term=1, settings=EXACT) for host in range(2)]
    assert together(*(partial(train, it) for it in tables)) == [{80}, {80}]


# In rounds, a row of 2 floats would cost more than in a solo job, and one of 16 less.
@pytest.mark.parametrize("dim", [2, 16])
def test_new_bounds_after_a_solo_job_has_regrouped_keep_the_caches_count_of_bytes(connect, name, dim):
    clients, settings = [connect(), connect()], HELD | {"dim": dim}
    solo = declare_job(clients[0], name, settings=settings)
    solo.job.regroup(term=1, host=0, hosts=2, first_step=0)
    tables = [solo, declare_job(clients[1], name, settings=settings, term=1, host=1, hosts=2)]

    def train():
        for _ in range(5):
            for table in tables:
                table.lookup(IDS)
            for table in tables:
                table.job.step([(table, IDS, -np.ones((len(IDS), dim), np.float32))])

    train()
    wait_until(lambda: solo.stats().cached_rows, "rows are kept")
    for client in clients:
        client.table(name, staleness=embank.Staleness(read_bound=8, write_bound=12, adaptive=False))
    train()
    together(*(table.job.drain for table in tables))
    assert counts(solo) == {20}
    regroup([[table] for table in tables], term=2, first_step=10)
    wait_until(lambda: solo.stats().bytes == 0, "the emptied cache counts no bytes")
