"""A loader's saved position is that of the last batch that the loop has had, however far `prefetch` is."""

import gc
from copy import deepcopy
from itertools import islice

import pytest
import torch
from torch.utils.data import DataLoader
from torchdata import nodes
from torchdata.stateful_dataloader import StatefulDataLoader
from tqdm import tqdm

import embank.torch
from embank.torch import prefetch
from embank.torch.prefetching._read_ahead import _BY_LOADER, ReadAhead
from embank.torch.prefetching._tally import Program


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


class Scheduled(Counting):
    """Its state also has entries that the program changes, and that taking a batch does not."""

    steps = 0

    def state_dict(self):
        return {"place": dict(self.place), "steps": self.steps, "random": torch.get_rng_state()}


@pytest.mark.parametrize("after_stop", [None, "restart"])
def test_what_the_program_changes_in_a_state_is_saved_as_it_is_now(model, after_stop):
    def states(wrap):
        found, batches = [], wrap(loader := Scheduled())
        torch.manual_seed(0)
        for _ in islice(batches, 5):
            loader.steps += 1
            torch.rand(1)
            found.append(batches.state_dict())
        torch.rand(1)
        return [it | {"random": it["random"].tolist()} for it in (*found, batches.state_dict())]

    assert states(lambda it: prefetch(it, model, after_stop=after_stop)) == states(lambda it: it)


def test_a_state_that_has_changed_in_part_since_the_loop_is_refused(model):
    class Random(Scheduled):
        def __iter__(self):
            return (it + torch.rand(1) for it in super().__iter__())

    batches = prefetch(Random(), model)
    for _ in islice(batches, 3):
        torch.rand(1)
        state = batches.state_dict()
    assert state["place"] == {"next": 3}
    with pytest.raises(RuntimeError, match="Save inside the loop"):
        batches.state_dict()


@pytest.mark.parametrize("steps", [2, 9])
def test_a_load_into_the_loader_itself_inside_the_loop_gives_no_old_batch(model, steps):
    loop = iter(batches := prefetch(loader := Counting(), model))
    assert numbers(islice(loop, steps)) == [*range(steps)]
    loader.load_state_dict({"next": 7})
    assert batches.state_dict() == {"next": 7}
    with pytest.raises(RuntimeError, match="load_state_dict"):
        next(loop)
    batches.load_state_dict({"next": 7})
    assert numbers(loop if steps == 2 else batches) == [7, 8, 9]


@pytest.mark.parametrize("steps", [3, 9])
@pytest.mark.parametrize("action", ["load", "another pass"])
def test_a_pass_that_ignores_what_is_done_to_its_loader_goes_on(model, action, steps):
    def epoch(wrap):
        found, loader, state = [], shuffled(), shuffled().state_dict()
        for batch in wrap(loader):
            found.append(int(batch))
            if len(found) == steps:
                loader.load_state_dict(state) if action == "load" else found.extend(numbers(loader))
        return found

    assert epoch(lambda it: prefetch(it, model)) == epoch(lambda it: it)


@pytest.fixture
def no_earlier_loops():
    """Other tests leave loops that are ahead."""
    gc.collect()
    for it in list(_BY_LOADER.values()):
        it.is_beyond_loop = False
    ReadAhead.has_lost_track = False
    yield
    gc.collect()
    ReadAhead.has_lost_track = False


class Parsed(torch.utils.data.IterableDataset):
    def __init__(self, open_source):
        self.open_source = open_source

    def __iter__(self):
        return iter(self.open_source())


class Wrapping:
    def __init__(self, source):
        self.sources, self.state_dict = {"only": source}, dict

    def __iter__(self):
        return iter(self.sources["only"])


HIDING = {
    "data set": lambda it: DataLoader(Parsed(lambda: it), batch_size=None),
    "stateful loader": Wrapping,
    "iter": iter,
    "islice": lambda it: islice(it, 9),
    "tqdm": lambda it: tqdm(it, disable=True),
    "generator": lambda it: (batch for batch in it),
    "sampler": lambda it: DataLoader(torch.arange(10), batch_sampler=it),
}


