"""A small converted table's rows are in its model's state dict, and loading that puts them back."""

import copy
import io
import warnings
from functools import partial

import pytest
import torch
from ranks import on_ranks
from torch import nn
from torch.nn.parallel import DistributedDataParallel

import embank
import embank.torch
from embank.torch import Optimizer, convert
from harness import wait_until

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")

ROWS, ADAGRAD = 30, embank.Adagrad(0.1, eps=1e-3)
IDS = torch.arange(ROWS)


class Model(nn.Module):
    def __init__(self, seed=0):
        super().__init__()
        torch.manual_seed(seed)
        self.users, self.items = nn.Embedding(ROWS, 4, padding_idx=0), nn.EmbeddingBag(ROWS, 4)
        self.history, self.top = nn.Embedding(ROWS, 4), nn.Linear(4, 1)
        self.history.weight = self.items.weight

    def forward(self, ids):
        return self.top(self.users(ids[:, 0]) * self.items(ids[:, 1:]) + self.history(ids[:, 1]))


def batch(step):
    return torch.randint(ROWS, (24, 3), generator=torch.Generator().manual_seed(step))


def optimizer_of(model, is_converted=True):
    dense = torch.optim.Adagrad(model.parameters(), ADAGRAD.lr, eps=ADAGRAD.eps)
    return Optimizer(model, dense=dense) if is_converted else dense


def train(model, optimizer, steps, rank=0, ranks=1):
    for step in steps:
        optimizer.zero_grad()
        (model(batch(step)[rank::ranks]) - 1).square().mean().backward()
        optimizer.step()


def go_back_to_the_best(model, optimizer, rank=0, ranks=1):
    """Returns the best state, the state after going back to it, and that after training on."""
    train(model, optimizer, range(6), rank, ranks)
    best = copy.deepcopy(model.state_dict())
    train(model, optimizer, range(6, 12), rank, ranks)
    model.load_state_dict(best)
    loaded = copy.deepcopy(model.state_dict())
    train(model, optimizer, range(12, 18), rank, ranks)
    return best, loaded, model.state_dict()


def plain_states():
    plain = Model()
    return go_back_to_the_best(plain, optimizer_of(plain, is_converted=False))


@pytest.fixture
def model(client):
    with embank.connect(client.address) as cached:
        yield convert(Model(), cached, optimizer=ADAGRAD)


def test_a_model_goes_back_to_its_best_state_and_trains_on_as_the_original_does(model):
    found = go_back_to_the_best(model, optimizer_of(model))
    assert list(found[0]) == list(Model().state_dict())
    torch.testing.assert_close(found, plain_states())


def test_the_saved_state_loads_into_the_unconverted_model_and_the_other_way_round(model):
    train(model, optimizer_of(model), range(5))
    torch.save(model.state_dict(), file := io.BytesIO())
    plain = Model(seed=1)
    plain.load_state_dict(torch.load(io.BytesIO(file.getvalue()), weights_only=True))
    torch.testing.assert_close(model(batch(9)), plain(batch(9)))

    plain = Model(seed=2)
    nn.init.ones_(plain.users.weight[0].detach())  # The padding's row, which was zero.
    model.load_state_dict(plain.state_dict())
    ids = torch.stack([IDS] * 3, dim=1)
    torch.testing.assert_close(model(ids), plain(ids))


def test_versions_rise_for_the_rows_that_change_and_for_no_others(model):
    state, [table] = model.state_dict(), model.users.tables
    before = table.read(IDS)[1]
    state["users.weight"][7] += 1
    model.load_state_dict(state)
    assert (table.read(IDS)[1] - before).tolist() == (IDS == 7).tolist()


def test_loading_its_own_state_does_not_round_the_rows_of_a_model_in_half_precision(model):
    before = model.users.tables[0].read(IDS)[0]
    model.bfloat16().load_state_dict(model.state_dict())
    assert (model.users.tables[0].read(IDS)[0] == before).all()


