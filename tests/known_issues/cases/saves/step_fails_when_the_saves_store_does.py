"""`optimizer.step()` raises `FileError` in a job that has only read a save, if it may not write there.

The job resumes with "skip ahead" from a prefix on S3 that it may only read, and saves to another. Its first step
without a gradient (a dropped batch, or an overflow) then tries to write a file under that prefix, and raises. So does
such a step while the store of any earlier save is out of reach, though the cluster is healthy and no save is due.

Cause: python/embank/torch/_gaps.py. `take_over_gaps` watches whatever folder was resumed from, until a save to that
same URL, and `_Gaps.note_step` writes to it inside the step, and lets the error out.

Right: reading a save needs no right to write, as a roll-back already needs none. The step is taken, with a warning.

With --control the job may write to the prefix.
"""

import _rig


def job(address):
    import torch
    from torch import nn

    import embank

    with embank.connect(address) as client:
        model = nn.Sequential(nn.EmbeddingBag(1000, 8), nn.Linear(8, 1))
        embank.torch.convert(model, client, if_exists="keep")
        optimizer = embank.torch.Optimizer(model, dense=torch.optim.Adam(model.parameters()))
        state = {"model": model, "optimizer": optimizer}
        saved = embank.torch.resume("s3://models/monday", state, tables="skip ahead")
        for step in range(20):
            optimizer.zero_grad()
            if step != 15:  # The guide says to call step() even for a batch that is dropped.
                model(torch.randint(1000, (32, 4))).square().mean().backward()
            try:
                optimizer.step()
            except embank.Error as error:
                return f"step {step} raised {type(error).__name__}: {str(error)[:90]}"
            if step == 10:
                embank.torch.save("s3://models/tuesday" if saved else "s3://models/monday", state)
        if not saved:
            embank.torch.save("s3://models/monday", state)
        return "all steps were taken"


def check(folder, is_control):
    from harness.faulty_s3 import FaultyS3

    store = FaultyS3()
    with _rig.cluster(folder / "cluster") as cluster:
        assert _rig.run(folder, job, 1, store.env, address=cluster.address) == "all steps were taken"
        if not is_control:
            store.fault = lambda method, key, _: (
                403 if method == "PUT" and key.startswith("monday/") else None
            )
        outcome = _rig.run(folder, job, 1, store.env, address=cluster.address)
    return outcome == "all steps were taken", outcome


_rig.main(check)
