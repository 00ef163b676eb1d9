"""However a run is resumed, its dense weights get the rows and the state that go with them, or an error."""

import copy
from functools import partial
from types import SimpleNamespace

import pytest
import torch
import torch.distributed as dist
from ranks import on_ranks
from torch import nn
from torch.distributed.checkpoint.state_dict import get_model_state_dict, set_model_state_dict
from torch.distributed.fsdp import fully_shard
from torch.nn.parallel import DistributedDataParallel

import embank
from embank.torch import (
    Optimizer,
    RowsMismatch,
    WeightError,
    accept_current_rows,
    convert,
    resume,
    save,
)
from embank.torch.ranks._ranks import Ranks
from harness import expire_all_rows

pytestmark = pytest.mark.filterwarnings("ignore:.*too large")

IDS = torch.arange(30)
SIZES = pytest.mark.parametrize("size", [{}, {"small_table_bytes": 0}], ids=["small", "large"])


def plain(seed=0):
    torch.manual_seed(seed)
    return nn.Sequential(nn.Embedding(len(IDS), 4), nn.Linear(4, 1))


def start(client, model=None, **options):
    options = {"optimizer": embank.Adagrad(0.1), "if_exists": "keep"} | options
    model = convert(model or plain(), client, **options)
    return model, Optimizer(model, dense=torch.optim.Adam(model.parameters(), 0.1))


def train(model, optimizer):
    for _ in range(3):
        optimizer.zero_grad()
        (model(IDS) - 1).square().mean().backward()
        optimizer.step()
    optimizer.drain()
    return outputs(model)


@torch.no_grad()
def outputs(model):
    return model(IDS).tolist()


def kept(stateful):
    return copy.deepcopy(stateful.state_dict())


@pytest.mark.parametrize("after_a_roll_back", [False, True])
@pytest.mark.parametrize("loader", ["itself", "another client"])
def test_keeping_going_refuses_rows_that_were_loaded_since(client, tmp_path, loader, after_a_roll_back):
    model, optimizer = start(client)
    early, expected, state = kept(model), train(model, optimizer), {"model": model}
    save(tmp_path, state)
    if after_a_roll_back:
        resume(tmp_path, state, tables="roll back")
    with embank.connect(client.address) as other, embank.torch.replace_current_rows():
        (model if loader == "itself" else start(other)[0]).load_state_dict(early)
    before = outputs(model)
    with pytest.raises(RowsMismatch, match="has set since"):
        resume(tmp_path, state, tables="keep going")
    assert outputs(model) == before
    with accept_current_rows():
        resume(tmp_path, state, tables="keep going")
    resume(tmp_path, state, tables="roll back")
    assert outputs(model) == expected


def test_keeping_going_minds_neither_earlier_loads_nor_one_that_changed_nothing(client, tmp_path):
    model, optimizer = start(client)
    model.load_state_dict(plain(seed=1).state_dict())
    save(tmp_path, state := {"model": model})
    for tables in "keep going", "roll back", "keep going":
        train(model, optimizer)
        model.load_state_dict(kept(model))
        assert resume(tmp_path, state, tables=tables) == {}


class Learner:
    def __init__(self, model):
        self.state_dict, self.load_state_dict = model.state_dict, model.load_state_dict


class AppState:
    """As in the tutorial of `torch.distributed.checkpoint`."""

    def __init__(self, model):
        self.model = model

    def state_dict(self):
        return get_model_state_dict(self.model)

    def load_state_dict(self, state):
        set_model_state_dict(self.model, state)


class Hiding(nn.Module):
    def __init__(self, model):
        super().__init__()
        self.hidden = [model]

    def get_extra_state(self):
        return self.hidden[0].state_dict()

    def set_extra_state(self, state):
        self.hidden[0].load_state_dict(state)


