"""A schedule on the parameters' own in-backward optimizers never reaches the tables on the cluster.

TorchRec gives each fused table's parameter an optimizer in `_in_backward_optimizers`, through which its rate
is set. PyTorch's `_get_in_backward_optimizers(model)`, the counterpart of `_apply_optimizer_in_backward`,
returns them for schedulers. For a moved table it returns one that does nothing. So TorchRec's tables follow
the warm-up or decay, and the moved ones train on at their first rate, with no error.

Cause: `absent_parameter` (python/embank/torchrec/_entries.py) attaches an `EmptyFusedOptimizer`.
Right: TorchRec's weights, or an error when such a rate is changed.
"""

from _rig import CONTROL, batches, brief, distance, embank, main, on_ranks, pair, torch
from torch.distributed.optim import _get_in_backward_optimizers


def train(job):
    sparse = [job.model.fused_optimizer] if CONTROL else _get_in_backward_optimizers(job.model)
    schedules = [torch.optim.lr_scheduler.LambdaLR(it, lambda step: (step + 1) / 100) for it in sparse]
    for batch in batches(1, 8):
        for it in [*sparse, job.dense]:
            it.zero_grad()
        job.model(batch)[0].backward()
        for it in [*sparse, job.dense, *schedules]:
            it.step()
    return job.weights()


def work(client, _folder):
    plain, ours = pair(client)
    first, expected = plain.weights(), train(plain)
    try:
        return first, expected, train(ours)
    except (ValueError, embank.torch.WeightError) as error:
        return first, expected, brief(error)


def check(cluster, folder):
    [(first, expected, found)] = on_ranks(1, work, cluster, folder)
    if isinstance(found, str):
        return False, f"it is refused: {found}"
    users = {key: it for key, it in first.items() if "users" in key}
    return distance(expected, found) > 1e-5, (
        f"under a warm-up the table on the cluster moved by {distance(users, found):.4f}, "
        f"and under TorchRec by {distance(users, expected):.4f}"
    )


main(check)
