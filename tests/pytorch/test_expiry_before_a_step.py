"""A gradient that waits in `.grad` keeps its row from expiring."""

import itertools
import time
from types import SimpleNamespace

import pytest
import torch

import embank
from embank.torch import Embedding, EmbeddingBagCollection, Optimizer, convert
from harness import Cluster, keep_training, wait_until

COUNTING = {"dim": 1, "optimizer": embank.Sgd(1.0), "init": embank.Zeros()}


@pytest.mark.parametrize("has_job", [False, True])
def test_a_gradient_finds_the_row_that_its_backward_pass_had_or_is_reported(tmp_path, recwarn, has_job):
    with Cluster(tmp_path, 2, 1) as cluster, embank.connect(cluster.address, timeout=60) as client:
        table = client.table("ads", **COUNTING, retention=embank.Retention(ttl=6))
        if has_job:
            client.job("run", [table])
        optimizer = Optimizer(model := Embedding(table))

        def count(row):
            return table.read([row])[0][0, 0]

        with keep_training(cluster.address, "ads"):
            (-model(torch.tensor([7, 8])).sum()).backward()
            optimizer.step()
            table.flush()
            time.sleep(3.5)
            (-model(torch.tensor([7])).sum()).backward()
            was_alive = count(7) == 1
            time.sleep(5.5)
            optimizer.step()
            table.flush()
            assert count(7) == 2 or not was_alive or table.stats().updates_overtaken
            wait_until(lambda: count(8) == 0, "the other's expiry")


def test_another_optimizers_step_does_not_end_the_wait(tmp_path, recwarn):
    with Cluster(tmp_path, 2, 1) as cluster, embank.connect(cluster.address, timeout=60) as client:
        table = client.table("ads", **COUNTING, retention=embank.Retention(ttl=6))
        models = Embedding(client.table("users", **COUNTING)), Embedding(table)
        first, second = map(Optimizer, models)

        def backward():
            sum(-model(torch.tensor([7])).sum() for model in models).backward()

        with keep_training(cluster.address, "ads"):
            backward()
            first.step()
            second.step()
            table.flush()
            time.sleep(3.5)
            backward()
            was_alive = table.read([7])[0][0, 0] == 1
            first.step()
            time.sleep(5.5)
            second.step()
            table.flush()
            assert table.read([7])[0][0, 0] == 2 or not was_alive or table.stats().updates_overtaken


def test_gradients_that_no_optimizer_takes_do_not_stop_another_tables_expiry(tmp_path):
    with Cluster(tmp_path, 2, 1) as cluster, embank.connect(cluster.address, timeout=60) as client:
        table = client.table("ads", **COUNTING, retention=embank.Retention(ttl=2))
        unstepped = Embedding(client.table("users", **COUNTING, retention=embank.Retention(ttl=3600)))
        optimizer = Optimizer(model := Embedding(table))

        def train(row):
            (unstepped(torch.tensor([row])) - model(torch.tensor([row]))).sum().backward()
            optimizer.step()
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
            table.flush()
            before = table.stats().updates_overtaken
            (-model(torch.tensor([9])).sum()).backward()
            optimizer.zero_grad(set_to_none)
            wait_until(lambda: table.read([8])[0][0, 0] == 0, "expiry")
        (-model(torch.tensor([7])).sum()).backward()
        optimizer.step()
        table.flush()
        assert table.stats().updates_overtaken == before


@pytest.mark.parametrize("way", ["copy_", "add_", "data", "grad", "after the pause"])
def test_a_gradient_that_is_kept_aside_and_put_back_finds_its_row_or_is_reported(tmp_path, recwarn, way):
    with Cluster(tmp_path, 2, 1) as cluster, embank.connect(cluster.address, timeout=60) as client:
        table = client.table("ads", **COUNTING, retention=embank.Retention(ttl=6))
        optimizer = Optimizer(model := Embedding(table))
        others = Optimizer(other := Embedding(client.table("users", **COUNTING)))
        with keep_training(cluster.address, "ads"):
            (-model(torch.tensor([7])).sum()).backward()
            optimizer.step()
            table.flush()
            time.sleep(3.5)
            (-model(torch.tensor([7])).sum()).backward()
            aside = model.weight.grad.clone()
            optimizer.zero_grad(set_to_none=False)
            if way != "after the pause":
                other(torch.tensor([7])).sum().backward()
                others.step()
                if way.endswith("_"):
                    getattr(model.weight.grad, way)(aside)
                else:
                    setattr(model.weight.grad if way == "data" else model.weight, way, aside)
            was_alive = table.read([7])[0][0, 0] == 1
            time.sleep(5.5)
            if way == "after the pause":
                model.weight.grad = aside
            optimizer.step()
            table.flush()
            assert table.read([7])[0][0, 0] == 2 or not was_alive or table.stats().updates_overtaken