@SIZES
@pytest.mark.parametrize("holder", [Learner, AppState, Hiding])
def test_resume_rolls_back_a_model_inside_another_object(client, tmp_path, holder, size):
    first, (second, optimizer) = start(client)[0], start(client, prefix="second.", **size)
    expected = train(second, optimizer)
    save(tmp_path, state := {"first": first, "second": holder(second)})
    later = train(second, optimizer)
    resume(tmp_path, state, tables="roll back")
    assert outputs(second) == expected != later


def test_resume_rolls_back_a_model_that_shows_only_when_it_is_loaded(client, tmp_path):
    first, (second, optimizer) = start(client)[0], start(client, prefix="second.")
    expected = train(second, optimizer)
    save(tmp_path, state := {"first": first, "second": Learner(second)})
    train(second, optimizer)
    state["second"].state_dict = dict
    resume(tmp_path, state, tables="roll back")
    assert outputs(second) == expected


def resume_inside_an_object(folder, table, _rank):
    model, optimizer = start(table.client)
    model = DistributedDataParallel(model)
    expected = train(model, optimizer)
    save(folder, state := {"app": AppState(model), "optimizer": optimizer})
    later = train(model, optimizer)
    resume(folder, state, tables="roll back")
    return [outputs(model), train(model, optimizer)], [expected, later]


def test_ranks_resume_a_model_that_is_only_inside_another_object(client, tmp_path):
    run = partial(resume_inside_an_object, tmp_path / "run")
    for found, expected in on_ranks(2, run, client.table("unused", 1), tmp_path):
        assert found == expected


def restored_behind(client, model, optimizer, folder, tables=None):
    """Returns the state dict and the outputs of the moment that the cluster is back at."""
    expected, state = train(model, optimizer), kept(model)
    ranks = Ranks(None)
    ranks.on_first(lambda: client.checkpoint(folder) and None)
    train(model, optimizer)
    ranks.on_first(lambda: client.restore(folder, tables=tables, overwrite=True) and None)
    return state, expected


@pytest.mark.parametrize("tables", [None, ["0"]], ids=["all", "one"])
@pytest.mark.parametrize("by_module", [False, True])
def test_a_state_dict_loads_after_its_checkpoint_was_restored(client, tmp_path, tables, by_module):
    client.table("other", 1)
    model, optimizer = start(client)
    state, expected = restored_behind(client, model, optimizer, tmp_path, tables)
    (nn.Sequential(*model) if by_module else model).load_state_dict(state)
    assert outputs(model) == expected != train(model, optimizer)


def load_what_was_restored(folder, table, _rank):
    model, optimizer = start(table.client)
    state, expected = restored_behind(table.client, DistributedDataParallel(model), optimizer, folder)
    model.load_state_dict({key.removeprefix("module."): it for key, it in state.items()})
    return outputs(model) == expected != train(model, Optimizer(model, rows_state="keep"))


def test_ranks_load_a_state_dict_after_its_checkpoint_was_restored(client, tmp_path):
    assert all(
        on_ranks(2, partial(load_what_was_restored, tmp_path / "run"), client.table("unused", 1), tmp_path)
    )


def test_a_survivor_cannot_load_other_rows_over_restored_ones(client, tmp_path):
    model, optimizer = start(client)
    state, _ = restored_behind(client, model, optimizer, tmp_path)
    for attempt in partial(model.load_state_dict, plain(seed=1).state_dict()), partial(outputs, model):
        with pytest.raises((embank.HistoryChanged, embank.TableDropped)):
            attempt()
    assert client.table("0").read(IDS)[0].tolist() == state["0.weight"].tolist()


def train_and_restore(client, model, optimizer, tables, way):
    train(model, optimizer)
    if way == "restore_tables":
        return embank.torch.restore_tables(model, tables)
    client.restore(tables["url"], overwrite=True)
    if way == "reopen":
        model[0].table.reopen()


WAYS = pytest.mark.parametrize("way", ["Client.restore", "reopen", "restore_tables"])


