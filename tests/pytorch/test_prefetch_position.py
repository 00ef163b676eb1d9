"""A loader's saved position is that of the last batch that the loop has had, however far `prefetch` is."""

from copy import deepcopy
from itertools import islice

import pytest
import torch
from torchdata import nodes
from torchdata.stateful_dataloader import StatefulDataLoader

import embank.torch
from embank.torch import prefetch


class Counting:
    """Its state dict is its live state, which later batches change."""

    def __init__(self):
        self.place = {"next": 0}

    def state_dict(self):
        return self.place

    def load_state_dict(self, state):
        self.place = dict(state)

    def __iter__(self):
        while self.place["next"] < 10:
            self.place["next"] += 1
            yield torch.tensor([self.place["next"] - 1])
        self.place["next"] = 0


def shuffled(**options):
    generator = torch.Generator().manual_seed(1)
    return StatefulDataLoader(torch.arange(10), shuffle=True, generator=generator, **options)


LOADERS = {
    "counting": Counting,
    "torchdata": shuffled,
    "workers": lambda: shuffled(num_workers=2),
    "nodes": lambda: nodes.Loader(nodes.IterableWrapper(torch.arange(10).view(10, 1))),
}


@pytest.fixture(autouse=True)
def end_workers(monkeypatch):
    """If the garbage collector ended them, it would wait five seconds for each."""
    passes, begin = [], StatefulDataLoader._get_iterator
    monkeypatch.setattr(
        StatefulDataLoader, "_get_iterator", lambda it: passes.append(begin(it)) or passes[-1]
    )
    yield
    for it in passes:
        if it._num_workers:
            it._shutdown_workers()


@pytest.fixture
def model(make_table):
    return embank.torch.Embedding(make_table())


def numbers(batches):
    return [int(it) for it in batches]


@pytest.mark.parametrize("depth", [2, 8])
@pytest.mark.parametrize("kind", LOADERS)
def test_the_state_after_each_batch_and_after_the_end_resumes_as_the_loaders_own(model, kind, depth):
    def rest(state):
        (loader := LOADERS[kind]()).load_state_dict(state)
        return numbers(loader)

    def rests(batches):
        states = [deepcopy(batches.state_dict()) for _ in batches]
        return [rest(it) for it in (*states, batches.state_dict())]

    assert rests(prefetch(LOADERS[kind](), model, depth=depth)) == rests(LOADERS[kind]())


@pytest.mark.parametrize("is_after_the_loop", [False, True])
@pytest.mark.parametrize("saves_wrapper", [False, True])
@pytest.mark.parametrize("stop", [4, 9])
@pytest.mark.parametrize("kind", LOADERS)
def test_a_job_that_rolls_back_trains_each_batch_once(
    model, tmp_path, kind, stop, saves_wrapper, is_after_the_loop
):
    def train(stop):
        loader = LOADERS[kind]()
        state = {"model": model, "optimizer": optimizer}
        state["loader"] = prefetch(loader, model) if saves_wrapper else loader
        embank.torch.resume(tmp_path, state, tables="roll back")
        for ids in state["loader"] if saves_wrapper else prefetch(loader, model):
            optimizer.zero_grad()
            model(ids).sum().backward()
            optimizer.step()
            trained.append(int(ids))
            if len(trained) == stop:
                if not is_after_the_loop:
                    embank.torch.save(tmp_path, state)
                break
        if stop and is_after_the_loop:
            embank.torch.save(tmp_path, state)

    optimizer, trained = embank.torch.Optimizer(model), []
    train(stop)
    train(None)
    assert trained == numbers(LOADERS[kind]())


@pytest.mark.parametrize("kind", LOADERS)
def test_a_load_drops_what_was_read_ahead(model, kind):
    batches = prefetch(LOADERS[kind](), model, after_stop="continue")
    loop = iter(batches)
    next(loop)
    state = batches.state_dict()
    next(loop)
    batches.load_state_dict(state)
    assert numbers(batches) == numbers(LOADERS[kind]())[1:]


def test_so_does_a_resume_into_the_loader_itself(model, tmp_path):
    state = {"model": model, "loader": (loader := Counting())}
    batches = prefetch(loader, model, after_stop="continue")
    assert numbers(islice(batches, 2)) == [0, 1]
    embank.torch.save(tmp_path, state)
    assert numbers(islice(batches, 2)) == [2, 3]
    embank.torch.resume(tmp_path, state, tables="roll back")
    assert numbers(batches) == [*range(2, 10)]


def test_a_loader_that_was_moved_behind_the_wrappers_back_has_its_own_position(model):
    batches = prefetch(loader := Counting(), model, after_stop="continue")
    next(iter(batches))
    assert batches.state_dict() == {"next": 1}
    loader.load_state_dict({"next": 7})
    assert batches.state_dict() == {"next": 7}
    with pytest.raises(RuntimeError, match="has changed since"):
        iter(batches)


def test_a_state_dict_that_fails_troubles_only_a_program_that_asks_for_it(model):
    class Failing(Counting):
        def state_dict(self):
            raise NotImplementedError

    batches = prefetch(Failing(), model)
    next(loop := iter(batches))
    with pytest.raises(RuntimeError, match="NotImplementedError"):
        batches.state_dict()
    assert numbers(loop) == [*range(1, 10)]


def test_a_loader_without_a_position_is_given_none(model):
    for loader in [1], torch.utils.data.DataLoader([1]):
        assert not hasattr(prefetch(loader, model), "state_dict")
