"""FSDP2 reduces a table's gradient in another backward pass than the one that has its lookup."""

from functools import partial
from itertools import product

import pytest
import torch
import torch.distributed as dist
from ranks import on_ranks
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import MixedPrecisionPolicy, fully_shard
from torch.utils.checkpoint import checkpoint

import embank
import embank.torch

ROWS = 20
# For each pass of a step: the table that it uses, whether it synchronises, and whether it reshards.
PASSES = {
    "one pass": [(0, True, True)],
    "one table twice": [(0, False, True), (0, True, True)],
    "skipped, gathered": [(0, False, False), (1, True, True)],
    "skipped, resharded": [(0, False, True), (1, True, True)],
    "skipped, reduced but gathered": [(0, True, False), (1, True, True)],
}
# Without a checkpoint, the first two are the usual case.
CASES = [
    *product(PASSES, [True], ["root", "tables"]),
    *product(list(PASSES)[2:], [False], ["root", "tables"]),
    ("one table twice", True, "mixed precision"),
    ("one table twice", True, "hsdp"),
]
if torch.__version__ < "2.16":  # 2.6 does not reduce such a unit at all, so plain tables are no reference.
    CASES = [it for it in CASES if (it[0], it[2]) != ("skipped, resharded", "tables")]


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.tables = nn.ModuleList(nn.Embedding(ROWS, 4) for _ in range(2))
        self.first, self.last = nn.Linear(4, 4), nn.Linear(4, 1)

    def forward(self, task, is_checkpointed):
        ids, hidden = torch.randint(ROWS, (8,)), self.first(torch.randn(8, 4).to(self.first.weight.dtype))

        def add(it):
            return it + self.tables[task](ids)

        return self.last(checkpoint(add, hidden, use_reentrant=True) if is_checkpointed else add(hidden))


def train(case, meshes, client=None):
    passes, is_checkpointed, layout = case
    torch.manual_seed(0)
    model = Model()
    if client:
        prefix, staleness = f"case{CASES.index(case)}.", embank.Staleness(slack=0)
        model = embank.torch.convert(
            model, client, optimizer=embank.Sgd(0.5), prefix=prefix, staleness=staleness
        )
    dtypes = (torch.bfloat16, torch.float32) if layout == "mixed precision" else ()
    for unit in [*model.tables, model] if layout == "tables" else [model]:
        fully_shard(unit, mesh=meshes[layout == "hsdp"], mp_policy=MixedPrecisionPolicy(*dtypes))
    dense = torch.optim.SGD(model.parameters(), 0.5)
    optimizer = embank.torch.Optimizer(model, dense=dense) if client else dense
    set_sync = model.set_requires_all_reduce if layout == "hsdp" else model.set_requires_gradient_sync
    torch.manual_seed(dist.get_rank())
    for action in "step", "drop", "zero", "halve", "clip":
        for task, syncs, reshards in PASSES[passes]:
            set_sync(syncs)
            model.set_reshard_after_backward(reshards)
            model(task, is_checkpointed).float().square().mean().backward()
        if action in ("drop", "zero"):
            dense.zero_grad(set_to_none=action == "drop")
            continue
        if action == "halve":
            for gradient in [it.grad for it in model.parameters() if it.grad is not None]:
                gradient.div_(2)
        if action == "clip" and client:
            embank.torch.clip_grad_norm_(model, optimizer, 0.1)
        elif action == "clip":
            nn.utils.clip_grad_norm_(model.parameters(), 0.1)
        optimizer.step()
        dense.zero_grad()
    if not client:
        return torch.cat([it.weight.full_tensor().detach() for it in model.tables])
    optimizer.drain()
    return torch.cat([torch.from_numpy(it.table.read(torch.arange(ROWS).numpy())[0]) for it in model.tables])


def cases_that_differ(table, _rank):
    ranks = dist.get_world_size()
    meshes = [
        init_device_mesh("cpu", (ranks,)),
        init_device_mesh("cpu", (ranks, 1), mesh_dim_names=("replicate", "shard")),
    ]
    differing = []
    for case in CASES:
        run = partial(train, case, meshes)
        if not torch.allclose(run(), run(table.client), atol=0.01 if "mixed precision" in case else 1e-5):
            differing.append(case)
    return differing


@pytest.mark.parametrize("ranks", [1, 2])
def test_rows_follow_a_gradient_that_fsdp_reduces_in_another_pass(tmp_path, ranks):
    with embank.local(cache=embank.CacheConfig(bytes=0)) as client:
        table = client.table("unused", dim=1, optimizer=embank.Sgd(0.5))
        assert on_ranks(ranks, cases_that_differ, table, tmp_path) == [[]] * ranks
