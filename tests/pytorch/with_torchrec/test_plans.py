"""Saves and exports suit each way in which TorchRec may hold its shards."""

import pytest
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from pair import Job, assert_close, new_rows, on_ranks
from torchrec.distributed import ShardingEnv
from torchrec.optim import RowWiseAdagrad

import embank

RULE = RowWiseAdagrad, {"lr": 0.05, "eps": 1e-3}


def check_a_save_of_dtensors_resumes(client, folder):
    for sharding in "table_wise", "column_wise":
        env = ShardingEnv(2, dist.get_rank(), dist.group.WORLD, output_dtensor=True)
        job = Job(new_rows(client, lambda it: it.name == "users"), *RULE, sharding, env=env)
        job.train(1)
        embank.torch.save(folder / sharding, job.state)
        expected = job.train(2), job.weights()
        embank.torch.resume(folder / sharding, job.state, tables="roll back")
        assert_close((job.train(2), job.weights()), expected)


def check_an_export_loads_by_columns(client, folder):
    (ours := Job(new_rows(client), *RULE)).train(1)
    plain = Job(None, *RULE, "column_wise")
    with ours.rows.exporting({"ads": len(plain.model.plan.plan["bags"]["ads"].ranks)}):
        dcp.save(ours.state, checkpoint_id=folder / "out")
    dcp.load(plain.state, checkpoint_id=folder / "out")
    assert_close(plain.weights(), ours.weights())


@pytest.mark.parametrize("check", [check_a_save_of_dtensors_resumes, check_an_export_loads_by_columns])
def test_on_two_ranks(cluster, tmp_path, check):
    on_ranks(2, check, cluster, tmp_path)
