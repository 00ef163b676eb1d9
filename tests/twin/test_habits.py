"""Whatever is done to a converted weight either works as in PyTorch or raises."""

import uuid

import numpy as np
import pytest
import torch

import embank
from twin.habits import REFUSABLE, WORKING, Style, Twins
from twin.plan import pick
from twin.test_twin import seeds

HABITS = WORKING + REFUSABLE
OPTIMIZERS = "one", "two", "one, made before convert"
HABITS_IN_A_RUN = 40

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")


@pytest.fixture(scope="module")
def client():
    torch.set_num_threads(1)
    with embank.local() as client:
        yield client


@pytest.fixture
def make_twins(client):
    prefix = uuid.uuid4().hex
    yield lambda style: Twins(style, client, prefix)
    client.flush()
    for table in client.tables():
        client.drop_table(table.name)


@pytest.mark.parametrize("optimizers", OPTIMIZERS[:2])
@pytest.mark.parametrize("habit", HABITS, ids=lambda it: it.__name__)
def test_a_habit_works_or_raises(make_twins, habit, optimizers):
    torch.manual_seed(0)
    twins = make_twins(Style("sgd", optimizers))
    for seed in range(4):
        twins.do(habit, seed)


@pytest.mark.parametrize("seed", seeds())
def test_habits_in_a_random_order_work_or_raise(make_twins, seed):
    rng = np.random.default_rng(seed)
    torch.manual_seed(seed)
    twins = make_twins(Style(pick(rng, "sgd", "adagrad"), pick(rng, *OPTIMIZERS)))
    for _ in range(HABITS_IN_A_RUN):
        twins.do(pick(rng, *HABITS), int(rng.integers(2**32)))
