"""Under Adam, a job that resumes from a save trains the rows at a third to a sixth of the rate.

The tables leave Adam's bias correction to the trainer, which counts its backward passes. No save holds that
count. A new process starts it at 0 beside moments that are mature, so the rate is multiplied by 0.32, falls
to 0.15 and needs over 1,000 steps to get back to 0.8. Nothing warns. (FBGEMM's own checkpoints lack the
count too, but `resume` promises the job that saved and went on.)

Cause: `Rates._passes` (python/embank/torchrec/_steps.py) is in no state dict, and `Rows` has no extra state.
Right: the resumed job ends with the weights of the one that saved and went on.
"""

from _rig import CONTROL, Job, Rows, distance, embank, main, on_ranks, torch

RULE = torch.optim.Adagrad if CONTROL else torch.optim.Adam


def work(client, folder):
    job = Job(Rows(client), RULE, {"lr": 0.01})
    if not embank.torch.resume(folder / "save", job.state, tables="roll back"):
        job.train(1, 300)
        embank.torch.save(folder / "save", job.state | {"step": 300})
    saved = job.weights()
    job.train(2, 10)
    return saved, job.weights()


def check(cluster, folder):
    [(saved, went_on)] = on_ranks(1, work, cluster, folder)
    [(loaded, resumed)] = on_ranks(1, work, cluster, folder)
    assert distance(saved, loaded) == 0
    apart = distance(went_on, resumed)
    return apart > 1e-5, (
        f"in ten steps the job that went on moved by {distance(saved, went_on):.4f}, and the one that resumed "
        f"by {distance(saved, resumed):.4f}. They are {apart:.1e} apart"
    )


main(check)
