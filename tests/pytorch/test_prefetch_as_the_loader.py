"""A loop sees through `prefetch` what it would see of the loader itself."""

import csv
import gc
from copy import copy
from itertools import islice
from queue import SimpleQueue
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


class Delegating(IterableDataset):
    def __init__(self, stream):
        self.stream = stream

    def __iter__(self):
        yield from self.stream


class Mapped(Delegating):
    def __iter__(self):
        return (it for it in self.stream)


class ByHelper(Delegating):
    def __iter__(self):
        while (batch := self.take()) is not None:
            yield batch

    def take(self):
        return next(self.stream, None)


class Lazy(IterableDataset):
    def __init__(self, stream):
        self.sources, self.stream = [stream], None

    def __iter__(self):
        self.stream = self.stream or self.sources[0]
        return map(tuple, self.stream)


class Queued:
    __slots__ = ("queue",)

    def __init__(self, stream):
        self.queue = SimpleQueue()
        for it in (*stream, None):
            self.queue.put(it)

    def __iter__(self):
        return iter(self.queue.get, None)


def delegating(stream):
    return Delegating(map(tuple, stream))  # `yield from` would close a file or a generator.


def in_data_loader(stream):
    return DataLoader(Mapped(stream), batch_size=None)


def as_sampler(stream):
    return DataLoader(range(10), sampler=Mapped(int(it[0]) for it in stream))


def in_another_loader(stream):
    return Delegating(in_data_loader(stream))


@pytest.mark.parametrize(
    "hide", [delegating, Mapped, ByHelper, Lazy, Queued, in_data_loader, as_sampler, in_another_loader]
)
def test_a_stream_behind_a_loader_loses_nothing_when_loops_stop_early(model, stream, hide, recwarn):
    batches = embank.torch.prefetch(hide(stream[1]), model)
    assert [int(it[0]) for _ in range(4) for it in islice(batches, 3)] == [*range(10)]
    assert "iter(loader)" in str(recwarn.pop(RuntimeWarning).message)


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("kind", ["told", "logging", "indexed", "wrapped"])
def test_other_loaders_are_still_read_ahead(model, tmp_path, kind):
    class Logging(IterableDataset):
        def __iter__(self):
            for number in range(9):
                print(number, file=log)
                yield taken.append(number) or number

    class Indexed:
        def __len__(self):
            return 9

        def __getitem__(self, number):
            return taken.append(number) or data.seek(number)

    taken = []
    with (tmp_path / "log").open("w") as log, (tmp_path / "log").open() as data:
        loader = {
            "told": iter(Delegating(iter(Logging()))),
            "logging": DataLoader(Logging()),
            "indexed": DataLoader(Indexed()),
            "wrapped": Delegating(DataLoader(Indexed(), shuffle=True)),
        }[kind]
        next(iter(embank.torch.prefetch(loader, model)))
    assert len(taken) == 3


@pytest.mark.parametrize("name", ["epoch", "_epoch"])
@pytest.mark.parametrize("base", [list, DataLoader])
def test_a_setting_reaches_the_loader(model, base, name):
    def iterate(self):
        yield getattr(self, name)

    loader = type("Loader", (base,), {name: 0, "__iter__": iterate})([9])
    batches = embank.torch.prefetch(loader, model)
    setattr(batches, name, 3)
    assert (list(batches), getattr(batches, name)) == ([3], 3)
    delattr(batches, name)
    assert list(batches) == [0]


def test_a_loader_that_takes_no_attributes_can_still_be_labelled(model):
    batches = embank.torch.prefetch([1, 2], model)
    batches.name = "training"
    assert (list(copy(batches)), copy(batches).name) == ([1, 2], "training")
    del batches.name
    with pytest.raises(AttributeError):
        batches.append = None


@pytest.mark.parametrize("base", [list, DataLoader])
def test_a_copy_refuses_settings_that_would_change_the_original(model, base):
    loader = type("Loader", (base,), {"__iter__": lambda self: iter([self.split])})([9])
    training = embank.torch.prefetch(loader, model)
    training.split = "first"
    for twin in copy(training), copy(copy(training)):
        with pytest.raises(RuntimeError, match="second loader"):
            twin.split = "test"
        with pytest.raises(RuntimeError, match="second loader"):
            del twin.split
        assert twin.loader is loader
    training.split = "train"
    assert [*training, *twin, *loader] == ["train"] * 3


@pytest.mark.parametrize("base", [list, DataLoader])
def test_a_dropped_copy_closes_nothing(model, base):
    closed = []
    batches = embank.torch.prefetch(
        type("Loader", (base,), {"__del__": lambda _: closed.append(1)})([9]), model
    )
    assert list(copy(batches)) == [9]
    gc.collect()
    assert (closed, list(batches)) == ([], [9])


def test_a_copy_of_a_data_loader_runs_the_loaders_code_and_can_be_made_again(model):
    class Counting(DataLoader):
        def __iter__(self):
            self.passes += 1
            return super().__iter__()

        def __len__(self):
            self.length = super().__len__()
            return self.length

        def rewind(self):
            self.passes = 0

    twin = copy(embank.torch.prefetch(loader := Counting([7]), model))
    twin.rewind()
    assert (list(twin), len(twin), loader.passes) == ([7], 1, 1)
    again = type(twin)([8])
    again.passes = 5
    assert (list(again), again.passes, loader.passes) == ([8], 6, 1)


def test_a_copy_may_be_given_a_loader_of_its_own(model):
    kind = type("Loader", (), {"split": "train", "__iter__": lambda self: iter([self.split])})
    test = copy(training := embank.torch.prefetch(kind(), model))
    test.loader = kind()
    test.split = "test"
    assert [*training, *test] == ["train", "test"]


@pytest.mark.parametrize("make", [iter, lambda numbers: (it for it in numbers)])
def test_a_copy_of_a_stream_loses_no_batch(model, make):
    assert list(copy(embank.torch.prefetch(make(range(9)), model))) == [*range(9)]
    next(iter(batches := embank.torch.prefetch(make(range(9)), model)))
    with pytest.raises(RuntimeError, match="an earlier loop"):
        iter(copy(batches))


def test_loader_is_what_was_wrapped_even_if_that_has_a_loader(model):
    class Doubling:
        def __init__(self, loader):
            self.loader = loader

        def __iter__(self):
            return (2 * it for it in self.loader)

    batches = embank.torch.prefetch(outer := Doubling([1]), model)
    assert batches.loader is outer
    batches.loader = [3]
    assert (list(batches), list(outer)) == ([3], [2])
