"""A first step that races a load counts on all shards, or on none and with an error, in every order."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from itertools import combinations_with_replacement
from unittest.mock import patch

import pytest
from test_shutting_out import HOLDING, IDS, counter, load, place_of, step_on, values

import embank
from checkpoints.test_under_load import shard_of
from embank import _generations
from embank.torch import Optimizer

STAGES = ["before", "announced", "enforced", "read", "half written", "written", "announced again", "after"]


@contextmanager
def stopping_at_stages(reach):
    """Calls `reach` with each stage of a load. One that has to write again comes to most of them twice."""
    enforce, overwrite, announced = _generations._try_to_enforce, embank.Table.overwrite, []

    def enforce_in_stages(*args):
        reach("announced again" if announced else "announced")
        announced.append(True)
        is_enforced = enforce(*args)
        reach("enforced")
        return is_enforced

    def overwrite_in_stages(table, ids, rows):
        is_early = shard_of(table.name, ids.view("uint64"), shards=4) < 2
        for stage, part in ("read", is_early), ("half written", ~is_early):
            reach(stage)
            overwrite(table, ids[part], rows[part])
        reach("written")

    with (
        patch.object(_generations, "await_other_jobs"),  # As if their connections were down.
        patch.object(_generations, "_try_to_enforce", enforce_in_stages),
        patch.object(embank.Table, "overwrite", overwrite_in_stages),
    ):
        yield


def race(client, loaded, kind, steps_at, drains_at):
    """The last trainer steps at one stage of a load, and all drain at another. Returns rows and refusal."""

    def start(number):
        model = counter(own := stack.enter_context(embank.connect(client.address, cache=HOLDING)))
        if kind != "no job":
            own.job(f"run-{loaded}", model[0].tables, **place_of(number, kind == "one host"))
        return model, Optimizer(model)

    def drain(trainer):
        try:
            trainer[1].drain()
        except embank.UpdatesLost as error:
            assert "loaded a state dict" in str(error)
            return True
        return False

    def reach(stage):
        while due and due[0][0] == stage:
            due.pop(0)[1]()

    with ExitStack() as stack, ThreadPoolExecutor(2) as pool:
        trainers, refusals = [start(it) for it in range(1 if kind == "no job" else 2)], []
        for trainer in trainers[:-1]:
            step_on(*trainer, IDS)
        due = [
            (steps_at, lambda: step_on(*trainers[-1], IDS)),
            (drains_at, lambda: refusals.extend(pool.map(drain, trainers))),
        ]
        reach("before")
        with stopping_at_stages(reach):
            load(counter(client), loaded)
        reach("after")
        assert not due
        found = values(client)
        # One whose step was acknowledged and then written over hears of the load in its next.
        if not any(refusals):
            for trainer in trainers:
                step_on(*trainer, IDS)
            refusals.extend(pool.map(drain, trainers))
        return found, any(refusals)


@pytest.mark.parametrize("kind", ["hosts", "one host", "no job"])
@pytest.mark.parametrize(("steps_at", "drains_at"), list(combinations_with_replacement(STAGES, 2)))
def test_a_first_step_at_any_stage_of_a_load(client, kind, steps_at, drains_at):
    found, is_refused = race(client, 10, kind, steps_at, drains_at)
    trained = 11 if kind == "no job" else 12
    if steps_at == "after":
        assert (found, is_refused) == ({trained}, False)
    elif steps_at == "announced again":  # It has the load's last generation, unless its step landed too soon.
        assert (found, is_refused) in [({trained}, False), ({10}, True)]
    else:
        assert (found, is_refused) == ({10}, True)


def test_an_undisturbed_load_writes_once(client):
    stages = []
    with stopping_at_stages(stages.append):
        load(counter(client), 10)
    assert stages == [*STAGES[1:-1], "enforced"]


@pytest.mark.parametrize("stage", STAGES[1:-1])
def test_a_load_that_wakes_leaves_a_later_load_and_its_training_alone(client, stage):
    def reach(reached):
        if reached == stage and not later:
            later.append(model := counter(own))
            load(model, 20)
            later.append(Optimizer(model))
            step_on(*later, IDS)
            later[1].drain()

    later = []
    with embank.connect(client.address, cache=HOLDING) as own, stopping_at_stages(reach):
        with patch.object(_generations, "_deadline", return_value=0.0), ExitStack() as stack:
            if stage not in ("written", "announced again"):
                stack.enter_context(pytest.raises(embank.Conflict, match="at the same time"))
            load(counter(client), 10)
        step_on(*later, IDS)
    assert values(client) == {22}
