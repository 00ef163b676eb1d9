"""With `slack=0`, a job of any number of hosts ends with plain PyTorch's weights, though a server dies.

A seed draws the hosts' sizes, a model with a table under each optimizer, every rank's batches, and the moment
of the failure. The twin is one process that trains on all ranks' batches together.
"""

import multiprocessing
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
import pytest
import torch
import torch.distributed as dist
from torch import Tensor

import embank
from harness import Cluster, wait_until
from twin.plain import PlainTrainer
from twin.plan import OPTIMIZERS, Batch, FeaturePlan, Traffic, draw_cache, draw_features, pick
from twin.remote import INIT, RemoteTrainer
from twin.session import TOLERANCE
from twin.test_twin import seeds

MOST_HOSTS, STEPS = 8, 24

pytestmark = pytest.mark.filterwarnings("ignore:Sparse invariant checks")


@dataclass(frozen=True)
class Plan:
    seed: int
    features: list[FeaturePlan]
    host_of_rank: list[int]
    caches: list[embank.CacheConfig]
    """For each host."""
    batches: list[list[Batch]]
    """For each rank. So many `passes` make a step."""
    passes: int
    prefetch: tuple[int, int]
    """Its depth, and how many batches it is told make a step, which may be wrong."""
    fatal_step: int
    max_norm: float | None

    def rate(self, table, step: int) -> float:
        return table.optimizer.lr * 0.97**step

    @property
    def tables(self):
        return list(dict.fromkeys(it.table for it in self.features))


def draw_plan(seed: int) -> Plan:
    rng, hosts = np.random.default_rng(seed), seed % MOST_HOSTS + 1
    features = draw_features(rng, list(OPTIMIZERS), embank.Staleness(slack=0))
    # One host has two more ranks than the others, and a host's ranks need not be neighbours.
    host_of_rank = rng.permutation([*range(hosts), *[rng.integers(hosts)] * 2]).tolist()
    caches = [replace(draw_cache(rng), shared=f"host-{host}") for host in range(hosts)]
    traffic, passes = Traffic(rng, features), pick(rng, 1, 1, 2)
    batches = [[traffic.batch(pick(rng, 1, 16, 64)) for _ in range(STEPS * passes)] for _ in host_of_rank]
    prefetch = pick(rng, 0, 1, 2, 2, 3), pick(rng, passes, passes, 1, 3)
    fatal_step = int(rng.integers(2, STEPS - 4))
    return Plan(
        seed, features, host_of_rank, caches, batches, passes, prefetch, fatal_step, pick(rng, None, 0.2)
    )


def dense_gradients(head: torch.nn.Module) -> list[Tensor]:
    """As under DDP, a weight that a batch has not used gets a gradient of zero."""
    for weight in head.parameters():
        weight.grad = torch.zeros_like(weight) if weight.grad is None else weight.grad
    return [weight.grad for weight in head.parameters()]


def train_rank(rank: int, seed: int, address: str, folder: Path) -> None:
    plan = draw_plan(seed)
    ranks = len(plan.host_of_rank)
    torch.set_num_threads(1)
    dist.init_process_group("gloo", f"file://{folder / 'store'}", rank=rank, world_size=ranks)
    torch.manual_seed(seed)
    trainer, predictions = RemoteTrainer(plan.features, address, plan.caches[plan.host_of_rank[rank]]), []
    with trainer.client:
        for count, batch in enumerate(trainer.prefetching(plan.batches[rank], *plan.prefetch)):
            step, is_last = count // plan.passes, (count + 1) % plan.passes == 0
            predictions.append(trainer.predict(batch))
            torch.nn.functional.mse_loss(predictions[-1], batch.targets).backward()
            if not is_last:
                continue
            for gradient in dense_gradients(trainer.head):
                dist.all_reduce(gradient.div_(ranks))
            for table in plan.tables:
                trainer.set_lr(table, plan.rate(table, step))
            if plan.max_norm:
                trainer.clip(plan.max_norm)
            if (rank, step) == (0, plan.fatal_step):  # The other hosts' parts of this round are on their way.
                (folder / "kill-now").touch()
                wait_until((folder / "killed").exists, "the server is killed")
            trainer.step()
            if step % ranks == rank:
                with torch.no_grad():
                    trainer.predict(batch)
        trainer.sparse.drain()
        job = trainer.sparse.job
        torch.save((torch.cat(predictions).detach(), job.hosts, job.trainers), folder / f"result-{rank}")
        dist.barrier()


def train_in_one_process(plan: Plan, weights) -> tuple[PlainTrainer, list[Tensor]]:
    """Also returns each rank's predictions."""
    torch.manual_seed(plan.seed)
    plain, predictions = PlainTrainer(plan.features, weights), [[] for _ in plan.batches]
    for step in range(STEPS):
        for batches, made in zip(plan.batches, predictions, strict=True):
            for batch in batches[step * plan.passes :][: plan.passes]:
                made.append(plain.predict(batch))
                (torch.nn.functional.mse_loss(made[-1], batch.targets) / len(plan.batches)).backward()
        dense_gradients(plain.head)
        for table in plan.tables:
            plain.set_lr(table, plan.rate(table, step))
        if plan.max_norm:
            plain.clip(plan.max_norm)
        plain.step()
    return plain, [torch.cat(it).detach() for it in predictions]


@pytest.mark.parametrize("seed", seeds(default=f"0-{MOST_HOSTS - 1}"))
def test_hosts_of_unequal_sizes_end_with_the_weights_of_plain_pytorch(seed, tmp_path):
    plan = draw_plan(seed)
    ranks = len(plan.host_of_rank)
    print(plan.host_of_rank, *plan.caches, *plan.tables, *plan.features, sep="\n")
    torch.set_num_threads(1)
    # The ranks are then forks of one process that has imported PyTorch, which saves most of the time.
    multiprocessing.set_forkserver_preload(["embank.torch", "torch._dynamo"])
    with (
        Cluster(tmp_path / "cluster", servers=3, shards=4) as cluster,
        embank.connect(cluster.address) as client,
    ):
        tables = {
            it: client.table(it.name, it.dim, optimizer=it.optimizer, init=INIT, staleness=it.staleness)
            for it in plan.tables
        }
        first = {it: torch.from_numpy(table.read(it.all_ids())[0]) for it, table in tables.items()}
        primary, *_ = cluster.holders(shard=seed % 4)
        job = torch.multiprocessing.start_processes(
            train_rank,
            (seed, cluster.address, tmp_path),
            ranks,
            join=False,
            daemon=True,
            start_method="forkserver",
        )
        plain, predictions = train_in_one_process(plan, first)
        while not (tmp_path / "kill-now").exists():
            job.join(timeout=0.01)  # It raises if a rank has.
        primary.kill()
        (tmp_path / "killed").touch()
        while not job.join():
            pass

        for rank, host in enumerate(plan.host_of_rank):
            found, *layout = torch.load(tmp_path / f"result-{rank}")
            assert layout == [len(plan.caches), plan.host_of_rank.count(host)]
            np.testing.assert_allclose(found, predictions[rank], rtol=0, atol=TOLERANCE)
        for it, table in tables.items():
            (values, versions), expected = table.read(it.all_ids()), plain.tables[it]
            np.testing.assert_allclose(values, expected.weight.detach()[:-1], rtol=0, atol=TOLERANCE)
            np.testing.assert_array_equal(versions, expected.updates[:-1])
