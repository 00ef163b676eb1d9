"""Saves and exports suit each way in which TorchRec may hold its shards."""

import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from pair import Job, assert_close, batches, new_rows, on_ranks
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


def check_a_new_model_with_prefetch_repeats_the_bits_of_the_one_that_saved(client, folder):
    def run():
        job = Job(new_rows(client, prefix=f"{folder.name}.", if_exists="keep", staleness=None), *RULE)
        first = 60 if embank.torch.resume(folder / "save", job.state, tables="roll back") else 0
        for step, batch in enumerate(embank.torch.prefetch(list(batches(1, 80))[first:], job.rows), first):
            job.optimizer.zero_grad()
            job.model(batch)[0].backward()
            job.optimizer.step()
            if step == 59:
                embank.torch.save(folder / "save", job.state)
        return job.weights()

    torch.testing.assert_close(run(), run(), rtol=0, atol=0)


@pytest.mark.parametrize(
    "check",
    [
        check_a_new_model_with_prefetch_repeats_the_bits_of_the_one_that_saved,
        check_a_save_of_dtensors_resumes,
        check_an_export_loads_by_columns,
    ],
)
def test_on_two_ranks(cluster, tmp_path, check):
    on_ranks(2, check, cluster, tmp_path)
