"""A job begins to train a table with its last member's first step, and no later load lets it go on."""

import signal
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from trainers import IDS, ONES, open_table, step

import embank


def load(table, value):
    def differences():
        differs = (table.read(IDS)[0] != value).any(axis=1)
        return IDS[differs], value * ONES[differs]

    table._load(differences, trains=True)


def on_all(tables, call):
    with ThreadPoolExecutor(len(tables)) as pool:
        list(pool.map(lambda table: call(table.job), tables))


@pytest.mark.parametrize("has_gradients", [True, False])
@pytest.mark.parametrize("member", ["host", "trainer"])
def test_a_job_of_one_step_keeps_it_though_its_last_member_loads_first(connect, name, member, has_gradients):
    early, late = tables = [open_table(connect(), name) for _ in range(2)]
    early.client.job(name, [early], **{member: 0, f"{member}s": 2})
    step(early)
    load(late, 10)
    late.client.job(name, [late], **{member: 1, f"{member}s": 2}).step([(late, IDS, -ONES)] * has_gradients)
    on_all(tables, embank.Job.close)
    assert (early.read(IDS)[0] == 11 + has_gradients).all()


@pytest.mark.parametrize("member", ["host", "trainer"])
def test_a_job_is_not_shut_out_of_a_table_that_it_has_not_trained(connect, name, member):
    clients = [connect(), connect()]
    trained, frozen = ([open_table(client, name + suffix) for client in clients] for suffix in "ab")
    for number, client in enumerate(clients):
        client.job(name, [trained[number], frozen[number]], **{member: number, f"{member}s": 2})
    step(*trained)
    on_all(trained, embank.Job.drain)
    load(open_table(connect(), frozen[0].name), 10)
    step(*frozen)
    on_all(frozen, embank.Job.drain)
    assert (frozen[0].read(IDS)[0] == 12).all()


@pytest.mark.parametrize("member", ["host", "trainer"])
def test_a_member_is_shut_out_of_a_table_that_only_another_has_trained(join, connect, name, member):
    busy, idle = tables = [join(**{member: number, f"{member}s": 2}) for number in range(2)]
    step(busy)
    idle.job.step()
    on_all(tables, embank.Job.drain)
    on_all(tables, embank.Job.close)
    load(open_table(connect(), name), 10)
    idle.update(IDS, -ONES)
    with pytest.raises(embank.UpdatesLost) as lost:
        idle.flush()
    assert (lost.value.refused, lost.value.unknown) == (len(IDS), 0)
    assert (idle.read(IDS)[0] == 10).all()


@pytest.mark.parametrize("in_job", [(False, True), (True, False), (True, True)])
def test_a_client_stays_shut_out_when_its_table_moves_to_another_cache(connect, name, in_job):
    table = open_table(connect(), name)

    def train(stage):
        if in_job[stage]:
            with table.client.job(f"{name}-{stage}", [table]):
                step(table)
        else:
            table.update(IDS, -ONES)
            table.flush()

    train(0)
    load(open_table(connect(), name), 10)
    with pytest.raises(embank.UpdatesLost, match="reopen"):
        train(1)
    table.reopen()
    train(1)
    assert (table.read(IDS)[0] == 11).all()


def test_a_worker_that_is_paused_right_after_its_first_step_does_not_write_over_a_load(start, connect, name):
    worker = start(cache={"flush_interval": 1e6})
    worker.run("table.lookup(IDS), time.sleep(1.2), job.step([(table, IDS, -ONES)])")
    worker.pause()
    load(table := open_table(connect(), name), 10)
    worker.signal(signal.SIGCONT)
    with pytest.raises(embank.UpdatesLost):
        worker.run("job.close()")
    assert (table.read(IDS)[0] == 10).all()


def test_a_table_that_is_set_back_and_reset_trains_as_a_new_one(connect, name):
    ids = np.arange(20)
    table = connect().table(name, 4, init=embank.Zeros(), staleness=embank.Staleness(slack=1.0))

    def train(host, job_name):
        with embank.connect(table.client.address, cache=embank.CacheConfig(wire="f32"), timeout=60) as client:
            own, random = client.table(name), np.random.default_rng(host)
            with client.job(job_name, [own], host=host, hosts=2) as job:
                for _ in range(60):
                    job.step([(own, ids, own.lookup(ids) - random.random((20, 4), np.float32))])
                job.drain()

    trials = []
    with ThreadPoolExecutor(2) as pool:
        for trial in range(2):
            list(pool.map(train, range(2), [f"{name}-{trial}"] * 2))
            trials.append(table.read(ids)[0])
            table.overwrite(ids, np.zeros((20, 4), np.float32))
            table.reset_state()
    np.testing.assert_allclose(*trials, atol=1e-6)


def test_a_job_holds_up_only_the_loads_of_tables_that_it_may_hold_gradients_for(connect, name):
    names, leased = [name, f"{name}-other"], embank.Staleness(write_bound=6, adaptive=False)
    hosts = [connect(), connect()]
    jobs = [
        it.job(name, [open_table(it, each, staleness=leased) for each in names], host=host, hosts=2)
        for host, it in enumerate(hosts)
    ]

    def held_after(steps, trained):
        for _ in range(steps):
            for job in jobs:
                job.step([(table, IDS, ONES) for table in job.tables[:trained]])
        on_all([job.tables[0] for job in jobs], lambda job: job._native.settle())
        return [hosts[0]._connect().is_held(each, None) for each in names]

    assert held_after(3, trained=2) == held_after(3, trained=1) == [True, True]
    assert held_after(1, trained=1) == [True, False]
