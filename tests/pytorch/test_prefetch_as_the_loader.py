"""A loop sees through `prefetch` what it would see of the loader itself."""

import csv
import gc
import io
import pickle
from copy import copy
from itertools import islice
from queue import SimpleQueue
from types import SimpleNamespace
from weakref import ref

import lightning
import numpy as np
import pytest
import torch
from torch.utils.data import ChainDataset, DataLoader, IterableDataset
from torchdata import nodes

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
        optimizer.zero_grad()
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
    with pytest.raises(RuntimeError, match="after_stop"):
        iter(batches)
    if is_rewound:
        batches = embank.torch.prefetch(reader, model, after_stop="restart")
        assert [int(it[0]) for it in batches] == [*range(1, 10)]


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

    batches = embank.torch.prefetch(Counting(), model, after_stop="restart")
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


@pytest.mark.parametrize(
    ("loader", "after_stop"),
    [
        (Shuffled(), "restart"),
        (DataLoader(Shuffled()), "restart"),
        (DataLoader(range(99), shuffle=True), None),
    ],
)
def test_and_so_may_a_shuffled_loader(model, loader, after_stop):
    batches = embank.torch.prefetch(loader, model, after_stop=after_stop)
    next(iter(batches))
    assert sorted(map(int, batches)) == [*range(99)]


@pytest.mark.parametrize("loader", [[0, 1, 2, 3], range(4), np.arange(4), torch.arange(4)])
def test_and_a_sequence(model, loader):
    batches = embank.torch.prefetch(loader, model)
    assert [next(iter(batches)) for _ in range(2)] == [0, 0]


def test_and_torchdatas_loader_that_rewinds_its_one_iterator(model):
    loader = nodes.Loader(nodes.IterableWrapper(range(10)))
    batches = embank.torch.prefetch(loader, model, after_stop="restart")
    assert [list(islice(batches, 3)) for _ in range(2)] == [[0, 1, 2]] * 2


def test_lightning_may_limit_the_batches_of_an_iterable_dataset(model):
    class Module(lightning.LightningModule):
        def training_step(self, ids, _number):
            seen.append(ids.item())
            return self.model(ids).sum()

        def configure_optimizers(self):
            return embank.torch.Optimizer(self)

    for after_stop, source in ("restart", range(20)), ("continue", iter(range(20))):
        seen, module = [], Module()
        module.model = model
        quiet = "logger", "enable_progress_bar", "enable_model_summary", "enable_checkpointing"
        options = {"max_epochs": 2, "limit_train_batches": 3, **dict.fromkeys(quiet, False)}
        batches = embank.torch.prefetch(DataLoader(Mapped(source)), model, after_stop=after_stop)
        lightning.Trainer(accelerator="cpu", **options).fit(module, batches)
        assert seen == ([0, 1, 2] * 2 if after_stop == "restart" else [*range(6)])


def test_after_stop_takes_only_its_two_values(model):
    with pytest.raises(ValueError, match="after_stop must be"):
        embank.torch.prefetch([], model, after_stop="resume")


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


def chained(stream):
    return DataLoader(ChainDataset([Mapped(stream), Mapped(())]), batch_size=None)


class Counter:
    def __init__(self, stream):
        self.batches, self.position = list(stream), 0

    def __iter__(self):
        while self.position < len(self.batches):
            self.position += 1
            yield self.batches[self.position - 1]


def itself(stream):
    return stream


HIDING = [
    itself,
    delegating,
    Mapped,
    ByHelper,
    Lazy,
    Queued,
    in_data_loader,
    in_another_loader,
    chained,
    Counter,
]


@pytest.mark.parametrize("is_wrapped_anew", [False, True])
@pytest.mark.parametrize("hide", [*HIDING, as_sampler])
def test_a_stream_that_is_told_to_continue_loses_nothing(model, stream, hide, is_wrapped_anew):
    def wrap():
        return embank.torch.prefetch(loader, model, depth=4, after_stop="continue")

    loader = hide(stream[1])
    batches = None if is_wrapped_anew else wrap()
    seen = [int(it[0]) for _ in range(4) for it in islice(wrap() if is_wrapped_anew else batches, 3)]
    assert seen == [*range(10)]


@pytest.mark.parametrize("hide", HIDING)
def test_one_that_is_not_told_refuses_a_second_loop_and_keeps_its_batches(model, hide):
    loader = hide(map(str, range(10)))
    next(iter(embank.torch.prefetch(loader, model)))
    with pytest.raises(RuntimeError, match="after_stop"):
        iter(embank.torch.prefetch(loader, model))
    assert [int(it[0]) for it in embank.torch.prefetch(loader, model, after_stop="continue")] == [
        *range(1, 10)
    ]


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("after_stop", [None, "restart", "continue"])
@pytest.mark.parametrize("kind", ["iterator", "iterable", "indexed", "wrapped", "sampler's stream"])
def test_every_kind_of_loader_is_read_ahead(model, kind, after_stop):
    class Indexed:
        def __len__(self):
            return 9

        def __getitem__(self, number):
            taken.append(number)
            return number

    taken, stream = [], map(Indexed().__getitem__, range(9))
    loader = {
        "iterator": stream,
        "iterable": DataLoader(Mapped(stream)),
        "indexed": DataLoader(Indexed()),
        "wrapped": Delegating(DataLoader(Indexed(), shuffle=True)),
        "sampler's stream": DataLoader(range(9), sampler=Mapped(stream)),
    }[kind]
    first = next(iter(embank.torch.prefetch(loader, model, after_stop=after_stop)))
    assert len(taken) == 3 and int(first) == taken[0]


