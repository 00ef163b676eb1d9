"""`resume(trains=["trial"])` restores production's table too, if production is just rolling that back.

Two jobs restart after one outage. Production's roll-back has closed its table `ads`. The experiment, which keeps
`ads` frozen and names only its own table in `trains`, resumes meanwhile. It takes the closed table for a lost one,
and fills it from its own, much older, save. Production's resume fails, and `ads` is open and served with the
experiment's old rows: without the updates that production's save holds. Production is paused here while the table
is closed, to stand for the minutes that a large table takes.

Cause: python/embank/torch/_ownership.py, `to_roll_back`. Tables that are `loading` are left out of `others`, so
they are never spared, and all that is not spared is restored, even if `trains` was given.

Right: a table that `trains` leaves out, and that the cluster still has, is not touched. The experiment may wait
for it, or raise.

With --control the experiment resumes after production's roll-back has ended.
"""

import signal
import time

import _rig


def production(address, saves, steps):
    from _two_jobs import embank, make, np, train

    with embank.connect(address) as client:
        state = make(client, is_experiment=False)
        if not steps:
            try:
                return embank.torch.resume(saves, state, tables="roll back") and "resumed"
            except embank.Error as error:
                return f"raised {type(error).__name__}"
        train(state, steps)
        embank.torch.save(saves, state)
        return client.table("ads").read(np.arange(1000))[0].tolist()


def experiment(address, saves):
    from _two_jobs import embank, make, train

    try:
        with embank.connect(address, timeout=10) as client:
            state = make(client, is_experiment=True)
            if not embank.torch.resume(saves, state, tables="roll back", trains=["trial"]):
                train(state, 20)
                embank.torch.save(saves, state)
            return "resumed"
    except (embank.Error, embank.torch.RowsMismatch) as error:
        return f"raised {type(error).__name__}"


def check(folder, is_control):
    from _two_jobs import embank, np, read_ads

    with _rig.cluster(folder / "cluster") as cluster, embank.connect(cluster.address) as client:

        def is_closed():
            return any(it["loading"] for it in client.status()["tables"])

        ours = {"address": cluster.address, "saves": folder / "production"}
        trial = ours | {"saves": folder / "trial"}
        _rig.run(folder, production, **ours, steps=50)
        _rig.run(folder, experiment, **trial)
        saved, updates = _rig.run(folder, production, **ours, steps=200), read_ads(cluster.address)[1]
        with embank.connect(cluster.address) as worker:  # What the roll-back has to undo.
            worker.table("ads").update(np.arange(400_000), np.ones((400_000, 8), np.float32))
        restart = _rig.Job(folder, production, **ours, steps=0)
        _rig.wait_for(lambda: is_closed() or not restart.is_running())
        restart.processes[0].send_signal(signal.SIGSTOP)
        time.sleep(1)
        assert is_closed(), "the pause has missed the roll-back"
        theirs = time.sleep(5) if is_control else _rig.run(folder, experiment, **trial)
        restart.processes[0].send_signal(signal.SIGCONT)
        [outcome] = restart.results()
        theirs = theirs or _rig.run(folder, experiment, **trial)
        rows, left = read_ads(cluster.address)
    return outcome == "resumed" and rows.tolist() == saved, (
        f"the experiment {theirs}, production {outcome}; its save has {updates:,} updates, and its table {left:,}"
    )


_rig.main(check)
