"""Distributed checkpoints from when the stand-in for a weight was one number load by the guide's recipe."""

import copy
from functools import partial

import pytest
import torch
import torch.distributed.checkpoint as dcp
from ranks import on_ranks
from torch import nn
from torch.distributed.checkpoint.state_dict import (
    StateDictOptions,
    get_state_dict,
    set_model_state_dict,
    set_optimizer_state_dict,
    set_state_dict,
)
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.utils._pytree import keystr, tree_map_with_path

import embank
import embank.torch

pytestmark = pytest.mark.filterwarnings("ignore:.*too large", "ignore:.*single process")

IDS = torch.arange(30)


def start(client, seed, rule=torch.optim.Adam, wrap=lambda it: it, **options):
    torch.manual_seed(seed)
    model = nn.Sequential(nn.Embedding(len(IDS), 4), nn.Linear(4, 1), nn.Linear(1, 1))
    model = wrap(embank.torch.convert(model, client, if_exists="replace", **options))
    return model, rule(model.parameters(), 0.1), embank.torch.Optimizer(model)


def train(model, dense, sparse):
    for _ in range(2):
        (model(IDS) - 1).square().mean().backward()
        dense.step()
        sparse.step()
        dense.zero_grad()
    sparse.drain()
    return model(IDS).detach()


def as_it_was(state):
    def shrink(path, it):
        return torch.ones(1, 1) if "anchor_weight" in keystr(path) and it.dim() else it

    return tree_map_with_path(shrink, state)


def state_of(model, dense, options=None):
    return dict(zip(("model", "dense"), get_state_dict(model, dense, options=options), strict=True))


@pytest.mark.parametrize("rule", [torch.optim.Adam, torch.optim.Adagrad])
@pytest.mark.parametrize("size", [{}, {"small_table_bytes": 0}], ids=["small", "large"])
def test_an_earlier_distributed_checkpoint_resumes(client, tmp_path, rule, size):
    train(*(first := start(client, 0, rule, **size)))
    tables = embank.torch.save_tables(first[0], tmp_path / "tables")
    dcp.save(as_it_was(state_of(*first[:2])), checkpoint_id=tmp_path)
    expected = train(*first)
    model, dense, sparse = start(client, 1, rule, **size)
    dcp.load(saved := state_of(model, dense), checkpoint_id=tmp_path)
    embank.torch.restore_tables(model, tables)
    set_state_dict(model, dense, model_state_dict=saved["model"], optim_state_dict=saved["dense"])
    assert torch.equal(train(model, dense, sparse), expected)


def test_other_tensors_of_one_number_must_still_fit(client, tmp_path):
    start(client, 0)[0].state_dict()
    dcp.save({"weight": torch.ones(1, 1)}, checkpoint_id=tmp_path)
    with pytest.raises(dcp.CheckpointException, match="Size mismatch"):
        dcp.load({"weight": torch.ones(2, 5)}, checkpoint_id=tmp_path)


def resume_by_broadcast(folder, table, rank):
    options = {"wrap": partial(fully_shard, mesh=init_device_mesh("cpu", (2,))), "small_table_bytes": 0}
    how = StateDictOptions(full_state_dict=True, broadcast_from_rank0=True)
    train(*(first := start(table.client, 0, **options)))
    first[0].reshard()
    tables = embank.torch.save_tables(first[0], folder / "tables")
    saved = as_it_was(state_of(*first[:2], how))
    weights, moments = ({}, {}) if rank else copy.deepcopy((saved["model"], saved["dense"]))
    expected = train(*first)
    model, dense, sparse = start(table.client, 1, **options)
    embank.torch.restore_tables(model, tables)
    set_model_state_dict(model, weights, options=how)
    set_optimizer_state_dict(model, dense, moments, options=how)
    return train(model, dense, sparse), expected


def test_an_earlier_full_state_is_broadcast_to_sharded_ranks(client, tmp_path):
    unused = client.table("unused", 1)
    for found, expected in on_ranks(2, partial(resume_by_broadcast, tmp_path), unused, tmp_path):
        torch.testing.assert_close(found, expected)
