"""`model.fused_optimizer.param_groups[0]["lr"] = rate` no longer reaches the tables that have moved.

Under TorchRec a collection's tables of one rule and one kind of sharding are one parameter group. `Rows` adds
another after it, so the moved tables train on at the old rate, in silence. All later groups shift too: in a
`CombinedOptimizer`, the dense optimizer's place now belongs to the rows. And a scheduler's state from the
original script's checkpoint raises "zip() argument 2 is shorter" at its first step.

Cause: `_WithRemote.fused_optimizer` (python/embank/torchrec/_sharded.py) appends the groups of `Rates`.
Right: TorchRec's weights, or an error or warning. TorchRec's groups depend on its plan too, so a line about
parameter groups under "What differs" would also keep the promise, and this script accepts one.
"""

import re
import warnings
from pathlib import Path

from _rig import CONTROL, brief, distance, embank, main, on_ranks, pair


def train(job):
    groups = job.model.fused_optimizer.param_groups
    for group in groups if CONTROL else groups[:1]:
        group["lr"] = 0.005
    job.train(1)
    return len(groups), job.weights()


def work(client, _folder):
    plain, ours = pair(client)
    first = {key: it for key, it in plain.weights().items() if "users" in key}
    theirs, expected = train(plain)
    warnings.simplefilter("error", RuntimeWarning)
    try:
        groups, found = train(ours)
    except (RuntimeWarning, ValueError, embank.torch.WeightError) as error:
        return False, f"it says {brief(error)}"
    is_listed = re.search(r"param(eter |_)group", Path("docs/guide/torchrec.md").read_text())
    return distance(expected, found) > 1e-5 and not is_listed, (
        f"there are {groups} groups for TorchRec's {theirs}, and the moved table went {distance(first, found):.5f} "
        f"for TorchRec's {distance(first, expected):.5f}"
    )


main(lambda cluster, folder: on_ranks(1, work, cluster, folder)[0])