def test_a_state_that_does_not_fit_is_reported_as_by_pytorch_and_leaves_the_rows(model):
    before, other = model.state_dict()["users.weight"].clone(), Model(seed=1).state_dict()
    with pytest.raises(RuntimeError, match=r"size mismatch for users\.weight"):
        model.load_state_dict(other | {"users.weight": torch.ones(ROWS + 1, 4)})
    other["users.rows"] = other.pop("users.weight")
    assert tuple(model.load_state_dict(other, strict=False)) == (["users.weight"], ["users.rows"])
    with embank.torch.accept_current_rows():
        model.load_state_dict(Model(seed=1).state_dict())
    assert torch.equal(model.state_dict()["users.weight"], before)


def test_a_deep_copy_cannot_overwrite_the_rows_that_it_shares(model):
    with embank.torch.accept_current_rows():
        twin = copy.deepcopy(model)
    twin.load_state_dict(model.state_dict())
    with pytest.raises(embank.torch.RowsMismatch, match="would change the original"):
        twin.load_state_dict(Model(seed=1).state_dict())


def test_a_larger_table_warns_at_the_first_copy_of_its_state_dict_but_not_in_a_save(client, tmp_path):
    model = convert(nn.Sequential(nn.Embedding(ROWS, 4)), client, optimizer=ADAGRAD, small_table_bytes=ROWS)
    embank.torch.save(tmp_path, {"model": model})
    with pytest.warns(RuntimeWarning, match=r"too large.*embank\.torch\.save"):
        state = copy.deepcopy(model.state_dict())
    assert list(copy.deepcopy(model.state_dict())) == ["0.weight"]
    model(IDS).sum().backward()
    Optimizer(model).step()
    with pytest.raises(embank.torch.RowsMismatch):
        model.load_state_dict(state)


def test_a_save_does_not_hold_the_rows_twice(model, tmp_path):
    embank.torch.save(tmp_path, {"model": model})
    assert model.users.weight.detach().numpy().tobytes() not in (tmp_path / "save-000001.pt").read_bytes()


def exactly(table, rank):
    model = convert(Model(), table.client, optimizer=ADAGRAD, staleness=embank.Staleness(slack=0))
    optimizer, wrapped = optimizer_of(model), DistributedDataParallel(model)
    states = go_back_to_the_best(wrapped, optimizer, rank, 2)
    return [{key.removeprefix("module."): it for key, it in state.items()} for state in states]


def under_leases(table, rank):
    model = convert(Model(), table.client, optimizer=ADAGRAD, staleness=embank.Staleness(adaptive=False))
    optimizer, wrapped = optimizer_of(model), DistributedDataParallel(model)
    train(wrapped, optimizer, range(6), rank, 2)
    model.load_state_dict(Model(seed=1 + rank).state_dict())
    served = model.users(IDS).detach()
    optimizer.drain()
    stats = model.users.tables[0].stats()
    return served, model.state_dict()["users.weight"], stats.foreign_writes + stats.unrepeatable_events


@pytest.mark.parametrize("shared", [False, "best-model"])
def test_ranks_go_back_together_as_one_process_does(client, tmp_path, shared):
    with embank.connect(client.address, cache=embank.CacheConfig(shared=shared)) as own:
        for found in on_ranks(2, exactly, own.table("unused", 1), tmp_path):
            torch.testing.assert_close(found, plain_states())


def test_no_held_gradient_or_copy_outlives_a_load_and_the_first_ranks_rows_count(client, tmp_path):
    with embank.connect(client.address, cache=embank.CacheConfig(shared=False, wire="f32")) as own:
        for served, rows, events in on_ranks(2, under_leases, own.table("unused", 1), tmp_path):
            expected = Model(seed=1).users.weight
            assert (torch.equal(served, expected), torch.equal(rows, expected), events) == (True, True, 0)


def with_a_tie_on_the_first_rank(table, rank):
    torch.manual_seed(0)
    model = nn.ModuleList(nn.Embedding(30, 4) for _ in range(2 - rank))
    model[-1].weight = model[0].weight
    best = copy.deepcopy(model.state_dict())
    optimizer = Optimizer(convert(model, table.client, if_exists="keep"))
    for _ in range(2):
        optimizer.zero_grad()
        sum(it(torch.arange(30)).sum() for it in model).backward()
        optimizer.step()
        model.load_state_dict(best)
    return torch.equal(model.state_dict()["0.weight"], best["0.weight"])


