"""PyTorch's own ways to keep a model either bring back all that was kept, or raise before any harm."""

import copy
import ctypes
import gc
import io
import pickle
import signal
import subprocess
import sys
import threading
import time
import warnings
import weakref
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, contextmanager, nullcontext
from functools import partial
from operator import methodcaller

import numpy as np
import pytest
import safetensors.torch
import torch
import torch.distributed.checkpoint as dcp
from ranks import on_ranks
from torch import nn
from torch.distributed.checkpoint.state_dict import (
    StateDictOptions,
    get_model_state_dict,
    get_state_dict,
    set_model_state_dict,
    set_optimizer_state_dict,
)
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.fx.experimental.proxy_tensor import make_fx
from torch.nn.parallel import DistributedDataParallel

import embank
import embank.torch
from embank.torch import Optimizer, RowsMismatch, WeightError, accept_current_rows, convert
from harness import Cluster

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")

ROWS, FAR, ADAGRAD = 30, 10**12, embank.Adagrad(0.1, eps=1e-3)
IDS = torch.arange(ROWS)
HOLDING = embank.Staleness(adaptive=False)


def plain(seed=0, **options):
    torch.manual_seed(seed)
    return nn.Sequential(nn.Embedding(ROWS, 4, **options), nn.Linear(4, 1))


def start(client, model=None, **options):
    model = convert(model or plain(), client, **{"optimizer": ADAGRAD, "if_exists": "keep"} | options)
    return model, Optimizer(model, dense=torch.optim.SGD(model.parameters(), 0.1))


def train(model, optimizer, ids=IDS, steps=3):
    for _ in range(steps):
        optimizer.zero_grad()
        (model(ids) - 1).square().mean().backward()
        optimizer.step()
    return model(ids).detach()


def kept(*objects):
    torch.save([it.state_dict() for it in objects], file := io.BytesIO())
    return torch.load(io.BytesIO(file.getvalue()), weights_only=True)


@pytest.fixture
def new_cluster():
    with embank.local() as client:
        yield client


@pytest.mark.parametrize("device", ["cpu", "meta"])
def test_a_state_dict_does_not_pass_for_whole_if_the_table_has_ids_beyond_its_size(
    client, new_cluster, device
):
    model, optimizer = start(client, plain(device=device))
    train(model, optimizer, IDS[:5] + FAR)
    with embank.connect(client.address) as later:  # It has not seen those ids.
        reader = convert(plain(device=device), later, if_exists="keep")
        with pytest.warns(RuntimeWarning, match="beyond num_embeddings"):
            [state] = kept(reader)
    model.load_state_dict(state)
    with pytest.raises(RowsMismatch):
        start(new_cluster)[0].load_state_dict(state)
    train(model, optimizer, IDS[:5] + FAR)
    with pytest.raises(RowsMismatch):
        model.load_state_dict(state)


def test_an_earlier_state_is_not_loaded_beside_later_rows_beyond_its_size(client):
    model, optimizer = start(client)
    [best] = kept(model)
    ids = torch.cat([IDS, IDS + FAR])
    last = train(model, optimizer, ids)
    with pytest.raises(RowsMismatch, match="rows beyond"):
        model.load_state_dict(best)
    assert torch.equal(model(ids), last)


@pytest.mark.parametrize("steps_before", [0, 1], ids=["its weight", "its fingerprint"])
def test_nothing_is_loaded_if_a_later_table_refuses_its_state(client, steps_before):
    model, optimizer = start(client, nn.ModuleList([nn.Linear(4, 4), plain()[0], plain()[0]]))

    def predict(ids):
        return model[0](model[1](ids) * model[2](ids + FAR))

    train(predict, optimizer, steps=steps_before)
    with pytest.warns(RuntimeWarning) if steps_before else nullcontext():
        [best] = kept(model)
    last = train(predict, optimizer)
    with pytest.raises(RowsMismatch, match="'2'"):
        model.load_state_dict(best)
    assert torch.equal(predict(IDS), last)
    with accept_current_rows():
        assert b"embank" not in pickle.dumps(embank.torch.revert(model))


@pytest.mark.filterwarnings("ignore:.*single process")
@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_a_distributed_state_does_not_pass_for_whole_either(client, new_cluster, tmp_path, dtype):
    """Under SGD no optimizer's state is missed, so only the load can tell."""
    (model, optimizer), (later, _) = (start(it, optimizer=embank.Sgd(0.1)) for it in (client, new_cluster))
    expected = train(model, optimizer, ids := torch.cat([IDS, IDS + FAR]))
    tables = embank.torch.save_tables(model, tmp_path / "tables")
    with pytest.warns(RuntimeWarning, match="too large"):
        dcp.save(get_model_state_dict(model), checkpoint_id=tmp_path)
    dcp.load(state := get_model_state_dict(later), checkpoint_id=tmp_path)
    state["0.weight"] = state["0.weight"].to(dtype)
    train(model, optimizer, IDS + FAR)
    for it in later, model:
        with pytest.raises(RowsMismatch, match="restore_tables"):
            set_model_state_dict(it, state)
    embank.torch.restore_tables(later, tables)
    set_model_state_dict(later, state)
    assert torch.equal(later(ids), expected)


def load_over_others(model, state):
    with embank.torch.replace_current_rows():
        return model.load_state_dict(state)


def test_revert_does_not_leave_rows_behind_unasked(client):
    model, optimizer = start(client)
    train(model, optimizer, IDS + FAR)
    with pytest.raises(RowsMismatch, match="beyond num_embeddings"):
        embank.torch.revert(model)
    train(model, optimizer)
    with accept_current_rows():
        assert type(embank.torch.revert(model)[0]) is nn.Embedding


