"""A state dict from amid a job's undrained steps loads only with a checkpoint of the same step."""

import io
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from threading import Barrier, Event

import pytest
import torch
from ranks import on_ranks
from torch import nn

import embank
from embank.torch import Optimizer, RowsMismatch, convert, restore_tables, resume, save, save_tables

pytestmark = pytest.mark.filterwarnings("ignore:the table .* is too large")

IDS, SLOPES = torch.arange(4), (1.0, -0.2, -0.3, 0.5)


def make(client=None, **options):
    model = nn.Sequential(nn.Embedding.from_pretrained(torch.zeros(4, 1), freeze=False))
    return convert(model, client, if_exists="keep", **options) if client else model


def step(model, optimizer, number, before=lambda: None):
    optimizer.zero_grad()
    (model(IDS).sum() * SLOPES[number]).backward()
    before()
    optimizer.step()


def through_a_file(state):
    torch.save(state, file := io.BytesIO())
    return torch.load(io.BytesIO(file.getvalue()))


@pytest.mark.parametrize("steps", [1, 2])
@pytest.mark.parametrize("into", ["itself", "another optimizer", "the next job", "a later step"])
def test_one_from_before_a_drain_is_refused_on_both_hosts_and_one_from_after_it_loads(client, steps, into):
    is_named, both, states = Event(), Barrier(2, timeout=120), []

    def host(number):
        with embank.connect(client.address, cache=embank.CacheConfig(wire="f32")) as own:
            model = make(own, optimizer=embank.Adam(0.1))
            job, optimizer = own.job("run", model[0].tables, host=number, hosts=2), Optimizer(model)
            for at in range(steps):
                step(model, optimizer, at, partial(is_named.wait, 120 * (number == 1 and at == steps - 1)))
            if number == 0:
                states.append(through_a_file(optimizer.state_dict()))
                is_named.set()
            if into == "a later step":
                optimizer.drain()
                drained = optimizer.state_dict()
                step(model, optimizer, steps)
            optimizer.drain()
            if into != "a later step":
                drained = optimizer.state_dict()
            if into == "the next job":
                job.close()
                own.job("next", model[0].tables, host=number, hosts=2)
            if into in ("another optimizer", "the next job"):
                optimizer = Optimizer(model)
            optimizer.load_state_dict(states[0])
            with pytest.raises(RowsMismatch, match=r"call drain\(\) on every rank"):
                step(model, optimizer, steps)
            optimizer.load_state_dict(drained)
            both.wait()
            if into == "a later step":
                with pytest.raises(RowsMismatch, match="does not hold"):
                    step(model, optimizer, steps)
            else:
                step(model, optimizer, steps)
                optimizer.drain()

    make(client, optimizer=embank.Adam(0.1))
    with ThreadPoolExecutor(2) as pool:
        list(pool.map(host, range(2)))
    adam = torch.optim.Adam((plain := make()).parameters(), 0.1)
    for at in range(steps + 1):
        step(plain, adam, at)
    torch.testing.assert_close(torch.from_numpy(client.table("0").read(IDS)[0]), plain(IDS).detach())


def load_after_a_save(folder, table, _rank):
    with embank.connect(table.client.address, cache=embank.CacheConfig(shared=False)) as own:
        optimizer = Optimizer(model := nn.Sequential(embank.torch.Embedding(own.table(table.name))))
        for at in range(3):
            step(model, optimizer, at)
        state = through_a_file(optimizer.state_dict())
        torch.distributed.barrier()
        save(folder, {"model": model})
        refuse(model, optimizer, state)
        resume(folder, {"model": model}, tables="roll back")
        optimizer.load_state_dict(state)
        step(model, optimizer, 3)
        optimizer.drain()
        refuse(model, optimizer, state)


