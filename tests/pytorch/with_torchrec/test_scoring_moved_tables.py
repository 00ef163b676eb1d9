"""A plain TorchRec model scores with the version of a sharded one, some of whose tables were moved."""

import pytest
import torch
import torch.distributed as dist
import torchrec
from pair import Job, Model, assert_close, batches, new_rows, on_ranks

import embank
from harness import Cluster


def check(client, folder):
    (job := Job(new_rows(client, prefix="run."))).train(1)
    embank.torch.publish(folder / "served", job.model, dtype="f32")
    [batch] = batches(9, 1)
    batch.features.values()[0] = 10**6  # It is beyond the table of users, and gets row 0.
    with torch.no_grad(), pytest.warns(RuntimeWarning, match="they get row 0"):
        expected = job.model.eval()(batch)[0]
    scorer = Model()
    scorer.top.to("meta")
    embank.torch.load_version(folder / "served", scorer, prefix="run.")
    assert_close(scorer(batch)[0], expected)
    dist.barrier()


def test_a_plain_model_gives_the_sharded_ones_result(tmp_path):
    with Cluster(tmp_path / "cluster", servers=2, shards=2) as cluster:
        on_ranks(2, check, cluster, tmp_path)


def test_a_collection_of_served_tables_takes_torchrecs_features(client, tmp_path):
    def new(table):
        return embank.torch.EmbeddingBagCollection(
            {"seen": table("ads", 4), "ad": table("ads", 4)}, mode="mean"
        )

    lengths = torch.tensor([1, 0, 0, 2, 3, 1])
    features = torchrec.KeyedJaggedTensor(["ad", "other", "seen"], torch.arange(7), torch.rand(7), lengths)
    embank.torch.publish(tmp_path, model := new(client.table), dtype="f32")
    embank.torch.load_version(tmp_path, scorer := new(embank.torch.ServedTable))
    assert_close(scorer(features).to_dict(), model.eval()(features).to_dict())
