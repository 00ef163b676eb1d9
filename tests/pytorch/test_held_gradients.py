"""A save or copy of a model has the gradients that other hosts held, or raises."""

import copy
import multiprocessing
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, nullcontext, suppress
from functools import partial
from unittest.mock import Mock, patch

import numpy as np
import pytest
import torch
from ranks import on_ranks, spawn
from test_torchft import lighthouse, start_replica
from torch import nn

import embank
from embank.serving import Reader
from embank.torch import Optimizer, WeightError, accept_current_rows, convert, resume, save
from embank.torch.state import _gate
from harness import Cluster, wait_until

IDS = np.arange(16)
LEASED = embank.Staleness(adaptive=False)
F32 = embank.CacheConfig(wire="f32", shared=False)


def model_on(client, staleness=LEASED):
    model = nn.Sequential(nn.Embedding.from_pretrained(torch.zeros(len(IDS), 1), freeze=False))
    return convert(model, client, optimizer=embank.Sgd(1.0), staleness=staleness, if_exists="keep")


def step(job, gradient=0.0):
    job.tables[0].lookup(IDS)
    job.step([(job.tables[0], IDS, np.full((len(IDS), 1), gradient, "f"))] if gradient else [])


def train(job, *peers):
    """Three steps, in which each of the peers adds 1 to every row."""
    for _ in range(3):
        for peer in peers:
            step(peer, -1.0)
        step(job)


@pytest.fixture
def connect(client):
    model_on(client)
    with ExitStack() as stack:
        yield lambda: stack.enter_context(embank.connect(client.address, cache=F32))


def join(client, name, host, hosts=2, **options):
    return client.job(name, [client.table("0")], host=host, hosts=hosts, **options)


def beside_a_holder(connect, **options):
    """A model, its open job, and the job of a peer that holds some of the 3 that it has added to each row."""
    model = model_on(own := connect())
    job = own.job("run", model[0].tables, host=0, hosts=2, **options)
    peer = join(connect(), "run", 1, **options)
    train(job, peer)
    assert job.tables[0].read(IDS)[0].min() < 3
    return model, job, peer


@contextmanager
def while_it_waits(action):
    """Does that in place of the gate's first pause, and fails if it never pauses or does not pass then."""
    with patch.object(_gate, "time", Mock(monotonic=lambda: 0.0, sleep=Mock(side_effect=lambda _: action()))):
        yield
        assert _gate.time.sleep.called


def without_a_wait():
    return patch.object(_gate, "time", Mock(monotonic=lambda: 0.0, sleep=Mock(side_effect=AssertionError)))


@contextmanager
def until_the_timeout(match="host 1 of it still holds"):
    clock = Mock(monotonic=Mock(side_effect=[0.0, 1.0, 1e9]))
    with patch.object(_gate, "time", clock), pytest.raises(embank.Unavailable, match=match):
        yield


def saved(model, folder):
    return Reader(save(folder, {"model": model}), table="0").lookup(IDS)


def saved_in_the_background(model, folder):
    return Reader(save(folder, {"model": model}, wait=False).result(), table="0").lookup(IDS)


def saved_tables(model, folder):
    embank.torch.save_tables(model, folder)
    return Reader(folder, table="0").lookup(IDS)


def published(model, folder):
    embank.torch.publish(folder, model, wait=True)
    return Reader(folder, table="0").lookup(IDS)


def copied(model, _folder):
    return copy.deepcopy(model.state_dict())["0.weight"].numpy()


def reverted(model, _folder):
    return embank.torch.revert(model)[0].weight.detach().numpy()


each_way = pytest.mark.parametrize(
    "keep", [saved, saved_in_the_background, saved_tables, published, copied, reverted]
)


@each_way
@pytest.mark.parametrize("term", [None, 1])
def test_after_an_undrained_close_it_waits_for_the_peer_or_raises(connect, tmp_path, keep, term):
    model, job, peer = beside_a_holder(connect, term=term)
    job.close()
    for _ in range(2):
        with until_the_timeout():
            keep(model, tmp_path)
    assert not list(tmp_path.iterdir())
    with while_it_waits(peer.close):
        assert (keep(model, tmp_path) == 3).all()


