"""A roll-back to the save from before the first step wipes a table that only another job has ever trained.

Symptom: job A's model has the tables `own` and `shared`, but its batches use only `own`. It saves before its first step, as
the guide says to. Job B then trains `shared` for 20 steps. A restarts with `resume(tables="roll back")`, and B's rows are
zero again, with no error. In the control A's save is from after its first step, and the same call spares them.

Cause: `Notes.take` (python/embank/torch/_ownership.py) lists all unfrozen, untrained tables as `to_be_trained`, and
`Notes.own` counts them as the job's for ever. The cluster does not record who has trained a table.

Right: the resume raises `RowsMismatch`, or leaves `shared` alone.
"""

from _rig import *

A = f"""{MODEL}
model = make("own", "shared", if_exists="keep")
state = dict(model=model, optimizer=embank.torch.Optimizer(model))
try:
    if not embank.torch.resume(sys.argv[2], state, tables="roll back"):
        if {CONTROL}:
            train(model.own, state["optimizer"], 1)
        embank.torch.save(sys.argv[2], state)
    train(model.own, state["optimizer"], 5)
    print("no error")
except embank.torch.RowsMismatch:
    print("RowsMismatch")
client.close()
"""
B = f"""{MODEL}
model = make("shared", if_exists="keep")
train(model.shared, embank.torch.Optimizer(model), 20)
client.close()
"""


def check(folder):
    with Cluster(folder / "cluster", 1, 2) as cluster:
        said = [python(it, cluster.address, folder / "a") for it in (A, B, A)][-1]
        found = values_of(cluster.address, "shared", 10)
    return found == [
        20.0
    ], f"job A's restart gave {said}, and the rows that job B had trained for 20 steps hold {found}"


run(check)