@SIZES
@WAYS
@pytest.mark.parametrize("by_module", [False, True])
def test_a_state_dict_that_was_not_copied_follows_a_restore_and_loads_nothing(
    client, tmp_path, way, size, by_module
):
    model, optimizer = start(client, **size)
    expected, tables = train(model, optimizer), embank.torch.save_tables(model, tmp_path)
    uncopied, copied = model.state_dict(), kept(model)
    train_and_restore(client, model, optimizer, tables, way)
    before = client.moments(["0"]), model[1].weight.tolist()
    (nn.Sequential(*model) if by_module else model).load_state_dict(uncopied)
    assert (client.moments(["0"]), model[1].weight.tolist()) == before
    for state in copied, uncopied:
        model.load_state_dict(state)
        assert outputs(model) == expected


@SIZES
@WAYS
@pytest.mark.parametrize("dense", ["frozen", "copied"])
def test_it_loads_if_its_dense_weights_have_not_moved(client, tmp_path, way, size, dense):
    model, optimizer = start(client, **size)
    model[1].requires_grad_(dense != "frozen")
    expected, tables = train(model, optimizer), embank.torch.save_tables(model, tmp_path)
    state = model.state_dict()
    if dense == "copied":
        state |= {key: it.clone() for key, it in state.items() if key.startswith("1.")}
    train_and_restore(client, model, optimizer, tables, way)
    model.load_state_dict(state)
    if way == "Client.restore":  # Or any survivor of a roll-back could let itself in again.
        with pytest.raises(embank.HistoryChanged):
            outputs(model)
        model[0].table.reopen()
    assert outputs(model) == expected


@SIZES
def test_it_loads_if_it_was_filled_in_place_as_by_a_distributed_checkpoint(client, tmp_path, size):
    model, optimizer = start(client, **size)
    expected, tables = train(model, optimizer), embank.torch.save_tables(model, tmp_path)
    state, copied = model.state_dict(), kept(model)
    train_and_restore(client, model, optimizer, tables, "restore_tables")
    for key, it in state.items():
        it.detach().copy_(copied[key])
    model.load_state_dict(state)
    assert outputs(model) == expected


def average_after_loading_unequally_often(table, rank):
    model, state = convert(plain(), table.client), plain(seed=1).state_dict()
    if rank == 0:
        model.load_state_dict(state)
    for turn in range(2):
        dist.barrier()
        if rank == turn:
            model.load_state_dict(state)
    for parameter in embank.torch.dense_parameters(model):
        dist.all_reduce(parameter.data)
        parameter.data /= 2
    with pytest.raises(WeightError, match="dense_parameters"):
        dist.all_reduce(model[0].weight.data)
    return outputs(model)


def test_ranks_may_average_equal_models_that_they_have_loaded_unequally_often(client, tmp_path):
    found = on_ranks(2, average_after_loading_unequally_often, client.table("unused", 1), tmp_path)
    assert found == [outputs(plain(seed=1))] * 2


def mix_after_unequal_steps(way, table, rank):
    model = convert(plain(), table.client, optimizer=embank.Sgd(1.0))
    optimizer = Optimizer(model, synchronous=False)
    for _ in range(1 + rank):
        optimizer.step()
    optimizer.drain()
    for parameter in model.parameters() if way == "by hand" else ():
        dist.broadcast(parameter.data, 0)
    if way != "by hand":
        (DistributedDataParallel if way == "DDP" else fully_shard)(model)
    return bool(refusal(WeightError, lambda: outputs(model)))


@pytest.mark.parametrize("way", ["by hand", "DDP", "FSDP2"])
def test_ranks_that_ran_free_may_share_their_parameters(client, tmp_path, way):
    raised = on_ranks(2, partial(mix_after_unequal_steps, way), client.table("unused", 1), tmp_path)
    assert not any(raised), "a WeightError for a write"


def padded(client, device="cpu"):
    model = nn.Sequential(nn.Embedding(len(IDS), 4, padding_idx=1, device=device))
    return convert(model, client, optimizer=embank.Sgd(1.0), if_exists="keep")


