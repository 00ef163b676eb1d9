"""A roll-back reports success and leaves a frozen table empty, if its rows have expired since the save.

A job fine-tunes on a table that another job has trained, and keeps it frozen. That table has a `ttl`, its owner
pauses, and its rows expire. The job's save holds all of those rows. `resume(tables="roll back")` neither brings
them back nor raises, so the saved dense weights are paired with initial values. If a single row had been updated or
deleted instead, it would raise `RowsMismatch`, and if the table had been dropped, it would come back.

Cause: `to_roll_back` (python/embank/torch/_ownership.py) and `is_at` (_moments.py) take equal moments for equal
rows, but `Shard::remove` (crates/shard/src/shard.rs) moves no moment for expiry or eviction.
Right: the model gives the saved outputs after the roll-back, or `resume` raises or warns that the rows are others.
"""

import time
import warnings

from _rig import CONTROL, cluster, judge, need


def check() -> tuple[bool, str]:
    import numpy as np
    import torch

    import embank
    import embank.torch

    ids = torch.arange(1000)

    def start(client: embank.Client) -> tuple[torch.nn.Module, dict]:
        tables = {"users": client.table("users"), "ads": client.table("ads", 4)}
        model = torch.nn.ModuleDict({name: embank.torch.Embedding(it) for name, it in tables.items()})
        model["users"].requires_grad_(False)
        return model, {"model": model, "optimizer": embank.torch.Optimizer(model)}

    def outputs(model: torch.nn.Module) -> torch.Tensor:
        return model["users"](ids) * model["ads"](ids)

    with cluster() as running, embank.connect(running.address) as owner:
        users = owner.table("users", 4, optimizer=embank.Sgd(1.0))
        users.update(ids.numpy(), np.ones((len(ids), 4), np.float32))
        users.flush()
        with embank.connect(running.address) as client:
            model, state = start(client)
            outputs(model).sum().backward()
            state["optimizer"].step()
            embank.torch.save(running.folder / "run", state)
            with torch.no_grad():
                saved = outputs(model)

        if not CONTROL:
            owner.table("users", retention=embank.Retention(ttl=2))
            deadline = time.monotonic() + 40
            while owner.table_stats("users")[0]:
                need(time.monotonic() < deadline, "the rows expire")
                time.sleep(0.2)

        with embank.connect(running.address) as client, warnings.catch_warnings(record=True) as caught:
            warnings.simplefilter("always")
            model, state = start(client)
            try:
                need(
                    embank.torch.resume(running.folder / "run", state, tables="roll back") is not None,
                    "a save",
                )
            except embank.torch.RowsMismatch as error:
                return not CONTROL, f"resume raised: {error}"
            with torch.no_grad():
                wrong = int((outputs(model) != saved).any(dim=1).sum())
            told = [it for it in caught if "users" in str(it.message)]
            return not wrong or bool(told), (
                f"resume returned with {len(told)} warnings; the frozen table has "
                f"{client.table_stats('users')[0]} of {len(ids)} rows, and {wrong} outputs differ from the saved ones"
            )


judge(check)
