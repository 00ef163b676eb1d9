"""A model starts from another's rows, with settings of its own for each table."""

import pytest
import torch
from pair import TABLES, Job, assert_close, new_rows, on_ranks

import embank


def fork(client, folder):
    (prod := Job(new_rows(client), torch.optim.Adagrad)).train(1)
    prod.rows.save(folder / "prod")
    limit = embank.Retention(max_rows=10_000)
    job = Job(new_rows(client, retention=lambda config: limit if config.name == "ads" else None))
    job.rows.warm_start(folder / "prod")
    with embank.torch.accept_current_rows():
        job.model.load_state_dict(prod.model.state_dict())
    assert_close(job.weights(), prod.weights())
    assert_close(job.train(2, steps=1), prod.train(2, steps=1))
    names = {it.name for it in job.rows.tables}
    limited = [it.name for it in client.tables() if it.name in names and it.retention.max_rows]
    assert [it.rpartition(".")[2] for it in limited] == ["ads"]


def test_a_forks_first_loss_is_the_originals(cluster, tmp_path):
    on_ranks(2, fork, cluster, tmp_path)


def fork_with_more_rows(client, folder):
    (prod := Job(new_rows(client))).train(1)
    prod.rows.save(folder / "prod")
    job = Job(new_rows(client), tables=TABLES | {"ads": (250, *TABLES["ads"][1:])})
    with pytest.raises(embank.torch.RowsMismatch, match="ads' has num_embeddings=250, saved as 200"):
        job.rows.warm_start(folder / "prod")
    job.rows.warm_start(folder / "prod", resized=["*.ads"])
    [ours], [theirs] = ([it for it in side.rows.tables if it.name.endswith(".ads")] for side in (job, prod))
    assert (ours.read(range(200))[0] == theirs.read(range(200))[0]).all()


def test_a_fork_has_another_num_embeddings_only_if_told(cluster, tmp_path):
    on_ranks(1, fork_with_more_rows, cluster, tmp_path)