@pytest.mark.parametrize("steps", [1, 3])  # After one, a load gives the rows even the same versions.
@pytest.mark.parametrize("order", [(0, 1), (1, 0)], ids=["model first", "optimizer first"])
def test_no_step_is_taken_without_the_rows_own_state(client, new_cluster, steps, order):
    first, second = start(client), start(new_cluster)
    expected, states = train(*first, steps=steps), kept(*first)
    for number in order:
        second[number].load_state_dict(states[number])
    for _ in range(2):
        with pytest.raises(RowsMismatch, match=r"Adagrad state.*on_load_checkpoint"):
            train(*second)
    assert torch.equal(second[0](IDS), expected)
    with accept_current_rows():
        second[1].load_state_dict(states[1])
    train(*second)


def test_nor_by_a_second_attempt_that_finds_the_rows_which_the_first_has_loaded(client, new_cluster):
    train(*(first := start(client)), steps=1)
    states = kept(*first)
    for _ in range(2):
        with embank.connect(new_cluster.address) as attempt:
            for it, state in zip(second := start(attempt), states, strict=True):
                it.load_state_dict(state)
            with pytest.raises(RowsMismatch, match="Adagrad state"):
                train(*second)


@pytest.mark.parametrize("how", ["same table", "restored", "no state", "no step yet"])
def test_the_usual_resume_works_wherever_the_rows_have_the_saved_state(client, new_cluster, tmp_path, how):
    rule = embank.Sgd(0.1) if how == "no state" else ADAGRAD
    first = start(client, optimizer=rule)
    train(*first, steps=0 if how == "no step yet" else 3)
    states = kept(*first)
    if how == "restored":
        client.checkpoint(tmp_path)
        new_cluster.restore(tmp_path)
    second = start(client if how == "same table" else new_cluster, plain(seed=1), optimizer=rule)
    for it, state in zip(second, states, strict=True):
        it.load_state_dict(state)
    twin = plain()
    of_rows = partial(torch.optim.Adagrad, eps=1e-3) if rule is ADAGRAD else torch.optim.SGD
    optimizers = of_rows(twin[0].parameters(), 0.1), torch.optim.SGD(twin[1].parameters(), 0.1)
    for _ in range(3 if how == "no step yet" else 6):
        twin.zero_grad()
        (twin(IDS) - 1).square().mean().backward()
        for it in optimizers:
            it.step()
    torch.testing.assert_close(train(*second), twin(IDS))


def test_a_load_that_a_restore_has_undone_does_not_bar_the_usual_resume(client, tmp_path):
    train(*(first := start(client)))
    states = kept(*first)
    client.checkpoint(tmp_path)
    expected = train(*first)
    first[0].load_state_dict(states[0])
    client.restore(tmp_path, overwrite=True)
    for it, state in zip(second := start(client), states, strict=True):
        it.load_state_dict(state)
    torch.testing.assert_close(train(*second), expected)


def load_beside_restored_tables(model, optimizer, state, tables, restores_first):
    loads = [partial(optimizer.load_state_dict, state), partial(embank.torch.restore_tables, model, tables)]
    for load in loads[:: -1 if restores_first else 1]:
        load()


def resume_as_lightning_does(folder, restores_first, table, rank):
    """Each rank is a host that holds gradients, and all load the first one's checkpoint."""
    with embank.connect(table.client.address, cache=embank.CacheConfig(shared=f"host-{rank}")) as client:
        model, optimizer = start(client, staleness=HOLDING)
        train(parallel := DistributedDataParallel(model), optimizer, steps=6)
        saved = [*kept(optimizer), embank.torch.save_tables(model, folder / "tables"), *kept(model)]
        assert saved[0] != optimizer.state_dict()
        torch.distributed.broadcast_object_list(saved)
        expected = train(parallel, optimizer)
        load_beside_restored_tables(model, optimizer, *saved[:2], restores_first)
        model.load_state_dict(saved[2])
        found = train(parallel, optimizer)
        optimizer.drain()
        return found, expected


@pytest.mark.parametrize("restores_first", [True, False])
def test_an_optimizers_state_from_before_the_drain_goes_with_restored_tables(
    client, tmp_path, restores_first
):
    """Lightning takes it before its hook saves the tables, when hosts may still hold gradients."""
    for found, expected in on_ranks(
        2, partial(resume_as_lightning_does, tmp_path, restores_first), client.table("unused", 1), tmp_path
    ):
        assert torch.equal(found, expected)


@pytest.mark.parametrize("restores_first", [True, False])
@pytest.mark.parametrize("moment", ["earlier", "later", "another run's"])
def test_restored_tables_do_not_vouch_for_the_state_of_another_moment(
    client, new_cluster, tmp_path, moment, restores_first
):
    (model, optimizer), other = start(client), start(new_cluster, plain(seed=1))
    train(model, optimizer)
    states = {"earlier": kept(model, optimizer)}
    train(model, optimizer)
    tables = embank.torch.save_tables(model, tmp_path)
    train(model, optimizer)
    train(*other, steps=6)
    weights, state = (states | {"later": kept(model, optimizer), "another run's": kept(*other)})[moment]
    load_beside_restored_tables(model, optimizer, state, tables, restores_first)
    model.load_state_dict(weights)
    with pytest.raises(RowsMismatch, match="Adagrad state"):
        train(model, optimizer)
    assert torch.equal(model.state_dict()["0.weight"], weights["0.weight"])


