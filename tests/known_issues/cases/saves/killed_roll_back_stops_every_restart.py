"""A job that is killed during `resume(tables="roll back")` can never start again, if a table has a `padding_idx`.

The kill leaves the table closed, and the next roll-back is meant to mend it. But the script does not get that
far: `convert` reads the padding's row, waits for the closed table, and raises `Unavailable`. So does every later
restart, until an operator finds the checkpoint inside the save and restores it by hand.

Cause: python/embank/torch/_converted.py, `convert_in_place` calls `Bank.rows_changed`, and so
`_follow_padding`, which calls `table.read` on the closed table.

Right: nothing that a script must do before `resume` waits for a closed table, so the restart rolls back and goes on.

With --control the embedding has no `padding_idx`. It is killed just the same.
"""

import _rig

ROWS = 300_000


def job(address, saves, padding):
    import torch
    from torch import nn

    import embank

    torch.manual_seed(0)
    model = nn.Sequential(nn.Embedding(ROWS, 16, padding_idx=padding), nn.Linear(16, 1))
    try:
        with embank.connect(address, timeout=15) as client:
            embank.torch.convert(model, client, optimizer=embank.Adagrad(lr=0.05), if_exists="keep")
            optimizer = embank.torch.Optimizer(model, dense=torch.optim.Adam(model.parameters()))
            state = {"model": model, "optimizer": optimizer}
            if saved := embank.torch.resume(saves, state, tables="roll back"):
                return "resumed" if torch.equal(saved["rows"], model[0](torch.arange(100))) else "other rows"
            for step in range(2):
                optimizer.zero_grad()
                model(torch.arange(ROWS)).square().mean().backward()
                optimizer.step()
                if not step:
                    with torch.no_grad():
                        embank.torch.save(saves, state | {"rows": model[0](torch.arange(100))})
    except embank.Unavailable as error:
        return f"Unavailable: {error}"


def check(folder, is_control):
    import embank

    with _rig.cluster(folder / "cluster") as cluster, embank.connect(cluster.address) as client:
        given = {"address": cluster.address, "saves": folder / "run", "padding": None if is_control else 0}
        assert _rig.run(folder, job, **given) is None
        second = _rig.Job(folder, job, **given)
        _rig.wait_for(lambda: client.status()["tables"][0]["loading"] or not second.is_running())
        second.kill()
        assert client.status()["tables"][0]["loading"], "the kill has missed the roll-back"
        outcomes = [_rig.run(folder, job, **given) for _ in range(2)]
    return outcomes == ["resumed"] * 2, f"two restarts after the kill: {outcomes}"


_rig.main(check)
