"""Weight decay and FTRL against plain PyTorch, for a lone worker and for synchronous jobs."""

import pickle
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import numpy as np
import pytest
import torch

import embank

ROWS, DIM, STEPS = 12, 19, 80
ALL = np.arange(ROWS)
OPTIMIZERS = [
    embank.Sgd(0.1, weight_decay=0.2),
    embank.Adagrad(0.1, weight_decay=0.2),
    embank.RowwiseAdagrad(0.1, weight_decay=0.2),
    embank.Adam(0.03, eps=1e-12, weight_decay=0.2),
    embank.Ftrl(0.5, l1=1.5, l2=2.0, beta=0.5, initial_accumulator=0.1),
]


class RowwiseAdagrad(torch.optim.Optimizer):
    def __init__(self, params, lr, weight_decay):
        super().__init__(params, {"lr": lr})
        self.weight_decay, self.squares = weight_decay, 0.0

    @torch.no_grad()
    def step(self):
        (row,) = self.param_groups[0]["params"]
        gradient = row.grad + self.weight_decay * row
        self.squares += gradient.square().mean()
        row -= self.param_groups[0]["lr"] * gradient / self.squares.sqrt()


class Ftrl(torch.optim.Optimizer):
    """Algorithm 1 of McMahan and others (2013), from the `z` that gives the first values without `l1`."""

    def __init__(self, params, settings):
        super().__init__(params, {})
        self.it, self.n = settings, torch.full_like(params[0], settings.initial_accumulator)
        self.z = -params[0].detach() * self.divisor()

    def divisor(self):
        return (self.it.beta + self.n.sqrt()) / self.it.lr + self.it.l2

    @torch.no_grad()
    def step(self):
        (w,) = self.param_groups[0]["params"]
        sigma = ((self.n + w.grad**2).sqrt() - self.n.sqrt()) / self.it.lr
        self.z, self.n = self.z + w.grad - sigma * w, self.n + w.grad**2
        w[:] = torch.where(
            self.z.abs() <= self.it.l1, 0, (self.z.sign() * self.it.l1 - self.z) / self.divisor()
        )


def plain_optimizer(row, ours):
    match ours:
        case embank.Sgd(lr, decay):
            return torch.optim.SGD([row], lr, weight_decay=decay)
        case embank.Adagrad(lr, weight_decay=decay):
            return torch.optim.Adagrad([row], lr, weight_decay=decay)
        case embank.RowwiseAdagrad(lr, weight_decay=decay):
            return RowwiseAdagrad([row], lr, decay)
        case embank.Adam(lr, betas, eps, decay):
            return torch.optim.Adam([row], lr, betas, eps, decay)
        case embank.Ftrl():
            return Ftrl([row], ours)


def batch_of(step, trainer):
    random = np.random.default_rng([step, trainer])
    return random.integers(ROWS, size=5), random.normal(size=(5, DIM)).astype(np.float32)


def rate_at(step, optimizer):
    return optimizer.lr if isinstance(optimizer, embank.Ftrl) else optimizer.lr / (1 + step / 20)


def reference(first, optimizer, trainers):
    """The rows before each step and after the last. Each is a parameter, which steps if it has a gradient."""
    rows = [torch.nn.Parameter(torch.tensor(row, dtype=torch.float64)) for row in first]
    optimizers, history = [plain_optimizer(row, optimizer) for row in rows], [first]
    for step in range(STEPS):
        ids, gradients = map(
            np.concatenate, zip(*(batch_of(step, it) for it in range(trainers)), strict=True)
        )
        for id in set(ids):
            rows[id].grad = torch.tensor(gradients[ids == id]).double().sum(0)
            optimizers[id].param_groups[0]["lr"] = rate_at(step, optimizer)
            optimizers[id].step()
        history.append(torch.stack(rows).detach().numpy())
    return history


def on_hosts(connect, name, hosts, train, **cache):
    """Runs `train(table, job)` on each host of a synchronous job, and drains it."""

    def run(host, client):
        table = client.table(name)
        with client.job(name, [table], host=host, hosts=hosts) as job:
            train(table, job)
            job.drain()
            return table.stats()

    with ThreadPoolExecutor(hosts) as pool:
        return list(pool.map(run, range(hosts), [connect(**cache) for _ in range(hosts)]))


@pytest.mark.parametrize("optimizer", OPTIMIZERS, ids=lambda it: type(it).__name__)
@pytest.mark.parametrize("cache_bytes", [0, 6000, "64MiB"])
def test_a_lone_worker_computes_what_pytorch_does(connect, new_table, optimizer, cache_bytes):
    table = new_table(connect(bytes=cache_bytes), dim=DIM, optimizer=optimizer, init=embank.Normal(seed=1))
    assert table.optimizer == optimizer
    expected = reference(table.read(ALL)[0], optimizer, trainers=1)
    for step in range(STEPS):
        ids, gradients = batch_of(step, 0)
        np.testing.assert_allclose(table.lookup(ids), expected[step][ids], atol=2e-5)
        table.update(ids, gradients, lr=rate_at(step, optimizer))
    table.flush()
    np.testing.assert_allclose(table.read(ALL)[0], expected[-1], atol=2e-5)
    if cache_bytes == "64MiB":
        stats = table.stats()
        assert stats.rows_pulled <= 3 * ROWS, "the copies were stepped, and not read again"
        assert isinstance(optimizer, embank.Ftrl) or stats.rows_pushed < stats.updates_accepted / 4


