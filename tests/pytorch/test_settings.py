"""What is set on an optimizer reaches the rows as it would a plain weight, or raises before they move."""

import copy
import pickle
from dataclasses import replace

import pytest
import torch
from torch import nn
from torch.optim.lr_scheduler import LambdaLR, OneCycleLR, StepLR
from twins import ROWS, assert_close, assert_same_weights, loss_of, random_ids, versions_of

import embank
from embank.torch import Optimizer, WeightError, convert

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")

LR, IDS = 0.1, torch.arange(ROWS)


def new_model():
    torch.manual_seed(0)
    return nn.Sequential(nn.Embedding(ROWS, 4), nn.Linear(4, 4), nn.Linear(4, 1))


@pytest.fixture
def model(client):
    return convert(new_model(), client, optimizer=embank.Sgd(LR))


def train(model, optimizer, *schedules, steps=3):
    for _ in range(steps):
        optimizer.zero_grad()
        loss_of(model(IDS)).backward()
        for it in optimizer, *schedules:
            it.step()


def with_a_rate_for_the_table(model, is_the_default):
    table, others = {"params": model[0].parameters()}, {"params": model[1:].parameters()}
    if is_the_default:
        return torch.optim.SGD([others | {"lr": LR}, table], LR / 10)
    return torch.optim.SGD([others, table | {"lr": LR / 10}], LR)


@pytest.mark.parametrize("is_scheduled", [False, True])
@pytest.mark.parametrize("is_the_default", [False, True])
def test_a_tables_own_rate_raises_until_the_rows_have_it(model, is_the_default, is_scheduled):
    def schedules(optimizer):
        return [StepLR(optimizer, 1, 0.5)] if is_scheduled else []

    optimizer = Optimizer(model, dense=with_a_rate_for_the_table(model, is_the_default))
    with pytest.raises(WeightError, match=r"rate of 0\.01, but the rows take theirs, 0\.1"):
        train(model, optimizer, *schedules(optimizer))
    assert set(versions_of(model[0].table)) == {1}

    optimizer = Optimizer(model, dense=with_a_rate_for_the_table(model, is_the_default))
    optimizer.param_groups[-1]["lr"] = LR / 10
    train(model, optimizer, *schedules(optimizer))
    plain = new_model()
    theirs = with_a_rate_for_the_table(plain, is_the_default)
    train(plain, theirs, *schedules(theirs))
    assert_same_weights(model, plain)


def test_a_head_with_its_own_rate_says_nothing_about_the_rows(model):
    groups = [{"params": model[:2].parameters()}, {"params": model[2].parameters(), "lr": 0.02}]
    optimizer = Optimizer(model, dense=torch.optim.Adam(groups))
    train(model, optimizer, StepLR(optimizer, 1))


@pytest.mark.parametrize("setting", [{"weight_decay": 0.1}, {"maximize": True}])
@pytest.mark.parametrize("in_backward", [False, True])
def test_a_setting_on_a_tables_group_that_its_rule_lacks_raises(model, setting, in_backward):
    optimizer = Optimizer(model, in_backward=in_backward)
    optimizer.param_groups[0].update(setting)
    with pytest.raises(WeightError, match="only the rate"):
        train(model, optimizer)
    assert set(versions_of(model[0].table)) == {1}


@pytest.mark.parametrize("through", ["the optimizer", "its dense one", "the list"])
def test_a_group_that_is_added_later_is_the_last_and_is_cleared(model, through):
    plain = new_model()
    for it in plain, model:
        dense = torch.optim.SGD(it[:2].parameters(), LR)
        optimizer, late = Optimizer(it, dense=dense) if it is model else dense, list(it[2].parameters())
        train(it, optimizer)
        if through == "the list":
            optimizer.param_groups.append(dense.defaults | {"params": late})
        else:
            (dense if through == "its dense one" else optimizer).add_param_group({"params": late})
        optimizer.param_groups[-1]["lr"] = LR / 10
        train(it, optimizer)
    assert_same_weights(model, plain)


def test_a_schedule_finds_its_groups_again_if_a_late_one_is_there_from_the_start(model):
    optimizer = Optimizer(model, dense=torch.optim.SGD(model[:2].parameters(), LR))
    optimizer.add_param_group({"params": model[2].parameters(), "lr": 0.007})
    saved = copy.deepcopy([it.state_dict() for it in (LambdaLR(optimizer, lambda _: 1), optimizer)])
    groups = [{"params": model[:2].parameters()}, {"params": model[2].parameters(), "lr": 0.007}]
    optimizer = Optimizer(model, dense=torch.optim.SGD(groups, LR))
    schedule = LambdaLR(optimizer, lambda _: 1)
    for it, state in zip((schedule, optimizer), saved, strict=True):
        it.load_state_dict(state)
    train(model, optimizer, schedule)
    assert [it["lr"] for it in optimizer.param_groups if "table" in it] == [LR]
    assert [it["lr"] for it in optimizer.dense.param_groups] == [LR, 0.007]


def test_a_tables_group_cannot_be_removed(model):
    optimizer = Optimizer(model)
    optimizer.param_groups.pop()
    with pytest.raises(ValueError, match="cannot be removed"):
        train(model, optimizer)
    train(model, optimizer)


