"""A new model trains on an earlier run's rows only if its program has asked for them."""

import copy
import pickle
from contextlib import ExitStack, nullcontext

import pytest
import torch
from ranks import on_ranks
from torch import nn

import embank
from embank.torch import Optimizer, RowsMismatch, accept_current_rows, convert, replace_current_rows
from embank.torch.tensors._record import BankRecord

pytestmark = pytest.mark.filterwarnings("ignore:the table .* exists", "ignore:staleness may have hurt")

IDS = torch.arange(4)


def plain(device="cpu"):
    return nn.Sequential(nn.Embedding(4, 2, device=device), nn.Linear(2, 1))


def train(model, optimizer=None):
    optimizer = optimizer or Optimizer(model)
    model(IDS).sum().backward()
    optimizer.step()
    optimizer.drain()
    return model


def refused():
    return pytest.raises(RowsMismatch, match='if_exists="replace"')


@pytest.fixture
def start(client):
    def start(model=None, **options):
        own = stack.enter_context(embank.connect(client.address))
        return convert(model or plain(), own, optimizer=embank.Sgd(0.1), **options)

    with ExitStack() as stack:
        yield start


@pytest.mark.parametrize("device", ["cpu", "meta"])
@pytest.mark.parametrize("style", ["dense inside", "dense first", "in backward", "unfrozen"])
def test_the_first_step_raises_before_anything_moves(client, start, device, style):
    train(start(plain(device)))
    before, model = client.moments(["0"]), start(plain(device))
    dense = torch.optim.SGD(model.parameters(), 0.1)
    optimizer = Optimizer(
        model, dense=None if style == "dense first" else dense, in_backward=style == "in backward"
    )
    if style == "unfrozen":
        model[0].requires_grad_(False)
        train(model, optimizer).requires_grad_()
    bias = model[1].bias.clone()
    model.load_state_dict(model.state_dict())
    for _ in range(2):
        optimizer.zero_grad()
        model(IDS).sum().backward()
        with refused():
            (dense if style == "dense first" else optimizer).step()
    optimizer.drain()
    assert client.moments(["0"]) == before and torch.equal(bias, model[1].bias)


def test_so_does_a_save_from_which_a_restart_would_go_on(start, tmp_path):
    train(start())
    with refused():
        embank.torch.save(tmp_path, {"model": start()})
    assert not embank.saves(tmp_path)
    with refused():
        embank.torch.save_tables(start(), tmp_path)


@pytest.mark.parametrize("tables", ["roll back", "skip ahead", "keep going"])
def test_a_resume_asks_for_them(start, tmp_path, tables):
    embank.torch.save(tmp_path, {"model": train(start())})
    optimizer = Optimizer(model := start())
    embank.torch.resume(tmp_path, {"model": model}, tables=tables)
    train(model, optimizer)


@pytest.mark.parametrize("block", [nullcontext, accept_current_rows, replace_current_rows])
def test_so_does_a_load(start, block):
    state, model = copy.deepcopy(train(start()).state_dict()), start()
    with block():
        model.load_state_dict(state)
    train(model)


def test_so_does_a_load_before_the_conversion(start):
    (model := plain()).load_state_dict(copy.deepcopy(train(start()).state_dict()))
    train(start(model))


def test_so_does_the_clients_own_restore(client, start, tmp_path):
    train(start())
    client.checkpoint(tmp_path)
    client.restore(tmp_path, tables=["0"], overwrite=True)
    train(convert(plain(), client))


@pytest.mark.parametrize("if_exists", ["keep", "replace"])
def test_if_exists_decides(start, if_exists):
    train(start())
    train(start(if_exists=if_exists))


def test_workers_that_convert_before_any_step_may_all_train(start):
    for model in [start(), start()]:
        train(model)


@pytest.mark.parametrize("options", [{"term": 2}, {"hosts": 2, "synchronous": False}])
def test_so_may_a_host_that_joins_a_job_late(start, options):
    train(start())
    table = (model := start())[0].table
    with table.client.job("j", [table], **options):
        train(model)


def train_on_one_rank(other_table, rank):
    optimizer = Optimizer(model := convert(plain(), other_table.client))
    if rank:
        model(IDS).sum().backward()
    with refused():
        optimizer.step()


def test_all_ranks_raise_whichever_have_gradients(client, start, tmp_path):
    train(start())
    on_ranks(2, train_on_one_rank, client.table("other", 1), tmp_path)


def load_on_one_rank(other_table, rank):
    model = convert(plain(), other_table.client)
    if rank:
        model.load_state_dict(copy.deepcopy(model.state_dict()))
    train(model)


def test_one_ranks_load_counts_for_all(client, start, tmp_path):
    train(start())
    on_ranks(2, load_on_one_rank, client.table("other", 1), tmp_path)


def test_a_resume_asks_only_for_the_tables_of_its_save(start, tmp_path):
    train(start())
    embank.torch.save(tmp_path, {"model": start(nn.ModuleDict({"a": nn.Embedding(4, 2)}))})
    model = start(nn.ModuleDict({it: nn.Embedding(4, 2) for it in "a0"}))
    embank.torch.resume(tmp_path, {"model": model}, tables="roll back", strict=False)
    with refused():
        train(model["0"])


@pytest.mark.parametrize("tables", ["skip ahead", "keep going"])
def test_unless_it_asks_for_the_current_rows(start, tmp_path, tables):
    embank.torch.save(tmp_path, {"model": start(nn.ModuleDict({"a": nn.Embedding(4, 2)}))})
    weights = []
    for _ in range(2):
        model = start(nn.ModuleDict({it: nn.Embedding(4, 2) for it in "a0"}))
        embank.torch.resume(tmp_path, {"model": model}, tables=tables, strict=False)
        train(model["0"])
        weights.append(model["0"].table.read(range(4))[0])
    assert (weights[0] != weights[1]).any()


def test_a_pickle_of_an_earlier_release_has_no_marks():
    vars(record := BankRecord()).pop("of_earlier_run")
    assert not pickle.loads(pickle.dumps(record)).of_earlier_run