@pytest.mark.parametrize("depth", [1, 2, 8])
@pytest.mark.parametrize("seed", range(5))
def test_continuing_keeps_errors_and_the_ends_of_passes_in_their_places(model, seed, depth):
    class Cyclic:
        place = 0

        def __iter__(self):
            return self

        def __next__(self):
            self.place = (self.place + 1) % 11
            if not self.place:
                raise StopIteration
            return Records()[self.place - 1]

    def outcomes(batches):
        for count in np.random.default_rng(seed).integers(5, size=50):
            try:
                yield from map(int, islice(batches, count))
                yield "stopped"
            except OSError as error:
                yield repr(error)

    batches = embank.torch.prefetch(Cyclic(), model, depth=depth, after_stop="continue")
    assert list(outcomes(batches)) == list(outcomes(Cyclic()))


def test_a_built_in_iterator_that_the_program_has_dropped_is_released_by_the_next_loop(model):
    left = ref(source := (it for it in range(9)))
    next(iter(embank.torch.prefetch(map(int, source), model)))
    del source
    gc.collect()
    iter(embank.torch.prefetch([], model))
    assert left() is None


def test_what_was_read_ahead_goes_with_its_loader(model):
    loader, kept = Counter(torch.arange(9).view(9, 1)), []
    next(
        iter(
            embank.torch.prefetch(
                loader, {model: lambda it: kept.append(ref(it)) or it}, after_stop="continue"
            )
        )
    )
    del loader
    gc.collect()
    assert [it() for it in kept] == [None] * 3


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
def test_a_copy_wraps_a_copy_of_the_loader_and_so_has_its_own_settings(model, base):
    loader = type("Loader", (base,), {"__iter__": lambda self: iter([self.split])})([9])
    training = embank.torch.prefetch(loader, model)
    training.split = "first"
    twin = copy(training)
    other = copy(twin)
    training.split, twin.split = "train", "test"
    assert [*training, *loader, *twin, *other] == ["train", "train", "test", "first"]


def test_a_copy_runs_its_loaders_own_code(model):
    class Endless(DataLoader):
        def __iter__(self):
            return self

        def __next__(self):
            self.given = getattr(self, "given", 0) + 1
            return self.given

    twin = copy(embank.torch.prefetch(Endless([1]), model))
    assert [next(twin), *islice(twin, 2)] == [1, 2, 3]


def test_lightning_can_seed_the_workers_of_a_copy(model, monkeypatch):
    monkeypatch.setenv("PL_SEED_WORKERS", "1")
    twin = copy(embank.torch.prefetch(loader := DataLoader([1, 2]), model))
    assert list(map(int, lightning.Fabric(accelerator="cpu").setup_dataloaders(twin))) == [1, 2]
    assert loader.worker_init_fn is None


@pytest.mark.parametrize("make", [list, DataLoader, Mapped])
def test_a_model_that_keeps_its_used_batches_can_be_pickled(model, make):
    model = torch.nn.Sequential(model)
    model.batches = embank.torch.prefetch(make(list(torch.arange(5).view(5, 1))), model)
    for ids in model.batches:
        model(ids)
    torch.save(model, io.BytesIO())
    list(batches := embank.torch.prefetch(make([1, 2]), {}))
    assert list(pickle.loads(pickle.dumps(batches))) == [1, 2]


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
    loader.rewind()
    assert (list(twin), len(twin), twin.passes, loader.passes) == ([7], 1, 1, 0)
    again = type(twin)([8])
    again.passes = 5
    assert (list(again), again.passes, loader.passes) == ([8], 6, 0)


def test_a_copy_may_be_given_a_loader_of_its_own(model):
    kind = type("Loader", (), {"split": "train", "__iter__": lambda self: iter([self.split])})
    test = copy(training := embank.torch.prefetch(kind(), model))
    test.loader = kind()
    test.split = "test"
    assert [*training, *test] == ["train", "test"]


@pytest.mark.parametrize("duplicate", [copy, lambda it: pickle.loads(pickle.dumps(it))])
@pytest.mark.parametrize("make", [iter, Counter, lambda it: in_data_loader(iter(it))])
def test_a_copy_of_a_stream_loses_no_batch(make, duplicate):
    assert list(duplicate(embank.torch.prefetch(make(range(9)), {}))) == [*range(9)]
    next(iter(batches := embank.torch.prefetch(make(range(9)), {}, after_stop="continue")))
    with pytest.raises(RuntimeError, match="which the copy lacks"):
        iter(duplicate(batches))
    assert list(batches) == [*range(1, 9)]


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
