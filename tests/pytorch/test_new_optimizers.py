"""A new optimizer starts with no state in PyTorch, and so do the rows under it."""

from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from copy import deepcopy
from functools import partial

import pytest
import torch
from ranks import on_ranks
from torch import nn

import embank
from embank.torch import Optimizer, RowsMismatch, accept_current_rows, convert, resume, revert, save

IDS = torch.arange(8)


def make(client=None, rule=embank.Adagrad(0.1), **options):  # noqa: B008
    torch.manual_seed(0)
    model = nn.Sequential(nn.Embedding(8, 4), nn.Linear(4, 1))
    return convert(model, client, optimizer=rule, **options) if client else model


def new_optimizer(model):
    dense = torch.optim.Adagrad(model.parameters(), 0.1)
    return dense if type(model[0]) is nn.Embedding else Optimizer(model, dense=dense)


def train(model, optimizer, steps=3):
    for _ in range(steps):
        optimizer.zero_grad()
        model(IDS).square().mean().backward()
        optimizer.step()
    return model(IDS).detach()


def train_and_go_back(model, optimizer):
    first = deepcopy(model.state_dict())
    train(model, optimizer)
    model.load_state_dict(first)
    return first


def assert_as_in_pytorch(client, script):
    torch.testing.assert_close(script(make(client)), script(make()))


@pytest.mark.parametrize("is_made_first", [False, True])
def test_a_new_optimizer_after_a_load_starts_afresh(client, is_made_first):
    def script(model):
        first = deepcopy(model.state_dict())
        train(model, new_optimizer(model))
        early = new_optimizer(model) if is_made_first else None
        model.load_state_dict(first)
        return train(model, early or new_optimizer(model))

    assert_as_in_pytorch(client, script)


@pytest.mark.parametrize("then", ["the new one", "the old one"])
def test_a_frozen_table_loses_its_state_only_once_it_is_trained(client, then):
    def script(model):
        train_and_go_back(model, old := new_optimizer(model))
        model[0].requires_grad_(False)
        train(model, new := new_optimizer(model))
        model[0].requires_grad_(True)
        return train(model, new if then == "the new one" else old)

    assert_as_in_pytorch(client, script)


@pytest.mark.parametrize("stages", [1, 2])
def test_a_state_from_before_the_first_step_takes_an_optimizer_back_there(client, stages):
    """As after a search for a rate. Accelerate has each optimizer load its own state too."""

    def script(model):
        for _ in range(stages):
            blank = deepcopy((optimizer := new_optimizer(model)).state_dict())
            for _ in range(2):
                optimizer.load_state_dict(deepcopy(blank))
                outputs = train(model, optimizer)
        return outputs

    assert_as_in_pytorch(client, script)


def test_a_program_that_opens_a_table_goes_on_with_its_state(client):
    def script(model, restart):
        model[1].requires_grad_(False)
        train(model, optimizer := new_optimizer(model))
        return train(*restart(model, optimizer))

    def restart(*_):
        (model := make(client, if_exists="keep"))[1].requires_grad_(False)
        return model, new_optimizer(model)

    torch.testing.assert_close(script(make(client), restart), script(make(), lambda *both: both))


def test_an_optimizer_whose_state_a_later_one_has_reset_moves_no_weight(client):
    train(model := make(client), first := new_optimizer(model))
    before = train(model, new_optimizer(model))
    with pytest.raises(RowsMismatch, match="a later optimizer has reset"):
        train(model, first)
    assert torch.equal(model(IDS), before)


def test_a_state_from_before_convert_is_not_dropped_in_silence(client):
    train(model := make(), dense := new_optimizer(model))
    convert(model, client, optimizer=embank.Adagrad(0.1))
    with pytest.warns(RuntimeWarning, match="from before convert"):
        train(model, Optimizer(model, dense=dense))


