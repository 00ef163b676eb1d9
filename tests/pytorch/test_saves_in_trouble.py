"""A save meets an outage of the coordinator, and a restored table's rows expire before the load."""

import os
import signal
from copy import deepcopy
from functools import partial
from unittest.mock import patch

import pytest
import torch
import torch.distributed as dist
from ranks import on_ranks
from torch import nn
from torch.distributed.checkpoint.state_dict import get_model_state_dict, set_model_state_dict

import embank
from embank.torch import Embedding, Optimizer, RowsMismatch, convert, restore_tables, save, save_tables
from harness import Cluster, age_all_rows, wait_until
from harness.process import pause
from known_issues import STEADY

COUNTING = {"dim": 1, "optimizer": embank.Sgd(1.0), "init": embank.Zeros()}


def add_one(model, optimizer, ids=(7,)):
    optimizer.zero_grad()
    (-model(torch.tensor(ids)).sum()).backward()
    optimizer.step()


def save_in_an_outage(coordinator, folder, is_midway, table, rank):
    model = Embedding(table)
    optimizer, write_rows = Optimizer(model), embank.torch.saves._save_writer.write_rows

    def stop():
        if rank == 0:
            pause(coordinator)
        dist.barrier()

    def stop_and_write_rows(*arguments, **options):
        pause(coordinator)
        return write_rows(*arguments, **options)

    add_one(model, optimizer)
    optimizer.drain()
    if not is_midway:
        stop()
    with (
        patch("embank.torch.saves._save_writer.write_rows", stop_and_write_rows if is_midway else write_rows),
        pytest.raises(embank.Unavailable),
    ):
        save(folder, {"model": model})
    dist.barrier()
    os.kill(coordinator, signal.SIGCONT)
    add_one(model, optimizer)
    optimizer.drain()
    return table.read([7])[0].item()


@pytest.mark.parametrize("is_midway", [False, True])
def test_ranks_train_on_after_a_save_that_met_an_outage_of_the_coordinator(tmp_path, is_midway):
    with (
        Cluster(tmp_path, servers=1, shards=1, coordinator_flags=STEADY) as cluster,
        embank.connect(cluster.address, timeout=10) as client,
    ):
        job = partial(save_in_an_outage, cluster.coordinators[0].pid, tmp_path / "saved", is_midway)
        assert on_ranks(2, job, client.table("ads", **COUNTING), tmp_path) == [2, 2]


@pytest.fixture
def client():
    with embank.local(shards=1, cache=embank.CacheConfig(bytes=0)) as client:
        yield client


def wait_for_expiry(client, name):
    client.table(name, retention=embank.Retention(ttl=1))  # Only now, so that no row goes too early.
    wait_until(lambda: client.table_stats(name)[0] == 0, "the rows have expired")


def test_a_state_dict_loads_after_the_restore_of_its_rows_though_they_have_expired(client, tmp_path):
    model = Embedding(client.table("ads", **COUNTING, retention=embank.Retention(ttl=1000)))
    add_one(model, optimizer := Optimizer(model))
    earlier = deepcopy(model.state_dict())
    add_one(model, optimizer)
    age_all_rows(client, "ads")
    saved, state = save_tables(model, tmp_path), deepcopy(model.state_dict())
    restore_tables(model, saved)
    wait_for_expiry(client, "ads")
    with pytest.raises(RowsMismatch):
        model.load_state_dict(earlier)
    model.load_state_dict(state)
    with embank.connect(client.address) as stranger:
        stranger.table("ads").update([8], [[1.0]])
    with pytest.raises(RowsMismatch):
        model.load_state_dict(state)


def test_it_does_not_load_beside_other_rows_with_as_many_updates_that_another_has_restored(client, tmp_path):
    model = Embedding(client.table("ads", **COUNTING, retention=embank.Retention(ttl=1000)))
    optimizer, at_first, trials = Optimizer(model), save_tables(model, tmp_path), []
    for row in 1, 2:
        add_one(model, optimizer, ids=(row,))
        trials.append((save_tables(model, tmp_path), deepcopy(model.state_dict())))
        restore_tables(model, at_first)
    restore_tables(model, trials[0][0])
    with embank.connect(client.address) as other:
        restore_tables(Embedding(other.table("ads")), trials[1][0])
    with pytest.raises(RowsMismatch):
        model.load_state_dict(trials[0][1])


def test_so_does_a_small_table_with_larger_ids_under_distributed_checkpoint(client, tmp_path):
    model = convert(nn.Sequential(nn.Embedding(4, 64)), client, optimizer=embank.Sgd(1.0))
    add_one(model, Optimizer(model), ids=(1, 2**40))
    age_all_rows(client, "0")
    saved, state = save_tables(model, tmp_path), deepcopy(get_model_state_dict(model))
    with pytest.raises(embank.torch.WeightError, match="does not hold them"):
        state["0.weight"].sum()
    restore_tables(model, saved)
    wait_for_expiry(client, "0")
    set_model_state_dict(model, state)