@pytest.mark.parametrize("sequel", ["job", "steps", "optimizer", "resume", "client"])
def test_whatever_its_host_has_done_since(connect, tmp_path, sequel):
    model, job, peer = beside_a_holder(connect)
    own = model[0].table.client
    own.close() if sequel == "client" else job.close()
    if sequel == "job":
        own.job("next", model[0].tables)
    elif sequel == "steps":
        with own.job("next", model[0].tables, term=1) as later:
            train(later)
            later.drain()
    elif sequel == "optimizer":
        Optimizer(model)
    elif sequel == "resume":
        save(tmp_path, {"model": model}, drain=False)
        resume(tmp_path, {"model": model}, tables="keep going")
    else:
        model = model_on(connect())
    with while_it_waits(peer.close):
        assert (saved(model, tmp_path) == 3).all()


@pytest.mark.parametrize("keep", [saved, copied])
@pytest.mark.parametrize("hosts", [1, 2])
def test_even_if_it_has_declared_another_job_of_that_name(connect, tmp_path, keep, hosts):
    model, job, peer = beside_a_holder(connect)
    job.close()
    model[0].table.client.job("run", model[0].tables, hosts=hosts)
    with while_it_waits(peer.close):
        assert (keep(model, tmp_path) == 3).all()


def test_but_not_for_a_peer_that_has_run_ahead_in_that_job(connect, tmp_path):
    model, job, peer = beside_a_holder(connect)
    job.close()
    peer.close()
    job = model[0].table.client.job("run", model[0].tables, hosts=2)
    step(join(connect(), "run", 1), -1.0)
    own = job.tables[0].client._connect()
    wait_until(lambda: own.gradient_holders([job.tables[0]._open().identity()[0]]), "the step has come")
    with without_a_wait():
        assert (saved(model, tmp_path) == 3).all()
    step(job)


@pytest.mark.parametrize("way", ["declares", "declares and closes", "regroups and closes"])
def test_a_peer_that_has_yet_to_come_to_the_next_term_is_waited_for(connect, way):
    model, job, peer = beside_a_holder(connect, term=1)
    if way == "regroups and closes":
        job.regroup(term=2, host=0, hosts=2, first_step=0)
    else:
        job.close()
        job = model[0].table.client.job("run", model[0].tables, hosts=2, term=2)
    if way != "declares":
        job.close()
    with while_it_waits(partial(peer.regroup, term=2, host=1, hosts=2, first_step=0)):
        assert (copied(model, None) == 3).all()


@pytest.mark.parametrize("hosts", [1, 2])
def test_one_that_the_next_term_has_gone_on_without_is_not(connect, tmp_path, hosts):
    model, job, _ = beside_a_holder(connect, term=1)
    job.regroup(term=2, host=0, hosts=hosts, first_step=0)
    if hosts == 2:
        train(job, newcomer := join(connect(), "run", 1, term=2))
        newcomer.close()
    job.close()
    with without_a_wait():
        assert saved(model, tmp_path).min() < 3 * hosts


def hold_gradients(address):
    peer = join(embank.connect(address, cache=F32), "run", 1)
    for _ in range(3):
        step(peer, -1.0)
    signal.pause()


@pytest.mark.parametrize("is_replaced", [False, True])
def test_a_save_without_a_dead_hosts_gradients_says_so(connect, tmp_path, is_replaced):
    model = model_on(own := connect())
    peer = multiprocessing.get_context("spawn").Process(target=hold_gradients, args=(own.address,))
    peer.start()
    try:
        with own.job("run", model[0].tables, hosts=2) as job:
            train(job)
    finally:
        peer.kill()
        peer.join()
    if is_replaced:
        with own.job("run", model[0].tables, hosts=2) as job, join(connect(), "run", 1) as newcomer:
            train(job, newcomer)
            with ThreadPoolExecutor() as pool:
                list(pool.map(embank.Job.drain, [job, newcomer]))
    clock = Mock(monotonic=lambda: 0.0, sleep=time.sleep)
    with patch.object(_gate, "time", clock), pytest.warns(RuntimeWarning, match="host 1 of the job 'run'"):
        assert saved(model, tmp_path).min() < 3 * (1 + is_replaced)


@pytest.mark.parametrize("keep", [saved, copied])
def test_the_caller_may_do_without_them(connect, tmp_path, keep):
    model, job, _ = beside_a_holder(connect)
    job.close()
    with without_a_wait():
        save(tmp_path / "undrained", {"model": model, "best": model.state_dict()}, drain=False)
        with accept_current_rows():
            assert keep(model, tmp_path / "accepted").min() < 3