@pytest.mark.parametrize("device", ["cpu", "meta"])
def test_padding_that_another_process_has_loaded_is_looked_up(client, device):
    model, rows = padded(client, device), torch.rand(len(IDS), 4)
    assert outputs(model)[1] == [0] * 4
    with embank.connect(client.address) as other:
        padded(other, device).load_state_dict({"0.weight": rows})
    assert outputs(model) == rows.tolist()


@pytest.mark.parametrize("small_table_bytes", [0, 1 << 20])
def test_padding_that_expires_under_an_evaluator_stays_zero(client, small_table_bytes):
    model = nn.Sequential(nn.Embedding(len(IDS), 4, padding_idx=1))
    convert(model, client, optimizer=embank.Sgd(1.0), small_table_bytes=small_table_bytes)
    assert outputs(model)[1] == [0] * 4
    client.table("0", retention=embank.Retention(ttl=1))
    expire_all_rows(client, "0")
    assert outputs(model)[1] == [0] * 4


@pytest.mark.parametrize("is_compiled", [False, True])
def test_a_reopened_table_trains_on_with_the_padding_that_was_loaded(client, is_compiled):
    model, rows = padded(client), torch.ones(len(IDS), 4)
    optimizer, forward = Optimizer(model), torch.compile(model, backend="aot_eager") if is_compiled else model
    train(forward, optimizer)
    with embank.connect(client.address) as other, embank.torch.replace_current_rows():
        padded(other).load_state_dict({"0.weight": rows})
    model[0].table.reopen()
    optimizer.zero_grad()
    (found := forward(IDS)).sum().backward()
    optimizer.step()
    assert torch.equal(found, rows) and outputs(model)[:2] == [[0] * 4, [1] * 4]


def test_a_resume_that_finds_no_save_asks_no_object_for_its_state(client, tmp_path):
    untouched = SimpleNamespace(state_dict=pytest.fail, load_state_dict=pytest.fail)
    assert resume(tmp_path, {"model": start(client)[0], "other": untouched}, tables="roll back") is None


def test_an_object_that_loads_only_the_keys_it_has_cannot_keep_going_on_other_rows(client, tmp_path):
    def trainer_of(model):
        def load(saved):
            own = model.state_dict()
            model.load_state_dict(own | {key: it for key, it in saved.items() if key in own})

        return SimpleNamespace(state_dict=model.state_dict, load_state_dict=load)

    model, optimizer = start(client)
    train(model, optimizer)
    save(tmp_path, {"trainer": trainer_of(model)})
    with embank.local() as other, pytest.raises(RowsMismatch):
        resume(tmp_path, {"trainer": trainer_of(start(other)[0])}, tables="keep going")


def test_a_state_dict_that_an_object_takes_while_it_keeps_going_has_the_rows(client, tmp_path):
    (model, optimizer), best = start(client), {}
    stopper = SimpleNamespace(state_dict=dict, load_state_dict=lambda _: best.update(kept(model)))
    expected = train(model, optimizer)
    save(tmp_path, state := {"model": AppState(model), "stopper": stopper})
    resume(tmp_path, state, tables="keep going")
    train(model, optimizer)
    error = refusal(RowsMismatch, lambda: model.load_state_dict(best))
    assert not error, error
    assert outputs(model) == expected


def test_resume_leaves_the_rows_of_an_object_that_it_cannot_load(client, tmp_path):
    first, (second, optimizer) = start(client)[0], start(client, prefix="second.")
    save(tmp_path, state := {"first": first, "second": SimpleNamespace(state_dict=second.state_dict)})
    later = train(second, optimizer)
    resume(tmp_path, state, tables="roll back")
    assert outputs(second) == later


def refusal(error, call):
    try:
        call()
    except error as raised:
        return raised
    return None


