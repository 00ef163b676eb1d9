"""On several hosts, a job that rolls back to its save from before the first step does not repeat the original run.

The guide says to "save once before the first step". A job that dies before its second save goes back to that one,
and then ends with other rows and dense weights than the same job undisturbed. From any later save the bits agree.

Cause: python/embank/torch/_cut.py. `_await_updates` skips the drain of a job that has taken no step, so
`Cut.step` is 0. `start_job_afresh` then ends the job through `end_jobs`, which does drain, with empty steps. The
job that goes on starts at the later number, and the one that resumes at the saved 0. Step numbers seed the
rounding and the leases.

Right: both jobs go on from the same step number, and give the same bits.

With --control the job dies after its second save.
"""

import _rig


def job(address, saves, prefix, last):
    import numpy as np
    import torch
    import torch.distributed as dist
    from torch import nn

    import embank

    torch.manual_seed(0)
    with embank.connect(address, cache=embank.CacheConfig(shared=False)) as client:
        model = nn.Sequential(nn.EmbeddingBag(1000, 16), nn.Linear(16, 1))
        embank.torch.convert(model, client, prefix=prefix, if_exists="keep")
        optimizer = embank.torch.Optimizer(model, dense=torch.optim.Adam(model.parameters()))
        parallel, state = nn.parallel.DistributedDataParallel(model), {"model": model, "optimizer": optimizer}
        if not (saved := embank.torch.resume(saves, state, tables="roll back")):
            embank.torch.save(saves, state | {"step": 0})
        number = optimizer.job.next_step
        for step in range(saved["step"] + 1 if saved else 1, last + 1):
            ids = np.random.default_rng([step, dist.get_rank()]).zipf(1.2, (32, 4)) % 1000
            optimizer.zero_grad()
            (parallel(torch.from_numpy(ids)) - 1).square().mean().backward()
            optimizer.step()
            if step == 20:
                embank.torch.save(saves, state | {"step": step})
        optimizer.drain()
        rows = client.table(f"{prefix}0").read(np.arange(1000))[0].tolist()
    dist.barrier()
    return rows, number


def check(folder, is_control):
    import numpy as np

    def run(name, stops):
        with _rig.cluster(folder / name) as cluster:
            given = {"address": cluster.address, "saves": folder / name / "run", "prefix": "t"}
            return [_rig.run(folder, job, 2, **given, last=it) for it in stops][-1]

    (calm, first), (resumed, second) = run("calm", [40]), run("restarted", [30 if is_control else 10, 40])
    gaps = np.abs(np.array(calm) - resumed).max(axis=1)
    return not gaps.any(), (
        f"{np.count_nonzero(gaps)} of 1000 rows differ from the undisturbed run's, by up to {gaps.max():.2g}; "
        f"that began at job step {first}, and the resumed one at {second}"
    )


_rig.main(check)