@pytest.mark.parametrize("then", ["flushes", "regroups", "steps in the next term"])
def test_it_does_not_wait_for_a_peer_that_has_delivered(connect, tmp_path, then):
    model, job, peer = beside_a_holder(connect, term=1)
    job.close()
    peer.tables[0].flush() if then == "flushes" else peer.regroup(term=2, host=1, hosts=2, first_step=0)
    if then == "steps in the next term":
        step(peer, -1.0)
    with without_a_wait():
        assert (saved(model, tmp_path) == 3).all()
    if then == "steps in the next term":
        step(join(connect(), "run", 0, term=2))


def test_nor_for_another_job_on_its_table(connect, tmp_path):
    model, job, peer = beside_a_holder(connect)
    job.close()
    peer.close()
    train(join(connect(), "other", 0), join(connect(), "other", 1))
    with without_a_wait():
        assert saved(model, tmp_path).min() >= 3


def step_once_all_have_come(job):
    """For a job with a short `host_timeout`, whose peers have handed its last step over."""
    while True:
        with suppress(embank.HostMissing):
            return job.step()


def hosts_missed(job):
    with pytest.raises(embank.HostMissing) as error:
        job.step()
    return list(error.value.hosts)


def test_nor_for_a_host_that_it_was_told_is_missing_but_for_the_others(connect, tmp_path):
    model = model_on(own := connect())
    job = own.job("run", model[0].tables, host=0, hosts=3, host_timeout=0.05)
    sound, frozen = (join(connect(), "run", host, 3) for host in (1, 2))
    for peers in [[sound, frozen]] * 3 + [[sound]]:
        for peer in peers:
            step(peer, -1.0)
        step_once_all_have_come(job)
    wait_until(lambda: hosts_missed(job) == [2], "the shards have the sound host's step")
    job.close()
    with while_it_waits(partial(sound.__exit__, None, embank.HostMissing("host 2"), None)):
        assert 4 <= saved(model, tmp_path).min() < 7


def test_a_missing_host_that_has_come_back_counts_again(connect, tmp_path):
    model = model_on(own := connect())
    job, peer = own.job("run", model[0].tables, host=0, hosts=2, host_timeout=0.05), join(connect(), "run", 1)
    job.step()
    assert hosts_missed(job) == [1]
    for _ in range(3):
        step(peer, -1.0)
        step_once_all_have_come(job)
    peer.step()
    peer._native.settle()
    job.close()
    with while_it_waits(peer.close):
        assert (saved(model, tmp_path) == 3).all()


def test_a_survivor_that_leaves_its_round_delivers_its_own_step_before_it_asks(connect):
    model = model_on(own := connect())
    job = own.job("run", model[0].tables, hosts=2, term=1, host_timeout=0.05)
    job._on_host_missing = job._native.leave_rounds  # As with `members`.
    step(job, -1.0)
    with without_a_wait():
        copied(model, None)


def test_a_new_primary_knows_that_a_host_holds_some(tmp_path):
    with Cluster(tmp_path, 1, 2) as cluster, ExitStack() as stack:
        model, job, peer = beside_a_holder(
            lambda: stack.enter_context(embank.connect(cluster.address, cache=F32))
        )
        job.close()
        for server in cluster.servers:
            server.kill()
        for server in cluster.servers:
            server.start()
        with while_it_waits(peer.close):
            assert (saved(model, tmp_path / "saves") == 3).all()


@pytest.mark.parametrize("keep", [copied, reverted])
@pytest.mark.parametrize("term", [None, 1, "next"])
def test_a_copy_in_an_open_job_raises_at_once_until_that_has_drained(connect, keep, term):
    model, job, peer = beside_a_holder(connect, term=term and 1)
    if term == "next":
        job.regroup(term=2, host=0, hosts=2, first_step=0)
    with without_a_wait():
        with pytest.raises(WeightError, match="drain"):
            keep(model, None)
        if term == "next":
            peer.regroup(term=2, host=1, hosts=2, first_step=0)
        with ThreadPoolExecutor(2) as pool:
            list(pool.map(embank.Job.drain, [job, peer]))
        assert (keep(model, None) == 3).all()