def test_ranks_load_a_table_that_they_use_in_different_numbers_of_modules(client, tmp_path):
    assert on_ranks(2, with_a_tie_on_the_first_rank, client.table("unused", 1), tmp_path) == [True, True]


def with_tables_in_other_orders(table, rank):
    def plain(seed):
        torch.manual_seed(seed)
        modules = [(name, nn.Embedding(ROWS, 4)) for name in "ab"]
        return nn.ModuleDict(modules[::-1] if rank else modules)

    model = convert(plain(0), table.client, if_exists="keep")
    optimizer = Optimizer(model)

    def step():
        optimizer.zero_grad()
        sum(it(IDS).sum() for it in model.values()).backward()
        optimizer.step()

    step()
    model.load_state_dict(plain(1 + rank).state_dict())
    with torch.no_grad():
        served = {name: it(IDS) for name, it in model.items()}
    is_right = all(torch.equal(served[name], it.weight) for name, it in plain(1).items())
    optimizer.load_state_dict(copy.deepcopy(optimizer.state_dict()))
    step()
    model["a"].table.job.drain()
    stats = [it.table.stats() for it in model.values()]
    return is_right, [(it.foreign_writes, it.updates_refused) for it in stats]


def test_the_first_ranks_rows_count_if_ranks_load_tables_in_other_orders(client, tmp_path):
    found = on_ranks(2, with_tables_in_other_orders, client.table("unused", 1), tmp_path)
    assert found == [(True, [(0, 0)] * 2)] * 2


def with_a_table_that_the_last_rank_lacks(table, rank):
    torch.manual_seed(0)
    model = nn.ModuleList(nn.Embedding(ROWS, 4) for _ in range(2 if rank < 2 else 1))
    best = copy.deepcopy(model.state_dict())
    optimizer = Optimizer(convert(model, table.client, if_exists="keep"))
    sum(it(IDS).sum() for it in model).backward()
    optimizer.step()
    try:
        model.load_state_dict(best)
    except ValueError as refusal:
        assert "different numbers of tables" in str(refusal)
        return False
    torch.testing.assert_close(model.state_dict(), best, rtol=0, atol=0)
    return True


def test_ranks_that_share_different_numbers_of_tables_load_their_states(client, tmp_path):
    loaded = on_ranks(3, with_a_table_that_the_last_rank_lacks, client.table("unused", 1), tmp_path)
    assert all(loaded)


def with_these_tables(names, table, rank):
    def plain(seed):
        modules = {name: nn.Embedding(ROWS, 4) for name in names[rank]}
        for name, it in modules.items():
            torch.manual_seed(seed + ord(name))
            nn.init.normal_(it.weight)
        return nn.ModuleDict(modules)

    model = convert(plain(0), table.client, if_exists="keep")
    optimizer, served = Optimizer(model), []
    for seed in 100, 200:
        optimizer.zero_grad()
        sum(it(IDS).sum() for it in model.values()).backward()
        optimizer.step()
        model.load_state_dict(plain(seed + 10 * rank).state_dict())
        with torch.no_grad():
            for name, it in model.items():
                first = next(number for number, its in enumerate(names) if name in its)
                served.append(torch.equal(it(IDS), plain(seed + 10 * first)[name].weight))
    optimizer.drain()
    stats = [it.table.stats() for it in model.values()]
    harms = sum(it.foreign_writes + it.updates_refused for it in stats)
    return all(served), harms


@pytest.mark.parametrize("names", [("a", "cba", "bc"), ("bca", "a", "cb")])
def test_the_first_ranks_rows_count_if_ranks_share_different_numbers_of_tables(client, tmp_path, names):
    found = on_ranks(3, partial(with_these_tables, names), client.table("unused", 1), tmp_path)
    assert found == [(True, 0)] * 3


