"""A lookup keeps its rows from expiring until the next step. A gradient that is older is reported."""

import time

import pytest
import torch

import embank
from embank.torch import Embedding, EmbeddingBagCollection, Optimizer, convert
from harness import Cluster, keep_training, wait_until

COUNTING = {"dim": 1, "optimizer": embank.Sgd(1.0), "init": embank.Zeros()}


def test_gradients_that_no_optimizer_takes_do_not_stop_another_tables_expiry(tmp_path):
    with Cluster(tmp_path, 2, 1) as cluster, embank.connect(cluster.address, timeout=60) as client:
        table = client.table("ads", **COUNTING, retention=embank.Retention(ttl=2))
        unstepped = Embedding(client.table("users", **COUNTING, retention=embank.Retention(ttl=3600)))
        optimizer = Optimizer(model := Embedding(table))

        def train(row):
            (unstepped(torch.tensor([row])) - model(torch.tensor([row]))).sum().backward()
            optimizer.step()
            optimizer.zero_grad()
            unstepped.zero_grad()
            table.flush()

        train(8)
        wait_until(lambda: train(7) or table.read([8])[0][0, 0] == 0, "expiry")


@pytest.mark.parametrize(("has_job", "set_to_none"), [(False, True), (False, False), (True, True)])
def test_a_discarded_gradient_does_not_date_the_next_step(tmp_path, recwarn, has_job, set_to_none):
    with Cluster(tmp_path, 2, 1) as cluster, embank.connect(cluster.address, timeout=60) as client:
        table = client.table("ads", **COUNTING, retention=embank.Retention(ttl=3))
        if has_job:
            client.job("run", [table])
        optimizer = Optimizer(model := Embedding(table))
        with keep_training(cluster.address, "ads"):
            (-model(torch.tensor([8])).sum()).backward()
            optimizer.step()
            optimizer.zero_grad()
            table.flush()
            before = table.stats().updates_overtaken
            (-model(torch.tensor([9])).sum()).backward()
            optimizer.zero_grad(set_to_none)
            wait_until(lambda: table.read([8])[0][0, 0] == 0, "expiry")
        (-model(torch.tensor([7])).sum()).backward()
        optimizer.step()
        table.flush()
        assert table.stats().updates_overtaken == before


def await_expiry(table):
    """Returns once expiry has passed all that the table's client has done so far."""
    address = table.client.address
    with keep_training(address, table.name), embank.connect(address, timeout=60) as other:
        theirs = other.table(table.name)
        theirs.update([9], -torch.ones(1, 1).numpy())
        theirs.flush()
        wait_until(lambda: theirs.read([9])[0][0, 0] == 0, "a later row's expiry")


class Loop:
    """Counts the steps of a small table's rows. As the guide says, it gets its `ttl` after `convert`."""

    def __init__(self, client, ttl, has_job=False):
        self.model = torch.nn.ModuleDict({"ads": torch.nn.Embedding(16, 1, _weight=torch.zeros(16, 1))})
        convert(self.model, client, optimizer=embank.Sgd(1.0), init=embank.Zeros())
        self.table = client.table("ads", retention=embank.Retention(ttl=ttl))
        self.job = client.job("run", [self.table]) if has_job else None
        self.weight, self.optimizer = self.model.ads.weight, Optimizer(self.model)

    def backward(self, *rows):
        (-self.model.ads(torch.tensor(rows)).sum()).backward()
        return self.weight.grad

    def step(self, gradient):
        self.weight.grad = gradient
        self.optimizer.step()
        self.optimizer.zero_grad()
        self.table.flush()

    def count(self, row):
        return self.table.read([row])[0][0, 0]

    def is_late(self, gradient):
        before = self.table.stats().updates_overtaken
        self.step(gradient)
        self.optimizer.drain()
        return self.table.stats().updates_overtaken > before


def difference(loop):
    first = loop.backward(8).clone()
    second = loop.backward(7) - first
    loop.step(first)
    return second