def test_one_that_lacks_held_gradients_loads_only_with_the_save_of_its_step(client, tmp_path):
    table = client.table("ads", 1, optimizer=embank.Adagrad(0.1), staleness=embank.Staleness(adaptive=False))
    on_ranks(2, partial(load_after_a_save, tmp_path / "run"), table, tmp_path)


def test_nor_does_it_load_after_a_step_without_a_job(client):
    with embank.connect(client.address) as own, embank.connect(client.address) as other:
        model = make(own, optimizer=embank.Adam(0.1))
        peer = other.job("run", [other.table("0")], host=1, hosts=2)
        with own.job("run", model[0].tables, host=0, hosts=2), peer:
            step(model, optimizer := Optimizer(model), 0)
            state = optimizer.state_dict()
            peer.step()
        step(model, optimizer, 1)
        optimizer.load_state_dict(state)
        with pytest.raises(RowsMismatch, match="does not hold"):
            step(model, optimizer, 2)


def step_in_a_job(own, other, model, optimizer):
    """Returns the job, after one step that is not drained, and the other host's."""
    job = own.job("run", model[0].tables, host=0, hosts=2)
    peer = other.job("run", [other.table("0")], host=1, hosts=2)
    step(model, optimizer, 0)
    peer.step()
    return job, peer


@pytest.mark.parametrize("since", ["another worker", "another worker after the close", "a job of its name"])
def test_nor_after_any_other_training(client, since):
    with embank.connect(client.address) as own, embank.connect(client.address) as other:
        optimizer = Optimizer(model := make(own, optimizer=embank.Adam(0.1)))
        job, peer = step_in_a_job(own, other, model, optimizer)
        state = through_a_file(optimizer.state_dict())
        if since != "another worker":
            job.close()
            peer.close()
        if since == "a job of its name":
            job, peer = step_in_a_job(own, other, model, optimizer)
        else:
            client.table("0").update([0], [[1.0]])
            client.flush()
        optimizer.load_state_dict(state)
        with pytest.raises(RowsMismatch, match="does not hold"):
            step(model, optimizer, 1)


def refuse(model, optimizer, state, into=None):
    with pytest.raises(RowsMismatch, match="does not hold"):
        (optimizer if into is None else into).load_state_dict(state)
        step(model, optimizer, 1)


@pytest.mark.parametrize("taken", ["untrained", "drained", "undrained", "in a job of its name"])
def test_nor_after_a_step_whose_round_has_yet_to_land(client, taken):
    with embank.connect(client.address) as own, embank.connect(client.address) as other:
        optimizer = Optimizer(model := make(own, optimizer=embank.Adam(0.1)))
        job = own.job("run", model[0].tables, host=0, hosts=2)
        peer = other.job("run", [other.table("0")], host=1, hosts=2)
        if taken != "untrained":
            step(model, optimizer, 0)
            peer.step()
            job._native.settle()
        if taken == "drained":
            drain(job, peer)
        state = through_a_file(optimizer.state_dict())
        if taken == "in a job of its name":
            job.close()
            peer.close()
            job = own.job("run", model[0].tables, host=0, hosts=2)
            peer = other.job("run", [other.table("0")], host=1, hosts=2)
        step(model, optimizer, 0)
        optimizer.load_state_dict(state)
        peer.step()
        with pytest.raises(RowsMismatch, match="does not hold"):
            step(model, optimizer, 1)


def drain(*jobs):
    with ThreadPoolExecutor(len(jobs)) as pool:
        list(pool.map(embank.Job.drain, jobs))


