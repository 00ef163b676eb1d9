"""Each rank gets back what it saved, and a save that cannot do that raises."""

from functools import partial

import numpy as np
import pytest
import torch
import torch.distributed as dist
from counters import Counting
from ranks import on_ranks
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.tensor import DTensor, Shard

import embank
from embank.torch import Embedding, resume, save


def unlike_values(folder, table, rank):
    own = {
        "order": dict.fromkeys(["ab", "ba"][rank], 0),
        "dtype": torch.zeros(2, dtype=[torch.int32, torch.float32][rank]),
        "kind": [list, tuple][rank]([1, 2]),
        "keys": {[1, True][rank]: 0},
    }
    for values in own, {"empty": torch.from_numpy(np.array([], np.int64)), "one": torch.arange(4)[rank::4]}:
        save(folder, (state := {"model": Embedding(table)}) | values)
        saved = resume(folder, state, tables="roll back")
        assert repr({it: saved[it] for it in values}) == repr(values)


def a_tensor_of_some_ranks(folder, table, rank):
    mesh = init_device_mesh("cpu", (2, 1), mesh_dim_names=("task", "shard"))["shard"]

    def state(value):
        return {
            "model": Embedding(table),
            "head": DTensor.from_local(torch.full((2,), value), mesh, [Shard(0)]),
        }

    with pytest.raises(ValueError, match="only some of the ranks"):
        save(folder, state(float(rank)))
    assert not embank.saves(folder)

    equal = state(7.0)
    head = equal["head"] = torch.nn.ParameterList([equal["head"]])
    save(folder, equal)
    torch.nn.init.zeros_(head[0])
    resume(folder, equal, tables="roll back")
    assert head[0].to_local().tolist() == [7, 7]


def the_step_after_a_save(folder, table, _rank):
    with embank.connect(table.client.address, cache=embank.CacheConfig(shared=False)) as client:
        state = {"model": Embedding(client.table("a", 4, optimizer=embank.Adagrad(0.1)))}
        optimizer = embank.torch.Optimizer(state["model"])
        for _ in range(2):
            save(folder, state)
        step = optimizer.job.next_step
        resume(folder, state, tables="roll back")
        assert optimizer.job.next_step == step


def calls_on_the_first_rank_alone(folder, table, rank):
    job = Counting(table.client, "a")
    job.train("a")
    with pytest.MonkeyPatch.context() as patch:
        patch.setitem(table.client._options, "timeout", 0.2)
        patch.setattr("embank.torch.ranks._ranks._GRACE_S", 0)
        load = partial(job.model.load_state_dict, {"a.weight": torch.zeros(10, 1)})
        for call in (partial(save, folder, job.state), load) if rank == 0 else ():
            with pytest.raises(RuntimeError, match="every rank must call it"):
                call()
    dist.barrier()
    job.train("a")
    assert save(folder, job.state)


@pytest.mark.parametrize(
    "case", [unlike_values, a_tensor_of_some_ranks, the_step_after_a_save, calls_on_the_first_rank_alone]
)
def test_on_two_ranks(client, tmp_path, case):
    on_ranks(2, partial(case, tmp_path / "run"), client.table("ads", 4), tmp_path)