def sum_with_a_pushed_term(loop):
    first = loop.backward(8)
    loop.optimizer.zero_grad()
    both = first + loop.backward(7)
    loop.step(first)
    return both


def masked_in_place(loop):
    first = loop.backward(8)
    loop.optimizer.zero_grad()
    second = loop.backward(7).masked_fill_(first != 0, 0)
    loop.step(first)
    return second


def sum_of_many(loop):
    first = kept = loop.backward(8)
    for row in [7] + [8] * 20:
        loop.optimizer.zero_grad()
        kept = kept + loop.backward(row)
    loop.step(first)
    return kept


def plain_copy(loop):
    kept = torch.zeros(16, 1).copy_(loop.backward(7))
    loop.optimizer.zero_grad()
    return kept


def copied_back(loop):
    kept = loop.backward(7).clone()
    loop.optimizer.zero_grad(set_to_none=False)
    return loop.weight.grad.copy_(kept)


def interpolated(loop):
    kept = loop.backward(7) * 2
    return torch.zeros_like(kept).lerp_(kept, 0.5)


def with_a_matrix_added(loop):
    return loop.backward(7).add_(torch.ones(16, 1))


def unstepped(loop):
    return loop.backward(7)


@pytest.mark.parametrize("has_job", [False, True])
def test_whatever_is_computed_from_a_gradient_has_its_date(tmp_path, recwarn, has_job):
    ways = [
        difference,
        sum_with_a_pushed_term,
        masked_in_place,
        sum_of_many,
        copied_back,
        interpolated,
        with_a_matrix_added,
        unstepped,
    ]
    with Cluster(tmp_path, 2, 1) as cluster, embank.connect(cluster.address, timeout=60) as client:
        loop, kept = Loop(client, 1, has_job), {}
        for way in ways * 2:
            kept.setdefault(way, []).append(way(loop))
            loop.optimizer.zero_grad()
        loop.step(loop.backward(8))
        loop.optimizer.drain()
        await_expiry(loop.table)
        for way, (alone, term) in kept.items():
            assert loop.is_late(alone), way.__name__
            assert loop.is_late(loop.backward(8).add_(term)), way.__name__


@pytest.mark.parametrize(
    "way", ["eager", "compiled", "eval mode", "shared table", "later pass", "other update", "new job"]
)
def test_a_gradient_is_reported_if_expiry_has_passed_its_forward_pass(tmp_path, recwarn, way):
    with Cluster(tmp_path, 2, 1) as cluster, embank.connect(cluster.address, timeout=60) as client:
        table = client.table("ads", **COUNTING, retention=embank.Retention(ttl=1))
        modules = torch.nn.ModuleList(Embedding(table) for _ in range(1 + (way == "shared table")))
        optimizer = Optimizer(modules)
        model = torch.compile(modules[0], backend="aot_eager") if way == "compiled" else modules[0]
        modules.train(way != "eval mode")
        loss = model(torch.tensor([7])).sum()
        if way in ("other update", "eval mode"):
            table.update([8], torch.ones(1, 1).numpy())
            table.flush()
        await_expiry(table)
        before = table.stats().updates_overtaken
        if way == "new job":
            client.job("run", [table])
        loss.backward()
        if way != "eager":
            model(torch.tensor([8])).sum().backward()
        optimizer.step()
        optimizer.drain()
        assert table.stats().updates_overtaken > before


@pytest.mark.parametrize("is_compiled", [False, True])
def test_a_forward_pass_keeps_its_date_past_a_step(tmp_path, recwarn, is_compiled):
    with Cluster(tmp_path, 2, 1) as cluster, embank.connect(cluster.address, timeout=60) as client:
        table = client.table("ads", **COUNTING, retention=embank.Retention(ttl=1))
        optimizer = Optimizer(module := Embedding(table))
        model = torch.compile(module, backend="aot_eager") if is_compiled else module
        first, second = (model(torch.tensor([row])).sum() for row in (8, 7))
        first.backward()
        optimizer.step()
        optimizer.zero_grad()
        table.flush()
        await_expiry(table)
        before = table.stats().updates_overtaken
        second.backward()
        optimizer.step()
        table.flush()
        assert table.stats().updates_overtaken > before