@pytest.mark.parametrize("optimizer", OPTIMIZERS, ids=lambda it: type(it).__name__)
def test_an_exact_job_computes_what_pytorch_does_on_the_joint_batch(connect, new_table, optimizer):
    exact = embank.Staleness(slack=0)
    table = new_table(dim=DIM, optimizer=optimizer, init=embank.Normal(seed=1), staleness=exact)
    expected = reference(table.read(ALL)[0], optimizer, trainers=3)

    def train(table, job):
        for step in range(STEPS):
            ids, gradients = batch_of(step, job.host)
            np.testing.assert_allclose(table.lookup(ids), expected[step][ids], atol=2e-5)
            job.step([(table, ids, gradients)], lr=[rate_at(step, optimizer)])

    on_hosts(connect, table.name, 3, train)
    np.testing.assert_allclose(table.read(ALL)[0], expected[-1], atol=2e-5)


@pytest.mark.parametrize("write_bound", [18, 500])
def test_a_row_under_a_lease_decays_once_for_each_step_in_which_any_host_used_it(
    connect, new_table, write_bound
):
    # So slight that 64 decays at once differ from 64 in turn by less than a tenth of one.
    decay, steps, hosts = 4e-5, 150, 3
    leases = embank.Staleness(adaptive=False, read_bound=500, write_bound=write_bound)
    optimizer = embank.Sgd(1.0, weight_decay=decay)
    table = new_table(dim=DIM, optimizer=optimizer, init=embank.Uniform(1, 2), staleness=leases)
    first = table.read(ALL)[0]
    # From a row that is seldom used to one that every host uses in every step.
    is_used = np.random.default_rng(0).random((steps, hosts, ROWS)) < np.linspace(0.02, 1, ROWS)

    def train(table, job):
        for used in is_used[:, job.host]:
            ids = np.repeat(ALL[used], 2)
            job.step([(table, ids, 0 * table.lookup(ids))])

    on_hosts(connect, table.name, hosts, train, wire="f32")
    last, versions = table.read(ALL)
    np.testing.assert_array_equal(versions, is_used.any(axis=1).sum(axis=0))
    decays = (np.log(last / first) / np.log1p(-decay)).mean(axis=1)
    np.testing.assert_allclose(decays, is_used.any(axis=1).sum(axis=0), atol=0.3)


@pytest.mark.parametrize("decay", [-0.1, float("nan"), float("inf")])
def test_an_impossible_decay_is_refused(new_table, decay):
    with pytest.raises(ValueError, match="weight_decay must be"):
        new_table(optimizer=embank.Adagrad(0.1, weight_decay=decay))


def test_a_table_can_get_another_decay_but_not_another_rule(new_table):
    new_table(optimizer=embank.Sgd(1.0, weight_decay=0.25))
    assert new_table(optimizer=embank.Sgd(1.0, weight_decay=0.5)).optimizer.weight_decay == 0.5
    with pytest.raises(embank.TableMismatch, match=r"Sgd\(lr=1.0, weight_decay=0.5\)"):
        new_table(optimizer=embank.Adagrad(1.0))


@pytest.mark.parametrize("wire", ["f32", "int8", "compact"])
def test_ftrl_makes_values_exactly_zero_and_a_cached_copy_stays_with_its_row(connect, new_table, wire):
    table = new_table(connect(wire=wire), dim=DIM, optimizer=embank.Ftrl(0.5, l1=4.0))
    for step in range(STEPS):
        ids, gradients = batch_of(step, 0)
        table.lookup(ids)
        table.update(ids, gradients)
    served = table.lookup(ALL)
    table.flush()
    rows = table.read(ALL)[0]
    assert 0.3 < (rows == 0).mean() < 0.7
    assert np.linalg.norm(served - rows) <= (0 if wire == "f32" else 0.1) * np.linalg.norm(rows)


@pytest.mark.parametrize("wrong", [{"l1": -1.0}, {"l2": float("nan")}, {"beta": 0.0}])
def test_impossible_settings_of_ftrl_are_refused(new_table, wrong):
    with pytest.raises(ValueError, match=next(iter(wrong))):
        new_table(optimizer=embank.Ftrl(0.1, **wrong))


@pytest.mark.parametrize("kind", [embank.Adagrad, embank.RowwiseAdagrad, embank.Adam])
def test_opening_a_table_changes_only_the_settings_that_are_given(new_table, kind):
    new_table(optimizer=(first := kind(0.5, eps=0.125, weight_decay=0.25)))
    for plain in kind(0.5), replace(kind(1.0), lr=0.5), pickle.loads(pickle.dumps(kind(0.5))):
        assert new_table(optimizer=plain).optimizer == first
    assert new_table(optimizer=kind(0.5, weight_decay=0.0)).optimizer == replace(first, weight_decay=0)


@pytest.mark.parametrize("wire", ["f32", "int8", "compact"])
def test_a_decay_that_diverges_gets_no_push_refused(connect, new_table, wire):
    table = new_table(
        connect(wire=wire), optimizer=embank.Sgd(1e3, weight_decay=1e3), retention=embank.Retention(ttl=1e5)
    )
    for step in range(100):
        table.update(ALL, np.ones_like(table.lookup(ALL)), lr=1e3 if step < 20 else 1e-9)
    table.flush()
    assert (table.read(ALL)[1] == 100).all()