@pytest.mark.parametrize(
    ("has_job", "way"), [(False, "pass"), (True, "pass"), (False, "step"), (True, "step"), (False, "lerp_")]
)
def test_a_copy_of_a_gradient_keeps_its_date_over_further_passes_and_steps(tmp_path, recwarn, has_job, way):
    with Cluster(tmp_path, 2, 1) as cluster, embank.connect(cluster.address, timeout=60) as client:
        table = client.table("ads", **COUNTING, retention=embank.Retention(ttl=6))
        if has_job:
            client.job("run", [table])
        optimizer = Optimizer(model := Embedding(table))
        with keep_training(cluster.address, "ads"):
            (-model(torch.tensor([7])).sum()).backward()
            optimizer.step()
            table.flush()
            time.sleep(3.5)
            (-model(torch.tensor([7])).sum()).backward()
            aside = model.weight.grad * 2
            if way == "lerp_":
                aside = torch.zeros_like(aside).lerp_(aside, 1.0)
            optimizer.zero_grad()
            was_alive = table.read([7])[0][0, 0] == 1
            time.sleep(4.2)
            (-model(torch.tensor([8])).sum()).backward()
            if way != "pass":
                optimizer.step()
                (-model(torch.tensor([8])).sum()).backward()
            time.sleep(1.3)
            model.weight.grad += aside
            optimizer.step()
            table.flush()
            assert table.read([7])[0][0, 0] == 3 or not was_alive or table.stats().updates_overtaken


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


def rest_of_a_plain_copy(loop):
    kept, is_late = torch.zeros(16, 1).copy_(loop.backward(7, 8)), torch.arange(16).view(16, 1) == 7
    loop.step(kept * ~is_late)
    return kept * is_late


@pytest.mark.parametrize("has_job", [False, True])
@pytest.mark.parametrize(
    "keep",
    [difference, sum_with_a_pushed_term, masked_in_place, sum_of_many, plain_copy, rest_of_a_plain_copy],
)
def test_expiry_waits_for_a_kept_gradient_until_its_own_rows_are_pushed(tmp_path, recwarn, keep, has_job):
    with Cluster(tmp_path, 2, 1) as cluster, embank.connect(cluster.address, timeout=60) as client:
        loop = Loop(client, 6, has_job)
        with keep_training(cluster.address, "ads"):
            loop.step(loop.backward(7))
            time.sleep(3.5)
            made_at, kept = time.monotonic(), keep(loop)
            was_alive = loop.count(7) == 1
            while time.monotonic() < made_at + 5:
                loop.step(loop.backward(8))
                time.sleep(0.1)
            loop.step(kept)
            assert loop.count(7) == 2 or not was_alive or time.monotonic() > made_at + 6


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


def unstepped(loop):
    return loop.backward(7)


@pytest.mark.parametrize("has_job", [False, True])
@pytest.mark.parametrize("keep", [difference, plain_copy, unstepped])
def test_another_tables_shorter_ttl_does_not_end_the_wait(tmp_path, recwarn, keep, has_job):
    with Cluster(tmp_path, 2, 1) as cluster, embank.connect(cluster.address, timeout=60) as client:
        loop, _, step_other = beside_a_short_ttl(client, 6, has_job)
        with keep_training(cluster.address, "ads"):
            loop.step(loop.backward(7))
            time.sleep(3.5)
            made_at, kept = time.monotonic(), keep(loop)
            was_alive = loop.count(7) == 1
            while time.monotonic() < made_at + 5:
                step_other(8)
                time.sleep(0.1)
            loop.step(kept)
            assert loop.count(7) == 2 or not was_alive or time.monotonic() > made_at + 6


