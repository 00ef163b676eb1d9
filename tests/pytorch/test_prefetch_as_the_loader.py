"""A loop sees through `prefetch` what it would see of the loader itself."""

import csv
import gc
from itertools import islice
from types import SimpleNamespace
from weakref import ref

import numpy as np
import pytest
import torch
from torch.utils.data import DataLoader, IterableDataset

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


class Lines:
    def __init__(self, file):
        self.file = file

    def __iter__(self):
        return self

    def __next__(self):
        return next(self.file)


@pytest.fixture(params=[iter, csv.reader, lambda it: map(str, it), lambda it: (x for x in it), Lines])
def stream(request, tmp_path):
    (path := tmp_path / "ids").write_text("\n".join("0123456789"))
    with path.open() as file:
        yield file, request.param(file)


def test_one_iterator_goes_on_where_the_last_loop_stopped(model, stream):
    batches = iter(embank.torch.prefetch(stream[1], model))
    assert [int(it[0]) for _ in range(4) for it in islice(batches, 3)] == [*range(10)]


@pytest.mark.parametrize("is_rewound", [False, True])
def test_a_second_loop_is_refused_while_batches_are_held(model, stream, is_rewound):
    file, reader = stream
    batches = embank.torch.prefetch(reader, model)
    next(iter(batches))
    if is_rewound:
        file.seek(0)
        next(reader)
    with pytest.raises(RuntimeError, match="call prefetch"):
        iter(batches)
    if is_rewound:
        assert [int(it[0]) for it in embank.torch.prefetch(reader, model)] == [*range(1, 10)]


def test_a_file_that_was_read_to_its_last_line_can_be_rewound_past_its_header(model, tmp_path):
    (path := tmp_path / "ids").write_text("id\n0\n1\n2\n")
    with path.open() as file:
        batches = embank.torch.prefetch(reader := csv.reader(file), model)
        for _ in range(3):
            file.seek(0)
            next(reader)
            assert list(islice(batches, 3)) == [["0"], ["1"], ["2"]]


def test_a_loader_that_rewinds_itself_may_be_left_early(model):
    class Counting:
        def __iter__(self):
            self.numbers = iter(range(9))
            return self

        def __next__(self):
            return next(self.numbers)

    batches = embank.torch.prefetch(Counting(), model)
    assert [list(islice(batches, 2)) for _ in range(2)] == [[0, 1]] * 2


def test_a_pass_can_be_closed(model):
    batches = embank.torch.prefetch(map(torch.tensor, range(9)), model)
    next(first := iter(batches))
    first.close()
    assert not list(first)
    with pytest.raises(RuntimeError, match="taken more batches"):
        iter(batches)


def test_a_loader_that_hands_out_one_stream_again_is_refused_too(model, stream):
    class Loader:
        def __iter__(self):
            return iter(stream[1])

    batches = embank.torch.prefetch(Loader(), model)
    next(iter(batches))
    with pytest.raises(RuntimeError, match="taken more batches"):
        iter(batches)


def test_persistent_workers_may_be_left_early(model):
    batches = embank.torch.prefetch(DataLoader(range(9), num_workers=1, persistent_workers=True), model)
    assert [next(iter(batches)).item() for _ in range(2)] == [0, 0]


class Shuffled(IterableDataset):
    def __iter__(self):
        yield from torch.randperm(99)


@pytest.mark.parametrize("loader", [Shuffled(), DataLoader(Shuffled()), DataLoader(range(99), shuffle=True)])
def test_and_so_may_a_shuffled_loader(model, loader):
    batches = embank.torch.prefetch(loader, model)
    next(iter(batches))
    assert sorted(map(int, batches)) == [*range(99)]


def test_a_kept_iterator_of_a_data_loader_is_a_stream(model):
    class Epochs(list):
        def __iter__(self):
            return iter(kept)

    kept, batches = iter(DataLoader(range(99))), embank.torch.prefetch(Epochs(), model)
    next(iter(batches))
    with pytest.raises(RuntimeError, match="taken more batches"):
        iter(batches)