@pytest.mark.parametrize("way", ["replace", "revert", "resume"])
def test_the_ways_to_start_afresh_train_as_pytorch_does(client, tmp_path, way):
    save(tmp_path, {"model": (model := make(client))})
    train_and_go_back(model, new_optimizer(model))
    if way == "resume":
        resume(tmp_path, {"model": model}, tables="roll back")
    else:
        plain = revert(model) if way == "revert" else make()
        model = convert(plain, client, optimizer=embank.Adagrad(0.1), if_exists="replace")
    expected = train(plain := make(), new_optimizer(plain))
    torch.testing.assert_close(train(model, new_optimizer(model)), expected)


@pytest.mark.parametrize("way", ["same optimizer", "same dense", "accepted"])
def test_the_ways_to_go_on_train_as_pytorchs_old_optimizer_does(client, way):
    train_and_go_back(plain := make(), theirs := new_optimizer(plain))
    train_and_go_back(model := make(client), ours := new_optimizer(model))
    if way == "same dense":
        ours = Optimizer(model, dense=ours.dense)
    elif way == "accepted":
        state = ours.dense.state_dict()
        with accept_current_rows():
            ours = new_optimizer(model)
        ours.dense.load_state_dict(state)
    torch.testing.assert_close(train(model, ours), train(plain, theirs))


@pytest.mark.parametrize("case", ["no step", "same rows"])
def test_a_new_optimizer_starts_afresh_whatever_was_loaded(client, case):
    def script(model):
        if case != "no step":
            train(model, new_optimizer(model))
        factor = 1 if case == "same rows" else 2
        model.load_state_dict({key: it * factor for key, it in model.state_dict().items()})
        return train(model, new_optimizer(model))

    assert_as_in_pytorch(client, script)


def two_stages(model, has_gradient, is_accepted, **options):
    """Returns the rows after each stage has taken one step."""
    is_plain, optimizer = type(model[0]) is nn.Embedding, None
    for _ in range(2):
        if is_plain:
            optimizer = (is_accepted and optimizer) or torch.optim.Adagrad(model[0].parameters(), 0.1)
        else:
            with accept_current_rows() if is_accepted else nullcontext():
                optimizer = Optimizer(model, average=False, **options)
        optimizer.zero_grad()
        if has_gradient:
            model(IDS).sum().backward()
        optimizer.step()
        if not is_plain:
            optimizer.drain()
    if torch.distributed.is_initialized():
        torch.distributed.barrier()
    return model[0].weight.detach().clone()


def two_stages_on_the_last_rank(is_accepted, synchronous, table, rank):
    return two_stages(make(table.client), rank == 1, is_accepted, synchronous=synchronous)


@pytest.mark.parametrize("job", ["one host", "two hosts", "free-running", "accepted"])
def test_all_ranks_reset_the_state_or_none(client, tmp_path, job):
    script = partial(two_stages_on_the_last_rank, job == "accepted", job != "free-running")
    cache = embank.CacheConfig(wire="f32", shared=None if job == "one host" else False)
    with embank.connect(client.address, cache=cache) as own:
        for rows in on_ranks(2, script, own.table("unused", 1), tmp_path):
            torch.testing.assert_close(rows, two_stages(make(), True, job == "accepted"))


def test_so_do_the_trainers_of_a_declared_job(client):
    def host(number, model):
        with model[0].table.client.job("run", model[0].tables, host=number, hosts=2):
            return two_stages(model, number == 1, is_accepted=False)

    connect = partial(embank.connect, client.address, cache=embank.CacheConfig(wire="f32"))
    with connect() as first, connect() as second, ThreadPoolExecutor(2) as pool:
        found = list(pool.map(host, range(2), [make(it, if_exists="keep") for it in (first, second)]))
    torch.testing.assert_close(found, [two_stages(make(), True, is_accepted=False)] * 2)


