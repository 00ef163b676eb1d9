"""A job for `torchrun` whose four ranks do not all do the same.

Each case trains tables of its own, through a client of its own. In it, some ranks have quirks in some steps.
The last argument says on how many hosts: on one, or with the last rank on another.
"""

import sys
import time
import warnings
from contextlib import nullcontext
from dataclasses import dataclass, field

import torch
import torch.distributed as dist
from fsdp_on_cpu import allow_fsdp_on_cpu
from torch import nn
from torch.distributed.algorithms.join import Join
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
    holds_dense: bool = False
    """Whether embank's optimizer steps the dense one too. A `GradScaler` may then skip its `step()`."""
    passes: int = 1
    """The backward passes in a step."""

    def has(self, quirk: str, rank: int, step: int) -> bool:
        return (rank, step) in self.quirks.get(quirk, [])


def by_all(step: int) -> list[tuple[int, int]]:
    return [(rank, step) for rank in ALL]


def runs_out(rank: int, first_step: int) -> list[tuple[int, int]]:
    return [(rank, step) for step in range(first_step, STEPS)]


UNEVEN_DATA = {"has_no_data": runs_out(0, 2) + runs_out(3, 4) + runs_out(2, 5), "sleeps": [(1, 3)]}
CASES = {
    "two_groups": Case({"outwaits_other_group": [(2, 0), (3, 0)]}, groups=((0, 1), (2, 3))),
    "no_lookup": Case({"no_lookup": [(1, 1), (2, 3)], "sleeps": [(0, 1), (1, 2), (3, 3), (2, 4)]}),
    "no_lookup_and_drops": Case({"no_lookup": [(1, 1)], "drops": [(1, 1)], "sleeps": [(0, 1), (1, 2)]}),
    "extra_forward": Case({"probes": [(0, 1), *by_all(3)], "probes_late": by_all(4), "sleeps": [(1, 4)]}),
    "drops_then_evaluation": Case({"drops": [(2, 1), (0, 4)], "evaluates": by_all(1) + by_all(4)}),
    "drops_then_barrier": Case({"drops": [(2, 1)], "evaluates": [(0, 1)], "meets": by_all(1)}),
    "two_optimizers": Case({"sleeps": [(1, 1)]}, has_two_optimizers=True),
    "in_backward": Case({"no_lookup": [(1, 2)], "sleeps": [(0, 2), (1, 3)]}, in_backward=True),
    "in_backward_before_ddp": Case({"dawdles": [(1, 0), (2, 3)]}, in_backward=True, wraps_last=True),
    "ddp_in_a_new_group": Case({"sleeps": [(1, 1)]}, wrapper="new_group"),
    "ddp_in_a_new_group_made_last": Case({"sleeps": [(1, 1), (2, 2)]}, wrapper="new_group", wraps_last=True),
    "all_reduce_in_subgroups": Case({"sleeps": [(1, 1), (2, 2)]}, wrapper="subgroups"),
    "compiled": Case({"sleeps": [(1, 1)]}, wrapper="compiled"),
    "fsdp": Case({"sleeps": [(1, 1), (0, 4)], "drops": [(2, 3)]}, wrapper="fsdp"),
    "fsdp_on_a_mesh": Case({"sleeps": [(1, 1), (0, 4)], "drops": [(2, 3)]}, wrapper="mesh"),
    "join": Case(UNEVEN_DATA),
    "join_in_backward": Case(UNEVEN_DATA, in_backward=True),
    "join_and_accumulation": Case(UNEVEN_DATA, passes=2),
    "join_and_overflow": Case(UNEVEN_DATA | {"overflows": [(1, 3)]}, holds_dense=True),
    "overflow": Case({"overflows": [(1, 1), (3, 4)]}),
    "overflow_in_one_optimizer": Case({"overflows": [(1, 1), (3, 4)]}, holds_dense=True),
    "overflow_that_only_one_rank_sees": Case({"overflows": [(1, 1), (3, 4)]}, wrapper="none"),
}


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
    loss = nn.functional.mse_loss(model(None if case.has("no_lookup", rank, step) else ids), targets)
    return loss * torch.inf if case.has("overflows", rank, step) else loss


def open_tables(client: embank.Client, name: str, ranks: tuple[int, ...], **options) -> list[embank.Table]:
    options |= {"dim": DIM, "optimizer": RULE, "init": embank.Normal(0, 0.5, seed=0)}
    return [client.table(f"{name}-{ranks[0]}-{i}", **options) for i in range(2)]


