"""After salvage.md's "The map of refused servers", `resume(tables="skip ahead")` pairs a save with another past's rows.

Symptom: two halves of a cluster have each gone on from one map. The operator goes back to the refused half by the
recipe, and starts the trainers anew (step 5). Their latest save, of step 8, was made on the abandoned half, where the rows
were 3005. The resume succeeds in silence, and says that the rows are 19 steps ahead of it. They are 205, and never
had the save's steps. Checkpoints and versions do notice the fork, by the logs' marks.
Cause: `TableMoment::new` makes the branch from cluster, history, table id and overwrites, which both halves share, and
`Moment.follows` then only compares counts of updates. `rewrite-map --without` begins no history. By the code, a data
folder that is put back from a copy and trained past the save does the same.
Right: `RowsMismatch`.
Control: the abandoned half makes no save, so the latest save is of the rows that are kept.
"""

import torch
from _rig import *

IDS = np.arange(1000)


def job(client):
    model = embank.torch.Embedding(counters(client, "ads"))
    return {"model": model, "optimizer": embank.torch.Optimizer(model)}


def train(state, steps, amount):
    for _ in range(steps):
        state["optimizer"].zero_grad()
        (-amount * state["model"](torch.tensor(IDS))).sum().backward()
        state["optimizer"].step()


def check(folder):
    with Cluster(folder / "cluster", servers=4, shards=1) as cluster:
        [coordinator], holders = cluster.coordinators, cluster.holders(0)
        kept, abandoned = zip(holders, (it for it in cluster.servers if it not in holders))
        ids = {it: cluster.id_of(it) for it in cluster.servers}
        with embank.connect(cluster.address) as client:
            train(job(client), 5, 1)
        cluster.kill_all()
        backup = shutil.copytree(coordinator.data, folder / "backup")
        for half, away, steps, amount in (kept, abandoned, 20, 10), (abandoned, kept, 3, 1000):
            shutil.rmtree(coordinator.data)
            shutil.copytree(backup, coordinator.data)
            for node in coordinator, *half:
                node.start()
            for server in away:
                wait_until(
                    lambda: not run_embank("forget", cluster.address, ids[server]).returncode,
                    "it is dead",
                    40,
                )
            with embank.connect(cluster.address) as client:
                train(state := job(client), steps, amount)
                if half is kept or not CONTROL:
                    embank.torch.save(folder / "run", state | {"rows": 5 + steps * amount})
            if half is abandoned:
                assert all(
                    it.spawn().wait() == 1 and "Two maps conflict" in it.log.read_text() for it in kept
                )
            cluster.kill_all()
        shutil.rmtree(coordinator.data)  # The recipe, from step 2.
        for node in coordinator, *kept:
            node.start()
        without = ",".join(str(ids[it]) for it in abandoned)
        wait_until(
            lambda: "wrote" in run_embank("rewrite-map", cluster.address, "--without", without).stdout,
            "it is written",
            40,
        )
        for _ in abandoned:
            cluster.new_server().start()
        with embank.connect(cluster.address) as client:
            try:
                saved = embank.torch.resume(folder / "run", job(client), tables="skip ahead")
            except embank.torch.RowsMismatch as error:
                return True, f"the resume raised: {error}"
            rows = np.unique(client.table("ads").read(IDS)[0])
        return (
            rows == saved["rows"]
        ).all(), f"resumed a save of rows {saved['rows']} over rows {rows}, {saved.steps_ahead} steps ahead"


run(check)