def test_a_second_stage_starts_with_no_state(client):
    results = []
    for model in make(), make(client):
        train(model, new_optimizer(model))
        results.append(train(model, new_optimizer(model)))
    assert torch.allclose(*results, atol=1e-5), results


@pytest.mark.parametrize(("steps", "is_replaced"), [(1, False), (3, False), (3, True)])
def test_so_does_an_optimizer_whose_state_was_cleared(client, steps, is_replaced):
    def script(model):
        dense = torch.optim.Adam(model[1].parameters())
        is_plain, optimizer = type(model[0]) is nn.Embedding, None
        for _ in range(2):
            if is_plain:
                optimizer = torch.optim.Adagrad(model[0].parameters(), 0.1)
                optimizer.register_step_post_hook(lambda *_: (dense.step(), dense.zero_grad()))
            optimizer = optimizer or Optimizer(model, dense=dense)
            outputs = train(model, optimizer, steps)
            if is_replaced:
                (dense if is_plain else optimizer).state = defaultdict(dict)
            else:
                dense.state.clear()
        return outputs

    assert_as_in_pytorch(client, script)


def test_a_separate_dense_optimizer_whose_state_was_cleared_moves_no_weight(client):
    dense, sparse = torch.optim.Adam((model := make(client)).parameters()), Optimizer(model)
    dense.register_step_post_hook(lambda *_: sparse.step())
    before = train(model, dense, steps=1)
    dense.state.clear()
    with pytest.raises(RowsMismatch, match="cleared Adam"):
        train(model, dense)
    assert torch.equal(model(IDS), before)


def test_a_job_that_resumes_between_two_stages_goes_on_as_the_one_that_did_not_crash(client, tmp_path):
    train(model := make(client), first := new_optimizer(model))
    save(tmp_path, {"model": model, "optimizer": first})
    expected = train(model, new_optimizer(model))
    with embank.connect(client.address) as restarted:
        model = make(restarted, if_exists="keep")
        resume(tmp_path, {"model": model, "optimizer": new_optimizer(model)}, tables="roll back")
        torch.testing.assert_close(train(model, new_optimizer(model)), expected)


def folds(new_model, loads_first):
    pretrained = make().state_dict()
    for _ in range(2):
        model = new_model()
        optimizer = None if loads_first else new_optimizer(model)
        model.load_state_dict(pretrained)
        outputs = train(model, optimizer := optimizer or new_optimizer(model))
        getattr(optimizer, "drain", dict)()
    return outputs


def folds_on_one_table(loads_first, table, _rank):
    return folds(partial(make, table.client, if_exists="keep"), loads_first)


@pytest.mark.parametrize("ranks", [1, 2])
@pytest.mark.parametrize("loads_first", [False, True])
def test_a_new_model_that_loads_other_rows_starts_afresh(client, tmp_path, ranks, loads_first):
    for found in on_ranks(
        ranks, partial(folds_on_one_table, loads_first), client.table("unused", 1), tmp_path
    ):
        torch.testing.assert_close(found, folds(make, loads_first))


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("is_wrapped", [False, True])
def test_a_dense_optimizers_state_does_not_pass_for_the_rows(client, restarts, is_wrapped):
    def start(**options):
        dense = torch.optim.Adam((model := make(client, **options)).parameters())
        sparse = Optimizer(model, dense=dense if is_wrapped else None)
        if is_wrapped:
            sparse.state_dict, sparse.load_state_dict = dense.state_dict, dense.load_state_dict
            return model, sparse
        dense.register_step_post_hook(lambda *_: sparse.step())
        return model, dense

    expected = train(*(both := start()))
    states = deepcopy([it.state_dict() for it in both])
    train(*both)
    for it, state in zip(both := start(prefix="new.") if restarts else both, states, strict=True):
        it.load_state_dict(state)
    with pytest.raises(RowsMismatch, match="lacks the rows' Adagrad state"):
        train(*both)
    assert torch.equal(both[0](IDS), expected)