@pytest.mark.parametrize("has_job", [False, True])
@pytest.mark.parametrize(
    "way",
    [
        "before backward",
        "in .grad",
        "other table's steps",
        "plain copy",
        "first step",
        "whole weight",
        "eval mode",
        "native",
    ],
)
def test_expiry_waits_from_a_lookup_until_its_tables_next_step(tmp_path, recwarn, way, has_job):
    with Cluster(tmp_path, 2, 1) as cluster, embank.connect(cluster.address, timeout=60) as client:
        loop, _, step_other = beside_a_short_ttl(client, 6, has_job)
        with keep_training(cluster.address, "ads"), embank.connect(cluster.address, timeout=60) as elsewhere:
            if way != "first step":
                loop.step(loop.backward(8))
            began, theirs = time.monotonic(), elsewhere.table("ads")
            theirs.update([7], -torch.ones(1, 1).numpy())
            theirs.flush()
            time.sleep(4)
            made_at = time.monotonic()
            loop.model.train(way != "eval mode")
            if way == "native":
                loop.table.lookup([7])
            elif way == "before backward":
                loss = -loop.model.ads(torch.tensor([7])).sum()
            elif way == "whole weight":
                loss = -(loop.weight * (torch.arange(16).view(16, 1) == 7)).sum()
            else:
                gradient = plain_copy(loop) if way == "plain copy" else loop.backward(7)
            was_in_time = time.monotonic() < began + 6
            while time.monotonic() < made_at + 4.5:
                if way == "other table's steps":
                    step_other(8)
                time.sleep(0.1)
            if way == "native":
                loop.table.update([7], -torch.ones(1, 1).numpy())
                loop.step(None)
            elif way in ("before backward", "whole weight"):
                loss.backward()
                loop.step(loop.weight.grad)
            else:
                loop.step(gradient)
            assert loop.count(7) == 2 or not was_in_time or time.monotonic() > made_at + 6


@pytest.mark.parametrize(
    ("keep", "has_job", "is_ttl_new"),
    [(difference, False, False), (unstepped, True, False), (unstepped, False, True)],
)
def test_expiry_waits_for_a_gradient_that_is_carried_past_steps(tmp_path, recwarn, keep, has_job, is_ttl_new):
    with Cluster(tmp_path, 2, 1) as cluster, embank.connect(cluster.address, timeout=60) as client:
        loop = Loop(client, None if is_ttl_new else 8, has_job)

        def train_until(end):
            while time.monotonic() < end:
                loop.step(loop.backward(8))
                time.sleep(0.1)

        began = time.monotonic()
        loop.step(loop.backward(7))
        train_until(began + 6)
        made_at, kept = time.monotonic(), keep(loop)
        was_in_time = time.monotonic() < began + 8
        loop.optimizer.zero_grad()
        loop.step(loop.backward(8))
        client.table("ads", retention=embank.Retention(ttl=8))
        train_until(made_at + 6)
        loop.step(kept)
        assert loop.count(7) == 2 or not was_in_time or time.monotonic() > made_at + 8


@pytest.mark.parametrize("keep", [difference, plain_copy])
def test_a_gradient_that_is_kept_for_good_does_not_stop_expiry(tmp_path, recwarn, keep):
    with Cluster(tmp_path, 2, 1) as cluster, embank.connect(cluster.address, timeout=60) as client:
        loop, kept = Loop(client, 2), []

        def has_expired():
            kept.append(keep(loop))
            loop.step(loop.backward(8))
            return loop.count(9) == 0

        loop.step(loop.backward(9))
        wait_until(has_expired, "expiry")