def test_an_optimizers_state_has_no_other_keys_than_in_earlier_checkpoints(client):
    """`torch.distributed.checkpoint` would refuse those."""
    optimizer = Optimizer(start(client)[0])
    [group] = optimizer.state_dict()["param_groups"]
    assert group.keys() == optimizer.param_groups[0].keys()
    optimizer.load_state_dict({"state": {}, "param_groups": [group | {"table": "0", "lr": 0.5}]})
    assert optimizer.param_groups[0]["lr"] == 0.5


def test_a_workers_token_tells_of_training_on_rows_that_no_sample_covers(tmp_path):
    tokens = {"EMBANK_TOKEN": "the operator's", "EMBANK_WORKER_TOKEN": "a worker's"}
    with (
        Cluster(tmp_path, 1, 2, env=tokens) as cluster,
        embank.connect(cluster.address, token="a worker's") as client,
    ):
        model = embank.torch.Embedding(client.table("ads", 4))
        train(model, optimizer := Optimizer(model), IDS + 100)
        [state] = kept(model)
        model.load_state_dict(state)
        train(model, optimizer, IDS + 200)
        with pytest.raises(RowsMismatch):
            model.load_state_dict(state)
        with pytest.raises(embank.Denied):  # The connection that has counted is good for nothing else.
            model.table.delete([100])


@pytest.mark.parametrize("keep", [dict, lambda state: {key: it.detach().cpu() for key, it in state.items()}])
def test_a_state_that_was_not_copied_does_not_pair_old_rows_with_new_dense_weights(client, keep):
    model, optimizer = start(client)
    state = keep(model.state_dict())
    last = train(model, optimizer)
    model.load_state_dict(state)
    assert torch.equal(model(IDS), last)
    state["0.weight"].data.fill_(1)  # As a loader does, which brings the dense weights too.
    model.load_state_dict(state)
    assert model[0](IDS).eq(1).all()


def test_the_best_model_is_kept_where_pytorch_cannot_count_a_storages_users(client, monkeypatch):
    """As in its CPU build of 2.6."""
    model, optimizer = start(client)
    monkeypatch.delattr(torch._C, "_storage_Use_Count", raising=False)
    first, best, latest = model(IDS), copy.deepcopy(model.state_dict()), model.state_dict()
    assert not torch.equal(train(model, optimizer), first)
    model.load_state_dict(best)
    assert torch.equal(model(IDS), first) and torch.equal(latest["0.weight"], best["0.weight"])


@pytest.mark.parametrize("keep", [dict, lambda state: {key: it.detach().cpu() for key, it in state.items()}])
@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_a_state_that_was_not_copied_goes_to_a_file_as_the_latest_model(client, keep, dtype):
    model, optimizer = start(client, plain().to(dtype))
    state = keep(model.state_dict())
    for write in torch.save, pickle.dump:
        train(model, optimizer)
        write(state, file := io.BytesIO())
        file.seek(0)
        found = torch.load(file, weights_only=True) if write is torch.save else pickle.load(file)
        torch.testing.assert_close(found, model.state_dict(), rtol=0, atol=0)


def test_a_state_that_outlives_its_client_has_the_last_rows(client):
    with embank.connect(client.address) as closing:
        model, optimizer = start(closing)
        state = model.state_dict()
        last = train(model, optimizer)
    for it in state, copy.deepcopy(state):
        (twin := plain(seed=1)).load_state_dict(it)
        assert torch.equal(twin(IDS), last)
    with pytest.raises(embank.Error, match="closed"):
        torch.save(model.state_dict(), io.BytesIO())


def as_safetensors_reads(state):
    def read(it):
        return torch.frombuffer(bytearray(ctypes.string_at(it.data_ptr(), it.nbytes)), dtype=it.dtype)

    return {key: read(it).view(it.shape) for key, it in state.items()}


def each(function):
    return lambda state: {key: function(it) for key, it in state.items()}


def through_a_plain_model(state):
    (model := plain(seed=1)).load_state_dict(state)
    return model.state_dict()


@pytest.mark.parametrize(
    "take",
    [nn.Module.state_dict, get_model_state_dict, lambda it: each(torch.detach)(it.state_dict())],
    ids=["plain", "distributed", "detached"],
)
@pytest.mark.parametrize(
    "late_copy",
    [
        copy.deepcopy,
        each(torch.clone),
        each(torch.Tensor.double),
        as_safetensors_reads,
        lambda state: safetensors.torch.load(safetensors.torch.save(state)),
        through_a_plain_model,
    ],
    ids=["deepcopy", "clone", "cast", "pointer", "safetensors", "load"],
)
def test_a_late_copy_of_a_state_is_of_one_model(client, take, late_copy):
    model, optimizer = start(client)
    state = take(model)
    for _ in range(2):
        last = train(model, optimizer)
        copied = late_copy(state)
        assert {type(it) for it in copied.values()} == {torch.Tensor}
        train(model, optimizer)
        model.load_state_dict(copied)
        assert torch.equal(model(IDS), last)


@pytest.mark.parametrize("change", ["load", "restore"])
def test_a_state_that_was_not_copied_follows_other_changes_than_steps(client, tmp_path, change):
    model, optimizer = start(client)
    tables, [first] = embank.torch.save_tables(model, tmp_path), kept(model)
    train(model, optimizer)
    state = model.state_dict()
    model.load_state_dict(first) if change == "load" else embank.torch.restore_tables(model, tables)
    assert torch.equal(state["0.weight"].clone(), first["0.weight"])


