"""`model.apply(init_weights)` after sharding sets TorchRec's tables, and passes the moved ones by in silence.

`DistributedModelParallel`'s docstring initialises a model by `apply`. Here the function fills each module's
two-dimensional `weight`. Under plain TorchRec that reaches every table. With `Rows`, those on the cluster keep
their configs' first values, and nothing raises.

Cause: the parameter that raises is only in `_WithRemote.named_parameters` (python/embank/torchrec/_sharded.py).
The collection's `embedding_bags` has no module for a moved table, so a loop over that misses it too.
Right: the rows get those values, or the call raises.
"""

from _rig import CONTROL, Job, brief, embank, main, new_rows, nn, on_ranks, torch


def init_weights(module):
    if isinstance(weight := getattr(module, "weight", None), torch.Tensor) and weight.dim() == 2:
        nn.init.normal_(weight, std=0.5)


def initialised(job):
    if CONTROL:
        for it in job.model.parameters():
            nn.init.normal_(it, std=0.5)
    else:
        job.model.apply(init_weights)
    weights = job.weights()
    return [round(float(weights[f"bags.embedding_bags.{it}.weight"].std()), 3) for it in ("users", "days")]


def work(client, _folder):
    assert min(expected := initialised(Job())) > 0.4
    try:
        found = initialised(Job(new_rows(client)))
    except embank.torch.WeightError as error:
        return False, f"it raises {brief(error)}"
    return found[
        0
    ] < 0.4, f"the moved table and a kept one have deviations of {found}, and under TorchRec {expected}"


main(lambda cluster, folder: on_ranks(1, work, cluster, folder)[0])
