"""A gradient that waits in `.grad` keeps its row from expiring."""

import time

import pytest
import torch

import embank
from embank.torch import Embedding, Optimizer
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
