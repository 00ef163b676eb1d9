"""A step that a signal handler's exception cuts short pushes each gradient once."""

import itertools
import sys
from contextlib import nullcontext, suppress

import pytest
import torch
from ranks import on_ranks

import embank
from embank.torch import Embedding, Optimizer
from harness.signals import Alarm, handler_at, raise_alarm


@pytest.mark.parametrize("has_job", [False, True])
def test_a_step_that_is_repeated_pushes_its_gradients_once_wherever_a_handler_raised(make_table, has_job):
    tables = [make_table(optimizer=embank.Sgd(1), init=embank.Zeros()) for _ in range(2)]
    model = torch.nn.ModuleList(Embedding(table) for table in tables)
    with tables[0].client.job(tables[0].name, tables) if has_job else nullcontext():
        optimizer = Optimizer(model)
        for place in itertools.count():
            sum(-module(torch.tensor([place])).sum() for module in model).backward()
            with suppress(Alarm), handler_at(place, raise_alarm) as calls:
                optimizer.step()
            if calls:
                optimizer.step()
            optimizer.zero_grad()
            if not calls:
                break
        optimizer.drain()
    assert place > 50
    for table in tables:
        assert table.read(range(place + 1))[0][:, 0].tolist() == [1] * (place + 1)


def test_so_does_the_first_step_under_in_backward(make_table):
    table = make_table(optimizer=embank.Sgd(1), init=embank.Zeros())
    for place in itertools.count():
        optimizer = Optimizer(model := Embedding(table), in_backward=True)
        (-model(torch.tensor([place])).sum()).backward()
        with torch.enable_grad(), suppress(Alarm), handler_at(place, raise_alarm) as calls:
            optimizer.step()
        if not calls:
            break
        optimizer.step()
    optimizer.drain()
    assert place > 50
    assert table.read(range(place + 1))[0][:, 0].tolist() == [1] * (place + 1)


def test_so_does_one_whose_dense_rule_raised_after_the_rows_had_stepped(make_table, monkeypatch):
    def run_out_of_memory(*_args, **_options):
        raise torch.OutOfMemoryError

    table, bias = make_table(optimizer=embank.Sgd(1), init=embank.Zeros()), torch.nn.Parameter(torch.zeros(1))
    model = Embedding(table)
    optimizer = Optimizer(model, dense=torch.optim.SGD([*model.parameters(), bias], 1))
    for failures in range(3):
        optimizer.zero_grad()
        (-model(torch.tensor([failures])).sum() - bias.sum()).backward()
        with monkeypatch.context() as patch:
            patch.setattr(sys.modules["torch.optim.sgd"], "sgd", run_out_of_memory)
            for _ in range(failures):
                with pytest.raises(torch.OutOfMemoryError):
                    optimizer.step()
        optimizer.step()
    optimizer.step()  # A second step on one gradient, on purpose.
    optimizer.drain()
    assert (table.read(range(3))[0][:, 0].tolist(), bias.item()) == ([1, 1, 2], 4)


def repeat_a_step(table, rank):
    def run_out_of_memory(*_args, **_options):
        raise torch.OutOfMemoryError

    model, steps = Embedding(table), []
    dense = torch.optim.SGD([*model.parameters(), torch.nn.Parameter(torch.zeros(1))], 1)
    optimizer = Optimizer(model, dense=dense)
    for is_repeated in True, False:
        optimizer.zero_grad()
        model(torch.tensor([rank])).sum().backward()
        with pytest.MonkeyPatch.context() as patch, pytest.raises(torch.OutOfMemoryError):
            patch.setattr(sys.modules["torch.optim.sgd"], "sgd", run_out_of_memory)
            optimizer.step()
        if not is_repeated:  # The next step has no gradients.
            optimizer.zero_grad()
        optimizer.step()
        steps.append(optimizer.job.next_step)
    return steps


def test_and_that_is_one_step_of_the_job(make_table, tmp_path):
    assert on_ranks(2, repeat_a_step, make_table(), tmp_path) == [[1, 3]] * 2
