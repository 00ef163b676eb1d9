"""In a sweep with `if_exists="replace"`, the second trial's first batch raises `UpdatesLost`.

Each trial makes new `Rows` and a new model, as the guide says for each experiment, and trains it. The replace
drops the tables while the host's cache still has the first trial's updates. On one rank the trials run, and
closing the client raises instead.

Cause: `Maker.make` (python/embank/torchrec/_creating.py) replaces tables without the flush that `convert` has
for this reason (`_flush_existing` in python/embank/torch/_convert.py).
Right: all trials run, with the same losses.
"""

from _rig import CONTROL, Job, Rows, brief, embank, is_large, main, on_ranks
from torchrec.optim import RowWiseAdagrad


def work(client, _folder):
    losses = []
    for _ in range(3):
        try:
            job = Job(Rows(client, is_large, if_exists="replace"), RowWiseAdagrad, {"lr": 0.05})
            losses.append(job.train(1, 60))
        except embank.UpdatesLost as error:
            return True, f"trial {len(losses) + 1} raises {brief(error)}"
        if CONTROL:
            job.rows.drain()
    apart = max(abs(one - other) for one, other in zip(losses[0], losses[-1]))
    return apart > 1e-5, f"all trials run, and their losses are {apart:.1e} apart"


main(lambda cluster, folder: on_ranks(2, work, cluster, folder)[0])
