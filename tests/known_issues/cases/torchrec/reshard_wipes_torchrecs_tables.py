"""`DistributedModelParallel.reshard` raises halfway, and the tables that TorchRec kept lose their weights.

Two ranks swap two small tables of a collection whose large ones are on the cluster. Under plain TorchRec the
weights stay as they are. With `Rows` the call raises a `WeightError` about `init_fn`, after the new kernels
have replaced the old and before the weights were sent over. All of the collection's tables that are not on
the cluster then hold fresh random values.

Cause: `update_shards` calls `reset_parameters()` on the new kernels, and `_WithRemote.reset_parameters`
(python/embank/torchrec/_sharded.py) raises once training has begun. Behind that, `update_shards` takes
the moved tables' entries for shards, and `Remote.merge` keeps `_layout` from the first batch, though a new plan
may change the order of TorchRec's outputs.
Right: it trains on as TorchRec does, or the call is refused before any weight changes.
"""

import copy

from _rig import CONTROL, Model, brief, distance, embank, main, on_ranks, pair, placing
from torchrec.distributed.sharding.dynamic_sharding import output_sharding_plans_delta
from torchrec.distributed.sharding_plan import table_wise


def reshard(job):
    if not CONTROL:
        placing(hours=table_wise(1), days=table_wise(0))(Model(), new := copy.deepcopy(job.model.plan))
        job.model.reshard(output_sharding_plans_delta(job.model.plan.plan, new.plan), "bags")


def work(client, _folder):
    plain, ours = pair(client, replan=placing(hours=table_wise(0), days=table_wise(1)))
    plain.train(1), ours.train(1)
    before = ours.weights()
    reshard(plain)
    assert distance(before, plain.weights()) < 1e-5
    try:
        reshard(ours)
    except Exception as error:
        changed = distance(before, ours.weights())
        is_refusal = isinstance(error, ValueError | RuntimeError | embank.torch.WeightError)
        return (
            changed > 0 or not is_refusal,
            f"weights have changed by {changed:.2f} in a reshard that raised {brief(error)}",
        )
    plain.train(2), ours.train(2)
    apart = distance(plain.weights(), ours.weights())
    return apart > 1e-5, f"six steps later the weights are {apart:.1e} from TorchRec's"


main(lambda cluster, folder: on_ranks(2, work, cluster, folder)[0])