@pytest.mark.parametrize("job_is", ["open", "closed"])
def test_nor_after_a_step_whose_gradients_another_host_still_holds(client, job_is):
    options = {"optimizer": embank.Adagrad(0.1), "staleness": embank.Staleness(adaptive=False)}
    with embank.connect(client.address) as own, embank.connect(client.address) as other:
        optimizer, table = Optimizer(model := make(own, **options)), other.table("0")
        job, peer = (
            own.job("run", model[0].tables, host=0, hosts=2),
            other.job("run", [table], host=1, hosts=2),
        )

        def step_on_the_other_host():
            table.lookup(IDS)
            peer.step([(table, IDS, torch.ones(4, 1))])
            job.step()
            job._native.settle()

        for _ in range(20):
            step_on_the_other_host()
        for _ in range(20):
            drain(job, peer)
            state, before = optimizer.state_dict(), client.moments(["0"])
            step_on_the_other_host()
            if client.moments(["0"]) == before:
                break
        assert client.moments(["0"]) == before, "no step was held back whole"
        if job_is == "closed":
            job.close()
        refuse(model, optimizer, state)


def test_a_drained_one_loads_after_steps_on_other_tables_once_those_are_drained(client):
    with embank.connect(client.address) as own, embank.connect(client.address) as other:
        optimizer = Optimizer(model := make(own, optimizer=embank.Adam(0.1)))
        second = own.table("second", 1, optimizer=embank.Adam(0.1))
        job = own.job("run", [*model[0].tables, second], host=0, hosts=2)
        peer = other.job("run", [other.table("0"), other.table("second")], host=1, hosts=2)
        step(model, optimizer, 0)
        peer.step()
        drain(job, peer)
        state = optimizer.state_dict()
        job.step([(second, IDS, torch.ones(4, 1))])
        peer.step()
        refuse(model, optimizer, state)
        drain(job, peer)
        step(model, optimizer, 1)
        peer.step()
        drain(job, peer)
    assert client.moments(["0"])[0].steps == 2


def test_one_from_before_its_round_has_landed_does_not_fit_the_rows_from_before_that_step(client):
    with embank.connect(client.address) as own, embank.connect(client.address) as other:
        optimizer = Optimizer(model := make(own, optimizer=embank.Adam(0.1)))
        own.job("run", model[0].tables, host=0, hosts=2)
        peer = other.job("run", [other.table("0")], host=1, hosts=2)
        step(model, optimizer, 0)
        state = through_a_file(optimizer.state_dict())
        peer.step()
    with embank.local(shards=1) as untrained:
        refuse(model := make(untrained, optimizer=embank.Adam(0.1)), Optimizer(model), state)


def test_nor_a_checkpoint_from_before_that_step(client, tmp_path):
    with embank.connect(client.address) as own, embank.connect(client.address) as other:
        optimizer = Optimizer(model := make(own, optimizer=embank.Adam(0.1)))
        step(model, optimizer, 0)
        saved = save_tables(model, tmp_path / "run")
        peer = other.job("run", [other.table("0")], host=1, hosts=2)
        with own.job("run", model[0].tables, host=0, hosts=2), peer:
            step(model, optimizer, 1)
            state = through_a_file(optimizer.state_dict())
            peer.step()
        restore_tables(model, saved)
        refuse(model, optimizer, state)


def step_once_in_a_job(address, file):
    with embank.connect(address) as own, embank.connect(address) as other:
        optimizer = Optimizer(model := make(own, optimizer=embank.Adam(0.1)), rows_state="keep")
        job, peer = step_in_a_job(own, other, model, optimizer)
        torch.save(optimizer.state_dict(), file)
        drain(job, peer)


@pytest.mark.parametrize("whose", ["the other process's", "its own"])
def test_nor_after_as_many_steps_of_another_process_in_a_job_of_its_name(client, tmp_path, whose):
    def in_another_process():
        code = f"import {__name__} as it; it.step_once_in_a_job({client.address!r}, {str(file)!r})"
        subprocess.run([sys.executable, "-c", code], cwd=Path(__file__).parent, check=True)

    file = tmp_path / "state.pt"
    with embank.connect(client.address) as own, embank.connect(client.address) as other:
        if whose != "its own":
            in_another_process()
        optimizer = Optimizer(model := make(own, optimizer=embank.Adam(0.1)), rows_state="keep")
        job, peer = step_in_a_job(own, other, model, optimizer)
        if whose == "its own":
            state = optimizer.state_dict()
            job.close()
            peer.close()
            in_another_process()
        else:
            state = torch.load(file)
        refuse(model, optimizer, state)


