"""A table that the script's constraints give to the dense optimizer trains with SGD at 0.01 once it moves.

The script pins its tables with `ParameterConstraints(["data_parallel"], ["dense"])`, and so trains them with
its ordinary optimizer, here Adam. It names no fused optimizer. With the five lines those tables get FBGEMM's
default, SGD at 0.01, and hardly move. Nothing warns. The constraints' `bounds_check_mode` and `output_dtype`,
which TorchRec lets override the sharder's, are dropped in the same way.

Cause: `_Choosing.shardable_parameters` (python/embank/torchrec/_sharders.py) hides a moved table from the
planner, so `fused_settings` (_rules.py) never sees what its plan would have said. It falls back to FBGEMM's
defaults even if the script has chosen no fused optimizer at all.
Right: the table trains about as under TorchRec, or sharding raises or warns.
"""

import warnings

from _rig import CONTROL, TABLES, CombinedOptimizer, KeyedOptimizerWrapper, ParameterConstraints
from _rig import brief, distance, main, on_ranks, pair, torch


def work(client, _folder):
    dense = {name: ParameterConstraints(["data_parallel"], ["dense"]) for name in TABLES}
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        try:
            jobs = pair(client, None, constraints=None if CONTROL else dense)
        except ValueError as error:
            assert "`include`" in str(error) or "cluster" in str(error)
            return False, f"sharding refuses it: {brief(error)}"
        first, moved = {key: it for key, it in jobs[0].weights().items() if "users" in key}, []
        for job in jobs:
            adam = KeyedOptimizerWrapper(job.dense.params, lambda it: torch.optim.Adam(it, lr=0.01))
            job.optimizer = CombinedOptimizer([job.model.fused_optimizer, adam])
            job.train(1, 20)
            moved.append(distance(first, job.weights()))
    if told := [
        str(it.message) for it in caught if it.category is RuntimeWarning and "users" in str(it.message)
    ]:
        return False, f"it warns: {told[0]}"
    seen = (
        f"in 20 steps the table moved by {moved[1]:.4f} on the cluster, and by {moved[0]:.4f} under TorchRec"
    )
    return not 0.3 < moved[1] / moved[0] < 3, seen


main(lambda cluster, folder: on_ranks(1, work, cluster, folder)[0])