def with_a_load_that_the_last_rank_misses(table, rank):
    torch.manual_seed(0)
    model = nn.ModuleList(nn.Embedding(ROWS, 4) for _ in range(2 if rank < 2 else 1))
    optimizer = Optimizer(convert(model, table.client, if_exists="keep"))
    before = copy.deepcopy(model.state_dict())
    zeros = {key: torch.zeros_like(it) for key, it in before.items()}
    with pytest.MonkeyPatch.context() as patch:
        patch.setitem(table.client._options, "timeout", 0.5)
        for is_loading in rank < 2, True:
            if is_loading:
                with pytest.raises(ValueError, match="not all came"):
                    model.load_state_dict(zeros)
            torch.distributed.barrier()
    torch.testing.assert_close(model.state_dict(), before, rtol=0, atol=0)
    sum(it(IDS).sum() for it in model).backward()
    optimizer.step()
    optimizer.drain()


def test_ranks_that_share_different_numbers_of_tables_do_not_hang_if_one_does_not_load(client, tmp_path):
    on_ranks(3, with_a_load_that_the_last_rank_misses, client.table("unused", 1), tmp_path)


@pytest.mark.parametrize("names", [("a", "a", "z"), ("z", "ba", "ay")])
def test_ranks_load_a_shared_table_beside_a_rank_that_shares_none(client, tmp_path, names):
    found = on_ranks(3, partial(with_these_tables, names), client.table("unused", 1), tmp_path)
    assert found == [(True, 0)] * 3


def with_a_first_rank_that_shares_and_loads_nothing(table, rank):
    model = nn.ModuleDict({"shared" if rank else "own": nn.Embedding(ROWS, 4)})
    optimizer = Optimizer(convert(model, table.client, if_exists="keep"))
    if rank:
        with pytest.raises(embank.torch.RowsMismatch, match="NaN or infinity"):  # Only rank 1 looks.
            model.load_state_dict({"shared.weight": torch.full((ROWS, 4), torch.nan)})
        model.load_state_dict({"shared.weight": torch.full((ROWS, 4), float(rank))})
        assert (model["shared"](IDS) == 1).all()
    optimizer.step()
    optimizer.drain()


def test_they_do_not_need_that_rank_and_share_their_errors(client, tmp_path):
    on_ranks(3, with_a_first_rank_that_shares_and_loads_nothing, client.table("unused", 1), tmp_path)


def with_a_rank_that_loads_only_once_the_other_has_warned(folder, table, rank):
    model = convert(nn.Embedding(ROWS, 4), table.client)
    optimizer = Optimizer(model)
    with pytest.MonkeyPatch.context() as patch:
        patch.setitem(table.client._options, "timeout", 0.5)
        patch.setattr(warnings, "showwarning", lambda message, *_: (folder / "told").write_text(str(message)))
        if rank:
            wait_until((folder / "told").exists, "the first rank has warned")
        model.load_state_dict({"weight": torch.ones(ROWS, 4)})
    optimizer.drain()
    return bool(model(IDS).eq(1).all())


def test_a_rank_that_loads_alone_says_what_it_waits_for(client, tmp_path):
    script = partial(with_a_rank_that_loads_only_once_the_other_has_warned, tmp_path)
    assert on_ranks(2, script, client.table("unused", 1), tmp_path) == [True, True]
    assert "every rank must call it" in (tmp_path / "told").read_text()


def with_the_first_ranks_state_dict_sent_to_all(table, rank):
    model = convert(Model(), table.client, optimizer=ADAGRAD)
    train(model, optimizer := optimizer_of(model), range(3), rank, 2)
    torch.distributed.broadcast_object_list(states := [model.state_dict()])
    model.load_state_dict(states[0])
    optimizer.drain()
    return model(batch(9)).detach()


def test_a_rank_that_loads_its_own_state_dict_meets_those_that_have_a_copy(client, tmp_path):
    assert torch.equal(
        *on_ranks(2, with_the_first_ranks_state_dict_sent_to_all, client.table("unused", 1), tmp_path)
    )
