"""The shards' optimizers against PyTorch's, through a real cluster."""

import numpy as np
import pytest
import torch

import embank

ROWS, DIM, STEPS = 12, 19, 60


class RowwiseAdagrad(torch.optim.Optimizer):
    """What FBGEMM calls exact row-wise Adagrad. PyTorch has none."""

    def __init__(self, params, lr, eps, initial):
        super().__init__(params, {"lr": lr})
        self.eps, self.squares = eps, initial

    @torch.no_grad()
    def step(self):
        (group,) = self.param_groups
        (row,) = group["params"]
        gradient = row.grad.to_dense()
        self.squares += gradient.square().mean()
        row -= group["lr"] * gradient / (self.squares.sqrt() + self.eps)


@pytest.mark.filterwarnings("ignore:Sparse invariant checks")
@pytest.mark.parametrize(
    ("ours", "theirs"),
    [
        (embank.Sgd(0.1), lambda row: torch.optim.SGD(row, 0.1)),
        (embank.Adagrad(0.1), lambda row: torch.optim.Adagrad(row, 0.1)),
        (
            embank.Adagrad(0.1, 0.01, 2.0),
            lambda row: torch.optim.Adagrad(row, 0.1, eps=0.01, initial_accumulator_value=2.0),
        ),
        (embank.RowwiseAdagrad(0.1), lambda row: RowwiseAdagrad(row, 0.1, 1e-10, 0.0)),
        (embank.RowwiseAdagrad(0.1, 0.01, 2.0), lambda row: RowwiseAdagrad(row, 0.1, 0.01, 2.0)),
        (embank.Adam(0.1), lambda row: torch.optim.SparseAdam(row, 0.1)),
        (embank.Adam(0.1, (0.5, 0.9), 0.01), lambda row: torch.optim.SparseAdam(row, 0.1, (0.5, 0.9), 0.01)),
    ],
)
@pytest.mark.parametrize("scheduled", [False, True])
def test_an_uncached_worker_computes_what_pytorch_does(connect, new_table, ours, theirs, scheduled):
    table = new_table(connect(bytes=0), dim=DIM, optimizer=ours, init=embank.Normal(seed=1))
    # An optimizer for each row, because Adam here corrects a row's bias by that row's own steps.
    rows = [torch.nn.Parameter(torch.tensor(row[None])) for row in table.lookup(np.arange(ROWS))]
    optimizers = [theirs([row]) for row in rows]
    random = np.random.default_rng(0)
    for step in range(STEPS):
        ids = random.integers(ROWS, size=8)
        expected = torch.cat(rows).detach().numpy()
        np.testing.assert_allclose(table.lookup(ids), expected[ids], atol=2e-5)
        gradients = random.normal(size=(len(ids), DIM)).astype(np.float32)
        rate = 0.1 / (1 + step) if scheduled else None
        table.update(ids, gradients, lr=rate)
        for id in set(ids):
            rows[id].grad = torch.tensor(gradients[ids == id].sum(axis=0, keepdims=True)).to_sparse(1)
            optimizers[id].param_groups[0]["lr"] = rate or 0.1
            optimizers[id].step()
    table.flush()
    np.testing.assert_allclose(table.read(np.arange(ROWS))[0], torch.cat(rows).detach().numpy(), atol=2e-5)


def test_adams_count_of_steps_is_right_after_merged_updates(client, new_table):
    table, ids = new_table(optimizer=embank.Adam(), retention=embank.Retention(ttl=86400)), np.arange(200)
    for first in ids:
        table.update(ids[first:], np.ones_like(table.lookup(ids[first:])))
    table.flush()
    assert client.read_rows(table.name, ids)[1]["step"].tolist() == (ids + 1).tolist()
