"""Under row-wise Adagrad, an original script that shards a table by columns cannot load `rows.exporting()`'s files.

The job comes from TorchRec by `rows.restore`, and goes back by `dcp.save` inside `exporting()`, which
succeeds. TorchRec keeps a sum for each row and column shard, so its load raises "Size mismatch". The
documents name this case only for imports. `export_to` handles it.

Cause: `_shape` and `Exported.tensor` (python/embank/torchrec/_moving.py) always write one sum for each row, and
`exporting` can be told of no plan.
Right: the original script loads it. A fix may need the plan as an argument, or may state the limit in the
guide and in `exporting`'s docstring, which this script accepts too.
"""

from _rig import CONTROL, Job, ParameterConstraints, Rows, dcp, distance, load, main, new_rows, on_ranks
from torchrec.optim import RowWiseAdagrad


def work(client, folder):
    kind = "table_wise" if CONTROL else "column_wise"
    options = {"constraints": {"users": ParameterConstraints([kind], ["fused"], min_partition=4)}}
    plain, ours = (Job(it, RowWiseAdagrad, {"lr": 0.05}, **options) for it in (None, new_rows(client)))
    plain.train(1)
    dcp.save(plain.state, checkpoint_id=folder / "in")
    ours.rows.restore(folder / "in")
    load(ours.state, folder / "in")
    ours.train(2)
    with ours.rows.exporting():
        dcp.save(ours.state, checkpoint_id=folder / "out")
    try:
        load(plain.state, folder / "out")
    except dcp.CheckpointException as error:
        reason = str(error).strip().splitlines()[-1]
        return "column" not in Rows.exporting.__doc__, f"the original script's load raises {reason}"
    apart = distance(ours.weights(), plain.weights())
    return apart > 0, f"the original script loads it, within {apart}"


main(lambda cluster, folder: on_ranks(2, work, cluster, folder)[0])