@pytest.mark.usefixtures("no_earlier_loops")
@pytest.mark.parametrize("kind", ["counting", "torchdata"])
@pytest.mark.parametrize("hide", HIDING)
def test_a_loader_that_prefetch_reads_through_something_else_is_not_saved_ahead(model, tmp_path, kind, hide):
    state = {"model": model, "loader": (loader := LOADERS[kind]())}
    loop = iter(prefetch(HIDING[hide](loader), model))
    next(loop)
    with pytest.raises(RuntimeError, match=r"'loader'.*may be ahead"):
        embank.torch.save(tmp_path, state)
    assert not embank.saves(tmp_path)
    embank.torch.save(tmp_path, state | {"loader": prefetch(LOADERS[kind](), model)})
    numbers(loop)
    embank.torch.save(tmp_path, state)


@pytest.mark.usefixtures("no_earlier_loops")
@pytest.mark.parametrize("hide", ["islice", "tqdm", "generator"])
def test_nor_is_it_after_a_break(model, tmp_path, hide):
    loader = Counting()
    next(iter(prefetch(HIDING[hide](loader), model)))
    gc.collect()
    with pytest.raises(RuntimeError, match="may be ahead"):
        embank.torch.save(tmp_path, {"model": model, "loader": loader})


@pytest.mark.usefixtures("no_earlier_loops")
def test_a_loader_that_prefetch_cannot_be_reading_is_saved(model, tmp_path):
    for batches in [*range(9)], DataLoader(range(9)), Counting():
        next(loop := iter(prefetch(batches, model)))
        embank.torch.save(tmp_path, {"model": model, "loader": shuffled()})
        assert numbers(loop)[0] == 1


@pytest.mark.usefixtures("no_earlier_loops")
def test_so_is_one_that_only_a_trainer_links_to_the_data_set(model, tmp_path):
    class Trainer:
        def __init__(self):
            self.heldout = shuffled()

        def records(self):
            return range(9)

    trainer, holder = Trainer(), Parsed(lambda: range(9))
    holder.owner = {"heldout": trainer.heldout, "optimizer": embank.torch.Optimizer(model)}
    for data_set in Parsed(trainer.records), holder:
        next(loop := iter(prefetch(DataLoader(data_set), model)))
        embank.torch.save(tmp_path, {"model": model, "heldout": trainer.heldout})
        assert numbers(loop)[0] == 1


def test_a_data_loader_with_its_own_loop_is_not_taken_to_restart(model):
    class Repeating(DataLoader):
        """It keeps one pass for all epochs, to spare the start of its workers."""

        batches = None

        def __iter__(self):
            self.batches = self.batches or super().__iter__()
            return (next(self.batches) for _ in range(5))

    loader = Repeating(range(20))
    assert numbers(islice(prefetch(loader, model), 2)) == [0, 1]
    with pytest.raises(RuntimeError, match="after_stop"):
        iter(prefetch(loader, model))
    assert numbers(islice(prefetch(loader, model, after_stop="continue"), 3)) == [2, 3, 4]


@pytest.mark.parametrize("after_stop", [None, "continue"])
def test_two_loops_over_one_iterator_take_turns(model, after_stop):
    batches = prefetch(iter(range(6)), model, after_stop=after_stop)
    assert [*zip(batches, batches, strict=False)] == [(0, 1), (2, 3), (4, 5)]


def train_on(model, optimizer, batches):
    """Returns the batches' numbers."""
    seen = []
    for batch in batches:
        model(batch).sum().backward()
        optimizer.step()
        optimizer.zero_grad()
        seen.append(int(batch))
    return seen


@pytest.mark.parametrize("depth", [0, 2, 8])
@pytest.mark.parametrize("lost", [3, 7, 9])
@pytest.mark.parametrize("kind", LOADERS)
def test_a_resumed_prefetch_passes_over_the_batches_that_the_rows_have_seen(
    model, tmp_path, kind, lost, depth
):
    def start():
        batches = prefetch(LOADERS[kind](), model, depth=depth)
        return batches, {"model": model, "batches": batches}

    def epochs(batches, count):
        return (it for _ in range(count) for it in batches)

    optimizer, (batches, state) = embank.torch.Optimizer(model), start()
    stream = epochs(batches, 2)
    train_on(model, optimizer, islice(stream, 3))
    optimizer.drain()  # A step that is still on its way would count as one after the save.
    embank.torch.save(tmp_path, state, tables=False)
    (plain := LOADERS[kind]()).load_state_dict(deepcopy(batches.state_dict()))
    train_on(model, optimizer, islice(stream, lost))

    batches, state = start()
    assert embank.torch.resume(tmp_path, state, tables="keep going", skips=["batches"]).steps_ahead == lost
    embank.torch.save(tmp_path, state, tables=False)  # Before any loop has skipped them.
    batches, state = start()
    assert embank.torch.resume(tmp_path, state, tables="skip ahead", skips=["batches"]).steps_ahead == 0
    assert numbers(epochs(batches, 2)) == numbers(epochs(plain, 2))[lost:]


