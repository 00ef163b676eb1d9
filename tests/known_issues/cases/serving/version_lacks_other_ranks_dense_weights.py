"""In a model-parallel job, a version has every rank's tables but only rank 0's dense weights, with no error.

Each of two ranks has a table of its own and a projection for it, with a `prefix` for each rank and `average=False`, as
docs/guide/pytorch.md advises. Both call `publish`, which succeeds. Readers then serve rank 1's table, but its
projection is not in the version. `save` keeps such weights.

Cause: `publish` in python/embank/torch/_publish.py takes the tables from all ranks (`Cut`), but the dense weights from
rank 0's state dict, and never compares that with the others' as `save` does (`_per_rank.gather_differences`).
Right: the version has all ranks' weights, or `publish` raises or warns.
"""

import warnings

import torch
from _rig import CONTROL, as_rank, on_ranks, run
from torch import nn

import embank
import embank.serving
import embank.torch
from harness import Cluster


def train(rank, folder, address):
    with embank.connect(address) as client:
        torch.manual_seed(0)
        feature = ["users", "ads"][0 if CONTROL else rank]
        model = nn.ModuleDict({feature: nn.Sequential(nn.Embedding(100, 4), nn.Linear(4, 2))})
        prefix = "" if CONTROL else f"rank{rank}."
        embank.torch.convert(model, client, optimizer=embank.Sgd(lr=0.1), prefix=prefix)
        optimizer = embank.torch.Optimizer(
            model, dense=torch.optim.SGD(model.parameters(), 0.1), average=False
        )
        for _ in range(5):
            (model[feature](torch.arange(20)) - len(feature)).square().mean().backward()
            optimizer.step()
            optimizer.zero_grad()
        torch.save(model[feature][1].weight.detach(), folder / f"projection-{rank}.pt")
        with warnings.catch_warnings(record=True) as told:
            warnings.simplefilter("always")
            try:
                embank.torch.publish(folder / "served", model, dtype="f32")
            except (ValueError, TypeError, RuntimeError) as error:
                (folder / "told").write_text(repr(error))
        for it in (it for it in told if "rank" in str(it.message)):
            (folder / "told").write_text(str(it.message))


def check(folder):
    with Cluster(folder / "cluster", servers=2, shards=2) as cluster:
        on_ranks(2, __file__, folder, cluster.address)
    if (folder / "told").exists():
        return True, f"publish says: {(folder / 'told').read_text()}"
    reader = embank.serving.Reader(folder / "served")
    served = {it.tobytes() for it in reader.dense().values()}
    lacking = [
        it for it in (0, 1) if torch.load(folder / f"projection-{it}.pt").numpy().tobytes() not in served
    ]
    seen = (
        f"the version has the tables {sorted(reader.tables)} and the dense weights {sorted(reader.dense())}"
    )
    return not lacking, seen + (f", and lacks the projection of rank {lacking[0]}" if lacking else "")


as_rank(train)
run(check)
