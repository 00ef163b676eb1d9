"""A table for which the user gives only a name and a width must train."""

import numpy as np
import pytest
import torch
from torch.nn import functional

import embank

IDS = np.arange(1000)


def first_values(table):
    return table.read(IDS)[0]


def test_a_model_that_multiplies_two_default_tables_learns(client):
    torch.manual_seed(0)
    users, items = (embank.torch.Embedding(client.table(name, dim=8)) for name in ("users", "items"))
    sparse = embank.torch.Optimizer(torch.nn.ModuleList([users, items]))
    for _ in range(300):
        user, item = torch.randint(20, (2, 128))
        logits = (users(user) * items(item)).sum(1)
        loss = functional.binary_cross_entropy_with_logits(logits, (user + item) % 2.0)
        sparse.zero_grad()
        loss.backward()
        sparse.step()
    assert loss < 0.2, "guessing scores 0.69"


@pytest.mark.parametrize(("dim", "lr"), [(16, 1 / 32), (64, 1 / 64)])
def test_the_default_rate_falls_with_the_width_and_first_values_are_small(client, name, dim, lr):
    table = client.table(name, dim)
    assert table.optimizer == embank.RowwiseAdagrad(lr=lr)
    assert first_values(table).std() == pytest.approx(0.01, rel=0.05)


@pytest.mark.parametrize("init", [None, embank.Normal(), embank.Uniform(-1, 1)])
def test_tables_without_a_seed_are_unrelated_and_open_again_as_they_were(client, connect, name, init):
    first, second = (first_values(client.table(f"{name}.{n}", dim=8, init=init)) for n in range(2))
    assert abs(np.corrcoef(first.ravel(), second.ravel())[0, 1]) < 0.06
    assert (first_values(connect().table(f"{name}.0", dim=8, init=init)) == first).all()
    client.drop_table(f"{name}.0")
    assert (first_values(client.table(f"{name}.0", dim=8, init=init)) == first).all(), "a run must repeat"


def test_a_seed_that_is_given_decides_alone_and_cannot_change(client, name):
    first, second = (client.table(f"{name}.{n}", dim=2, init=embank.Normal(seed=0)) for n in range(2))
    assert (first_values(first) == first_values(second)).all()
    assert client.table(first.name, init=embank.Normal()).init == embank.Normal(seed=0)
    for other in embank.Normal(seed=1), embank.Normal(std=2), embank.Uniform(0, 1):
        with pytest.raises(ValueError, match="was created with"):
            client.table(first.name, init=other)


def test_rows_that_were_never_updated_survive_a_restore_and_an_import_under_another_name(tmp_path):
    with embank.local() as client:
        first = first_values(client.table("ads", dim=4, init=embank.Normal()))
        client.checkpoint(tmp_path / "checkpoint")
        client.export("ads", tmp_path / "export")
    with embank.local() as client:
        client.restore(tmp_path / "checkpoint")
        client.import_table("copy", tmp_path / "export")
        for name in "ads", "copy":
            assert (first_values(client.table(name, dim=4, init=embank.Normal())) == first).all()


@pytest.mark.parametrize("init", [None, embank.Normal()])
def test_new_rows_of_imported_tables_are_random_too(client, name, init):
    for n in range(2):
        client.import_table(f"{name}.{n}", np.ones((1, 4)), optimizer=embank.Sgd(0.1), init=init)
    first, second = (first_values(client.table(f"{name}.{n}", init=init))[1:] for n in range(2))
    assert (first != second).mean() > 0.99
