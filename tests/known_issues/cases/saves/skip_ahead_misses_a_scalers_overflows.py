"""`steps_ahead` leaves out the steps that a `GradScaler` has skipped, so "skip ahead" trains batches twice.

The loop is PyTorch's usual one for float16, with `Optimizer(model, dense=...)`. Its first steps overflow while the
scale settles. After a crash the count is short by their number, less two. `resume` says that it "includes steps
without a gradient for the rows, as after an overflow". Such steps are also left out, even if `step()` was called,
between a roll-back and the next save, and always under "keep going", which then repeats more than two batches.

Cause: python/embank/torch/_optimizer.py, `Optimizer.__init__`, turns `_step_supports_amp_scaling` off if it has a
`dense`. The scaler then does not call `step()` after an overflow, so `_gaps.note_step` never hears of it. For the
other two: in _resume.py `roll_back` calls no `watch_gaps`, and `keep_going` reads the gaps only if it `skips`.

Right: after the skip no batch has reached the rows twice.

With --control the scale starts low enough.
"""

import _rig

STEPS = 40


def job(address, saves, scale):
    import torch
    from torch import nn

    import embank

    with embank.connect(address) as client:
        model = nn.Sequential(nn.Embedding(1000, 8, device="meta"), nn.Linear(8, 1))
        nn.init.ones_(model[1].weight)
        embank.torch.convert(model, client, optimizer=embank.Adagrad(lr=0.05), if_exists="keep")
        optimizer = embank.torch.Optimizer(model, dense=torch.optim.Adam(model.parameters()))
        scaler, overflows = torch.amp.GradScaler("cpu", init_scale=scale), 0
        state = {"model": model, "optimizer": optimizer, "scaler": scaler}
        saved = embank.torch.resume(saves, state, tables="skip ahead")
        first = saved["step"] + saved.steps_ahead if saved else 0
        embank.torch.save(saves, state | {"step": first}, tables=False)
        for step in range(first, STEPS):
            optimizer.zero_grad()
            with torch.autocast("cpu", torch.float16):  # Each batch has a row of its own.
                loss = (model(torch.full((64,), step)).float() - 1).square().sum()
            before = scaler.get_scale()
            scaler.scale(loss).backward()
            scaler.step(optimizer)
            scaler.update()
            overflows += scaler.get_scale() < before
        optimizer.drain()
        if not saved:
            _rig.crash(overflows)
        return first


def check(folder, is_control):
    import numpy as np

    import embank

    with _rig.cluster(folder / "cluster") as cluster, embank.connect(cluster.address) as client:
        given = {
            "address": cluster.address,
            "saves": folder / "run",
            "scale": 16.0 if is_control else 65536.0,
        }
        overflows = _rig.run(folder, job, **given)
        seen = np.flatnonzero(client.table("0").read(np.arange(STEPS))[1])
        first = _rig.run(folder, job, **given)
    again = seen[seen >= first].tolist()
    return not again, (
        f"after {STEPS} steps with {overflows} overflows steps_ahead was {first}, so these batches, which the rows "
        f"had seen, came again: {again}"
    )


_rig.main(check)
