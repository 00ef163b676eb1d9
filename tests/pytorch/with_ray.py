"""Under Ray each trial shares a cache with nothing set up, and is exact. `make test-ray` runs it."""

import os
from pathlib import Path

import numpy as np
import pytest
import ray
import torch.distributed as dist
import uneven_job
from test_uneven_ranks import train_in_one_process
from uneven_job import ALL, RANKS, ROWS, Case

import embank

# Both trials have the same ranks, and number their steps alike.
CASES = {"quick": Case(), "slow": Case({"sleeps": [(1, step) for step in range(uneven_job.STEPS)]})}


@ray.remote(num_cpus=0)
class Rank:
    def connect(self, address: str, store: Path, rank: int) -> None:
        dist.init_process_group("gloo", init_method=store.as_uri(), rank=rank, world_size=RANKS)
        self.client = embank.connect(address)

    def train(self, name: str, case: Case) -> embank.Stats:
        return uneven_job.train(self.client, name, case)


@pytest.fixture
def client(cluster):
    with embank.connect(cluster.address) as client:
        yield client


def test_each_of_two_trials_shares_a_cache_and_is_exact(cluster, client, name, tmp_path):
    tables = {key: uneven_job.open_tables(client, f"{name}-{key}", ALL) for key in CASES}
    expected = {key: train_in_one_process(tables[key], case, ALL) for key, case in CASES.items()}
    path = os.pathsep.join([*(str(it) for it in Path(__file__).parents[:2]), os.environ["PYTHONPATH"]])
    options = {"include_dashboard": False, "object_store_memory": 10**8, "_node_ip_address": "127.0.0.1"}
    os.environ["RAY_USAGE_STATS_ENABLED"] = "0"
    with ray.init(num_cpus=1, runtime_env={"env_vars": {"PYTHONPATH": path}}, **options):
        ranks = {(key, rank): Rank.remote() for key in CASES for rank in ALL}
        ray.get([it.connect.remote(cluster.address, tmp_path / key, i) for (key, i), it in ranks.items()])
        stats = ray.get([it.train.remote(f"{name}-{key}", CASES[key]) for (key, _), it in ranks.items()])

    agents = {(key, it.agent.pid, it.agent.trainers) for (key, _), it in zip(ranks, stats, strict=True)}
    assert len(agents) == len({pid for _, pid, _ in agents}) == 2
    assert {trainers for *_, trainers in agents} == {RANKS}
    for key in CASES:
        for table, weights in zip(tables[key], expected[key], strict=True):
            np.testing.assert_allclose(table.read(np.arange(ROWS))[0], weights, atol=1e-4)
