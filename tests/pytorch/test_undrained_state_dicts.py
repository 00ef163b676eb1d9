"""An optimizer's state dict fits its table until the job's next step, though held gradients land later."""

import io
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from threading import Barrier, Event

import pytest
import torch
from ranks import on_ranks
from torch import nn

import embank
from embank.torch import Optimizer, RowsMismatch, convert, save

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
def test_one_from_before_the_other_hosts_half_of_a_step_loads_on_both_after_a_drain(client, steps, into):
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
                step(model, optimizer, steps)
            optimizer.drain()
            if into == "the next job":
                job.close()
                own.job("next", model[0].tables, host=number, hosts=2)
            if into in ("another optimizer", "the next job"):
                optimizer = Optimizer(model)
            optimizer.load_state_dict(states[0])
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
        optimizer.load_state_dict(state)
        step(model, optimizer, 3)
        optimizer.drain()
        optimizer.load_state_dict(state)
        with pytest.raises(RowsMismatch, match="does not hold"):
            step(model, optimizer, 3)


def test_one_that_lacks_held_gradients_loads_after_a_save_and_not_after_a_step(client, tmp_path):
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