@pytest.mark.usefixtures("no_earlier_loops")
def test_what_is_skipped_goes_by_the_batches_of_a_step_and_a_bare_loader_skips_nothing(model, tmp_path):
    optimizer, bare = embank.torch.Optimizer(model), Counting()
    state = {"model": model, "batches": prefetch(Counting(), model, batches_per_step=2), "bare": bare}
    embank.torch.save(tmp_path, state)
    train_on(model, optimizer, torch.arange(2).view(2, 1))
    ahead = embank.torch.resume(tmp_path, state, tables="skip ahead", skips=["batches"]).steps_ahead
    assert ahead >= 2 and numbers(prefetch(bare, model)) == [*range(10)]
    assert numbers(it for _ in range(20) for it in state["batches"]) == ([*range(10)] * 20)[2 * ahead :]
    embank.torch.resume(tmp_path, state, tables="skip ahead")  # It also skips unasked.
    assert numbers(it for _ in range(20) for it in state["batches"]) == ([*range(10)] * 20)[2 * ahead :]

    embank.torch.resume(tmp_path, state, tables="skip ahead")
    embank.torch.resume(tmp_path, state, tables="roll back")
    assert numbers(state["batches"]) == [*range(10)]


def test_a_program_that_skips_by_hand_does_not_skip_twice(model, tmp_path):
    batches = prefetch(Counting(), model)
    optimizer, state = embank.torch.Optimizer(model), {"model": model, "batches": batches}
    embank.torch.save(tmp_path, state)
    train_on(model, optimizer, torch.arange(2).view(2, 1))
    saved = embank.torch.resume(tmp_path, state, tables="keep going")
    with pytest.raises(ValueError, match="skips="):
        islice(batches, saved.steps_ahead, None)
    assert numbers(batches) == [*range(2, 10)]

    saved = embank.torch.resume(tmp_path, state, tables="keep going", skips=[])
    assert numbers(islice(batches, saved.steps_ahead, None)) == [*range(2, 10)]
    assert embank.torch.resume(tmp_path, state, tables="roll back").steps_ahead == 0


def test_only_the_loader_that_is_trained_on_skips(model, tmp_path):
    state = {"model": model, "batches": prefetch(Counting(), model), "heldout": prefetch(Counting(), model)}
    optimizer = embank.torch.Optimizer(model)
    embank.torch.save(tmp_path, state)
    train_on(model, optimizer, torch.arange(2).view(2, 1))
    for skips in None, ["model"], ["batch"], "batches":
        with pytest.raises(ValueError, match="skips"):
            embank.torch.resume(tmp_path, state, tables="keep going", skips=skips)
    embank.torch.resume(tmp_path, state, tables="keep going", skips=["batches"])
    assert (numbers(state["batches"]), numbers(state["heldout"])) == ([*range(2, 10)], [*range(10)])


def test_another_number_of_ranks_skips_only_if_asked(model, tmp_path, monkeypatch):
    optimizer, state = embank.torch.Optimizer(model), {"model": model, "batches": prefetch(Counting(), model)}
    embank.torch.save(tmp_path, state)
    count = Program.count_step
    monkeypatch.setattr(Program, "count_step", lambda self, names, _, seat: count(self, names, 2, seat))
    train_on(model, optimizer, torch.arange(2).view(2, 1))
    monkeypatch.setattr(torch, "load", lambda *args, load=torch.load, **it: load(*args, **it) | {"ranks": 2})
    with pytest.raises(ValueError, match="2 ranks"):
        embank.torch.resume(tmp_path, state, tables="keep going")
    embank.torch.resume(tmp_path, state, tables="keep going", skips=["batches"])
    assert numbers(state["batches"]) == [*range(4, 10)]