@pytest.mark.parametrize("keep", [difference, plain_copy, unstepped])
def test_a_gradient_that_is_kept_for_good_does_not_stop_a_shorter_ttl(tmp_path, recwarn, keep):
    with Cluster(tmp_path, 2, 1) as cluster, embank.connect(cluster.address, timeout=60) as client:
        loop, other, step_other = beside_a_short_ttl(client, 3600, has_job=False)
        _kept = keep(loop)
        step_other(9)
        wait_until(lambda: step_other(8) or other.read([9])[0][0, 0] == 0, "expiry")


@pytest.mark.parametrize("is_copied", [False, True])
def test_expiry_waits_for_a_kept_gradient_of_a_jobs_second_table(tmp_path, recwarn, is_copied):
    with Cluster(tmp_path, 2, 1) as cluster, embank.connect(cluster.address, timeout=60) as client:
        table = client.table("ads", **COUNTING, retention=embank.Retention(ttl=6))
        client.job("run", [table, other := client.table("users", **COUNTING)])
        models = Embedding(other), Embedding(table)
        first, second = map(Optimizer, models)

        def backward(*some):
            for model in some:
                (-model(torch.tensor([7])).sum()).backward()

        with keep_training(cluster.address, "ads"):
            backward(*models)
            first.step()
            second.step()
            table.flush()
            time.sleep(3.5)
            made_at = time.monotonic()
            backward(*models)
            kept = models[1].weight.grad
            if is_copied:
                kept = kept.clone()
                second.zero_grad()
                backward(models[0])
            was_alive = table.read([7])[0][0, 0] == 1
            first.step()
            time.sleep(5)
            if is_copied:
                models[1].weight.grad = kept
            second.step()
            table.flush()
            assert table.read([7])[0][0, 0] == 2 or not was_alive or time.monotonic() > made_at + 6


@pytest.mark.parametrize("has_job", [False, True])
@pytest.mark.parametrize("way", ["never", "grad", "add_", "backward"])
def test_a_copy_from_before_a_pause_is_late_only_if_it_comes_back(tmp_path, recwarn, way, has_job):
    with Cluster(tmp_path, 2, 1) as cluster, embank.connect(cluster.address, timeout=60) as client:
        loop = Loop(client, 3, has_job)
        loop.step(loop.backward(8))
        made_at, kept = time.monotonic(), plain_copy(loop)
        loop.step(loop.backward(8))
        loop.optimizer.drain()
        is_dated, before = time.monotonic() < made_at + 3, loop.table.stats().updates_overtaken
        with keep_training(cluster.address, "ads"), embank.connect(cluster.address, timeout=60) as other:
            theirs = other.table("ads")
            theirs.update([9], -torch.ones(1, 1).numpy())
            theirs.flush()
            wait_until(lambda: loop.count(9) == 0, "a later row's expiry")
        gradient = loop.backward(7)
        if way == "add_":
            gradient.add_(kept)
        elif way == "backward":
            (loop.weight * kept).sum().backward()
        loop.step(kept if way == "grad" else loop.weight.grad)
        loop.optimizer.drain()
        is_late = loop.table.stats().updates_overtaken > before
        assert not is_late if way == "never" else is_late or not is_dated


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
            optimizer.zero_grad()
        other_backward()
        others.step()
        optimizer.zero_grad()
        optimizer.drain()
        before = table.stats().updates_overtaken
        with keep_training(cluster.address, "ads"), embank.connect(cluster.address, timeout=60) as elsewhere:
            theirs = elsewhere.table("ads")
            theirs.update([9], -torch.ones(1, 1).numpy())
            theirs.flush()
            wait_until(lambda: theirs.read([9])[0][0, 0] == 0, "a later row's expiry")
        loss(7).backward()
        optimizer.step()
        optimizer.drain()
        assert table.stats().updates_overtaken == before


