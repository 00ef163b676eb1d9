"""A load shuts out the table's trainers that took no part in it, and nobody else."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from copy import deepcopy
from functools import partial
from unittest.mock import patch

import pytest
import torch
import torch.distributed as dist
from ranks import on_ranks
from torch import nn
from torch.distributed.algorithms.join import Join

import embank
from checkpoints.test_under_load import shard_of
from embank import _generations
from embank.torch import Optimizer, convert, resume, save
from harness import Cluster

IDS = torch.arange(64)
EXACT = embank.CacheConfig(wire="f32")
HOLDING = embank.CacheConfig(wire="f32", flush_interval=600)
shut_out = partial(pytest.raises, (embank.UpdatesLost, embank.Conflict), match="loaded a state dict")


def counter(client):
    model = nn.Sequential(nn.Embedding.from_pretrained(torch.zeros(64, 2), freeze=False))
    return convert(model, client, optimizer=embank.Sgd(1.0), if_exists="keep")


def add_one(model, optimizer):
    optimizer.zero_grad()
    (-model(IDS).sum()).backward()
    optimizer.step()
    optimizer.drain()


def load(model, value):
    with embank.torch.replace_current_rows():
        model.load_state_dict({"0.weight": torch.full((64, 2), float(value))})


def values(client):
    return set(client.table("0").read(IDS)[0].flat)


@pytest.fixture
def earlier(client):
    """A trainer in a client of its own, which has taken one step and holds nothing."""
    with embank.connect(client.address, cache=EXACT) as its_own:
        add_one(model := counter(its_own), optimizer := Optimizer(model))
        yield model, optimizer


@pytest.mark.parametrize("way_on", ["reopen", "optimizer", "load"])
def test_a_trainer_stays_shut_out_until_it_asks_to_train_on(client, earlier, tmp_path, way_on):
    model, optimizer = earlier
    load(counter(client), 10)
    for use in [partial(add_one, *earlier)] * 2 + [partial(save, tmp_path, {"model": model})]:
        with shut_out():
            use()
    assert values(client) == {10} and resume(tmp_path, {"model": model}, tables="keep going") is None
    if way_on == "optimizer":
        optimizer = Optimizer(model)
    else:
        model[0].table.reopen() if way_on == "reopen" else load(model, 10)
    add_one(model, optimizer)
    save(tmp_path, {"model": model})
    assert values(client) == {11}


def test_setting_rows_does_not_let_it_in_again(client, earlier):
    load(counter(client), 10)
    with shut_out():
        earlier[0][0].table.overwrite([0], [[7, 7]])
    with shut_out():
        add_one(*earlier)
    assert values(client) == {10}


@pytest.mark.parametrize("optimizer_first", [True, False])
def test_a_restart_shuts_it_out_even_if_its_load_changes_no_row(client, earlier, optimizer_first):
    model = counter(client)
    optimizer = Optimizer(model) if optimizer_first else None
    load(model, 1)
    add_one(model, optimizer or Optimizer(model))
    with shut_out():
        add_one(*earlier)
    assert values(client) == {2}


def test_an_evaluator_that_loads_the_latest_rows_does_not(client, earlier, tmp_path):
    load(counter(client), 1)
    add_one(*earlier)
    save(tmp_path, {"model": earlier[0]})
    assert values(client) == {2}


def test_one_that_had_only_read_may_begin_to_train(client):
    with embank.connect(client.address, cache=EXACT) as other:
        optimizer = Optimizer(model := counter(other))
        load(counter(client), 10)
        add_one(model, optimizer)
    assert values(client) == {11}


def test_a_clients_own_cache_is_not_shut_out_by_the_load_of_its_job(client, earlier):
    model, table = earlier[0], earlier[0][0].table
    with table.client.job("later", [table], host=0, hosts=1):
        load(model, 10)
    add_one(*earlier)
    assert values(client) == {11}


@pytest.mark.parametrize("synchronous", [True, False])
def test_a_whole_job_that_trains_on_is_shut_out_but_not_from_its_other_tables(client, synchronous):
    model = counter(client)
    client.table("other", 2, optimizer=embank.Sgd(1.0), init=embank.Zeros())

    def step(job):
        job.step([(table, IDS, -torch.ones(64, 2)) for table in job.tables])
        job.drain()

    def step_in_vain(job):
        with shut_out():
            step(job)
        with suppress(embank.UpdatesLost):
            job.close()

    with ExitStack() as stack, ThreadPoolExecutor(2) as pool:
        hosts = [stack.enter_context(embank.connect(client.address, cache=EXACT)) for _ in range(2)]
        jobs = [
            it.job("earlier", [it.table("0"), it.table("other")], host=n, hosts=2, synchronous=synchronous)
            for n, it in enumerate(hosts)
        ]
        list(pool.map(step, jobs))
        load(model, 10)
        list(pool.map(step_in_vain, jobs))
    assert values(client) == {10}
    assert (client.table("other").read(IDS)[0] == 4).all()


@pytest.mark.parametrize("order", ["load job optimizer", "job load optimizer", "load optimizer job"])
@pytest.mark.parametrize("shares_cache", [False, True], ids=["hosts", "one host"])
@pytest.mark.parametrize("has_stepped", [False, True], ids=["after a lookup", "after a step"])
def test_a_late_trainer_of_a_job_loads_the_same_rows(client, tmp_path, order, shares_cache, has_stepped):
    def start(number):
        model = counter(own := stack.enter_context(embank.connect(client.address, cache=EXACT)))
        place = {"host": number, "hosts": 2}
        if shares_cache:
            place = {"host": 0, "hosts": 1, "trainer": number, "trainers": 2}
        calls = {
            "load": partial(load, model, 10),
            "job": partial(own.job, "run", model[0].tables, **place),
            "optimizer": partial(Optimizer, model),
        }
        optimizer = {name: calls[name]() for name in order.split()}["optimizer"]
        (-model(IDS).sum()).backward()
        return model, optimizer

    def go_on(model, optimizer):
        add_one(model, optimizer)
        save(tmp_path, {"model": model})

    with ExitStack() as stack, ThreadPoolExecutor(2) as pool:
        early = start(0)
        if has_stepped:
            early[1].step()
            time.sleep(0.2)  # Time in which its part gets to the shards. All must hold if it does not.
        late = start(1)
        if not has_stepped:
            early[1].step()
        late[1].step()
        list(pool.map(go_on, *zip(early, late, strict=True)))
    assert values(client) == {14}


def place_of(number, shares_cache):
    if shares_cache:
        return {"host": 0, "hosts": 1, "trainer": number, "trainers": 2}
    return {"host": number, "hosts": 2}


def is_saved_after_a_load(client, folder, shares_cache, steps, drains, closes=False):
    """By the first trainer of a declared job, which has taken so many steps and holds nothing."""

    def start(number):
        model = counter(own := stack.enter_context(embank.connect(client.address, cache=EXACT)))
        own.job("run", model[0].tables, **place_of(number, shares_cache))
        return model, Optimizer(model)

    def train(model, optimizer):
        for _ in range(steps):
            optimizer.zero_grad()
            (-model(IDS).sum()).backward()
            optimizer.step()
        optimizer.drain() if drains else optimizer.flush()

    def is_saved(number):
        try:
            save(folder / str(number), {"model": trainers[number][0]})
        except embank.Conflict as error:
            assert "loaded a state dict" in str(error)
            return False
        return True

    with ExitStack() as stack, ThreadPoolExecutor(2) as pool:
        trainers = [start(0), start(1)]
        list(pool.map(train, *zip(*trainers, strict=True)))
        for model, _ in trainers if closes else ():
            model[0].table.job.close()
        assert values(client) == {2 * steps}
        load(counter(client), 10)
        return any(list(pool.map(is_saved, range(2))))


@pytest.mark.parametrize(
    ("shares_cache", "steps", "drains"),
    [(False, 1, True), (False, 2, True), (True, 1, True), (True, 2, False)],
)
def test_a_job_that_has_just_begun_cannot_save_after_a_load(client, tmp_path, shares_cache, steps, drains):
    assert not is_saved_after_a_load(client, tmp_path, shares_cache, steps, drains)


@pytest.mark.parametrize(("shares_cache", "closes"), [(True, False), (True, True), (False, True)])
def test_nor_can_one_that_has_taken_a_single_step_and_not_drained(client, tmp_path, shares_cache, closes):
    assert not is_saved_after_a_load(client, tmp_path, shares_cache, 1, False, closes)


@pytest.mark.parametrize("shares_cache", [False, True], ids=["hosts", "one host"])
@pytest.mark.parametrize("then", ["nothing", "drain", "step"])
def test_a_late_trainers_load_does_not_stop_an_early_ones_first_save(client, tmp_path, shares_cache, then):
    def step(model, optimizer):
        optimizer.zero_grad()
        (-model(IDS).sum()).backward()
        optimizer.step()

    def start(number):
        model = counter(own := stack.enter_context(embank.connect(client.address, cache=EXACT)))
        load(model, 10)
        own.job("run", model[0].tables, **place_of(number, shares_cache))
        step(model, optimizer := Optimizer(model))
        return model, optimizer

    def go_on(model, optimizer):
        {"nothing": lambda: None, "drain": optimizer.drain, "step": partial(step, model, optimizer)}[then]()

    with ExitStack() as stack, ThreadPoolExecutor(2) as pool:
        waiting = pool.submit(go_on, *(early := start(0)))
        time.sleep(0.2)  # Time in which that could return too soon. All must hold if it has not begun.
        go_on(*(late := start(1)))
        waiting.result()
        list(pool.map(lambda n, it: save(tmp_path / str(n), {"model": it[0]}), range(2), [early, late]))
    assert values(client) == {14 if then == "step" else 12}


@pytest.mark.parametrize("optimizer_first", [True, False])
def test_free_running_hosts_may_resume_one_after_another(client, tmp_path, optimizer_first):
    add_one(saved := counter(client), Optimizer(saved))
    save(tmp_path / "first", {"model": saved})

    def start(host):
        model = counter(own := stack.enter_context(embank.connect(client.address, cache=EXACT)))
        optimizer = Optimizer(model) if optimizer_first else None
        assert resume(tmp_path / "first", {"model": model}, tables="keep going") == {}
        own.job("run", model[0].tables, host=host, hosts=2, synchronous=False)
        add_one(model, optimizer := optimizer or Optimizer(model))
        return model, optimizer

    with ExitStack() as stack:
        for model, optimizer in [start(0), start(1)]:
            add_one(model, optimizer)
            save(tmp_path / "second", {"model": model})
    assert values(client) == {5}


def test_that_outlasts_the_servers_restart(tmp_path):
    with (
        Cluster(tmp_path, 1, 2) as cluster,
        embank.connect(cluster.address) as client,
        embank.connect(cluster.address, cache=EXACT) as other,
    ):
        add_one(model := counter(other), optimizer := Optimizer(model))
        load(counter(client), 10)
        cluster.servers[0].kill()
        cluster.servers[0].start()
        with shut_out():
            add_one(model, optimizer)
        assert values(client) == {10}


def train_while_another_loads(folder, table, rank):
    """The ranks share an agent, which is never paused. A save gives them a new one."""
    restarted = embank.connect(table.client.address)
    model, other, found = counter(table.client), counter(restarted), []
    for saves in False, True:
        optimizer = Optimizer(model)
        load(model, 0)
        add_one(model, optimizer)
        if saves:
            save(folder, {"model": model})
        dist.barrier()
        if rank == 0:
            load(other, 10)
        dist.barrier()
        with shut_out():
            add_one(model, optimizer)
        dist.barrier()
        found.append(values(table.client) == {10})
    restarted.close()
    return found


def test_ranks_are_shut_out_before_a_save_and_after_it(client, tmp_path):
    ranks = partial(train_while_another_loads, tmp_path)
    assert on_ranks(2, ranks, client.table("unused", 1), tmp_path) == [[True, True]] * 2


def step_with_a_pause(model, optimizer, meanwhile, ids=IDS):
    """The pause comes as soon as its cache has accepted the step."""
    kind, name = embank._packed, "push"
    hand_over = getattr(kind, name)

    def and_pause(*args, **options):
        hand_over(*args, **options)
        with patch.object(kind, name, hand_over):
            meanwhile()

    with patch.object(kind, name, and_pause):
        step_on(model, optimizer, ids)


@pytest.mark.parametrize("hosts", [0, 1, 2], ids=["no job", "solo", "free-running"])
def test_a_trainer_that_is_paused_in_its_first_step_is_shut_out(client, hosts):
    with embank.connect(client.address, cache=HOLDING) as own:
        model = counter(own)
        if hosts:
            own.job("run", model[0].tables, host=0, hosts=hosts, synchronous=False)
        step_with_a_pause(model, optimizer := Optimizer(model), lambda: load(counter(client), 10))
        with shut_out():  # Only a free-running host may have delivered that step before the load.
            add_one(model, optimizer) if hosts == 2 else optimizer.drain()
    assert values(client) == {10}


def test_also_on_the_shards_that_this_step_did_not_need(client):
    with embank.connect(client.address, cache=HOLDING) as own:
        optimizer = Optimizer(model := counter(own))
        step_with_a_pause(model, optimizer, lambda: load(counter(client), 10), IDS[:1])
        for use in optimizer.drain, partial(add_one, model, optimizer):
            with shut_out():
                use()
    assert values(client) == {10}


def pause_ranks_in_a_first_step(folder, saves, table, rank):
    """Each is a host. A save gives it a new cache, whose first step this is."""
    other = counter(table.client)

    def another_loads():
        dist.barrier()
        if rank == 0:
            with patch.object(_generations, "await_other_jobs"):  # As if their connections were down.
                load(other, 10)
        dist.barrier()

    with embank.connect(
        table.client.address, cache=embank.CacheConfig(wire="f32", shared=f"host-{rank}")
    ) as own:
        optimizer = Optimizer(model := counter(own))
        if saves:
            add_one(model, optimizer)
            save(folder, {"model": model})
        step_with_a_pause(model, optimizer, another_loads)
        with shut_out():
            add_one(model, optimizer)
        with suppress(embank.UpdatesLost):
            optimizer.job.close()


@pytest.mark.parametrize("saves", [False, True], ids=["of all", "after a save"])
def test_ranks_that_are_paused_in_a_first_step_are_shut_out(client, tmp_path, saves):
    on_ranks(2, partial(pause_ranks_in_a_first_step, tmp_path, saves), client.table("unused", 1), tmp_path)
    assert values(client) == {10}


def row_on(model, shard):
    return IDS[shard_of(model[0].table.name, IDS.numpy().view("uint64"), shards=4) == shard][:1]


def step_on(model, optimizer, ids):
    optimizer.zero_grad()
    (-model(ids).sum()).backward()
    optimizer.step()


@pytest.mark.parametrize(("first", "second"), [(0, 1), (1, 0)])
@pytest.mark.parametrize("changes_rows", [True, False])
def test_a_shard_that_it_first_needs_in_the_middle_of_a_load_shuts_it_out_too(
    client, first, second, changes_rows
):
    with embank.connect(client.address, cache=EXACT) as own:
        optimizer = Optimizer(model := counter(own))
        step_on(model, optimizer, row_on(model, first))
        optimizer.drain()
        own.job("run", model[0].tables, host=0, hosts=1)  # A new cache, as after a save.
        loaded, row, shut = counter(client), row_on(model, second), _generations._try_to_enforce

        def wake():
            step_on(model, optimizer, row)
            optimizer.drain()

        def wake_before_first_fence(*args):
            _generations._try_to_enforce = shut
            wake()
            return shut(*args)

        if changes_rows:
            with patch.object(_generations, "_try_to_enforce", wake_before_first_fence):
                load(loaded, 10)
        else:
            loaded.load_state_dict(rows := deepcopy(loaded.state_dict()))
            wake()
            with pytest.raises(embank.torch.RowsMismatch, match="Load it again"):
                Optimizer(loaded)
            with embank.torch.replace_current_rows():
                loaded.load_state_dict(rows)
        before = client.table("0").read(IDS)[0]
        with shut_out():
            wake()
    assert (client.table("0").read(IDS)[0] == before).all()


def is_paused_job_shut_out(client, folder, shares_cache, empty_steps=0):
    """The last of two trainers is paused in its first step with a gradient, and so is its cache."""

    def start(number):
        model = counter(own := stack.enter_context(embank.connect(client.address, cache=EXACT)))
        own.job("run", model[0].tables, **place_of(number, shares_cache))
        return model, Optimizer(model)

    def end(model, optimizer):
        for use in partial(add_one, model, optimizer), partial(save, folder, {"model": model}):
            with suppress(embank.UpdatesLost, embank.Conflict):
                use()
        with suppress(embank.UpdatesLost):
            model[0].table.job.close()

    with ExitStack() as stack, ThreadPoolExecutor(2) as pool:
        early, late = start(0), start(1)
        for _ in range(empty_steps):
            list(pool.map(lambda it: it[1].step(), [early, late]))
        # The early one's rows are on a shard that the late one does not need.
        step_on(*early, row_on(early[0], 0))
        with patch.object(_generations, "await_other_jobs"):  # As if their connections were down.
            step_with_a_pause(*late, lambda: load(counter(client), 10), row_on(late[0], 1))
        list(pool.map(end, *zip(early, late, strict=True)))
    return values(client) == {10}


def test_trainers_that_share_a_cache_are_shut_out_if_paused_in_their_first_step(client, tmp_path):
    assert is_paused_job_shut_out(client, tmp_path, shares_cache=True)


@pytest.mark.parametrize("shares_cache", [False, True], ids=["hosts", "one host"])
def test_so_is_any_job_whose_trainers_had_met_before_that_step(client, tmp_path, shares_cache):
    assert is_paused_job_shut_out(client, tmp_path, shares_cache, empty_steps=2)


@pytest.mark.parametrize("empty_steps", [0, 1], ids=["first", "second"])
def test_so_are_synchronous_hosts_that_are_paused_in_their_first_steps(client, tmp_path, empty_steps):
    assert is_paused_job_shut_out(client, tmp_path, shares_cache=False, empty_steps=empty_steps)
    assert resume(tmp_path, {}, tables="keep going") is None


@pytest.mark.parametrize("shares_cache", [False, True], ids=["hosts", "one host"])
@pytest.mark.parametrize("racer", [0, 1], ids=["the first", "the last"])
def test_a_load_amid_a_trainers_arrival_counts_on_all_shards_or_none(client, shares_cache, racer):
    def start(number):
        model = counter(own := stack.enter_context(embank.connect(client.address, cache=EXACT)))
        own.job(f"run-{loaded}", model[0].tables, **place_of(number, shares_cache))
        return model, Optimizer(model)

    def end(trainer):
        with suppress(embank.UpdatesLost) if racer else ExitStack(), trainer[0][0].table.job:
            trainer[1].drain()

    loader = counter(client)
    for loaded, delay_ms in zip(range(10, 70, 10), (0, 1, 2, 4, 8, 16), strict=True):
        with ExitStack() as stack, ThreadPoolExecutor(2) as pool:
            # As if their connections were down.
            stack.enter_context(patch.object(_generations, "await_other_jobs"))
            for number, trainer in enumerate(trainers := [start(0), start(1)]):
                loads = pool.map(partial(load, loader), [loaded] if number == racer else [])
                time.sleep(delay_ms / 1000)
                step_on(*trainer, IDS)
                list(loads)
            list(pool.map(end, trainers))
        assert values(client) in ([{loaded}, {loaded + 2}] if racer else [{loaded + 2}])


def two_counters(client):
    tables = [nn.Embedding.from_pretrained(torch.zeros(64, 2), freeze=False) for _ in range(2)]
    return convert(nn.Sequential(*tables), client, optimizer=embank.Sgd(1.0), if_exists="keep")


def start_host(stack, client, number):
    model = two_counters(own := stack.enter_context(embank.connect(client.address, cache=EXACT)))
    own.job("run", [it.table for it in model], host=number, hosts=2)
    return model, Optimizer(model)


def test_a_job_may_begin_to_train_a_table_that_was_frozen_during_a_load(client):
    with ExitStack() as stack, ThreadPoolExecutor(2) as pool:
        hosts = [start_host(stack, client, number) for number in range(2)]
        for model, _ in hosts:
            model[0].requires_grad_(False)
        for _ in range(3):
            list(pool.map(lambda it: add_one(it[0][1], it[1]), hosts))
        load(counter(client), 10)
        list(pool.map(lambda it: add_one(it[0][0].requires_grad_(), it[1]), hosts))
    assert values(client) == {12}


def test_a_late_host_that_loads_and_then_steps_by_hand_does_not_shut_its_job_out(client):
    def declare(number):
        model = counter(own := stack.enter_context(embank.connect(client.address, cache=EXACT)))
        return model, own.job("run", model[0].tables, host=number, hosts=2)

    with ExitStack() as stack, ThreadPoolExecutor(2) as pool:
        model, early = declare(0)
        step_on(model, Optimizer(model), IDS)
        load(counter(client), 10)
        model, late = declare(1)
        late.step([(model[0].table, IDS, -torch.ones(64, 2))])
        list(pool.map(embank.Job.drain, [early, late]))
    assert values(client) == {12}


def is_refused(module, optimizer):
    """A step that is refused at once is taken without gradients, since the other host waits for it."""
    try:
        add_one(module, optimizer)
    except (embank.UpdatesLost, embank.Conflict) as error:
        assert "loaded a state dict" in str(error)
        if isinstance(error, embank.Conflict):
            module.table.job.step()
            module.table.job.drain()
        return True
    return False


@pytest.mark.parametrize("idle_steps", [0, 3])
def test_a_host_is_shut_out_of_a_table_that_only_another_host_of_its_job_has_trained(client, idle_steps):
    def train(host, tables):
        return [is_refused(host[0][table], host[1]) for table in tables]

    with ExitStack() as stack, ThreadPoolExecutor(2) as pool:
        hosts = [start_host(stack, client, number) for number in range(2)]
        list(pool.map(train, hosts, [[1] * idle_steps + [0], [1] * idle_steps + [1]]))
        load(counter(client), 10)
        assert list(pool.map(train, hosts, [[1], [0]])) == [[False], [True]]
    assert values(client) == {10}


def step_after_only_rank_0_has(table, rank):
    other, cache = counter(table.client), embank.CacheConfig(wire="f32", shared=f"host-{rank}")
    with embank.connect(table.client.address, cache=cache) as own:
        optimizer = Optimizer(model := two_counters(own))
        add_one(model[rank], optimizer)
        if rank == 0:
            load(other, 10)
        dist.barrier()
        return is_refused(model[1 - rank], optimizer)


def step_on_a_host_after_only_rank_0_has(folder, table, rank):
    found = []
    with embank.connect(table.client.address) as restarted:
        model, other = two_counters(table.client), counter(restarted)
        for saves, loader in (0, "another"), (2, "another"), (1, "job"), (1, "nobody"):
            add_one(model[rank], optimizer := Optimizer(model))
            for _ in range(saves):
                save(folder, {"model": model})
            if loader == "job":
                with embank.torch.replace_current_rows():
                    model.load_state_dict({f"{it}.weight": torch.zeros(64, 2) for it in range(2)})
                save(folder, {"model": model})
            elif loader == "another" and rank == 0:
                load(other, 10 + saves)
            dist.barrier()
            with suppress(embank.UpdatesLost, embank.Conflict) if loader == "another" else ExitStack():
                is_refused(model[1 - rank], optimizer)
            dist.barrier()
            found.append(set(map(float, values(table.client))))
            with suppress(embank.UpdatesLost):
                optimizer.job.close()
    return found


def test_so_is_a_rank_of_the_same_host_also_after_a_save(client, tmp_path):
    ranks = partial(step_on_a_host_after_only_rank_0_has, tmp_path)
    assert on_ranks(2, ranks, client.table("unused", 1), tmp_path) == [[{10}, {12}, {0.5}, {1.5}]] * 2


def test_so_is_a_rank(client, tmp_path):
    assert on_ranks(2, step_after_only_rank_0_has, client.table("unused", 1), tmp_path) == [False, True]
    assert values(client) == {10}


def step_after_a_join_without_data(table, rank):
    other, cache = counter(table.client), embank.CacheConfig(wire="f32", shared=f"host-{rank}")
    with embank.connect(table.client.address, cache=cache) as own:
        optimizer = Optimizer(model := two_counters(own))
        with Join([optimizer]):
            if rank == 0:
                step_on(model[0], optimizer, IDS)
        optimizer.drain()
        if rank == 0:
            load(other, 10)
        dist.barrier()
        return is_refused(model[1 - rank], optimizer)


def test_and_one_that_has_had_no_data_under_join(client, tmp_path):
    assert on_ranks(2, step_after_a_join_without_data, client.table("unused", 1), tmp_path) == [False, True]
    assert values(client) == {10}


def test_a_job_saves_after_a_load_of_a_table_that_it_has_not_trained(client, tmp_path):
    with ExitStack() as stack, ThreadPoolExecutor(2) as pool:
        hosts = [start_host(stack, client, number) for number in range(2)]
        for _ in range(3):
            list(pool.map(lambda it: add_one(it[0][1], it[1]), hosts))
        load(counter(client), 10)
        list(pool.map(lambda n, it: save(tmp_path / str(n), {"model": it[0]}), range(2), hosts))


def test_no_host_saves_after_a_load_of_a_table_that_one_of_them_has_trained(client, tmp_path):
    def is_saved(number, host):
        with suppress(embank.UpdatesLost, embank.Conflict):
            save(tmp_path / str(number), {"model": host[0]})
            return True

    with ExitStack() as stack, ThreadPoolExecutor(2) as pool:
        hosts = [start_host(stack, client, number) for number in range(2)]
        for _ in range(3):
            list(pool.map(lambda n, it: add_one(it[0][n], it[1]), range(2), hosts))
        load(counter(client), 10)
        assert not is_saved(1, hosts[1])


@pytest.mark.parametrize("shares_cache", [False, True], ids=["hosts", "one host"])
@pytest.mark.parametrize("tables", [[0], [0, 1], [1, 0], [1, 1, 1, 0]], ids=str)
@pytest.mark.parametrize("loader", ["both", "another"])
def test_an_idle_trainer_is_shut_out_of_its_save_and_next_job(client, tmp_path, shares_cache, tables, loader):
    def job(number, name):
        own = [it.table for it in models[number]]
        return own[0].client.job(name, own, **place_of(number, shares_cache))

    def train(number):
        with job(number, "first"):
            for table in tables:
                step_on(models[number][table if number else 1], optimizers[number], IDS)
            optimizers[number].drain()

    def train_again(number):
        with job(number, "second"):
            return is_refused(models[number][number], optimizers[number])

    with ExitStack() as stack, ThreadPoolExecutor(2) as pool:
        clients = [stack.enter_context(embank.connect(client.address, cache=EXACT)) for _ in range(2)]
        models = list(map(two_counters, clients))
        # A dense optimizer that is made from all parameters holds the tables.
        optimizers = [Optimizer(it, dense=torch.optim.SGD(it.parameters(), 1.0)) for it in models]
        list(pool.map(train, range(2)))
        for model in [it[:1] for it in models] if loader == "both" else [counter(client)]:
            load(model, 10)
        with shut_out() if loader == "another" else ExitStack():
            save(tmp_path, {"model": models[0]})
        # A cache reports a refusal to all of its trainers.
        told = [True, shares_cache] if loader == "another" else [False, False]
        assert list(pool.map(train_again, range(2))) == told
    assert values(client) == {10 if loader == "another" else 11}


def step_after_a_save_that_raised(folder, table, rank):
    with embank.connect(table.client.address) as restarted:
        model, other = two_counters(table.client), counter(restarted)
        for is_load_first in False, True:
            add_one(model[rank], optimizer := Optimizer(model))
            if is_load_first and rank == 0:
                load(other, 10)
            with shut_out() if is_load_first else pytest.raises(embank.Refused):
                save(folder / "run", {"model": model}, tables_url=None if is_load_first else f"{folder}/file")
            if not is_load_first and rank == 0:
                load(other, 10)
            dist.barrier()
            with suppress(embank.UpdatesLost):
                is_refused(model[1 - rank], optimizer)
            with suppress(embank.UpdatesLost):
                optimizer.job.close()
            assert values(table.client) == {10}


def test_an_idle_rank_is_shut_out_also_after_a_save_that_raised(client, tmp_path):
    (tmp_path / "file").touch()
    on_ranks(2, partial(step_after_a_save_that_raised, tmp_path), client.table("unused", 1), tmp_path)


def save_with_a_new_optimizer_after_a_load(folder, table, rank):
    with embank.connect(table.client.address) as restarted:
        other = counter(restarted)
        model = embank.torch.Embedding(table.client.table("0"))
        for value in 10, 20:
            add_one(model, Optimizer(model))
            save(folder, {"model": model})
            if rank == 0:
                load(other, value)
            dist.barrier()


def test_ranks_save_after_a_load_and_a_new_optimizer_also_if_their_module_is_not_converted(client, tmp_path):
    ranks = partial(save_with_a_new_optimizer_after_a_load, tmp_path / "run")
    on_ranks(2, ranks, client.table("unused", 1), tmp_path)


def test_a_job_trains_a_table_that_was_loaded_before_any_of_its_hosts_had(client):
    with ExitStack() as stack, ThreadPoolExecutor(2) as pool:
        hosts = [start_host(stack, client, number) for number in range(2)]
        for _ in range(3):
            list(pool.map(lambda it: add_one(it[0][1], it[1]), hosts))
        load(counter(client), 10)
        assert not any(list(pool.map(lambda it: is_refused(it[0][0], it[1]), hosts))), "it was shut out"


def test_a_job_of_one_step_with_a_late_loader_closes_without_a_drain(client):
    for attempt in range(50):
        with ExitStack() as stack, ThreadPoolExecutor(2) as pool:
            jobs = []
            for number in range(2):
                model = counter(own := stack.enter_context(embank.connect(client.address, cache=EXACT)))
                optimizer = Optimizer(model)
                load(model, 10)
                jobs.append(own.job(f"run-{attempt}", model[0].tables, host=number, hosts=2))
                step_on(model, optimizer, IDS)
            errors = [it.exception() for it in [pool.submit(job.close) for job in jobs]]
        assert all(isinstance(it, embank.UpdatesLost | None) for it in errors)
        assert not any(errors), (attempt, errors)


def test_one_that_looked_up_just_before_a_load_trains_all_shards_after_a_first_step_on_one(client):
    loader = counter(client)
    with embank.connect(client.address, cache=EXACT) as own:
        optimizer = Optimizer(model := counter(own))
        model(IDS)
        load(loader, 10)
        (-model(IDS[:1]).sum()).backward()
        optimizer.step()
        add_one(model, optimizer)
    assert client.table("0").read(IDS)[0][:, 0].tolist() == [12] + [11] * 63


@pytest.mark.parametrize("shares_cache", [False, True], ids=["hosts", "one host"])
@pytest.mark.parametrize("then", ["drain", "close and step"])
def test_a_job_of_one_step_is_not_dated_anew_after_a_load(client, tmp_path, shares_cache, then):
    def start(number):
        model = counter(own := stack.enter_context(embank.connect(client.address, cache=EXACT)))
        own.job("run", model[0].tables, **place_of(number, shares_cache))
        return model, Optimizer(model)

    def step(model, optimizer):
        (-model(IDS).sum()).backward()
        optimizer.step()
        optimizer.flush()

    def go_on(number, model, optimizer):
        if then == "drain":
            optimizer.drain()
        else:
            model[0].table.job.close()
            with shut_out():
                add_one(model, optimizer)
        with shut_out():
            save(tmp_path / str(number), {"model": model})

    with ExitStack() as stack, ThreadPoolExecutor(2) as pool:
        trainers = [start(0), start(1)]
        list(pool.map(step, *zip(*trainers, strict=True)))
        load(counter(client), 10)
        list(pool.map(go_on, range(2), *zip(*trainers, strict=True)))
    assert values(client) == {10}


@pytest.mark.parametrize("shares_cache", [False, True], ids=["hosts", "one host"])
@pytest.mark.parametrize("steps", [1, 3])
@pytest.mark.parametrize("loader", ["nobody", "both", "another"])
def test_only_anothers_load_shuts_trainers_out_of_their_next_job(client, shares_cache, steps, loader):
    def train(number, steps, name):
        model, optimizer = trainers[number]
        with model[0].table.client.job(name, model[0].tables, **place_of(number, shares_cache)):
            for _ in range(steps):
                step_on(model, optimizer, IDS)
            optimizer.flush()

    def train_again(number):
        with shut_out() if loader == "another" else ExitStack():
            train(number, 2, "second")

    with ExitStack() as stack, ThreadPoolExecutor(2) as pool:
        models = [counter(stack.enter_context(embank.connect(client.address, cache=EXACT))) for _ in range(2)]
        trainers = [(it, Optimizer(it)) for it in models]
        list(pool.map(lambda number: train(number, steps, "first"), range(2)))
        for model in {"nobody": [], "both": models, "another": [counter(client)]}[loader]:
            load(model, 10)
        list(pool.map(train_again, range(2)))
    assert values(client) == {{"nobody": 2 * steps + 4, "both": 14, "another": 10}[loader]}


@pytest.mark.parametrize("steps_in_job", [True, False], ids=["of the same name", "without a step"])
def test_a_job_does_not_let_it_in_again(client, earlier, steps_in_job):
    model, table = earlier[0], earlier[0][0].table
    declare = partial(table.client.job, "run", [table], host=0, hosts=1)
    with declare():
        if steps_in_job:
            add_one(*earlier)
    load(counter(client), 10)
    with shut_out(), declare() if steps_in_job else ExitStack():
        add_one(model, earlier[1])
    assert values(client) == {10}
