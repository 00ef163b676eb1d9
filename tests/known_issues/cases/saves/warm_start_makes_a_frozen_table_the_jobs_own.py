"""An experiment rolls back production's table, which it has kept frozen from its first line on.

The experiment takes its first dense weights from production's save, with `resume(..., tables="keep going")`,
which changes no row. It trains a table of its own, and saves to a folder of its own. After a restart it resumes
from ITS OWN folder with "roll back". That restores production's table too, with no error, and all that production
has trained since is gone. Without the warm start the same call raises `RowsMismatch` and asks for `trains=`.

Cause: python/embank/torch/_table_checkpoint.py, `go_on_from`, sets `record.is_own` for every table that the
*saving* job had trained (`Notes.own` in _ownership.py), even if it is frozen here and no row was touched.
`trained_here` then writes it into every later save of this job as trained, in any folder.

Right: a job that has never sent a table a gradient or a row does not come to own it by reading another folder's
save. The roll-back leaves production's table alone, or raises before any harm.

With --control the experiment starts from fresh dense weights.
"""

import _rig


def production(address, saves):
    from _two_jobs import embank, make, train

    with embank.connect(address) as client:
        state = make(client, is_experiment=False)
        saved = embank.torch.resume(saves, state, tables="skip ahead")
        train(state, 100)
        embank.torch.save(saves, state, tables=not saved)


def experiment(address, saves, warm_start):
    from _two_jobs import embank, make, train

    with embank.connect(address) as client:
        state = make(client, is_experiment=True)
        try:
            if embank.torch.resume(saves, state, tables="roll back"):
                return "resumed with no error"
            if warm_start:
                embank.torch.resume(warm_start, {"model": state["model"]}, tables="keep going", strict=False)
        except embank.torch.RowsMismatch:
            return "raised RowsMismatch"
        train(state, 20)
        embank.torch.save(saves, state)
        return "saved"


def check(folder, is_control):
    from _two_jobs import np, read_ads

    with _rig.cluster(folder / "cluster") as cluster:
        ours = {"address": cluster.address, "saves": folder / "production"}
        trial = ours | {"saves": folder / "trial", "warm_start": None if is_control else ours["saves"]}
        _rig.run(folder, production, **ours)
        _rig.run(folder, experiment, **trial)
        _rig.run(folder, production, **ours)
        before = read_ads(cluster.address)
        outcome = _rig.run(folder, experiment, **trial)
        after = read_ads(cluster.address)
    return np.array_equal(before[0], after[0]), (
        f"the experiment {outcome}; production's table had {before[1]:,} acknowledged updates, and has {after[1]:,}"
    )


_rig.main(check)