def test_a_state_costs_no_read_until_it_is_used(client, monkeypatch):
    model, optimizer = start(client)
    monkeypatch.setattr(embank.Table, "read", None)
    state = model.state_dict()
    train(model, optimizer)
    assert state["0.weight"].shape == (ROWS, 4)


def test_an_array_of_a_states_rows_says_that_it_will_not_follow_training(client):
    model, optimizer = start(client)
    arrays = each(methodcaller("numpy"))(model.state_dict())
    assert arrays["0.weight"].tolist() == model[0](IDS).tolist()
    with pytest.warns(RuntimeWarning, match="Copy the arrays"):
        train(model, optimizer)


def test_a_parameter_that_shares_a_states_rows_follows_training(client):
    model, optimizer = start(client)
    (other := plain(seed=1)).load_state_dict(model.state_dict(), assign=True)
    assert torch.equal(train(model, optimizer), other(IDS))


@pytest.mark.parametrize("lend", [torch.from_dlpack, np.from_dlpack], ids=["torch", "numpy"])
def test_rows_cannot_be_lent_through_dlpack(client, lend):
    with pytest.raises(WeightError, match="clone"):
        lend(start(client)[0].state_dict()["0.weight"])


def test_a_view_of_a_states_rows_follows_training_with_no_warning(client):
    model, optimizer = start(client)
    view = model.state_dict()["0.weight"][3:5]
    for _ in range(2):
        train(model, optimizer)
        assert view.shape == (2, 4) and not view.is_sparse
        assert torch.equal(view, model.state_dict()["0.weight"][3:5])


def test_another_tensor_cannot_take_over_a_states_rows(client):
    (model, optimizer), other = start(client), plain(seed=1)
    rows = model.state_dict()["0.weight"]
    train(model, optimizer)
    with pytest.raises(RuntimeError):
        other[0].weight.data = rows
    other[0].weight.data = rows.clone()
    assert torch.equal(other[0](IDS), model[0](IDS))


def write_key_by_key(model, values, _folder):
    for key, it in values.items():
        model.state_dict()[key].copy_(it)


def write_through_data(model, values, _folder):
    state = model.state_dict()
    model(IDS)
    for key, it in values.items():
        state[key].data.copy_(it)


def write_as_distributed_checkpoints_do(model, values, folder):
    dcp.save(values, checkpoint_id=folder)
    dcp.load(model.state_dict(), checkpoint_id=folder)


@pytest.mark.filterwarnings("ignore:torch.distributed is")
@pytest.mark.parametrize("write", [write_key_by_key, write_through_data, write_as_distributed_checkpoints_do])
def test_what_is_written_to_a_states_rows_is_loaded(client, tmp_path, write):
    model, other = start(client)[0], plain(seed=1)
    write(model, other.state_dict(), tmp_path / "written")
    assert torch.equal(model(IDS), other(IDS))
    assert client.table("0").read(IDS)[0].tolist() == other[0].weight.tolist()


def test_evaluation_does_not_pass_over_a_write_through_data_either(client):
    model = start(client)[0].eval()
    state, before = model.state_dict(), model[0](IDS)
    state["0.weight"].data.mul_(2)
    assert torch.equal(model[0](IDS), 2 * before)


def test_a_state_may_be_edited_and_loaded_at_any_time(client):
    model, optimizer = start(client)
    state = model.state_dict()
    for load in (dict, copy.deepcopy):
        train(model, optimizer)
        state["0.weight"].fill_(1)
        assert model[0](IDS).eq(1).all()
        model.load_state_dict(load(state))
        assert model[0](IDS).eq(1).all()


def test_a_state_that_is_dropped_leaves_no_rows_in_memory(client):
    model, _ = start(client)
    rows = weakref.ref(model.state_dict()["0.weight"].untyped_storage())
    model(IDS)
    assert rows() is None


@pytest.mark.filterwarnings("ignore:To copy construct")
@pytest.mark.parametrize(
    "construct",
    [
        torch.tensor,
        partial(torch.asarray, copy=True),
        partial(torch.as_tensor, dtype=torch.float64),
        torch.zeros(1).new_tensor,
        lambda it: torch.Tensor(it).clone(),
    ],
    ids=["tensor", "asarray", "as_tensor", "new_tensor", "Tensor"],
)
def test_a_late_copy_by_the_constructor_is_of_one_model(client, construct):
    model, optimizer = start(client)
    state = model.state_dict()
    for _ in range(2):
        last = train(model, optimizer)
        copied = each(construct)(state)
        assert {type(it) for it in copied.values()} == {torch.Tensor}
        train(model, optimizer)
        model.load_state_dict(copied)
        assert torch.equal(model(IDS), last)


def distributed_checkpoints(folder, table, rank):
    """The guide's recipe, under each wrapper. Returns the outputs with and without the resume."""
    shard = partial(fully_shard, mesh=init_device_mesh("cpu", (2,)))
    cases = {
        "ddp": (DistributedDataParallel, {}, 0),
        "far": (DistributedDataParallel, {}, FAR),
        "large": (DistributedDataParallel, {}, 0),
        "compiled": (partial(torch.compile, backend="eager"), {"strict": False}, 0),
        "full": (shard, {"full_state_dict": True}, 0),
        "broadcast": (shard, {"full_state_dict": True, "broadcast_from_rank0": True}, 0),
    }
    return {
        name: _distributed_checkpoint(folder / name, table.client, wrap, options, IDS + first)
        for name, (wrap, options, first) in cases.items()
    }


