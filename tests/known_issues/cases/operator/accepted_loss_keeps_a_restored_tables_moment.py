"""After `accept-loss`, a roll-back leaves a frozen table without the lost shard's rows, in silence.

Symptom: a job has a frozen pretrained table, which came to the cluster by `embank restore` (as after any move to another
cluster). Both copies of a shard other than shard 0 are lost, and the operator accepts that. The table has lost a third of
its rows, but `client.moments` gives the very same moment as before. So `resume(tables="roll back")` takes it for
unchanged, succeeds, and the job goes on with first values for those rows, although its save holds them all. Its next
save (`keep=1`) then replaces that save.
Cause: `Restore::resumed` (admin/src/restore.rs) gives the whole moment to shard 0 and the default to all others, so a
restored shard that has not been written since adds to the sum just what an empty one does. `to_roll_back` trusts it.
Right: the moment changes, and the resume restores the table or raises `RowsMismatch`.
Control: the same loss, but the table was made on this cluster and not restored.
"""

import warnings

import torch
from _rig import *

IDS = np.arange(3000)


def model_of(client):
    model = torch.nn.ModuleDict(
        {it: embank.torch.Embedding(counters(client, it)) for it in ("frozen", "own")}
    )
    model["frozen"].requires_grad_(False)
    return model


def check(folder):
    with Cluster(folder / "cluster", servers=3, shards=3) as cluster:
        with embank.connect(cluster.address) as client:
            add(counters(client, "frozen"), IDS, 7)
        if not CONTROL:
            must("checkpoint", cluster.address, folder / "pretrained")
            cluster.run("tables drop", "frozen")
            must("restore", cluster.address, folder / "pretrained")
        with embank.connect(cluster.address) as client:
            optimizer = embank.torch.Optimizer(model := model_of(client))
            for _ in range(3):
                optimizer.zero_grad()
                (model["own"](torch.tensor(IDS)) * model["frozen"](torch.tensor(IDS))).sum().backward()
                optimizer.step()
            embank.torch.save(folder / "run", {"model": model, "step": 3})
            [before] = client.moments(["frozen"])
        lose_shard(cluster)
        with embank.connect(cluster.address) as client:
            is_equal = client.moments(["frozen"]) == [before]
            try:
                embank.torch.resume(folder / "run", {"model": model_of(client)}, tables="roll back")
            except embank.torch.RowsMismatch as error:
                return not is_equal, f"moment unchanged: {is_equal}; the resume raised: {error}"
            wrong = int((client.table("frozen").read(IDS)[0] != 7).any(1).sum())
        return not (
            wrong or is_equal
        ), f"moment unchanged: {is_equal}; the roll-back succeeded, and {wrong} of 3000 frozen rows are wrong"


run(check)