def restore_and_load(folder, table, _rank):
    with embank.connect(table.client.address, cache=embank.CacheConfig(shared=False)) as own:
        optimizer = Optimizer(model := nn.Sequential(embank.torch.Embedding(own.table(table.name))))
        for at in range(3):
            step(model, optimizer, at)
        torch.distributed.broadcast_object_list(states := [optimizer.state_dict()])
        saved = save_tables(model, folder)
        rows = []
        for _ in range(2):
            step(model, optimizer, 3)
            optimizer.drain()
            rows.append(model(IDS).detach())
            optimizer.load_state_dict(states[0])
            restore_tables(model, saved)
        assert torch.equal(*rows)


def test_the_first_ranks_loads_on_all_with_the_tables_that_were_saved_after_it(client, tmp_path):
    table = client.table("ads", 1, optimizer=embank.Adagrad(0.1), staleness=embank.Staleness(adaptive=False))
    on_ranks(2, partial(restore_and_load, tmp_path / "run"), table, tmp_path)


def step_without_gradients(optimizer):
    optimizer.zero_grad()
    optimizer.step()


@contextmanager
def two_hosts(own, other, model):
    peer = other.job("run", [other.table("0")], host=1, hosts=2)
    with own.job("run", model[0].tables, host=0, hosts=2) as job, peer:
        yield job, peer


@pytest.mark.parametrize("by", ["this client", "another client"])
def test_nor_after_a_job_of_its_name_that_follows_steps_without_gradients(client, tmp_path, by):
    with embank.connect(client.address) as own, embank.connect(client.address) as other:
        optimizer = Optimizer(model := make(own, optimizer=embank.Adam(0.1)))
        with two_hosts(own, other, model) as (_, peer):
            step_without_gradients(optimizer)
            peer.step()
            state = optimizer.state_dict()
        if by == "this client":
            drain(*step_in_a_job(own, other, model, optimizer))
        else:
            step_once_in_a_job(client.address, tmp_path / "unused.pt")
        refuse(model, optimizer, state)


@pytest.mark.parametrize("of", ["the optimizer", "the model"])
def test_nor_a_checkpoint_from_before_a_step_that_only_the_other_host_had_gradients_for(client, tmp_path, of):
    with embank.connect(client.address) as own, embank.connect(client.address) as other:
        optimizer = Optimizer(model := make(own, optimizer=embank.Adam(0.1), small_table_bytes=0))
        step(model, optimizer, 0)
        saved = save_tables(model, tmp_path / "run")
        with two_hosts(own, other, model) as (_, peer):
            step_without_gradients(optimizer)
            state = through_a_file((model if of == "the model" else optimizer).state_dict())
            peer.step([(peer.tables[0], IDS, torch.ones(4, 1))])
        restore_tables(model, saved)
        refuse(model, optimizer, state, into=model if of == "the model" else optimizer)


@pytest.mark.parametrize("of", ["the optimizer", "the model"])
@pytest.mark.parametrize("last_step_has", ["gradients on this host", "gradients only on the other"])
def test_a_checkpoint_takes_the_one_of_its_own_step_and_not_of_the_step_before(
    client, tmp_path, of, last_step_has
):
    with embank.connect(client.address) as own, embank.connect(client.address) as other:
        optimizer = Optimizer(model := make(own, optimizer=embank.Adam(0.1), small_table_bytes=0))
        source = model if of == "the model" else optimizer
        step(model, optimizer, 0)
        earlier = through_a_file(source.state_dict())
        with two_hosts(own, other, model) as (_, peer):
            if last_step_has == "gradients on this host":
                step(model, optimizer, 1)
            else:
                step_without_gradients(optimizer)
            latest = through_a_file(source.state_dict())
            peer.step([(peer.tables[0], IDS, torch.ones(4, 1))])
        saved = save_tables(model, tmp_path / "run")
        restore_tables(model, saved)
        source.load_state_dict(latest)
        step(model, optimizer, 2)
        restore_tables(model, saved)
        refuse(model, optimizer, earlier, into=source)