def _distributed_checkpoint(folder, client, wrap, options, ids):
    def run(seed):
        small = {"small_table_bytes": 0} if folder.name == "large" else {}
        model = wrap(convert(plain(seed), client, optimizer=ADAGRAD, if_exists="replace", **small))
        return model, torch.optim.Adam(model.parameters(), 0.1), Optimizer(model)

    def go_on():
        for _ in range(2):
            dense.zero_grad()
            (model(ids) - 1).square().mean().backward()
            dense.step()
            sparse.step()
        dense.zero_grad()
        return model(ids).detach()

    def state(tables):
        model_state, dense_state = get_state_dict(model, dense, options=how)
        return {"tables": tables, "model": model_state, "dense": dense_state, "sparse": sparse}

    how, (model, dense, sparse) = StateDictOptions(**options), run(0)
    go_on()
    dcp.save(state(embank.torch.save_tables(model, folder / "tables")), checkpoint_id=folder)
    expected = go_on()
    sparse.drain()
    model, dense, sparse = run(1)
    dcp.load(saved := state({"url": "", "checkpoint": 0, "details": "", "step": 0}), checkpoint_id=folder)
    embank.torch.restore_tables(model, saved["tables"])
    is_sent = how.broadcast_from_rank0 and torch.distributed.get_rank() > 0
    set_model_state_dict(model, {} if is_sent else saved["model"], options=how)
    set_optimizer_state_dict(model, dense, saved["dense"], options=how)
    found = go_on()
    sparse.drain()
    return found, expected


def test_a_distributed_checkpoint_loads_small_tables_under_any_wrapper(client, tmp_path):
    for results in on_ranks(
        2, partial(distributed_checkpoints, tmp_path), client.table("unused", 1), tmp_path
    ):
        for name, (found, expected) in results.items():
            torch.testing.assert_close(found, expected, msg=name)


def load_unequal_models(table, rank):
    """Rank 1 has a table more. They share none, and then one."""
    loaded = []
    for shares in False, True:
        model = nn.ModuleList(nn.Embedding(ROWS, 4) for _ in range(2 + rank))
        convert(model[shares:], table.client, prefix=f"{shares}.{rank}.")
        if shares:
            convert(model[0], table.client, prefix="shared")
        optimizer, [best] = Optimizer(model, average=False), kept(model)
        for _ in range(3):
            optimizer.zero_grad()
            sum(it(IDS).sum() for it in model).backward()
            optimizer.step()
        model.load_state_dict(best)
        optimizer.drain()
        loaded.append((model.state_dict(), best))
    return loaded


def test_ranks_with_different_numbers_of_tables_load_their_states(client, tmp_path):
    for loaded in on_ranks(2, load_unequal_models, client.table("unused", 1), tmp_path):
        for found, best in loaded:
            torch.testing.assert_close(found, best, rtol=0, atol=0)


@pytest.mark.parametrize("synchronous", [True, False])
def test_no_held_gradient_of_a_declared_job_lands_on_loaded_rows(client, synchronous):
    best, first_has_loaded = plain(seed=1).state_dict(), threading.Event()

    def host(number, model):
        table = model[0].table
        with table.client.job("run", [table], host=number, hosts=2, synchronous=synchronous):
            train(model, optimizer := Optimizer(model), steps=6)
            first_has_loaded.wait(0.5 * number)  # Time in which the first must not get ahead.
            with nullcontext() if synchronous else pytest.raises(ValueError, match="run freely"):
                model.load_state_dict(best)
            first_has_loaded.set()
            served = model[0](IDS).detach()
            optimizer.drain()
            return served, model.state_dict()["0.weight"]

    exact = embank.CacheConfig(wire="f32")
    with (
        embank.connect(client.address, cache=exact) as first,
        embank.connect(client.address, cache=exact) as second,
        ThreadPoolExecutor(2) as pool,
    ):
        options = {"optimizer": ADAGRAD, "staleness": HOLDING, "if_exists": "keep"}
        for found in pool.map(host, range(2), [convert(plain(), it, **options) for it in (first, second)]):
            assert [torch.equal(it, best["0.weight"]) for it in found] == [synchronous] * 2


@pytest.mark.parametrize("synchronous", [True, False])
def test_nor_does_one_that_was_given_without_an_optimizer(client, synchronous):
    best = plain(seed=1).state_dict()

    def host(number, model):
        table = model[0].table
        with table.client.job("run", [table], host=number, hosts=2, synchronous=synchronous) as job:
            for _ in range(6):
                job.step([(table, IDS, torch.ones_like(torch.from_numpy(table.lookup(IDS))))])
            with nullcontext() if synchronous else pytest.raises(ValueError, match="run freely"):
                model.load_state_dict(best)
            job.drain()
            return model.state_dict()["0.weight"]

    with (
        embank.connect(client.address) as first,
        embank.connect(client.address) as second,
        ThreadPoolExecutor(2) as pool,
    ):
        options = {"optimizer": ADAGRAD, "staleness": HOLDING, "if_exists": "keep"}
        for rows in pool.map(host, range(2), [convert(plain(), it, **options) for it in (first, second)]):
            assert torch.equal(rows, best["0.weight"]) == synchronous