def test_a_state_dict_that_an_object_takes_while_it_is_rolled_back_has_the_rows(client, tmp_path):
    (model, optimizer), best = start(client), {}
    stopper = SimpleNamespace(state_dict=dict, load_state_dict=lambda _: best.update(kept(model)))
    expected = train(model, optimizer)
    save(tmp_path, state := {"model": model, "stopper": stopper})
    train(model, optimizer)
    resume(tmp_path, state, tables="roll back")
    train(model, optimizer)
    error = refusal(RowsMismatch, lambda: model.load_state_dict(best))
    assert not error, error
    assert outputs(model) == expected


@pytest.mark.parametrize("tables", ["keep going", "roll back"])
def test_an_object_may_load_its_optimizer_after_resume_has_returned(client, tmp_path, tables):
    (model, optimizer), later = start(client), {}
    model.load_state_dict(plain(seed=1).state_dict())
    trainer = SimpleNamespace(state_dict=optimizer.state_dict, load_state_dict=later.update)
    train(model, optimizer)
    save(tmp_path, state := {"model": model, "trainer": trainer})
    train(model, optimizer)
    resume(tmp_path, state, tables=tables)
    optimizer.load_state_dict(later)
    train(model, optimizer)


@pytest.mark.parametrize("tables", ["keep going", "roll back"])
def test_but_not_the_optimizer_of_another_save(client, tmp_path, tables):
    model, optimizer = start(client)
    for name in "early", "late":
        train(model, optimizer)
        save(tmp_path / name, {"model": model, "optimizer": optimizer})
    resume(tmp_path / "late", {"model": model}, tables=tables)
    optimizer.load_state_dict(torch.load(tmp_path / "early/save-000001.pt")["stateful"]["optimizer"])
    with pytest.raises(RowsMismatch, match="Adagrad state"):
        train(model, optimizer)


def two_models(client):
    """With one optimizer, which has no dense weights."""
    first, second = (start(client, prefix=it)[0] for it in ("first.", "second."))
    both = nn.Sequential(first)
    both.second, both.forward = second, lambda ids: first(ids) + second(ids)
    return both, first, second, Optimizer(both)


@pytest.mark.parametrize("is_saved", [False, True])
def test_an_optimizer_that_was_rolled_back_without_a_model_does_not_step_its_rows(client, tmp_path, is_saved):
    both, first, second, optimizer = two_models(client)
    train(both, optimizer)
    state = {"first": first, "optimizer": optimizer}
    save(tmp_path, state | ({"second": second} if is_saved else {}))
    train(both, optimizer)
    resume(tmp_path, state, tables="roll back")
    before = outputs(both)
    with pytest.raises(RowsMismatch, match="model in `state`"):
        train(both, optimizer)
    assert outputs(both) == before
    resume(tmp_path, state, tables="keep going")
    train(both, optimizer)
    with accept_current_rows():
        resume(tmp_path, state, tables="roll back")
    train(both, optimizer)


@pytest.mark.parametrize("order", ["ab", "ba"])
@pytest.mark.parametrize("tables", ["roll back", "keep going"])
def test_that_model_may_have_a_save_of_its_own(client, tmp_path, order, tables):
    both, first, second, optimizer = two_models(client)
    train(both, optimizer)
    states = {"a": {"first": first, "optimizer": optimizer}, "b": {"second": second}}
    for name in order:
        save(tmp_path / name, states[name])
    expected = train(both, optimizer)
    for names in "ab", "ba":
        for name in names:
            resume(tmp_path / name, states[name], tables=tables)
        assert (train(both, optimizer) == expected) == (tables == "roll back")


def test_or_be_frozen_and_left_out_on_a_new_cluster_too(client, tmp_path):
    both, first, second, optimizer = two_models(client)
    second.requires_grad_(False)
    train(both, optimizer)
    save(tmp_path, {"first": first, "optimizer": optimizer})
    expected = train(both, optimizer)
    with embank.local() as other:
        both, first, second, optimizer = two_models(other)
        second.requires_grad_(False)
        resume(tmp_path, {"first": first, "optimizer": optimizer}, tables="roll back")
        torch.testing.assert_close(train(both, optimizer), expected, atol=0.01, rtol=0)
        second.requires_grad_(True)
        train(both, optimizer)


