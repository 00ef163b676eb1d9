"""`steps_ahead` is 0, with no error, though a table has taken 40 steps since the save.

A job trains in two stages: first one table, and then, with that one frozen, the other. It saves between the two,
and dies 40 steps into the second. `resume(tables="skip ahead")` says that the rows are 0 steps ahead, so the job
shows them all 40 batches again. A roll-back in the same place raises, and asks for `trains=`. The count is 0 also
under "keep going", if the job goes on with a table that an earlier run has trained, and dies before its second save.

Cause: python/embank/torch/_resume.py, `_Resuming._steps_ahead`, counts only the tables that the save knows to be
the job's own. It sees that another has moved, and passes over it. `_Gaps.note_step` in _gaps.py goes by all of the
optimizer's tables, and so notes no gap for those steps either.

Right: the count covers those steps, or `resume` raises `RowsMismatch` and asks for `trains=`.

With --control the first table goes on training in the second stage.
"""

import _rig

STAGE = 40


def job(address, saves, freezes):
    import numpy as np
    import torch
    from torch import nn

    import embank

    with embank.connect(address) as client:
        model = nn.ModuleDict({it: nn.Embedding(1000, 8, device="meta") for it in ("users", "ads")})
        embank.torch.convert(
            model, client, optimizer=embank.Sgd(lr=1.0), init=embank.Zeros(), if_exists="keep"
        )
        model["ads"].requires_grad_(False)
        optimizer = embank.torch.Optimizer(model)
        state = {"model": model, "optimizer": optimizer}
        try:
            saved = embank.torch.resume(saves, state, tables="skip ahead")
        except embank.torch.RowsMismatch:
            return "refused", 0
        for step in range(saved["step"] + saved.steps_ahead if saved else 0, 2 * STAGE):
            if step == STAGE:
                embank.torch.save(saves, state | {"step": step})
            model["users"].requires_grad_(step < STAGE or not freezes)
            model["ads"].requires_grad_(step >= STAGE)
            optimizer.zero_grad()
            sum(
                -it(torch.tensor([step])).sum() for it in model.values()
            ).backward()  # Each batch adds 1 to its row.
            optimizer.step()
        optimizer.drain()
        if not saved:
            _rig.crash()
        return saved.steps_ahead, int((client.table("ads").read(np.arange(2 * STAGE))[0][:, 0] > 1.5).sum())


def check(folder, is_control):
    with _rig.cluster(folder / "cluster") as cluster:
        given = {"address": cluster.address, "saves": folder / "run", "freezes": not is_control}
        _rig.run(folder, job, **given)
        ahead, twice = _rig.run(folder, job, **given)
    return (
        not twice,
        f"{STAGE} steps after the save, steps_ahead was {ahead}, and {twice} batches counted twice",
    )


_rig.main(check)
