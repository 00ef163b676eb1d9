"""A save deletes the rows of a finished save of another folder, which is still listed and cannot be resumed.

The guide says to keep a large best model with `save`. So that it writes only changed rows, the job gives it the
rows' place of its periodic saves: `save("best", tables_url=last.tables_url)`. For `tables_url` the reference says:
"Other folders' saves may need what is there, so old checkpoints stay until you call `prune_checkpoints`". But the
next periodic save removes that checkpoint, and the best model is gone.

Cause: python/embank/torch/_save_folder.py, `SaveFolder._prune_all`, removes every checkpoint under `tables/` with a
lower number that its own kept saves do not name, and not only those that its own saves have made.

Right: a save removes only its own folder's checkpoints, or such a `tables_url` is refused.

With --control both kinds of save name a third place as `tables_url`.
"""

import _rig


def job(address, runs, shared):
    import torch
    from torch import nn

    import embank

    with embank.connect(address) as client:
        model = nn.Sequential(nn.EmbeddingBag(1000, 8), nn.Linear(8, 1))
        embank.torch.convert(model, client)
        optimizer = embank.torch.Optimizer(model, dense=torch.optim.Adam(model.parameters()))
        state = {"model": model, "optimizer": optimizer}
        for epoch in range(2):
            optimizer.zero_grad()
            model(torch.randint(1000, (32, 4))).square().mean().backward()
            optimizer.step()
            last = embank.torch.save(f"{runs}/last", state, tables_url=shared)
            if epoch == 0:
                try:
                    embank.torch.save(f"{runs}/best", state, tables_url=last.tables_url)
                except ValueError:
                    return True, "the place was refused"
        try:
            return bool(
                embank.torch.resume(f"{runs}/best", state, tables="roll back")
            ), "the best model resumes"
        except embank.Error as error:
            return (
                False,
                f"{len(embank.saves(f'{runs}/best'))} save is listed, and raises {type(error).__name__}",
            )


def check(folder, is_control):
    with _rig.cluster(folder / "cluster") as cluster:
        shared = folder / "rows" if is_control else None
        return _rig.run(folder, job, address=cluster.address, runs=folder, shared=shared)


_rig.main(check)