def all_reduce_in_subgroups(groups, bucket):
    """Sums along the rows of a square of ranks, and then along its columns. All four never meet."""
    for group in groups:
        dist.all_reduce(bucket.buffer(), group=group)
    future = torch.futures.Future()
    future.set_result(bucket.buffer().div_(RANKS))
    return future


def wrap(model: Model, case: Case, group: dist.ProcessGroup | None) -> nn.Module:
    if case.wrapper in ("fsdp", "mesh"):
        shape, names = ((RANKS,), ("shard",)) if case.wrapper == "fsdp" else ((2, 2), ("copy", "shard"))
        return fully_shard(model, mesh=init_device_mesh("cpu", shape, mesh_dim_names=names))
    if case.wrapper == "none":  # Nothing keeps the dense weights alike, so they must not change.
        model.head.requires_grad_(False)
        return model
    group = dist.new_group() if case.wrapper == "new_group" else group
    unused = "no_lookup" in case.quirks  # Looking for unused parameters is a collective of all ranks.
    parallel = nn.parallel.DistributedDataParallel(model, process_group=group, find_unused_parameters=unused)
    if case.wrapper == "subgroups":
        square = [[0, 1], [2, 3]], [[0, 2], [1, 3]]
        groups = [dist.new_subgroups_by_enumeration(it)[0] for it in square]
        parallel.register_comm_hook(groups, all_reduce_in_subgroups)
    return torch.compile(parallel, backend="aot_eager") if case.wrapper == "compiled" else parallel


def train(client: embank.Client, name: str, case: Case) -> embank.Stats:
    rank, group, ranks = dist.get_rank(), None, ALL
    if len(case.groups) > 1:
        group, _ = dist.new_subgroups_by_enumeration([list(it) for it in case.groups])
        ranks = tuple(dist.get_process_group_ranks(group))
    tables = open_tables(client, name, ranks)
    inner = Model([embank.torch.EmbeddingBag(it) for it in tables])
    model, some_ids = inner if case.wraps_last else wrap(inner, case, group), torch.arange(ROWS).view(-1, 2)
    dense = torch.optim.SGD(model.parameters(), lr=0.1)
    options = {"group": group, "in_backward": case.in_backward, "dense": dense if case.holds_dense else None}
    options["average"] = True if case.wrapper == "subgroups" else None
    parts = inner.bags if case.has_two_optimizers else [model]
    sparse = [embank.torch.Optimizer(it, **options) for it in parts]
    model = wrap(inner, case, group) if case.wraps_last else model
    scaler = torch.amp.GradScaler("cpu", enabled="overflows" in case.quirks)
    store = dist.distributed_c10d._get_default_store()

    def take_step(step: int, quirks: set[str]) -> None:
        time.sleep(0.3 if "dawdles" in quirks else 0)
        for passes_left in reversed(range(case.passes)):
            with model.no_sync() if passes_left else nullcontext():
                scaler.scale(loss_of(model, case, rank, step)).backward()
        if "outwaits_other_group" in quirks:
            store.wait([f"{name}-done"])
        if "probes" in quirks:
            inner(some_ids)
        if not case.holds_dense:
            scaler.step(dense)
        if "probes_late" in quirks:
            inner(some_ids)
        time.sleep(0.3 if "sleeps" in quirks else 0)
        for optimizer in sparse:
            if "drops" in quirks:
                optimizer.zero_grad()
            scaler.step(optimizer)
        scaler.update()
        if "evaluates" in quirks:
            with torch.no_grad():
                inner(some_ids)
        if quirks & {"meets", "evaluates"}:
            dist.barrier()
        dense.zero_grad()

    with Join([model, *sparse]) if "has_no_data" in case.quirks else nullcontext():
        for step in range(STEPS):
            if not case.has("has_no_data", rank, step):
                take_step(step, {quirk for quirk in case.quirks if case.has(quirk, rank, step)})
    for optimizer in sparse:
        optimizer.drain()
    store.set(f"{name}-done", "")
    dist.barrier()
    return tables[0].stats()


if __name__ == "__main__":
    address, name, hosts = sys.argv[1:]
    torch.set_num_threads(1)
    allow_fsdp_on_cpu()
    warnings.simplefilter("error", RuntimeWarning)
    warnings.filterwarnings("ignore", "staleness may have hurt")
    dist.init_process_group("gloo")
    cache = embank.CacheConfig(shared="apart" if int(hosts) == 2 and dist.get_rank() == RANKS - 1 else None)
    for key, case in CASES.items():
        print(key, flush=True)
        with embank.connect(address, timeout=30, cache=cache) as client:
            train(client, f"{name}-{key}", case)
    dist.destroy_process_group()
