"""A program that only opens a table, and omits `weight_decay` and `eps`, resets both on the live table.

Symptom: a table has `Adagrad(lr=0.1, weight_decay=0.5, eps=1e-3)`. An evaluator opens it with `Adagrad(lr=0.1)` and reads a
row. Only its own log says that the table has changed. A trainer that then opens the table by name trains without decay.

Cause: `tune` (python/embank/_tuning.py), from `Client._open_as`, cannot tell a default from a value that was given.

Right: the table keeps its settings, with or without an error for the evaluator.
"""

from _rig import *

EVALUATOR = """
with embank.connect(sys.argv[1]) as client:
    try:
        client.table("ads", 4, optimizer=eval(sys.argv[2])).read([1])
    except (ValueError, embank.Error):
        pass
"""


def check(folder):
    def decay_of_a_step(id):
        with embank.connect(cluster.address) as client:
            table = client.table("ads")
            table.overwrite([id], np.ones((1, 4), np.float32))
            table.update([id], np.full((1, 4), -0.1, np.float32))
            table.flush()
            return round(float(table.read([id])[0][0, 0]), 4), table.info.optimizer

    with Cluster(folder, 1, 1) as cluster:
        with embank.connect(cluster.address) as client:
            client.table("ads", 4, optimizer=embank.Adagrad(lr=0.1, weight_decay=0.5, eps=1e-3))
        before = decay_of_a_step(1)
        python(EVALUATOR, cluster.address, "None" if CONTROL else "embank.Adagrad(lr=0.1)")
        after = decay_of_a_step(2)
    return (
        before == after,
        f"the same step gave {before} before the evaluator had run, and {after} afterwards",
    )


run(check)
