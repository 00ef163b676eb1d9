"""A loop over `prefetch` that is left early does not disturb later lookups, whenever it is collected."""

import gc
import sys
from itertools import count
from weakref import ref

import pytest
import torch
from torch import nn

import embank
import embank.torch


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.users, self.items = nn.Embedding(10, 2), nn.Embedding(10, 2)

    def forward(self, ids):
        return self.users(ids[:, 0]) + self.items(ids[:, 1])


class Indexed:
    def __init__(self):
        self.batches = [torch.tensor([[1, 2]])]

    def __iter__(self):
        return self

    def __next__(self):
        try:
            return self.batches.pop()
        except IndexError as error:
            raise StopIteration from error


@pytest.fixture
def model(client):
    gc.disable()
    try:
        yield embank.torch.convert(Model(), client, optimizer=embank.Sgd(0.1))
    finally:
        gc.enable()


@pytest.mark.parametrize("make", [Indexed, lambda: Indexed().batches])
def test_a_pass_that_is_left_at_its_last_batch_ends_at_once(model, make):
    batches = iter(embank.torch.prefetch(make(), model))
    next(batches)
    left = ref(batches)
    del batches
    assert left() is None


@pytest.mark.parametrize("has_same_ids", [False, True])
def test_a_pass_may_end_at_any_line_of_a_lookup(model, has_same_ids):
    """The collector ends one that the program's own objects hold in a cycle."""
    ids = torch.tensor([[1, 2], [3, 4]])
    later = ids if has_same_ids else ids + 1
    expected = model(later).detach()
    inputs = {model.users: lambda it: it[:, 0], model.items: lambda it: it[:, 1]}
    locks = [it._calls._lock for it in inputs]

    def trace(frame, _event, _argument):
        if not frame.f_globals.get("__name__", "").startswith("embank.torch"):
            return None
        if next(lines) == place:
            held = [it for it in locks if it.locked()]
            for lock in held:  # Or the test would hang, and not fail.
                lock.release()
            before = [len(it._calls._expected) for it in inputs]
            passes.clear()
            assert not held or before == [len(it._calls._expected) for it in inputs]
            for lock in held:
                lock.acquire()
        return trace

    for place in count():  # noqa: B007 (`trace` reads it)
        lines, passes = count(), [iter(embank.torch.prefetch([ids] * 5, inputs))]
        next(passes[0])
        model.users.prefetch(later[:, 0])
        earlier = sys.gettrace()
        sys.settrace(trace)
        try:
            found = model(later)
        finally:
            sys.settrace(earlier)
        assert torch.equal(found, expected)
        assert not any(call.rows for it in inputs for call in it._calls._expected)
        if passes:
            break
    assert place > 50