@pytest.mark.parametrize("gone", ["its last", "the first table's", "another module's"])
def test_expiry_waits_for_a_gradient_though_another_is_gone(tmp_path, recwarn, gone):
    with Cluster(tmp_path, 2, 1) as cluster, embank.connect(cluster.address, timeout=60) as client:
        table = client.table("ads", **COUNTING, retention=embank.Retention(ttl=8))
        client.job("run", [table, users := client.table("users", **COUNTING)])
        both, model = EmbeddingBagCollection({"ads": table, "users": users}), Embedding(table)
        other = both if gone == "another module's" else Embedding(users)
        first, second = Optimizer(other), Optimizer(model)
        no_ads = {"ads": (torch.tensor([], dtype=torch.long), torch.tensor([0])), "users": torch.tensor([1])}

        def backward(*more):
            (both(no_ads).values() if other is both else other(torch.tensor([1]))).sum().backward()
            for it in more:
                (-it(torch.tensor([7])).sum()).backward()

        def go_on_for(seconds):
            end = time.monotonic() + seconds
            while time.monotonic() < end:
                backward()
                first.step()
                time.sleep(0.1)

        with keep_training(cluster.address, "ads"):
            began = time.monotonic()
            backward(model)
            first.step()
            second.step()
            table.flush()
            go_on_for(1)
            if gone == "its last":
                backward(model)
                first.step()
                second.zero_grad()
            go_on_for(5.5)
            made_at = time.monotonic()
            backward(model)
            # A row can still be read for a while after its `ttl`, but a gradient from then is too late.
            was_alive = time.monotonic() < began + 8 and table.read([7])[0][0, 0] == 1
            first.zero_grad() if gone == "the first table's" else first.step()
            go_on_for(5.5)
            second.step()
            table.flush()
            assert table.read([7])[0][0, 0] == 2 or not was_alive or time.monotonic() > made_at + 8


@pytest.mark.parametrize("has_job", [False, True])
@pytest.mark.parametrize("other", ["idles", "idles over a skip", "steps", "steps an older one", "discards"])
def test_each_module_on_a_table_has_a_date_of_its_own(tmp_path, recwarn, other, has_job):
    with Cluster(tmp_path, 2, 1) as cluster, embank.connect(cluster.address, timeout=60) as client:
        table = client.table("ads", **COUNTING, retention=embank.Retention(ttl=8))
        users = client.table("users", **COUNTING)
        if has_job:
            client.job("run", [table, users])
        model, tower, third = modules = Embedding(table), Embedding(table), Embedding(users)
        optimizer, for_tower, for_third = map(Optimizer, modules)

        def backward(module, row):
            (-module(torch.tensor([row])).sum()).backward()

        def go_on_until(moment):
            def has_come():
                backward(third, 1)
                for_third.step()
                return time.monotonic() > moment

            wait_until(has_come, "that moment")

        with keep_training(cluster.address, "ads"):
            began = time.monotonic()
            backward(model, 7)
            optimizer.step()
            table.flush()
            if other.startswith("idles"):
                backward(tower, 8)
            if other == "idles over a skip":
                backward(model, 9)
                optimizer.zero_grad()
            go_on_until(began + 5.5)
            made_at = time.monotonic()
            if other == "steps an older one":
                backward(tower, 8)
            backward(model, 7)
            was_alive = time.monotonic() < began + 8 and table.read([7])[0][0, 0] == 1
            if other in ("steps", "discards"):
                backward(tower, 8)
            if not other.startswith("idles"):
                for_tower.zero_grad() if other == "discards" else for_tower.step()
            go_on_until(made_at + 6)
            optimizer.step()
            table.flush()
            assert table.read([7])[0][0, 0] == 2 or not was_alive or time.monotonic() > made_at + 8


def test_copies_of_pushed_gradients_hold_nothing_back(client, monkeypatch):
    loop, calls = Loop(client, 3600), []
    monkeypatch.setattr("embank._native.set_date_aside", lambda *args: calls.append(args))
    mean, plain = torch.zeros_like(loop.weight), torch.zeros(16, 1)
    for row in range(8):
        gradient = loop.backward(row, row + 1)
        mean.lerp_(gradient, 0.1)
        plain += gradient
        loop.step(gradient)
    assert not calls


def test_a_sum_that_is_never_pushed_keeps_few_dates(client, monkeypatch):
    loop, ticks = Loop(client, 3600), itertools.count()
    monkeypatch.setattr("embank.torch._dates.time", SimpleNamespace(monotonic=ticks.__next__))
    squares, plain = torch.zeros_like(loop.weight), torch.zeros(16, 1)
    for number in range(1000):
        gradient = loop.backward(number % 16)
        squares += gradient**2
        plain += gradient
        loop.optimizer.zero_grad()
    assert len(loop.weight.source.bank.dates._aside) < 100