def beside_a_short_ttl(client, ttl, has_job):
    """A loop, and a function that steps one row of another table of its host, whose `ttl` is 1."""
    loop = Loop(client, ttl)
    other = client.table("sessions", **COUNTING, retention=embank.Retention(ttl=1))
    if has_job:
        client.job("run", [loop.table, other])
    optimizer = Optimizer(model := Embedding(other))

    def step_other(row):
        (-model(torch.tensor([row])).sum()).backward()
        optimizer.step()
        optimizer.zero_grad()
        other.flush()

    return loop, other, step_other


@pytest.mark.parametrize("keep", [difference, plain_copy, unstepped])
def test_a_gradient_that_is_kept_for_good_does_not_stop_a_shorter_ttl(tmp_path, recwarn, keep):
    with Cluster(tmp_path, 2, 1) as cluster, embank.connect(cluster.address, timeout=60) as client:
        loop, other, step_other = beside_a_short_ttl(client, 3600, has_job=False)
        _kept = keep(loop)
        step_other(9)
        wait_until(lambda: step_other(8) or other.read([9])[0][0, 0] == 0, "expiry")


def test_a_running_mean_that_every_step_pushes_does_not_stop_expiry(tmp_path, recwarn):
    with Cluster(tmp_path, 2, 1) as cluster, embank.connect(cluster.address, timeout=60) as client:
        loop = Loop(client, 2)
        loop.step(loop.backward(9))
        mean = torch.zeros_like(loop.weight)

        def has_expired():
            loop.weight.grad = mean.lerp_(loop.backward(8), 0.1).clone()
            loop.optimizer.step()
            loop.optimizer.zero_grad()
            return loop.count(9) == 0

        wait_until(has_expired, "expiry")


@pytest.mark.parametrize("has_job", [False, True])
def test_an_ordinary_tensor_has_the_date_of_its_own_step(tmp_path, recwarn, has_job):
    with Cluster(tmp_path, 2, 1) as cluster, embank.connect(cluster.address, timeout=60) as client:
        loop = Loop(client, 1, has_job)
        plain_copy(loop)
        loop.step(loop.backward(8))
        loop.optimizer.drain()
        await_expiry(loop.table)
        began = time.monotonic()
        assert not loop.is_late(plain_copy(loop)) or time.monotonic() > began + 1
        kept = plain_copy(loop)
        await_expiry(loop.table)
        assert loop.is_late(kept)


@pytest.mark.parametrize("has_job", [False, True])
@pytest.mark.parametrize("way", ["after a step", "before a step", "empty feature", "overflow"])
def test_a_gradient_that_is_gone_leaves_no_date_for_the_next(tmp_path, recwarn, way, has_job):
    with Cluster(tmp_path, 2, 1) as cluster, embank.connect(cluster.address, timeout=60) as client:
        table = client.table("ads", **COUNTING, retention=embank.Retention(ttl=4))
        users = client.table("users", **COUNTING)
        if has_job:
            client.job("run", [table, users])
        model, other = EmbeddingBagCollection({"ads": table, "users": users}), Embedding(users)
        optimizer = Optimizer(model if way == "empty feature" else (own := Embedding(table)))
        others = Optimizer(other)

        def loss(*ids):
            ids = torch.tensor(ids, dtype=torch.long)
            if way == "empty feature":
                return model({"ads": (ids, torch.tensor([0])), "users": torch.tensor([1])}).values().sum()
            return own(ids).sum()

        def other_backward():
            other(torch.tensor([1])).sum().backward()

        loss(8).backward()
        optimizer.step()
        optimizer.zero_grad()
        if way == "empty feature":
            loss().backward()
            optimizer.step()
        elif way == "overflow":
            scaler = torch.amp.GradScaler("cpu")
            scaler.scale(loss(8) * torch.inf).backward()
            scaler.step(optimizer)
        else:
            loss(8).backward()
            other_backward()
            if way == "after a step":
                others.step()
                others.zero_grad()
            optimizer.zero_grad()
        other_backward()
        others.step()
        optimizer.zero_grad()
        optimizer.drain()
        before = table.stats().updates_overtaken
        await_expiry(table)
        loss(7).backward()
        optimizer.step()
        optimizer.drain()
        assert table.stats().updates_overtaken == before
