"""A job for `torchrun` whose four ranks do not all do the same. It leaves what each saw in the folder given.

Each case trains tables of its own, through a client of its own. In it, some ranks have quirks in some steps.
"""

import sys
import time
import warnings
from dataclasses import dataclass, field
from pathlib import Path

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard

import embank
import embank.torch

RANKS, ROWS, DIM, STEPS = 4, 20, 4, 6
# Adagrad tells one step on a sum from a step on each of its terms.
RULE = embank.Adagrad(0.1, initial_accumulator=0.001)
ALL = tuple(range(RANKS))


@dataclass
class Case:
    quirks: dict[str, list[tuple[int, int]]] = field(default_factory=dict)
    """For each quirk, the ranks and steps that have it. `train` shows what each one does."""
    groups: tuple[tuple[int, ...], ...] = (ALL,)
    wrapper: str = "ddp"
    has_two_optimizers: bool = False
    in_backward: bool = False
    wraps_last: bool = False

    def has(self, quirk: str, rank: int, step: int) -> bool:
        return (rank, step) in self.quirks.get(quirk, [])


def by_all(step: int) -> list[tuple[int, int]]:
    return [(rank, step) for rank in ALL]


EXACT = {
    "two_groups": Case({"outwaits_other_group": [(2, 0), (3, 0)]}, groups=((0, 1), (2, 3))),
    "no_lookup": Case({"no_lookup": [(1, 1), (2, 3)], "sleeps": [(0, 1), (1, 2), (3, 3), (2, 4)]}),
    "no_lookup_or_step": Case({"no_lookup": [(1, 1)], "no_step": [(1, 1)], "sleeps": [(0, 1), (1, 2)]}),
    "extra_forward": Case({"probes": [(0, 1), *by_all(3)], "probes_late": by_all(4), "sleeps": [(1, 4)]}),
    "no_step_then_evaluation": Case({"no_step": [(2, 1), (0, 4)], "evaluates": by_all(1) + by_all(4)}),
    "no_step_then_barrier": Case({"no_step": [(2, 1)], "evaluates": [(0, 1)], "meets": by_all(1)}),
    "two_optimizers": Case({"sleeps": [(1, 1)]}, has_two_optimizers=True),
    "in_backward": Case({"no_lookup": [(1, 2)], "sleeps": [(0, 2), (1, 3)]}, in_backward=True),
    "in_backward_before_ddp": Case({"dawdles": [(1, 0), (2, 3)]}, in_backward=True, wraps_last=True),
    "ddp_in_a_new_group": Case({"sleeps": [(1, 1)]}, wrapper="new_group"),
    "fsdp": Case({"sleeps": [(1, 1), (0, 4)], "no_step": [(2, 3)]}, wrapper="fsdp"),
    "fsdp_on_a_mesh": Case({"sleeps": [(1, 1), (0, 4)], "no_step": [(2, 3)]}, wrapper="mesh"),
}
# The others have read the rows before this rank steps, so no order of events would be exact.
INEXACT = {"late_step": Case({"evaluates": [(0, 1)], "meets": by_all(1), "steps_late": [(2, 1)]})}


class Model(nn.Module):
    def __init__(self, bags: list[nn.Module]) -> None:
        super().__init__()
        torch.manual_seed(1)
        self.bags, self.head = nn.ModuleList(bags), nn.Linear(DIM, 1)

    def forward(self, ids: torch.Tensor | None) -> torch.Tensor:
        return self.head(torch.ones(8, DIM) if ids is None else sum(bag(ids) for bag in self.bags).tanh())


def loss_of(model: nn.Module, case: Case, rank: int, step: int) -> torch.Tensor:
    random = torch.Generator().manual_seed(100 * rank + step)
    ids, targets = torch.randint(ROWS, (8, 3), generator=random), torch.randn(8, 1, generator=random)
    return nn.functional.mse_loss(model(None if case.has("no_lookup", rank, step) else ids), targets)


def open_tables(client: embank.Client, name: str, ranks: tuple[int, ...]) -> list[embank.Table]:
    init = embank.Normal(0, 0.5, seed=0)
    return [client.table(f"{name}-{ranks[0]}-{i}", dim=DIM, optimizer=RULE, init=init) for i in range(2)]


def wrap(model: Model, case: Case, group: dist.ProcessGroup | None) -> nn.Module:
    if case.wrapper in ("fsdp", "mesh"):
        shape, names = ((RANKS,), ("shard",)) if case.wrapper == "fsdp" else ((2, 2), ("copy", "shard"))
        return fully_shard(model, mesh=init_device_mesh("cpu", shape, mesh_dim_names=names))
    group = dist.new_group() if case.wrapper == "new_group" else group
    return nn.parallel.DistributedDataParallel(model, process_group=group, find_unused_parameters=True)


def train(client: embank.Client, name: str, case: Case) -> embank.HostStats:
    rank, group, ranks = dist.get_rank(), None, ALL
    if len(case.groups) > 1:
        group, _ = dist.new_subgroups_by_enumeration([list(it) for it in case.groups])
        ranks = tuple(dist.get_process_group_ranks(group))
    tables = open_tables(client, name, ranks)
    inner = Model([embank.torch.EmbeddingBag(it) for it in tables])
    model, some_ids = inner if case.wraps_last else wrap(inner, case, group), torch.arange(ROWS).view(-1, 2)
    dense = torch.optim.SGD(model.parameters(), lr=0.1)
    sparse = [
        embank.torch.Optimizer(it, group=group, in_backward=case.in_backward)
        for it in (inner.bags if case.has_two_optimizers else [model])
    ]
    model = wrap(inner, case, group) if case.wraps_last else model
    store = dist.distributed_c10d._get_default_store()
    dist.barrier()
    for step in range(STEPS):
        quirks = {quirk for quirk in case.quirks if case.has(quirk, rank, step)}
        time.sleep(0.3 if "dawdles" in quirks else 0)
        loss_of(model, case, rank, step).backward()
        if "outwaits_other_group" in quirks:
            store.wait([f"{name}-done"])
        if "probes" in quirks:
            inner(some_ids)
        dense.step()
        if "probes_late" in quirks:
            inner(some_ids)
        time.sleep(0.3 if "sleeps" in quirks else 0)
        for optimizer in [] if quirks & {"no_step", "steps_late"} else sparse:
            optimizer.step()
        if "evaluates" in quirks:
            with torch.no_grad():
                inner(some_ids)
        if quirks & {"meets", "evaluates"}:
            dist.barrier()
        for optimizer in sparse if "steps_late" in quirks else []:
            optimizer.step()
        dense.zero_grad()
    for optimizer in sparse:
        optimizer.flush()
    store.set(f"{name}-done", "")
    dist.barrier()
    return tables[0].stats().host


if __name__ == "__main__":
    address, name, folder = sys.argv[1:]
    torch.set_num_threads(1)
    dist.init_process_group("gloo")
    results = {}
    for key, case in (EXACT | INEXACT).items():
        cache = embank.CacheConfig(shared=f"{name}-{key}")
        with (
            embank.connect(address, timeout=30, cache=cache) as client,
            warnings.catch_warnings(record=True) as told,
        ):
            warnings.simplefilter("always")
            host = train(client, f"{name}-{key}", case)
        warned = any("joint batch" in str(it.message) for it in told)
        results[key] = {"overdue": host.overdue_steps, "inexact": host.inexact_steps, "warned": warned}
    torch.save(results, Path(folder) / f"result-{dist.get_rank()}")
    dist.destroy_process_group()