@contextmanager
def earlier_attempt(address):
    """The open jobs of two hosts that hold gradients, and deliver them when they are closed."""

    def host(number, model):
        job = model[0].table.client.job("first attempt", model[0].tables, host=number, hosts=2)
        train(model, Optimizer(model), steps=6)
        model[0].table.read(IDS)  # It waits until every shard has the last step.
        return job

    with embank.connect(address) as first, embank.connect(address) as second, ThreadPoolExecutor(2) as pool:
        options = {"optimizer": ADAGRAD, "staleness": HOLDING, "if_exists": "keep"}
        yield list(pool.map(host, range(2), [convert(plain(), it, **options) for it in (first, second)]))


@pytest.mark.parametrize("end", ["close", "drain"])
def test_a_load_waits_for_the_gradients_of_an_earlier_attempt(client, end):
    best = plain(seed=1).state_dict()
    with earlier_attempt(client.address) as jobs, ThreadPoolExecutor(3) as pool:
        restarted = convert(plain(), client, if_exists="keep")
        loaded = pool.submit(load_over_others, restarted, best)
        wait([loaded], timeout=0.5)  # Time in which it must not get ahead of them.
        list(pool.map(methodcaller(end), jobs))
        loaded.result()
    assert torch.equal(restarted.state_dict()["0.weight"], best["0.weight"])


def test_a_load_gives_up_on_an_earlier_attempt_that_stays(client, monkeypatch):
    with earlier_attempt(client.address):
        restarted, other = (convert(plain(), client, if_exists="keep", prefix=it) for it in ("", "other"))
        before = restarted.state_dict()["0.weight"].clone()
        monkeypatch.setitem(client._options, "timeout", 0.1)  # For this wait alone.
        load_over_others(other, plain(seed=1).state_dict())
        with pytest.raises(embank.Conflict, match="another job may still hold"):
            load_over_others(restarted, plain(seed=1).state_dict())
        assert torch.equal(restarted.state_dict()["0.weight"], before)


def test_a_failover_lets_no_load_past_an_earlier_attempt_that_stays(tmp_path, monkeypatch):
    with Cluster(tmp_path, 1, 2) as cluster, embank.connect(cluster.address) as client:
        with earlier_attempt(cluster.address):
            cluster.servers[0].kill()
            cluster.servers[0].start()
            restarted, best = convert(plain(), client, if_exists="keep"), plain(seed=1).state_dict()
            with monkeypatch.context() as patch, pytest.raises(embank.Conflict, match="may still hold"):
                patch.setitem(client._options, "timeout", 0.1)  # For this wait alone.
                load_over_others(restarted, best)
        load_over_others(restarted, best)
        assert torch.equal(restarted.state_dict()["0.weight"], best["0.weight"])


@pytest.mark.parametrize("restarts_after_the_load", [False, True])
def test_no_gradient_of_an_earlier_attempt_lands_on_rows_loaded_after_a_failover(
    tmp_path, monkeypatch, restarts_after_the_load
):
    # As if the hosts were silent for longer than a new primary waits for them.
    monkeypatch.setattr("embank._generations.await_other_jobs", lambda *_: True)
    best = plain(seed=1).state_dict()
    with Cluster(tmp_path, 1, 2) as cluster, embank.connect(cluster.address) as client:
        with pytest.raises(embank.UpdatesLost, match="loaded a state dict"), earlier_attempt(cluster.address):
            cluster.servers[0].kill()
            cluster.servers[0].start()
            restarted = convert(plain(), client, if_exists="keep")
            load_over_others(restarted, best)
            if restarts_after_the_load:
                cluster.servers[0].kill()
                cluster.servers[0].start()
        assert torch.equal(restarted.state_dict()["0.weight"], best["0.weight"])


@contextmanager
def holding_host(address, **job):
    """Yields a function that takes a step, whose gradients stay in the cache."""
    with embank.connect(address, cache=embank.CacheConfig(flush_interval=600, wire="f32")) as client:
        tables = [client.table(name) for name in ("0", "other")]

        def step(*, settles=False):
            for table in tables:
                table.lookup(IDS)
            updates = [(table, IDS, -torch.ones(ROWS, 4)) for table in tables]
            declared.step(updates) if job else client.update_many(updates)
            if settles:
                tables[0].read(IDS)  # It waits until every shard has what was pushed.

        declared = client.job("earlier", tables, **job) if job else None
        yield step


def counting_model(client):
    client.table("other", 4, optimizer=embank.Sgd(1.0), init=embank.Zeros(), staleness=HOLDING)
    return convert(plain(), client, optimizer=embank.Sgd(1.0), staleness=HOLDING)


@pytest.mark.parametrize("job", [{"hosts": 1}, {"hosts": 2, "synchronous": False}], ids=["solo", "free"])
def test_a_load_shuts_out_any_job_that_was_cut_off_but_not_its_other_tables(tmp_path, job):
    with Cluster(tmp_path, 1, 2) as cluster, embank.connect(cluster.address) as client:
        model, best = counting_model(client), plain(seed=1).state_dict()
        with pytest.raises(embank.UpdatesLost), holding_host(client.address, host=0, **job) as step:
            for _ in range(3):
                step(settles=True)
            cluster.servers[0].kill()
            cluster.servers[0].start()
            load_over_others(model, best)
        assert torch.equal(model.state_dict()["0.weight"], best["0.weight"])
        assert (client.table("other").read(IDS)[0] == 3).all()


@pytest.mark.parametrize("job", [{}, {"host": 0, "hosts": 1}], ids=["no job", "solo"])
def test_a_load_that_changes_no_row_costs_a_worker_that_trains_on_no_update(client, job):
    model, zeros = counting_model(client), plain().state_dict() | {"0.weight": torch.zeros(ROWS, 4)}
    model.load_state_dict(zeros)
    with holding_host(client.address, **job) as step:
        step()
        load_over_others(model, zeros)
        step()
    assert model.state_dict()["0.weight"].eq(2).all()


