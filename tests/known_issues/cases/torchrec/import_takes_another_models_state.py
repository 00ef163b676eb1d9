"""`import_from(folder, prefix=...)` ignores the prefix when it looks for the optimizer's state.

A checkpoint has two models of one class, and only the second one's optimizer. Importing the first should raise
`RowsMismatch`, as its state is missing. It succeeds, and gives its rows the second model's Adagrad sums. If
both optimizers are there, it raises "Say which is the model's, as in prefix=", whatever the prefix is.

Cause: `Checkpoint.read` (python/embank/torchrec/_moving.py) finds the state by the ending of its key alone.
Right: no other model's state is imported.
"""

from _rig import CONTROL, Job, brief, dcp, embank, main, new_rows, on_ranks
from torchrec.optim import RowWiseAdagrad


def work(client, folder):
    first, second, ours = (Job(it, RowWiseAdagrad, {"lr": 0.05}) for it in (None, None, new_rows(client)))
    first.train(1), second.train(2, 40)
    state = {"first": {"model": first.model.state_dict()}, "second": {"model": second.model.state_dict()}}
    if not CONTROL:
        state["second"]["optimizer"] = second.optimizer.state_dict()
    dcp.save(state, checkpoint_id=folder / "both")
    try:
        ours.rows.import_from(folder / "both", prefix="first.model.")
    except (embank.torch.RowsMismatch, ValueError) as error:
        return False, f"it raises {brief(error)}"
    sums = client.read_rows(ours.rows.tables[0].name, range(300))[1]["sum"]
    theirs = second.optimizer.state_dict()["state"]["bags.embedding_bags.users.weight"]["users.momentum1"]
    has_theirs = bool((theirs.local_shards()[0].tensor.numpy() == sums).all())
    return (
        has_theirs,
        f"the first model's rows {'have' if has_theirs else 'do not have'} the second one's sums",
    )


main(lambda cluster, folder: on_ranks(1, work, cluster, folder)[0])