def test_a_model_loads_with_its_checkpoint_while_a_host_of_the_closed_job_still_holds_gradients(
    client, tmp_path
):
    options = {"optimizer": embank.Adagrad(0.1), "staleness": embank.Staleness(adaptive=False)}
    with embank.connect(client.address) as own, embank.connect(client.address) as other:
        optimizer = Optimizer(model := make(own, small_table_bytes=0, **options))
        saved, table = save_tables(model, tmp_path / "run"), other.table("0")
        states = through_a_file([model.state_dict(), optimizer.state_dict()])
        peer = other.job("run", [table], host=1, hosts=2)
        with own.job("run", model[0].tables, host=0, hosts=2):
            for _ in range(30):
                table.lookup(IDS)
                peer.step([(table, IDS, torch.ones(4, 1))])
                step(model, optimizer, 0)
        assert table.stats().updates_pending
        restore_tables(model, saved)
        model.load_state_dict(states[0])
        optimizer.load_state_dict(states[1])
        step(model, optimizer, 0)
        own.flush()
        assert client.moments(["0"])[0].steps == 1
        with suppress(embank.UpdatesLost, embank.HistoryChanged):
            peer.close()


def test_a_frozen_table_needs_no_drain(client):
    with embank.connect(client.address) as own, embank.connect(client.address) as other:
        model = make(own, optimizer=embank.Adam(0.1), small_table_bytes=0).requires_grad_(False)
        optimizer = Optimizer(model)
        with two_hosts(own, other, model) as (_, peer):
            step_without_gradients(optimizer)
            state = through_a_file(model.state_dict())
            peer.step()
            assert not any(model.load_state_dict(state))


def test_one_from_after_a_free_running_hosts_checkpoint_loads_with_that(client, tmp_path):
    with embank.connect(client.address) as own:
        optimizer = Optimizer(model := make(own, optimizer=embank.Adam(0.1), small_table_bytes=0))
        with own.job("run", model[0].tables, host=0, hosts=2, synchronous=False):
            step(model, optimizer, 0)
            saved = save_tables(model, tmp_path / "run")
            states = through_a_file([model.state_dict(), optimizer.state_dict()])
            step(model, optimizer, 1)
            later = through_a_file(optimizer.state_dict())
        restore_tables(model, saved)
        model.load_state_dict(states[0])
        refuse(model, optimizer, later)
        optimizer.load_state_dict(states[1])
        step(model, optimizer, 1)


def load_a_table_without_gradients(table, _rank):
    with embank.connect(table.client.address, cache=embank.CacheConfig(shared=False)) as own:
        both = nn.ModuleDict({"used": make(), "unused": make()})
        optimizer = Optimizer(convert(both, own, if_exists="keep"))
        step(both["used"], optimizer, 0)
        both["unused"].load_state_dict({"0.weight": torch.ones(4, 1)})
        return own.table("unused.0").read(IDS)[0].tolist()


def test_rows_load_amid_undrained_steps_into_a_table_that_has_had_no_gradient(client, tmp_path):
    assert on_ranks(2, load_a_table_without_gradients, client.table("ads", 1), tmp_path) == [[[1]] * 4] * 2


def test_an_error_does_not_describe_the_wanted_rows_and_the_found_ones_alike(client, monkeypatch):
    monkeypatch.setattr("embank.torch.tensors._moments.has_undrained_steps", lambda _: True)
    state = through_a_file((model := make(client, small_table_bytes=0)).state_dict())
    with pytest.raises(
        RowsMismatch, match=r"rows that lack steps.*has rows that cannot be shown to be those"
    ):
        model.load_state_dict(state)