def roll_back_without_a_model(folder, table, _rank):
    both, first, _, optimizer = two_models(table.client)
    train(both, optimizer)
    save(folder, state := {"first": first, "optimizer": optimizer})
    train(both, optimizer)
    resume(folder, state, tables="roll back")
    return bool(refusal(RowsMismatch, lambda: train(both, optimizer)))


def test_every_rank_refuses_that_step(client, tmp_path):
    run = partial(roll_back_without_a_model, tmp_path / "run")
    assert on_ranks(2, run, client.table("unused", 1), tmp_path) == [True, True]


def teacher_on(client, seed=1):
    """Its table has the name of the other model's."""
    return convert(plain(seed), client, optimizer=embank.Adagrad(0.1), if_exists="keep")


@pytest.mark.parametrize("tables", ["roll back", "keep going"])
def test_an_object_may_hold_a_teacher_of_another_cluster(client, tmp_path, tables):
    model, optimizer = start(client)
    saved = train(model, optimizer)
    for is_first in True, False:  # The second time its cluster is a new one.
        with embank.local() as other:
            taught = outputs(teacher := teacher_on(other))
            state = {"teacher": Learner(teacher), "model": model}
            if is_first:
                save(tmp_path, state)
            train(model, optimizer)
            resume(tmp_path, state, tables=tables)
            assert outputs(teacher) == taught
            assert (outputs(model) == saved) == (tables == "roll back")


def test_such_a_teacher_is_neither_rolled_back_nor_paired_with_other_rows(client, tmp_path):
    model, optimizer = start(client)
    with embank.local() as other:
        teacher = teacher_on(other)
        save(tmp_path, state := {"model": model, "teacher": Learner(teacher)})
        later, taught = train(model, optimizer), outputs(teacher)
        with pytest.raises(RowsMismatch, match="the save lacks the rows"):
            resume(tmp_path, {"teacher": state["teacher"]}, tables="roll back")
        assert outputs(teacher) == taught
        teacher.load_state_dict(plain(seed=2).state_dict())
        for tables in "roll back", "keep going":
            with pytest.raises(RowsMismatch):
                resume(tmp_path, dict(reversed(state.items())), tables=tables)
        assert outputs(model) == later


def test_a_model_that_trains_on_another_cluster_is_not_left_out_of_a_save(client, tmp_path):
    with embank.local() as other:
        state = {"teacher": teacher_on(other), "student": Learner(start(client)[0])}
        with pytest.raises(ValueError, match="one cluster"):
            save(tmp_path, state)


def steps_ahead_after_seven(shared, folder, table, _rank):
    with embank.connect(table.client.address, cache=embank.CacheConfig(shared=shared)) as own:
        model, optimizer = start(own)
        save(folder, state := {"model": model, "optimizer": optimizer})
        for step in range(7):
            optimizer.zero_grad()
            model(IDS).sum().backward()
            optimizer.step()
            if step % 3 == 1:
                optimizer.drain()  # Its empty steps use no data.
        optimizer.drain()
        return [
            resume(folder, state, tables=it).steps_ahead for it in ("keep going", "roll back", "keep going")
        ]


@pytest.mark.parametrize(
    ("ranks", "shared"), [(1, None), (2, None), (2, False)], ids=["alone", "one host", "two hosts"]
)
def test_resume_tells_how_many_steps_the_rows_are_ahead(client, tmp_path, ranks, shared):
    job = partial(steps_ahead_after_seven, shared, tmp_path / "run")
    assert on_ranks(ranks, job, client.table("unused", 1), tmp_path) == [[7, 0, 0]] * ranks