@pytest.mark.parametrize("job", [{}, {"host": 0, "hosts": 1}], ids=["no job", "solo"])
def test_one_that_changes_rows_costs_it_its_updates_and_says_so(client, job):
    model, zeros = counting_model(client), plain().state_dict() | {"0.weight": torch.zeros(ROWS, 4)}
    lost = pytest.raises(embank.UpdatesLost, match="loaded a state dict")
    with lost, holding_host(client.address, **job) as step:
        step(settles=True)
        load_over_others(model, zeros)
        step()
    assert model.state_dict()["0.weight"].eq(0).all()


PAUSED = """
import sys, embank, numpy as np

client = embank.connect(sys.argv[1], cache=embank.CacheConfig(flush_interval=600, wire="f32"))
table, ids = client.table("0"), np.arange(30)
job = client.job("earlier", [table], host=0, hosts=1) if sys.argv[2] == "solo" else None
while (command := input()) != "close":
    try:
        table.lookup(ids)
        (job.step if job else client.update_many)([(table, ids, -np.ones((30, 4), np.float32))])
        client.flush() if command == "flush" else table.lookup(ids)
    except embank.UpdatesLost as error:
        print(error, end="")
    print(flush=True)
try:
    client.close()
except embank.UpdatesLost as error:
    print(error)
"""


def load_while_a_trainer_is_paused(client, job, then):
    """Returns whether the rows are still the loaded ones when it has gone, and what it has printed."""
    model, best = counting_model(client), plain(seed=1).state_dict()
    command = [sys.executable, "-c", PAUSED, client.address, job]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as trainer:
        for _ in range(3):
            print("step", file=trainer.stdin, flush=True)
            trainer.stdout.readline()
        trainer.send_signal(signal.SIGSTOP)
        try:
            time.sleep(3.5)  # Less than any restart takes.
            load_over_others(model, best)
        finally:
            trainer.send_signal(signal.SIGCONT)
        printed = trainer.communicate("\n".join(then))[0]
    assert trainer.returncode == 0
    return torch.equal(model.state_dict()["0.weight"], best["0.weight"]), printed


@pytest.mark.parametrize("job", ["no job", "solo"])
def test_a_load_shuts_out_a_trainer_that_was_paused_and_wakes_only_to_close(client, job):
    is_as_loaded, printed = load_while_a_trainer_is_paused(client, job, ["close"])
    assert is_as_loaded and "loaded a state dict" in printed


@pytest.mark.parametrize("job", ["no job", "solo"])
def test_a_load_shuts_out_a_trainer_that_was_paused_and_trains_on(client, job):
    is_as_loaded, printed = load_while_a_trainer_is_paused(client, job, ["flush", "close"])
    assert is_as_loaded and "loaded a state dict" in printed


@pytest.mark.parametrize("steps_alone", [True, False])
def test_an_evaluators_load_costs_a_synchronous_job_no_step(client, steps_alone):
    warnings.filterwarnings("ignore", ".*someone else is writing it too", embank.StalenessWarning)
    model, zeros = counting_model(client), plain().state_dict() | {"0.weight": torch.zeros(ROWS, 4)}

    def step(host):
        jobs[host].tables[0].read(IDS)  # So it has heard of the load.
        jobs[host].step([(jobs[host].tables[0], IDS, -torch.ones(ROWS, 4))])

    with ExitStack() as stack, ThreadPoolExecutor(2) as pool:
        options = {"timeout": 10, "cache": embank.CacheConfig(wire="f32")}
        hosts = [stack.enter_context(embank.connect(client.address, **options)) for _ in range(2)]
        jobs = [it.job("earlier", [it.table("0")], host=number, hosts=2) for number, it in enumerate(hosts)]
        list(pool.map(step, range(2)))
        list(pool.map(methodcaller("drain"), jobs))
        model[0].table.overwrite(IDS, zeros["0.weight"])  # A load of other rows would shut the whole job out.
        load_over_others(model, zeros)
        if steps_alone:
            step(0)
            jobs[0].close()
        else:
            list(pool.map(lambda host: (step(host), jobs[host].close()), range(2)))
    assert model.state_dict()["0.weight"].eq(1 if steps_alone else 2).all()


def test_a_fence_does_not_outlive_its_log(client, new_cluster, tmp_path):
    model, optimizer = start(client)
    train(model, optimizer, steps=50)
    model.load_state_dict(plain(seed=1).state_dict())
    tables, [weights] = embank.torch.save_tables(model, tmp_path), kept(model)
    expected, (other, its_optimizer) = train(model, optimizer), start(new_cluster)
    embank.torch.restore_tables(other, tables)
    other.load_state_dict(weights)
    torch.testing.assert_close(train(other, its_optimizer), expected)


def test_a_job_is_not_shut_out_by_its_own_load(client):
    with embank.connect(client.address) as own:
        model, zeros = counting_model(own), plain().state_dict() | {"0.weight": torch.zeros(ROWS, 4)}
        with own.job("own", model[0].tables, host=0, hosts=1):
            optimizer, loss = Optimizer(model), -model[0](IDS).sum()
            model.load_state_dict(zeros)
            loss.backward()
            optimizer.step()
    assert (client.table("0").read(IDS)[0] == 1).all()


def with_padding_of_ones():
    model = plain(padding_idx=1)
    nn.init.ones_(model[0].weight[1].detach())
    return model