@pytest.mark.parametrize("has_leased_table", [False, True])
def test_an_exact_table_needs_no_drain_even_if_the_peer_is_a_step_ahead(client, has_leased_table):
    with embank.connect(client.address, cache=F32) as own, embank.connect(own.address, cache=F32) as other:
        model = model_on(own, embank.Staleness(slack=0))
        own.table("leased", 1, staleness=LEASED)
        job, peer = (
            it.job("run", [it.table("0"), it.table("leased")], host=host, hosts=2)
            for host, it in enumerate([own, other])
        )
        for number in range(4):
            if has_leased_table:
                peer.tables[1].lookup(IDS)
                peer.tables[1].update(IDS, np.ones((len(IDS), 1), "f"))
            step(peer, -1.0)
            if number < 3:
                step(job)
        with without_a_wait():
            assert (copied(model, None) == 3).all()
        step(job)


def test_a_state_dict_keeps_no_incomplete_rows_when_its_client_closes(connect):
    model, _, _ = beside_a_holder(connect)
    state = model.state_dict()
    model[0].table.client.close()
    with pytest.raises(embank.Error, match="closed"):
        state["0.weight"].clone()


def save_in_an_ended_job(folder, hosts, table, rank):
    """The process group has the first two hosts. Each of the job's hosts holds gradients."""
    with embank.connect(table.client.address, cache=F32) as own, embank.connect(own.address) as other:
        model = nn.Sequential(embank.torch.Embedding(own.table("0")))
        jobs = [own.job("run", model[0].tables, host=rank, hosts=hosts)]
        jobs += [join(other, "run", 2, 3)] if hosts == 3 and rank == 0 else []
        for job in jobs * 3:
            step(job, -1.0)
        jobs[0].drain = Mock(side_effect=embank.JobEnded("the hosts disagree"))
        with pytest.raises(embank.JobEnded) if hosts == 3 else nullcontext():
            save(folder, {"model": model})


@pytest.mark.parametrize("hosts", [2, 3])
def test_ranks_save_in_an_ended_job_only_if_they_are_all_its_hosts(client, tmp_path, hosts):
    folder = tmp_path / "run"
    on_ranks(2, partial(save_in_an_ended_job, folder, hosts), model_on(client)[0].table, tmp_path)
    assert [set(Reader(it, table="0").lookup(IDS).flat) for it in embank.saves(folder)] == [{6}] * (3 - hosts)


def copy_with_members(replica, address, lighthouse, folder):
    manager, is_awaited = start_replica(replica, folder, lighthouse, init_sync=False), folder / "awaited"
    with embank.connect(address, cache=F32) as client:
        optimizer = Optimizer(model := model_on(client), members=manager, average=False)
        for _ in range(3):
            optimizer.zero_grad()
            (-model(torch.from_numpy(IDS)).sum()).backward()
            optimizer.step()
        with without_a_wait(), pytest.raises(WeightError, match="drain"):
            copied(model, None)
        if replica:
            wait_until(is_awaited.exists, "the other replica group waits for this one")
        optimizer.drain()
        with nullcontext() if replica else while_it_waits(is_awaited.touch):
            assert (copied(model, None) == 6).all()
    manager.shutdown(wait=False)


def test_with_members_a_copy_after_a_drain_waits_for_the_other_groups_drain(client, tmp_path):
    model_on(client)
    with lighthouse(2) as address:
        spawn(copy_with_members, (client.address, address, tmp_path), 2)


def test_evaluation_sees_the_model_that_training_sees_and_a_drain_gives_the_final_one(client):
    """Each step of each host adds 1 to every row, so a row's value counts the updates that it has."""
    steps, bound = 200, LEASED.write_bound

    def host(number):
        with embank.connect(client.address, cache=F32) as own:
            model, ids, gaps = model_on(own), torch.from_numpy(IDS), []
            own.job("run", model[0].tables, host=number, hosts=2)
            optimizer = Optimizer(model)
            for taken in range(steps):
                optimizer.zero_grad()
                with torch.no_grad():
                    evaluated = model.eval()(ids)
                trained = model.train()(ids)
                assert torch.equal(evaluated, trained)
                gaps += (2 * taken - evaluated).flatten().tolist()
                (-trained.sum()).backward()
                optimizer.step()
            optimizer.drain()
            assert min(gaps) >= 0 and 0 < max(gaps) <= 2 * bound
            return set(model.eval()(ids).flatten().tolist())

    model_on(client)
    with ThreadPoolExecutor(2) as pool:
        assert list(pool.map(host, range(2))) == [{2 * steps}] * 2
