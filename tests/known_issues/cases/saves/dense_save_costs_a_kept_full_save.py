"""With `keep=2`, a folder is left with one full save, if a dense save meets the end of a background save.

The job follows the guides: full saves in the background, and `tables=False` in between, here on S3. Both kinds
prune. The background save lists the folder, the dense save removes the earlier dense one, and the background save
then finds no manifest for that. It counts it as a kept save with rows, and deletes the real one, rows and all.
The store only answers three requests some milliseconds late, to make the two meet every time.

Cause: python/embank/torch/_save_folder.py, `SaveFolder._prune_all`. `_about` gives `{}` for a save that has gone,
and `others[it].get("has_rows", True)` lets that take a place in `kept`.

Right: only saves that are known to have rows count towards `keep`.

With --control the dense save comes after the background save has ended.
"""

import threading
from pathlib import Path

import _rig

URL = "s3://models/run"


def job(address, sign, overlaps):
    import torch
    from torch import nn

    import embank

    with embank.connect(address) as client:
        model = nn.Sequential(nn.EmbeddingBag(1000, 16), nn.Linear(16, 1))
        embank.torch.convert(model, client)
        optimizer = embank.torch.Optimizer(model, dense=torch.optim.Adam(model.parameters()))

        def step_and_save(step, **options):
            optimizer.zero_grad()
            model(torch.randint(1000, (32, 4))).square().mean().backward()
            optimizer.step()
            return embank.torch.save(
                URL, {"model": model, "optimizer": optimizer, "step": step}, keep=2, **options
            )

        step_and_save(1, wait=False).result()
        step_and_save(2, tables=False)
        saving = step_and_save(3, wait=False)
        _rig.wait_for(lambda: saving.done() or (overlaps and Path(sign).exists()))
        step_and_save(4, tables=False)
        saving.result()
        return [it.values["step"] for it in embank.saves(URL) if it.checkpoint]


def check(folder, is_control):
    from harness.faulty_s3 import FaultyS3

    store, sign = FaultyS3(), folder / "ending"
    is_removing, is_pruning, has_removed = (threading.Event() for _ in range(3))

    def answer_late(method, key, stage):
        if (method, key, stage) == ("PUT", "run/save-000003.json", "before"):
            sign.touch()
            is_removing.wait(3)
        elif (method, key, stage) == ("DELETE", "run/save-000002.json", "before") or (
            (method, key, stage) == ("POST", "", "before") and sign.exists() and not is_removing.is_set()
        ):
            is_removing.set()
            is_pruning.wait(3)
        elif (
            key == "run/save-000001.json"
            and "run/save-000003.json" in store.objects
            and not is_pruning.is_set()
        ):
            is_pruning.set()
            has_removed.wait(3)
        if is_removing.is_set() and "run/save-000002.json" not in store.objects:
            has_removed.set()

    store.fault = answer_late
    with _rig.cluster(folder / "cluster") as cluster:
        left = _rig.run(
            folder, job, 1, store.env, address=cluster.address, sign=sign, overlaps=not is_control
        )
    return left == [
        1,
        3,
    ], f"full saves of steps 1 and 3 were made with keep=2, and the folder has those of {left}"


_rig.main(check)