@pytest.mark.parametrize("device", ["cpu", "meta"])
@pytest.mark.parametrize("way", ["restart", "resume"])
def test_a_padding_row_that_is_not_zero_outlives_the_program(client, new_cluster, tmp_path, device, way):
    model, _ = start(client, plain(padding_idx=1, device=device))
    assert not model[0](IDS)[1].any()
    model.load_state_dict(with_padding_of_ones().state_dict())
    embank.torch.save(tmp_path, {"model": model})
    later, _ = start(client if way == "restart" else new_cluster, plain(padding_idx=1, device=device))
    if way == "resume":
        embank.torch.resume(tmp_path, {"model": later}, tables="roll back")
    assert torch.equal(later[0](IDS), with_padding_of_ones()[0](IDS))


def test_batches_that_were_prefetched_see_a_loaded_padding_row(client):
    (model, _), loaded = start(client, plain(padding_idx=1)), with_padding_of_ones()
    for step, ids in enumerate(embank.torch.prefetch([IDS] * 6, {model[0]: lambda batch: batch})):
        if step == 2:
            model.load_state_dict(loaded.state_dict())
        assert model[0](ids)[1].tolist() == [step >= 2] * 4


def test_a_tied_table_from_the_meta_device_shows_the_padding_row_that_its_other_module_trains(client):
    model = nn.ModuleList([nn.Embedding(ROWS, 4, 1, device="meta"), nn.Embedding(ROWS, 4, device="meta")])
    model[1].weight = model[0].weight
    train(convert(model, client)[1], Optimizer(model))
    assert torch.equal(model[0](IDS), model[1](IDS))


@pytest.mark.parametrize("strict", [False, True])
def test_a_program_is_not_exported_without_its_rows(client, strict):
    model, _ = start(client)
    with pytest.raises((WeightError, torch._dynamo.exc.TorchDynamoException), match="revert"):
        torch.export.export(model.eval(), (IDS,), strict=strict)
    torch.export.export(embank.torch.revert(model), (IDS,), strict=strict)


@pytest.mark.parametrize("pre_dispatch", [False, True])
def test_a_graph_is_not_traced_with_the_rows_of_its_example(client, pre_dispatch):
    with pytest.raises(WeightError, match="revert"):
        make_fx(start(client)[0], pre_dispatch=pre_dispatch)(IDS)


def test_a_state_that_was_not_copied_does_not_bring_back_only_the_weights_that_a_load_has_replaced(client):
    model, _ = start(client)
    earlier = model.state_dict()
    model.load_state_dict(plain(seed=1).state_dict(), assign=True)
    with pytest.raises(RowsMismatch, match="not copied"):
        model.load_state_dict(earlier)
    assert torch.equal(model(IDS), plain(seed=1)(IDS))


@pytest.mark.filterwarnings("ignore:.*single process")
@pytest.mark.parametrize("size", [{}, {"small_table_bytes": 0}], ids=["small", "large"])
def test_a_save_in_the_background_has_the_rows_or_their_moment(client, tmp_path, size):
    model, optimizer = start(client, **size)
    expected, dense = train(model, optimizer), torch.optim.Adagrad(model.parameters())
    with pytest.warns(RuntimeWarning, match="too large") if size else nullcontext():
        dcp.async_save({"model": model, "dense": dense}, checkpoint_id=tmp_path).result()
    if not size:
        train(model, optimizer)
    dcp.load({"model": model, "dense": dense}, checkpoint_id=tmp_path)
    assert torch.equal(model(IDS), expected)


def test_another_ranks_load_does_not_pass_for_training(client):
    model, state = convert(plain(), client), plain().state_dict()
    model.load_state_dict(state)
    with embank.connect(client.address) as other:  # As one that had found them different does.
        other.table("0").overwrite(IDS, state["0.weight"])
    assert not torch.equal(train(model, Optimizer(model)), plain()(IDS))


def test_a_roll_back_leaves_a_tables_gradient_as_it_does_the_dense_ones(client, tmp_path):
    model, optimizer = start(client)
    embank.torch.save(tmp_path, state := {"model": model, "optimizer": optimizer})
    outputs = []
    for rolls_back_first in True, False:
        calls = [partial(embank.torch.resume, tmp_path, state, tables="roll back")] * 2
        calls.insert(2 if rolls_back_first else 1, lambda: model(IDS).sum().backward())
        optimizer.zero_grad()
        for call in *calls, optimizer.step:
            call()
        outputs.append(model(IDS))
    assert torch.equal(*outputs)


@pytest.mark.parametrize("end", ["replace", "keep", "forget and replace", "revert", "close"])
def test_aliases_keep_the_rows_of_a_model_that_has_lost_its_table(client, end):
    with embank.connect(client.address) as own:
        last = train(*(trial := start(own)))
        best, rows, expected = trial[0].state_dict(), trial[0][0].weight.detach(), trial[0][0](IDS).tolist()
        if end == "forget and replace":
            del trial
            gc.collect()
        if end == "revert":
            embank.torch.revert(trial[0])
        elif end != "close":
            train(*start(own, plain(seed=1), if_exists=end.split()[-1]))
    load_over_others(model := start(client)[0], best)
    assert torch.equal(model(IDS), last) and rows.tolist() == expected


def test_a_state_follows_a_model_that_trains_on_after_revert(client):
    state = (model := start(client)[0]).state_dict()
    train(embank.torch.revert(model), torch.optim.SGD(model.parameters(), 0.1))
    torch.testing.assert_close(copy.deepcopy(state), model.state_dict(), rtol=0, atol=0)
