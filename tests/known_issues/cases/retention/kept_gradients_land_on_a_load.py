"""Under a `min_count`, gradients from before a `load_state_dict()` land on the loaded rows.

A model with a small table takes a bad batch, and goes back to its last good state dict, with a new optimizer. The ids
of that batch had no rows yet, so the load finds nothing to set for them. But the shards still have their counts and
kept gradients. One later update of such an id, even with a gradient of zero, then makes a row at once, and steps it
by the gradient of the batch that was undone. A worker that the load has shut out gets in by the same way.

Cause: `Shard::fence` (crates/shard/src/writers/generations.rs) leaves the table's candidates alone, and
`_differences` (python/embank/torch/_loading.py) sees only values. `Admission::decide_pushes`
(crates/shard/src/retention/admission.rs) then adds the kept gradient.
Right: a load forgets the kept gradients, so that a gradient of zero leaves the loaded rows as they are.
"""

import copy

from _rig import CONTROL, cluster, judge, need


def check() -> tuple[bool, str]:
    import torch

    import embank
    import embank.torch

    with cluster() as running, embank.connect(running.address) as client:
        with torch.device("meta"):
            model = torch.nn.Sequential(torch.nn.Embedding(1000, 8))
        embank.torch.convert(model, client, optimizer=embank.Adagrad(lr=0.5))
        [table] = model[0].tables
        client.table(table.name, retention=embank.Retention(min_count=1 if CONTROL else 2))

        def step(optimizer: embank.torch.Optimizer, ids: torch.Tensor, gradient: float) -> None:
            optimizer.zero_grad()
            (model(ids).sum() * gradient).backward()
            optimizer.step()

        common, rare = torch.arange(100), torch.arange(100, 200)
        optimizer = embank.torch.Optimizer(model)
        for _ in range(3):
            step(optimizer, common, 1.0)
        good = copy.deepcopy(model.state_dict())
        step(optimizer, torch.cat([common, rare]), 1000.0)

        model.load_state_dict(good)
        loaded = table.read(rare.numpy())[0]
        need((loaded == good["0.weight"][rare].numpy()).all(), "the load has set the rows")
        step(embank.torch.Optimizer(model), rare, 0.0)
        client.flush()
        moved = abs(table.read(rare.numpy())[0] - loaded).max(axis=1)
    return not moved.any(), (
        f"after the load, a gradient of zero moved {(moved > 0).sum()} of {len(rare)} rows, by up to {moved.max():.2f}"
    )


judge(check)