@pytest.mark.parametrize("cache_bytes", [0, "64MiB"])
def test_adam_over_all_rows_is_pytorchs_for_gradients_as_small_as_eps(client, cache_bytes):
    with embank.connect(client.address, cache=embank.CacheConfig(cache_bytes)) as cached:
        plain, batches = new_model(), random_ids(8, 6)
        model = convert(new_model(), cached, optimizer=embank.Adam(0.01), step_all_rows=True)
        for it in plain, model:
            optimizer = torch.optim.Adam(it.parameters(), 0.01)
            optimizer = Optimizer(it, dense=optimizer) if it is model else optimizer
            for ids in batches:
                optimizer.zero_grad()
                (1e-5 * loss_of(it(ids))).backward()
                optimizer.step()
        assert_same_weights(model, plain)
    assert client.table("0", optimizer=embank.Adam(0.01)).optimizer.corrects_eps


@pytest.mark.parametrize("cache_bytes", [0, "64MiB"])
@pytest.mark.parametrize("betas", [(0.0, 0.0), (0.0, 1e-6), (0.0, 1e-3)])
@pytest.mark.parametrize("rule", [torch.optim.Adam, torch.optim.SparseAdam])
def test_adam_is_pytorchs_without_any_memory_of_earlier_gradients(client, rule, betas, cache_bytes):
    """`SparseAdam` then loses a gradient that is much smaller than the last, and `Adam` does not."""
    is_sparse = rule is torch.optim.SparseAdam
    plain = nn.Embedding.from_pretrained(torch.zeros(ROWS, 4), freeze=False, sparse=is_sparse)
    gradients = torch.randn(40, ROWS, 4) * 1e-4 ** torch.rand(40, ROWS, 4)
    with embank.connect(client.address, cache=embank.CacheConfig(cache_bytes)) as cached:
        options = {"optimizer": embank.Adam(0.01, betas), "step_all_rows": not is_sparse}
        model = convert(copy.deepcopy(plain), cached, **options)
        for it, optimizer in (plain, rule(plain.parameters(), 0.01, betas)), (model, Optimizer(model)):
            for gradient in gradients:
                optimizer.zero_grad()
                it(IDS).backward(gradient)
                optimizer.step()
        torch.testing.assert_close(model.state_dict(), plain.state_dict(), rtol=1e-4, atol=1e-5)


def test_a_table_that_exists_keeps_its_adam_and_says_so(client):
    convert(nn.Embedding(ROWS, 4, sparse=True), client, optimizer=(rule := embank.Adam()))
    with pytest.warns(RuntimeWarning, match="SparseAdam"):
        model = convert(nn.Embedding(ROWS, 4), client, optimizer=rule, if_exists="keep", step_all_rows=True)
    assert model.table.optimizer == rule
    with pytest.raises(embank.Error, match="corrects_eps"):
        client.table(model.table.name, optimizer=replace(rule, corrects_eps=True))


@pytest.mark.parametrize("has_dense", [False, True])
def test_adam_over_all_rows_refuses_a_schedule_of_its_betas_and_takes_one_of_its_rate(client, has_dense):
    plain, model = (
        new_model()[0],
        convert(new_model()[0], client, optimizer=embank.Adam(), step_all_rows=True),
    )
    optimizer = Optimizer(model, dense=torch.optim.Adam(model.parameters()) if has_dense else None)
    with pytest.raises(WeightError, match="cycle_momentum=False"):
        train(model, optimizer, OneCycleLR(optimizer, 0.01, 10))
    for it, optimizer in (model, Optimizer(model)), (plain, torch.optim.Adam(plain.parameters())):
        train(it, optimizer, OneCycleLR(optimizer, 0.01, 10, cycle_momentum=False))
    assert_close(model(IDS), plain.weight)


@pytest.mark.parametrize("set_to_none", [False, True])
def test_all_rows_step_on_a_gradient_of_zeros_but_not_on_none(client, set_to_none):
    plain = new_model()
    model = convert(new_model(), client, optimizer=embank.Sgd(LR, weight_decay=0.5), step_all_rows=True)
    for it in plain, model:
        optimizer = torch.optim.SGD(it.parameters(), LR, weight_decay=0.5)
        optimizer = Optimizer(it, dense=optimizer) if it is model else optimizer
        for uses_table in False, True, False, False, True:
            optimizer.zero_grad(set_to_none)
            loss_of(it(IDS) if uses_table else it[1:](torch.ones(4))).backward()
            optimizer.step()
    assert_same_weights(model, plain)


def test_an_optimizer_that_needs_a_closure_cannot_be_the_dense_one(model):
    with pytest.raises(TypeError, match=r"LBFGS.*dense_parameters"):
        Optimizer(model, dense=torch.optim.LBFGS(model.parameters()))


@pytest.mark.parametrize("duplicate", [copy.deepcopy, lambda it: pickle.loads(pickle.dumps(it))])
def test_a_copy_of_the_optimizer_has_its_state_and_says_why_it_cannot_step(model, duplicate):
    optimizer = Optimizer(model, dense=torch.optim.SGD(model.parameters(), LR))
    twin = duplicate(optimizer)
    with pytest.raises(WeightError, match="Make a new one"):
        twin.step()
    optimizer.load_state_dict(twin.state_dict())


def test_a_run_that_began_with_the_other_eps_rolls_back_to_it(client, tmp_path):
    model = convert(nn.Embedding(ROWS, 4, sparse=True), client, optimizer=(rule := embank.Adam()))
    embank.torch.save(tmp_path, {"model": model})
    model = convert(nn.Embedding(ROWS, 4), client, optimizer=rule, if_exists="replace", step_all_rows=True)
    embank.torch.resume(tmp_path, {"model": model}, tables="roll back")
    assert client.tables()[0].optimizer == rule
