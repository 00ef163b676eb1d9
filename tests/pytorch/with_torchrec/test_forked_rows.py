"""A model starts from another's rows, with settings of its own for each table."""

import torch
from pair import Job, assert_close, new_rows, on_ranks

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
