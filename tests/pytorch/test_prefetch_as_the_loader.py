"""A loop sees through `prefetch` what it would see of the loader itself."""

import csv
import gc
from itertools import islice
from types import SimpleNamespace
from weakref import ref

import numpy as np
import pytest
import torch
from torch.utils.data import DataLoader

import embank.torch


@pytest.fixture
def model(make_table):
    return embank.torch.Embedding(make_table(dim=2))


class Records:
    def __len__(self):
        return 10

    def __getitem__(self, number):
        if number in (0, 4, 5, 9):
            raise OSError(number)
        return torch.tensor([number])


@pytest.mark.parametrize("is_plain", [False, True])
def test_errors_come_in_their_places_and_cost_no_batch(model, is_plain):
    def outcomes(wrap):
        loader = map(Records().__getitem__, range(10)) if is_plain else DataLoader(Records())
        batches = iter(wrap(loader))
        for _ in range(12):
            try:
                model(batch := next(batches))
                yield batch.item()
            except (OSError, StopIteration) as error:
                yield repr(error)

    assert list(outcomes(lambda it: embank.torch.prefetch(it, model))) == list(outcomes(iter))


def test_a_function_that_fails_on_one_batch_costs_no_batch(model):
    loader = [[torch.tensor([it])] if it != 3 else None for it in range(6)]
    batches, seen = iter(embank.torch.prefetch(loader, {model: lambda it: it[0]})), []
    with pytest.raises(TypeError):
        seen.extend(batches)
    assert seen + list(batches) == loader


def test_accelerates_loader_is_at_its_end_just_while_its_last_batch_is_used(model):
    class Loader:
        end_of_dataloader = False
        gradient_state = SimpleNamespace(active_dataloader=None, num_steps=4, sync_with_dataloader=True)

        def __iter__(self):
            self.gradient_state.active_dataloader = self
            for number in range(5):
                self.end_of_dataloader = number == 4
                yield torch.tensor([number])
            self.gradient_state.active_dataloader = None

    batches = embank.torch.prefetch(Loader(), model)
    for _ in range(2):
        ends = [Loader.gradient_state.active_dataloader.end_of_dataloader for _ in batches]
        assert ends == [False] * 4 + [True]


def test_an_unfinished_pass_does_not_keep_another_loops_batches(model):
    idle = iter(embank.torch.prefetch([torch.tensor([1])] * 5, model))
    next(idle)
    optimizer, batches = embank.torch.Optimizer(model), []
    for _ in range(100):
        batches.append(ref(ids := np.arange(3)))
        model(torch.from_numpy(ids)).sum().backward()
        optimizer.step()
    gc.collect()
    assert sum(it() is not None for it in batches) < 30


def test_a_stream_goes_on_where_the_last_loop_stopped(model):
    batches = embank.torch.prefetch((torch.tensor([it]) for it in range(9)), model)
    assert [it.item() for _ in range(3) for it in islice(batches, 3)] == [*range(9)]


@pytest.mark.parametrize("read", [iter, csv.reader, lambda it: map(str, it), lambda it: (x for x in it)])
def test_a_file_goes_on_until_it_is_rewound(model, tmp_path, read):
    (path := tmp_path / "ids").write_text("\n".join("0123456789"))
    with path.open() as file:
        batches = embank.torch.prefetch(read(file), model)
        for _ in range(2):
            assert [int(it[0]) for _ in range(2) for it in islice(batches, 3)] == [*range(6)]
            file.seek(0)


def test_a_pass_can_be_closed(model):
    batches = embank.torch.prefetch((torch.tensor([it]) for it in range(9)), model)
    next(first := iter(batches))
    first.close()
    assert not list(first)
    assert list(batches)
