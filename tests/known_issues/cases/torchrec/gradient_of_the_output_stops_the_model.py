"""On one rank, `torch.autograd.grad` for a collection's output makes every later use of the model raise.

Saliency maps, feature importances and adversarial training ask for the gradient of the pooled embeddings.
Under TorchRec no table steps in such a pass. With all of a collection's tables on the cluster, the next
lookup raises a `WeightError` ("have already taken a step"). So do all later ones, and `rows.save`. The
error's advice, `zero_grad()`, does not help. On two ranks the same script works.

Cause: `Remote._on_gradient` (python/embank/torchrec/_sharded.py) takes the output's hook for a step, though
the pass ends there. `Steps.finish` (_steps.py) then steps an optimizer that has no new gradient, and keeps
`_unfinished` when that raises.
Right: TorchRec's weights.
"""

from _rig import CONTROL, batches, brief, distance, main, on_ranks, pair, torch


def run(job):
    job.train(1)
    model, [batch] = job.model.module, batches(2, 1)
    loss = model.head(pooled := model.bags(batch.features).wait(), batch.labels)
    if not CONTROL:
        torch.autograd.grad(loss, pooled.values())
    job.train(3)
    return job.weights()


def work(client, folder):
    plain, ours = pair(client, include=None)
    expected = run(plain)
    try:
        apart = distance(expected, run(ours))
    except Exception as error:
        try:
            ours.optimizer.zero_grad()
            ours.rows.save(folder / "save")
        except Exception:
            return True, f"the next batch raises, and after zero_grad() rows.save does too: {brief(error)}"
        return True, f"the next batch raises {brief(error)}"
    return apart > 1e-5, f"the weights end {apart:.1e} from TorchRec's"


main(lambda cluster, folder: on_ranks(1, work, cluster, folder)[0])
