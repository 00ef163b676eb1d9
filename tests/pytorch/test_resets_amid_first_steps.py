"""A first step that races `reset_state` keeps its optimizer state, or its trainer is shut out."""

from unittest.mock import Mock, patch

import numpy as np
import pytest

import embank

IDS, GRADIENTS = np.arange(64), np.full((64, 1), -1.0, "f")
F32 = embank.CacheConfig(wire="f32", shared=False)
CALLS = ["announce_generation", "enforce_generation", "reset_state"]


def step(table):
    table.update(IDS, GRADIENTS)
    table.flush()


def reset(table, call, action):
    """Runs the action after the reset's first such call to the shards."""

    def and_then(*args):
        result = getattr(native, call)(*args)
        while due:
            due.pop()()
        return result

    native, due = table.client._connect(), [action]
    with patch.object(table.client, "_connect", return_value=Mock(wraps=native, **{call: and_then})):
        table.reset_state()
    assert not due


@pytest.fixture
def tables(client):
    table = client.table("ads", 1, optimizer=embank.Adagrad(1.0), init=embank.Zeros())
    with embank.connect(client.address, cache=F32) as own:
        yield table, lambda: own.table("ads")


@pytest.mark.parametrize("call", CALLS)
def test_a_first_step_at_any_stage_of_a_reset(tables, call):
    table, trainer = tables
    reset(table, call, lambda: step(trainer()))
    with pytest.raises(embank.UpdatesLost, match="since this one began to train"):
        step(trainer())
    trainer().reopen()
    step(trainer())
    np.testing.assert_allclose(table.read(IDS)[0], 2, rtol=1e-4)


def test_a_reset_that_wakes_leaves_a_later_one_and_its_training_alone(tables):
    table, trainer = tables
    reset(table, "reset_state", lambda: (trainer().reset_state(), step(trainer())))
    step(trainer())
    np.testing.assert_allclose(table.read(IDS)[0], 1 + 0.5**0.5, rtol=1e-4)
