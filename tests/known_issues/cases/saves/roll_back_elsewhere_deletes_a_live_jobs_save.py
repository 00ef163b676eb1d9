"""Loading production's last full save onto ANOTHER cluster deletes production's latest save.

Production follows docs/guide/losing-hosts.md: a full save now and then, and `tables=False` in between. An
evaluation or an experiment, with a cluster of its own, calls `resume(production's folder, tables="roll back")`.
That removes production's finished `tables=False` save, though none of its steps was undone. If production is
stopped, or dies before its next save, it resumes in silence with the dense weights and optimizer of the last full
save, and skips all the data since. By the guide's numbers that is up to 50,000 steps of dense training, gone for good.

Cause: python/embank/torch/_save_folder.py, `SaveFolder.note_roll_back`. It compares the cluster and the tables
before it calls off an unfinished save, but then calls `_remove_saves_without_rows()` with no such test.

Right: a roll-back removes only saves whose own tables, on their own cluster, it has rolled back.

With --control nobody loads the save onto the other cluster.
"""

import _rig


def make(address):
    import torch
    from torch import nn

    import embank

    torch.manual_seed(0)
    client = embank.connect(address)
    model = nn.Sequential(nn.EmbeddingBag(1000, 8), nn.Linear(8, 1))
    embank.torch.convert(model, client, optimizer=embank.Adagrad(lr=0.05), if_exists="keep")
    optimizer = embank.torch.Optimizer(model, dense=torch.optim.Adam(model.parameters()))
    return client, {"model": model, "optimizer": optimizer}


def production(address, saves, steps):
    import torch

    import embank

    client, state = make(address)
    with client:
        saved = embank.torch.resume(saves, state, tables="skip ahead")
        first = saved["step"] + saved.steps_ahead if saved else 0
        for step in range(first + 1, first + steps + 1):
            state["optimizer"].zero_grad()
            (state["model"](torch.randint(1000, (64, 4))) - 1).square().mean().backward()
            state["optimizer"].step()
            if step % 50 == 0:
                embank.torch.save(saves, state | {"step": step}, tables=step == 50)
        return {"from": saved and saved["step"], "dense": state["model"][1].weight.tolist()}


def evaluation(address, saves):
    import embank

    client, state = make(address)
    with client:
        return embank.torch.resume(saves, {"model": state["model"]}, tables="roll back")["step"]


def check(folder, is_control):
    import embank

    saves = folder / "production"
    with _rig.cluster(folder / "a") as own, _rig.cluster(folder / "b") as other:
        before = _rig.run(folder, production, address=own.address, saves=saves, steps=400)
        assert [it.values["step"] for it in embank.saves(saves)] == [50, 400]
        if not is_control:
            assert _rig.run(folder, evaluation, address=other.address, saves=saves) == 50
        left = [it.values["step"] for it in embank.saves(saves)]
        after = _rig.run(folder, production, address=own.address, saves=saves, steps=0)
    return after["dense"] == before["dense"], (
        f"production had finished saves of steps [50, 400]; its folder now has {left}, and it has resumed "
        f"with the dense weights of step {after['from']}"
    )


_rig.main(check)
