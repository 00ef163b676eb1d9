"""On two hosts, a loop with `embank.torch.prefetch(loader, rows)` does not repeat the job that saved and went on.

The guide asks for that wrapper in a loop without a pipeline. From its second step, a new program that rolls
back has other losses than the one that saved, and 20 steps later weights differ by about 1e-3. With a pipeline,
or without the wrapper, the bits are equal.

Cause: `Steps.begin_training` (python/embank/torchrec/_steps.py) declares the job only in the first lookup. So
in a new program `_Prefetcher._announce` (python/embank/torch/_prefetch.py) takes the second batch for the job's
first, and reads rows at other moments.
Right: the same bits.
"""

from _rig import CONTROL, Job, Rows, batches, distance, embank, is_large, main, on_ranks
from torchrec.optim import RowWiseAdagrad


def work(client, folder):
    job = Job(Rows(client, is_large), RowWiseAdagrad, {"lr": 0.05, "eps": 1e-3})
    saved = embank.torch.resume(folder / "save", job.state, tables="roll back")
    steps = range(saved["step"] if saved else 0, 80)
    loader = [next(batches(it, 1)) for it in steps]
    for step, batch in zip(steps, loader if CONTROL else embank.torch.prefetch(loader, job.rows)):
        job.train(0, 1, lambda *_: [batch])
        if step == 59:
            embank.torch.save(folder / "save", job.state | {"step": 60})
    return job.weights()


def check(cluster, folder):
    went_on, resumed = (on_ranks(2, work, cluster, folder, hosts=True, wire=None)[0] for _ in range(2))
    return (
        apart := distance(went_on, resumed)
    ) > 0, f"the resumed job ends {apart:.1e} from the one that went on"


main(check)
